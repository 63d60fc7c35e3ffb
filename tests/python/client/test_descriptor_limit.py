"""The client leaves half of the descriptor limit to the application."""

import os
import subprocess
import sys
import zlib

import pytest

from tests.support.trees import MIB, make_bytes

# Without a node, the client connects to every thread of every host, and to the source.
READER = """
import os, resource, sys, threading, zlib
import tidepool

resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
version = tidepool.open("tokens@1")
is_finished = threading.Event()
descriptor_counts = []

def count_descriptors():
    while not is_finished.wait(0.001):
        descriptor_counts.append(len(os.listdir("/proc/self/fd")))

counter = threading.Thread(target=count_descriptors)
counter.start()
ranges = [("shard.bin", offset, 4096) for offset in range(0, 96 << 20, 1 << 17)]
checksum = zlib.crc32(b"".join(version.read_many(ranges)))
is_finished.set()
counter.join()
print(checksum, max(descriptor_counts))
"""


@pytest.mark.parametrize("pauses_nodes", [False, True])
def test_reads_succeed_with_more_servers_than_descriptors(start_cluster, pauses_nodes):
    cluster = start_cluster(host_count=40, memory="8MiB", flash="0")
    content = make_bytes(96 * MIB, seed=1)
    cluster.publish("tokens", {"shard.bin": content})
    config_path = cluster.directory / "without-node.toml"
    lines = cluster.get_client_config(0).read_text().splitlines()
    config_path.write_text("\n".join(line for line in lines if not line.startswith("node_")))
    paused_hosts = cluster.get_processes("host") if pauses_nodes else []
    for host in paused_hosts:
        host.pause()

    result = subprocess.run(
        [sys.executable, "-c", READER],
        env=os.environ | {"TIDEPOOL_CONFIG": str(config_path)},
        capture_output=True,
        text=True,
        check=False,
    )
    for host in paused_hosts:
        host.resume()

    assert (result.returncode, "Traceback" in result.stderr) == (0, False), result.stderr
    checksum, descriptor_count = map(int, result.stdout.split())
    offsets = range(0, len(content), 1 << 17)
    assert checksum == zlib.crc32(b"".join(content[offset : offset + 4096] for offset in offsets))
    assert descriptor_count <= 32 + 12  # Standard streams, the event loop and the listing itself.


# Each call leaves one more descriptor free, so the shortage hits each step of the client's start.
SHORTAGE_AT_START = """
import contextlib, os, resource
import tidepool

resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
descriptors = []
with contextlib.suppress(OSError):
    while True:
        descriptors.append(os.dup(0))
for descriptor in descriptors[:4]:
    os.close(descriptor)
    with contextlib.suppress(tidepool.TidepoolError):
        tidepool.Client().list_datasets()
        break
"""

SHORTAGE_DURING_READS = """
import os, resource, zlib
import tidepool

version = tidepool.open("tokens@1")
limit = len(os.listdir("/proc/self/fd")) + 4
resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
ranges = [("shard.bin", offset, 4096) for offset in range(0, 32 << 20, 1 << 17)]
print(zlib.crc32(b"".join(version.read_many(ranges))))
"""


def run_script(cluster, script):
    environment = os.environ | {"TIDEPOOL_CONFIG": str(cluster.client_config)}
    command = [sys.executable, "-c", script]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_shortage_at_the_start_of_a_client_is_a_tidepool_error(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.client_config.write_text(
        'metadata_timeout = "1s"\n' + cluster.client_config.read_text()
    )
    run_script(cluster, SHORTAGE_AT_START)


def test_reads_from_a_directory_source_wait_for_descriptors(start_cluster, tmp_path):
    cluster = start_cluster("--source", tmp_path, host_count=1)
    content = make_bytes(32 * MIB)
    cluster.publish("tokens", {"shard.bin": content})
    for node in cluster.get_processes("host", "regional"):
        node.stop()

    checksum = int(run_script(cluster, SHORTAGE_DURING_READS))

    offsets = range(0, len(content), 1 << 17)
    assert checksum == zlib.crc32(b"".join(content[offset : offset + 4096] for offset in offsets))

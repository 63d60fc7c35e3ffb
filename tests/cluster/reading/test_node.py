"""Cache nodes as real processes: restarts, damaged flash files and private resources."""

import functools
import os
import stat
import subprocess

import pytest

from tests.support.cluster import run_tidepool, wait_until
from tests.support.load import call_continuously
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(40 * MIB + 123, seed=1)
UNSHARE = ["unshare", "--mount", "--map-root-user"]
# Without a server, stat of the mount point fails, as on an XFS that has shut down.
MOUNT_FAILED_FILE_SYSTEM = (
    'mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 flash "$0" 3<>/dev/fuse'
)


def check_read(cluster, host=0):
    matches = cluster.run("cat", "tokens/shard.bin", host=host).stdout == CONTENT
    assert matches, f"host {host} returned wrong bytes"


def sum_host_metric(cluster, name):
    return sum(host.get_metric(name) for host in cluster.get_processes("host"))


def read_until_counted(cluster, metric):
    """Reads through every host until `metric` is positive, since a hedge can skip any node."""

    def read_and_sum_metric():
        for host in range(len(cluster.get_processes("host"))):
            check_read(cluster, host)
        return sum_host_metric(cluster, metric)

    wait_until(read_and_sum_metric)


def is_content_on_flash(cluster):
    """Reads through host 0, which must make each owner retain its chunks."""
    check_read(cluster)
    if sum_host_metric(cluster, "tidepool_cache_retained_bytes") < len(CONTENT):
        # A hedge skipped an owner. Host 0 would serve the next read from its own copy in memory.
        cluster.processes["host-0"].restart()
    flash_bytes = sum_host_metric(cluster, "tidepool_cache_flash_bytes")
    return len(CONTENT) <= flash_bytes == sum_host_metric(cluster, "tidepool_cache_retained_bytes")


@pytest.fixture
def warm_cluster(start_cluster):
    """Three hosts of three shards each, with CONTENT on their flash."""
    cluster = start_cluster("--set", "host.thread_count=3", memory="24MiB")
    cluster.publish("tokens", {"shard.bin": CONTENT})
    wait_until(lambda: is_content_on_flash(cluster))
    return cluster


def test_owner_that_was_paused_for_the_first_read_is_filled_by_later_ones(start_cluster):
    cluster = start_cluster()
    cluster.publish("tokens", {"shard.bin": CONTENT})
    cluster.processes["host-1"].pause()
    check_read(cluster)
    cluster.processes["host-1"].resume()
    wait_until(lambda: is_content_on_flash(cluster))


def test_rolling_restart_under_load_fails_no_read_and_keeps_flash(warm_cluster):
    with call_continuously(functools.partial(check_read, warm_cluster), thread_count=3):
        for node in warm_cluster.get_processes("host", "regional"):
            node.restart()
    assert sum_host_metric(warm_cluster, "tidepool_cache_flash_bytes") >= len(CONTENT)
    read_until_counted(warm_cluster, "tidepool_flash_read_bytes_total")
    assert sum_host_metric(warm_cluster, "tidepool_flash_checksum_errors_total") == 0
    assert sum_host_metric(warm_cluster, "tidepool_flash_written_bytes_total") < MIB


def test_killed_nodes_with_damaged_flash_return_correct_bytes(warm_cluster):
    hosts = warm_cluster.get_processes("host")
    for host in hosts:
        host.kill()
    overwritten, swapped, truncated = (host.directory / "flash" for host in hosts)
    (overwritten / "shard-0.data").write_bytes(CONTENT[1:])
    (overwritten / "shard-1.index").write_bytes(CONTENT[:MIB])
    (swapped / "shard-0.data").replace(swapped / "shard-1.data")
    os.truncate(truncated / "shard-0.index", 100)
    for host in hosts:
        host.start()
    os.truncate(truncated / "shard-1.data", 5000)

    read_until_counted(warm_cluster, "tidepool_flash_checksum_errors_total")
    wait_until(lambda: is_content_on_flash(warm_cluster))


def test_files_are_private_and_a_second_node_cannot_use_them(cluster):
    host = cluster.processes["host-0"]
    sockets = [path for path in cluster.directory.rglob("*") if path.is_socket()]
    for path in [*sockets, *(host.directory / "flash").iterdir()]:
        assert path.stat().st_mode & stat.S_IRWXO == 0, path
    result = run_tidepool(*host.command[1:], exit_code=5)
    assert "locked by another process" in result.stderr


def test_node_starts_without_flash_whose_file_system_has_failed(start_cluster):
    host = start_cluster(host_count=1).processes["host-0"]
    host.stop()
    flash_directory = host.directory / "flash"
    if subprocess.run([*UNSHARE, "sh", "-c", MOUNT_FAILED_FILE_SYSTEM, flash_directory]).returncode:
        pytest.skip("requires mount namespaces and FUSE")
    script = f'{MOUNT_FAILED_FILE_SYSTEM} && exec "$@"'
    command = [*UNSHARE, "sh", "-c", script, flash_directory, *host.command]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            lines = []
            for line in process.stderr:
                lines.append(line)
                if "node started" in line:
                    break
        finally:
            process.kill()
    assert "node started" in lines[-1]

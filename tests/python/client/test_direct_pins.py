"""Pins that processes take without their host's node."""

import multiprocessing
import os
import subprocess
import sys

import pytest

import tidepool
from tests.support.cluster import wait_until

READER_SCRIPT = """
import os, sys, tidepool
version = tidepool.open(sys.argv[1], config=sys.argv[2])
print(flush=True)
sys.stdin.read()
os._exit(0)
"""


@pytest.fixture
def direct_config(cluster, tmp_path):
    lines = cluster.client_config.read_text().splitlines()
    path = tmp_path / "direct.toml"
    path.write_text("\n".join(line for line in lines if not line.startswith("node_")))
    return path


@pytest.mark.skipif(os.geteuid() != 0, reason="creating a namespace needs root")
@pytest.mark.parametrize("namespace_options", ["--pid --mount-proc", "--time --boottime=1000"])
def test_pin_in_a_namespace_ends_exactly_with_its_process(
    cluster, dataset, direct_config, namespace_options
):
    cluster.publish(dataset, {"shard": b"content"})
    client = tidepool.connect(direct_config)
    command = [sys.executable, "-c", READER_SCRIPT, dataset, direct_config]
    with subprocess.Popen(
        ["unshare", "--fork", *namespace_options.split(), *command],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as reader:
        assert reader.stdout.readline()
        (pin,) = client.list_pins(dataset)
        # The release of a later pin shows that a node has examined both.
        subprocess.run(command, input=b"", check=True)
        wait_until(lambda: all(other.name == pin.name for other in client.list_pins(dataset)))
        assert [other.name for other in client.list_pins(dataset)] == [pin.name]
    cluster.wait_for_pin_count(dataset, 0)


def test_fork_of_a_fork_opens_a_deleted_version_from_the_nearest_pin(
    cluster, dataset, direct_config
):
    cluster.publish(dataset, {"shard": b"content"})
    version = tidepool.open(dataset, config=direct_config)
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(2, timeout=60)

    def run_rank():
        version.read("shard")
        barrier.wait()
        barrier.wait()
        worker = context.Process(target=version.read, args=("shard",))
        worker.start()
        worker.join()
        sys.exit(worker.exitcode)

    rank = context.Process(target=run_rank)
    rank.start()
    barrier.wait()
    version.close()
    cluster.run("delete", f"{dataset}@1")
    barrier.wait()
    rank.join()
    assert rank.exitcode == 0

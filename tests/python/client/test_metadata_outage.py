"""Forked and unpickled copies of a version while the metadata service or the node is down."""

import multiprocessing
import os
import pickle
import signal
import sys
import zlib

import pytest

import tidepool
from tests.support.cluster import wait_until
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(3 * MIB)

COPY_SCRIPT = """
import sys, zlib, tidepool
version = tidepool.connect(sys.argv[1]).open_handle(sys.argv[2])
print("open", flush=True)
sys.stdin.readline()
print(zlib.crc32(version.read("data")), flush=True)
sys.stdin.read()
"""


@pytest.fixture
def own_cluster(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"data": CONTENT})
    return cluster


@pytest.fixture
def version(own_cluster):
    with tidepool.Client(own_cluster.client_config).open("tokens") as version:
        yield version


def run_forked(function):
    child = multiprocessing.get_context("fork").Process(target=function, daemon=True)
    child.start()
    child.join(60)
    assert child.exitcode == 0


@pytest.mark.parametrize("restarts_node", [False, True])
def test_copies_read_without_the_metadata_service(own_cluster, version, restarts_node):
    own_cluster.stop("--only", "meta")
    if restarts_node:
        node = own_cluster.processes["host-0"]
        node.kill()
        node.start(wait=False)

    def read_inherited_version():
        version.prefetch(["data"])
        assert version.read_many([("data", 0, 10), ("data", 10, 10)]) == [
            CONTENT[:10],
            CONTENT[10:20],
        ]
        assert pickle.loads(pickle.dumps(version)).read("data") == CONTENT

    run_forked(read_inherited_version)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        assert pool.apply(version.read, ["data"]) == CONTENT


def test_forked_copy_without_any_server_times_out_and_logs_the_wait(own_cluster, version, capfd):
    own_cluster.stop("--only", "meta")
    own_cluster.processes["host-0"].kill()

    def read_with_timeouts():
        version.prefetch(["data"])
        pending_read = version.start_read("data", 0, 10)
        assert not pending_read.is_done()
        for read in (
            lambda: version.read("data", timeout=6),
            lambda: version.read_into("data", bytearray(10), timeout=0.1),
            lambda: version.read_many(["data"] * 300, timeout=0.1),
            lambda: version.start_read("data", 0, 10, timeout=0.1).wait(),
        ):
            with pytest.raises(tidepool.DeadlineExceededError, match="metadata service"):
                read()
        version.close()
        with pytest.raises(tidepool.CancelledError):
            pending_read.wait()

    run_forked(read_with_timeouts)
    assert "waiting for the metadata service" in capfd.readouterr().err


def test_paused_copy_keeps_its_version_after_the_node_loses_its_state(
    own_cluster, version, start_process
):
    client = version.client
    copy = start_process(sys.executable, "-c", COPY_SCRIPT, client.config_path, version.handle)
    assert copy.stdout.readline().strip() == "open"
    assert len(client.list_pins("tokens")) == 1
    os.kill(copy.pid, signal.SIGSTOP)
    node = own_cluster.processes["host-0"]
    node.kill()
    (state_file,) = node.directory.rglob("pins.state")
    state_file.unlink()
    node.start()
    own_cluster.publish("other", {"data": b""})
    other_version = client.open("other")
    node.kill()
    version.close()
    other_version.close()
    node.start()
    # Once this pin is gone, the node has also examined the shared one.
    wait_until(lambda: not client.list_pins("other"))

    client.delete_version("tokens@1")
    assert client.collect_garbage().blob_count == 0
    os.kill(copy.pid, signal.SIGCONT)
    print(file=copy.stdin, flush=True)
    assert int(copy.stdout.readline()) == zlib.crc32(CONTENT)
    copy.kill()
    wait_until(lambda: not client.list_pins("tokens"))

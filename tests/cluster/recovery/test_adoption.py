"""A recovered cluster frees what it has inherited only after `tidepool gc --adopt`."""

import os
import pty
import subprocess

import pytest

import tidepool
from tests.support.cluster import WITHOUT_BACKGROUND_COLLECTION, wait_until
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(MIB)


@pytest.fixture
def cluster(start_cluster):
    """Has recovered model@1, which is deleted, and model@2."""
    cluster = start_cluster(WITHOUT_BACKGROUND_COLLECTION, host_count=0)
    cluster.publish("model", {"weights": CONTENT})
    cluster.publish("model", {"weights": b"2"})
    cluster.run("delete", "model@1")
    assert not cluster.run_json("status")["needs_adoption"]
    cluster.run("recover")
    wait_until(lambda: cluster.run_json("gc")["unadopted_version_count"] == 1)
    return cluster


def adopt_on_terminal(cluster, answer):
    """Returns the exit code and the standard error of `gc --adopt`."""
    controller, terminal = pty.openpty()
    try:
        os.write(controller, answer)
        with cluster.spawn("gc", "--adopt", stdin=terminal, stdout=subprocess.DEVNULL) as process:
            return process.wait(), process.stderr.read().decode()
    finally:
        os.close(controller)
        os.close(terminal)


def test_adoption_needs_a_confirmation(cluster):
    blobs = cluster.list_blobs("model")
    assert "gc --adopt" in cluster.run("status").stdout.decode()
    assert "1 deleted version from before a recovery" in cluster.run("gc").stdout.decode()

    assert "--yes" in cluster.run("gc", "--adopt", exit_code=2).stderr
    for answer in (b"no\n", b"\n", b"\x04"):
        assert adopt_on_terminal(cluster, answer)[0] == 2
    assert cluster.run_json("status")["needs_adoption"]
    assert cluster.list_blobs("model") == blobs

    exit_code, prompt = adopt_on_terminal(cluster, b"yes\n")

    assert exit_code == 0
    assert cluster.processes["source"].address in prompt
    assert "1.00 MiB" in prompt
    assert blobs[-1] not in cluster.list_blobs("model")
    assert "adopt" not in (cluster.run("status").stdout + cluster.run("gc").stdout).decode()
    assert cluster.run("cat", "model/weights").stdout == b"2"


def test_python_client_adopts_the_reported_bytes(cluster):
    client = tidepool.Client(cluster.client_config)
    expected_bytes = client.collect_garbage(dry_run=True).unadopted_bytes
    assert expected_bytes >= MIB

    client.adopt_inherited_data(client.get_cluster_status().epoch_id)

    assert not client.get_cluster_status().needs_adoption
    assert client.collect_garbage().freed_bytes == expected_bytes


def test_pin_rescues_a_deleted_version(cluster):
    cluster.run("pin", "create", "model@1", "rescue", exit_code=3)
    assert (
        "version number"
        in cluster.run("pin", "create", "model", "x", "--deleted", exit_code=2).stderr
    )

    cluster.run("pin", "create", "model@1", "rescue", "--deleted")

    assert cluster.run_json("gc", "--adopt", "--yes")["held_version_count"] == 1
    assert cluster.run("cat", "model/weights", "--pin", "rescue").stdout == CONTENT

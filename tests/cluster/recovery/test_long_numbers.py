"""Every interface accepts and shows the version numbers that follow many recoveries."""

import json
import os

import pytest

import tidepool
from tests.support.cluster import MIN_NUMBER_GAP
from tests.support.etcd import run_etcdctl
from tests.support.servers import run_server
from tidepool.fsspec import TidepoolFileSystem

MAX_NUMBER = 10**12 - 1


def recover_above(cluster, number):
    """Recovers from a catalog in which the dataset "model" has used `number`."""
    cluster.stop("--only", "meta")
    members = cluster.get_processes("etcd")
    head = json.loads(run_etcdctl(members, "get", "tidepool/heads/model", "--print-value-only"))
    run_etcdctl(members, "put", "tidepool/heads/model", json.dumps(head | {"last_version": number}))
    cluster.start()
    cluster.run("recover")


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.publish("model", {"weights": b"old"})
    return cluster


def test_interfaces_use_a_number_of_12_digits(cluster, tmp_path):
    recover_above(cluster, 9 * 10**11)

    number = cluster.publish("model", {"weights": b"new"})

    assert number >= 9 * 10**11 + MIN_NUMBER_GAP
    assert cluster.list_versions("model") == [1, number]
    cluster.run("pin", "create", f"model@{number}", "run")
    for command in ("ls", "ls model --versions", "pin list"):
        cells = cluster.run(*command.split()).stdout.decode().replace("@", " ").split()
        assert str(number) in cells
    assert cluster.run("cat", f"model@{number}/weights").stdout == b"new"
    with tidepool.Client(cluster.client_config).open(f"model@{number}") as version:
        assert (version.number, version.read("weights")) == (number, b"new")
    with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
        assert gateway.send_request("GET", f"/model/{number}/weights").body == b"new"
        listing = gateway.send_request("GET", "/model?list-type=2&delimiter=/").body
        assert f"<Prefix>{number}/</Prefix>".encode() in listing
    if os.access("/dev/fuse", os.W_OK):
        with cluster.spawn("mount", f"model@{number}", tmp_path, "--json") as mount:
            try:
                assert str(number) in str(mount.stdout.readline())
                assert (tmp_path / "weights").read_bytes() == b"new"
            finally:
                mount.terminate()
    file_system = TidepoolFileSystem(config=cluster.client_config)
    assert file_system.cat_file(f"model@{number}/weights") == b"new"
    file_system.pipe_file("model/log", b"line")
    assert file_system.cat_file(f"model@{number + 1}/log") == b"line"
    cluster.run("retention", "model", "--keep", "1")
    cluster.run("delete", f"model@{number + 1}")
    assert cluster.list_versions("model") == [number]


def test_last_recovery_leaves_a_cluster_that_can_be_copied(cluster, start_cluster, tmp_path):
    recover_above(cluster, MAX_NUMBER - 1)

    cluster.run("get", "model", tmp_path / "copy")
    result = cluster.run("publish", "model", tmp_path / "copy", exit_code=None)

    assert result.returncode != 0
    assert "copy them to a new cluster" in result.stderr
    assert cluster.list_versions("model") == [1]
    new_cluster = start_cluster(host_count=0)
    new_cluster.run("publish", "model", tmp_path / "copy")
    assert new_cluster.run("cat", "model@1/weights").stdout == b"old"

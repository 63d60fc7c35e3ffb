"""A draft name selects the same version in every call, and in the step that uses the version."""

import socket
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import tidepool
from tests.support.etcd import run_etcdctl


@pytest.fixture
def publish_draft(client, dataset):
    def publish_named_version(name, **options):
        with client.publish(dataset, draft=name, **options) as draft:
            draft.write("name", name.encode())
        return draft.published.number

    return publish_named_version


def test_names_that_resemble_numbers_select_their_versions(client, cluster, dataset, publish_draft):
    names = ["v0", "v1", "v2", "2027-01-09"]
    for name in names:
        publish_draft(name)
    for name in names:
        assert cluster.run("cat", f"{dataset}@{name}/name").stdout == name.encode()
    client.delete_version(f"{dataset}@v1")
    assert cluster.list_versions(dataset) == [1, 3, 4]


@pytest.mark.parametrize("name", ["0", "2", "007", "-1", "latest"])
def test_name_that_is_a_version_is_refused(publish_draft, name):
    with pytest.raises(tidepool.InvalidArgumentError, match="add a prefix"):
        publish_draft(name)


@pytest.mark.parametrize("name", ["2/", "run/best"])
def test_name_with_a_slash_is_refused(publish_draft, name):
    with pytest.raises(tidepool.InvalidArgumentError, match="contains '/'"):
        publish_draft(name)


def test_stored_attempt_with_a_numeric_name_can_be_committed(start_cluster):
    cluster = start_cluster(host_count=0)
    client = tidepool.Client(cluster.client_config)
    with client.publish("model", draft="step", attempt_token="job", writer="1") as draft:
        draft.write("rank-1", b"1")
    cluster.stop("--only", "meta")
    attempt = draft.handle.partition("/")[2]
    key = f"tidepool/records/model/drafts/{attempt}"
    members = cluster.get_processes("etcd")
    record = run_etcdctl(members, "get", key, "--print-value-only").decode().strip()
    run_etcdctl(members, "put", key, record.replace('"step"', '"1200"'))
    cluster.start()

    with pytest.raises(tidepool.InvalidArgumentError, match="add a prefix"):
        client.publish("model", draft="1200", attempt_token="next", writer="0")
    draft = client.publish("model", draft="1200", attempt_token="job", writer="0")
    assert draft.commit(["0", "1"]).object_count == 1


def test_deletion_by_name_never_moves_to_another_version(client, cluster, dataset, publish_draft):
    path = f"{dataset}@snapshot"
    publish_draft("snapshot")
    cluster.run("delete", path)
    cluster.run("delete", path, exit_code=3)
    publish_draft("snapshot")
    assert "version number" in cluster.run("delete", path, exit_code=5).stderr
    publish_draft("snapshot")
    with pytest.raises(tidepool.ConflictError):
        client.delete_version(path)
    assert cluster.list_versions(dataset) == [2, 3]


@pytest.mark.parametrize("next_name", ["week-1", "week-2"])
def test_named_pin_keeps_the_version_of_a_name(client, cluster, dataset, publish_draft, next_name):
    path = f"{dataset}@week-1"
    publish_draft("week-1")
    client.set_retention(dataset, 1)
    client.open(path, pin="run").close()
    publish_draft(next_name)
    with client.open(path, pin="run") as version:
        assert version.number == 1
    assert client.create_pin(path, "run").version == 1
    assert cluster.run("cat", f"{path}/name", "--pin", "run").stdout == b"week-1"
    with pytest.raises(tidepool.ConflictError, match="holds version 1"):
        client.open(f"{dataset}@week-2", pin="run")


def test_open_resolves_its_name_and_pin_when_it_takes_effect(start_cluster, dataset):
    cluster = start_cluster(host_count=2)
    writer = tidepool.Client(cluster.get_client_config(1))
    cluster.publish(dataset, {"key": b"old"}, "--draft=snapshot")
    writer.set_retention(dataset, 1)
    writer.create_pin(dataset, "run")
    replacement = writer.publish(dataset, draft="snapshot")
    replacement.write("key", b"new")
    replacement.finish()
    with (
        ThreadPoolExecutor() as pool,
        tempfile.TemporaryDirectory() as directory,
        socket.create_server(f"{directory}/node", family=socket.AF_UNIX) as silent_node,
    ):
        addresses = [process.address for process in cluster.get_processes("meta")]
        config = Path(directory) / "client.toml"
        config.write_text(f"metadata = {addresses}\nnode_socket = '{directory}/node'\n")
        named, pinned = (
            pool.submit(cluster.run, "cat", *arguments, "--config", config, exit_code=None)
            for arguments in ([f"{dataset}@snapshot/key"], [f"{dataset}/key", "--pin=run"])
        )
        # Each reader has begun its open, and waits for the node before it bypasses it.
        silent_node.settimeout(60)
        with silent_node.accept()[0], silent_node.accept()[0]:
            replacement.commit()
            writer.release_pin(dataset, "run")
    assert named.result().returncode == 0, named.result().stderr
    assert (pinned.result().returncode, pinned.result().stdout) in [(0, b"old"), (3, b"")]
    assert not any(pin.is_named for pin in writer.list_pins(dataset))

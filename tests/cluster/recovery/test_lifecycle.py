"""`tidepool pin`, `delete`, `retention`, `gc` and `recover`."""

import re
import shutil

import pytest

from tests.support.cluster import WITH_SHORT_LEASE, WITHOUT_BACKGROUND_COLLECTION, wait_until
from tests.support.etcd import find_leader, start_without_elections
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(2 * MIB)


def get_source_size(cluster, dataset):
    return sum(path.stat().st_size for path in cluster.list_blobs(dataset))


def test_named_pin_keeps_its_version_until_released(start_cluster):
    cluster = start_cluster(WITHOUT_BACKGROUND_COLLECTION, host_count=1)
    cluster.publish("model", {"weights": CONTENT})
    assert cluster.run_json("pin", "create", "model@latest", "run-42")["version"] == 1
    cluster.publish("model", {"weights": b"new"})
    assert cluster.run_json("pin", "create", "model", "run-42")["version"] == 1
    cluster.run("pin", "create", "model@2", "run-42", exit_code=5)

    cluster.run("delete", "model@1")
    cluster.run("cat", "model@1/weights", exit_code=3)
    assert cluster.run_json("gc")["freed_bytes"] == 0
    assert cluster.run("cat", "model/weights", "--pin", "run-42").stdout == CONTENT

    cluster.run("pin", "release", "model", "run-42")
    cluster.wait_for_pin_count("model", 0)
    assert cluster.run_json("gc", "--dry-run")["freed_bytes"] >= len(CONTENT)
    assert get_source_size(cluster, "model") >= len(CONTENT)
    assert cluster.run_json("gc")["version_count"] == 1
    assert get_source_size(cluster, "model") < len(CONTENT)
    assert cluster.run("cat", "model/weights").stdout == b"new"


def test_dataset_argument_may_have_a_trailing_slash_or_the_pinned_version(cluster, dataset):
    cluster.publish(f"{dataset}/", {"key": b"1"})
    cluster.run("retention", f"{dataset}/", "--keep", "all")
    cluster.run("pin", "create", f"{dataset}/", "run-42")
    assert cluster.run_json("pin", "list", f"{dataset}@2") == []
    cluster.run("pin", "release", f"{dataset}@2", "run-42", exit_code=3)
    cluster.run("pin", "release", f"{dataset}@1", "run-42")
    assert cluster.run_json("pin", "list", f"{dataset}/") == []


def test_mistyped_pin_name_is_an_error_and_creates_no_pin(cluster, dataset):
    cluster.publish(dataset, {"key": b"1"})
    assert "typo" in cluster.run("cat", f"{dataset}/key", "--pin", "typo", exit_code=3).stderr
    cluster.run("pin", "release", dataset, "typo", exit_code=3)
    assert cluster.run_json("pin", "list", dataset) == []


def test_process_pin_ends_when_its_reader_is_killed(cluster, dataset):
    cluster.publish(dataset, {"weights": CONTENT})
    with cluster.spawn("cat", f"{dataset}/weights") as reader:
        reader.stdout.read(1)
        (pin,) = cluster.wait_for_pin_count(dataset, 1)
        assert str(reader.pid) in pin["holder"]
        reader.kill()
    wait_until(lambda: cluster.run_json("pin", "list", dataset) == [])


@pytest.mark.parametrize("version", ["2", "latest", "second"])
def test_pin_commands_apply_only_to_the_given_version(cluster, dataset, version):
    cluster.publish(dataset, {"key": b"1"})
    cluster.run("pin", "create", dataset, "run")
    cluster.publish(dataset, {"key": b"2"}, "--draft", "second")
    assert cluster.run_json("pin", "list", f"{dataset}@{version}") == []
    cluster.run("pin", "release", f"{dataset}@{version}", "run", exit_code=3)
    assert cluster.run_json("pin", "release", dataset, "run")["version"] == 1


def create_stale_pin(cluster, after_kill=lambda: None):
    """Kills host-1 while a reader has a pin through it, and returns that pin once it is stale."""
    cluster.publish("model", {"weights": CONTENT})
    config = cluster.get_client_config(1)

    def kill_host_with_pin():
        with cluster.spawn("cat", "model/weights", "--config", config) as reader:
            reader.stdout.read(1)
            (pin,) = cluster.wait_for_pin_count("model", 1)
            if pin["holder"].startswith("direct:"):
                return False  # The node was slow, so the reader opened the version without it.
            cluster.processes["host-1"].kill()
            reader.kill()
        return True

    wait_until(kill_host_with_pin)
    after_kill()
    (pin,) = wait_until(lambda: cluster.run_json("pin", "list", "--stale"))
    return pin


def test_pin_of_a_lost_host_is_stale_until_an_operator_releases_it(start_cluster):
    cluster = start_without_elections(start_cluster, host_count=2)
    assert create_stale_pin(cluster)["held_bytes"] == len(CONTENT)
    cluster.run("pin", "release", "--host", "host-1")
    assert cluster.run_json("pin", "list") == []


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the release of an awaited host only ends the wait"
)
def test_pin_of_a_host_that_was_lost_just_before_an_election_is_released(start_cluster):
    # The service cannot find the host idle before the election.
    cluster = start_cluster("--set=meta.absence_timeout=20s", host_count=2)
    create_stale_pin(cluster, after_kill=lambda: wait_until(lambda: find_leader(cluster)).kill())
    cluster.run("pin", "release", "--host", "host-1")
    assert cluster.run_json("pin", "list") == []


def test_host_release_requires_every_configured_metadata_node(start_cluster, tmp_path):
    cluster = start_without_elections(start_cluster, host_count=2)
    pin = create_stale_pin(cluster)
    running, stopped = cluster.get_processes("meta")
    stopped.kill()

    result = cluster.run("pin", "release", "--host", "host-1", exit_code=None)
    assert result.returncode != 0
    assert stopped.address in result.stderr
    assert cluster.run_json("pin", "list", "--stale") == [pin]

    config = tmp_path / "client.toml"
    line = f'metadata = ["{running.address}"]'
    config.write_text(re.sub(r"metadata = \[[^]]*\]", line, cluster.client_config.read_text()))
    cluster.run("pin", "release", "--host", "host-1", "--config", config)
    assert cluster.run_json("pin", "list") == []


@pytest.mark.parametrize(
    ("suffix", "exit_code"), [("", 2), ("@latest", 2), ("@1/key", 2), ("@2", 3)]
)
def test_delete_requires_exactly_an_existing_version(cluster, dataset, suffix, exit_code):
    cluster.publish(dataset, {"key": b"1"})
    cluster.run("delete", dataset + suffix, exit_code=exit_code)
    assert cluster.run("cat", f"{dataset}@1/key").stdout == b"1"


def test_collection_keeps_the_blobs_that_a_child_version_shares(cluster, dataset):
    cluster.publish(dataset, {"shared": CONTENT})
    cluster.publish(dataset, {"added": b"1"}, "--base", "latest")
    cluster.run("delete", f"{dataset}@1")
    cluster.run("gc")
    assert cluster.run_json("verify", dataset)["object_count"] == 2


def test_retention_keeps_the_newest_versions(cluster, dataset):
    for _ in range(3):
        cluster.publish(dataset, {"key": b"1"})
    cluster.run("retention", dataset, "--keep", "0", exit_code=2)
    cluster.run("retention", dataset, "--keep", "2")
    wait_until(lambda: cluster.list_versions(dataset) == [2, 3])
    cluster.publish(dataset, {"key": b"1"})
    wait_until(lambda: cluster.list_versions(dataset) == [3, 4])

    cluster.run("retention", dataset, "--keep", "all")
    cluster.publish(dataset, {"key": b"1"})
    cluster.run("gc")
    assert cluster.list_versions(dataset) == [3, 4, 5]


def test_recover_rebuilds_the_catalog_after_every_etcd_disk_is_lost(start_cluster):
    cluster = start_cluster(host_count=1)
    for content in (b"1", b"2", b"3"):
        cluster.publish("model", {"weights": content})
    cluster.run("pin", "create", "model@1", "run-42")
    cluster.run("delete", "model@3")
    cluster.stop()
    for member in cluster.get_processes("etcd"):
        shutil.rmtree(member.directory / "data")

    cluster.start()
    assert cluster.run_json("status", exit_code=5)["needs_recovery"]
    assert "recover" in cluster.run("gc", exit_code=None).stderr
    cluster.run("recover")

    assert cluster.list_versions("model") == [1, 2]
    assert cluster.run("cat", "model/weights", "--pin", "run-42").stdout == b"1"
    assert cluster.publish("model", {"weights": b"4"}) > 3


def test_new_cluster_recovers_from_a_copy_of_the_source(start_cluster, tmp_path):
    original = start_cluster("--source", tmp_path / "source", WITH_SHORT_LEASE, host_count=0)
    original.publish("model", {"weights": CONTENT})
    original.stop()
    shutil.copytree(tmp_path / "source", tmp_path / "backup")
    shutil.rmtree(tmp_path / "source")

    restored = start_cluster("--source", tmp_path / "backup", host_count=1)
    restored.run("recover")

    assert restored.run("cat", "model@1/weights").stdout == CONTENT

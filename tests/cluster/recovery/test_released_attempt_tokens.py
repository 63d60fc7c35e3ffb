"""Attempts that release e71df29 committed, whose tokens only their drafts have."""

import json

import pytest

from tests.support.etcd import run_etcdctl
from tests.support.trees import write_tree

CONFLICT_EXIT_CODE = 5


def publish_attempt(cluster, directory, *arguments, draft="step", token="1", exit_code=0):
    options = [f"--draft={draft}", f"--attempt={token}", "--writer=0", "--commit-writers=0"]
    return cluster.run("publish", "model", directory, *options, *arguments, exit_code=exit_code)


def convert_to_released_records(cluster, *, has_drafts=False):
    """Removes the fields and objects that e71df29 lacks, and the tombstones that it has erased."""
    cluster.stop("--only", "meta")
    etcd = cluster.get_processes("etcd")
    source_directory = cluster.processes["source"].directory
    for path in sorted(source_directory.rglob("model/versions/*")):
        record = json.loads(path.read_text())
        for field in ("token", "has_random_token", "checksum"):
            del record[field]
        path.write_text(json.dumps(record))
        key = f"tidepool/records/model/versions/{path.stem}"
        if path.suffix == ".4":
            run_etcdctl(etcd, "del", key)
        else:
            run_etcdctl(etcd, "put", key, json.dumps(record))
    for pattern in ("used-tokens/model/*", "attempts/model/*"):
        for path in list(source_directory.rglob(f"control/{pattern}")):
            path.unlink()
    if not has_drafts:
        run_etcdctl(etcd, "del", "--prefix", "tidepool/records/model/drafts/")
    cluster.start()


@pytest.mark.parametrize(
    ("has_drafts", "is_collected", "is_recovered"),
    [
        (True, False, True),
        (False, False, False),
        (False, False, True),
        (False, True, False),
        (False, True, True),
    ],
)
def test_attempt_is_not_published_again(
    start_cluster, tmp_path, has_drafts, is_collected, is_recovered
):
    cluster = start_cluster(host_count=1)
    write_tree(tmp_path, {"weights": b"1"})
    publish_attempt(cluster, tmp_path)
    cluster.publish("model", {"weights": b"2"})
    if is_collected:
        cluster.run("delete", "model@1")
        cluster.run("gc")
    convert_to_released_records(cluster, has_drafts=has_drafts)
    if is_recovered:
        cluster.run("recover")

    assert "model@1" in publish_attempt(cluster, tmp_path, exit_code=CONFLICT_EXIT_CODE).stderr
    assert cluster.run("cat", "model/weights").stdout == b"2"

    publish_attempt(cluster, tmp_path, draft="another")
    assert cluster.run("cat", "model/weights").stdout == b"1"


@pytest.mark.parametrize("arguments", [["--base=latest"], ["--base=latest", "--mirror"]])
def test_attempt_on_latest_does_not_revert_later_versions(start_cluster, tmp_path, arguments):
    """The repetition has another base, so its result differs from the version of the attempt."""
    cluster = start_cluster(host_count=1)
    cluster.publish("model", {"config": b"0"})
    publish_attempt(cluster, write_tree(tmp_path, {"weights": b"1"}), *arguments)
    cluster.publish("model", {"weights": b"2", "notes": b"2"}, "--base=latest")
    convert_to_released_records(cluster)

    result = publish_attempt(cluster, tmp_path, *arguments, exit_code=CONFLICT_EXIT_CODE)
    assert "use another draft name" in result.stderr
    assert cluster.list_versions("model") == [1, 2, 3]


@pytest.mark.parametrize("arguments", [[], ["--base=latest"]])
def test_name_is_usable_for_other_content(start_cluster, tmp_path, arguments):
    cluster = start_cluster(host_count=1)
    publish_attempt(cluster, write_tree(tmp_path, {"config": b"0", "weights": b"1"}))
    convert_to_released_records(cluster)
    write_tree(tmp_path, {"weights": b"2"})
    for token in ("2", "3"):
        publish_attempt(cluster, tmp_path, *arguments, token=token)
    assert cluster.list_versions("model") == [1, 2, 3]


def test_random_token_is_not_an_unknown_one(cluster, dataset):
    objects = {"weights": b"1"}
    cluster.publish(dataset, objects, "--draft=step")
    options = ["--draft=step", "--attempt=1", "--writer=0", "--commit-writers=0"]
    assert cluster.publish(dataset, objects, *options) == 2

"""The commit rule of docs/versions.md, for drafts. test_serial_order.py covers every interface."""

import pytest

import tidepool
from tests.support.trees import write_tree

OBJECTS = {"counter": b"0", "logs/old": b"line", "model/a": b"1"}


@pytest.fixture
def begin_draft(client, dataset, publish_objects):
    publish_objects(OBJECTS)
    return lambda base="latest", **options: client.publish(dataset, base=base, **options)


def commit_object(draft, key, content=b"other"):
    draft.write(key, content)
    return draft.commit()


def read_objects(client, dataset):
    with client.open(dataset) as version:
        return {key: bytes(version.read(key)) for key in version.list_keys()}


def test_named_draft_and_mirror_keep_concurrent_writes(client, dataset, begin_draft, tmp_path):
    mirror = begin_draft(draft="logs")
    mirror.write_directory(write_tree(tmp_path, {"new": b"line"}), "logs/", mirror=True)
    commit_object(begin_draft(), "model/a")
    mirror.commit()
    expected = {"counter": b"0", "logs/new": b"line", "model/a": b"other"}
    assert read_objects(client, dataset) == expected


@pytest.mark.parametrize(
    ("change_draft", "other_key"),
    [
        (lambda draft, _: draft.write("counter", b"other"), "counter"),
        (lambda draft, _: draft.write("new", b"own"), "new"),
        (lambda draft, _: draft.write("new", b"file"), "new/file"),
        (lambda draft, _: draft.remove("counter"), "counter"),
        (lambda draft, _: draft.copy({"copy": "counter"}), "counter"),
        (lambda draft, path: draft.write_directory(path, "logs/", mirror=True), "logs/added"),
        (lambda draft, _: draft.expect_unchanged(["absent"]), "absent"),
        (lambda draft, _: draft.expect_unchanged(prefixes=["model/"]), "model/b"),
        (lambda draft, _: draft.expect_unchanged(f"model/{n}" for n in range(9999)), "model/77"),
    ],
)
def test_expectation_of_any_writer_conflicts(
    client, dataset, begin_draft, tmp_path, change_draft, other_key
):
    with begin_draft(writer="worker") as worker:
        change_draft(worker, write_tree(tmp_path, {"new": b"line"}))
    coordinator = client.join_draft(worker.handle, "coordinator")
    commit_object(begin_draft(), other_key)
    with pytest.raises(tidepool.ConflictError, match=other_key.partition("/")[0]):
        coordinator.commit(["worker", "coordinator"])
    assert read_objects(client, dataset) == OBJECTS | {other_key: b"other"}


def test_many_expected_keys_allow_changes_outside_their_common_prefix(begin_draft):
    draft = begin_draft()
    draft.expect_unchanged(f"model/{index}" for index in range(9999))
    commit_object(begin_draft(), "counter")
    assert commit_object(draft, "summary").number == 3


def test_numbered_base_reverts_only_the_versions_that_precede_its_draft(
    client, dataset, begin_draft
):
    draft = begin_draft(base=1)
    commit_object(begin_draft(), "concurrent")
    with pytest.raises(tidepool.ConflictError, match="the dataset has changed"):
        draft.commit()
    client.roll_back(f"{dataset}@1")
    assert read_objects(client, dataset) == OBJECTS


def test_commit_that_omits_a_finished_writer_is_refused(cluster, dataset, tmp_path):
    def publish_as(writer, *flags, **options):
        directory = write_tree(tmp_path / writer, {writer: b"shard"})
        draft = ["--draft=step", "--attempt=1", f"--writer={writer}"]
        return cluster.run("publish", dataset, directory, *draft, *flags, **options)

    publish_as("a", "--no-commit")
    assert 'omits "a"' in publish_as("b", "--commit-writers=b", exit_code=2).stderr
    publish_as("b", "--commit-writers=a,b")
    publish_as("late", "--no-commit", exit_code=5)
    assert cluster.download(dataset, tmp_path / "output") == {"a": b"shard", "b": b"shard"}

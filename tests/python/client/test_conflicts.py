"""The commit rule of docs/versions.md, for drafts. test_serial_order.py covers every interface."""

import pytest

import tidepool
from tests.support.cluster import wait_until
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


def test_mirror_keeps_the_objects_of_its_writer(client, dataset, begin_draft, tmp_path):
    with begin_draft() as draft:
        draft.write("counter", b"1")
        draft.copy({"model/a": "logs/old"})
        draft.write_directory(write_tree(tmp_path, {"new": b"file"}), mirror=True)
    assert read_objects(client, dataset) == {"counter": b"1", "model/a": b"line", "new": b"file"}


def test_mirror_refuses_a_prefix_that_is_not_a_directory(begin_draft, tmp_path):
    with pytest.raises(tidepool.InvalidArgumentError, match='pass "log/"'):
        begin_draft().write_directory(write_tree(tmp_path, {"new": b""}), "log", mirror=True)


@pytest.mark.parametrize(("base", "other_base"), [(1, "latest"), ("latest", 1)])
def test_writers_of_an_attempt_must_agree_on_latest(begin_draft, base, other_base):
    shared = {"draft": "step", "attempt_token": "1"}
    draft = begin_draft(base, writer="0", **shared)
    assert begin_draft(base, writer="1", **shared).handle == draft.handle
    with pytest.raises(tidepool.ConflictError, match="different base"):
        begin_draft(other_base, writer="2", **shared)


def test_repeated_publish_names_its_version_after_the_base_is_collected(start_cluster, dataset):
    cluster = start_cluster(host_count=1)
    client = tidepool.Client(cluster.client_config)
    cluster.publish(dataset, OBJECTS)
    client.set_retention(dataset, 1)
    options = {"base": "latest", "draft": "step", "attempt_token": "1"}
    commit_object(client.publish(dataset, **options), "new")
    wait_until(lambda: client.collect_garbage().held_version_count == 0)
    repeated = client.publish(dataset, **options)
    with pytest.raises(tidepool.ConflictError, match=f"already committed as {dataset}@2"):
        repeated.preview()
    assert commit_object(repeated, "new").number == 2


@pytest.mark.parametrize(
    ("directory", "flag", "exit_code"),
    [("a", "--allow-unversioned", 0), ("a", "--copy", 5), ("b", "--allow-unversioned", 5)],
)
def test_repeated_import_must_depend_on_the_same_originals(
    cluster, dataset, tmp_path, directory, flag, exit_code
):
    write_tree(tmp_path, {"a/shard": b"content", "b/shard": b"content"})
    writer = ["--draft=import", "--attempt=1", "--writer=0", "--no-commit"]
    cluster.run("import", dataset, tmp_path / "a", "--allow-unversioned", *writer)
    cluster.run("import", dataset, tmp_path / directory, flag, *writer, exit_code=exit_code)


def test_numbered_base_conflicts_with_the_deletion_of_latest(client, dataset, begin_draft):
    invalid = commit_object(begin_draft(), "invalid")
    draft = begin_draft(base=invalid.number)
    client.delete_version(invalid.path)
    with pytest.raises(tidepool.ConflictError, match="the dataset has changed"):
        draft.commit()


def test_restarted_committer_gets_its_version_by_handle(client, begin_draft):
    with begin_draft(writer="worker") as worker:
        worker.write("new", b"")
    for _ in range(2):
        assert client.join_draft(worker.handle, "committer").commit(["worker"]).number == 2
    with pytest.raises(tidepool.ConflictError, match="already committed"):
        client.join_draft(worker.handle, "late").finish()


def test_fenced_writer_gets_a_conflict_after_its_pages_are_collected(start_cluster, dataset):
    cluster = start_cluster(host_count=1)
    client = tidepool.Client(cluster.client_config)
    fenced = client.publish(dataset, draft="step")
    for content in (b"old", b"new"):
        fenced.preview()
        for index in range(500):
            fenced.write(f"shard-{index}", content)
    client.publish(dataset, draft="step")
    client.collect_garbage()
    for call in (fenced.preview, fenced.commit):
        with pytest.raises(tidepool.ConflictError, match="fenced"):
            call()


def test_block_repeats_a_failed_commit_with_its_arguments(client, dataset, begin_draft):
    with begin_draft(base=None) as draft:
        draft.write("new", b"")
        with pytest.raises(tidepool.ConflictError, match="has not finished"):
            draft.commit(["main", "other"], rebase=True, is_partial=True)
        client.join_draft(draft.handle, "other").finish()
    assert draft.published.is_partial
    assert read_objects(client, dataset) == OBJECTS | {"new": b""}


@pytest.mark.parametrize("base", [None, 1])
def test_mirror_is_rebased_only_from_latest(begin_draft, tmp_path, base):
    commit_object(begin_draft(), "logs/added")
    draft = begin_draft(base)
    draft.write_directory(write_tree(tmp_path, {"new": b""}), "logs/", mirror=True)
    with pytest.raises(tidepool.InvalidArgumentError, match='the base "latest"'):
        draft.commit(rebase=True)

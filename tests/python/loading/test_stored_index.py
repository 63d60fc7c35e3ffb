"""Building the index of a format, and detecting that it is absent or stale."""

import subprocess
import sys

import pytest

import tidepool
from tests.support import formats
from tidepool.loading import MdsDataset, ShardDataset, TarDataset, build_index
from tidepool.loading.formats import _indexing

OBJECTS = formats.create_numbered_objects("mds", 40, 3)
TOTAL_SIZE = sum(map(len, OBJECTS.values()))


@pytest.fixture(autouse=True)
def small_parts(monkeypatch):
    monkeypatch.setattr(_indexing, "_MIN_PART_SIZE", 1000)


def read_numbers(version, **options):
    samples = MdsDataset(version, **options).get_samples()
    return [sample["id"] for sample in samples.__getitems__(range(len(samples)))]


def test_command_prints_the_indexed_version_and_repeats_nothing(publish_objects, dataset):
    publish_objects({f"a b/{key}": data for key, data in OBJECTS.items()} | {"a b/x.csv": b"1"})
    with pytest.raises(tidepool.NotFoundError, match="has no index") as raised:
        MdsDataset(dataset, prefix="a b/")
    command = str(raised.value).split("`")[1].replace("python", sys.executable, 1)
    result = subprocess.run(command, shell=True, capture_output=True, text=True)
    assert (result.returncode, result.stdout) == (1, "")
    assert result.stderr.startswith("error: object 'a b/x.csv' is no mds shard")
    for _ in range(2):
        output = subprocess.check_output(f"{command} --exclude '*.csv'", shell=True, text=True)
        assert output == f"{dataset}@2\n"
    assert read_numbers(f"{dataset}@2", prefix="a b/") == list(range(120))
    with pytest.raises(tidepool.NotFoundError, match=r"a prefix that has one: \['a b/'\]"):
        MdsDataset(dataset, prefix="a b")
    with pytest.raises(tidepool.InvalidArgumentError, match="indexed as format mds, not tar"):
        TarDataset(dataset, prefix="a b/")


@pytest.mark.parametrize("change", ["add", "replace", "remove"])
def test_stale_index_is_refused_and_updated_incrementally(publish_indexed, client, dataset, change):
    old_version, expected = publish_indexed(OBJECTS, "mds"), list(range(120))
    with client.publish(dataset, base="latest") as draft:
        if change == "remove":
            draft.remove("020.mds")
            expected[60:63] = []
        else:
            draft.write("020.mds" if change == "replace" else "020-a.mds", OBJECTS["021.mds"])
            expected[60 : 63 if change == "replace" else 60] = [63, 64, 65]
    with pytest.raises(tidepool.ConflictError, match="is stale"):
        MdsDataset(dataset)
    sizes = []
    version = client.open(build_index(dataset, "mds", on_progress=sizes.append).path)
    assert len(sizes) <= 2 < len(MdsDataset(version)._index._digests) // 2
    assert read_numbers(version) == expected
    assert read_numbers(old_version) == list(range(120))
    updated = MdsDataset(version)
    assert len(version.list_keys(".tidepool-index/")) == len(updated._index._digests) + 1
    with pytest.raises(tidepool.InvalidArgumentError, match="another sample order"):
        updated.load_state_dict(MdsDataset(old_version).state_dict())


def test_state_outlasts_a_change_of_another_object(publish_indexed):
    state = MdsDataset(publish_indexed(OBJECTS, "mds")).state_dict()
    assert MdsDataset(publish_indexed(OBJECTS | {"README": b"1"}, "mds")).state_dict() == state


def test_interrupted_build_resumes_and_displaces_one_version_from_retention(
    publish_objects, client, dataset, monkeypatch
):
    monkeypatch.setattr(_indexing, "_MIN_COMMIT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(_indexing, "_COMMIT_INTERVAL_FRACTION", 0)
    publish_objects(OBJECTS)
    client.set_retention(dataset, 2)
    sizes = []

    def interrupt_build(size):
        sizes.append(size)
        if len(sizes) == 3:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        build_index(dataset, "mds", on_progress=interrupt_build)
    with pytest.raises(tidepool.NotFoundError, match="has no index"):
        MdsDataset(dataset)
    info = build_index(dataset, "mds", on_progress=interrupt_build)
    assert sum(sizes) == TOTAL_SIZE
    assert read_numbers(info.path) == list(range(120))
    complete = [item.number for item in client.list_versions(dataset) if not item.is_partial]
    assert complete == [1, info.number]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an append inherits `is_partial`")
def test_append_after_an_interrupted_build_is_complete(
    publish_objects, client, dataset, monkeypatch
):
    monkeypatch.setattr(_indexing, "_MIN_COMMIT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(_indexing, "_COMMIT_INTERVAL_FRACTION", 0)
    publish_objects(OBJECTS)

    def interrupt_after_commit(_size):
        if len(client.list_versions(dataset)) > 1:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        build_index(dataset, "mds", on_progress=interrupt_after_commit)
    with client.publish(dataset, base="latest") as draft:
        draft.write("020-a.mds", OBJECTS["021.mds"])
    assert not draft.published.is_partial


def test_workers_divide_the_scan(publish_objects, dataset):
    publish_objects(OBJECTS)
    sizes = []
    *unfinished, info = (
        build_index(dataset, "mds", worker_index=index, worker_count=2, on_progress=sizes.append)
        for index in range(2)
    )
    assert unfinished == [None]
    assert sum(sizes) == TOTAL_SIZE
    assert read_numbers(info.path) == list(range(120))


def test_workers_that_finish_together_return_one_index(publish_objects, dataset, monkeypatch):
    publish_objects(OBJECTS)
    build_index(dataset, "mds", worker_count=2)
    write, winners = tidepool.Draft.write, []

    def write_root_after_other_worker(draft, key, data):
        monkeypatch.setattr(tidepool.Draft, "write", write)
        winners.append(build_index(dataset, "mds", worker_count=2))
        write(draft, key, data)

    monkeypatch.setattr(tidepool.Draft, "write", write_root_after_other_worker)
    info = build_index(dataset, "mds", worker_index=1, worker_count=2)
    assert read_numbers(info.path) == read_numbers(winners[0].path) == list(range(120))


def test_update_keeps_the_exclude_patterns(publish_indexed, client, dataset):
    publish_indexed(OBJECTS, "mds", exclude=["03*"])
    with client.publish(dataset, base="latest") as draft:
        draft.remove("029.mds")
    with pytest.raises(tidepool.ConflictError, match=r"--exclude='03\*'"):
        MdsDataset(dataset)
    assert read_numbers(build_index(dataset, "mds").path) == list(range(87))


def test_change_during_the_build_is_reported(publish_objects, client, dataset):
    publish_objects(OBJECTS)

    def add_shard(size):
        with client.publish(dataset, base="latest") as draft:
            draft.write("new.mds", OBJECTS["000.mds"])

    with pytest.raises(tidepool.ConflictError, match="have changed"):
        build_index(dataset, "mds", on_progress=add_shard)


@pytest.mark.parametrize("other_count", [0, 1100])
def test_index_changes_no_other_dataset(publish_objects, dataset, other_count):
    others = {f"{'-z'[index % 2]}{index}.json": b"1" * (index % 5) for index in range(other_count)}
    before = ShardDataset(publish_objects(OBJECTS | others))
    after = ShardDataset(build_index(dataset, "mds").path)
    assert after.state_dict() == before.state_dict()
    indexes = range(before.sample_count)
    assert after.get_samples().__getitems__(indexes) == before.get_samples().__getitems__(indexes)
    assert read_numbers(after.version) == list(range(120))


def test_equal_command_that_finishes_second_returns_the_same_version(publish_objects, dataset):
    publish_objects(OBJECTS)
    results = []

    def finish_other_build(size):
        results[:] = results or [build_index(dataset, "mds")]

    assert build_index(dataset, "mds", on_progress=finish_other_build) == results[0]
    assert read_numbers(results[0].path) == list(range(120))


def test_equal_command_that_commits_its_progress_second_succeeds(
    publish_objects, dataset, monkeypatch
):
    monkeypatch.setattr(_indexing, "_MIN_COMMIT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(_indexing, "_COMMIT_INTERVAL_FRACTION", 0)
    publish_objects(OBJECTS)
    commit = tidepool.Draft.commit

    def commit_after_other_build(draft, **options):
        monkeypatch.setattr(tidepool.Draft, "commit", commit)
        build_index(dataset, "mds")
        return commit(draft, **options)

    monkeypatch.setattr(tidepool.Draft, "commit", commit_after_other_build)
    assert read_numbers(build_index(dataset, "mds").path) == list(range(120))


def start_save(client, dataset):
    with client.publish(dataset, base="latest") as draft:
        draft.write("table", b"new")
        draft.commit(is_partial=True)


def run_before_root(monkeypatch, function):
    """Call `function` just before the first commit of a root."""
    commit = tidepool.Draft.commit

    def commit_after_function(draft, **options):
        with draft.preview() as preview:
            has_root = any(key.endswith("/root") for key in preview.list_keys())
        if has_root:
            monkeypatch.setattr(tidepool.Draft, "commit", commit)
            function()
        return commit(draft, **options)

    monkeypatch.setattr(tidepool.Draft, "commit", commit_after_function)


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize("is_concurrent", [False, True])
def test_index_does_not_complete_an_unfinished_save(
    publish_objects, client, dataset, monkeypatch, worker_count, is_concurrent
):
    publish_objects(OBJECTS | {"table": b"old"})
    client.set_retention(dataset, 1)
    if is_concurrent:
        run_before_root(monkeypatch, lambda: start_save(client, dataset))
    else:
        start_save(client, dataset)
    for index in range(worker_count):
        info = build_index(
            dataset, "mds", prefix="0", worker_index=index, worker_count=worker_count
        )
    assert info.is_partial
    assert read_numbers(info.path, prefix="0") == list(range(120))
    assert client.open(info.path).read("table") == b"new"
    assert client.open(f"{dataset}@1").read("table") == b"old"


@pytest.mark.parametrize("is_before_root", [False, True])
def test_parts_that_another_publish_removes_are_scanned_again(
    publish_objects, dataset, monkeypatch, is_before_root
):
    monkeypatch.setattr(_indexing, "_MIN_COMMIT_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(_indexing, "_COMMIT_INTERVAL_FRACTION", 0)
    monkeypatch.setattr(_indexing, "_MIN_PART_SIZE", 4000)
    publish_objects(OBJECTS)
    replacements = []

    def replace_dataset(_size=None):
        replacements[:] = replacements or [publish_objects(OBJECTS | {"README": b"1"})]

    if is_before_root:
        run_before_root(monkeypatch, replace_dataset)
    options = {} if is_before_root else {"on_progress": replace_dataset}
    info = build_index(dataset, "mds", prefix="0", **options)
    assert info.number > replacements[0].number
    assert not info.is_partial
    assert read_numbers(info.path, prefix="0") == list(range(120))


@pytest.mark.parametrize("prefix", ["a" * 248, "a" * 249, ("語" * 60 + "/") * 3], ids=len)
def test_version_with_the_index_of_a_long_prefix_can_be_downloaded(publish_indexed, prefix):
    version = publish_indexed({f"{prefix}.mds": OBJECTS["000.mds"]}, "mds", prefix=prefix)
    assert read_numbers(version, prefix=prefix) == [0, 1, 2]
    with tidepool.open_directory(version) as directory:
        assert (directory / f"{prefix}.mds").read_bytes() == OBJECTS["000.mds"]

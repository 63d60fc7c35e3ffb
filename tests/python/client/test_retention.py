"""Retention keeps the versions of a file-by-file save until complete ones follow."""

import multiprocessing
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import fsspec
import pytest
import torch
import torch.distributed.checkpoint as dcp
import zarr

import tidepool
from tests.support.cluster import wait_until


def write_url(path, content):
    with fsspec.open(f"tidepool://{path}", "wb") as file:
        file.write(content)


@pytest.fixture
def list_contents(file_system, client, dataset):
    """A function that collects garbage, and returns the objects of each remaining version."""

    def collect_and_read():
        client.collect_garbage()
        return [
            {path.rpartition("/")[2]: file_system.cat(path) for path in file_system.find(info.path)}
            for info in client.list_versions(dataset)
        ]

    return collect_and_read


@pytest.mark.parametrize("attempt_count", [1, 3])
def test_whole_copy_survives_the_killed_overwrites_of_several_processes(
    file_system, client, dataset, list_contents, attempt_count
):
    for key in "abc":
        file_system.pipe(f"{dataset}/{key}", b"old")
    client.set_retention(dataset, 1)
    for _ in range(attempt_count):
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            list(pool.map(write_url, [f"{dataset}/a", f"{dataset}/b"], [b"new"] * 2))
    assert dict.fromkeys("abc", b"old") in list_contents()


def test_save_whose_last_file_was_written_first_survives(
    file_system, client, dataset, list_contents
):
    file_system.pipe(f"{dataset}/a", b"old")
    client.set_retention(dataset, 1)
    for step, keys in enumerate(["bca", "bca", "b"]):
        for key in keys:
            file_system.pipe(f"{dataset}/{key}", b"%d" % step)
    assert dict.fromkeys("abc", b"1") in list_contents()


@pytest.mark.parametrize("operation", ["open", "pipe", "put", "cp", "rm", "checkpoint"])
def test_each_operation_retains_the_transaction_that_it_changed(
    file_system, client, dataset, list_contents, tmp_path, operation
):
    expected = {"a": b"old", "b": b"other", "model.ckpt": b"old"}
    file_system.pipe(f"{dataset}/model.ckpt", expected["model.ckpt"])
    client.set_retention(dataset, 1)
    with file_system.transaction:
        file_system.pipe({f"{dataset}/{key}": expected[key] for key in "ab"})
    (tmp_path / "input").write_bytes(b"new")
    {
        "open": lambda: write_url(f"{dataset}/a", b"new"),
        "pipe": lambda: file_system.pipe({f"{dataset}/a": b"new"}),
        "put": lambda: file_system.put(str(tmp_path / "input"), f"{dataset}/a"),
        "cp": lambda: file_system.cp(f"{dataset}/b", f"{dataset}/a"),
        "rm": lambda: file_system.rm(f"{dataset}/a"),
        "checkpoint": lambda: write_url(f"{dataset}/model.ckpt", b"new"),
    }[operation]()
    for index in range(3):
        with file_system.transaction:
            file_system.pipe(f"{dataset}/log", b"%d" % index)
    assert all(info.is_partial for info in client.list_versions(dataset))
    contents = list_contents()
    assert expected in contents
    assert [item["log"] for item in contents if "log" in item] == [b"2"]


@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize("mode", ["a", "w"])
def test_previous_zarr_save_survives_an_unfinished_one(client, dataset, mode, is_marked):
    url = f"tidepool://{dataset}/array"
    options = {"shape": 4, "chunks": 1, "dtype": "uint8"}
    zarr.open_array(url, mode="w", **options)
    client.set_retention(dataset, 1)
    for step in (1, 2, 3):
        zarr.open_array(url, mode=mode, **options)[:] = step
        whole = client.mark_complete(dataset) if is_marked else client.list_versions(dataset)[-1]
    zarr.open_array(url, mode=mode, **options)[:2] = 4
    client.collect_garbage()
    assert zarr.open_array(f"tidepool://{whole.path}/array", mode="r")[:].tolist() == [3] * 4
    assert client.list_versions(dataset)[0].number == (whole.number if is_marked else 1)


@pytest.mark.parametrize("interface", ["python", "cli"])
def test_status_and_metrics_show_the_wait_until_versions_are_marked(
    file_system, client, cluster, dataset, list_contents, interface
):
    def mark_complete():
        if interface == "cli":
            return cluster.run_json("mark-complete", dataset)["version"]
        return client.mark_complete(dataset).number

    def list_waiting_entries():
        entries = cluster.run_json("status")["retention_backlog"]["datasets"]
        return [entry for entry in entries if entry["dataset"] == dataset]

    meta, series = cluster.get_processes("meta")[0], f'held_versions{{dataset="{dataset}"}}'
    for step in range(40):  # `status` lists only the datasets that hold the most versions.
        file_system.pipe(f"{dataset}/a", b"%d" % step)
    assert not list_waiting_entries()
    client.set_retention(dataset, 2)
    wait_until(lambda: f"{series} 38\n" in meta.get_metrics_text())
    assert meta.get_metric("tidepool_meta_retention_waiting_datasets") >= 1
    (entry,) = list_waiting_entries()
    assert (entry["retain_count"], entry["held_version_count"]) == (2, 38)
    assert f"tidepool mark-complete {dataset}" in entry["remedy"]
    text = cluster.run("status").stdout.decode()
    assert f"{dataset} holds 38 partial versions beyond --keep 2" in text
    assert "tidepool mark-complete" in text

    assert [mark_complete(), mark_complete()] == [41, 41]
    assert list_waiting_entries()
    file_system.pipe(f"{dataset}/a", b"last")
    assert mark_complete() == 43
    assert list_contents() == [{"a": b"39"}, {"a": b"last"}, {"a": b"last"}]
    assert not list_waiting_entries()
    wait_until(lambda: series not in meta.get_metrics_text())


def test_missing_dataset_cannot_be_marked(client, cluster, dataset):
    with pytest.raises(tidepool.NotFoundError):
        client.mark_complete(dataset)
    cluster.run("mark-complete", dataset, exit_code=3)


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("retain_count", [1, 2])
def test_distributed_checkpoints_by_url_are_freed(
    file_system, cluster, client, dataset, retain_count
):
    file_system.touch(f"{dataset}/README")
    for step in range(5):
        dcp.save({"weight": torch.full((2,), step)}, checkpoint_id=f"tidepool://{dataset}/{step}")
        if step:
            file_system.rm(f"{dataset}/{step - 1}", recursive=True)
        else:
            first_blobs = cluster.list_blobs(dataset)
            client.set_retention(dataset, retain_count)
    steps = {
        int(path.split("/")[1])
        for info in client.list_versions(dataset)
        for path in file_system.glob(f"{info.path}/*/*.distcp")
    }
    # A complete version still has the directory that is removed after it.
    assert steps == set(range(4 - retain_count, 5))
    client.collect_garbage()  # Its report omits what a background collection has freed.
    assert not all(blob.exists() for blob in first_blobs)


def save_checkpoint(file_system, dataset, step):
    with file_system.transaction:  # As Lightning does.
        file_system.pipe(f"{dataset}/last.ckpt", b"%d" % step)


@pytest.mark.parametrize("operation", ["pipe", "mv", "rm"])
@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize("attempt_count", [1, 3])
def test_checkpoint_keeps_the_whole_copy_of_another_save(
    file_system, client, dataset, list_contents, attempt_count, is_marked, operation
):
    file_system.pipe({f"{dataset}/{key}": b"old" for key in "ab"})
    client.set_retention(dataset, 1)
    if is_marked:
        client.mark_complete(dataset)
    for step in range(2):
        save_checkpoint(file_system, dataset, step)
    for step in range(2, 2 + attempt_count):
        if operation == "rm":
            file_system.rm(f"{dataset}/a")
        file_system.pipe(f"{dataset}/{'a.tmp' if operation == 'mv' else 'a'}", b"%d" % step)
        if operation == "mv":
            file_system.mv(f"{dataset}/a.tmp", f"{dataset}/a")
        save_checkpoint(file_system, dataset, step)
    assert (b"old", b"old") in [(item.get("a"), item["b"]) for item in list_contents()]

    file_system.pipe({f"{dataset}/{key}": b"new" for key in "ab"})
    mark = client.mark_complete(dataset)
    assert client.list_versions(dataset) == [mark]


def test_checkpoint_keeps_the_last_of_several_unmarked_saves(
    file_system, client, dataset, list_contents
):
    file_system.touch(f"{dataset}/README")
    client.set_retention(dataset, 1)
    for step, keys in enumerate(["abc", "abc", "abc", "cba", "ab", "ab"]):
        for key in keys:
            file_system.pipe(f"{dataset}/{key}", b"%d" % step)
        save_checkpoint(file_system, dataset, step)
    assert [b"3"] * 3 in [[item.get(key) for key in "abc"] for item in list_contents()]


def test_checkpoints_beside_rewritten_and_rotated_files_are_freed(
    file_system, client, dataset, list_contents
):
    file_system.pipe(f"{dataset}/sample-0", b"image")
    client.set_retention(dataset, 1)
    for step in range(1, 9):
        file_system.pipe(f"{dataset}/status", b"%d" % step)
        file_system.pipe(f"{dataset}/sample-{step}", b"image")
        file_system.rm(f"{dataset}/sample-{step - 1}")
        save_checkpoint(file_system, dataset, step)
    # The first overwrite follows checkpoint 1, and the last one checkpoint 7.
    assert {item.get("last.ckpt") for item in list_contents()} == {None, b"1", b"7", b"8"}


def test_deletion_of_an_unfinished_save_keeps_the_version_that_it_changed(
    file_system, client, dataset, list_contents
):
    file_system.pipe(f"{dataset}/a", b"first")
    client.set_retention(dataset, 1)
    with file_system.transaction:
        file_system.pipe({f"{dataset}/{key}": b"whole" for key in "ab"})
    file_system.pipe(f"{dataset}/a", b"unfinished")
    file_system.mv(f"{dataset}/b", f"{dataset}/b.old")
    for number in (3, 4):
        client.delete_version(f"{dataset}@{number}")
    assert list_contents()[-1] == dict.fromkeys("ab", b"whole")


def test_concurrent_marks_publish_one_version(file_system, client, dataset):
    rank_count = 8
    barrier = threading.Barrier(rank_count)

    def mark_complete(_rank):
        barrier.wait(120)
        return client.mark_complete(dataset).number

    with ThreadPoolExecutor(rank_count) as pool:
        for step in range(1, 4):
            file_system.pipe(f"{dataset}/a", b"%d" % step)
            client.set_retention(dataset, 1)
            assert set(pool.map(mark_complete, range(rank_count))) == {2 * step}
    assert not client.list_drafts(dataset)


def test_mark_after_a_checkpoint_protects_its_save(file_system, client, dataset, list_contents):
    save_checkpoint(file_system, dataset, 0)
    client.set_retention(dataset, 2)
    for step in (1, 2, 3):
        file_system.pipe({f"{dataset}/{key}": b"%d" % step for key in "ab"})
        save_checkpoint(file_system, dataset, step)
        assert client.mark_complete(dataset) == client.mark_complete(dataset)
    assert {item["last.ckpt"] for item in list_contents()} == {b"2", b"3"}

    for step in range(4, 9):
        file_system.pipe(f"{dataset}/a", b"%d" % step)
        save_checkpoint(file_system, dataset, step)
    assert (b"3", b"3") in [(item["a"], item["b"]) for item in list_contents()]


def test_checkpoint_appends_and_their_mark_count_as_one_save(
    file_system, client, dataset, list_contents
):
    file_system.touch(f"{dataset}/log")
    client.set_retention(dataset, 2)
    for step in range(3):
        save_checkpoint(file_system, dataset, step)
        with file_system.open(f"{dataset}/log", "ab") as file:
            file.write(b"line\n")
        client.mark_complete(dataset)
    assert {item["last.ckpt"] for item in list_contents()} == {b"1", b"2"}


def test_marks_succeed_beside_appends(file_system, client, dataset):
    def append_lines():
        while not is_finished.wait(0.1):
            with file_system.open(f"{dataset}/log", "ab") as file:
                file.write(b"line\n")

    is_finished = threading.Event()
    file_system.touch(f"{dataset}/log")
    with ThreadPoolExecutor() as pool:
        logger = pool.submit(append_lines)
        try:
            for step in range(20):
                file_system.pipe(f"{dataset}/a", b"%d" % step)
                assert not client.mark_complete(dataset).is_partial
        finally:
            is_finished.set()
        logger.result()


def test_delayed_mark_does_not_complete_a_later_save(file_system, client, dataset, list_contents):
    file_system.pipe({f"{dataset}/{key}": b"old" for key in "ab"})
    client.set_retention(dataset, 1)
    mark = client.publish(dataset, base="latest")
    file_system.pipe(f"{dataset}/a", b"new")
    with pytest.raises(tidepool.ConflictError, match="no longer the latest"):
        mark.commit(is_partial=False)
    assert dict.fromkeys("ab", b"old") in list_contents()

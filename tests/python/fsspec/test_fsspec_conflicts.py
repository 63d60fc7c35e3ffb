"""A read, modification and write through fsspec conflicts instead of losing another write."""

import asyncio
import contextlib
import pickle
import subprocess
import sys
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import zarr

import tidepool
from tests.python.fsspec.fsspec_operations import (
    REFUSALS,
    append_in_new_instance,
    append_in_new_transaction,
    expect_refusal,
    read_url,
    run_in_inherited_context,
    run_in_new_thread,
    start_new_transaction,
    suppress_refusal,
    write_url,
)
from tidepool.fsspec import _read_set


@pytest.fixture
def write_elsewhere(client, dataset):
    """A function that changes one key as another process would, unseen by fsspec."""

    def write_key(key, content):
        with client.publish(dataset, base="latest") as draft:
            draft.write(key, content)

    return write_key


def test_stale_zarr_array(client, dataset, write_elsewhere):
    url = f"tidepool://{dataset}/array"
    zarr.create_array(url, shape=(4,), chunks=(2,), dtype="uint8", compressors=None)
    array = zarr.open_array(url, mode="r+")
    write_elsewhere("array/c/0", bytes([1, 0]))
    with expect_refusal():
        array[1] = 2
    with start_new_transaction():
        array[1] = 2
    write_elsewhere("array/c/0", bytes([1, 3]))
    array[2] = 4  # Another chunk.
    assert array[:].tolist() == [1, 3, 4, 0]


@pytest.mark.parametrize("statement", ["array.append([3])", "array.attrs['other'] = 3"])
def test_zarr_array_that_has_written_its_metadata(dataset, statement):
    url = f"tidepool://{dataset}/array"
    zarr.create_array(url, shape=(1,), chunks=(1,), dtype="uint8")
    array = zarr.open_array(url, mode="r+")
    array.append([1])
    array.append([2])
    run_on_array_elsewhere(url, statement)
    with pytest.raises(tidepool.ConflictError, match="read it again"):
        array.append([4])
    array = zarr.open_array(url)
    assert [*array[:], *array.attrs.values()] == [0, 1, 2, 3]


def run_on_array_elsewhere(url, statement):
    program = f"import zarr; array = zarr.open_array({url!r}, mode='r+'); {statement}"
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(
    ("statement", "change_array"),
    [
        ("array.append([3])", lambda array: array.append([4])),
        ("array.attrs['other'] = 3", lambda array: array.attrs.update(own=4)),
    ],
)
def test_zarr_array_that_has_never_read_its_metadata(dataset, statement, change_array, zarr_format):
    url = f"tidepool://{dataset}/array"
    for _ in range(2):  # The second iteration replaces an array that another process has changed.
        array = zarr.open_array(url, mode="w", shape=(1,), dtype="uint8", zarr_format=zarr_format)
        run_on_array_elsewhere(url, statement)
        with pytest.raises(tidepool.ConflictError, match="read it again"):
            change_array(array)
        current = zarr.open_array(url)
        assert [*current[:], *current.attrs.values()] == [0, 3]


def test_pickled_zarr_array(dataset):
    url = f"tidepool://{dataset}/array"
    zarr.create_array(url, shape=(1,), chunks=(1,), dtype="uint8")
    pickled = pickle.dumps(array := zarr.open_array(url, mode="r+"))
    command = [
        sys.executable,
        "-c",
        "import pickle, sys; pickle.load(sys.stdin.buffer).append([3])",
    ]
    subprocess.run(command, input=pickled, check=True)
    stale_copy = subprocess.run(command, input=pickled, capture_output=True)
    assert stale_copy.returncode == 1 and b"read it again" in stale_copy.stderr
    assert (array.shape, zarr.open_array(url)[:].tolist()) == ((1,), [0, 3])


@pytest.mark.parametrize(
    "create_file",
    [
        lambda fs, path: fs.exists(path) or fs.pipe(path, b"default"),
        lambda fs, path: fs.isfile(path) or fs.pipe({path: b"default"}),
        lambda fs, path: fs.touch(path, truncate=False),
    ],
)
def test_creation_after_a_stale_lookup(file_system, dataset, write_elsewhere, create_file):
    file_system.pipe(f"{dataset}/other", b"")
    file_system.ls(dataset)
    write_elsewhere("a", b"concurrent")
    with pytest.raises(tidepool.ConflictError):
        create_file(file_system, f"{dataset}/a")
    assert file_system.cat(f"{dataset}/a") == b"concurrent"


def test_finding_or_creating_a_file_ends_its_lookup(file_system, dataset, write_elsewhere):
    file_system.pipe(f"{dataset}/other", b"")
    awaited, created = f"{dataset}/awaited", f"{dataset}/created"
    assert not (file_system.exists(awaited) or file_system.exists(created))
    file_system.pipe(created, b"")
    for key in ("awaited", "created"):
        write_elsewhere(key, b"concurrent")
    assert file_system.exists(awaited, refresh=True)
    file_system.pipe({awaited: b"new", created: b"new"})
    assert file_system.cat([awaited, created]) == {awaited: b"new", created: b"new"}


def test_append_neither_needs_nor_hides_a_change(file_system, dataset, write_elsewhere):
    path = f"{dataset}/log"
    file_system.pipe(path, b"1")
    file_system.cat(path)
    write_elsewhere("log", b"12")
    with file_system.open(path, "ab") as file:
        file.write(b"3")
    with pytest.raises(tidepool.ConflictError):
        file_system.pipe(path, b"13")
    assert file_system.cat(path) == b"123"
    with file_system.open(path, "ab") as file:
        file.write(b"4")
    assert file_system.cat(path) == b"1234"
    file_system.rm(path)


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_read_and_write_by_url(dataset, write_elsewhere, file_format):
    url = f"tidepool://{dataset}/table"
    read_frame = getattr(pd, f"read_{file_format}")
    write_frame = getattr(pd.DataFrame, f"to_{file_format}")
    write_frame(pd.DataFrame({"value": [1]}), url)
    frame = read_frame(url)
    content = write_frame(pd.DataFrame({"value": [1, 2]}))
    write_elsewhere("table", content.encode() if file_format == "csv" else content)
    for error_type in REFUSALS:
        with expect_refusal(error_type):
            write_frame(frame, url)
    with start_new_transaction():
        write_frame(read_frame(url) * 2, url)
    assert read_frame(url)["value"].tolist() == [2, 4]


@pytest.mark.parametrize(
    "change",
    [
        lambda fs, path: fs.pipe(path, b"derived"),
        lambda fs, path: fs.pipe({path: b"derived"}),
        lambda fs, path: fs.rm(path),
        lambda fs, path: fs.rm_file(path),
        lambda fs, path: fs.mv(f"{path}.tmp", path),
        lambda fs, path: fs.cp(f"{path}.tmp", path),
    ],
)
def test_change_after_the_view_has_moved(file_system, dataset, write_elsewhere, change):
    path = f"{dataset}/a"
    file_system.pipe(path, b"old")
    file_system.cat(path)
    write_elsewhere("a", b"concurrent")
    file_system.pipe(f"{path}.tmp", b"derived")
    assert fsspec.filesystem("tidepool").cat(path) == b"concurrent"
    with pytest.raises(tidepool.ConflictError):
        change(file_system, path)
    assert file_system.cat(path) == b"concurrent"


def test_overlapping_appends(file_system, dataset):
    first, second = (file_system.open(f"{dataset}/log", "ab") for _ in range(2))
    first.write(b"first")
    first.close()
    with pytest.raises(tidepool.ConflictError):
        second.close()
    assert file_system.cat(f"{dataset}/log") == b"first"


@pytest.mark.parametrize("is_read_first", [False, True])
def test_transaction_expects_its_reads(file_system, dataset, write_elsewhere, is_read_first):
    file_system.pipe(f"{dataset}/input", b"old")
    with pytest.raises(tidepool.ConflictError, match="input"), file_system.transaction:
        if not is_read_first:
            file_system.pipe(f"{dataset}/started", b"")
        content = file_system.cat(f"{dataset}/input")
        write_elsewhere("input", b"new")
        file_system.pipe(f"{dataset}/output", content)
    assert file_system.find(dataset) == [f"{dataset}/input"]


@pytest.mark.parametrize("is_by_url", [False, True])
def test_threads_lose_no_increment(file_system, dataset, is_by_url):
    path = f"{dataset}/counter"
    file_system.pipe(path, b"0")

    def increment_counter(_):
        for attempt in range(1000):
            instance = fsspec.filesystem("tidepool")
            read, write = (read_url, write_url) if is_by_url else (instance.cat, instance.pipe)
            with contextlib.suppress(tidepool.ConflictError), contextlib.ExitStack() as transaction:
                if is_by_url:
                    transaction.enter_context(instance.transaction)
                value = int(read(path))
                if attempt == 0:
                    barrier.wait()
                with write_lock:  # The service would detect overlapping writes by itself.
                    write(path, b"%d" % (value + 1))
                    transaction.close()
                break

    barrier, write_lock = threading.Barrier(4, timeout=120), threading.Lock()
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, range(20)))
    assert file_system.cat(path) == b"20"


def test_read_set_stores_no_object_for_each_file():
    scope, file_count = _read_set.ReadSet(), 200_000
    file_ids = ((Path("/"), "dataset", str(index)) for index in range(file_count))
    tracemalloc.start()
    try:
        for index, file_id in enumerate(file_ids):
            scope.set_record(file_id, _read_set.ReadRecord(index))
        byte_count, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert byte_count < 80 * file_count
    assert scope.get_record((Path("/"), "dataset", "7")).state == 7


@pytest.mark.parametrize("run_in_worker", [run_in_new_thread, run_in_inherited_context])
class TestWorkerOfTheInstancesCreator:
    def test_update_is_kept(self, file_system, dataset, run_in_worker):
        path = f"{dataset}/log"
        file_system.pipe(path, b"1")
        stale_content = file_system.cat(path)
        run_in_worker(lambda: file_system.pipe(path, file_system.cat(path) + b"2"))
        for error_type in REFUSALS:
            with expect_refusal(error_type):
                file_system.pipe(path, stale_content + b"3")
            assert run_in_worker(file_system.cat, path) == b"12"
        append_in_new_instance(path, b"3")
        assert file_system.cat(path) == b"123"

    def test_creation_is_kept(self, file_system, dataset, run_in_worker):
        path = f"{dataset}/a"
        assert not file_system.exists(path)
        run_in_worker(lambda: file_system.pipe(path, b"concurrent"))
        with pytest.raises(tidepool.ConflictError):
            file_system.pipe(path, b"default")
        assert file_system.cat(path) == b"concurrent"

    def test_read_hides_no_change(self, file_system, dataset, write_elsewhere, run_in_worker):
        path = f"{dataset}/a"
        file_system.pipe(path, b"old")
        file_system.cat(path)
        write_elsewhere("a", b"concurrent")
        file_system.invalidate_cache()
        assert run_in_worker(lambda: file_system.cat(path)) == b"concurrent"
        with pytest.raises(tidepool.ConflictError):
            file_system.pipe(path, b"derived")

    def test_writes_for_the_creator(self, file_system, dataset, run_in_worker):
        path = f"{dataset}/a"
        file_system.pipe(path, b"old")
        file_system.cat(path)
        run_in_worker(lambda: file_system.pipe(path, b"first"))
        with expect_refusal():
            run_in_worker(lambda: file_system.pipe(path, b"derived from old"))
        assert file_system.cat(path) == b"first"


@pytest.mark.parametrize("run_in_worker", [run_in_new_thread, run_in_inherited_context])
class TestHandOff:
    @pytest.mark.parametrize("is_read_after_change", [False, True])
    @pytest.mark.parametrize(
        ("change_file", "expected"),
        [
            (lambda fs, path: fs.pipe(path, fs.cat(path) + b"2"), [b"12"]),
            (lambda fs, path: fs.pipe(path, b"2"), [b"2"]),
            (lambda fs, path: fsspec.filesystem("tidepool").pipe(path, b"2"), [b"2"]),
            (lambda fs, path: fs.rm(path), []),
        ],
    )
    def test_stale_value_conflicts(
        self, file_system, dataset, run_in_worker, change_file, expected, is_read_after_change
    ):
        def read_files():
            return [file_system.cat(name) for name in file_system.find(dataset)]

        path = f"{dataset}/log"
        file_system.pipe(path, b"1")
        content = run_in_worker(lambda: file_system.cat(path))
        run_in_worker(lambda: change_file(file_system, path))
        if is_read_after_change:
            assert read_files() == expected
        with pytest.raises(tidepool.ConflictError, match="read it again"):
            run_in_worker(lambda: file_system.pipe(path, content + b"3"))
        assert read_files() == expected

    def test_stale_lookup_conflicts(self, file_system, dataset, run_in_worker):
        path = f"{dataset}/a"
        assert not run_in_worker(lambda: file_system.exists(path))
        run_in_worker(lambda: file_system.pipe(path, b"concurrent"))
        with pytest.raises(tidepool.ConflictError):
            run_in_worker(lambda: file_system.pipe(path, b"default"))
        assert file_system.cat(path) == b"concurrent"

    def test_retry_loop_ends_with_the_remedies(self, file_system, dataset, run_in_worker):
        def append_in_two_workers(instance):
            content = run_in_worker(lambda: instance.cat(path))
            run_in_worker(lambda: instance.pipe(path, content + b"2"))

        path = f"{dataset}/log"
        file_system.pipe(path, b"1")
        append_in_two_workers(file_system)
        for error_type in REFUSALS:
            with expect_refusal(error_type):
                append_in_two_workers(file_system)
        run_in_worker(append_in_new_transaction, path, b"3")
        append_in_two_workers(fsspec.filesystem("tidepool"))
        assert file_system.cat(path) == b"1232"


def test_writer_thread_refuses_the_second_value_of_one_read(file_system, dataset):
    path = f"{dataset}/log"
    file_system.pipe(path, b"1")
    content = file_system.cat(path)
    with ThreadPoolExecutor(1) as writer:
        writer.submit(file_system.pipe, path, content + b"2").result()
        with pytest.raises(tidepool.ConflictError):
            writer.submit(file_system.pipe, path, content + b"3").result()
        writer.submit(append_in_new_instance, path, b"3").result()
    assert file_system.cat(path) == b"123"


def test_pyarrow_retries_and_writes_again(file_system, client, dataset, write_elsewhere):
    path = f"{dataset}/table"
    for key, value in (("table", 1), ("other", 2)):
        pq.write_table(pa.table({"value": [value]}), f"{dataset}/{key}", filesystem=file_system)
    table = pq.read_table(path, filesystem=file_system)
    write_elsewhere("table", client.open(dataset).read("other"))
    with pytest.raises(tidepool.ConflictError):
        pq.write_table(table, path, filesystem=file_system)
    file_system = fsspec.filesystem("tidepool")
    table = pq.read_table(path, filesystem=file_system)
    for copy_count in (2, 3):
        pq.write_table(pa.concat_tables([table] * copy_count), path, filesystem=file_system)
    assert pq.read_table(path, filesystem=file_system)["value"].to_pylist() == [2] * 3


def test_tasks_lose_no_increment(file_system, dataset):
    path = f"{dataset}/counter"
    file_system.pipe(path, b"0")

    async def increment_counter():
        for _ in range(1000):
            with contextlib.suppress(tidepool.ConflictError):
                value = int((instance := fsspec.filesystem("tidepool")).cat(path))
                await asyncio.sleep(0)
                instance.pipe(path, b"%d" % (value + 1))
                break

    async def run_tasks():
        await asyncio.gather(*(increment_counter() for _ in range(4)))

    asyncio.run(run_tasks())
    assert file_system.cat(path) == b"4"


@pytest.fixture
def read_many_files(file_system, dataset, monkeypatch):
    """A function that reads ten times as many files as a read set has buckets."""
    monkeypatch.setattr(_read_set, "_BUCKET_COUNT", 4)
    paths = [f"{dataset}/{index}" for index in range(40)]
    file_system.pipe(dict.fromkeys(paths, b"old"))
    return lambda: [file_system.cat_file(path) for path in paths]


def test_earliest_of_many_reads_still_conflicts(
    file_system, dataset, write_elsewhere, read_many_files
):
    read_many_files()
    write_elsewhere("0", b"concurrent")
    with pytest.raises(tidepool.ConflictError, match="read it again"):
        file_system.pipe(f"{dataset}/0", b"derived")
    file_system.pipe(f"{dataset}/1", b"derived")
    assert file_system.cat(f"{dataset}/0") == b"concurrent"


def test_many_reads_of_several_versions(file_system, dataset, write_elsewhere, read_many_files):
    read_many_files()
    write_elsewhere("0", b"reverted below")
    file_system.pipe(f"{dataset}/log", b"first")
    read_many_files()
    write_elsewhere("0", b"old")
    with pytest.raises(tidepool.ConflictError):
        file_system.pipe(f"{dataset}/0", b"derived")
    file_system.pipe({f"{dataset}/log": b"second", f"{dataset}/new": b"", f"{dataset}/1": b""})
    assert file_system.cat(f"{dataset}/log") == b"second"


@pytest.mark.parametrize("has_several_versions", [False, True])
def test_read_conflicts_with_a_removal(
    file_system, client, dataset, read_many_files, has_several_versions
):
    read_many_files()
    if has_several_versions:
        file_system.pipe(f"{dataset}/log", b"first")
        read_many_files()
    with client.publish(dataset, base="latest") as draft:
        draft.remove("0")
    with pytest.raises(tidepool.ConflictError, match="read it again"):
        file_system.pipe(f"{dataset}/0", b"derived")
    assert not file_system.exists(f"{dataset}/0")


def test_writer_recreates_the_files_that_it_has_removed(file_system, dataset, read_many_files):
    read_many_files()
    paths = file_system.find(dataset)
    file_system.rm(dataset, recursive=True)
    file_system.pipe(dict.fromkeys(paths, b"new"))
    assert set(read_many_files()) == {b"new"}


@pytest.mark.parametrize("is_changed_first", [False, True])
def test_transaction_expects_many_reads(
    file_system, dataset, write_elsewhere, read_many_files, is_changed_first
):
    with pytest.raises(tidepool.ConflictError), file_system.transaction:
        read_many_files()
        if not is_changed_first:
            file_system.pipe(f"{dataset}/started", b"")
        write_elsewhere("0", b"new")
        file_system.pipe(f"{dataset}/output", b"derived")
    with file_system.transaction:
        file_system.pipe(f"{dataset}/output", read_many_files()[0])
    assert file_system.cat(f"{dataset}/output") == b"new"


@pytest.mark.parametrize("layer", ["simplecache", "filecache"])
@pytest.mark.parametrize("is_failing", [False, True])
def test_write_through_a_cache_is_refused(file_system, dataset, layer, is_failing, tmp_path):
    file_system.pipe(f"{dataset}/a", b"old")
    url, options = f"{layer}::tidepool://{dataset}/a", {layer: {"cache_storage": str(tmp_path)}}
    with (
        pytest.raises(tidepool.InvalidArgumentError, match="without that prefix"),
        fsspec.open(url, "wb", **options) as file,
    ):
        file.write(b"prefix")
        if is_failing:
            raise MemoryError
    with fsspec.open(url, **options) as file:
        assert file.read() == file_system.cat(f"{dataset}/a") == b"old"


@pytest.mark.parametrize("is_by_url", [False, True])
def test_repeated_read_hides_no_change(file_system, dataset, write_elsewhere, is_by_url):
    read, write = (read_url, write_url) if is_by_url else (file_system.cat, file_system.pipe)
    write(path := f"{dataset}/a", b"")
    for content in (b"old", b"concurrent"):
        write_elsewhere("a", content)
        file_system.invalidate_cache()
        assert read(path) == content
    with expect_refusal():
        write(path, b"old, derived")
    assert read(path) == b"concurrent"


def test_later_read_of_an_older_view_conflicts(dataset, write_elsewhere):
    array = zarr.create_array(
        f"tidepool://{dataset}/array", shape=(2,), dtype="uint8", compressors=None
    )
    assert array.nchunks_initialized == 0  # Its instance now has a view without the chunk.
    write_elsewhere("array/c/0", bytes([100, 0]))
    assert read_url(f"{dataset}/array/c/0") == bytes([100, 0])
    with expect_refusal():
        array[1] = 1
    assert array[:].tolist() == [100, 0]


def test_new_instance_expects_only_its_own_read(file_system, dataset, write_elsewhere):
    write_url(path := f"{dataset}/a", b"old")
    read_url(path)
    write_elsewhere("a", b"1")
    file_system.pipe(path, file_system.cat(path) + b"2")
    assert read_url(path) == b"12"


def test_hand_off_by_url(dataset, write_elsewhere):
    write_url(path := f"{dataset}/a", b"old")
    content = run_in_new_thread(lambda: read_url(path))
    write_elsewhere("a", b"concurrent")
    with pytest.raises(tidepool.ConflictError):
        run_in_new_thread(lambda: write_url(path, content))


@pytest.mark.parametrize("is_by_url", [False, True])
def test_work_items_of_one_thread_conflict(file_system, dataset, is_by_url):
    read, write = (read_url, write_url) if is_by_url else (file_system.cat, file_system.pipe)
    write(path := f"{dataset}/a", b"1")
    with ThreadPoolExecutor(1) as pool:
        first, second = pool.map(read, [path] * 2)
        pool.submit(write, path, first + b"2").result()
        error = pool.submit(write, path, second + b"3").exception()
        assert isinstance(error, tidepool.ConflictError)
        pool.submit(append_in_new_instance, path, b"3").result()
    assert read_url(path) == b"123"


@pytest.mark.parametrize("is_by_url", [False, True])
def test_tasks_that_share_an_io_thread_conflict(file_system, dataset, is_by_url):
    read, write = (read_url, write_url) if is_by_url else (file_system.cat, file_system.pipe)
    write(path := f"{dataset}/a", b"1")

    async def append_suffix(suffix, barrier):
        content = await asyncio.wrap_future(pool.submit(read, path))
        await barrier.wait()
        return pool.submit(write, path, content + suffix).exception()

    async def run_tasks():
        barrier = asyncio.Barrier(2)
        return await asyncio.gather(append_suffix(b"2", barrier), append_suffix(b"3", barrier))

    with ThreadPoolExecutor(1) as pool:
        assert set(map(type, asyncio.run(run_tasks()))) == {type(None), tidepool.ConflictError}


def test_readers_do_not_fail_periodic_saves_by_url(dataset):
    write_url(path := f"{dataset}/state", b"0")
    read_url(path)
    for content in (b"1", b"2", b"3"):
        write_url(path, content)
        assert [run_in_new_thread(read_url, path) for _ in range(2)] == [content] * 2


def test_one_writer_alternates_between_scopes(file_system, dataset):
    write_url(path := f"{dataset}/a", b"")
    for _ in range(2):
        file_system.pipe(path, file_system.cat(path) + b"1")
        write_url(path, read_url(path) + b"2")
        append_in_new_transaction(path, b"3")
        append_in_new_instance(path, b"4")
    assert read_url(path) == b"12341234"


def test_another_writer_recreates_a_removed_file_by_url(file_system, dataset):
    write_url(path := f"{dataset}/a", b"old")
    read_url(path)
    file_system.rm(path)
    run_in_new_thread(write_url, path, b"new")
    with expect_refusal():
        run_in_new_thread(write_url, path, b"derived from old")
    assert read_url(path) == b"new"


@pytest.mark.parametrize("is_listed", [False, True])
def test_read_by_number(file_system, dataset, write_elsewhere, is_listed):
    file_system.pipe(path := f"{dataset}/a", b"old")
    read_url("tidepool://" + file_system.find(dataset)[0] if is_listed else f"{dataset}@1/a")
    write_elsewhere("a", b"1")
    with pytest.raises(tidepool.ConflictError):
        write_url(path, b"derived")
    append_in_new_transaction(path, b"2")
    assert read_url(path) == b"12"


def test_restore_and_resume_from_an_earlier_version(file_system, dataset):
    for content in (b"1", b"2"):
        file_system.pipe({f"{dataset}/a": content, f"{dataset}/last.ckpt": content})
    with file_system.transaction:
        file_system.cp(f"{dataset}@1/a", f"{dataset}/a")
    write_url(f"{dataset}/last.ckpt", read_url(f"{dataset}@1/last.ckpt"))
    assert set(file_system.cat(f"{dataset}/*").values()) == {b"1"}


def test_read_before_a_named_draft(file_system, client, dataset, write_elsewhere):
    file_system.pipe(path := f"{dataset}/a", b"old")
    file_system.cat(path)
    write_elsewhere("a", b"1")
    draft_path = f"{dataset}@update/a"
    with client.publish(dataset, draft="update", base="latest"):
        with pytest.raises(tidepool.ConflictError):
            file_system.pipe(draft_path, b"derived")
        append_in_new_instance(draft_path, b"2")
    append_in_new_instance(path, b"3")
    assert file_system.cat(path) == b"123"


@pytest.mark.parametrize(
    "change",
    [
        lambda fs, dataset: fs.rm(f"{dataset}/inbox", recursive=True),
        lambda fs, dataset: fs.cp(f"{dataset}@1/inbox/a", f"{dataset}/inbox/a"),
        lambda fs, dataset: fs.mv(f"{dataset}/inbox/a", f"{dataset}/inbox/a.bak"),
    ],
)
def test_indirect_change_expects_the_read(file_system, dataset, write_elsewhere, change):
    file_system.pipe(path := f"{dataset}/inbox/a", b"old")
    file_system.cat(path)
    write_elsewhere("inbox/a", b"concurrent")
    with pytest.raises(tidepool.ConflictError):
        change(file_system, dataset)
    new_instance = fsspec.filesystem("tidepool")
    assert new_instance.cat(path) == b"concurrent"
    change(new_instance, dataset)


@pytest.mark.parametrize("stop", [2, 4])
def test_zarr_read_and_write_by_url(dataset, write_elsewhere, stop):
    def increment_twice():  # In a thread that has not used fsspec.
        url = f"tidepool://{dataset}/array"
        zarr.create_array(url, shape=(4,), dtype="uint8", compressors=None)[:] = 1
        values = zarr.open_array(url)[:stop]
        write_elsewhere("array/c/0", bytes([100, 1, 1, 1]))
        with pytest.raises(tidepool.ConflictError):
            zarr.open_array(url)[:stop] = values + 1
        for _ in range(2):
            with start_new_transaction():
                zarr.open_array(url)[:stop] = zarr.open_array(url)[:stop] + 1
        return zarr.open_array(url)[:2].tolist()

    assert run_in_new_thread(increment_twice) == [102, 3]


def test_transaction_expects_its_lookups(file_system, dataset, write_elsewhere):
    file_system.pipe(f"{dataset}/other", b"")
    with pytest.raises(tidepool.ConflictError, match="lock"), file_system.transaction:
        assert not file_system.exists(f"{dataset}/lock")
        write_elsewhere("lock", b"")
        file_system.pipe(f"{dataset}/output", b"")


def test_value_from_before_a_retry_conflicts(dataset, write_elsewhere):
    write_url(path := f"{dataset}/a", b"old")
    content = read_url(path)
    write_elsewhere("a", b"concurrent")
    for error_type in REFUSALS:
        with expect_refusal(error_type):
            write_url(path, content)
        assert read_url(path) == b"concurrent"


@pytest.mark.parametrize("append_suffix", [append_in_new_instance, append_in_new_transaction])
def test_new_scope_does_not_reset_the_process_scope(dataset, write_elsewhere, append_suffix):
    write_url(path := f"{dataset}/a", b"old")
    content = read_url(path)
    write_elsewhere("a", b"concurrent")
    append_suffix(path, b", derived")
    with expect_refusal():
        write_url(path, content)
    assert read_url(path) == b"concurrent, derived"


def test_concurrent_workers_cannot_both_write_one_read(dataset):
    write_url(path := f"{dataset}/a", b"1")
    content, has_written = read_url(path), threading.Event()

    def write_stale_value():
        assert has_written.wait(120)
        with expect_refusal():
            write_url(path, content + b"3")
        append_in_new_transaction(path, b"3")

    with ThreadPoolExecutor(2) as pool:
        second = pool.submit(write_stale_value)
        first_error = pool.submit(write_url, path, content + b"2").exception()
        has_written.set()
    assert (first_error, second.result(), read_url(path)) == (None, None, b"123")


def test_another_threads_conflict_permits_no_retry(dataset, write_elsewhere):
    write_url(path := f"{dataset}/a", b"old")
    content = run_in_new_thread(read_url, path)
    write_elsewhere("a", b"concurrent")
    for error_type in REFUSALS:
        with expect_refusal(error_type):
            run_in_new_thread(lambda: read_url(path) and write_url(path, content))
    assert read_url(path) == b"concurrent"


def test_threads_modify_a_file_in_turn_beside_an_idle_reader(dataset):
    write_url(path := f"{dataset}/a", b"")
    read_url(path)
    for append_suffix in [append_in_new_instance, append_in_new_transaction] * 2:
        run_in_new_thread(append_suffix, path, b"+")
    assert read_url(path) == b"++++"


@pytest.mark.parametrize("is_submitted", [False, True])
def test_gathered_tasks_cannot_both_write_one_read(dataset, is_submitted):
    write_url(path := f"{dataset}/a", b"1")
    content = read_url(path)

    async def append_suffix(suffix):
        write_url(path, content + suffix)

    async def run_tasks():
        await asyncio.gather(append_suffix(b"2"), append_suffix(b"3"))

    async def submit_coroutine():
        future = asyncio.run_coroutine_threadsafe(run_tasks(), asyncio.get_running_loop())
        await asyncio.wrap_future(future)

    with expect_refusal():
        asyncio.run(submit_coroutine() if is_submitted else run_tasks())
    assert read_url(path) == b"12"


def test_successive_tasks_read_and_write_by_url(dataset):
    """A notebook can run each cell in a new task."""

    async def run_cell(function, *arguments):
        return function(*arguments)

    write_url(path := f"{dataset}/a", b"1")
    asyncio.run(run_cell(lambda: write_url(path, read_url(path) + b"2")))
    with expect_refusal():
        asyncio.run(run_cell(lambda: write_url(path, read_url(path) + b"3")))
    asyncio.run(run_cell(append_in_new_transaction, path, b"3"))
    assert read_url(path) == b"123"


def test_value_from_before_an_own_write_conflicts(dataset, write_elsewhere):
    write_url(path := f"{dataset}/a", b"old")
    write_url(path, content := read_url(path) + b", derived")
    write_elsewhere("a", b"concurrent")
    read_url(path)
    with expect_refusal():
        write_url(path, content)
    assert read_url(path) == b"concurrent"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the calls equal two saves after a resume"
)
def test_second_value_of_one_read_keeps_the_writers_first(dataset):
    write_url(path := f"{dataset}/a", b"1")
    content = read_url(path)
    for suffix in (b"2", b"3"):
        with suppress_refusal():
            write_url(path, content + suffix)
    assert read_url(path) == b"12"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the calls equal those of a retry")
def test_value_from_before_a_new_scope_conflicts(dataset, write_elsewhere):
    write_url(path := f"{dataset}/a", b"old")
    content = read_url(path)
    write_elsewhere("a", b"concurrent")
    with suppress_refusal(), start_new_transaction():
        read_url(path)
        write_url(path, content)
    assert read_url(path) == b"concurrent"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the calls equal those of a constant's assignment"
)
def test_element_from_before_a_transaction_conflicts(dataset):
    array = zarr.create_array(f"tidepool://{dataset}/array", shape=(2,), dtype="uint8")
    value = array[0]
    run_in_new_thread(array.__setitem__, 0, 100)
    with suppress_refusal(), start_new_transaction():
        array[0] = value + 1
    assert array[0] == 100


def test_older_zarr_array_of_one_thread_conflicts(dataset):
    older = zarr.create_array(url := f"tidepool://{dataset}/array", shape=(1,), dtype="uint8")
    zarr.open_array(url).attrs["first"] = 1
    with expect_refusal():
        older.attrs["second"] = 2
    with start_new_transaction():
        zarr.open_array(url).attrs["second"] = 2
    assert zarr.open_array(url).attrs.asdict() == {"first": 1, "second": 2}


def test_threads_share_a_zarr_chunk(dataset, monkeypatch):
    array = zarr.create_array(f"tidepool://{dataset}/array", shape=(2,), dtype="uint8")
    file_system_type = fsspec.get_filesystem_class("tidepool")
    open_file, indices = file_system_type.open, [1]

    def open_after_assignment(*arguments, **options):
        if indices:
            run_in_new_thread(lambda: array.__setitem__(indices.pop(), 2))
        return open_file(*arguments, **options)

    monkeypatch.setattr(file_system_type, "open", open_after_assignment)
    with pytest.raises(tidepool.ConflictError):
        array[0] = 1
    with start_new_transaction():
        array[0] = 1
    assert array[:].tolist() == [1, 2]

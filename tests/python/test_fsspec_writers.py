"""Which writer a call belongs to: in pyarrow's threads, native threads and `ThreadPool` jobs."""

import _thread
import asyncio
import contextlib
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import fsspec
import pyarrow as pa
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

from tests.python.fsspec_operations import (
    append_in_new_instance,
    expect_refusal,
    run_in_new_thread,
    suppress_refusal,
)
from tidepool import InvalidArgumentError

TIMEOUT_SECONDS = 120


@pytest.fixture
def path(dataset, publish_objects):
    publish_objects({"a": b"old"}).close()
    return f"{dataset}/a"


@pytest.fixture
def directory(dataset):
    write_values(fsspec.filesystem("tidepool"), f"{dataset}/table", [1])
    return f"{dataset}/table"


def run_directly(function, *arguments):
    return function(*arguments)


def run_in_native_thread(function, *arguments):
    """Like a thread of an embedding server, it has no `threading.Thread`."""

    def run_function():
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    future = Future()
    _thread.start_new_thread(run_function, ())
    return future.result(TIMEOUT_SECONDS)


def run_in_thread_pool(function, *arguments):
    with ThreadPool(1) as pool:
        return pool.apply(function, arguments)


def run_in_task(function, *arguments):
    async def run_function():
        return function(*arguments)

    return asyncio.run(run_function())


OTHER_WRITERS = [run_in_new_thread, run_in_native_thread, run_in_thread_pool, run_in_task]


def write_values(file_system, directory, values, behavior="overwrite_or_ignore", **options):
    pyarrow.dataset.write_dataset(
        pa.table({"value": values}),
        directory,
        filesystem=file_system,
        format="parquet",
        existing_data_behavior=behavior,
        **options,
    )


def read_values(file_system, directory):
    return pq.read_table(directory, filesystem=file_system)["value"].to_pylist()


@pytest.mark.parametrize("run_in_writer", OTHER_WRITERS)
@pytest.mark.parametrize("is_stale_write_native", [False, True])
def test_pyarrow_update_by_another_writer_is_kept(
    file_system, directory, run_in_writer, is_stale_write_native
):
    values = read_values(file_system, directory)
    run_in_writer(write_values, file_system, directory, [*values, 2])
    with expect_refusal():
        if is_stale_write_native:
            write_values(file_system, directory, [*values, 3])
        else:
            file_system.pipe(f"{directory}/part-0.parquet", b"stale")
    new_instance = fsspec.filesystem("tidepool")
    write_values(new_instance, directory, [*read_values(new_instance, directory), 3])
    assert read_values(new_instance, directory) == [1, 2, 3]


@pytest.mark.parametrize("run_in_writer", [run_directly, *OTHER_WRITERS])
@pytest.mark.parametrize("behavior", ["overwrite_or_ignore", "delete_matching"])
@pytest.mark.parametrize("has_layer", [False, True])
def test_one_writer_updates_a_table_repeatedly(
    file_system, dataset, directory, run_in_writer, behavior, has_layer
):
    def append_values():
        for value in (2, 3, 4):
            write_values(target, name, [*read_values(target, name), value], behavior)

    layer = fsspec.filesystem("dir", path=dataset, fs=file_system, skip_instance_cache=True)
    target, name = (layer, "table") if has_layer else (file_system, directory)
    run_in_writer(append_values)
    assert read_values(file_system, directory) == [1, 2, 3, 4]


def test_one_writer_copies_a_file_repeatedly(file_system, dataset, path, tmp_path):
    for content in (b"1", b"2"):
        (tmp_path / "a").write_bytes(file_system.cat(path) + content)
        pyarrow.fs.copy_files(str(tmp_path), dataset, destination_filesystem=file_system)
    assert file_system.cat(path) == b"old12"


@pytest.mark.parametrize("is_instance_shared", [False, True])
def test_concurrent_pyarrow_callers_are_separate_writers(
    file_system, dataset, directory, is_instance_shared
):
    def update_table():
        write_values(instance, directory, [*values, 2])
        if not is_instance_shared:
            write_values(instance, directory, [*values, 2], "delete_matching")

    def run_update(_):  # The main thread is blocked in pyarrow meanwhile.
        run_in_new_thread(update_table)

    instance = file_system if is_instance_shared else fsspec.filesystem("tidepool")
    values = read_values(instance, directory)
    write_values(file_system, f"{dataset}/other", [0], file_visitor=run_update)
    with expect_refusal():
        write_values(instance, directory, [*values, 3])
    assert read_values(instance, directory) == [1, 2]


def test_queued_pyarrow_job_cannot_write_after_rollback(file_system, dataset, path):
    def write_table():
        assert rollback_event.wait(TIMEOUT_SECONDS)
        write_values(file_system, f"{dataset}/table", [1])

    rollback_event = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with contextlib.suppress(KeyError), file_system.transaction:
            future = pool.submit(write_table)
            raise KeyError
        rollback_event.set()
    assert isinstance(future.exception(), InvalidArgumentError)
    assert file_system.find(dataset) == [path]
    write_values(file_system, f"{dataset}/owner", [2])
    run_in_new_thread(write_values, fsspec.filesystem("tidepool"), f"{dataset}/job", [3])
    assert [read_values(file_system, f"{dataset}/{name}") for name in ("owner", "job")] == [
        [2],
        [3],
    ]


@pytest.mark.parametrize("run_stale_write", [run_directly, run_in_native_thread])
def test_update_by_a_native_thread_is_kept(file_system, path, run_stale_write):
    content = file_system.cat(path)
    run_in_native_thread(file_system.pipe, path, content + b" concurrent")
    with expect_refusal():
        run_stale_write(file_system.pipe, path, content + b" stale")
    run_in_native_thread(append_in_new_instance, path, b" derived")
    assert file_system.cat(path) == b"old concurrent derived"


def test_close_by_a_native_thread_is_refused(file_system, path):
    with file_system.open(path, "wb") as file:
        file.write(b"prefix")
        with pytest.raises(InvalidArgumentError, match="in the same one"):
            run_in_native_thread(file.close)
        file.write(b" and suffix")
    assert file_system.cat(path) == b"prefix and suffix"


def test_close_by_a_thread_pool_job_during_an_exception(file_system, path):
    with ThreadPool(1) as pool:
        with suppress_refusal(), contextlib.suppress(KeyError):
            file = pool.apply(file_system.open, (path, "wb"))
            try:
                pool.apply(file.write, (b"prefix",))
                raise KeyError
            finally:
                pool.apply(file.close)
        assert file_system.cat(path) == b"old"
        file.discard()
        pool.apply(file_system.pipe, (path, b"new"))
    assert file_system.cat(path) == b"new"


def test_thread_pool_jobs_lose_no_update(file_system, path):
    with ThreadPool(1) as pool:
        content = pool.apply(file_system.cat, (path,))
        with expect_refusal():
            pool.starmap(file_system.pipe, [(path, content + b"1"), (path, content + b"2")], 1)
        pool.apply(append_in_new_instance, (path, b"2"))
    assert file_system.cat(path) == b"old12"

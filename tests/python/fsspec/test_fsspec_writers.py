"""Which writer a call belongs to: in pyarrow's threads, native threads and `ThreadPool` jobs."""

import _thread
import asyncio
import contextlib
import contextvars
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import fsspec
import pyarrow as pa
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

from tests.python.fsspec.fsspec_operations import (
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


class ForeignHandle(asyncio.Handle):
    def _run(self):
        self._context.run(self._callback, *self._args)


class ForeignLoop(asyncio.SelectorEventLoop):
    """Like uvloop's loop, it runs tasks and callbacks without a frame of `Handle._run`."""

    def _call_soon(self, callback, args, context):
        self._ready.append(handle := ForeignHandle(callback, args, self, context))
        return handle


def run_in_foreign_loop(coroutine, has_runner=True):
    if has_runner:
        return asyncio.run(coroutine, loop_factory=ForeignLoop)
    with contextlib.closing(ForeignLoop()) as loop:
        return loop.run_until_complete(coroutine)


async def call_in_task(function, *arguments):
    async def run_function():
        return function(*arguments)

    return await asyncio.create_task(run_function())


async def call_in_callback(function, *arguments, context=None):
    def run_function():
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    future = asyncio.get_running_loop().create_future()
    future.get_loop().call_soon(run_function, context=context)
    return await future


UNIDENTIFIED_CALLBACK = pytest.mark.xfail(
    strict=True, reason="neither a frame nor a separate Context identifies the callback"
)


@pytest.mark.parametrize(
    ("call_in_writer", "has_runner"),
    [
        (call_in_task, True),
        (call_in_task, False),
        (call_in_callback, True),
        pytest.param(call_in_callback, False, marks=UNIDENTIFIED_CALLBACK),
    ],
)
def test_pyarrow_update_in_a_foreign_loop_is_kept(
    file_system, directory, call_in_writer, has_runner
):
    async def write_twice():
        await call_in_writer(write_values, file_system, directory, [*values, 2])
        with expect_refusal():
            await call_in_writer(write_values, file_system, directory, [*values, 3])

    values = read_values(file_system, directory)
    run_in_foreign_loop(write_twice(), has_runner)
    assert read_values(file_system, directory) == [1, 2]


def test_task_of_a_foreign_loop_retries_a_transaction(file_system, directory):
    def retry_transaction():
        with contextlib.suppress(KeyError), file_system.transaction:
            write_values(file_system, directory, [0])
            raise KeyError
        with file_system.transaction:
            for value in (2, 3):
                write_values(file_system, directory, [*read_values(file_system, directory), value])

    run_in_foreign_loop(call_in_task(retry_transaction))
    assert read_values(file_system, directory) == [1, 2, 3]


def test_callbacks_of_a_foreign_loop_lose_no_update(file_system, path):
    async def write_twice():
        await call_in_callback(file_system.pipe, path, content + b"1")
        with expect_refusal():
            await call_in_callback(file_system.pipe, path, content + b"2")
        await call_in_callback(append_in_new_instance, path, b"2")

    content = file_system.cat(path)
    run_in_foreign_loop(write_twice())
    assert file_system.cat(path) == b"old12"


def test_local_file_system_loses_a_pyarrow_update_in_a_foreign_loop(tmp_path):
    """The control for the expected failure of `test_pyarrow_update_in_a_foreign_loop_is_kept`."""

    async def write_twice():
        for value in (2, 3):
            await call_in_callback(write_values, local, directory, [*values, value])

    local, directory = fsspec.filesystem("file"), str(tmp_path)
    write_values(local, directory, [1])
    values = read_values(local, directory)
    run_in_foreign_loop(write_twice(), has_runner=False)
    assert read_values(local, directory) == [1, 3]


@pytest.mark.parametrize("has_runner", [False, True])
def test_close_by_another_callback_of_a_foreign_loop_is_refused(file_system, path, has_runner):
    def write_prefix():
        file = file_system.open(path, "wb")
        file.write(b"prefix")
        return file, contextvars.copy_context()  # As for a callback that this one schedules.

    def write_file():
        with file_system.open(path, "wb") as file:
            file.write(b"complete")

    async def close_in_other_callback():
        opener_context = contextvars.copy_context()  # A protocol's callbacks reuse one.
        file, inherited_context = await call_in_callback(write_prefix, context=opener_context)
        for context in (None, inherited_context, opener_context):
            with pytest.raises(InvalidArgumentError, match="in the same one"):
                await call_in_callback(file.close, context=context)
        file.discard()
        assert file_system.cat(path) == b"old"
        await call_in_callback(write_file)

    run_in_foreign_loop(close_in_other_callback(), has_runner)
    assert file_system.cat(path) == b"complete"


async def close_prefix_in_one_iteration(file_system, path, is_context_shared=True):
    def write_prefix():
        files.append(file_system.open(path, "wb"))
        files[0].write(b"prefix")

    files, opener_context = [], contextvars.copy_context()
    context = opener_context if is_context_shared else None
    asyncio.get_running_loop().call_soon(write_prefix, context=opener_context)
    try:
        await call_in_callback(lambda: files[0].close(), context=context)
    except InvalidArgumentError:
        files[0].discard()
        raise


@pytest.mark.parametrize(
    "is_context_shared", [False, pytest.param(True, marks=UNIDENTIFIED_CALLBACK)]
)
def test_close_in_one_iteration_of_a_foreign_loop_is_refused(file_system, path, is_context_shared):
    with pytest.raises(InvalidArgumentError, match="in the same one"):
        run_in_foreign_loop(close_prefix_in_one_iteration(file_system, path, is_context_shared))


def test_local_file_system_keeps_a_prefix_in_a_foreign_loop(tmp_path):
    """The control for `test_close_in_one_iteration_of_a_foreign_loop_is_refused`."""
    (path := tmp_path / "a").write_bytes(b"old")
    run_in_foreign_loop(close_prefix_in_one_iteration(fsspec.filesystem("file"), str(path)))
    assert path.read_bytes() == b"prefix"


@pytest.mark.parametrize("run_in_writer", [run_directly, run_in_new_thread, run_in_task])
@pytest.mark.parametrize("is_retry", [False, True])
def test_file_visitor_belongs_to_its_caller(file_system, dataset, path, run_in_writer, is_retry):
    def append_entry(written_file):
        file_system.pipe(path, file_system.cat(path) + b"+")

    def write_tables():
        if is_retry:
            with contextlib.suppress(KeyError), file_system.transaction:
                file_system.pipe(path, b"discarded")
                raise KeyError
        with file_system.transaction if is_retry else contextlib.nullcontext():
            for index in range(3):
                write_values(file_system, f"{dataset}/{index}", [index], file_visitor=append_entry)

    run_in_writer(write_tables)
    assert file_system.cat(path) == b"old+++"


@pytest.mark.parametrize("run_in_writer", OTHER_WRITERS)
def test_update_by_a_writer_that_a_file_visitor_starts_is_kept(
    file_system, dataset, path, run_in_writer
):
    def run_update(written_file):
        run_in_writer(file_system.pipe, path, content + b" concurrent")

    content = file_system.cat(path)
    write_values(file_system, f"{dataset}/table", [1], file_visitor=run_update)
    with expect_refusal():
        file_system.pipe(path, content + b" stale")
    assert file_system.cat(path) == b"old concurrent"


def test_file_visitor_does_not_belong_to_another_caller(file_system, dataset, path):
    def update_file(written_file):
        file_system.pipe(path, content + b" concurrent")

    def run_update(written_file):  # The main thread waits in pyarrow for `file_system` meanwhile.
        options = {"file_visitor": update_file}
        instance = fsspec.filesystem("tidepool")
        run_in_new_thread(lambda: write_values(instance, f"{dataset}/inner", [2], **options))

    content = file_system.cat(path)
    write_values(file_system, f"{dataset}/outer", [1], file_visitor=run_update)
    with expect_refusal():
        file_system.pipe(path, content + b" stale")
    assert file_system.cat(path) == b"old concurrent"


def test_shared_file_visitor_belongs_to_neither_caller(file_system, dataset, path):
    def write_table(name):
        write_values(file_system, f"{dataset}/{name}", [1], file_visitor=visit_file)

    def write_inner_table():
        write_table("inner")
        with expect_refusal():
            file_system.pipe(path, content + b"2")
        append_in_new_instance(path, b"2")

    def visit_file(written_file):
        if "/outer/" in written_file.path:
            run_in_new_thread(write_inner_table)
        else:
            file_system.pipe(path, content + b"1")

    content = file_system.cat(path)
    write_table("outer")
    with pytest.raises(InvalidArgumentError, match="has changed"):  # The scope's second refusal.
        file_system.pipe(path, content + b" stale")
    assert file_system.cat(path) == b"old12"

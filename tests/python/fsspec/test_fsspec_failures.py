"""A failed or rolled-back fsspec change stores nothing, and never reports success."""

import asyncio
import contextlib
import contextvars
import gc
import gzip
import io
import multiprocessing
import queue
import signal
import subprocess
import sys
import textwrap
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pyarrow as pa
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet as pq
import pytest

import tidepool

REFUSAL_EXIT_CODE = 3  # Any uncaught exception gives 1.


@pytest.fixture
def path(file_system, dataset):
    file_system.pipe(f"{dataset}/a", b"old")
    return f"{dataset}/a"


def write_url(path, content):
    with fsspec.open(f"tidepool://{path}", "wb") as file:
        file.write(content)


def write_after_event(event, path):
    event.wait()
    try:
        write_url(path, b"late")
    except tidepool.InvalidArgumentError as error:
        if "for a transaction of process" not in str(error):
            raise
        sys.exit(REFUSAL_EXIT_CODE)


@pytest.mark.parametrize(("mode", "data"), [("wb", b"new"), ("wt", "new")])
def test_repeated_close_raises(file_system, path, publish_objects, mode, data):
    file = file_system.open(path, mode)
    file.write(data)
    publish_objects({"a": b"concurrent"})
    for _ in range(3):
        with pytest.raises(tidepool.ConflictError):
            file.close()


def test_repeated_end_of_a_transaction_raises(file_system, path, publish_objects):
    file_system.start_transaction()
    file_system.pipe(path, b"new")
    publish_objects({"a": b"concurrent"})
    for _ in range(3):
        with pytest.raises(tidepool.ConflictError):
            file_system.end_transaction()
    with file_system.transaction:
        file_system.pipe(path, b"new")
    assert file_system.cat(path) == b"new"


def test_finalizer_of_a_writer_discards_its_file(file_system, path):
    table = pa.table({"value": [1]})
    with pytest.warns(UserWarning, match="never closed"):
        pq.ParquetWriter(path, table.schema, filesystem=file_system).write_table(table)
    assert file_system.cat(path) == b"old"


def test_crash_discards_a_native_stream(file_system, path):
    program = (
        "import sys, pyarrow.fs\n"
        "file_system, path = pyarrow.fs.FileSystem.from_uri(sys.argv[1])\n"
        "stream = file_system.open_output_stream(path, compression='gzip')\n"
        "stream.write(b'truncated')\n"
        "sys.exit(7)"
    )
    command = [sys.executable, "-c", program, f"fsspec+tidepool://{path}"]
    assert subprocess.run(command).returncode == 7
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("raise KeyError", b"old"),
        ("pass", b"new"),
        ("sys.exit(1)", b"old"),
        ("raise SystemExit('message')", b"old"),
        ("signal.signal(15, lambda *_: sys.exit(143)); signal.raise_signal(15)", b"old"),
        ("sys.excepthook = lambda *_: file.close(); raise KeyError", b"old"),
        ("def hook(*error): del error; file.close()\nsys.excepthook = hook; 1 / 0", b"old"),
        ("sys.exit(0)", b"new"),
        ("sys.exit()", b"new"),
        ("with contextlib.suppress(SystemExit): exec('sys.exit(1)')", b"new"),
        ("threading.Thread(target=sys.exit, args=[1]).start()", b"new"),
        ("atexit.register(lambda: sys.exit(1))", b"new"),
        ("atexit.register(lambda: fs.pipe(sys.argv[1], b'report')); sys.exit(1)", b"report"),
    ],
)
def test_exit_handler_commits_only_without_a_crash(file_system, path, statement, expected):
    program = (
        "import atexit, contextlib, signal, sys, threading, fsspec\n"
        "file = (fs := fsspec.filesystem('tidepool')).open(sys.argv[1], 'wb')\n"
        "atexit.register(file.close)\n"
        "file.write(b'new')\n"
    )
    subprocess.run([sys.executable, "-c", program + statement, path])
    assert file_system.cat(path) == expected


@pytest.mark.parametrize(("statement", "expected"), [("raise KeyError", b"old"), ("pass", b"new")])
def test_exit_handler_of_a_worker_commits_only_without_a_crash(
    file_system, path, statement, expected
):
    program = (
        "import atexit, fsspec\n"
        f"file = fsspec.filesystem('tidepool').open({path!r}, 'wb')\n"
        "atexit.register(file.close)\n"
        "file.write(b'new')\n"
    )
    context = multiprocessing.get_context("spawn")
    (worker := context.Process(target=exec, args=(program + statement, {}))).start()
    worker.join()
    assert file_system.cat(path) == expected


def test_exception_from_an_exit_stack_discards_the_file(file_system, path):
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.enter_context(fsspec.open(f"tidepool://{path}", "wb")).write(b"truncated")
        stack.callback({}.pop, "missing")
    assert file_system.cat(path) == b"old"


def test_successful_exit_warns_of_a_discarded_file(path):
    with (
        pytest.warns(UserWarning, match="discarded"),
        pytest.raises(SystemExit),
        fsspec.open(f"tidepool://{path}", "wb"),
    ):
        sys.exit(0)


def test_append_to_a_zip_archive_is_refused(file_system, path):
    with pytest.raises(tidepool.InvalidArgumentError, match="zip"):
        file_system.open(path, "ab", compression="zip")


@pytest.mark.parametrize("mode", ["ab", "xb"])
def test_overlapping_writers_in_a_transaction(file_system, dataset, mode):
    with file_system.transaction:
        first, second = (file_system.open(f"{dataset}/log", mode) for _ in range(2))
        first.write(b"first")
        first.close()
        with pytest.raises(FileExistsError if mode == "xb" else tidepool.ConflictError):
            second.close()
    assert file_system.cat(f"{dataset}/log") == b"first"


def test_task_cannot_write_after_its_rollback(file_system, path):
    with contextlib.suppress(KeyError), file_system.transaction:
        context = contextvars.copy_context()  # As each of zarr's tasks has.
        raise KeyError
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(tidepool.InvalidArgumentError, match="rolled back"):
            pool.submit(context.run, write_url, path, b"new").result()
        assert file_system.cat(path) == b"old"
        pool.submit(contextvars.copy_context().run, write_url, path, b"later").result()
    assert file_system.cat(path) == b"later"


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("is_committed", [False, True])
def test_worker_process_writes_only_after_the_commit(file_system, path, start_method, is_committed):
    context = multiprocessing.get_context(start_method)
    end_event = context.Event()
    transaction = file_system.start_transaction()
    worker = context.Process(target=write_after_event, args=(end_event, path))
    worker.start()
    transaction.complete(commit=is_committed)
    end_event.set()
    worker.join()
    assert (worker.exitcode, file_system.cat(path)) == (
        (0, b"late") if is_committed else (REFUSAL_EXIT_CODE, b"old")
    )


def test_signal_handler_commits_by_itself(file_system, dataset, path):
    def save_and_exit(*_):
        with (other := fsspec.filesystem("tidepool")).transaction:  # As Lightning does.
            other.pipe(f"{dataset}/preempted.ckpt", b"state")
        write_url(f"{dataset}/report", b"preempted")
        sys.exit(0)

    previous_handler = signal.signal(signal.SIGUSR2, save_and_exit)
    try:
        with pytest.raises(SystemExit), file_system.transaction:
            file_system.pipe(path, b"new")
            signal.raise_signal(signal.SIGUSR2)
    finally:
        signal.signal(signal.SIGUSR2, previous_handler)
    assert list(file_system.cat(f"{dataset}/*").values()) == [b"old", b"state", b"preempted"]


def test_rollback_fails_the_named_draft_that_it_changed(file_system, client, dataset, path):
    with (
        pytest.raises(tidepool.ConflictError, match="rolled back"),
        client.publish(dataset, draft="job", base="latest"),
        contextlib.suppress(KeyError),
        file_system.transaction,
    ):
        file_system.rm(f"{dataset}@job/a")
        raise KeyError
    assert file_system.cat(path) == b"old"


def test_transaction_covers_another_spelling_of_its_config(cluster, path, tmp_path):
    (tmp_path / "link").symlink_to(cluster.client_config.parent)
    config = tmp_path / "link" / cluster.client_config.name
    file_system = fsspec.filesystem("tidepool", config=config)
    with contextlib.suppress(KeyError), file_system.transaction:
        write_url(path, b"new")
        raise KeyError
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("suffix", ["", "@job"])
def test_repeated_move_has_the_same_target(file_system, client, dataset, suffix):
    file_system.pipe(f"{dataset}/temporary/weights", b"1")
    for attempt in range(2):
        with (
            contextlib.suppress(KeyError),
            client.publish(dataset, draft="job", base="latest")
            if suffix
            else file_system.transaction,
        ):
            file_system.mv(f"{dataset}{suffix}/temporary", f"{dataset}{suffix}/final")
            if attempt == 0:
                raise KeyError
    assert file_system.find(dataset) == [f"{dataset}/final/weights"]


def test_download_appears_only_when_complete(file_system, path, tmp_path):
    def interrupt_download(*_):
        assert not (tmp_path / "copy").exists()
        raise KeyError

    with pytest.raises(KeyError):
        callback = fsspec.Callback(hooks={"interrupt": interrupt_download})
        file_system.get_file(path, tmp_path / "copy", callback=callback)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("pattern", ["*", "**"])
def test_refused_listing_raises(file_system, dataset, monkeypatch, pattern):
    list_pages = tidepool.Version.list_pages

    def refuse_listing(*arguments, **options):
        if options.get("page_size") == 1:  # The directory's first key is on a cached page.
            return list_pages(*arguments, **options)
        raise tidepool.PermissionDeniedError("the source refused a manifest page")

    file_system.pipe(f"{dataset}/directory/a", b"")
    monkeypatch.setattr(tidepool.Version, "list_pages", refuse_listing)
    with pytest.raises(tidepool.PermissionDeniedError):
        file_system.glob(f"{dataset}/directory/{pattern}")


@pytest.mark.parametrize("has_exception", [False, True])
@pytest.mark.parametrize("kind", ["executor", "to_thread", "task", "callback", "thread"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"new"), ("w", "new")])
def test_close_by_another_writer_is_refused(file_system, path, mode, data, kind, has_exception):
    def close_file():
        with pytest.raises(tidepool.InvalidArgumentError, match="in the same one"):
            file.close()
        refusals.append(kind)

    async def close_in_task():
        close_file()

    def close_by_another_writer():
        if kind == "executor":
            with ThreadPoolExecutor(1) as pool:
                pool.submit(close_file).result()
        elif kind == "thread":
            (thread := threading.Thread(target=close_file)).start()
            thread.join()
        elif kind == "callback":
            with contextlib.closing(asyncio.new_event_loop()) as loop:
                loop.call_soon(close_file)
                loop.run_until_complete(asyncio.sleep(0))
        else:
            asyncio.run(close_in_task() if kind == "task" else asyncio.to_thread(close_file))

    file, refusals = file_system.open(path, mode), []
    file.write(data)
    with contextlib.suppress(KeyError):
        try:
            if has_exception:
                raise KeyError
        finally:
            close_by_another_writer()
    assert (refusals, file.closed, file_system.cat(path)) == ([kind], False, b"old")
    file.close()
    assert file_system.cat(path) == b"new"


def test_callback_cannot_close_the_file_of_a_failed_callback(file_system, path):
    def write_prefix():
        file = file_system.open(path, "wb")
        try:
            raise KeyError
        finally:
            loop.call_soon(file.close)
            loop.call_soon(loop.stop)

    errors = []
    with contextlib.closing(asyncio.new_event_loop()) as loop, pytest.warns(match="never closed"):
        loop.set_exception_handler(lambda _, context: errors.append(type(context["exception"])))
        loop.call_soon(write_prefix)
        loop.run_forever()
        gc.collect()
    assert errors == [KeyError, tidepool.InvalidArgumentError]
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("options", [{"compression": "gzip"}, {"buffer_size": 4096}])
@pytest.mark.parametrize("owner", ["traceback", "function", "cycle"])
def test_unclosed_arrow_stream_is_discarded(file_system, path, options, owner):
    arrow_file_system = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(file_system))

    def write_prefix():
        references = [arrow_file_system.open_output_stream(path, **options)]
        references[0].write(b"prefix")
        if owner == "cycle":
            references.append(references)
        if owner != "function":
            raise KeyError

    with pytest.warns(UserWarning, match="never closed"):
        with contextlib.suppress(KeyError):
            write_prefix()
        gc.collect()
    assert file_system.cat(path) == b"old"
    with arrow_file_system.open_output_stream(path, **options) as stream:
        stream.write(b"new")
    with arrow_file_system.open_input_stream(path, **options) as stream:
        assert stream.read() == b"new"


def test_arrow_stream_destroyed_by_a_native_call_leaves_the_previous_version(
    file_system, client, dataset, path
):
    """It makes the calls of the next test, so its prefix is committed."""
    client.set_retention(dataset, 1)
    streams = [pa.BufferedOutputStream(pa.PythonFile(file_system.open(path, "wb")), 4096)]
    streams[0].write(b"prefix")
    streams.clear()
    client.collect_garbage()
    contents = [file_system.cat(f"{info.path}/a") for info in client.list_versions(dataset)]
    assert contents == [b"old", b"prefix"]


def test_arrow_stream_passed_to_a_native_writer_is_committed(file_system, path):
    """Only the stream's destructor closes it, inside a native call."""
    pyarrow.csv.write_csv(
        pa.table({"value": [1]}), pa.CompressedOutputStream(file_system.open(path, "wb"), "gzip")
    )
    assert gzip.decompress(file_system.cat(path)) == b'"value"\n1\n'


def test_close_by_a_queue_consumer_during_an_exception(file_system, path):
    file, files = file_system.open(path, "wb"), queue.SimpleQueue()
    with ThreadPoolExecutor(1) as pool, contextlib.suppress(KeyError):
        consumer = pool.submit(lambda: files.get().close())
        try:
            raise KeyError
        finally:
            files.put(file)
    assert isinstance(consumer.exception(), tidepool.InvalidArgumentError)
    assert file_system.cat(path) == b"old"
    file.discard()


@pytest.mark.parametrize("kind", ["arrow", "finalize"])
def test_dropped_wrapper_does_not_commit(file_system, path, kind):
    def write_prefix():
        if kind == "arrow":
            wrapper = pa.CompressedOutputStream(file, "gzip")
        else:
            weakref.finalize(wrapper := io.BytesIO(), file.close)
        wrapper.write(b"prefix")

    file = file_system.open(path, "wb")
    write_prefix()
    assert file_system.cat(path) == b"old"
    weakref.finalize(file, file.close)()  # An explicit call.
    assert file_system.cat(path) != b"old"


@pytest.mark.parametrize("is_shielded", [False, True])
def test_coroutine_closes_in_a_thread_during_an_exception(file_system, path, is_shielded):
    async def write_prefix():
        file = file_system.open(path, "wb")
        try:
            raise KeyError
        finally:
            closing = asyncio.to_thread(file.close)
            await (asyncio.shield(closing) if is_shielded else closing)

    async def submit_write():
        loop = asyncio.get_running_loop()
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(write_prefix(), loop))

    with pytest.raises(tidepool.InvalidArgumentError):
        asyncio.run(submit_write())
    assert file_system.cat(path) == b"old"


def test_pyarrow_copy_to_a_subtree_reports_a_failed_close(file_system, dataset, path, tmp_path):
    (tmp_path / "input").write_bytes(b"new")
    arrow_file_system = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(file_system))
    subtree = pyarrow.fs.SubTreeFileSystem(dataset, arrow_file_system)
    with pytest.raises(tidepool.ConflictError):
        pyarrow.fs.copy_files(str(tmp_path), "a/below-a-file", destination_filesystem=subtree)


def test_close_commits_after_the_finalizer_of_a_wrapper(file_system, path):
    with file_system.open(path, "wb") as file:
        io.TextIOWrapper(file).write("new")
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize("use_threads", [False, True])
@pytest.mark.parametrize("source", ["input", "."])
def test_pyarrow_copy_reports_a_failed_close(file_system, path, tmp_path, source, use_threads):
    (tmp_path / "input").write_bytes(b"new")
    options = {"destination_filesystem": file_system, "use_threads": use_threads}
    with pytest.raises(tidepool.ConflictError):
        pyarrow.fs.copy_files(str(tmp_path / source), f"{path}/below-a-file", **options)
    pyarrow.fs.copy_files(str(tmp_path / source), f"{path}-copy", **options)
    assert list(file_system.cat(file_system.find(f"{path}-copy")).values()) == [b"new"]


@pytest.mark.parametrize(
    "kind", ["future", "task", "cancellation", "call_soon", "call_soon_threadsafe", "call_later"]
)
def test_callback_of_a_failed_task_keeps_the_previous_content(file_system, path, kind):
    def close_file(_):
        file_system.pipe(f"{path}.report", b"failed")
        callback_event.set()
        file.close()

    async def raise_error():
        raise KeyError

    async def run_task():
        log = file_system.open(f"{path}.log", "wb")
        task = asyncio.create_task(raise_error())
        if kind in ("task", "cancellation"):
            task.add_done_callback(close_file)
        if kind == "cancellation":
            task.cancel()
        try:
            await task
        except (KeyError, asyncio.CancelledError):
            if kind.startswith("call_"):
                delay = [0] if kind == "call_later" else []
                getattr(asyncio.get_running_loop(), kind)(*delay, close_file, None)
        if kind != "future":
            await callback_event.wait()
        log.close()  # The failed task has also resumed this one, which has handled the error.

    callback_event = asyncio.Event()
    file = file_system.open(path, "wb")
    asyncio.run(run_task())
    if kind == "future":
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit({}.pop, "missing")
        future.add_done_callback(close_file)
    assert list(file_system.cat(f"{path}*").values()) == [b"old", b"", b"failed"]


def submit_after_failed_job(function):
    """Run `function` in a task that the callback of a failed job submits, and return its error."""
    futures = []
    with ThreadPoolExecutor(1) as pool:
        failed_job = pool.submit({}.pop, "missing")
        failed_job.exception()
        failed_job.add_done_callback(lambda _: futures.append(pool.submit(function)))
    return futures[0].exception()


@pytest.mark.parametrize("has_with_block", [False, True])
def test_job_after_a_failed_job_commits_the_file_that_it_opens(file_system, path, has_with_block):
    def write_file():
        file = file_system.open(path, "wb")
        with file if has_with_block else contextlib.closing(file):
            file.write(b"new")

    assert submit_after_failed_job(write_file) is None
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize("has_prefix", [False, True])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"part"), ("w", "part")])
def test_cleanup_after_a_failed_job_is_refused(file_system, path, has_prefix, mode, data):
    def finish_file():
        with file:
            if has_prefix:
                file.write(data)

    file = file_system.open(path, mode)
    if has_prefix:
        file.write(data)
    assert isinstance(submit_after_failed_job(finish_file), tidepool.InvalidArgumentError)
    assert file_system.cat(path) == b"old"


def test_wrapper_with_the_prefix_of_a_failed_job_is_refused(file_system, path):
    wrapper = io.BufferedWriter(file_system.open(path, "wb"))
    wrapper.write(b"prefix")
    assert isinstance(submit_after_failed_job(wrapper.close), tidepool.InvalidArgumentError)
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("has_later_error", [False, True])
def test_handler_saves_a_file_through_a_pool(file_system, path, has_later_error):
    def save_file():
        file = file_system.open(path, "wb")
        try:
            file.write(b"new")
            if has_later_error:
                raise EOFError
        finally:
            file.close()

    try:
        raise KeyError
    except KeyError:
        with pytest.raises(EOFError) if has_later_error else contextlib.nullcontext():
            asyncio.run(asyncio.to_thread(save_file))
    assert file_system.cat(path) == (b"old" if has_later_error else b"new")


@pytest.mark.parametrize("has_with_block", [False, True])
@pytest.mark.parametrize("is_pool_task", [False, True])
def test_handled_exception_that_is_raised_again_discards_the_file(
    file_system, path, is_pool_task, has_with_block
):
    def save_result(future):
        if has_with_block:
            with fsspec.open(f"tidepool://{path}", "wb") as file:
                file.write(b"prefix")
                file.write(future.result())
        else:
            file = file_system.open(path, "wb")
            try:
                file.write(b"prefix")
                file.write(future.result())
            finally:
                file.close()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit({}.pop, "key")
        try:
            future.result()
        except KeyError:
            with pytest.raises(KeyError):
                pool.submit(save_result, future).result() if is_pool_task else save_result(future)
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("mode", ["wb", "w"])
def test_handler_commits_a_report_of_its_exception(file_system, path, mode):
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit({}.pop, "key")
    try:
        future.result()
    except KeyError:
        with contextlib.suppress(KeyError):
            future.result()
        with fsspec.open(f"tidepool://{path}", mode) as file:
            with contextlib.suppress(KeyError):
                {}.pop("another key")
            file.write(b"report" if mode == "wb" else "report")
    assert file_system.cat(path) == b"report"


@pytest.mark.parametrize(
    "statement",
    [
        "atexit.register(save_file)",
        "threading.Thread(target=lambda: (threading.main_thread().join(), save_file())).start()",
    ],
)
def test_first_use_after_the_main_thread_has_ended(file_system, path, statement):
    program = (
        "import atexit, sys, threading, fsspec\n"
        "save_file = lambda: fsspec.filesystem('tidepool').pipe(sys.argv[1], b'new')\n"
    )
    subprocess.check_call([sys.executable, "-c", program + statement, path])
    assert file_system.cat(path) == b"new"


@pytest.mark.parametrize(
    "statements",
    [
        "with fs.open(url, 'wb') as file: file.write(b'prefix'); raise",
        "with fs.open(url, 'w') as file: file.write('prefix'); future.result()",
        "with fs.open(url, 'w') as file: file.write('prefix'); raise",
        "with fsspec.open(url, 'wb') as file: file.write(b'prefix'); raise",
        "with fsspec.open(url, 'w', compression='gzip') as file: file.write('prefix'); raise",
        "with fsspec.open_files([url], 'wb') as files: files[0].write(b'prefix'); raise",
        "with contextlib.closing(fs.open(url, 'wb')) as file: file.write(b'prefix'); raise",
        "stack = contextlib.ExitStack()\n"
        "try: stack.enter_context(fsspec.open(url, 'wb')).write(future.result())\n"
        "finally: stack.close()",
        "file = fs.open(url, 'wb'); atexit.register(file.close); future.result()",
        "file = fs.open(url, 'wb'); atexit.register(file.close); raise",
        *(
            pytest.param(
                statements,
                marks=pytest.mark.xfail(
                    strict=True, raises=AssertionError, reason="a bare raise changes no traceback"
                ),
            )
            for statements in (
                "file = fs.open(url, 'wb')\ntry: raise\nfinally: file.close()",
                "with io.TextIOWrapper(fs.open(url, 'wb')) as file: file.write('prefix'); raise",
            )
        ),
    ],
)
def test_handler_that_raises_again_keeps_the_previous_content(file_system, path, statements):
    program = (
        "import atexit, concurrent.futures, contextlib, io, sys, fsspec\n"
        "fs, url = fsspec.filesystem('tidepool'), 'tidepool://' + sys.argv[1]\n"
        "future = concurrent.futures.ThreadPoolExecutor().submit({}.pop, 'key')\n"
        "try: future.result()\n"
        "except KeyError:\n"
    ) + textwrap.indent(statements, "    ")
    result = subprocess.run([sys.executable, "-c", program, path], capture_output=True, check=False)
    if b"KeyError: 'key'" not in result.stderr or b"During handling" in result.stderr:
        pytest.fail(result.stderr.decode())
    assert file_system.cat(path) == b"old"


@pytest.mark.parametrize("is_other_thread", [False, True])
@pytest.mark.parametrize("form", ["with", "close", "text wrapper", "__exit__"])
def test_report_is_discarded_if_its_exception_is_raised_again_before_the_close(
    file_system, path, form, is_other_thread
):
    def receive_exception():
        with contextlib.suppress(KeyError):
            future.result()

    def write_report(file):
        pool.submit(receive_exception).result() if is_other_thread else receive_exception()
        file.write("report")

    def save_report(*_):
        with pytest.raises(KeyError, match="discarded"):
            if form == "with":
                with file_system.open(path, "w") as file:
                    write_report(file)
            elif form == "text wrapper":
                with fsspec.open(f"tidepool://{path}", "w").open() as file:
                    write_report(file)
            else:
                write_report(file := file_system.open(path, "w"))
                file.close()
        assert file_system.cat(path) == b"old"
        file_system.write_text(path, "report")  # Nothing is raised between this open and close.
        return True

    with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as stack:
        future = pool.submit({}.pop, "key")
        if form == "__exit__":
            stack.push(save_report)
            future.result()
        try:
            future.result()
        except KeyError:
            save_report()
    assert file_system.cat(path) == b"report"

"""Transactions with threads, worker processes and signal handlers."""

import asyncio
import contextlib
import contextvars
import functools
import io
import multiprocessing
import pickle
import queue
import signal
import subprocess
import sys
import threading
import weakref
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import fsspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset
import pytest
import zarr
from fsspec.compression import compr

from tests.python.fsspec.fsspec_operations import read_url, run_in_new_thread, write_url
from tidepool import ConflictError, InvalidArgumentError

TIMEOUT_SECONDS = 120


@pytest.fixture
def url(dataset, publish_objects):
    """The URL of a dataset that has the files `a` and `b`, with the content `old`."""
    publish_objects({"a": b"old", "b": b"old"}).close()
    return f"tidepool://{dataset}"


@pytest.fixture
def set_handler():
    previous_handler = signal.getsignal(signal.SIGUSR1)
    yield functools.partial(signal.signal, signal.SIGUSR1)
    signal.signal(signal.SIGUSR1, previous_handler)


@contextlib.contextmanager
def open_pool(kind, start_method=None):
    """Yield a function that submits a task to one worker, and returns the result's getter."""
    context = multiprocessing.get_context(start_method)
    if kind == "executor":
        with ProcessPoolExecutor(1, context) if start_method else ThreadPoolExecutor(1) as pool:
            yield lambda function, *arguments: pool.submit(function, *arguments).result
    else:
        with context.Pool(1) if start_method else ThreadPool(1) as pool:
            yield lambda function, *arguments: pool.apply_async(function, arguments).get


@contextlib.contextmanager
def roll_back(file_system):
    with pytest.raises(ZeroDivisionError), file_system.transaction:
        yield
        raise ZeroDivisionError


def read_files(url):
    return [fsspec.filesystem("tidepool").cat(f"{url}/{key}") for key in "ab"]


def create_write_task(url, content):
    """Return a write by URL that a spawned worker can run without importing this module."""
    source = f"import fsspec; fsspec.filesystem('tidepool').pipe({url!r}, {content!r})"
    return functools.partial(exec, source, {})


@pytest.mark.parametrize("kind", ["executor", "pool"])
def test_queued_task_cannot_write_after_rollback(file_system, url, kind):
    rollback_event = threading.Event()
    with open_pool(kind) as submit_task:
        with roll_back(file_system):
            submit_task(file_system.pipe, f"{url}/a", b"new")()
            submit_task(rollback_event.wait, TIMEOUT_SECONDS)
            get_result = submit_task(file_system.pipe, f"{url}/b", b"new")
        rollback_event.set()
        with pytest.raises(InvalidArgumentError, match="rolled back"):
            get_result()
        submit_task(fsspec.filesystem("tidepool").pipe, f"{url}/a", b"later")()
    assert read_files(url) == [b"later", b"old"]


def test_instance_accepts_its_owner_and_new_transactions_after_rollback(file_system, url):
    def write_in_transaction():
        with file_system.transaction:
            file_system.pipe(f"{url}/b", b"transaction")

    with roll_back(file_system):
        pass
    with pytest.raises(InvalidArgumentError, match="rolled back: start a new transaction"):
        run_in_new_thread(file_system.pipe, f"{url}/b", b"refused")
    run_in_new_thread(write_in_transaction)
    file_system.pipe(f"{url}/a", b"owner")
    assert read_files(url) == [b"owner", b"transaction"]


def test_owner_is_refused_after_another_threads_rollback(file_system, url):
    def roll_back_transaction():
        with roll_back(file_system):
            pass

    roll_back_transaction()
    run_in_new_thread(roll_back_transaction)
    with pytest.raises(InvalidArgumentError, match="rolled back"):
        file_system.pipe(f"{url}/a", b"queued by the other thread")
    assert read_files(url) == [b"old", b"old"]


def test_owner_writes_after_another_thread_has_ended_its_transaction(file_system, url):
    def write_after_rollback():
        run_in_new_thread(file_system.start_transaction().complete, False)
        write_url(f"{url}/a", b"later")

    # The context retains the failed transaction, which the zarr tasks of later tests would inherit.
    contextvars.copy_context().run(write_after_rollback)
    assert read_files(url) == [b"later", b"old"]


def test_queue_consumer_cannot_write_after_rollback(file_system, url):
    paths, rollback_event = queue.SimpleQueue(), threading.Event()

    def write_queued_path():
        rollback_event.wait(TIMEOUT_SECONDS)
        with contextlib.suppress(InvalidArgumentError):
            file_system.pipe(paths.get(), b"new")

    with open_pool("executor") as submit_task:
        get_result = submit_task(write_queued_path)
        with roll_back(file_system):
            paths.put(f"{url}/a")
        rollback_event.set()
        get_result()
    assert read_files(url) == [b"old", b"old"]


@pytest.mark.parametrize("kind", ["executor", "pool"])
def test_callback_cannot_write_after_rollback(file_system, url, kind):
    rollback_event, callback_event = threading.Event(), threading.Event()

    def write_result(_):
        with contextlib.suppress(InvalidArgumentError):
            file_system.pipe(f"{url}/a", b"new")
        callback_event.set()

    with ThreadPoolExecutor(1) as executor, ThreadPool(1) as pool:
        with roll_back(file_system):
            if kind == "executor":
                executor.submit(rollback_event.wait).add_done_callback(write_result)
            else:
                pool.apply_async(rollback_event.wait, callback=write_result)
        rollback_event.set()
        assert callback_event.wait(TIMEOUT_SECONDS)
    assert read_files(url) == [b"old", b"old"]


@pytest.mark.parametrize("is_delegated", [False, True])
def test_rolled_back_coroutine_cannot_join_the_retry(file_system, url, is_delegated):
    async def write_file():
        write = functools.partial(file_system.pipe, f"{url}/a", b"rolled back")
        if is_delegated:
            await asyncio.get_running_loop().run_in_executor(None, write)
        else:
            write()

    async def retry_transaction():
        with roll_back(file_system):
            task = asyncio.create_task(write_file())
        with file_system.transaction, pytest.raises(InvalidArgumentError, match="rolled back"):
            await task

    asyncio.run(retry_transaction())
    assert read_files(url) == [b"old", b"old"]


def test_rolled_back_task_cannot_write_through_an_earlier_instance(file_system, url):
    async def write_file():
        earlier_instance.pipe(f"{url}/a", b"late")

    async def roll_back_transaction():
        with roll_back(file_system):
            task = asyncio.create_task(write_file())
        with pytest.raises(InvalidArgumentError, match="rolled back"):
            await task

    earlier_instance = fsspec.filesystem("tidepool")
    asyncio.run(roll_back_transaction())
    assert read_files(url) == [b"old", b"old"]


def test_anyio_worker_writes_after_rollback(file_system, url):
    anyio = pytest.importorskip("anyio")

    async def write_after_rollback():
        with roll_back(file_system):
            await anyio.to_thread.run_sync(int)
        await anyio.to_thread.run_sync(write_url, f"{url}/a", b"later")

    asyncio.run(write_after_rollback())
    assert read_files(url) == [b"later", b"old"]


def test_transaction_does_not_retain_deleted_variables(file_system, url):
    def write_array():
        reference = weakref.ref(array := np.zeros(2))
        file_system.pipe(f"{url}/a", array.tobytes())
        del array
        return reference()

    with file_system.transaction:
        assert write_array() is None


@pytest.mark.parametrize("is_retry_open", [False, True])
def test_rolled_back_thread_cannot_overwrite_the_retry(file_system, url, is_retry_open):
    retry_event, errors = threading.Event(), []

    def write_file():
        retry_event.wait(TIMEOUT_SECONDS)
        try:
            file_system.pipe(f"{url}/b", b"rolled back")
        except InvalidArgumentError as error:
            errors.append(error)

    def finish_thread():
        retry_event.set()
        thread.join()

    with roll_back(file_system):
        (thread := threading.Thread(target=write_file)).start()
    with file_system.transaction:
        file_system.pipe(f"{url}/b", b"retry")
        if is_retry_open:
            finish_thread()
    finish_thread()
    assert read_files(url) == [b"old", b"retry"]
    assert errors


@pytest.mark.parametrize("kind", ["executor", "pool"])
@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("is_started_earlier", [False, True])
def test_process_pool_refuses_only_the_tasks_of_a_transaction(
    file_system, url, kind, start_method, is_started_earlier
):
    with contextlib.ExitStack() as stack:
        start_pool = functools.cache(lambda: stack.enter_context(open_pool(kind, start_method)))
        if is_started_earlier:
            start_pool()(int)()
        with roll_back(file_system):
            submit_task = start_pool()
            with pytest.raises(InvalidArgumentError, match="transaction of process"):
                submit_task(create_write_task(f"{url}/a", b"new"))()
            file_system.pipe(f"{url}/a", b"new")
            submit_task(create_write_task(f"{url}-other/a", b"unrelated"))()
        submit_task(create_write_task(f"{url}/b", b"later"))()
    assert read_files(url) == [b"old", b"later"]


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_process_pool_serves_another_thread_during_a_transaction(file_system, url, start_method):
    submission = Future()
    with ThreadPoolExecutor(1) as threads, open_pool("executor", start_method) as submit_task:
        write = threads.submit(lambda: submit_task(submission.result(TIMEOUT_SECONDS))())
        with roll_back(file_system):
            file_system.pipe(f"{url}/a", b"new")
            submission.set_result(create_write_task(f"{url}/b", b"independent"))
            write.result()
    assert read_files(url) == [b"old", b"independent"]


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("is_thread_earlier", [False, True])
def test_process_of_another_thread_is_refused_during_a_transaction(
    file_system, url, start_method, is_thread_earlier
):
    def run_process(key):
        task = create_write_task(f"{url}/{key}", b"process")
        (process := multiprocessing.get_context(start_method).Process(target=task)).start()
        process.join()
        return process.exitcode

    with open_pool("executor") as submit_task:
        if is_thread_earlier:
            submit_task(int)()
        with roll_back(file_system):
            assert submit_task(run_process, "a")() == 1
        assert submit_task(run_process, "b")() == 0
    assert read_files(url) == [b"old", b"process"]


@pytest.mark.parametrize("kind", ["executor", "pool"])
def test_process_pool_refuses_the_tasks_of_a_thread_from_a_transaction(file_system, url, kind):
    def run_task(key):
        with open_pool(kind, "fork") as submit_task:
            submit_task(create_write_task(f"{url}/{key}", b"task"))()

    with open_pool("executor") as submit_job:
        with roll_back(file_system), pytest.raises(InvalidArgumentError, match="of process"):
            submit_job(run_task, "a")()
        submit_job(run_task, "b")()
    assert read_files(url) == [b"old", b"task"]


def test_process_of_a_signal_handler_survives_rollback(file_system, url, set_handler):
    def save_file(_number, _frame):
        task = create_write_task(f"{url}/a", b"handler")
        (process := multiprocessing.get_context("fork").Process(target=task)).start()
        process.join()

    set_handler(save_file)
    with roll_back(file_system):
        signal.raise_signal(signal.SIGUSR1)
    assert read_files(url) == [b"handler", b"old"]


def test_pickled_instance_is_refused_during_its_transaction(file_system, url):
    program = "import pickle, sys; pickle.load(sys.stdin.buffer).rm(sys.argv[1])"
    with roll_back(file_system):
        command = [sys.executable, "-c", program, f"{url}/a"]
        result = subprocess.run(command, input=pickle.dumps(file_system), capture_output=True)
    assert b"transaction of process" in result.stderr
    assert read_files(url) == [b"old", b"old"]


@pytest.mark.parametrize("is_other_host", [False, True])
def test_instance_pickled_in_committed_transaction_writes(url, monkeypatch, is_other_host):
    program = (
        "import pickle, sys, fsspec\n"
        "with (file_system := fsspec.filesystem('tidepool')).transaction:\n"
        "    file_system.pipe(sys.argv[1], pickle.dumps(file_system))"
    )
    subprocess.run([sys.executable, "-c", program, f"{url}/a"], check=True)
    if is_other_host:
        monkeypatch.setattr("socket.gethostname", lambda: "other-host")
    pickle.loads(read_files(url)[0]).pipe(f"{url}/b", b"new")
    assert read_files(url)[1] == b"new"


@pytest.mark.parametrize("kind", ["array", "partitions", "instance", "rebound_frame", "partial"])
def test_save_in_signal_handler_survives_rollback(file_system, dataset, url, set_handler, kind):
    def save_array(_number, _frame):
        zarr.create_array(f"{url}/saved", shape=(2,), dtype="uint8")[:] = 2

    def save_partitions(_number, _frame):
        pd.DataFrame({"a": [1], "b": [2]}).to_parquet(f"{url}/saved", partition_cols=["a"])

    def save_through_instance(_number, _frame):
        pyarrow.dataset.write_dataset(
            pa.table({"a": [1]}), f"{dataset}/saved", format="parquet", filesystem=file_system
        )

    def save_file(*_):
        for _ in range(1):
            create_write_task(f"{url}/saved", b"state")()

    handlers = {
        "array": save_array,
        "partitions": save_partitions,
        "instance": save_through_instance,
        "rebound_frame": save_file,
        "partial": functools.partial(save_file, "reason"),
    }
    set_handler(handlers[kind])
    with roll_back(file_system):
        file_system.pipe(f"{url}/a", b"new")
        signal.raise_signal(signal.SIGUSR1)
        file_system.pipe(f"{url}/b", b"new")
    assert file_system.find(f"{url}/saved")
    assert read_files(url) == [b"old", b"old"]


def test_signal_handler_interrupts_a_zarr_assignment(file_system, url, set_handler, monkeypatch):
    periodic, preempted = (
        zarr.create_array(f"{url}/{name}", shape=(1,), dtype="uint8")
        for name in ("periodic", "preempted")
    )
    barrier = threading.Barrier(2, timeout=TIMEOUT_SECONDS)
    handler_event = threading.Event()
    pipe_file = type(file_system).pipe_file

    def write_during_handler(self, path, *arguments, **options):
        if is_interrupted := "periodic" in path:
            while not handler_event.wait(0.05):  # A lock misses a signal just before its wait.
                signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        pipe_file(self, path, *arguments, **options)
        if is_interrupted:
            barrier.wait()

    def save_array(_number, _frame):
        if set_handler(lambda *_: None) is save_array:
            handler_event.set()
            barrier.wait()
            preempted[:] = 2

    monkeypatch.setattr(type(file_system), "pipe_file", write_during_handler)
    set_handler(save_array)
    with roll_back(file_system):
        zarr.open_array(f"{url}/periodic")[:] = 1
    assert (periodic[0], preempted[0]) == (0, 2)


def test_thread_of_a_signal_handler_cannot_join_the_transaction(file_system, url, set_handler):
    def save_files(_number, _frame):
        with pytest.raises(InvalidArgumentError, match="in the handler's own thread"):
            run_in_new_thread(file_system.pipe, f"{url}/a", b"refused")
        run_in_new_thread(write_url, f"{url}/a", b"by URL")
        file_system.pipe(f"{url}/b", b"handler")

    set_handler(save_files)
    with roll_back(file_system):
        signal.raise_signal(signal.SIGUSR1)
    assert read_files(url) == [b"by URL", b"handler"]


def test_signal_handler_saves_the_file_of_the_interrupted_transaction(
    file_system, url, set_handler
):
    assert read_url(f"{url}/a") == b"old"
    set_handler(lambda _number, _frame: write_url(f"{url}/a", b"handler"))
    with roll_back(file_system):
        write_url(f"{url}/a", b"interrupted")
        signal.raise_signal(signal.SIGUSR1)
    assert read_files(url) == [b"handler", b"old"]


def test_direct_call_of_a_signal_handler_joins_the_transaction(file_system, url, set_handler):
    def save_file(_number=None, _frame=None):
        file_system.pipe(f"{url}/a", b"new")

    set_handler(save_file)
    with roll_back(file_system):
        save_file()
    assert read_files(url) == [b"old", b"old"]


@pytest.mark.parametrize("is_chained", [False, True])
def test_directory_layer_commits_or_rolls_back(client, dataset, file_system, url, is_chained):
    if is_chained:
        layer, _ = fsspec.url_to_fs(f"dir://::{url}")
    else:
        layer = fsspec.filesystem("dir", path=dataset, fs=file_system)
    with roll_back(layer), ThreadPoolExecutor(1) as pool:
        layer.pipe("a", b"new")
        pool.submit(layer.pipe, "b", b"new").result()
        assert layer.cat("b") == b"new"
    assert read_files(url) == [b"old", b"old"]
    layer.start_transaction()
    try:
        for key in "ab":
            layer.pipe(key, b"new")
    finally:
        layer.end_transaction()
    assert read_files(url) == [b"new", b"new"]
    assert len(client.list_versions(dataset)) == 2


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_cache_layer_commits_or_rolls_back_a_removal(url, protocol):
    layer, root = fsspec.url_to_fs(f"{protocol}::{url}")
    with roll_back(layer):
        layer.rm(f"{root}/a")
    assert read_files(url) == [b"old", b"old"]
    with layer.transaction:
        layer.rm(f"{root}/a")
    assert fsspec.filesystem("tidepool").find(root) == [f"{root}/b"]


def test_asynchronous_wrapper_commits_or_rolls_back(client, dataset, url):
    array = zarr.create_array(f"{url}/array", data=np.zeros(4), chunks=(1,))
    version_count = len(client.list_versions(dataset))
    with roll_back(array.store.fs):
        array[:] = 1
    assert not zarr.open_array(f"{url}/array")[:].any()
    with array.store.fs.transaction:
        array[:] = 2
    assert list(zarr.open_array(f"{url}/array")[:]) == [2] * 4
    assert len(client.list_versions(dataset)) == version_count + 1


def test_layer_above_another_store_keeps_its_transaction(tmp_path):
    layer, path = fsspec.url_to_fs(f"simplecache::file://{tmp_path}/a")
    with layer.transaction:
        layer.pipe(path, b"new")
        assert not (tmp_path / "a").exists()
    assert (tmp_path / "a").read_bytes() == b"new"


def test_compressor_that_closes_its_file_does_not_bypass_a_conflict(file_system, url, monkeypatch):
    # Like the stream of `zstandard`, this one closes the file below it.
    monkeypatch.setitem(compr, "buffered", lambda file, mode: io.BufferedWriter(file))
    with file_system.transaction:
        file = file_system.open(f"{url}/a", "wb", compression="buffered")
        file.write(b"refused")
        file_system.pipe(f"{url}/a", b"new")
        with pytest.raises(ConflictError):
            file.close()
        file_system.pipe(f"{url}/b", b"new", compression="buffered")
    assert read_files(url) == [b"new", b"new"]


def test_second_transaction_of_sibling_layers_names_its_remedies(dataset, file_system, url):
    first, second = (
        fsspec.filesystem("dir", path=dataset, fs=file_system, skip_instance_cache=True)
        for _ in range(2)
    )
    with (
        pytest.raises(InvalidArgumentError, match=r"only the outer transaction.*separate instance"),
        first.transaction,
        second.transaction,
    ):
        pass
    with first.transaction:
        first.pipe("a", b"outer")
        second.pipe("b", b"outer")
    assert read_files(url) == [b"outer", b"outer"]
    second = fsspec.filesystem("dir", path=dataset, fs=fsspec.filesystem("tidepool"))
    with first.transaction, second.transaction:
        first.pipe("a", b"separate")
        second.pipe("b", b"separate")
    assert read_files(url) == [b"separate", b"separate"]


@pytest.mark.parametrize("has_layers", [False, True])
def test_rollback_covers_another_thread_only_through_its_instance(
    dataset, file_system, url, has_layers
):
    owner, sibling, separate = file_systems = (
        file_system,
        file_system,
        fsspec.filesystem("tidepool"),
    )
    prefix = "" if has_layers else f"{dataset}/"
    if has_layers:
        owner, sibling, separate = (
            fsspec.filesystem("dir", path=dataset, fs=item, skip_instance_cache=True)
            for item in file_systems
        )
    has_started = threading.Event()

    def write_files():
        assert has_started.wait(TIMEOUT_SECONDS)
        sibling.pipe(f"{prefix}a", b"new")
        separate.pipe(f"{prefix}b", b"new")

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(write_files)
        with roll_back(owner):
            has_started.set()
            future.result()
    assert read_files(url) == [b"old", b"new"]

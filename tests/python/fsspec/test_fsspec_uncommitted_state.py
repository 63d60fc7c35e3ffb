"""pyarrow's threads work in their caller's transaction, and worker processes never miss a draft."""

import asyncio
import contextlib
import functools
import multiprocessing
import operator
import pickle
import subprocess
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import fsspec
import pyarrow as pa
import pyarrow.dataset
import pyarrow.fs
import pytest
import zarr

from tests.python.fsspec.fsspec_operations import (
    read_url,
    run_in_inherited_context,
    start_new_transaction,
    write_url,
)
from tidepool import InvalidArgumentError

TIMEOUT_SECONDS = 120


@contextlib.contextmanager
def roll_back_transaction():
    with pytest.raises(ZeroDivisionError), start_new_transaction():
        yield
        raise ZeroDivisionError


def write_table(file_system, path, row, **options):
    options |= {"format": "parquet", "existing_data_behavior": "delete_matching"}
    pyarrow.dataset.write_dataset(pa.table({"row": [row]}), path, filesystem=file_system, **options)


def read_rows(file_system, path):
    return pyarrow.dataset.dataset(path, filesystem=file_system).to_table()["row"].to_pylist()


def run_in_task(function, *arguments):
    async def call_function():
        function(*arguments)

    asyncio.run(call_function())


@pytest.mark.parametrize("run_call", [operator.call, run_in_task, run_in_inherited_context])
@pytest.mark.parametrize("is_committed", [False, True])
def test_write_dataset_through_an_earlier_instance(file_system, dataset, run_call, is_committed):
    write_table(fsspec.filesystem("tidepool"), path := f"{dataset}/table", 1)
    with start_new_transaction() if is_committed else roll_back_transaction():
        run_call(write_table, file_system, path, 2)
        assert read_rows(file_system, path) == [2]
    assert read_rows(file_system, path) == [2 if is_committed else 1]


def test_copy_files_and_visitor_roll_back(file_system, dataset, tmp_path):
    def record_file(written_file):
        write_url(f"{dataset}/manifest", written_file.path.encode())

    file_system.pipe(f"{dataset}/README", b"")
    (tmp_path / "a").write_bytes(b"new")
    with roll_back_transaction():
        pyarrow.fs.copy_files(str(tmp_path), f"{dataset}/copy", destination_filesystem=file_system)
        write_table(file_system, f"{dataset}/table", 1, file_visitor=record_file)
        assert len(file_system.find(dataset)) == 4
    assert file_system.find(dataset) == [f"{dataset}/README"]


@pytest.mark.parametrize("is_separate", [False, True])
def test_pyarrow_call_of_another_thread_does_not_join(file_system, dataset, is_separate):
    file_system.pipe(f"{dataset}/README", b"")
    writer = fsspec.filesystem("tidepool") if is_separate else file_system
    with roll_back_transaction(), ThreadPoolExecutor(1) as pool:
        write_table(file_system, f"{dataset}/own", 1)
        pool.submit(write_table, writer, f"{dataset}/other", 2).result()
    assert file_system.find(dataset) == [f"{dataset}/README", f"{dataset}/other/part-0.parquet"]


def test_concurrent_pyarrow_calls_in_and_outside_a_transaction(file_system, dataset):
    has_started, has_ended = threading.Event(), threading.Event()

    def wait_in_visitor(_):
        has_started.set()
        assert has_ended.wait(TIMEOUT_SECONDS)

    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(
            write_table, file_system, f"{dataset}/other", 1, file_visitor=wait_in_visitor
        )
        assert has_started.wait(TIMEOUT_SECONDS)
        try:
            with pytest.raises(InvalidArgumentError, match="own instance"), start_new_transaction():
                write_table(file_system, f"{dataset}/own", 2)
        finally:
            has_ended.set()
        write.result()
    assert file_system.find(dataset) == [f"{dataset}/other/part-0.parquet"]


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("is_by_url", [False, True])
def test_worker_reads_only_unchanged_paths(
    file_system, dataset, publish_objects, start_method, is_by_url
):
    publish_objects({"input/a": b"input", "output/a": b"old", "removed": b"old"})
    read_file = read_url if is_by_url else file_system.cat_file
    with ProcessPoolExecutor(1, multiprocessing.get_context(start_method)) as pool:
        with file_system.transaction:
            assert pool.submit(read_file, f"{dataset}/output/a").result() == b"old"
            file_system.pipe({f"{dataset}/output/{name}": b"new" for name in "ab"})
            file_system.rm(f"{dataset}/removed")
            assert pool.submit(read_file, f"{dataset}/input/a").result() == b"input"
            assert pool.submit(read_file, f"{dataset}@1/output/a").result() == b"old"
            calls = [(read_file, key) for key in ("output/a", "output/b", "removed")]
            for function, key in [*calls, (file_system.ls, "output")]:
                with pytest.raises(InvalidArgumentError, match="only that process sees"):
                    pool.submit(function, f"{dataset}/{key}").result()
        assert pool.submit(read_file, f"{dataset}/output/a").result() == b"new"


@pytest.mark.parametrize("kind", ["transaction", "other_host", "named_draft"])
def test_pickled_array_reads_no_fill_value(client, dataset, publish_objects, kind):
    program = """
import pickle, socket, sys, tidepool
if sys.argv[1] == "other_host":
    socket.gethostname = lambda: "other-host"
try:
    print(pickle.load(sys.stdin.buffer)[:].sum())
except tidepool.InvalidArgumentError as error:
    print(error)
"""
    run_worker = functools.partial(subprocess.check_output, [sys.executable, "-c", program, kind])
    publish_objects({"README": b""})
    is_named = kind == "named_draft"
    with client.publish(dataset, draft="next") if is_named else start_new_transaction():
        url = f"tidepool://{dataset}{'@next' if is_named else ''}/array"
        (array := zarr.create_array(url, shape=(2,), chunks=(1,), dtype="i4"))[:] = 1
        assert b"after the commit" in run_worker(input=(pickled_array := pickle.dumps(array)))
    assert run_worker(input=pickled_array) == b"2\n"


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_worker_reads_no_earlier_version_of_a_draft_name(client, dataset, start_method):
    path = f"{dataset}@next/a"
    with client.publish(dataset, draft="next") as draft:
        draft.write("a", b"old")
    with ProcessPoolExecutor(1, multiprocessing.get_context(start_method)) as pool:
        assert pool.submit(read_url, path).result() == b"old"
        with client.publish(dataset, draft="next"):
            write_url(path, b"new")
            with pytest.raises(InvalidArgumentError, match="after the commit"):
                pool.submit(read_url, path).result()
            assert pool.submit(read_url, f"{dataset}/a").result() == b"old"
        assert pool.submit(read_url, path).result() == b"new"


def test_copy_is_not_older_than_the_transaction(file_system, dataset, publish_objects):
    publish_objects({"a": b"old"})
    assert file_system.exists(f"{dataset}/a")
    publish_objects({"a": b"new"})
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context) as pool, file_system.transaction:
        file_system.pipe(f"{dataset}/b", b"")
        assert pool.submit(file_system.cat_file, f"{dataset}/a").result() == b"new"

"""A file of `Draft.open` that may be truncated is neither published nor silently omitted."""

import contextlib
import io
import os
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor

import pyarrow as pa
import pytest

import tidepool


def write_in_wrapper_block(file):
    with io.TextIOWrapper(file) as wrapper:
        wrapper.write("new")
        raise EOFError


def write_without_closing_wrapper(file):
    wrapper = io.TextIOWrapper(io.BufferedWriter(file))
    wrapper.write("new")
    raise EOFError


def write_without_closing_arrow_stream(file):
    stream = pa.BufferedOutputStream(pa.PythonFile(file, "w"), 4096)
    stream.write(b"new")
    raise EOFError


def write_and_close_in_finalizer(file):
    class Wrapper:
        def __del__(self):
            file.close()

    _wrapper = Wrapper()
    file.write(b"new")
    raise EOFError


def write_and_close_in_handler(file):
    try:
        file.write(b"new")
        raise EOFError
    finally:
        file.close()


def write_and_close_in_another_thread(file):
    with ThreadPoolExecutor(1) as pool:
        try:
            file.write(b"new")
            raise EOFError
        finally:
            assert isinstance(pool.submit(file.close).exception(), tidepool.InvalidArgumentError)


def write_and_close_in_callback(file):
    file.write(b"new")
    (future := Future()).set_exception(EOFError())
    future.add_done_callback(lambda _: file.close())


@pytest.mark.parametrize(("remedy", "expected"), [("close", b"new"), ("discard", b"old")])
@pytest.mark.parametrize(
    "write_file",
    [
        write_in_wrapper_block,
        write_without_closing_wrapper,
        write_without_closing_arrow_stream,
        write_and_close_in_finalizer,
        write_and_close_in_handler,
        write_and_close_in_another_thread,
        write_and_close_in_callback,
    ],
)
def test_file_that_ends_by_an_exception_blocks_the_commit(
    client, cluster, dataset, write_file, remedy, expected
):
    cluster.publish(dataset, {"key": b"old"})
    with client.publish(dataset, base="latest") as draft:
        draft.write("other", b"")
        file = draft.open("key")
        with contextlib.suppress(EOFError):
            write_file(file)
        with pytest.raises(tidepool.ConflictError, match="close the files"):
            draft.commit()
        getattr(file, remedy)()
    assert cluster.run("cat", f"{dataset}@2/key").stdout == expected


def test_close_in_another_thread_is_refused_without_fsspec(cluster, dataset):
    program = """
import contextlib, sys
from concurrent.futures import ThreadPoolExecutor
sys.modules["fsspec"] = None
import tidepool
with tidepool.publish(sys.argv[1]) as draft, ThreadPoolExecutor(1) as pool:
    file = draft.open("key")
    with contextlib.suppress(tidepool.InvalidArgumentError):
        pool.submit(file.close).result()
    assert not file.closed
    file.write(b"new")
    file.close()
"""
    environment = os.environ | cluster.environment
    subprocess.check_call([sys.executable, "-c", program, dataset], env=environment)
    assert cluster.run("cat", f"{dataset}/key").stdout == b"new"


def test_handler_saves_a_file_through_a_pool(client, cluster, dataset):
    def save_file():
        with draft.open("key") as file:
            file.write(b"new")

    with client.publish(dataset) as draft, ThreadPoolExecutor(1) as pool:
        try:
            raise EOFError
        except EOFError:
            pool.submit(save_file).result()
    assert cluster.run("cat", f"{dataset}/key").stdout == b"new"

"""A file of `Draft.open` that may be truncated is neither published nor silently omitted."""

import contextlib
import io
from concurrent.futures import ThreadPoolExecutor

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


@pytest.mark.parametrize(("remedy", "expected"), [("close", b"new"), ("discard", b"old")])
@pytest.mark.parametrize(
    "write_file",
    [
        write_in_wrapper_block,
        write_without_closing_wrapper,
        write_without_closing_arrow_stream,
        write_and_close_in_finalizer,
        write_and_close_in_handler,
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the exception is another thread's")
def test_close_in_another_thread_during_an_exception(client, cluster, dataset):
    cluster.publish(dataset, {"key": b"old"})
    with contextlib.suppress(tidepool.ConflictError), client.publish(dataset) as draft:
        file = draft.open("key")
        with ThreadPoolExecutor(1) as pool, contextlib.suppress(EOFError):
            try:
                raise EOFError
            finally:
                pool.submit(file.close).result()
    assert cluster.run("cat", f"{dataset}/key").stdout == b"old"

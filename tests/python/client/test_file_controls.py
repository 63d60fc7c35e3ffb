"""Controls without Tidepool, for the behaviors of files and layers that it cannot change."""

import contextlib
import gc
import weakref
import zipfile

import fsspec
import pyarrow as pa
import pytest

from tests.support.minio import ACCESS_KEY, SECRET_KEY


@pytest.fixture(params=["local", "s3fs"])
def store_and_path(request, tmp_path, dataset):
    """Another file system, and the path of a file with the content `b"old"`."""
    if request.param == "local":
        store, path = fsspec.filesystem("file"), str(tmp_path / "file")
    else:
        endpoint = request.getfixturevalue("minio").endpoint
        store = fsspec.filesystem("s3", endpoint_url=endpoint, key=ACCESS_KEY, secret=SECRET_KEY)
        store.mkdir(dataset)
        path = f"{dataset}/file"
    store.pipe_file(path, b"old")
    return store, path


def test_arrow_destructor_stores_the_prefix(store_and_path):
    store, path = store_and_path
    streams = [pa.BufferedOutputStream(pa.PythonFile(store.open(path, "wb"), "w"), 4096)]
    streams[0].write(b"prefix")
    streams.clear()
    assert store.cat_file(path) == b"prefix"


def test_close_after_a_bare_raise_stores_the_prefix(store_and_path):
    store, path = store_and_path
    with contextlib.suppress(KeyError):
        try:
            raise KeyError
        except KeyError:
            file = store.open(path, "wb")
            try:
                file.write(b"prefix")
                raise
            finally:
                file.close()
    assert store.cat_file(path) == b"prefix"


@pytest.mark.filterwarnings("ignore::ResourceWarning")
def test_finalizer_that_commits_an_unclosed_file_stores_a_failed_writers_prefix(store_and_path):
    def write_prefix():
        store.open(path, "wb").write(b"prefix")
        raise KeyError

    store, path = store_and_path
    with contextlib.suppress(KeyError):
        write_prefix()
    gc.collect()
    assert store.cat_file(path) == b"prefix"


@pytest.mark.parametrize("protocol", ["simplecache", "filecache", "dir"])
def test_instance_cache_keeps_the_open_archive_of_a_dropped_layer(tmp_path, protocol):
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as writer:
        writer.writestr("train/labels", b"content")
    options = {"path": "train"} if protocol == "dir" else {}
    archive = fsspec.filesystem("zip", fo=str(tmp_path / "a.zip"))
    reference = weakref.ref(fsspec.filesystem(protocol, fs=archive, **options).fs)
    del archive
    gc.collect()
    assert not reference().fo.closed
    fsspec.get_filesystem_class(protocol).clear_instance_cache()
    gc.collect()
    assert reference() is None

"""A `close` of fsspec's archives and compressors commits their file, and a failure does not."""

import contextlib
import gc
import gzip
import io
import zipfile
import zlib
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas as pd
import pytest

import tidepool

WRITE_OPTIONS = {"zip": {"mode": "w"}}
pytestmark = pytest.mark.filterwarnings("ignore:.*was never closed")


@pytest.fixture
def url(file_system, dataset):
    file_system.pipe(f"{dataset}/a", b"old")
    return f"tidepool://{dataset}/a"


def read_members(file_system, url):
    with zipfile.ZipFile(io.BytesIO(file_system.cat(url))) as archive:
        return {name: archive.read(name) for name in archive.namelist()}


def create_archive(target):
    archive = fsspec.filesystem("zip", fo=target, mode="w")
    archive.pipe_file("member", b"new")
    return archive


@pytest.mark.parametrize("is_open_file", [False, True])
def test_close_of_an_archive_commits(file_system, url, is_open_file):
    archive = create_archive(fsspec.open(url, "wb") if is_open_file else url)
    for _ in range(2):
        archive.close()
        assert read_members(file_system, url) == {"member": b"new"}


def test_close_of_an_archive_reports_a_conflict(file_system, url):
    archive = create_archive(url)
    file_system.pipe(url, b"other")
    for _ in range(2):
        with pytest.raises(tidepool.ConflictError):
            archive.close()
    assert file_system.cat(url) == b"other"


@pytest.mark.parametrize("scope", [contextlib.closing, contextlib.nullcontext])
def test_failed_archive_writer_keeps_the_file(file_system, url, scope):
    with contextlib.suppress(KeyError), scope(create_archive(url)):
        raise KeyError
    gc.collect()
    assert file_system.cat(url) == b"old"


def test_archive_leaves_a_passed_file_open(file_system, url):
    with fsspec.open(url, "wb") as file:
        create_archive(file).close()
        assert file_system.cat(url) == b"old"
    assert read_members(file_system, url) == {"member": b"new"}


@pytest.mark.parametrize("has_exception", [False, True])
def test_file_that_only_a_finalizer_closes_is_discarded(file_system, url, has_exception):
    """The failed writer and the one that omits `close` make the same calls."""

    def write_archive():
        create_archive(file_system.open(url, "wb")).close()
        if has_exception:
            raise KeyError

    with pytest.warns(UserWarning, match="never closed"):
        with contextlib.suppress(KeyError):
            write_archive()
        gc.collect()
    assert file_system.cat(url) == b"old"


def test_archive_stays_open_for_its_opener(file_system, url):
    archive = create_archive(url)
    with ThreadPoolExecutor(1) as pool, pytest.raises(tidepool.InvalidArgumentError):
        pool.submit(archive.close).result()
    assert file_system.cat(url) == b"old"
    archive.close()
    assert read_members(file_system, url) == {"member": b"new"}


def test_pandas_writes_a_member_by_a_chained_url(file_system, url):
    pd.DataFrame({"a": [1]}).to_csv(f"zip://member::{url}", storage_options=WRITE_OPTIONS)
    assert read_members(file_system, url) == {"member": b",a\n0,1\n"}


@pytest.mark.parametrize("is_materialized", [False, True])
@pytest.mark.parametrize(("mode", "content"), [("wb", b"new"), ("wt", "new")])
def test_member_of_a_chained_url_commits_unless_it_fails(
    file_system, url, is_materialized, mode, content
):
    def open_member():
        open_file = fsspec.open(f"zip://member::{url}", mode, **WRITE_OPTIONS)
        return open_file.open() if is_materialized else open_file

    with contextlib.suppress(KeyError), open_member() as file:
        file.write(content)
        raise KeyError
    fsspec.open(f"zip://member::{url}", mode, **WRITE_OPTIONS).open().write(content)
    gc.collect()
    assert file_system.cat(url) == b"old"
    with open_member() as file:
        file.write(content)
    assert read_members(file_system, url) == {"member": b"new"}


@pytest.mark.parametrize(
    "open_chain",
    [
        lambda url: fsspec.get_mapper(f"zip://::{url}", **WRITE_OPTIONS),
        lambda url: fsspec.open_files(f"zip://*.csv::{url}", "wb", num=2, **WRITE_OPTIONS),
        lambda url: fsspec.open(f"zip://a.gz::{url}", "wb", "gzip", **WRITE_OPTIONS).open(),
        lambda url: create_archive(f"zip://inner.zip::{url}"),
    ],
)
def test_archive_that_no_call_would_close_is_refused(file_system, url, open_chain, monkeypatch):
    monkeypatch.setitem(fsspec.config.conf, "zip", WRITE_OPTIONS["zip"])
    with pytest.raises(tidepool.InvalidArgumentError, match="call its close"):
        open_chain(url)
    gc.collect()
    assert file_system.cat(url) == b"old"


@pytest.mark.parametrize("compression", ["gzip", "bz2", "zip"])
@pytest.mark.parametrize(("mode", "content"), [("b", b"new"), ("t", "né")])
def test_compressor_of_an_open_file_commits_unless_it_fails(
    file_system, url, compression, mode, content
):
    options = {"compression": compression, "encoding": "latin-1"}
    with contextlib.suppress(KeyError), fsspec.open(url, f"w{mode}", **options).open() as file:
        file.write(content)
        raise KeyError
    assert file_system.cat(url) == b"old"
    with fsspec.open(url, f"w{mode}", **options).open() as file:
        file.write(content)
    with fsspec.open(url, f"r{mode}", **options) as file:
        assert file.read() == content
    gc.collect()  # The finalizer of a discarded `ZipFile` must not warn in another test.


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_append_to_an_archive_above_a_file_cache_is_refused(file_system, dataset):
    url = f"tidepool://{dataset}/a.zip"
    archive = fsspec.filesystem("zip", fo=url, mode="w")
    archive.pipe_file("old", b"old")
    archive.close()

    def append_member():
        archive = fsspec.filesystem("zip", fo=f"filecache::{url}", mode="a")
        archive.pipe_file("new", b"new")
        archive.close()

    with pytest.raises(tidepool.InvalidArgumentError):
        append_member()
    gc.collect()
    with pytest.raises(tidepool.InvalidArgumentError, match="again with mode='w'"):
        fsspec.filesystem("zip", fo=url, mode="a")
    assert read_members(file_system, url) == {"old": b"old"}


def test_compressor_of_an_open_file_supports_flush_mode_and_forward_seek(file_system, dataset):
    url = f"tidepool://{dataset}/a.gz"
    with fsspec.open(url, "wb", compression="gzip").open() as file:
        file.write(b"a")
        file.flush(zlib.Z_FULL_FLUSH)
        assert file.seek(3) == file.tell() == 3
        assert isinstance(file.name, str)
        file.write(b"b")
    assert gzip.decompress(file_system.cat(url)) == b"a\0\0b"


def test_compressor_of_an_open_text_file_supports_name_and_flush_mode(dataset, publish_objects):
    publish_objects({"a": b"a"})
    with fsspec.open(f"tidepool://{dataset}/a.gz", "wt", compression="gzip").open() as file:
        assert isinstance(file.name, str)
        file.buffer.flush(zlib.Z_SYNC_FLUSH)


@pytest.mark.parametrize("protocol", ["filecache", "simplecache"])
def test_update_through_a_cache_is_refused(dataset, publish_objects, tmp_path, protocol):
    publish_objects({"a": b"old"})
    url = f"{protocol}::tidepool://{dataset}@1/a"
    options = {protocol: {"cache_storage": str(tmp_path)}}
    with fsspec.open(url, **options) as file:
        assert file.read() == b"old"
    with pytest.raises(tidepool.InvalidArgumentError, match="write the whole file"):
        fsspec.open_files([url], "r+b", **options).__enter__()
    with pytest.raises(tidepool.InvalidArgumentError), fsspec.open(url, "r+b", **options) as file:
        file.write(b"new")
    with fsspec.open(url, **options) as file:
        assert file.read() == b"old"


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_unclosed_write_through_a_file_cache_preserves_the_cached_copy(
    dataset, publish_objects, tmp_path, mode
):
    publish_objects({"a": b"old"})
    url = f"filecache::tidepool://{dataset}@1/a"
    options = {"filecache": {"cache_storage": str(tmp_path)}}
    with fsspec.open(url, **options) as file:
        content = file.read()
    with (
        contextlib.suppress(tidepool.InvalidArgumentError),
        fsspec.open(url, mode, **options) as writer,
    ):
        writer.write(b"uncommitted")
        writer.flush()
        with fsspec.open(url, **options) as file:
            content = file.read()
    assert content == b"old"


@pytest.mark.parametrize(("protocol", "same_names"), [("simplecache", False), ("filecache", True)])
def test_failed_write_of_a_member_preserves_the_cached_copy(
    dataset, publish_objects, tmp_path, protocol, same_names
):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as writer:
        writer.writestr("labels", b"old")
    publish_objects({"a.zip": buffer.getvalue()})
    url = f"{protocol}::zip://labels::tidepool://{dataset}@1/a.zip"
    options = {protocol: {"cache_storage": str(tmp_path), "same_names": same_names}}
    with fsspec.open(url, **options) as file:
        file.read()
    with (
        pytest.raises((OSError, tidepool.InvalidArgumentError)),
        fsspec.open(url, "wb", **options) as file,
    ):
        file.write(b"uncommitted")
    with fsspec.open(url, **options) as file:
        assert file.read() == b"old"


@pytest.mark.parametrize("protocol", ["filecache", "simplecache"])
def test_cache_above_a_writable_archive_writes_a_member(file_system, url, protocol):
    archive = fsspec.filesystem("zip", fo=url, mode="w")
    cache = fsspec.filesystem(protocol, fs=archive, skip_instance_cache=True)
    with cache.open("member", "wb") as file:
        file.write(b"new")
    archive.close()
    assert read_members(file_system, url) == {"member": b"new"}

"""Which version a listing, a glob and a caching layer read while `latest` changes."""

import contextlib
import copy
import gc
import gzip
import io
import itertools
import multiprocessing
import os
import pickle
import shutil
import subprocess
import sys
import tarfile
import time
import weakref
import zipfile
from pathlib import Path
from unittest import mock

import fsspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from fsspec.compression import compr
from fsspec.generic import rsync
from fsspec.implementations.cache_mapper import HashCacheMapper
from fsspec.implementations.cache_metadata import CacheMetadata
from fsspec.spec import _Cached

import tidepool
from tests.support.cluster import wait_until

SHARD_COUNT = 4


@pytest.fixture
def publish_shards(client, dataset):
    def publish_value(value):
        with client.publish(dataset) as draft:
            for index in range(SHARD_COUNT):
                with draft.open(f"{index}.parquet") as file:
                    pq.write_table(pa.table({"value": [value]}), file)

    return publish_value


def read_url(url, **options):
    with fsspec.open(url, **options) as file:
        return file.read()


@pytest.mark.parametrize("suffix", ["", "@latest", "@1"])
def test_huggingface_streams_one_version(client, dataset, publish_shards, huggingface, suffix):
    def stream_rows(root):
        pattern = f"tidepool://{root}/*.parquet"
        return huggingface.load_dataset("parquet", data_files=pattern, streaming=True)["train"]

    publish_shards(1)
    client.set_retention(dataset, 1)
    rows = iter(stream_rows(dataset + suffix))
    values = [next(rows)["value"]]
    publish_shards(2)
    for _ in range(SHARD_COUNT - 1):
        gc.collect()
        client.collect_garbage()
        values.append(next(rows)["value"])
    assert values == [1] * SHARD_COUNT
    assert [row["value"] for row in stream_rows(f"{dataset}@latest")] == [2] * SHARD_COUNT


def test_huggingface_cache_directory_follows_the_content(dataset, publish_shards, huggingface):
    def get_cache_directory():
        url = f"tidepool://{dataset}/0.parquet"
        return huggingface.load_dataset_builder("parquet", data_files=url).cache_dir

    publish_shards(1)
    first_directory = get_cache_directory()
    assert get_cache_directory() == first_directory
    publish_shards(2)
    assert get_cache_directory() != first_directory


def test_etag_depends_only_on_the_content(dataset, publish_objects):
    entries = []
    for content in (b"old", b"old", b"new"):
        version = publish_objects({"a": content})
        entries.append(fsspec.filesystem("tidepool").info(f"{dataset}/a"))
        assert entries[-1]["mtime"] == version.info.published_at.timestamp()
    assert entries[0]["ETag"] == entries[1]["ETag"] != entries[2]["ETag"]


def test_file_cache_detects_changes(dataset, publish_objects, tmp_path):
    options = {"filecache": {"cache_storage": str(tmp_path), "check_files": True}}
    root = f"filecache::tidepool://{dataset}@latest"
    for objects in ({"a": b"old"}, {"a": b"new"}, {"a": b"old", "b": b"added"}):
        publish_objects(objects)
        with fsspec.open_files(f"{root}/*", **options) as files:
            assert [file.read() for file in files] == list(objects.values())
    publish_objects({"a": b"newest"})
    assert read_url(f"{root}/a", **options) == b"newest"


@pytest.mark.parametrize("method", ["ls", "find", "glob"])
def test_listed_paths_pin_their_version_until_dropped(client, dataset, publish_objects, method):
    publish_objects({"a": b"old"}).close()
    list_paths = getattr(fsspec.filesystem("tidepool"), method)
    (path,) = list_paths(f"{dataset}/*" if method == "glob" else dataset, detail=False)
    assert path == f"{dataset}/a"
    url = copy.deepcopy("tidepool://" + path)
    del list_paths, path
    publish_objects({"a": b"new"}).close()
    client.delete_version(f"{dataset}@1")
    client.collect_garbage()
    assert read_url(url) == b"old"
    assert read_url(f"tidepool://{dataset}@latest/a") == b"new"
    assert type(pickle.loads(pickle.dumps(url))) is str
    del url
    gc.collect()
    wait_until(lambda: not client.list_pins(dataset))


def test_listed_paths_start_with_the_listed_directory(file_system, dataset, publish_objects):
    publish_objects({"a/b": b"1", "a/c/d": b"2"})
    directory = fsspec.filesystem("dir", path=f"{dataset}@latest/a", fs=file_system)
    assert directory.glob("*") == ["b", "c"]
    assert file_system.cat(f"{dataset}@latest/*/*/*") == {f"{dataset}@latest/a/c/d": b"2"}


@pytest.mark.parametrize(
    ("options", "list_paths"),
    [
        ({}, lambda fs, path: fs.ls(path, detail=False, refresh=True)),
        ({}, lambda fs, path: fs.find(path, refresh=True)),
        ({}, lambda fs, path: fs.glob(f"{path}/*", refresh=True)),
        ({}, lambda fs, path: fs.exists(f"{path}/new", refresh=True) and fs.find(path)),
        ({}, lambda fs, path: fs.invalidate_cache(path) or fs.find(path)),
        ({"use_listings_cache": False}, lambda fs, path: fs.find(path)),
        ({"listings_expiry_time": 1e-6}, lambda fs, path: fs.find(path)),
    ],
)
def test_request_for_a_current_listing(dataset, publish_objects, options, list_paths):
    publish_objects({"status/old": b""})
    file_system = pickle.loads(pickle.dumps(fsspec.filesystem("tidepool", **options)))
    assert file_system.exists(f"{dataset}/status/old")
    publish_objects({"status/new": b""})
    assert list_paths(file_system, f"{dataset}/status") == [f"{dataset}/status/new"]


def test_spawned_worker_reads_a_deleted_listed_version(client, dataset, publish_objects):
    publish_objects({"a": b"old"})
    file_system = fsspec.filesystem("tidepool")
    urls = ["tidepool://" + path for path in file_system.glob(f"{dataset}/*")]
    client.delete_version(f"{dataset}@1")
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        assert pool.map(read_url, urls) == [b"old"]


@pytest.mark.parametrize("options", [{}, {"use_listings_cache": False}])
def test_deleted_named_version_stays_readable(client, dataset, options):
    with client.publish(dataset, draft="raw") as draft:
        draft.write("a", b"1")
    file_system = fsspec.filesystem("tidepool", **options)
    assert file_system.cat(f"{dataset}@raw/a") == b"1"
    file_system.pipe(f"{dataset}/result", b"2")
    client.delete_version(f"{dataset}@1")
    assert file_system.cat(f"{dataset}@raw/a") == b"1"


def test_commit_of_a_named_draft_moves_the_view(file_system, client, dataset):
    file_system.pipe(f"{dataset}/a", b"old")
    with client.publish(dataset, draft="cleaned", base="latest"):
        file_system.pipe(f"{dataset}@cleaned/a", b"new")
        assert file_system.cat(f"{dataset}/a") == b"old"
    assert file_system.cat(f"{dataset}/a") == b"new"


def test_copy_to_another_dataset_reads_the_view(file_system, dataset, publish_objects):
    for key in "ab":
        publish_objects(dict.fromkeys("ab", key.encode()))
        file_system.cp(f"{dataset}/{key}", f"{dataset}-copy/{key}")
    assert list(file_system.cat(f"{dataset}-copy/*").values()) == [b"a", b"a"]


def test_pinned_instance_copies_no_newer_content(dataset, publish_objects):
    publish_objects({"a": b"pinned"})
    file_system = fsspec.filesystem("tidepool", pin="job")
    assert file_system.cat(f"{dataset}/a") == b"pinned"
    publish_objects({"a": b"newer"})
    with pytest.raises(ValueError, match=f"use {dataset}@1/a"):
        file_system.cp(f"{dataset}/a", f"{dataset}/b")
    file_system.cp(f"{dataset}@1/a", f"{dataset}/b")
    assert read_url(f"tidepool://{dataset}/b") == b"pinned"


def test_checkpoint_with_a_listed_path_loads(file_system, dataset, publish_objects, tmp_path):
    publish_objects({"größe": b""})
    torch.save(file_system.find(dataset), tmp_path / "state")
    (path,) = torch.load(tmp_path / "state", weights_only=True)
    assert (type(path), path) == (str, f"{dataset}/größe")


def test_second_load_from_disk_returns_no_stale_rows(dataset, huggingface):
    url = f"tidepool://{dataset}/train"
    huggingface.Dataset.from_dict({"step": [1]}).save_to_disk(url)
    for _ in range(2):
        assert huggingface.load_from_disk(url).to_dict() == {"step": [1]}
    huggingface.Dataset.from_dict({"step": [2]}).save_to_disk(url)
    with pytest.raises(ValueError, match="new local directory"):
        huggingface.load_from_disk(url)


def test_default_rsync_copies_exactly_the_changed_files(dataset, tmp_path):
    (source := tmp_path / "source").mkdir()
    (source / "unchanged").write_bytes(b"old")
    urls = [str(source), f"tidepool://{dataset}/a", f"tidepool://{dataset}/b", f"{tmp_path}/copy"]
    for content, expected_count in ((b"old", 2), (b"new", 1), (b"new", 0), (b"end", 1)):
        (source / "weights").write_bytes(content)
        assert [len(rsync(*pair)) for pair in itertools.pairwise(urls)] == [expected_count] * 3
        assert (tmp_path / "copy/weights").read_bytes() == content


def test_default_rsync_reports_a_failed_copy(dataset, publish_objects, tmp_path):
    url = f"tidepool://{dataset}/model"
    publish_objects({"model/a": b"old"})
    rsync(url, str(tmp_path))
    publish_objects({"model/a": b"concurrent"})
    with pytest.raises(tidepool.ConflictError, match="read it again"):
        rsync(str(tmp_path), url)
    for content in (b"first", b"second"):
        with fsspec.filesystem("tidepool").transaction:
            read_url(f"{url}/a")
            (tmp_path / "a").write_bytes(content)
            rsync(str(tmp_path), url)
    assert read_url(f"{url}/a") == b"second"


def test_default_rsync_copies_a_change_of_equal_size(dataset, publish_objects, tmp_path):
    for content in (b"old", b"new"):
        publish_objects({"model/a": content})
        rsync(f"tidepool://{dataset}/model", f"file://{tmp_path}", on_error="raise")
    assert (tmp_path / "a").read_bytes() == b"new"


@pytest.mark.parametrize("options", [{}, {"same_names": True}, {"compression": "gzip"}])
def test_simple_cache_instance_detects_changes(dataset, publish_objects, tmp_path, options):
    cache = fsspec.filesystem(
        "simplecache", fs=fsspec.filesystem("tidepool"), cache_storage=str(tmp_path), **options
    )
    for content in (b"old", b"new", b"new"):
        publish_objects({"a": gzip.compress(content) if "compression" in options else content})
        cache.invalidate_cache()
        assert cache.cat(f"{dataset}/a") == content
    publish_objects({"b": b""})
    cache.invalidate_cache()
    with pytest.raises(FileNotFoundError):
        cache.open(f"{dataset}/a")


def test_each_simple_cache_request_reads_one_version(dataset, publish_objects):
    caches = {}
    for content in (b"1", b"2", b"3"):
        publish_objects({"a": content, "b": content})
        caches[content] = fsspec.filesystem("simplecache", target_protocol="tidepool")
        assert caches[content].read_bytes(f"{dataset}/a") == content
    for content, cache in caches.items():
        assert cache.cat_file(f"{dataset}/b") == content


def test_simple_cache_skips_an_outdated_read_only_copy(dataset, publish_objects, tmp_path):
    directories = []
    for content in (b"old", b"new"):
        publish_objects({"a": content})
        directories = [*directories, str(tmp_path / content.decode())]
        url = f"simplecache::tidepool://{dataset}/a"
        assert read_url(url, simplecache={"cache_storage": directories}) == content


def test_simple_cache_detects_changes(dataset, publish_objects, tmp_path):
    options = {"simplecache": {"cache_storage": str(tmp_path)}}
    for content in (b"old", b"new"):
        publish_objects({"a": content})
        assert read_url(f"simplecache::tidepool://{dataset}/a", **options) == content


def test_pickled_simple_cache_keeps_its_version(dataset, publish_objects):
    publish_objects({"a": b"old", "b": b"old"})
    open_files = fsspec.open_files(f"simplecache::tidepool://{dataset}/*")
    contents = []
    for open_file in open_files:
        with pickle.loads(pickle.dumps(open_file)) as file:
            contents.append(file.read())
        publish_objects({"a": b"new", "b": b"new"})
    assert contents == [b"old", b"old"]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_numbered_simple_cache_hit_counts_as_a_read(
    client, dataset, publish_objects, tmp_path, is_deleted
):
    for _ in range(2):
        publish_objects({"a": b"old"}).close()
    url, options = f"simplecache::tidepool://{dataset}@1/a", {"cache_storage": str(tmp_path)}
    program = f"import fsspec; fsspec.open({url!r}, simplecache={options}).open()"
    subprocess.run([sys.executable, "-c", program], check=True)
    assert (tmp_path / HashCacheMapper()(f"{dataset}@1/a")).read_bytes() == b"old"
    if is_deleted:
        client.delete_version(f"{dataset}@1")
    content = read_url(url, simplecache=options)
    publish_objects({"a": b"concurrent"})
    with contextlib.suppress(tidepool.ConflictError):
        fsspec.filesystem("tidepool").pipe(f"{dataset}/a", content + b" derived")
    assert read_url(f"tidepool://{dataset}/a") == b"concurrent"


@pytest.mark.parametrize("same_names", [False, True])
def test_simple_cache_instances_keep_separate_copies(
    dataset, publish_objects, tmp_path, same_names
):
    url, local_paths = f"simplecache::tidepool://{dataset}/a", []
    options = {"cache_storage": str(tmp_path), "same_names": same_names}
    for content in (b"old", b"new"):
        publish_objects({"a": content})
        local_paths.append(Path(fsspec.open_local(url, simplecache=options)))
    assert [path.read_bytes() for path in local_paths] == [b"old", b"new"]
    os.utime(local_paths[0], (0, 0))
    assert read_url(url, simplecache=options) == b"new"
    assert [path.exists() for path in local_paths] == [False, True]


def test_same_names_keeps_the_files_of_a_version_together(dataset, publish_objects, tmp_path):
    options = {"cache_storage": str(tmp_path), "same_names": True}
    shape_paths = []
    for content in (b"old", b"new"):
        publish_objects({"map.dbf": content, "map.shp": b"unchanged"})
        url = f"simplecache::tidepool://{dataset}/map.*"
        shape_paths.append(Path(fsspec.open_local(url, simplecache=options)[1]))
        assert (tmp_path / "map.dbf").read_bytes() == content
    assert [path.with_suffix(".dbf").read_bytes() for path in shape_paths] == [b"old", b"new"]
    assert shape_paths[0].samefile(shape_paths[1])


def test_same_names_distinguishes_directories(dataset, publish_objects, tmp_path):
    publish_objects({"a/key": b"a", "b/key": b"b"})
    cache = fsspec.filesystem(
        "simplecache", target_protocol="tidepool", cache_storage=str(tmp_path), same_names=True
    )
    assert list(cache.cat(f"{dataset}/*/key").values()) == [b"a", b"b"]
    for path in (f"{dataset}/a", f"{dataset}@1/a"):
        with pytest.raises(IsADirectoryError):
            cache.open(path)


def test_same_names_with_a_number_stores_only_the_plain_name(
    client, dataset, publish_objects, tmp_path
):
    url = f"simplecache::tidepool://{dataset}"
    options = {"cache_storage": str(tmp_path), "same_names": True, "skip_instance_cache": True}
    publish_objects({"a/key": b"old"}).close()
    assert fsspec.open_local(f"{url}@1/a/key", simplecache=options) == str(tmp_path / "key")
    assert list(tmp_path.iterdir()) == [tmp_path / "key"]
    publish_objects({"a/key": b"new"})
    assert read_url(f"{url}/a/key", simplecache=options) == b"new"
    client.delete_version(f"{dataset}@1")
    gc.collect()
    assert read_url(f"{url}@1/a/key", simplecache=options) == b"old"
    with pytest.raises(FileNotFoundError):
        read_url(f"{url}@3/a/key", simplecache=options)


@pytest.mark.parametrize("layer", ["simplecache", "filecache"])
def test_same_names_refuses_a_second_content(dataset, publish_objects, tmp_path, layer):
    options = {layer: {"cache_storage": str(tmp_path), "same_names": True}}
    for content in (b"old", b"old", b"new"):
        publish_objects({"a": content})
    urls = [f"{layer}::tidepool://{dataset}@{number}/a" for number in (1, 2, 3)]
    assert [read_url(url, **options) for url in urls[:2]] == [b"old"] * 2
    with pytest.raises(tidepool.InvalidArgumentError, match="another cache_storage"):
        read_url(urls[2], **options)
    assert read_url(urls[0], **options) == b"old"


def test_same_names_checks_a_copy_of_unknown_origin(dataset, publish_objects, tmp_path):
    publish_objects({"a": b"new", "b": b"new"})
    (tmp_path / "a").write_bytes(b"new")
    (tmp_path / "b").write_bytes(b"old")
    url = f"simplecache::tidepool://{dataset}@1"
    options = {"cache_storage": [str(tmp_path), str(tmp_path / "last")], "same_names": True}
    assert fsspec.open_local(f"{url}/a", simplecache=options) == str(tmp_path / "a")
    with pytest.raises(tidepool.InvalidArgumentError, match="another cache_storage"):
        read_url(f"{url}/b", simplecache=options)


def test_refused_write_does_not_change_a_named_copy(dataset, publish_objects, tmp_path):
    publish_objects({"a": b"old"})
    url = f"simplecache::tidepool://{dataset}/a"
    options = {"cache_storage": str(tmp_path), "same_names": True}
    local_path = Path(fsspec.open_local(url, simplecache=options))
    with (
        pytest.raises(tidepool.InvalidArgumentError, match="without that prefix"),
        fsspec.open(url, "wb", simplecache=options) as file,
    ):
        file.write(b"refused")
    assert local_path.read_bytes() == read_url(url, simplecache=options) == b"old"


def test_same_names_reads_an_open_draft(client, dataset, tmp_path):
    options = {"cache_storage": str(tmp_path), "same_names": True}
    with client.publish(dataset, draft="job"):
        local_paths = []
        for content in (b"old", b"new"):
            fsspec.filesystem("tidepool").pipe(url := f"tidepool://{dataset}@job/a", content)
            local_paths.append(Path(fsspec.open_local(f"simplecache::{url}", simplecache=options)))
    assert [path.read_bytes() for path in local_paths] == [b"old", b"new"]


def test_first_call_of_a_simple_cache_detects_changes(dataset, publish_objects, tmp_path):
    program = (
        "import sys, fsspec\n"
        "options = {'cache_storage': sys.argv[2]}\n"
        "with fsspec.open_files([sys.argv[1]], simplecache=options) as files:\n"
        "    print(files[0].read().decode(), end='')"
    )
    command = [sys.executable, "-c", program, f"simplecache::tidepool://{dataset}/a", tmp_path]
    for content in (b"old", b"new"):
        publish_objects({"a": content})
        assert subprocess.check_output(command) == content


@pytest.mark.parametrize("layer", ["simplecache", "filecache"])
def test_failed_decompression_leaves_no_copy(dataset, publish_objects, tmp_path, layer):
    publish_objects({"a.gz": gzip.compress(bytes(12 << 20))[:-100]})
    options = {"cache_storage": str(tmp_path), "compression": "gzip"}
    for _ in range(2):
        with pytest.raises(EOFError):
            read_url(f"{layer}::tidepool://{dataset}@1/a.gz", **{layer: options})


def test_file_cache_opens_several_files_of_the_newest_version(dataset, publish_objects, tmp_path):
    url = f"filecache::tidepool://{dataset}"
    options = {"cache_storage": str(tmp_path), "check_files": True}
    publish_objects({"a": b"old", "b": b"old"})
    assert read_url(f"{url}/a", filecache=options) == b"old"
    publish_objects({"a": b"new", "b": b"new"})
    for keys in ("b", "ab"):
        with fsspec.open_files([f"{url}/{key}" for key in keys], filecache=options) as files:
            assert [file.read() for file in files] == [b"new"] * len(keys)


def test_file_cache_stores_the_key_of_the_downloaded_content(
    dataset, publish_objects, tmp_path, monkeypatch
):
    open_file = (file_system_type := fsspec.get_filesystem_class("tidepool"))._open

    def publish_after_open(*arguments, **options):
        file = open_file(*arguments, **options)
        publish_objects({"a": b"new"})
        return file

    publish_objects({"a": b"old"})
    url = f"filecache::tidepool://{dataset}/a"
    options = {"cache_storage": str(tmp_path), "check_files": True}
    with monkeypatch.context() as patch:
        patch.setattr(file_system_type, "_open", publish_after_open)
        with fsspec.open_files([url], filecache=options) as (file,):
            assert file.read() == b"old"
    assert read_url(url, filecache=options) == b"new"


@pytest.mark.parametrize(
    "template",
    [
        "filecache::tidepool://{}/a",
        "dir://a::tidepool://{}",
        "dir://a::simplecache::tidepool://{}",
        "filecache::dir://a::tidepool://{}",
    ],
)
def test_each_request_of_a_layer_has_its_own_version(dataset, publish_objects, template):
    requests = {}
    for content in (b"old", b"new"):
        publish_objects({"a": content})
        layer, path = requests[content] = fsspec.url_to_fs(template.format(dataset))
        assert layer.read_bytes(path) == content
    for content, (layer, path) in requests.items():
        assert pickle.loads(pickle.dumps(layer)).read_bytes(path) == content


@pytest.mark.parametrize("template", ["tidepool://{}/*", "dir://*::tidepool://{}"])
def test_default_file_cache_agrees_with_its_listing(dataset, publish_objects, tmp_path, template):
    url, options = f"filecache::{template.format(dataset)}", {"cache_storage": str(tmp_path)}
    for objects in ({"a": b"12"}, {"a": b"1", "b": b"2"}):
        publish_objects(objects)
        layer, pattern = fsspec.url_to_fs(url, filecache=options)
        assert [layer.cat(path) for path in layer.glob(pattern)] == list(objects.values())


def test_default_file_cache_opens_the_files_of_one_version(dataset, publish_objects):
    publish_objects({"a": b"old", "b": b"old"})
    open_files = fsspec.open_files([f"filecache::tidepool://{dataset}/{key}" for key in "ab"])
    for index in range(2):
        with open_files[index : index + 1] as (file,):
            assert file.read() == b"old"
        publish_objects({"a": b"new", "b": b"new"})


def create_archive(content):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("member", content)
    return buffer.getvalue()


@pytest.mark.parametrize(
    "template",
    [
        "zip://member::simplecache::tidepool://{}/a.zip",
        "simplecache::zip://member::tidepool://{}@{}/a.zip",
        "simplecache::dir://member::tidepool://{}@{}",
        "filecache::zip://member::tidepool://{}/a.zip",
        "filecache::zip://member::filecache::tidepool://{}/a.zip",
        "filecache::zip://member::simplecache::tidepool://{}/a.zip",
    ],
)
def test_cache_detects_a_changed_archive(dataset, publish_objects, tmp_path, template):
    options = {"cache_storage": str(tmp_path), "check_files": True}
    layer = "filecache" if "filecache" in template else "simplecache"
    for number, content in enumerate([b"old", b"new"], start=1):
        publish_objects({"a.zip": create_archive(content), "member": content})
        assert read_url(template.format(dataset, number), **{layer: options}) == content


@pytest.mark.parametrize(("suffix", "same_names"), [("", False), ("@1", True)])
@pytest.mark.parametrize(
    "template", ["zip://member::tidepool://{}/a.zip", "dir://member::tidepool://{}"]
)
def test_simple_cache_above_another_layer_is_refused(
    dataset, publish_objects, tmp_path, template, suffix, same_names
):
    publish_objects({"a.zip": create_archive(b"old"), "member": b"old"})
    url, options = template.format(dataset + suffix), {"cache_storage": str(tmp_path)}
    assert read_url(url) == b"old"
    with pytest.raises(tidepool.InvalidArgumentError, match="directly before"):
        read_url(f"simplecache::{url}", simplecache=options | {"same_names": same_names})
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("inner_layer", ["simplecache", "filecache"])
@pytest.mark.parametrize(
    "template",
    ["zip://member::{}/a.zip", "dir://member::{}", "{}/member"],
)
def test_simple_cache_above_a_cache_hit_is_refused(dataset, publish_objects, inner_layer, template):
    publish_objects({"a.zip": create_archive(b"old"), "member": b"old"})
    for root in (f"{inner_layer}::tidepool://{dataset}{suffix}" for suffix in ("", "@1")):
        for key in ("a.zip", "member"):
            read_url(f"{root}/{key}")
    root = f"{inner_layer}::tidepool://{dataset}"
    with pytest.raises(tidepool.InvalidArgumentError, match="directly before"):
        read_url(f"simplecache::{template.format(root)}")
    assert read_url(f"simplecache::{template.format(root + '@1')}") == b"old"


@pytest.mark.parametrize("same_names", [False, True])
@pytest.mark.parametrize("is_archive", [False, True])
def test_file_cache_never_rewrites_an_open_copy(
    dataset, publish_objects, tmp_path, is_archive, same_names
):
    url = f"filecache::{'zip://member::' if is_archive else ''}tidepool://{dataset}/a"
    encode = create_archive if is_archive else gzip.compress
    options = {"cache_storage": str(tmp_path), "same_names": same_names}
    options["compression"] = None if is_archive else "gzip"
    publish_objects({"a": encode(b"old")})
    with fsspec.open(url, filecache=options) as file:
        publish_objects({"a": encode(b"new")})
        assert read_url(url, filecache=options) == b"new"
        assert file.read() == b"old"


@pytest.mark.parametrize("compression", ["gz", "bz2"])
def test_file_cache_reuses_the_member_of_a_compressed_tar(
    dataset, publish_objects, tmp_path, compression
):
    buffer = io.BytesIO()
    with tarfile.open(fileobj=buffer, mode=f"w:{compression}") as archive:
        archive.addfile(tarfile.TarInfo("member"))
    publish_objects({"a": buffer.getvalue()})
    url = f"filecache::tar://member::tidepool://{dataset}@1/a"
    options = {"filecache": {"cache_storage": str(tmp_path)}}
    options["tar"] = {"compression": compression.replace("gz", "gzip")}
    with fsspec.open(url, **options) as file:
        Path(file.name).write_bytes(b"marker")
        assert read_url(url, **options) == b"marker"


@pytest.mark.parametrize("same_names", [False, True])
def test_file_cache_verifies_the_content_of_a_copy(dataset, publish_objects, tmp_path, same_names):
    def create_cache():
        options = {"cache_storage": str(tmp_path), "same_names": same_names}
        return fsspec.filesystem(
            "filecache", target_protocol="tidepool", skip_instance_cache=True, **options
        )

    path = f"{dataset}/a"
    publish_objects({"a": b"old"})
    assert (first_cache := create_cache()).cat(path) == b"old"
    publish_objects({"a": b"new"})
    with pytest.raises(FileNotFoundError):
        (second_cache := create_cache()).cat([path, f"{dataset}/missing"])
    assert second_cache.cat(path) == b"new"
    assert first_cache.cat(path) == b"old"


def test_file_cache_miss_keeps_the_version(dataset, publish_objects):
    publish_objects({"a": b"12", "b": b"34"})
    cache, directory = fsspec.url_to_fs(f"filecache::tidepool://{dataset}")
    paths = cache.ls(directory, detail=False)
    publish_objects({"a": b"1", "b": b"2", "c": b"34"})
    assert [cache.cat_file(path) for path in paths] == [b"12", b"34"]


@pytest.mark.parametrize("version", ["", "@1"])
def test_file_cache_removes_copies_on_request(dataset, publish_objects, tmp_path, version):
    publish_objects({"a": b"1", "b": b"2"})
    url, options = f"filecache::tidepool://{dataset}{version}", {"cache_storage": str(tmp_path)}
    cache, root = fsspec.url_to_fs(url, filecache=options)
    paths = [Path(fsspec.open_local(f"{url}/{key}", filecache=options)) for key in "ab"]
    cache.load_cache()
    cache.pop_from_cache(f"{root}/a")
    assert [path.exists() for path in paths] == [False, True]
    cache.clear_expired_cache(expiry_time=-1)
    assert not paths[1].exists()


@pytest.mark.parametrize("layer", ["simplecache", "filecache"])
def test_cache_above_an_archive_instance_detects_changes(dataset, publish_objects, tmp_path, layer):
    for content in (b"old", b"new"):
        publish_objects({"a.zip": create_archive(content)})
        archive = fsspec.filesystem("zip", fo=f"tidepool://{dataset}/a.zip")
        cache = fsspec.filesystem(layer, fs=archive, cache_storage=str(tmp_path))
        assert cache.cat("member") == content


@pytest.mark.parametrize("outer_layer", ["", "simplecache::"])
@pytest.mark.parametrize(("compression", "mode"), [("gzip", "gz"), ("bz2", "bz2"), ("xz", "xz")])
def test_cache_above_a_compressed_tar_detects_changes(
    dataset, publish_objects, tmp_path, outer_layer, compression, mode
):
    for content in (b"old", b"new"):
        (tmp_path / "member").write_bytes(content)
        with tarfile.open(tmp_path / "archive", f"w:{mode}") as tar:
            tar.add(tmp_path / "member", "member")
        publish_objects({"a": (tmp_path / "archive").read_bytes()})
        with fsspec.open(f"{outer_layer}tidepool://{dataset}/a") as file:
            archive = fsspec.filesystem("tar", fo=file, compression=compression)
            options = {"fs": archive, "cache_storage": str(tmp_path / "cache")}
            assert fsspec.filesystem("simplecache", **options).cat("member") == content


def test_cache_identifies_an_archive_below_any_decompressor(
    dataset, publish_objects, tmp_path, monkeypatch
):
    monkeypatch.setitem(compr, "in-memory", lambda file: io.BytesIO(gzip.decompress(file.read())))
    for content in (b"old", b"new"):
        (tmp_path / "member").write_bytes(content)
        with tarfile.open(tmp_path / "archive", "w:gz") as tar:
            tar.add(tmp_path / "member", "member")
        with publish_objects({"a": (tmp_path / "archive").read_bytes()}).open("a") as file:
            archive = fsspec.filesystem("tar", fo=file, compression="in-memory")
            for layer in ("simplecache", "filecache"):
                options = {"fs": archive, "cache_storage": str(tmp_path / layer)}
                assert fsspec.filesystem(layer, **options).cat("member") == content


@pytest.mark.parametrize("layer", ["simplecache", "filecache"])
def test_cache_above_a_buffered_archive_detects_changes(dataset, publish_objects, tmp_path, layer):
    for content in (b"old", b"new"):
        with zipfile.ZipFile(buffer := io.BytesIO(), "w") as writer:
            writer.writestr("member", content)
        publish_objects({"a.zip": buffer.getvalue()})
        with fsspec.open(f"tidepool://{dataset}/a.zip") as file:
            source = io.BufferedReader(file, 1 << 20)
            archive = fsspec.filesystem("zip", fo=source, skip_instance_cache=True)
            options = {"cache_storage": str(tmp_path), "skip_instance_cache": True}
            assert fsspec.filesystem(layer, fs=archive, **options).cat_file("member") == content


@pytest.mark.parametrize("suffix", ["gz", "bz2", "xz"])
def test_tar_url_infers_compression_from_the_key(dataset, publish_objects, tmp_path, suffix):
    (tmp_path / "member").write_bytes(b"content")
    with tarfile.open(tmp_path / "archive", f"w:{suffix}") as tar:
        tar.add(tmp_path / "member", "member")
    publish_objects({f"a.tar.{suffix}": (tmp_path / "archive").read_bytes()})
    with fsspec.open(f"tar://member::tidepool://{dataset}/a.tar.{suffix}") as file:
        assert file.read() == b"content"


def test_named_simple_cache_above_an_archive_instance_is_refused(
    dataset, publish_objects, tmp_path
):
    publish_objects({"a.zip": create_archive(b"old")})
    archive = fsspec.filesystem("zip", fo=f"tidepool://{dataset}/a.zip")
    options = {"fs": archive, "cache_storage": str(tmp_path), "same_names": True}
    with pytest.raises(tidepool.InvalidArgumentError, match="or use filecache"):
        fsspec.filesystem("simplecache", **options).cat_file("member")
    assert fsspec.filesystem("filecache", **options).cat_file("member") == b"old"


def test_named_file_cache_replaces_an_entry_that_fsspec_stored(dataset, publish_objects, tmp_path):
    publish_objects({"a": b"new"})
    (tmp_path / "a").write_bytes(b"old")
    options = {"cache_storage": str(tmp_path / "cache"), "same_names": True}
    assert read_url(f"filecache::dir://a::file://{tmp_path}", filecache=options) == b"old"
    assert read_url(f"filecache::dir://a::tidepool://{dataset}@1", filecache=options) == b"new"


def test_file_cache_detects_a_changed_local_copy_of_an_archive(dataset, publish_objects, tmp_path):
    publish_objects({"a.zip": create_archive(b"original")})
    local_path = tmp_path / "a.zip"
    shutil.copy2(fsspec.open_local(f"filecache::tidepool://{dataset}@1/a.zip"), local_path)
    options = {"cache_storage": str(tmp_path), "check_files": True, "skip_instance_cache": True}
    for content in (b"first", b"second"):
        local_path.write_bytes(create_archive(content))
        assert (
            read_url(f"filecache::zip://member::file://{local_path}", filecache=options) == content
        )


@pytest.mark.parametrize("is_file_object", [False, True])
def test_named_file_cache_keeps_the_member_of_another_archive(
    dataset, publish_objects, tmp_path, is_file_object
):
    def read_member(key):
        url = f"tidepool://{dataset}/{key}"
        archive = fsspec.filesystem("zip", fo=fsspec.open(url).open() if is_file_object else url)
        options = {"fs": archive, "cache_storage": str(tmp_path), "same_names": True}
        return fsspec.filesystem("filecache", **options).cat_file("member")

    if not is_file_object:  # Only a path shows that a later version is the same archive.
        publish_objects({"a": create_archive(b"old")})
        assert read_member("a") == b"old"
    contents = {"a": b"new", "equal": b"new", "other": b"other"}
    publish_objects({key: create_archive(content) for key, content in contents.items()})
    assert [read_member(key) for key in ("a", "equal", "a")] == [b"new"] * 3
    with pytest.raises(tidepool.InvalidArgumentError, match="another cache_storage"):
        read_member("other")
    assert (tmp_path / "member").read_bytes() == b"new"
    assert sorted(path.name for path in tmp_path.iterdir()) == ["cache", "member"]


@pytest.mark.parametrize("second_path", ["@1/b", "@2/a"])
def test_local_path_of_a_member_is_not_replaced(dataset, publish_objects, tmp_path, second_path):
    publish_objects({name: create_archive(name) for name in "ab"})
    publish_objects({"a": create_archive("new")})
    url = f"filecache::zip://member::tidepool://{dataset}"
    options = {"cache_storage": str(tmp_path), "same_names": True}
    local_path = Path(fsspec.open_local(f"{url}@1/a", filecache=options))
    with pytest.raises(tidepool.InvalidArgumentError, match="another cache_storage"):
        fsspec.open_local(url + second_path, filecache=options)
    assert local_path.read_bytes() == b"a"


@pytest.mark.parametrize(
    "template", ["zip://member::tidepool://{}@1/a.zip", "dir://member::tidepool://{}@1"]
)
def test_failed_download_through_a_layer_leaves_no_copy(
    dataset, publish_objects, tmp_path, template
):
    content = gzip.compress(bytes(12 << 20))[:-100]
    publish_objects({"a.zip": create_archive(content), "member": content})
    options = {"cache_storage": str(tmp_path), "compression": "gzip"}
    for _ in range(2):
        with pytest.raises(EOFError):
            read_url(f"simplecache::{template.format(dataset)}", simplecache=options)


def test_unreadable_member_leaves_no_copy(dataset, publish_objects, tmp_path):
    publish_objects({"a.zip": create_archive(b"content").replace(b"content", b"corrupt")})
    archive = fsspec.filesystem("zip", fo=f"tidepool://{dataset}/a.zip")
    cache = fsspec.filesystem("simplecache", fs=archive, cache_storage=str(tmp_path))
    for _ in range(2):
        with pytest.raises(zipfile.BadZipFile):
            cache.cat_file("member")


@pytest.mark.parametrize(
    "template",
    [
        "simplecache::tidepool://{}/member",
        "filecache::tidepool://{}/member",
        "filecache::dir://member::tidepool://{}",
        "filecache::zip://member::simplecache::tidepool://{}/a.zip",
    ],
)
def test_local_path_outlives_its_cache_request(dataset, publish_objects, template):
    publish_objects({"a.zip": create_archive(b"old"), "member": b"old"})
    local_path = Path(fsspec.open_local(template.format(dataset)))
    gc.collect()
    assert local_path.read_bytes() == b"old"
    assert fsspec.open_local(template.format(dataset)) == str(local_path)


@pytest.mark.parametrize("skip_instance_cache", [True, False])
@pytest.mark.parametrize("protocol", ["simplecache", "filecache", "dir"])
def test_dropped_layer_releases_its_pin(
    client, dataset, publish_objects, protocol, skip_instance_cache
):
    publish_objects({"a": b"old"}).close()
    if protocol == "dir":
        options, path = {"path": dataset, "fs": fsspec.filesystem("tidepool")}, "a"
    else:
        options, path = {"target_protocol": "tidepool"}, f"{dataset}/a"
    fsspec.get_filesystem_class(protocol).clear_instance_cache()
    layer = fsspec.filesystem(protocol, **options, skip_instance_cache=skip_instance_cache)
    layer.cat_file(path)
    target_reference = weakref.ref(layer.fs)
    del layer, options
    if not skip_instance_cache:  # fsspec keeps every layer until then, above any file system.
        fsspec.get_filesystem_class(protocol).clear_instance_cache()
    gc.collect()
    assert target_reference() is None
    wait_until(lambda: not client.list_pins(dataset))


@pytest.mark.parametrize("prefix", ["", "filecache::"])
def test_block_cache_is_refused(dataset, publish_objects, prefix):
    publish_objects({"a": b"old"})
    with pytest.raises(tidepool.InvalidArgumentError, match="remove that layer"):
        read_url(f"{prefix}blockcache::tidepool://{dataset}/a")


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_cache_above_equal_directory_layers_reuses_its_storage(dataset, publish_objects, protocol):
    publish_objects({"a": b"content"})
    target, storage_paths = fsspec.filesystem("tidepool"), set()
    for _ in range(2):
        layer = fsspec.filesystem("dir", path=f"{dataset}@1", fs=target)
        cache = fsspec.filesystem(protocol, fs=layer)
        assert cache.cat_file("a") == b"content"
        storage_paths.update(cache.storage)
        del layer, cache
        gc.collect()
    assert len(storage_paths) == 1


@pytest.fixture
def look_up_instances_with_get(monkeypatch):
    """Read the instance cache with `dict.get`, as fsspec 2026.7 and later do."""
    create_instance, tokens = _Cached.__call__, {}

    def get_instance(cls, *arguments, **options):
        key = cls, repr(arguments), repr({**options, "fo": None})
        if (instance := cls._cache.get(tokens.get(key))) is None:
            instance = create_instance(cls, *arguments, **options)
            tokens[key] = instance._fs_token_
        return instance

    monkeypatch.setattr(_Cached, "__call__", get_instance)


@pytest.mark.usefixtures("look_up_instances_with_get")
@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_second_request_of_a_cache_resolves_latest(dataset, publish_objects, tmp_path, protocol):
    options = {protocol: {"cache_storage": str(tmp_path)}}
    for content in (b"old", b"new"):
        publish_objects({"a": content})
        with fsspec.open(f"{protocol}::tidepool://{dataset}/a", **options) as file:
            assert file.read() == content


def test_open_member_outlives_its_directory_layer(dataset, publish_objects):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as writer:
        writer.writestr("images/a", b"content")
    publish_objects({"a.zip": buffer.getvalue()})
    archive = fsspec.filesystem("zip", fo=f"tidepool://{dataset}/a.zip")
    with fsspec.filesystem("dir", path="images", fs=archive).open("a") as file:
        del archive
        gc.collect()
        assert file.read() == b"content"


def test_requests_of_a_file_cache_share_the_reload_time(
    dataset, publish_objects, tmp_path, monkeypatch
):
    publish_objects({"a": b"content"})
    options = {"fs": fsspec.filesystem("tidepool"), "cache_storage": str(tmp_path)}
    fsspec.filesystem("filecache", **options).cat_file(f"{dataset}@1/a")
    loads, load_entries, later_time = [], CacheMetadata.load, time.time() + 60
    monkeypatch.setattr(CacheMetadata, "load", lambda self: loads.append(load_entries(self)))
    monkeypatch.setattr(time, "time", lambda: later_time)
    for _ in range(5):
        assert fsspec.filesystem("filecache", **options).cat_file(f"{dataset}@1/a") == b"content"
    assert len(loads) == 1


@pytest.mark.parametrize("protocol", ["simplecache", "filecache", "dir"])
@pytest.mark.parametrize("archive_protocol", ["tar", "zip"])
def test_second_request_of_a_layer_lists_an_archive_file_object(
    dataset, publish_objects, tmp_path, protocol, archive_protocol
):
    (tmp_path / "member").write_bytes(b"content")
    with (
        tarfile.open(tmp_path / "tar", "w") as tar,
        zipfile.ZipFile(tmp_path / "zip", "w") as archive,
    ):
        tar.add(tmp_path / "member", "images/a")
        archive.write(tmp_path / "member", "images/a")
    publish_objects({"a": (tmp_path / archive_protocol).read_bytes()})
    file = fsspec.filesystem("tidepool").open(f"{dataset}/a")
    options = {"target_protocol": archive_protocol, "target_options": {"fo": file}}
    options |= {"path": "images"} if protocol == "dir" else {}
    for _ in range(2):
        assert len(fsspec.filesystem(protocol, **options).find("")) == 1
        gc.collect()


def test_named_file_cache_sees_the_entries_of_another_layer(dataset, publish_objects, tmp_path):
    archives = {}
    for split in ("train", "test"):
        with zipfile.ZipFile(buffer := io.BytesIO(), "w") as writer:
            writer.writestr("labels", split)
        archives[split] = buffer.getvalue()
    publish_objects(archives)
    options = {"cache_storage": str(tmp_path), "same_names": True, "cache_check": 3600}
    train_cache, test_cache = (
        fsspec.url_to_fs(f"filecache::zip://::tidepool://{dataset}@1/{split}", filecache=options)[0]
        for split in archives
    )
    assert train_cache.cat_file("labels") == b"train"
    with pytest.raises(tidepool.InvalidArgumentError, match="another cache_storage"):
        test_cache.cat_file("labels")
    assert (tmp_path / "labels").read_bytes() == b"train"


def test_simple_cache_above_an_archive_directory_detects_changes(
    dataset, publish_objects, tmp_path
):
    for number, content in enumerate((b"old", b"new"), 1):
        with zipfile.ZipFile(buffer := io.BytesIO(), "w") as writer:
            writer.writestr("train/labels", content)
        publish_objects({"a.zip": buffer.getvalue()})
        archive = fsspec.filesystem("zip", fo=f"tidepool://{dataset}@{number}/a.zip")
        layer = fsspec.filesystem("dir", path="train", fs=archive)
        cache = fsspec.filesystem("simplecache", fs=layer, cache_storage=str(tmp_path))
        assert cache.cat_file("labels") == content


@pytest.mark.parametrize("paused_method", ["open", "save_cache"])
def test_named_file_cache_refuses_the_name_of_a_concurrent_read(
    dataset, publish_objects, tmp_path, monkeypatch, paused_method
):
    publish_objects({"train/labels": b"train", "test/labels": b"test"})
    options = {"cache_storage": str(tmp_path), "same_names": True, "skip_instance_cache": True}
    caches = {
        split: fsspec.filesystem("filecache", target_protocol="tidepool", **options)
        for split in ("train", "test")
    }
    contents = []

    def read_labels(split):
        with contextlib.suppress(tidepool.InvalidArgumentError):
            contents.append(caches[split].cat_file(f"{dataset}@1/{split}/labels"))

    owner = caches["train"].fs if paused_method == "open" else type(caches["train"])
    method = getattr(owner, paused_method)

    def call_after_other_read(*arguments, **keywords):
        monkeypatch.setattr(owner, paused_method, method)
        read_labels("test")
        return method(*arguments, **keywords)

    monkeypatch.setattr(owner, paused_method, call_after_other_read)
    read_labels("train")
    assert contents == [b"test" if paused_method == "open" else b"train"]
    assert [(tmp_path / "labels").read_bytes()] == contents


def test_simple_cache_separates_the_directories_of_an_archive(dataset, publish_objects, tmp_path):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as writer:
        for split in ("train", "test"):
            writer.writestr(f"{split}/labels", split)
    publish_objects({"a.zip": buffer.getvalue()})
    archive = fsspec.filesystem("zip", fo=f"tidepool://{dataset}/a.zip")
    for split in ("train", "test"):
        layer = fsspec.filesystem("dir", path=split, fs=archive)
        cache = fsspec.filesystem("simplecache", fs=layer, cache_storage=str(tmp_path))
        assert cache.cat_file("labels") == split.encode()


@pytest.fixture
def forward_cache_protocol(monkeypatch):
    """Return the target's `protocol` for a cache, as fsspec 2025.2 does."""
    layer_type = fsspec.get_filesystem_class("filecache")
    get_attribute = layer_type.__getattribute__

    def forward_attribute(cache, name):
        return "tidepool" if name == "protocol" else get_attribute(cache, name)

    monkeypatch.setattr(layer_type, "__getattribute__", forward_attribute)


@pytest.mark.usefixtures("forward_cache_protocol")
def test_file_cache_with_its_target_protocol_detects_changes(dataset, publish_objects, tmp_path):
    options = {"cache_storage": str(tmp_path)}
    for content in (b"old", b"new"):
        publish_objects({"a": content})
        assert read_url(f"filecache::tidepool://{dataset}/a", filecache=options) == content


@pytest.mark.parametrize("is_list", [False, True])
def test_refused_put_during_a_cache_read_keeps_its_source(
    dataset, publish_objects, tmp_path, is_list
):
    publish_objects({"a": b"old"})
    (source_path := tmp_path / "checkpoint").write_bytes(b"content")
    paths = [[item] if is_list else item for item in (str(source_path), f"{dataset}/checkpoint")]

    class UploadingMapper(HashCacheMapper):
        def __call__(self, path):  # It runs below the layer's frames, as a signal handler can.
            with pytest.raises(tidepool.InvalidArgumentError, match="cannot write through"):
                fsspec.filesystem("tidepool").put(*paths)
            return super().__call__(path)

    options = {"cache_storage": str(tmp_path / "cache"), "cache_mapper": UploadingMapper()}
    assert read_url(f"simplecache::tidepool://{dataset}/a", simplecache=options) == b"old"
    assert source_path.read_bytes() == b"content"


def test_refresh_of_named_copies_does_not_load_metadata_for_each_file(
    dataset, publish_objects, tmp_path
):
    keys = [f"file{index}" for index in range(50)]
    for content in (b"old", b"new"):
        publish_objects(dict.fromkeys(keys, content))
        cache = fsspec.filesystem(
            "filecache", target_protocol="tidepool", cache_storage=str(tmp_path), same_names=True
        )
        with mock.patch.object(
            CacheMetadata, "_load", autospec=True, side_effect=CacheMetadata._load
        ) as load_metadata:
            assert set(cache.cat([f"{dataset}/{key}" for key in keys]).values()) == {content}
        assert load_metadata.call_count < 10

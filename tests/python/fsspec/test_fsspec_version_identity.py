"""One URL reads one version of one cluster, and a deleted version has no absent files."""

import gc
import io
import subprocess
import sys
import zipfile

import fsspec
import pytest

from tidepool import InvalidArgumentError, connect
from tidepool.fsspec import TidepoolFileSystem

READ_PROGRAM = """
import sys, fsspec, tidepool
directory, *urls = sys.argv[1:]
for index, url in enumerate(urls):
    layer = url.partition("::")[0]
    options = {"cache_storage": f"{directory}/{index}"}
    try:
        with fsspec.open(url, **{layer: options}) as file:
            print(file.read().decode())
    except (FileNotFoundError, tidepool.InvalidArgumentError) as error:
        print("absent" if isinstance(error, FileNotFoundError) else "refused")
"""
LAYERS = ("simplecache", "filecache")


def read_in_new_process(directory, urls):
    command = [sys.executable, "-c", READ_PROGRAM, directory, *urls]
    return subprocess.check_output(command, text=True).split()


def publish_name(dataset, name):
    with zipfile.ZipFile(buffer := io.BytesIO(), "w") as archive:
        archive.writestr("member", name)
    with connect().publish(dataset) as draft:
        draft.write_many({"a": name.encode(), "b": name.encode(), "a.zip": buffer.getvalue()})


def test_cache_separates_clusters(start_cluster, dataset, tmp_path, monkeypatch):
    root = f"tidepool://{dataset}@1"
    chains = (f"{root}/a", f"dir://a::{root}", f"zip://member::{root}/a.zip")
    urls = [f"{layer}::{chain}" for chain in chains for layer in LAYERS]
    publish_name(dataset, "staging")
    assert read_in_new_process(tmp_path, urls) == ["staging"] * len(urls)
    assert read_in_new_process(tmp_path / "deleted", urls[:2]) == ["staging"] * 2
    with monkeypatch.context() as patch:
        patch.setenv("TIDEPOOL_CONFIG", str(start_cluster(host_count=1).client_config))
        assert read_in_new_process(tmp_path, urls) == ["absent"] * len(urls)
        for _ in range(2):
            publish_name(dataset, "production")
        assert read_in_new_process(tmp_path, urls) == ["production"] * len(urls)
        connect().delete_version(f"{dataset}@1")
        assert read_in_new_process(tmp_path / "deleted", urls[:2]) == ["refused"] * 2
    assert read_in_new_process(tmp_path, urls) == ["staging"] * len(urls)


def test_cache_of_a_deleted_version_reports_no_absence(client, dataset, tmp_path):
    def read_key(key):
        urls = [f"{layer}::tidepool://{dataset}@1/{key}" for layer in LAYERS]
        return read_in_new_process(tmp_path, urls)

    for name in ("old", "new"):
        publish_name(dataset, name)
    assert read_key("a") + read_key("c") == ["old"] * 2 + ["absent"] * 2
    client.delete_version(f"{dataset}@1")
    assert read_key("a") + read_key("b") == ["old"] * 2 + ["refused"] * 2


@pytest.mark.parametrize("version", ["1", "raw"])
def test_deleted_version_has_no_absent_files(file_system, client, dataset, version):
    with client.publish(dataset, draft="raw") as draft:
        draft.write("a", b"1")
    publish_name(dataset, "new")
    assert file_system.cat(f"{dataset}@{version}/a") == b"1"
    file_system.invalidate_cache()
    gc.collect()
    client.delete_version(f"{dataset}@1")
    for method in (file_system.cat_file, file_system.exists, file_system.find):
        with pytest.raises(InvalidArgumentError, match="no longer exists"):
            method(f"{dataset}@{version}/a")
    with pytest.raises(InvalidArgumentError, match="no longer exists"):
        file_system.glob(f"{dataset}@{version}/*")
    for path in (f"{dataset}@{version}", f"{dataset}@3/a", f"{dataset}@unknown/a"):
        assert not file_system.exists(path)


@pytest.mark.parametrize("is_own_write", [False, True])
def test_load_from_disk_reads_one_version(
    client, dataset, huggingface, tmp_path, monkeypatch, is_own_write
):
    for step in (1, 2):
        split = huggingface.Dataset.from_dict({"step": [step]})
        huggingface.DatasetDict(train=split, test=split).save_to_disk(tmp_path / str(step))

    def publish_step(step):
        with client.publish(dataset) as draft:
            draft.write_directory(tmp_path / str(step))

    def download_after_publish(*arguments, **options):
        monkeypatch.setattr(TidepoolFileSystem, "get_file", get_file)
        publish_step(2)
        client.delete_version(f"{dataset}@1")
        if is_own_write:
            fsspec.filesystem("tidepool").pipe(f"{dataset}/log", b"")
        get_file(*arguments, **options)

    publish_step(1)
    get_file = TidepoolFileSystem.get_file
    monkeypatch.setattr(TidepoolFileSystem, "get_file", download_after_publish)
    for step in (1, 2):
        splits = huggingface.load_from_disk(f"tidepool://{dataset}")
        assert [split["step"][0] for split in splits.values()] == [step, step]


def test_dask_divides_and_reads_one_version(dataset, publish_objects, monkeypatch):
    dask_bytes = pytest.importorskip("dask.bytes")

    def identify_after_publish(*arguments):
        publish_objects({"a": b"2\n" * 8})
        return get_identity(*arguments)

    publish_objects({"a": b"1\n" * 4})
    get_identity = TidepoolFileSystem.ukey
    monkeypatch.setattr(TidepoolFileSystem, "ukey", identify_after_publish)
    _, (blocks,) = dask_bytes.read_bytes(f"tidepool://{dataset}/a", delimiter=b"\n", blocksize=4)
    assert b"".join(block.compute() for block in blocks) == b"1\n" * 4

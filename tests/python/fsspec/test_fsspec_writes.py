"""What a write through fsspec commits."""

import gc
import gzip
import random
import sys
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas as pd
import pytest
import zarr
from fsspec.generic import rsync

import tidepool

LARGE_CONTENT = random.Random(0).randbytes(5 << 20)


@pytest.fixture
def read_objects(client, dataset):
    def read_version(version="latest"):
        with client.open(f"{dataset}@{version}") as opened:
            return {key: opened.read(key) for key in opened.list_keys()}

    return read_version


def get_blobs(cluster, path):
    return [(item["blob"], item["blob_offset"]) for item in cluster.run_json("plan", path)]


def test_closed_file_is_a_version_on_top_of_the_latest(dataset, publish_objects, read_objects):
    with fsspec.open(f"tidepool://{dataset}/a b/größe.txt", "wt", encoding="utf-8") as file:
        file.write("größe")
        publish_objects({"other": b"1"})
    assert read_objects(2) == {"a b/größe.txt": "größe".encode(), "other": b"1"}


@pytest.mark.parametrize("compression", [None, "gzip", "bz2"])
@pytest.mark.parametrize(("mode", "data"), [("wb", b"truncated"), ("wt", "truncated")])
@pytest.mark.parametrize("is_by_url", [False, True])
def test_exception_discards_the_file(
    file_system, dataset, read_objects, is_by_url, mode, data, compression
):
    file_system.pipe(f"{dataset}/a", b"old")
    open_file = fsspec.open if is_by_url else file_system.open
    with (
        pytest.raises(KeyboardInterrupt),
        open_file(f"tidepool://{dataset}/a", mode, compression=compression) as file,
    ):
        file.write(data)
        raise KeyboardInterrupt
    del file
    assert read_objects() == {"a": b"old"}


@pytest.mark.filterwarnings("ignore:.*never closed")
def test_exception_discards_every_file_of_open_files(file_system, dataset, read_objects):
    file_system.pipe(f"{dataset}/a", b"old")
    urls = [f"tidepool://{dataset}/{key}" for key in "bac"]
    with pytest.raises(KeyError), fsspec.open_files(urls, "wt") as files:
        for file in files:
            file.write("truncated")
        raise KeyError
    del files, file
    gc.collect()
    assert read_objects() == {"a": b"old"}


def test_exception_handler_commits_only_its_own_file(file_system, dataset, read_objects):
    earlier_file = file_system.open(f"{dataset}/earlier", "wb")
    try:
        raise KeyError
    except KeyError:
        file_system.pipe(f"{dataset}/report", b"1")
        with pytest.raises(KeyError, match="discarded"):
            earlier_file.close()
    assert read_objects() == {"report": b"1"}


@pytest.mark.parametrize("key", ["", "a//b", "../a", "./a"])
def test_key_that_listings_omit_is_refused(file_system, dataset, key):
    with pytest.raises(ValueError, match="component"):
        file_system.pipe(f"{dataset}/{key}", b"1")
    assert not file_system.exists(dataset)


@pytest.mark.parametrize(("mode", "data"), [("wb", b"1"), ("wt", "1")])
def test_unclosed_file_is_discarded_with_a_warning(file_system, dataset, mode, data):
    with pytest.warns(UserWarning, match="never closed"):
        file_system.open(f"{dataset}/a", mode).write(data)
    assert not file_system.exists(dataset)
    with pytest.raises(tidepool.ConflictError, match="close the files"), file_system.transaction:
        file_system.pipe(f"{dataset}/a", b"1")
        file_system.open(f"{dataset}/b", "wb").write(b"1")
    assert not file_system.exists(dataset)


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_close_raises_if_the_commit_fails(file_system, dataset, compression):
    path = f"{dataset}/lock"
    first, second = (file_system.open(path, "xb", compression=compression) for _ in range(2))
    first.write(b"first")
    second.write(b"second")
    first.close()
    with pytest.raises(FileExistsError):
        second.close()
    content = file_system.cat(path)
    assert (gzip.decompress(content) if compression else content) == b"first"


def test_file_cannot_have_the_name_of_a_directory(file_system, dataset, read_objects):
    with pytest.raises(IsADirectoryError):
        file_system.touch(f"{dataset}/logs/")
    file_system.pipe(f"{dataset}/logs/a", b"1")
    for key in ("logs", "logs/a/b"):
        with pytest.raises(tidepool.ConflictError, match="logs"):
            file_system.pipe(f"{dataset}/{key}", b"2")
    assert read_objects() == {"logs/a": b"1"}


def test_created_directory_exists_until_its_removal(file_system, dataset):
    fsspec.filesystem("tidepool").makedirs(f"{dataset}/a/b")
    assert file_system.isdir(f"{dataset}/a/b")
    assert file_system.ls(f"{dataset}/a/b") == []
    file_system.rm(f"{dataset}/a", recursive=True)
    assert not file_system.exists(f"{dataset}/a/b")


def test_rsync(file_system, dataset, read_objects, tmp_path):
    file_system.pipe({f"{dataset}/train/a": b"a", f"{dataset}/train/nested/b": b"b"})
    url = f"tidepool://{dataset}@latest/train"
    rsync(url, f"file://{tmp_path}/copy", on_error="raise")
    (tmp_path / "copy/a").rename(tmp_path / "copy/c")
    rsync(f"file://{tmp_path}/copy", url, delete_missing=True, on_error="raise")
    assert read_objects() == {"train/c": b"a", "train/nested/b": b"b"}


def test_append_extends_the_newest_content(file_system, dataset, read_objects):
    for line in ("a\n", "b\n"):
        with file_system.open(f"{dataset}/log", "a") as file:
            file.write(line)
    assert read_objects() == {"log": b"a\nb\n"}


def test_process_reads_its_own_writes(file_system, dataset):
    file_system.pipe(f"{dataset}/a", b"old")
    assert file_system.cat(f"{dataset}/a") == b"old"
    fsspec.filesystem("tidepool").pipe(f"{dataset}/a", b"new")
    assert file_system.cat(f"{dataset}/a") == b"new"


@pytest.mark.parametrize("version", ["1", "step-1", "unknown"])
def test_published_version_refuses_writes(file_system, client, dataset, version):
    with client.publish(dataset, draft="step-1") as draft:
        draft.write("a", b"1")
    path = f"{dataset}@{version}/a"
    for modify in (
        file_system.touch,
        file_system.rm,
        file_system.makedirs,
        lambda path: file_system.cp(f"{dataset}/a", path),
        lambda path: file_system.mv(path, f"{dataset}/b"),
    ):
        with pytest.raises(tidepool.PermissionDeniedError, match="immutable"):
            modify(path)
    # Lightning ignores a PermissionError that leaves a transaction.
    with (
        pytest.raises(tidepool.TidepoolError, match="immutable") as raised,
        file_system.transaction,
    ):
        file_system.touch(path)
    assert not isinstance(raised.value, PermissionError)
    assert len(client.list_versions(dataset)) == 1


def test_concurrent_processes_keep_all_files(
    client, dataset, publish_objects, start_process, read_objects
):
    script = (
        "import fsspec, sys\n"
        "for index in range(10):\n"
        "    with fsspec.open(f'{sys.argv[1]}-{index}', 'wb') as file: file.write(b'%d' % index)"
    )
    publish_objects({"0-0": b"old"}).close()
    client.set_retention(dataset, 1)
    writers = [
        start_process(sys.executable, "-c", script, f"tidepool://{dataset}/{writer}")
        for writer in range(4)
    ]
    while any(writer.poll() is None for writer in writers):
        client.collect_garbage()
    assert [writer.returncode for writer in writers] == [0] * 4
    assert read_objects() == {
        f"{writer}-{index}": b"%d" % index for writer in range(4) for index in range(10)
    }


def test_threads_share_an_instance(file_system, dataset, read_objects):
    def write_and_move(index):
        file_system.pipe(f"{dataset}/{index}.tmp", b"%d" % index)
        file_system.mv(f"{dataset}/{index}.tmp", f"{dataset}/{index}")
        assert file_system.cat(f"{dataset}/{index}") == b"%d" % index

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write_and_move, range(16)))
    assert read_objects() == {str(index): b"%d" % index for index in range(16)}


def test_transaction_is_one_version(file_system, client, dataset, publish_objects, read_objects):
    publish_objects({"removed": b"0", "kept": b"1"})
    with file_system.transaction:
        file_system.pipe(f"{dataset}/new.tmp", LARGE_CONTENT)
        file_system.mv(f"{dataset}/new.tmp", f"{dataset}/new")
        file_system.rm(f"{dataset}/removed")
        assert file_system.cat(f"{dataset}/*") == {
            f"{dataset}/kept": b"1",
            f"{dataset}/new": LARGE_CONTENT,
        }
        with client.publish(dataset, base="latest") as draft:
            draft.write("concurrent", b"2")
        assert read_objects().keys() == {"removed", "kept", "concurrent"}
    assert read_objects() == {"kept": b"1", "concurrent": b"2", "new": LARGE_CONTENT}
    assert [info.is_partial for info in client.list_versions(dataset)] == [False] * 3


def test_failed_transaction_commits_nothing(file_system, dataset, read_objects):
    file_system.pipe(f"{dataset}/a", b"old")
    with pytest.raises(ValueError, match="one dataset"), file_system.transaction:
        file_system.pipe(f"{dataset}/a", b"new")
        file_system.pipe(f"{dataset}-other/a", b"new")
    file_system.pipe(f"{dataset}/b", b"later")
    assert read_objects(2) == {"a": b"old", "b": b"later"}


@pytest.mark.parametrize("is_committed", [False, True])
def test_transaction_covers_writes_by_url(file_system, client, dataset, is_committed):
    url, frame = f"tidepool://{dataset}", pd.DataFrame({"value": [1]})
    file_system.pipe(f"{dataset}/a", b"old")
    transaction = file_system.start_transaction()
    frame.to_csv(f"{url}/table.csv")
    frame.to_parquet(f"{url}/table.parquet")
    zarr.create_array(f"{url}/array", shape=(2,), chunks=(1,), dtype="int32")[:] = 1
    with (other := fsspec.filesystem("tidepool")).transaction:  # As Lightning does.
        other.pipe(f"{url}/last.ckpt", b"1")
    transaction.complete(commit=is_committed)
    object_counts = [info.object_count for info in client.list_versions(dataset)]
    assert object_counts == ([1, 7] if is_committed else [1])
    other.pipe(f"{url}/later", b"1")
    assert len(client.list_versions(dataset)) == len(object_counts) + 1


def test_rollback_of_a_nested_transaction_fails_the_outer_one(file_system, dataset):
    with pytest.raises(tidepool.ConflictError, match="nested"), file_system.transaction:
        other = fsspec.filesystem("tidepool")
        with pytest.raises(KeyError), other.transaction:
            other.pipe(f"{dataset}/a", b"1")
            raise KeyError
    assert not file_system.exists(dataset)


def test_named_draft_is_one_version(client, dataset, read_objects):
    url = f"tidepool://{dataset}@step-100"
    with client.publish(dataset, draft="step-100"):
        for name in ("a", "b.tmp"):
            with fsspec.open(f"{url}/{name}", "wb") as file:
                file.write(name.encode())
        fsspec.filesystem("tidepool").mv(f"{url}/b.tmp", f"{url}/b")
        assert not fsspec.filesystem("tidepool").exists(dataset)
    assert read_objects(1) == read_objects("step-100") == {"a": b"a", "b": b"b.tmp"}
    assert fsspec.filesystem("tidepool").cat(f"{url}/a") == b"a"


@pytest.mark.parametrize("content", [b"small", LARGE_CONTENT], ids=len)
def test_copy_and_move_reference_the_stored_bytes(file_system, cluster, client, dataset, content):
    file_system.pipe(f"{dataset}/directory/a", content)
    blobs = get_blobs(cluster, f"{dataset}/directory/a")
    file_system.cp(f"{dataset}/directory/a", f"{dataset}/copy")
    file_system.mv(f"{dataset}/directory", f"{dataset}/moved")
    assert file_system.find(dataset) == [f"{dataset}/copy", f"{dataset}/moved/a"]
    assert (
        get_blobs(cluster, f"{dataset}/copy") == get_blobs(cluster, f"{dataset}/moved/a") == blobs
    )
    file_system.rm(dataset, recursive=True)
    file_system.cp(f"{dataset}@1/directory/a", f"{dataset}/restored")
    assert get_blobs(cluster, f"{dataset}/restored") == blobs
    for number in range(1, 5):
        client.delete_version(f"{dataset}@{number}")
    file_system.invalidate_cache()
    client.collect_garbage()
    assert file_system.find(dataset) == [f"{dataset}/restored"]
    cluster.run("verify", dataset)


def test_copy_to_another_dataset_stores_the_bytes_again(file_system, cluster, dataset):
    file_system.pipe(f"{dataset}/a", b"1")
    file_system.cp(f"{dataset}/a", f"{dataset}-other/a")
    assert file_system.cat(f"{dataset}-other/a") == b"1"
    assert get_blobs(cluster, f"{dataset}/a") != get_blobs(cluster, f"{dataset}-other/a")
    with pytest.raises(ValueError, match="one dataset"):
        file_system.mv(f"{dataset}/a", f"{dataset}-other/b")


def test_move_onto_itself_keeps_the_file(file_system, dataset, read_objects):
    file_system.pipe(f"{dataset}/directory/a", b"1")
    file_system.mv(f"{dataset}/directory/a", f"tidepool://{dataset}@latest/directory/a")
    file_system.mv(f"{dataset}/directory/a", f"{dataset}/directory/")
    assert read_objects() == {"directory/a": b"1"}


def test_move_of_two_files_to_one_key_is_refused(file_system, dataset, read_objects):
    file_system.pipe({f"{dataset}/a/file": b"1", f"{dataset}/b/file": b"2"})
    with pytest.raises(FileExistsError, match="a/file"):
        file_system.mv([f"{dataset}/a/file", f"{dataset}/b/file"], f"{dataset}/target/")
    assert read_objects() == {"a/file": b"1", "b/file": b"2"}


def test_remove(file_system, dataset, publish_objects, read_objects):
    assert not file_system.exists(dataset)
    with pytest.raises(FileNotFoundError):
        file_system.rm(dataset, recursive=True)
    publish_objects(dict.fromkeys(["a.tmp", "b/", "b//c", "b/d", "b2"], b""))
    with pytest.raises(FileNotFoundError):
        file_system.rm([f"{dataset}/b2", f"{dataset}/missing"])
    with pytest.raises(IsADirectoryError):
        file_system.rm(f"{dataset}/b")
    file_system.rm(file_system.glob(f"{dataset}/*.tmp"))
    file_system.rm(f"{dataset}/b", recursive=True)
    assert read_objects(3) == {"b2": b""}


@pytest.mark.parametrize("encoding", ["utf-16", "utf-32", "utf-8-sig"])
def test_text_has_one_byte_order_mark(file_system, dataset, read_objects, encoding):
    url = f"tidepool://{dataset}"
    for mode in "wa":
        pd.DataFrame([mode]).to_csv(
            f"{url}/pandas", mode=mode, encoding=encoding, header=False, index=False
        )
        with fsspec.open(f"{url}/url", mode, encoding=encoding) as file:
            file.write(f"{mode}\n")
        with file_system.open(f"{url}/instance", mode, encoding=encoding) as file:
            file.write(f"{mode}\n")
            assert not file.seekable()
    assert read_objects() == dict.fromkeys(["pandas", "url", "instance"], "w\na\n".encode(encoding))

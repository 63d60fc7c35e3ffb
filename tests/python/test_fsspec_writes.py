"""What a write through fsspec commits."""

import random
import sys
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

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


def test_exception_discards_the_file(file_system, dataset, read_objects):
    file_system.pipe(f"{dataset}/a", b"old")
    with pytest.raises(KeyError), file_system.open(f"{dataset}/a", "wb") as file:
        file.write(b"truncated")
        raise KeyError
    assert read_objects() == {"a": b"old"}


@pytest.mark.parametrize("key", ["", "a//b", "../a", "./a"])
def test_key_that_listings_omit_is_refused(file_system, dataset, key):
    with pytest.raises(ValueError, match="component"):
        file_system.pipe(f"{dataset}/{key}", b"1")
    assert not file_system.exists(dataset)


def test_unreferenced_file_is_committed(file_system, dataset, read_objects):
    file_system.open(f"{dataset}/a", "wb").write(b"1")
    assert read_objects() == {"a": b"1"}


def test_close_raises_if_the_commit_fails(file_system, dataset, read_objects):
    first, second = (file_system.open(f"{dataset}/lock", "xb") for _ in range(2))
    first.write(b"first")
    second.write(b"second")
    first.close()
    with pytest.raises(FileExistsError):
        second.close()
    assert read_objects() == {"lock": b"first"}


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
        fsspec.filesystem("tidepool").pipe(f"{dataset}/concurrent", b"2")
        assert read_objects().keys() == {"removed", "kept", "concurrent"}
    assert read_objects() == {"kept": b"1", "concurrent": b"2", "new": LARGE_CONTENT}
    assert [info.is_partial for info in client.list_versions(dataset)] == [False, True, False]


def test_failed_transaction_commits_nothing(file_system, dataset, read_objects):
    file_system.pipe(f"{dataset}/a", b"old")
    with pytest.raises(ValueError, match="one dataset"), file_system.transaction:
        file_system.pipe(f"{dataset}/a", b"new")
        file_system.pipe(f"{dataset}-other/a", b"new")
    file_system.pipe(f"{dataset}/b", b"later")
    assert read_objects(2) == {"a": b"old", "b": b"later"}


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
    publish_objects(dict.fromkeys(["a.tmp", "b/", "b//c", "b/d", "b2"], b""))
    with pytest.raises(FileNotFoundError):
        file_system.rm([f"{dataset}/b2", f"{dataset}/missing"])
    with pytest.raises(IsADirectoryError):
        file_system.rm(f"{dataset}/b")
    file_system.rm(file_system.glob(f"{dataset}/*.tmp"))
    file_system.rm(f"{dataset}/b", recursive=True)
    assert read_objects(3) == {"b2": b""}

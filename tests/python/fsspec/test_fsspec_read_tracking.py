"""Which reads a change expects, with threads, drafts and earlier versions."""

import asyncio
import contextlib
import subprocess
import sys
import textwrap
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.reduction import ForkingPickler

import fsspec
import pytest
import zarr
from fsspec.generic import rsync

from tests.python.fsspec.fsspec_operations import (
    REFUSALS,
    append_in_new_instance,
    append_in_new_transaction,
    expect_refusal,
    read_url,
    run_in_new_thread,
    start_new_transaction,
    suppress_refusal,
    write_url,
)
from tidepool import ConflictError, TidepoolError
from tidepool.fsspec import TidepoolFileSystem

TIMEOUT_SECONDS = 120


@pytest.fixture
def url(dataset, publish_objects):
    """The URL of a dataset whose version 1 has the files `a` and `b`, with the content `old`."""
    publish_objects({"a": b"old", "b": b"old"}).close()
    return f"tidepool://{dataset}"


@pytest.fixture
def thread_pool():
    with ThreadPoolExecutor(1) as pool:
        yield pool


def run_program(source, *arguments):
    command = [sys.executable, "-c", textwrap.dedent(source), *arguments]
    return subprocess.run(command, capture_output=True, check=True).stdout


@pytest.mark.parametrize("suffix", ["", "@next"], ids=["transaction", "named_draft"])
def test_threads_in_one_draft_lose_no_update(file_system, client, dataset, url, suffix):
    path = f"{url}{suffix}/a"
    with (
        client.publish(dataset, draft="next", base="latest") if suffix else file_system.transaction
    ):
        content = file_system.cat(path)
        run_in_new_thread(lambda: file_system.pipe(path, file_system.cat(path) + b" concurrent"))
        with suppress_refusal():
            file_system.pipe(path, content + b" derived")
    assert b"concurrent" in read_url(f"{url}/a")


def test_write_in_later_work_item_loses_no_update(url, thread_pool):
    content = thread_pool.submit(read_url, f"{url}/a").result()
    run_in_new_thread(write_url, f"{url}/a", b" concurrent", "ab")
    with suppress_refusal():
        thread_pool.submit(write_url, f"{url}/a", content + b" derived").result()
    assert read_url(f"{url}/a") == b"old concurrent"


def test_write_delegated_by_task_loses_no_update(url):
    async def update_file():
        content = read_url(f"{url}/a")
        run_in_new_thread(write_url, f"{url}/a", b" concurrent", "ab")
        with suppress_refusal():
            await asyncio.to_thread(write_url, f"{url}/a", content + b" derived")

    run_in_new_thread(asyncio.run, update_file())
    assert read_url(f"{url}/a") == b"old concurrent"


def test_reopened_zarr_group_loses_no_attribute_update(url):
    zarr.create_group(url := f"{url}/group", attributes={"count": 1})
    count = zarr.open_group(url).attrs["count"]
    run_program("import sys, zarr; zarr.open_group(sys.argv[1]).attrs['count'] = 100", url)
    with suppress_refusal():
        zarr.open_group(url).attrs["count"] = count + 1
    assert zarr.open_group(url).attrs["count"] == 100


@pytest.mark.parametrize(
    "is_shared",
    [False, True],
    ids=["separate_arrays", "shared_array"],
)
def test_zarr_threads_lose_no_update(url, is_shared):
    shared_array = zarr.create_array(url := f"{url}/array", shape=(4,), dtype="uint8")
    shared_array[:] = 1

    def increment_element(increment, concurrent_increment=None):
        array = shared_array if is_shared else zarr.open_array(url)
        value = array[0]
        if concurrent_increment:
            run_in_new_thread(increment_element, concurrent_increment)
        array[0] = value + increment

    with suppress_refusal():
        run_in_new_thread(increment_element, 1, 100)
    assert zarr.open_array(url)[0] == 101


def test_transaction_without_local_disk_space_reports_its_outcome(url):
    program = """
        import resource, sys, fsspec
        file_system = fsspec.filesystem("tidepool")
        with file_system.transaction:
            file_system.pipe(sys.argv[1], b"first")
            resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))
        with file_system.transaction:
            file_system.pipe(sys.argv[1], file_system.cat(sys.argv[1]) + b", second")
    """
    run_program(program, f"{url}/a")
    assert read_url(f"{url}/a") == b"first, second"


def test_write_after_validation_in_transaction(file_system, url):
    with file_system.transaction:
        write_url(f"{url}/table", b"first")
        assert file_system.cat(f"{url}/table") == b"first"
    file_system.pipe(f"{url}/table", b"second")
    assert read_url(f"{url}/table") == b"second"


def test_resumed_ranks_reuse_removed_checkpoint_directory(url, start_ranks):
    program = """
        import sys, fsspec, torch
        import torch.distributed as dist
        import torch.distributed.checkpoint as dcp
        dist.init_process_group("gloo")
        url, state = sys.argv[1], {f"weight-{dist.get_rank()}": torch.ones(3)}
        dcp.save(state, checkpoint_id=url)
        dcp.load(state, checkpoint_id=url)
        dist.barrier()
        if dist.get_rank() == 0:
            fsspec.filesystem("tidepool").rm(url, recursive=True)
        dist.barrier()
        try:
            dcp.save(state, checkpoint_id=url)
        except dcp.CheckpointException as error:
            print("save failed:", *(repr(cause) for cause, _ in error.failures.values()))
        dist.barrier()
        dist.destroy_process_group()
        print("finished", flush=True)
    """
    ranks = start_ranks(2, "-c", textwrap.dedent(program), f"{url}/checkpoint")
    output = "".join(rank.communicate(timeout=TIMEOUT_SECONDS)[0] for rank in ranks)
    if output.count("finished") != len(ranks):
        pytest.fail(f"a rank exited early, with the output {output!r}")
    assert "save failed" not in output


@pytest.mark.parametrize("operation", ["mv", "rm"])
def test_directory_change_after_failed_lookup(file_system, url, publish_objects, operation):
    assert not file_system.exists(f"{url}/staging/part")
    publish_objects({"staging/part": b"rows", "a": b"old"}).close()
    assert len(file_system.ls(f"{url}/staging", refresh=True)) == 1
    targets = [f"{url}/final"] if operation == "mv" else []
    getattr(file_system, operation)(f"{url}/staging", *targets, recursive=True)
    assert not file_system.exists(f"{url}/staging/part")


@pytest.fixture
def polled_url(url, publish_objects):
    """The URL of a file that this thread has read with two contents."""
    for status in (b"running", b"done"):
        publish_objects({"job/status": status}).close()
        assert read_url(f"{url}/job/status") == status
    return f"{url}/job/status"


@pytest.mark.parametrize("operation", ["mv", "rm"])
def test_removal_of_polled_file(file_system, url, polled_url, operation):
    if operation == "rm":
        file_system.rm(polled_url)
    else:
        file_system.mv(f"{url}/job", f"{url}/final", recursive=True)
        assert read_url(f"{url}/final/status") == b"done"
    assert not file_system.exists(polled_url)


@pytest.mark.parametrize("append_suffix", [append_in_new_instance, append_in_new_transaction])
def test_write_of_polled_file(polled_url, append_suffix):
    with expect_refusal():
        write_url(polled_url, b"accepted")
    append_suffix(polled_url, b", accepted")
    assert read_url(polled_url) == b"done, accepted"


def test_removal_expects_its_own_last_read(file_system, url, publish_objects):
    read_url(path := f"{url}/a")
    publish_objects({"a": b"unprocessed"}).close()
    assert run_in_new_thread(read_url, path) == b"unprocessed"
    with expect_refusal():
        file_system.rm(path)
    file_system.cat_file(path, end=0)
    file_system.rm(path)
    assert not file_system.exists(path)


def test_first_read_during_a_transaction_does_not_block_its_writer(url):
    with start_new_transaction():
        write_url(path := f"{url}/a", b"step 1")
        assert run_in_new_thread(read_url, path) == b"old"
        write_url(path, b"step 2")
    write_url(path, b"step 3")
    with expect_refusal():
        run_in_new_thread(write_url, path, b"derived from old")
    assert read_url(path) == b"step 3"


def test_lookup_during_a_transaction_is_kept(file_system, url):
    other, path = fsspec.filesystem("tidepool"), f"{url}/new"
    with file_system.transaction:
        assert not file_system.exists(path)
        file_system.pipe(path, b"first")
        assert not run_in_new_thread(other.exists, path)
    with expect_refusal():
        run_in_new_thread(write_url, path, b"default")
    assert read_url(path) == b"first"


@pytest.mark.parametrize("suffix", ["", "@next"], ids=["transaction", "named_draft"])
def test_discarded_change_leaves_the_file_to_any_writer(client, dataset, url, suffix):
    content = read_url(f"{url}/a")
    with (
        pytest.raises(ZeroDivisionError),
        client.publish(dataset, draft="next", base="latest") if suffix else start_new_transaction(),
    ):
        write_url(f"{url}{suffix}/a", b"discarded")
        assert read_url(f"{url}{suffix}/a") == b"discarded"
        raise ZeroDivisionError
    run_in_new_thread(write_url, f"{url}/a", content + b" derived")
    assert read_url(f"{url}/a") == b"old derived"


def test_repeated_commit_of_a_named_draft_updates_the_read_sets(client, dataset, url):
    content = read_url(f"{url}/a")
    first, second = (
        client.publish(dataset, draft="next", base="latest", writer=name, attempt_token="1")
        for name in ("first", "second")
    )
    write_url(f"{url}@next/a", content + b", draft")
    with pytest.raises(TidepoolError, match="first"):
        second.commit(["first", "second"])
    first.finish()
    second.commit(["first", "second"])
    write_url(f"{url}/a", read_url(f"{url}/a") + b", latest")
    assert read_url(f"{url}/a") == b"old, draft, latest"


def test_queue_consumer_reuses_a_file_name(file_system, url, publish_objects):
    for content in (b"1", b"2", b"3"):
        publish_objects({"job": content}).close()
        assert read_url(f"{url}/job") == content
        file_system.mv(f"{url}/job", f"{url}/finished")
        assert read_url(f"{url}/finished") == content
        file_system.rm(f"{url}/finished")


def test_reader_thread_does_not_block_the_only_writer(url, thread_pool, monkeypatch):
    barrier = threading.Barrier(2, timeout=TIMEOUT_SECONDS)
    record_read, pauses = TidepoolFileSystem._record_read, [barrier.wait] * 2

    def record_read_after_write(*arguments):
        while pauses and threading.current_thread() is not threading.main_thread():
            pauses.pop()()
        record_read(*arguments)

    monkeypatch.setattr(TidepoolFileSystem, "_record_read", record_read_after_write)
    polling = thread_pool.submit(lambda: [read_url(f"{url}/a") for _ in range(2)])
    barrier.wait()
    write_url(f"{url}/a", b"step 1")
    barrier.wait()
    assert polling.result() == [b"old", b"step 1"]
    write_url(f"{url}/a", b"step 2")
    assert read_url(f"{url}/a") == b"step 2"


@pytest.mark.parametrize("is_by_url", [False, True])
def test_single_io_thread_saves_repeatedly(file_system, url, thread_pool, is_by_url):
    read, write = (read_url, write_url) if is_by_url else (file_system.cat, file_system.pipe)

    def save_in_transaction(content):
        with start_new_transaction():
            read(path)
            write(path, content)

    path = f"{url}/a"
    assert thread_pool.submit(read, path).result() == b"old"
    thread_pool.submit(write, path, b"step 1").result()
    with expect_refusal():
        thread_pool.submit(write, path, b"step 2").result()
    for content in (b"step 2", b"step 3"):
        thread_pool.submit(save_in_transaction, content).result()
    assert read_url(path) == b"step 3"


def test_retrying_threads_lose_no_zarr_increment(url):
    def increment_element(_):
        for _ in range(1000):
            with contextlib.suppress(ConflictError):
                with start_new_transaction():
                    array[0] = array[0] + 1
                break

    array = zarr.create_array(f"{url}/array", shape=(2,), dtype="uint8")
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_element, range(12)))
    assert zarr.open_array(f"{url}/array")[0] == 12


@pytest.mark.parametrize("key", ["state.json", "model.pt", "last.ckpt"])
def test_resume_conflicts_only_with_a_later_change(url, publish_objects, key):
    for content in (b"step 1", b"step 2"):
        publish_objects({key: content, f"other/{key}": content}).close()
    assert read_url(f"{url}@2/{key}") == read_url(f"{url}@2/other/{key}") == b"step 1"
    write_url(f"{url}/{key}", b"resumed")
    publish_objects({f"other/{key}": b"concurrent"}).close()
    with pytest.raises(ConflictError, match="read it again"):
        write_url(f"{url}/other/{key}", b"resumed")
    append_in_new_transaction(f"{url}/other/{key}", b", resumed")
    assert read_url(f"{url}/other/{key}") == b"concurrent, resumed"


@pytest.mark.parametrize("is_listed", [False, True])
def test_number_resolved_from_latest_hides_no_change(
    file_system, client, dataset, url, publish_objects, is_listed
):
    version = None if is_listed else client.open(dataset)
    numbered_url = "tidepool://" + (
        file_system.find(url)[0] if is_listed else f"{version.info.path}/a"
    )
    publish_objects({"a": b"concurrent"}).close()
    with pytest.raises(ConflictError):
        write_url(f"{url}/a", read_url(numbered_url) + b" derived")


def test_validation_in_transaction_counts_as_a_read(file_system, url, publish_objects):
    with file_system.transaction:
        write_url(f"{url}/a", b"first")
        content = file_system.cat(f"{url}/a")
    publish_objects({"a": b"concurrent"}).close()
    with pytest.raises(ConflictError):
        file_system.pipe(f"{url}/a", content + b" derived")


@pytest.mark.parametrize("versions", [["1"], ["1", "latest"]], ids=["resume", "merge"])
def test_write_after_reading_earlier_version(url, versions):
    write_url(f"{url}/a", b"new")
    content = b"".join(read_url(f"{url}@{version}/a") for version in versions)
    write_url(f"{url}/a", content + b" derived")
    assert read_url(f"{url}/a") == content + b" derived"


@pytest.mark.parametrize("operation", ["rsync", "cp"])
def test_restore_from_earlier_version(file_system, dataset, operation):
    source, target = f"tidepool://{dataset}@1/model", f"tidepool://{dataset}/model"
    for content in (b"intact", b"corrupted"):
        write_url(f"{target}/a", content)
    if operation == "rsync":
        rsync(source, target)
    else:
        assert file_system.cat(f"{source}/a") == b"intact"
        file_system.cp(f"{source}/a", f"{target}/a")
    assert read_url(f"{target}/a") == b"intact"


def test_resume_from_an_open_named_version(client, dataset, url, publish_objects):
    with client.publish(dataset, draft="best") as draft:
        draft.write("a", b"best")
    publish_objects({"a": b"diverged"}).close()
    with client.open(f"{dataset}@best") as version:
        write_url(f"{url}/a", read_url(f"tidepool://{version.info.path}/a"))
    assert read_url(f"{url}/a") == b"best"


def test_resumed_job_saves_after_retention(file_system, client, dataset, url, publish_objects):
    publish_objects({"a": b"diverged"}).close()
    content = read_url(f"{url}@1/a")
    client.set_retention(dataset, 1)
    with file_system.transaction:
        file_system.pipe(f"{url}/log", b"")
    assert [info.number for info in client.list_versions(dataset)] == [3]
    write_url(f"{url}/a", content)
    assert read_url(f"{url}/a") == b"old"


@pytest.mark.parametrize("suffix", ["", "@next"], ids=["transaction", "named_draft"])
def test_hand_off_in_one_draft_loses_no_update(file_system, client, dataset, url, suffix):
    path = f"{url}{suffix}/a"
    with (
        client.publish(dataset, draft="next", base="latest") if suffix else file_system.transaction
    ):
        content = file_system.cat(path)
        run_in_new_thread(lambda: file_system.pipe(path, file_system.cat(path) + b" concurrent"))
        with pytest.raises(ConflictError, match="read it again"):
            run_in_new_thread(file_system.pipe, path, content + b" derived")
        append_in_new_instance(path, b" derived")
    assert read_url(f"{url}/a") == b"old concurrent derived"


def test_resumed_job_saves_after_another_writers_retention(client, dataset, url, publish_objects):
    publish_objects({"a": b"diverged"}).close()
    content = read_url(f"{url}@1/a")
    client.set_retention(dataset, 1)
    publish_objects({"a": b"diverged", "log": b""}).close()
    with expect_refusal():  # No retained version shows that the change preceded the read.
        write_url(f"{url}/a", content)
    with start_new_transaction():
        assert read_url(f"{url}/a") == b"diverged"
        write_url(f"{url}/a", content)
    assert read_url(f"{url}/a") == b"old"


@pytest.mark.parametrize("suffix", ["", "@next"], ids=["transaction", "named_draft"])
def test_loop_around_a_draft_with_two_writers_ends(client, dataset, url, suffix):
    def update_file(append_suffix):
        instance, path = fsspec.filesystem("tidepool"), f"{url}{suffix}/a"
        with (
            client.publish(dataset, draft="next", base="latest") if suffix else instance.transaction
        ):
            read_url(path)
            run_in_new_thread(instance.pipe, path, b"worker")
            append_suffix(path, b" main")

    for error_type in REFUSALS:
        with expect_refusal(error_type):
            update_file(lambda path, content: write_url(path, read_url(path) + content))
    update_file(append_in_new_instance)
    assert read_url(f"{url}/a") == b"worker main"


@pytest.mark.parametrize("has_draft", [False, True])
@pytest.mark.parametrize("key", ["a", "absent"])
def test_transaction_checks_lookups_and_numbered_reads(file_system, url, key, has_draft):
    with file_system.transaction:
        if has_draft:
            file_system.pipe(f"{url}/b", b"")
        assert read_url(f"{url}@1/a") if key == "a" else not file_system.exists(f"{url}/{key}")
        run_in_new_thread(file_system.pipe, f"{url}/{key}", b"concurrent")
        with pytest.raises(ConflictError):
            file_system.pipe(f"{url}/{key}", b"derived")
    assert read_url(f"{url}/{key}") == b"concurrent"


def test_reopened_latest_version_hides_no_change(client, dataset, url, publish_objects):
    versions = [client.open(dataset) for _ in range(2)]
    del versions[0]
    publish_objects({"a": b"concurrent"}).close()
    with pytest.raises(ConflictError):
        write_url(f"{url}/a", read_url(f"tidepool://{versions[0].info.path}/a"))


def test_listed_url_in_worker_process_hides_no_change(file_system, url, publish_objects):
    program = """
        import pickle, sys, fsspec, tidepool
        listed_url = pickle.loads(bytes.fromhex(sys.argv[1]))
        file_system = fsspec.filesystem("tidepool")
        try:
            file_system.pipe(sys.argv[2], file_system.cat(listed_url))
        except tidepool.ConflictError:
            print("conflict")
    """
    listed_url = "tidepool://" + file_system.find(url)[0]
    publish_objects({"a": b"concurrent"}).close()
    assert run_program(program, ForkingPickler.dumps(listed_url).hex(), f"{url}/a") == b"conflict\n"


def test_one_thread_assigns_through_two_zarr_arrays(url):
    array = zarr.create_array(url := f"{url}/array", shape=(3,), dtype="uint8")
    array[0] = 1
    assert array[0] == 1
    zarr.open_array(url)[1] = 2
    array[2] = 3
    assert array[:].tolist() == [1, 2, 3]


def test_fast_clock_hides_no_change(url, publish_objects, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: int((time.time() + 3600) * 1e9))
        content = read_url(f"{url}@1/a")
    publish_objects({"a": b"concurrent"}).close()
    with pytest.raises(ConflictError):
        write_url(f"{url}/a", content)
    assert read_url(f"{url}/a") == b"concurrent"


@pytest.fixture
def read_cached_copy(tmp_path):
    """A function that reads a URL from a `filecache::` that another process has filled."""
    program = """
        import sys, fsspec
        fsspec.open(sys.argv[1], filecache={"cache_storage": sys.argv[2]}).open().read()
    """

    def read_copy(url, **options):
        run_program(program, f"filecache::{url}", str(tmp_path))
        options |= {"cache_storage": str(tmp_path)}
        with fsspec.open(f"filecache::{url}", filecache=options) as file:
            return file.read()

    return read_copy


@pytest.mark.parametrize("version", ["", "@1"])
@pytest.mark.parametrize("check_files", [False, True])
def test_file_cache_hit_counts_as_a_read(
    url, publish_objects, read_cached_copy, version, check_files
):
    content = read_cached_copy(f"{url}{version}/a", check_files=check_files)
    publish_objects({"a": b"concurrent"}).close()
    with pytest.raises(ConflictError):
        write_url(f"{url}/a", content + b" derived")
    assert read_url(f"{url}/a") == b"concurrent"


@pytest.mark.parametrize(("version", "expected"), [("", b"new"), ("@1", b"old")])
def test_write_after_a_file_cache_hit(url, publish_objects, read_cached_copy, version, expected):
    publish_objects({"a": b"new"}).close()
    write_url(f"{url}/a", read_cached_copy(f"{url}{version}/a") + b" derived")
    assert read_url(f"{url}/a") == expected + b" derived"


@pytest.mark.parametrize("is_listed", [False, True])
def test_worker_restores_a_version_without_another_request(
    file_system, url, publish_objects, is_listed
):
    program = """
        import pickle, sys, fsspec, tidepool
        file_system, path = pickle.loads(bytes.fromhex(sys.argv[1]))
        type(tidepool.connect()._native).get_highest_number = None  # It would wait in an outage.
        file_system = file_system or fsspec.filesystem("tidepool")
        file_system.pipe(sys.argv[2], file_system.cat(path))
    """
    publish_objects({"a": b"corrupted"}).close()
    listed_url = "tidepool://" + file_system.find(f"{url}@1")[0]
    arguments = (None, listed_url) if is_listed else (file_system, f"{url}@1/a")
    run_program(program, ForkingPickler.dumps(arguments).hex(), f"{url}/a")
    assert read_url(f"{url}/a") == b"old"


def test_slow_clock_permits_a_restore(url, publish_objects, monkeypatch):
    publish_objects({"a": b"corrupted"}).close()
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: int((time.time() - 3600) * 1e9))
        content = read_url(f"{url}@1/a")
    write_url(f"{url}/a", content)
    assert read_url(f"{url}/a") == b"old"


@pytest.mark.parametrize("suffix", ["", "@next"], ids=["transaction", "named_draft"])
@pytest.mark.parametrize("is_read_in_draft", [False, True])
def test_repeated_read_in_a_draft_hides_no_change(
    file_system, client, dataset, url, suffix, is_read_in_draft
):
    path = f"{url}{suffix}/a"
    content = None if is_read_in_draft else file_system.cat(f"{url}/a")
    with (
        client.publish(dataset, draft="next", base="latest") if suffix else file_system.transaction
    ):
        file_system.pipe(f"{url}{suffix}/b", b"")
        content = content or file_system.cat(path)
        run_in_new_thread(lambda: file_system.pipe(path, file_system.cat(path) + b" concurrent"))
        assert read_url(path) == b"old concurrent"
        with expect_refusal():
            write_url(path, content + b" stale")
        append_in_new_instance(path, b" derived")
    assert read_url(f"{url}/a") == b"old concurrent derived"


@pytest.mark.parametrize("first_version", ["", "@1"])
@pytest.mark.parametrize("is_read_by_url_too", [False, True])
def test_read_before_the_first_change_of_a_transaction_is_kept(
    file_system, url, first_version, is_read_by_url_too
):
    with file_system.transaction:
        content = file_system.cat(f"{url}{first_version}/a")
        run_in_new_thread(file_system.pipe, f"{url}/a", b"concurrent")
        if is_read_by_url_too:
            read_url(f"{url}/a")
        file_system.cat(f"{url}/a")
        with expect_refusal():
            file_system.pipe(f"{url}/a", content + b" stale")
        append_in_new_instance(f"{url}/a", b" derived")
    assert read_url(f"{url}/a") == b"concurrent derived"


def test_repeated_read_of_a_shared_zarr_array_hides_no_change(url):
    array = zarr.create_array(f"{url}/array", shape=(2,), dtype="uint8")
    value = array[0]
    run_in_new_thread(array.__setitem__, 0, 100)
    array[:]
    with expect_refusal():
        array[0] = value + 1
    with start_new_transaction():
        array[:] = array[:] + 1
    assert array[:].tolist() == [101, 1]


def test_constant_assignment_after_another_threads(url):
    array = zarr.create_array(f"{url}/array", shape=(2,), dtype="uint8")
    assert array[0] == 0
    run_in_new_thread(array.__setitem__, 1, 2)
    with expect_refusal():
        array[0] = 1
    with start_new_transaction():
        array[0] = 1
    assert array[:].tolist() == [1, 2]


def test_async_zarr_tasks_lose_no_assignment(url, monkeypatch):
    array = zarr.create_array(f"{url}/array", shape=(2,), dtype="uint8")
    open_file, indices = TidepoolFileSystem.open, [1]

    def open_after_assignment(*arguments, **options):
        if indices:
            run_in_new_thread(asyncio.run, array.async_array.setitem(indices.pop(), 2))
        return open_file(*arguments, **options)

    monkeypatch.setattr(TidepoolFileSystem, "open", open_after_assignment)
    with suppress_refusal():
        asyncio.run(array.async_array.setitem(0, 1))
    assert array[1] == 2


@pytest.mark.parametrize("base", [None, "latest"])
def test_pool_saves_repeatedly_after_two_reads(file_system, client, dataset, url, base):
    with ThreadPoolExecutor(2) as pool:
        first, second = pool.map(file_system.cat, [f"{url}/a"] * 2)
        with client.publish(dataset, draft="next", base=base):
            pool.submit(file_system.pipe, path := f"{url}@next/a", first + b", 1").result()
            with expect_refusal():
                pool.submit(file_system.pipe, path, second + b", 2").result()
            pool.submit(append_in_new_instance, path, b", 2").result()
    assert read_url(f"{url}/a") == b"old, 1, 2"


@pytest.mark.parametrize("is_read_in_draft", [False, True])
def test_named_draft_checks_changes_without_an_upload(
    client, dataset, url, monkeypatch, is_read_in_draft
):
    with client.publish(dataset, draft="next", base="latest") as draft:
        contents = {key: read_url(f"{url}{'@next' * is_read_in_draft}/{key}") for key in "ab"}
        previews, create_preview = [], draft.preview
        monkeypatch.setattr(draft, "preview", lambda: previews.append(1) or create_preview())
        for key, content in contents.items():
            write_url(f"{url}@next/{key}", content + b" derived")
        assert len(previews) == (0 if is_read_in_draft else 1)


def test_commit_after_numbered_reads_lists_versions_once(file_system, url, monkeypatch):
    file_system.pipe({f"{url}/input/{index}": b"row" for index in range(10)})
    file_system.pipe({f"{url}/input/{index}": b"changed" for index in range(10)})
    for index in range(10):
        file_system.cat(f"{url}@2/input/{index}")
    client_type, listed_datasets = type(file_system.client), []
    list_versions = client_type.list_versions

    def record_listing(client, dataset):
        listed_datasets.append(dataset)
        return list_versions(client, dataset)

    monkeypatch.setattr(client_type, "list_versions", record_listing)
    run_in_new_thread(lambda: file_system.rm(f"{url}/input", recursive=True))
    assert len(listed_datasets) == 1


def test_constant_assignment_after_gathered_assignments(url):
    array = zarr.create_array(f"{url}/array", shape=(4,), chunks=(2,), dtype="uint8")

    async def assign_elements(async_array):
        await async_array.setitem(slice(None), 1)
        await async_array.getitem(slice(None))
        await asyncio.gather(async_array.setitem(0, 2), async_array.setitem(2, 2))
        with expect_refusal():
            await async_array.setitem(1, 3)
        with start_new_transaction():
            await async_array.setitem(1, 3)

    asyncio.run(assign_elements(array.async_array))
    assert array[:].tolist() == [2, 3, 2, 1]


@pytest.mark.parametrize("version", ["", "@1"])
def test_file_cache_hit_above_a_layer_counts_as_a_read(
    url, publish_objects, read_cached_copy, version
):
    content = read_cached_copy(f"dir://a::{url}{version}")
    publish_objects({"a": b"concurrent"}).close()
    with pytest.raises(ConflictError):
        write_url(f"{url}/a", content + b" derived")
    assert read_url(f"{url}/a") == b"concurrent"


def test_numbered_file_cache_hit_does_not_wait_for_the_service(
    cluster, url, read_cached_copy, tmp_path
):
    read_cached_copy(f"{url}@1/a")
    config = tmp_path / "client.toml"
    settings = TidepoolFileSystem().client.config_path.read_text()
    config.write_text(f'metadata_timeout = "{10 * TIMEOUT_SECONDS}s"\n{settings}')
    options = {"filecache": {"cache_storage": str(tmp_path)}, "tidepool": {"config": str(config)}}
    program = (
        f"import fsspec; print(fsspec.open('filecache::{url}@1/a', **{options}).open().read())"
    )
    with contextlib.ExitStack() as stack:
        for process in cluster.get_processes("meta"):
            process.pause()
            stack.callback(process.resume)
        output = subprocess.check_output([sys.executable, "-c", program], timeout=TIMEOUT_SECONDS)
    assert output == b"b'old'\n"

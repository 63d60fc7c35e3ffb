import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import resource
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy

import tidepool
from tests.support.cluster import wait_until
from tests.support.trees import KIB, MIB, make_bytes, read_tree

pytestmark = pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")


@pytest.fixture
def mountpoint(tmp_path):
    (tmp_path / "mount point").mkdir()
    return tmp_path / "mount point"


@pytest.fixture
def mount_version(cluster, mountpoint):
    """A function that mounts DATASET[@VERSION] on `mountpoint`, and returns the process."""
    with contextlib.ExitStack() as stack:

        def start_mount(path, *options, cluster=cluster):
            process = stack.enter_context(
                cluster.spawn("mount", path, mountpoint, "--json", *options)
            )
            stack.callback(process.terminate)
            assert process.stdout.readline(), process.stderr.read()
            return process

        yield start_mount


def test_tree_is_identical_and_works_with_tar(
    cluster, dataset, mount_version, mountpoint, tmp_path
):
    objects = {"large": make_bytes(9 * MIB + 1), "a/b/empty": b"", "a/ü x\n": b"1", "a.txt": b"2"}
    cluster.publish(dataset, objects)
    mount_version(dataset)
    assert read_tree(mountpoint) == objects
    subprocess.run(["tar", "-cf", tmp_path / "copy.tar", "-C", mountpoint, "."], check=True)
    subprocess.run(["tar", "-xf", "copy.tar", "--one-top-level"], check=True, cwd=tmp_path)
    assert read_tree(tmp_path / "copy") == objects


def test_each_version_has_its_own_modification_time(cluster, dataset, mount_version, mountpoint):
    client = tidepool.connect(cluster.client_config)
    modification_times = []
    for content in (b"old", b"new"):
        with client.publish(dataset) as draft:
            draft.write("key", content)
        process = mount_version(draft.published.path)
        modification_times.append((mountpoint / "key").stat().st_mtime_ns)
        process.terminate()
        process.wait()
        expected_milliseconds = round(draft.published.published_at.timestamp() * 1000)
        assert modification_times[-1] == expected_milliseconds * 1_000_000
    assert modification_times[0] < modification_times[1]


def test_named_pin_selects_the_version(cluster, dataset, mount_version, mountpoint):
    cluster.publish(dataset, {"key": b"old"})
    cluster.run("pin", "create", dataset, "run")
    cluster.publish(dataset, {"key": b"new"})
    mount_version(dataset, "--pin", "run")
    assert read_tree(mountpoint) == {"key": b"old"}


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
@pytest.mark.parametrize(("options", "expected"), [([], b""), (["--allow-other"], b"content")])
def test_other_users_need_allow_other(
    cluster, dataset, mount_version, mountpoint, options, expected
):
    cluster.publish(dataset, {"key": b"content"})
    mount_version(dataset, *options)
    result = subprocess.run(["/bin/cat", "key"], cwd=mountpoint, user=54321, capture_output=True)
    assert result.stdout == expected


def test_memory_maps_work(cluster, dataset, mount_version, mountpoint):
    tokens = np.frombuffer(make_bytes(6 * MIB), np.uint16)
    weights = {"first": tokens[:100_001], "second": tokens.reshape(1024, -1)}
    cluster.publish(dataset, {"tokens": tokens, "weights": safetensors.numpy.save(weights)})
    mount_version(dataset)
    indexes = np.random.default_rng(0).integers(len(tokens), size=1000)
    assert np.array_equal(
        np.memmap(mountpoint / "tokens", np.uint16, "r")[indexes], tokens[indexes]
    )
    np.testing.assert_equal(safetensors.numpy.load_file(mountpoint / "weights"), weights)


def count_cached_bytes(mapping):
    pages = np.zeros(len(mapping) // mmap.PAGESIZE, np.uint8)
    size = ctypes.c_size_t(len(mapping))
    assert ctypes.CDLL(None).mincore(mapping.ctypes, size, pages.ctypes) == 0
    return np.count_nonzero(pages & 1) * mmap.PAGESIZE


def test_only_sequential_faults_fill_the_page_cache_ahead(
    cluster, dataset, mount_version, mountpoint
):
    content = np.frombuffer(make_bytes(24 * MIB), np.uint8)
    cluster.publish(dataset, {"sequential": content.tobytes(), "sparse": content.tobytes()})
    mount_version(dataset)
    sparse = np.memmap(mountpoint / "sparse", np.uint8, "r")
    assert np.array_equal(sparse[:: 2 * MIB], content[:: 2 * MIB])

    sequential = np.memmap(mountpoint / "sequential", np.uint8, "r")
    assert np.array_equal(sequential[: 6 * MIB], content[: 6 * MIB])
    wait_until(lambda: count_cached_bytes(sequential) > 7 * MIB)
    assert count_cached_bytes(sparse) < 3 * MIB
    assert np.array_equal(sequential, content)


def test_hundreds_of_files_are_read_at_once(cluster, dataset, mount_version, mountpoint):
    objects = {f"{index}": make_bytes(300 * KIB, index) for index in range(400)}
    cluster.publish(dataset, objects)
    mount_version(dataset)
    with ThreadPoolExecutor(len(objects)) as executor:
        assert all(
            executor.map(lambda key: (mountpoint / key).read_bytes() == objects[key], objects)
        )


def test_listing_spans_pages_and_includes_keys_that_are_not_paths(
    publish_objects, mount_version, mountpoint
):
    # The names sort between "a" and "a/", so those two are on different pages.
    valid_keys = [*(f"a.{index}" for index in range(2500)), "a/b", "b/c", "c~tidepool-0"]
    invalid_keys = ["a", "b", "../outside", "/absolute", "b//c", "b/", "b/.", "b/./..", "//"]
    long_keys = ["x" * 256, "x" * 257, "x" * 256 + "/key", "y" * 240, "y" * 240 + "/key"]
    objects = {key: key.encode() for key in valid_keys + invalid_keys + long_keys}
    mount_version(publish_objects(objects).dataset)
    files = read_tree(mountpoint)
    assert sorted(files.values()) == sorted(objects.values())
    assert all(files[key] == objects[key] for key in valid_keys)
    (substitute_path,) = mountpoint.glob("a~tidepool-*")
    assert substitute_path.read_bytes() == b"a"


def test_a_key_with_a_substitute_name_is_never_confused_with_its_origin(
    publish_objects, mount_version, mountpoint
):
    objects = {"a": b"origin", "a/b": b""}
    process = mount_version(publish_objects(objects).dataset)
    (path,) = mountpoint.glob("a~tidepool-*")
    process.terminate()
    process.wait()
    mount_version(publish_objects(objects | {path.name: b"literal"}).dataset)
    assert path.read_bytes() == b"literal"
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        list(mountpoint.iterdir())


def test_writes_are_refused(cluster, dataset, mount_version, mountpoint):
    cluster.publish(dataset, {"a": b"1"})
    mount_version(dataset)
    for modify in ((mountpoint / "a").unlink, (mountpoint / "b").touch, (mountpoint / "c").mkdir):
        with pytest.raises(OSError, match=os.strerror(errno.EROFS)):
            modify()


def test_version_stays_pinned_until_the_mount_ends(
    cluster, client, dataset, mount_version, mountpoint
):
    cluster.publish(dataset, {"a": b"old"})
    process = mount_version(f"{dataset}@latest")
    cluster.publish(dataset, {"a": b"newer", "b": b""})
    client.delete_version(f"{dataset}@1")
    client.collect_garbage()
    assert read_tree(mountpoint) == {"a": b"old"}
    process.terminate()
    assert process.wait() == 0
    assert read_tree(mountpoint) == {}
    assert client.list_pins(dataset) == []


def test_corrupt_source_gives_an_io_error(start_cluster, mount_version, mountpoint):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"data": make_bytes(MIB)})
    with cluster.list_blobs("tokens")[-1].open("r+b") as file:
        file.write(b"corrupt")
    process = mount_version("tokens", cluster=cluster)
    with pytest.raises(OSError, match=os.strerror(errno.EIO)):
        (mountpoint / "data").read_bytes()
    assert b"checksum" in process.stderr.readline()


def test_termination_ends_a_blocked_read(start_cluster, mount_version, mountpoint):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"data": make_bytes(MIB)})
    process = mount_version("tokens", cluster=cluster)
    assert (mountpoint / "data").stat().st_size == MIB
    with ThreadPoolExecutor() as executor:
        cluster.processes["source"].pause()
        read = executor.submit((mountpoint / "data").read_bytes)
        with pytest.raises(TimeoutError):
            read.result(timeout=0.3)
        process.terminate()
        assert process.wait() == 0
        assert isinstance(read.exception(), OSError)
    cluster.processes["source"].resume()


@pytest.mark.parametrize(
    ("flags", "signal_number"),
    [
        *itertools.product([[], ["iflag=direct"]], [signal.SIGKILL, signal.SIGTERM]),
        # The kernel defers it while a buffered reader waits for a page that another is reading.
        (["iflag=direct"], signal.SIGABRT),
    ],
)
def test_blocked_reader_can_be_killed(
    start_cluster, mount_version, mountpoint, flags, signal_number
):
    cluster = start_cluster(host_count=1)
    content = make_bytes(4 * MIB)
    cluster.publish("tokens", {"data": content})
    mount_version("tokens", cluster=cluster)
    path = mountpoint / "data"
    assert path.stat().st_size == len(content)
    source = cluster.processes["source"]
    source.pause()
    with (
        subprocess.Popen(["dd", f"if={path}", "of=/dev/null", "bs=4M", *flags]) as reader,
        ThreadPoolExecutor() as executor,
    ):
        try:
            wait_until(lambda: "(dd) D" in Path(f"/proc/{reader.pid}/stat").read_text())
            other_read = executor.submit(path.read_bytes)
            resource.prlimit(reader.pid, resource.RLIMIT_CORE, (0, 0))
            reader.send_signal(signal_number)
            assert reader.wait(timeout=60) == -signal_number
        finally:
            source.resume()
        assert other_read.result() == content


def test_missing_mountpoint_is_named(cluster, dataset, tmp_path):
    cluster.publish(dataset, {"a": b"1"})
    result = cluster.run("mount", dataset, tmp_path / "absent", exit_code=None)
    assert result.returncode != 0
    assert "absent" in result.stderr


def test_unaligned_direct_read_crosses_the_end(cluster, dataset, mount_version, mountpoint):
    content = make_bytes(4 * KIB)
    cluster.publish(dataset, {"data": content})
    mount_version(dataset)
    buffer = memoryview(mmap.mmap(-1, 2 * MIB))[512 : 512 + MIB]
    with os.fdopen(os.open(mountpoint / "data", os.O_RDONLY | os.O_DIRECT), "rb", 0) as file:
        assert buffer[: file.readinto(buffer)] == content


def test_termination_ends_a_blocked_listing(start_cluster, mount_version, mountpoint):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {f"{index:05}": b"sample" for index in range(20_000)})
    process = mount_version("tokens", cluster=cluster)
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        cluster.processes["source"].pause()
        stack.callback(cluster.processes["source"].resume)
        listing = executor.submit(os.listdir, mountpoint)
        with pytest.raises(TimeoutError):
            listing.result(timeout=0.3)
        process.terminate()
        assert process.wait(timeout=60) == 0
        assert isinstance(listing.exception(), OSError)


def test_lazily_unmounted_process_leaves_its_successor(cluster, dataset, mount_version, mountpoint):
    numbers = [cluster.publish(dataset, {"key": content}) for content in (b"old", b"new")]
    old_process = mount_version(f"{dataset}@{numbers[0]}")
    with os.fdopen(os.open(mountpoint / "key", os.O_PATH), "rb", 0):
        subprocess.check_call(["fusermount3", "-uz", mountpoint])
        mount_version(f"{dataset}@{numbers[1]}")
        old_process.terminate()
        assert old_process.wait() == 0
    assert read_tree(mountpoint) == {"key": b"new"}


def test_mounts_are_not_stacked(cluster, dataset, mount_version, mountpoint):
    cluster.publish(dataset, {"key": b"old"})
    old_process = mount_version(dataset)
    cluster.publish(dataset, {"key": b"new"})
    with pytest.raises(AssertionError, match="already has a Tidepool mount"):
        mount_version(dataset)
    old_process.terminate()
    mount_version(dataset)
    assert old_process.wait() == 0
    assert read_tree(mountpoint) == {"key": b"new"}


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace needs root")
@pytest.mark.xfail(
    raises=subprocess.TimeoutExpired, reason="the mount cannot see the reader's signals"
)
def test_blocked_reader_outside_the_pid_namespace_can_be_killed(start_cluster, mountpoint):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"data": make_bytes(4 * MIB)})
    command = ["unshare", "--pid", "--kill-child", "tidepool", "mount", "tokens", mountpoint]
    with contextlib.ExitStack() as stack:
        mount = stack.enter_context(
            subprocess.Popen(command, env=os.environ | cluster.environment, stdout=subprocess.PIPE)
        )
        stack.callback(subprocess.run, ["fusermount3", "-uz", mountpoint])
        assert mount.stdout.readline()
        assert (mountpoint / "data").exists()
        cluster.processes["source"].pause()
        arguments = [f"if={mountpoint}/data", "of=/dev/null", "bs=4M", "iflag=direct"]
        reader = stack.enter_context(subprocess.Popen(["dd", *arguments]))
        stack.callback(cluster.processes["source"].resume)
        wait_until(lambda: "(dd) D" in Path(f"/proc/{reader.pid}/stat").read_text())
        reader.kill()
        assert reader.wait(timeout=3) == -signal.SIGKILL


def test_mount_that_waits_for_its_predecessor_can_be_terminated(
    cluster, dataset, mount_version, mountpoint
):
    cluster.publish(dataset, {"key": b"content"})
    mount_version(dataset)
    with cluster.spawn("mount", dataset, mountpoint) as process:
        cluster.wait_for_pin_count(dataset, 2)
        process.terminate()
    assert process.returncode == 130


def test_mount_waits_for_another_that_is_starting(cluster, dataset, mount_version, mountpoint):
    cluster.publish(dataset, {"key": b"content"})
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        parent = os.open(mountpoint.parent, os.O_RDONLY)
        stack.callback(os.close, parent)
        fcntl.flock(parent, fcntl.LOCK_EX)
        mounting = executor.submit(mount_version, dataset)
        with pytest.raises(TimeoutError):
            mounting.result(timeout=2)
    mounting.result()
    assert read_tree(mountpoint) == {"key": b"content"}

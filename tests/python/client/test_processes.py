"""Handles and pins across fork, spawn, pickling, process death and namespaces."""

import multiprocessing
import os
import pickle
import signal
import sys
import tomllib
import zlib
from pathlib import Path

import pytest

import tidepool
from tests.support.cluster import wait_until
from tests.support.load import call_continuously
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(3 * MIB)

# The number of reads varies, because a client bypasses a node that is slow to respond.
READ_FROM_SHARED_MEMORY = """
checksums = set()
while version.client.get_read_counters().memory_bytes < version.stat("data").size:
    checksums.add(zlib.crc32(version.read("data")))
print(*checksums, flush=True)
"""

READER_SCRIPT = f"""
import sys, zlib, tidepool
version = tidepool.open(sys.argv[1])
{READ_FROM_SHARED_MEMORY}
sys.stdin.read()
"""

# Drops its privileges after the imports, because the checkout may be private to root.
CONTAINER_SCRIPT = f"""
import os, subprocess, sys, zlib, tidepool
subprocess.run(["mount", "--bind", sys.argv[1], "/tmp"], check=True)
os.setgroups([])
os.setgid(54321)
os.setuid(54321)
version = tidepool.open(sys.argv[2], config="/tmp/client.toml")
{READ_FROM_SHARED_MEMORY}
sys.stdin.readline()
print(zlib.crc32(version.read("cold")), flush=True)
sys.stdin.read()
"""


@pytest.fixture
def version(publish_objects):
    return publish_objects({"data": CONTENT})


def count_pins(client, dataset):
    return len(client.list_pins(dataset))


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
def test_child_reads_the_deleted_version_of_its_parent(
    client, version, publish_objects, start_method
):
    publish_objects({"data": b"newer"})
    client.delete_version(version.info.path)
    client.collect_garbage()
    with multiprocessing.get_context(start_method).Pool(1) as pool:
        assert pool.apply(version.read, ["data"]) == CONTENT


def test_forked_child_outlives_the_pin_of_its_parent(client, version):
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(2, timeout=60)

    def read_after_collection():
        version.stat("data")
        barrier.wait()
        barrier.wait()
        assert version.read("data") == CONTENT

    child = context.Process(target=read_after_collection, daemon=True)
    child.start()
    barrier.wait()
    version.close()
    client.delete_version(version.info.path)
    client.collect_garbage()
    barrier.wait()
    child.join()
    assert child.exitcode == 0
    wait_until(lambda: count_pins(client, version.dataset) == 0)


def count_arena_references():
    mappings = Path("/proc/self/maps").read_text().splitlines()
    descriptors = [os.path.realpath(path) for path in Path("/proc/self/fd").iterdir()]
    return sum("memfd:tidepool-cache" in name for name in mappings + descriptors)


def test_forked_child_does_not_keep_the_memory_of_a_node_that_restarts(version):
    wait_until(lambda: version.read("data") and count_arena_references())
    with multiprocessing.get_context("fork").Pool(1) as pool:
        assert pool.apply(count_arena_references) == 0


def test_fork_during_reads_disturbs_neither_process(client, version):
    def read_all_objects(_):
        assert version.read_many(version.list_keys()) == [CONTENT]

    def read_and_close():
        assert version.read("data") == CONTENT
        version.close()

    with call_continuously(read_all_objects, thread_count=3):
        for _ in range(20):
            child = multiprocessing.get_context("fork").Process(target=read_and_close, daemon=True)
            child.start()
            child.join(60)
            assert child.exitcode == 0
    assert count_pins(client, version.dataset) == 1


def test_unpickling_a_released_deleted_version_raises(client, version, publish_objects):
    pickled = pickle.dumps(version)
    publish_objects({"data": b"newer"})
    version.close()
    client.delete_version(version.info.path)
    with pytest.raises(tidepool.NotFoundError):
        pickle.loads(pickled)


def test_handle_never_opens_the_same_number_of_another_cluster(version, start_cluster):
    other_cluster = start_cluster(host_count=1)
    assert other_cluster.publish(version.dataset, {"data": b"other"}) == version.number
    other_client = tidepool.Client(other_cluster.client_config)
    with pytest.raises(tidepool.ConflictError, match=version.content_id):
        other_client.open_handle(version.handle)
    with pytest.raises(tidepool.ConflictError, match=version.content_id):
        other_client.open(version.info.path, content_id=version.content_id)
    other_cluster.wait_for_pin_count(version.dataset, 0)


def test_content_id_is_equal_in_commit_listing_and_open(client, dataset):
    with client.publish(dataset) as draft:
        draft.write("data", b"content")
    content_id = draft.published.content_id
    assert [info.content_id for info in client.list_versions(dataset)] == [content_id]
    assert client.open(dataset, content_id=content_id).content_id == content_id


def test_forked_copy_of_a_lost_version_does_not_report_keys_as_absent(cluster, client, version):
    context = multiprocessing.get_context("fork")
    is_released = context.Event()

    def check_key_after_release():
        assert is_released.wait(60)
        with pytest.raises(tidepool.ConflictError, match="parent process"):
            assert "data" in version

    child = context.Process(target=check_key_after_release, daemon=True)
    child.start()
    version.close()
    # After 2 s, `close` leaves the release to the background.
    cluster.wait_for_pin_count(version.info.dataset, 0)
    client.delete_version(version.info.path)
    is_released.set()
    child.join()
    assert child.exitcode == 0


def test_killed_process_leaves_no_pin_or_shared_memory(client, version, start_process):
    version.close()
    process = start_process(sys.executable, "-c", READER_SCRIPT, version.dataset)
    assert int(process.stdout.readline()) == zlib.crc32(CONTENT)
    assert count_pins(client, version.dataset) == 1

    # Only mappings without a name in any file system are reclaimed by the kernel.
    mappings = map(str.split, Path(f"/proc/{process.pid}/maps").read_text().splitlines())
    shared_files = [fields[5] for fields in mappings if fields[1].endswith("s")]
    assert any(file.startswith("/memfd:") for file in shared_files)
    assert not any(file.startswith(("/dev/shm/", "/SYSV")) for file in shared_files)

    process.kill()
    process.wait()
    wait_until(lambda: count_pins(client, version.dataset) == 0)


@pytest.mark.skipif(os.geteuid() != 0, reason="creating namespaces and changing the user need root")
def test_client_in_a_container_needs_only_the_socket(start_cluster, start_process, tmp_path):
    cluster = start_cluster("--set", "host.socket_mode=0o666", host_count=1)
    cluster.publish("tokens", {"cold": CONTENT[::-1], "data": CONTENT})
    client = tidepool.Client(cluster.client_config)
    config = tomllib.loads(cluster.client_config.read_text())
    socket_path = Path(config["node_socket"])
    for shard_socket in filter(Path.is_socket, socket_path.parent.iterdir()):
        (tmp_path / shard_socket.name).hardlink_to(shard_socket)
    (tmp_path / "client.toml").write_text(
        f"metadata = {config['metadata']}\nnode_socket = '/tmp/{socket_path.name}'\n"
    )
    tmp_path.chmod(0o755)

    namespaces = ["unshare", "--pid", "--mount", "--ipc", "--mount-proc", "--fork"]
    process = start_process(*namespaces, sys.executable, "-c", CONTAINER_SCRIPT, tmp_path, "tokens")
    assert int(process.stdout.readline()) == zlib.crc32(CONTENT)

    # Once the pin of another dead process is gone, the node has also checked the container's.
    script = (
        "import os, sys, tidepool; v = tidepool.open('tokens', config=sys.argv[1]); os._exit(0)"
    )
    assert start_process(sys.executable, "-c", script, cluster.client_config).wait() == 0
    wait_until(lambda: count_pins(client, "tokens") < 2)
    client.delete_version("tokens@1")
    assert client.collect_garbage().blob_count == 0
    print(file=process.stdin, flush=True)
    assert int(process.stdout.readline()) == zlib.crc32(CONTENT[::-1])

    os.killpg(process.pid, signal.SIGKILL)
    wait_until(lambda: count_pins(client, "tokens") == 0)

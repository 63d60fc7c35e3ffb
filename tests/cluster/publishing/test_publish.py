"""`tidepool publish`: round trips, bases, many writers, and failures that publish nothing."""

import json
import mmap
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import pytest

from tests.support.cluster import WITHOUT_BACKGROUND_COLLECTION, wait_until
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import KIB, MIB, make_bytes, write_tree

EDGE_CASE_OBJECTS = {
    "empty": b"",
    ".hidden": b"h",
    "-leading dash": b"d",
    "with space/and % sign?.txt": b"s",
    "données/日本語.bin": make_bytes(16 * KIB + 1),
    "line\nbreak": b"n",
    "a/b/c/d/e/f": make_bytes(MIB - 1),
    "large": make_bytes(9 * MIB + 5),
}


def start_slow_cluster(start_cluster, *arguments):
    """Returns a cluster on which a 64 MiB file is still being read after its upload has begun."""
    settings = ["source.limits.write_rate=256KiB/s", "client.upload_buffer=16MiB"]
    return start_cluster(
        WITHOUT_BACKGROUND_COLLECTION, *arguments, "--set", *settings, host_count=1
    )


def wait_for_upload(cluster):
    source = cluster.processes["source"]
    wait_until(lambda: source.get_metric("tidepool_source_server_written_bytes_total") > 64 * KIB)


@pytest.mark.parametrize("source_kind", ["server", "s3", "directory"])
def test_real_tree_returns_identical_through_another_host(
    request, start_cluster, tmp_path, source_kind
):
    if source_kind == "s3":
        minio = request.getfixturevalue("minio")
        cluster = start_cluster(
            "--source", f"s3://{minio.create_bucket()}/pool/", environment=minio.environment
        )
    elif source_kind == "directory":
        cluster = start_cluster("--source", tmp_path / "shared directory")
    else:
        cluster = start_cluster()
    tree = Path(sys.prefix) / "include/boost/spirit"

    version = cluster.run_json("publish", "headers", tree, host=0)
    cluster.run("get", "headers", tmp_path / "copy", host=2)

    assert version["object_count"] > 1000
    subprocess.run(["diff", "--recursive", "--brief", tree, tmp_path / "copy"], check=True)


def test_edge_case_names_and_sizes_round_trip(cluster, dataset, tmp_path):
    tree = write_tree(tmp_path / "tree", EDGE_CASE_OBJECTS)
    version = cluster.run_json("publish", dataset, f"{tree}/")
    assert version["total_bytes"] == sum(map(len, EDGE_CASE_OBJECTS.values()))
    assert cluster.download(dataset, tmp_path / "copy", host=1) == EDGE_CASE_OBJECTS


def test_object_larger_than_every_buffer_and_cache_round_trips(start_cluster):
    cluster = start_cluster(
        "--set", "client.upload_buffer=16MiB", host_count=2, memory="16MiB", flash="0"
    )
    content = make_bytes(150 * MIB + 3)
    cluster.publish("large", {"object": content})
    assert cluster.run("cat", "large/object", host=1).stdout == content


def test_base_is_extended_and_stays_unchanged(cluster, dataset, tmp_path):
    first = {"kept": b"1", "replaced": b"2", "removed": b"3"}
    cluster.publish(dataset, first)
    cluster.publish(
        dataset, {"replaced": b"22", "added": b"4"}, "--base", "1", "--remove", "removed"
    )

    assert cluster.download(f"{dataset}@1", tmp_path / "1") == first
    assert cluster.download(dataset, tmp_path / "2") == {
        "kept": b"1",
        "replaced": b"22",
        "added": b"4",
    }


def test_writers_on_several_hosts_share_one_draft(cluster, dataset, tmp_path):
    def write_as_rank(rank, *arguments, **options):
        tree = write_tree(tmp_path / f"rank-{rank}", {"weights": make_bytes(MIB, rank)})
        shared = ["--draft", "step-1", "--attempt", "job-7", "--writer", rank, "--prefix", rank]
        cluster.run("publish", dataset, tree, *shared, *arguments, host=rank, **options)

    write_as_rank(1, "--no-commit")
    write_as_rank(2, "--no-commit")
    write_as_rank(0, exit_code=2)  # It would commit without the other writers.
    cluster.run("ls", dataset, exit_code=3)
    write_as_rank(0, "--commit-writers", "0,1,2")

    expected = {f"{rank}/weights": make_bytes(MIB, rank) for rank in range(3)}
    assert cluster.download(dataset, tmp_path / "copy") == expected


@pytest.mark.parametrize(
    ("arguments", "exit_code", "message"),
    [
        (["missing"], 3, "missing"),
        (["tree/file"], 2, "not a directory"),
        (["tree", "--base", "9"], 3, "version 9"),
        (["tree", "--base", "nine"], 3, "nine"),
        (["tree", "--base", "0"], 2, "positive number"),
    ],
)
def test_invalid_arguments_publish_nothing(
    cluster, dataset, tmp_path, arguments, exit_code, message
):
    cluster.publish(dataset, {"file": b"1"})
    write_tree(tmp_path / "tree", {"file": b"2"})
    result = cluster.run("publish", dataset, *arguments, exit_code=exit_code, cwd=tmp_path)
    assert message in result.stderr
    assert cluster.list_versions(dataset) == [1]


def test_unreadable_file_publishes_nothing(cluster, dataset, tmp_path):
    write_tree(tmp_path, {"readable": b"1", "secret": b"2"})
    (tmp_path / "secret").chmod(0)
    # Root reads any file unless it gives up these capabilities.
    prefix = (
        ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"]
        if os.geteuid() == 0
        else []
    )

    result = cluster.run("publish", dataset, tmp_path, exit_code=4, command_prefix=prefix)

    assert "secret" in result.stderr
    cluster.run("ls", dataset, exit_code=3)


@pytest.mark.parametrize(
    "create_entry",
    [os.mkfifo, lambda path: path.symlink_to("missing"), lambda path: path.symlink_to(".")],
    ids=["fifo", "dangling link", "link cycle"],
)
def test_entry_without_content_publishes_nothing(cluster, dataset, tmp_path, create_entry):
    create_entry(write_tree(tmp_path, {"file": b"1"}) / "special")
    result = cluster.run("publish", dataset, tmp_path, exit_code=None)
    assert result.returncode > 0
    assert "special" in result.stderr
    cluster.run("ls", dataset, exit_code=3)


def test_file_that_changes_while_published_publishes_nothing(start_cluster, tmp_path):
    cluster = start_slow_cluster(start_cluster)
    path = write_tree(tmp_path, {"changing": bytes(64 * MIB)}) / "changing"

    with cluster.spawn("publish", "model", tmp_path, text=True) as publisher:
        wait_for_upload(cluster)
        with path.open("r+b") as file:
            file.write(b"changed")
        cluster.set_source_limits("")
        assert "changing" in publisher.communicate()[1]

    assert publisher.returncode == 5
    cluster.run("ls", "model", exit_code=3)


@pytest.mark.parametrize(
    ("signal_number", "exit_code"), [(signal.SIGINT, 130), (signal.SIGKILL, -9)]
)
def test_interrupted_publish_publishes_nothing(start_cluster, tmp_path, signal_number, exit_code):
    cluster = start_slow_cluster(start_cluster)
    write_tree(tmp_path, {"large": bytes(64 * MIB)})

    with cluster.spawn("publish", "model", tmp_path) as publisher:
        wait_for_upload(cluster)
        publisher.send_signal(signal_number)

    assert publisher.returncode == exit_code
    cluster.run("ls", "model", exit_code=3)
    if signal_number == signal.SIGINT:
        assert cluster.run_json("gc")["draft_count"] == 1


def test_interrupted_publish_waits_for_a_slow_abort(start_cluster, tmp_path):
    cluster = start_slow_cluster(start_cluster)
    write_tree(tmp_path, {"large": bytes(64 * MIB)})

    with cluster.spawn("publish", "model", tmp_path) as publisher:
        wait_for_upload(cluster)
        for meta in cluster.get_processes("meta"):
            meta.pause()
        publisher.send_signal(signal.SIGINT)
        with pytest.raises(subprocess.TimeoutExpired):
            publisher.wait(timeout=0.5)
        for meta in cluster.get_processes("meta"):
            meta.resume()

    assert cluster.run_json("gc")["draft_count"] == 1


@pytest.mark.parametrize("command", ["publish", "import"])
@pytest.mark.parametrize("parent", [None, "/dev/shm"], ids=["disk", "memory"])
def test_write_through_a_mapping_publishes_nothing(start_cluster, command, parent):
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        cluster = start_slow_cluster(start_cluster, f"--import-root={directory}")
        path = write_tree(Path(directory), {"mapped": bytes(48 * MIB)}) / "mapped"
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = mapping[-1] = 1  # Further writes to these pages change no timestamp.
            with cluster.spawn(command, "model", directory, text=True) as publisher:
                wait_for_upload(cluster)
                mapping[0] = mapping[-1] = 2
                cluster.set_source_limits("")
                assert "changed" in publisher.communicate()[1]

    assert publisher.returncode == 5
    cluster.run("ls", "model", exit_code=3)


@pytest.mark.parametrize("command", ["publish", "import"])
@pytest.mark.parametrize("is_written", [False, True])
def test_mapping_that_ends_during_the_read_is_detected(start_cluster, command, is_written):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster = start_slow_cluster(start_cluster, f"--import-root={directory}")
        path = write_tree(Path(directory), {"mapped": bytes(80 * MIB)}) / "mapped"
        with cluster.spawn(command, "model", directory, text=True) as publisher:
            wait_for_upload(cluster)
            with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                # After a read of its page, a write changes no timestamp on tmpfs.
                if mapping[0] == mapping[-1] == 0 and is_written:
                    mapping[0] = mapping[-1] = 1
            cluster.set_source_limits("")
            assert ("changed" in publisher.communicate()[1]) == is_written

    assert publisher.returncode == (5 if is_written else 0)


@pytest.mark.parametrize("target", ["a/moved", "a/.index"])
def test_file_that_moves_into_a_listed_directory_is_not_omitted(start_cluster, tmp_path, target):
    cluster = start_slow_cluster(start_cluster)
    shards = {f"a/{index}": bytes(5 * MIB) for index in range(32)}
    write_tree(tmp_path, shards | {"a/.index": bytes(5 * MIB), "z/moved": b"content"})

    with cluster.spawn("publish", "model", tmp_path, text=True) as publisher:
        wait_for_upload(cluster)
        (tmp_path / "z/moved").rename(tmp_path / target)
        cluster.set_source_limits("")
        assert "changed" in publisher.communicate()[1]

    assert publisher.returncode == 5
    cluster.run("ls", "model", exit_code=3)


def restore_hangup():
    """The tests may run under `nohup`."""
    signal.signal(signal.SIGHUP, signal.SIG_DFL)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP])
def test_signal_before_a_short_publish_publishes_nothing(cluster, dataset, tmp_path, signal_number):
    directory = write_tree(tmp_path / "input", {"key": b"content"})
    config = tmp_path / "client.toml"
    os.mkfifo(config)  # The command opens it after it has installed its signal handlers.
    cluster.publish(dataset, {"key": b"first"})
    for _ in range(5):  # A call that happens to be slow also notices the signal.
        with (
            cluster.spawn(
                "publish", dataset, directory, "--config", config, preexec_fn=restore_hangup
            ) as publisher,
            config.open("w") as file,
        ):
            publisher.send_signal(signal_number)
            file.write(cluster.client_config.read_text())
        assert publisher.returncode == 130
    assert cluster.list_versions(dataset) == [1]


def open_closed_pipe():
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    return os.fdopen(write_descriptor, "wb")


def open_full_device():
    return Path("/dev/full").open("wb")


@pytest.mark.parametrize("open_output", [open_closed_pipe, open_full_device])
def test_output_error_after_a_commit_gives_exit_code_zero(cluster, dataset, tmp_path, open_output):
    directory = write_tree(tmp_path, {"key": b"content"})
    for arguments in (
        ["publish", dataset, directory],
        ["rollback", f"{dataset}@1"],
        ["mark-complete", dataset],
    ):
        with open_output() as output, cluster.spawn(*arguments, stdout=output) as process:
            assert b"the commit has succeeded" in process.stderr.read()
        assert process.returncode == 0
    assert cluster.list_versions(dataset) == [1, 2]


def test_checkpoint_caches_the_files_that_it_reuses(start_cluster):
    cluster = start_cluster(host_count=1)
    objects = {"frozen": make_bytes(5 * MIB), "small": b"content"}
    cluster.publish("model", objects)
    cluster.publish("model", objects | {"adapter": b"new"}, "--checkpoint", "--base=latest")
    report = cluster.run_json("warm", "model@2/frozen", "--check")
    assert report["cached_bytes"] == report["total_bytes"]


@pytest.mark.parametrize("command", ["publish", "rollback"])
@pytest.mark.parametrize("is_repeated", [False, True], ids=["once", "repeated"])
def test_interrupt_during_a_commit_reports_an_unknown_outcome(
    start_cluster, minio, tmp_path, command, is_repeated
):
    is_committing, may_commit = threading.Event(), threading.Event()

    def delay_second_commit(request):
        if request.command == "PUT" and re.search(r"/versions/0*2\.", request.path):
            is_committing.set()
            may_commit.wait(timeout=60)

    with run_s3_proxy(minio, delay_second_commit) as environment:
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("model", {"weights": b"1"})
        input_directory = write_tree(tmp_path / "input", {"weights": b"2"})
        arguments = ["model", input_directory] if command == "publish" else ["model@1"]
        with cluster.spawn(command, *arguments, "--json") as process:
            assert is_committing.wait(timeout=60)
            for meta in cluster.get_processes("meta"):
                meta.pause()
            process.send_signal(signal.SIGINT)
            if is_repeated:
                wait_until(lambda: process.send_signal(signal.SIGINT) or process.poll() is not None)
            error_output = process.communicate()[1]
        may_commit.set()
        for meta in cluster.get_processes("meta"):
            meta.resume()

    assert process.returncode == 75
    assert "may still take effect" in json.loads(error_output)["error"]["message"]

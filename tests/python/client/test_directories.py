"""`publish_directory`, `open_directory`, and the examples that use them."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import torch

import tidepool
from tests.support.documentation import extract_example
from tests.support.trees import read_tree, write_tree
from tidepool import directories

EXAMPLES_DIRECTORY = Path(__file__).parents[3] / "examples"


@pytest.fixture
def parent(tmp_path, monkeypatch):
    """The default parent of the temporary directories."""
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "parent"))
    return tmp_path / "parent"


def test_manual_example():
    exec(extract_example("directories.md", "python"), {})


def test_round_trip_leaves_no_files(dataset, parent, tmp_path, monkeypatch):
    monkeypatch.setattr(directories, "_BATCH_SIZE", 1000)
    files = {"a/ü b": random.Random(0).randbytes(50_001), "a/c/empty": b"", "ab": b"1"}
    (tmp_path / "outside").write_bytes(b"target")
    with tidepool.publish_directory(dataset, draft="final") as directory:
        write_tree(directory, files)
        (directory / "link").symlink_to(tmp_path / "outside")
    with tidepool.open_directory(f"{dataset}@final") as directory:
        assert read_tree(directory) == files | {"link": b"target"}
    with tidepool.open_directory(f"tidepool://{dataset}@1/a/") as directory:
        assert read_tree(directory) == {"ü b": files["a/ü b"], "c/empty": b""}
    with pytest.raises(tidepool.NotFoundError), tidepool.open_directory(f"{dataset}/ab"):
        pass
    assert not list(parent.iterdir())
    assert (tmp_path / "outside").exists()


@pytest.mark.parametrize("error_type", [KeyboardInterrupt, tidepool.NotFoundError])
def test_failed_or_empty_block_publishes_nothing(client, dataset, parent, error_type):
    with pytest.raises(error_type), tidepool.publish_directory(dataset) as directory:
        if error_type is KeyboardInterrupt:
            (directory / "file").write_text("prefix")
            raise KeyboardInterrupt
    assert client.list_drafts(dataset) == list(parent.iterdir()) == []
    with pytest.raises(tidepool.NotFoundError):
        client.list_versions(dataset)


@pytest.mark.parametrize("cause", ["still writes", "Orbax", "changed", "broken", "fenced"])
def test_failed_publish_keeps_the_files(client, dataset, parent, start_process, monkeypatch, cause):
    write_directory = tidepool.Draft.write_directory

    def write_and_change(draft, directory):
        write_directory(draft, directory)
        (directory / "late").write_text("late")

    with (
        pytest.raises(tidepool.TidepoolError, match=cause) as failure,
        tidepool.publish_directory(dataset, draft="name") as directory,
    ):
        (directory / "file").write_text("content")
        if cause == "still writes":
            script = 'exec 3>>"$0"; echo; read line'
            start_process("sh", "-c", script, directory / "file").stdout.readline()
        elif cause == "Orbax":
            (directory / "state.orbax-checkpoint-tmp").mkdir()
        elif cause == "changed":
            monkeypatch.setattr(tidepool.Draft, "write_directory", write_and_change)
        elif cause == "broken":
            (directory / "link").symlink_to("absent")
        else:
            client.publish(dataset, draft="name").abort()
    assert str(directory) in failure.value.__notes__[0]
    with pytest.raises(tidepool.NotFoundError), tidepool.open_directory(dataset):
        pass
    assert (directory / "file").read_text() == "content"
    assert client.list_drafts(dataset) == []


def test_next_call_removes_the_directory_of_a_killed_process(dataset, parent, start_process):
    program = f"""
import tidepool
with tidepool.publish_directory({dataset!r}, parent_directory={str(parent)!r}) as directory:
    (directory / "file").write_text("prefix")
    print(directory, flush=True)
    input()
"""
    process = start_process(sys.executable, "-c", program)
    other_directory = Path(process.stdout.readline().strip())
    with tidepool.publish_directory(dataset) as directory:
        (directory / "file").write_text("whole")
    assert (other_directory / "file").exists()
    process.kill()
    process.wait()
    with tidepool.open_directory(dataset) as directory:
        assert read_tree(directory) == {"file": b"whole"}
    assert not list(parent.iterdir())


def test_call_keeps_the_active_directory_of_another_host(dataset, parent, start_process):
    program = f"""
import fcntl, tidepool
from tidepool import _temporary_directories
fcntl.flock = lambda *_: None  # A host-local lock is invisible to this test's host.
_temporary_directories._read_boot_id = lambda: "other-host"
with tidepool.publish_directory({dataset!r}, parent_directory={str(parent)!r}) as directory:
    (directory / "first").write_text("1")
    print(flush=True)
    input()
    directory.mkdir(parents=True, exist_ok=True)  # As `save_pretrained` does.
    (directory / "second").write_text("2")
"""
    process = start_process(sys.executable, "-c", program)
    process.stdout.readline()
    with tidepool.publish_directory(f"{dataset}-other") as directory:
        (directory / "file").write_text("whole")
    process.communicate("\n")
    with tidepool.open_directory(dataset) as directory:
        assert read_tree(directory) == {"first": b"1", "second": b"2"}


def test_named_writers_form_one_version(client, dataset, parent):
    writers = ["rank-0", "rank-1", "rank-2"]
    drafts = [
        client.publish(dataset, draft="step", attempt_token="1", writer=each) for each in writers
    ]
    for name, draft in zip(writers, drafts, strict=True):
        if name == "rank-2":
            with pytest.raises(tidepool.ConflictError, match="has not finished"):
                drafts[0].commit(writers)
        with tidepool.publish_directory(draft) as directory:
            if name != "rank-1":
                (directory / name).write_text(name)
    with tidepool.open_directory(drafts[0].commit(writers).path) as directory:
        assert read_tree(directory) == {"rank-0": b"rank-0", "rank-2": b"rank-2"}


@pytest.mark.parametrize("key", ["../outside", "/outside", "a//b"])
def test_download_refuses_a_key_that_is_no_relative_path(publish_objects, parent, key):
    with (
        pytest.raises(tidepool.InvalidArgumentError, match="relative path"),
        tidepool.open_directory(publish_objects({key: b"1"})),
    ):
        pass
    assert not list(parent.iterdir())


def test_download_refuses_a_version_above_the_free_space(publish_objects, parent, monkeypatch):
    usage = shutil.disk_usage("/")._replace(free=9)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with (
        pytest.raises(tidepool.StorageFullError, match="needs 10 bytes"),
        tidepool.open_directory(publish_objects({"file": bytes(10)})),
    ):
        pass


def test_orbax_example_resumes_exactly(dataset):
    pytest.importorskip("orbax.checkpoint")

    def run_example(name, step_count):
        command = [sys.executable, EXAMPLES_DIRECTORY / "orbax_checkpoints.py", name, step_count]
        return subprocess.check_output(command, text=True).splitlines()

    assert run_example(dataset, "7")[:5] + run_example(dataset, "10") == run_example(
        f"{dataset}-whole", "10"
    )


@pytest.mark.parametrize("host_count", [1, 2])
def test_trainer_example_resumes_exactly(
    client, dataset, tmp_path, start_ranks, monkeypatch, host_count
):
    pytest.importorskip("transformers")
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    monkeypatch.setenv("HF_HUB_DISABLE_TELEMETRY", "1")
    # Each rank is the first of its host, and has its own output directory.
    # `Trainer` cannot resume on the device "cpu:0", which is the default with several ranks.
    (launcher := tmp_path / "launch.py").write_text(f"""
import os, runpy, sys
os.environ.update(LOCAL_RANK="0", LOCAL_WORLD_SIZE="1", ACCELERATE_TORCH_DEVICE="cpu")
sys.argv[2] += os.environ["RANK"]
runpy.run_path({str(EXAMPLES_DIRECTORY / "hugging_face_trainer.py")!r}, run_name="__main__")
""")
    for name, step_count in [(dataset, 5), (dataset, 10), (f"{dataset}-whole", 10)]:
        ranks = start_ranks(
            host_count, launcher, name, tmp_path / f"{name}-{step_count}", step_count
        )
        assert [rank.wait() for rank in ranks] == [0] * host_count
    assert [info.draft for info in client.list_versions(dataset)] == [
        "checkpoint-5",
        "checkpoint-10",
    ]
    with client.open(f"{dataset}-model") as resumed, client.open(f"{dataset}-whole-model") as whole:
        assert resumed.read("model.safetensors") == whole.read("model.safetensors")


@pytest.mark.parametrize("target", ["cache", "cache/weights"])
def test_open_file_behind_a_symbolic_link_is_refused(dataset, tmp_path, target):
    (tmp_path / "cache").mkdir()
    with (
        (tmp_path / "cache/weights").open("wb"),
        pytest.raises(tidepool.ConflictError, match="still writes"),
        tidepool.publish_directory(dataset, parent_directory=tmp_path) as directory,
    ):
        (directory / "link").symlink_to(tmp_path / target)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a writer that has ended")
def test_idle_background_writer_does_not_leave_an_incomplete_version(dataset, parent):
    may_continue = threading.Event()

    def write_second_file(directory):
        may_continue.wait()
        with contextlib.suppress(FileNotFoundError):
            (directory / "second").write_text("2")

    with ThreadPoolExecutor(1) as executor:
        try:
            with tidepool.publish_directory(dataset) as directory:
                (directory / "first").write_text("1")
                executor.submit(write_second_file, directory)
        except tidepool.ConflictError:
            return
        finally:
            may_continue.set()
    with tidepool.open_directory(dataset) as directory:
        assert read_tree(directory) == {"first": b"1", "second": b"2"}


@pytest.mark.parametrize("is_shared", [False, True])
def test_file_is_refused_while_a_mapping_can_change_it(dataset, parent, is_shared):
    refusal = pytest.raises(tidepool.ConflictError, match="still writes")
    with (
        refusal if is_shared else contextlib.nullcontext(),
        tidepool.publish_directory(dataset) as directory,
    ):
        (path := directory / "ü weights").write_bytes(bytes(8))
        weights = torch.from_file(str(path), shared=is_shared, size=8, dtype=torch.uint8)
        weights[:4] = 1
    assert path.exists() == is_shared


def test_interrupt_ends_a_download_while_the_source_is_down(
    start_cluster, dataset, tmp_path, start_process
):
    parent = tmp_path / "parent"
    cluster = start_cluster(host_count=1)
    cluster.publish(dataset, {"weights": random.Random(0).randbytes(1 << 20)})
    program = """
import signal, sys, tidepool
from tidepool import directories
signal.signal(signal.SIGINT, signal.default_int_handler)
batch_pieces = directories._batch_pieces
def batch_and_report(*arguments):
    yield from batch_pieces(*arguments)
    print("started", flush=True)
directories._batch_pieces = batch_and_report
version = tidepool.open(sys.argv[1], config=sys.argv[2])
print(version.list_keys(), flush=True)
input()
try:
    with tidepool.open_directory(version, parent_directory=sys.argv[3]):
        pass
except KeyboardInterrupt:
    sys.exit(130)
"""
    process = start_process(sys.executable, "-c", program, dataset, cluster.client_config, parent)
    process.stdout.readline()
    cluster.processes["source"].pause()
    print(file=process.stdin, flush=True)
    assert process.stdout.readline() == "started\n"
    process.send_signal(signal.SIGINT)
    assert process.wait(120) == 130
    assert not list(parent.iterdir())


def test_read_only_subdirectory_is_removed(dataset, parent, tmp_path):
    (outside := tmp_path / "outside").mkdir()
    (outside / "file").write_text("target")
    outside.chmod(0o555)
    program = """
import shutil, sys, tidepool
with tidepool.publish_directory(sys.argv[1], parent_directory=sys.argv[2]) as directory:
    shutil.copytree(sys.argv[3], directory / "copy")
    (directory / "link").symlink_to(sys.argv[3])
"""
    # Without its capabilities, root has only the rights of a file's owner.
    command = ["setpriv", "--bounding-set=-all"] if os.getuid() == 0 else []
    subprocess.run([*command, sys.executable, "-c", program, dataset, parent, outside], check=True)
    assert not list(parent.iterdir())
    assert outside.stat().st_mode & 0o777 == 0o555

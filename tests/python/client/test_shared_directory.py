"""A source directory to which several Unix users publish."""

import itertools
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from tests.support.cluster import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")

GROUP_ID = 54320
OWNER_ID, OTHER_USER_ID = 54321, 54322

# The import precedes the change of the user, because the checkout may be private to root.
PREAMBLE = f"""
import os, sys, tidepool
client = tidepool.connect()
os.setgroups([])
os.setgid({GROUP_ID})
os.setuid(int(sys.argv[1]))
os.umask(0o077)
def publish_dataset(name, **options):
    with client.publish(name, **options) as draft:
        draft.write("weights", b"content")
def wait_for_test():
    print(flush=True)
    sys.stdin.readline()
"""


@pytest.fixture
def source():
    with tempfile.TemporaryDirectory() as name:
        os.chown(name, 0, GROUP_ID)
        Path(name).chmod(0o3750)
        yield Path(name)


@pytest.fixture
def cluster(source, start_cluster):
    """Its metadata nodes have no capabilities, so they have only the rights of a file's owner."""
    cluster = start_cluster("--source", source, host_count=0)
    cluster.stop()
    cluster.run(
        "up",
        "--data-dir",
        cluster.directory,
        command_prefix=["setpriv", "--bounding-set=-all", f"--groups={GROUP_ID}"],
    )
    return cluster


def spawn_as(cluster, user_id, program):
    return subprocess.Popen(
        [sys.executable, "-c", PREAMBLE + program, str(user_id)],
        env=os.environ | cluster.environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )


def run_as(cluster, user_id, program):
    """Returns the standard error of `program` if it fails."""
    with spawn_as(cluster, user_id, program) as process:
        error = process.communicate()[1]
    return error if process.returncode else None


def test_publisher_cannot_change_the_files_of_another_user(source, cluster):
    assert run_as(cluster, OWNER_ID, "publish_dataset('model')") is None
    assert run_as(cluster, OTHER_USER_ID, "publish_dataset('other')") is None
    blob = source / cluster.run_json("plan", "model/weights")[0]["blob"]
    record = next(path for path in source.glob("control/**/*") if path.is_file())
    for statement in (
        *(f"open('{path}', 'w')" for path in (blob, record, source / "control/new")),
        *(f"os.remove('{path}')" for path in (blob, record)),
        *(f"os.rename('{path}', '{path}-2')" for path in (blob, *blob.parents[:3])),
        f"open('{blob}-new', 'x'); os.replace('{blob}-new', '{blob}')",
    ):
        assert "PermissionError" in (run_as(cluster, OTHER_USER_ID, statement) or ""), statement
    assert (
        run_as(cluster, OTHER_USER_ID, "assert client.open('model').read('weights') == b'content'")
        is None
    )


def test_foreign_entries_block_neither_publishes_nor_collection(source, cluster):
    assert run_as(cluster, OWNER_ID, "publish_dataset('model')") is None
    blob = source / cluster.run_json("plan", "model/weights")[0]["blob"]
    program = (
        f"os.mkdir('{blob.parent}/private'); os.symlink('loop', '{source}/.tidepool-uploads/loop')"
    )
    assert run_as(cluster, OTHER_USER_ID, program) is None
    assert run_as(cluster, OWNER_ID, "publish_dataset('model')") is None
    cluster.run("delete", "model@1")
    wait_until(lambda: cluster.run("gc") and not blob.exists())


def test_ended_attempts_leave_no_directory(source, cluster):
    for user_id in (OWNER_ID, OTHER_USER_ID):
        program = "publish_dataset('model', draft='repeated', attempt_token='first')"
        assert run_as(cluster, user_id, program) is None
    program = """
client.publish("model").abort()
with client.publish("model", base="latest") as draft:
    draft.remove("weights")
"""
    assert run_as(cluster, OWNER_ID, program) is None
    cluster.run("delete", "model@1")
    wait_until(lambda: cluster.run("gc") and not list(source.glob("datasets/model/*")))


def test_fenced_writer_gets_a_conflict_after_collection(source, cluster):
    program = """
draft = client.publish("model", draft="step")
wait_for_test()
draft.write("weights", b"content")
draft.finish()
"""
    with spawn_as(cluster, OWNER_ID, program) as writer:
        assert writer.stdout.readline()
        [attempt_directory] = source.glob("datasets/model/*")
        cluster.publish("model", {"weights": b"newer"}, "--draft", "step")
        wait_until(lambda: cluster.run("gc") and not attempt_directory.exists())
        assert "ConflictError" in writer.communicate()[1]


def test_other_user_cannot_occupy_the_blob_names_of_a_draft(source, cluster):
    program = """
with client.publish("model") as draft, draft.open("large") as file:
    file.write(bytes(17 << 20))
    draft.write("first", b"1")
    draft.preview()
    wait_for_test()
    file.write(b"1" * (60 << 20))
    draft.write("second", b"2")
version = client.open("model")
assert version.read("large") == bytes(17 << 20) + b"1" * (60 << 20)
assert version.read("second") == b"2"
"""
    with spawn_as(cluster, OWNER_ID, program) as writer:
        writer.stdout.readline()
        existing_paths, successor_paths = set(source.glob("datasets/model/*/*")), set()
        for path in existing_paths:
            prefix, _, sequence = path.stem.rpartition("-")
            for offset, suffix in itertools.product(range(4), ["", ".0", ".1"]):
                successor_paths.add(path.with_name(f"{prefix}-{int(sequence) + offset}{suffix}"))
        names = list(map(str, successor_paths - existing_paths))
        assert names
        assert run_as(cluster, OTHER_USER_ID, f"for name in {names}: open(name, 'x')") is None
        error = writer.communicate()[1]
    assert writer.returncode == 0, error


def test_doctor_names_each_unprotected_path(source, cluster):
    cluster.publish("model", {"weights": b"content"})
    blob = source / cluster.run_json("plan", "model/weights")[0]["blob"]
    assert b"mode 3750" not in cluster.run("doctor").stdout
    for path, mode in ((blob, 0o660), (source / "datasets", 0o2770), (source, 0o770)):
        path.chmod(mode)
        assert f'owner of "{path}"'.encode() in cluster.run("doctor").stdout

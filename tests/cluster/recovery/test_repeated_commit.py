"""Repetitions of a commit after a recovery has erased its draft."""

import pytest

import tidepool
from tests.support.cluster import ADOPTING_GC, wait_until
from tests.support.trees import MIB, make_bytes, write_tree


def test_repeated_commit_returns_its_number(start_cluster):
    cluster = start_cluster(host_count=0)
    client = tidepool.Client(cluster.client_config)
    draft = client.publish("model", writer="0")
    other_writer = client.join_draft(draft.handle, "1")
    other_writer.finish()
    draft.write("weights", b"1")
    assert draft.commit(["0", "1"]).number == 1
    cluster.run("recover")
    cluster.publish("model", {"weights": b"2"})

    assert other_writer.commit(["0", "1"]).number == 1


def test_repeated_publish_command_succeeds(start_cluster, tmp_path):
    cluster = start_cluster(host_count=0)
    command = ["publish", "model", write_tree(tmp_path, {"weights": b"1"}), "--draft=step"]
    command += ["--attempt=1", "--writer=0", "--commit-writers=0"]
    cluster.run(*command)
    cluster.run("recover")
    number = cluster.publish("model", {"weights": b"2"})

    assert cluster.run_json(*command)["version"] == 1
    write_tree(tmp_path, {"weights": b"3"})
    assert "already committed as model@1" in cluster.run(*command, exit_code=5).stderr
    assert cluster.list_versions("model") == [1, number]


@pytest.mark.parametrize("is_erased", [False, True])
def test_repeated_publish_command_succeeds_without_its_base(start_cluster, tmp_path, is_erased):
    cluster = start_cluster(host_count=0)
    unchanged_files = {"config": b"0", "embeddings": make_bytes(2 * MIB)}
    cluster.publish("model", unchanged_files | {"log": b"0"})
    write_tree(tmp_path, unchanged_files | {"weights": b"1"})
    command = ["publish", "model", tmp_path, "--draft=step", "--base=latest", "--attempt=1"]
    command += ["--writer=0", "--commit-writers=0"]
    cluster.run(*command, "--remove=log")
    cluster.run("delete", "model@1")
    wait_until(lambda: cluster.run_json("gc")["held_version_count"] == 0)
    if is_erased:
        cluster.run("recover")

    assert cluster.run_json(*command, "--remove=log")["version"] == 2
    cluster.run(*command, exit_code=5)
    cluster.run(*command, "--remove=log", "--remove=absent", exit_code=5)
    assert "already committed as model@2" in cluster.run(*command, "--mirror", exit_code=5).stderr
    assert cluster.list_versions("model") == [2]
    cluster.run(*ADOPTING_GC)
    cluster.run("verify", "model")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its removals need the base")
def test_repeated_mirror_succeeds_without_its_base(start_cluster, tmp_path):
    cluster = start_cluster(host_count=0)
    cluster.publish("model", {"config": b"0"})
    command = ["publish", "model", write_tree(tmp_path, {"weights": b"1"}), "--draft=step"]
    command += ["--base=latest", "--mirror", "--attempt=1", "--writer=0", "--commit-writers=0"]
    for arguments in (command, ["delete", "model@1"], ["gc"]):
        cluster.run(*arguments, exit_code=None).check_returncode()

    cluster.run(*command)


def test_repeated_commit_of_a_collected_version_has_no_other_content_id(start_cluster):
    cluster = start_cluster(host_count=0)
    client = tidepool.Client(cluster.client_config)
    draft = client.publish("model", writer="0")
    draft.write("weights", b"1")
    draft.finish()
    expected = draft.commit(["0"])
    cluster.run("delete", "model@1")
    wait_until(lambda: cluster.run("gc") and not cluster.list_blobs("model"))

    repeated = draft.commit(["0"])
    assert repeated.number == expected.number
    assert repeated.content_id in (expected.content_id, "")

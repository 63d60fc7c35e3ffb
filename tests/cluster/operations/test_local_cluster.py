"""`tidepool up`, `down` and `status`."""

import json
import shutil
import socket
import subprocess

import pytest

from tests.support.cluster import Cluster, run_tidepool, wait_until


def get_alive_nodes(cluster):
    return {node["name"] for node in cluster.run_json("status")["nodes"] if node["is_alive"]}


def test_up_starts_every_role_and_data_survives_down(start_cluster):
    cluster = start_cluster(host_count=2)
    roles = [process.role for process in cluster.processes.values()]
    assert roles == ["etcd"] * 3 + ["source"] + ["meta"] * 2 + ["regional"] + ["host"] * 2
    assert get_alive_nodes(cluster) == {"regional", "host-0", "host-1"}
    cluster.publish("tokens", {"key": b"value"})

    cluster.processes["host-1"].pause()
    cluster.stop()
    assert not any(process.is_running() for process in cluster.processes.values())
    result = cluster.run("ls", "--json", exit_code=75)
    assert cluster.processes["meta-0"].address in json.loads(result.stderr)["error"]["message"]

    cluster.start()
    assert cluster.run("cat", "tokens/key", host=1).stdout == b"value"


def test_up_refuses_a_copy_that_would_use_the_disks_of_the_original(cluster, tmp_path):
    shutil.copy(cluster.directory / "cluster.json", tmp_path)
    result = run_tidepool("up", "--data-dir", tmp_path, exit_code=5)
    assert f"copy of the cluster in {cluster.directory}" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["cluster.json"]


def test_up_returns_once_every_member_list_is_complete(start_cluster):
    cluster = start_cluster("--set=meta.absence_timeout=1h", host_count=7, memory="8MiB", flash="0")
    for meta in cluster.get_processes("meta"):
        assert meta.get_metric("tidepool_meta_members", state="available") == 8
    for node in cluster.get_processes("regional", "host"):
        assert node.get_metric("tidepool_node_members") == 8


def test_commands_find_the_default_cluster_without_flags(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.delenv("TIDEPOOL_CONFIG", raising=False)
    assert "tidepool up" in run_tidepool("status", exit_code=3).stderr
    try:
        run_tidepool("up", "--hosts", "1", "--memory", "64MB", "--flash", "0")
        assert b"2 of 2 alive" in run_tidepool("status").stdout
    finally:
        run_tidepool("down")


def test_data_directory_may_be_long_and_contain_spaces(tmp_path):
    cluster = Cluster(tmp_path / ("données 'et' espaces " * 6))
    cluster.start("--hosts", "1", "--memory", "64 MiB", "--flash", "0")

    def is_read_through_socket():
        assert cluster.run("cat", "tokens/key").stdout == b"value"
        return cluster.processes["host-0"].get_metric("tidepool_read_bytes_total") > 0

    try:
        cluster.publish("tokens", {"key": b"value"})
        wait_until(is_read_through_socket)
    finally:
        cluster.stop()


def test_up_restarts_only_missing_processes_and_keeps_edited_files(start_cluster):
    cluster = start_cluster(host_count=2)
    untouched_pid = cluster.processes["host-0"].get_pid()
    edited = cluster.processes["host-1"]
    edited.config_file.write_text('rack = "r7"\n' + edited.config_file.read_text())
    edited.kill()
    wait_until(lambda: "host-1" not in get_alive_nodes(cluster))

    cluster.start("--hosts", "3")

    assert cluster.processes["host-0"].get_pid() == untouched_pid
    wait_until(lambda: get_alive_nodes(cluster) == {"regional", "host-0", "host-1", "host-2"})
    assert b"r7" in cluster.run("status").stdout


@pytest.mark.parametrize(
    "arguments", [["--hosts", "1"], ["--memory", "32MiB"], ["--secure"], ["--source", "elsewhere"]]
)
def test_up_refuses_to_change_a_running_cluster(cluster, arguments):
    description = (cluster.directory / "cluster.json").read_text()
    cluster.run("up", "--data-dir", cluster.directory, *arguments, exit_code=5)
    assert (cluster.directory / "cluster.json").read_text() == description


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--hosts", "-1"], "--hosts"),
        (["--memory", "64M"], "64M"),
        (["--memory", "1KiB"], "memory_size"),
        (["--set", "nonsense"], "ROLE.KEY=VALUE"),
        (["--set", "meta.gc_intervall=1s"], "gc_intervall"),
        (["--source", "ftp://bucket"], "ftp://bucket"),
    ],
)
def test_up_with_a_bad_setting_writes_nothing(tmp_path, arguments, message):
    assert message in run_tidepool("up", "--data-dir", tmp_path, *arguments, exit_code=2).stderr
    assert list(tmp_path.iterdir()) == []


def test_failed_up_shows_the_log_and_leaves_no_process(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.stop()
    host, port = cluster.processes["meta-1"].address.split(":")
    with socket.create_server((host, int(port))):
        result = cluster.run("up", "--data-dir", cluster.directory, exit_code=1)
    assert "meta-1" in result.stderr
    assert "Address already in use" in result.stderr
    assert not any(process.is_running() for process in cluster.processes.values())


def test_down_does_not_signal_a_process_that_reused_a_pid(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.processes["host-0"].kill()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        (cluster.directory / "host-0/pid").write_text(f"{unrelated.pid}\n")
        cluster.stop()
    assert unrelated.returncode == 0


def test_down_without_a_cluster_is_an_error(tmp_path):
    assert str(tmp_path) in run_tidepool("down", "--data-dir", tmp_path, exit_code=3).stderr

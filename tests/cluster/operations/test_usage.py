"""Help, usage errors, configuration errors and terminal output."""

import contextlib
import json
import os
import re
import signal
import termios
import time
from pathlib import Path

import pytest

from tests.support.cluster import run_tidepool
from tests.support.trees import MIB, write_tree

MANUAL = Path(__file__).parents[3] / "docs/cli.md"


@contextlib.contextmanager
def spawn_in_terminal(cluster, *arguments):
    """Yields the process, and a function that reads its terminal until a pattern appears."""
    controller, terminal = os.openpty()

    def read_until(pattern):
        output = b""
        while not re.search(pattern, output, re.DOTALL):
            try:
                output += os.read(controller, 4096)
            except OSError:
                pytest.fail(f"{arguments} exited after printing {output}")

    with cluster.spawn(*arguments, stdout=terminal, stderr=terminal) as process:
        os.close(terminal)
        try:
            yield process, read_until
        finally:
            process.kill()
            os.close(controller)


def test_every_command_has_help_and_is_in_the_manual():
    commands = re.findall(r"^  ([a-z]+) ", run_tidepool("--help").stdout.decode(), re.MULTILINE)
    assert {"publish", "up", "node"} < set(commands)
    for command in commands:
        assert f"tidepool {command}".encode() in run_tidepool(command, "--help").stdout
        assert f"`{command}" in MANUAL.read_text()


@pytest.mark.parametrize(
    "arguments", [[], ["bogus"], ["cat"], ["pin"], ["ls", "--bogus"], ["node"]]
)
def test_usage_errors_refer_to_help(arguments):
    result = run_tidepool(*arguments, exit_code=2)
    assert "--help" in result.stderr
    assert result.stdout == b""


@pytest.mark.parametrize(
    "arguments",
    [
        ["down", "--data-dir", ""],
        ["down", "--only", ""],
        ["down", "--data-dir=", "--only=meta"],
        ["--config", "", "gc"],
        ["gateway", "--config", ""],
        ["ls", ""],
        ["pin", "list", ""],
        ["pin", "release", "--host", ""],
        ["cat", "tokens/key", "--range", ""],
        ["get", "tokens", ""],
        ["publish", "tokens", ".", "--base=latest", "--mirror", "--prefix", ""],
        ["publish", "tokens", ".", "--prefix=", "--base=latest"],
        [
            *("import", "tokens", ".", "--draft=a", "--attempt=a", "--writer=1", "--no-commit"),
            *("--shard-count=2", "--shard-index", ""),
        ],
    ],
    ids=" ".join,
)
def test_empty_argument_selects_no_default(tmp_path, monkeypatch, arguments):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.delenv("TIDEPOOL_CONFIG", raising=False)
    assert "the value is empty" in run_tidepool(*arguments, exit_code=2).stderr


@pytest.mark.parametrize("items", ["0,", ",0", "0,,1", ","])
@pytest.mark.parametrize(
    "command",
    [
        "down --only",
        "publish tokens . --draft=a --attempt=a --writer=0 --commit-writers",
        "init credentials --host",
    ],
)
def test_empty_list_item_is_refused(tmp_path, monkeypatch, command, items):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.delenv("TIDEPOOL_CONFIG", raising=False)
    assert "has an empty item" in run_tidepool(*command.split(), items, exit_code=2).stderr


@pytest.mark.parametrize(
    ("command", "variable"),
    [("gc", "TIDEPOOL_CONFIG"), ("gateway", "TIDEPOOL_GATEWAY_ACCESS_KEY_ID")],
)
def test_empty_variable_selects_no_default(tmp_path, monkeypatch, command, variable):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.delenv("TIDEPOOL_CONFIG", raising=False)
    monkeypatch.setenv(variable, "")
    assert re.search(f"{variable}.* is empty", run_tidepool(command, exit_code=2).stderr)


@pytest.mark.parametrize(
    ("command", "text", "message"),
    [
        ("node", '[cache]\nmemory_size = "lots"', ':2: cache.memory_size = "lots"'),
        ("node", "[cache]\nmemroy_size = 1", 'unknown key "cache.memroy_size"'),
        ("node", 'role = "leader"', '"host", "regional"'),
        ("meta", "gc_interval = 30", "gc_interval = 30"),
        ("meta", "", "etcd.endpoints"),
        ("source", 'directory = "d"\nlisten = "127.0.0.1"', "listen"),
        ("source", 'directory = "d"\n[limits]\nread_rate = -1', "read_rate = -1"),
        ("ls", "metadata = [", "invalid TOML"),
        ("ls", 'metadata = ["127.0.0.1:99999"]', "127.0.0.1:99999"),
    ],
)
def test_bad_configuration_names_the_file_and_the_cause(tmp_path, command, text, message):
    path = tmp_path / "bad.toml"
    path.write_text(text)
    result = run_tidepool(command, "--config", path, exit_code=2)
    assert str(path) in result.stderr
    assert message in result.stderr


def test_usage_error_is_json_on_request():
    result = run_tidepool("publish", "My Data", "directory", "--json", exit_code=2)
    assert json.loads(result.stderr)["error"]["code"] == "invalid_argument"


def test_json_and_config_may_precede_the_command(cluster):
    options = ["--json", "--config", cluster.client_config]
    assert json.loads(run_tidepool(*options, "status").stdout)["nodes"]
    assert isinstance(json.loads(run_tidepool(*options, "pin", "list").stdout), list)
    error = run_tidepool(*options, "cat", "missing/key", exit_code=3).stderr
    assert json.loads(error)["error"]["code"] == "not_found"
    assert "no option --json" in run_tidepool("--json", "gateway", exit_code=2).stderr


def test_configuration_saved_on_windows_is_accepted(cluster, tmp_path):
    path = tmp_path / "client.toml"
    path.write_text(cluster.client_config.read_text(), encoding="utf-8-sig", newline="\r\n")
    expected = cluster.run_json("status")["cluster_id"]
    assert cluster.run_json("status", "--config", path)["cluster_id"] == expected


def test_long_work_draws_a_progress_bar_only_on_a_terminal(start_cluster, tmp_path):
    settings = ["source.limits.latency_median=400ms", "client.upload_buffer=4MiB"]
    cluster = start_cluster("--set", *settings, host_count=1)
    write_tree(tmp_path, {"shard": bytes(6 * MIB)})
    assert cluster.run("publish", "tokens", tmp_path).stderr == ""
    for arguments in (["publish", "tokens", tmp_path], ["verify", "tokens"], ["warm", "tokens"]):
        with spawn_in_terminal(cluster, *arguments) as (_, read_until):
            read_until(rb"ing \[[= ]+\] +\d+% of 6.00 MiB")


def test_top_refreshes_on_a_terminal_until_interrupted(cluster):
    with spawn_in_terminal(cluster, "top", "--interval", "100ms") as (process, read_until):
        read_until(rb"Throughput.*\x1b\[H.*Throughput")
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0


def test_top_succeeds_if_it_is_interrupted_during_a_write(cluster):
    controller, terminal = os.openpty()
    with cluster.spawn("top", "--interval", "100ms", stdout=terminal) as process:
        os.read(controller, 1)
        termios.tcflow(terminal, termios.TCOOFF)
        time.sleep(0.5)  # The next refresh blocks in its write.
        process.send_signal(signal.SIGINT)
        time.sleep(0.1)
        termios.tcflow(terminal, termios.TCOON)
    os.close(controller)
    os.close(terminal)
    assert process.returncode == 0

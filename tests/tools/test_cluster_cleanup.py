"""No test leaves a cluster running, or its data on the disk."""

import subprocess
import sys

import pytest

from tests.support.cluster import Cluster, wait_until

KILLED_TEST = """
import os
import signal

pytest_plugins = ["tests.conftest"]


def test_is_killed(start_cluster):
    start_cluster(host_count=1)
    os.kill(os.getpid(), signal.SIGKILL)
"""


def test_cluster_of_a_killed_test_is_destroyed(tmp_path, pytestconfig):
    (tmp_path / "test_killed.py").write_text(KILLED_TEST)
    arguments = [tmp_path / "test_killed.py", "--basetemp", tmp_path / "temp"]

    result = subprocess.run([sys.executable, "-m", "pytest", *arguments], cwd=pytestconfig.rootpath)

    assert result.returncode == -9
    cluster = Cluster(tmp_path / "temp/cluster0")
    wait_until(lambda: not any(cluster.directory.glob("*/data")))
    assert cluster.run_json("down", "--data-dir", cluster.directory)["stopped_count"] == 0


def test_cluster_is_destroyed_although_its_stop_fails(start_cluster):
    cluster = start_cluster(host_count=1)
    description = cluster.directory / "cluster.json"
    description.write_text("damaged")

    with pytest.raises(AssertionError, match="down"):
        cluster.destroy()

    description.unlink()
    assert not any(process.is_running() for process in cluster.processes.values())
    assert not any(cluster.directory.glob("*/data"))

"""Publishes from a file system whose listings and `stat` disagree."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.cluster import wait_until
from tests.support.trees import write_tree


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="requires FUSE")
def test_listed_file_that_stat_does_not_find_publishes_nothing(cluster, dataset, tmp_path):
    backing_directory = write_tree(tmp_path / "backing", {"intact": b""})
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    program = Path(__file__).with_name("lost_file_mount.py")
    with subprocess.Popen([sys.executable, program, mount_point, backing_directory]) as mount:
        try:
            wait_until(mount_point.is_mount)
            result = cluster.run("publish", dataset, mount_point, exit_code=75)
        finally:
            subprocess.run(["fusermount3", "-uz", mount_point])
            mount.kill()

    assert 'lists "lost"' in result.stderr
    cluster.run("ls", dataset, exit_code=3)

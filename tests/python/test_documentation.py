import os
import subprocess
import sys

import pytest

from tests.support.documentation import extract_example


@pytest.mark.parametrize("page", ["python.md", "fsspec.md", "pytorch.md", "checkpoints.md"])
def test_python_example_runs(page, tmp_path):
    subprocess.run(
        [sys.executable, "-c", extract_example(page, "python")], check=True, cwd=tmp_path
    )


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_mount_example_runs(tmp_path):
    subprocess.run(["bash", "-ec", extract_example("mount.md", "bash")], check=True, cwd=tmp_path)

import os
import subprocess
import sys

import numpy as np
import pytest

from tests.support.documentation import extract_example
from tests.support.formats import encode_megatron
from tests.support.trees import write_tree


@pytest.mark.parametrize("page", ["python.md", "fsspec.md", "pytorch.md", "checkpoints.md"])
def test_python_example_runs(page, tmp_path):
    subprocess.run(
        [sys.executable, "-c", extract_example(page, "python")], check=True, cwd=tmp_path
    )


def test_megatron_recipe_runs(tmp_path):
    documents = [np.arange(index * 37 % 3000) for index in range(400)]
    write_tree(tmp_path / "tokenized", encode_megatron("web_text_document", documents))
    script = extract_example("datasets.md", "bash").replace("python", sys.executable)
    assert subprocess.check_output(["bash", "-ec", script], cwd=tmp_path).endswith(b"corpus@2\n")
    subprocess.run([sys.executable, "-c", extract_example("datasets.md", "python")], check=True)


@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="needs /dev/fuse")
def test_mount_example_runs(tmp_path):
    subprocess.run(["bash", "-ec", extract_example("mount.md", "bash")], check=True, cwd=tmp_path)

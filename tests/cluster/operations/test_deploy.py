"""The files in deploy/."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import run_tidepool

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
SERVER_CONFIGS = [
    str(path.relative_to(DEPLOY_DIRECTORY))
    for path in sorted(DEPLOY_DIRECTORY.glob("*/*.toml"))
    if path.stem != "client"
]


@pytest.mark.parametrize("name", SERVER_CONFIGS)
def test_server_configuration_is_valid(name):
    path = DEPLOY_DIRECTORY / name
    command = "node" if path.stem == "regional" else path.stem
    assert b"valid" in run_tidepool(command, path, "--check").stdout


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="requires systemd")
def test_systemd_units_are_valid(tmp_path):
    shutil.copytree(DEPLOY_DIRECTORY / "systemd", tmp_path, dirs_exist_ok=True)
    units = sorted(tmp_path.glob("*.service"))
    for unit in units:
        for path in ("/opt/tidepool/bin/tidepool", "/opt/etcd/etcd"):
            unit.write_text(unit.read_text().replace(path, shutil.which(Path(path).name)))
    result = subprocess.run(
        ["systemd-analyze", "verify", *units], capture_output=True, text=True, check=True
    )
    assert "tidepool" not in result.stderr

"""Runs the C++ API's tests and its documented example against a real cluster."""

import os
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import COMMAND_TIMEOUT_S

REPOSITORY = Path(__file__).parents[3]


def run_program(cluster, *command):
    result = subprocess.run(
        command,
        env=os.environ | cluster.environment,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize("suite", ["DraftTest", "VersionTest", "ForkTest"])
def test_api_suite_passes(cluster, suite):
    if suite == "ForkTest" and os.environ.get("TIDEPOOL_PROFILE") == "tsan":
        pytest.skip("ThreadSanitizer does not support new threads after a multithreaded fork")
    assert f"OK ] {suite}." in run_program(cluster, "api_test", f"--gtest_filter={suite}.*")


def test_documented_example_runs(cluster):
    example = (REPOSITORY / "examples/cpp/publish_and_read.cc").read_text()
    assert example in (REPOSITORY / "docs/cpp-api.md").read_text()
    assert run_program(cluster, "publish_and_read") == "tidepool\n"

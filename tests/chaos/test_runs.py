"""Short runs on real processes. They ignore latency, which depends on the machine's load."""

import os
import subprocess
import sys

import pytest

from tests.chaos.checker import check_history
from tests.chaos.checker.latency import check_failover_bound
from tests.chaos.checker.promises import Promise
from tests.chaos.faults import violations
from tests.chaos.history import load_history

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="needs root for network namespaces"),
    pytest.mark.timeout(900),  # A run has up to 21 faults, each with a timeout of its own.
]


@pytest.fixture
def run_chaos(tmp_path):
    def run_with_options(*options, expected_exit_code=0):
        command = [sys.executable, "-m", "tests.chaos", "--history-dir", tmp_path, *options]
        command += [f"--{name}-duration=1" for name in ("fault", "isolation", "overload")]
        command.append("--ignore-latency")
        process = subprocess.run(command, capture_output=True, text=True)
        assert process.returncode == expected_exit_code, process.stdout + process.stderr
        return load_history(tmp_path)

    return run_with_options


@pytest.mark.parametrize(
    "groups",
    [
        "nodes network clients reads",
        "services publishes",
        "pins overload_full_source",
        "appends",
        "snapshots",
    ],
)
def test_promises_hold_under_each_fault(run_chaos, groups):
    run_chaos(*(f"--fault={group}" for group in groups.split()))


def test_promises_hold_under_catalog_faults_with_tls(run_chaos):
    run_chaos("--tls", "--fault=catalog")


def test_promises_hold_with_an_s3_source(run_chaos):
    faults = ["drop_source_connections", "stop_source", "corrupt_source_blob", "herds"]
    run_chaos("--source=minio", *(f"--fault={fault}" for fault in faults))


def test_promises_hold_under_clock_jumps_with_an_s3_source(run_chaos):
    run_chaos("--source=minio", "--fault=jump_clocks")


@pytest.mark.xfail(
    run=False,
    raises=AssertionError,
    reason="takes 3 minutes, and each fault fails in some runs: use --runxfail",
)
@pytest.mark.parametrize("fault", ["overload_refusing_source", "overload_cpu_starved_source"])
def test_overload_rules_hold_with_an_s3_source(tmp_path, fault):
    command = [sys.executable, "-m", "tests.chaos", "--history-dir", tmp_path, "--source=minio"]
    process = subprocess.run([*command, f"--fault={fault}"], capture_output=True, text=True)
    assert process.returncode == 0, process.stdout + process.stderr


def test_promises_hold_under_random_faults(run_chaos):
    history = run_chaos("--seed=1", "--duration=10")
    interfaces = {read.arguments["interface"] for read in history.select_successes("read")}
    assert interfaces >= {"python", "s3"}


def test_violations_in_a_real_cluster_fail_the_run(run_chaos):
    # A leak is omitted because its detection takes the whole cleanup timeout.
    faults = [fault for fault in violations.FAULTS if fault is not violations.leak_process_pin]
    history = run_chaos(*(f"--fault={fault.__name__}" for fault in faults), expected_exit_code=1)
    assert list(check_failover_bound(history))
    found = {(each.promise, each.evidence.kind) for each in check_history(history)}
    assert found >= {
        (Promise.DURABLE_PUBLISH, "verify"),
        (Promise.PIN_ISOLATION, "read"),
        (Promise.BOUNDED_FAILOVER, "read"),
        (Promise.LINEARIZABILITY, "list_versions"),
        (Promise.SURVIVAL, "snapshot_vote"),
    }

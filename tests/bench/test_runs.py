"""Runs the harness with real processes. Times are checked only against lower bounds."""

import itertools
import json
import shutil
import signal
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from bench.timeline.summary import build_timeline
from bench.timeline.trace import Trace

ROOT = Path(__file__).parents[2]
SMOKE = ROOT / "bench/scenarios/smoke.toml"
EVERY_FAULT = ROOT / "bench/scenarios/every_fault.toml"
HARNESS = (sys.executable, "-m", "bench")
# Four hosts read half of the 6 MiB checkpoint each, and together two epochs of 32 MiB.
SMOKE_DELIVERED_MIB = 4 * 3 + 2 * 32
RESTORE_ONLY = (
    "warm_datasets=[]",
    'jobs=[{name="train", hosts=[[0, 3]], restore={dataset="model", range_kib=512}}]',
)


def skip_unless_succeeds(*command):
    is_available = (
        shutil.which(command[0]) and not subprocess.run(command, capture_output=True).returncode
    )
    return pytest.mark.skipif(not is_available, reason=f"`{' '.join(command)}` fails")


requires_namespaces = skip_unless_succeeds("unshare", "--net", "--mount", "nft", "list", "tables")
requires_nginx = skip_unless_succeeds("/usr/sbin/nginx", "-v")
requires_libtorrent = skip_unless_succeeds("/usr/bin/python3", "-c", "import libtorrent")


@pytest.fixture
def run_harness(tmp_path):
    def run_with_options(*arguments, overrides=(), expected_status=0, program=HARNESS):
        result_path, scratch = tmp_path / "result.json", tmp_path / "scratch"
        options = [f"--json={result_path}", f"--scratch-directory={scratch}"]
        options += [f"--override={override}" for override in overrides]
        assert (
            subprocess.run([*program, *arguments, *options], cwd=ROOT).returncode == expected_status
        )
        assert not list(scratch.iterdir())
        return json.loads(result_path.read_text())

    return run_with_options


def test_tidepool_serves_warm_data_from_the_caches(run_harness):
    result = run_harness(SMOKE, "--loopback")
    assert result["delivered_mib"] == SMOKE_DELIVERED_MIB
    assert sum(result["tier_mib"].values()) == pytest.approx(SMOKE_DELIVERED_MIB, abs=1)
    assert 6 <= result["source_read_mib"] < SMOKE_DELIVERED_MIB / 2
    assert result["peak_resident_mib"] > 0
    job = result["jobs"]["train"]
    assert (job["step_stall_ms"]["count"], job["publish_latency_s"]["count"]) == (31, 3)


@pytest.mark.parametrize(
    "system", ["tidepool", "direct", pytest.param("nginx", marks=requires_nginx)]
)
def test_tls_run_reads_empty_objects_too(run_harness, tmp_path, system):
    overrides = [
        "datasets.0.parts=[{object_count=8, total_mib=2}, {object_count=8}]",
        "jobs.0.step_count=4",
    ]
    logs = tmp_path / "logs"
    options = ("--loopback", "--tls", f"--system={system}", f"--keep-logs={logs}")
    result = run_harness(SMOKE, *options, overrides=[*overrides, "jobs.0.restore.range_kib=0"])
    assert result["has_tls"]
    # Two epochs of the 16 objects, and half of the checkpoint on each host.
    assert result["delivered_mib"] == 2 * 2 + 4 * 3
    assert result["read_count"] > 2 * 16
    assert result["cpu_ms_per_read"] > 0
    configs = [path.read_text() for path in logs.rglob("*.toml")]
    assert configs
    assert all("security.ca_file" in config and "insecure" not in config for config in configs)


def test_other_build_alternates_with_this_one(run_harness, tmp_path):
    directory, calls = tmp_path / "other", tmp_path / "calls"
    directory.mkdir()
    for name in ("tidepool", "tidepool_bench"):
        script = f'#!/bin/sh\necho "$1" >> {calls}\nexec {shutil.which(name)} "$@"\n'
        (directory / name).write_text(script)
        (directory / name).chmod(0o755)
    options = ("--loopback", "--system=null", f"--other-build=old={directory}")
    results = run_harness(SMOKE, *options, overrides=RESTORE_ONLY)
    assert [(run["system"], run["label"]) for run in results] == [("null", ""), ("tidepool", "old")]
    commands = calls.read_text().split()
    assert (commands.count("source"), commands.count("node")) == (1, 5)


def test_direct_reads_everything_from_the_throttled_source(run_harness):
    result = run_harness(SMOKE, "--loopback", "--system=direct", overrides=["source.read_mib_s=25"])
    assert result["source_read_mib"] == pytest.approx(SMOKE_DELIVERED_MIB, abs=0.01)
    assert result["jobs"]["train"]["wall_s"] > 0.9 * SMOKE_DELIVERED_MIB / 25
    assert result["jobs"]["train"]["stall_fraction"] > 0.5


@pytest.mark.parametrize("system", ["tidepool", "direct"])
def test_restart_reports_lost_time_and_repeated_steps(run_harness, system):
    overrides = [
        'faults=[{at_step=25, kind="restart_job", delay_s=1}]',
        "jobs.0.compute_ms=100",
        "jobs.0.step_count=50",
        "jobs.0.publish.snapshot_every_steps=2",
    ]
    result = run_harness(SMOKE, "--loopback", f"--system={system}", overrides=overrides)
    job = result["jobs"]["train"]
    resume_step = job["starts"][1]["first_step"]
    assert resume_step >= 10  # The save of step 20 has waited for the publish of step 10.
    if system == "tidepool":
        assert resume_step > 20  # Only a snapshot is newer than the last version.
    assert job["repeated_step_count"] >= 25 - resume_step
    assert job["lost_time_fraction"] == pytest.approx(1 - (5 + 1) / job["wall_s"], abs=1e-5)
    assert job["save_blocked_ms"]["count"] >= 4 * (50 - resume_step) // 10


def test_hosts_have_several_ranks_and_rack_labels(run_harness, tmp_path):
    overrides = [*RESTORE_ONLY, "jobs.0.ranks_per_host=3", "hosts_per_rack=2"]
    result = run_harness(SMOKE, "--loopback", f"--keep-logs={tmp_path}", overrides=overrides)
    assert result["delivered_mib"] == 4 * 3 * 6
    assert result["jobs"]["train"]["time_to_first_step_s"] > 0  # Every rank has reported.
    configs = [(tmp_path / f"run-0/host-{index}.cache.toml").read_text() for index in range(4)]
    assert [tomllib.loads(config)["rack"] for config in configs] == 2 * ["rack-0"] + 2 * ["rack-1"]


def test_timeline_has_every_phase_and_is_reproduced_from_its_trace(run_harness, tmp_path):
    overrides = [
        'faults=[{at_step=15, kind="restart_job"}]',
        "jobs.0.publish.snapshot_every_steps=2",
    ]
    options = ("--loopback", "--timeline", f"--keep-logs={tmp_path}")
    result = run_harness(SMOKE, *options, overrides=overrides)
    timeline = result["timeline"]["train"]
    phases = {phase["title"].split(", median")[0]: phase for phase in timeline["phases"]}
    starts = ("join", "get the state", "open", "restore", "vote", "first step")
    repeated = ("step's data", "save, blocking", "snapshot", "durable save")
    assert {*starts, *(f"restart 1: {name}" for name in starts), *repeated} <= phases.keys()
    job = result["jobs"]["train"]
    first_step_s = phases["first step"]["finish_s"][-1]
    assert first_step_s == pytest.approx(job["time_to_first_step_s"], abs=0.1)
    assert sum(timeline["limit_s"].values()) < job["wall_s"]
    assert phases["whole job"]["hosts"]["user"] > 0
    assert phases["whole job"]["services"]["source_written_mib_s"] > 0
    trace = Trace.read_file(tmp_path / "run-0/trace.json.gz")
    assert build_timeline(trace) == result["timeline"]


def test_start_of_a_job_that_is_killed_at_once_is_reported(run_harness):
    overrides = ['faults=[{at_step=2, kind="restart_job"}]']
    result = run_harness(SMOKE, "--loopback", overrides=overrides)
    assert len(result["jobs"]["train"]["starts"]) == 2


def test_spare_takes_the_rank_of_a_destroyed_host(run_harness, tmp_path):
    overrides = [
        "hosts=[{count=4, memory_mib=32}, {count=2, memory_mib=32, spare=true}]",
        'faults=[{at_step=15, kind="restart_job", destroy_hosts=[[1, 1]], uses_spares=true}]',
    ]
    run_harness(SMOKE, "--loopback", f"--keep-logs={tmp_path}", overrides=overrides)
    spec = json.loads((tmp_path / "run-0/job-train-1.json").read_text())
    assert spec["host_names"] == ["host-0", "host-4", "host-2", "host-3"]


def test_a_lost_snapshot_costs_an_older_version_and_no_error(run_harness):
    overrides = [
        'faults=[{at_step=27, kind="restart_job", destroy_hosts=[[1, 3]], new_slice_count=1}]',
        "jobs.0.compute_ms=100",
        "jobs.0.publish.snapshot_every_steps=2",
    ]
    result = run_harness(SMOKE, "--loopback", overrides=overrides)
    assert result["jobs"]["train"]["starts"][1]["first_step"] in (10, 20)
    assert (result["error_count"], result["mismatch_count"]) == (0, 0)


def test_two_jobs_publish_one_dataset_in_turns(run_harness):
    def describe_job(name, hosts, every_steps, step_count):
        publish = f'{{dataset="model", every_steps={every_steps}}}'
        return (
            f'{{name="{name}", hosts={hosts}, step_count={step_count}, compute_ms=100, '
            f"publish={publish}}}"
        )

    jobs = [
        describe_job("early", [[0, 0]], 2, 2),
        describe_job("late", [[1, 2]], 30, 30),
        '{name="reader", hosts=[[3, 3]], start_s=6, restore={dataset="model"}}',
    ]
    result = run_harness(SMOKE, "--loopback", overrides=[f"jobs=[{', '.join(jobs)}]"])
    assert (result["delivered_mib"], result["mismatch_count"]) == (6, 0)


def test_one_paused_reader_stalls_the_barrier(run_harness, tmp_path):
    overrides = [
        'faults=[{at_step=2, kind="pause_reader", hosts=[[2, 2]], duration_s=2}]',
        "jobs.0.compute_ms=100",
        "purpose=<script>",
    ]
    report = tmp_path / "report.html"
    result = run_harness(
        SMOKE, "--loopback", "--system=null", f"--report={report}", overrides=overrides
    )
    assert result["jobs"]["train"]["wall_s"] > 3.2 + 1.8
    # The pause spans two steps if it begins while the reader waits for another at the barrier.
    stalls_ms = [step["stall_ms"] for step in result["jobs"]["train"]["steps"]]
    assert max(map(sum, itertools.pairwise(stalls_ms))) > 1800
    assert result["source_read_mib"] == 0
    assert "pause_reader" in report.read_text()
    assert "&lt;script&gt;" in report.read_text()


@requires_nginx
def test_wrong_bytes_from_a_cache_without_checksums_fail_the_run(run_harness):
    fault = 'faults=[{kind="corrupt_flash", hosts=[[0, 3]], fraction=1}]'
    result = run_harness(
        SMOKE,
        "--loopback",
        "--system=nginx",
        overrides=[fault, "jobs.0.start_s=1"],
        expected_status=1,
    )
    assert result["mismatch_count"] > 0
    assert result["tier_mib"]["peer"] > 0


@requires_nginx
def test_nginx_caches_a_fixed_subset_of_a_scan_larger_than_its_capacity(run_harness):
    stream = '{dataset="tokens", order="sequential", range_kib=256}'
    overrides = [
        "hosts=[{count=4, flash_mib=4}]",
        "regional.capacity_mib=6",
        'jobs=[{name="train", hosts=[[0, 3]], step_count=64, reads_per_step=1}]',
        f"jobs.0.streams=[{stream}]",
    ]
    result = run_harness(SMOKE, "--loopback", "--system=nginx", overrides=overrides)
    assert result["delivered_mib"] == 64
    assert 20 < result["source_read_mib"] < 52
    assert result["tier_mib"]["peer"] > 0
    assert result["tier_mib"]["regional"] > 0


@requires_namespaces
@requires_libtorrent
def test_libtorrent_reads_the_checkpoint_from_the_source_once(run_harness):
    result = run_harness(SMOKE, "--system=libtorrent", overrides=RESTORE_ONLY)
    assert result["source_read_mib"] == pytest.approx(6, abs=0.01)
    assert result["network_mib"] > result["delivered_mib"] == 24


def test_timeout_fails_the_run(run_harness):
    overrides = ["timeout_s=1", "jobs.0.step_count=100000"]
    result = run_harness(
        SMOKE, "--loopback", "--system=null", overrides=overrides, expected_status=1
    )
    assert result["timed_out"]


def test_stall_that_lasts_until_the_timeout_is_reported(run_harness):
    overrides = [
        'faults=[{at_step=30, kind="pause_reader", hosts=[[2, 2]]}]',
        "jobs.0.step_count=100000",
        "timeout_s=8",
    ]
    result = run_harness(
        SMOKE, "--loopback", "--system=null", overrides=overrides, expected_status=1
    )
    job = result["jobs"]["train"]
    last_step = job["steps"][-1]
    assert last_step["start_s"] + last_step["stall_ms"] / 1e3 > 7
    assert job["wall_s"] > 7


def test_partition_without_a_usable_nft_is_refused_before_set_up(tmp_path):
    (tmp_path / "nft").write_text("#!/bin/sh\necho no kernel support >&2\nexit 1\n")
    (tmp_path / "nft").chmod(0o755)
    (tmp_path / "hosts").write_text("127.0.0.1\n")
    options = [
        f"--host-list={tmp_path}/hosts",
        "--host-index=0",
        f"--binary-directory={tmp_path}",
        '--override=faults=[{kind="partition", hosts=[[0, 0]]}]',
    ]
    process = subprocess.run([*HARNESS, SMOKE, *options], cwd=ROOT, capture_output=True, text=True)
    assert process.returncode == 2
    assert "faults.0.kind" in process.stderr
    assert "no kernel support" in process.stderr


def test_service_that_exits_fails_the_run_with_its_message(run_harness):
    result = run_harness(SMOKE, "--loopback", "--set=read.no_such_key=1", expected_status=1)
    assert "no_such_key" in result["failures"][0]


@pytest.mark.parametrize(
    ("arguments", "field"),
    [
        ([EVERY_FAULT], "hosts.0.link_mib_s"),
        ([EVERY_FAULT, "--ignore-link-limits"], "faults.4.kind"),
        ([SMOKE, "--system=libtorrent"], "warm_datasets"),
    ],
)
def test_inexpressible_field_is_named(arguments, field):
    process = subprocess.run(
        [*HARNESS, *arguments, "--loopback"], cwd=ROOT, capture_output=True, text=True
    )
    assert process.returncode == 2
    assert field in process.stderr


def test_interrupt_removes_processes_and_files(tmp_path):
    command = [
        *HARNESS,
        SMOKE,
        "--loopback",
        f"--scratch-directory={tmp_path}",
        "--override=jobs.0.step_count=100000",
    ]
    with subprocess.Popen(command, cwd=ROOT, stderr=subprocess.PIPE, text=True) as process:
        assert any("running the jobs" in line for line in process.stderr)
        process.send_signal(signal.SIGINT)
        assert process.wait() == 130
    assert not list(tmp_path.iterdir())
    assert str(tmp_path) not in subprocess.check_output(["ps", "-eww", "-o", "args"], text=True)


@requires_namespaces
@pytest.mark.parametrize(
    "limit",
    [
        "hosts.0.link_mib_s=3",
        'faults=[{kind="limit_peer_link", hosts=[[0, 3]], bandwidth_mib_s=3}]',
        'faults=[{kind="partition", hosts=[[0, 0]], one_way=true, duration_s=4}]',
    ],
)
def test_network_limits_bind_raw_tcp(run_harness, limit):
    result = run_harness(
        SMOKE, "--system=tcp", overrides=[*RESTORE_ONLY, "jobs.0.start_s=2", limit]
    )
    assert result["jobs"]["train"]["time_to_first_step_s"] > 1.8


@requires_namespaces
def test_tidepool_survives_every_fault(run_harness):
    result = run_harness(EVERY_FAULT)
    assert len({fault["kind"] for fault in result["faults"]}) == 13
    first_start, restart = result["jobs"]["train"]["starts"]
    assert first_start["first_step"] == 0
    # The job is killed some time after step 50 begins, and resumes from one of its two newest
    # checkpoints, which are 20 steps apart.
    steps = [step["step"] for step in result["jobs"]["train"]["steps"]]
    last_step = next(step for step, successor in itertools.pairwise(steps) if successor != step + 1)
    assert last_step >= 49
    assert restart["first_step"] in range(last_step // 20 * 20 - 20, last_step + 2, 20)
    assert steps[-1] == 89
    assert result["jobs"]["evaluate"]["propagation_s"]["count"] > 0


@requires_namespaces
def test_host_list_runs_several_systems_without_an_absent_machine(run_harness):
    driver = (sys.executable, "-m", "tests.bench.host_list_driver", "12", "11")
    options = ("--hosts=all", "--source-count=2", "--join-timeout=15", "--interface=eth0", "--tls")
    fault = 'faults=[{at_step=5, kind="partition", hosts=[[0, 0]], duration_s=0.3}]'
    results = run_harness(
        SMOKE, "--system=tidepool,direct,tcp", *options, overrides=[fault], program=driver
    )
    assert [result["system"] for result in results] == ["tidepool", "direct", "tcp"]
    for result in results:
        assert (result["host_count"], result["delivered_mib"]) == (4, SMOKE_DELIVERED_MIB)
        assert [fault["kind"] for fault in result["faults"]] == ["partition"]


def test_save_is_repeated_after_the_commit_of_another_job(run_harness, tmp_path):
    """The last commit of a killed job has the same effect, but only in some runs."""
    text = SMOKE.read_text()
    scenario = tmp_path / "two_jobs.toml"
    scenario.write_text(text + text[text.index("[[jobs]]") :].replace('"train"', '"second"'))
    result = run_harness(scenario, "--loopback", overrides=["source.latency_median_ms=10"])
    assert result["jobs"].keys() == {"train", "second"}

"""Random jobs: their generation, their bounds and the verdict."""

import hashlib
import json
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from bench.harness.decoding import decode_value
from bench.harness.lower_bounds import compute_lower_bounds
from bench.harness.random_features import (
    FEATURES,
    estimate_disk_mib,
    generate_scenario,
    select_features,
)
from bench.harness.random_scenarios import format_scenario, generate_base_scenario
from bench.harness.read_plan import plan_steps
from bench.harness.reference_cache import estimate_reference, list_expected_misses
from bench.harness.scenario import MIB, Scenario
from bench.harness.scenario_file import load_scenario
from bench.harness.verdict import compute_targets, judge_result

ROOT = Path(__file__).parents[2]
DISK_MIB = 8192
RESTART = {
    "kind": "restart_job",
    "at_step": 13,
    "delay_s": 2,
    "destroy_hosts": [[0, 0]],
    "new_hosts": [[1, 4]],
}
ERASURE = {"kind": "kill_cache", "at_s": 1.5, "hosts": [[0, 1]], "erase_flash": True}


def load_random_scenario(seed, directory, features=None):
    path = directory / "generated.toml"
    table = generate_scenario(seed, select_features(seed, features), DISK_MIB)
    path.write_text(format_scenario(table))
    return load_scenario(path, {})


def create_small_scenario(memory_mib=5, has_checkpoint=False, **fields):
    """Four hosts read three epochs of 40 objects of 1 MiB, in 30 steps of 1 s."""
    group = {"memory_mib": memory_mib, "link_mib_s": 4}
    job = {
        "name": "train",
        "hosts": [[0, 3]],
        "step_count": 30,
        "compute_ms": 1000,
        "reads_per_step": 1,
        "streams": [{"dataset": "data", "order": "shard_shuffle"}],
    }
    datasets = [{"name": "data", "parts": [{"object_count": 40, "total_mib": 40}]}]
    if has_checkpoint:
        datasets.append({"name": "model", "parts": [{"object_count": 4, "total_mib": 16}]})
        job["restore"] = {"dataset": "model", "slice_count": 2}
        job["publish"] = {"dataset": "model", "every_steps": 11}
    document = {
        "name": "small",
        "warm_datasets": ["data"],
        "source": {"read_mib_s": 8},
        "hosts": [group | {"count": 4}, group | {"count": 1, "spare": True}],
        "datasets": datasets,
        "jobs": [job],
    }
    return decode_value(Scenario, document | fields, "")


def test_base_jobs_of_seeds_are_stable():
    text = "".join(format_scenario(generate_base_scenario(seed)) for seed in range(7000, 7040))
    assert hashlib.sha256(text.encode()).hexdigest()[:16] == "9254953dbf1417c3"


def test_features_keep_the_base_job():
    for seed in range(50):
        base, table = generate_base_scenario(seed), generate_scenario(seed, list(FEATURES), 1e6)
        assert generate_scenario(seed, [], 1e6) == base
        for key in ("hosts", "datasets", "faults"):
            assert table[key][: len(base[key])] == base[key]
        for key in base["jobs"][0].keys() - {"streams", "step_count"}:
            assert table["jobs"][0][key] == base["jobs"][0][key]


def test_generated_jobs_are_valid_small_and_varied(tmp_path):
    feature_counts = Counter()
    for seed in range(300):
        features = select_features(seed)
        feature_counts.update(features)
        assert estimate_disk_mib(generate_scenario(seed, features, DISK_MIB)) <= DISK_MIB
        job = load_random_scenario(seed, tmp_path).jobs[0]
        assert job.step_count * job.compute_ms <= 45_000
    assert min(feature_counts[name] for name in FEATURES) >= 60


@pytest.mark.parametrize("seed", range(12))
def test_reference_cache_never_stalls_and_respects_the_bounds(seed, tmp_path):
    scenario = load_random_scenario(seed, tmp_path)
    job, source, steps = scenario.jobs[0], scenario.source, plan_steps(scenario)
    compute_s, lead_steps = job.compute_ms / 1000, max(job.prefetch_steps, job.announce_steps)
    for step, misses in zip(steps, list_expected_misses(scenario, steps, True), strict=True):
        if step.is_start:
            first_number, idle_s = step.number, 0
            continue
        # The source serves the steps in order, each from the time at which it is disclosed.
        due_s = (step.number - first_number) * compute_s
        idle_s = max(idle_s, due_s - lead_steps * compute_s) + max(
            misses.size_mib / source.read_mib_s,
            misses.request_count / source.requests_s if source.requests_s else 0,
        )
        assert idle_s <= due_s, step.number
    bound = compute_lower_bounds(scenario, steps)
    reference = estimate_reference(scenario, steps, has_erasures=True)
    assert bound.source_mib <= reference.source_mib + 1e-6
    assert all(map(float.__le__, bound.start_s, reference.start_s))


def simulate_optimal_cache(scenario, erased_count=0, erasure_index=None):
    """Returns the misses under Belady's rule, with the best initial content for equal sizes."""
    steps = [step.list_reads() for step in plan_steps(scenario)]
    capacity = round(4 * scenario.hosts[0].memory_mib)
    candidates = {read for reads in steps for read in reads if scenario.warm_datasets}
    miss_count = 0
    for index, reads in enumerate(steps):
        next_reads = dict.fromkeys(read for later in steps[index:] for read in later)
        limit = capacity - (erased_count if index == erasure_index else 0)
        cached = set([read for read in next_reads if read in candidates][:limit])
        miss_count += len(set(reads) - cached)
        candidates = cached | set(reads)
    return miss_count


@pytest.mark.parametrize("memory_mib", [1, 5, 9, 12])
@pytest.mark.parametrize("warm_datasets", [[], ["data"]])
@pytest.mark.parametrize("faults", [[], [ERASURE], [RESTART]], ids=["none", "erasure", "restart"])
def test_source_bound_is_close_below_an_optimal_cache(memory_mib, warm_datasets, faults):
    scenario = create_small_scenario(memory_mib, warm_datasets=warm_datasets, faults=faults)
    if faults == [ERASURE]:
        optimum = min(simulate_optimal_cache(scenario, 2 * memory_mib, i) for i in (0, 1))
    else:
        optimum = simulate_optimal_cache(scenario, memory_mib * len(faults), RESTART["at_step"])
    bound = compute_lower_bounds(scenario, plan_steps(scenario)).source_mib
    assert 0.8 * optimum - 4 <= bound <= optimum


def test_bounds_count_a_lost_host_and_its_empty_spare():
    scenario = create_small_scenario(memory_mib=10, has_checkpoint=True, faults=[RESTART])
    steps = plan_steps(scenario)
    assert [step.number for step in steps] == [*range(13), *range(11, 30)]
    bound = compute_lower_bounds(scenario, steps)
    # Each link carries a slice of 8 MiB. The spare's also carries its batch.
    burst_s = 132 / 1024 / 4
    assert bound.start_s == pytest.approx([16 / 8 - 0.02, 9 / 4 - burst_s])
    assert bound.wall_s == pytest.approx(sum(bound.start_s) + 32 + 2)
    # The cold checkpoint, and the 10 MiB that the three surviving caches cannot hold.
    assert bound.source_mib == 16 + 10


def test_source_limit_of_a_base_job_is_its_miss_fraction_and_ten_points():
    scenario = create_small_scenario(faults=[ERASURE])
    targets = compute_targets(scenario, features=[])
    assert targets["limits"]["source_mib"] == pytest.approx((0.5 + 0.1) * 120)
    assert targets["reference"]["source_mib"] > 0.5 * 120


@pytest.mark.parametrize(
    ("changes", "expected_misses"),
    [
        ({}, []),
        ({"stall_ms": 11}, ["stall_fraction"]),
        ({"worst_step_ms": 300}, ["worst_step_ms"]),
        ({"start_s": [4, 2.3]}, ["first_step_s"]),
        ({"start_s": [2.3, 4]}, ["restart_s"]),
        ({"start_s": [2.3]}, ["restart_s"]),
        ({"wall_s": 50}, ["wall_s"]),
        ({"source_mib": 200}, ["source_mib"]),
        ({"error_count": 1}, ["run"]),
    ],
)
def test_each_criterion_can_fail_a_run(changes, expected_misses):
    scenario = create_small_scenario(memory_mib=10, has_checkpoint=True, faults=[RESTART])
    values = {"stall_ms": 9, "worst_step_ms": 9, "start_s": [2.3, 2.3], "wall_s": 39}
    values |= {"source_mib": 60, "error_count": 0} | changes
    job = {
        "stall_fraction": 0.12,
        "steps": [{"stall_ms": values["stall_ms"]}] * 30,
        "step_stall_ms": {"max": values["worst_step_ms"]},
        "starts": [{"time_to_first_step_s": time_s} for time_s in values["start_s"]],
        "wall_s": values["wall_s"],
    }
    result = {"jobs": {"train": job}, "source_read_mib": values["source_mib"], "failures": []}
    result |= {"error_count": values["error_count"], "mismatch_count": 0, "timed_out": False}
    limits = compute_targets(scenario, ["restart"])["limits"]
    assert judge_result(scenario, limits, result)["misses"] == expected_misses


def run_sweep(*arguments):
    command = [sys.executable, "-m", "bench.sweep", *map(str, arguments)]
    return subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("stream", ["order='shard_shuffle'", "order='range_shuffle',range_kib=7"])
def test_plan_matches_the_reader_and_results_can_be_summarized(stream, tmp_path):
    overrides = {
        "datasets.0.parts": "[{object_count=30,total_mib=1,sigma=1}]",
        "datasets.1.parts": "[{object_count=9,total_mib=0.5,sigma=1}]",
        "jobs.0.streams.0": f"{{dataset='data',offset_bytes=24,{stream}}}",
        "jobs.0.streams.1": "{dataset='second',order='shard_shuffle',range_kib=16,weight=0}",
        "jobs.0.mixture_change": "{at_step=3,weights=[0.7,0.3]}",
        "jobs.0.step_count": 8,
        "jobs.0.reads_per_step": 11,
        "jobs.0.compute_ms": 10,
        "faults": "[]",
    }
    process = run_sweep(
        *("--first-seed=1", "--count=1", "--features=mixture_change", "--hosts=3"),
        *("--system=direct", "--loopback", "--ignore-link-limits"),
        f"--output-directory={tmp_path}/machine",
        *(f"--override={key}={value}" for key, value in overrides.items()),
    )
    (record_path,) = tmp_path.rglob("*.sweep.json")
    record = json.loads(record_path.read_text())
    assert record["error"] == ""
    result = json.loads(record_path.with_name(f"{record['scenario']}.json").read_text())
    assert result["delivered_mib"] == pytest.approx(record["read_mib"], abs=600 / MIB)
    assert "source_mib" in record["runs"][0]["misses"]
    summary = run_sweep("--summarize", tmp_path)
    assert (summary.returncode, summary.stdout) == (1, process.stdout)
    assert "direct: 0 of 1 runs met every limit" in summary.stdout


def test_job_without_a_result_counts_as_a_miss(tmp_path):
    process = run_sweep("--first-seed=104", "--count=1", "--system=missing")
    assert process.returncode == 1
    assert "1 of 1 jobs have no result" in process.stdout
    assert run_sweep("--summarize", tmp_path).returncode == 2

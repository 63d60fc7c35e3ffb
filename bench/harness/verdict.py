"""Judges the run of a random job against its reference, and relates it to its lower bounds."""

import math
from dataclasses import asdict

from bench.harness.lower_bounds import compute_fixed_time, compute_lower_bounds
from bench.harness.read_plan import plan_steps
from bench.harness.reference_cache import estimate_reference
from bench.harness.result import Result, is_successful
from bench.harness.scenario import MIB, Scenario

MAX_STALL_FRACTION = 0.01
MAX_STEP_STALL_MS = 250
MAX_EXCESS_SOURCE_FRACTION = 0.10
MAX_START_RATIO = 1.25
# Covers opening the versions, the first connections and the start of a spare's processes.
START_ALLOWANCE_S = 0.5


def compute_targets(scenario: Scenario, features: list[str]) -> Result:
    """Returns the lower bounds, the reference's figures and the limit for each criterion."""
    steps = plan_steps(scenario)
    reference = estimate_reference(scenario, steps, has_erasures=True)
    # In a base job, the excess fraction has to cover the erased caches too.
    source_mib = (
        reference if features else estimate_reference(scenario, steps, has_erasures=False)
    ).source_mib
    read_mib = sum(read.size for step in steps for read in step.list_reads()) / MIB
    # A checkpoint's slice counts once, however many hosts restore it.
    distinct_mib = sum(read.size for step in steps for read in set(step.list_reads())) / MIB
    start_limits_s = [MAX_START_RATIO * time_s + START_ALLOWANCE_S for time_s in reference.start_s]
    fixed_s = compute_fixed_time(scenario, steps)
    limits = {
        "stall_fraction": MAX_STALL_FRACTION,
        "worst_step_ms": MAX_STEP_STALL_MS,
        **dict(zip(("first_step_s", "restart_s"), start_limits_s, strict=False)),
        "wall_s": sum(start_limits_s) + fixed_s / (1 - MAX_STALL_FRACTION),
        "source_mib": source_mib + MAX_EXCESS_SOURCE_FRACTION * distinct_mib,
    }
    return {
        "features": features,
        "read_mib": read_mib,
        "lower_bound": asdict(compute_lower_bounds(scenario, steps)),
        "reference": asdict(reference),
        "limits": limits,
    }


def judge_result(scenario: Scenario, limits: dict[str, float], result: Result) -> Result:
    """Returns the measured values and the names of those above their limits, or "run"."""
    job = result["jobs"][scenario.jobs[0].name]
    stall_fraction = job["stall_fraction"]
    if "restart_s" in limits and job["steps"]:
        # The result's stall fraction includes the restart, which has a limit of its own.
        stall_ms = sum(step["stall_ms"] for step in job["steps"])
        stall_fraction = stall_ms / (stall_ms + len(job["steps"]) * scenario.jobs[0].compute_ms)
    start_s = (start["time_to_first_step_s"] for start in job["starts"])
    measured = {
        "stall_fraction": stall_fraction,
        "worst_step_ms": job["step_stall_ms"]["max"],
        **dict(zip(("first_step_s", "restart_s"), start_s, strict=False)),
        "wall_s": job["wall_s"],
        "source_mib": result["source_read_mib"],
    }
    misses = [name for name, limit in limits.items() if measured.get(name, math.inf) > limit]
    return {"measured": measured, "misses": misses if is_successful(result) else ["run"]}

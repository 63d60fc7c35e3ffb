"""Results that are computed from incomplete reports."""

from pathlib import Path

import pytest

from bench.harness.result import build_result
from bench.harness.scenario_file import load_scenario

SMOKE = Path(__file__).parents[2] / "bench/scenarios/smoke.toml"


def test_stall_of_a_host_without_records_is_reported():
    scenario = load_scenario(SMOKE, {"jobs.0.compute_ms": 1000})
    tags = {"incarnation": 0, "rank": 0, "host": 0}
    names = ("step", "start_s", "ready_s", "release_s", "end_s")
    # In step 2, host 0 is ready at once and waits 6 s at the barrier for another host.
    rows = [(0, 0, 0, 0, 1), (1, 1, 1.5, 1.5, 2.5), (2, 2.5, 2.5, 8.5, 9.5)]
    events = [("step_ended", dict(zip(names, row, strict=True)) | tags) for row in rows]
    events.append(("resumed", {"step": 0} | tags))
    record = {"counters": {}, "histograms": {}, "events": events}

    job = build_result(scenario, [{"failures": [], "jobs": {"train": record}}])["jobs"]["train"]

    stalls = [(step["stall_ms"], step["slowest_host"]) for step in job["steps"]]
    assert stalls == [(500, 0), (6000, None)]
    assert job["stall_fraction"] == pytest.approx(6.5 / 9.5)

"""Results that are computed from incomplete reports."""

import itertools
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


def test_lost_time_counts_repeated_steps_and_excludes_the_restart_delay():
    scenario = load_scenario(SMOKE, {"jobs.0.compute_ms": 1000, "jobs.0.step_count": 4})
    # Steps 0 to 2 end at 4 s. After a delay of 2 s and a restore of 1 s, steps 1 to 3 follow.
    starts = {0: (1, range(3)), 1: (7, range(1, 4))}
    events = [("restarted", {"delay_s": 2})]
    for (incarnation, (start_s, steps)), rank in itertools.product(starts.items(), range(2)):
        for time_s, step in enumerate(steps, start_s):
            times = dict.fromkeys(("start_s", "ready_s", "release_s"), time_s)
            tags = {"incarnation": incarnation, "rank": rank, "host": rank}
            events.append(("step_ended", {"step": step, "end_s": time_s + 1} | times | tags))
    record = {"counters": {}, "histograms": {}, "events": events}

    job = build_result(scenario, [{"failures": [], "jobs": {"train": record}}])["jobs"]["train"]

    assert (job["wall_s"], job["repeated_step_count"]) == (10, 2)
    assert job["lost_time_fraction"] == pytest.approx((10 - 4 - 2) / 10)

"""Timelines of constructed runs, in which nine hosts restore in 2 s and host 9 in 6 s."""

from pathlib import Path

import pytest

from bench.harness.result import build_result
from bench.harness.scenario import MIB
from bench.harness.scenario_file import load_scenario
from bench.timeline.summary import build_timeline
from bench.timeline.trace import Trace

SMOKE = Path(__file__).parents[2] / "bench/scenarios/smoke.toml"
OVERRIDES = {"hosts.0.count": 10, "hosts.0.link_mib_s": 1, "jobs.0.hosts": [[0, 9]]}


def build_job_timeline(start_s=0, cpu_s=1, sent_mib=0, faults=()):
    """The parameters describe host 9. The others use 1 s of CPU. Each receives 1.5 MiB."""
    scenario = load_scenario(SMOKE, OVERRIDES)
    events = [("started", {"incarnation": 0, "time_s": 0, "host_count": 10})]
    samples = {}
    for host, (start, end, cpu, sent) in enumerate(
        [(0, 2, 1, 0)] * 9 + [(start_s, 6, cpu_s, sent_mib)]
    ):
        fields = {"incarnation": 0, "host": host, "step": 0, "start_s": start, "end_s": end}
        events.append(("restore_ended", fields))
        samples[f"host-{host}"] = {
            "time_s": [start, end],
            "core_count": [1, 1],
            "user_s": [5, 5 + cpu],
            "received_bytes": [0, 1.5 * MIB],
            "sent_bytes": [0, sent * MIB],
        }
    record = {"counters": {}, "histograms": {}, "events": events}
    reports = [{"failures": [], "jobs": {"train": record}, "samples": samples, "faults": faults}]
    result = build_result(scenario, reports) | {"has_link_limits": True}
    return build_timeline(Trace(scenario, result, reports))["train"]


def test_use_is_measured_until_90_percent_have_finished():
    restore = build_job_timeline(start_s=4, cpu_s=2)["phases"][0]
    assert restore["finish_s"] == [2, 2, 6]
    shares = [restore["hosts"][name] for name in ("user", "link", "waiting")]
    assert shares == pytest.approx([0.5, 0.75, 0.25])


def test_limit_includes_the_restore_over_the_link():
    assert list(build_job_timeline()["limit_s"].values()) == pytest.approx([32 * 0.03, 3])


@pytest.mark.parametrize(
    ("parameters", "cause"),
    [
        ({}, "waiting for others"),
        ({"start_s": 4}, "started late"),
        ({"cpu_s": 5}, "slower machine"),
        ({"sent_mib": 5}, "more work"),
        (
            {"faults": [{"kind": "pause_cache", "hosts": [9], "start_s": 1, "duration_s": 4}]},
            "fault (pause_cache)",
        ),
        (
            {"faults": [{"kind": "pause_cache", "hosts": [9], "start_s": 7, "duration_s": 4}]},
            "waiting for others",
        ),
    ],
)
def test_last_host_is_explained(parameters, cause):
    tail = build_job_timeline(**parameters)["phases"][0]["tail"]
    assert (tail["last_host"], tail["causes"]) == (9, {cause: 1})

"""Computes the result of a run from the reports of its machines."""

import itertools
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable
from typing import Any

from bench.harness.measurements import Event, Measurements, find_quantile, summarize_histogram
from bench.harness.scenario import MIB, Job, Scenario

Result = dict[str, Any]

TIERS = ("memory", "flash", "peer", "regional", "source")

_MAX_FAILURE_COUNT = 20


def is_successful(result: Result) -> bool:
    return not any(
        result[key] for key in ("error_count", "mismatch_count", "timed_out", "failures")
    )


def build_result(scenario: Scenario, reports: list[dict[str, Any]]) -> Result:
    counters: Counter[str] = Counter()
    jobs = {job.name: Measurements() for job in scenario.jobs}
    for report in reports:
        counters.update(report.get("counters", {}))
        for name, record in report.get("jobs", {}).items():
            jobs[name].add_record(record)
            counters.update(record["counters"])
    for report in reports:
        for name, time_s in report.get("interruption_times", {}).items():
            jobs[name].events["interrupted"].append({"time_s": time_s})
    read_count = sum(job.histograms["read_latency"].total() for job in jobs.values())
    failures = dict.fromkeys(failure for report in reports for failure in report["failures"])
    result = {
        "wall_s": max(map(_find_end_time, jobs.values())),
        "jobs": {job.name: _summarize_job(scenario, job, jobs) for job in scenario.jobs},
        "error_count": counters["error_count"],
        "mismatch_count": counters["mismatch_count"],
        "timed_out": any(report.get("timed_out") for report in reports),
        "failures": list(failures)[:_MAX_FAILURE_COUNT],
        **_convert_to_mib(
            counters, ("delivered", "source_read", "source_written", "hedged", "network"), "_mib"
        ),
        **{
            f"source_{name}_count": counters[f"source_{name}_count"]
            for name in ("request", "connection", "handshake", "failed_handshake")
        },
        "node_connection_count": counters["tidepool_accepted_connections_total"],
        "node_handshake_count": counters["tidepool_handshakes_total"],
        "node_failed_handshake_count": counters["tidepool_failed_handshakes_total"],
        "tier_mib": _convert_to_mib(counters, TIERS),
        "read_count": read_count,
        "network_to_delivered_ratio": _divide(
            counters["network_bytes"], counters["delivered_bytes"]
        ),
        **_summarize_cpu(counters, read_count),
        "peak_resident_mib": max(report.get("peak_resident_kib", 0) for report in reports) / 1024,
        "faults": [fault for report in reports for fault in report.get("faults", [])],
        "source_read_mib_by_second": _sum_source_samples(reports),
        "node_metrics": {
            name: value
            for name, value in counters.items()
            if name.startswith("tidepool_") and value
        },
    }
    return result | {"ratio_to_lower_bound": _compare_with_bounds(scenario, result)}


def _convert_to_mib(
    counters: Counter[str], names: Iterable[str], suffix: str = ""
) -> dict[str, float]:
    return {name + suffix: round(counters[f"{name}_bytes"] / MIB, 3) for name in names}


def _divide(numerator: float, denominator: float) -> float:
    return round(numerator / denominator, 3) if denominator else 0


def _summarize_cpu(counters: Counter[str], read_count: int) -> Result:
    """The system's client library runs in the readers, next to the harness's verification."""
    cpu_s = {
        name.removesuffix("_cpu_ns"): value / 1e9
        for name, value in counters.items()
        if name.endswith("_cpu_ns")
    }
    cpu_s["client"] = cpu_s.pop("reader", 0) - cpu_s.get("harness", 0)
    system_cpu_s = sum(value for name, value in cpu_s.items() if name not in ("harness", "source"))
    delivered_gib = counters["delivered_bytes"] / (1024 * MIB)
    return {
        "cpu_s_per_gib": _divide(system_cpu_s, delivered_gib),
        "cpu_ms_per_read": _divide(system_cpu_s * 1e3, read_count),
        "cpu_s": {name: round(value, 2) for name, value in cpu_s.items()},
    }


def _sum_source_samples(reports: list[dict[str, Any]]) -> list[float]:
    series = filter(None, (report.get("source_read_samples") for report in reports))
    totals = map(sum, zip(*series, strict=False))
    return [round((after - before) / MIB, 1) for before, after in itertools.pairwise(totals)]


def _find_end_time(measurements: Measurements) -> float:
    """A job that was killed ends with its last completed step."""
    times = [
        event["time_s"]
        for name in ("finished", "interrupted")
        for event in measurements.events[name]
    ]
    times += [event["end_s"] for event in measurements.events["step_ended"]]
    return float(max(times, default=0))


def _group_events(events: list[Event], *keys: str) -> list[list[Event]]:
    groups = defaultdict(list)
    for event in events:
        groups[tuple(event[key] for key in keys)].append(event)
    return [groups[key] for key in sorted(groups)]


def _summarize_job(scenario: Scenario, job: Job, jobs: dict[str, Measurements]) -> Result:
    measurements = jobs[job.name]
    histograms, events = measurements.histograms, measurements.events
    starts = _list_starts(measurements)
    step_events = events["step_ended"] + _describe_interrupted_step(job, measurements)
    steps = _list_steps(step_events, events["resumed"])
    stalls = (
        Counter(step["stall_ms"] * 1e3 for step in steps)
        if job.barrier
        else histograms["host_stall"]
    )
    wall_s = max(0, _find_end_time(measurements) - job.start_s)
    summary = {
        "wall_s": wall_s,
        **_summarize_lost_time(job, measurements, wall_s),
        "time_to_first_step_s": starts[0]["loaded_s"] - job.start_s if starts else None,
        "stall_fraction": _compute_stall_fraction(job, step_events),
        "step_stall_ms": summarize_histogram(stalls, 1e3),
        "read_latency_ms": summarize_histogram(histograms["read_latency"], 1e3),
        "pin_latency_s": summarize_histogram(histograms["pin_latency"], 1e6),
        "tier_mib": _convert_to_mib(measurements.counters, TIERS),
        "starts": starts,
        "steps": steps,
        "read_latency_tail": _trace_tail(histograms["read_latency"]),
    }
    if job.publish:
        summary["publish_latency_s"] = summarize_histogram(histograms["publish_latency"], 1e6)
        summary["save_blocked_ms"] = summarize_histogram(histograms["save_blocked"], 1e3)
        summary["skipped_save_count"] = measurements.counters["skipped_save_count"]
    if job.follow:
        publish_times = {
            event["generation"]: event["time_s"]
            for publisher in scenario.jobs
            if publisher.publish and publisher.publish.dataset == job.follow.dataset
            for event in jobs[publisher.name].events["published"]
        }
        delays = Counter(
            max(0, event["time_s"] - publish_times[event["generation"]])
            for event in events["followed"]
            if publish_times.get(event["generation"], -1) >= job.start_s
        )
        summary["propagation_s"] = summarize_histogram(delays, 1)
    return summary


def _summarize_lost_time(job: Job, measurements: Measurements, wall_s: float) -> Result:
    """A job that was killed or timed out is credited with the steps that it completed."""
    events = measurements.events
    executions = {(event["incarnation"], event["step"]) for event in events["step_ended"]}
    step_count = max((step + 1 for _, step in executions), default=0)
    delay_s = sum(event["delay_s"] for event in events["restarted"])
    lost_s = wall_s - step_count * job.compute_ms / 1e3 - delay_s
    return {
        "lost_time_fraction": round(max(0, lost_s) / wall_s, 6) if wall_s else 0,
        "repeated_step_count": len(executions) - len({step for _, step in executions}),
    }


def _list_starts(measurements: Measurements) -> list[Result]:
    """Describes the start and each restart in which every host loaded its slice and first batch."""
    events = measurements.events
    started = {event["incarnation"]: event for event in events["started"]}
    first_steps = {event["incarnation"]: int(event["step"]) for event in events["resumed"]}
    starts = []
    for hosts in _group_events(events["loaded"], "incarnation"):
        start = started.get(hosts[0]["incarnation"])
        if start and len(hosts) == start["host_count"]:
            durations = [host["time_s"] - start["time_s"] for host in hosts]
            starts.append(
                {
                    "first_step": first_steps[start["incarnation"]],
                    "loaded_s": start["time_s"] + max(durations),
                    "time_to_first_step_s": max(durations),
                    "median_host_s": statistics.median(durations),
                    "slowest_host": hosts[durations.index(max(durations))]["host"],
                }
            )
    return starts


def _describe_interrupted_step(job: Job, measurements: Measurements) -> list[Event]:
    """Returns an event for the step in which a job was stalled when its run timed out, if any."""
    events = measurements.events
    if not (job.barrier and events["interrupted"] and events["step_ended"]):
        return []
    last = max(events["step_ended"], key=lambda event: event["release_s"])
    start_s = last["release_s"] + job.compute_ms / 1e3
    end_s = events["interrupted"][0]["time_s"]
    release_s = end_s - job.compute_ms / 1e3
    if last["step"] + 1 >= job.step_count or release_s <= start_s:
        return []
    times = {"start_s": start_s, "ready_s": 0, "release_s": release_s, "end_s": end_s}
    return [last | times | {"step": last["step"] + 1}]


def _list_steps(step_events: list[Event], resume_events: list[Event]) -> list[Result]:
    """Omits the first step after each start, whose wait is part of the time to the first step.

    A stall ends at the barrier's release time, which every host records. It therefore includes
    hosts whose own records are missing; `slowest_host` is None if the slowest is one of them.
    """
    first_steps = {(event["incarnation"], event["step"]) for event in resume_events}
    steps = []
    for hosts in _group_events(step_events, "incarnation", "step"):
        slowest = max(hosts, key=lambda event: event["ready_s"] - event["start_s"])
        if (slowest["incarnation"], slowest["step"]) not in first_steps:
            steps.append(
                {
                    "step": int(slowest["step"]),
                    "start_s": round(slowest["start_s"], 3),
                    "stall_ms": round((slowest["release_s"] - slowest["start_s"]) * 1e3, 3),
                    "slowest_host": slowest["host"]
                    if slowest["ready_s"] == slowest["release_s"]
                    else None,
                }
            )
    return steps


def _compute_stall_fraction(job: Job, step_events: list[Event]) -> float:
    """Without a barrier each host has its own pace, and the result is that of the worst one."""

    def compute_for_events(events: list[Event]) -> float:
        wall_s = max(event["end_s"] for event in events) - min(
            event["release_s"] for event in events
        )
        step_count = len(_group_events(events, "incarnation", "step"))
        return float(1 - step_count * job.compute_ms / 1e3 / wall_s) if wall_s else 0

    groups = _group_events(step_events) if job.barrier else _group_events(step_events, "rank")
    return round(max(map(compute_for_events, groups), default=0), 6)


def _trace_tail(histogram: Counter[float]) -> list[tuple[float, float]]:
    """Returns pairs of a fraction of the reads and the latency in ms that this fraction exceeds."""
    fractions = (10 ** (-index / 10) for index in itertools.count())
    return [
        (fraction, find_quantile(histogram, 1 - fraction) / 1e3)
        for fraction in itertools.takewhile(
            lambda value: value * histogram.total() > 0.75, fractions
        )
    ]


def _compare_with_bounds(scenario: Scenario, result: Result) -> dict[str, float]:
    jobs = result["jobs"].values()
    measured = {
        "wall_s": result["wall_s"],
        "first_step_s": max(job["time_to_first_step_s"] or 0 for job in jobs),
        "source_mib": result["source_read_mib"],
        "propagation_s": max(job.get("propagation_s", {}).get("max", 0) for job in jobs),
    }
    bounds = vars(scenario.lower_bound)
    return {
        name: round(value / bounds[name], 4) for name, value in measured.items() if bounds[name]
    }

"""Computes the result key `timeline`."""

from typing import Any

from bench.harness.scenario import Job, expand_host_ranges
from bench.timeline import resources
from bench.timeline.phases import Occurrence, Phase, Span, list_phases
from bench.timeline.stragglers import explain_tail
from bench.timeline.trace import Trace

_FRACTIONS = (0.5, 0.9, 1)
# Bounds the analysis of a repeated phase. It keeps the longest occurrences, which dominate.
_MAX_SPAN_COUNT = 20_000


def build_timeline(trace: Trace) -> dict[str, Any]:
    return {job.name: _summarize_job(trace, job) for job in trace.scenario.jobs}


def _summarize_job(trace: Trace, job: Job) -> dict[str, Any]:
    phases = list_phases(trace.jobs[job.name])
    rows = [row for phase in phases for row in _describe_phase(trace, phase)]
    end_s = job.start_s + trace.result["jobs"][job.name]["wall_s"]
    spans = [Span(host, job.start_s, end_s) for host in expand_host_ranges(job.hosts)]
    use = {
        "hosts": resources.compute_host_shares(trace, spans),
        "tiers": resources.compute_tier_shares(trace, spans),
        "services": resources.measure_service_use(trace, [(job.start_s, end_s)]),
    }
    return {
        "limit_s": _compute_limit(trace, job),
        "wall_s": _split_wall_time(trace, job),
        "phases": [*rows, {"title": "whole job", "dependency": "the step's end, and data"} | use],
    }


def _describe_phase(trace: Trace, phase: Phase) -> list[dict[str, Any]]:
    """A repeated phase has two rows: the median times with the total use, and its worst case."""
    occurrences = phase.occurrences
    worst = _describe_occurrences(trace, phase, occurrences[-1:])
    worst["tail"] = explain_tail(trace, occurrences[-1])
    if len(occurrences) == 1:
        return [worst]
    median = occurrences[(len(occurrences) - 1) // 2]
    longest = occurrences[-max(1, _MAX_SPAN_COUNT // len(median.spans)) :]
    return [
        _describe_occurrences(trace, phase, longest)
        | {
            "title": f"{phase.title}, median of {len(occurrences)}",
            "finish_s": _list_finish_times(trace, phase, median),
            "tail": explain_tail(trace, median),
        },
        worst | {"title": f"{phase.title}, worst (at {occurrences[-1].origin_s:.1f} s)"},
    ]


def _describe_occurrences(
    trace: Trace, phase: Phase, occurrences: list[Occurrence]
) -> dict[str, Any]:
    """Measures the use of resources until 90% of the hosts have finished."""
    spans, intervals = [], []
    for occurrence in occurrences:
        end_s = occurrence.find_span(0.9).end_s
        intervals.append((min(span.start_s for span in occurrence.spans), end_s))
        if phase.kind == "publish":  # Only rank 0 records it.
            hosts = range(len(trace.link_mib_s))
            spans += [Span(host, occurrence.origin_s, end_s) for host in hosts]
        else:
            spans += [
                Span(span.host, span.start_s, min(span.end_s, end_s))
                for span in occurrence.spans
                if span.start_s < end_s
            ]
    return {
        "title": phase.title,
        "dependency": phase.dependency,
        "finish_s": _list_finish_times(trace, phase, occurrences[-1]),
        "hosts": resources.compute_host_shares(trace, spans),
        "tiers": resources.compute_tier_shares(trace, spans) if phase.dependency == "data" else {},
        "services": resources.measure_service_use(trace, intervals),
    }


def _list_finish_times(trace: Trace, phase: Phase, occurrence: Occurrence) -> list[float]:
    """For a durable save: when the source had half and 90% of its bytes, and the commit."""
    if phase.kind != "publish":
        return [occurrence.find_span(part).end_s - occurrence.origin_s for part in _FRACTIONS]

    def count_written_bytes(duration_s: float) -> float:
        interval = (occurrence.origin_s, occurrence.origin_s + duration_s)
        return sum(
            trace.measure_increments(name, *interval).get("written_bytes", 0)
            for name in trace.list_series("source", "statistics")
        )

    times_s = [occurrence.get_duration_s() * index / 100 for index in range(101)]
    sizes = list(map(count_written_bytes, times_s))
    return [
        next(
            time_s for time_s, size in zip(times_s, sizes, strict=True) if size >= part * sizes[-1]
        )
        for part in _FRACTIONS[:-1]
    ] + [times_s[-1]]


def _compute_limit(trace: Trace, job: Job) -> dict[str, float]:
    """Returns the terms of a lower bound of the wall time, on the slowest link of the job.

    It counts only what cannot overlap the computation, and assumes that no step is repeated.
    """
    scenario, events = trace.scenario, trace.jobs[job.name].events
    hosts = expand_host_ranges(job.hosts)
    link_mib_s = min(filter(None, (trace.link_mib_s[host] for host in hosts)), default=0)
    terms = {
        "computation": job.step_count * job.compute_ms / 1e3,
        "restart delays": sum(event["delay_s"] for event in events["restarted"]),
    }
    if job.restore:
        total_mib = sum(part.total_mib for part in scenario.get_dataset(job.restore.dataset).parts)
        host_mib = total_mib * min(1, job.ranks_per_host / job.restore.slice_count)
        link_s = host_mib / link_mib_s if link_mib_s else 0
        source_mib_s = scenario.source.read_mib_s or scenario.source.shared_mib_s
        source_s = total_mib / source_mib_s if source_mib_s else 0
        by_link = f"{host_mib:,.0f} MiB over a link of {link_mib_s:,.0f} MiB/s"
        by_source = f"{total_mib:,.0f} MiB from a source of {source_mib_s:,.0f} MiB/s"
        if job.restore.dataset not in scenario.warm_datasets:
            terms[f"the restore, {by_link if link_s > source_s else by_source}"] = max(
                link_s, source_s
            )
        spare_count = sum(
            bool(fault.new_hosts or fault.uses_spares)
            and scenario.get_fault_job_name(fault) == job.name
            for fault in scenario.faults
        )
        restart_count = min(spare_count, len(events["restarted"]))
        terms[f"{restart_count} restores of a new host, {by_link}"] = restart_count * link_s
    return {name: time_s for name, time_s in terms.items() if time_s}


def _split_wall_time(trace: Trace, job: Job) -> dict[str, float]:
    """Without a barrier, the last term includes the stalls."""
    result, events = trace.result["jobs"][job.name], trace.jobs[job.name].events
    starts_s = [start["time_to_first_step_s"] for start in result["starts"]]
    stalls_s = sum(step["stall_ms"] for step in result["steps"]) / 1e3 if job.barrier else 0
    step_count = max((event["step"] + 1 for event in events["step_ended"]), default=0)
    terms = {
        "computation": step_count * job.compute_ms / 1e3,
        "start": sum(starts_s[:1]),
        "restart delays": sum(event["delay_s"] for event in events["restarted"]),
        "restarts": sum(starts_s[1:]),
        "repeated steps": result["repeated_step_count"] * job.compute_ms / 1e3,
        "stalls and blocking saves": stalls_s,
    }
    terms["interrupted steps, barriers and the last save"] = result["wall_s"] - sum(terms.values())
    return {name: time_s for name, time_s in terms.items() if time_s}

"""Explains why the hosts after the 90th percentile of a phase finished last."""

import statistics
from collections import Counter
from typing import Any

from bench.harness.sampler import SAMPLE_INTERVAL_S
from bench.harness.scenario import MIB
from bench.timeline.phases import Occurrence, Span
from bench.timeline.resources import measure_host_use
from bench.timeline.trace import Trace

# A cause must account for this share of a host's lag behind the median host.
_MIN_EXPLAINED_FRACTION = 0.5
# A busy host that moved this many times the median host's bytes had more work.
_MORE_WORK_FACTOR = 1.3
_MIN_TAIL_S = SAMPLE_INTERVAL_S / 2  # The samples cannot explain a shorter one.


def explain_tail(trace: Trace, occurrence: Occurrence) -> dict[str, Any]:
    """Returns the number of hosts for each cause, and the measurements of the last host."""
    median = occurrence.find_span(0.5)
    if occurrence.spans[-1].end_s - median.end_s < _MIN_TAIL_S:
        return {}
    uses = [measure_host_use(trace, span) for span in occurrence.spans]
    typical = {
        name: statistics.median(use[name] for use in uses)
        for name in ("cpu", "link", "disk", "run_queue", "link_bytes")
    }
    median_start_s = statistics.median(span.start_s for span in occurrence.spans)

    def find_cause(span: Span, use: dict[str, float]) -> str:
        threshold_s = _MIN_EXPLAINED_FRACTION * (span.end_s - median.end_s)
        excess = {name: use[name] - value for name, value in typical.items()}
        if kinds := [item["kind"] for item in faults if span.host in item["hosts"]]:
            return f"fault ({kinds[0]})"
        if span.start_s - median_start_s > threshold_s:
            return "started late"
        if max(excess["cpu"] + excess["run_queue"], excess["link"], excess["disk"]) > threshold_s:
            if not typical["link_bytes"]:  # Loopback addresses have no counters of their own.
                return "more work or a slower machine"
            has_more_work = use["link_bytes"] > _MORE_WORK_FACTOR * typical["link_bytes"]
            return "more work" if has_more_work else "slower machine"
        return "waiting for others"

    faults = [
        fault
        for fault in trace.result["faults"]
        if fault["start_s"] < occurrence.spans[-1].end_s
        and occurrence.origin_s < fault["start_s"] + (fault["duration_s"] or float("inf"))
        and fault["kind"] not in ("restart_job", "kill_job")
    ]
    first_index = min(occurrence.spans.index(occurrence.find_span(0.9)) + 1, len(uses) - 1)
    causes = list(map(find_cause, occurrence.spans[first_index:], uses[first_index:]))
    last = occurrence.spans[-1]
    return {
        "causes": dict(Counter(causes).most_common()),
        "active_faults": sorted({fault["kind"] for fault in faults}),
        "last_host": last.host,
        "is_spare": trace.scenario.list_hosts()[last.host].spare,
        "cause": causes[-1],
        "start_lag_s": last.start_s - median_start_s,
        "cpu_s": [uses[-1]["cpu"], typical["cpu"]],  # Of the last host, and the median.
        "link_mib": [uses[-1]["link_bytes"] / MIB, typical["link_bytes"] / MIB],
        "retransmission_count": round(uses[-1]["retransmission_count"]),
    }

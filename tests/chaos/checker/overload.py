"""Checks memory and fairness during an overload of the source, and the recovery after it."""

import math
import statistics
from collections import Counter, defaultdict
from typing import NamedTuple

from tests.chaos.checker.promises import Promise, Violation

RECOVERY_BOUND_S = 30
# The load is measured before an overload, and in the last seconds of RECOVERY_BOUND_S.
LOAD_WINDOW_S = 10

_MIB = 1 << 20
# Above a node's cache.memory_size, or above a client's resident size before the overload.
_MAX_MEMORY_OVERHEAD_MIB = 64
_MAX_COMPLETION_GAP_S = 30
# A job that requests less than its share does not wait for the queues of other jobs.
_LOW_RATE_LATENCY_BOUND_S = 15
_MAX_SHARE_RATIO = 2
# The background load is random, so two windows differ without an overload too.
_MAX_RATE_RATIO = 1.5
_MAX_LATENCY_RATIO = 2
_LATENCY_TOLERANCE_MS = 10


class Measurement(NamedTuple):
    description: str
    value: float
    limit: float
    evidence: object = ""

    def __str__(self):
        return f"{self.description}: {self.value:.1f}, limit {self.limit:.1f}"


def check_overloads(history, checks_latency):
    for measurement in measure_overloads(history, checks_latency):
        if measurement.value > measurement.limit:
            yield Violation(Promise.BACKPRESSURE, str(measurement), measurement.evidence)


def measure_overloads(history, checks_latency):
    for overload in history.select_successes("overload"):
        yield from _measure_memory(history, overload)
        if not checks_latency:
            continue
        if overload.arguments["serves_reads"]:
            yield from _measure_starvation(history, overload)
            yield _measure_job_isolation(history, overload)
            yield _measure_shares(history, overload)
        yield _measure_backlog(history, overload)
        yield _measure_publish_recovery(history, overload)
        yield from _compare_load_windows(history, overload)


def _select_overlapping(history, interval, *kinds):
    return list(filter(interval.overlaps_with, history.select_operations(*kinds)))


def _is_same_dataset(first, second):
    return first.arguments["dataset"] == second.arguments["dataset"]


def _measure_memory(history, overload):
    """Yields the largest overhead among the processes of each program."""
    overheads = defaultdict(dict)
    for sample in _select_overlapping(history, overload, "resident_size"):
        sizes, program = sample.arguments, sample.arguments["worker"].partition(".")[2]
        overheads[program][sample] = (sizes["peak_size"] - sizes["base_size"]) / _MIB
    for program, values in overheads.items():
        yield _find_maximum(f"memory overhead of {program} (MiB)", values, _MAX_MEMORY_OVERHEAD_MIB)


def _measure_starvation(history, overload):
    """A client is one process's use of a dataset through one interface."""
    completion_times, gaps, background_gaps = {}, {}, {}
    for read in sorted(_select_overlapping(history, overload, "read"), key=lambda each: each.end):
        client = (read.process, read.arguments["interface"], read.arguments["dataset"])
        wait_start = max(read.start, completion_times.get(client, overload.start))
        completion_times[client] = min(read.end, overload.end)
        selected_gaps = gaps if _is_same_dataset(read, overload) else background_gaps
        selected_gaps[read] = completion_times[client] - wait_start
    description = "time without a completed read (s)"
    yield _find_maximum(f"high-rate {description}", gaps, _MAX_COMPLETION_GAP_S)
    yield _find_maximum(f"background {description}", background_gaps, _MAX_COMPLETION_GAP_S)


def _measure_job_isolation(history, overload):
    latencies = {
        read: min(read.end, overload.end) - read.start
        for read in _select_overlapping(history, overload, "read")
        if read.worker.endswith(".low_rate_reader")
    }
    return _find_maximum("latency of the low-rate job (s)", latencies, _LOW_RATE_LATENCY_BOUND_S)


def _measure_shares(history, overload):
    """The readers of the overload's dataset all request the same rate."""
    counts = Counter()
    for read in _select_overlapping(history, overload, "read"):
        if _is_same_dataset(read, overload):
            counts[read.worker] += read.end < overload.end
    min_count = min(counts.values(), default=0)
    ratio = statistics.mean(counts.values()) / min_count if min_count else math.inf
    return Measurement("mean / minimum of completed reads", ratio, _MAX_SHARE_RATIO, counts)


def _measure_backlog(history, overload):
    reads = _select_overlapping(history, overload, "read")
    delays = {read: read.end - overload.end for read in reads}
    return _find_maximum("recovery to the last delayed read (s)", delays, RECOVERY_BOUND_S)


def _measure_publish_recovery(history, overload):
    """Each writer whose call the overload refused or delayed must commit a version afterwards."""
    commits, delays = history.select_successes("commit"), {}
    for call in _select_overlapping(history, overload, "begin", "write", "finish", "commit"):
        ends = (each.end for each in commits if each.worker == call.worker and each.end >= call.end)
        delays[call] = max(0, min(ends, default=math.inf) - overload.end)
    return _find_maximum("recovery to a writer's next commit (s)", delays, RECOVERY_BOUND_S)


def _compare_load_windows(history, overload):
    windows = history.select_successes("load_window")
    loads = [_compute_load(history, each) for each in windows if _is_same_dataset(each, overload)]
    before, after = loads if len(loads) == 2 else ((0, 0), (math.inf, math.inf))
    (rate_before, latency_before_ms), (rate, latency_ms) = before, after
    yield Measurement("source requests/s after recovery", rate, _MAX_RATE_RATIO * rate_before)
    max_latency_ms = _MAX_LATENCY_RATIO * latency_before_ms + _LATENCY_TOLERANCE_MS
    yield Measurement("mean read latency after recovery (ms)", latency_ms, max_latency_ms)


def _compute_load(history, window):
    """Returns the source's requests per second and the mean read latency in ms."""
    latencies = [read.end - read.start for read in _select_overlapping(history, window, "read")]
    request_rate = window.result["request_count"] / (window.end - window.start)
    return request_rate, 1000 * statistics.fmean(latencies or [math.inf])


def _find_maximum(description, values_by_operation, limit):
    worst = max(values_by_operation, key=values_by_operation.get, default="")
    return Measurement(description, values_by_operation.get(worst, 0), limit, worst)

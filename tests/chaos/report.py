"""Prints what a history contains and what the checker found."""

from collections import Counter

from tests.chaos.checker.latency import select_timed_reads
from tests.chaos.checker.overload import measure_overloads
from tests.chaos.checker.snapshots import SavedStates, count_restores

MAX_PRINTED_PER_PROMISE = 5


def summarize_history(history):
    """Returns named counters."""
    reads = history.select_successes("read")
    return {
        "operations": Counter(operation.kind for operation in history.operations),
        "reads": Counter(read.arguments["interface"] for read in reads),
        "restores": count_restores(SavedStates(history)),
        "errors": Counter(f"{each.kind}:{each.error}" for each in history.operations if each.error),
        "faults": Counter(fault.arguments["name"] for fault in history.select_operations("fault")),
    }


def print_report(history, violations, checks_latency):
    for title, counts in summarize_history(history).items():
        print(f"{title}:", ", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    if timed_reads := list(select_timed_reads(history)):
        slowest = max(timed_reads, key=lambda timed: timed.fetch_time_s)
        print(
            f"slowest fetch of {len(timed_reads)} reads outside recorded outages: "
            f"{slowest.fetch_time_s:.3f} s, plus {slowest.scheduling_delay_s:.3f} s of "
            "scheduling delay"
        )
    for measurement in measure_overloads(history, checks_latency):
        print(f"overload: {measurement}")
    counts_by_promise = Counter()
    for violation in violations:
        counts_by_promise[violation.promise] += 1
        if counts_by_promise[violation.promise] <= MAX_PRINTED_PER_PROMISE:
            print(f"VIOLATION {violation}")
    print(f"{len(violations)} violations")

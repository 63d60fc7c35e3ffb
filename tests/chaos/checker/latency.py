"""Checks the failover bound: at most 1 s without progress before a fetch reaches the source."""

from collections import defaultdict
from typing import NamedTuple

from tests.chaos.checker.promises import Promise, Violation
from tests.chaos.history import Operation

FAILOVER_BOUND_S = 1.0
# A client sees only the end of a read, which adds a transfer of up to 2 MiB from the source.
SOURCE_TRANSFER_S = 0.1
SOURCE_WORKER = "source-0.source"
# The history does not show these fetches: a manifest page, checksums and two parts of the range.
_SERVER_FETCH_COUNTS = {"s3": 4, "mount": 4}


class TimedRead(NamedTuple):
    read: Operation
    fetch_count: int  # Sequential fetches. The first read of an object also loads its checksums.
    scheduling_delay_s: float

    @property
    def fetch_time_s(self):
        return (self.read.end - self.read.start - self.scheduling_delay_s) / self.fetch_count


def check_failover_bound(history):
    for timed in select_timed_reads(history):
        if timed.fetch_time_s > FAILOVER_BOUND_S + SOURCE_TRANSFER_S:
            description = (
                f"{timed.fetch_count} sequential fetches took {timed.fetch_time_s:.3f} s each, "
                f"apart from {timed.scheduling_delay_s:.3f} s of scheduling delay"
            )
            yield Violation(Promise.BOUNDED_FAILOVER, description, timed.read)


def select_timed_reads(history):
    """Yields the reads whose process was running and could reach a healthy source."""
    outages = history.select_operations("outage")
    metadata_faults = [
        action
        for action in history.select_operations("action")
        if any(target.startswith("metadata") for target in action.arguments["targets"])
    ]
    delays = defaultdict(list)
    for sample in history.select_operations("scheduling_delay"):
        delays[sample.arguments["worker"]].append(sample)

    first_read_ends = {}
    for read in history.select_successes("read"):
        fetch_count = _count_sequential_fetches(read, first_read_ends)
        if not fetch_count or any(_is_delayed_by(read, outage) for outage in outages):
            continue
        # The gateway may have to open the version again.
        if read.arguments["interface"] == "s3" and any(map(read.overlaps_with, metadata_faults)):
            continue
        # A cache node that waits for a CPU is a slow peer, so its delay is not subtracted.
        is_slow = read.end - read.start > SOURCE_TRANSFER_S
        samples = delays[read.worker] + delays[SOURCE_WORKER] if is_slow else ()
        yield TimedRead(read, fetch_count, sum(_get_delay_during(read, each) for each in samples))


def _count_sequential_fetches(read, first_read_ends):
    """Returns None for an adapter, whose recorded read consists of many library reads."""
    arguments = read.arguments
    if arguments["interface"] != "python":
        return _SERVER_FETCH_COUNTS.get(arguments["interface"])
    object_id = (read.process, arguments["dataset"], arguments["version"], arguments["key"])
    return 1 if first_read_ends.setdefault(object_id, read.end) < read.start else 2


def _is_delayed_by(read, outage):
    return (
        outage.start < read.end
        and read.start < outage.end + outage.arguments["recovery_s"]
        and read.host in outage.arguments["hosts"]
    )


def _get_delay_during(read, sample):
    overlap_s = min(read.end, sample.end) - max(read.start, sample.arguments["since"])
    return max(0, min(overlap_s, sample.arguments["delay_s"]))

"""Bounds that hold for every system, even one that knows all reads and faults in advance.

journal/design/sweep-bounds.md derives them.
"""

import itertools
from dataclasses import dataclass
from typing import NamedTuple

from bench.harness.read_plan import Read, Step
from bench.harness.scenario import MIB, Fault, Scenario, expand_host_ranges

# The token buckets of the source and of a link let this much pass without a delay.
_SOURCE_BURST_S = 0.02
_LINK_BURST_S = 0.002
_MIN_LINK_BURST_BYTES = 132 << 10


@dataclass
class Estimate:
    start_s: list[float]  # The time to the first step, of the start and of each restart.
    wall_s: float
    source_mib: float


class _Cut(NamedTuple):
    """An instant of a run. Steps are counted by their index in the plan."""

    completed_count: int  # The reads of this many steps have completed.
    first_unissued: int  # No read of this step or of a later one has been issued.
    capacity_bytes: float  # The caches hold at most this much.


def compute_lower_bounds(scenario: Scenario, steps: list[Step]) -> Estimate:
    start_s = [_bound_start_time(scenario, step) for step in steps if step.is_start]
    return Estimate(
        start_s=start_s,
        wall_s=sum(start_s) + compute_fixed_time(scenario, steps),
        source_mib=_bound_source_bytes(scenario, steps) / MIB,
    )


def compute_fixed_time(scenario: Scenario, steps: list[Step]) -> float:
    """Returns the seconds of computation and of restart delays, which no system can shorten."""
    delay_s = sum(step.restart.delay_s for step in steps if step.restart)
    return len(steps) * scenario.jobs[0].compute_ms / 1000 + delay_s


def compute_capacity_bytes(scenario: Scenario, hosts: list[int]) -> float:
    groups = scenario.list_hosts()
    return sum(groups[host].memory_mib + groups[host].flash_mib for host in hosts) * MIB


def list_erasures(scenario: Scenario) -> list[Fault]:
    return [fault for fault in scenario.faults if fault.kind == "kill_cache" and fault.erase_flash]


def _bound_start_time(scenario: Scenario, step: Step) -> float:
    """Cold bytes must leave the source, and cross the link of each host that reads them."""

    def count_cold_bytes(reads: list[Read]) -> int:
        return sum(read.size for read in set(reads) if read.dataset not in scenario.warm_datasets)

    times_s = [0.0]
    if not step.restart and scenario.source.read_mib_s:
        source_s = count_cold_bytes(step.list_reads()) / MIB / scenario.source.read_mib_s
        times_s.append(source_s - _SOURCE_BURST_S)
    groups = scenario.list_hosts()
    for host, reads in step.reads_by_host.items():
        if groups[host].spare:
            size = sum(read.size for read in set(reads))
        else:
            size = 0 if step.restart else count_cold_bytes(reads)
        if rate := groups[host].link_mib_s * MIB:
            times_s.append(size / rate - max(_LINK_BURST_S, _MIN_LINK_BURST_BYTES / rate))
    return max(times_s)


class _WindowTable:
    """The distinct bytes that each range of steps reads."""

    def __init__(self, scenario: Scenario, steps: list[Step]) -> None:
        publish = scenario.jobs[0].publish
        # added[end][begin] is what step `end` reads and no earlier step from `begin` on does.
        added = []
        self.cold_bytes = [0]  # By the number of steps, from the first.
        last_indexes: dict[Read, int] = {}
        for index, step in enumerate(steps):
            sizes_by_begin, cold_bytes = [0] * (index + 1), 0
            for read in set(step.list_reads()):
                if step.restart and publish and read.dataset == publish.dataset:
                    continue  # The hosts wrote it, so it need not come from the source.
                if read not in last_indexes and read.dataset not in scenario.warm_datasets:
                    cold_bytes += read.size
                sizes_by_begin[last_indexes.get(read, -1) + 1] += read.size
                last_indexes[read] = index
            added.append(list(itertools.accumulate(sizes_by_begin)))
            self.cold_bytes.append(self.cold_bytes[-1] + cold_bytes)
        self._sums = [
            list(itertools.accumulate((row[begin] for row in added[begin:]), initial=0))
            for begin in range(len(steps))
        ]

    def count_bytes(self, begin: int, end: int) -> int:
        return self._sums[begin][end - begin] if begin < end else 0


def _bound_source_bytes(scenario: Scenario, steps: list[Step]) -> float:
    """An erasure occurs in a step that depends on the system, so the most favorable one counts."""
    job = scenario.jobs[0]
    table = _WindowTable(scenario, steps)
    regional_bytes = scenario.regional.capacity_mib * MIB
    live_hosts = {host for host, group in enumerate(scenario.list_hosts()) if not group.spare}
    cuts, hosts_by_step = [], []
    for index, step in enumerate(steps):
        if step.restart:
            live_hosts = live_hosts - set(expand_host_ranges(step.restart.destroy_hosts))
        capacity_bytes = regional_bytes + compute_capacity_bytes(scenario, list(live_hosts))
        cuts.append(
            _Cut(index, index + (0 if step.is_start else job.prefetch_steps), capacity_bytes)
        )
        live_hosts = live_hosts | step.reads_by_host.keys()
        hosts_by_step.append(live_hosts)
    cuts.append(_Cut(len(steps), len(steps), 0))

    def bound_with_erasure(fault: Fault, index: int) -> float:
        survivors = hosts_by_step[index] - set(expand_host_ranges(fault.hosts))
        capacity_bytes = regional_bytes + compute_capacity_bytes(scenario, list(survivors))
        cut = _Cut(index, index + 1 + job.prefetch_steps, capacity_bytes)
        return _maximize_windows(table, [*cuts[: index + 1], cut, *cuts[index + 1 :]])

    bounds = [_maximize_windows(table, cuts)]
    for fault in list_erasures(scenario):
        if fault.at_s is not None and not fault.stagger_s and job.compute_ms:
            # One further step allows for the delay with which the harness injects the fault.
            last_index = int(fault.at_s * 1000 / job.compute_ms) + 1
            if last_index < len(steps):
                bounds.append(min(bound_with_erasure(fault, i) for i in range(last_index + 1)))
    return max(bounds)


def _maximize_windows(table: _WindowTable, cuts: list[_Cut]) -> float:
    """Selects the subsequence of `cuts` whose windows need the most source bytes in all."""
    totals = [0.0]
    for end in cuts[1:]:
        cold_bytes = table.cold_bytes[end.completed_count]
        candidates = [
            total
            + table.count_bytes(begin.first_unissued, end.completed_count)
            - begin.capacity_bytes
            for total, begin in zip(totals, cuts, strict=False)
        ]
        # The caches hold no cold byte at the first cut, whatever their capacity.
        totals.append(max(*candidates, totals[-1], cold_bytes))
    return totals[-1]

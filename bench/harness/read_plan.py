"""Predicts every read of a job, with the pseudorandom functions of reader/read_schedule.cc."""

import bisect
import functools
import itertools
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from bench.harness.errors import ScenarioError
from bench.harness.job_spec import JobSpec, build_job_spec
from bench.harness.scenario import Fault, Scenario, expand_host_ranges

_MASK = (1 << 64) - 1
_STREAM_CHOICE, _PERMUTATION = 0, 1
_FEISTEL_ROUND_COUNT = 6


class Read(NamedTuple):
    """Two reads of one version are either equal or disjoint."""

    dataset: str
    position: int  # The index of a stream's range, or of a checkpoint's slice.
    size: int


@dataclass
class Step:
    number: int
    reads_by_host: dict[int, list[Read]]
    is_start: bool  # The first step of a start or a restart. Its reads include the restore.
    restart: Fault | None  # The fault that immediately precedes this step.

    def list_reads(self) -> list[Read]:
        return list(itertools.chain.from_iterable(self.reads_by_host.values()))


def plan_steps(scenario: Scenario) -> list[Step]:
    """Returns the steps that the only job completes, if it loses no due checkpoint in a restart."""
    job = scenario.jobs[0]
    hosts = expand_host_ranges(job.hosts)
    restarts = [fault for fault in scenario.faults if fault.kind == "restart_job"]
    if (
        len(scenario.jobs) > 1
        or not job.barrier
        or any(stream.order == "zipf" for stream in job.streams)
    ):
        raise ScenarioError("jobs: a bound requires a single job with a barrier and no zipf stream")
    spec = build_job_spec(scenario, job)
    batches = _generate_batches(spec, len(hosts))
    incarnations: list[tuple[range, list[int], Fault | None]] = []
    first_step, restart = 0, None
    for fault in restarts:
        new_hosts = expand_host_ranges(fault.new_hosts)
        if fault.at_step is None or len(new_hosts) != len(hosts) or fault.new_slice_count:
            raise ScenarioError("faults: a bound requires at_step and an unchanged job size")
        if fault.at_step < job.step_count:
            incarnations.append((range(first_step, fault.at_step), hosts, restart))
            every_steps = job.publish.every_steps if job.publish else job.step_count
            first_step, hosts, restart = (
                fault.at_step // every_steps * every_steps,
                new_hosts,
                fault,
            )
    incarnations.append((range(first_step, job.step_count), hosts, restart))

    steps = []
    for numbers, hosts, restart in incarnations:
        for number in numbers:
            is_start = number == numbers[0]
            reads_by_host = {
                host: batches[number][rank] + (_list_restore_reads(spec, rank) if is_start else [])
                for rank, host in enumerate(hosts)
            }
            steps.append(Step(number, reads_by_host, is_start, restart if is_start else None))
    return steps


def _list_restore_reads(spec: JobSpec, rank: int) -> list[Read]:
    if not (restore := spec.get("restore")):
        return []
    total_bytes = sum(spec["datasets"][restore["dataset_index"]]["object_sizes"])
    count = restore["slice_count"]
    index = rank % count
    size = total_bytes * (index + 1) // count - total_bytes * index // count
    return [Read(restore["dataset"], index, size)]


def _generate_batches(spec: JobSpec, host_count: int) -> list[list[list[Read]]]:
    """Returns the reads by step and rank."""
    streams = [_Stream(spec, index) for index in range(len(spec["streams"]))]
    cursors = [
        [stream.iterate_reads(rank, host_count) for stream in streams] for rank in range(host_count)
    ]
    return [
        [
            [next(cursors[rank][index]) for index in _draw_streams(spec, step, rank)]
            for rank in range(host_count)
        ]
        for step in range(spec["step_count"])
    ]


def _draw_streams(spec: JobSpec, step: int, rank: int) -> list[int]:
    weights = [stream["weight"] for stream in spec["streams"]]
    for change in spec["mixture_changes"]:
        if change["at_step"] <= step and change["weights"]:
            weights = change["weights"]
    sums = list(itertools.accumulate(weights))
    seed = _derive_seed(spec["seed"], _STREAM_CHOICE, step, rank)
    return [
        bisect.bisect(sums, (_derive_seed(seed, index) >> 11) * 2**-53 * sums[-1])
        for index in range(spec["reads_per_step"])
    ]


class _Stream:
    def __init__(self, spec: JobSpec, index: int) -> None:
        self._stream = stream = spec["streams"][index]
        self._seed = _derive_seed(spec["seed"], _PERMUTATION, index)
        offset = stream["offset_bytes"]
        sizes = spec["datasets"][stream["dataset_index"]]["object_sizes"]
        self._sizes = [size - offset for size in sizes if max(size, 1) > offset]
        self._range_bytes = stream["range_bytes"] or max(1, *self._sizes)
        counts = (max(size - 1, 0) // self._range_bytes + 1 for size in self._sizes)
        self._first_ranges = list(itertools.accumulate(counts, initial=0))

    def iterate_reads(self, rank: int, host_count: int) -> Iterator[Read]:
        order = self._stream["order"]
        item_count = self._first_ranges[-1] if order == "range_shuffle" else len(self._sizes)
        for item in itertools.count(rank, host_count):
            epoch, index = divmod(item, item_count)
            if order != "sequential":
                index = _permute_index(_derive_seed(self._seed, epoch), index, item_count)
            if order == "range_shuffle":
                yield self._locate_range(index)
            else:
                yield from map(self._locate_range, range(*self._first_ranges[index : index + 2]))

    def _locate_range(self, position: int) -> Read:
        index = bisect.bisect(self._first_ranges, position) - 1
        offset = (position - self._first_ranges[index]) * self._range_bytes
        size = min(self._sizes[index] - offset, self._range_bytes)
        return Read(self._stream["dataset"], position, size)


def _mix_bits(bits: int) -> int:
    bits = (bits + 0x9E3779B97F4A7C15) & _MASK
    bits = ((bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9) & _MASK
    bits = ((bits ^ (bits >> 27)) * 0x94D049BB133111EB) & _MASK
    return bits ^ (bits >> 31)


@functools.lru_cache(maxsize=1 << 15)
def _derive_seed(seed: int, *values: int) -> int:
    for value in values:
        seed = _mix_bits(_mix_bits(seed) + value)
    return seed


def _permute_index(seed: int, index: int, count: int) -> int:
    half_width = (count.bit_length() + 1) // 2
    mask = (1 << half_width) - 1
    while True:
        left, right = index >> half_width, index & mask
        for round_index in range(_FEISTEL_ROUND_COUNT):
            left, right = right, left ^ (_derive_seed(seed, round_index, right) & mask)
        index = (left << half_width) | right
        if index < count:
            return index

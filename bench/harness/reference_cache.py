"""The expected cost of a job on a perfect cache that knows neither future reads nor faults.

It keeps one copy of the newest checkpoint, and of a fixed share of each dataset, spread evenly
over the hosts. Unlike a lower bound, this is attainable, so the sweep's limits derive from it.
"""

import math
from typing import NamedTuple

from bench.harness.lower_bounds import (
    Estimate,
    compute_capacity_bytes,
    compute_fixed_time,
    list_erasures,
)
from bench.harness.random_features import SOURCE_REQUEST_MIB
from bench.harness.read_plan import Read, Step
from bench.harness.scenario import MIB, Scenario, expand_host_ranges

# What eight cores can deliver to all hosts of a job together, with TLS.
_MACHINE_MIB_S = 1600


class Misses(NamedTuple):
    """What one step is expected to need from the source."""

    size_mib: float
    request_count: float


def estimate_reference(scenario: Scenario, steps: list[Step], has_erasures: bool) -> Estimate:
    """Without `has_erasures`, the fault kill_cache loses no data."""
    misses = list_expected_misses(scenario, steps, has_erasures)
    start_s = [
        _estimate_start_time(scenario, step, step_misses)
        for step, step_misses in zip(steps, misses, strict=True)
        if step.is_start
    ]
    return Estimate(
        start_s=start_s,
        wall_s=sum(start_s) + compute_fixed_time(scenario, steps),
        source_mib=sum(step_misses.size_mib for step_misses in misses),
    )


def list_expected_misses(scenario: Scenario, steps: list[Step], has_erasures: bool) -> list[Misses]:
    publish = scenario.jobs[0].publish
    lost_fractions, offline_fractions = _list_losses(scenario, steps, has_erasures)
    shares = [
        _allocate_capacity(scenario, step, offline_fraction)
        for step, offline_fraction in zip(steps, offline_fractions, strict=True)
    ]
    # The step in which the caches last received a range, or else its whole dataset.
    read_indexes: dict[Read, int] = {}
    dataset_indexes = dict.fromkeys(scenario.warm_datasets, 0)
    survivals: list[float] = []  # The probability that data received in each step still exists.
    misses = []
    for index, step in enumerate(steps):
        survivals = [survival * (1 - lost_fractions[index]) for survival in survivals] + [1]
        size_mib = request_count = 0.0
        for read in set(step.list_reads()):
            last = max(read_indexes.get(read, -1), dataset_indexes.get(read.dataset, -1))
            miss_probability = 1.0
            if last >= 0:
                share = min(shares[last][read.dataset], shares[index][read.dataset])
                miss_probability -= share * survivals[last]
            size_mib += miss_probability * read.size / MIB
            request_count += miss_probability * math.ceil(read.size / MIB / SOURCE_REQUEST_MIB)
            read_indexes[read] = index
        misses.append(Misses(size_mib, request_count))
        if publish and not step.is_start and step.number % publish.every_steps == 0:
            dataset_indexes[publish.dataset] = index
    return misses


def _list_losses(
    scenario: Scenario, steps: list[Step], has_erasures: bool
) -> tuple[list[float], list[float]]:
    """Returns the shares of the capacity that are erased before each step, and offline in it."""
    host_count = len(steps[0].reads_by_host)
    lost_fractions = [
        len(expand_host_ranges(step.restart.destroy_hosts)) / host_count if step.restart else 0
        for step in steps
    ]
    offline_fractions = [0.0] * len(steps)
    compute_s = scenario.jobs[0].compute_ms / 1000
    for fault in list_erasures(scenario) if has_erasures else []:
        fraction = len(expand_host_ranges(fault.hosts)) / host_count
        begin_s = fault.at_s or 0
        end_s = begin_s + (fault.duration_s or math.inf)
        indexes = [index for index in range(len(steps)) if begin_s < index * compute_s <= end_s]
        for index in indexes:
            offline_fractions[index] += fraction
        if indexes:
            lost_fractions[indexes[0]] += fraction
    return lost_fractions, offline_fractions


def _allocate_capacity(scenario: Scenario, step: Step, offline_fraction: float) -> dict[str, float]:
    """Returns each dataset's cached share: the checkpoint first, then by reads per byte."""
    job = scenario.jobs[0]
    sizes = {
        dataset.name: sum(part.total_mib for part in dataset.parts) * MIB
        for dataset in scenario.datasets
    }
    weights = [stream.weight for stream in job.streams]
    for change in job.get_mixture_changes():
        if change.at_step <= step.number and change.weights:
            weights = change.weights
    priorities = dict.fromkeys(sizes, math.inf) | {
        stream.dataset: weight / sizes[stream.dataset]
        for stream, weight in zip(job.streams, weights, strict=True)
    }
    free_bytes = compute_capacity_bytes(scenario, list(step.reads_by_host)) * (1 - offline_fraction)
    shares = {}
    for name in sorted(priorities, key=priorities.__getitem__, reverse=True):
        shares[name] = min(1, free_bytes / sizes[name])
        free_bytes = max(0, free_bytes - sizes[name])
    return shares


def _estimate_start_time(scenario: Scenario, step: Step, misses: Misses) -> float:
    source, restore, groups = scenario.source, scenario.jobs[0].restore, scenario.list_hosts()
    mib_by_host = {
        host: sum(read.size for read in reads) / MIB for host, reads in step.reads_by_host.items()
    }
    amounts_and_rates = [
        (misses.size_mib, source.read_mib_s),
        (misses.request_count, source.requests_s),
        (sum(mib_by_host.values()), _MACHINE_MIB_S),
        *((size_mib, groups[host].link_mib_s) for host, size_mib in mib_by_host.items()),
    ]
    delay_ms = source.latency_p99_ms + (restore.start_spread_ms if restore else 0)
    return delay_ms / 1000 + max(amount / rate for amount, rate in amounts_and_rates if rate)

"""Adds cold starts, checkpoints, restarts and other features to a seed's base job.

Each feature has a random stream of its own, so it changes neither the base job's draws nor those
of another feature. The source is then resized, so that a perfect cache need not stall.
"""

import math
import random
from collections.abc import Callable, Collection

from bench.harness.errors import ScenarioError
from bench.harness.random_scenarios import (
    MAX_DATA_MIB,
    Table,
    compute_source_share,
    generate_base_scenario,
)

# The size of the largest source request that a system is expected to use.
SOURCE_REQUEST_MIB = 4

_FEATURE_PROBABILITY = 0.3
_MIN_DATA_MIB = 256
_MAX_CHECKPOINT_MIB = 640
_MAX_RESTORED_MIB = 2048  # Of all hosts together, which share one machine's CPU.
_PUBLISH_INTERVAL_S = (9, 14)
_PUBLISH_DURATION_S = (1, 2)
_MIN_TIME_AFTER_PUBLISH_S = 4
# The share of the caches that may hold announced data which has not been read yet.
_PRELOAD_CAPACITY_FRACTION = 0.25


class _JobBuilder:
    """Modifies a base scenario in place."""

    def __init__(self, scenario: Table) -> None:
        self._scenario = scenario
        self._job = job = scenario["jobs"][0]
        self._source = scenario["source"]
        self._hosts = hosts = scenario["hosts"][0]
        self._compute_s = job["compute_ms"] / 1000
        self._capacity_mib = hosts["count"] * (hosts["memory_mib"] + hosts["flash_mib"])
        self._data_mib = _get_dataset_mib(scenario["datasets"][0])
        object_count = sum(part["object_count"] for part in scenario["datasets"][0]["parts"])
        read_mib = job["streams"][0].get("range_kib", 0) / 1024 or self._data_mib / object_count
        self._reads_s = job["reads_per_step"] * hosts["count"] / self._compute_s
        self._demand_mib_s = self._reads_s * read_mib
        self._cold_fraction = 0.0  # The peak share of the job's rate that first reads take.

    def add_cold_start(self, _: random.Random) -> None:
        self._scenario["warm_datasets"] = []
        self._cold_fraction = 1
        self._resize_source()

    def add_mixture_change(self, generator: random.Random) -> None:
        """Moves some or all of the reads to a second, cold dataset of the same kind."""
        job, size_factor = self._job, generator.uniform(0.25, 0.6)
        parts = [
            part
            | {key: math.ceil(part[key] * size_factor) for key in ("object_count", "total_mib")}
            for part in self._scenario["datasets"][0]["parts"]
        ]
        dataset = {"name": "second", "parts": parts}
        self._scenario["datasets"].append(dataset)
        job["streams"].append(job["streams"][0] | {"dataset": "second", "weight": 0})
        weight = generator.choice([0.3, 0.5, 0.8, 1, 1])
        at_step = max(1, round(job["step_count"] * generator.uniform(0.3, 0.7)))
        job["mixture_change"] = {"at_step": at_step, "weights": [round(1 - weight, 1), weight]}

        # Announcements let the source spread the first reads over a longer time.
        cold_mib_s = weight * self._demand_mib_s
        remaining_s = (job["step_count"] - at_step) * self._compute_s
        cold_mib = min(_get_dataset_mib(dataset), cold_mib_s * remaining_s)
        lead_steps = min(at_step, job["announce_steps"]) - job["prefetch_steps"]
        lead_s = max(0, lead_steps) * self._compute_s
        self._cold_fraction += weight * max(
            cold_mib / (cold_mib + cold_mib_s * lead_s),
            1 - _PRELOAD_CAPACITY_FRACTION * self._capacity_mib / cold_mib,
        )
        self._data_mib += _get_dataset_mib(dataset)
        self._resize_source()

    def add_checkpoint(self, generator: random.Random) -> None:
        """Restores a cold checkpoint at the start, and publishes new versions in the background."""
        job, host_count = self._job, self._hosts["count"]
        size_mib = math.ceil(
            min(
                self._capacity_mib * generator.uniform(0.1, 0.3),
                self._source["read_mib_s"] * generator.uniform(1.5, 4),
                _MAX_CHECKPOINT_MIB,
            )
        )
        parts = [{"object_count": host_count, "total_mib": size_mib}]
        self._scenario["datasets"].append({"name": "model", "role": "checkpoint", "parts": parts})
        self._source["write_mib_s"] = math.ceil(size_mib / generator.uniform(*_PUBLISH_DURATION_S))
        job["restore"] = {
            "dataset": "model",
            "slice_count": max(
                generator.choice([1, 2, 4, host_count]),
                math.ceil(host_count * size_mib / _MAX_RESTORED_MIB),
            ),
            "range_kib": generator.choice([[64, 16384], [4096, 4096], [256, 2048]]),
            "start_spread_ms": generator.choice([0, 100, 300]),
        }
        every_steps = max(2, math.ceil(generator.uniform(*_PUBLISH_INTERVAL_S) / self._compute_s))
        job["publish"] = {"dataset": "model", "every_steps": every_steps, "retain_count": 2}
        # A job ends only after its last publish, which must therefore start early enough.
        while job["step_count"] % every_steps * self._compute_s < _MIN_TIME_AFTER_PUBLISH_S:
            job["step_count"] += 1
        self._capacity_mib -= size_mib
        self._resize_source()

    def add_restart(self, generator: random.Random) -> None:
        """Replaces hosts by empty spares, between the first two checkpoints."""
        host_count, every_steps = self._hosts["count"], self._job["publish"]["every_steps"]
        lost_count = generator.randint(1, host_count // 12)
        first_lost = generator.randrange(1, host_count - lost_count)
        elapsed_s = _MIN_TIME_AFTER_PUBLISH_S + generator.uniform(0, 4)
        replayed_steps = min(math.ceil(elapsed_s / self._compute_s), every_steps - 1)
        self._scenario["hosts"].append(self._hosts | {"count": lost_count, "spare": True})
        self._scenario["faults"].append(
            {
                "kind": "restart_job",
                "at_step": every_steps + replayed_steps,
                "delay_s": generator.choice([1, 2]),
                "destroy_hosts": [[first_lost, first_lost + lost_count - 1]],
                "new_hosts": [
                    [0, first_lost - 1],
                    [first_lost + lost_count, host_count + lost_count - 1],
                ],
            }
        )

    def add_slow_links(self, generator: random.Random) -> None:
        """Avoids the hosts of the base job's faults, because a host has only one link limit."""
        host_count = self._hosts["count"]
        candidates = range(host_count // 2 + host_count // 24, host_count)
        self._scenario["faults"] += [
            {
                "kind": "limit_peer_link",
                "at_s": round(generator.uniform(1, 10), 1),
                "duration_s": round(generator.uniform(10, 25), 1),
                "hosts": [[host, host]],
                "bandwidth_mib_s": round(generator.uniform(0.5, 8), 1),
            }
            for host in generator.sample(candidates, generator.randint(1, host_count // 12))
        ]

    def add_request_limit(self, generator: random.Random) -> None:
        """Leaves one request for each missed read, but little for hedges or for split reads."""
        rate_mib_s = self._source["read_mib_s"]
        bulk_mib_s = rate_mib_s + self._source.get("write_mib_s", 0)
        requests_s = self._reads_s * rate_mib_s / self._demand_mib_s
        requests_s += bulk_mib_s / SOURCE_REQUEST_MIB + 2 * self._hosts["count"]
        self._source["requests_s"] = round(requests_s * generator.uniform(0.85, 1.2))

    def _resize_source(self) -> None:
        miss_fraction = max(0, 1 - self._capacity_mib / self._data_mib) + self._cold_fraction
        rate_mib_s = round(self._demand_mib_s * compute_source_share(min(1, miss_fraction)))
        self._source["read_mib_s"] = max(self._source["read_mib_s"], rate_mib_s)


# In the order of application: the request limit follows from the source's final rate.
FEATURES: dict[str, Callable[[_JobBuilder, random.Random], None]] = {
    "cold_start": _JobBuilder.add_cold_start,
    "mixture_change": _JobBuilder.add_mixture_change,
    "checkpoint": _JobBuilder.add_checkpoint,
    "restart": _JobBuilder.add_restart,
    "slow_links": _JobBuilder.add_slow_links,
    "request_limit": _JobBuilder.add_request_limit,
}


def select_features(seed: int, names: Collection[str] | None = None) -> list[str]:
    """Returns `names`, or a random subset by default, and the checkpoint that a restart needs."""
    if names is None:
        generator = random.Random(f"features {seed}")
        names = [name for name in FEATURES if generator.random() < _FEATURE_PROBABILITY]
    required_names = {*names, "checkpoint"} if "restart" in names else names
    return [name for name in FEATURES if name in required_names]


def generate_scenario(seed: int, features: list[str], max_disk_mib: float) -> Table:
    """Reduces the dataset, and the caches in proportion, until the job fits in `max_disk_mib`."""
    max_data_mib = MAX_DATA_MIB
    while max_data_mib >= _MIN_DATA_MIB:
        scenario = generate_base_scenario(seed, max_data_mib)
        builder = _JobBuilder(scenario)
        for name in features:
            FEATURES[name](builder, random.Random(f"{name} {seed}"))
        if estimate_disk_mib(scenario) <= max_disk_mib:
            return scenario
        max_data_mib = max_data_mib * 19 // 20
    raise ScenarioError(f"the job of seed {seed} does not fit in {max_disk_mib:g} MiB of disk")


def estimate_disk_mib(scenario: Table) -> float:
    """Counts the flash caches, every version of each dataset, and etcd's preallocated logs."""
    job = scenario["jobs"][0]
    sizes_mib = {dataset["name"]: _get_dataset_mib(dataset) for dataset in scenario["datasets"]}
    if publish := job.get("publish"):
        sizes_mib[publish["dataset"]] *= 1 + job["step_count"] // publish["every_steps"]
    flash_mib = sum(group["count"] * group["flash_mib"] for group in scenario["hosts"])
    overhead_mib = 512
    return float(sum(sizes_mib.values()) + flash_mib + overhead_mib)


def _get_dataset_mib(dataset: Table) -> float:
    return float(sum(part["total_mib"] for part in dataset["parts"]))

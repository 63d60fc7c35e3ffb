"""The scenario format. Each attribute has the name of its field; see docs/benchmarks.md."""

from dataclasses import dataclass, field
from typing import Any, Literal

MIB = 1 << 20
FLASH_MIB_S = 500  # Of each host.

HostRanges = list[tuple[int, int]]


def expand_host_ranges(ranges: HostRanges) -> list[int]:
    return [host for first, last in ranges for host in range(first, last + 1)]


@dataclass
class Source:
    read_mib_s: float = 0
    write_mib_s: float = 0
    shared_mib_s: float = 0
    requests_s: float = 0
    latency_median_ms: float = 0
    latency_p99_ms: float = 0


@dataclass
class Regional:
    capacity_mib: float = 0
    bandwidth_mib_s: float = 0
    latency_ms: float = 0


@dataclass
class HostGroup:
    count: int
    memory_mib: float = 0
    flash_mib: float = 0
    link_mib_s: float = 0
    spare: bool = False


@dataclass
class DatasetPart:
    object_count: int
    total_mib: float = 0
    sigma: float = 0


@dataclass
class Dataset:
    name: str
    parts: list[DatasetPart]
    role: Literal["data", "checkpoint"] = "data"


@dataclass
class Stream:
    dataset: str
    order: Literal["sequential", "shard_shuffle", "range_shuffle", "zipf"] = "sequential"
    weight: float = 1
    range_kib: float = 0
    offset_bytes: int = 0
    zipf_exponent: float = 0


@dataclass
class MixtureChange:
    at_step: int = 0
    weights: list[float] = field(default_factory=list)
    redraw_zipf_ranks: bool = False


@dataclass
class Restore:
    dataset: str
    slice_count: int = 1
    range_kib: int | tuple[int, int] = 0
    start_spread_ms: float = 0
    declares_group: bool = True


@dataclass
class Publish:
    dataset: str
    every_steps: int
    changed_fraction: float = 1
    retain_count: int = 0
    snapshot_every_steps: int = 0


@dataclass
class Follow:
    dataset: str
    until_job: str
    poll_ms: float = 0
    range_kib: int | tuple[int, int] = 0


@dataclass
class Job:
    name: str
    hosts: HostRanges
    ranks_per_host: int = 1
    start_s: float = 0
    step_count: int = 0
    compute_ms: float = 0
    barrier: bool = True
    reads_per_step: int = 0
    prefetch_steps: int = 0
    announce_steps: int = 0
    streams: list[Stream] = field(default_factory=list)
    mixture_change: MixtureChange | list[MixtureChange] = field(default_factory=list)
    restore: Restore | None = None
    publish: Publish | None = None
    follow: Follow | None = None

    def get_mixture_changes(self) -> list[MixtureChange]:
        if isinstance(self.mixture_change, MixtureChange):
            return [self.mixture_change]
        return sorted(self.mixture_change, key=lambda change: change.at_step)


@dataclass
class Fault:
    kind: str
    at_s: float | None = None
    at_step: int | None = None
    after_previous_s: float | None = None
    job: str = ""
    duration_s: float = 0
    period_s: float = 0
    repeat_count: int = 0
    stagger_s: float = 0
    hosts: HostRanges = field(default_factory=list)
    other_hosts: HostRanges = field(default_factory=list)
    one_way: bool = False
    destroy_hosts: HostRanges = field(default_factory=list)
    new_hosts: HostRanges = field(default_factory=list)
    uses_spares: bool = False
    new_slice_count: int = 0
    delay_s: float = 0
    erase_flash: bool = False
    bandwidth_mib_s: float = 0
    fraction: float = 0
    bandwidth_factor: float = 1
    latency_factor: float = 1
    error_fraction: float = 0


@dataclass
class LowerBound:
    wall_s: float = 0
    first_step_s: float = 0
    source_mib: float = 0
    propagation_s: float = 0
    derivation: str = ""


@dataclass
class Scenario:
    name: str
    hosts: list[HostGroup]
    datasets: list[Dataset]
    jobs: list[Job]
    purpose: str = ""
    seed: int = 0
    timeout_s: float = 0
    hosts_per_rack: int = 0
    warm_datasets: list[str] = field(default_factory=list)
    source: Source = field(default_factory=Source)
    regional: Regional = field(default_factory=Regional)
    faults: list[Fault] = field(default_factory=list)
    lower_bound: LowerBound = field(default_factory=LowerBound)
    # Informative only.
    cache_to_data_ratio: Any = None
    metrics: Any = None
    scale_note: Any = None

    def list_hosts(self) -> list[HostGroup]:
        """Returns the group of each host, by host index."""
        return [group for group in self.hosts for _ in range(group.count)]

    def get_dataset(self, name: str) -> Dataset:
        return next(dataset for dataset in self.datasets if dataset.name == name)

    def get_fault_job_name(self, fault: Fault) -> str:
        return fault.job or self.jobs[0].name

"""Checks the values and cross-references of a decoded scenario."""

import re
from collections.abc import Sequence

from bench.harness.errors import ScenarioError
from bench.harness.scenario import (
    MIB,
    Dataset,
    Fault,
    HostRanges,
    Job,
    Scenario,
    expand_host_ranges,
)

_TRIGGER_FIELDS = ("at_s", "at_step", "after_previous_s")
_COMMON_FAULT_FIELDS = {"kind", "job", "duration_s", "period_s", "repeat_count", *_TRIGGER_FIELDS}
_HOST_FIELDS = {"hosts", "stagger_s"}
FAULT_FIELDS = {
    "restart_job": {"destroy_hosts", "delay_s", "new_hosts", "uses_spares", "new_slice_count"},
    "kill_job": set(),
    "pause_cache": _HOST_FIELDS,
    "pause_reader": _HOST_FIELDS,
    "kill_cache": _HOST_FIELDS | {"erase_flash"},
    "kill_regional": {"erase_flash"},
    "kill_metadata": set(),
    "limit_peer_link": _HOST_FIELDS | {"bandwidth_mib_s"},
    "partition": _HOST_FIELDS | {"other_hosts", "one_way"},
    "partition_metadata": _HOST_FIELDS,
    "corrupt_flash": _HOST_FIELDS | {"fraction"},
    "fail_flash_writes": _HOST_FIELDS,
    "limit_source": {"bandwidth_factor", "latency_factor", "error_fraction"},
}


def validate_scenario(scenario: Scenario) -> None:
    """Raises a ScenarioError that names the first invalid field."""
    _check_names(scenario.datasets, "datasets")
    _check_names(scenario.jobs, "jobs")
    for name in scenario.warm_datasets:
        _check_reference(name, scenario.datasets, "warm_datasets")
    for index, dataset in enumerate(scenario.datasets):
        _check_dataset(dataset, f"datasets.{index}")
    for index, job in enumerate(scenario.jobs):
        _check_hosts(scenario, job.hosts, f"jobs.{index}.hosts")
        _require(job.hosts, f"jobs.{index}.hosts must not be empty")
        _require(job.ranks_per_host, f"jobs.{index}.ranks_per_host must be at least 1")
        _check_streams(scenario, job, f"jobs.{index}")
        _check_activities(scenario, job, f"jobs.{index}")
    for index, fault in enumerate(scenario.faults):
        _check_fault(scenario, fault, f"faults.{index}")


def _require(condition: object, message: str) -> None:
    if not condition:
        raise ScenarioError(message)


def _check_names(items: Sequence[Dataset | Job], path: str) -> None:
    names = [item.name for item in items]
    _require(names, f"{path} must not be empty")
    for index, name in enumerate(names):
        _require(names.index(name) == index, f"{path}.{index}.name repeats {name!r}")
        _require(
            re.fullmatch(r"\w[\w.-]*", name, re.ASCII),
            f"{path}.{index}.name may contain only letters, digits, '_', '.' and '-': {name!r}",
        )


def _check_reference(name: str, items: Sequence[Dataset | Job], path: str) -> None:
    names = [item.name for item in items]
    _require(name in names, f"{path} must be one of {names}, not {name!r}")


def _check_hosts(scenario: Scenario, ranges: HostRanges, path: str) -> None:
    host_count = len(scenario.list_hosts())
    for first, last in ranges:
        _require(
            first <= last < host_count,
            f"{path}: [{first}, {last}] is not a range of the {host_count} hosts",
        )
    hosts = expand_host_ranges(ranges)
    _require(len(set(hosts)) == len(hosts), f"{path} contains overlapping ranges")


def _check_dataset(dataset: Dataset, path: str) -> None:
    _require(dataset.parts, f"{path}.parts must not be empty")
    for index, part in enumerate(dataset.parts):
        _require(part.object_count, f"{path}.parts.{index}.object_count must be at least 1")


def _check_streams(scenario: Scenario, job: Job, path: str) -> None:
    for index, stream in enumerate(job.streams):
        _check_reference(stream.dataset, scenario.datasets, f"{path}.streams.{index}.dataset")
        parts = scenario.get_dataset(stream.dataset).parts
        _require(
            stream.offset_bytes == 0
            or any(
                stream.offset_bytes < part.total_mib * MIB // part.object_count for part in parts
            ),
            f"{path}.streams.{index}.offset_bytes must be less than the mean object size",
        )
    _require(
        job.reads_per_step == 0 or any(stream.weight for stream in job.streams),
        f"{path}.reads_per_step requires a stream with a positive weight",
    )
    for change in job.get_mixture_changes():
        _require(
            not change.weights or (len(change.weights) == len(job.streams) and any(change.weights)),
            f"{path}.mixture_change.weights needs one weight for each stream, not all of them 0",
        )


def _check_activities(scenario: Scenario, job: Job, path: str) -> None:
    for name in ("restore", "publish", "follow"):
        if activity := getattr(job, name):
            _check_reference(activity.dataset, scenario.datasets, f"{path}.{name}.dataset")
        if isinstance(bounds := getattr(activity, "range_kib", None), tuple):
            _require(bounds[0] <= bounds[1], f"{path}.{name}.range_kib must be [minimum, maximum]")
    if job.restore:
        _require(job.restore.slice_count, f"{path}.restore.slice_count must be at least 1")
    if job.follow:
        finite_jobs = [other for other in scenario.jobs if not other.follow]
        _check_reference(job.follow.until_job, finite_jobs, f"{path}.follow.until_job")
    if publish := job.publish:
        _require(publish.every_steps, f"{path}.publish.every_steps must be at least 1")
        _require(publish.changed_fraction <= 1, f"{path}.publish.changed_fraction exceeds 1")
        fractions = {
            other.publish.changed_fraction
            for other in scenario.jobs
            if other.publish and other.publish.dataset == publish.dataset
        }
        _require(
            len(fractions) == 1,
            f"{path}.publish.changed_fraction differs between the publishers of {publish.dataset}",
        )


def _check_fault(scenario: Scenario, fault: Fault, path: str) -> None:
    _require(
        fault.kind in FAULT_FIELDS,
        f"{path}.kind must be one of {', '.join(FAULT_FIELDS)}, not {fault.kind!r}",
    )
    fields = FAULT_FIELDS[fault.kind]
    for name, default in vars(Fault(fault.kind)).items():
        _require(
            name in fields | _COMMON_FAULT_FIELDS or getattr(fault, name) == default,
            f"{path}.{name} does not apply to {fault.kind}",
        )
    triggers = [name for name in _TRIGGER_FIELDS if getattr(fault, name) is not None]
    _require(len(triggers) <= 1, f"{path} has several triggers: {', '.join(triggers)}")
    _check_reference(scenario.get_fault_job_name(fault), scenario.jobs, f"{path}.job")
    for name in ("hosts", "other_hosts", "destroy_hosts", "new_hosts"):
        _check_hosts(scenario, getattr(fault, name), f"{path}.{name}")
    for name in fields & {"hosts", "bandwidth_mib_s"}:
        _require(getattr(fault, name), f"{path}.{name} is required for {fault.kind}")
    for name in ("fraction", "error_fraction"):
        _require(getattr(fault, name) <= 1, f"{path}.{name} exceeds 1")
    _require(fault.repeat_count <= 1 or fault.period_s, f"{path}.repeat_count requires period_s")
    _require(
        not set(expand_host_ranges(fault.destroy_hosts)) & set(expand_host_ranges(fault.new_hosts)),
        f"{path}.new_hosts overlaps destroy_hosts",
    )
    _require(not (fault.uses_spares and fault.new_hosts), f"{path}.uses_spares excludes new_hosts")

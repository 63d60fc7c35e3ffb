"""Translates a scenario into the input of the C++ reader (reader/job_spec.h)."""

import dataclasses
import itertools
import random
from typing import Any

from bench.harness.scenario import MIB, Dataset, Follow, Job, Restore, Scenario

JobSpec = dict[str, Any]


def create_random(scenario: Scenario, *names: object) -> random.Random:
    """Returns a generator that depends only on the scenario's seed and on `names`."""
    return random.Random(repr((scenario.seed, *names)))


def generate_object_sizes(scenario: Scenario, dataset: Dataset) -> list[int]:
    """Returns sizes that sum exactly to the total of each part.

    Objects are empty only in a part with fewer bytes than objects.
    """
    generator = create_random(scenario, "sizes", dataset.name)
    sizes = []
    for part in dataset.parts:
        weights = (generator.lognormvariate(0, part.sigma) for _ in range(part.object_count))
        sums = list(itertools.accumulate(weights, initial=0.0))
        total_bytes = round(part.total_mib * MIB)
        min_size = min(1, total_bytes // part.object_count)
        spare_bytes = total_bytes - min_size * part.object_count
        boundaries = [round(spare_bytes * value / sums[-1]) for value in sums]
        sizes += [min_size + end - begin for begin, end in itertools.pairwise(boundaries)]
    return sizes


def build_setup_spec(scenario: Scenario, kind: str, datasets: list[Dataset]) -> JobSpec:
    return {
        "kind": kind,
        "datasets": [_describe_dataset(scenario, dataset) for dataset in datasets],
    }


def build_job_spec(scenario: Scenario, job: Job) -> JobSpec:
    dataset_names = [dataset.name for dataset in scenario.datasets]

    def describe_table(table: Any) -> JobSpec:
        description = dataclasses.asdict(table) | {
            "dataset_index": dataset_names.index(table.dataset)
        }
        if isinstance(table, Restore | Follow):
            bounds = table.range_kib if isinstance(table.range_kib, tuple) else (table.range_kib,)
            description["range_sizes"] = {"min_kib": bounds[0], "max_kib": bounds[-1]}
        return description

    activities = {"restore": job.restore, "publish": job.publish, "follow": job.follow}
    return {
        **build_setup_spec(scenario, "measure", scenario.datasets),
        **{name: describe_table(table) for name, table in activities.items() if table},
        "job_index": scenario.jobs.index(job),
        "seed": create_random(scenario, "job", job.name).getrandbits(64),
        "step_count": job.step_count,
        "compute_ms": job.compute_ms,
        "has_barrier": job.barrier,
        "reads_per_step": job.reads_per_step,
        "prefetch_steps": job.prefetch_steps,
        "announce_steps": job.announce_steps,
        "streams": [
            describe_table(stream) | {"range_bytes": round(stream.range_kib * 1024)}
            for stream in job.streams
        ],
        "mixture_changes": [dataclasses.asdict(change) for change in job.get_mixture_changes()],
        "earlier_incarnations": [],
    }


def _describe_dataset(scenario: Scenario, dataset: Dataset) -> JobSpec:
    fractions = (
        job.publish.changed_fraction
        for job in scenario.jobs
        if job.publish and job.publish.dataset == dataset.name
    )
    return {
        "name": dataset.name,
        "seed": create_random(scenario, "content", dataset.name).getrandbits(64),
        "object_sizes": generate_object_sizes(scenario, dataset),
        "is_checkpoint": dataset.role == "checkpoint",
        "changed_fraction": next(fractions, 1),
    }

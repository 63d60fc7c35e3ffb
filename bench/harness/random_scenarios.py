"""Generates training jobs from a seed, each sized so that no bandwidth limit forces a stall."""

import json
import math
import random
from typing import Any

DURATION_S = 30
MAX_TOTAL_MIB_S = 800
MAX_TOTAL_READS_S = 4000
MAX_OBJECT_COUNT = 150_000
MAX_DATA_MIB = 12288

Table = dict[str, Any]


def draw_log_uniform(generator: random.Random, low: float, high: float) -> float:
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def compute_source_share(miss_fraction: float) -> float:
    """Returns the source's rate as a share of the job's, with room for bursts and for faults."""
    return 1.6 * miss_fraction + 0.5


def generate_data(
    generator: random.Random, max_data_mib: int
) -> tuple[str, list[Table], Table, float]:
    """Returns the kind of data, its parts, the stream and the mean read size in MiB."""
    kind = generator.choice(["shards", "ranges", "files", "mixed"])
    total_mib = min(max_data_mib, round(draw_log_uniform(generator, 3072, MAX_DATA_MIB)))
    stream: Table = {"dataset": "data", "order": "shard_shuffle"}
    if kind == "ranges":
        range_kib = round(draw_log_uniform(generator, 4, 2048))
        stream |= {"order": "range_shuffle", "range_kib": range_kib}
        stream["offset_bytes"] = generator.choice([0, 24, 4099])
        return (
            kind,
            [{"object_count": total_mib // 64, "total_mib": total_mib}],
            stream,
            range_kib / 1024,
        )
    if kind == "shards":
        object_count = round(total_mib / draw_log_uniform(generator, 4, 64))
        parts: list[Table] = [{"object_count": object_count, "total_mib": total_mib}]
    else:
        files_mib = total_mib if kind == "files" else total_mib // 3
        object_count = min(
            MAX_OBJECT_COUNT, round(files_mib * 1024 / draw_log_uniform(generator, 8, 512))
        )
        parts = [{"object_count": object_count, "total_mib": files_mib, "sigma": 1.0}]
        if kind == "mixed":
            large_mib = total_mib - files_mib
            parts.append({"object_count": large_mib // 4, "total_mib": large_mib, "sigma": 0.7})
    return kind, parts, stream, total_mib / sum(part["object_count"] for part in parts)


def generate_fault(generator: random.Random, host_count: int) -> Table:
    first_host = generator.randrange(host_count // 2)
    hosts = [[first_host, first_host + host_count // 24]]
    fault: Table = generator.choice(
        [
            {
                "kind": "pause_cache",
                "hosts": hosts,
                "duration_s": round(generator.uniform(0.3, 2), 1),
                "period_s": 3,
                "repeat_count": 3,
            },
            {"kind": "kill_cache", "hosts": hosts, "erase_flash": True},
            {
                "kind": "limit_peer_link",
                "hosts": hosts,
                "bandwidth_mib_s": round(generator.uniform(0.2, 4), 1),
            },
            {
                "kind": "partition",
                "hosts": hosts,
                "other_hosts": [[host_count * 3 // 4, host_count - 1]],
                "one_way": generator.random() < 0.5,
            },
            {"kind": "limit_source", "latency_factor": 2, "error_fraction": 0.02},
        ]
    )
    return {"at_s": round(generator.uniform(2, 20), 1), "duration_s": 8} | fault


def generate_base_scenario(seed: int, max_data_mib: int = MAX_DATA_MIB) -> Table:
    """Returns a job on warm caches. `max_data_mib` limits its dataset, and changes no draw."""
    generator = random.Random(seed)
    kind, parts, stream, read_mib = generate_data(generator, max_data_mib)
    total_mib = sum(part["total_mib"] for part in parts)
    host_count = generator.choice([12, 16, 24, 32, 48])
    cache_ratio = draw_log_uniform(generator, 0.3, 2.5)

    reads_s = min(MAX_TOTAL_READS_S, MAX_TOTAL_MIB_S / read_mib) * generator.uniform(0.5, 1)
    compute_ms = max(generator.choice([250, 500, 1000]), math.ceil(1000 * host_count / reads_s))
    reads_per_step = max(1, round(reads_s * compute_ms / 1000 / host_count))
    reads_s = reads_per_step * host_count * 1000 / compute_ms
    demand_mib_s = reads_s * read_mib
    prefetch_steps = max(generator.choice([1, 2, 4]), math.ceil(500 / compute_ms))

    capacity_mib = max(64, round(total_mib * cache_ratio / host_count))
    memory_mib = max(32, round(capacity_mib * generator.uniform(0.2, 1)))
    miss_fraction = max(0.0, 1 - capacity_mib * host_count / total_mib)
    source_share = compute_source_share(miss_fraction)
    latency_ms = round(draw_log_uniform(generator, 5, 40))
    faults = {}  # At most one of each kind, so that two never undo each other.
    for _ in range(generator.randint(0, 3)):
        fault = generate_fault(generator, host_count)
        faults[fault["kind"]] = fault
    return {
        "name": f"{kind}_{seed}",
        "seed": seed,
        "timeout_s": 4 * DURATION_S,
        "warm_datasets": ["data"],
        "source": {
            "read_mib_s": round(demand_mib_s * source_share),
            "latency_median_ms": latency_ms,
            "latency_p99_ms": round(latency_ms * generator.uniform(3, 6)),
        },
        "hosts": [
            {
                "count": host_count,
                "memory_mib": memory_mib,
                "flash_mib": capacity_mib - memory_mib,
                "link_mib_s": max(200, round(demand_mib_s / host_count * generator.uniform(6, 16))),
            }
        ],
        "datasets": [{"name": "data", "parts": parts}],
        "faults": sorted(faults.values(), key=lambda fault: fault["at_s"]),
        "jobs": [
            {
                "name": "train",
                "hosts": [[0, host_count - 1]],
                "step_count": math.ceil(DURATION_S * 1000 / compute_ms),
                "compute_ms": compute_ms,
                "reads_per_step": reads_per_step,
                "prefetch_steps": prefetch_steps,
                "announce_steps": generator.choice([0, 0, prefetch_steps + 4, 40]),
                "streams": [stream],
            }
        ],
    }


def format_toml_value(value: Any) -> str:
    if isinstance(value, dict):
        return (
            "{ "
            + ", ".join(f"{key} = {format_toml_value(item)}" for key, item in value.items())
            + " }"
        )
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def format_scenario(scenario: Table) -> str:
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in scenario.items())

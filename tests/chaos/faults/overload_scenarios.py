"""Readers request ten times the source's rate, in addition to the background load."""

import asyncio
import contextlib
import math
import signal
import time

import psutil

from tests.chaos.checker.overload import LOAD_WINDOW_S, RECOVERY_BOUND_S
from tests.chaos.faults.steps import (
    KEY,
    REFUSAL_LIMITS,
    create_dataset_name,
    fill_disk,
    keep_source_stopped,
    limit_source_cpu,
    start_paused_worker,
)
from tests.support.trees import KIB, MIB

_SOURCE_BYTES_PER_S = MIB
# The length of each read, and the bytes per second of all hosts. Each workload is a separate job.
_DEMANDS = {
    "high_rate_reader": (128 * KIB, 10 * _SOURCE_BYTES_PER_S),
    "low_rate_reader": (16 * KIB, _SOURCE_BYTES_PER_S / 32),
}
_OBJECT_SIZE = 4 * MIB
# Half of the source's file system. In an overload of more than 200 s, readers repeat ranges.
_MAX_DATASET_SIZE = 2048 * MIB
_SAMPLE_INTERVAL_S = 0.2


async def _start_paused_readers(cluster, workload, dataset):
    """Publishes separate objects for each host, so that no read is a cache hit or coalesces."""
    read_length, bytes_per_s = _DEMANDS[workload]
    duration_s, host_count = cluster.options.overload_duration, len(cluster.hosts)
    dataset_size = min(bytes_per_s * duration_s, _MAX_DATASET_SIZE)
    indexes = range(math.ceil(dataset_size / host_count / _OBJECT_SIZE))
    sizes = {f"{host.name}/{index}": _OBJECT_SIZE for host in cluster.hosts for index in indexes}
    await cluster.clients[0].publish_objects(dataset, sizes)

    def start_reader(host):
        arguments = (dataset, f"{host.name}/", read_length, bytes_per_s / host_count, duration_s)
        return start_paused_worker(cluster, host, workload, *map(str, arguments))

    return await asyncio.gather(*map(start_reader, cluster.hosts))


async def _measure_load(cluster, dataset, delay_s):
    """Records the source's request count during a window that begins after `delay_s`."""
    if cluster.options.ignore_latency:
        return
    await asyncio.sleep(delay_s)
    with cluster.recorder.record_operation("load_window", dataset=dataset) as result:
        initial_count = await cluster.source_tier.count_requests(cluster)
        await asyncio.sleep(LOAD_WINDOW_S)
        result["request_count"] = await cluster.source_tier.count_requests(cluster) - initial_count


def _get_resident_sizes(cluster):
    sizes = {}
    for (endpoint, name), program in cluster.programs.items():
        if name in ("node", "high_rate_reader") and program.is_running:
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(program.list_process_ids()[0])
                sizes[endpoint, name] = process.memory_info().rss
    return sizes


async def _run_readers(cluster, readers):
    """Resumes `readers`, and records the peak resident sizes during the overload."""
    samples = [_get_resident_sizes(cluster)]
    deadline = time.monotonic() + cluster.options.overload_duration
    for reader in readers:
        reader.send_signal(signal.SIGCONT)
    while time.monotonic() < deadline:
        await asyncio.sleep(_SAMPLE_INTERVAL_S)
        samples.append(_get_resident_sizes(cluster))
    for (endpoint, name), initial_size in samples[0].items():
        cluster.recorder.record_event(
            "resident_size",
            worker=f"{endpoint.name}.{name}",
            base_size=cluster.node_memory_size if name == "node" else initial_size,
            peak_size=max(sample.get((endpoint, name), 0) for sample in samples),
        )


async def _overload_source(cluster, *source_faults, serves_reads=True):
    """`source_faults` are asynchronous contexts, which last as long as the overload."""
    client, dataset = cluster.clients[0], create_dataset_name()
    readers = await _start_paused_readers(cluster, "high_rate_reader", dataset)
    if not cluster.options.ignore_latency:
        readers += await _start_paused_readers(cluster, "low_rate_reader", create_dataset_name())
    await _measure_load(cluster, dataset, delay_s=LOAD_WINDOW_S)  # The delay warms the caches.
    with cluster.recorder.record_operation("overload", dataset=dataset, serves_reads=serves_reads):
        async with contextlib.AsyncExitStack() as stack:
            for fault in source_faults:
                await stack.enter_async_context(fault)
            # Unlike the background writers, this one has the default timeouts.
            publish = client.publish_objects(dataset, {KEY: 100 * KIB})
            await _run_readers(cluster, readers)
    await _measure_load(cluster, dataset, delay_s=RECOVERY_BOUND_S - LOAD_WINDOW_S)
    await asyncio.gather(publish, *(reader.wait_for_exit() for reader in readers))
    for number in await client.list_versions(dataset):
        await client.verify_version(dataset, number)
        await client.delete_version(dataset, number)


async def overload_refusing_source(cluster):
    limits = cluster.limit_source(shared_rate=_SOURCE_BYTES_PER_S, **REFUSAL_LIMITS)
    await _overload_source(cluster, limits)


async def overload_stopped_source(cluster):
    await _overload_source(cluster, keep_source_stopped(cluster), serves_reads=False)


async def overload_full_source(cluster):
    limits = cluster.limit_source(shared_rate=_SOURCE_BYTES_PER_S)
    await _overload_source(cluster, limits, fill_disk(cluster, cluster.source))


async def overload_cpu_starved_source(cluster):
    await _overload_source(cluster, limit_source_cpu(cluster))


SCENARIOS = [
    overload_refusing_source,
    overload_stopped_source,
    overload_full_source,
    overload_cpu_starved_source,
]

"""Faults of the metadata service, the source and the servers' clocks."""

from tests.chaos.faults.steps import (
    REFUSAL_LIMITS,
    draw_subset,
    fill_disk,
    hold_fault,
    keep_source_stopped,
    limit_source_cpu,
)


async def kill_metadata(cluster):
    names = cluster.random.choice([["meta"], ["etcd"], ["meta", "etcd"]])
    async with cluster.keep_killed(draw_subset(cluster, cluster.metadata), *names):
        await hold_fault(cluster)


async def pause_metadata(cluster):
    name = cluster.random.choice(["meta", "etcd"])
    async with cluster.keep_paused(draw_subset(cluster, cluster.metadata), name):
        await hold_fault(cluster)


async def jump_clocks(cluster):
    for endpoint in cluster.endpoints:
        cluster.set_clock_offset(
            endpoint, cluster.random.choice(cluster.source_tier.clock_offsets_s)
        )
    await hold_fault(cluster)
    await cluster.clients[0].collect_garbage()
    for endpoint in cluster.endpoints:
        cluster.set_clock_offset(endpoint, 0)


async def stop_source(cluster):
    async with keep_source_stopped(cluster):
        await hold_fault(cluster)


async def saturate_source(cluster):
    async with cluster.limit_source(shared_rate="1 MiB/s", **REFUSAL_LIMITS):
        await hold_fault(cluster)


async def starve_source_of_cpu(cluster):
    async with limit_source_cpu(cluster):
        await hold_fault(cluster)


async def fill_source(cluster):
    async with fill_disk(cluster, cluster.source):
        await hold_fault(cluster)


FAULTS = [
    kill_metadata,
    pause_metadata,
    jump_clocks,
    stop_source,
    saturate_source,
    starve_source_of_cpu,
    fill_source,
]

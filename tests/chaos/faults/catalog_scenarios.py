"""Directed scenarios in which etcd loses acknowledged writes."""

import asyncio
import contextlib
import shutil

from bench.harness.processes import run_command
from tests.chaos.deployment import CONTINUOUS_WORKLOADS
from tests.chaos.faults.steps import (
    KEY,
    hold_fault,
    pause_pinned_reader,
    publish_temporary_dataset,
    read_version,
    rebuild_catalog,
)
from tests.support.trees import KIB


async def _save_etcd_disks(cluster, keep_stopped):
    async with keep_stopped(cluster.metadata, "etcd"):
        for directory in map(cluster.get_directory, cluster.metadata):
            await run_command(["cp", "--archive", directory / "etcd", directory / "snapshot"])


async def _restore_etcd_disks(cluster):
    async with cluster.keep_killed(cluster.metadata, "etcd"):
        for directory in map(cluster.get_directory, cluster.metadata):
            shutil.rmtree(directory / "etcd")
            (directory / "snapshot").rename(directory / "etcd")


async def recover_under_pin(cluster):
    """Every etcd disk is lost while a reader of a deleted version and its node are paused."""
    client, host = cluster.clients[0], cluster.hosts[2]
    async with pause_pinned_reader(cluster, host) as dataset:
        await client.delete_version(dataset, 1)
        async with cluster.keep_paused([host], "node"):
            await rebuild_catalog(cluster)
            await client.collect_garbage()
        await asyncio.sleep(1.5)


async def restore_catalog_snapshot(cluster):
    """Every etcd member restarts at once on an old disk, which lacks a pin and a deletion."""
    await _save_etcd_disks(cluster, cluster.keep_killed)
    async with pause_pinned_reader(cluster, cluster.hosts[2]) as dataset:
        await cluster.clients[0].delete_version(dataset, 1)
        await _restore_etcd_disks(cluster)
        await hold_fault(cluster)
        await cluster.clients[0].recover_catalog()


async def roll_back_unobserved_commit(cluster):
    """The only metadata node was paused for a commit, its rollback and the outage of etcd."""
    survivor, *others = cluster.random.sample(cluster.metadata, len(cluster.metadata))
    client = cluster.clients[0]
    async with publish_temporary_dataset(cluster, size=KIB) as dataset:
        await asyncio.gather(*(read_version(each, dataset) for each in cluster.clients))
        async with contextlib.AsyncExitStack() as stack:
            async with cluster.keep_paused([survivor], "meta"):
                await _save_etcd_disks(cluster, cluster.keep_paused)
                await client.publish_objects(dataset, {KEY: KIB})
                await stack.enter_async_context(cluster.keep_killed(others, "meta"))
                await _restore_etcd_disks(cluster)
                reads = asyncio.gather(*(read_version(each, dataset) for each in cluster.clients))
                await asyncio.sleep(2)  # Twice etcd's election timeout.
            await hold_fault(cluster)
        await client.recover_catalog()
        await reads


async def roll_back_process_pin(cluster):
    """The old disks lack only a process pin, whose holder and node are paused."""
    client, host = cluster.clients[0], cluster.hosts[2]
    async with publish_temporary_dataset(cluster) as dataset, contextlib.AsyncExitStack() as stack:
        stack.enter_context(cluster.record_outage(cluster.hosts, recovery_s=0))
        await stack.enter_async_context(cluster.keep_paused(cluster.hosts, *CONTINUOUS_WORKLOADS))
        await client.collect_garbage()  # A later collection would reveal the rollback.
        await _save_etcd_disks(cluster, cluster.keep_paused)
        async with (
            pause_pinned_reader(cluster, host, dataset),
            cluster.keep_paused([host], "node"),
        ):
            async with cluster.keep_killed(cluster.metadata, "meta"):
                await _restore_etcd_disks(cluster)
            status = await client.call_recorded("status", client.library.get_cluster_status)
            # The watermark reveals the rollback if it was written after the disks were saved.
            if status.needs_recovery:
                await client.recover_catalog()
            else:
                cluster.recorder.record_event("undetected_rollback")
            await client.delete_version(dataset, 1)
            await client.collect_garbage()


SCENARIOS = [
    recover_under_pin,
    restore_catalog_snapshot,
    roll_back_unobserved_commit,
    roll_back_process_pin,
]

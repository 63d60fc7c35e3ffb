"""Directed scenarios in which etcd loses acknowledged writes."""

import asyncio
import contextlib
import pickle
import shutil

import tidepool
from bench.harness.layout import Port
from bench.harness.processes import run_command
from tests.chaos.checker.promises import Promise
from tests.chaos.clients.recorded_client import retry_call
from tests.chaos.clients.recorded_version import LibraryVersion
from tests.chaos.cluster import HostClient
from tests.chaos.deployment import CONTINUOUS_WORKLOADS
from tests.chaos.faults.steps import (
    KEY,
    delete_and_collect,
    get_first_number,
    hold_fault,
    pause_pinned_reader,
    publish_temporary_dataset,
    read_and_close,
    read_version,
    rebuild_catalog,
)
from tests.support.trees import KIB


async def _save_etcd_disks(cluster, keep_stopped, members=None):
    members = members or cluster.metadata
    async with keep_stopped(members, "etcd"):
        for directory in map(cluster.get_directory, members):
            await run_command(["cp", "--archive", directory / "etcd", directory / "snapshot"])


async def _restore_etcd_disks(cluster, members=None):
    members = members or cluster.metadata
    cluster.recorder.record_event("catalog_loss")
    async with cluster.keep_killed(members, "etcd"):
        for directory in map(cluster.get_directory, members):
            shutil.rmtree(directory / "etcd")
            (directory / "snapshot").rename(directory / "etcd")


@contextlib.asynccontextmanager
async def _publish_without_load(cluster):
    """Yields a new dataset while no other change, which would reveal a rollback, is made."""
    async with cluster.snapshot_job.keep_stopped(), publish_temporary_dataset(cluster) as dataset:
        with cluster.record_outage(cluster.hosts, recovery_s=0):
            async with cluster.keep_paused(cluster.hosts, *CONTINUOUS_WORKLOADS):
                await cluster.clients[0].collect_garbage()
                yield dataset


async def _delete_after_rollback(cluster, dataset):
    client = cluster.clients[0]
    status = await client.call_recorded("status", client.library.get_cluster_status)
    # A change that was in progress when the load was paused can still reveal the rollback.
    if status.needs_recovery:
        await client.recover_catalog()
    else:
        cluster.recorder.record_event("undetected_rollback")
    await delete_and_collect(client, dataset)


async def recover_under_pin(cluster):
    """Every etcd disk is lost while a reader of a deleted version and its node are paused."""
    client, host = cluster.clients[0], cluster.hosts[2]
    async with pause_pinned_reader(cluster, host) as dataset:
        await client.delete_version(dataset, get_first_number(dataset))
        async with cluster.keep_paused([host], "node"):
            await rebuild_catalog(cluster)
            await client.collect_garbage()
        await asyncio.sleep(1.5)


async def restore_catalog_snapshot(cluster):
    """Every etcd member restarts at once on an old disk, which lacks a pin and a deletion."""
    await _save_etcd_disks(cluster, cluster.keep_killed)
    async with pause_pinned_reader(cluster, cluster.hosts[2]) as dataset:
        await cluster.clients[0].delete_version(dataset, get_first_number(dataset))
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
    host = cluster.hosts[2]
    async with _publish_without_load(cluster) as dataset:
        await _save_etcd_disks(cluster, cluster.keep_paused)
        async with (
            pause_pinned_reader(cluster, host, dataset),
            cluster.keep_paused([host], "node"),
        ):
            async with cluster.keep_killed(cluster.metadata, "meta"):
                await _restore_etcd_disks(cluster)
            await _delete_after_rollback(cluster, dataset)


async def roll_back_one_member(cluster):
    """A member on an old disk and one that was partitioned form a majority that lacks a pin."""
    host = cluster.hosts[2]
    restored, lagging, current = cluster.random.sample(cluster.metadata, 3)
    async with _publish_without_load(cluster) as dataset, contextlib.AsyncExitStack() as stack:
        async with (
            contextlib.AsyncExitStack() as metadata_outage,
            cluster.keep_partitioned([lagging], [restored, current]),
        ):
            await _save_etcd_disks(cluster, cluster.keep_paused, [restored])
            await stack.enter_async_context(pause_pinned_reader(cluster, host, dataset))
            await stack.enter_async_context(cluster.keep_paused([host], "node"))
            await metadata_outage.enter_async_context(cluster.keep_killed(cluster.metadata, "meta"))
            # The member that has the pin would refuse the new leader's log.
            member_outage = await stack.enter_async_context(contextlib.AsyncExitStack())
            await member_outage.enter_async_context(cluster.keep_killed([current], "etcd"))
            async with cluster.keep_paused([lagging], "etcd"):
                await _restore_etcd_disks(cluster, [restored])
        await _delete_after_rollback(cluster, dataset)
        async with cluster.keep_killed([restored, lagging], "etcd"):
            for endpoint in cluster.metadata:
                shutil.rmtree(cluster.get_directory(endpoint) / "etcd")
            await member_outage.aclose()
        await cluster.clients[0].recover_catalog()


async def recover_second_cluster(cluster):
    """An operator runs `recover` on a new cluster that names the source of the running one."""
    endpoint = cluster.regional
    programs = cluster.create_second_cluster(endpoint)
    for name, program in programs.items():
        cluster.programs[endpoint, f"second_{name}"] = program
        await program.start_process()
    settings = {"metadata": [endpoint.format_address(Port.METADATA)]}
    client = HostClient(cluster, cluster.hosts[0], "second_cluster", settings)
    is_refused = False
    try:
        await client.start_call(retry_call, client.library.recover_catalog)
    except tidepool.ConflictError:
        is_refused = True
    cluster.recorder.record_assertion(Promise.LINEARIZABILITY, "recover is refused", is_refused)
    for name, program in programs.items():
        program.kill_process()
        await program.wait_for_exit()
        del cluster.programs[endpoint, f"second_{name}"]
    shutil.rmtree(cluster.get_directory(endpoint) / "etcd")


async def copy_handle_after_recovery(cluster):
    """A handle of a deleted version is opened while the node that holds its pin is down."""
    client, host = cluster.clients[2], cluster.hosts[2]
    async with publish_temporary_dataset(cluster) as dataset:
        version = await client.open_version(dataset)
        await client.delete_version(dataset, get_first_number(dataset))
        async with cluster.keep_killed([host], "node"):
            await rebuild_catalog(cluster)
            await client.collect_garbage()
            copy = await client.start_call(retry_call, pickle.loads, pickle.dumps(version.handle))
            await read_and_close(client, LibraryVersion(cluster.recorder, copy))
        await read_and_close(client, version)


SCENARIOS = [
    recover_under_pin,
    restore_catalog_snapshot,
    roll_back_unobserved_commit,
    roll_back_process_pin,
    roll_back_one_member,
    recover_second_cluster,
    copy_handle_after_recovery,
]

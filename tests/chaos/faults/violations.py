"""Faults that Tidepool does not claim to survive. They show that a run detects a real violation."""

import asyncio

from tests.chaos.faults.steps import (
    collect_until_removed,
    find_data_blob,
    get_first_number,
    publish_dataset,
    read_and_close,
    rebuild_catalog,
    start_paused_worker,
)
from tests.support.trees import MIB


async def remove_acknowledged_blob(cluster):
    """Has the effect of an acknowledgement that precedes the fsync."""
    find_data_blob(cluster, await publish_dataset(cluster, MIB)).unlink()


async def release_pin_of_live_reader(cluster):
    """Has the effect of a pin that expires."""
    client, dataset = cluster.clients[0], await publish_dataset(cluster, MIB)
    version = await client.open_version(dataset)
    for pin in await client.run_command("pin", "list", dataset):
        await client.run_command("pin", "release", dataset, pin["name"])
    await client.delete_version(dataset, get_first_number(dataset))
    await collect_until_removed(cluster, cluster.list_blobs(dataset))
    await asyncio.gather(client.start_call(version.read_all_objects), return_exceptions=True)
    await client.start_call(version.handle.close)


async def remove_deletion_record(cluster):
    """Has the effect of a deletion that is acknowledged before its record is durable."""
    client, dataset = cluster.clients[0], await publish_dataset(cluster, MIB)
    await client.create_pin(dataset, get_first_number(dataset), "prevents-collection")
    await client.delete_version(dataset, get_first_number(dataset))
    # An index entry follows its record, so a record that was never durable has none.
    for pattern in (f"*/*/{dataset}/*/*.3", f"index/*/{dataset}+*.3"):
        for path in cluster.get_directory(cluster.source).glob(f"*/control/{pattern}"):
            path.unlink()
    await rebuild_catalog(cluster)


async def leak_process_pin(cluster):
    """Leaves a paused reader behind, whose pin the final cleanup does not expect."""
    host, dataset = cluster.hosts[0], await publish_dataset(cluster, MIB)
    await start_paused_worker(cluster, host, "paused_reader", dataset)


async def stall_reads(cluster):
    """Pauses the source without recording an outage, so the delay counts as a slow failover."""
    client = cluster.clients[0]
    version = await client.open_version(await publish_dataset(cluster, MIB))
    async with cluster.keep_paused([cluster.source], "source"):
        read = asyncio.create_task(read_and_close(client, version))
        await asyncio.sleep(6)
    await read


async def erase_snapshot_copies(cluster):
    """Restarts every node without recording it, which has the effect of a snapshot freed early."""
    job = cluster.snapshot_job
    async with job.lock:
        launch = await job.relaunch_job()
        await launch.wait_for_version()
        await launch.wait_for_plain_snapshot()
        await job.kill_attempts()
        for node in cluster.select_programs(cluster.hosts, "node"):
            node.kill_process()
            await node.wait_for_exit()
        await cluster.start_programs(cluster.hosts, "node")
        await (await job.launch_attempt()).wait_for_restore()


FAULTS = [
    erase_snapshot_copies,
    leak_process_pin,
    release_pin_of_live_reader,
    remove_deletion_record,  # Its recovery ends with an adoption, which a missing blob prevents.
    remove_acknowledged_blob,
    stall_reads,
]

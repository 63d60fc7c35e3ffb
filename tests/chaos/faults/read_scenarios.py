"""Directed scenarios for the read path."""

import asyncio
import signal

import tidepool
from tests.chaos.checker.promises import Promise
from tests.chaos.cluster import wait_until
from tests.chaos.deployment import CONTINUOUS_WORKLOADS
from tests.chaos.faults.steps import (
    KEY,
    collect_until_removed,
    draw_subset,
    find_data_blob,
    get_first_number,
    hold_fault,
    publish_temporary_dataset,
    read_and_close,
    read_version,
    run_until_paused,
)
from tests.support.trees import MIB


async def lose_every_node(cluster):
    """Pauses and then kills all peers, the regional node and each host's own node."""
    for keep_stopped in (cluster.keep_paused, cluster.keep_killed):
        async with (
            publish_temporary_dataset(cluster) as dataset,
            keep_stopped(cluster.caches, "node"),
        ):
            reads = (read_version(client, dataset) for client in cluster.clients)
            await asyncio.gather(hold_fault(cluster), *reads)


async def _list_owners(cluster, host, dataset):
    """Returns the name of each chunk's owner according to the member list of `host`."""
    plan = await cluster.clients[host.index].run_command("plan", dataset)
    return [
        next((hop["node"] for hop in entry["hops"] if hop["tier"] == "peer"), host.name)
        for entry in plan
    ]


async def fail_owner_mid_stream(cluster):
    """Every host waits for one chunk, whose owner fails halfway through a slow source read."""
    keep_stopped = cluster.random.choice([cluster.keep_killed, cluster.keep_paused])
    async with publish_temporary_dataset(cluster, size=MIB) as dataset:
        (owner_name,) = await _list_owners(cluster, cluster.hosts[0], dataset)
        owners = [host for host in cluster.hosts if host.name == owner_name]
        versions = [await client.open_version(dataset) for client in cluster.clients]
        # The background load is paused, so that the transfer takes 1 s.
        with cluster.record_outage(cluster.hosts):
            async with (
                cluster.keep_paused(cluster.hosts, *CONTINUOUS_WORKLOADS),
                cluster.limit_source(read_rate="1 MiB/s"),
            ):
                reads = asyncio.gather(*map(read_and_close, cluster.clients, versions))
                await asyncio.sleep(0.5)
                async with keep_stopped(owners, "node"):
                    await reads


async def fail_relays_during_herd(cluster):
    """Every host reads the same object at once, while nodes are paused or killed."""
    keep_stopped = cluster.random.choice([cluster.keep_killed, cluster.keep_paused])
    async with publish_temporary_dataset(cluster, size=48 * MIB) as dataset:
        reads = asyncio.gather(*(read_version(client, dataset) for client in cluster.clients))
        await asyncio.sleep(cluster.random.uniform(0.05, 0.3))
        async with keep_stopped(draw_subset(cluster, cluster.hosts), "node"):
            await reads


async def _resize_node(cluster, host, **sizes):
    cluster.write_node_config(host, **sizes)
    async with cluster.keep_killed([host], "node"):
        pass
    await wait_until(lambda: cluster.is_serving(host, "/readyz"))


async def create_opposite_member_lists(cluster):
    """Makes two hosts each regard the other as the owner of some chunks.

    Placement is weighted by capacity. The first host loses the metadata service while the second
    is the largest node, and the second loses it after it has restarted as the smallest.
    """
    first, second = hosts = cluster.random.sample(cluster.hosts, 2)
    clients = [cluster.clients[host.index] for host in hosts]
    async with publish_temporary_dataset(cluster, size=32 * MIB) as dataset:
        await _resize_node(cluster, second, memory_size=256 * MIB)
        versions = [await client.open_version(dataset) for client in clients]
        await asyncio.sleep(1.5)  # Member lists arrive with heartbeats, once a second.
        first_view = await _list_owners(cluster, first, dataset)
        async with cluster.keep_partitioned([first], cluster.metadata):
            await _resize_node(cluster, second, memory_size=4 * MIB, flash_size=0)
            second_view = await _list_owners(cluster, second, dataset)
            owner_pairs = list(zip(first_view, second_view, strict=True))
            chunk_count = owner_pairs.count((second.name, first.name))
            cluster.recorder.record_event("opposite_owners", chunk_count=chunk_count)
            async with cluster.keep_partitioned([second], cluster.metadata):
                await asyncio.gather(
                    *(
                        client.start_call(version.read_all_objects)
                        for client, version in zip(clients, versions, strict=True)
                    )
                )
        await _resize_node(cluster, second)
        await asyncio.gather(*map(read_and_close, clients, versions))


async def recreate_cached_dataset(cluster):
    """Nodes restart with flash from a collected dataset that had the same name, key and size."""
    client = cluster.clients[0]
    async with publish_temporary_dataset(cluster, size=12 * MIB) as dataset:
        for reader in cluster.clients:
            await read_version(reader, dataset)
        old_blobs = cluster.list_blobs(dataset)
        await client.delete_version(dataset, get_first_number(dataset))
        await collect_until_removed(cluster, old_blobs)
        nodes = cluster.select_programs(cluster.caches, "node")
        with cluster.record_action("stop", cluster.caches, programs=["node"]):
            for node in nodes:
                node.send_signal(signal.SIGTERM)  # A graceful stop saves the flash index.
            await asyncio.gather(*(node.wait_for_exit() for node in nodes))
            await client.publish_objects(dataset, {KEY: 12 * MIB})
            await cluster.start_programs(cluster.caches, "node")


async def corrupt_source_blob(cluster):
    """Every host gets a checksum error, and the same handles succeed after the repair."""
    clients = cluster.clients
    async with publish_temporary_dataset(cluster, size=3 * MIB) as dataset:
        blob = find_data_blob(cluster, dataset)
        offset = cluster.random.randrange(3 * MIB)

        def flip_bit(content):
            return content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :]

        versions = [await client.open_version(dataset) for client in clients]
        with cluster.recorder.record_operation(
            "damage_source", dataset=dataset, version=get_first_number(dataset)
        ):
            await cluster.source_tier.overwrite_blob(cluster, blob, flip_bit)
            for client, version in zip(clients, versions, strict=True):
                read = client.start_call(version.read_all_objects)
                await asyncio.wait([read])
                is_detected = isinstance(read.exception(), tidepool.ChecksumMismatchError)
                cluster.recorder.record_assertion(
                    Promise.EXACT_BYTES, "checksum error", is_detected
                )
            await cluster.source_tier.overwrite_blob(cluster, blob, flip_bit)
        await asyncio.gather(*map(read_and_close, clients, versions))


async def delete_latest_during_s3_download(cluster):
    """A client resumes a download of `latest` without If-Match, at its gateway and at a new one."""
    client = cluster.clients[0]
    async with publish_temporary_dataset(cluster) as dataset:
        number = await client.publish_objects(dataset, {KEY: MIB})
        async with run_until_paused(cluster, cluster.hosts[1], "resuming_s3_reader", dataset, KEY):
            await client.verify_version(dataset, number)
            await client.delete_version(dataset, number)


SCENARIOS = [
    lose_every_node,
    fail_owner_mid_stream,
    fail_relays_during_herd,
    create_opposite_member_lists,
    recreate_cached_dataset,
    corrupt_source_blob,
    delete_latest_during_s3_download,
]

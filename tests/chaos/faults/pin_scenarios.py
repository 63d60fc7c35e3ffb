"""Directed scenarios for pins and collection."""

import asyncio
import contextlib
import signal

import tidepool
from bench.harness.layout import Port
from tests.chaos.clients.adapters import ADAPTERS
from tests.chaos.cluster import HostClient
from tests.chaos.faults.node_faults import flap_nodes, kill_nodes, pause_nodes
from tests.chaos.faults.service_faults import jump_clocks
from tests.chaos.faults.steps import (
    KEY,
    delete_and_collect,
    get_first_number,
    pause_pinned_reader,
    publish_temporary_dataset,
    read_and_close,
    read_version,
    start_paused_worker,
)
from tests.support.trees import KIB, MIB

# A client replaces a connection that is silent for 10 s, and backs off for 1 s.
_RECONNECT_S = 11


async def isolate_pinned_reader(cluster):
    """A reader is paused and partitioned while its version is deleted and the clocks jump."""
    client, host = cluster.clients[0], cluster.hosts[2]
    async with pause_pinned_reader(cluster, host) as dataset:
        with cluster.record_outage([host], recovery_s=_RECONNECT_S):
            async with cluster.keep_partitioned([host], cluster.endpoints):
                await delete_and_collect(client, dataset)
                await client.publish_objects(dataset, {KEY: KIB})
                await asyncio.sleep(cluster.options.isolation_duration)
                await jump_clocks(cluster)


async def delete_version_under_adapters(cluster):
    """Nodes fail while each adapter reads a deleted version whose manifest has many pages."""
    client = cluster.clients[0]
    small_objects = {f"{index // 100}/{index}.{'x' * 200}": 100 for index in range(2000)}
    async with publish_temporary_dataset(cluster, size=16 * MIB) as dataset:
        await client.publish_objects(dataset, small_objects, base=get_first_number(dataset))
        workers = await asyncio.gather(
            *(
                start_paused_worker(cluster, host, "adapter_reader", dataset, adapter)
                for host, adapter in zip(cluster.hosts, ADAPTERS, strict=False)
            )
        )
        for number in await client.list_versions(dataset):
            await client.delete_version(dataset, number)
        await client.collect_garbage()
        for worker in workers:
            worker.send_signal(signal.SIGCONT)
        await asyncio.sleep(cluster.random.uniform(0, 0.05))
        await cluster.random.choice([kill_nodes, pause_nodes, flap_nodes])(cluster)
        await asyncio.gather(*(worker.wait_for_exit() for worker in workers))


async def restart_node_under_pin(cluster):
    """The reader's node restarts with its state directory, and then with an empty one."""
    host = cluster.random.choice(cluster.hosts)
    async with pause_pinned_reader(cluster, host) as dataset:
        async with cluster.keep_killed([host], "node"):
            await delete_and_collect(cluster.clients[0], dataset)
        await asyncio.sleep(1.5)  # The node reports its pins with a heartbeat, once a second.
        await cluster.clients[0].collect_garbage()
        async with cluster.keep_killed([host], "node"):
            for path in cluster.get_directory(host).iterdir():
                if path.is_file():
                    path.unlink()
        await asyncio.sleep(1.5)


async def fail_node_during_open(cluster):
    """Opens bypass their failed nodes. The final cleanup detects a pin that a node keeps."""
    for keep_stopped in (cluster.keep_paused, cluster.keep_killed):
        async with publish_temporary_dataset(cluster, size=KIB) as dataset:
            await asyncio.gather(*(read_version(client, dataset) for client in cluster.clients))
            async with contextlib.AsyncExitStack() as stack:
                async with cluster.keep_paused(cluster.metadata, "meta"):
                    reads = asyncio.gather(
                        *(read_version(each, dataset) for each in cluster.clients)
                    )
                    await asyncio.sleep(0.2)
                    await stack.enter_async_context(keep_stopped(cluster.hosts, "node"))
                await reads


async def race_pins_with_delete(cluster):
    """Each pin either fails with not_found, or keeps the version through the collection."""
    deleter, *readers = cluster.clients

    async def open_version(client, dataset, pin):
        await asyncio.sleep(cluster.random.uniform(0, 0.01))
        with contextlib.suppress(tidepool.NotFoundError):
            return client, await client.open_version(dataset, get_first_number(dataset), pin)

    for _ in range(5):
        async with publish_temporary_dataset(cluster, size=100 * KIB) as dataset:
            opens = asyncio.gather(*map(open_version, readers, [dataset] * 3, [None, None, "run"]))
            await asyncio.sleep(0.004)
            await delete_and_collect(deleter, dataset)
            for client, version in filter(None, await opens):
                await read_and_close(client, version)
            with contextlib.suppress(tidepool.NotFoundError):
                await deleter.release_pin(dataset, "run")


async def pause_collector(cluster):
    """While a collection is paused, a new version comes to share the blobs of a deleted one."""
    client, collector = cluster.clients[0], cluster.random.choice(cluster.metadata)
    settings = {"metadata": [collector.format_address(Port.METADATA)]}
    administrator = HostClient(cluster, cluster.hosts[0], "collector", settings)
    async with publish_temporary_dataset(cluster) as dataset:
        base = await client.publish_objects(
            dataset, {"second": KIB}, base=get_first_number(dataset)
        )
        await client.delete_version(dataset, get_first_number(dataset))
        async with contextlib.AsyncExitStack() as stack:
            async with cluster.limit_source(latency_median="20ms", latency_p99="30ms"):
                collection = administrator.collect_garbage()
                await asyncio.sleep(cluster.random.uniform(0.02, 0.5))
                await stack.enter_async_context(cluster.keep_paused([collector], "meta"))
            await client.publish_objects(dataset, {"third": KIB}, base=base)
            await client.delete_version(dataset, base)
            await client.collect_garbage()
        await collection


SCENARIOS = [
    isolate_pinned_reader,
    delete_version_under_adapters,
    restart_node_under_pin,
    fail_node_during_open,
    race_pins_with_delete,
    pause_collector,
]

"""Slow links, partitions and dead connections between random machines."""

import contextlib
import re

from bench.harness.layout import Port
from bench.harness.links import limit_peer_traffic
from bench.harness.processes import run_command
from tests.chaos.faults.steps import draw_subset, hold_fault, partition_from_source


async def trickle_nodes(cluster):
    """Data moves at a few KiB/s, while acknowledgements and status frames are not delayed."""
    rate_mib_s = cluster.random.choice([0.01, 0.03, 0.1])
    async with contextlib.AsyncExitStack() as stack:
        for target in draw_subset(cluster, cluster.caches):
            await stack.enter_async_context(limit_peer_traffic(cluster, target, rate_mib_s))
        await hold_fault(cluster)


async def partition_nodes(cluster):
    async with cluster.keep_partitioned(draw_subset(cluster, cluster.caches), cluster.caches):
        await hold_fault(cluster)


async def partition_nodes_one_way(cluster):
    async with cluster.drop_packets(draw_subset(cluster, cluster.caches), cluster.caches):
        await hold_fault(cluster)


async def partition_node_from_source(cluster):
    async with partition_from_source(cluster, [cluster.random.choice(cluster.caches)]):
        await hold_fault(cluster)


@contextlib.asynccontextmanager
async def _drop_source_connections(cluster, endpoint, fraction):
    """Drops the replies on `fraction` of the node's established connections to the source."""
    (node,) = cluster.select_programs([endpoint], "node")
    command = ["ss", "-Htnp", "state", "established", "dport", str(Port.SOURCE)]
    sockets = await run_command(cluster.network.wrap_command(endpoint, command))
    script = "add table ip dead\nadd chain ip dead input { type filter hook input priority 0; }\n"
    for port, pid in re.findall(r":(\d+) .*pid=(\d+)", sockets):
        if int(pid) in node.list_process_ids() and cluster.random.random() < fraction:
            script += f"add rule ip dead input tcp sport {Port.SOURCE} tcp dport {port} drop\n"
            cluster.recorder.record_event("dead_connection", node=endpoint.name)
    await cluster.run_command(endpoint, ["nft", "-f", "-"], script)
    yield
    await cluster.run_command(endpoint, ["nft", "delete table ip dead"])


async def drop_source_connections(cluster):
    """Nodes silently lose connections, as behind a NAT. New ones work, so this is no outage."""
    fraction = cluster.random.choice([0.3, 0.6, 1])
    async with contextlib.AsyncExitStack() as stack:
        for target in draw_subset(cluster, cluster.caches):
            await stack.enter_async_context(_drop_source_connections(cluster, target, fraction))
        await hold_fault(cluster)


async def partition_metadata(cluster):
    targets = draw_subset(cluster, cluster.metadata)
    others = cluster.random.choice([cluster.endpoints, cluster.metadata, cluster.hosts])
    async with cluster.drop_packets(targets, others):
        await hold_fault(cluster)


FAULTS = [
    trickle_nodes,
    partition_nodes,
    partition_nodes_one_way,
    partition_node_from_source,
    drop_source_connections,
    partition_metadata,
]

"""Faults with random targets and durations. The background load detects their effects."""

import asyncio
import contextlib
import os
import re
import shutil

from bench.harness.layout import Port
from bench.harness.links import limit_peer_traffic
from bench.harness.processes import run_command
from tests.support.trees import MIB


def draw_subset(cluster, endpoints):
    """Returns one, several or all of `endpoints`, with equal probability."""
    count = cluster.random.choice([1, cluster.random.randrange(2, len(endpoints)), len(endpoints)])
    return cluster.random.sample(endpoints, count)


async def hold_fault(cluster):
    await asyncio.sleep(cluster.options.fault_duration * cluster.random.uniform(0.3, 1))


def record_partition_outage(cluster, endpoints):
    """TCP's exponential backoff can double the duration of a partition."""
    return cluster.record_outage(endpoints, recovery_s=cluster.options.fault_duration + 1)


async def kill_nodes(cluster):
    async with cluster.keep_killed(draw_subset(cluster, cluster.caches), "node"):
        await hold_fault(cluster)


async def pause_nodes(cluster):
    async with cluster.keep_paused(draw_subset(cluster, cluster.caches), "node"):
        await hold_fault(cluster)


async def flap_nodes(cluster):
    targets = draw_subset(cluster, cluster.caches)
    for _ in range(round(2 * cluster.options.fault_duration)):
        async with cluster.keep_paused(targets, "node"):
            await asyncio.sleep(cluster.random.uniform(0.02, 0.7))
        await asyncio.sleep(cluster.random.uniform(0.001, 0.1))


def _list_flash_files(cluster, endpoints):
    directories = (cluster.get_directory(endpoint) / "flash" for endpoint in endpoints)
    return [path for directory in directories for path in sorted(directory.iterdir())]


async def _expose_flash_damage(cluster, targets):
    """Lets the running nodes read the damaged files, and then restarts them on those files."""
    await hold_fault(cluster)
    async with cluster.keep_killed(targets, "node"):
        pass


async def corrupt_flash(cluster):
    targets = draw_subset(cluster, cluster.caches)
    stride = cluster.random.randrange(5_000, 100_000)
    for path in _list_flash_files(cluster, targets):
        with path.open("r+b") as file:
            for offset in range(stride % 4096, path.stat().st_size, stride):
                os.pwrite(file.fileno(), b"corrupt", offset)
    await _expose_flash_damage(cluster, targets)


async def truncate_flash(cluster):
    targets = draw_subset(cluster, cluster.caches)
    kept_fraction = cluster.random.random()
    for path in _list_flash_files(cluster, targets):
        os.truncate(path, int(path.stat().st_size * kept_fraction))
    await _expose_flash_damage(cluster, targets)


async def swap_flash(cluster):
    """Exchanges the data files of two running nodes, so each index points to other valid blocks."""
    targets = cluster.random.sample(cluster.caches, 2)
    paths = [max(_list_flash_files(cluster, [each]), key=os.path.getsize) for each in targets]
    contents = [path.read_bytes() for path in paths]
    for path, content in zip(paths, reversed(contents), strict=True):
        with path.open("r+b") as file:
            file.write(content)
    await _expose_flash_damage(cluster, targets)


@contextlib.asynccontextmanager
async def _fill_disk(cluster, endpoint):
    """Shrinks the endpoint's file system to its used size."""
    directory = cluster.get_directory(endpoint)
    total, used, _ = shutil.disk_usage(directory)
    await run_command(["mount", "-o", f"remount,size={used + 16 * MIB}", directory])
    with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as filler:
        while filler.write(bytes(MIB)):
            pass
    yield
    (directory / "filler").unlink()
    await run_command(["mount", "-o", f"remount,size={total}", directory])


async def fill_flash(cluster):
    """Deallocates the flash files first, since a write to an allocated range needs no space."""
    targets = draw_subset(cluster, cluster.caches)
    for path in _list_flash_files(cluster, targets):
        await run_command(["fallocate", "--punch-hole", "--offset=1MiB", "--length=1GiB", path])
    async with contextlib.AsyncExitStack() as stack:
        for target in targets:
            await stack.enter_async_context(_fill_disk(cluster, target))
        await hold_fault(cluster)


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
    targets = [cluster.random.choice(cluster.caches)]
    with record_partition_outage(cluster, targets):
        async with cluster.keep_partitioned(targets, [cluster.source]):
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
    keep_stopped = cluster.random.choice([cluster.keep_killed, cluster.keep_paused])
    with cluster.record_outage(cluster.hosts):
        async with keep_stopped([cluster.source], "source"):
            await hold_fault(cluster)


async def saturate_source(cluster):
    limits = {"shared_rate": "1 MiB/s", "max_pending_requests": 16, "error_fraction": 0.2}
    async with cluster.limit_source(**limits):
        await hold_fault(cluster)


async def fill_source(cluster):
    async with _fill_disk(cluster, cluster.source):
        await hold_fault(cluster)


async def kill_clients(cluster):
    name = cluster.random.choice(["reader", "writer", "writer"])
    async with cluster.keep_killed(draw_subset(cluster, cluster.hosts), name):
        pass
    await hold_fault(cluster)


async def pause_clients(cluster):
    targets = draw_subset(cluster, cluster.hosts)
    with cluster.record_outage(targets, recovery_s=0):
        async with cluster.keep_paused(targets, "reader", "writer", "interfaces"):
            await hold_fault(cluster)


NODE_FAULTS = [
    kill_nodes,
    pause_nodes,
    flap_nodes,
    corrupt_flash,
    truncate_flash,
    swap_flash,
    fill_flash,
]
NETWORK_FAULTS = [
    trickle_nodes,
    partition_nodes,
    partition_nodes_one_way,
    partition_node_from_source,
    drop_source_connections,
    partition_metadata,
]
SERVICE_FAULTS = [
    kill_metadata,
    pause_metadata,
    jump_clocks,
    stop_source,
    saturate_source,
    fill_source,
]
CLIENT_FAULTS = [kill_clients, pause_clients]

"""Restores under faults. Relay trees need `--hosts 8`, and several directories over 32 hosts."""

import asyncio
import signal

from tests.chaos.faults.steps import (
    partition_from_source,
    publish_temporary_dataset,
    start_paused_worker,
)
from tests.support.trees import MIB

_SLICE_SIZE = 64 * MIB


def _draw_fault(cluster):
    """Half of the draws include the first host, which is the tracker of its group."""
    first_host, *other_hosts = cluster.hosts
    targets = cluster.random.sample(other_hosts, cluster.random.randint(1, len(cluster.hosts) // 2))
    targets += [first_host] if cluster.random.random() < 0.5 else []
    faults = [
        lambda: cluster.keep_killed(targets, "node"),
        lambda: cluster.keep_paused(targets, "node"),
        lambda: cluster.drop_packets(targets, cluster.caches),
        lambda: partition_from_source(cluster, [*targets, cluster.regional]),
    ]
    return cluster.random.choice(faults)()


async def _restore_under_fault(cluster, slice_count):
    """The fault begins before the first read, at the start or in the middle of the reads."""
    declares_groups = cluster.options.seed % 2 == 1  # Even seeds test redirects instead of trees.
    async with publish_temporary_dataset(cluster, size=slice_count * _SLICE_SIZE) as dataset:

        def start_reader(host):
            offset = host.index % slice_count * _SLICE_SIZE
            group = cluster.hosts[host.index % slice_count :: slice_count]
            node_names = [member.name for member in group if declares_groups]
            arguments = (dataset, str(offset), str(_SLICE_SIZE), *node_names)
            return start_paused_worker(cluster, host, "slice_reader", *arguments)

        workers = await asyncio.gather(*map(start_reader, cluster.hosts))
        for worker in workers:
            worker.send_signal(signal.SIGCONT)
        await asyncio.sleep(cluster.random.choice([0, 0.7, 1.5]))
        async with _draw_fault(cluster):
            await asyncio.sleep(cluster.options.fault_duration)
        await asyncio.gather(*(worker.wait_for_exit() for worker in workers))


async def fail_nodes_during_restore(cluster):
    await _restore_under_fault(cluster, slice_count=1)


async def fail_nodes_during_sliced_restore(cluster):
    await _restore_under_fault(cluster, slice_count=2 if len(cluster.hosts) < 24 else 3)


SCENARIOS = [fail_nodes_during_restore, fail_nodes_during_sliced_restore]

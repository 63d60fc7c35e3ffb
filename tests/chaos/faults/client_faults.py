"""Faults of the processes that generate the background load."""

from tests.chaos.deployment import CONTINUOUS_WORKLOADS
from tests.chaos.faults.steps import draw_subset, hold_fault


async def kill_clients(cluster):
    name = cluster.random.choice(["reader", "writer", "writer"])
    async with cluster.keep_killed(draw_subset(cluster, cluster.hosts), name):
        pass
    await hold_fault(cluster)


async def pause_clients(cluster):
    targets = draw_subset(cluster, cluster.hosts)
    with cluster.record_outage(targets, recovery_s=0):
        async with cluster.keep_paused(targets, *CONTINUOUS_WORKLOADS):
            await hold_fault(cluster)


FAULTS = [kill_clients, pause_clients]

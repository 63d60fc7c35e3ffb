"""Directed scenarios in which the job that takes snapshots loses hosts."""

import signal
import time

from tests.chaos.faults.steps import hold_fault


async def _launch_until_snapshot(job, **options):
    launch = await job.relaunch_job(**options)
    await launch.wait_for_restore()
    await launch.wait_for_plain_snapshot()
    return launch


async def lose_snapshot_copies(cluster):
    """The job is killed, and nodes restart empty: all, some that hold every copy, or too few."""
    job = cluster.snapshot_job
    async with job.lock:
        launch = await job.relaunch_job()
        await launch.wait_for_version()  # The state that a restore falls back to.
        for copy_count, lost_count in [(2, len(cluster.hosts)), (1, 1), (2, 3), (3, 2), (2, 1)]:
            await _launch_until_snapshot(job, copy_count=copy_count)
            await job.kill_attempts()
            async with cluster.keep_killed(job.random.sample(cluster.hosts, lost_count), "node"):
                pass
        await _launch_until_snapshot(job)


async def _partition_hosts(cluster, isolated_count):
    """A successor restores on the other hosts, while all ranks of its predecessor keep running."""
    job = cluster.snapshot_job
    isolated = job.random.sample(job.hosts, isolated_count)
    others = [endpoint for endpoint in cluster.endpoints if endpoint not in isolated]
    async with job.lock:
        predecessor = await _launch_until_snapshot(job)
        start_time = time.monotonic()
        with cluster.record_outage(isolated):
            async with cluster.keep_partitioned(isolated, others):
                successor = await job.launch_attempt([each for each in job.hosts if each in others])
                await successor.wait_for_restore()
                await hold_fault(cluster)
        # TCP's exponential backoff can double the duration of a partition.
        with cluster.record_outage(isolated, recovery_s=time.monotonic() - start_time + 1):
            pass
        await predecessor.wait_for_exit()
        await successor.wait_for_plain_snapshot()


async def partition_snapshot_host(cluster):
    await _partition_hosts(cluster, isolated_count=1)


async def partition_snapshot_holders(cluster):
    """Half of the job's hosts are partitioned, which can hold every copy of a piece."""
    await _partition_hosts(cluster, isolated_count=2)


async def wake_replaced_job(cluster):
    """The ranks and a node of a replaced attempt resume after the successor's first snapshot."""
    job = cluster.snapshot_job
    paused, *others = job.random.sample(job.hosts, len(job.hosts))
    async with job.lock:
        predecessor = await _launch_until_snapshot(job)
        predecessor.send_signal(signal.SIGSTOP)
        async with cluster.keep_paused([paused], "node"):
            successor = await job.launch_attempt(others)
            await successor.wait_for_plain_snapshot()
        predecessor.send_signal(signal.SIGCONT)
        await predecessor.wait_for_exit()
        await _launch_until_snapshot(job)


async def save_without_node(cluster):
    """A host's node is down while its ranks run, and a restart restores what they saved."""
    job = cluster.snapshot_job
    async with job.lock:
        await _launch_until_snapshot(job)
        for keep_faulty in (cluster.keep_killed, cluster.keep_paused):
            async with keep_faulty([job.random.choice(job.hosts)], "node"):
                await _launch_until_snapshot(job)
                await _launch_until_snapshot(job)


SCENARIOS = [
    save_without_node,
    lose_snapshot_copies,
    partition_snapshot_host,
    partition_snapshot_holders,
    wake_replaced_job,
]

"""A whole run on this machine: start the cluster and its load, inject faults, read back."""

import asyncio
import contextlib
import os
import random
import time
import traceback
from pathlib import Path

from bench.harness.networks import NamespaceNetwork
from bench.harness.processes import run_command
from tests.chaos.cluster import LocalCluster
from tests.chaos.deployment import CONTINUOUS_WORKLOADS, Directories
from tests.chaos.faults import (
    DEFAULT_GROUPS,
    GROUPS,
    RANDOM_GROUPS,
    generate_random_steps,
    select_faults,
)
from tests.chaos.faults.cleanup import remove_all_data
from tests.chaos.machine import run_read_back, stop_workers
from tests.chaos.scheduling import record_scheduling_delays
from tests.chaos.snapshot_job import finish_snapshot_job

STEP_TIMEOUT_S = 120
# /run is a private tmpfs of this process, so the kernel removes the data and stale mounts.
_DATA_DIRECTORY = Path("/run/chaos")
# limit_peer_traffic attaches its classes below this queueing discipline.
_ROOT_QDISC = "qdisc add dev eth0 root handle 1: tbf rate 800gbit burst 64mb limit 64mb"


def record_local_run(options):
    """Writes the history to `options.history_dir`. Moves this process into private namespaces."""
    network = NamespaceNetwork()
    os.environ["TMPDIR"] = str(_DATA_DIRECTORY)
    directories = Directories(_DATA_DIRECTORY, options.history_dir)
    asyncio.run(_run_cluster(LocalCluster(network, directories, options)))


async def _run_cluster(cluster):
    async with cluster.network.connect_endpoints(cluster.endpoints):
        # Each machine has a file system that a fault can fill.
        for directory in map(cluster.get_directory, cluster.endpoints):
            await run_command(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", directory])
        for endpoint in cluster.caches:
            await cluster.run_command(endpoint, ["tc", *_ROOT_QDISC.split()])
        monitor = asyncio.create_task(
            record_scheduling_delays(cluster.recorder, lambda: _get_timed_process_ids(cluster))
        )
        try:
            await asyncio.wait_for(cluster.start_cluster(), STEP_TIMEOUT_S)
            async with asyncio.TaskGroup() as tasks:
                relaunches = tasks.create_task(cluster.snapshot_job.relaunch_periodically())
                await _inject_faults(cluster)
                async with cluster.snapshot_job.lock:
                    relaunches.cancel()
            await _run_step(cluster, [finish_snapshot_job])
            await stop_workers(cluster.select_programs(cluster.hosts, *CONTINUOUS_WORKLOADS))
            await run_read_back(cluster, cluster.hosts[-1])
            await _run_step(cluster, [remove_all_data])
        except Exception:
            cluster.recorder.record_event("crash", message=traceback.format_exc())
        finally:
            monitor.cancel()
            await cluster.snapshot_job.kill_attempts()
            for program in cluster.programs.values():
                program.kill_process()
                await program.wait_for_exit()


async def _inject_faults(cluster):
    options = cluster.options
    if options.duration is None:
        for fault in select_faults(options.fault or DEFAULT_GROUPS):
            await _run_step(cluster, [fault])
        return
    faults = select_faults(options.fault or RANDOM_GROUPS)
    steps = generate_random_steps(random.Random(options.seed), faults)
    deadline = time.monotonic() + options.duration
    while time.monotonic() < deadline:
        await _run_step(cluster, next(steps))
        await asyncio.sleep(cluster.random.uniform(0, 1))


async def _run_step(cluster, faults):
    options = cluster.options
    is_overload = faults[0] in GROUPS["overloads"]
    duration_s = 2 * options.overload_duration if is_overload else options.isolation_duration

    async def run_fault(fault):
        with cluster.recorder.record_operation("fault", name=fault.__name__):
            async with asyncio.timeout(STEP_TIMEOUT_S + duration_s):
                await fault(cluster)

    print(time.strftime("%T"), " + ".join(fault.__name__ for fault in faults), flush=True)
    # The job's requests would raise the baseline of the overload rules.
    async with cluster.snapshot_job.keep_stopped() if is_overload else contextlib.nullcontext():
        await asyncio.gather(*map(run_fault, faults))


def _get_timed_process_ids(cluster):
    """Returns the readers and the source, whose scheduling delays prolong a read."""
    process_ids = {client.worker: os.getpid() for client in cluster.clients}
    for (endpoint, name), program in cluster.programs.items():
        if name in ("reader", "slice_reader", "writer", "source") and program.is_running:
            process_ids[f"{endpoint.name}.{name}"] = program.list_process_ids()[0]
    return process_ids

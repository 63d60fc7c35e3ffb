"""One machine of a run on separate machines. The operator injects the faults."""

import asyncio
import contextlib
import fcntl
import os
import re
import signal

from bench.harness.networks import HostListNetwork
from bench.harness.processes import read_process_file
from tests.chaos.clients.snapshot_rank import RANK_COUNT
from tests.chaos.deployment import SERVICE_ROLES, Deployment, list_roles
from tests.chaos.history import Recorder

STOP_TIMEOUT_S = 120
_PID_FILE_NAME = "machine.pid"
_COPY_COUNT = 2
_REJECTION_PROBABILITY = 0


async def stop_workers(workers):
    """Lets `workers` finish their calls. The checker reports any call that is still unfinished."""
    for worker in workers:
        while worker.is_running and not _handles_sigterm(worker.list_process_ids()[0]):
            await asyncio.sleep(0.05)  # A fault has just restarted it.
        for pid in worker.list_process_ids()[:1]:  # The worker itself stops its children.
            os.kill(pid, signal.SIGTERM)
    await _wait_for_workers(workers)


def _handles_sigterm(pid):
    caught_signals = re.search(r"SigCgt:\s+(\w+)", read_process_file(pid, "status"))
    return caught_signals and int(caught_signals[1], 16) & 1 << (signal.SIGTERM - 1)


async def _wait_for_workers(workers):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(STOP_TIMEOUT_S):
            await asyncio.gather(*(worker.wait_for_exit() for worker in workers))


async def run_read_back(deployment, host):
    worker = deployment.create_worker(host, "read_back")
    await worker.start_process()
    await _wait_for_workers([worker])


def _create_deployment(host_names, host_index, directories, seed):
    """Returns the deployment, this machine's endpoint and its recorder."""
    network = HostListNetwork(host_names, interface=None)
    roles = list_roles(host_count=len(host_names) - len(SERVICE_ROLES))
    endpoints = network.assign_endpoints(roles, list(range(len(host_names))))
    endpoint = endpoints[host_index]
    recorder = Recorder(directories.history, f"{endpoint.name}.machine")
    deployment = Deployment(
        network,
        endpoints,
        directories,
        seed,
        lambda message: recorder.record_event("crash", message=message),
    )
    return deployment, endpoint, recorder


async def run_snapshot_rank(host_names, host_index, directories, seed, attempt, step_count):
    """Runs this machine's rank of the snapshot job, if it is one of the first RANK_COUNT hosts."""
    deployment, endpoint, _ = _create_deployment(host_names, host_index, directories, seed)
    if endpoint in deployment.hosts[:RANK_COUNT]:
        rank = (endpoint.index + attempt) % RANK_COUNT  # Each attempt moves the ranks.
        arguments = (attempt, rank, _COPY_COUNT, step_count, _REJECTION_PROBABILITY)
        worker = deployment.create_worker(endpoint, "snapshot_rank", *map(str, arguments))
        await worker.start_process()
        await worker.wait_for_exit()


async def run_machine(host_names, host_index, directories, seed):
    """Runs this machine's programs until it is killed. SIGUSR1 ends the load and reads back."""
    deployment, endpoint, recorder = _create_deployment(host_names, host_index, directories, seed)
    read_back_request = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, read_back_request.set)

    with (directories.history / _PID_FILE_NAME).open("a") as pid_file:
        if not _try_lock(pid_file):
            raise SystemExit(f"{endpoint.name} is already running")
        pid_file.truncate(0)
        print(os.getpid(), file=pid_file, flush=True)
        recorder.record_event("start_machine")
        workers = deployment.create_workers(endpoint).values()
        for program in (*deployment.create_servers(endpoint).values(), *workers):
            await program.start_process()
        await read_back_request.wait()
        if workers:
            await stop_workers(workers)
            await run_read_back(deployment, endpoint)
    await asyncio.Event().wait()  # Other machines may still be reading from this one.


def request_read_back(history_directory):
    """Returns when the `run_machine` process of `history_directory` has finished its read-back."""
    with (history_directory / _PID_FILE_NAME).open() as pid_file:
        if _try_lock(pid_file):
            raise SystemExit("start-machine is not running, or has already read back")
        os.kill(int(pid_file.read()), signal.SIGUSR1)
        fcntl.flock(pid_file, fcntl.LOCK_EX)


def _try_lock(file):
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True

"""Steps that several faults and scenarios share."""

import asyncio
import contextlib
import shutil
import signal
import uuid
from pathlib import Path

from bench.harness.processes import run_command
from tests.chaos.checker.promises import Promise
from tests.chaos.cluster import wait_until
from tests.support.trees import MIB

KEY = "object"
# The source limits that cause responses with status 503.
REFUSAL_LIMITS = {"max_pending_requests": 16, "error_fraction": 0.2}
# By dataset. After a recovery, the first version of a dataset does not have the number 1.
_first_numbers = {}


def draw_subset(cluster, endpoints):
    """Returns one, several or all of `endpoints`, with equal probability."""
    count = cluster.random.choice([1, cluster.random.randrange(2, len(endpoints)), len(endpoints)])
    return cluster.random.sample(endpoints, count)


async def hold_fault(cluster):
    await asyncio.sleep(cluster.options.fault_duration * cluster.random.uniform(0.3, 1))


@contextlib.asynccontextmanager
async def partition_from_source(cluster, endpoints):
    # TCP's exponential backoff can double the duration of a partition.
    with cluster.record_outage(endpoints, recovery_s=cluster.options.fault_duration + 1):
        async with cluster.keep_partitioned(endpoints, [cluster.source]):
            yield


@contextlib.asynccontextmanager
async def keep_source_stopped(cluster):
    keep_stopped = cluster.random.choice([cluster.keep_killed, cluster.keep_paused])
    with cluster.record_outage(cluster.hosts):
        async with keep_stopped([cluster.source], "source"):
            yield


@contextlib.asynccontextmanager
async def limit_source_cpu(cluster):
    """Lets the source run for about 2 ms in every 100 ms, as a small CPU quota does."""
    (program,) = cluster.select_programs([cluster.source], "source")

    async def apply_quota():
        try:
            while True:
                program.send_signal(signal.SIGSTOP)
                await asyncio.sleep(0.098)
                program.send_signal(signal.SIGCONT)
                await asyncio.sleep(0.002)
        finally:
            program.send_signal(signal.SIGCONT)

    with cluster.record_outage(cluster.hosts):
        async with asyncio.TaskGroup() as tasks:
            quota = tasks.create_task(apply_quota())
            yield
            quota.cancel()


@contextlib.asynccontextmanager
async def fill_disk(cluster, endpoint):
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


def create_dataset_name():
    return f"scenario-{uuid.uuid4().hex[:8]}"


async def publish_dataset(cluster, size):
    """Returns the name of a new dataset whose first version, the object KEY, is in no cache."""
    dataset = create_dataset_name()
    _first_numbers[dataset] = await cluster.clients[0].publish_objects(dataset, {KEY: size})
    return dataset


def get_first_number(dataset):
    """Returns the number of the version that `publish_dataset` has published."""
    return _first_numbers[dataset]


@contextlib.asynccontextmanager
async def publish_temporary_dataset(cluster, size=3 * MIB):
    """Yields the result of `publish_dataset`. On exit, it reads and deletes every version."""
    client, dataset = cluster.clients[0], await publish_dataset(cluster, size)
    yield dataset
    for number in await client.list_versions(dataset):
        await client.verify_version(dataset, number)
        await read_version(client, dataset, number)
        await client.delete_version(dataset, number)


async def read_version(client, dataset, version="latest"):
    await read_and_close(client, await client.open_version(dataset, version))


async def read_and_close(client, version):
    await client.start_call(version.read_all_objects)
    await client.start_call(version.handle.close)


async def delete_and_collect(client, dataset):
    await client.delete_version(dataset, get_first_number(dataset))
    await client.collect_garbage()


def find_data_blob(cluster, dataset):
    return max(cluster.list_blobs(dataset), key=lambda path: path.stat().st_size)


async def rebuild_catalog(cluster):
    """Erases the disk of every etcd member, and recovers the catalog from the source."""
    cluster.recorder.record_event("catalog_loss")
    async with cluster.keep_killed(cluster.metadata, "etcd"):
        for endpoint in cluster.metadata:
            shutil.rmtree(cluster.get_directory(endpoint) / "etcd")
    await cluster.clients[0].recover_catalog()


async def collect_until_removed(cluster, blobs):
    """Shows that collection does remove `blobs` once nothing holds them."""

    async def are_blobs_removed():
        await cluster.clients[0].collect_garbage()
        return not any(blob.exists() for blob in blobs)

    await wait_until(are_blobs_removed, interval_s=0.2)


async def start_paused_worker(cluster, host, workload, *arguments):
    """Returns the worker when it has stopped itself."""
    worker = cluster.programs[host, workload] = cluster.create_worker(host, workload, *arguments)
    status_path = Path(f"/proc/{(await worker.start_process()).pid}/status")

    async def is_stopped():
        return "T (stopped)" in status_path.read_text()

    await wait_until(is_stopped)
    return worker


@contextlib.asynccontextmanager
async def run_until_paused(cluster, host, workload, *arguments):
    """Enters when the worker has stopped itself. Resumes it on exit, and waits for its end."""
    worker = await start_paused_worker(cluster, host, workload, *arguments)
    yield
    worker.send_signal(signal.SIGCONT)
    await worker.wait_for_exit()


@contextlib.asynccontextmanager
async def pause_pinned_reader(cluster, host, dataset=None):
    """Yields `dataset` or a new one, whose version a paused process pins. It reads on exit."""
    async with contextlib.AsyncExitStack() as stack:
        dataset = dataset or await stack.enter_async_context(publish_temporary_dataset(cluster))
        await stack.enter_async_context(run_until_paused(cluster, host, "paused_reader", dataset))
        blob = find_data_blob(cluster, dataset)
        yield dataset
        await cluster.clients[0].collect_garbage()
        cluster.recorder.record_assertion(
            Promise.PIN_ISOLATION, "the pinned blob exists", blob.exists()
        )

"""Directed scenarios in which a process reaches another disk than the source's current one."""

import asyncio
import contextlib

import tidepool
from bench.harness.processes import run_command
from tests.chaos.checker.promises import Promise
from tests.chaos.cluster import SOURCE_BACKOFF_S, HostClient
from tests.chaos.faults.steps import KEY, hold_fault, publish_temporary_dataset, read_and_close
from tests.support.trees import KIB

# A reader repeats a read of a missing blob after 1 s, and may first back off for as long.
_READER_RETRY_S = 1 + SOURCE_BACKOFF_S


async def _copy_source_disk(cluster, name):
    """Returns the path of a consistent copy of the source's bucket."""
    directory = cluster.get_directory(cluster.source)
    with cluster.record_outage(cluster.hosts):
        async with cluster.keep_paused([cluster.source], "source"):
            await run_command(
                ["cp", "--archive", "--link", directory / "tidepool", directory / name]
            )
    return directory / name


@contextlib.asynccontextmanager
async def _attach_disk(cluster, replacement):
    bucket = cluster.get_directory(cluster.source) / "tidepool"
    with cluster.record_outage(cluster.hosts, recovery_s=_READER_RETRY_S):
        async with cluster.keep_killed([cluster.source], "source"):
            original = bucket.rename(bucket.with_name("detached"))
            replacement.rename(bucket)
        yield
        async with cluster.keep_killed([cluster.source], "source"):
            await run_command(["rm", "--recursive", bucket])
            original.rename(bucket)


def _try_publish(library, dataset):
    with contextlib.suppress(tidepool.TidepoolError):
        with library.publish(dataset) as draft:
            draft.write(KEY, bytes(KIB))
        return True
    return False


async def _expect_refused_publish(cluster, client, dataset):
    is_acknowledged = await client.start_call(_try_publish, client.library, dataset)
    cluster.recorder.record_assertion(
        Promise.DURABLE_PUBLISH, "a publish to the wrong disk is refused", not is_acknowledged
    )


async def _run_on_disk(cluster, replacement):
    """The dataset is newer than `replacement`, so its read must wait for the original disk."""
    client = cluster.clients[0]
    async with publish_temporary_dataset(cluster) as dataset:
        version = await client.open_version(dataset)
        async with _attach_disk(cluster, replacement):
            read = asyncio.create_task(read_and_close(client, version))
            await _expect_refused_publish(cluster, client, dataset)
            await hold_fault(cluster)
        await read


async def attach_empty_source_disk(cluster):
    replacement = cluster.get_directory(cluster.source) / "empty"
    replacement.mkdir()
    await _run_on_disk(cluster, replacement)


async def attach_old_source_disk(cluster):
    await _run_on_disk(cluster, await _copy_source_disk(cluster, "old"))


async def publish_to_source_copy(cluster):
    """A publisher's `source.directory` is a recent copy of the source."""
    async with publish_temporary_dataset(cluster) as dataset:
        copy = await _copy_source_disk(cluster, "copy")
        client = HostClient(cluster, cluster.hosts[1], "misdirected", {"source.directory": copy})
        await _expect_refused_publish(cluster, client, dataset)
        await run_command(["rm", "--recursive", copy])


SCENARIOS = [attach_empty_source_disk, attach_old_source_disk, publish_to_source_copy]

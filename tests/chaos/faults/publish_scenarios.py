"""Directed scenarios for publishing."""

import asyncio
import contextlib

import tidepool
from tests.chaos.checker.promises import Promise
from tests.chaos.clients.interrupted import PUBLISH_STEPS
from tests.chaos.cluster import wait_until
from tests.chaos.faults.steps import (
    KEY,
    collect_until_removed,
    delete_and_collect,
    get_first_number,
    publish_temporary_dataset,
    run_until_paused,
)
from tests.support.trees import KIB

_SOURCE_LATENCY = {"latency_median": "50ms", "latency_p99": "60ms"}


async def _prepare_child_draft(client, dataset):
    """Returns a finished draft on the first version, so that only its commit remains."""
    while True:
        with contextlib.suppress(tidepool.ConflictError):
            draft = await client.begin_draft(dataset, base=get_first_number(dataset))
            await client.start_call(draft.write_objects, {"added": 100 * KIB})
            await client.start_call(draft.finish_writer)
            return draft


async def _commit_draft(client, draft):
    """A draft may exceed the short draft_timeout. The checker verifies that it stays invisible."""
    with contextlib.suppress(tidepool.ConflictError):
        await client.start_call(draft.commit_version)


async def kill_writer_at_every_step(cluster):
    """A job is killed after each step of a publish, and restarts with the same draft name."""
    host = cluster.random.choice(cluster.hosts)
    async with publish_temporary_dataset(cluster) as dataset:
        for step in (*PUBLISH_STEPS, "none"):
            arguments = (dataset, "step-1200", "SIGKILL", step)
            worker = cluster.create_worker(host, "interrupted_writer", *arguments)
            await worker.start_process()
            await worker.wait_for_exit()


async def kill_metadata_during_commits(cluster):
    """Kills every metadata node at increasing times within commits that a slow source prolongs."""
    client = cluster.random.choice(cluster.clients)
    async with publish_temporary_dataset(cluster) as dataset:
        for step_index in range(4):
            draft = await _prepare_child_draft(client, dataset)
            async with cluster.limit_source(**_SOURCE_LATENCY):
                commit = asyncio.create_task(_commit_draft(client, draft))
                await asyncio.sleep(0.03 * (step_index + cluster.random.random()))
                async with cluster.keep_killed(cluster.metadata, "meta"):
                    pass
            await commit


async def kill_servers_after_acknowledgement(cluster):
    async with publish_temporary_dataset(cluster) as dataset:
        with cluster.record_outage(cluster.hosts):
            await cluster.clients[0].publish_objects(dataset, {KEY: 100 * KIB})
            async with cluster.keep_killed(cluster.endpoints, "source", "etcd", "meta", "node"):
                pass


async def lose_commit_acknowledgement(cluster):
    """The commit takes effect, its reply is dropped, and the retry reaches another process."""
    observer, client = cluster.clients[:2]
    async with publish_temporary_dataset(cluster) as dataset:
        draft = await _prepare_child_draft(client, dataset)

        async def is_committed():
            return len(await observer.list_versions(dataset)) > 1

        async with cluster.drop_packets(cluster.metadata, [cluster.hosts[1]]):
            commit = asyncio.create_task(_commit_draft(client, draft))
            # The request is lost too if the client has to open a new connection for it.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(wait_until(is_committed), timeout=3)
                cluster.recorder.record_event("lost_acknowledgement")
            async with cluster.keep_killed(cluster.metadata, "meta"):
                pass
        await commit


async def pause_writer_past_cleanup(cluster):
    """Collection removes the blobs of a paused writer, whose commit must then fail."""
    host = cluster.random.choice(cluster.hosts)
    async with publish_temporary_dataset(cluster) as dataset:
        published_blobs = set(cluster.list_blobs(dataset))
        arguments = (dataset, "paused", "SIGSTOP", "finish")
        async with run_until_paused(cluster, host, "interrupted_writer", *arguments):
            await collect_until_removed(cluster, set(cluster.list_blobs(dataset)) - published_blobs)
        numbers = await cluster.clients[0].list_versions(dataset)
        cluster.recorder.record_assertion(
            Promise.DURABLE_PUBLISH, "the writer is fenced", numbers == [get_first_number(dataset)]
        )


async def delete_base_during_commit(cluster):
    deleter, client = cluster.clients[:2]
    for commit_delay_s in (0, cluster.random.uniform(0, 0.05), 0.5):
        async with publish_temporary_dataset(cluster) as dataset:
            draft = await _prepare_child_draft(client, dataset)
            deletion = asyncio.create_task(delete_and_collect(deleter, dataset))
            await asyncio.sleep(commit_delay_s)
            await asyncio.gather(_commit_draft(client, draft), deletion)
            await deleter.collect_garbage()


SCENARIOS = [
    kill_writer_at_every_step,
    kill_metadata_during_commits,
    kill_servers_after_acknowledgement,
    lose_commit_acknowledgement,
    pause_writer_past_cleanup,
    delete_base_during_commit,
]

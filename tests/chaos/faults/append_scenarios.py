"""Concurrent commits on `latest`, whose history checker/serial_order.py judges."""

import asyncio
import contextlib
import functools
import re
import uuid

import tidepool
from tests.chaos.clients.recorded_client import retry_call


def _append_key(library, dataset, key, base):
    """Returns the version that added `key`, or None if the commit was refused."""
    try:
        with library.publish(dataset, draft=key, attempt_token=key, base=base) as draft:
            draft.write(key, b"")
    except tidepool.ConflictError as error:
        match = re.search(r"already committed as \S+@(\d+)", str(error))
        return {"version": match and int(match[1])}
    return {"version": draft.published.number}


def _observe_latest(library, dataset):
    with library.open(dataset) as version:
        return {
            "version": version.number,
            "key": version.info.draft,
            "keys": list(version.list_keys()),
        }


def _delete_version(library, dataset, version):
    with contextlib.suppress(tidepool.NotFoundError):  # An earlier try has taken effect.
        library.delete_version(f"{dataset}@{version}")


async def append_during_deletions_and_recoveries(cluster):
    """Each append is repeated with its attempt token, in some rounds after a recovery."""
    dataset = f"log-{uuid.uuid4().hex[:8]}"
    deleter = cluster.clients[0]

    def append_key(client, key, base="latest"):
        append = functools.partial(_append_key, client.library, dataset, key, base)
        return client.call_recorded("append", append, dict, dataset=dataset, key=key)

    def observe_latest():
        observe = functools.partial(_observe_latest, deleter.library, dataset)
        return deleter.call_recorded("observe_latest", observe, dict, dataset=dataset)

    first = await append_key(deleter, f"{dataset}-first", base=None)
    for round_index in range(24):
        latest = await observe_latest()
        keys = [f"{dataset}-{round_index}-{index}" for index in range(2)]
        appends = asyncio.gather(*map(append_key, cluster.clients[1:], keys))
        await asyncio.sleep(cluster.random.uniform(0, 0.03))
        if round_index % 12 == 11:
            with cluster.record_outage(cluster.hosts):
                await deleter.recover_catalog()
        elif (number := latest["version"]) > first["version"]:
            delete = functools.partial(_delete_version, deleter.library, dataset, number)
            await deleter.call_recorded(
                "delete_append", delete, dataset=dataset, version=number, key=latest["key"]
            )
        await observe_latest()
        for key, result in zip(keys, await appends, strict=True):
            if result["version"]:
                await append_key(deleter, key)
    await observe_latest()
    # The other checkers do not know these versions, so the final read must not find them.
    for info in await deleter.start_call(retry_call, deleter.library.list_versions, dataset):
        await deleter.start_call(retry_call, _delete_version, deleter.library, dataset, info.number)


SCENARIOS = [append_during_deletions_and_recoveries]

"""The last step of a run, which checks that the faults have leaked no pin and no blob."""

import asyncio
import contextlib

from tests.chaos.checker.promises import RECLAMATION_TIMEOUT_S, Promise
from tests.chaos.cluster import wait_until


async def remove_all_data(cluster):
    """Releases and deletes everything through the public interfaces. No worker may be running."""
    client = cluster.clients[0]
    for entry in await client.run_command("ls"):
        for pin in await client.list_pins(entry["dataset"]):
            await client.release_pin(entry["dataset"], pin)
        for number in await client.list_versions(entry["dataset"]):
            await client.delete_version(entry["dataset"], number)

    leaked = []

    async def is_empty():
        await client.adopt_inherited_data()
        await client.collect_garbage()
        leaked[:] = await client.run_command("pin", "list") + cluster.list_blobs()
        leaked[:0] = (await client.run_command("status"))["awaited_hosts"]
        return not leaked

    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(wait_until(is_empty, interval_s=0.5), RECLAMATION_TIMEOUT_S)
    cluster.recorder.record_assertion(
        Promise.RECLAMATION, f"{leaked[:5]} is empty", await is_empty()
    )

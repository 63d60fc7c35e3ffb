"""Faults of random cache nodes and their flash. The background load detects their effects."""

import asyncio
import contextlib
import os

from bench.harness.processes import run_command
from tests.chaos.faults.steps import draw_subset, fill_disk, hold_fault


async def kill_nodes(cluster):
    async with cluster.keep_killed(draw_subset(cluster, cluster.caches), "node"):
        await hold_fault(cluster)


async def pause_nodes(cluster):
    async with cluster.keep_paused(draw_subset(cluster, cluster.caches), "node"):
        await hold_fault(cluster)


async def flap_nodes(cluster):
    targets = draw_subset(cluster, cluster.caches)
    for _ in range(round(2 * cluster.options.fault_duration)):
        async with cluster.keep_paused(targets, "node"):
            await asyncio.sleep(cluster.random.uniform(0.02, 0.7))
        await asyncio.sleep(cluster.random.uniform(0.001, 0.1))


def _list_flash_files(cluster, endpoints):
    directories = (cluster.get_directory(endpoint) / "flash" for endpoint in endpoints)
    return [path for directory in directories for path in sorted(directory.iterdir())]


async def _expose_flash_damage(cluster, targets):
    """Lets the running nodes read the damaged files, and then restarts them on those files."""
    await hold_fault(cluster)
    async with cluster.keep_killed(targets, "node"):
        pass


async def corrupt_flash(cluster):
    targets = draw_subset(cluster, cluster.caches)
    stride = cluster.random.randrange(5_000, 100_000)
    for path in _list_flash_files(cluster, targets):
        with path.open("r+b") as file:
            for offset in range(stride % 4096, path.stat().st_size, stride):
                os.pwrite(file.fileno(), b"corrupt", offset)
    await _expose_flash_damage(cluster, targets)


async def truncate_flash(cluster):
    targets = draw_subset(cluster, cluster.caches)
    kept_fraction = cluster.random.random()
    for path in _list_flash_files(cluster, targets):
        os.truncate(path, int(path.stat().st_size * kept_fraction))
    await _expose_flash_damage(cluster, targets)


async def swap_flash(cluster):
    """Exchanges the data files of two running nodes, so each index points to other valid blocks."""
    targets = cluster.random.sample(cluster.caches, 2)
    paths = [max(_list_flash_files(cluster, [each]), key=os.path.getsize) for each in targets]
    contents = [path.read_bytes() for path in paths]
    for path, content in zip(paths, reversed(contents), strict=True):
        with path.open("r+b") as file:
            file.write(content)
    await _expose_flash_damage(cluster, targets)


async def fill_flash(cluster):
    """Deallocates the flash files first, since a write to an allocated range needs no space."""
    targets = draw_subset(cluster, cluster.caches)
    for path in _list_flash_files(cluster, targets):
        await run_command(["fallocate", "--punch-hole", "--offset=1MiB", "--length=1GiB", path])
    async with contextlib.AsyncExitStack() as stack:
        for target in targets:
            await stack.enter_async_context(fill_disk(cluster, target))
        await hold_fault(cluster)


FAULTS = [
    kill_nodes,
    pause_nodes,
    flap_nodes,
    corrupt_flash,
    truncate_flash,
    swap_flash,
    fill_flash,
]

"""Measures a loader process's CPU time for 16 KiB samples, on all of its threads.

Cached samples are in the host's memory. The others miss it, and the node reads them from flash.

Usage: ./dev exec python -m bench.interfaces.small_reads
"""

import itertools
import os
import statistics
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import numpy as np
import torch

import tidepool
from tests.support.cluster import Cluster
from tests.support.trees import KIB, MIB
from tidepool.torch import DataLoader, TokenWindowDataset

SHARD_SIZE = 64 * MIB
SHARD_COUNT = 8
SAMPLE_SIZE = 16 * KIB
HEADER_SIZE = 4100  # Makes every sample span two blocks.
SAMPLE_COUNT = 8192
BATCH_SIZE = 32
REPEAT_COUNT = 5
MEMORY_SIZES = {"cached": "1GiB", "uncached": "32MiB"}


def create_loops(version: tidepool.Version, seed: int) -> dict[str, Callable[[], Iterable[object]]]:
    """Returns functions whose results each read `SAMPLE_COUNT` random samples."""

    def create_dataset(prefetch_count: int) -> TokenWindowDataset:
        return TokenWindowDataset(
            version,
            SAMPLE_SIZE // 2,
            header_size=HEADER_SIZE,
            shuffle="full",
            prefetch_count=prefetch_count,
            seed=2 * seed + (prefetch_count > 0),  # Neither order repeats the other.
        )

    def read_batches(dataset: TokenWindowDataset) -> Iterable[object]:
        loader = DataLoader(dataset, BATCH_SIZE, collate_fn=list)
        return itertools.islice(loader, SAMPLE_COUNT // BATCH_SIZE)

    announced, unannounced = create_dataset(128), create_dataset(0)
    window_count = SHARD_COUNT * ((SHARD_SIZE - HEADER_SIZE) // SAMPLE_SIZE)
    indexes = np.random.default_rng(seed).permutation(window_count)[:SAMPLE_COUNT].tolist()
    ranges = list(map(announced.locate_sample, indexes))
    return {
        "read": lambda: itertools.starmap(version.read, ranges),
        "read_many": lambda: map(version.read_many, itertools.batched(ranges, BATCH_SIZE)),
        "dataset, prefetch_count=0": lambda: read_batches(unannounced),
        "dataset": lambda: read_batches(announced),
    }


def measure_loops(cluster: Cluster) -> dict[str, list[float]]:
    client = tidepool.connect(cluster.client_config)
    shards = {str(index): os.urandom(SHARD_SIZE) for index in range(SHARD_COUNT)}
    with client.publish("tokens") as draft:
        for key, content in shards.items():
            draft.write(key, content)
    costs: dict[str, list[float]] = {}
    with client.open("tokens") as version:
        assert version.read_many(shards) == list(shards.values())  # This also fills the caches.
        for seed in range(REPEAT_COUNT):
            for name, start_loop in create_loops(version, seed).items():
                start_time = time.process_time()
                for _item in start_loop():
                    pass
                cost = (time.process_time() - start_time) / SAMPLE_COUNT * 1e6
                costs.setdefault(name, []).append(cost)
    return costs


def main() -> None:
    torch.set_num_threads(1)
    print(f"{'CPU µs a sample':40}{'median':>8}{'worst':>8}")
    for state, memory_size in MEMORY_SIZES.items():
        with tempfile.TemporaryDirectory() as directory:
            cluster = Cluster(Path(directory) / "cluster")
            cluster.start("--hosts", 1, "--memory", memory_size, "--flash", "1GiB")
            try:
                costs = measure_loops(cluster)
            finally:
                cluster.stop()
        for name, values in costs.items():
            print(f"{f'{state}, {name}':40}{statistics.median(values):8.1f}{max(values):8.1f}")


if __name__ == "__main__":
    main()

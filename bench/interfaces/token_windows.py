"""Compares the CPU time of a `TokenWindowDataset` sample with that of a plain `read_many` loop.

Usage: ./dev exec python -m bench.interfaces.token_windows
"""

import itertools
import statistics
import time
from collections.abc import Callable, Iterable, Iterator

import numpy as np
import torch

import tidepool
from bench.interfaces.testbed import start_testbed
from tidepool.torch import DataLoader, TokenWindowDataset

WINDOW_LENGTH = 2048
WINDOW_COUNT = 16_384
SHARD_COUNT = 8
BATCH_SIZE = 32
REPEAT_COUNT = 5


def create_loops(version: tidepool.Version) -> dict[str, Callable[[], Iterable[object]]]:
    """Returns functions whose results each yield all windows, in a random order."""
    dataset = TokenWindowDataset(version, WINDOW_LENGTH, shuffle="full")
    indexes = np.random.default_rng(0).permutation(WINDOW_COUNT).tolist()
    batches = list(itertools.batched(map(dataset.locate_sample, indexes), BATCH_SIZE))

    def read_batches(has_prefetch: bool) -> Iterator[list[bytes]]:
        for batch in batches:
            if has_prefetch:
                version.prefetch(batch)
            yield version.read_many(batch)

    unannounced_dataset = TokenWindowDataset(
        version, WINDOW_LENGTH, shuffle="full", prefetch_count=0
    )
    return {
        "read_many": lambda: read_batches(False),
        "read_many with prefetch": lambda: read_batches(True),
        "dataset, prefetch_count=0": lambda: DataLoader(
            unannounced_dataset, BATCH_SIZE, collate_fn=list
        ),
        "dataset": lambda: DataLoader(dataset, BATCH_SIZE, collate_fn=list),
        "DataLoader": lambda: DataLoader(dataset, BATCH_SIZE),
    }


def main() -> None:
    torch.set_num_threads(1)
    tokens = np.random.default_rng(0).integers(2**16, size=WINDOW_COUNT * WINDOW_LENGTH, dtype="u2")
    shards = {
        f"{index}": part.tobytes() for index, part in enumerate(np.split(tokens, SHARD_COUNT))
    }
    with start_testbed() as testbed:
        testbed.publish_objects("tokens", shards)
        version = tidepool.open("tokens")
        windows = list(DataLoader(TokenWindowDataset(version, WINDOW_LENGTH, shuffle=False), None))
        assert np.array_equal(torch.cat(windows), tokens)  # This also fills the cache.
        loops = create_loops(version)
        costs: dict[str, list[float]] = {name: [] for name in loops}
        for _, (name, start_loop) in itertools.product(range(REPEAT_COUNT), loops.items()):
            start_time = time.thread_time()
            for _item in start_loop():
                pass
            costs[name].append((time.thread_time() - start_time) / WINDOW_COUNT * 1e6)
    print(f"{'CPU µs a sample':28}{'median':>8}{'worst':>8}")
    for name, values in costs.items():
        print(f"{name:28}{statistics.median(values):8.1f}{max(values):8.1f}")


if __name__ == "__main__":
    main()

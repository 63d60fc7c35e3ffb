"""One rank of bench.interfaces.pretraining. It prints a line of JSON after each step."""

import argparse
import itertools
import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import torch
import torch.distributed as dist

from tidepool.torch import DataLoader, TokenWindowDataset

SHARD_TOKEN_COUNT = 32 << 20
DATASET = "tokens"


def create_windows(indexes: npt.NDArray[np.int64], stride: int) -> npt.NDArray[np.uint16]:
    """Returns the first `stride` tokens of each window. The first two tokens hold its index."""
    windows = indexes.astype(np.uint16)[:, None] + np.arange(stride).astype(np.uint16) * 40503
    windows[:, 1] = indexes >> 16
    return windows


class LocalWindows(torch.utils.data.Dataset[torch.Tensor]):
    """The same windows from memory-mapped files."""

    def __init__(self, directory: Path, stride: int) -> None:
        self._stride, self._window_count = stride, SHARD_TOKEN_COUNT // stride
        self._shards = [np.memmap(path, np.uint16, "r") for path in sorted(directory.iterdir())]

    def __len__(self) -> int:
        return len(self._shards) * self._window_count

    def __getitem__(self, index: int) -> torch.Tensor:
        shard_index, window_index = divmod(index, self._window_count)
        tokens = self._shards[shard_index][window_index * self._stride :][: self._stride + 1]
        return torch.from_numpy(tokens.astype(np.int64))


def iterate_batches(arguments: argparse.Namespace) -> Iterator[tuple[int, torch.Tensor]]:
    """Yields the epoch and the batch of each step."""
    options = {"batch_size": arguments.batch_size, "num_workers": arguments.worker_count}
    loader: Any
    if arguments.system == "local":
        windows = LocalWindows(Path(arguments.shard_directory), arguments.stride)
        sampler = torch.utils.data.DistributedSampler[int](windows)
        loader = torch.utils.data.DataLoader(windows, sampler=sampler, **options)
        set_epoch = sampler.set_epoch
    else:
        shuffle = arguments.system.partition("-")[2] or True
        dataset = TokenWindowDataset(
            DATASET, arguments.stride + 1, stride=arguments.stride, shuffle=shuffle
        )
        loader = DataLoader(dataset, **options)
        set_epoch = loader.set_epoch
    for epoch in range(arguments.step_count):
        set_epoch(epoch)
        # Unlike a loop, `map` keeps no reference that would postpone a batch's release to a wait.
        yield from map(lambda *pair: pair, itertools.repeat(epoch), loader)


def main() -> None:
    arguments = argparse.Namespace(**json.loads(input()))
    torch.set_num_threads(1)
    dist.init_process_group(
        "gloo", arguments.store_url, rank=arguments.rank, world_size=arguments.rank_count
    )
    batches = iterate_batches(arguments)
    dist.barrier()
    for _ in range(arguments.step_count):
        start_time = time.monotonic()
        epoch, batch = next(batches)
        arrival_time = time.monotonic()
        tokens = batch.numpy()
        indexes = tokens[:, 0] + (tokens[:, 1] << 16)
        is_correct = np.array_equal(tokens[:, :-1], create_windows(indexes, arguments.stride))
        del batch, tokens
        time.sleep(max(0, arrival_time + arguments.step_seconds - time.monotonic()))
        dist.barrier()
        step = {"epoch": epoch, "indexes": indexes.tolist(), "is_correct": is_correct}
        times = {"wait_s": arrival_time - start_time, "end_time": time.monotonic()}
        print(json.dumps(step | times), flush=True)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()

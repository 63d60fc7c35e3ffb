"""Compares the loader's tokens/s on local hits with PyTorch's loader on memory-mapped files.

Both read shuffled windows as int64 batches with persistent workers, in alternate epochs.

Usage: ./dev exec python -m bench.interfaces.loader_rate [OPTIONS]
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch

import tidepool
from bench.interfaces.testbed import start_testbed
from tidepool.torch import DataLoader, TokenWindowDataset

SHARD_TOKEN_COUNT = 16 << 20
SHARD_COUNT = 8
PAGE_TOKEN_COUNT = 512


class MappedWindows(torch.utils.data.Dataset[torch.Tensor]):
    def __init__(self, paths: list[Path], window_length: int) -> None:
        # A plain array, because slicing the `memmap` subclass is slower.
        self._shards = [np.asarray(np.memmap(path, np.uint16, "r")) for path in paths]
        self._window_length = window_length
        self._window_count = SHARD_TOKEN_COUNT // window_length

    def __len__(self) -> int:
        return len(self._shards) * self._window_count

    def __getitem__(self, index: int) -> torch.Tensor:
        shard_index, window_index = divmod(index, self._window_count)
        offset = window_index * self._window_length
        tokens = self._shards[shard_index][offset : offset + self._window_length]
        return torch.from_numpy(tokens.astype(np.int64))


def measure_epoch(loader: Any) -> float:
    """Return millions of tokens a second."""
    start_time = time.monotonic()
    token_count = 0
    for batch in loader:
        batch.view(-1)[::PAGE_TOKEN_COUNT].sum()  # Like a copy to a device, it maps every page.
        token_count += batch.numel()
    return float(token_count / (time.monotonic() - start_time) / 1e6)


def compare_loaders(paths: list[Path], window_length: int, arguments: argparse.Namespace) -> None:
    for batch_size in arguments.batch_sizes:
        options = {"batch_size": batch_size, "num_workers": arguments.worker_count}
        options["persistent_workers"] = arguments.worker_count > 0
        windows = MappedWindows(paths, window_length)
        loaders = {
            "mapped": torch.utils.data.DataLoader(windows, shuffle=True, **options),
            "tidepool": DataLoader(TokenWindowDataset("tokens@1", window_length), **options),
        }
        checksums = {sum(int(batch.sum()) for batch in loader) for loader in loaders.values()}
        if len(checksums) != 1:
            raise RuntimeError("the loaders delivered different tokens")
        rates = np.array(
            [list(map(measure_epoch, loaders.values())) for _ in range(arguments.repeat_count)]
        )
        mapped, own = np.median(rates, axis=0)
        ratios = rates[:, 1] / rates[:, 0]
        print(
            f"{window_length=} {batch_size=}: mapped {mapped:.0f}, tidepool {own:.0f} Mtokens/s, "
            f"ratio {statistics.median(ratios):.2f} ({ratios.min():.2f} to {ratios.max():.2f})",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--window-lengths", type=int, nargs="+", default=[512, 2049, 8192])
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[32, 256])
    parser.add_argument("--worker-count", type=int, default=4)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    random = np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as directory, start_testbed():
        paths = [Path(directory, f"{index}.bin") for index in range(SHARD_COUNT)]
        with tidepool.publish("tokens") as draft:
            for path in paths:
                random.integers(2**16, size=SHARD_TOKEN_COUNT, dtype=np.uint16).tofile(path)
                draft.write_file(path.name, path)
        for window_length in arguments.window_lengths:
            compare_loaders(paths, window_length, arguments)


if __name__ == "__main__":
    main()

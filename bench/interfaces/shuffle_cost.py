"""Compares the CPU time of a sample in the block shuffle and in the stream shuffle.

A cluster with TLS holds the dataset in memory. One host reads, rank by rank, for a job that has as
many ranks as a block has windows. So, as at 4,096 hosts, nearly each sample of the block shuffle
comes from another block. The times are those of all nodes and the loader, less those when idle.
The calling thread also copies the windows and converts them to int64, whatever the order.

Usage: ./dev exec python -m bench.interfaces.shuffle_cost [OPTIONS]
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch

import tidepool
from tests.support.cluster import Cluster
from tidepool.torch import DataLoader, TokenWindowDataset

SHARD_TOKEN_COUNT = 32 << 20
SHARD_COUNT = 32
WINDOW_LENGTH = 8193
WORLD_SIZE = 128


def read_cpu_seconds(cluster: Cluster) -> np.ndarray[Any, np.dtype[np.float64]]:
    """Return the times of the nodes, this process and this thread, and the wall time."""
    pids = [node.get_pid() for node in cluster.get_processes("host", "regional")]
    paths = [path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    node_seconds = sum(int(path.read_text().split()[0]) for path in paths) / 1e9
    return np.array([node_seconds, time.process_time(), time.thread_time(), time.monotonic()])


def measure_shuffle(
    cluster: Cluster, shuffle: Any, ranks: range, arguments: argparse.Namespace
) -> dict[str, float]:
    before = read_cpu_seconds(cluster)
    time.sleep(2)
    start = read_cpu_seconds(cluster)
    idle_rates, sample_count, wait_seconds = (start - before) / (start - before)[-1], 0, 0.0
    for rank in ranks:
        dataset = TokenWindowDataset(
            "tokens@1",
            WINDOW_LENGTH,
            stride=WINDOW_LENGTH - 1,
            shuffle=shuffle,
            rank=rank,
            world_size=WORLD_SIZE,
        )
        loader = DataLoader(dataset, arguments.batch_size)
        for batch in loader:
            sample_count += len(batch)
            time.sleep(arguments.step_seconds)
        wait_seconds += loader.total_wait_seconds
    seconds = read_cpu_seconds(cluster) - start
    nodes, client, caller, _ = (seconds - idle_rates * seconds[-1]) / sample_count * 1e6
    costs = {"nodes_us": nodes, "background_us": client - caller, "caller_us": caller}
    return costs | {"total_us": nodes + client, "wait_s": wait_seconds}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host-count", type=int, default=16)
    parser.add_argument("--batch-size", type=int, default=16)
    parser.add_argument("--step-seconds", type=float, default=0.05)
    parser.add_argument("--rank-count", type=int, default=2, help="that each run reads")
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory, "cluster"))
        memory_size = 6 * SHARD_COUNT * SHARD_TOKEN_COUNT // arguments.host_count
        cluster.start(
            "--secure", "--hosts", arguments.host_count, "--memory", memory_size, "--flash", 0
        )
        try:
            os.environ.update(cluster.environment)
            with tidepool.publish("tokens") as draft:
                for index in range(SHARD_COUNT):
                    draft.write(f"{index}.bin", np.full(SHARD_TOKEN_COUNT + 1, index, np.uint16))
            cluster.run("warm", "tokens@1")
            for repeat in range(arguments.repeat_count):
                ranks = range(repeat * arguments.rank_count, (repeat + 1) * arguments.rank_count)
                for shuffle in (True, "streams"):
                    result = measure_shuffle(cluster, shuffle, ranks, arguments)
                    rounded = {name: round(value, 2) for name, value in result.items()}
                    print(f"{shuffle=}", json.dumps(rounded), flush=True)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

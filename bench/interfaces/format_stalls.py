"""Runs a barrier job on each dataset format, while one peer is paused and another is killed.

Each cluster is cold, uses TLS, caches 60% of the data, and has a request-limited source. A step
stalls for the longest wait of a rank. Every sample is checked.

Usage: ./dev exec python -m bench.interfaces.format_stalls [OPTIONS]
"""

import argparse
import itertools
import json
import multiprocessing
import os
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

import tidepool
import tidepool.torch
from bench.interfaces import format_data, pretraining
from bench.interfaces.format_rates import clear_caches
from bench.interfaces.pretraining_rank import DATASET
from tests.support.trees import MIB, write_tree
from tidepool import loading


def run_rank(
    rank: int, config: Path, format_name: str, arguments: argparse.Namespace, shared: Any
) -> None:
    os.environ["TIDEPOOL_CONFIG"] = str(config)
    barrier, waits = shared
    package = tidepool.torch if arguments.loader == "torch" else loading
    options = {"rank": rank, "world_size": arguments.rank_count}
    options["shuffle"] = arguments.shuffle or True
    dataset = format_data.create_dataset(package, format_name, f"{DATASET}@2", **options)
    batch_size = format_data.BATCH_SIZES[format_name] * arguments.batch_factor
    if package is loading:
        batches = iter(loading.Loader(dataset, batch_size))
    else:
        loader = tidepool.torch.DataLoader(
            dataset,
            batch_size,
            num_workers=2,
            multiprocessing_context="fork",
            persistent_workers=True,
        )
        batches = itertools.chain.from_iterable(itertools.repeat(loader))
    for step in range(arguments.step_count):
        barrier.wait()
        start_time = time.monotonic()
        batch = next(batches)
        waits[step * arguments.rank_count + rank] = (arrival_time := time.monotonic()) - start_time
        format_data.verify_batch(format_name, batch)
        del batch
        time.sleep(max(0, arrival_time + arguments.step_seconds - time.monotonic()))


def measure_format(format_name: str, directory: Path, arguments: argparse.Namespace) -> None:
    arguments.shard_directory = directory / "shards"
    for key, data in format_data.generate_shards(format_name, arguments.shard_count):
        write_tree(arguments.shard_directory, {key: data})
    context, rank_count = multiprocessing.get_context("spawn"), arguments.rank_count
    barrier = context.Barrier(rank_count + 1, timeout=120)
    waits = context.RawArray("d", arguments.step_count * rank_count)
    with pretraining.start_cluster(directory, arguments) as cluster:
        loading.build_index(DATASET, format_name, config=cluster.client_config)
        clear_caches(cluster)
        before = pretraining.get_source_counters(cluster)
        ranks = []
        for rank in range(rank_count):
            settings = rank, cluster.get_client_config(rank), format_name, arguments
            ranks.append(context.Process(target=run_rank, args=(*settings, (barrier, waits))))
            ranks[-1].start()
        paused, killed = (cluster.processes[f"host-{rank_count + index}"] for index in range(2))
        for step in range(arguments.step_count):
            barrier.wait()
            if step == int(pretraining.PAUSE_FRACTION * arguments.step_count):
                paused.pause()
                threading.Timer(pretraining.PAUSE_SECONDS, paused.resume).start()
            if step == int(pretraining.KILL_FRACTION * arguments.step_count):
                killed.kill()
        for process in ranks:
            process.join()
            if process.exitcode:
                raise RuntimeError(f"a rank has failed with exit code {process.exitcode}")
        after = pretraining.get_source_counters(cluster)
    first, *others = np.reshape(waits[:], (-1, rank_count)).max(axis=1).tolist()
    result = {
        "format": format_name,
        "stall_fraction": round(
            sum(others) / (sum(others) + len(others) * arguments.step_seconds), 4
        ),
        "first_step_wait_s": round(first, 2),
        "worst_waits_s": {int(i) + 1: round(others[i], 3) for i in np.argsort(others)[:-4:-1]},
        "source_read_mib": round((after["read_bytes"] - before["read_bytes"]) / MIB),
        "source_request_count": after["read_request_count"] - before["read_request_count"],
    }
    print(json.dumps(result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    names = list(format_data.BATCH_SIZES)
    parser.add_argument("--formats", nargs="+", choices=names, default=names)
    parser.add_argument("--loader", choices=["torch", "numpy"], default="torch")
    parser.add_argument("--shuffle", choices=["full", "streams"], help="default: in blocks")
    parser.add_argument("--rank-count", type=int, default=4)
    parser.add_argument("--batch-factor", type=int, default=2, help="multiplies each batch size")
    parser.add_argument("--step-count", type=int, default=40)
    parser.add_argument("--step-seconds", type=float, default=2)
    parser.add_argument("--shard-count", type=int, default=12, help="shards of 64 MiB")
    parser.set_defaults(cache_fraction=0.6, request_rate=500)
    arguments = parser.parse_args()
    for format_name in arguments.formats:
        with tempfile.TemporaryDirectory() as directory:
            measure_format(format_name, Path(directory), arguments)


if __name__ == "__main__":
    main()

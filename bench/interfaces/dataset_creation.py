"""Measures a rank's time and memory to the first batch of a dataset of millions of shards.

The version has the real object count and manifest, but each shard is a `Draft.copy` of one of 512
sparse files. Each figure is from a new process. A cold run follows a restart of the cache nodes,
with a source that answers in 20 ms, and in 100 ms at p99.

Usage: ./dev exec python -m bench.interfaces.dataset_creation [OPTIONS]
"""

import argparse
import concurrent.futures
import json
import multiprocessing
import os
import pickle
import random
import tempfile
import time
from pathlib import Path

import tidepool
from tests.support.cluster import Cluster

SHARD_SIZE = 64_000_000
ORIGINAL_COUNT = 512  # More than the objects of one leaf, so no leaf repeats a segment.
WRITER_COUNT = 8
COPY_BATCH_SIZE = 20_000
S3_LATENCY = 'latency_median = "20ms"\nlatency_p99 = "100ms"'


def create_pool(process_count: int) -> concurrent.futures.ProcessPoolExecutor:
    return concurrent.futures.ProcessPoolExecutor(
        process_count, multiprocessing.get_context("spawn")
    )


def open_draft(dataset: str, writer: str) -> tidepool.Draft:
    return tidepool.publish(dataset, draft="all", attempt_token="1", writer=writer, base="latest")


def copy_shards(dataset: str, writer: str, indexes: range) -> None:
    with open_draft(dataset, writer) as draft:
        for start in range(0, len(indexes), COPY_BATCH_SIZE):
            batch = indexes[start : start + COPY_BATCH_SIZE]
            draft.copy({f"train/{i:08}.bin": f"{i % ORIGINAL_COUNT}.bin" for i in batch})


def publish_shards(cluster: Cluster, directory: Path, shard_count: int) -> None:
    """The name of `directory` is that of the dataset, and says whether its sizes are equal."""
    directory.mkdir()
    generator = random.Random(0)
    for index in range(ORIGINAL_COUNT):
        deficit = 0 if directory.name == "equal" else 2 * generator.randrange(SHARD_SIZE // 4)
        with (directory / f"{index}.bin").open("wb") as file:
            file.truncate(SHARD_SIZE - deficit)
    cluster.run("import", directory.name, directory, "--allow-unversioned")
    writers, share = list(map(str, range(WRITER_COUNT))), -(-shard_count // WRITER_COUNT)
    shares = [range(shard_count)[index * share :][:share] for index in range(WRITER_COUNT)]
    with create_pool(WRITER_COUNT) as pool:
        list(pool.map(copy_shards, [directory.name] * WRITER_COUNT, writers, shares))
    open_draft(directory.name, "commit").commit([*writers, "commit"])


def read_status_mib(field: str) -> float:
    return int(Path("/proc/self/status").read_text().split(f"{field}:")[1].split()[0]) / 1024


def measure_rank(dataset_name: str, world_size: int) -> dict[str, float]:
    from tidepool.torch import DataLoader, TokenWindowDataset

    initial_mib, start_time = read_status_mib("RssAnon"), time.monotonic()
    dataset = TokenWindowDataset(
        f"{dataset_name}@2", 8192, prefix="train/", rank=0, world_size=world_size
    )
    result = {"create_s": time.monotonic() - start_time}
    batches = iter(DataLoader(dataset, batch_size=8))
    next(batches)
    return result | {
        "first_batch_s": time.monotonic() - start_time,
        "private_mib": read_status_mib("RssAnon") - initial_mib,
        "pickle_kib": len(pickle.dumps(dataset)) / 1024,
    }


def measure_dataset(cluster: Cluster, name: str, arguments: argparse.Namespace) -> None:
    cluster.set_source_limits(S3_LATENCY)
    for _ in range(arguments.repeat_count):
        for node in cluster.get_processes("host", "regional"):
            node.restart()
        for cache in ("cold", "warm"):
            with create_pool(1) as pool:
                result = pool.submit(measure_rank, name, arguments.world_size).result()
            rounded = {key: round(value, 2) for key, value in result.items()}
            print(name, cache, json.dumps(rounded), flush=True)
    cluster.set_source_limits("")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shard-count", type=int, default=1_000_000)
    parser.add_argument("--sizes", nargs="+", default=["equal", "uneven"])
    parser.add_argument("--world-size", type=int, default=32768)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.sizes:
        with tempfile.TemporaryDirectory() as directory:
            (originals := Path(directory, "originals")).mkdir()
            cluster = Cluster(Path(directory, "cluster"))
            cluster.start(
                *("--hosts", 2, "--memory", "1GiB", "--flash", 0, "--import-root", originals),
                "--set=meta.gc_interval=0",
            )
            try:
                os.environ.update(cluster.environment)
                publish_shards(cluster, originals / name, arguments.shard_count)
                measure_dataset(cluster, name, arguments)
            finally:
                cluster.stop()


if __name__ == "__main__":
    main()

"""Compares an epoch of Megatron and tar data with their usual readers, and times indexing.

The source is MinIO. Every loader has the same batch size and workers, and a rate includes the
creation of the dataset and the first batch. Before a cold epoch, the nodes restart without flash.

Usage: ./dev exec python -m bench.interfaces.format_rates [OPTIONS]
"""

import argparse
import functools
import itertools
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np
import torch
import webdataset

import tidepool
import tidepool.torch
from bench.interfaces import format_data
from tests.support.cluster import Cluster
from tests.support.minio import Minio, run_minio
from tests.support.trees import MIB, write_tree
from tidepool import loading

BATCH_SIZE = 64


class MappedSequences(torch.utils.data.Dataset[dict[str, torch.Tensor]]):
    """The same packing on memory-mapped files. As in Megatron, it is computed before the run."""

    def __init__(self, dataset: loading.MegatronDataset, directory: Path) -> None:
        arrays = {p.name: np.asarray(np.memmap(p, np.uint16, "r")) for p in directory.glob("*.bin")}
        self._pieces = [
            [(arrays[key], offset // 2, (offset + size) // 2) for key, offset, size in ranges]
            for ranges in dataset._locate_samples(np.arange(dataset.sample_count, dtype=np.uint64))
        ]
        self._positions = np.arange(format_data.SEQUENCE_LENGTH + 1)

    def __len__(self) -> int:
        return len(self._pieces)

    def __getitem__(self, index: int) -> dict[str, torch.Tensor]:
        parts = [array[start:end] for array, start, end in self._pieces[index]]
        tokens = np.concatenate(parts, dtype=np.int64)
        positions = np.concatenate([self._positions[: len(part)] for part in parts])
        return {"tokens": torch.from_numpy(tokens), "position_ids": torch.from_numpy(positions)}


def clear_caches(cluster: Cluster) -> None:
    nodes = cluster.get_processes("host", "regional")
    for node in nodes:
        node.stop()
        shutil.rmtree(node.directory / "flash", ignore_errors=True)
    for node in nodes:
        node.start()


def measure_epoch(format_name: str, create_loader: Callable[[], Iterable[Any]]) -> float:
    """Returns samples a second. One batch in 16 is checked, which costs every loader alike."""
    start_time, sample_count = time.monotonic(), 0
    for index, batch in enumerate(create_loader()):
        sample_count += len(next(iter(batch.values())))
        if not index % 16:
            format_data.verify_batch(format_name, batch)
    return sample_count / (time.monotonic() - start_time)


def create_torch_loader(format_name: str, path: str, worker_count: int) -> Iterable[Any]:
    dataset = format_data.create_dataset(tidepool.torch, format_name, path)
    return tidepool.torch.DataLoader(dataset, BATCH_SIZE, num_workers=worker_count)


def create_numpy_loader(format_name: str, path: str, thread_count: int) -> Iterable[Any]:
    dataset = format_data.create_dataset(loading, format_name, path)
    loader = loading.Loader(dataset, BATCH_SIZE, thread_count=thread_count)
    return itertools.islice(loader, loader.epoch_step_count)


def upload_shards(minio: Minio, shards: dict[str, bytes]) -> list[str]:
    """Returns WebDataset URLs."""
    client, bucket = minio.make_client(), minio.create_bucket()
    for key, data in shards.items():
        client.put_object(Bucket=bucket, Key=key, Body=data)
    urls = (
        client.generate_presigned_url("get_object", {"Bucket": bucket, "Key": k}) for k in shards
    )
    return [f"pipe:curl --silent --fail --noproxy '*' '{url}'" for url in urls]


def measure_indexing(cluster: Cluster, size: int) -> None:
    """The CPU time is that of the indexing process, which reads and verifies every byte."""
    client = tidepool.connect()
    client.roll_back("tar@1")
    clear_caches(cluster)
    start_time, start_cpu_time = time.monotonic(), time.process_time()
    loading.build_index("tar", "tar")
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
    print(f"tar index: {size / MIB / seconds:,.0f} MiB/s, {size / MIB / cpu_seconds:,.0f} a core")


def compare_loaders(
    format_name: str, cluster: Cluster, minio: Minio, arguments: argparse.Namespace
) -> None:
    shards = dict(format_data.generate_shards(format_name, arguments.shard_count))
    size, workers = sum(map(len, shards.values())), arguments.worker_count
    path = format_data.publish_indexed(tidepool.connect(), format_name, shards)
    if format_name == "megatron":
        write_tree(directory := cluster.directory.with_name("local"), shards)
        reference = MappedSequences(
            format_data.create_dataset(loading, "megatron", path), directory
        )
    else:
        reference = webdataset.WebDataset(upload_shards(minio, shards), shardshuffle=False)
    del shards
    options = {"shuffle": format_name == "megatron", "num_workers": workers}
    create_reference = functools.partial(
        torch.utils.data.DataLoader, reference, BATCH_SIZE, **options
    )
    for _ in range(arguments.repeat_count):
        reference_rate = measure_epoch(format_name, create_reference)
        text = f"{format_name}: reference {reference_rate:,.0f} samples/s; ratios"
        for name, create_loader in [("torch", create_torch_loader), ("numpy", create_numpy_loader)]:
            clear_caches(cluster)
            for state in ("cold", "warm"):
                create = functools.partial(create_loader, format_name, path, workers)
                text += (
                    f", {name} {state} {measure_epoch(format_name, create) / reference_rate:.2f}"
                )
        print(text, flush=True)
        if format_name == "tar":
            measure_indexing(cluster, size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--formats", nargs="+", choices=["megatron", "tar"])
    parser.add_argument("--shard-count", type=int, default=8, help="shards of 64 MiB")
    parser.add_argument("--worker-count", type=int, default=2)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as name, run_minio(Path(name, "minio")) as minio:
        cluster = Cluster(Path(name, "cluster"), minio.environment)
        try:
            source = f"s3://{minio.create_bucket()}/tidepool"
            cluster.start("--hosts", 1, "--memory", "2GiB", "--source", source)
            os.environ.update(cluster.environment)
            for format_name in arguments.formats or ["megatron", "tar"]:
                compare_loaders(format_name, cluster, minio, arguments)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

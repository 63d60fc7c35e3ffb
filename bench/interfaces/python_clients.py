"""Times the Python, fsspec, checkpoint and mount interfaces against their S3 equivalents on MinIO.

Usage: ./dev exec python -m bench.interfaces.python_clients [--repeat N] [SUITE...]
"""

import argparse
import contextlib
import mmap
import os
import random
import re
import subprocess
import time
from collections import defaultdict
from collections.abc import Buffer, Callable, Iterator
from pathlib import Path
from typing import Any

import fsspec
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._fsspec_filesystem import FsspecReader, FsspecWriter

import tidepool
from bench.interfaces.testbed import (
    SAMPLE_SIZE,
    SHARD_KEYS,
    SHARD_SIZE,
    SMALL_KEY_COUNT,
    Testbed,
    make_empty_objects,
    print_samples,
    start_testbed,
)
from tests.support.cluster import wait_until
from tests.support.trees import KIB
from tidepool.torch import CheckpointReader, CheckpointWriter

type Measurement = tuple[str, str, float]  # Workload, interface and rate.
type RangeReader = Callable[[str, int, int], Buffer]  # Takes a key, an offset and a length.
type Shards = dict[str, bytes]

SAMPLE_SPACING = 256 * KIB


def time_call[T](function: Callable[..., T], *arguments: Any, **options: Any) -> tuple[T, float]:
    start_time = time.perf_counter()
    result = function(*arguments, **options)
    return result, time.perf_counter() - start_time


def measure_reads(
    interface: str, state: str, read_range: RangeReader, shards: Shards
) -> Iterator[Measurement]:
    """Reads samples of the first shard in random order and all of the others, one at a time."""
    sampled_key, *whole_keys = shards
    offsets = list(range(0, SHARD_SIZE, SAMPLE_SPACING))
    random.shuffle(offsets)

    def time_read(key: str, offset: int, length: int) -> float:
        data, elapsed_s = time_call(read_range, key, offset, length)
        if memoryview(data).nbytes != length or not shards[key].startswith(data, offset):
            raise RuntimeError(f"{interface} returned wrong bytes for {key} at offset {offset}")
        return elapsed_s

    elapsed_s = sum(time_read(sampled_key, offset, SAMPLE_SIZE) for offset in offsets)
    yield f"16 KiB {state} (reads/s)", interface, len(offsets) / elapsed_s
    elapsed_s = sum(time_read(key, 0, SHARD_SIZE) for key in whole_keys)
    yield f"64 MiB {state} (MB/s)", interface, len(whole_keys) * SHARD_SIZE / elapsed_s / 1e6


def store_new_shards(testbed: Testbed) -> tuple[str, Shards]:
    shards = {key: os.urandom(SHARD_SIZE) for key in SHARD_KEYS}
    bucket = testbed.store_objects(shards)
    testbed.drop_page_cache("data")
    return bucket, shards


def make_buffer_reader(read_into: Callable[[str, bytearray, int], int]) -> RangeReader:
    buffers = {size: bytearray(b"\xff") * size for size in (SAMPLE_SIZE, SHARD_SIZE)}

    def read_range(key: str, offset: int, length: int) -> Buffer:
        read_into(key, buffers[length], offset)
        return buffers[length]

    return read_range


def make_fsspec_reader(url: str) -> RangeReader:
    file_system, root = fsspec.url_to_fs(url)

    def read_range(key: str, offset: int, length: int) -> Buffer:
        # s3fs reads with concurrent requests only if no bounds are given.
        bounds = {} if length == SHARD_SIZE else {"start": offset, "end": offset + length}
        data: bytes = file_system.cat_file(f"{root}/{key}", chunksize=SHARD_SIZE // 8, **bounds)
        return data

    return read_range


def measure_python_reads(testbed: Testbed) -> Iterator[Measurement]:
    factories: dict[str, Callable[[str], RangeReader]] = {
        "read_into": lambda bucket: make_buffer_reader(tidepool.open(bucket).read_into),
        "read": lambda bucket: tidepool.open(bucket).read,
        "fsspec": lambda bucket: make_fsspec_reader(f"tidepool://{bucket}@1"),
        "s3fs": lambda bucket: make_fsspec_reader(f"s3://{bucket}/1"),
    }
    for interface, make_reader in factories.items():
        bucket, shards = store_new_shards(testbed)
        read_range = make_reader(bucket)
        for state in ("cold", "warm"):
            yield from measure_reads(interface, state, read_range, shards)


def measure_binding_overhead(testbed: Testbed) -> Iterator[Measurement]:
    """Repeats the loop of the C++ benchmark `local_hit` in Python."""
    output = subprocess.check_output(["local_hit", "--shards", str(len(SHARD_KEYS))], text=True)
    cpp_rates = dict(re.findall(r"tidepool +(\d+) KiB +([\d.]+) GB/s", output))
    testbed.publish_objects("overhead", {key: os.urandom(SHARD_SIZE) for key in SHARD_KEYS})
    with tidepool.open("overhead") as version:
        version.read_many(SHARD_KEYS)
        for size, read_count in ((SAMPLE_SIZE, 300_000), (SHARD_SIZE, 150)):
            buffer = mmap.mmap(-1, size, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
            ranges = [
                (random.choice(SHARD_KEYS), random.randrange(0, SHARD_SIZE, size))
                for _ in range(read_count)
            ]
            start_time = time.perf_counter()
            for key, offset in ranges:
                version.read_into(key, buffer, offset)
            elapsed_s = time.perf_counter() - start_time
            workload = f"{size // KIB} KiB memory hits in a loop (MB/s)"
            yield workload, "read_into", read_count * size / elapsed_s / 1e6
            yield workload, "C++", float(cpp_rates[str(size // KIB)]) * 1e3


@contextlib.contextmanager
def mount_bucket(testbed: Testbed, interface: str, bucket: str) -> Iterator[Path]:
    mountpoint = testbed.directory / "mountpoint"
    mountpoint.mkdir(exist_ok=True)
    remote = f":s3,provider=Minio,env_auth,endpoint='{testbed.minio.endpoint}':{bucket}/1"
    cache_options = ["--vfs-cache-mode=full", f"--cache-dir={testbed.directory}/rclone-cache"]
    rclone_options = [
        "--config=",
        "--read-only",
        "--no-modtime",
        "--vfs-fast-fingerprint",
        "--quiet",
    ]
    commands = {
        "mount": ["tidepool", "mount", bucket],
        "rclone": ["rclone", "mount", *rclone_options, *cache_options, remote],
    }
    with subprocess.Popen([*commands[interface], mountpoint], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(mountpoint.is_mount)
            yield mountpoint
        finally:
            process.terminate()


def measure_mounted_reads(testbed: Testbed, interface: str) -> Iterator[Measurement]:
    bucket, shards = store_new_shards(testbed)
    with mount_bucket(testbed, interface, bucket) as mountpoint, contextlib.ExitStack() as stack:
        files = {key: stack.enter_context((mountpoint / key).open("rb")).fileno() for key in shards}
        read_range = make_buffer_reader(
            lambda key, buffer, offset: os.preadv(files[key], [buffer], offset)
        )
        # "warm" drops only the mount's pages, which leaves rclone's cache files in memory.
        for state in ("cold", "warm", "warm, no page cache"):
            for file in files.values():
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
            if state != "warm":
                testbed.drop_page_cache("rclone-cache")
            yield from measure_reads(interface, state, read_range, shards)


def measure_mounts(testbed: Testbed) -> Iterator[Measurement]:
    for interface in ("mount", "rclone"):
        yield from measure_mounted_reads(testbed, interface)


def time_listing(testbed: Testbed, interface: str, bucket: str) -> tuple[int, float]:
    if interface == "list_keys":
        return time_call(lambda: len(tidepool.open(bucket).list_keys()))
    if interface in ("fsspec", "s3fs"):
        url = f"tidepool://{bucket}" if interface == "fsspec" else f"s3://{bucket}/1"
        file_system, root = fsspec.url_to_fs(url, skip_instance_cache=True)
        return time_call(lambda: len(file_system.find(root)))
    with mount_bucket(testbed, interface, bucket) as mountpoint:
        return time_call(lambda: sum(len(files) for _, _, files in os.walk(mountpoint)))


def measure_listings(testbed: Testbed) -> Iterator[Measurement]:
    small_bucket = testbed.store_objects(make_empty_objects(SMALL_KEY_COUNT))
    testbed.publish_objects("large", make_empty_objects(1_000_000))
    for bucket, key_count, interfaces in (
        (small_bucket, SMALL_KEY_COUNT, ("fsspec", "s3fs", "mount", "rclone")),
        ("large", 1_000_000, ("list_keys", "fsspec", "mount")),
    ):
        for interface in interfaces:
            listed_count, elapsed_s = time_listing(testbed, interface, bucket)
            if listed_count != key_count:
                raise RuntimeError(f"{interface} listed {listed_count} keys, expected {key_count}")
            yield f"list {key_count:,} keys (keys/s)", interface, key_count / elapsed_s


def measure_checkpoints(testbed: Testbed) -> Iterator[Measurement]:
    """Saves and loads the 604 MB of 12 transformer layers of width 1,024."""
    shapes = [(3072, 1024), (1024, 1024), (4096, 1024), (1024, 4096), (1024,), (1024,)]
    saved = {str(index): torch.rand(shape) for index, shape in enumerate(shapes * 12)}
    size_mb = sum(tensor.nbytes for tensor in saved.values()) / 1e6
    bucket = testbed.minio.create_bucket()
    storages: list[tuple[str, str, Any, Any]] = [
        ("tidepool", bucket, CheckpointWriter, CheckpointReader),
        ("s3fs", f"s3://{bucket}/checkpoint", FsspecWriter, FsspecReader),
    ]
    for interface, path, writer_class, reader_class in storages:
        _, elapsed_s = time_call(dcp.save, saved, storage_writer=writer_class(path))
        yield "checkpoint save (MB/s)", interface, size_mb / elapsed_s
        loaded = {name: torch.ones_like(tensor) for name, tensor in saved.items()}
        _, elapsed_s = time_call(dcp.load, loaded, storage_reader=reader_class(path))
        torch.testing.assert_close(loaded, saved, rtol=0, atol=0)
        yield "checkpoint load after save (MB/s)", interface, size_mb / elapsed_s


SUITES = {
    "overhead": measure_binding_overhead,
    "reads": measure_python_reads,
    "mounts": measure_mounts,
    "listings": measure_listings,
    "checkpoints": measure_checkpoints,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="*", choices=SUITES, help="default: all")
    parser.add_argument("--repeat", type=int, default=3)
    arguments = parser.parse_args()
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)
    for suite in list(arguments.suites or SUITES) * arguments.repeat:
        with start_testbed() as testbed:
            os.environ.update(testbed.minio.environment)
            fsspec.get_filesystem_class("s3").clear_instance_cache()
            for workload, interface, rate in SUITES[suite](testbed):
                samples[workload, interface].append(rate)
    print_samples(samples)


if __name__ == "__main__":
    main()

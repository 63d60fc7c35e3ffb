"""Measures programs that read files: a scan of a cold tar archive, and a warm mount's small files.

Usage: ./dev exec python -m bench.interfaces.file_reads [TIDEPOOL_BINARY...]

Each binary gets its own mounts. The alternatives are s3fs on the cluster's MinIO, and local files.
"""

import io
import multiprocessing
import os
import random
import statistics
import sys
import tarfile
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import fsspec

from bench.interfaces.mount_reads import mount_dataset
from tests.support.cluster import Cluster
from tests.support.minio import Minio, run_minio
from tests.support.trees import KIB, write_tree

MEMBER_COUNT = 2000
FILE_COUNT = 20_000
READER_COUNT = 8
REPEAT_COUNT = 3

Timings = dict[tuple[str, str], list[float]]


def create_archive() -> bytes:
    output = io.BytesIO()
    with tarfile.open(fileobj=output, mode="w") as archive:
        for index in range(MEMBER_COUNT):
            member = tarfile.TarInfo(f"{index:06}.jpg")
            member.size = random.randrange(10 * KIB, 50 * KIB)
            archive.addfile(member, io.BytesIO(os.urandom(member.size)))
    return output.getvalue()


def time_archive_scan(file_system: fsspec.AbstractFileSystem, path: str) -> float:
    start_time = time.monotonic()
    with file_system.open(path) as file, tarfile.open(fileobj=file) as archive:
        assert len(archive.getnames()) == MEMBER_COUNT
    return time.monotonic() - start_time


def measure_archive_scans(cluster: Cluster, minio: Minio, timings: Timings) -> None:
    archive = create_archive()
    bucket = minio.create_bucket()
    minio.make_client().put_object(Bucket=bucket, Key="shard.tar", Body=archive)
    cluster.publish("archive", {"shard.tar": archive})
    s3 = fsspec.filesystem("s3", endpoint_url=minio.endpoint)
    for _ in range(REPEAT_COUNT):
        for process in cluster.get_processes("host", "regional"):
            process.kill()
            process.start()
        pool = fsspec.filesystem("tidepool", skip_instance_cache=True)
        timings["cold tar scan", "tidepool"].append(time_archive_scan(pool, "archive/shard.tar"))
        timings["cold tar scan", "s3fs"].append(time_archive_scan(s3, f"{bucket}/shard.tar"))


def read_files(paths: list[str]) -> int:
    return sum(len(Path(path).read_bytes()) for path in paths)


def measure_small_files(cluster: Cluster, directory: Path, timings: Timings) -> None:
    files = {
        f"{index // 1000:03}/{index:06}.bin": os.urandom(random.randrange(2 * KIB, 14 * KIB))
        for index in range(FILE_COUNT)
    }
    write_tree(directory / "local", files)
    cluster.run("publish", "files", directory / "local")
    cluster.run("get", "files", directory / "copy")
    keys = random.sample(list(files), FILE_COUNT)

    def time_reads(root: Path) -> float:
        paths = [f"{root}/{key}" for key in keys]
        start_time = time.monotonic()
        counts = readers.map(read_files, [paths[i::READER_COUNT] for i in range(READER_COUNT)])
        assert sum(counts) == sum(map(len, files.values()))
        return time.monotonic() - start_time

    with multiprocessing.get_context("spawn").Pool(READER_COUNT) as readers:
        time_reads(directory / "local")
        for repeat in range(REPEAT_COUNT):
            timings["small files", "local"].append(time_reads(directory / "local"))
            for index, binary in enumerate(sys.argv[1:] or ["tidepool"]):
                with mount_dataset(binary, "files", directory / f"{repeat}-{index}") as root:
                    timings["small files", binary].append(time_reads(root))
                    timings["small files again", binary].append(time_reads(root))


def main() -> None:
    timings: Timings = defaultdict(list)
    with tempfile.TemporaryDirectory() as name, run_minio(Path(name) / "minio") as minio:
        directory = Path(name)
        os.environ.update(minio.environment)
        cluster = Cluster(directory / "cluster")
        source = f"s3://{minio.create_bucket()}/pool"
        cluster.start("--hosts", 2, "--memory", "512MiB", "--flash", 0, "--source", source)
        try:
            os.environ.update(cluster.environment)
            measure_archive_scans(cluster, minio, timings)
            measure_small_files(cluster, directory, timings)
        finally:
            cluster.stop()
    print(f"{'seconds':20}{'median':>8}{'worst':>8}")
    for (workload, system), values in timings.items():
        print(f"{workload:20}{statistics.median(values):8.2f}{max(values):8.2f}  {system}")


if __name__ == "__main__":
    main()

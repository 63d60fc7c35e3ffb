"""A one-host cluster and a MinIO server that hold the same objects."""

import contextlib
import json
import os
import statistics
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import tidepool
from tests.support.cluster import Cluster
from tests.support.minio import Minio, run_minio
from tests.support.servers import run_server
from tests.support.trees import KIB, MIB, write_tree

SHARD_SIZE = 64 * MIB
SAMPLE_SIZE = 16 * KIB
SHARD_KEYS = [f"shard-{index}" for index in range(4)]
# MinIO stores each key as a directory and a file, which makes a million keys slow to create.
SMALL_KEY_COUNT = 5_000


@dataclass
class Testbed:
    directory: Path
    cluster: Cluster
    minio: Minio
    addresses: dict[str, str]

    def store_objects(self, objects: dict[str, bytes]) -> str:
        """Makes each object readable as /BUCKET/1/KEY on every server, and returns BUCKET."""
        bucket: str = self.minio.create_bucket()
        client = self.minio.make_client()
        statement = {
            "Effect": "Allow",
            "Principal": "*",
            "Action": ["s3:GetObject", "s3:ListBucket"],
            "Resource": f"arn:aws:s3:::{bucket}*",
        }
        policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        client.put_bucket_policy(Bucket=bucket, Policy=policy)

        def put_object(key: str) -> None:
            client.put_object(Bucket=bucket, Key=f"1/{key}", Body=objects[key])

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(put_object, objects))
        write_tree(self.cluster.processes["source"].directory / "data" / bucket / "1", objects)
        self.publish_objects(bucket, objects)
        return bucket

    def publish_objects(self, dataset: str, objects: dict[str, bytes]) -> None:
        with tidepool.publish(dataset) as draft:
            for key, content in objects.items():
                draft.write(key, content)

    def drop_page_cache(self, bucket: str) -> None:
        for path in self.directory.glob(f"**/{bucket}/**/*"):
            if path.is_file():
                with path.open() as file:
                    os.fsync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextlib.contextmanager
def start_testbed() -> Iterator[Testbed]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        minio = stack.enter_context(run_minio(directory / "minio"))
        cluster = Cluster(directory / "cluster")
        cluster.start("--hosts", 1, "--memory", "2GiB")
        stack.callback(cluster.stop)
        os.environ.update(cluster.environment)
        gateway = stack.enter_context(run_server("gateway"))
        source = cluster.processes["source"]
        addresses = {"gateway": gateway.address, "minio": minio.address, "source": source.address}
        yield Testbed(directory, cluster, minio, addresses)


def make_empty_objects(key_count: int) -> dict[str, bytes]:
    return {f"{index // 1000:05}/{index:08}": b"" for index in range(key_count)}


def print_samples(samples: dict[tuple[str, str], list[float]]) -> None:
    print(f"{'workload':44}{'interface':11}{'median':>11}{'worst':>11}")
    for (workload, interface), values in sorted(samples.items()):
        print(f"{workload:44}{interface:11}{statistics.median(values):11,.0f}{min(values):11,.0f}")

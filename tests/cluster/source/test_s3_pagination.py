"""Listings of MinIO whose first page ends in NAME/, which sorts after NAME-SUFFIX/."""

import concurrent.futures
import json
import re
import shutil

import tidepool
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy

KEY_COUNTS = {"model-ema": 950, "model": 200, "tokens": 1}


def put_objects(minio, bucket, objects):
    client = minio.make_client()

    def put_object(key):
        client.put_object(Bucket=bucket, Key=key, Body=objects[key])

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(put_object, objects))


def test_recover_lists_every_record(start_cluster, minio):
    bucket, client = minio.create_bucket(), minio.make_client()
    cluster = start_cluster(
        "--source", f"s3://{bucket}", host_count=0, environment=minio.environment
    )
    for dataset in KEY_COUNTS:
        cluster.publish(dataset, {"shard": b"1"})
    cluster.stop()
    for member in cluster.get_processes("etcd"):
        shutil.rmtree(member.directory / "data")
    epoch = json.load(client.get_object(Bucket=bucket, Key="control/epochs/000000000001")["Body"])
    # A recovery lists the records of aborted drafts, and does not read them.
    draft_records = {
        f"control/{epoch['id']}/datasets/{dataset}/drafts/{index:032x}.2": b""
        for dataset, count in KEY_COUNTS.items()
        for index in range(count)
    }
    put_objects(minio, bucket, draft_records)
    cluster.start()

    assert cluster.run_json("recover")["version_count"] == len(KEY_COUNTS)


def test_import_lists_every_object(start_cluster, minio):
    bucket = minio.create_bucket()
    keys = [f"{name}/{index:04}" for name, count in KEY_COUNTS.items() for index in range(count)]
    put_objects(minio, bucket, {f"input/{key}": b"1" for key in keys})
    cluster = start_cluster(
        f"--import-root=s3://{bucket}", host_count=0, environment=minio.environment
    )

    cluster.run("import", "corpus", f"s3://{bucket}/input", "--copy")

    with tidepool.Client(cluster.client_config).open("corpus") as version:
        assert list(version.list_keys()) == keys


def test_import_completes_a_listing_that_ends_early(start_cluster, minio):
    bucket = create_public_bucket(minio)
    keys = [f"{name}/{index:04}" for name, count in KEY_COUNTS.items() for index in range(count)]
    put_objects(minio, bucket, {f"input/{key}": b"1" for key in keys})
    changed_paths = []

    def remove_first_token(request):
        """MinIO then answers as it does for a token from before its restart."""
        if "continuation-token=" in request.path and not changed_paths:
            request.path = re.sub("continuation-token=[^&]*&?", "", request.path)
            changed_paths.append(request.path)

    with run_s3_proxy(minio, remove_first_token) as environment:
        cluster = start_cluster(
            f"--import-root=s3://{bucket}", host_count=0, environment=environment
        )
        cluster.run("import", "corpus", f"s3://{bucket}/input", "--copy")

    assert changed_paths
    with tidepool.Client(cluster.client_config).open("corpus") as version:
        assert list(version.list_keys()) == keys

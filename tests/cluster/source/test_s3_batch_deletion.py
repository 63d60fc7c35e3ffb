"""Collection with DeleteObjects, against MinIO."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.s3_proxy import create_public_bucket, run_s3_proxy

WITHOUT_BACKGROUND_COLLECTION = "--set=meta.gc_interval=0"


def list_blobs(client, bucket):
    pages = client.get_paginator("list_objects_v2").paginate(
        Bucket=bucket, Prefix="datasets/model/"
    )
    return [blob["Key"] for page in pages for blob in page.get("Contents", [])]


def create_garbage(cluster, client, bucket, suffixes):
    """Publishes and deletes a version, and adds a blob to its attempt for each suffix."""
    cluster.publish("model", {"weights": b"old"})
    *_, attempt, name = list_blobs(client, bucket)[0].split("/")
    keys = [
        f"datasets/model/{index % 64:02x}/{attempt}/{name[:16]}-{index + 100}{suffix}"
        for index, suffix in enumerate(suffixes)
    ]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda key: client.put_object(Bucket=bucket, Key=key, Body=b"x"), keys))
    cluster.run("delete", "model@1")
    return keys


@pytest.fixture
def start_s3_cluster(start_cluster):
    def start(bucket, environment):
        options = ("--source", f"s3://{bucket}", WITHOUT_BACKGROUND_COLLECTION)
        return start_cluster(*options, host_count=0, environment=environment)

    return start


def test_several_pages_with_unusual_keys_are_freed(start_s3_cluster, minio):
    bucket, client = minio.create_bucket(), minio.make_client()
    cluster = start_s3_cluster(bucket, minio.environment)
    create_garbage(cluster, client, bucket, [""] * 1100 + ["<&>", " a", "é", " ", "\t"])
    garbage = set(list_blobs(client, bucket))
    cluster.publish("model", {"weights": b"new"})
    kept_blobs = set(list_blobs(client, bucket)) - garbage

    assert cluster.run_json("gc")["blob_count"] == len(garbage)
    assert set(list_blobs(client, bucket)) == kept_blobs


def test_a_denied_key_fails_the_collection_but_not_its_batch(start_s3_cluster, minio):
    bucket, client = create_public_bucket(minio), minio.make_client()
    policy = client.get_bucket_policy(Bucket=bucket)["Policy"]
    denying_policy = json.loads(policy)
    denial = {"Effect": "Deny", "Principal": "*", "Action": "s3:DeleteObject"}
    denying_policy["Statement"].append(denial | {"Resource": f"arn:aws:s3:::{bucket}/*.denied"})
    client.put_bucket_policy(Bucket=bucket, Policy=json.dumps(denying_policy))
    with run_s3_proxy(minio, lambda request: None) as environment:
        cluster = start_s3_cluster(bucket, environment)
        keys = create_garbage(cluster, client, bucket, ["", ".denied", ""])

        with pytest.raises(AssertionError, match=r"\.denied.*AccessDenied"):
            cluster.run("gc")
        assert list_blobs(client, bucket) == [keys[1]]

        client.put_bucket_policy(Bucket=bucket, Policy=policy)
        assert cluster.run_json("gc")["version_count"] == 1
        assert not list_blobs(client, bucket)


@pytest.mark.parametrize(
    "refusal", [(503, "SlowDown"), (400, "BadDigest"), (501, "NotImplemented")]
)
def test_a_refused_batch_is_repeated_after_a_check_of_the_stamp(start_s3_cluster, minio, refusal):
    bucket, client = create_public_bucket(minio), minio.make_client()
    methods = []

    def refuse_first_batch(request):
        is_stamp = request.command == "HEAD" and "/control/endpoints/" in request.path
        is_blob_deletion = request.command == "DELETE" and "/datasets/model/" in request.path
        if is_stamp or is_blob_deletion or request.command == "POST":
            methods.append(request.command)
        return refusal if request.command == "POST" and methods.count("POST") == 1 else None

    with run_s3_proxy(minio, refuse_first_batch) as environment:
        cluster = start_s3_cluster(bucket, environment)
        create_garbage(cluster, client, bucket, [""] * 20)
        cluster.run("gc")

    assert not list_blobs(client, bucket)
    has_batches = refusal[1] != "NotImplemented"
    assert ("DELETE" in methods) != has_batches
    assert re.search(f"HEAD POST (HEAD )+{'POST' if has_batches else 'DELETE'}", " ".join(methods))

"""A publish on a base version whose bytes the source has damaged."""

import pytest


@pytest.fixture
def damaged_dataset(cluster, dataset):
    cluster.publish(dataset, {"shard": b"content"})
    (blob,) = cluster.list_blobs(dataset)
    blob.write_bytes(b"damaged")
    if cluster.run("verify", dataset, exit_code=None).returncode != 6:
        pytest.fail("verify did not report the damaged blob")
    return dataset


def test_unchanged_file_replaces_its_corrupt_blob(cluster, damaged_dataset):
    cluster.publish(damaged_dataset, {"shard": b"content"}, "--base=latest")
    assert cluster.run("verify", damaged_dataset, exit_code=None).returncode == 0


@pytest.mark.parametrize("blob_index", [0, -1], ids=["checksum_table", "data"])
def test_unchanged_large_file_replaces_its_truncated_blob(cluster, dataset, blob_index):
    objects = {"shard": bytes(48 << 20)}
    cluster.publish(dataset, objects)
    with cluster.list_blobs(dataset)[blob_index].open("r+b") as blob:
        blob.truncate(32 << 10)
    cluster.publish(dataset, objects, "--base=latest")
    cluster.run("verify", dataset)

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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an unchanged file reuses the base's blob unread"
)
def test_unchanged_file_replaces_its_corrupt_blob(cluster, damaged_dataset):
    cluster.publish(damaged_dataset, {"shard": b"content"}, "--base=latest")
    assert cluster.run("verify", damaged_dataset, exit_code=None).returncode == 0

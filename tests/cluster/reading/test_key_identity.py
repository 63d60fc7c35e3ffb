"""A key that exists is never reported as absent, or as another key."""

import base64
import os

import pytest

import tidepool
from tests.support.trees import MIB, make_bytes


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    """Not the session's cluster, in which a lost manifest would fail other tests' collections."""
    return start_shared_cluster(host_count=1)


@pytest.fixture
def client(cluster):
    return tidepool.Client(cluster.client_config)


def test_missing_manifest_page_is_not_an_absent_key(cluster, client, dataset):
    with client.publish(dataset) as draft:
        for index in range(2000):
            draft.write(f"key-{index}", b"")
    for blob in cluster.list_blobs(dataset):
        blob.unlink()
    with pytest.raises(tidepool.MalformedDataError):
        assert "key-1" in client.open(dataset)


@pytest.mark.parametrize(
    "damage_blob", [os.unlink, lambda path: os.truncate(path, 1)], ids=["missing", "truncated"]
)
def test_lost_data_blob_is_damage(cluster, client, dataset, damage_blob):
    cluster.publish(dataset, {"data": make_bytes(MIB)})
    damage_blob(cluster.list_blobs(dataset)[-1])
    with pytest.raises(tidepool.MalformedDataError, match='key "data"'):
        client.open(dataset).read("data")
    cluster.run("cat", f"{dataset}/data", exit_code=6)


def test_json_listing_keeps_keys_that_are_not_utf8(cluster, client, dataset):
    with client.publish(dataset) as draft:
        for key in ["\ufffd", os.fsdecode(b"\xfe"), os.fsdecode(b"\xff/a")]:
            draft.write(key, b"")
    prefix, valid, invalid = cluster.run_json("ls", dataset, "--delimiter=/")
    assert base64.b64decode(prefix["prefix_base64"]) == b"\xff/"
    assert "key_base64" not in valid
    assert base64.b64decode(invalid["key_base64"]) == b"\xfe"

"""Background collection of what a committed draft uploaded and then replaced."""

import tidepool
from tests.support.cluster import wait_until
from tests.support.trees import MIB, make_bytes


def test_replaced_object_is_collected_without_a_deletion(start_cluster, dataset):
    cluster = start_cluster("--set=meta.gc_interval=1s", host_count=1)
    with tidepool.Client(cluster.client_config).publish(dataset) as draft:
        draft.write("shard", make_bytes(5 * MIB))
        draft.preview()  # Uploads the object.
        replaced_blob = cluster.list_blobs(dataset)[-1]
        draft.write("shard", b"replacement")
    wait_until(lambda: not replaced_blob.exists())
    assert cluster.run("cat", f"{dataset}/shard").stdout == b"replacement"

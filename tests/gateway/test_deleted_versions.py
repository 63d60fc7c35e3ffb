"""Status 404 proves that a key is absent, so a deleted version must not give it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import zarr

from tests.support.servers import run_server
from tests.support.trees import read_tree


@pytest.mark.parametrize("method", ["GET", "HEAD"])
def test_only_an_absent_key_or_an_unpublished_version_gives_404(gateway, cluster, dataset, method):
    def fetch_statuses(*keys):
        return [gateway.send_request(method, f"/{dataset}/{key}").status for key in keys]

    for _ in range(2):
        cluster.publish(dataset, {"key": b"content"})
    cluster.run("delete", f"{dataset}@1")
    assert fetch_statuses("1/key", "2/key", "2/absent", "3/key") == [409, 200, 404, 404]

    cluster.run("delete", f"{dataset}@2")
    assert fetch_statuses("1/key", "latest/key", "3/key") == [409, 409, 404]
    assert gateway.send_request(method, f"/{dataset}").status == 404


def test_first_commit_after_a_recovery_gives_404_until_it_is_visible(start_cluster):
    cluster = start_cluster(host_count=0)
    cluster.publish("earlier", {"key": b"content"})
    cluster.run("recover")
    cluster.set_source_limits('latency_median = "100ms"')
    statuses = set()
    with (
        run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway,
        ThreadPoolExecutor() as pool,
    ):
        publish = pool.submit(cluster.publish, "new", {"key": b"content"})
        while not publish.done():
            statuses.add(gateway.send_request("HEAD", "/new/latest/key").status)
        publish.result()
    assert statuses - {200} == {404}


def test_zarr_reads_no_fill_value_from_a_deleted_version(cluster, dataset, tmp_path):
    zarr.create_array(tmp_path, shape=(4,), chunks=(2,), dtype="i4")[:2] = 7
    for _ in range(2):
        cluster.publish(dataset, read_tree(tmp_path))
    cluster.run("delete", f"{dataset}@1")
    with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
        options = {"anon": True, "endpoint_url": gateway.endpoint, "skip_instance_cache": True}
        array = zarr.open_array(f"s3://{dataset}/2", mode="r", storage_options=options)
        assert array[:].tolist() == [7, 7, 0, 0]

        array.store.path = f"{dataset}/1"  # As if the array had been opened before the deletion.
        with pytest.raises(OSError, match=r"Conflict|was deleted"):
            array[:]

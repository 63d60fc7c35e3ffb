"""Metadata nodes that start with a wrong source disk blame that disk, and not the catalog."""

import shutil

import pytest

from tests.support.cluster import wait_until


@pytest.mark.parametrize(
    ("disk", "expected_message"),
    [("old", "old disk"), ("empty", "empty or not mounted"), ("foreign", "belongs to cluster")],
)
def test_status_and_metrics_advise_no_recovery(start_cluster, tmp_path, disk, expected_message):
    source, other = tmp_path / "source", tmp_path / "other"
    if disk == "foreign":
        start_cluster("--source", other, host_count=0).stop()
    cluster = start_cluster("--source", source, host_count=0)
    cluster.publish("tokens", {"shard": b"1"})
    if disk == "old":
        cluster.stop()
        shutil.copytree(source, other)
        cluster.start()
        cluster.run("recover")
    cluster.publish("tokens", {"shard": b"2"})
    cluster.stop()
    other.mkdir(exist_ok=True)
    source.rename(tmp_path / "current")
    other.rename(source)

    cluster.start()

    status = cluster.run_json("status", exit_code=75)
    assert not status["needs_recovery"]
    assert expected_message in status["problems"][0]
    for meta in cluster.get_processes("meta"):
        wait_until(lambda meta=meta: meta.get_metric("tidepool_meta_source_mismatch") == 1)
        assert meta.get_metric("tidepool_meta_needs_recovery") == 0

    cluster.stop()
    source.rename(other)
    (tmp_path / "current").rename(source)
    cluster.start()
    assert cluster.run("cat", "tokens/shard").stdout == b"2"

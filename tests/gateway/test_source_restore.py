"""A gateway that keeps running while the cluster loses its catalog or a part of its source."""

import contextlib
import shutil
import signal
import time

import pytest

from tests.support.cluster import wait_until
from tests.support.servers import run_server

# Longer than the gateway serves an open version without comparing it with the catalog.
VALIDATION_INTERVAL_S = 1.1


@contextlib.contextmanager
def keep_paused(server):
    server.process.send_signal(signal.SIGSTOP)
    yield
    server.process.send_signal(signal.SIGCONT)


def restore_source(cluster, backup_directory):
    """Erases every disk, so that the cluster cannot know which numbers were used."""
    cluster.stop()
    for pattern in ("*/data", "*/state", "*/flash"):
        for directory in cluster.directory.glob(pattern):
            shutil.rmtree(directory)
    backup_directory.rename(cluster.processes["source"].directory / "data")
    cluster.start()
    cluster.run("recover")


def test_a_running_gateway_serves_the_version_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(host_count=1)
    datasets = ["read-as-latest", "read-by-number"]
    for dataset in datasets:
        cluster.publish(dataset, {"key": b"one-one"})
    cluster.stop()
    shutil.copytree(cluster.processes["source"].directory / "data", tmp_path / "backup")
    cluster.start()
    with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
        for dataset in datasets:
            cluster.publish(dataset, {"key": b"old-old"})
            lost = gateway.send_request("GET", f"/{dataset}/latest/key")
            assert lost.body == b"old-old"
        with keep_paused(gateway):
            restore_source(cluster, tmp_path / "backup")
            (number,) = {cluster.publish(dataset, {"key": b"new-new"}) for dataset in datasets}
            time.sleep(VALIDATION_INTERVAL_S)

        rest = {"Range": "bytes=3-"}
        for path in ("/read-as-latest/latest/key", f"/read-by-number/{number}/key"):
            condition = {"If-Match": lost.headers["ETag"]}
            response = gateway.send_request("GET", path, rest | condition)
            assert response.status == 412 or response.body == b"-old"
            assert gateway.send_request("GET", path).body == b"new-new"
            condition = {"If-Match": gateway.send_request("HEAD", path).headers["ETag"]}
            assert gateway.send_request("GET", path, rest | condition).body == b"-new"
        assert gateway.send_request("GET", "/read-as-latest/latest/key", rest).status == 412
        response = gateway.send_request("GET", "/read-by-number/2/key", rest)
        assert response.status != 206 or response.body == b"-old"


@pytest.mark.parametrize(("version", "expected_status"), [("2", 404), ("latest", 412)])
def test_a_new_gateway_does_not_continue_the_download_of_a_lost_version(
    start_cluster, tmp_path, version, expected_status
):
    cluster = start_cluster(host_count=1)

    def read_through_new_gateway(version, byte_range):
        with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
            headers = {"Range": f"bytes={byte_range}"}
            return gateway.send_request("GET", f"/tokens/{version}/key", headers)

    cluster.publish("tokens", {"key": b"one-one"})
    cluster.stop()
    shutil.copytree(cluster.processes["source"].directory / "data", tmp_path / "backup")
    cluster.start()
    cluster.publish("tokens", {"key": b"old-old"})
    assert read_through_new_gateway("2", "0-2").body == b"old"
    restore_source(cluster, tmp_path / "backup")

    assert read_through_new_gateway(version, "3-").status == expected_status
    cluster.publish("tokens", {"key": b"new-new"})
    assert read_through_new_gateway(version, "3-").status == expected_status


def test_an_open_version_is_readable_without_the_metadata_service(start_cluster, dataset):
    cluster = start_cluster(host_count=1)
    cluster.publish(dataset, {"key": b"text"})
    with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
        assert gateway.send_request("HEAD", f"/{dataset}/1/key").status == 200
        with contextlib.ExitStack() as stack:
            for process in cluster.get_processes("meta"):
                process.pause()
                stack.callback(process.resume)
            for _ in range(2):
                time.sleep(VALIDATION_INTERVAL_S)
                assert gateway.send_request("GET", f"/{dataset}/1/key").body == b"text"


def test_a_missing_blob_is_not_reported_as_a_missing_key(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"text" * 100_000})
    cluster.list_blobs(dataset)[-1].unlink()
    assert gateway.send_request("GET", f"/{dataset}/1/key").status == 500

"""A gateway that keeps running while the cluster loses its catalog or a part of its source."""

import contextlib
import shutil
import signal

import pytest

from tests.support.cluster import wait_until
from tests.support.servers import run_server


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


def start_with_backup(start_cluster, backup_directory):
    """Returns a cluster with two versions of "tokens". The backup has only the first."""
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"key": b"one-one"})
    cluster.stop()
    shutil.copytree(cluster.processes["source"].directory / "data", backup_directory)
    cluster.start()
    cluster.publish("tokens", {"key": b"old-old"})
    return cluster


def test_a_running_gateway_does_not_mix_a_lost_version_with_its_successor(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup")
    with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
        lost = gateway.send_request("GET", "/tokens/latest/key")
        assert lost.body == b"old-old"
        with keep_paused(gateway):
            restore_source(cluster, tmp_path / "backup")
            number = cluster.publish("tokens", {"key": b"new-new"})

        for segment in ("latest", number):
            assert gateway.send_request("GET", f"/tokens/{segment}/key").body == b"new-new"
        rest = {"Range": "bytes=3-"}
        assert gateway.send_request("GET", "/tokens/latest/key", rest).status == 412
        lost_condition = {"If-Match": lost.headers["ETag"]}
        path = f"/tokens/{number}/key"
        assert gateway.send_request("GET", path, rest | lost_condition).status == 412
        # The gateway still pins the lost version, whose bytes only a cache can have.
        for segment, condition in [(2, {}), ("latest", lost_condition)]:
            response = gateway.send_request("GET", f"/tokens/{segment}/key", rest | condition)
            assert response.status == 500 or response.body == b"-old"


def test_a_new_gateway_does_not_continue_the_download_of_a_lost_version(start_cluster, tmp_path):
    cluster = start_with_backup(start_cluster, tmp_path / "backup")

    def read_through_new_gateway(segment, byte_range):
        with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
            headers = {"Range": f"bytes={byte_range}"}
            return gateway.send_request("GET", f"/tokens/{segment}/key", headers)

    assert read_through_new_gateway(2, "0-2").body == b"old"
    restore_source(cluster, tmp_path / "backup")
    # The only version that the cluster knows is not the only one that a client may have read.
    assert read_through_new_gateway("latest", "3-").status == 412
    number = cluster.publish("tokens", {"key": b"new-new"})

    assert read_through_new_gateway(2, "3-").status == 409
    assert read_through_new_gateway("latest", "3-").status == 412
    assert read_through_new_gateway(number, "3-").body == b"-new"


@contextlib.contextmanager
def serve_across_restore_of_every_disk(cluster, backup_directory, *options):
    """Yields a gateway that has served version 2, which the restored cluster lacks."""
    cluster.publish("tokens", {"key": b"one"})
    cluster.stop()
    shutil.copytree(cluster.directory, backup_directory, ignore=shutil.ignore_patterns("*.sock"))
    cluster.start()
    cluster.publish("tokens", {"key": b"old"})
    with run_server(
        "gateway", "--threads", 1, *options, environment=cluster.environment
    ) as gateway:
        assert gateway.send_request("GET", "/tokens/latest/key").body == b"old"
        with keep_paused(gateway):
            cluster.stop()
            shutil.rmtree(cluster.directory)
            backup_directory.rename(cluster.directory)
            cluster.start()
        yield gateway


def test_latest_follows_a_restore_of_every_disk_without_a_recovery(start_cluster, tmp_path):
    cluster = start_cluster(host_count=1)
    with serve_across_restore_of_every_disk(cluster, tmp_path / "backup") as gateway:
        rest = {"Range": "bytes=1-"}
        assert gateway.send_request("GET", "/tokens/latest/key", rest).status == 412
        assert cluster.publish("tokens", {"key": b"one"}) == 2
        response = gateway.send_request("GET", "/tokens/latest/key")
        assert (response.body, response.headers["x-amz-meta-tidepool-version"]) == (b"one", "2")
        # The catalog's versions are equal, but the range may continue the lost one.
        assert gateway.send_request("GET", "/tokens/latest/key", rest).status == 412


@pytest.mark.parametrize("pin_timeout", ["1ms", "10m"])
def test_a_reused_number_is_refused(start_cluster, tmp_path, pin_timeout):
    cluster = start_cluster(host_count=1)
    options = ["--pin-timeout", pin_timeout]
    with serve_across_restore_of_every_disk(cluster, tmp_path / "backup", *options) as gateway:
        assert cluster.publish("tokens", {"key": b"new"}) == 2

        def is_refused():
            response = gateway.send_request("GET", "/tokens/2/key", {"Range": "bytes=1-"})
            assert response.body != b"ew"
            return response.status == 412

        wait_until(is_refused)
        assert gateway.send_request("GET", "/tokens/latest/key").body == b"new"
        for path in ("/tokens/2/key", "/tokens?prefix=2/"):
            assert gateway.send_request("GET", path).status == 412
        assert gateway.send_request("GET", "/tokens/1/key").body == b"one"
    with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
        assert gateway.send_request("GET", "/tokens/2/key").body == b"new"


def test_an_open_version_is_readable_without_the_metadata_service(start_cluster, dataset):
    cluster = start_cluster(host_count=1)
    cluster.publish(dataset, {"key": b"text"})
    with run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway:
        assert gateway.send_request("HEAD", f"/{dataset}/1/key").status == 200
        with contextlib.ExitStack() as stack:
            for process in cluster.get_processes("meta"):
                process.pause()
                stack.callback(process.resume)
            assert gateway.send_request("GET", f"/{dataset}/1/key").body == b"text"


def test_a_download_of_latest_continues_without_the_metadata_service(start_cluster, dataset):
    cluster = start_cluster("--set=client.metadata_timeout=10m", host_count=1)
    cluster.publish(dataset, {"key": b"text"})
    path = f"/{dataset}/latest/key"
    with (
        run_server("gateway", environment=cluster.environment) as gateway,
        contextlib.ExitStack() as stack,
    ):
        etag = gateway.send_request("HEAD", path).headers["ETag"]
        for process in cluster.get_processes("meta"):
            process.pause()
            stack.callback(process.resume)
        headers = {"Range": "bytes=1-", "If-Match": etag}
        assert gateway.send_request("GET", path, headers).body == b"ext"


def test_a_missing_blob_is_not_reported_as_a_missing_key(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"text" * 100_000})
    cluster.list_blobs(dataset)[-1].unlink()
    assert gateway.send_request("GET", f"/{dataset}/1/key").status == 500

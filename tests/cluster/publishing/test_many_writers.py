"""Writers of one draft whose source is busy with the others for longer than `retry_timeout`."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import KIB, make_bytes

CONTENT = make_bytes(64 * KIB)
NAMES = [f"rank-{rank}" for rank in range(32)]
RETRY_TIMEOUT_SECONDS = 5
TRANSFER_SECONDS = 16
SETTINGS = ["--set", f"client.source.retry_timeout={RETRY_TIMEOUT_SECONDS}s"]


def save_checkpoint(cluster):
    """Commits one object of each writer, which has its own client as a rank has."""
    config = cluster.client_config
    committer = tidepool.Client(config).publish("checkpoint")

    def write_object(name):
        with tidepool.Client(config).join_draft(committer.handle, name) as draft:
            draft.write(name, CONTENT)

    with ThreadPoolExecutor(len(NAMES)) as pool:
        list(pool.map(write_object, NAMES))
    committer.commit(NAMES)
    report = cluster.run_json("verify", "checkpoint")
    assert (report["object_count"], report["damaged_count"]) == (len(NAMES), 0)


def test_writers_wait_for_a_busy_source_server(start_cluster):
    cluster = start_cluster(*SETTINGS, host_count=0)
    write_rate = len(NAMES) * len(CONTENT) // TRANSFER_SECONDS
    cluster.set_source_limits(f"max_pending_requests = 8\nwrite_rate = {write_rate}")
    save_checkpoint(cluster)
    source = cluster.processes["source"]
    assert source.get_metric("tidepool_source_server_refused_requests_total") > len(NAMES)
    written_size = source.get_metric("tidepool_source_server_written_bytes_total")
    assert written_size == pytest.approx(len(NAMES) * len(CONTENT), rel=0.05)


def test_writers_wait_for_a_busy_s3_store_and_do_not_probe_it(start_cluster, minio, monkeypatch):
    upload_lock = threading.Lock()
    refused_paths, probe_paths = [], []

    def admit_one_upload(request):
        if request.path.endswith(".checksum-probe"):
            probe_paths.append(request.path)
        if request.command != "PUT" or len(request.body) < len(CONTENT):
            return None
        if not upload_lock.acquire(blocking=False):
            refused_paths.append(request.path)
            return 503, "SlowDown"
        time.sleep(TRANSFER_SECONDS / len(NAMES))
        upload_lock.release()
        return None

    with run_s3_proxy(minio, admit_one_upload) as environment:
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster(
            "--source", source, *SETTINGS, host_count=0, environment=environment
        )
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        save_checkpoint(cluster)
    assert len(refused_paths) > len(NAMES)
    assert len(probe_paths) < len(NAMES) / 4


def test_upload_is_repeated_without_expect_after_status_417(start_cluster, minio):
    statuses = []

    def refuse_first_upload_and_expect(request):
        if "expect" in request.headers:
            statuses.append(417)
            return 417, "ExpectationFailed"
        if request.command == "PUT" and len(request.body) >= len(CONTENT) and not statuses:
            statuses.append(503)
            return 503, "SlowDown"
        return None

    with run_s3_proxy(minio, refuse_first_upload_and_expect) as environment:
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        assert cluster.publish("model", {"weights": CONTENT}) == 1
        report = cluster.run_json("verify", "model")
    assert (report["object_count"], report["damaged_count"]) == (1, 0)
    assert statuses[:2] == [503, 417]


def test_writer_with_its_own_location_probes_the_store(start_cluster, minio):
    probe_paths = []

    def record_probe(request):
        if request.path.endswith(".checksum-probe"):
            probe_paths.append(request.path)

    with run_s3_proxy(minio, record_probe) as environment:
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("first", {"weights": CONTENT})
        probe_paths.clear()
        cluster.publish("second", {"weights": CONTENT})
        assert not probe_paths
        with cluster.client_config.open("a") as file:
            file.write(f'\n[source]\nurl = "{source}"\n')
        cluster.publish("third", {"weights": CONTENT})
        assert probe_paths

"""Store behavior that an import or a commit cannot compensate for, each case with a control."""

import contextlib
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import MIB

RETRY_TIMEOUT_S = 3


def store_key_below_an_object(minio):
    """Returns a bucket with the objects `a`, `a/x` and `b`."""
    bucket = minio.create_bucket()
    for key in ["a", "a/x", "b"]:
        minio.make_client().put_object(Bucket=bucket, Key=key, Body=b"content")
    return bucket


def import_keys(start_cluster, minio, bucket):
    root = f"s3://{bucket}"
    cluster = start_cluster(f"--import-root={root}", host_count=0, environment=minio.environment)
    cluster.run("import", "tokens", root)
    with tidepool.Client(cluster.client_config).open("tokens") as version:
        return version.list_keys()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no listing of MinIO has the key")
def test_import_includes_a_key_below_an_object(start_cluster, minio):
    assert "a/x" in import_keys(start_cluster, minio, store_key_below_an_object(minio))


def test_minio_lists_a_key_below_an_object_only_after_its_deletion(start_cluster, minio):
    bucket, client = store_key_below_an_object(minio), minio.make_client()
    assert client.get_object(Bucket=bucket, Key="a/x")["Body"].read() == b"content"
    for prefix in ["", "a", "a/"]:
        listing = client.list_objects_v2(Bucket=bucket, Prefix=prefix)
        assert "a/x" not in [entry["Key"] for entry in listing.get("Contents", [])]
    client.delete_object(Bucket=bucket, Key="a")
    assert import_keys(start_cluster, minio, bucket) == ["a/x", "b"]


@contextlib.contextmanager
def upload_continuously(draft):
    is_stopped = threading.Event()

    def upload_objects():
        while not is_stopped.wait(RETRY_TIMEOUT_S / 6):
            draft.write(secrets.token_hex(), bytes(5 * MIB))

    with ThreadPoolExecutor() as executor:
        uploads = executor.submit(upload_objects)
        try:
            yield
        finally:
            is_stopped.set()
        uploads.result()


@pytest.mark.xfail(
    strict=True, raises=tidepool.DeadlineExceededError, reason="the probe has a fixed timeout"
)
def test_commit_outlasts_refused_reads_while_another_draft_uploads(
    start_cluster, minio, monkeypatch
):
    bucket, refuses_reads = create_public_bucket(minio), threading.Event()

    def refuse_reads(request):
        is_refused = refuses_reads.is_set() and request.command in {"GET", "HEAD"}
        return (503, "SlowDown") if is_refused else None

    with run_s3_proxy(minio, refuse_reads) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        timeouts = [
            "meta.source.retry_timeout",
            "client.source.retry_timeout",
            "client.metadata_timeout",
        ]
        settings = [f"--set={name}={RETRY_TIMEOUT_S}s" for name in timeouts]
        cluster = start_cluster(
            f"--source=s3://{bucket}", *settings, host_count=0, environment=environment
        )
        client = tidepool.Client(cluster.client_config)
        draft, other_draft = client.publish("tokens"), client.publish("checkpoint")
        for each_draft in (other_draft, draft):
            each_draft.write("key", bytes(5 * MIB))
        draft.finish()
        refusal_timer = threading.Timer(10 * RETRY_TIMEOUT_S, refuses_reads.clear)
        with upload_continuously(other_draft):
            refuses_reads.set()
            refusal_timer.start()
            try:
                draft.commit()
            finally:
                refusal_timer.cancel()
                refuses_reads.clear()
                draft.commit()  # The control: the draft is still open.
                assert cluster.list_versions("tokens") == [1]

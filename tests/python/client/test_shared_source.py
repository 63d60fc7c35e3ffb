"""What one publisher can do to a source that it shares with others."""

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import time

import boto3
import pytest

import tidepool
from tests.support.cluster import make_tls_context, send_http_request, wait_until
from tests.support.documentation import extract_example
from tests.support.minio import ACCESS_KEY, REGION, SECRET_KEY
from tests.support.trees import MIB, write_tree


def predict_blob_names(blob):
    return [f"{blob.name.rpartition('-')[0]}-{sequence}.0" for sequence in (1, 2, 3)]


def test_upload_cleanup_follows_no_link(start_cluster, tmp_path):
    unrelated_file = write_tree(tmp_path / "outside", {"file": b"content"}) / "file"
    os.utime(unrelated_file, (0, 0))
    source = write_tree(tmp_path / "source", {})
    (source / ".tidepool-uploads").symlink_to(unrelated_file.parent)
    start_cluster("--source", source, host_count=0).publish("model", {"weights": b"content"})
    assert unrelated_file.exists()


def test_other_publisher_cannot_occupy_the_blob_names_of_a_draft(start_cluster):
    cluster = start_cluster("--secure", host_count=0)
    address = cluster.processes["source"].address
    cluster.run("init", cluster.credentials, "--name=other", "--role=publisher")
    tls = make_tls_context(cluster.credentials, "other")
    config = cluster.directory / "publisher.toml"
    config.write_text(cluster.client_config.read_text().replace("/admin.", "/publisher."))
    with tidepool.connect(config).publish("model") as draft:
        draft.write("first", bytes(5 * MIB))
        draft.preview()
        blob = cluster.list_blobs("model")[-1]
        for name in predict_blob_names(blob):
            for shard in range(64):
                path = f"/tidepool/datasets/model/{shard:02x}/{blob.parent.name}/{name}"
                assert send_http_request(address, path, method="PUT", body=b"", tls=tls)[0] == 403
        draft.write("second", bytes(5 * MIB))
    assert {path.name for path in cluster.list_blobs("model")} & set(predict_blob_names(blob))


def test_stalled_uploads_do_not_block_a_publish(start_cluster):
    settings = ["source.limits.max_pending_requests=64", "client.source.retry_timeout=2s"]
    cluster = start_cluster("--set", *settings, host_count=0)
    host, port = cluster.processes["source"].address.split(":")
    with contextlib.ExitStack() as stack:
        for index in range(20):
            connection = stack.enter_context(socket.create_connection((host, int(port))))
            head = f"PUT /tidepool/stalled-{index} HTTP/1.1\r\nHost: {host}\r\nContent-Length: 1000"
            connection.sendall(f"{head}\r\n\r\n".encode())
        source = cluster.processes["source"]
        wait_until(lambda: source.get_metric("tidepool_source_server_refused_requests_total") > 0)
        cluster.publish("model", {"weights": b"content"})


def test_slow_upload_keeps_its_slot(start_cluster):
    cluster = start_cluster(host_count=0)
    address = cluster.processes["source"].address
    cluster.stop("--only", "meta")
    cluster.set_source_limits("max_pending_requests = 4")

    def generate_body():
        for _ in range(40):
            yield b"x"
            time.sleep(0.05)
            statuses.add(send_http_request(address, "/tidepool/other", method="PUT", body=b"")[0])

    def upload_slowly():
        with (
            contextlib.closing(http.client.HTTPConnection(address)) as connection,
            contextlib.suppress(OSError),
        ):
            connection.request("PUT", "/tidepool/slow", generate_body(), {"Content-Length": 40})
            return connection.getresponse().status == 200 and 503 in statuses
        return False

    statuses = set()
    # An attempt fails if this process is descheduled before its first bytes.
    wait_until(upload_slowly, timeout_s=30)


def test_paused_publisher_yields_its_slot_and_resumes(start_cluster, tmp_path):
    cluster = start_cluster(host_count=0)
    source = cluster.processes["source"]
    write_tree(tmp_path, {"weights": bytes(64 * MIB)})
    cluster.set_source_limits("max_pending_requests = 4\nwrite_rate = 1000000")
    with cluster.spawn("publish", "paused", tmp_path) as publisher, contextlib.ExitStack() as stack:
        wait_until(lambda: source.get_metric("tidepool_source_server_written_bytes_total") > MIB)
        publisher.send_signal(signal.SIGSTOP)
        stack.callback(publisher.communicate)
        stack.callback(publisher.send_signal, signal.SIGCONT)
        cluster.set_source_limits("max_pending_requests = 4")
        cluster.publish("model", {"weights": b"content"})
        cluster.set_source_limits("")
    assert publisher.returncode == 0
    assert cluster.run_json("verify", "paused")["damaged_count"] == 0


def issue_team_credentials(minio, bucket, team):
    """Returns the environment of a publisher with the documented policy for MinIO."""
    text = re.split(r"\n\n(?=\{)", extract_example("source.md", "json"))[1]
    policy = json.loads(
        text.replace("BUCKET", bucket).replace("PREFIX", "pool").replace("TEAM", team)
    )
    del policy["Statement"][-1]["Condition"]
    session = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name=REGION)
    credentials = session.client("sts", endpoint_url=minio.endpoint).assume_role(
        RoleArn="arn:aws:iam:::role/unused", RoleSessionName=team, Policy=json.dumps(policy)
    )["Credentials"]
    return {
        "AWS_ACCESS_KEY_ID": credentials["AccessKeyId"],
        "AWS_SECRET_ACCESS_KEY": credentials["SecretAccessKey"],
        "AWS_SESSION_TOKEN": credentials["SessionToken"],
    }


def test_documented_policy_protects_the_blobs_of_another_team(start_cluster, minio):
    bucket = minio.create_bucket()
    cluster = start_cluster(
        "--source", f"s3://{bucket}/pool", host_count=0, environment=minio.environment
    )
    for team in ("vision", "speech"):
        credentials = issue_team_credentials(minio, bucket, team)
        cluster.environment |= credentials
        cluster.publish(f"{team}-model", {"weights": b"content"})
    s3 = boto3.Session(*credentials.values(), REGION).client("s3", endpoint_url=minio.endpoint)
    key = minio.make_client().list_objects_v2(Bucket=bucket, Prefix="pool/datasets/vision-")[
        "Contents"
    ][0]["Key"]
    for operation, target in (
        (s3.put_object, key),
        (s3.put_object, key + "1"),
        (s3.delete_object, key),
    ):
        with pytest.raises(s3.exceptions.ClientError, match="AccessDenied"):
            operation(Bucket=bucket, Key=target)
    assert cluster.run("cat", "vision-model/weights").stdout == b"content"

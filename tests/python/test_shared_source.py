"""What one publisher can do to a source that it shares with others."""

import contextlib
import os
import socket
import stat

import pytest

import tidepool
from tests.support.cluster import make_tls_context, send_http_request
from tests.support.trees import MIB, write_tree


def test_upload_cleanup_follows_no_link(start_cluster, tmp_path):
    unrelated_file = write_tree(tmp_path / "outside", {"file": b"content"}) / "file"
    os.utime(unrelated_file, (0, 0))
    source = write_tree(tmp_path / "source", {})
    (source / ".tidepool-uploads").symlink_to(unrelated_file.parent)
    start_cluster("--source", source, host_count=0).publish("model", {"weights": b"content"})
    assert unrelated_file.exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the group may write every blob")
def test_blobs_in_a_shared_directory_are_not_writable_by_its_group(start_cluster, tmp_path):
    tmp_path.chmod(0o2770)
    cluster = start_cluster("--source", tmp_path, host_count=0)
    cluster.publish("model", {"weights": b"content"})
    blob = tmp_path / cluster.run_json("plan", "model/weights")[0]["blob"]
    assert not blob.stat().st_mode & stat.S_IWGRP


@pytest.mark.xfail(
    strict=True, raises=tidepool.AlreadyExistsError, reason="a draft's blob names are sequential"
)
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
        prefix = f"{blob.parent.name}/{blob.name.partition('-')[0]}"
        for shard in range(64):
            for number in range(1, 6):
                path = f"/tidepool/datasets/model/{shard:02x}/{prefix}-{number}.0"
                send_http_request(address, path, method="PUT", body=b"", tls=tls)
        draft.write("second", bytes(5 * MIB))


@pytest.mark.xfail(
    raises=AssertionError, reason="an upload that waits for its client counts as busy"
)
def test_stalled_uploads_do_not_block_a_publish(start_cluster):
    settings = ["source.limits.max_pending_requests=64", "client.source.retry_timeout=2s"]
    cluster = start_cluster("--set", *settings, host_count=0)
    host, port = cluster.processes["source"].address.split(":")
    with contextlib.ExitStack() as stack:
        for index in range(20):
            connection = stack.enter_context(socket.create_connection((host, int(port))))
            head = f"PUT /tidepool/stalled-{index} HTTP/1.1\r\nHost: {host}\r\nContent-Length: 1000"
            connection.sendall(f"{head}\r\n\r\n".encode())
        cluster.publish("model", {"weights": b"content"})

"""`tidepool source` as a real process, with real sockets, files and certificates."""

import contextlib
import http.client
import json
import socket
from concurrent.futures import ThreadPoolExecutor

import boto3
import pytest

from tests.support.cluster import make_tls_context, run_tidepool, wait_until
from tests.support.servers import run_server
from tests.support.trees import MIB, make_bytes, read_tree


@pytest.fixture
def config_file(tmp_path):
    path = tmp_path / "source.toml"
    path.write_text('directory = "data"\nthread_count = 3\n')
    return path


@pytest.fixture
def source(config_file):
    with run_server("source", config_file) as server:
        yield server


def get_stats(source):
    return json.loads(source.send_request("GET", "/_admin/stats").body)


def set_limits(source, text):
    return source.send_request("PUT", "/_admin/limits", body=text)


def send_raw_request(source, request):
    host, port = source.address.split(":")
    connection = socket.create_connection((host, port))
    connection.sendall(request)
    return connection


def test_boto3_writes_reads_lists_and_deletes(source, tmp_path):
    client = boto3.client(
        "s3",
        "us-east-1",
        endpoint_url=source.endpoint,
        aws_access_key_id="-",
        aws_secret_access_key="-",
    )
    objects = {"a b/ü+%": make_bytes(3 * MIB + 1), "empty": b"", "z": b"z"}
    for key, content in objects.items():
        response = client.put_object(Bucket="bucket", Key=key, Body=content)
        assert response["ResponseMetadata"]["RetryAttempts"] == 0
    assert read_tree(tmp_path / "data/bucket") == objects
    response = client.get_object(Bucket="bucket", Key="a b/ü+%", Range="bytes=5-")
    assert response["Body"].read() == objects["a b/ü+%"][5:]
    wait_until(lambda: get_stats(source)["read_bytes"] == 3 * MIB - 4)
    pages = client.get_paginator("list_objects_v2").paginate(Bucket="bucket", MaxKeys=2)
    assert list(pages.search("Contents[].Key")) == list(objects)
    for key in objects:
        client.delete_object(Bucket="bucket", Key=key)
    assert not (tmp_path / "data/bucket").exists()


def test_one_of_many_conditional_puts_succeeds(source):
    def put_record(index):
        return source.send_request("PUT", "/b/x/record", {"If-None-Match": "*"}, str(index)).status

    with ThreadPoolExecutor(16) as executor:
        statuses = list(executor.map(put_record, range(16)))
    assert sorted(statuses) == [200] + [412] * 15
    assert int(source.send_request("GET", "/b/x/record").body) == statuses.index(200)


def test_puts_succeed_while_deletes_prune_their_directory(source):
    def put_and_delete(index):
        path = f"/b/x/y/{index}"
        return [source.send_request(method, path).status for method in ("PUT", "GET", "DELETE")]

    with ThreadPoolExecutor(3) as executor:
        assert list(executor.map(put_and_delete, range(100))) == [[200, 200, 204]] * 100


@pytest.mark.parametrize("path", ["/../source.toml", "/b/%2e%2e/%2e%2e/source.toml", "/b/a%00"])
def test_a_key_cannot_leave_the_directory(source, path):
    for method in ("GET", "PUT", "DELETE"):
        assert source.send_request(method, path).status == 400


def test_corrupt_and_interrupted_uploads_leave_no_file(source, tmp_path):
    headers = {"x-amz-checksum-crc64nvme": "rosUhgp5mIg="}
    assert b"BadDigest" in source.send_request("PUT", "/b/key", headers, "123456780").body
    head = b"PUT /b/key HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n"
    with send_raw_request(source, head + bytes(MIB)):
        wait_until(lambda: get_stats(source)["written_bytes"] >= MIB)
    wait_until(lambda: not any(path.is_file() for path in (tmp_path / "data").rglob("*")))


def test_the_queue_is_bounded_and_drops_disconnected_clients(source):
    source.send_request("PUT", "/b/key", body=bytes(MIB))
    assert set_limits(source, "read_rate = 1\nmax_pending_requests = 8").status == 200
    request = b"GET /b/key HTTP/1.1\r\n\r\n"
    with contextlib.ExitStack() as connections:
        for _ in range(4):
            connections.enter_context(send_raw_request(source, request))
        wait_until(lambda: get_stats(source)["pending_count"] == 4)
        assert b"SlowDown" in source.send_request("GET", "/b/key").body
        assert source.send_request("PUT", "/b/other", body="x").status == 503
    wait_until(lambda: get_stats(source)["pending_count"] == 0)
    set_limits(source, 'read_rate = "1 GiB/s"')
    assert source.send_request("GET", "/b/key").body == bytes(MIB)


def test_an_unknown_limit_is_named(source):
    response = set_limits(source, "read_speed = 5")
    assert response.status == 400
    assert b"read_speed" in response.body


def test_a_second_server_cannot_share_the_port(source, config_file):
    result = run_tidepool("source", config_file, "--listen", source.address, exit_code=None)
    assert result.returncode != 0
    assert "in use" in result.stderr


def test_downloads_that_wait_for_their_clients_block_no_upload(source):
    source.send_request("PUT", "/b/large", body=bytes(32 << 20))
    source.send_request("PUT", "/_admin/limits", body="max_pending_requests = 16")
    with contextlib.ExitStack() as stack:
        for _ in range(6):
            connection = http.client.HTTPConnection(source.address)
            stack.callback(connection.close)
            connection.request("GET", "/b/large")
            assert stack.enter_context(connection.getresponse()).status == 200
        wait_until(lambda: source.send_request("PUT", "/b/other", body="x").status == 200, 20)


def test_certificates_and_roles(config_file, tmp_path):
    credentials = tmp_path / "credentials"
    run_tidepool("init", credentials)
    with config_file.open("a") as file:
        file.write(
            '[security]\nca_file = "credentials/ca.crt"\n'
            'certificate_file = "credentials/source.crt"\nkey_file = "credentials/source.key"\n'
        )
    with run_server("source", config_file) as source:

        def get_status(identity, method, path):
            tls = make_tls_context(credentials, identity)
            return source.send_request(method, path, tls=tls).status

        for key in ("tokens", "tokens/00", f"tokens/00/{'a' * 32}", "tokens" + "/a" * 40):
            assert get_status("publisher", "PUT", f"/tidepool/datasets/{key}") == 403
        blob = f"/tidepool/datasets/tokens/00/{'a' * 32}/blob"
        assert get_status("publisher", "PUT", blob) == 200
        assert get_status("publisher", "PUT", blob) == 412
        for identity in ("reader", "node"):
            assert get_status(identity, "GET", blob) == 200
        assert get_status("reader", "PUT", blob + "-2") == 403
        assert get_status("node", "PUT", blob + "-2") == 200  # A node uploads snapshots.
        assert get_status("node", "PUT", blob) == 412
        for identity in ("reader", "node", "publisher"):
            assert get_status(identity, "DELETE", blob) == 403
            assert get_status(identity, "PUT", "/tidepool/control/record") == 403
            assert get_status(identity, "PUT", "/_admin/limits") == 403
        assert get_status("publisher", "PUT", "/tidepool/datasets/../control/record") == 403
        assert get_status("admin", "PUT", "/tidepool/datasets/../control/record") == 400
        assert get_status("admin", "DELETE", blob) == 204
        with pytest.raises(OSError, match=r"certificate required|reset|EOF|Broken pipe"):
            get_status(None, "GET", blob)

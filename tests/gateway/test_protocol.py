"""Ranges, conditions, listings, errors and the meaning of "latest"."""

import contextlib
import http.client
import itertools
import time

import pytest
from botocore.exceptions import ClientError

from tests.support.cluster import fetch_response, wait_until
from tests.support.etcd import start_without_elections
from tests.support.servers import run_server
from tests.support.trees import MIB, make_bytes


def test_ranges_and_conditions(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"0123456789"})
    path = f"/{dataset}/1/key"
    head = gateway.send_request("HEAD", path).headers
    assert (head["Content-Length"], head["x-amz-meta-tidepool-version"]) == ("10", "1")
    for headers, expected in [
        ({"Range": "bytes=2-4"}, (206, b"234", "bytes 2-4/10")),
        ({"Range": "bytes=8-99", "If-Match": head["ETag"]}, (206, b"89", "bytes 8-9/10")),
        ({"Range": "bytes=-1", "If-Range": head["ETag"]}, (206, b"9", "bytes 9-9/10")),
        ({"Range": "bytes=-1", "If-Range": '"other"'}, (200, b"0123456789", None)),
        ({"If-None-Match": '"other", ' + head["ETag"]}, (304, b"", None)),
        ({"If-Modified-Since": head["Last-Modified"]}, (304, b"", None)),
    ]:
        response = gateway.send_request("GET", path, headers)
        assert (response.status, response.body, response.headers["Content-Range"]) == expected
    for headers, status in [
        ({"Range": "bytes=10-"}, 416),
        ({"If-Match": '"other"'}, 412),
        ({"If-Unmodified-Since": "Sun, 06 Nov 1994 08:49:37 GMT"}, 412),
    ]:
        assert gateway.send_request("GET", path, headers).status == status


def list_expected_entries(keys, prefix, delimiter):
    entries = set()
    for key in keys:
        if key.startswith(prefix):
            index = key.find(delimiter, len(prefix)) if delimiter else -1
            entries.add(key if index < 0 else key[: index + 1])
    return sorted(entries)


def get_entries(page):
    keys = [entry["Key"] for entry in page.get("Contents", [])]
    return sorted(keys + [entry["Prefix"] for entry in page.get("CommonPrefixes", [])])


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listings_match_a_model(s3, cluster, dataset, operation):
    names = ["a-1", "a/b +%", "a/c/d", "z\x01ü"]
    for _ in range(2):
        cluster.publish(dataset, dict.fromkeys(names, b""))
    keys = [f"{version}/{name}" for version in (1, 2) for name in names]
    prefixes = ["", "2", "la", "1/", "2/a", "2/a/", "1/missing"]
    for prefix, delimiter, page_size in itertools.product(prefixes, ["", "/"], [1, 3, 4, 1000]):
        pages = s3.get_paginator(operation).paginate(
            Bucket=dataset, Prefix=prefix, Delimiter=delimiter, MaxKeys=page_size
        )
        entries = [entry for page in pages for entry in get_entries(page)]
        assert entries == list_expected_entries(keys, prefix, delimiter), (prefix, page_size)
    assert get_entries(s3.list_objects_v2(Bucket=dataset, StartAfter="2/a/c")) == keys[6:]
    assert s3.list_objects_v2(Bucket=dataset, MaxKeys=0)["KeyCount"] == 0


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
@pytest.mark.parametrize("prefix", ["1/", "1/directory/", "3/", "0/", "step-100/", "other/"])
def test_listing_a_deleted_or_unpublished_version_fails(s3, cluster, dataset, operation, prefix):
    for _ in range(2):
        cluster.publish(dataset, {"directory/key": b""}, "--draft=step-100")
    cluster.run("delete", f"{dataset}@1")
    segment = prefix.partition("/")[0]
    with pytest.raises(ClientError, match=f'NoSuchBucket.*no version "{segment}"'):
        getattr(s3, operation)(Bucket=dataset, Prefix=prefix)


def test_errors_name_their_cause(s3, cluster, dataset):
    cluster.publish(dataset, {"key": b"x"})
    for bucket, key, message in [
        ("missing", "1/key", "NoSuchBucket"),
        (dataset, "1/missing", "NoSuchKey.*missing"),
        (dataset, "2/key", "NoSuchKey.*no version"),
        (dataset, "key", "NoSuchKey.*VERSION/KEY"),
    ]:
        with pytest.raises(ClientError, match=message):
            s3.get_object(Bucket=bucket, Key=key)
    with pytest.raises(ClientError, match="NotImplemented"):
        s3.get_object_acl(Bucket=dataset, Key="1/key")
    for write in (s3.put_object, s3.delete_object, s3.create_multipart_upload):
        with pytest.raises(ClientError, match=r"MethodNotAllowed.*read-only"):
            write(Bucket=dataset, Key="1/key")


def test_an_idle_download_loses_its_pin_but_cannot_mix_versions(cluster, dataset):
    cluster.publish(dataset, {"key": b"old-old"})
    path, rest = f"/{dataset}/latest/key", {"Range": "bytes=3-"}
    with run_server("gateway", "--pin-timeout", "100ms", environment=cluster.environment) as server:
        assert server.send_request("HEAD", path).status == 200
        cluster.wait_for_pin_count(dataset, 0)
        assert server.send_request("GET", path, rest).body == b"-old"
        cluster.wait_for_pin_count(dataset, 0)
        cluster.publish(dataset, {"key": b"new-new"})
        assert b"2/key" in server.send_request("GET", path, rest).body
        cluster.wait_for_pin_count(dataset, 0)
        cluster.run("delete", f"{dataset}@1")
        assert server.send_request("GET", path, rest).status == 412


def test_a_slow_part_keeps_its_download_bound_to_its_version(cluster, dataset):
    """The part exceeds the socket buffers, so its response lasts until the client reads it."""
    content = b"old" * (16 * MIB)
    cluster.publish(dataset, {"key": content})
    path = f"/{dataset}/latest/key"
    with (
        run_server("gateway", "--pin-timeout", "100ms", environment=cluster.environment) as server,
        contextlib.closing(http.client.HTTPConnection(server.address)) as connection,
    ):
        connection.request("GET", path)
        slow_part = connection.getresponse()
        cluster.publish(dataset, {"key": b"new"})
        cluster.run("delete", f"{dataset}@1")
        assert server.send_request("HEAD", f"/{dataset}/2/key").status == 200
        cluster.wait_for_pin_count(f"{dataset}@2", 0)

        headers = {"Range": "bytes=0-2", "If-Match": slow_part.headers["ETag"]}
        assert server.send_request("GET", path, headers).body == b"old"


@pytest.mark.parametrize("is_old_version_deleted", [False, True])
def test_a_download_cannot_mix_versions_across_gateways(
    gateway, cluster, dataset, is_old_version_deleted
):
    """The second gateway is in the state of a restarted one, or of one behind a load balancer."""
    cluster.publish(dataset, {"key": b"old-old"})
    path, rest = f"/{dataset}/latest/key", {"Range": "bytes=3-"}
    with run_server("gateway", environment=cluster.environment) as first_gateway:
        assert first_gateway.send_request("GET", path, {"Range": "bytes=0-2"}).body == b"old"
    cluster.publish(dataset, {"key": b"new-new", "other": b"other"})
    if is_old_version_deleted:
        cluster.run("delete", f"{dataset}@1")
    assert gateway.send_request("GET", path, rest).status == 412
    assert gateway.send_request("GET", f"/{dataset}/latest/other").body == b"other"
    assert gateway.send_request("GET", path, rest).status == 412


def test_reopening_at_another_gateway_cannot_mix_versions(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"old-old"})
    path, rest = f"/{dataset}/latest/key", {"Range": "bytes=3-"}
    with run_server("gateway", environment=cluster.environment) as first_gateway:
        assert first_gateway.send_request("GET", path, {"Range": "bytes=0-2"}).body == b"old"
    cluster.publish(dataset, {"key": b"new-new"})
    assert gateway.send_request("HEAD", path).status == 200
    response = gateway.send_request("GET", path, rest)
    assert response.status == 412
    assert b"2/key" in response.body
    assert b"HEAD" not in response.body
    assert gateway.send_request("GET", f"/{dataset}/2/key", rest).body == b"-new"


@pytest.mark.parametrize("is_same_gateway", [False, True])
def test_deleting_the_newest_version_cannot_mix_versions(
    gateway, cluster, dataset, is_same_gateway
):
    for content in (b"old-old", b"new-new"):
        cluster.publish(dataset, {"key": content})
    path, rest = f"/{dataset}/latest/key", {"Range": "bytes=3-"}
    with run_server("gateway", environment=cluster.environment) as other_gateway:
        first_gateway = gateway if is_same_gateway else other_gateway
        assert first_gateway.send_request("GET", path).body == b"new-new"
    cluster.run("delete", f"{dataset}@2")
    assert gateway.send_request("GET", path, rest).status == 412
    assert gateway.send_request("GET", path).body == b"old-old"


def test_a_date_condition_cannot_hide_a_change_of_latest(gateway, cluster, dataset):
    """Consecutive versions usually share their second, and a deletion moves the date backwards."""
    path = f"/{dataset}/latest/key"

    def get_if_modified(previous):
        condition = {"If-Modified-Since": previous.headers["Last-Modified"]}
        return gateway.send_request("GET", path, condition)

    cluster.publish(dataset, {"key": b"1"})
    response = gateway.send_request("GET", path)
    assert get_if_modified(response).status == 304
    for content in (b"2", b"3", b"4"):
        cluster.publish(dataset, {"key": content})
        response = get_if_modified(response)
        assert response.body == content
    cluster.run("delete", f"{dataset}@4")
    assert get_if_modified(response).body == b"3"


def test_if_match_keeps_a_download_in_its_version(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"old-old"})
    path, rest = f"/{dataset}/latest/key", {"Range": "bytes=3-"}
    etag = gateway.send_request("HEAD", path).headers["ETag"]
    cluster.publish(dataset, {"key": b"new-new"})
    assert gateway.send_request("GET", path, rest).status == 412
    assert gateway.send_request("GET", path, rest | {"If-Match": etag}).body == b"-old"


def test_a_range_of_a_changed_object_requires_if_match_after_head(cluster, dataset):
    for content in (b"old-old", b"new-new"):
        cluster.publish(dataset, {"key": content, "unchanged": b"same"})
    path, rest = f"/{dataset}/latest/key", {"Range": "bytes=3-"}
    with run_server("gateway", environment=cluster.environment) as server:
        etag = server.send_request("HEAD", path).headers["ETag"]
        assert server.send_request("GET", path, rest).status == 412
        assert server.send_request("GET", path, rest | {"If-Match": etag}).body == b"-new"
        assert server.send_request("GET", f"/{dataset}/latest/unchanged", rest).body == b"e"


def test_a_download_continues_after_a_pause(gateway, cluster, dataset):
    """The pause exceeds the TCP user timeout of other connections, but not the documented 60 s."""
    content = make_bytes(48 * MIB)
    cluster.publish(dataset, {"key": content})
    with contextlib.closing(http.client.HTTPConnection(gateway.address)) as connection:
        connection.request("GET", f"/{dataset}/1/key")
        response = connection.getresponse()
        time.sleep(40)
        assert response.read() == content


def test_corruption_ends_the_response_before_a_wrong_byte(gateway, cluster, dataset):
    content = make_bytes(8 * MIB)
    cluster.publish(dataset, {"key": content})
    with cluster.list_blobs(dataset)[-1].open("r+b") as blob:
        blob.seek(3 * MIB)
        blob.write(b"corrupt")
    with pytest.raises(http.client.IncompleteRead) as failure:
        gateway.send_request("GET", f"/{dataset}/1/key")
    assert content.startswith(failure.value.partial)
    response = gateway.send_request("GET", f"/{dataset}/1/key", {"Range": f"bytes={3 * MIB}-"})
    assert response.status == 500
    assert b"checksum" in response.body


def test_open_version_is_served_while_other_requests_wait_for_metadata(start_cluster):
    cluster = start_cluster("--set=client.metadata_timeout=10m", host_count=1)
    cluster.publish("tokens", {"key": b"content"})
    with (
        run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway,
        contextlib.ExitStack() as stack,
    ):
        assert gateway.send_request("GET", "/tokens/1/key").status == 200
        for meta in cluster.get_processes("meta"):
            meta.pause()
            stack.callback(meta.resume)
        for _ in range(64):
            connection = http.client.HTTPConnection(gateway.address)
            stack.callback(connection.close)
            connection.request("GET", "/tokens/latest/key")

        assert gateway.send_request("GET", "/tokens/1/key").body == b"content"
        assert gateway.send_request("GET", "/tokens?prefix=1/").status == 200
        assert gateway.send_request("GET", "/tokens/1/absent").status == 404


def test_cached_object_is_served_while_other_requests_wait_for_the_source(start_cluster):
    cluster = start_without_elections(start_cluster, host_count=1)
    cluster.publish("uncached", {f"key-{index}": b"uncached" for index in range(3000)})
    cluster.publish("cached", {"key": b"cached"})
    with (
        run_server("gateway", "--threads", 1, environment=cluster.environment) as gateway,
        contextlib.ExitStack() as stack,
    ):
        assert gateway.send_request("GET", "/cached/latest/key").status == 200
        cluster.processes["source"].pause()
        stack.callback(cluster.processes["source"].resume)
        connections = [http.client.HTTPConnection(gateway.address) for _ in range(80)]
        for connection in connections:
            stack.callback(connection.close)
            connection.request("GET", "/uncached/latest/key-0")

        assert gateway.send_request("GET", "/cached/latest/key").body == b"cached"
        assert gateway.send_request("GET", "/cached?prefix=1/").status == 200

        cluster.processes["source"].resume()
        assert {connection.getresponse().read() for connection in connections} == {b"uncached"}


def test_ranges_through_latest_do_not_keep_a_deleted_version_pinned(cluster, dataset):
    for content in (b"1", b"2"):
        cluster.publish(dataset, {"config": b"{}", "weights": content})
    with run_server("gateway", "--pin-timeout", "2s", environment=cluster.environment) as server:

        def read_range():
            address = server.endpoint.removeprefix("http://")
            headers = {"Range": "bytes=0-1"}
            return fetch_response(address, "GET", f"/{dataset}/latest/config", headers).status

        def is_released():
            assert read_range() == 412
            return not cluster.run_json("pin", "list", f"{dataset}@1")

        assert read_range() == 206
        cluster.run("delete", f"{dataset}@1")
        wait_until(is_released)

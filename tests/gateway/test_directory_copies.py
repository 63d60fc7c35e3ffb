"""A copy of a directory of "latest" has one version, or fails."""

import concurrent.futures
import subprocess

import pytest
from botocore.exceptions import ClientError

from tests.gateway.commands import make_rclone_command
from tests.support.cluster import wait_until
from tests.support.servers import run_server
from tests.support.trees import read_tree


@pytest.fixture
def list_latest(s3, dataset):
    def list_keys(prefix="", **options):
        page = s3.list_objects_v2(Bucket=dataset, Prefix=f"latest/{prefix}", **options)
        return [entry["Key"].removeprefix("latest/") for entry in page.get("Contents", [])]

    return list_keys


@pytest.fixture
def read_latest(s3, dataset):
    def read_object(key, **options):
        return s3.get_object(Bucket=dataset, Key=f"latest/{key}", **options)["Body"].read()

    return read_object


def test_a_changed_object_is_refused_until_the_next_listing(
    s3, signed_gateway, cluster, dataset, list_latest, read_latest
):
    cluster.publish(dataset, {"a": b"old", "c": b"same"})
    assert list_latest() == ["a", "c"]
    old_etag = s3.head_object(Bucket=dataset, Key="latest/a")["ETag"]
    cluster.publish(dataset, {"a": b"new", "b": b"added", "c": b"same"})
    new_etag = s3.head_object(Bucket=dataset, Key="latest/a")["ETag"]
    for options in ({}, {}, {"Range": "bytes=0-", "IfMatch": new_etag}):
        with pytest.raises(ClientError, match=r'PreconditionFailed.*copy "2/".*list again'):
            read_latest("a", **options)
    assert (read_latest("b"), read_latest("c")) == (b"added", b"same")
    assert read_latest("a", Range="bytes=0-", IfMatch=old_etag) == b"old"
    other_client = ["aws", "--endpoint-url", signed_gateway.endpoint, "s3", "cp"]
    assert subprocess.check_output([*other_client, f"s3://{dataset}/latest/a", "-"]) == b"new"

    list_latest()
    assert read_latest("a") == b"new"
    assert read_latest("a", Range="bytes=0-", IfMatch=old_etag) == b"old"


def test_a_later_page_belongs_to_the_first_pages_version(s3, cluster, dataset, read_latest):
    cluster.publish(dataset, {"a": b"old", "b": b"old"})
    paginator = s3.get_paginator("list_objects_v2")
    pages = iter(paginator.paginate(Bucket=dataset, Prefix="latest/", MaxKeys=1))
    next(pages)
    cluster.publish(dataset, {"a": b"new", "b": b"new"})
    next(pages)
    with pytest.raises(ClientError, match="PreconditionFailed"):
        read_latest("b")


def test_deleting_the_listed_version_is_a_change(s3, cluster, dataset, list_latest, read_latest):
    for content in (b"old", b"new"):
        cluster.publish(dataset, {"key": content})
    list_latest()
    cluster.run("delete", f"{dataset}@2")
    etag = s3.head_object(Bucket=dataset, Key="latest/key")["ETag"]
    for options in ({}, {"Range": "bytes=0-", "IfMatch": etag}):
        with pytest.raises(ClientError, match="PreconditionFailed"):
            read_latest("key", **options)


def test_a_subdirectory_has_its_parents_version(cluster, dataset, list_latest, read_latest):
    unchanged = {"a": b"", "same/key": b"", "z": b""}
    cluster.publish(dataset, unchanged | {"same/nested/key": b"old", "unlisted/key": b"old"})
    assert list_latest(Delimiter="/") == ["a", "z"]
    cluster.publish(dataset, unchanged | {"same/nested/key": b"new", "unlisted/key": b"new"})
    assert read_latest("unlisted/key") == b"new"
    assert list_latest("same/", Delimiter="/") == ["same/key"]
    with pytest.raises(ClientError, match=r"PreconditionFailed.*latest/same/nested/"):
        list_latest("same/nested/", Delimiter="/")
    assert list_latest("same/nested/", Delimiter="/") == ["same/nested/key"]
    assert read_latest("same/nested/key") == b"new"


def test_polling_does_not_prolong_a_refusal(cluster, dataset):
    cluster.publish(dataset, {"changed": b"old", "unchanged": b"same"})
    with run_server("gateway", "--pin-timeout", "2s", environment=cluster.environment) as server:

        def poll_objects():
            assert server.send_request("GET", f"/{dataset}/latest/unchanged").body == b"same"
            response = server.send_request("GET", f"/{dataset}/latest/changed")
            return None if response.status == 412 else response

        assert server.send_request("GET", f"/{dataset}?prefix=latest/").status == 200
        cluster.publish(dataset, {"changed": b"new", "unchanged": b"same"})
        assert wait_until(poll_objects).body == b"new"


def test_rclone_distinguishes_versions_of_one_second(signed_gateway, cluster, dataset, tmp_path):
    """After a 412, rclone lists again and skips the files whose size and time are unchanged."""
    contents = [b"1", b"2", b"3", b"4"]
    numbers = [cluster.publish(dataset, {"key": content}) for content in contents]
    for number, content in zip(numbers, contents, strict=True):
        source = f":s3:{dataset}/{number}"
        subprocess.check_call([*make_rclone_command(signed_gateway), "copy", source, tmp_path])
        assert read_tree(tmp_path) == {"key": content}


def make_objects(number):
    return {f"{index % 8}/{index}": b"%08d" % number for index in range(64)}


@pytest.mark.parametrize("tool", ["aws", "rclone"])
def test_a_copy_during_publishes_has_one_version_or_fails(
    signed_gateway, cluster, dataset, tmp_path, tool
):
    aws_command = ["aws", "--endpoint-url", signed_gateway.endpoint, "s3"]
    command = {
        "aws": [*aws_command, "sync", f"s3://{dataset}/latest/"],
        "rclone": [*make_rclone_command(signed_gateway), "copy", f":s3:{dataset}/latest"],
    }[tool]
    number = cluster.publish(dataset, make_objects(1))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        copy = executor.submit(subprocess.run, [*command, tmp_path / "first"], capture_output=True)
        while not copy.done():
            number = cluster.publish(dataset, make_objects(number + 1))
    if copy.result().returncode == 0:
        objects = read_tree(tmp_path / "first")
        assert objects == make_objects(int(objects["0/0"]))
    else:
        # The AWS CLI replaces the message of a 412.
        messages = {"aws": b"did not match expected ETag", "rclone": b"would mix versions"}
        assert messages[tool] in copy.result().stderr

    subprocess.check_call([*command, tmp_path / "second"])
    assert read_tree(tmp_path / "second") == make_objects(number)

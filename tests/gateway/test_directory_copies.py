"""A copy of a directory has one version, so "latest" cannot be listed."""

import re
import subprocess

import pytest
from botocore.exceptions import ClientError

from tests.gateway.commands import make_rclone_command
from tests.support.documentation import extract_example
from tests.support.trees import read_tree


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listing_latest_names_the_numbered_prefix(s3, cluster, dataset, operation):
    for _ in range(2):
        cluster.publish(dataset, {"a/key": b""})
    for prefix, expected in [("latest", "2/"), ("latest/", "2/"), ("latest/a/k", "2/a/k")]:
        for delimiter in ("", "/"):
            with pytest.raises(ClientError, match=f'InvalidRequest.*: list "{expected}"'):
                getattr(s3, operation)(Bucket=dataset, Prefix=prefix, Delimiter=delimiter)


def test_rclone_distinguishes_versions_of_one_second(signed_gateway, cluster, dataset, tmp_path):
    """rclone skips the files whose size and time are unchanged."""
    contents = [b"1", b"2", b"3", b"4"]
    numbers = [cluster.publish(dataset, {"key": content}) for content in contents]
    for number, content in zip(numbers, contents, strict=True):
        source = f":s3:{dataset}/{number}"
        subprocess.check_call([*make_rclone_command(signed_gateway), "copy", source, tmp_path])
        assert read_tree(tmp_path) == {"key": content}


@pytest.mark.parametrize("tool", ["aws", "rclone"])
def test_synchronizing_latest_fails_and_keeps_the_local_copy(
    signed_gateway, cluster, dataset, tmp_path, tool
):
    cluster.publish(dataset, {"old": b"1"})
    cluster.download(f"{dataset}@1", tmp_path)
    cluster.publish(dataset, {"new": b"2"})
    aws_command = ["aws", "--endpoint-url", signed_gateway.endpoint, "s3"]
    command = {
        "aws": [*aws_command, "sync", "--delete", f"s3://{dataset}/latest/"],
        "rclone": [*make_rclone_command(signed_gateway), "sync", f":s3:{dataset}/latest"],
    }[tool]
    result = subprocess.run([*command, tmp_path], capture_output=True)
    assert result.returncode != 0
    assert b'list "2/"' in result.stderr
    assert read_tree(tmp_path) == {"old": b"1"}


def test_documented_download_replaces_an_earlier_version(gateway, cluster, dataset, tmp_path):
    example = re.search(r"aws .*s3://tokens/7/.*", extract_example("s3-gateway.md", "console"))[0]
    contents = [b"1", b"2", b"3"]
    numbers = [cluster.publish(dataset, {"key": content}) for content in contents]
    for number, content in zip(numbers, contents, strict=True):
        command = example.replace("tokens/7", f"{dataset}/{number}").split()
        subprocess.check_call([*command, "--endpoint-url", gateway.endpoint], cwd=tmp_path)
        assert read_tree(tmp_path) == {"tokens/key": content}


def run_aws_s3(gateway, *arguments):
    command = ["aws", "--no-sign-request", "--endpoint-url", gateway.endpoint, "s3"]
    return subprocess.run([*command, *arguments], capture_output=True)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_aws_sync_is_refused_for_other_content_of_equal_size(
    gateway, cluster, dataset, tmp_path, is_deleted
):
    versions = [{"shard": b"1", "index": b"1"}, {"shard": b"2", "index": b"22"}]
    cluster.publish(dataset, versions[0])
    run_aws_s3(gateway, "sync", f"s3://{dataset}/1/", tmp_path).check_returncode()
    cluster.publish(dataset, versions[1])
    if is_deleted:
        cluster.run("delete", f"{dataset}@1")

    result = run_aws_s3(gateway, "sync", "--delete", f"s3://{dataset}/2/", tmp_path)
    assert result.returncode != 0
    assert b"use `aws s3 cp --recursive`" in result.stderr
    assert read_tree(tmp_path) == versions[0]

    run_aws_s3(gateway, "cp", "--recursive", f"s3://{dataset}/2/", tmp_path).check_returncode()
    assert read_tree(tmp_path) == versions[1]


def test_aws_sync_follows_versions_whose_sizes_differ(gateway, cluster, dataset, tmp_path):
    for content in (b"1", b"22"):
        objects = {"constant": b"0", "index": content}
        number = cluster.publish(dataset, objects)
        run_aws_s3(gateway, "sync", f"s3://{dataset}/{number}", tmp_path).check_returncode()
        assert read_tree(tmp_path) == objects


def test_aws_sync_copies_each_version_of_a_bucket(gateway, cluster, dataset, tmp_path):
    for content in (b"1", b"2"):
        cluster.publish(dataset, {"key": content})
        run_aws_s3(gateway, "sync", f"s3://{dataset}", tmp_path).check_returncode()
    assert read_tree(tmp_path) == {"1/key": b"1", "2/key": b"2"}

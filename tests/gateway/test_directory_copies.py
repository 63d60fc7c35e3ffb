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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sync keeps a file of equal size")
def test_aws_sync_replaces_an_earlier_version(gateway, cluster, dataset, tmp_path):
    command = ["aws", "--no-sign-request", "--endpoint-url", gateway.endpoint, "s3", "sync"]
    for content in (b"1", b"2"):
        number = cluster.publish(dataset, {"key": content})
        subprocess.check_call([*command, f"s3://{dataset}/{number}/", tmp_path])
    assert read_tree(tmp_path) == {"key": b"2"}

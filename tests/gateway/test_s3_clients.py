"""Real S3 clients against a gateway that requires signatures."""

import io
import json
import os
import shutil
import subprocess
import sys

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
import s3fs

from tests.gateway.commands import make_rclone_command
from tests.support.documentation import extract_example
from tests.support.trees import MIB, make_bytes, read_tree

# "large" exceeds the threshold above which the AWS clients download in parallel ranges.
OBJECTS = {
    "directory/a b+c&<d>%41=ü.txt": b"text",
    "directory/nested/empty": b"",
    "large": make_bytes(20 * MIB + 3),
}


@pytest.fixture
def bucket(cluster, dataset):
    cluster.publish(dataset, OBJECTS)
    return dataset


def test_boto3(s3, bucket):
    assert bucket in [entry["Name"] for entry in s3.list_buckets()["Buckets"]]
    assert s3.get_bucket_location(Bucket=bucket)["LocationConstraint"] is None
    for key, content in OBJECTS.items():
        output = io.BytesIO()
        s3.download_fileobj(bucket, f"latest/{key}", output)
        assert output.getvalue() == content


@pytest.mark.parametrize("transfer_client", ["classic", "crt"])
def test_aws_cli(signed_gateway, bucket, tmp_path_factory, tmp_path, monkeypatch, transfer_client):
    config_path = tmp_path_factory.mktemp("aws") / "config"
    config_path.write_text(f"[default]\ns3 =\n  preferred_transfer_client = {transfer_client}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config_path))
    command = ["aws", "--endpoint-url", signed_gateway.endpoint, "s3"]
    sync = [*command, "sync", f"s3://{bucket}/1", tmp_path]
    result = subprocess.run(sync, capture_output=True)
    # The CLI's CRT client fails like this if a reply arrives before it has stored its own future.
    if b"'NoneType' object has no attribute 'result'" in result.stderr:
        shutil.rmtree(tmp_path)
        result = subprocess.run(sync, capture_output=True)
    assert result.returncode == 0, result.stderr
    assert b"download:" in result.stdout
    assert read_tree(tmp_path) == OBJECTS
    assert subprocess.check_output(sync) == b""
    upload = subprocess.run(
        [*command, "cp", tmp_path / "large", f"s3://{bucket}/2/"], capture_output=True
    )
    assert upload.returncode != 0
    assert b"read-only" in upload.stderr


@pytest.mark.parametrize("list_version", [1, 2])
def test_rclone(signed_gateway, cluster, bucket, tmp_path, list_version):
    command = [
        *make_rclone_command(signed_gateway),
        f"--s3-list-version={list_version}",
        *("--s3-list-chunk=1", "--multi-thread-cutoff=1M", "--multi-thread-chunk-size=4M"),
    ]
    cluster.publish(bucket, {"large": b"other content"})
    cluster.publish(bucket, OBJECTS)
    subprocess.check_call([*command, "copy", f":s3:{bucket}/3", tmp_path])
    assert read_tree(tmp_path) == OBJECTS
    entries = json.loads(subprocess.check_output([*command, "lsjson", f":s3:{bucket}"]))
    assert [entry["Name"] for entry in entries] == ["1", "2", "3"]


def test_rclone_lists_a_control_character_with_url_encoding(signed_gateway, cluster, dataset):
    cluster.publish(dataset, {"a\x01": b"text"})
    command = [*make_rclone_command(signed_gateway), "cat", f":s3:{dataset}/1"]
    assert b"encoding-type=url" in subprocess.run(command, capture_output=True).stderr
    assert subprocess.check_output([*command, "--s3-list-url-encode=true"]) == b"text"


@pytest.mark.parametrize("tool", ["rclone", "aws"])
def test_synchronizing_a_deleted_version_keeps_the_local_copy(
    signed_gateway, cluster, dataset, tmp_path, tool
):
    for content in (b"1", b"2"):
        cluster.publish(dataset, {"key": content})
    cluster.download(f"{dataset}@1", tmp_path)
    cluster.run("delete", f"{dataset}@1")
    aws_command = ["aws", "--endpoint-url", signed_gateway.endpoint, "s3"]
    commands = {
        "rclone": [*make_rclone_command(signed_gateway), "sync", f":s3:{dataset}/1"],
        "aws": [*aws_command, "sync", "--delete", f"s3://{dataset}/1"],
    }
    assert subprocess.run([*commands[tool], tmp_path]).returncode != 0
    assert read_tree(tmp_path) == {"key": b"1"}


def test_s3fs(signed_gateway, bucket):
    file_system = s3fs.S3FileSystem(endpoint_url=signed_gateway.endpoint, skip_instance_cache=True)
    assert file_system.isdir(f"{bucket}/1/directory")
    assert not file_system.exists(f"{bucket}/2")
    assert file_system.find(f"{bucket}/1") == [f"{bucket}/1/{key}" for key in OBJECTS]
    assert file_system.cat_file(f"{bucket}/1/large", start=-5) == OBJECTS["large"][-5:]
    with file_system.open(f"{bucket}/latest/large") as file:
        file.seek(MIB - 1)
        assert file.read(MIB) == OBJECTS["large"][MIB - 1 : 2 * MIB - 1]


def test_pyarrow_reads_a_parquet_dataset(signed_gateway, cluster, dataset, tmp_path):
    cluster.publish(dataset, {"0.parquet": b"older content"})
    table = pa.table({"token": range(200_000)})
    pq.write_table(table[:100_000], tmp_path / "0.parquet", row_group_size=10_000)
    pq.write_table(table[100_000:], tmp_path / "1.parquet", row_group_size=10_000)
    cluster.run("publish", dataset, tmp_path)
    file_system = pyarrow.fs.S3FileSystem(endpoint_override=signed_gateway.endpoint)
    assert pq.read_table(f"{dataset}/2", filesystem=file_system) == table
    assert file_system.get_file_info(f"{dataset}/3").type == pyarrow.fs.FileType.NotFound


def test_an_open_pyarrow_file_fails_once_its_object_changes(signed_gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"old" * MIB})
    file_system = pyarrow.fs.S3FileSystem(endpoint_override=signed_gateway.endpoint)
    with file_system.open_input_file(f"{dataset}/latest/key") as file:
        assert file.read(3) == b"old"
        cluster.publish(dataset, {"key": b"new" * MIB})
        # pyarrow writes the error body into the read buffer, so a short read loses the status.
        with pytest.raises(OSError, match="GetObject"):
            file.read(3)
        with pytest.raises(OSError, match="HTTP status 412"):
            file.read()


def test_documentation_example(gateway, cluster, dataset):
    cluster.publish(dataset, {"shard-00000.bin": bytes(MIB)})
    program = extract_example("s3-gateway.md", "python").replace("tokens", dataset)
    environment = os.environ | {"AWS_ENDPOINT_URL": gateway.endpoint}
    output = subprocess.check_output([sys.executable, "-c", program], env=environment)
    assert output == b"1/shard-00000.bin 16384\n"

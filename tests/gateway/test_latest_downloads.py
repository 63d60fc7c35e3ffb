"""Downloads of one object through "latest" by the AWS transfer managers."""

import re
import subprocess

import pytest
from botocore.config import Config
from s3transfer.exceptions import S3DownloadFailedError

from tests.support.trees import MIB, make_bytes

FIRST_CONTENT = b"1" * (6 * MIB)
SECOND_CONTENT = b"2" * 1000


@pytest.fixture
def latest_objects(cluster, dataset):
    """Publishes them after other content, which the retention deletes."""
    objects = {"empty": b"", "small": b"new", "large": make_bytes(20 * MIB + 3)}
    cluster.publish(dataset, dict.fromkeys(objects, b"old"))
    cluster.run("retention", dataset, "--keep=1")
    cluster.publish(dataset, objects)
    assert cluster.list_versions(dataset) == [2]
    return objects


def test_boto3_downloads_a_changed_object(s3, dataset, latest_objects, tmp_path):
    for key, content in latest_objects.items():
        s3.download_file(dataset, f"latest/{key}", tmp_path / key)
        assert (tmp_path / key).read_bytes() == content


def test_unconditional_first_range_has_two_remedies(
    make_s3_client, dataset, latest_objects, tmp_path
):
    s3 = make_s3_client(config=Config(response_checksum_validation="when_required"))
    with pytest.raises(S3DownloadFailedError) as raised:
        s3.download_file(dataset, "latest/large", tmp_path / "refused")
    assert re.search(r'"2/large".*validation=when_supported', str(raised.value.__context__))
    for mode, version in [("when_required", 2), ("when_supported", "latest")]:
        s3 = make_s3_client(config=Config(response_checksum_validation=mode))
        s3.download_file(dataset, f"{version}/large", tmp_path / mode)
        assert (tmp_path / mode).read_bytes() == latest_objects["large"]


@pytest.mark.parametrize("transfer_client", ["classic", "crt"])
def test_aws_cp_downloads_a_changed_object(
    signed_gateway, dataset, latest_objects, tmp_path, monkeypatch, transfer_client
):
    config_path = tmp_path / "config"
    config_path.write_text(f"[default]\ns3 =\n  preferred_transfer_client = {transfer_client}\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(config_path))
    command = ["aws", "--endpoint-url", signed_gateway.endpoint, "s3", "cp", "--quiet"]
    for key, content in latest_objects.items():
        subprocess.check_call([*command, f"s3://{dataset}/latest/{key}", tmp_path / key])
        assert (tmp_path / key).read_bytes() == content


def download_with_retry(s3, bucket, key, path, replace_object):
    """Calls `replace_object` and resets the connection during the download. Returns its bytes."""
    received_sizes = []

    def reset_connection_once(size):
        received_sizes.append(size)
        if len(received_sizes) == 4:
            replace_object()
            raise ConnectionResetError

    s3.download_file(bucket, key, path, Callback=reset_connection_once)
    return path.read_bytes()


@pytest.mark.parametrize("size", [6 * MIB, 20 * MIB])
def test_retried_first_range_is_refused_after_a_change(
    make_s3_client, cluster, dataset, tmp_path, size
):
    """With "when_required", a download starts with a range that has no If-Match header."""
    cluster.publish(dataset, {"key": b"1" * size})
    with pytest.raises(S3DownloadFailedError):
        download_with_retry(
            make_s3_client(config=Config(response_checksum_validation="when_required")),
            dataset,
            "latest/key",
            tmp_path / "key",
            lambda: cluster.publish(dataset, {"key": SECOND_CONTENT}),
        )


def test_retried_download_mixes_contents_as_on_minio(
    make_s3_client, minio, cluster, dataset, tmp_path
):
    """The control: boto3 repeats its GET without a condition, and does not truncate its file."""
    bucket, minio_client = minio.create_bucket(), minio.make_client()
    minio_client.put_object(Bucket=bucket, Key="key", Body=FIRST_CONTENT)
    minio_content = download_with_retry(
        minio_client,
        bucket,
        "key",
        tmp_path / "minio",
        lambda: minio_client.put_object(Bucket=bucket, Key="key", Body=SECOND_CONTENT),
    )
    assert set(minio_content) == set(b"12")

    cluster.publish(dataset, {"key": FIRST_CONTENT})
    gateway_content = download_with_retry(
        make_s3_client(),
        dataset,
        "latest/key",
        tmp_path / "gateway",
        lambda: cluster.publish(dataset, {"key": SECOND_CONTENT}),
    )
    assert gateway_content == minio_content


def test_retried_download_by_number_has_one_version(s3, cluster, dataset, tmp_path):
    cluster.publish(dataset, {"key": FIRST_CONTENT})
    cluster.run("retention", dataset, "--keep=1")
    content = download_with_retry(
        s3,
        dataset,
        "1/key",
        tmp_path / "key",
        lambda: cluster.publish(dataset, {"key": SECOND_CONTENT}),
    )
    assert cluster.list_versions(dataset) == [2]
    assert content == FIRST_CONTENT

"""A process uses the wrong source, or the source lacks a guarantee."""

import shutil

import pytest

from tests.support.cluster import wait_until
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import MIB, make_bytes, write_tree

CONTENT = make_bytes(MIB)
CRC_HEADER = "x-amz-checksum-crc64nvme"


@pytest.mark.parametrize(
    ("is_copy", "expected_message"),
    [(False, "empty or not mounted"), (True, "source lacks data")],
    ids=["unmounted", "current copy"],
)
def test_publish_to_another_directory_is_refused(
    start_cluster, tmp_path, is_copy, expected_message
):
    cluster = start_cluster("--source", tmp_path / "source", host_count=0)
    cluster.publish("model", {"weights": CONTENT})
    cluster.run("retention", "model", "--keep", "1")
    if is_copy:
        shutil.copytree(tmp_path / "source", tmp_path / "mount")
    config = tmp_path / "client.toml"
    config.write_text(
        f'{cluster.client_config.read_text()}\n[source]\ndirectory = "{tmp_path / "mount"}"\n'
    )
    write_tree(tmp_path / "input", {"weights": b"new"})

    result = cluster.run("publish", "model", tmp_path / "input", "--config", config, exit_code=5)

    assert expected_message in result.stderr
    cluster.run("gc")
    assert cluster.run("cat", "model/weights").stdout == CONTENT


def start_behind_proxy(start_cluster, minio, environment, *arguments):
    source = f"s3://{create_public_bucket(minio)}/pool"
    return start_cluster("--source", source, *arguments, host_count=0, environment=environment)


@pytest.mark.parametrize(
    ("ignored_headers", "expected_message"),
    [(["if-none-match"], "If-None-Match"), ([CRC_HEADER, "content-md5"], "wrong Content-MD5")],
)
def test_store_without_a_guarantee_is_refused(
    start_cluster, minio, ignored_headers, expected_message
):
    def remove_headers(request):
        for name in ignored_headers:
            del request.headers[name]

    with run_s3_proxy(minio, remove_headers) as environment:
        cluster = start_behind_proxy(start_cluster, minio, environment, "--timeout", "0")
        log_file = cluster.processes["meta-0"].log_file
        wait_until(lambda: expected_message in log_file.read_text())
        assert expected_message in cluster.run("status", exit_code=None).stderr


@pytest.mark.parametrize("ignores_crc", [False, True])
def test_corrupted_upload_is_repeated(start_cluster, minio, ignores_crc):
    corrupted_paths = set()

    def corrupt_first_upload(request):
        if ignores_crc:
            del request.headers[CRC_HEADER]
        if len(request.body) == len(CONTENT) and request.path not in corrupted_paths:
            corrupted_paths.add(request.path)
            request.body = request.body[::-1]

    with run_s3_proxy(minio, corrupt_first_upload) as environment:
        cluster = start_behind_proxy(start_cluster, minio, environment)
        cluster.publish("model", {"weights": CONTENT})
        assert corrupted_paths
        assert cluster.run("cat", "model/weights").stdout == CONTENT

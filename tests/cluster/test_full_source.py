"""A source server whose file system has no free inodes."""

import subprocess

import pytest

import tidepool
from tests.support.cluster import wait_until

UNSHARE = ["unshare", "--mount", "--map-root-user"]


def test_source_without_inodes_is_freed_by_a_deletion(start_cluster):
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("requires mount namespaces")
    cluster = start_cluster("--set=all.source.retry_timeout=2s", host_count=0)
    client = tidepool.Client(cluster.client_config)
    cluster.publish("tokens", {"shard": b"content"})
    server = cluster.processes["source"]
    server.stop()
    disk = (server.directory / "data").rename(server.directory / "original")
    # The files leave about 100 inodes above the reserve.
    script = """
        set -e; mkdir data; mount -t tmpfs -o nr_inodes=3000 tmpfs data; cp -r original/. data
        mkdir data/other; seq -f data/other/%g $(($(stat -f -c %d data) - 1124)) | xargs touch
        exec "$@"
    """
    command = [*UNSHARE, "sh", "-c", script, "sh", *server.command]

    def is_publish_refused():
        try:
            with client.publish("logs") as draft:
                draft.write("log", b"content")
        except tidepool.RetryableError as error:
            return isinstance(error, tidepool.StorageFullError)
        return False

    with subprocess.Popen(command, cwd=disk.parent, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(is_publish_refused)
            cluster.run("delete", "tokens@1")
            assert cluster.run_json("gc")["version_count"] == 1
        finally:
            process.kill()

"""A source on a small file system, which only the process that uses it has mounted."""

import contextlib
import json
import subprocess

import pytest

import tidepool
from tests.support.cluster import WITHOUT_BACKGROUND_COLLECTION, wait_until

UNSHARE = ["unshare", "--mount", "--map-root-user"]


@contextlib.contextmanager
def run_on_tmpfs(server, directory, mount_options, setup_command="true"):
    """Restarts `server` with a copy of `directory`, in which `setup_command` has run."""
    if subprocess.run([*UNSHARE, "true"]).returncode != 0:
        pytest.skip("requires mount namespaces")
    server.stop()
    script = f"""
        set -e; cd "$0"; mount -t tmpfs -o {mount_options} tmpfs "$0"; cp -r . "$0"; cd "$0"
        {setup_command}
        exec "$@"
    """
    command = [*UNSHARE, "sh", "-c", script, directory, *server.command]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.kill()


def test_source_without_inodes_is_freed_by_a_deletion(start_cluster):
    cluster = start_cluster(
        WITHOUT_BACKGROUND_COLLECTION, "--set=all.source.retry_timeout=2s", host_count=0
    )
    client = tidepool.Client(cluster.client_config)
    cluster.publish("tokens", {"shard": b"content"})
    server = cluster.processes["source"]
    # The files leave about 100 inodes above the reserve.
    use_inodes = "mkdir other; seq -f other/%g $(($(stat -f -c %d .) - 1124)) | xargs touch"

    def is_publish_refused():
        try:
            with client.publish("logs") as draft:
                draft.write("log", b"content")
        except tidepool.RetryableError as error:
            return isinstance(error, tidepool.StorageFullError)
        return False

    with run_on_tmpfs(server, server.directory / "data", "nr_inodes=3000", use_inodes):
        wait_until(is_publish_refused)
        cluster.run("delete", "tokens@1")
        assert cluster.run_json("gc")["version_count"] == 1


@pytest.fixture
def shared_source(tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    source.chmod(0o3750)
    return source


def test_full_shared_directory_refuses_a_draft_before_its_directory(start_cluster, shared_source):
    cluster = start_cluster(
        "--source", shared_source, "--set=client.metadata_timeout=3s", host_count=0
    )
    client = tidepool.Client(cluster.client_config)
    cluster.stop("--only", "meta")

    def is_draft_refused():
        with pytest.raises(tidepool.RetryableError) as error:
            client.publish("logs")
        return "free space" in str(error.value)

    with run_on_tmpfs(cluster.processes["meta-0"], shared_source, "size=8m,mode=3750"):
        wait_until(is_draft_refused)


def try_begin_draft(client, **options):
    try:
        client.publish("logs", **options)
    except tidepool.RetryableError:
        return False
    return True


def test_full_shared_directory_accepts_a_draft_that_fences_another(start_cluster, shared_source):
    cluster = start_cluster(
        "--source", shared_source, "--set=client.metadata_timeout=3s", host_count=0
    )
    client = tidepool.Client(cluster.client_config)
    previous = client.publish("logs", draft="run", attempt_token="1")
    previous.write("log", b"content")
    cluster.stop("--only", "meta")
    with run_on_tmpfs(cluster.processes["meta-0"], shared_source, "size=8m,mode=3750"):
        wait_until(lambda: try_begin_draft(client, draft="run", attempt_token="2"))
        with pytest.raises(tidepool.ConflictError):
            previous.commit()


def test_refused_draft_removes_the_files_of_stalled_uploads(start_cluster, shared_source):
    cluster = start_cluster(
        "--source", shared_source, "--set=client.metadata_timeout=3s", host_count=0
    )
    client = tidepool.Client(cluster.client_config)
    cluster.stop("--only", "meta")
    write_upload = "head -c 16M /dev/zero > .tidepool-uploads/stalled"
    with run_on_tmpfs(
        cluster.processes["meta-0"], shared_source, "size=24m,mode=3750", write_upload
    ):
        wait_until(lambda: try_begin_draft(client))


def test_fenced_attempts_do_not_block_gc_of_a_full_directory(start_cluster, shared_source):
    settings = ["--set=all.source.retry_timeout=10m", "--set=meta.gc_interval=0s"]
    cluster = start_cluster("--source", shared_source, *settings, host_count=0)
    client = tidepool.Client(cluster.client_config)
    drafts = [client.publish("logs", draft="run", attempt_token=str(index)) for index in range(2)]
    cluster.stop("--only", "meta")
    # The files leave about 100 inodes, which is below the reserve for the records of aborts.
    use_inodes = "mkdir other; seq -f other/%g $(($(stat -f -c %d .) - 100)) | xargs touch"
    mount_options = "nr_inodes=3000,mode=3750"
    with run_on_tmpfs(cluster.processes["meta-0"], shared_source, mount_options, use_inodes):
        wait_until(lambda: cluster.run("ls", exit_code=None).returncode == 0)
        command = ["tidepool", "gc", "--json", "--config", cluster.client_config]
        result = subprocess.run(command, capture_output=True, check=True, timeout=15)
    assert json.loads(result.stdout)["draft_count"] == len(drafts) - 1

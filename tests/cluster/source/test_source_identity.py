"""A process uses the wrong source, or the source lacks a guarantee."""

import os
import shutil
import signal
import stat
import subprocess
import sys

import pytest

import tidepool
from tests.support.cluster import ADOPTING_GC, MIN_NUMBER_GAP, send_http_request, wait_until
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import MIB, make_bytes, write_tree

CONTENT = make_bytes(MIB)
CRC_HEADER = "x-amz-checksum-crc64nvme"


@pytest.mark.parametrize(
    ("is_copy", "exit_code", "expected_message"),
    [(False, 75, "empty or not mounted"), (True, 5, "source lacks data")],
    ids=["unmounted", "current copy"],
)
def test_publish_to_another_directory_is_refused(
    start_cluster, tmp_path, is_copy, exit_code, expected_message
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

    result = cluster.run(
        "publish", "model", tmp_path / "input", "--config", config, exit_code=exit_code
    )

    assert expected_message in result.stderr
    cluster.run("gc")
    assert cluster.run("cat", "model/weights").stdout == CONTENT


def test_umask_of_a_publisher_does_not_apply_in_a_shared_directory(start_cluster, tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    source.chmod(0o2770)
    cluster = start_cluster("--source", source, host_count=0)

    cluster.publish("model", {"weights": CONTENT}, umask=0o077)

    assert list(source.glob("datasets/model/*"))
    modes = {(path.is_dir(), stat.S_IMODE(path.stat().st_mode)) for path in source.rglob("*")}
    assert modes == {(True, 0o2770), (False, 0o640)}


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


@pytest.mark.parametrize("mistake", ["secret", "prefix"])
def test_node_names_its_wrong_source(start_cluster, minio, mistake):
    source = f"s3://{minio.create_bucket()}/pool"
    cluster = start_cluster("--source", source, host_count=1, environment=minio.environment)
    cluster.publish("model", {"weights": CONTENT})
    node = cluster.processes["host-0"]
    node.stop()
    environment = os.environ | minio.environment
    if mistake == "secret":
        environment["AWS_SECRET_ACCESS_KEY"] = "wrong"
    else:
        node.config_file.write_text(node.config_file.read_text().replace(source, f"{source}-2"))
    expected_message = "SignatureDoesNotMatch" if mistake == "secret" else "lacks the identity"

    with subprocess.Popen(node.command, env=environment, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: expected_message in cluster.run("status").stdout.decode())
            status, body = send_http_request(node.metrics_address, "/readyz")
            assert status == 503
            assert expected_message in body.decode()
            assert cluster.run("cat", "model/weights").stdout == CONTENT
        finally:
            process.kill()


def test_status_and_reads_name_an_old_disk_until_the_current_one_returns(start_cluster, tmp_path):
    source = tmp_path / "source"
    cluster = start_cluster(
        "--source", source, '--set=client.source.retry_timeout="1s"', host_count=0
    )
    cluster.publish("model", {"weights": b"1"})
    shutil.copytree(source, tmp_path / "old")
    cluster.publish("model", {"weights": CONTENT})
    with tidepool.Client(cluster.directory).open("model") as version:
        source.rename(tmp_path / "current")
        (tmp_path / "old").rename(source)

        assert "old disk" in cluster.run("status", exit_code=75).stderr
        with pytest.raises(tidepool.RetryableError, match="old disk"):
            version.read("weights")

        source.rename(tmp_path / "old")
        (tmp_path / "current").rename(source)
        cluster.run("status")
        assert version.read("weights") == CONTENT


def restore_without_catalog(cluster, backup, source, *arguments, **copy_options):
    cluster.stop()
    shutil.rmtree(source)
    shutil.copytree(backup, source, **copy_options)
    for member in cluster.get_processes("etcd"):
        shutil.rmtree(member.directory / "data")
    cluster.start()
    cluster.run("recover", *arguments)


def test_restore_without_the_catalog_reuses_no_number(start_cluster, tmp_path):
    source, backup = tmp_path / "source", tmp_path / "backup"
    cluster = start_cluster("--source", source, host_count=0)
    cluster.publish("model", {"weights": b"1"})
    shutil.copytree(source, backup)
    lost_number = cluster.publish("model", {"weights": b"lost"})

    restore_without_catalog(cluster, backup, source)

    assert cluster.publish("model", {"weights": b"new"}) > lost_number


def replace_in_configs(cluster, old_text, new_text, *roles):
    for process in cluster.get_processes("meta", "regional", *roles):
        process.config_file.write_text(process.config_file.read_text().replace(old_text, new_text))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the later stamps look foreign")
def test_backup_of_two_endpoints_that_overlaps_pins_is_recovered(start_cluster, tmp_path):
    cluster, store = (start_cluster("--only", "source", host_count=0) for _ in range(2))
    first, second = (f"'{each.processes['source'].address}'" for each in (cluster, store))
    replace_in_configs(cluster, first, f"{first}, {second}")
    cluster.start()
    cluster.publish("model", {"weights": b"1"})
    cluster.stop()
    first_disk = cluster.processes["source"].directory / "data"
    shutil.copytree(first_disk, tmp_path / "backup")
    cluster.start()
    for index in range(3):
        cluster.run("pin", "create", "model@1", f"job-{index}")

    # The second endpoint's current disk stands for its later backup.
    restore_without_catalog(cluster, tmp_path / "backup", first_disk)

    assert cluster.list_versions("model") == [1]


def test_copy_spares_an_endpoint_of_a_stopped_cluster(start_cluster):
    original, copy, store = (start_cluster("--only", "source", host_count=0) for _ in range(3))
    for cluster in (original, copy):
        first, second = (f"'{each.processes['source'].address}'" for each in (cluster, store))
        replace_in_configs(cluster, first, f"{first}, {second}")
    original.start()
    original.stop()
    disks = (each.processes["source"].directory / "data" for each in (original, copy))
    shutil.copytree(*disks, dirs_exist_ok=True)
    original.start()
    original.publish("model", {str(index): make_bytes(5 * MIB) for index in range(16)})
    original.stop()
    blobs = store.list_blobs("model")

    copy.start()
    assert "may be another cluster's" in copy.run("recover", exit_code=5).stderr
    copy.run("gc", exit_code=None)

    assert store.list_blobs("model") == blobs


READER_COMMANDS = {
    "cli": ["tidepool", "cat", "model/weights"],
    "python": [sys.executable, "-c", "import tidepool; version = tidepool.connect().open('model')"],
}


@pytest.mark.parametrize("reader", READER_COMMANDS)
def test_collection_does_not_wait_for_an_exited_client(start_cluster, reader):
    cluster = start_cluster(host_count=0)
    cluster.stop("--only", "regional")
    cluster.publish("model", {"weights": b"1"})
    environment = os.environ | {"TIDEPOOL_CONFIG": str(cluster.client_config)}
    subprocess.run(READER_COMMANDS[reader], env=environment, check=True)
    for member in cluster.get_processes("etcd"):
        member.kill()
    cluster.start("--only", "etcd")
    cluster.run("delete", "model@1")

    wait_until(lambda: cluster.run("gc") and not cluster.list_blobs("model"))


def test_running_client_follows_a_moved_endpoint(start_cluster):
    cluster = start_cluster(host_count=0)
    cluster.stop("--only", "regional")
    cluster.publish("model", {"weights": CONTENT})
    address = cluster.processes["source"].address
    host, _, port = address.partition(":")
    with tidepool.Client(cluster.directory).open("model") as version:
        cluster.stop("--only", "source,meta")
        replace_in_configs(cluster, address, f"{host}:{int(port) + 1}", "source")
        cluster.start("--only", "source,meta")

        assert version.read("weights", timeout=120) == CONTENT


def delete_abandoned_epochs(backup_directory, current_directory):
    for name in (".", "index", "epochs"):
        for path in (backup_directory / name).iterdir():
            if not (current_directory / name / path.name).exists():
                (shutil.rmtree if path.is_dir() else os.unlink)(path)


@pytest.mark.parametrize(
    ("abandoned_epoch_count", "is_merged"), [(0, False), (2, False), (2, True)]
)
def test_backup_with_two_histories_keeps_a_paused_readers_version(
    start_cluster, tmp_path, abandoned_epoch_count, is_merged
):
    source, snapshot, backup = (tmp_path / name for name in ("source", "snapshot", "backup"))
    cluster = start_cluster("--source", source, host_count=0)

    def copy_source(destination):
        cluster.stop("--only", "meta")
        shutil.copytree(source, destination, dirs_exist_ok=True)
        cluster.start("--only", "meta")

    cluster.publish("model", {"weights": b"first"})
    copy_source(snapshot)
    for _ in range(abandoned_epoch_count):
        cluster.run("recover")
        cluster.publish("model", {"weights": b"abandoned"})
    for _ in range(10):  # Each process without a node writes a roster.
        cluster.run("cat", "model/weights")
    copy_source(backup)
    restore_without_catalog(cluster, snapshot, source)
    number = cluster.publish("model", {"weights": b"current"})
    program = (
        "import sys, tidepool\n"
        "version = tidepool.connect(sys.argv[1]).open('model')\n"
        "print(flush=True)\n"
        "input()\n"
        "print(version.read('weights'))"
    )
    command = [sys.executable, "-c", program, cluster.client_config]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        try:
            reader.stdout.readline()
            reader.send_signal(signal.SIGSTOP)
            cluster.run("delete", f"model@{number}")
            copy_source(backup)
            if is_merged:
                restore_without_catalog(cluster, backup, source, "--accept-loss")
            else:
                delete_abandoned_epochs(backup / "control", source / "control")
                restore_without_catalog(cluster, backup, source)
            cluster.run(*ADOPTING_GC)
        finally:
            reader.send_signal(signal.SIGCONT)
        assert b"current" in reader.communicate(b"\n")[0]


def test_recover_refuses_a_damaged_identity(start_cluster, tmp_path):
    source = tmp_path / "source"
    cluster = start_cluster("--source", source, host_count=0)
    cluster.publish("model", {"weights": b"1"})
    cluster_id = cluster.run_json("status")["cluster_id"]
    path = source / "control/endpoints/0/identity"
    content = path.read_text()
    path.write_text(content.replace(cluster_id, "0" * len(cluster_id)))

    assert "control/endpoints/0/identity" in cluster.run("recover", exit_code=5).stderr
    assert cluster.run("cat", "model/weights").stdout == b"1"

    path.write_text(content)
    cluster.run("recover")
    assert cluster.publish("model", {"weights": b"2"}) > MIN_NUMBER_GAP

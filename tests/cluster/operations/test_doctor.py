"""`tidepool doctor` names what would fail or slow a job on this host."""

import json
import os
import re
import resource
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from tests.support.cluster import run_tidepool, send_http_request, wait_until
from tests.support.trees import MIB, make_bytes

FAILED = 5


def run_doctor(cluster, *arguments, **options):
    """Returns "RESULT: DETAIL" by the name of each check."""
    findings = cluster.run_json("doctor", *arguments, **options)
    return {entry["check"]: f"{entry['result']}: {entry['detail']}" for entry in findings}


def write_client_config(cluster, directory, old_text, new_text):
    text = cluster.client_config.read_text()
    assert old_text in text
    path = directory / "client.toml"
    path.write_text(text.replace(old_text, new_text))
    return path


def write_identity_config(cluster, directory, stem):
    return write_client_config(cluster, directory, str(cluster.credentials / "admin"), str(stem))


def test_healthy_host_passes_and_nothing_is_published(secure_cluster, dataset):
    secure_cluster.publish(dataset, {"shard": b"content"})
    node_config = secure_cluster.processes["host-0"].config_file

    findings = run_doctor(
        secure_cluster, "--node-config", node_config, "--read", dataset, "--publish", dataset
    )

    checks = "certificate metadata clock source descriptors node flash flash_errors read publish"
    assert all(findings[check].startswith("ok") for check in checks.split()), findings
    assert secure_cluster.list_versions(dataset) == [1]
    assert not list(node_config.parent.glob("flash/probe-*"))


def test_node_is_found_by_its_socket_alone(cluster, tmp_path):
    config = write_client_config(cluster, tmp_path, "node_name", "# node_name")
    assert run_doctor(cluster, "-c", config)["node"].startswith("ok: host-0 is alive")


def test_missing_permission_and_dataset_fail(secure_cluster, dataset, tmp_path):
    config = write_identity_config(secure_cluster, tmp_path, secure_cluster.credentials / "reader")

    findings = run_doctor(
        secure_cluster, "-c", config, "--read", dataset, "--publish", dataset, exit_code=FAILED
    )

    assert re.match("failure.*does not exist", findings["read"])
    assert re.match(r"failure.*roles \[reader\]", findings["publish"])


def test_certificate_that_expires_soon_is_a_warning(secure_cluster, dataset, tmp_path):
    credentials = secure_cluster.credentials
    run_tidepool("init", credentials, "--name", dataset, "--role", "reader", "--days", "3")
    config = write_identity_config(secure_cluster, tmp_path, credentials / dataset)

    findings = run_doctor(secure_cluster, "-c", config)

    assert re.match(f"warning.*CN={dataset} must be renewed before", findings["certificate"])
    run_doctor(secure_cluster, "-c", config, "--strict", exit_code=FAILED)


@pytest.mark.parametrize(("process_name", "identity"), [("source", "source"), ("meta-1", "meta")])
def test_server_certificate_that_expires_soon_is_reported(start_cluster, process_name, identity):
    cluster = start_cluster("--secure", host_count=1)
    assert run_doctor(cluster)["server_certificates"].startswith("ok")
    command = (
        f"openssl x509 -in {identity}.crt -CA ca.crt -CAkey ca.key -days 3 -out {identity}.new"
    )
    subprocess.run(command.split(), cwd=cluster.credentials, check=True)
    (cluster.credentials / f"{identity}.new").replace(cluster.credentials / f"{identity}.crt")
    server = cluster.processes[process_name]
    server.restart()

    findings = run_doctor(cluster, "--strict", exit_code=FAILED)

    assert re.match(f"warning.*{identity}.* must be renewed", findings["server_certificates"])
    expiration_s = server.get_metric("tidepool_certificate_expiration_timestamp_seconds")
    assert expiration_s - time.time() == pytest.approx(3 * 86400, abs=3600)


@pytest.mark.parametrize(
    ("identity", "expected"), [("admin", "cannot verify"), ("absent", "cannot load")]
)
def test_unusable_certificate_fails(secure_cluster, tmp_path, identity, expected):
    run_tidepool("init", tmp_path)
    config = write_identity_config(secure_cluster, tmp_path, tmp_path / identity)
    findings = run_doctor(secure_cluster, "-c", config, exit_code=FAILED)
    assert findings["certificate"].startswith(f"failure: {expected}")


@pytest.mark.parametrize(
    ("offset_s", "expected"), [(300, "warning.* ahead of"), (-3600, "failure.* behind")]
)
def test_clock_offset_is_reported(cluster, tmp_path, offset_s, expected):
    library = Path(shutil.which("tidepool")).with_name("libclock_offset.so")
    (tmp_path / "offset").write_text(str(offset_s))
    prefix = ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSET_FILE={tmp_path / 'offset'}"]
    prefix.append("ASAN_OPTIONS=verify_asan_link_order=0")

    findings = run_doctor(cluster, command_prefix=prefix, exit_code=None)

    assert re.match(expected, findings["clock"])


def test_limits_are_checked_for_the_planned_size(start_cluster, tmp_path):
    cluster = start_cluster(host_count=1)
    resource.prlimit(cluster.processes["host-0"].get_pid(), resource.RLIMIT_NOFILE, (1024, 1024))
    config = write_client_config(cluster, tmp_path, "node_socket", "# node_socket")
    prefix = ["prlimit", "--nofile=1024"]

    small = run_doctor(cluster, "-c", config, command_prefix=prefix)
    large = run_doctor(cluster, "-c", config, "--hosts", 1_000_000, command_prefix=prefix)

    assert small["descriptors"].startswith("ok")
    assert large["descriptors"].startswith("warning: RLIMIT_NOFILE is 1024: raise it")
    assert run_doctor(cluster, "--hosts", 1_000_000)["node_descriptors"].startswith("warning")
    is_visible = Path("/proc/sys/net/ipv4/neigh/default/gc_thresh3").exists()
    assert small["neighbor_table"].startswith("ok" if is_visible else "skipped")
    assert large["neighbor_table"].startswith("warning" if is_visible else "skipped")


@pytest.mark.parametrize(
    ("directory", "has_node", "is_explicit", "is_in_container", "expected"),
    [
        (".", True, False, False, "failure.*flash_size is 60.0 TiB"),
        ("absent", False, False, False, "failure.*No such file"),
        ("absent", True, False, False, "failure.*No such file"),
        ("absent", True, True, True, "failure.*No such file"),
        ("absent", True, False, True, "skipped.*cannot see"),
    ],
)
def test_flash_that_is_too_small_or_absent_fails(
    cluster, tmp_path, directory, has_node, is_explicit, is_in_container, expected
):
    if is_in_container and os.geteuid() != 0:
        pytest.skip("creating a namespace needs root")
    config = tmp_path / "client.toml"
    text = cluster.client_config.read_text()
    config.write_text(
        text if has_node else re.sub("node_socket = .*", 'node_socket = "/absent"', text)
    )
    (tmp_path / "node.toml").write_text(f"""
        metadata = ["127.0.0.1:1"]
        source.directory = "source"
        cache.flash_size = "60 TiB"
        cache.flash_directory = "{directory}"
    """)
    options = ["--node-config", tmp_path / "node.toml"] if is_explicit else []
    exit_code = FAILED if expected.startswith("failure") else 0
    prefix = ["unshare", "--mount"] if is_in_container else []
    findings = run_doctor(
        cluster, "-c", config, *options, exit_code=exit_code, command_prefix=prefix
    )
    assert re.match(expected, findings["flash"])


def test_corrupt_flash_is_a_warning(start_cluster):
    cluster = start_cluster(host_count=1, memory="16MiB")
    cluster.publish("tokens", {"shard": make_bytes(48 * MIB)})
    cluster.run("warm", "tokens")
    node = cluster.processes["host-0"]
    node.stop()
    for path in node.directory.glob("flash/*.data"):
        path.write_bytes(b"")
    node.start()
    cluster.run("cat", "tokens/shard")

    assert run_doctor(cluster)["flash_errors"].startswith("warning")


def test_unmounted_source_fails(start_cluster, tmp_path):
    cluster = start_cluster("--source", tmp_path / "source", host_count=0)
    (tmp_path / "mount").mkdir()
    config = tmp_path / "client.toml"
    config.write_text(f'{cluster.client_config.read_text()}\n[source]\ndirectory = "mount"\n')

    findings = run_doctor(cluster, "-c", config, exit_code=FAILED)

    assert re.match("failure.*empty or not mounted", findings["source"])


def test_s3_credentials_are_checked(start_cluster, minio, tmp_path):
    source = f"s3://{minio.create_bucket()}/pool"
    cluster = start_cluster("--source", source, host_count=1, environment=minio.environment)
    findings = run_doctor(cluster)
    assert re.match("ok.*does not expire", findings["s3_credentials"])
    assert findings["source"].startswith("ok")

    wrong_secret = ["env", "AWS_SECRET_ACCESS_KEY=wrong"]
    findings = run_doctor(cluster, command_prefix=wrong_secret, exit_code=FAILED)
    assert re.match("failure.*SignatureDoesNotMatch", findings["source"])

    findings = run_doctor(cluster, command_prefix=["env", "AWS_SESSION_TOKEN=a"], exit_code=FAILED)
    assert re.match("warning.*is temporary", findings["s3_credentials"])

    credentials = {
        "Version": 1,
        "AccessKeyId": minio.environment["AWS_ACCESS_KEY_ID"],
        "SecretAccessKey": minio.environment["AWS_SECRET_ACCESS_KEY"],
        "Expiration": "2099-01-01T00:00:00Z",
    }
    (tmp_path / "keys").write_text(json.dumps(credentials))
    (tmp_path / "config").write_text(f"[default]\ncredential_process = cat {tmp_path / 'keys'}\n")
    profile = ["env", "-u", "AWS_ACCESS_KEY_ID", f"AWS_CONFIG_FILE={tmp_path / 'config'}"]
    profile.append(f"AWS_SHARED_CREDENTIALS_FILE={tmp_path / 'absent'}")
    findings = run_doctor(cluster, command_prefix=profile)
    assert re.match("ok.*valid until 2099-01-01", findings["s3_credentials"])


def test_node_with_a_wrong_s3_secret_fails(start_cluster, minio):
    source = f"s3://{minio.create_bucket()}/pool"
    cluster = start_cluster("--source", source, host_count=1, environment=minio.environment)
    node = cluster.processes["host-0"]
    node.stop()
    cluster.environment["AWS_SECRET_ACCESS_KEY"] = "wrong"
    node.start(wait=False)
    cluster.environment |= minio.environment

    wait_until(lambda: "SignatureDoesNotMatch" in run_doctor(cluster, exit_code=None)["node"])

    assert run_doctor(cluster, exit_code=FAILED)["source"].startswith("ok")
    assert b"SignatureDoesNotMatch" in cluster.run("status", exit_code=None).stdout
    assert b"SignatureDoesNotMatch" in send_http_request(node.metrics_address, "/readyz")[1]


def test_stopped_node_and_metadata_nodes_are_reported(start_cluster):
    cluster = start_cluster(host_count=1)
    first, second = cluster.get_processes("meta")
    cluster.processes["host-0"].kill()
    first.kill()

    findings = run_doctor(cluster)
    assert re.match("warning.*bypass", findings["node"])
    assert re.match(f"warning.*{first.address}", findings["metadata"])

    second.pause()
    assert run_doctor(cluster, exit_code=FAILED)["metadata"].startswith("failure")
    second.resume()
    wait_until(lambda: cluster.run("doctor", exit_code=None).returncode == 0)


def test_read_check_skips_empty_objects(cluster, dataset):
    cluster.publish(dataset, {"_SUCCESS": b"", "part-0": b"content"})
    assert run_doctor(cluster, "--read", dataset)["read"].startswith("ok")
    for blob in cluster.list_blobs(dataset):
        blob.write_bytes(b"")
    assert run_doctor(cluster, "--read", dataset, exit_code=FAILED)["read"].startswith("failure")


def test_unsupported_etcd_release_is_named(cluster):
    version = subprocess.check_output(["etcd", "--version"], text=True).split()[2]
    expected = f"{version} is unsupported"
    wait_until(lambda: expected in cluster.run("status").stdout.decode())
    wait_until(lambda: expected in run_doctor(cluster)["etcd"])

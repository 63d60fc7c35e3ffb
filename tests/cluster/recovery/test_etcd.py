"""The catalog on real etcd: member faults, and the procedures of docs/recovery.md."""

import base64
import functools
import itertools
import json
import shutil
import subprocess
import sys

import pytest

import tidepool
from tests.support.cluster import (
    ADOPTING_GC,
    MIN_NUMBER_GAP,
    WITHOUT_BACKGROUND_COLLECTION,
    send_http_request,
    wait_until,
)
from tests.support.etcd import find_leader, get_member_status, get_revision, run_etcdctl


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


def read_settings(member):
    return json.loads(member.config_file.read_text())


def change_membership(members, expected_count, *arguments):
    """Runs `etcdctl member ARGUMENTS` until each of `members` lists `expected_count` members."""

    def is_applied():
        # etcd refuses membership changes until its members have been connected for 5 s.
        run_etcdctl(members, "member", *arguments, check=False)
        listings = [run_etcdctl([member], "member", "list") for member in members]
        return all(len(listing.splitlines()) == expected_count for listing in listings)

    wait_until(is_applied)


def replace_member(cluster, member):
    """Removes `member` and adds it again with an empty disk."""
    others = [other for other in cluster.get_processes("etcd") if other.name != member.name]
    member_id = get_member_status(member)["header"]["member_id"]
    settings = read_settings(member)
    member.kill()
    shutil.rmtree(settings["data-dir"])
    peer_urls = f"--peer-urls={settings['initial-advertise-peer-urls']}"
    wait_until(lambda: find_leader(cluster))  # A request that goes to a dead leader takes 30 s.
    change_membership(others, len(others), "remove", f"{member_id:x}")
    change_membership(others, len(others) + 1, "add", member.name, peer_urls)
    member.config_file.write_text(json.dumps(settings | {"initial-cluster-state": "existing"}))
    member.start()


def restore_snapshot(cluster, path):
    cluster.stop("--only", "meta")
    for member in cluster.get_processes("etcd"):
        member.kill()
    for member in cluster.get_processes("etcd"):
        settings = read_settings(member)
        shutil.rmtree(settings["data-dir"])
        keys = ("name", "data-dir", "initial-cluster", "initial-advertise-peer-urls")
        flags = [f"--{key}={settings[key]}" for key in keys]
        run_etcdctl([member], "snapshot", "restore", path, *flags)
    cluster.start("--only", "etcd")
    cluster.start("--only", "meta")


def test_publish_and_read_continue_while_any_one_member_is_paused(start_cluster):
    cluster = start_cluster(host_count=1)
    for number, member in enumerate(cluster.get_processes("etcd"), start=1):
        member.pause()
        assert cluster.publish("tokens", {"key": member.name.encode()}) == number
        assert cluster.run("cat", "tokens/key").stdout == member.name.encode()
        member.resume()


def test_catalog_survives_the_replacement_of_every_member(start_cluster):
    cluster = start_cluster(host_count=1)
    for member in cluster.get_processes("etcd"):
        cluster.publish("tokens", {"key": member.name.encode()})
        replace_member(cluster, member)

    assert not cluster.run_json("status")["needs_recovery"]
    for number, member in enumerate(cluster.get_processes("etcd"), start=1):
        assert cluster.run("cat", f"tokens@{number}/key").stdout == member.name.encode()


def test_member_that_restarts_with_an_old_or_empty_disk_serves_no_old_version(
    start_cluster, tmp_path
):
    cluster = start_cluster(host_count=1)
    member = cluster.processes["etcd-0"]
    data_directory = read_settings(member)["data-dir"]
    cluster.publish("tokens", {"key": b"old"})
    member.kill()
    shutil.copytree(data_directory, tmp_path / "old")
    (tmp_path / "empty").mkdir(mode=0o700)
    member.start()
    cluster.publish("tokens", {"key": b"new"})

    for disk in ("old", "empty"):
        member.stop()
        shutil.rmtree(data_directory)
        shutil.move(tmp_path / disk, data_directory)
        cluster.run(
            *("up", "--data-dir", cluster.directory, "--only", member.name, "--timeout", 0),
            exit_code=None,
        )
        # A metadata node that starts asks the first member first.
        cluster.stop("--only", "meta")
        cluster.start("--only", "meta")
        assert cluster.run("cat", "tokens/key").stdout == b"new"
    assert cluster.publish("tokens", {"key": b"newer"}) == 3


def test_restored_snapshot_is_refused_until_recover(start_cluster, tmp_path):
    cluster = start_cluster(WITHOUT_BACKGROUND_COLLECTION, host_count=1)
    members = cluster.get_processes("etcd")
    cluster.publish("tokens", {"key": b"old"})
    run_etcdctl(members[:1], "snapshot", "save", tmp_path / "snapshot")
    cluster.publish("tokens", {"key": b"new"})
    cluster.run("delete", "tokens@1")

    restore_snapshot(cluster, tmp_path / "snapshot")
    assert cluster.run_json("status", exit_code=None)["needs_recovery"]

    assert cluster.run_json("recover")["version_count"] == 1
    assert "was deleted" in cluster.run("cat", "tokens@1/key", exit_code=3).stderr
    assert cluster.run("cat", "tokens/key").stdout == b"new"
    wait_until(lambda: not cluster.run_json("status", exit_code=None)["awaited_hosts"])
    assert cluster.run_json(*ADOPTING_GC)["version_count"] == 1
    assert cluster.publish("tokens", {"key": b"newer"}) >= 2 + MIN_NUMBER_GAP


def test_every_restore_is_detected_and_no_restart_is_taken_for_one(start_cluster, tmp_path):
    cluster = start_cluster(host_count=1)
    for _ in range(2):
        for _ in range(3):
            cluster.publish("tokens", {"key": b"value"})
        for member in cluster.get_processes("etcd"):
            member.kill()
        cluster.start("--only", "etcd")
        cluster.run("gc")

        # The source has nothing that this snapshot lacks.
        cluster.stop("--only", "meta")
        run_etcdctl([wait_until(lambda: find_leader(cluster))], "snapshot", "save", tmp_path / "db")
        restore_snapshot(cluster, tmp_path / "db")
        assert cluster.run_json("status", exit_code=None)["needs_recovery"]
        cluster.run("recover")


def copy_disks(cluster, get_paths):
    """Restarts etcd, and meanwhile copies a directory as `get_paths(data_directory)` says."""
    for member in cluster.get_processes("etcd"):
        member.kill()
    for member in cluster.get_processes("etcd"):
        origin, destination = get_paths(read_settings(member)["data-dir"])
        shutil.rmtree(destination, ignore_errors=True)
        shutil.copytree(origin, destination)
    cluster.start("--only", "etcd")


def test_metadata_node_that_observes_no_outage_opens_no_old_version(start_cluster):
    cluster = start_cluster(host_count=1)
    paused, committer = cluster.get_processes("meta")
    cluster.publish("tokens", {"key": b"old"})
    paused.pause()
    copy_disks(cluster, lambda directory: (directory, f"{directory}.old"))
    cluster.publish("tokens", {"key": b"new"})
    committer.kill()
    copy_disks(cluster, lambda directory: (f"{directory}.old", directory))
    paused.resume()

    assert "tidepool recover" in cluster.run("cat", "tokens/key", exit_code=None).stderr
    cluster.run("recover")
    assert cluster.run("cat", "tokens/key").stdout == b"new"


def test_election_awaits_a_host_that_has_just_stopped(start_cluster):
    cluster = start_cluster(WITHOUT_BACKGROUND_COLLECTION, host_count=1)
    (node,) = cluster.get_processes("host")
    cluster.publish("tokens", {"key": b"value"})
    cluster.run("cat", "tokens/key")
    cluster.wait_for_pin_count("tokens", 0)
    cluster.run("delete", "tokens@1")
    leader = wait_until(lambda: find_leader(cluster))
    assert cluster.run_json("gc", "--dry-run")["version_count"] == 1

    # Paused, the metadata nodes cannot find the host idle before the election.
    for meta in cluster.get_processes("meta"):
        meta.pause()
    node.kill()
    leader.kill()
    wait_until(lambda: find_leader(cluster))
    for meta in cluster.get_processes("meta"):
        meta.resume()
    report = cluster.run_json("gc")
    assert (report["version_count"], report["held_version_count"]) == (0, 1)
    assert report["awaited_hosts"] == [node.name]
    assert node.name.encode() in cluster.run("gc").stdout
    assert cluster.run_json("status", exit_code=None)["awaited_hosts"] == [node.name]
    node.start()
    wait_until(lambda: cluster.run_json("gc")["version_count"] == 1)


def test_release_of_an_awaited_host_spares_a_reader_that_has_reported(start_cluster):
    cluster = start_cluster(host_count=0)
    cluster.publish("tokens", {"key": b"value"})
    client = tidepool.Client(cluster.client_config)
    with client.open("tokens"):
        (pin,) = client.list_pins("tokens")
        host = pin.holder.split()[0]
        cluster.run("pin", "release", "--awaited", "--host", host, exit_code=3)
        assert client.list_pins("tokens") != []


def test_plain_host_release_spares_a_reader_that_has_reported(start_cluster):
    cluster = start_cluster(host_count=0)
    cluster.publish("tokens", {"key": b"value"})
    client = tidepool.Client(cluster.client_config)
    with client.open("tokens"):
        (pin,) = client.list_pins("tokens")
        host = pin.holder.split()[0]
        result = cluster.run("pin", "release", "--host", host, exit_code=5)
        assert f"pin release --force --host {host}" in result.stderr
        assert [kept.name for kept in client.list_pins("tokens")] == [pin.name]

        cluster.run("pin", "release", "--force", "--host", host)
        assert client.list_pins("tokens") == []


def test_plain_host_release_frees_the_pins_of_exited_local_readers(start_cluster):
    cluster = start_cluster(host_count=0)
    cluster.stop("--only", "regional")
    cluster.publish("tokens", {"key": b"value"})
    client = tidepool.Client(cluster.client_config)
    program = (
        "import os, sys, tidepool; v = tidepool.connect(sys.argv[1]).open('tokens'); os._exit(0)"
    )
    command = [sys.executable, "-c", program, cluster.client_config]
    with client.open("tokens"):
        (pin,) = client.list_pins("tokens")
        host = pin.holder.split()[0]
        subprocess.run(command, check=True)
        assert len(client.list_pins("tokens")) == 2
        cluster.run("pin", "release", "--host", host, exit_code=5)
        assert [kept.name for kept in client.list_pins("tokens")] == [pin.name]
    cluster.wait_for_pin_count("tokens", 0)

    subprocess.run(command, check=True)
    cluster.run("pin", "release", "--host", host)
    assert client.list_pins("tokens") == []


def test_finished_read_without_a_node_does_not_block_collection_after_a_restart(start_cluster):
    cluster = start_cluster(WITHOUT_BACKGROUND_COLLECTION, host_count=1)
    cluster.publish("tokens", {"key": b"value"})
    cluster.stop("--only", "host")
    cluster.run("cat", "tokens/key")
    for process in cluster.get_processes("meta") + cluster.get_processes("etcd"):
        process.kill()
    cluster.start()
    cluster.run("delete", "tokens@1")
    wait_until(lambda: cluster.run_json("gc")["version_count"] == 1)


def restart_with_quota(cluster, quota_bytes):
    for member in cluster.get_processes("etcd"):
        member.kill()
        settings = read_settings(member) | {"quota-backend-bytes": quota_bytes}
        member.config_file.write_text(json.dumps(settings))
    for member in cluster.get_processes("etcd"):
        member.start(wait=False)  # A member with an alarm is not healthy.


def write_values(cluster, keys):
    """Writes 256 KiB under each key."""
    address = cluster.processes["etcd-0"].address
    for key in keys:
        body = json.dumps({"key": encode_base64(key), "value": encode_base64("x" * 2**18)})
        send_put = functools.partial(
            send_http_request, address, "/v3/kv/put", method="POST", body=body
        )
        wait_until(lambda send_put=send_put: send_put()[0] == 200)


def test_nospace_alarm_that_history_caused_ends_by_itself(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"key": b"value"})
    cluster.stop("--only", "meta")
    write_values(cluster, ["one key"] * 32)
    restart_with_quota(cluster, 4 * 2**20)
    members = cluster.get_processes("etcd")

    def has_alarm():
        run_etcdctl(members, "put", "one key", "value", check=False)
        return b"NOSPACE" in run_etcdctl(members, "alarm", "list", check=False)

    wait_until(has_alarm)
    cluster.start("--only", "meta")

    wait_until(lambda: not run_etcdctl(members, "alarm", "list"))
    assert cluster.run("cat", "tokens/key").stdout == b"value"
    assert cluster.publish("tokens", {"key": b"new"}) == 2


def test_nospace_alarm_is_reported_until_the_quota_is_raised(start_cluster):
    cluster = start_cluster("--set=client.metadata_timeout=5s", host_count=1)
    meta = cluster.processes["meta-0"]
    cluster.publish("tokens", {"key": b"value"})
    write_values(cluster, map(str, range(32)))
    restart_with_quota(cluster, 4 * 2**20)

    wait_until(lambda: b"NOSPACE" in send_http_request(meta.metrics_address, "/readyz")[1])
    wait_until(lambda: "NOSPACE" in cluster.run("status", exit_code=None).stderr)
    wait_until(lambda: "NOSPACE" in cluster.run("cat", "tokens/key", exit_code=None).stderr)

    restart_with_quota(cluster, 64 * 2**20)
    wait_until(lambda: cluster.run("status", exit_code=None).returncode == 0)
    wait_until(lambda: cluster.run("cat", "tokens/key", exit_code=None).stdout == b"value")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a deletion needs a put")
def test_version_can_be_deleted_from_a_full_catalog(start_cluster):
    cluster = start_cluster("--set=client.metadata_timeout=5s", host_count=1)
    meta = cluster.processes["meta-0"]
    cluster.publish("tokens", {"key": b"value"})
    write_values(cluster, map(str, range(32)))
    restart_with_quota(cluster, 4 * 2**20)
    wait_until(lambda: b"NOSPACE" in send_http_request(meta.metrics_address, "/readyz")[1])

    cluster.run("delete", "tokens@1")


def test_history_is_compacted(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"key": b"value"})
    body = json.dumps({"key": encode_base64("key"), "revision": get_revision(cluster) - 2})

    def is_compacted():
        address = cluster.processes["etcd-0"].address
        _, reply = send_http_request(address, "/v3/kv/range", method="POST", body=body)
        return "has been compacted" in str(reply)

    wait_until(is_compacted)
    assert cluster.run("cat", "tokens/key").stdout == b"value"


def test_dataset_whose_records_exceed_one_gateway_reply_is_loaded(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"key": b"value"})
    cluster.stop("--only", "meta")
    member = cluster.processes["etcd-0"]
    prefix = "tidepool/records/tokens/versions/"
    record = json.loads(run_etcdctl([member], "get", "--prefix", "--print-value-only", prefix))

    def apply_transaction(operations):
        # etcd fails a transaction during an election.
        request = {"method": "POST", "body": json.dumps({"success": operations})}
        wait_until(lambda: send_http_request(member.address, "/v3/kv/txn", **request)[0] == 200)

    # Copies with the size of the largest manifest root stand for 1,000 publishes.
    for numbers in itertools.batched(range(2, 1002), 100):
        operations = []
        for number in numbers:
            value = json.dumps(record | {"number": number}).ljust(6000)
            put = {"key": encode_base64(f"{prefix}{number:012}"), "value": encode_base64(value)}
            operations.append({"request_put": put})
        apply_transaction(operations)

    cluster.start("--only", "meta")
    assert cluster.list_versions("tokens") == list(range(1, 1002))

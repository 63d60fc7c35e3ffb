"""Opens and operator's commands when the source, a certificate or a reply reaches its limit."""

import base64
import datetime
import functools
import itertools
import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import send_http_request, wait_until
from tests.support.etcd import run_etcdctl, start_without_elections


@pytest.mark.parametrize(
    "is_node_running",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a direct pin needs a roster write"
            ),
        ),
    ],
)
def test_version_opens_while_the_source_refuses_requests(start_cluster, is_node_running):
    cluster = start_without_elections(start_cluster, host_count=1)
    cluster.publish("tokens", {"key": b"value"})
    cluster.run("cat", "tokens/key")
    if not is_node_running:
        cluster.processes["host-0"].kill()
        config = cluster.client_config
        config.write_text('metadata_timeout = "3s"\n' + config.read_text())
    cluster.set_source_limits("error_fraction = 1")

    result = cluster.run("ls", "tokens@1", exit_code=None)

    cluster.set_source_limits("")
    assert result.returncode == 0, result.stderr


def restart_with_expiring_certificate(cluster, role, certificate, *commands):
    """Restarts `role`, and runs `commands` before the expiry."""

    def try_restart(lifetime_s):
        cluster.stop("--only", role)
        expiration = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=lifetime_s)
        path = cluster.credentials / f"{certificate}.crt"
        command = f"openssl x509 -CA ca.crt -CAkey ca.key -not_after {expiration:%Y%m%d%H%M%SZ} -in"
        path.write_bytes(subprocess.check_output([*command.split(), path], cwd=cluster.credentials))
        steps = (["up", "--data-dir", cluster.directory, "--only", role], *commands)
        return all(cluster.run(*step, exit_code=None).returncode == 0 for step in steps)

    assert any(try_restart(lifetime_s) for lifetime_s in (6, 20, 45))


def test_status_names_a_node_whose_certificate_has_expired(start_cluster):
    cluster = start_cluster("--secure", host_count=1)
    restart_with_expiring_certificate(cluster, "host", "node")

    def is_reported():
        [node] = (node for node in cluster.run_json("status")["nodes"] if node["name"] == "host-0")
        # A node that must reconnect after the expiry is absent instead.
        return "certificate has expired" in node["problem"] or not node["is_alive"]

    wait_until(is_reported)


def test_status_fails_after_the_source_certificate_expires(start_cluster):
    cluster = start_cluster("--secure", host_count=1)
    cluster.publish("tokens", {"key": b"value"})
    # `gc` reconnects the metadata service.
    restart_with_expiring_certificate(cluster, "source", "source", ["gc"])
    wait_until(lambda: "expired" in cluster.run("verify", "tokens", exit_code=None).stderr)

    def has_handshake_problem():
        result = cluster.run("status", exit_code=None)
        return result.returncode != 0 and re.search(b"new connections .* expired", result.stdout)

    # A status omits a handshake that takes too long.
    wait_until(has_handshake_problem)


def copy_named_pin(member, dataset, copy_count):
    """Writes copies of the dataset's one pin record, with names of the maximum length, to etcd."""
    prefix = f"tidepool/records/{dataset}/pins/"
    record = json.loads(run_etcdctl([member], "get", "--prefix", "--print-value-only", prefix))

    def make_put(index):
        value = json.dumps(
            record | {"id": f"{index:032}", "name": f"p{index:0254}", "owner": "o" * 64}
        )
        fields = {"key": f"{prefix}{index:032}", "value": value}
        return {name: base64.b64encode(text.encode()).decode() for name, text in fields.items()}

    send_request = functools.partial(send_http_request, member.address, "/v3/kv/txn", method="POST")

    def write_records(indices):
        body = json.dumps({"success": [{"request_put": make_put(index)} for index in indices]})
        wait_until(lambda: send_request(body=body)[0] == 200)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_records, itertools.batched(range(copy_count), 128)))


def test_pins_that_exceed_one_reply_are_listed(start_cluster):
    cluster = start_cluster(host_count=1)
    member = cluster.processes["etcd-0"]
    datasets = [letter * 128 for letter in "abcd"]
    for dataset in datasets:
        cluster.publish(dataset, {"key": b"value"})
        cluster.run("pin", "create", dataset, "original")
    cluster.stop("--only", "meta")
    for dataset in datasets:
        copy_named_pin(member, dataset, copy_count=7_999)
    cluster.start("--only", "meta")

    assert len(cluster.run_json("pin", "list")) == 32_000

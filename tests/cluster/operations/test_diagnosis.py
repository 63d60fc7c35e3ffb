"""A misconfigured process names the cause of its failure."""

import contextlib
import re

import pytest

from tests.support.cluster import send_http_request, wait_until

PERMISSION_DENIED = 4


@pytest.mark.parametrize("command", ["ls", "cat tokens/shard"])
def test_client_without_credentials_is_told_so(secure_cluster, tmp_path, command):
    config = tmp_path / "client.toml"
    config.write_text(f'metadata = ["{secure_cluster.processes["meta-0"].address}"]')

    result = secure_cluster.run(*command.split(), "--config", config, exit_code=PERMISSION_DENIED)

    assert re.search(r"requires TLS.*\[security\]", result.stderr)


def test_client_with_credentials_is_told_that_the_cluster_has_none(
    cluster, secure_cluster, tmp_path
):
    config = tmp_path / "client.toml"
    config.write_text(f"""
        metadata = ["{cluster.processes["meta-0"].address}"]
        security.ca_file = "{secure_cluster.credentials}/ca.crt"
        security.certificate_file = "{secure_cluster.credentials}/reader.crt"
        security.key_file = "{secure_cluster.credentials}/reader.key"
    """)

    result = cluster.run("ls", "--config", config, exit_code=PERMISSION_DENIED)

    assert "does not use TLS" in result.stderr


def write_node_config(cluster, directory, name):
    """Returns the file and the metrics address of a further node of the insecure `cluster`."""
    metrics_address = f"{cluster.get_loopback_address()}:16990"
    config = directory / "node.toml"
    config.write_text(f"""
        name = "{name}"
        listen = "{cluster.get_loopback_address()}:0"
        metrics_listen = "{metrics_address}"
        metadata = {[process.address for process in cluster.get_processes("meta")]}
        cache.memory_size = "16 MiB"
        source.endpoints = ["{cluster.processes["source"].address}"]
    """)
    return config, metrics_address


@contextlib.contextmanager
def run_node(cluster, config):
    with (
        config.with_suffix(".log").open("w") as log,
        cluster.spawn("node", config, stderr=log) as node,
    ):
        try:
            wait_until(lambda: "node started" in config.with_suffix(".log").read_text())
            yield node
        finally:
            node.terminate()


def get_readiness(address, tls=None):
    return send_http_request(address, "/readyz", tls=tls)[1].decode()


def get_node_status(cluster, name):
    return next(node for node in cluster.run_json("status")["nodes"] if node["name"] == name)


def test_second_node_with_one_name_is_reported_and_not_listed(start_cluster, tmp_path):
    cluster = start_cluster(host_count=1)
    original = cluster.processes["host-0"]
    config, metrics_address = write_node_config(cluster, tmp_path, "host-0")
    expected = f"2 nodes have this name: {original.address} is listed"

    with run_node(cluster, config):
        wait_until(lambda: expected in get_readiness(metrics_address))
        wait_until(lambda: expected in get_node_status(cluster, "host-0")["problem"])
        wait_until(lambda: expected in cluster.run("status").stdout.decode())
        wait_until(lambda: expected in cluster.run("doctor", exit_code=None).stdout.decode())
        wait_until(lambda: get_readiness(original.metrics_address) == "ok\n")
        wait_until(lambda: get_node_status(cluster, "host-0")["addresses"][0] == original.address)

        original.kill()
        wait_until(lambda: get_readiness(metrics_address) == "ok\n")
        wait_until(lambda: not get_node_status(cluster, "host-0")["problem"])


@pytest.mark.parametrize("options", [[], ["--check"]])
def test_node_with_too_long_a_name_does_not_start(cluster, tmp_path, options):
    config, _ = write_node_config(cluster, tmp_path, "n" * 256)

    result = cluster.run("node", config, *options, exit_code=2)

    assert re.search("name = .* 1 to 255 bytes", result.stderr)


def test_node_that_loses_its_role_is_not_ready(start_cluster):
    cluster = start_cluster("--secure", host_count=1)
    node = cluster.processes["host-0"]
    node.stop()
    text = node.config_file.read_text()
    node.config_file.write_text(text.replace("credentials/node.", "credentials/source."))

    with run_node(cluster, node.config_file):
        tls = cluster.get_tls_context()
        wait_until(lambda: "needs one of [node]" in get_readiness(node.metrics_address, tls))

"""Metrics, health endpoints, logs, the dashboard's queries and `tidepool top`."""

import contextlib
import functools
import json
import re
import shutil
import socket
import subprocess
import urllib.parse
from pathlib import Path

import pytest

from tests.support.cluster import send_http_request, wait_until
from tests.support.etcd import start_without_elections
from tests.support.trees import MIB, make_bytes

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
SERVER_ROLES = ("source", "meta", "regional", "host")
SHARD = make_bytes(32 * MIB)

requires_prometheus = pytest.mark.skipif(not shutil.which("promtool"), reason="requires Prometheus")


def wait_for_readiness_status(process, status):
    wait_until(lambda: send_http_request(process.metrics_address, "/readyz")[0] == status)


@contextlib.contextmanager
def run_prometheus(cluster, directory):
    """Scrapes `cluster` with the shipped configuration. Yields a function that runs a query."""
    shutil.copytree(DEPLOY_DIRECTORY / "prometheus", directory)
    (directory / "credentials").symlink_to(cluster.credentials)
    config = directory / "prometheus.yml"
    targets = [
        {"targets": [process.metrics_address], "labels": {"role": process.role}}
        for process in cluster.get_processes(*SERVER_ROLES)
    ]
    text = config.read_text().replace("15s", "1s").partition("static_configs:")[0]
    config.write_text(f"{text}static_configs: {json.dumps(targets)}")
    address = f"{cluster.get_loopback_address()}:16909"

    def run_query(expression):
        path = "/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        with contextlib.suppress(ConnectionError):
            status, body = send_http_request(address, path)
            assert status in (200, 503), body
            return status == 200 and json.loads(body)["data"]["result"]
        return None

    command = ["prometheus", "--config.file", config, "--storage.tsdb.path", directory / "data"]
    with subprocess.Popen([*command, "--web.listen-address", address]) as server:
        try:
            wait_until(lambda: run_query(f"count(sum_over_time(up[1m]) > 2) == {len(targets)}"))
            yield run_query
        finally:
            server.kill()


@requires_prometheus
def test_every_role_serves_valid_metrics_health_and_structured_logs(cluster):
    for process in cluster.get_processes(*SERVER_ROLES):
        subprocess.run(
            ["promtool", "check", "metrics"],
            input=process.get_metrics_text(),
            text=True,
            check=True,
        )
        assert send_http_request(process.metrics_address, "/healthz")[0] == 200
        wait_for_readiness_status(process, 200)
        assert re.fullmatch(r"(time=\S+Z level=\w+ message=.*\n)+", process.log_file.read_text())


def test_metadata_node_without_a_catalog_is_healthy_but_not_ready(start_cluster):
    cluster = start_cluster(host_count=0)
    meta = cluster.processes["meta-0"]
    cluster.stop("--only", "etcd")
    wait_for_readiness_status(meta, 503)
    assert send_http_request(meta.metrics_address, "/healthz")[0] == 200
    assert meta.get_metric("tidepool_meta_catalog_available") == 0


@requires_prometheus
def test_alerts_fire_on_faults_only():
    subprocess.run(
        ["promtool", "test", "rules", DEPLOY_DIRECTORY / "prometheus/alerts_test.yml"], check=True
    )


@requires_prometheus
def test_dashboard_and_alerts_use_metrics_that_prometheus_scrapes(start_cluster, tmp_path):
    cluster = start_without_elections(start_cluster, "--secure", host_count=1)
    panels = json.loads((DEPLOY_DIRECTORY / "grafana/dashboard.json").read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel["targets"]]
    expressions += re.findall(
        r"tidepool_\w+", (DEPLOY_DIRECTORY / "prometheus/alerts.yml").read_text()
    )

    with run_prometheus(cluster, tmp_path / "prometheus") as run_query:

        def read_and_query_rate():
            cluster.publish("tokens", {"key": b"value"})
            cluster.run("cat", "tokens/key")
            return run_query("rate(tidepool_read_latency_seconds_count[5m]) > 0")

        wait_until(read_and_query_rate)
        # Two panels have series only for a job that has stalled.
        cluster.publish("stalled", {"key": b"value"})
        cluster.processes["source"].pause()
        with cluster.spawn("cat", "stalled/key") as reader:
            try:
                wait_until(lambda: cluster.run_json("stalls", "stalled")["jobs"])
            finally:
                cluster.processes["source"].resume()
            assert reader.stdout.read() == b"value"
        for expression in expressions:
            query = expression.replace("$instance", ".*").replace("$__rate_interval", "5m")
            # A scrape that times out hides its series until the next one.
            results = wait_until(functools.partial(run_query, query))
            assert "NaN" not in [series["value"][1] for series in results], query


def test_top_names_the_peer_that_stalled_reads_after_it_has_resumed(start_cluster):
    # `top` names up to three nodes, so incidental stalls of the other two cannot displace host 1.
    cluster = start_cluster("--set", "meta.absence_timeout=1h", host_count=2)
    cluster.publish("tokens", {"shard": SHARD})
    cluster.processes["host-1"].pause()
    assert cluster.run("cat", "tokens/shard").stdout == SHARD
    cluster.processes["host-1"].resume()

    wait_until(lambda: b"Peer host-1 stalled" in cluster.run("top").stdout)
    hosts = wait_until(lambda: cluster.run_json("top")["slowest_hosts"])
    assert [host["name"] for host in hosts] == ["host-0"]


def test_top_names_the_source_while_reads_wait_for_it(start_cluster):
    cluster = start_without_elections(start_cluster, host_count=2)
    cluster.publish("tokens", {"key": b"value"})
    cluster.run("ls", "tokens")
    cluster.processes["source"].pause()

    with cluster.spawn("cat", "tokens/key") as reader:
        try:
            wait_until(lambda: b"source tier is saturated" in cluster.run("top").stdout)
        finally:
            cluster.processes["source"].resume()
        assert reader.stdout.read() == b"value"

    wait_until(lambda: b"on host-0, from the source tier" in cluster.run("top").stdout)
    wait_until(lambda: b"source tier delayed a read" in cluster.run("top").stdout)


def test_top_names_a_paused_local_node_and_counts_the_reads_past_it(start_cluster):
    cluster = start_cluster(memory="16MiB")
    cluster.publish("tokens", {"shard": SHARD * 4})
    node = cluster.processes["host-0"]

    def find_stall_report():
        report = cluster.run_json("top")
        stalled_peers = [peer["name"] for peer in report["stalled_peers"]]
        return "host-0" in stalled_peers and report["bypassed_nodes"] and report

    with cluster.spawn("cat", "tokens/shard") as reader:
        first_byte = reader.stdout.read(1)
        node.pause()
        try:
            assert first_byte + reader.stdout.read() == SHARD * 4
            report = wait_until(find_stall_report)
        finally:
            node.resume()
    assert report["bypassed_nodes"] == ["host-0"]
    assert [host["name"] for host in report["slowest_hosts"]] == ["host-0"]


def test_top_lists_a_client_without_a_node(start_cluster):
    cluster = start_cluster(host_count=0)
    cluster.publish("tokens", {"key": b"value"})
    assert cluster.run("cat", "tokens/key").stdout == b"value"
    hosts = wait_until(lambda: cluster.run_json("top")["slowest_hosts"])
    assert [(host["name"], host["tier"]) for host in hosts] == [(socket.gethostname(), "source")]
    assert cluster.run_json("top")["bypassed_nodes"] == []


def test_metrics_count_memory_hits_that_bypass_the_node(start_cluster, dataset):
    cluster = start_cluster(host_count=1)
    node = cluster.processes["host-0"]
    cluster.publish(dataset, {"shard": SHARD[: 4 * MIB]})
    totals = [0]

    def is_read_counted():
        """The metric omits the chunks that the client hedged past a slow node."""
        cluster.run("cat", f"{dataset}/shard")
        totals.append(node.get_metric("tidepool_read_bytes_total"))
        return totals[-1] - totals[-2] == 4 * MIB

    for _ in range(5):
        wait_until(is_read_counted)
    assert all(total <= read_count * 4 * MIB for read_count, total in enumerate(totals))

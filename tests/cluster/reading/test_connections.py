"""Connections between real nodes: shared by their threads, and with payloads outside TLS."""

import pytest

from tests.support.cluster import wait_until
from tests.support.load import call_continuously
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(96 * MIB + 123, seed=2)
HOST_COUNT = 4


@pytest.mark.parametrize("encrypt_payloads", ["true", "false"])
def test_threads_share_connections_across_a_rolling_restart(start_cluster, encrypt_payloads):
    settings = [
        "host.thread_count=8",
        "host.read.max_connections=16",
        f"all.security.encrypt_payloads={encrypt_payloads}",
        f"source.security.encrypt_payloads={encrypt_payloads}",
    ]
    options = [word for setting in settings for word in ("--set", setting)]
    cluster = start_cluster("--secure", *options, host_count=HOST_COUNT)
    cluster.publish("tokens", {"shard.bin": CONTENT})
    hosts = cluster.get_processes("host")

    def read_on_every_host(_thread_index=0):
        for host in range(HOST_COUNT):
            matches = cluster.run("cat", "tokens/shard.bin", host=host).stdout == CONTENT
            assert matches, f"host {host} returned wrong bytes"

    with call_continuously(read_on_every_host, thread_count=2):
        for host in hosts:
            host.restart()
    read_on_every_host()

    def count_connections():
        return sum(host.get_metric("tidepool_node_peer_connections") for host in hosts)

    # Unshared, each host would have 8 connections to each of 3 hosts and the regional node.
    wait_until(lambda: 0 < count_connections() <= HOST_COUNT * 8)
    assert sum(host.get_metric("tidepool_checksum_failures_total") for host in hosts) == 0

    findings = {entry["check"]: entry for entry in cluster.run_json("doctor")}
    assert findings["encryption"]["result"] == ("ok" if encrypt_payloads == "true" else "warning")

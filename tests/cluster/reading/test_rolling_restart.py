"""Planned maintenance while readers run."""

import itertools

from tests.support.cluster import wait_until
from tests.support.load import call_continuously
from tests.support.trees import MIB, make_bytes

SHARDS = {f"shard-{index}": make_bytes(8 * MIB, index) for index in range(12)}


def read_shard(cluster, key, host):
    assert cluster.run("cat", f"tokens/{key}", host=host).stdout == SHARDS[key]


def test_rolling_restart_of_every_process_fails_no_read(start_cluster):
    cluster = start_cluster(memory="16MiB", flash="16MiB")
    cluster.publish("tokens", SHARDS)
    keys = [itertools.cycle(SHARDS) for _ in cluster.get_processes("host")]

    with call_continuously(lambda host: read_shard(cluster, next(keys[host]), host), len(keys)):
        for process in cluster.processes.values():
            process.restart()


def test_rolling_restart_keeps_flash_contents(start_cluster):
    cluster = start_cluster(memory="32MiB", flash="256MiB")
    nodes = cluster.get_processes("host", "regional")
    source = cluster.processes["source"]
    total_bytes = sum(map(len, SHARDS.values()))
    cluster.publish("tokens", SHARDS)
    cluster.run("warm", "tokens")

    def get_flash_bytes():
        return sum(
            node.get_metric("tidepool_cache_flash_bytes") for node in nodes if node.role == "host"
        )

    wait_until(lambda: get_flash_bytes() > total_bytes / 2)
    flash_bytes = get_flash_bytes()
    for node in nodes:
        node.restart()
    wait_until(
        lambda: all(node.get_metric("tidepool_node_members") == len(nodes) for node in nodes)
    )
    assert get_flash_bytes() >= flash_bytes

    initial_bytes = source.get_metric("tidepool_source_server_read_bytes_total")
    for key in SHARDS:
        read_shard(cluster, key, host=0)
    source_bytes = source.get_metric("tidepool_source_server_read_bytes_total") - initial_bytes
    assert source_bytes < total_bytes / 2

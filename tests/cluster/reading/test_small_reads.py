"""Batches of small reads between real nodes."""

import random

import tidepool
from tests.support.trees import KIB, MIB, make_bytes

CONTENT = make_bytes(48 * MIB + 123, seed=3)


def test_small_reads_are_batched_and_pass_a_paused_and_a_killed_owner(start_cluster):
    cluster = start_cluster("--secure", "--set", "host.thread_count=2", memory="32MiB")
    cluster.publish("tokens", {"shard.bin": CONTENT})
    cluster.run("warm", "tokens")
    reader, first_owner, second_owner = cluster.get_processes("host")
    generator = random.Random(1)

    def check_random_reads(version):
        ranges = [
            ("shard.bin", generator.randrange(len(CONTENT)), generator.randrange(1, 70 * KIB))
            for _ in range(500)
        ]
        assert version.read_many(ranges) == [
            CONTENT[start : start + size] for _, start, size in ranges
        ]

    with tidepool.connect(cluster.get_client_config(0)).open("tokens") as version:
        for _ in range(3):
            check_random_reads(version)
        assert reader.get_metric("tidepool_batched_reads_total") > 0
        first_owner.pause()
        try:
            check_random_reads(version)
            second_owner.kill()
            check_random_reads(version)
        finally:
            first_owner.resume()
        check_random_reads(version)

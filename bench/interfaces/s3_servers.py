"""Times the gateway and `tidepool source` against MinIO, with the same objects and clients.

Usage: ./dev exec python -m bench.interfaces.s3_servers [--key-count N] [--repeat N]
"""

import argparse
import contextlib
import http.client
import os
import re
import subprocess
import sys
import time
import urllib.parse
from collections import defaultdict
from collections.abc import Iterator

from bench.interfaces.testbed import (
    SAMPLE_SIZE,
    SHARD_KEYS,
    SHARD_SIZE,
    SMALL_KEY_COUNT,
    make_empty_objects,
    print_samples,
    start_testbed,
)
from tests.support.trees import KIB, MIB


def time_read(
    connection: http.client.HTTPConnection, path: str, offset: int, expected: bytes
) -> float:
    buffer = bytearray(b"\xff") * len(expected)
    start_time = time.perf_counter()
    connection.request(
        "GET", path, headers={"Range": f"bytes={offset}-{offset + len(expected) - 1}"}
    )
    connection.getresponse().readinto(buffer)
    elapsed_s = time.perf_counter() - start_time
    if buffer != expected:
        raise RuntimeError(f"{path} returned wrong bytes at offset {offset}")
    return elapsed_s


def measure_one_connection(
    address: str, bucket: str, shards: dict[str, bytes]
) -> Iterator[tuple[str, float]]:
    """Reads samples of the first shard and all of the others, twice."""
    sampled_key, *whole_keys = shards
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:

        def measure_read_rate(ranges: list[tuple[str, int]], size: int) -> float:
            return len(ranges) / sum(
                time_read(
                    connection, f"/{bucket}/1/{key}", offset, shards[key][offset : offset + size]
                )
                for key, offset in ranges
            )

        samples = [(sampled_key, offset) for offset in reversed(range(0, SHARD_SIZE, 256 * KIB))]
        for state in ("cold", "warm"):
            yield f"16 KiB {state}, 1 connection (reads/s)", measure_read_rate(samples, SAMPLE_SIZE)
            rate = measure_read_rate([(key, 0) for key in whole_keys], SHARD_SIZE)
            yield f"64 MiB {state}, 1 connection (MB/s)", rate * SHARD_SIZE / 1e6


def measure_throughput(url: str, size: int, connection_count: int) -> float:
    """Returns the requests per second of wrk for the first `size` bytes of `url`."""
    options = ["-t8", f"-c{connection_count}", "-d2s", "-H", f"Range: bytes=0-{size - 1}"]
    output = subprocess.check_output(["wrk", *options, url], text=True)
    match = re.search(r"Requests/sec: +([\d.]+)", output)
    if not match or "Non-2xx" in output:
        raise RuntimeError(f"wrk failed:\n{output}")
    return float(match[1])


def measure_many_connections(url: str) -> Iterator[tuple[str, float]]:
    for count in (64, 4096):
        yield (
            f"16 KiB warm, {count} connections (reads/s)",
            measure_throughput(url, SAMPLE_SIZE, count),
        )
    for size, count in ((MIB, 64), (SHARD_SIZE, 16)):
        rate = measure_throughput(url, size, count)
        yield f"{size // MIB} MiB warm, {count} connections (MB/s)", rate * size / 1e6


def measure_listing(address: str, bucket: str, key_count: int) -> tuple[str, float]:
    query = {"list-type": "2", "prefix": "1/"}
    listed_count = 0
    start_time = time.perf_counter()
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        while True:
            connection.request("GET", f"/{bucket}?{urllib.parse.urlencode(query)}")
            page = connection.getresponse().read().decode()
            listed_count += page.count("<Key>")
            if not (token := re.search("<NextContinuationToken>([^<]+)", page)):
                break
            query["continuation-token"] = token[1]
    if listed_count != key_count:
        raise RuntimeError(f"{address} listed {listed_count} keys, expected {key_count}")
    return f"list {key_count:,} keys (keys/s)", key_count / (time.perf_counter() - start_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--key-count", type=int, default=1_000_000, help="of the large listing")
    parser.add_argument("--repeat", type=int, default=3)
    arguments = parser.parse_args()
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)
    with start_testbed() as testbed:
        listed_bucket = testbed.store_objects(make_empty_objects(SMALL_KEY_COUNT))
        testbed.publish_objects("large", make_empty_objects(arguments.key_count))
        for _ in range(arguments.repeat):
            shards = {key: os.urandom(SHARD_SIZE) for key in SHARD_KEYS}
            bucket = testbed.store_objects(shards)
            testbed.drop_page_cache(bucket)
            for server, address in testbed.addresses.items():
                print(f"{time.strftime('%X')} measuring {server}", file=sys.stderr)
                results = [
                    *measure_one_connection(address, bucket, shards),
                    *measure_many_connections(f"http://{address}/{bucket}/1/{SHARD_KEYS[-1]}"),
                    measure_listing(address, listed_bucket, SMALL_KEY_COUNT),
                ]
                if server == "gateway":
                    results.append(measure_listing(address, "large", arguments.key_count))
                for workload, value in results:
                    samples[workload, server].append(value)
        print_samples(samples)


if __name__ == "__main__":
    main()

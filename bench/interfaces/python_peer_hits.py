"""Times one Python process that reads peer hits, against raw TCP with as many streams.

Usage: ./dev exec python -m bench.interfaces.python_peer_hits [--streams N...] [--no-tls]
"""

import argparse
import contextlib
import functools
import mmap
import random
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tidepool
from bench.harness.layout import Port
from bench.interfaces.testbed import SHARD_SIZE
from tests.support.cluster import Cluster, wait_until

# Takes a stream index, a shard index and a buffer.
type ShardReader = Callable[[int, int, memoryview], None]

HOST_COUNT = 8
SHARD_COUNT = 32
GIB = 1 << 30


def time_reads(read_shard: ShardReader, stream_count: int, buffers: list[memoryview]) -> float:
    """Returns the GiB/s at which `stream_count` threads fill `buffers`, one read each at a time."""
    shard_indexes = iter(range(len(buffers)))

    def run_stream(stream_index: int) -> None:
        for shard_index in shard_indexes:
            read_shard(stream_index, shard_index, buffers[shard_index])

    with ThreadPoolExecutor(stream_count) as executor:
        start_time = time.perf_counter()
        list(executor.map(run_stream, range(stream_count)))
        return len(buffers) * SHARD_SIZE / GIB / (time.perf_counter() - start_time)


@contextlib.contextmanager
def connect_raw_tcp(ip: str, stream_count: int) -> Iterator[ShardReader]:
    """Starts the harness's byte server, which has a thread for each connection."""

    def try_connect() -> socket.socket | None:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection((ip, Port.PEER))
        return None

    def read_shard(stream_index: int, _: int, buffer: memoryview) -> None:
        connections[stream_index].sendall(struct.pack("q", len(buffer)))
        if connections[stream_index].recv_into(buffer, 0, socket.MSG_WAITALL) != len(buffer):
            raise RuntimeError("the byte server closed the connection")

    with contextlib.ExitStack() as stack:
        command = ["tidepool_bench", "byte-server", f"{ip}:{Port.PEER}"]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        connections = [stack.enter_context(wait_until(try_connect)) for _ in range(stream_count)]
        yield read_shard


def read_from_version(version: tidepool.Version, _: int, index: int, buffer: memoryview) -> None:
    version.read_into(str(index), buffer)


def write_config_without_node(cluster: Cluster) -> Path:
    lines = cluster.client_config.read_text().splitlines(keepends=True)
    path = cluster.client_config.with_name("client-without-node.toml")
    path.write_text("".join(line for line in lines if not line.startswith("node_")))
    return path


def measure_rates(cluster: Cluster, stream_counts: list[int], repeat_count: int) -> None:
    shards = [random.randbytes(SHARD_SIZE) for _ in range(SHARD_COUNT)]
    memory = [mmap.mmap(-1, SHARD_SIZE, mmap.MAP_PRIVATE | mmap.MAP_POPULATE) for _ in shards]
    buffers = [memoryview(region) for region in memory]
    clients = {
        "beside a node": tidepool.connect(cluster.client_config),
        "without a node": tidepool.connect(write_config_without_node(cluster)),
    }
    with clients["beside a node"].publish("shards") as draft:
        for index, shard in enumerate(shards):
            draft.write(str(index), shard)
    with contextlib.ExitStack() as stack:
        ip = cluster.get_loopback_address()
        readers = {"raw TCP": stack.enter_context(connect_raw_tcp(ip, max(stream_counts)))}
        for name, client in clients.items():
            version = stack.enter_context(client.open("shards"))
            readers[name] = functools.partial(read_from_version, version)
        for reader in readers.values():
            time_reads(reader, max(stream_counts), buffers)  # Warms the caches and connections.
        initial_counters = {name: client.get_read_counters() for name, client in clients.items()}

        rates = defaultdict(list)
        for stream_count in stream_counts * repeat_count:
            for name, reader in readers.items():
                for buffer in buffers:
                    buffer[:] = bytes(SHARD_SIZE)
                rates[stream_count, name].append(time_reads(reader, stream_count, buffers))
                if name in clients and not all(map(bytes.startswith, shards, buffers)):
                    raise RuntimeError(f"the client {name} returned wrong bytes")

    print(f"{'streams':>7}  {'reader':16}{'median GiB/s':>13}{'worst':>7}{'of raw TCP':>12}")
    for (stream_count, name), values in rates.items():
        median = statistics.median(values)
        share = median / statistics.median(rates[stream_count, "raw TCP"])
        print(f"{stream_count:7}  {name:16}{median:13.2f}{min(values):7.2f}{share:12.0%}")
    read_bytes = len(stream_counts) * repeat_count * SHARD_COUNT * SHARD_SIZE
    for name, client in clients.items():
        peer_bytes = client.get_read_counters().peer_bytes - initial_counters[name].peer_bytes
        print(f"{name}: {peer_bytes / read_bytes:.0%} of the bytes were peer hits")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, nargs="+", default=[1, 2, 4, 8, 16], metavar="N")
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--no-tls", action="store_true", help="raw TCP never uses TLS")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory, "cluster"))
        options = [] if arguments.no_tls else ["--secure"]
        try:
            cluster.start("--hosts", HOST_COUNT, "--memory", "512MiB", *options)
            measure_rates(cluster, arguments.streams, arguments.repeat)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

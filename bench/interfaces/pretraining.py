"""Runs a barrier job through tidepool.torch.DataLoader, and the same job on local files.

Each Tidepool run starts a cold cluster with TLS, caches smaller than the data and a request-limited
source. One peer is paused and another is killed during the run. Every token is checked.

Usage: ./dev exec python -m bench.interfaces.pretraining [OPTIONS]
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from bench.interfaces.pretraining_rank import DATASET, SHARD_TOKEN_COUNT, create_windows
from tests.support.cluster import Cluster, send_http_request
from tests.support.trees import MIB

SYSTEMS = ("local", "tidepool", "tidepool-full", "tidepool-streams")
SHARD_SIZE = 2 * SHARD_TOKEN_COUNT
PEER_COUNT = 2  # Hosts without a rank: the paused one and the killed one.
PAUSE_SECONDS = 3
PAUSE_FRACTION = 0.3
KILL_FRACTION = 0.5

type Step = list[dict[str, Any]]  # The record of each rank.


def write_shards(directory: Path, shard_count: int, stride: int) -> None:
    directory.mkdir()
    window_count = SHARD_TOKEN_COUNT // stride
    for shard_index in range(shard_count):
        first = shard_index * window_count
        windows = create_windows(np.arange(first, first + window_count), stride)
        np.append(windows, np.uint16(0)).tofile(directory / f"{shard_index:05}.bin")


@contextlib.contextmanager
def start_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    host_count = arguments.rank_count + PEER_COUNT
    cache_size = arguments.shard_count * SHARD_SIZE * arguments.cache_fraction
    node_size = int(cache_size / (host_count + 1))  # The regional node is as large as a host.
    cluster = Cluster(directory / "cluster")
    try:
        cluster.start(
            *("--secure", "--hosts", host_count),
            *("--memory", node_size // 2, "--flash", node_size // 2),
            f"--set=source.limits.request_rate={arguments.request_rate}",
            "--set=source.limits.latency_median=30ms",
            "--set=source.limits.latency_p99=150ms",
        )
        cluster.run("publish", DATASET, arguments.shard_directory)
        yield cluster
    finally:
        cluster.stop()


def get_source_counters(cluster: Cluster) -> dict[str, int]:
    address = cluster.processes["source"].address
    _, body = send_http_request(address, "/_admin/stats", tls=cluster.get_tls_context())
    return dict(json.loads(body))


@contextlib.contextmanager
def start_rank(settings: dict[str, Any], cluster: Cluster | None) -> Iterator[Iterator[Any]]:
    """Yields the rank's records."""
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    if cluster:
        environment["TIDEPOOL_CONFIG"] = str(cluster.get_client_config(settings["rank"]))
    command = [sys.executable, "-m", "bench.interfaces.pretraining_rank"]
    pipe = subprocess.PIPE
    with subprocess.Popen(
        command, stdin=pipe, stdout=pipe, text=True, env=environment, start_new_session=True
    ) as process:
        assert process.stdin
        assert process.stdout
        try:
            print(json.dumps(settings), file=process.stdin, flush=True)
            yield map(json.loads, process.stdout)
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def run_job(
    system: str, directory: Path, arguments: argparse.Namespace, cluster: Cluster | None
) -> list[Step]:
    settings = vars(arguments) | {"system": system, "store_url": (directory / "store").as_uri()}
    steps: list[Step] = []
    with contextlib.ExitStack() as stack:
        ranks = [
            stack.enter_context(start_rank(settings | {"rank": rank}, cluster))
            for rank in range(arguments.rank_count)
        ]
        while len(steps) < arguments.step_count:
            steps.append([next(records) for records in ranks])
            if cluster and len(steps) == int(PAUSE_FRACTION * arguments.step_count):
                peer = cluster.processes[f"host-{arguments.rank_count}"]
                peer.pause()
                timer = threading.Timer(PAUSE_SECONDS, peer.resume)
                timer.start()
                stack.callback(timer.join)
            if cluster and len(steps) == int(KILL_FRACTION * arguments.step_count):
                cluster.processes[f"host-{arguments.rank_count + 1}"].kill()
    return steps


def summarize_steps(steps: list[Step], stride: int) -> dict[str, Any]:
    """A step stalls for the longest wait of a rank. Rates and stalls exclude the first step."""
    records = [record for step in steps for record in step]
    samples = [(record["epoch"], index) for record in records for index in record["indexes"]]
    if len(set(samples)) != len(samples) or not all(record["is_correct"] for record in records):
        raise RuntimeError("the job read a wrong or a duplicate sample")
    waits = [max(record["wait_s"] for record in step) for step in steps]
    wall_seconds = steps[-1][0]["end_time"] - steps[0][0]["end_time"]
    sample_count = len(samples) - sum(len(record["indexes"]) for record in steps[0])
    worst_steps = sorted(range(1, len(steps)), key=waits.__getitem__, reverse=True)[:4]
    return {
        "samples_per_s": round(sample_count / wall_seconds, 1),
        "stall_fraction": round(sum(waits[1:]) / wall_seconds, 4),
        "first_step_wait_s": round(waits[0], 2),
        "worst_waits_s": {step: round(waits[step], 3) for step in worst_steps},
        "delivered_mib": round(len(samples) * 2 * stride / MIB),
    }


def measure_system(system: str, arguments: argparse.Namespace) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as name:
        if system == "local":
            return summarize_steps(run_job(system, Path(name), arguments, None), arguments.stride)
        with start_cluster(Path(name), arguments) as cluster:
            before = get_source_counters(cluster)
            result = summarize_steps(
                run_job(system, Path(name), arguments, cluster), arguments.stride
            )
            after = get_source_counters(cluster)
    return result | {
        "source_read_mib": round((after["read_bytes"] - before["read_bytes"]) / MIB),
        "source_request_count": after["read_request_count"] - before["read_request_count"],
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS[:2])
    parser.add_argument("--repeat-count", type=int, default=1)
    parser.add_argument("--rank-count", type=int, default=4)
    parser.add_argument("--worker-count", type=int, default=2)
    parser.add_argument("--batch-size", type=int, default=512, help="windows a rank")
    parser.add_argument("--stride", type=int, default=4096, help="a window has one token more")
    parser.add_argument("--step-count", type=int, default=200)
    parser.add_argument("--step-seconds", type=float, default=0.5)
    parser.add_argument("--shard-count", type=int, default=32, help="shards of 64 MiB")
    parser.add_argument("--cache-fraction", type=float, default=0.6, help="all caches / data")
    parser.add_argument("--request-rate", type=int, default=500, help="of the source, a second")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Stops the cluster.
    with tempfile.TemporaryDirectory() as directory:
        arguments.shard_directory = f"{directory}/shards"
        write_shards(Path(arguments.shard_directory), arguments.shard_count, arguments.stride)
        for _ in range(arguments.repeat_count):
            local_rate = None
            for system in arguments.systems:
                result = measure_system(system, arguments)
                if system == "local":
                    local_rate = result["samples_per_s"]
                elif local_rate:
                    result["ratio_to_local"] = round(result["samples_per_s"] / local_rate, 4)
                print(json.dumps({"system": system} | result), flush=True)


if __name__ == "__main__":
    main()

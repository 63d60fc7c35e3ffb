"""Measures the control plane: thousands of hosts join, open a version at once, and restart.

    ./dev build tidepool control_plane_hosts && ./dev exec python -m bench.control_plane

The hosts are real host agents in a few processes, each with its own connections to two metadata
processes and three etcd members. Times run from the first arrival, so they include its 300 ms.

`--membership` measures the CPU seconds of the member list instead, for up to 32,768 hosts. They
then send only heartbeats and pin reports, and one real node follows the list.
"""

import argparse
import contextlib
import json
import math
import os
import resource
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import psutil

from tests.support.cluster import Cluster
from tests.support.etcd import find_leader, get_revision
from tests.support.servers import run_server

DATASET = "tokens"
CHECKPOINT_OBJECT_COUNT = 10_000_000
OPENS_PER_HOST = 8
START_DELAY_S = 0.1
SETTLE_TIME_S = 2
STEADY_STATE_S = 12
MEMBERSHIP_IDLE_S = 32


class Benchmark:
    """Sends commands to the host processes and keeps the slowest operation of each run."""

    def __init__(self, cluster: Cluster, workers: list[subprocess.Popen[str]]) -> None:
        self.cluster = cluster
        self.workers = workers
        self.results: dict[str, list[float]] = defaultdict(list)

    def get_counters(self) -> dict[str, float]:
        """Returns the catalog's write count and the CPU seconds of each role."""
        pids = {"host": [worker.pid for worker in self.workers]}
        for role in ("meta", "etcd"):
            processes = self.cluster.get_processes(role)
            pids[role] = [process.get_pid() for process in processes if process.is_running()]
        return {"etcd_writes": get_revision(self.cluster)} | {
            f"{role}_cpu_s": sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in role_pids)
            for role, role_pids in pids.items()
        }

    def run_command(self, label: str, command: str, killed_pids: tuple[int, ...] = ()) -> int:
        """Kills `killed_pids` 100 ms after the start, and returns the number of operations."""
        workers = (
            self.workers[:1] if command in ("open-one", "release-one", "commit") else self.workers
        )
        # The first opens follow the joins at once, as when a job starts with its nodes.
        time.sleep(0 if command == "connect" else SETTLE_TIME_S)
        counters = {} if killed_pids else self.get_counters()
        start_ns = time.monotonic_ns() + int(START_DELAY_S * 1e9)
        for worker in workers:
            print(command, start_ns, file=worker.stdin, flush=True)
        time.sleep(START_DELAY_S + 0.1)
        for pid in killed_pids:
            os.kill(pid, signal.SIGKILL)
        end_times: list[float] = []
        received_bytes = 0
        for worker in workers:
            assert worker.stdout
            report = json.loads(worker.stdout.readline())
            end_times += report["end_times"]
            received_bytes += sum(report["received_bytes"])
        self.results[label].append(max(end_times))
        totals = self.get_counters() if counters else {}
        costs = [f"{name}={total - counters[name]:.4g}" for name, total in totals.items()]
        if command == "join":
            costs.append(f"received_bytes_per_host={received_bytes // len(end_times)}")
        print(f"{label}: {max(end_times):.3f} s", *costs, flush=True)
        return len(end_times)

    def measure_opens(self, label: str, command: str, killed_pids: tuple[int, ...] = ()) -> None:
        open_count = self.run_command(label, command, killed_pids)
        pins = self.cluster.run_json("pin", "list")
        pin_count = sum(not pin["is_named"] for pin in pins)
        if pin_count != open_count:
            raise RuntimeError(f"{open_count} opens left {pin_count} pins")
        self.run_command("release", "release")

    def measure_round(self) -> None:
        self.measure_opens("open", "open")
        self.measure_opens("open, creating a named pin", "open-named")
        self.cluster.run("pin", "release", DATASET, "job")
        killed_processes = [self.cluster.processes["meta-0"], find_leader(self.cluster)]
        killed_pids = tuple(process.get_pid() for process in killed_processes)
        self.measure_opens("open, metadata node and etcd leader killed", "open", killed_pids)
        for process in reversed(killed_processes):
            process.start()
        self.run_command("graceful stop", "leave")
        self.run_command("start after the graceful stop", "join")
        self.run_command("clients update the member list", "connect")
        self.run_command("lone open", "open-one")
        self.run_command("lone release", "release-one")

    def measure_publish(self) -> None:
        """Every host writes to one draft. Collection then marks it and removes the previous one."""
        self.run_command("write and finish fragments", "write")
        self.run_command("commit", "commit")
        (*_, version) = self.cluster.run_json("ls", "checkpoint", "--versions")
        if version["object_count"] < CHECKPOINT_OBJECT_COUNT:
            raise RuntimeError(f"the version has only {version['object_count']} objects")
        self.cluster.run("retention", "checkpoint", "--keep", 1)
        start_s = time.monotonic()
        report = self.cluster.run_json("gc")
        self.results["collection"].append(time.monotonic() - start_s)
        print("collection:", report)
        for meta in self.cluster.get_processes("meta"):
            status = Path(f"/proc/{meta.get_pid()}/status").read_text().splitlines()
            print(meta.name, *(line for line in status if line.startswith("VmHWM")))

    @contextlib.contextmanager
    def print_costs(self, label: str) -> Iterator[None]:
        """Prints the duration of the block, and the CPU seconds that each server used in it."""
        processes = {
            name: psutil.Process(self.cluster.processes[name].get_pid())
            for name in ("meta-0", "meta-1", "etcd-0", "etcd-1", "etcd-2", "regional")
        }
        start_cpu_s = {name: sum(each.cpu_times()[:2]) for name, each in processes.items()}
        start_s = time.monotonic()
        yield
        costs = [
            f"{name}={sum(process.cpu_times()[:2]) - start_cpu_s[name]:.2f}"
            for name, process in processes.items()
        ]
        print(f"{label}: {time.monotonic() - start_s:.1f} s, CPU s:", *costs, flush=True)

    def measure_membership(self, host_count: int) -> None:
        meta, node = self.cluster.processes["meta-0"], self.cluster.processes["host-0"]

        def wait_for_members(count: int) -> None:
            while meta.get_metric("tidepool_meta_members") != count + 2:
                time.sleep(1)

        with self.print_costs("join"):
            self.run_command("first heartbeats", "join")
            wait_for_members(host_count)
        time.sleep(STEADY_STATE_S)
        with self.print_costs("idle"):
            time.sleep(MEMBERSHIP_IDLE_S)
        with self.print_costs("a node leaves, and joins without a saved list"):
            node.stop()
            shutil.rmtree(node.directory / "state")
            node.start(wait=False)
            time.sleep(STEADY_STATE_S)
        print("members in its list:", node.get_metric("tidepool_node_members"))
        with self.print_costs("status"):
            print(self.cluster.run("status", exit_code=None).stderr, end="")
        with self.print_costs("expiry"):
            for worker in self.workers:
                worker.kill()
            wait_for_members(0)

    def count_idle_writes(self) -> int:
        """Returns the etcd writes during a mass restart and the steady state after it."""
        time.sleep(SETTLE_TIME_S)
        revision = get_revision(self.cluster)
        self.run_command("crash and restart", "join")
        initial_cpu_s = self.get_counters()["meta_cpu_s"]
        time.sleep(STEADY_STATE_S)
        cpu_s = self.get_counters()["meta_cpu_s"] - initial_cpu_s
        print(f"idle for {STEADY_STATE_S} s: meta_cpu_s={cpu_s:.4g}")
        return int(get_revision(self.cluster) - revision)


def get_files(cluster: Cluster, identity: str) -> list[tuple[str, Path]]:
    """Returns the keys and values of the [security] table for `identity`."""
    names = {"ca": "ca.crt", "certificate": f"{identity}.crt", "key": f"{identity}.key"}
    return [(f"{key}_file", cluster.credentials / name) for key, name in names.items()]


def start_endpoints(stack: contextlib.ExitStack, cluster: Cluster, count: int) -> list[str]:
    """Starts source servers with the latency of a disk, and returns their addresses."""
    addresses = []
    for index in range(count):
        directory = cluster.directory / f"endpoint-{index}"
        directory.mkdir()
        lines = [f'directory = "{directory}"', "thread_count = 1"]
        lines += ['limits.latency_median = "20ms"', 'limits.latency_p99 = "100ms"']
        if cluster.credentials.exists():
            lines += [f'security.{key} = "{path}"' for key, path in get_files(cluster, "source")]
        config = directory.with_suffix(".toml")
        config.write_text("\n".join(lines))
        addresses.append(stack.enter_context(run_server("source", config)).address)
    return addresses


def start_workers(
    stack: contextlib.ExitStack, cluster: Cluster, arguments: argparse.Namespace
) -> list[subprocess.Popen[str]]:
    host_count, process_count = arguments.hosts, arguments.processes
    # Every real host has a disk of its own, so the state files are kept in memory here.
    directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    command = ["control_plane_hosts", f"--directory={directory}", f"--dataset={DATASET}"]
    command += [f"--metadata={meta.address}" for meta in cluster.get_processes("meta")]
    command.append(f"--objects-per-host={math.ceil(CHECKPOINT_OBJECT_COUNT / host_count)}")
    command.append(f"--thread-count={arguments.threads}")
    if arguments.membership:
        file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        hosts_per_connection = math.ceil(host_count / (0.9 * file_limit))
        print("hosts for each connection:", hosts_per_connection)
        command += ["--only-heartbeats", f"--hosts-per-connection={hosts_per_connection}"]
    if arguments.old_nodes:
        command.append("--old-nodes")
    if cluster.credentials.exists():
        command += [f"--{key.replace('_', '-')}={path}" for key, path in get_files(cluster, "node")]
    workers = []
    for index in range(process_count):
        first, end = (host_count * bound // process_count for bound in (index, index + 1))
        share = [f"--first-host={first}", f"--host-count={end - first}"]
        worker = subprocess.Popen(
            [*command, *share, f"--total-host-count={host_count}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env=os.environ | {"TIDEPOOL_LOG": "error"},
        )
        workers.append(stack.enter_context(worker))
        stack.callback(worker.kill)
    return workers


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=4096)
    parser.add_argument("--processes", type=int, default=24)
    parser.add_argument("--threads", type=int, default=32, help="the addresses of each host")
    parser.add_argument("--membership", action="store_true", help="measure the member list")
    parser.add_argument("--old-nodes", action="store_true", help="--membership as in 1f1213b")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--publish", action="store_true", help="measure commits instead of opens")
    parser.add_argument("--source-endpoints", type=int, default=0, help="replace the source")
    parser.add_argument("--secure", action="store_true", help="use TLS; not with --publish")
    arguments = parser.parse_args()
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))

    with contextlib.ExitStack() as stack:
        cluster = Cluster(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        settings = ["--set=meta.gc_interval=0s"]
        if arguments.membership:
            settings.append("--set=meta.member_timeout=10s")
        if arguments.secure:
            settings.append("--secure")
        if arguments.source_endpoints:
            # This creates the credentials, and no cluster yet.
            cluster.start("--only", "source", *settings)
            cluster.stop()
            endpoints = json.dumps(start_endpoints(stack, cluster, arguments.source_endpoints))
            roles = ("meta", "host", "regional")
            settings += [f"--set={role}.source.endpoints={endpoints}" for role in roles]
        cluster.start("--hosts", 1, "--memory", "64MiB", *settings)
        stack.callback(cluster.stop)
        cluster.publish(DATASET, {f"shard-{index}": b"tokens" for index in range(1000)})
        workers = start_workers(stack, cluster, arguments)
        benchmark = Benchmark(cluster, workers)
        if arguments.membership:
            benchmark.measure_membership(arguments.hosts)
            return
        benchmark.run_command("first join", "join")
        benchmark.run_command("clients copy the member list", "connect")
        for _ in range(arguments.rounds):
            if arguments.publish:
                benchmark.measure_publish()
            else:
                benchmark.measure_round()
        idle_write_count = benchmark.count_idle_writes()

    print(f"{arguments.hosts} hosts, {arguments.hosts * OPENS_PER_HOST} opens; slowest operation:")
    for label, runs in benchmark.results.items():
        print(f"  {label:45} median {statistics.median(runs):.3f} s, worst {max(runs):.3f} s")
    print(f"etcd writes during a mass restart and {STEADY_STATE_S} s after it: {idle_write_count}")


if __name__ == "__main__":
    main()

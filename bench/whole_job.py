"""Measures the start, the saves and the restart of one large job, and each role's CPU and memory.

    ./dev build tidepool whole_job_hosts
    ./dev exec python -m bench.whole_job --hosts 16384 --real-nodes 128 --secure

etcd, the metadata nodes, the source server and `--real-nodes` of the hosts are real processes, and
the ranks of those hosts run the real client and check every byte. The other hosts are simulated:
they send the metadata service what a node with its ranks would. Parts have 4 KiB, so the times are
those of coordination. They count from the first rank's start, and ranks start within 300 ms.

Every node reads /proc/locks at its start, and the kernel serializes those reads. With more than a
few hundred real nodes, run this in a mount namespace that has /dev/null bound over that file.
"""

import argparse
import contextlib
import json
import math
import os
import resource
import selectors
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import psutil

from bench.control_plane import get_files
from tests.support.cluster import Cluster, wait_until
from tests.support.etcd import get_revision

OBJECT_COUNT = 4096
SAMPLE_SIZE = 4096
START_DELAY_S = 0.2
SAVE_KINDS = ("durable", "snapshot")
# For a node's heartbeats and pins, for its snapshots, and for its uploads.
METADATA_CONNECTIONS_PER_NODE = 3
NODE_START_TIMEOUT_S = 600
THROTTLE_PERIOD_S = 0.05
# In a real cluster, the hosts do not compete with the metadata nodes and etcd for cores.
HOST_NICE_INCREMENT = 10

Worker = subprocess.Popen[str]


class Job:
    """Starts the hosts, sends them commands, and prints what each command took."""

    def __init__(
        self, stack: contextlib.ExitStack, cluster: Cluster, arguments: argparse.Namespace
    ) -> None:
        self.stack = stack
        self.cluster = cluster
        self.arguments = arguments
        self.node_directory = cluster.directory / "nodes"
        self.nodes: list[Worker] = []
        self.ranks: list[Worker] = []
        self.simulators: list[Worker] = []

    def start_process(self, command: list[str], pipe: int | None = None) -> Worker:
        environment = {"TIDEPOOL_LOG": "error"} | os.environ
        command = ["nice", f"-n{HOST_NICE_INCREMENT}", *command]
        process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, env=environment)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_node(self, index: int) -> Worker:
        directory = self.node_directory / str(index)
        directory.mkdir(parents=True)
        settings = {
            "name": f"host-{index:05}",
            "rack": f"rack-{index // 32:04}",
            "metadata": [meta.address for meta in self.cluster.get_processes("meta")],
            "listen": f"{self.cluster.get_loopback_address()}:0",
            "socket": f"{directory}/node.sock",
            "state_directory": f"{directory}/state",
            "thread_count": 1,
            "snapshot_memory": "1GiB",
            "cache.memory_size": "4MiB",
            "source.endpoints": [self.cluster.processes["source"].address],
        }
        if self.arguments.secure:
            settings |= {
                f"security.{key}": str(path) for key, path in get_files(self.cluster, "node")
            }
        config = directory / "node.toml"
        config.write_text(
            "".join(f"{key} = {json.dumps(each)}\n" for key, each in settings.items())
        )
        return self.start_process(["tidepool", "node", str(config)])

    def start_workers(self, hosts: range, identity: str, option: str) -> list[Worker]:
        command = ["whole_job_hosts", option, f"--object-count={OBJECT_COUNT}"]
        command += [f"--metadata={meta.address}" for meta in self.cluster.get_processes("meta")]
        command.append(f"--real-host-count={self.arguments.real_nodes}")
        command.append(f"--reading-host-count={self.arguments.reading_nodes}")
        command.append(f"--total-host-count={self.arguments.hosts}")
        command.append(f"--ranks-per-host={self.arguments.ranks_per_host}")
        if self.arguments.secure:
            files = get_files(self.cluster, identity)
            command += [f"--{key.replace('_', '-')}={path}" for key, path in files]
        share = max(1, math.ceil(len(hosts) / self.arguments.processes))
        return [
            self.start_process(
                [
                    *command,
                    f"--first-host={first}",
                    f"--host-count={min(share, hosts.stop - first)}",
                ],
                subprocess.PIPE,
            )
            for first in hosts[::share]
        ]

    def start_nodes(self) -> None:
        hosts = range(self.arguments.real_nodes, self.arguments.hosts)
        file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        free_count = 0.9 * file_limit - METADATA_CONNECTIONS_PER_NODE * hosts.start
        hosts_per_connection = max(1, math.ceil(len(hosts) / free_count))
        print("simulated hosts for each connection:", hosts_per_connection)
        option = f"--hosts-per-connection={hosts_per_connection}"
        self.simulators = self.start_workers(hosts, "node", option)
        with self.print_costs("nodes join"):
            self.run_command(self.simulators, "nodes")
            self.nodes = [self.start_node(index) for index in range(hosts.start)]
            meta = self.cluster.processes["meta-0"]
            wait_until(
                lambda: meta.get_metric("tidepool_meta_members", state="available") > hosts.stop,
                NODE_START_TIMEOUT_S,
            )

    def start_ranks(self, label: str, step: int) -> None:
        """Kills the running ranks. Their successors must be offered the snapshot of `step`."""
        successors = self.start_workers(
            range(self.arguments.real_nodes), "publisher", f"--node-directory={self.node_directory}"
        )
        predecessors, self.ranks = self.ranks, successors
        with self.print_costs(label):
            for worker in predecessors:
                worker.kill()
            self.run_command(self.ranks + self.simulators, "start", step)

    def save(self, command: str, step: int) -> None:
        with self.print_costs(f"{command} save of step {step}"):
            self.run_command(self.ranks + self.simulators, command, step)

    def pause(self, seconds: float) -> None:
        with self.print_costs("idle"):
            time.sleep(seconds)

    def run_command(self, workers: list[Worker], command: str, step: int = 0) -> None:
        start_ns = time.monotonic_ns() + int(START_DELAY_S * 1e9)
        end_times: dict[str, list[float]] = defaultdict(list)
        with selectors.DefaultSelector() as selector:
            for worker in workers:
                print(command, step, start_ns, file=worker.stdin, flush=True)
                assert worker.stdout
                selector.register(worker.stdout, selectors.EVENT_READ, worker.stdout)
            while selector.get_map():
                if not (events := selector.select(self.arguments.timeout)):
                    raise TimeoutError(f"{command} took more than {self.arguments.timeout} s")
                for key, _ in events:
                    if not (line := selector.unregister(key.fileobj).data.readline()):
                        raise RuntimeError(f"a host process failed during {command}")
                    for phase, times in json.loads(line).items():
                        end_times[phase] += times
        for phase, times in sorted(end_times.items(), key=lambda item: max(item[1])):
            times.sort()
            half, most = times[len(times) // 2], times[len(times) * 9 // 10]
            print(f"  {phase:16} half {half:6.2f}  90% {most:6.2f}  last {times[-1]:6.2f}")

    def get_pids(self) -> dict[str, list[int]]:
        servers = self.cluster.get_processes("meta", "source")
        return {server.name: [server.get_pid()] for server in servers} | {
            "etcd": [member.get_pid() for member in self.cluster.get_processes("etcd")],
            "nodes": [node.pid for node in self.nodes],
            "ranks": [worker.pid for worker in self.ranks],
            "simulated": [worker.pid for worker in self.simulators],
        }

    def measure_cpu_times(self) -> dict[str, float]:
        return {
            role: sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)
            for role, pids in self.get_pids().items()
        }

    @contextlib.contextmanager
    def print_costs(self, label: str) -> Iterator[None]:
        print(label, flush=True)
        revision, cpu_times = get_revision(self.cluster), self.measure_cpu_times()
        start_s = time.monotonic()
        yield
        seconds = time.monotonic() - start_s
        costs = [
            f"{role} {total - cpu_times[role]:.1f}"
            for role, total in self.measure_cpu_times().items()
        ]
        write_count = get_revision(self.cluster) - revision
        print(
            f"  {seconds:.1f} s, {write_count:.0f} etcd writes, CPU s:",
            ", ".join(costs),
            flush=True,
        )

    def print_memory(self) -> None:
        def describe(pids: list[int]) -> str:
            processes = [psutil.Process(pid) for pid in pids]
            sizes = [(info := each.memory_info()).rss - info.shared for each in processes]
            return f"{statistics.median(sizes) / 2**20:.0f} MiB, {processes[0].num_fds()} files"

        sizes = [f"{role} {describe(pids)}" for role, pids in self.get_pids().items() if pids]
        print("private memory of one process:", "; ".join(sizes))

    def check_results(self) -> None:
        rank_count = self.arguments.hosts * self.arguments.ranks_per_host
        if "durable" in self.arguments.saves:
            *_, version = self.cluster.run_json("ls", "checkpoint", "--versions")
            if version["object_count"] != rank_count:
                raise RuntimeError(f"{rank_count} ranks saved {version['object_count']} objects")
        deadline = time.monotonic() + self.arguments.timeout
        while True:
            with self.print_costs("pin list"):
                pins = self.cluster.run("pin", "list").stdout.splitlines()[1:]
            if len(pins) == rank_count:
                return
            counts = Counter(line.split()[3].decode() for line in pins)
            print(f"  {len(pins)} pins for {rank_count} ranks, most of {counts.most_common(3)}")
            if time.monotonic() > deadline:
                raise RuntimeError("the pins of the dead ranks remain")
            time.sleep(self.arguments.idle)


@contextlib.contextmanager
def limit_cpu_share(pids: list[int], cpu_share: float) -> Iterator[None]:
    """Suspends the processes for all but `cpu_share` of each THROTTLE_PERIOD_S."""
    processes = [psutil.Process(pid) for pid in pids]
    is_finished = threading.Event()

    def suspend_periodically() -> None:
        while cpu_share < 1 and not is_finished.wait(cpu_share * THROTTLE_PERIOD_S):
            for process in processes:
                process.suspend()
            time.sleep((1 - cpu_share) * THROTTLE_PERIOD_S)
            for process in processes:
                process.resume()

    thread = threading.Thread(target=suspend_periodically)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=1024)
    parser.add_argument("--real-nodes", type=int, default=128)
    parser.add_argument(
        "--reading-nodes",
        type=int,
        default=16,
        help="real nodes whose ranks read a sample; each then opens 2 * sqrt(hosts) connections",
    )
    parser.add_argument("--ranks-per-host", type=int, default=8)
    parser.add_argument("--processes", type=int, default=12, help="for each kind of host")
    parser.add_argument("--saves", nargs="+", choices=SAVE_KINDS, default=SAVE_KINDS)
    parser.add_argument("--idle", type=float, default=10, help="seconds between the phases")
    parser.add_argument("--timeout", type=float, default=300, help="seconds for one phase")
    parser.add_argument(
        "--metadata-cpu-share", type=float, default=1, help="of a core, after the nodes have joined"
    )
    parser.add_argument("--secure", action="store_true", help="use TLS")
    arguments = parser.parse_args()
    if not 2 <= arguments.real_nodes <= arguments.hosts:
        parser.error("--real-nodes must be from 2 to --hosts")
    if not 0 < arguments.metadata_cpu_share <= 1:
        parser.error("--metadata-cpu-share must be above 0 and at most 1")
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))

    with contextlib.ExitStack() as stack:
        # Every real server has a disk of its own, so all files are kept in memory here.
        cluster = Cluster(Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))))
        stack.callback(cluster.stop)
        cluster.start("--hosts", 0, "--flash", 0, *(["--secure"] if arguments.secure else []))
        keys = map(str, range(OBJECT_COUNT))
        cluster.publish("tokens", {key: f"{key} ".encode() * (SAMPLE_SIZE // 2) for key in keys})
        job = Job(stack, cluster, arguments)
        job.start_nodes()
        metadata_pids = [meta.get_pid() for meta in cluster.get_processes("meta")]
        stack.enter_context(limit_cpu_share(metadata_pids, arguments.metadata_cpu_share))
        job.pause(arguments.idle)
        job.start_ranks("start", 0)
        for step, command in enumerate(arguments.saves, start=1):
            time.sleep(arguments.idle)
            job.save(command, step)
        job.pause(arguments.idle)
        job.start_ranks("restart", step)
        job.pause(arguments.idle)
        job.check_results()
        job.print_memory()


if __name__ == "__main__":
    main()

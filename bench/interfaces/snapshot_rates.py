"""Times the snapshots and restores of one host's ranks, beside a memory copy and raw TCP.

Usage: ./dev exec python -m bench.interfaces.snapshot_rates [--state-mib N] [--ranks N] [--secure]

The ranks are threads with clients of their own, on the first of five hosts on loopback. Every
restored byte is compared. It needs about seven times the state in memory.
"""

import argparse
import contextlib
import math
import os
import secrets
import socket
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import tidepool
from tests.support.cluster import Cluster
from tidepool.snapshots import SnapshotJob

HOST_COUNT = 5
WARMUP_SAVE_COUNT = 2  # They allocate the staging memory.


class Benchmark:
    def __init__(self, cluster: Cluster, state_mib: int, rank_count: int) -> None:
        self.cluster, self.rank_count = cluster, rank_count
        word_count = (state_mib << 20) // rank_count // 8
        generator = np.random.default_rng()
        self.states = [generator.integers(1 << 62, size=word_count) for _ in range(rank_count)]
        self.targets = [np.ones_like(state) for state in self.states]
        self.executor = ThreadPoolExecutor(2 * rank_count)
        self.samples: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)

    def read_cpu_seconds(self) -> float:
        """Returns the CPU time of the ranks and the host nodes."""
        tick_count = 0
        for process in self.cluster.get_processes("host"):
            fields = Path(f"/proc/{process.get_pid()}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
        return time.process_time() + tick_count / os.sysconf("SC_CLK_TCK")

    def run_on_ranks[T](self, function: Callable[[int], T]) -> list[T]:
        return list(self.executor.map(function, range(self.rank_count)))

    def measure_ranks(self, name: str, function: Callable[[int], object]) -> None:
        start_cpu, start_time = self.read_cpu_seconds(), time.perf_counter()
        self.run_on_ranks(function)
        self.samples[name].append(
            (time.perf_counter() - start_time, self.read_cpu_seconds() - start_cpu)
        )

    def launch_job(self, host: int) -> list[SnapshotJob]:
        token, config = secrets.token_hex(8), self.cluster.get_client_config(host)
        return self.run_on_ranks(
            lambda rank: SnapshotJob(
                "model",
                rank=rank,
                rank_count=self.rank_count,
                attempt_token=token,
                client=tidepool.Client(config),
            )
        )

    def send_over_tcp(self, rank: int) -> None:
        with (
            socket.create_server(("127.0.0.1", 0)) as server,
            socket.create_connection(server.getsockname()) as sender,
            server.accept()[0] as receiver,
        ):
            sent = self.executor.submit(sender.sendall, self.states[rank].data)
            remainder = self.targets[rank].data.cast("B")
            while remainder:
                remainder = remainder[receiver.recv_into(remainder, 0, socket.MSG_WAITALL) :]
            sent.result()

    def measure_bounds(self) -> None:
        self.measure_ranks(
            "bound: a copy by each rank",
            lambda rank: np.copyto(self.targets[rank], self.states[rank]),
        )
        self.measure_ranks("bound: a TCP stream for each rank", self.send_over_tcp)

    def measure_save(self, jobs: list[SnapshotJob], step: int) -> None:
        def save_state(rank: int) -> None:
            start_times.append(time.perf_counter())
            save = jobs[rank].begin_save(step, [(str(rank), self.states[rank].nbytes)])
            assert save is not None, jobs[rank].get_status().skip_reason
            save.write(0, self.states[rank].data)
            save.submit()
            submit_times.append(time.perf_counter())
            jobs[rank].wait_for_snapshot()

        suffix = ", first saves" * (step < WARMUP_SAVE_COUNT)
        start_times: list[float] = []
        submit_times: list[float] = []
        self.measure_ranks(f"save until complete{suffix}", save_state)
        self.samples[f"blocked{suffix}"].append((max(submit_times) - min(start_times), math.nan))
        assert jobs[0].get_status().snapshot_step == step

    def measure_restore(self, name: str, host: int, *, is_shared: bool = False) -> None:
        def load_part(rank: int) -> None:
            state = jobs[rank].get_state()
            assert state is not None
            with state.open_part(rank, is_shared=is_shared) as part:
                part.read_into(str(rank), self.targets[rank])

        self.run_on_ranks(lambda rank: self.targets[rank].fill(0))
        jobs = self.launch_job(host)
        self.measure_ranks(name, load_part)
        assert all(map(np.array_equal, self.states, self.targets)), name
        self.run_on_ranks(lambda rank: jobs[rank].close())

    def run_phases(self, repeat_count: int) -> None:
        jobs = self.launch_job(0)
        self.run_on_ranks(lambda rank: (jobs[rank].get_state(), jobs[rank].vote(True)))
        for step in range(WARMUP_SAVE_COUNT + repeat_count):
            self.measure_save(jobs, step)
            self.measure_bounds()
        self.run_on_ranks(lambda rank: jobs[rank].close())
        for _ in range(repeat_count):
            self.measure_restore("restore on the same host", 0)
            self.measure_restore("restore on another host", 1)
            self.measure_restore("restore through the caches", 1, is_shared=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--state-mib", type=int, default=1024, help="of all ranks together")
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--threads", type=int, default=8, help="of each node")
    parser.add_argument("--secure", action="store_true", help="use mutual TLS")
    parser.add_argument("--repeat", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory, contextlib.ExitStack() as stack:
        cluster = Cluster(Path(directory))
        cluster.start(
            *("--hosts", HOST_COUNT, "--flash", 0, "--memory", f"{32 * arguments.threads}MiB"),
            *("--set", f"host.snapshot_memory={3 * arguments.state_mib}MiB"),
            *("--set", f"host.thread_count={arguments.threads}"),
            *["--secure"] * arguments.secure,
        )
        stack.callback(cluster.stop)
        benchmark = Benchmark(cluster, arguments.state_mib, arguments.ranks)
        benchmark.run_phases(arguments.repeat)
    print(f"{'GiB/s':36}{'median':>8}{'worst':>8}{'CPU s/GiB':>11}")
    size_gib = arguments.state_mib / 1024
    for name, samples in benchmark.samples.items():
        seconds, cpu_seconds = zip(*samples, strict=True)
        rates = [size_gib / value for value in seconds]
        cpu_cost = statistics.median(cpu_seconds) / size_gib
        print(
            f"{name:36}{statistics.median(rates):8.2f}{min(rates):8.2f}{cpu_cost:11.2f}".removesuffix(
                "nan"
            )
        )


if __name__ == "__main__":
    main()

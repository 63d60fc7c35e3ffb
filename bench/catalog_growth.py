"""Measures what a large catalog costs: restarts under load, listings, collection and recovery.

    ./dev build && ./dev exec python -m bench.catalog_growth --datasets 20000 --chain-length 1000

A restart is scored by the slowest open or publish that overlaps it. The load opens random datasets,
so most opens are the first of their dataset since the restart.
"""

import argparse
import random
import shutil
import tempfile
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tidepool
from tests.support.cluster import WITHOUT_BACKGROUND_COLLECTION, Cluster, Process, wait_until
from tests.support.etcd import find_leader
from tests.support.load import call_continuously

PUBLISH_THREAD_COUNT = 32
OPEN_THREAD_COUNT = 4
LOAD_INTERVAL_S = 0.02
SETTLE_TIME_S = 5


class Benchmark:
    def __init__(self, cluster: Cluster, dataset_count: int) -> None:
        self.cluster = cluster
        self.client = tidepool.Client(cluster.client_config)
        self.datasets = [f"dataset-{index}" for index in range(dataset_count)]

    def publish_object(self, dataset: str, key: str = "key", base: int | None = None) -> None:
        with self.client.publish(dataset, base=base) as draft:
            draft.write(key, dataset.encode())

    def publish_datasets(self) -> None:
        with ThreadPoolExecutor(PUBLISH_THREAD_COUNT) as executor:
            list(executor.map(self.publish_object, self.datasets))

    def publish_chain(self, length: int, object_count: int) -> None:
        """Each version adds `object_count` objects, spread over the keys of the earlier ones."""
        for base in range(length):
            with self.client.publish("chain", base=base or None) as draft:
                for _ in range(object_count):
                    draft.write(f"{random.getrandbits(64):016x}", random.randbytes(200))

    def read_random_dataset(self) -> None:
        dataset = random.choice(self.datasets)
        with self.client.open(dataset) as version:
            assert version.read("key") == dataset.encode()

    def measure_call(self, label: str, function: Callable[[], object]) -> None:
        initial_count, start = self._count_source_requests(), time.monotonic()
        function()
        duration_s = time.monotonic() - start
        request_count = self._count_source_requests() - initial_count
        print(f"{label}: {duration_s:.2f} s, {request_count} source requests", flush=True)

    def measure_command(self, *arguments: str) -> None:
        self.measure_call(" ".join(arguments), lambda: self.cluster.run(*arguments))

    def measure_restarts(self, label: str, processes: Iterable[Process], is_crash: bool) -> None:
        open_times_s: list[float] = []
        publish_times_s: list[float] = []

        def run_operation(thread_index: int) -> None:
            start = time.monotonic()
            if thread_index == OPEN_THREAD_COUNT:
                self.publish_object("load")
                publish_times_s.append(time.monotonic() - start)
            else:
                with self.client.open(random.choice(self.datasets)):
                    open_times_s.append(time.monotonic() - start)
            time.sleep(LOAD_INTERVAL_S)

        with call_continuously(run_operation, OPEN_THREAD_COUNT + 1):
            for process in processes:
                process.kill() if is_crash else process.stop()
                process.start()
                time.sleep(SETTLE_TIME_S / 5)
            time.sleep(SETTLE_TIME_S)
        print(
            f"{label}: slowest of {len(open_times_s)} opens {max(open_times_s):.2f} s,",
            f"of {len(publish_times_s)} publishes {max(publish_times_s):.2f} s",
            flush=True,
        )

    def measure_all_restarts(self) -> None:
        members = self.cluster.get_processes("etcd")
        self.measure_restarts("no restart", [], is_crash=False)
        leader = wait_until(lambda: find_leader(self.cluster))
        follower = next(member for member in members if member.name != leader.name)
        self.measure_restarts("crash of a follower", [follower], is_crash=True)
        leader = wait_until(lambda: find_leader(self.cluster))
        self.measure_restarts("crash of the leader", [leader], is_crash=True)
        processes = self.cluster.get_processes("etcd", "meta")
        self.measure_restarts("rolling restart of etcd and meta", processes, is_crash=False)

    def measure_recovery(self) -> None:
        for member in self.cluster.get_processes("etcd"):
            member.kill()
            shutil.rmtree(member.directory / "data")
        self.cluster.start("--only", "etcd")
        self.measure_command("recover")
        self.measure_call("first read after recover", self.read_random_dataset)

    def _count_source_requests(self) -> int:
        source = self.cluster.processes["source"]
        return int(source.get_metric("tidepool_source_server_requests_total"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--datasets", type=int, default=20_000)
    parser.add_argument("--chain-length", type=int, default=1000, help="versions of a --base chain")
    parser.add_argument("--chain-objects", type=int, default=10, help="added by each version")
    parser.add_argument("--rounds", type=int, default=3, help="of the restarts")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.start("--hosts", "1", WITHOUT_BACKGROUND_COLLECTION)
        try:
            benchmark = Benchmark(cluster, options.datasets)
            benchmark.measure_call(
                f"publish a chain of {options.chain_length} versions",
                lambda: benchmark.publish_chain(options.chain_length, options.chain_objects),
            )
            benchmark.measure_command("gc")
            if options.chain_length > 0:
                cluster.run("delete", "chain@1")
                benchmark.measure_call("gc after a deletion", lambda: cluster.run("gc"))
            benchmark.measure_call(
                f"publish {options.datasets} datasets", benchmark.publish_datasets
            )
            for command in ("ls", "pin list", "status", "gc", "gc"):
                benchmark.measure_command(*command.split())
            for _ in range(options.rounds):
                benchmark.measure_all_restarts()
            benchmark.measure_recovery()
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

"""Times one writer's uploads, with TLS, and the CPU time that each role spends on them.

Usage: ./dev exec python -m bench.interfaces.uploads [WORKLOAD...] [--source KIND...]

The source and the input files are in --directory, which should be a tmpfs with five times
--size-mib of space. Every upload is read back and compared.
"""

import argparse
import contextlib
import os
import resource
import shutil
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path

import fsspec
import numpy as np
import psutil
import torch
import torch.distributed.checkpoint as dcp

import tidepool
from tests.support.cluster import Cluster
from tests.support.minio import run_minio
from tests.support.trees import KIB, MIB
from tidepool.torch import CheckpointManager, CheckpointReader, CheckpointWriter

DATASET = "uploads"
SMALL_COUNT = 7000
URL_WRITE_COUNT = 100
State = dict[str, torch.Tensor]


@contextlib.contextmanager
def check_restore(state: State, objects: dict[str, np.ndarray]) -> Iterator[None]:
    for tensor in state.values():
        tensor.zero_()
    yield
    if not all(np.array_equal(state[key].numpy(), objects[key]) for key in objects):
        raise RuntimeError("a tensor has wrong bytes")


class UploadBenchmark:
    """A cluster with one host, and random content. Each `run_*` method is a workload."""

    def __init__(self, directory: Path, cluster: Cluster, size: int) -> None:
        self.directory = directory
        self.cluster = cluster
        self.content = np.random.default_rng().integers(1 << 63, size=size // 8).view(np.uint8)
        self.server_pids = {
            role: [process.get_pid() for process in cluster.get_processes(role)]
            for role in ("source", "host")
        }

    def get_cpu_times(self) -> dict[str, float]:
        usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
        return {"client": sum(usage.ru_utime + usage.ru_stime for usage in usages)} | {
            role: sum(sum(psutil.Process(pid).cpu_times()[:2]) for pid in pids)
            for role, pids in self.server_pids.items()
        }

    @contextlib.contextmanager
    def measure_block(self, name: str, size: int) -> Iterator[None]:
        start_times, start_time = self.get_cpu_times(), time.perf_counter()
        yield
        elapsed_s, size_gib = time.perf_counter() - start_time, size / (1024 * MIB)
        costs = {role: (end - start_times[role]) for role, end in self.get_cpu_times().items()}
        parts = " ".join(f"{role} {cost / size_gib:.2f}" for role, cost in costs.items())
        print(f"{name} {elapsed_s:.2f} s, CPU s/GiB {sum(costs.values()) / size_gib:.2f}: {parts}")

    def split_content(self, object_size: int, count: int | None = None) -> dict[str, np.ndarray]:
        offsets = range(0, len(self.content), object_size)[:count]
        return {f"{offset:012}": self.content[offset : offset + object_size] for offset in offsets}

    def check_objects(self, objects: dict[str, np.ndarray]) -> None:
        with tidepool.open(DATASET) as version:
            for key, expected in objects.items():
                if not np.array_equal(np.frombuffer(version.read(key), np.uint8), expected):
                    raise RuntimeError(f"object {key} has wrong bytes")

    def time_command(self, name: str, object_size: int, command: str, *options: str) -> None:
        objects = self.split_content(object_size)
        input_directory = self.directory / "input"
        for key, content in objects.items():
            (input_directory / key).write_bytes(content.data)
        with self.measure_block(name, len(self.content)):
            self.cluster.run(command, DATASET, input_directory, *options)
        self.check_objects(objects)
        for key in objects:
            (input_directory / key).unlink()

    def time_verification(self, name: str) -> None:
        with tidepool.publish(DATASET) as draft:
            draft.write_many(self.split_content(64 * MIB))
        with self.measure_block(name, len(self.content)):
            self.cluster.run("verify", DATASET)

    def time_url_writes(self, name: str) -> None:
        """Each write publishes a version."""
        objects = self.split_content(8 * KIB, URL_WRITE_COUNT)
        start_time = time.perf_counter()
        for key, content in objects.items():
            with fsspec.open(f"tidepool://{DATASET}/{key}", "wb") as file:
                file.write(content.tobytes())
        print(f"{name} {(time.perf_counter() - start_time) / len(objects) * 1000:.1f} ms a write")
        self.check_objects(objects)

    def time_writes(self, name: str, objects: dict[str, np.ndarray]) -> None:
        size = sum(map(len, objects.values()))
        with self.measure_block(name, size), tidepool.publish(DATASET) as draft:
            for key, content in objects.items():
                draft.write(key, content)
        self.check_objects(objects)

    def time_file_system_save(self, name: str, objects: dict[str, np.ndarray]) -> State:
        state = {key: torch.from_numpy(content.copy()) for key, content in objects.items()}
        with self.measure_block(f"{name}/FileSystemWriter", sum(map(len, objects.values()))):
            dcp.save(state, storage_writer=dcp.FileSystemWriter(self.directory / "checkpoint"))
        shutil.rmtree(self.directory / "checkpoint")
        return state

    def time_saves(self, name: str, objects: dict[str, np.ndarray]) -> None:
        state = self.time_file_system_save(name, objects)
        with self.measure_block(name, sum(map(len, objects.values()))):
            dcp.save(state, storage_writer=CheckpointWriter(DATASET))
        with tidepool.open(DATASET) as version, check_restore(state, objects):
            dcp.load(state, storage_reader=CheckpointReader(version))

    def time_manager_saves(self, name: str, objects: dict[str, np.ndarray]) -> None:
        """The first saves allocate the staging memory, which later ones reuse."""
        state = self.time_file_system_save(name, objects)
        with CheckpointManager(DATASET, copy_count=1, retain_count=1) as manager:
            for step in range(1, 5):
                with self.measure_block(f"{name}/{step}", sum(map(len, objects.values()))):
                    manager.save(step, state)
                    manager.wait()
        with CheckpointManager(DATASET, copy_count=1) as manager, check_restore(state, objects):
            manager.restore(state)

    def list_workloads(self) -> dict[str, Callable[[str], None]]:
        return {
            "publish": lambda name: self.time_command(name, 64 * MIB, "publish"),
            "publish-file": lambda name: self.time_command(name, len(self.content), "publish"),
            "import": lambda name: self.time_command(name, 64 * MIB, "import"),
            "import-in-place": lambda name: self.time_command(
                name, 64 * MIB, "import", "--allow-unversioned"
            ),
            "verify": self.time_verification,
            "write-url": self.time_url_writes,
            "write": lambda name: self.time_writes(name, self.split_content(64 * MIB)),
            "write-small": lambda name: self.time_writes(
                name, self.split_content(16 * KIB, SMALL_COUNT)
            ),
            "save": lambda name: self.time_saves(name, self.split_content(13 * MIB + 4 * KIB)),
            "manager": lambda name: self.time_manager_saves(
                name, self.split_content(13 * MIB + 4 * KIB)
            ),
            "save-small": lambda name: self.time_saves(
                name, self.split_content(128 * KIB, SMALL_COUNT)
            ),
        }


@contextlib.contextmanager
def start_benchmark(
    directory: Path, source_kind: str, size: int, settings: list[str]
) -> Iterator[UploadBenchmark]:
    (directory / "input").mkdir()
    options = ["--secure", "--hosts=1", "--flash=0", f"--memory={size * 3 // 2}"]
    options += ["--set=regional.cache.memory_size=256MiB", f"--import-root={directory / 'input'}"]
    options += [f"--set={text}" for text in (f"host.snapshot_memory={size * 4}", *settings)]
    with contextlib.ExitStack() as stack:
        minio = None
        if source_kind == "s3":
            minio = stack.enter_context(run_minio(directory / "minio", use_tls=True))
            os.environ.update(minio.environment)
            options += [f"--source=s3://{minio.create_bucket()}/pool"]
            options += [f"--set=all.source.s3.ca_file={minio.ca_file}"]
        elif source_kind == "directory":
            (directory / "source").mkdir()
            options += [f"--source={directory / 'source'}"]
        cluster = Cluster(directory / "cluster")
        stack.callback(cluster.stop)
        cluster.start(*options)
        os.environ.update(cluster.environment)
        benchmark = UploadBenchmark(directory, cluster, size)
        if minio:
            benchmark.server_pids["source"] = [minio.process.pid]
        yield benchmark


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help="default: all")
    parser.add_argument(
        "--source", nargs="+", choices=["server", "directory", "s3"], default=["server"]
    )
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--directory", default="/dev/shm")
    parser.add_argument("--set", action="append", default=[], help="as for `tidepool up`")
    arguments = parser.parse_args()
    torch.set_num_threads(1)  # Its idle threads spin, and would count as the client's CPU time.
    warnings.filterwarnings("ignore", "torch.distributed is disabled")
    for source_kind in arguments.source:
        with (
            tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
            start_benchmark(
                Path(directory), source_kind, arguments.size_mib * MIB, arguments.set
            ) as benchmark,
        ):
            workloads, client = benchmark.list_workloads(), tidepool.connect()
            for name in arguments.workloads or workloads:
                workloads[name](f"{source_kind}/{name}")
                for version in client.list_versions(DATASET):
                    client.delete_version(version.path)
                client.collect_garbage()


if __name__ == "__main__":
    main()

"""Times one rank's saves and restores with `CheckpointManager`, against their bounds and rivals.

Usage: ./dev exec python -m bench.interfaces.checkpoint_manager [--divisor N] [dense] [small]

The state is on the GPU if there is one. The cluster has TLS and two hosts, and like the local files
it is on tmpfs. Every restored tensor is compared.
"""

import argparse
import contextlib
import os
import shutil
import statistics
import tempfile
import time
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import safetensors.torch
import torch
import torch.distributed.checkpoint as dcp

import tidepool
from tests.support.cluster import Cluster
from tidepool.torch import CheckpointManager, CheckpointReader, CheckpointWriter, load_checkpoint
from tidepool.torch._manager.fingerprints import compute_fingerprints
from tidepool.torch._manager.local_chunks import ChunkFinder
from tidepool.torch._manager.state_tree import StateTree

type State = dict[str, torch.Tensor]

IS_CUDA = torch.cuda.is_available()
DEVICE = "cuda" if IS_CUDA else "cpu"
WARMUP_SAVE_COUNT = 4  # They use new staging memory.
TRAINING_SECONDS_PER_GIB = 1.5  # Between two saves. A job has tens of seconds.


def create_dense_state(divisor: int) -> State:
    """Returns the 291 tensors of Llama 3 8B, with each dimension divided by `divisor`."""
    width, hidden, key, vocabulary = (size // divisor for size in (4096, 14336, 1024, 128256))
    layer = [(width, width), (key, width), (key, width), (width, width), (width,), (width,)]
    layer += [(hidden, width), (hidden, width), (width, hidden)]
    shapes = [*layer * 32, (vocabulary, width), (vocabulary, width), (width,)]
    return {
        f"layers.{index}.weight": torch.rand(shape, device=DEVICE).bfloat16()
        for index, shape in enumerate(shapes)
    }


def create_small_state(divisor: int) -> State:
    """Returns the Adam state of a mixture of experts: 6,912 tensors for a `divisor` of 2."""
    shapes = {"exp_avg": (512, 256 // divisor), "exp_avg_sq": (512, 256 // divisor), "step": ()}
    return {
        f"experts.{index}.{name}": torch.rand(shape, device=DEVICE)
        for index in range(4608 // divisor)
        for name, shape in shapes.items()
    }


class Benchmark:
    def __init__(self, state: State, directory: Path) -> None:
        self.state, self.directory = state, directory
        self.target = {name: torch.zeros_like(tensor) for name, tensor in state.items()}
        self.seconds: defaultdict[str, list[float]] = defaultdict(list)

    @contextlib.contextmanager
    def measure_block(self, name: str) -> Iterator[None]:
        torch.get_device_module(DEVICE).synchronize()
        start_time = time.perf_counter()
        yield
        torch.get_device_module(DEVICE).synchronize()
        self.seconds[name].append(time.perf_counter() - start_time)

    def measure_load(self, name: str, load_state: Callable[[State], object]) -> None:
        for tensor in self.target.values():
            tensor.zero_()
        with self.measure_block(name):
            load_state(self.target)
        assert all(tensor.equal(self.target[key]) for key, tensor in self.state.items()), name

    def measure_snapshots(self, repeat_count: int) -> None:
        size = sum(tensor.nbytes for tensor in self.state.values())
        memory = torch.ones(size, dtype=torch.uint8, pin_memory=IS_CUDA)
        parts = memory.split([tensor.nbytes for tensor in self.state.values()])
        copies = [
            (p.view(t.dtype).view(t.shape), t)
            for p, t in zip(parts, self.state.values(), strict=True)
        ]
        with CheckpointManager("snapshots", durable_every_steps=10**9) as manager:
            manager.restore(self.state)
            for step in range(1, WARMUP_SAVE_COUNT + repeat_count + 1):
                time.sleep(TRAINING_SECONDS_PER_GIB * size / 2**30)
                with self.measure_block("one copy into reused memory"):
                    for target, tensor in copies:
                        target.copy_(tensor, non_blocking=True)
                with self.measure_block(
                    f"manager: blocked{', first saves' * (step <= WARMUP_SAVE_COUNT)}"
                ):
                    manager.save(step, self.state)
                assert manager.wait_for_snapshot() == step
            for _ in range(repeat_count):
                self.measure_load("manager: restore of a snapshot", manager.restore)
                chunks = ChunkFinder([], None).find_chunks(StateTree(self.state))
                with self.measure_block("manager: fingerprints, as of replicas"):
                    compute_fingerprints(chunks)

    def measure_durable_saves(self, repeat_count: int) -> None:
        path, file = self.directory / "checkpoint", self.directory / "state.safetensors"

        def load_safetensors(target: State) -> None:
            for name, tensor in safetensors.torch.load_file(file, DEVICE).items():
                target[name].copy_(tensor)

        def load_with_reader(target: State) -> None:
            dcp.load(target, storage_reader=CheckpointReader("writer"))

        with CheckpointManager("manager") as manager:
            for step in range(repeat_count):
                with self.measure_block("manager: durable save"):
                    manager.save(step, self.state)
                    manager.wait()
                self.measure_load(
                    "manager: load of a version", lambda target: load_checkpoint("manager", target)
                )
                delete_versions("manager")
                with self.measure_block("CheckpointWriter: save"):
                    dcp.save(self.state, storage_writer=CheckpointWriter("writer"))
                self.measure_load("CheckpointReader: load", load_with_reader)
                delete_versions("writer")
                with self.measure_block("FileSystemWriter: save"):
                    dcp.save(self.state, checkpoint_id=path)
                self.measure_load(
                    "FileSystemReader: load", lambda target: dcp.load(target, checkpoint_id=path)
                )
                shutil.rmtree(path)
                with self.measure_block("safetensors: save"):
                    safetensors.torch.save_file(self.state, file)
                self.measure_load("safetensors: load", load_safetensors)
                file.unlink()


def delete_versions(dataset: str) -> None:
    client = tidepool.connect()
    for version in client.list_versions(dataset):
        client.delete_version(version.path)
    client.collect_garbage()


@contextlib.contextmanager
def run_cluster(size_gib: float) -> Iterator[Cluster]:
    """Runs two hosts with memory for a state of `size_gib`, as this process's default cluster."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        options = [
            f"--memory={int(size_gib * 2048) + 256}MiB",
            f"--set=host.snapshot_memory={int(size_gib * 8) + 1}GiB",
            "--set=regional.cache.memory_size=256MiB",
        ]
        cluster.start("--hosts", 2, "--secure", "--flash", 0, *options)
        try:
            os.environ.update(cluster.environment)
            yield cluster
        finally:
            cluster.stop()


def run_benchmark(kind: str, state: State, repeat_count: int) -> None:
    size_gib = sum(tensor.nbytes for tensor in state.values()) / 2**30
    with run_cluster(size_gib) as cluster:
        benchmark = Benchmark(state, cluster.directory.parent)
        benchmark.measure_snapshots(repeat_count)
        benchmark.measure_durable_saves(repeat_count)
    print(f"{kind}: {len(state)} tensors, {size_gib:.2f} GiB on {DEVICE}; median and worst seconds")
    for name, values in benchmark.seconds.items():
        print(f"  {name:40}{statistics.median(values):8.3f}{max(values):8.3f}", flush=True)


def main() -> None:
    creators = {"dense": create_dense_state, "small": create_small_state}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", choices=creators, metavar="dense|small")
    parser.add_argument("--divisor", type=int, default=2, help="divides the tensors' dimensions")
    parser.add_argument("--repeat", type=int, default=3)
    arguments = parser.parse_args()
    warnings.filterwarnings("ignore", "torch.distributed is disabled")
    for kind in arguments.kinds or creators:
        run_benchmark(kind, creators[kind](arguments.divisor), arguments.repeat)


if __name__ == "__main__":
    main()

"""Times training steps during a `dcp.async_save`, with `CheckpointWriter` and `FileSystemWriter`.

Usage: ./dev exec python -m bench.interfaces.async_save [--size-mib N] [--repeat N] [STEP_KIND...]
"""

import argparse
import itertools
import os
import shutil
import statistics
import tempfile
import time
import warnings
from collections.abc import Callable
from pathlib import Path

import torch
import torch.distributed.checkpoint as dcp

import tidepool
from tests.support.cluster import Cluster
from tests.support.trees import MIB
from tidepool.torch import CheckpointReader, CheckpointWriter

STEP_DURATION_S = 0.05


type Step = Callable[[], object]


def create_matrix_step(width: int) -> Step:
    """Returns a step of matrix products that takes `STEP_DURATION_S` without a save."""
    matrix = torch.rand(width, width)

    def time_products(count: int) -> float:
        start_time = time.perf_counter()
        for _ in range(count):
            torch.mm(matrix, matrix)
        return time.perf_counter() - start_time

    product_count = round(STEP_DURATION_S * 20 / min(time_products(20) for _ in range(10)))
    return lambda: time_products(product_count)


def create_read_step() -> Step:
    """Returns a step that reads 4 MiB of cached samples and then waits for an accelerator."""
    content = os.urandom(4 * MIB)
    with tidepool.publish("samples") as draft:
        draft.write("shard", content)
    version = tidepool.open("samples")
    ranges = [("shard", offset, MIB // 16) for offset in range(0, len(content), MIB // 16)]

    def run_step() -> None:
        assert b"".join(version.read_many(ranges)) == content
        time.sleep(STEP_DURATION_S)

    return run_step


STEP_KINDS: dict[str, Callable[[], Step]] = {
    "dispatch": lambda: create_matrix_step(32),  # Needs the GIL.
    "compute": lambda: create_matrix_step(512),  # Needs cores.
    "read": create_read_step,  # Needs the client's I/O thread.
}


def measure_save(state: dict[str, torch.Tensor], writer: dcp.StorageWriter, step: Step) -> str:
    """Returns the times of the call, of the whole save and of the steps, as table columns."""
    start_time, start_cpu_time = time.perf_counter(), time.process_time()
    future = dcp.async_save(state, storage_writer=writer)
    assert not isinstance(future, dcp.state_dict_saver.AsyncSaveResponse)
    times = [time.perf_counter()]
    extra_step_count = 3  # The staged copy is freed after the future completes.
    while extra_step_count > 0:
        extra_step_count -= future.done()
        step()
        times.append(time.perf_counter())
    future.result()
    durations = [end - start for start, end in itertools.pairwise(times)]
    values = [times[0] - start_time, times[-1] - start_time, time.process_time() - start_cpu_time]
    values += [statistics.median(durations), max(durations)]
    return "".join(f"{value * 1000:12.0f}" for value in values)


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    tensor_count = arguments.size_mib // arguments.tensor_mib
    state = {
        str(index): torch.rand(arguments.tensor_mib * MIB // 4) for index in range(tensor_count)
    }
    columns = ["call", "save", "CPU", "median step", "worst step"]
    print(f"{'step':10}{'writer (times in ms)':20}" + "".join(f"{name:>12}" for name in columns))
    for kind in arguments.step_kinds or STEP_KINDS:
        step = STEP_KINDS[kind]()
        for _ in range(arguments.repeat):
            for writer in (dcp.FileSystemWriter(directory / "files"), CheckpointWriter("model")):
                row = measure_save(state, writer, step)
                print(f"{kind:10}{type(writer).__name__:20}{row}", flush=True)
            shutil.rmtree(directory / "files")
            tidepool.connect().set_retention("model", 1)
            tidepool.connect().collect_garbage()
    loaded = {name: torch.empty_like(tensor) for name, tensor in state.items()}
    dcp.load(loaded, storage_reader=CheckpointReader("model"))
    assert all(loaded[name].equal(tensor) for name, tensor in state.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step_kinds", nargs="*", choices=STEP_KINDS)
    parser.add_argument("--size-mib", type=int, default=4096)
    parser.add_argument("--tensor-mib", type=int, default=16)
    parser.add_argument("--repeat", type=int, default=3)
    parser.add_argument("--threads", type=int, default=1, help="PyTorch's thread count")
    arguments = parser.parse_args()
    torch.set_num_threads(arguments.threads)
    warnings.filterwarnings("ignore", "torch.distributed is disabled")
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory) / "cluster")
        cluster.start("--hosts", 1, "--memory", "2GiB")
        try:
            os.environ.update(cluster.environment)
            run_benchmark(Path(directory), arguments)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

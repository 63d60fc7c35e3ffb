"""Measures the metadata of a `CheckpointManager` in one rank of a very large job.

Usage: ./dev exec python -m bench.interfaces.checkpoint_index [RANKS:TENSORS...]

The tensors have FSDP2's placements above tensor parallelism of 8, and tiny shards, so only the
costs that grow with the counts remain. One process runs the real code of rank 0, and its
collectives return what ranks with equal items would send: their sizes are counted, but no network
time. The load is by a job of half the size, from a real version with two objects for each rank.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor, Shard, init_device_mesh
from torch.distributed.tensor.placement_types import _StridedShard
from torch.testing._internal.distributed.fake_pg import FakeStore

import tidepool
from tests.support.cluster import Cluster
from tidepool.torch._manager import saving
from tidepool.torch._manager.communicator import Communicator, Vector
from tidepool.torch._manager.host_memory import pause_garbage_collection
from tidepool.torch._manager.index import get_data_key, get_table_key
from tidepool.torch._manager.loading import LoadOptions, LoadProgress, load_state
from tidepool.torch._manager.local_chunks import ChunkFinder
from tidepool.torch._manager.planning import align_size
from tidepool.torch._manager.staging import RankObjects, pickle_values
from tidepool.torch._manager.state_tree import StateTree

TENSOR_PARALLEL_SIZE = 8


class UniformCommunicator(Communicator):
    def __init__(self) -> None:
        super().__init__(None)
        self.sizes: list[int] = []

    def sum_vectors(self, vector: Vector) -> Vector:
        self.sizes.append(vector.nbytes)
        return vector

    def gather_rows(self, row: list[int]) -> Vector:
        return self.sum_vectors(np.tile(np.array(row, np.int64), (self.world_size, 1)))


def create_state(rank_count: int, tensor_count: int, row_count: int) -> dict[str, Any]:
    dist.init_process_group("fake", rank=0, world_size=rank_count, store=FakeStore())
    mesh = init_device_mesh("cpu", (rank_count // TENSOR_PARALLEL_SIZE, TENSOR_PARALLEL_SIZE))
    placements = _StridedShard(0, split_factor=TENSOR_PARALLEL_SIZE), Shard(0)
    options: Any = {"shape": torch.Size([row_count, 4]), "stride": (4, 1)}
    return {
        f"optimizer.state.layers.{index}.attention.weight.exp_avg": DTensor.from_local(
            torch.full((row_count // rank_count, 4), float(index)), mesh, placements, **options
        )
        for index in range(tensor_count)
    }


def read_status_mib(field: str) -> float:
    return int(Path("/proc/self/status").read_text().split(f"{field}:")[1].split()[0]) / 1024


@contextlib.contextmanager
def measure_block(
    row: dict[str, float], name: str, communicator: UniformCommunicator
) -> Iterator[None]:
    Path("/proc/self/clear_refs").write_text("5")  # Resets the peak.
    communicator.sizes.clear()
    initial_mib, start_time = read_status_mib("VmRSS"), time.perf_counter()
    yield
    row[f"{name}_s"] = time.perf_counter() - start_time
    row[f"{name}_mib"] = read_status_mib("VmHWM") - initial_mib
    row[f"{name}_collective_count"] = len(communicator.sizes)
    row[f"{name}_collective_kib"] = sum(communicator.sizes) / 1024


def measure_save(dataset: str, rank_count: int, tensor_count: int) -> dict[str, float]:
    row: dict[str, float] = {}
    state = create_state(rank_count, tensor_count, rank_count)
    communicator, finder = UniformCommunicator(), ChunkFinder([], None)
    planner = saving.SavePlanner(communicator)
    for name in ("first_save", "next_save"):
        with measure_block(row, name, communicator), pause_garbage_collection():
            chunks = finder.find_chunks(StateTree(state))
            plan, header, _ = planner.plan_save(0, False, chunks, None)
            objects = RankObjects(plan, 0, header, chunks, pickle_values(chunks))
            offsets = np.cumsum([0, *(align_size(size) for _, size in objects.sizes)]).tolist()
            objects.copy_into(memory := memoryview(bytearray(offsets[-1])), offsets[:-1])
    contents = {
        key: memory[offset : offset + size]
        for (key, size), offset in zip(objects.sizes, offsets, strict=False)
    }
    with tidepool.publish(dataset) as draft:
        for key, content in contents.items():
            draft.write(key, content)
        for get_key in (get_data_key, get_table_key):  # All ranks have the same bytes.
            draft.copy({get_key(rank): get_key(0) for rank in range(1, rank_count)})
    return row | {"index_kib": len(plan.encoded_index) / 1024}


def measure_load(dataset: str, rank_count: int, tensor_count: int) -> dict[str, float]:
    row: dict[str, float] = {}
    state = create_state(rank_count // 2, tensor_count, rank_count)
    for tensor in state.values():
        tensor.to_local().fill_(-1)
    communicator, options = UniformCommunicator(), LoadOptions(strict=True, source_rank=None)
    with measure_block(row, "load", communicator), tidepool.open(dataset) as version:
        load_state(
            communicator, ChunkFinder([], None), lambda *_: version, state, options, LoadProgress()
        )
    assert all((each.to_local() == index).all() for index, each in enumerate(state.values()))
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sizes", nargs="*", default=["32768:300", "131072:300"])
    sizes = [tuple(map(int, size.split(":"))) for size in parser.parse_args().sizes]
    context = multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool,
    ):
        cluster = Cluster(directory)
        cluster.start("--hosts", 1, "--memory", "256MiB", "--flash", 0)
        try:
            os.environ.update(cluster.environment)
            for number, (rank_count, tensor_count) in enumerate(sizes):
                row: dict[str, float] = {"rank_count": rank_count, "tensor_count": tensor_count}
                for measure in (measure_save, measure_load):
                    row |= pool.submit(measure, f"job-{number}", rank_count, tensor_count).result()
                print(
                    json.dumps({name: round(value, 3) for name, value in row.items()}), flush=True
                )
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

"""One rank of a job that saves sharded tensors, or loads them at another sharding."""

import sys

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.tensor import Replicate, Shard, distribute_tensor, init_device_mesh

from tidepool.torch import CheckpointReader, CheckpointWriter

# The placement of each tensor when it is saved, and when it is loaded.
PLACEMENTS = [
    (Shard(0), Shard(0)),
    (Shard(0), Shard(1)),
    (Shard(1), Shard(2)),
    (Shard(2), Replicate()),
    (Replicate(), Shard(0)),
]


def main(action, dataset):
    dist.init_process_group("gloo")
    mesh = init_device_mesh("cpu", (dist.get_world_size(),))
    torch.manual_seed(0)
    state = {
        f"tensor-{index}": distribute_tensor(
            torch.randn(37, 50, 61), mesh, [saved if action == "save" else loaded]
        )
        for index, (saved, loaded) in enumerate(PLACEMENTS)
    }
    if action == "save":
        dcp.async_save(state, storage_writer=CheckpointWriter(dataset)).result()
    else:
        for reader in (CheckpointReader(dataset), None):  # PyTorch's own reader is the default.
            actual = {name: torch.zeros_like(tensor) for name, tensor in state.items()}
            dcp.load(actual, storage_reader=reader, checkpoint_id=f"tidepool://{dataset}@1")
            for name, expected in state.items():
                assert actual[name].to_local().equal(expected.to_local()), name
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])

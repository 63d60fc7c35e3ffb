"""Wrote checkpoint_format_1/ as two ranks of commit 059ee5d, followed by `tidepool get`."""

import sys

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.tensor import Shard, distribute_tensor, init_device_mesh

from tidepool.torch import CheckpointWriter


def create_state():
    return {
        "columns": torch.arange(35.0).reshape(5, 7),
        "empty": torch.zeros(0, 3),
        "model": {"bias": torch.arange(6).bfloat16(), "mask": torch.arange(5) % 2 == 0},
        "scalar": torch.tensor(7),
        "step": 100,
    }


if __name__ == "__main__":
    dist.init_process_group("gloo")
    state = create_state()
    state["columns"] = distribute_tensor(
        state["columns"], init_device_mesh("cpu", (2,)), [Shard(1)]
    )
    dcp.save(state, storage_writer=CheckpointWriter(sys.argv[1]))
    dist.destroy_process_group()

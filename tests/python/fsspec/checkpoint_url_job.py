"""A rank that saves a sharded tensor filled with VALUE to URL, or checks that URL holds it.

Usage: checkpoint_url_job.py URL (save|refuse|load|refuse_load|interrupt):VALUE...
`interrupt` stops the save after every rank has written its shard. `refuse` expects it to fail.
"""

import sys
from unittest import mock

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Shard, distribute_tensor

url, *commands = sys.argv[1:]
dist.init_process_group("gloo")
mesh = init_device_mesh("cpu", (dist.get_world_size(),))
for command in commands:
    action, value = command.split(":")
    expected = torch.arange(64.0) * int(value)
    initial = torch.zeros(64) if action == "load" else expected
    state = {"weight": distribute_tensor(initial, mesh, [Shard(0)])}
    if action == "load":
        dcp.load(state, checkpoint_id=url)
        assert torch.equal(state["weight"].full_tensor(), expected)
    elif action == "refuse_load":
        with pytest.raises(dcp.CheckpointException, match=f"load {url}@{value},"):
            dcp.load(state, checkpoint_id=url)
    elif action == "save":
        dcp.save(state, checkpoint_id=url)
    elif action == "refuse":
        with pytest.raises(dcp.CheckpointException, match="save to a new directory"):
            dcp.save(state, checkpoint_id=url)
    else:
        with mock.patch.object(dcp.FileSystemWriter, "finish"):
            dcp.save(state, checkpoint_id=url)
dist.destroy_process_group()

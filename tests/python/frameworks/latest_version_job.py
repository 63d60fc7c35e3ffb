"""A rank that opens DATASET@latest before or after a publish, and prints its tokens or error.

Usage: latest_version_job.py DATASET path|version
"""

import json
import sys

import numpy as np
import torch.distributed as dist

import tidepool
from tidepool.torch import DataLoader, TokenWindowDataset

name, argument_type = sys.argv[1:]
dist.init_process_group("gloo")
if dist.get_rank() == 1:
    dist.barrier()
path = f"{name}@latest"
dataset = TokenWindowDataset(path if argument_type == "path" else tidepool.open(path), 1)
if dist.get_rank() == 0:
    with tidepool.publish(name, base="latest") as draft:
        draft.write("more", np.arange(100, 110, dtype=np.uint16))
    dist.barrier()
try:
    print(json.dumps([int(window) for window in DataLoader(dataset)]))
except tidepool.ConflictError as error:
    print(json.dumps(str(error)))
dist.destroy_process_group()

"""One rank of a job with a loader for each format. It prints the samples of each step as JSON.

Arguments: the version of the data, the dataset for checkpoints, and the last step. The job saves
after every third step, and waits for a line of input before it ends.
"""

import json
import sys

import torch
import torch.distributed as dist

import tidepool.torch
from tests.support import formats

GLOBAL_BATCH_SIZE = 12


def iterate_epochs(loader):
    while True:
        yield from loader


def main():
    path, checkpoint_dataset, last_step = sys.argv[1:]
    dist.init_process_group("gloo")
    loaders = {
        name: tidepool.torch.DataLoader(
            formats.create_dataset(tidepool.torch, name, path, prefix=f"{name}/"),
            batch_size=GLOBAL_BATCH_SIZE // dist.get_world_size(),
            drop_last=True,
            collate_fn=list,
        )
        for name in ("megatron", "tar", "parquet", "mds")
    }
    state = loaders | {"weights": torch.zeros(len(loaders), dtype=torch.int64)}
    with tidepool.torch.CheckpointManager(checkpoint_dataset) as manager:
        restored = manager.restore(state)
        iterators = {name: iterate_epochs(loader) for name, loader in loaders.items()}
        for step in range(restored.step + 1 if restored else 1, int(last_step) + 1):
            batches = {
                name: list(map(formats.describe_sample, next(batches)))
                for name, batches in iterators.items()
            }
            gradient = torch.tensor([sum(map(sum, batch)) for batch in batches.values()])
            dist.all_reduce(gradient)
            state["weights"] += step * gradient
            if step % 3 == 0:
                manager.save(step, state, durable=True)
                manager.wait()
            print(json.dumps([step, batches, state["weights"].tolist()]), flush=True)
        input()


if __name__ == "__main__":
    main()

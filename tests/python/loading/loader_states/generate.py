"""Wrote the files of this directory, when run with the `tidepool` package of commit 3cccc37.

Each case of states.json has a state, and the batches that the same job read after saving it.
"""

import copy
import itertools
import json
from pathlib import Path

import lightning
import numpy as np
import torch
from accelerate.data_loader import prepare_data_loader
from torchdata.stateful_dataloader import StatefulDataLoader

import tidepool
from tidepool.torch import DataLoader, ShardDataset, TokenWindowDataset

DIRECTORY = Path(__file__).parent
OPTIONS = {"seed": 7, "rank": 1, "world_size": 2}


def create_loader(name, worker_count):
    dataset = TokenWindowDataset("released", 1, **OPTIONS)
    if name == "torchdata":
        return StatefulDataLoader(dataset, 4, num_workers=worker_count)
    loader = DataLoader(dataset, 4, num_workers=worker_count)
    if name == "accelerate":
        return prepare_data_loader(loader, None, 2, 1, use_stateful_dataloader=True)
    return loader


def record_case(name, worker_count, step_count):
    loader = create_loader(name, worker_count)
    batches = (batch.flatten().tolist() for batch in itertools.chain(*[loader] * 4))
    list(itertools.islice(batches, step_count))
    state = copy.deepcopy(loader.state_dict())
    return {"state": state, "batches": list(itertools.islice(batches, 6))}


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)
        self.batches = []

    def training_step(self, batch):
        self.batches.append(batch.flatten().tolist())
        return self.layer(batch.float()).mean()

    def on_train_batch_end(self, *_):
        if self.global_step == 6:
            self.trainer.save_checkpoint(DIRECTORY / "lightning.ckpt")

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


with tidepool.publish("released") as draft:
    for index, shard in enumerate(np.split(np.arange(30, dtype=np.uint16), 3)):
        draft.write(f"{index}.bin", shard)
cases = {
    "{} {} {}".format(*case): record_case(*case)
    for case in itertools.product(["tidepool", "accelerate", "torchdata"], [0, 2], [0, 5, 8])
}
model = Model()
lightning.Trainer(accelerator="cpu", max_epochs=3, barebones=True).fit(
    model, create_loader("tidepool", 0)
)
cases["lightning"] = {"batches": model.batches[6:]}
shards = DataLoader(ShardDataset("released"), None)
next(iter(shards))
cases["shards"] = {"state": shards.state_dict(), "keys": [shard.key for shard in shards]}
lines = ",\n".join(f"{json.dumps(name)}: {json.dumps(case)}" for name, case in cases.items())
(DIRECTORY / "states.json").write_text(f"{{\n{lines}\n}}\n")

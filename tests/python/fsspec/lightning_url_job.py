"""Trains a linear model with data and checkpoints at URLs, and prints each step and the weights.

Usage: lightning_url_job.py DATA_URL CHECKPOINT_URL [STEP]
It resumes from `last.ckpt` if that exists. Before STEP, it blocks until it is killed.
"""

import signal
import sys

import fsspec
import lightning
import pandas as pd
import torch
from lightning.pytorch.callbacks import ModelCheckpoint


class Regression(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.linear = torch.nn.Linear(1, 1)

    def training_step(self, batch, _):
        print(self.global_step, flush=True)
        if [str(self.global_step)] == sys.argv[3:]:
            signal.pause()
        return torch.nn.functional.mse_loss(self.linear(batch[:, :1]), batch[:, 1:])

    def configure_optimizers(self):
        return torch.optim.Adam(self.parameters(), lr=0.1)


data_url, checkpoint_url = sys.argv[1:3]
torch.set_num_threads(1)
torch.manual_seed(0)
rows = torch.tensor(pd.read_parquet(data_url).to_numpy(), dtype=torch.float32)
model = Regression()
last_url = f"{checkpoint_url}/last.ckpt"
trainer = lightning.Trainer(
    accelerator="cpu",
    max_epochs=4,
    logger=False,
    enable_progress_bar=False,
    enable_model_summary=False,
    callbacks=ModelCheckpoint(checkpoint_url, save_last=True),
)
trainer.fit(
    model,
    torch.utils.data.DataLoader(rows, batch_size=8),
    ckpt_path=last_url if fsspec.filesystem("tidepool").exists(last_url) else None,
)
print([parameter.item() for parameter in model.parameters()])

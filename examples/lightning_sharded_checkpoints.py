"""Trains a sharded model under Lightning, with each checkpoint as one version of a dataset.

Usage: torchrun --nproc-per-node 2 lightning_sharded_checkpoints.py DATASET EPOCH_COUNT

Lightning's sharded strategies treat every URL as a local path, so `TidepoolStrategy` replaces their
two checkpoint methods. The job resumes from the latest version of DATASET, if there is one.
"""

import io
import os
import posixpath
import sys
from typing import Any

import fsspec
import lightning
import torch
import torch.distributed.checkpoint as dcp
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.strategies import ModelParallelStrategy
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard

from tidepool.torch import CheckpointReader, CheckpointWriter


class TidepoolStrategy(ModelParallelStrategy):
    """For `ModelCheckpoint("tidepool://DATASET")` and `ckpt_path="tidepool://DATASET@VERSION"`."""

    def _get_sharded_state(self) -> dict[str, Any]:
        assert self.model is not None
        model_state, optimizer_state = get_state_dict(self.model, self.optimizers)
        return {"model": model_state, "optimizer": optimizer_state}

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        del checkpoint["state_dict"]
        checkpoint.pop("optimizer_states", None)
        torch.save(checkpoint, trainer_state := io.BytesIO())
        state = self._get_sharded_state() | {"trainer": trainer_state.getvalue()}
        draft = f"step-{checkpoint['global_step']}"
        dcp.save(state, storage_writer=CheckpointWriter(posixpath.dirname(filepath), draft=draft))

    def load_checkpoint(
        self, checkpoint_path: Any, weights_only: bool | None = None
    ) -> dict[str, Any]:
        assert self.model is not None
        state: dict[str, Any] = self._get_sharded_state() | {"trainer": b""}
        dcp.load(state, storage_reader=CheckpointReader(checkpoint_path))
        set_state_dict(
            self.model,
            self.optimizers,
            model_state_dict=state["model"],
            optim_state_dict=state["optimizer"],
        )
        return dict(torch.load(io.BytesIO(state["trainer"]), weights_only=weights_only))


class ShardedRegression(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.layer = torch.nn.Linear(4, 4)

    def configure_model(self) -> None:
        assert self.device_mesh is not None
        fully_shard(self.layer, mesh=self.device_mesh["data_parallel"])

    def training_step(self, batch: torch.Tensor) -> torch.Tensor:
        loss = torch.nn.functional.mse_loss(self.layer(batch), batch)
        self.print(f"step {self.global_step}: loss {loss.item()}", flush=True)
        return loss

    def configure_optimizers(self) -> torch.optim.Optimizer:
        return torch.optim.Adam(self.parameters(), lr=0.1)


def main() -> None:
    url, epoch_count = f"tidepool://{sys.argv[1]}", int(sys.argv[2])
    world_size = int(os.environ["WORLD_SIZE"])
    torch.manual_seed(0)
    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=world_size,
        strategy=TidepoolStrategy(data_parallel_size=world_size, tensor_parallel_size=1),
        max_epochs=epoch_count,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        callbacks=ModelCheckpoint(url),
    )
    trainer.fit(
        ShardedRegression(),
        torch.utils.data.DataLoader(torch.eye(4)),  # type: ignore[arg-type]
        ckpt_path=url if fsspec.filesystem("tidepool").exists(url) else None,
    )


if __name__ == "__main__":
    main()

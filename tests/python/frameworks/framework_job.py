"""A rank of a job under Lightning or Accelerate that prints each batch as a line of JSON.

Usage: framework_job.py FRAMEWORK VERSION OUTPUT_DIRECTORY WORKER_COUNT [PAUSE_STEP]

It resumes from the checkpoint in OUTPUT_DIRECTORY. With PAUSE_STEP, it saves a checkpoint after
that step, runs one more step and waits to be killed.
"""

import contextlib
import functools
import json
import os
import sys
from pathlib import Path

import torch

from tidepool.torch import DataLoader, TokenWindowDataset

EPOCH_COUNT = 3
BATCH_SIZE = 4


def report_batch(step, batch, pause_step):
    print(json.dumps({"step": step, "tokens": batch.flatten().tolist()}), flush=True)
    if pause_step and step > pause_step:
        sys.stdin.read()


def run_lightning(loader, checkpoint_path, pause_step, is_tensor_parallel=False, split=None):
    import lightning
    from lightning.pytorch.callbacks import LambdaCallback
    from lightning.pytorch.plugins.environments import TorchElasticEnvironment
    from lightning.pytorch.strategies import ModelParallelStrategy

    from tests.python.frameworks.test_lightning_loader_states import ForwardingLoader

    class Model(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(1, 1)

        def configure_model(self):
            pass

        def train_dataloader(self):
            # Lightning rebuilds a loader from its arguments here, and else from its attributes.
            created = DataLoader(loader.dataset, BATCH_SIZE)
            return ForwardingLoader(created) if split == "wrapper" else created

        def training_step(self, batch):
            if split == "interrupted":
                raise FloatingPointError
            report_batch(self.global_step + 1, batch, pause_step)
            return self.layer(batch.float()).mean()

        def on_train_batch_end(self, *_):
            if self.global_step == pause_step:
                self.trainer.save_checkpoint(checkpoint_path)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=2,
        strategy=ModelParallelStrategy(1, 2) if is_tensor_parallel else "ddp",
        plugins=TorchElasticEnvironment(),
        use_distributed_sampler=split != "no_sampler",
        max_epochs=EPOCH_COUNT,
        barebones=True,
    )
    if split == "interrupted":

        def report_batch_count(*_):
            print(json.dumps({"batch_count": len(DataLoader(loader.dataset, 1))}), flush=True)

        trainer.callbacks.append(LambdaCallback(on_exception=report_batch_count))
        with contextlib.suppress(FloatingPointError):
            trainer.fit(Model())
        report_batch_count()
        return
    loader_argument = None if is_tensor_parallel else loader
    trainer.fit(
        Model(), loader_argument, ckpt_path=checkpoint_path if checkpoint_path.exists() else None
    )


def run_accelerate(loader, checkpoint_path, pause_step):
    from accelerate import Accelerator, DataLoaderConfiguration

    configuration = DataLoaderConfiguration(use_stateful_dataloader=True)
    accelerator = Accelerator(cpu=True, dataloader_config=configuration)
    loader = accelerator.prepare(loader)
    step = 0
    if checkpoint_path.exists():
        accelerator.load_state(checkpoint_path)
        step = int((checkpoint_path / "step").read_text())
    while step < EPOCH_COUNT * len(loader):
        for batch in loader:
            step += 1
            report_batch(step, batch, pause_step)
            if step == pause_step:
                accelerator.save_state(checkpoint_path)
                (checkpoint_path / "step").write_text(str(step))
            accelerator.wait_for_everyone()
    accelerator.end_training()


def run_fabric(loader, *_):
    from lightning.fabric import Fabric
    from lightning.fabric.plugins.environments import TorchElasticEnvironment

    def run_steps(fabric):
        original = DataLoader(loader.dataset, BATCH_SIZE)
        rebuilt = fabric.setup_dataloaders(original)
        original.set_epoch(2)
        batches = iter(rebuilt)
        report_batch(1, next(batches), 0)
        state = original.state_dict()
        report_batch(2, next(batches), 0)
        original.load_state_dict(state)
        report_batch(2, next(iter(rebuilt)), 0)

    fabric = Fabric(accelerator="cpu", strategy="ddp", devices=2, plugins=TorchElasticEnvironment())
    fabric.launch(run_steps)


def main(framework, version, output_directory, worker_count, pause_step=0):
    os.environ.update(LOCAL_RANK=os.environ["RANK"], LOCAL_WORLD_SIZE="2", GROUP_RANK="0")
    # Both frameworks create the process group after this.
    loader = DataLoader(TokenWindowDataset(version, 1), BATCH_SIZE, num_workers=int(worker_count))
    run_job = {
        "lightning": run_lightning,
        "tensor_parallel": functools.partial(run_lightning, is_tensor_parallel=True),
        **{
            split: functools.partial(run_lightning, is_tensor_parallel=True, split=split)
            for split in ("no_sampler", "wrapper", "interrupted")
        },
        "accelerate": run_accelerate,
        "fabric": run_fabric,
    }[framework]
    run_job(loader, Path(output_directory, "checkpoint"), int(pause_step))


if __name__ == "__main__":
    main(*sys.argv[1:])

"""Lightning's logs and checkpoints at `tidepool://` URLs."""

import subprocess
import sys
from pathlib import Path

import lightning
import pandas as pd
import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger

SHARDED_EXAMPLE = Path(__file__).parents[3] / "examples/lightning_sharded_checkpoints.py"

pytestmark = pytest.mark.filterwarnings("ignore:::lightning")


class LinearModule(lightning.LightningModule):
    def __init__(self, learning_rate):
        super().__init__()
        self.save_hyperparameters()
        self.layer = torch.nn.Linear(1, 1)

    def training_step(self, batch):
        loss = self.layer(batch).mean()
        self.log("loss", loss)
        return loss

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=self.hparams.learning_rate)


@pytest.mark.parametrize("save_last", [False, True])
def test_retention_counts_steps_beside_a_csv_log(file_system, client, dataset, save_last):
    url = f"tidepool://{dataset}"
    file_system.touch(f"{url}/README")
    client.set_retention(dataset, 3)
    lightning.Trainer(
        accelerator="cpu",
        max_epochs=6,
        logger=CSVLogger(url, flush_logs_every_n_steps=1),
        log_every_n_steps=1,
        enable_progress_bar=False,
        enable_model_summary=False,
        callbacks=ModelCheckpoint(f"{url}/checkpoints", save_last=save_last),
    ).fit(LinearModule(0.1), torch.utils.data.DataLoader(torch.ones(1, 1)))
    steps = {
        torch.load(file_system.open(path))["global_step"]
        for info in client.list_versions(dataset)
        for path in file_system.glob(f"{info.path}/checkpoints/*")
    }
    assert {4, 5, 6} <= steps <= {3, 4, 5, 6}
    log_url = f"{url}/lightning_logs/version_0"
    assert pd.read_csv(f"{log_url}/metrics.csv")["step"].tolist() == list(range(6))
    assert file_system.cat(f"{log_url}/hparams.yaml") == b"learning_rate: 0.1\n"


@pytest.mark.parametrize(
    "options",
    ["callbacks=ModelCheckpoint(url)", "default_root_dir=url", "enable_checkpointing=False"],
)
def test_stock_sharded_strategy_is_refused(client, dataset, options, tmp_path, tmp_path_factory):
    local_path = tmp_path_factory.mktemp("local") / "last.ckpt"
    script = f"""
import lightning
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.demos.boring_classes import BoringModel
from lightning.pytorch.strategies import ModelParallelStrategy

class ShardedModel(BoringModel):
    def configure_model(self):
        pass

url = "tidepool://{dataset}"
strategy = ModelParallelStrategy(data_parallel_size=1, tensor_parallel_size=1)
trainer = lightning.Trainer(
    accelerator="cpu", strategy=strategy, max_steps=1, logger=False, {options}
)
trainer.fit(ShardedModel())
trainer.save_checkpoint("{local_path}")
trainer.save_checkpoint(url + "/last.ckpt")
"""
    result = subprocess.run(
        [sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True, check=False
    )
    assert "InvalidArgumentError: ModelParallelStrategy.save_checkpoint would" in result.stderr
    assert (local_path / ".metadata").exists() == (options == "enable_checkpointing=False")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "script",
    [
        *(
            f"""
from {package} import Fabric
from {package}.strategies import ModelParallelStrategy
from torch.distributed.fsdp import fully_shard
from torch.nn import Linear

strategy = ModelParallelStrategy(
    lambda module, mesh: fully_shard(module, mesh=mesh["data_parallel"]), 1, 1
)
fabric = Fabric(accelerator="cpu", devices=1, strategy=strategy)
fabric.launch()
fabric.save(url, dict(model=fabric.setup(Linear(4, 4))))
"""
            for package in ("lightning.fabric", "lightning_fabric")
        ),
        """
import lightning
from lightning.pytorch.demos.boring_classes import BoringModel
from lightning.pytorch.strategies import ModelParallelStrategy

class ShardedModel(BoringModel):
    def configure_model(self):
        pass

class DelegatingStrategy(ModelParallelStrategy):
    def save_checkpoint(self, checkpoint, filepath, storage_options=None):
        super().save_checkpoint(checkpoint, filepath=filepath)

lightning.Trainer(
    accelerator="cpu",
    strategy=DelegatingStrategy(1, 1),
    max_steps=1,
    logger=False,
    default_root_dir=url,
).fit(ShardedModel())
""",
    ],
    ids=["fabric", "standalone_fabric", "subclass"],
)
def test_other_callers_of_a_stock_save_are_refused(dataset, script, tmp_path):
    command = [sys.executable, "-c", f"url = 'tidepool://{dataset}/last'{script}"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert "InvalidArgumentError: ModelParallelStrategy.save_checkpoint would" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_sharded_strategy_saves_and_resumes(client, dataset, start_ranks, tmp_path, monkeypatch):
    def run_job(dataset, epoch_count):
        ranks = start_ranks(2, SHARDED_EXAMPLE, dataset, epoch_count)
        lines = ranks[0].communicate()[0].splitlines()
        assert [rank.wait() for rank in ranks] == [0, 0]
        return [line for line in lines if line.startswith("step")]

    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TORCHELASTIC_RUN_ID", "test")  # Lightning then starts no ranks itself.
    expected_lines = run_job(f"{dataset}-uninterrupted", 4)
    assert len(expected_lines) == 8
    lines = run_job(dataset, 2)
    client.set_retention(dataset, 3)
    assert lines + run_job(dataset, 4) == expected_lines
    assert [info.draft for info in client.list_versions(dataset)] == ["step-4", "step-6", "step-8"]
    assert list(tmp_path.iterdir()) == []

"""An outdated Lightning job that saves by URL must not overwrite its successor's files."""

import io
import subprocess
import sys

import pytest
import torch
from lightning.pytorch.plugins import TorchCheckpointIO

import tidepool

pytestmark = pytest.mark.usefixtures("client")

LAUNCHING_JOB = """
import sys
import lightning
import torch
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.demos.boring_classes import BoringModel
import tidepool

if __name__ == "__main__":
    dataset, strategy = sys.argv[1:]
    url = f"tidepool://{dataset}/run/last.ckpt"
    for epoch_count in (1, 2):
        directory = url.rpartition("/")[0]
        callback = ModelCheckpoint(directory, save_last=True, enable_version_counter=False)
        trainer = lightning.Trainer(
            accelerator="cpu", devices=2, strategy=strategy, max_epochs=epoch_count, logger=False,
            limit_train_batches=1, limit_val_batches=0, callbacks=callback,
        )
        trainer.fit(BoringModel(), ckpt_path=url if epoch_count > 1 else None)
        trainer.save_checkpoint(url)
    with tidepool.publish(dataset, base="latest") as draft:
        draft.write("run/last.ckpt", b"successor")
    try:
        trainer.save_checkpoint(url)
    except tidepool.ConflictError:
        sys.exit(0)
    sys.exit("the save has replaced the successor's file")
"""

STAGED_JOB = """
import gc
import sys
import lightning
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.demos.boring_classes import BoringModel
import tidepool

def train_stage(directory, strategy):
    lightning.Trainer(
        accelerator="cpu", devices=1 if strategy == "auto" else 2, strategy=strategy,
        max_epochs=1, logger=False, limit_train_batches=1, limit_val_batches=0,
        callbacks=ModelCheckpoint(directory, filename="last", enable_version_counter=False),
    ).fit(BoringModel())
    gc.collect()

if __name__ == "__main__":
    dataset, launching_strategy = sys.argv[1:]
    for strategy in ("auto", launching_strategy, "auto"):
        train_stage(f"tidepool://{dataset}/run", strategy)
    with tidepool.publish(dataset, base="latest") as draft:
        draft.write("run/last.ckpt", b"successor")
    try:
        train_stage(f"tidepool://{dataset}/run", "auto")
    except tidepool.ConflictError:
        sys.exit(0)
    sys.exit("the save has replaced the successor's file")
"""


def save_step(dataset, step):
    TorchCheckpointIO().save_checkpoint({"step": step}, f"tidepool://{dataset}/run/last.ckpt")


class Trainer:
    """An application's class whose method has the qualified name of Lightning's."""

    def save_checkpoint(self, dataset, step):
        save_step(dataset, step)


def load_step(root, name="last"):
    return TorchCheckpointIO().load_checkpoint(f"tidepool://{root}/run/{name}.ckpt")["step"]


def save_as_another_job(client, dataset, step, name="last"):
    torch.save({"step": step}, content := io.BytesIO())
    with client.publish(dataset, base="latest" if step > 1 else None) as draft:
        draft.write(f"run/{name}.ckpt", content.getvalue())


def read_latest_step(client, dataset):
    with client.open(dataset) as version:
        return torch.load(io.BytesIO(version.read("run/last.ckpt")))["step"]


@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("origin", ["saved", "last", "other_file", "earlier_version"])
def test_job_replaces_only_the_files_of_its_baseline(client, dataset, origin, has_successor):
    save_as_another_job(client, dataset, 1, "best")
    save_as_another_job(client, dataset, 2)
    if origin == "saved":
        save_step(dataset, 3)
    elif origin == "earlier_version":
        load_step(f"{dataset}@1", "best")
    else:
        load_step(dataset, "last" if origin == "last" else "best")
    if has_successor:
        save_as_another_job(client, dataset, 100)
    for step in (4, 5):
        if has_successor:
            with pytest.raises(tidepool.ConflictError, match="another job has saved"):
                save_step(dataset, step)
        else:
            save_step(dataset, step)
        assert read_latest_step(client, dataset) == (100 if has_successor else step)


@pytest.mark.parametrize("strategy", ["ddp_fork", "ddp_spawn"])
@pytest.mark.parametrize("source", [LAUNCHING_JOB, STAGED_JOB], ids=["same_trainer", "new_trainer"])
def test_launching_process_replaces_only_the_files_of_its_ranks(
    dataset, tmp_path, monkeypatch, strategy, source
):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    (tmp_path / "job.py").write_text(source)
    monkeypatch.setenv("OMP_NUM_THREADS", "1")  # OpenMP's thread pool does not survive a fork.
    subprocess.run([sys.executable, "job.py", dataset, strategy], cwd=tmp_path, check=True)


def test_application_trainer_class_saves(client, dataset):
    for step in (1, 2):
        Trainer().save_checkpoint(dataset, step)
        assert read_latest_step(client, dataset) == step


@pytest.mark.parametrize("remedy", ["load", "remove"])
def test_refused_save_has_a_remedy(client, file_system, dataset, remedy):
    save_step(dataset, 1)
    save_as_another_job(client, dataset, 100)
    with pytest.raises(tidepool.ConflictError, match="load or remove"):
        save_step(dataset, 2)
    if remedy == "load":
        assert load_step(dataset) == 100
    else:
        file_system.rm(f"{dataset}/run/last.ckpt")
    save_step(dataset, 101)
    assert read_latest_step(client, dataset) == 101

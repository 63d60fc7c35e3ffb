"""States that earlier releases saved continue with the batches that those read after them."""

import contextlib
import copy
import itertools
import json
from pathlib import Path

import numpy as np
import pytest
import torch.distributed.checkpoint as dcp
from accelerate.data_loader import prepare_data_loader
from lightning.pytorch.callbacks import ModelCheckpoint

from tests.python.frameworks.test_dataset_frameworks import (
    RecordingModel,
    create_trainer,
    take_batches,
)
from tidepool.torch import DataLoader, MixtureDataset, ShardDataset, TokenWindowDataset

DIRECTORY = Path(__file__).with_name("loader_states")
CASES = json.loads((DIRECTORY / "states.json").read_text())

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture
def version(publish_objects):
    shards = np.split(np.arange(30, dtype=np.uint16), 3)
    return publish_objects({f"{index}.bin": shard for index, shard in enumerate(shards)})


def create_dataset(version):
    return TokenWindowDataset(version, 1, seed=7, rank=1, world_size=2)


def assert_continues(loader, case):
    assert take_batches(itertools.chain(*[loader] * 3), 6) == case["batches"]


@pytest.mark.parametrize("name", [name for name in CASES if " " in name])
def test_state_of_any_loader_resumes_the_loader(version, name):
    loader = DataLoader(create_dataset(version), 4)
    loader.load_state_dict(CASES[name]["state"])
    assert_continues(loader, CASES[name])


@pytest.mark.parametrize("name", [name for name in CASES if name.startswith("accelerate")])
def test_state_resumes_a_prepared_loader(version, name):
    loader = DataLoader(create_dataset(version), 4, num_workers=int(name.split()[1]))
    loader = prepare_data_loader(loader, None, 2, 1, use_stateful_dataloader=True)
    loader.load_state_dict(CASES[name]["state"])
    assert_continues(loader, CASES[name])


def test_distributed_checkpoint_resumes_the_dataset(version, tmp_path):
    case, dataset = CASES["tidepool 2 5"], create_dataset(version)
    dcp.save({"dataset": case["state"]}, checkpoint_id=tmp_path)
    dcp.load({"dataset": dataset}, checkpoint_id=tmp_path)
    assert dataset.state_dict() == case["state"]
    assert_continues(DataLoader(dataset, 4), case)


def test_shard_state_resumes(version):
    dataset = ShardDataset(version)
    dataset.load_state_dict(CASES["shards"]["state"])
    assert [shard.key for shard in DataLoader(dataset, None)] == CASES["shards"]["keys"]


def test_lightning_checkpoint_resumes(version, tmp_path):
    model, loader = RecordingModel(), DataLoader(create_dataset(version), 4)
    create_trainer(tmp_path).fit(model, loader, ckpt_path=DIRECTORY / "lightning.ckpt")
    assert model.batches == CASES["lightning"]["batches"]


def test_lightning_checkpoint_resumes_with_a_larger_batch(version, tmp_path):
    model, loader = RecordingModel(), DataLoader(create_dataset(version), 5)
    create_trainer(tmp_path).fit(model, loader, ckpt_path=DIRECTORY / "lightning.ckpt")
    expected = list(itertools.chain(*CASES["lightning"]["batches"]))
    assert list(itertools.chain(*model.batches)) == expected


def create_large_mixture(version):
    prefixes = {"web": "", "code": "00"}
    datasets = {
        name: TokenWindowDataset(version, 1, prefix=each) for name, each in prefixes.items()
    }
    return MixtureDataset(datasets, {"web": 1, "code": 1}, seed=2)


@pytest.fixture
def large_version(publish_objects):
    """Up to ceeaef75, its fingerprint had the form that smaller datasets still have."""
    return publish_objects({f"{index:04}.bin": np.uint16([index]) for index in range(1025)})


@contextlib.contextmanager
def use_released_fingerprints():
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("tidepool.loading._selection._MAX_LISTED_OBJECT_COUNT", 10**6)
        yield


def test_state_of_a_large_dataset_resumes_a_prepared_loader(large_version):
    def create_loader():
        loader = DataLoader(TokenWindowDataset(large_version, 1, seed=7), 4)
        return prepare_data_loader(loader, None, 1, 0, use_stateful_dataloader=True)

    with use_released_fingerprints():
        loader = create_loader()
        batches = iter(loader)
        take_batches(batches, 2)
        state = copy.deepcopy(loader.state_dict())
        expected = take_batches(batches, 3)
    assert "content=" in str(state)

    loader = create_loader()
    loader.load_state_dict(state)
    assert take_batches(iter(loader), 3) == expected


def test_lightning_reloads_a_large_mixture_of_a_released_checkpoint(large_version, tmp_path):
    class ReloadingModel(RecordingModel):
        def train_dataloader(self):
            return DataLoader(create_large_mixture(large_version), 256)

    def fit(ckpt_path=None):
        callbacks = [ModelCheckpoint(tmp_path, "{epoch}", save_top_k=-1)]
        options = {"max_epochs": 2, "reload_dataloaders_every_n_epochs": 1, "callbacks": callbacks}
        create_trainer(tmp_path, **options).fit(model := ReloadingModel(), ckpt_path=ckpt_path)
        return model.batches

    with use_released_fingerprints():
        batches = fit()

    assert fit(tmp_path / "epoch=0.ckpt") == batches[len(batches) // 2 :]

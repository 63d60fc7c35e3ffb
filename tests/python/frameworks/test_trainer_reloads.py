"""A resume keeps the schedule of Lightning's reloads, and what each new loader inherits."""

import numpy as np
import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint

from tests.python.frameworks.test_dataset_frameworks import RecordingModel, create_trainer
from tests.python.frameworks.test_lightning_loader_states import NestingLoader
from tidepool.torch import DataLoader, TokenWindowDataset

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture
def version(publish_objects):
    return publish_objects({"tokens": np.arange(12, dtype=np.uint16)})


class ReloadingModel(RecordingModel):
    """Creates a dataset for each reload. `features` names what else the program does."""

    def __init__(self, version, features):
        super().__init__()
        self.version, self.features = version, features.split()
        self.loader, self.saved_state, self.call_count = None, None, 0

    def create_loader(self, seed):
        return DataLoader(TokenWindowDataset(self.version, 1, seed=seed), 4)

    def train_dataloader(self):
        epoch, features, previous = self.current_epoch, self.features, self.loader
        self.call_count += 1
        self.loader = self.create_loader(epoch if "seeds_by_epoch" in features else 0)
        if "selects_at_reload" in features:
            self.loader.set_epoch(3 * epoch)
        if "continues_state" in features and previous:
            self.loader.load_state_dict(previous.state_dict())
        elif "loads_checkpoint" in features and self.saved_state:
            self.loader.load_state_dict(self.saved_state)
        if "adds_shard_by_count" in features:
            return [self.loader, self.create_loader(self.call_count)]
        if "adds_shard_by_epoch" in features:
            return [self.loader, self.create_loader(epoch)]
        return NestingLoader(self.loader) if "wraps" in features else self.loader

    def training_step(self, batch):
        return super().training_step(torch.cat(batch) if isinstance(batch, list) else batch)

    def on_train_epoch_start(self):
        if "selects_at_start" in self.features:
            self.loader.set_epoch(10 + self.current_epoch)

    def on_train_epoch_end(self):
        if "selects_at_end" in self.features:
            self.loader.set_epoch(10 + self.current_epoch)

    def on_save_checkpoint(self, checkpoint):
        checkpoint["program_state"] = self.loader.state_dict(), self.call_count

    def on_load_checkpoint(self, checkpoint):
        self.saved_state, self.call_count = checkpoint["program_state"]


def check_resumes(version, output_directory, features, interval, epochs, first_fit_epoch_count=7):
    """Resume from the end of each of `epochs`, and compare with the uninterrupted run."""
    options = {"limit_train_batches": 2, "reload_dataloaders_every_n_epochs": interval}
    saver = ModelCheckpoint(output_directory, "{epoch}", save_top_k=-1)
    trainer = create_trainer(
        output_directory, max_epochs=first_fit_epoch_count, callbacks=saver, **options
    )
    trainer.fit(model := ReloadingModel(version, features))
    if first_fit_epoch_count < 7:
        trainer.fit_loop.max_epochs = 7
        trainer.fit(model)
    for epoch in epochs:
        path, resumed = output_directory / f"epoch={epoch}.ckpt", ReloadingModel(version, features)
        create_trainer(output_directory, max_epochs=7, **options).fit(resumed, ckpt_path=path)
        assert resumed.batches == model.batches[torch.load(path)["global_step"] :] != [], epoch


@pytest.mark.parametrize(
    ("features", "interval"),
    [
        ("continues_state", 1),
        ("continues_state", 3),
        ("continues_state wraps", 2),
        ("selects_at_end", 2),
        ("selects_at_end", 3),
        ("selects_at_reload", 1),
        ("selects_at_reload", 2),
    ],
)
def test_each_epoch_resumes(version, tmp_path, features, interval):
    check_resumes(version, tmp_path, features, interval, range(5))


@pytest.mark.parametrize("features", ["continues_state", "selects_at_end", "selects_at_reload"])
def test_second_fit_resumes_with_its_own_schedule(version, tmp_path, features):
    check_resumes(version, tmp_path, features, 2, [3, 4], first_fit_epoch_count=3)


def test_checkpoint_state_in_each_loader_is_not_continued(version, tmp_path):
    check_resumes(version, tmp_path, "loads_checkpoint selects_at_start", 1, [2])


@pytest.mark.parametrize("features", ["", "continues_state loads_checkpoint"])
def test_resume_keeps_a_call_count_that_selects_data(version, tmp_path, features):
    check_resumes(version, tmp_path, f"adds_shard_by_count {features}", 1, range(3))


def mark_other_order(*values, reason):
    mark = pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)
    return pytest.param(*values, marks=mark)


@pytest.mark.parametrize(
    "epoch", [mark_other_order(0, reason="another call could advance a call count"), 2]
)
def test_continued_state_resumes_beside_other_data(version, tmp_path, epoch):
    check_resumes(version, tmp_path, "adds_shard_by_epoch continues_state", 1, [epoch])


@pytest.mark.parametrize("interval", [2, 3])
@pytest.mark.parametrize("features", ["seeds_by_epoch", "seeds_by_epoch selects_at_reload"])
def test_seed_of_the_current_epoch_resumes(version, tmp_path, features, interval):
    check_resumes(version, tmp_path, features, interval, range(5))

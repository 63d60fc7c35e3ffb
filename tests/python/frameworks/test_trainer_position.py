"""Under a Lightning `Trainer`, a position is the declared one plus one batch for each step."""

import contextlib
import copy
import itertools

import pytest
import torch
from lightning.pytorch import LightningDataModule
from lightning.pytorch.callbacks import Callback, LambdaCallback
from lightning.pytorch.utilities import CombinedLoader

import tidepool
from tests.python.frameworks.test_dataset_frameworks import (
    RecordingModel,
    create_trainer,
    take_batches,
)
from tests.python.frameworks.test_framework_epochs import (  # noqa: F401
    create_state,
    epochs,
    version,
)
from tests.python.frameworks.test_lightning_loader_states import ForwardingLoader
from tidepool.torch import DataLoader, TokenWindowDataset

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


def create_loader(version, batch_size=4, **options):
    return DataLoader(TokenWindowDataset(version, 1), batch_size, **options)


def save_each_step(output_directory, paths):
    def save_checkpoint(trainer, *_):
        paths.append(output_directory / f"{len(paths)}.ckpt")
        trainer.save_checkpoint(paths[-1])

    return LambdaCallback(on_train_batch_end=save_checkpoint)


class FetchingModel(RecordingModel):
    """Each step fetches up to `fetch_count` batches itself."""

    def __init__(self, fetch_count):
        super().__init__()
        self.fetch_count = fetch_count

    def training_step(self, dataloader_iter):
        batches = [item[0] for item in itertools.islice(dataloader_iter, self.fetch_count)]
        if not batches:
            raise StopIteration
        return sum(map(super().training_step, batches))

    def validation_step(self, dataloader_iter):
        for batch, _, _ in itertools.islice(dataloader_iter, self.fetch_count):
            super().validation_step(batch)


@pytest.mark.parametrize("fetch_count", [1, 2, 3])
def test_step_that_fetches_its_batches_resumes(version, epochs, tmp_path, fetch_count):
    def fit_model(checkpoint_path=None, **options):
        trainer = create_trainer(tmp_path, max_epochs=2, num_sanity_val_steps=0, **options)
        loaders = create_loader(version), create_loader(version)
        trainer.fit(model := FetchingModel(fetch_count), *loaders, ckpt_path=checkpoint_path)
        assert all(len(set(tokens)) == 30 for tokens in model.validation_tokens.values())
        return model.batches

    paths, batch_count = [], len(epochs[0])
    assert fit_model(callbacks=save_each_step(tmp_path, paths)) == epochs[0] + epochs[1]
    ends = [*range(fetch_count, batch_count, fetch_count), batch_count]
    for path, end in zip(paths, ends + [batch_count + end for end in ends], strict=True):
        assert fit_model(path) == (epochs[0] + epochs[1])[end:], path


def test_batch_that_collate_fn_discards_counts_as_a_step(version, epochs, tmp_path):
    def collate_samples(samples):
        return None if samples[0] == epochs[0][1][0] else torch.stack(samples)

    def fit_model(checkpoint_path=None, **options):
        loader, model = create_loader(version, collate_fn=collate_samples), RecordingModel()
        trainer = create_trainer(tmp_path, max_epochs=1, **options)
        trainer.fit(model, loader, ckpt_path=checkpoint_path)
        return model.batches

    fit_model(callbacks=save_each_step(tmp_path, paths := []))
    for step_count in (2, 3):
        assert fit_model(paths[step_count - 1]) == epochs[0][step_count:]


@pytest.mark.parametrize("position", [0, 4, 20])
def test_state_that_is_loaded_within_an_epoch_is_refused(version, epochs, tmp_path, position):
    loader, model = create_loader(version), RecordingModel()

    def load_state(*_):
        if model.global_step == 3:
            loader.load_state_dict(create_state(version, 0, position))
            take_batches(loader, 1)

    model.on_train_batch_end = load_state
    with pytest.raises(tidepool.ConflictError, match="before an epoch's first batch"):
        create_trainer(tmp_path).fit(model, loader)
    assert model.batches == epochs[0][:3]


def test_state_that_is_loaded_between_epochs_rewinds_the_loader(version, epochs, tmp_path):
    loader, model = create_loader(version), RecordingModel()
    state = loader.state_dict()
    model.on_train_epoch_end = lambda: model.current_epoch or loader.load_state_dict(state)
    create_trainer(tmp_path).fit(model, loader)
    assert model.batches == epochs[0] + epochs[0] + epochs[1]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_wrapper_that_reads_before_the_trainer_starts_is_refused(version, tmp_path, is_resumed):
    class EagerLoader(ForwardingLoader):
        def __iter__(self):
            batches = iter(self.loader)
            return itertools.chain(list(itertools.islice(batches, 4)), batches)

    trainer, path = create_trainer(tmp_path, max_steps=2), tmp_path / "step-2.ckpt"
    trainer.fit(RecordingModel(), ForwardingLoader(create_loader(version)))
    trainer.save_checkpoint(path)
    model, path = RecordingModel(), path if is_resumed else None
    with pytest.raises(tidepool.ConflictError, match="when its first batch is requested"):
        create_trainer(tmp_path).fit(model, EagerLoader(create_loader(version)), ckpt_path=path)
    assert not model.batches


@pytest.mark.parametrize("remedy", ["load_state_dict", "set_epoch"])
def test_epoch_that_a_loop_has_finished_needs_a_declaration(version, epochs, tmp_path, remedy):
    loader, model = create_loader(version), RecordingModel()
    take_batches(loader)
    with pytest.raises(tidepool.ConflictError, match=r"loader\.set_epoch\(0\)"):
        create_trainer(tmp_path).fit(model, loader)
    if remedy == "set_epoch":
        loader.set_epoch(0)
    else:
        loader.load_state_dict(loader.state_dict())
    create_trainer(tmp_path, max_epochs=1).fit(model, loader)
    assert model.batches == epochs[0 if remedy == "set_epoch" else 1]


@pytest.mark.parametrize("drop_last", [False, True])
def test_checkpoint_after_a_step_that_some_ranks_lack_is_refused(version, tmp_path, drop_last):
    dataset = TokenWindowDataset(version, 1, rank=0, world_size=7, drop_last=drop_last)
    trainer = create_trainer(tmp_path, callbacks=save_each_step(tmp_path, paths := []))
    refusal = pytest.raises(tidepool.ConflictError, match="drop_last=True")
    with contextlib.nullcontext() if drop_last else refusal:
        trainer.fit(RecordingModel(), DataLoader(dataset, 2))
    assert sum(path.exists() for path in paths) == (6 if drop_last else 2)


def test_example_batches_before_a_fit_are_trained_on(version, epochs, tmp_path):
    loader, model = create_loader(version), RecordingModel()
    take_batches(loader, 3)
    create_trainer(tmp_path, max_epochs=1).fit(model, loader)
    assert model.batches == epochs[0]


@pytest.mark.parametrize("is_new_loader", [False, True])
@pytest.mark.parametrize("step_count", [9, 11, 16])
def test_new_trainer_continues_after_a_step_of_a_later_epoch(
    version, epochs, tmp_path, step_count, is_new_loader
):
    loader, model = create_loader(version), RecordingModel()
    create_trainer(tmp_path, max_steps=step_count).fit(model, loader)
    loader = DataLoader(loader.dataset, 4) if is_new_loader else loader
    create_trainer(tmp_path, max_steps=10).fit(model, loader)
    assert model.batches == list(itertools.chain(*epochs))[: step_count + 10]


@pytest.mark.parametrize("is_new_loader", [False, True])
@pytest.mark.parametrize(
    "options", [{"fast_dev_run": True}, {"max_steps": 3}, {"max_epochs": 1}], ids=str
)
def test_new_trainer_restarts_the_first_epoch(version, epochs, tmp_path, options, is_new_loader):
    loader, model = create_loader(version), RecordingModel()
    create_trainer(tmp_path, **options).fit(RecordingModel(), loader)
    loader = DataLoader(loader.dataset, 4) if is_new_loader else loader
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[0] + epochs[1]


@pytest.mark.parametrize("declares_position", [False, True])
def test_trial_of_a_loaded_state_counts_if_declared(version, epochs, tmp_path, declares_position):
    loader, model = create_loader(version), RecordingModel()
    loader.load_state_dict(create_state(version, 1, 8))
    create_trainer(tmp_path, max_steps=2).fit(RecordingModel(), loader)
    if declares_position:
        loader.load_state_dict(loader.state_dict())
    create_trainer(tmp_path, max_epochs=1).fit(model, loader)
    assert model.batches == epochs[1][4 if declares_position else 2 :]


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize(("step_count", "epoch"), [(3, 0), (11, 0), (11, 1)])
def test_set_epoch_after_a_trial_restarts(version, epochs, tmp_path, step_count, epoch, is_wrapped):
    loader, model = create_loader(version), RecordingModel()
    training = ForwardingLoader(loader) if is_wrapped else loader
    create_trainer(tmp_path, max_steps=step_count).fit(RecordingModel(), training)
    loader.set_epoch(epoch)
    create_trainer(tmp_path, max_epochs=1).fit(model, training)
    assert model.batches == epochs[epoch]


def test_batch_sampler_selects_the_epoch_of_a_plain_loop(version, epochs):
    loader = create_loader(version)
    for epoch in (2, 2, 0, 4):
        loader.batch_sampler.set_epoch(epoch)
        assert take_batches(loader) == epochs[epoch]


@pytest.mark.parametrize("attribute_name", ["sampler", "batch_sampler"])
def test_sampler_selects_the_epoch_in_a_hook(version, epochs, tmp_path, attribute_name):
    loader, model = create_loader(version), RecordingModel()
    sampler = getattr(loader, attribute_name)
    model.on_train_epoch_start = lambda: sampler.set_epoch(model.current_epoch + 5)
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[5] + epochs[6]


def test_set_epoch_after_a_validation_selects_the_next_one(version, epochs, tmp_path):
    validation, model = create_loader(version), RecordingModel()
    model.on_validation_epoch_end = lambda: validation.set_epoch(0)
    create_trainer(tmp_path, limit_val_batches=1).fit(model, create_loader(version), validation)
    assert list(model.validation_tokens.values()) == [epochs[0][0]] * 3


@pytest.mark.parametrize("hook_name", ["prepare_data", "configure_callbacks", "setup"])
def test_pass_before_the_callbacks_setup_is_not_refused(version, epochs, tmp_path, hook_name):
    loader, model, callback, passes = create_loader(version), RecordingModel(), Callback(), []
    owner = callback if hook_name == "setup" else model
    setattr(owner, hook_name, lambda *_, **_options: passes.append(take_batches(loader)))
    create_trainer(tmp_path, max_epochs=1, callbacks=callback).fit(model, loader)
    assert passes == [model.batches] == epochs[:1]


def test_batches_of_a_failed_step_are_counted(version, epochs, tmp_path):
    class FailingModel(FetchingModel):
        def training_step(self, dataloader_iter):
            super().training_step(dataloader_iter)
            raise KeyError

    loader, model = create_loader(version), FailingModel(3)
    with pytest.raises(KeyError):
        create_trainer(tmp_path).fit(model, loader)
    assert model.batches + take_batches(loader) == epochs[0]


def test_new_loader_starts_at_the_epoch_that_its_predecessor_selected(version, epochs, tmp_path):
    first, model = create_loader(version), RecordingModel()
    first.set_epoch(3)
    create_trainer(tmp_path, max_epochs=1).fit(model, DataLoader(first.dataset, 4))
    assert model.batches == epochs[3]


@pytest.mark.parametrize("position", [8, 30])
def test_hook_that_selects_finished_epochs_repeats_nothing(version, epochs, tmp_path, position):
    loader, model = create_loader(version), RecordingModel()
    loader.load_state_dict(create_state(version, 1, position))
    model.on_train_epoch_start = lambda: loader.set_epoch(model.current_epoch)
    create_trainer(tmp_path).fit(model, loader)
    assert model.batches == epochs[1][-(-position // 4) :] + epochs[2]


@pytest.mark.parametrize("position", [8, 30])
def test_finished_epochs_are_empty_beside_a_longer_loader(version, epochs, tmp_path, position):
    def fit_model(checkpoint_path=None, **options):
        loader, model = create_loader(version), RecordingModel()
        loader.load_state_dict(create_state(version, 1, position))
        model.on_train_epoch_start = lambda: loader.set_epoch(model.current_epoch)
        model.on_before_batch_transfer = lambda batch, _: (
            torch.tensor([[-1]]) if batch[0] is None else batch[0]
        )
        loaders = CombinedLoader([loader, create_loader(version, 15)], "max_size")
        create_trainer(tmp_path, **options).fit(model, loaders, ckpt_path=checkpoint_path)
        return model.batches

    batches = fit_model(callbacks=save_each_step(tmp_path, paths := []))
    expected = epochs[1][-(-position // 4) :] + epochs[2]
    assert [batch for batch in batches if batch != [-1]] == expected
    assert fit_model(paths[0]) == batches[1:]


def test_checkpoint_before_the_first_step_keeps_a_loaded_state(version, epochs, tmp_path):
    def fit_model(checkpoint_path=None, **options):
        loader, model = create_loader(version), RecordingModel()
        loader.load_state_dict(create_state(version, 1, 8))
        model.on_train_epoch_start = lambda: loader.set_epoch(model.current_epoch)
        create_trainer(tmp_path, **options).fit(model, loader, ckpt_path=checkpoint_path)
        return model.batches

    def save_checkpoint(trainer, _):
        trainer.save_checkpoint(tmp_path / f"{trainer.current_epoch}.ckpt")

    expected = fit_model(callbacks=LambdaCallback(on_train_epoch_start=save_checkpoint))
    for epoch in (0, 1):
        assert fit_model(tmp_path / f"{epoch}.ckpt") == expected == epochs[1][2:] + epochs[2]


def test_point_with_the_position_of_a_sanity_check_starts_its_epoch(version, epochs, tmp_path):
    """Commit 1f1213b saved such a point if the training loader was also the validation loader."""
    path, model = tmp_path / "start.ckpt", RecordingModel()
    saver = LambdaCallback(on_train_epoch_start=lambda trainer, _: trainer.save_checkpoint(path))
    create_trainer(tmp_path, max_epochs=1, callbacks=saver).fit(model, create_loader(version))
    point = (checkpoint := torch.load(path))["tidepool_resume_point"]
    del point["has_loaded_states"], point["continues_states"]
    point.update(cursors=[[0, 8]], states=[create_state(version, 0, 8)])
    torch.save(checkpoint, path)
    create_trainer(tmp_path, max_epochs=1).fit(model, create_loader(version), ckpt_path=path)
    assert model.batches == epochs[0] * 2


def test_reloaded_wrapper_saves_beside_a_validation_of_its_dataset(version, epochs, tmp_path):
    def fit_model(checkpoint_path=None, **options):
        dataset, model = TokenWindowDataset(version, 1), RecordingModel()
        model.train_dataloader = lambda: ForwardingLoader(DataLoader(dataset, 4))
        model.val_dataloader = lambda: DataLoader(dataset, 4)
        options |= {"max_epochs": 2, "reload_dataloaders_every_n_epochs": 1}
        create_trainer(tmp_path, **options).fit(model, ckpt_path=checkpoint_path)
        return model.batches

    path = tmp_path / "start.ckpt"
    saver = LambdaCallback(on_train_epoch_start=lambda trainer, _: trainer.save_checkpoint(path))
    assert fit_model(callbacks=saver) == epochs[0] + epochs[1]
    assert fit_model(path) == epochs[1]


def test_set_epoch_between_epochs_restarts_a_cycled_loader(version, epochs, tmp_path):
    loader, model = create_loader(version), RecordingModel()
    model.on_train_epoch_end = lambda: loader.set_epoch(model.current_epoch + 1)
    model.on_before_batch_transfer = lambda batch, _: batch[0]
    create_trainer(tmp_path, max_epochs=2).fit(model, [loader, create_loader(version, 3)])
    assert model.batches == epochs[0] + epochs[1][:2] + epochs[1] + epochs[2][:2]


class RestoringDataModule(LightningDataModule):
    """Loads the checkpoint's state into only the first loader of a run."""

    def __init__(self, version):
        super().__init__()
        self.version, self.loader, self.states = version, None, []

    def train_dataloader(self):
        self.loader = create_loader(self.version)
        if self.states:
            self.loader.load_state_dict(self.states.pop())
        return self.loader

    def state_dict(self):
        return self.loader.state_dict()

    def load_state_dict(self, state):
        self.states = [state]


@pytest.mark.parametrize(("reload_interval", "step_count"), [(1, 4), (2, 2), (2, 8), (1, 2)])
def test_data_module_that_restores_its_loader_resumes_short_epochs(
    version, tmp_path, reload_interval, step_count
):
    def fit_model(checkpoint_path=None, **options):
        options |= {"limit_train_batches": 2, "reload_dataloaders_every_n_epochs": reload_interval}
        trainer, model = create_trainer(tmp_path, max_epochs=5, **options), RecordingModel()
        trainer.fit(model, datamodule=RestoringDataModule(version), ckpt_path=checkpoint_path)
        return model.batches

    expected = fit_model(callbacks=save_each_step(tmp_path, paths := []))
    assert fit_model(paths[step_count - 1]) == expected[step_count:]


def test_restored_state_does_not_finish_an_epoch_that_has_begun(version, epochs, tmp_path):
    class AdvancedDataModule(RestoringDataModule):
        def train_dataloader(self):
            super().train_dataloader().set_epoch(2)
            return self.loader

    def fit_model(checkpoint_path=None, **options):
        model, data_module = RecordingModel(), AdvancedDataModule(version)
        model.on_train_epoch_start = lambda: data_module.loader.set_epoch(0)
        options |= {"max_epochs": 1, "reload_dataloaders_every_n_epochs": 1}
        trainer = create_trainer(tmp_path, **options)
        trainer.fit(model, datamodule=data_module, ckpt_path=checkpoint_path)
        return model.batches

    path = tmp_path / "start.ckpt"
    saver = LambdaCallback(on_train_epoch_start=lambda trainer, _: trainer.save_checkpoint(path))
    assert fit_model(callbacks=saver) == fit_model(path) == epochs[0]


def test_checkpoint_of_another_loader_selects_the_trainers_epoch(version, epochs, tmp_path):
    samples = torch.utils.data.DataLoader(TokenWindowDataset(version, 1).get_samples(), 4)
    trainer = create_trainer(tmp_path, callbacks=save_each_step(tmp_path, paths := []))
    trainer.fit(RecordingModel(), samples)
    model = RecordingModel()
    create_trainer(tmp_path).fit(model, create_loader(version), ckpt_path=paths[18])
    assert model.batches == epochs[2][:5]


def test_validation_has_the_order_of_the_trainers_epoch(version, epochs, tmp_path):
    trainer = create_trainer(tmp_path, limit_val_batches=1, val_check_interval=4)
    trainer.fit(model := RecordingModel(), create_loader(version), create_loader(version))
    assert list(model.validation_tokens.values()) == [epochs[index // 2][0] for index in range(6)]


def test_prediction_of_several_loaders_continues_from_their_states(version, epochs, tmp_path):
    loaders, model, states = [create_loader(version) for _ in range(2)], RecordingModel(), []
    model.predict_step = lambda batch, *_, dataloader_idx=0: batch.flatten().tolist()
    model.on_predict_batch_end = lambda *_: states.append(loaders[1].state_dict())
    create_trainer(tmp_path, limit_predict_batches=2).predict(model, loaders)
    assert [state["position"] for state in states] == [0, 0, 4, 8]
    for loader in loaders:
        loader.load_state_dict(loader.state_dict())
    assert create_trainer(tmp_path).predict(model, loaders) == [epochs[0][2:]] * 2


def test_trainer_within_a_hook_leaves_the_outer_position(version, epochs, tmp_path):
    loader, model = create_loader(version), RecordingModel()
    inner_trainer = create_trainer(tmp_path, limit_val_batches=2)
    model.on_train_batch_end = lambda *_: inner_trainer.validate(RecordingModel(), loader)
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[0] + epochs[1]


def test_loader_and_its_deep_copy_advance_after_a_fit(version, epochs, tmp_path):
    loaders, model = [create_loader(version)], RecordingModel()
    model.on_train_end = lambda: loaders.append(copy.deepcopy(loaders[0]))
    create_trainer(tmp_path, max_steps=2).fit(model, loaders[0])
    for loader in loaders:
        assert take_batches(loader, 1) + take_batches(loader) == epochs[0][2:]

"""Steps that fetch several batches from `dataloader_iter`, whose end raises `StopIteration`."""

import itertools

import pytest
import torch
from lightning.pytorch.callbacks import LambdaCallback
from lightning.pytorch.utilities import CombinedLoader

from tests.python.frameworks.test_dataset_frameworks import RecordingModel, create_trainer
from tests.python.frameworks.test_framework_epochs import epochs, version  # noqa: F401
from tests.python.frameworks.test_trainer_iterators import GeneratorLoader, convert_batch
from tests.python.frameworks.test_trainer_position import create_loader

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


class TripleFetchModel(RecordingModel):
    def training_step(self, dataloader_iter):
        for _ in range(3):
            self.batches.append(convert_batch(next(dataloader_iter)[0]))
        return self.layer(torch.ones(1)).mean()


LOADERS = {
    "plain": create_loader,
    "wrapped": lambda version: GeneratorLoader(create_loader(version)),
    "cycled": lambda version: [create_loader(version), create_loader(version, 3)],
    "cycled_wrapper": lambda version: [
        GeneratorLoader(create_loader(version)),
        create_loader(version, 3),
    ],
    "min_size": lambda version: CombinedLoader(
        [create_loader(version, 3), create_loader(version)], "min_size"
    ),
    "max_size": lambda version: CombinedLoader(
        [create_loader(version), create_loader(version, 3)], "max_size"
    ),
}


@pytest.mark.parametrize(("name", "batch_count"), [("wrapped", 16), ("cycled_wrapper", 20)])
def test_wrapper_continues_after_stop_iteration(version, epochs, tmp_path, name, batch_count):
    create_trainer(tmp_path, max_epochs=2).fit(model := TripleFetchModel(), LOADERS[name](version))
    batches = model.batches if name == "wrapped" else [batch[0] for batch in model.batches]
    assert batches == list(itertools.chain(*epochs))[:batch_count]


@pytest.mark.parametrize(
    ("name", "limit"), [*((name, 1.0) for name in LOADERS), ("plain", 7), ("cycled", 7)]
)
def test_each_checkpoint_resumes(version, tmp_path, name, limit):
    """Each run resumes from the previous run's first checkpoint."""

    def fit_model(checkpoint_path):
        def save_checkpoint(trainer, *_):
            path = tmp_path / f"{next(file_numbers)}.ckpt"
            checkpoints.append((path, len(model.batches)))
            trainer.save_checkpoint(path)

        model, checkpoints = TripleFetchModel(), []
        saver = LambdaCallback(
            on_train_batch_end=save_checkpoint, on_train_epoch_end=save_checkpoint
        )
        trainer = create_trainer(tmp_path, max_epochs=2, limit_train_batches=limit, callbacks=saver)
        trainer.fit(model, LOADERS[name](version), ckpt_path=checkpoint_path)
        return model.batches, checkpoints

    file_numbers = itertools.count()
    expected, checkpoints = fit_model(None)
    while expected:
        path, batch_count = checkpoints[0]
        batches, checkpoints = fit_model(path)
        assert batches == expected[batch_count:]
        expected = batches


@pytest.mark.parametrize("name", ["plain", "cycled"])
def test_second_fit_continues_the_epoch(version, tmp_path, name):
    expected, model, loaders = TripleFetchModel(), TripleFetchModel(), LOADERS[name](version)
    create_trainer(tmp_path, max_epochs=2).fit(expected, LOADERS[name](version))
    (trainer := create_trainer(tmp_path, max_epochs=2, max_steps=2)).fit(model, loaders)
    trainer.fit_loop.epoch_loop.max_steps = -1
    trainer.fit(model, loaders)
    assert model.batches == expected.batches


@pytest.mark.parametrize("is_callback", [False, True])
def test_hook_selects_an_epoch_after_stop_iteration(version, epochs, tmp_path, is_callback):
    def fit_model(checkpoint_path=None, max_epochs=2):
        loader, model, callback = create_loader(version), TripleFetchModel(), LambdaCallback()
        (callback if is_callback else model).on_train_epoch_end = lambda *_: loader.set_epoch(5)
        trainer = create_trainer(tmp_path, max_epochs=max_epochs, callbacks=callback)
        trainer.fit(model, loader, ckpt_path=checkpoint_path)
        trainer.save_checkpoint(tmp_path / "end.ckpt")
        return model.batches

    assert fit_model() == epochs[0] + epochs[5]
    assert fit_model(max_epochs=1) + fit_model(tmp_path / "end.ckpt") == epochs[0] + epochs[5]


def test_batches_accumulated_before_stop_iteration_are_read_again(version, epochs, tmp_path):
    path, model = tmp_path / "end.ckpt", TripleFetchModel()
    trainer = create_trainer(tmp_path, max_epochs=1, accumulate_grad_batches=4)
    trainer.fit(TripleFetchModel(), create_loader(version))
    assert not trainer.global_step
    trainer.save_checkpoint(path)
    trainer = create_trainer(tmp_path, max_epochs=2, accumulate_grad_batches=4)
    trainer.fit(model, create_loader(version), ckpt_path=path)
    assert model.batches == epochs[0] + epochs[1]

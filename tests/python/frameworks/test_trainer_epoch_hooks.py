"""A checkpoint between two epochs has the position that a hook has declared before the save."""

import numpy as np
import pytest
import torch
from lightning.pytorch.callbacks import ModelCheckpoint

from tests.python.frameworks.test_dataset_frameworks import RecordingModel, create_trainer
from tests.python.frameworks.test_framework_epochs import epochs, version  # noqa: F401
from tests.python.frameworks.test_trainer_position import create_loader, save_each_step
from tidepool.torch import DataLoader, TokenWindowDataset

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")

DECLARATIONS = {
    "next_epoch": lambda loader, epoch: loader.set_epoch(epoch + 1),
    "same_epoch": lambda loader, epoch: loader.set_epoch(epoch),
    "later_epoch": lambda loader, epoch: loader.set_epoch(5),
    "own_state": lambda loader, _: loader.load_state_dict(loader.state_dict()),
    "first_state": lambda loader, _: loader.load_state_dict(
        loader.state_dict() | {"epoch": 0, "position": 0}
    ),
}


def check_resume(version, output_directory, declaration, epoch, reused_object=None):
    """Resume from `ModelCheckpoint`'s save after `epoch`. `reused_object` enables reloads."""

    def fit_model(checkpoint_path=None, **options):
        dataset, loaders, model = TokenWindowDataset(version, 1), [], RecordingModel()

        def get_loader():
            if not (loaders and reused_object == "loader"):
                is_new = reused_object == "nothing"
                loaders.append(create_loader(version) if is_new else DataLoader(dataset, 4))
            return loaders[-1]

        model.train_dataloader = get_loader
        model.on_train_epoch_end = lambda: DECLARATIONS[declaration](
            loaders[-1], model.current_epoch
        )
        options["reload_dataloaders_every_n_epochs"] = int(bool(reused_object))
        trainer = create_trainer(output_directory, limit_train_batches=3, **options)
        trainer.fit(model, ckpt_path=checkpoint_path)
        return model.batches

    batches = fit_model(callbacks=ModelCheckpoint(output_directory, "{epoch}", save_top_k=-1))
    assert fit_model(output_directory / f"epoch={epoch}.ckpt") == batches[3 * (epoch + 1) :] != []


@pytest.mark.parametrize("declaration", DECLARATIONS)
def test_declaration_at_the_end_of_an_epoch_resumes(version, tmp_path, declaration):
    check_resume(version, tmp_path, declaration, 0)


@pytest.mark.parametrize("reused_object", ["loader", "dataset", "nothing"])
@pytest.mark.parametrize("declaration", ["later_epoch", "first_state"])
def test_declaration_before_a_reload_resumes(version, tmp_path, declaration, reused_object):
    check_resume(version, tmp_path, declaration, 1, reused_object)


@pytest.mark.parametrize("reused_object", ["nothing", "dataset"])
def test_declaration_before_the_first_reload_resumes(version, tmp_path, reused_object):
    check_resume(version, tmp_path, "later_epoch", 0, reused_object)


def test_checkpoint_after_a_fit_has_only_its_hooks_selection(version, epochs, tmp_path):
    loader, model, path = create_loader(version), RecordingModel(), tmp_path / "end.ckpt"
    model.on_train_epoch_end = lambda: loader.set_epoch(5)
    (trainer := create_trainer(tmp_path, max_epochs=1)).fit(model, loader)
    loader.set_epoch(0)
    trainer.save_checkpoint(path)
    trainer, model = create_trainer(tmp_path, max_epochs=2), RecordingModel()
    trainer.fit(model, create_loader(version), ckpt_path=path)
    assert model.batches == epochs[5]


LATER_HOOK = pytest.mark.xfail(
    reason="the checkpoint precedes the hook, and Lightning does not run it on a resume",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize(
    "hook_name", ["on_train_epoch_start", pytest.param("on_train_epoch_end", marks=LATER_HOOK)]
)
def test_epoch_that_a_hook_selects_resumes(version, epochs, tmp_path, hook_name):
    def fit_model(checkpoint_path=None, **options):
        loader, model = create_loader(version), RecordingModel()
        setattr(model, hook_name, lambda: loader.set_epoch(5))
        trainer = create_trainer(tmp_path, max_epochs=2, **options)
        trainer.fit(model, loader, ckpt_path=checkpoint_path)
        return model.batches

    batches = fit_model(callbacks=save_each_step(tmp_path, paths := []))
    assert fit_model(paths[7]) == batches[8:] == epochs[5]


def test_control_resume_from_a_last_batch_omits_the_epoch_end_hook(tmp_path):
    """The hook selects the order by `seed`, because Lightning overwrites this sampler's epoch."""

    def fit_model(checkpoint_path=None, **options):
        samples, model = torch.arange(32).reshape(-1, 1), RecordingModel()
        sampler = torch.utils.data.DistributedSampler(samples, num_replicas=1, rank=0)
        model.on_train_epoch_end = lambda: setattr(sampler, "seed", 5)
        trainer = create_trainer(tmp_path, max_epochs=2, **options)
        trainer.callbacks = [
            item for item in trainer.callbacks if type(item).__name__ != "TidepoolResumeCallback"
        ]
        loader = torch.utils.data.DataLoader(samples, 4, sampler=sampler)
        trainer.fit(model, loader, ckpt_path=checkpoint_path)
        return model.batches

    batches = fit_model(callbacks=save_each_step(tmp_path, paths := []))
    resumed_batches = fit_model(paths[7])
    assert len(resumed_batches) == len(batches[8:])
    assert resumed_batches != batches[8:]


@pytest.mark.parametrize("epoch", [2, 3])
@pytest.mark.parametrize("hook_name", ["on_train_epoch_start", "on_train_epoch_end"])
def test_selected_epoch_resumes_with_a_reload_interval(publish_objects, tmp_path, hook_name, epoch):
    version = publish_objects({"tokens": np.arange(32, dtype=np.uint16)})

    def fit_model(checkpoint_path=None, **options):
        loaders, model = [], RecordingModel()

        def create_loader():
            loaders.append(DataLoader(TokenWindowDataset(version, 1), 4))
            return loaders[-1]

        model.train_dataloader = create_loader
        setattr(model, hook_name, lambda: loaders[-1].set_epoch(10 + model.current_epoch))
        options |= {"limit_train_batches": 3, "reload_dataloaders_every_n_epochs": 2}
        create_trainer(tmp_path, max_epochs=6, **options).fit(model, ckpt_path=checkpoint_path)
        return model.batches

    expected = fit_model(callbacks=ModelCheckpoint(tmp_path, "{epoch}", save_top_k=-1))
    assert fit_model(tmp_path / f"epoch={epoch}.ckpt") == expected[3 * (epoch + 1) :]


@pytest.mark.parametrize(
    ("program", "interval", "epoch"),
    [
        ("selects_epoch", 1, 3),
        ("selects_epoch", 2, 3),
        ("fits_twice", 2, 2),
        ("fits_twice", 2, 4),
        ("continues_state", 1, 3),
        ("continues_state", 2, 3),
    ],
)
def test_resume_before_the_reload_of_a_new_dataset(
    publish_objects, tmp_path, program, interval, epoch
):
    version = publish_objects({"tokens": np.arange(32, dtype=np.uint16)})

    def fit_model(checkpoint_path=None, **options):
        loaders, model = [], RecordingModel()

        def create_loader():
            seed = model.current_epoch if program == "fits_twice" else 0
            loader = DataLoader(TokenWindowDataset(version, 1, seed=seed), 4)
            if program == "selects_epoch":
                loader.set_epoch(10 + model.current_epoch)
            if program == "continues_state" and loaders:
                loader.load_state_dict(loaders[-1].state_dict())
            loaders.append(loader)
            return loader

        model.train_dataloader = create_loader
        has_second_fit = program == "fits_twice" and not checkpoint_path
        options |= {"limit_train_batches": 3, "reload_dataloaders_every_n_epochs": interval}
        trainer = create_trainer(tmp_path, max_epochs=3 if has_second_fit else 7, **options)
        trainer.fit(model, ckpt_path=checkpoint_path)
        if has_second_fit:
            trainer.fit_loop.max_epochs = 7
            trainer.fit(model)
        return model.batches

    expected = fit_model(callbacks=ModelCheckpoint(tmp_path, "{epoch}", save_top_k=-1))
    path = tmp_path / f"epoch={epoch}.ckpt"  # An epoch that continues a pass may have 2 batches.
    assert fit_model(path) == expected[torch.load(path)["global_step"] :] != []

"""Lightning resumes from any hook, stop point and layout with the samples that remained."""

import dataclasses
import itertools
import pickle
import random
import subprocess
import sys

import lightning
import numpy as np
import pytest
import pytorch_lightning
import torch
from lightning.pytorch.utilities import CombinedLoader

import tidepool
from tests.python.frameworks.test_dataset_frameworks import (
    EPOCH_COUNT,
    RecordingModel,
    create_trainer,
    read_reference_batches,
)
from tidepool.torch import DataLoader, MixtureDataset, TokenWindowDataset

SAMPLE_COUNT = 30
HOOKS = (
    *("on_train_start", "on_train_epoch_start", "on_train_batch_start", "on_before_backward"),
    *("on_train_batch_end", "on_validation_batch_end", "on_validation_end", "on_train_epoch_end"),
)

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture
def version(publish_objects):
    return publish_objects({"tokens": np.arange(SAMPLE_COUNT, dtype=np.uint16)})


@dataclasses.dataclass
class Checkpoint:
    path: object
    hook: str
    step_count: int  # The batches of the saving run whose gradients the optimizer had applied.


class Model(lightning.LightningModule):
    """Records the epoch and the tokens of each batch after its backward pass."""

    def __init__(self, create_loader, create_validation_loader=list, estimates_steps=False):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)
        self.create_loader, self.create_validation_loader = create_loader, create_validation_loader
        self.estimates_steps = estimates_steps
        self.steps, self.validations = [], []
        self.applied_step_count = 0

    def train_dataloader(self):
        return self.create_loader(self.current_epoch)

    def val_dataloader(self):
        return self.create_validation_loader()

    def training_step(self, batch):
        parts = batch if isinstance(batch, list) else [batch]
        self.tokens = [int(token) for part in parts if part is not None for token in part]
        return self.layer(torch.ones(1)).mean()

    def backward(self, loss):
        super().backward(loss)
        self.steps.append((self.current_epoch, self.tokens))

    def optimizer_step(self, *arguments):
        super().optimizer_step(*arguments)
        self.applied_step_count = len(self.steps)

    def on_validation_start(self):
        if not self.trainer.sanity_checking:
            self.validations.append([])

    def validation_step(self, batch):
        if not self.trainer.sanity_checking:
            self.validations[-1] += batch.flatten().tolist()

    def configure_optimizers(self):
        if self.estimates_steps:  # Lightning then sets up the loader before it restores the loop.
            assert self.trainer.estimated_stepping_batches
        optimizer = torch.optim.SGD(self.parameters())
        return [optimizer], [torch.optim.lr_scheduler.StepLR(optimizer, 1)]


def fit_model(model, output_directory, checkpoint=None, hooks=(), stop_step=None, **options):
    """Return the checkpoints of each call of `hooks`, and one from after the fit."""
    checkpoints = []

    def save_checkpoint(hook):
        if not trainer.sanity_checking:
            path = output_directory / f"{len(checkpoints)}.ckpt"
            trainer.save_checkpoint(path)
            checkpoints.append(Checkpoint(path, hook, model.applied_step_count))

    def request_stop(*_):
        trainer.should_stop = len(model.steps) == stop_step

    create_callback = lightning.pytorch.callbacks.LambdaCallback
    callbacks = [
        create_callback(**{hook: lambda *_, hook=hook: save_checkpoint(hook) for hook in hooks}),
        create_callback(on_train_batch_end=request_stop),
    ]
    options |= {"callbacks": callbacks, "enable_checkpointing": False}
    trainer = create_trainer(output_directory, **options)
    trainer.fit(model, ckpt_path=checkpoint and checkpoint.path)
    save_checkpoint("after_fit")
    return checkpoints


def list_expected_steps(orders, start, rank, world_size, batch_size, drop_last, limit):
    """Return each step after `start`, with the (epoch, position, step count) that follows it."""
    steps, stride = [], world_size * batch_size
    first_epoch, position, step_count = start
    for epoch in range(first_epoch, EPOCH_COUNT):
        end = SAMPLE_COUNT - (SAMPLE_COUNT - position) % (stride if drop_last else world_size)
        offsets = range(position, end, stride)[: limit and limit - step_count]
        for count, offset in enumerate(offsets, step_count + 1):
            tokens = orders[epoch][offset + rank : min(offset + stride, end) : world_size]
            is_last = offset == offsets[-1]
            following = (epoch + 1, 0, 0) if is_last else (epoch, offset + stride, count)
            steps.append(((epoch, tokens), following))
        position = step_count = 0
    return steps


# Seed 429 saves within an epoch at a batch count of 0.
@pytest.mark.parametrize("seed", [*range(60), 429])
def test_random_sequence_of_resumes_is_exact(version, tmp_path, seed):
    generator = random.Random(seed)
    choose = generator.choice
    orders = read_reference_batches(version, SAMPLE_COUNT)
    limit, drop_last = choose([None, None, 2, 3]), choose([False, False, True])
    options = {
        "limit_train_batches": limit,
        "limit_val_batches": choose([0, None, None]),
        "accumulate_grad_batches": choose([1, 1, 2]),
        "reload_dataloaders_every_n_epochs": choose([0, 0, 1, 2]),
    } | choose(
        [
            *({}, {"val_check_interval": 0.5}, {"check_val_every_n_epoch": 2}),
            *({"val_check_interval": 1}, {"val_check_interval": 2}),
            {"val_check_interval": 3, "check_val_every_n_epoch": None},
        ]
    )

    def create_loader(_):
        dataset = TokenWindowDataset(version, 1, rank=rank, world_size=world_size)
        return DataLoader(dataset, batch_size, drop_last=drop_last)

    def create_validation_loader():
        return DataLoader(TokenWindowDataset(version, 1), 15)

    checkpoint, start, history = None, (0, 0, 0), [options]
    for run_index in range(5):
        if not run_index or choose([False, True]):
            # Every layout has more batches than `limit`.
            layouts = [(1, 3), (1, 4), (1, 7), (2, 2), (2, 3), (3, 2), (4, 1), (7, 1)]
            world_size, batch_size = choose(layouts if limit else [*layouts, (1, 14), (4, 3)])
            rank = generator.randrange(world_size)
        expected = list_expected_steps(
            orders, start, rank, world_size, batch_size, drop_last, limit
        )
        global_step = torch.load(checkpoint.path)["global_step"] if checkpoint else 0
        count = generator.randint(1, 6)
        stops = [{"max_steps": 1000}, {"max_steps": global_step + count}, {"stop_step": count}]
        stop = choose([{}, *stops, {"max_steps": global_step or 1}]) if run_index < 4 else {}
        history.append((checkpoint, world_size, batch_size, stop))

        model = Model(create_loader, create_validation_loader, choose([False, True]))
        hooks = [choose(HOOKS)] if run_index < 4 else []
        checkpoints = fit_model(
            model, tmp_path / str(run_index), checkpoint, hooks, **options | stop
        )
        step_count = stop.get("stop_step")
        if model.global_step == stop.get("max_steps"):
            step_count = len(model.steps)
        assert model.steps == [step for step, _ in expected[:step_count]], history
        assert all(sorted(tokens) == list(range(SAMPLE_COUNT)) for tokens in model.validations)

        checkpoint = choose(checkpoints[:4] + (checkpoints[-1:] if step_count else []))
        if checkpoint.step_count:
            start = expected[checkpoint.step_count - 1][1]
        elif start[1] and (not expected or expected[0][0][0] > start[0]):
            # This layout dropped the rest of the epoch, which another layout may or may not find.
            checkpoint = history[-1][0]


def assert_resumes_from_every_hook(create_model, tmp_path, hooks=HOOKS, **options):
    model = create_model()
    checkpoints = fit_model(model, tmp_path / "first", hooks=hooks, max_epochs=2, **options)
    for checkpoint in checkpoints:
        resumed = create_model()
        fit_model(resumed, tmp_path / "resumed", checkpoint, max_epochs=2, **options)
        assert resumed.steps == model.steps[checkpoint.step_count :], checkpoint
        assert resumed.global_step == model.global_step, checkpoint
        assert resumed.lr_schedulers().last_epoch == 2, checkpoint


@pytest.mark.parametrize("limit", [None, 0.5])
def test_resume_from_every_hook_keeps_steps_and_schedulers(version, tmp_path, limit):
    def create_loader(_=None):
        return DataLoader(TokenWindowDataset(version, 1), 8)

    assert_resumes_from_every_hook(
        lambda: Model(create_loader, create_loader), tmp_path, limit_train_batches=limit
    )


@pytest.mark.parametrize("batch_sizes", [[8], [15, 6]])
def test_checkpoint_without_a_resume_point_resumes(version, tmp_path, batch_sizes):
    def create_model():
        model = create_combined_model(version, batch_sizes)
        model.on_save_checkpoint = lambda checkpoint: checkpoint.pop("tidepool_resume_point")
        return model

    hooks = ["on_train_epoch_start", "on_train_batch_end", "on_train_epoch_end"]
    assert_resumes_from_every_hook(create_model, tmp_path, hooks)


def test_epoch_without_a_remaining_batch_steps_its_scheduler(version, tmp_path):
    def create_model(size):
        return Model(lambda _: DataLoader(TokenWindowDataset(version, 1), size, drop_last=True))

    (checkpoint,) = fit_model(create_model(5), tmp_path / "first", max_steps=5)
    fit_model(model := create_model(10), tmp_path, checkpoint)
    assert [tokens for _, tokens in model.steps] == read_reference_batches(version, 10)[3:]
    assert model.lr_schedulers().last_epoch == EPOCH_COUNT


def create_combined_model(version, batch_sizes, mode="max_size_cycle"):
    loaders = [DataLoader(TokenWindowDataset(version, 1), size) for size in batch_sizes]
    return Model(lambda _: CombinedLoader(loaders, mode))


@pytest.mark.parametrize("mode", ["max_size_cycle", "max_size", "min_size"])
def test_combined_loaders_resume(version, tmp_path, mode):
    hooks = ["on_train_batch_end", "on_train_epoch_end"]
    assert_resumes_from_every_hook(
        lambda: create_combined_model(version, [15, 6, 10], mode), tmp_path, hooks
    )


def test_combined_loaders_refuse_another_batch_size_within_an_epoch(version, tmp_path):
    (checkpoint,) = fit_model(create_combined_model(version, [4, 4]), tmp_path, max_steps=2)
    with pytest.raises(tidepool.ConflictError, match="MixtureDataset"):
        fit_model(create_combined_model(version, [8, 8]), tmp_path, checkpoint)


def test_resume_beside_a_loader_without_length_is_refused(version, tmp_path):
    def create_loaders(_):
        return [DataLoader(TokenWindowDataset(version, 1), 4), itertools.repeat([0])]

    (checkpoint,) = fit_model(Model(create_loaders), tmp_path, max_steps=2)
    with pytest.raises(tidepool.ConflictError, match="limit_train_batches"):
        fit_model(Model(create_loaders), tmp_path, checkpoint, max_steps=4)


def create_mixture_loader(version, weight):
    datasets = {name: TokenWindowDataset(version, 1, seed=ord(name)) for name in "ab"}
    return DataLoader(MixtureDataset(datasets, {"a": 1, "b": weight}), 20)


@pytest.mark.parametrize("changed", ["seed", "weights"])
def test_reloaded_loaders_resume_with_other_data_in_each_epoch(version, tmp_path, changed):
    def create_loader(epoch):
        if changed == "weights":
            return create_mixture_loader(version, 1 + epoch)
        return DataLoader(TokenWindowDataset(version, 1, seed=epoch), 10)

    options = {"reload_dataloaders_every_n_epochs": 1, "max_steps": 100}
    hooks = ["on_train_epoch_start", "on_train_batch_end", "on_train_epoch_end"]
    assert_resumes_from_every_hook(lambda: Model(create_loader), tmp_path, hooks, **options)


def test_mixture_continues_each_dataset_with_other_weights_after_an_epoch(version, tmp_path):
    first, second, reference = (create_mixture_loader(version, weight) for weight in (1, 3, 3))
    (checkpoint,) = fit_model(Model(lambda _: first), tmp_path / "first", max_epochs=1)
    fit_model(model := Model(lambda _: second), tmp_path, checkpoint, max_epochs=2)
    reference.load_state_dict(first.state_dict())
    assert model.steps == [(1, batch.flatten().tolist()) for batch in reference]


def test_another_seed_is_accepted_only_after_an_epoch(version, tmp_path):
    def create_model(seed):
        return Model(lambda _: DataLoader(TokenWindowDataset(version, 1, seed=seed), 15))

    *within_epoch, after_epoch = fit_model(
        create_model(0), tmp_path / "first", hooks=["on_train_batch_end"], max_epochs=1
    )
    for checkpoint in within_epoch:
        with pytest.raises(tidepool.InvalidArgumentError, match="seed"):
            fit_model(create_model(1), tmp_path, checkpoint)
    fit_model(model := create_model(1), tmp_path, after_epoch)
    assert [tokens for _, tokens in model.steps] == read_reference_batches(version, 15, seed=1)[2:]


@pytest.mark.parametrize("max_steps", [2, 4])
def test_resume_without_the_callback_is_refused(version, tmp_path, max_steps):
    def fit_without_callbacks(checkpoint_path=None, **options):
        trainer = create_trainer(tmp_path, **options)
        trainer.callbacks = []
        loader = DataLoader(TokenWindowDataset(version, 1), 8)
        trainer.fit(RecordingModel(), loader, ckpt_path=checkpoint_path)
        trainer.save_checkpoint(tmp_path / "last.ckpt")

    fit_without_callbacks(max_steps=max_steps)
    with pytest.raises(tidepool.ConflictError, match=r"keep it in trainer\.callbacks"):
        fit_without_callbacks(tmp_path / "last.ckpt")


def test_standalone_package_resumes_with_a_pickled_trainer(version, tmp_path):
    batches = []

    class StandaloneModel(pytorch_lightning.LightningModule):
        def training_step(self, batch):
            batches.append(batch.flatten().tolist())

        def configure_optimizers(self):
            return torch.optim.SGD([torch.zeros(1, requires_grad=True)])

    path = tmp_path / "last.ckpt"
    for max_steps, checkpoint_path in [(2, None), (6, path)]:
        trainer = pytorch_lightning.Trainer(accelerator="cpu", barebones=True, max_steps=max_steps)
        trainer = pickle.loads(pickle.dumps(trainer))
        loader = DataLoader(TokenWindowDataset(version, 1), 8)
        trainer.fit(StandaloneModel(), loader, ckpt_path=checkpoint_path)
        trainer.save_checkpoint(path)
    assert batches == read_reference_batches(version, 8)[:6]


def test_callback_leaves_other_programs_unchanged(tmp_path):
    model = Model(lambda _: torch.utils.data.DataLoader(torch.arange(8), 2))
    (checkpoint,) = fit_model(model, tmp_path / "first", max_steps=2)
    assert not any("tidepool" in key for key in torch.load(checkpoint.path))
    fit_model(model, tmp_path, checkpoint, max_epochs=2)
    assert [epoch for epoch, _ in model.steps] == [0, 0, 1, 1, 1, 1]

    program = "import sys, tidepool.lightning._callback; assert 'torch' not in sys.modules"
    subprocess.run([sys.executable, "-c", program], check=True)

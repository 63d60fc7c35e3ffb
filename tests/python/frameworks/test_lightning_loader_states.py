"""Lightning resumes of wrapped, reloaded and mixed loaders."""

import itertools

import lightning
import numpy as np
import pytest
import torch
from lightning.pytorch.utilities import CombinedLoader

import tidepool
from tests.python.frameworks.test_dataset_frameworks import RecordingModel, create_trainer
from tests.python.frameworks.test_lightning_resume import (
    Model,
    assert_resumes_from_every_hook,
    fit_model,
)
from tests.python.loading.test_mixture import (
    FIRST_TOKENS,
    create_mixture,
    create_source,
    read_tokens,
    select_tokens,
)
from tidepool.torch import DataLoader, MixtureDataset

SIZES = {"web": 30, "code": 20, "math": 10}
OLD_WEIGHTS = {"web": 4, "code": 1}
STEP_HOOKS = ["on_train_epoch_start", "on_train_batch_end", "on_train_epoch_end"]

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture
def version(publish_objects):
    return publish_objects(
        {name: np.arange(size, dtype="u2") + FIRST_TOKENS[name] for name, size in SIZES.items()}
    )


def create_loader(version, batch_size=8):
    return DataLoader(create_source(version, "web"), batch_size)


class ForwardingLoader:
    def __init__(self, loader):
        self.loader = loader

    def __len__(self):
        return len(self.loader)

    def __iter__(self):
        return map(torch.clone, self.loader)

    def state_dict(self):
        return self.loader.state_dict()

    def load_state_dict(self, state):
        self.loader.load_state_dict(state)


class NestingLoader(ForwardingLoader):
    def state_dict(self):
        return {"inner": self.loader.state_dict()}

    def load_state_dict(self, state):
        self.loader.load_state_dict(state["inner"])


class OpaqueLoader(ForwardingLoader):
    __slots__ = ("loader",)


@pytest.mark.parametrize("wrapper_class", [ForwardingLoader, NestingLoader, OpaqueLoader])
def test_wrapped_loader_resumes(version, tmp_path, wrapper_class):
    hooks = STEP_HOOKS + ([] if wrapper_class is OpaqueLoader else ["on_before_backward"])
    assert_resumes_from_every_hook(
        lambda: Model(lambda _: wrapper_class(create_loader(version))), tmp_path, hooks
    )


@pytest.mark.parametrize(("reload_interval", "limit"), [(1, None), (1, 3), (2, 3)])
def test_reloaded_wrapper_has_the_epochs_of_its_loader(version, tmp_path, reload_interval, limit):
    def create_model(wrap_loader=ForwardingLoader):
        return Model(lambda _: wrap_loader(DataLoader(create_mixture(version, OLD_WEIGHTS), 13)))

    options = {"reload_dataloaders_every_n_epochs": reload_interval, "limit_train_batches": limit}
    wrapped, unwrapped = create_model(), create_model(lambda loader: loader)
    for model in (wrapped, unwrapped):
        fit_model(model, tmp_path, **options)
    assert wrapped.steps == unwrapped.steps
    assert_resumes_from_every_hook(create_model, tmp_path, STEP_HOOKS, **options)


def test_mixture_change_after_a_batch_size_change_omits_no_batch(version, tmp_path):
    path, tokens = tmp_path / "last.ckpt", []
    # The second run ends at position 8, which is batch 3 of 17, and then batch 2 of 10.
    for weights, batch_size, max_steps in [
        (OLD_WEIGHTS, 2, 1),
        (OLD_WEIGHTS, 3, 3),
        ({"web": 1}, 3, 16),
    ]:
        model = RecordingModel()
        loader = DataLoader(create_mixture(version, weights), batch_size)
        trainer = create_trainer(tmp_path, max_steps=max_steps, enable_checkpointing=False)
        trainer.fit(model, loader, ckpt_path=path if path.exists() else None)
        trainer.save_checkpoint(path)
        tokens += select_tokens(itertools.chain(*model.batches), "web")
    assert len(tokens) > SIZES["web"]
    assert tokens == read_tokens(create_source(version, "web"), 1, len(tokens))


def create_model_without_resume_point(version, batch_sizes):
    model = Model(lambda _: [create_loader(version, size) for size in batch_sizes])
    model.on_save_checkpoint = lambda checkpoint: checkpoint.pop("tidepool_resume_point")
    return model


@pytest.mark.parametrize("batch_sizes", [[8], [15, 6]])
def test_checkpoint_without_a_resume_point_repeats_its_unfinished_step(
    version, tmp_path, batch_sizes
):
    assert_resumes_from_every_hook(
        lambda: create_model_without_resume_point(version, batch_sizes),
        tmp_path,
        ["on_before_backward"],
    )


def test_unfinished_step_without_a_resume_point_needs_its_batch_size(version, tmp_path):
    model = create_model_without_resume_point(version, [8])
    checkpoint = fit_model(model, tmp_path, hooks=["on_before_backward"], max_steps=2)[1]
    with pytest.raises(tidepool.ConflictError, match="within step 2"):
        fit_model(create_model_without_resume_point(version, [5]), tmp_path, checkpoint)


def test_resume_repeats_the_batches_whose_gradients_were_only_accumulated(version, tmp_path):
    assert_resumes_from_every_hook(
        lambda: Model(lambda _: create_loader(version, 6)),
        tmp_path,
        ["on_train_batch_start", "on_train_batch_end"],
        accumulate_grad_batches=3,
    )


class ManualModel(lightning.LightningModule):
    """Counts in its parameter how often the gradient of each sample has been applied."""

    def __init__(self, update, stop_batch_count=None):
        super().__init__()
        self.automatic_optimization = False
        self.counts = torch.nn.Parameter(torch.zeros(SIZES["web"]))
        self.update, self.stop_batch_count, self.batch_indexes = update, stop_batch_count, []

    def training_step(self, batch, batch_index):
        self.batch_indexes.append(batch_index)
        self.trainer.should_stop = batch_index + 1 == self.stop_batch_count
        if self.update == "without_gradients":
            self.counts.data[batch - FIRST_TOKENS["web"]] += 1
            return
        self.manual_backward(-self.counts[batch - FIRST_TOKENS["web"]].sum())
        if batch_index % 3 == 2:
            optimizer = self.optimizers(use_pl_optimizer=self.update == "wrapped_optimizer")
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=1.0)


@pytest.mark.parametrize("stop_batch_count", [2, 3, 5])
@pytest.mark.parametrize("update", ["wrapped_optimizer", "raw_optimizer", "without_gradients"])
def test_manual_optimization_resumes_after_the_last_update(
    version, tmp_path, update, stop_batch_count
):
    trainer, path = create_trainer(tmp_path, max_epochs=1), tmp_path / "stopped.ckpt"
    trainer.fit(ManualModel(update, stop_batch_count), create_loader(version, 5))
    trainer.save_checkpoint(path)
    model = ManualModel(update)
    create_trainer(tmp_path, max_epochs=1).fit(model, create_loader(version, 5), ckpt_path=path)
    assert model.counts.tolist() == [1] * SIZES["web"]
    pending_count = 0 if update == "without_gradients" else stop_batch_count % 3
    assert model.batch_indexes == list(range(stop_batch_count - pending_count, 6))


class ExternalUpdateModel(ManualModel):
    """Applies each batch without its optimizer's `step`, and clears the gradients beforehand."""

    def training_step(self, batch, batch_index):
        self.trainer.should_stop = batch_index + 1 == self.stop_batch_count
        self.zero_grad()
        self.manual_backward(-self.counts[batch - FIRST_TOKENS["web"]].sum())
        if self.update == "inner_optimizer":
            self.configure_optimizers().step()
        else:
            self.counts.data.sub_(self.counts.grad)


@pytest.mark.parametrize("stop_batch_count", [1, 4])
@pytest.mark.parametrize("update", ["inner_optimizer", "data"])
def test_update_without_an_optimizer_step_is_not_repeated(
    version, tmp_path, update, stop_batch_count
):
    trainer, path = create_trainer(tmp_path, max_epochs=1), tmp_path / "stopped.ckpt"
    trainer.fit(ExternalUpdateModel(update, stop_batch_count), create_loader(version, 5))
    trainer.save_checkpoint(path)
    model = ExternalUpdateModel(update)
    create_trainer(tmp_path, max_epochs=1).fit(model, create_loader(version, 5), ckpt_path=path)
    assert model.counts.tolist() == [1] * SIZES["web"]


@pytest.mark.parametrize(
    "parameter_kind",
    [
        "nan_sum",
        pytest.param(
            "clamped",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="clamp_ counts as an optimizer step"
            ),
        ),
    ],
)
def test_resume_before_the_first_manual_step_omits_nothing(version, tmp_path, parameter_kind):
    def create_model(stop_batch_count=None):
        model = ManualModel("wrapped_optimizer", stop_batch_count)
        model.bounds = torch.nn.Parameter(torch.tensor([-torch.inf, torch.inf]))
        if parameter_kind == "clamped":
            model.on_after_backward = lambda: model.bounds.detach().clamp_(0, 1)
        return model

    trainer, path = create_trainer(tmp_path, max_epochs=1), tmp_path / "stopped.ckpt"
    trainer.fit(create_model(stop_batch_count=2), create_loader(version, 5))
    trainer.save_checkpoint(path)
    model = create_model()
    create_trainer(tmp_path, max_epochs=1).fit(model, create_loader(version, 5), ckpt_path=path)
    assert model.counts.tolist() == [1] * SIZES["web"]


def test_checkpoint_before_the_last_step_repeats_the_accumulated_batches(version, tmp_path):
    trainer, path = create_trainer(tmp_path, max_epochs=1), tmp_path / "last-batch.ckpt"
    model = ManualModel("wrapped_optimizer")
    model.on_train_batch_start = lambda *_: trainer.save_checkpoint(path)
    trainer.fit(model, create_loader(version, 5))
    model = ManualModel("wrapped_optimizer")
    create_trainer(tmp_path, max_epochs=1).fit(model, create_loader(version, 5), ckpt_path=path)
    assert model.batch_indexes == [3, 4, 5]
    assert model.counts.tolist() == [1] * SIZES["web"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a checkpoint has no gradients")
def test_manual_accumulation_across_epochs_resumes(version, tmp_path):
    def count_gradients(epoch_count, checkpoint_path=None):
        model = ManualModel("wrapped_optimizer")
        trainer = create_trainer(tmp_path, max_epochs=epoch_count)
        trainer.fit(model, create_loader(version, 6), ckpt_path=checkpoint_path)
        trainer.save_checkpoint(tmp_path / f"epoch-{epoch_count}.ckpt")
        return model.counts.tolist()

    expected_counts = count_gradients(2)
    count_gradients(1)
    assert count_gradients(2, tmp_path / "epoch-1.ckpt") == expected_counts


class ClampingModel(ManualModel):
    def on_before_backward(self, loss):
        self.counts.detach().clamp_(min=0)


class CallbackDiscardingModel(ManualModel):
    def configure_callbacks(self):
        return lightning.pytorch.callbacks.LambdaCallback(
            on_train_epoch_end=lambda *_: self.zero_grad()
        )


class ValidatingModel(ClampingModel):
    """Lightning clears the gradients before each validation."""

    def val_dataloader(self):
        return [0]

    def validation_step(self, batch):
        pass


class LateClearingModel(ClampingModel):
    """Applies batches without an optimizer, and clears the gradients after all callbacks."""

    def training_step(self, batch, batch_index):
        self.manual_backward(-self.counts[batch - FIRST_TOKENS["web"]].sum())
        if batch_index in (2, 4):
            self.counts.data.sub_(self.counts.grad)

    def on_train_batch_end(self, outputs, batch, batch_index):
        if batch_index in (2, 4):
            self.zero_grad()


class Bfloat16Model(ManualModel):
    """Accumulates in float32, and discards the gradients that an epoch has left."""

    def __init__(self, update):
        super().__init__(update)
        self.bfloat16()
        self.counts.grad_dtype = torch.float32

    def on_train_epoch_start(self):
        self.zero_grad()


@pytest.mark.parametrize(
    ("model_class", "batch_index", "options"),
    [
        (CallbackDiscardingModel, 4, {}),
        (ValidatingModel, 1, {"val_check_interval": 2}),
        (LateClearingModel, 2, {}),
        (Bfloat16Model, 4, {}),
    ],
)
def test_resume_applies_no_gradients_that_the_program_clears(
    version, tmp_path, model_class, batch_index, options
):
    class CheckpointSaver(lightning.Callback):
        def on_train_batch_end(self, trainer, module, outputs, batch, index):
            if (trainer.current_epoch, index) == (0, batch_index):
                trainer.save_checkpoint(tmp_path / "batch.ckpt")

    def count_gradients(callbacks, path=None):
        model = model_class("wrapped_optimizer")
        trainer = create_trainer(
            tmp_path, max_epochs=2, callbacks=callbacks, enable_checkpointing=False, **options
        )
        trainer.fit(model, create_loader(version, 6), ckpt_path=path)
        return model.counts.tolist()

    expected_counts = count_gradients([CheckpointSaver()])
    assert count_gradients([], tmp_path / "batch.ckpt") == expected_counts


def test_resume_without_the_gradient_scaler_applies_no_scaled_gradients(version, tmp_path):
    scaler, path = torch.amp.GradScaler("cpu"), tmp_path / "scaled.ckpt"
    plugin = lightning.pytorch.plugins.MixedPrecision("16-mixed", "cpu", scaler)
    trainer = create_trainer(tmp_path, max_epochs=1, plugins=plugin)
    trainer.fit(ManualModel("wrapped_optimizer"), create_loader(version, 6))
    trainer.save_checkpoint(path)
    model = ManualModel("wrapped_optimizer")
    trainer = create_trainer(tmp_path, max_epochs=2, precision="bf16-mixed")
    trainer.fit(model, create_loader(version, 6), ckpt_path=path)
    assert model.counts.max() == 2


@pytest.mark.parametrize("batch_sizes", [[15, 6], [10, 8]])
def test_cycled_and_reloaded_loaders_resume(version, tmp_path, batch_sizes):
    def create_loaders(_):
        return CombinedLoader(
            [create_loader(version, size) for size in batch_sizes], "max_size_cycle"
        )

    assert_resumes_from_every_hook(
        lambda: Model(create_loaders), tmp_path, STEP_HOOKS, reload_dataloaders_every_n_epochs=1
    )


class StateLoadingModel(Model):
    """Loads the state of its checkpoint into each loader, or else that of the previous loader."""

    def __init__(self, create_dataset, loads_previous_state):
        super().__init__(None)
        self.create_dataset, self.loads_previous_state = create_dataset, loads_previous_state
        self.loader = self.loader_state = None

    def train_dataloader(self):
        if self.loader and self.loads_previous_state:
            self.loader_state = self.loader.state_dict()
        self.loader = DataLoader(self.create_dataset(), 5)
        if self.loader_state:
            self.loader.load_state_dict(self.loader_state)
        return self.loader

    def on_save_checkpoint(self, checkpoint):
        checkpoint["loader_state"] = self.loader.state_dict()

    def on_load_checkpoint(self, checkpoint):
        self.loader_state = checkpoint["loader_state"]


SHORT_EPOCH_OPTIONS = {"limit_train_batches": 2, "reload_dataloaders_every_n_epochs": 1}


def create_state_loading_model(version):
    return StateLoadingModel(lambda: create_source(version, "web"), False)


def test_outdated_state_does_not_move_a_reloaded_loader(version, tmp_path):
    assert_resumes_from_every_hook(
        lambda: create_state_loading_model(version),
        tmp_path,
        STEP_HOOKS,
        reload_dataloaders_every_n_epochs=1,
    )


def test_state_that_has_overridden_the_epoch_is_refused_once_outdated(version, tmp_path):
    first, resumed = (create_state_loading_model(version) for _ in range(2))
    checkpoints = fit_model(first, tmp_path, hooks=["on_train_epoch_end"], **SHORT_EPOCH_OPTIONS)
    with pytest.raises(tidepool.ConflictError, match="or load none"):
        fit_model(resumed, tmp_path / "refused", checkpoints[0], **SHORT_EPOCH_OPTIONS)
    tokens = [token for _, batch in first.steps[:2] + resumed.steps for token in batch]
    assert tokens == read_tokens(create_source(version, "web"), 1, 20)

    resumed = Model(lambda _: create_loader(version, 5))
    fit_model(resumed, tmp_path / "resumed", checkpoints[0], **SHORT_EPOCH_OPTIONS)
    assert resumed.steps == first.steps[2:]


@pytest.mark.parametrize("wrapper_class", [ForwardingLoader, NestingLoader])
def test_reloaded_wrapper_resumes_short_epochs(version, tmp_path, wrapper_class):
    assert_resumes_from_every_hook(
        lambda: Model(lambda _: wrapper_class(create_loader(version, 5))),
        tmp_path,
        STEP_HOOKS,
        **SHORT_EPOCH_OPTIONS,
    )


def test_state_that_continues_a_short_epoch_resumes_from_every_hook(version, tmp_path):
    assert_resumes_from_every_hook(
        lambda: StateLoadingModel(lambda: create_source(version, "web"), True),
        tmp_path,
        STEP_HOOKS,
        **SHORT_EPOCH_OPTIONS,
    )


def test_reloaded_loader_of_a_new_dataset_continues_its_state(version, tmp_path):
    model = StateLoadingModel(lambda: create_source(version, "web"), True)
    fit_model(model, tmp_path, **SHORT_EPOCH_OPTIONS)
    assert len({token for _, tokens in model.steps for token in tokens}) == SIZES["web"]


def test_reloaded_loader_continues_its_state_after_a_resume(version, tmp_path):
    def create_model():
        dataset = create_source(version, "web")
        return StateLoadingModel(lambda: dataset, True)

    first, resumed = create_model(), create_model()
    checkpoints = fit_model(first, tmp_path, hooks=["on_train_epoch_end"], **SHORT_EPOCH_OPTIONS)
    fit_model(resumed, tmp_path / "resumed", checkpoints[0], **SHORT_EPOCH_OPTIONS)
    assert resumed.steps == first.steps[2:]


def test_checkpoint_overrides_the_initial_state_of_a_reloaded_dataset(version, tmp_path):
    def create_model():
        dataset = create_source(version, "web")
        dataset.load_state_dict(dataset.state_dict() | {"epoch": 1, "position": 5})
        return Model(lambda _: DataLoader(dataset, 5))

    assert_resumes_from_every_hook(create_model, tmp_path, STEP_HOOKS, **SHORT_EPOCH_OPTIONS)


def test_loader_that_is_ahead_of_the_trainer_resumes(version, tmp_path):
    def create_model():
        loader = create_loader(version)
        loader.set_epoch(1)
        return Model(lambda _: loader)

    fit_model(model := create_model(), tmp_path, limit_train_batches=2)
    assert len({tuple(tokens) for _, tokens in model.steps}) == len(model.steps)
    assert_resumes_from_every_hook(create_model, tmp_path, STEP_HOOKS, limit_train_batches=2)


def create_mixture_model(version, *epoch_weights):
    weights = dict(enumerate(epoch_weights))
    return Model(
        lambda epoch: DataLoader(create_mixture(version, weights.get(epoch, epoch_weights[-1])), 10)
    )


def assert_sources_continue(version, steps):
    tokens = list(itertools.chain.from_iterable(tokens for _, tokens in steps))
    for name in SIZES:
        source_tokens = select_tokens(tokens, name)
        assert source_tokens == read_tokens(create_source(version, name), 1, len(source_tokens))


@pytest.mark.parametrize("reload_interval", [0, 1])
@pytest.mark.parametrize(
    "weights", [{"web": 1, "code": 4}, OLD_WEIGHTS | {"math": 2}, {"web": 1}], ids=str
)
def test_each_source_continues_in_a_changed_mixture(version, tmp_path, weights, reload_interval):
    options = {"reload_dataloaders_every_n_epochs": reload_interval}
    first = create_mixture_model(version, OLD_WEIGHTS)
    hooks = ["on_before_backward", "on_train_batch_end"]
    for checkpoint in fit_model(first, tmp_path / "first", hooks=hooks, max_epochs=1, **options):
        fit_model(
            resumed := create_mixture_model(version, weights), tmp_path, checkpoint, **options
        )
        assert resumed.steps[-1][0] == 2
        assert_sources_continue(version, first.steps[: checkpoint.step_count] + resumed.steps)


def test_each_source_continues_in_a_reloaded_mixture(version, tmp_path):
    model = create_mixture_model(version, OLD_WEIGHTS, {"web": 1, "math": 3}, OLD_WEIGHTS)
    fit_model(model, tmp_path, reload_dataloaders_every_n_epochs=1, max_epochs=4)
    assert_sources_continue(version, model.steps)


def test_other_content_in_a_mixture_needs_another_name(version, tmp_path):
    def create_model(name):
        datasets = {"web": create_source(version, "web"), name: create_source(version, "math")}
        return Model(lambda _: DataLoader(MixtureDataset(datasets, {"web": 4, name: 1}), 10))

    first = create_mixture_model(version, OLD_WEIGHTS)
    (checkpoint,) = fit_model(first, tmp_path / "first", max_epochs=1)
    with pytest.raises(tidepool.InvalidArgumentError, match=r"'code'.*another name"):
        fit_model(create_model("code"), tmp_path, checkpoint)
    fit_model(resumed := create_model("math"), tmp_path, checkpoint)
    assert_sources_continue(version, first.steps + resumed.steps)

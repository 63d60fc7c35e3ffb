"""Lightning programs in which a step does not equal one fetch from each loader."""

import contextlib
import copy
import itertools

import pytest
import torch
from lightning.pytorch.callbacks import LambdaCallback
from lightning.pytorch.utilities import CombinedLoader

import tidepool
from tests.python.frameworks.test_dataset_frameworks import RecordingModel, create_trainer
from tests.python.frameworks.test_framework_epochs import (  # noqa: F401
    create_state,
    epochs,
    version,
)
from tests.python.frameworks.test_lightning_loader_states import ForwardingLoader
from tests.python.frameworks.test_trainer_position import create_loader, save_each_step
from tidepool.torch import DataLoader

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


class GeneratorLoader(ForwardingLoader):
    """Passes the loader's iterator through `transform` when the first batch is requested."""

    def __init__(self, loader, transform=iter):
        super().__init__(loader)
        self.transform = transform

    def __iter__(self):
        yield from self.transform(self.loader)


class UnsizedStream(torch.utils.data.IterableDataset):
    """All iterators share one stream, so a discarded prefetch loses an item."""

    def __init__(self, item_count):
        self.item_count, self.items = item_count, itertools.count(100)

    def __iter__(self):
        return (torch.tensor([item]) for item in itertools.islice(self.items, self.item_count))


def convert_batch(batch):
    if isinstance(batch, list):
        return list(map(convert_batch, batch))
    return None if batch is None else batch.flatten().tolist()


class MultiLoaderModel(RecordingModel):
    def __init__(self):
        super().__init__()
        self.validation_batches = []

    def training_step(self, batch):
        self.batches.append(convert_batch(batch))
        return self.layer(torch.ones(1)).mean()

    def validation_step(self, batch, batch_index, dataloader_idx=0):
        self.validation_batches.append(convert_batch(batch))


def assert_resumes(create_loaders, output_directory):
    """Compare a resume from each step and each epoch's end with the uninterrupted run."""
    model, step_counts = MultiLoaderModel(), {}

    def save_checkpoint(trainer, *_):
        path = output_directory / f"{len(step_counts)}.ckpt"
        step_counts[path] = len(model.batches)
        trainer.save_checkpoint(path)

    options = {"max_epochs": 2, "enable_checkpointing": False}
    saver = LambdaCallback(on_train_batch_end=save_checkpoint, on_train_epoch_end=save_checkpoint)
    create_trainer(output_directory, callbacks=saver, **options).fit(model, create_loaders())
    for path, step_count in step_counts.items():
        resumed = MultiLoaderModel()
        create_trainer(output_directory, **options).fit(resumed, create_loaders(), ckpt_path=path)
        assert resumed.batches == model.batches[step_count:], path.name
    return model.batches


@pytest.mark.parametrize("wrapper_class", [None, GeneratorLoader])
@pytest.mark.parametrize("position", [0, 12])
@pytest.mark.parametrize("mode", [None, "max_size", "max_size_cycle", "min_size"])
def test_loader_that_has_ended_resumes_without_a_batch(
    version, tmp_path, mode, position, wrapper_class
):
    def create_loaders():
        loaders = [create_loader(version, batch_size) for batch_size in (6, 10)]
        loaders[0].load_state_dict(create_state(version, 0, position))
        loaders = list(map(wrapper_class, loaders)) if wrapper_class else loaders
        return CombinedLoader(loaders, mode) if mode else loaders[0]

    assert_resumes(create_loaders, tmp_path)


def test_resumed_epoch_ends_although_a_cycled_loader_has_batches(version, tmp_path):
    def create_loaders():
        loader = create_loader(version, 6)
        loader.load_state_dict(create_state(version, 0, 12))
        return [loader, create_loader(version, 15)]

    assert len(assert_resumes(create_loaders, tmp_path)) == 3 + 5


@pytest.mark.parametrize("method_name", ["fit", "validate"])
@pytest.mark.parametrize("batch_size", [4, 30])
def test_loader_cycles_while_lightning_reads_ahead(version, tmp_path, batch_size, method_name):
    reference, model = create_loader(version, batch_size), MultiLoaderModel()
    expected = [convert_batch(batch) for _ in range(18) for batch in reference][:18]
    loaders = [create_loader(version, batch_size), UnsizedStream(18)]
    trainer = create_trainer(tmp_path, max_epochs=1)
    getattr(trainer, method_name)(model, CombinedLoader(loaders, "max_size_cycle"))
    assert [batch[0] for batch in model.batches + model.validation_batches] == expected


def test_step_that_fetches_its_batches_cycles_a_loader(version, epochs, tmp_path):
    class FetchingModel(MultiLoaderModel):
        def training_step(self, dataloader_iter):
            items = itertools.islice(dataloader_iter, 3)
            return sum(map(super().training_step, (item[0] for item in items)))

    loaders = [create_loader(version), create_loader(version, 2)]
    create_trainer(tmp_path, max_epochs=1).fit(model := FetchingModel(), loaders)
    assert [batch[0] for batch in model.batches] == (epochs[0] + epochs[1])[:15]


@pytest.mark.parametrize("mode", ["sequential", "max_size", "max_size_cycle"])
def test_validation_that_reads_ahead_has_the_order_of_its_epoch(version, epochs, tmp_path, mode):
    validation = CombinedLoader([create_loader(version), UnsizedStream(8)], mode)
    trainer, model = create_trainer(tmp_path, num_sanity_val_steps=0), MultiLoaderModel()
    trainer.fit(model, create_loader(version, 30), validation)
    trainer.validate(model, validation)
    batches = model.validation_batches
    if mode != "sequential":
        batches = list(itertools.chain(*batches))
    assert [batch for batch in batches if batch[0] < 100] == list(itertools.chain(*epochs[:4]))
    assert [batch[0] for batch in batches if batch[0] >= 100] == list(range(100, 132))


def omit_second_batch(batches):
    return (batch for index, batch in enumerate(batches) if index != 1)


@pytest.mark.parametrize("other_batch_size", [None, 2, 10])
def test_wrapper_that_omits_a_batch_is_refused(version, epochs, tmp_path, other_batch_size):
    loaders, model = (
        [GeneratorLoader(create_loader(version), omit_second_batch)],
        MultiLoaderModel(),
    )
    loaders += [create_loader(version, other_batch_size)] if other_batch_size else []
    with pytest.raises(tidepool.ConflictError, match="None for a batch to skip"):
        create_trainer(tmp_path).fit(model, loaders)
    assert [batch[0] for batch in model.batches] == epochs[0][:1] + epochs[0][2:]


def test_wrapper_that_yields_none_for_a_batch_resumes(version, epochs, tmp_path):
    def skip_batch(batches):
        return (None if convert_batch(batch) == epochs[0][1] else batch for batch in batches)

    batches = assert_resumes(lambda: GeneratorLoader(create_loader(version), skip_batch), tmp_path)
    assert batches == epochs[0][:1] + epochs[0][2:] + epochs[1]


def read_ahead(batches):
    for batch, _ in itertools.pairwise(itertools.chain(batches, [None])):
        yield batch


def omit_first_batch(batches):
    return itertools.islice(batches, 1, None)


@pytest.mark.parametrize(
    "transform",
    [
        read_ahead,
        pytest.param(
            omit_first_batch,
            marks=pytest.mark.xfail(
                reason="until its pass ends, it requests the same batches as read_ahead",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_checkpoint_before_the_end_of_a_wrappers_pass_resumes(version, epochs, tmp_path, transform):
    model, paths = RecordingModel(), []
    trainer = create_trainer(tmp_path, max_steps=3, callbacks=save_each_step(tmp_path, paths))
    trainer.fit(model, GeneratorLoader(create_loader(version), transform))
    loader = GeneratorLoader(create_loader(version))
    create_trainer(tmp_path, max_epochs=1).fit(model, loader, ckpt_path=paths[-1])
    assert model.batches == epochs[0][transform is omit_first_batch :]


def test_wrapper_that_repeats_a_batch_is_refused(version, epochs, tmp_path):
    def repeat_batches(batches):
        return (batch for batch in batches for _ in range(2))

    loader, model = GeneratorLoader(create_loader(version), repeat_batches), RecordingModel()
    with pytest.raises(tidepool.ConflictError, match="one item for each batch"):
        create_trainer(tmp_path).fit(model, loader)
    assert model.batches == epochs[0][:1]


@pytest.mark.parametrize("remedy", [None, "forward_state", "copy_dataset"])
def test_stateless_wrapper_of_the_validation_loader_is_refused(version, epochs, tmp_path, remedy):
    class StatelessLoader:
        def __len__(self):
            return len(loader)

        def __iter__(self):
            return iter(loader)

    loader, model = create_loader(version), RecordingModel()
    training = ForwardingLoader(loader) if remedy == "forward_state" else StatelessLoader()
    validation = DataLoader(copy.copy(loader.dataset), 4) if remedy == "copy_dataset" else loader
    trainer = create_trainer(tmp_path, max_epochs=2, num_sanity_val_steps=0)
    refusal = pytest.raises(tidepool.ConflictError, match="load_state_dict in the wrapper")
    with contextlib.nullcontext() if remedy else refusal:
        trainer.fit(model, training, validation)
    assert model.batches == epochs[0] + (epochs[1] if remedy else [])

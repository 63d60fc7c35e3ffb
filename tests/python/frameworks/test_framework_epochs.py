"""The epoch counters of Accelerate, Fabric and a second Trainer, which restart at 0."""

import copy
import itertools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from accelerate import Accelerator
from accelerate.data_loader import prepare_data_loader, skip_first_batches
from lightning.fabric import Fabric
from lightning.pytorch.callbacks import Callback, LearningRateFinder
from lightning.pytorch.tuner import Tuner

import tidepool
from tests.python.frameworks.test_dataset_frameworks import (
    SAMPLE_COUNT,
    RecordingModel,
    create_trainer,
    prepare_loader,
    stop_loader_workers,  # noqa: F401
    take_batches,
)
from tests.python.frameworks.test_lightning_loader_states import ForwardingLoader
from tidepool.torch import DataLoader, TokenWindowDataset

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")


@pytest.fixture
def version(publish_objects):
    return publish_objects({"tokens": np.arange(SAMPLE_COUNT, dtype=np.uint16)})


@pytest.fixture
def epochs(version):
    """The batches of each epoch."""
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    return [take_batches(loader) for _ in range(7)]


def create_state(version, epoch, position):
    return TokenWindowDataset(version, 1).state_dict() | {"epoch": epoch, "position": position}


@pytest.mark.parametrize(
    "options",
    [{}, {"use_stateful_dataloader": True}, {"dispatch_batches": True, "put_on_device": True}],
    ids=str,
)
def test_prepared_loader_reads_the_selected_epoch(version, epochs, options):
    loader = prepare_loader(TokenWindowDataset(version, 1), 0, 1, **options)
    next(iter(loader))
    for epoch in (0, 1, 1, 4, 2):
        loader.set_epoch(epoch)
        assert take_batches(loader) == epochs[epoch]
    loader.set_epoch(1)
    assert take_batches(skip_first_batches(loader, 3)) == epochs[1][3:]
    assert take_batches(loader) == epochs[2]


def test_loader_that_was_iterated_before_prepare_resumes_by_skipping(version, epochs):
    next(iter(original := DataLoader(TokenWindowDataset(version, 1), 4)))
    loader = prepare_data_loader(original, None, 1, 0)
    loader.set_epoch(2)
    assert take_batches(skip_first_batches(loader, 3)) == epochs[2][3:]


def test_prepared_loader_skips_the_epochs_that_a_state_has_finished(version, epochs):
    dataset = TokenWindowDataset(version, 1)
    dataset.load_state_dict(create_state(version, 1, 8))
    loader = prepare_loader(dataset, 0, 1)
    next(iter(loader))
    for epoch, expected in enumerate([[], epochs[1][2:], epochs[2]]):
        loader.set_epoch(epoch)
        assert take_batches(loader) == expected


def test_restored_stateful_loader_repeats_no_epoch(version, epochs):
    first, resumed, inspected = (
        prepare_loader(TokenWindowDataset(version, 1), 0, 1, use_stateful_dataloader=True)
        for _ in range(3)
    )
    first.set_epoch(2)
    take_batches(first, 3)
    resumed.load_state_dict(first.state_dict())
    for epoch, expected in enumerate([epochs[2][3:], *epochs[3:]]):
        resumed.set_epoch(epoch)
        assert take_batches(resumed) == expected
    inspected.load_state_dict(first.state_dict())
    next(iter(inspected))
    inspected.set_epoch(2)
    with pytest.raises(tidepool.ConflictError, match="take no batch"):
        next(iter(inspected))


def test_other_epoch_is_refused_after_workers_have_queued_a_whole_pass(version):
    dataset = TokenWindowDataset(version, 1, rank=0, world_size=3)
    loader = prepare_loader(dataset, 0, 3, worker_count=2, use_stateful_dataloader=True)
    loader.set_epoch(2)
    with pytest.raises(tidepool.ConflictError, match=r"before Accelerator\.prepare"):
        next(iter(loader))


@pytest.mark.parametrize("rank", range(2))
def test_skipping_batches_of_an_unprepared_loader_is_refused(version, rank):
    loader = DataLoader(TokenWindowDataset(version, 1, rank=rank, world_size=2), 4)
    loader.dataset.set_epoch(1)
    with pytest.raises(tidepool.ConflictError, match="prepare the loader"):
        next(iter(skip_first_batches(loader, 1)))


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("worker_count", [0, 1])
def test_calls_of_the_hugging_face_trainer_resume_a_later_epoch(
    version, epochs, is_prepared, worker_count
):
    Accelerator(cpu=True)
    original = DataLoader(TokenWindowDataset(version, 1), 4, num_workers=worker_count)
    original = prepare_data_loader(original, None, 1, 0) if is_prepared else original
    for epoch, skipped_count in ((2, 3), (3, 0), (4, 0)):
        loader = skip_first_batches(original, skipped_count) if skipped_count else original
        for target in (loader, getattr(loader.batch_sampler, "batch_sampler", None)):
            if hasattr(target, "set_epoch"):
                target.set_epoch(epoch)
        assert take_batches(loader) == epochs[epoch][skipped_count:]


@pytest.mark.parametrize("process_index", range(2))
def test_accelerate_resumes_a_dataset_that_only_it_splits(version, epochs, process_index):
    def create_loader():
        dataset = TokenWindowDataset(version, 1, rank=0, world_size=1)
        return prepare_loader(dataset, process_index, 2, use_stateful_dataloader=True)

    first, resumed = create_loader(), create_loader()
    states = [first.state_dict() for _ in first]
    resumed.load_state_dict(states[-1])
    assert take_batches(resumed) == epochs[1][process_index::2]
    unprepared = DataLoader(TokenWindowDataset(version, 1), 4)
    unprepared.load_state_dict(states[0])
    assert take_batches(unprepared) == epochs[0][2:]


def create_fabric_loaders(version):
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    return loader, Fabric(accelerator="cpu", devices=1).setup_dataloaders(loader)


@pytest.mark.parametrize("earlier_pass_count", [0, 1, 5])
def test_fabric_counts_epochs_from_a_loaded_state(version, epochs, earlier_pass_count):
    loader, fabric_loader = create_fabric_loaders(version)
    for epoch in range(earlier_pass_count):
        assert take_batches(fabric_loader, 2) == epochs[epoch][:2]
    loader.load_state_dict(create_state(version, 2, 8))
    assert take_batches(fabric_loader) == epochs[2][2:]
    for expected in epochs[3:]:
        assert take_batches(fabric_loader, 2) == expected[:2]


def test_fabric_needs_the_epoch_after_an_unfinished_resumed_pass(version, epochs):
    loader, fabric_loader = create_fabric_loaders(version)
    loader.load_state_dict(create_state(version, 1, 8))
    assert take_batches(fabric_loader, 2) == epochs[1][2:4]
    with pytest.raises(tidepool.ConflictError, match="call set_epoch"):
        take_batches(fabric_loader, 2)
    for epoch in (2, 3, 0):
        loader.set_epoch(epoch)
        assert take_batches(fabric_loader, 2) == epochs[epoch][:2]


@pytest.mark.parametrize("first_limit", [None, 2])
def test_second_trainer_continues_training_and_validates_on_all_samples(
    version, epochs, tmp_path, first_limit
):
    datasets = [TokenWindowDataset(version, 1) for _ in range(2)]
    for limit in (first_limit, None):
        trainer = create_trainer(tmp_path, limit_val_batches=limit, enable_checkpointing=False)
        trainer.fit(model := RecordingModel(), *(DataLoader(dataset, 4) for dataset in datasets))
    assert model.batches == list(itertools.chain(*epochs[3:6]))
    validations = list(map(sorted, model.validation_tokens.values()))
    assert validations == [list(range(SAMPLE_COUNT))] * 3


def test_prediction_has_all_samples_after_a_limited_validation(version, tmp_path):
    datasets = [TokenWindowDataset(version, 1, shuffle=False) for _ in range(2)]
    trainer = create_trainer(tmp_path, limit_val_batches=2, enable_checkpointing=False)
    trainer.fit(model := RecordingModel(), *(DataLoader(dataset, 4) for dataset in datasets))
    predictions = create_trainer(tmp_path).predict(model, DataLoader(datasets[1]))
    assert list(map(int, predictions)) == list(range(SAMPLE_COUNT))


def test_new_loader_continues_the_state_of_its_dataset(version, epochs, tmp_path):
    first, fabric_loader = create_fabric_loaders(version)
    take_batches(fabric_loader, 2)
    first.dataset.load_state_dict(first.state_dict())
    second = DataLoader(first.dataset, 4)
    assert take_batches(Fabric(accelerator="cpu").setup_dataloaders(second), 2) == epochs[0][2:4]
    first.dataset.load_state_dict(second.state_dict())
    trainer = create_trainer(tmp_path, max_epochs=1, limit_val_batches=0)
    trainer.fit(model := RecordingModel(), DataLoader(first.dataset, 4))
    assert model.batches == epochs[0][4:]


@pytest.mark.parametrize("is_loader_reused", [False, True])
@pytest.mark.parametrize("limit", [None, 2])
def test_each_fabric_wrapper_starts_a_new_epoch(version, epochs, limit, is_loader_reused):
    fabric, dataset = Fabric(accelerator="cpu"), TokenWindowDataset(version, 1)
    loader = DataLoader(dataset, 4)
    for expected in epochs:
        wrapper = fabric.setup_dataloaders(loader if is_loader_reused else DataLoader(dataset, 4))
        assert take_batches(wrapper, limit) == expected[:limit]


def create_model(version, reused_object):
    """Return a model whose training loaders share `reused_object`."""
    model, dataset = RecordingModel(), TokenWindowDataset(version, 1)
    loader = DataLoader(dataset, 4)
    model.batch_size = 4
    model.val_dataloader = lambda: DataLoader(TokenWindowDataset(version, 1), SAMPLE_COUNT)
    model.train_dataloader = {
        "wrapped_loader": lambda: ForwardingLoader(loader),
        "loader": lambda: loader,
        "dataset": lambda: DataLoader(dataset, model.batch_size),
        "version": lambda: DataLoader(TokenWindowDataset(version, 1), model.batch_size),
    }[reused_object]
    return model


@pytest.mark.parametrize("reused_object", ["loader", "dataset", "version"])
@pytest.mark.parametrize("limit", [None, 5])
def test_later_fit_continues_the_interrupted_epoch(version, epochs, tmp_path, limit, reused_object):
    model = create_model(version, reused_object)
    trainer = create_trainer(tmp_path, max_epochs=-1, limit_train_batches=limit)
    expected = [batch for batches in epochs for batch in batches[:limit]]
    for step_count in (3, 4, 8, 10, 19, 26):
        trainer.fit_loop.epoch_loop.max_steps = step_count
        trainer.fit(model)
        assert model.batches == expected[:step_count]


@pytest.mark.parametrize("reused_object", ["wrapped_loader", "loader", "dataset", "version"])
@pytest.mark.parametrize("step_count", [3, 12])
@pytest.mark.parametrize("method", ["lr_find", "scale_batch_size"])
def test_tuner_consumes_no_samples(version, epochs, tmp_path, method, step_count, reused_object):
    model, trainer = create_model(version, reused_object), create_trainer(tmp_path)
    if method == "lr_find":
        Tuner(trainer).lr_find(
            model, num_training=step_count, early_stop_threshold=None, update_attr=False
        )
    else:
        Tuner(trainer).scale_batch_size(model, steps_per_trial=step_count, max_trials=2)
    model.batches, model.batch_size = [], 4
    trainer.fit(model)
    assert model.batches == list(itertools.chain(*epochs[:3]))


@pytest.mark.parametrize("reused_object", ["loader", "dataset", "version"])
def test_tuner_within_a_fit_consumes_no_samples(version, epochs, tmp_path, reused_object):
    class SecondEpochFinder(LearningRateFinder):
        def on_fit_start(self, *_):
            pass

        def on_train_epoch_start(self, trainer, model):
            if trainer.current_epoch == 1:
                self.lr_find(trainer, model)
                del model.batches[len(epochs[0]) :]

    finder = SecondEpochFinder(num_training_steps=12, early_stop_threshold=None, update_attr=False)
    model, trainer = (
        create_model(version, reused_object),
        create_trainer(tmp_path, callbacks=finder),
    )
    trainer.fit(model)
    assert model.batches == list(itertools.chain(*epochs[:3]))
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    create_trainer(tmp_path, max_epochs=4).fit(model, ckpt_path=path)
    assert model.batches == list(itertools.chain(*epochs[:4]))


@pytest.mark.parametrize("uses_fabric", [False, True])
@pytest.mark.parametrize("limit", [None, 3])
def test_loop_that_selects_epochs_on_the_sampler_resumes(version, epochs, uses_fabric, limit):
    def train_model(state=None, first_epoch=0, first_step=0):
        loader, wrapper = create_fabric_loaders(version)
        iterable, batches, checkpoints = wrapper if uses_fabric else loader, [], []
        if state:
            loader.load_state_dict(state)
        for epoch in range(first_epoch, 4):
            iterable.sampler.set_epoch(epoch)
            steps = itertools.islice(iterable, limit and limit - first_step)
            for step, batch in enumerate(steps, first_step + 1):
                batches.append(batch.flatten().tolist())
                checkpoints.append((len(batches), loader.state_dict(), epoch, step))
            checkpoints.append((len(batches), loader.state_dict(), epoch + 1, 0))
            first_step = 0
        return batches, checkpoints

    expected, checkpoints = train_model()
    assert expected == [batch for epoch in epochs[:4] for batch in epoch[:limit]]
    for batch_count, *checkpoint in checkpoints:
        assert train_model(*checkpoint)[0] == expected[batch_count:], checkpoint


@pytest.mark.parametrize("uses_fabric", [False, True])
def test_repeated_sampler_epoch_returns_to_a_loaded_state(version, epochs, uses_fabric):
    loader, wrapper = create_fabric_loaders(version)
    loader.load_state_dict(create_state(version, 1, 8))
    for limit in (1, 2, None):
        loader.sampler.set_epoch(1)
        assert take_batches(wrapper if uses_fabric else loader, limit) == epochs[1][2:][:limit]


@pytest.mark.parametrize("selects_first_epoch", [False, True])
@pytest.mark.parametrize(("epoch", "batch_count"), [(0, 2), (1, 2), (2, 0), (2, 2)])
def test_restarted_sampler_counter_continues_a_loaded_state(
    version, epochs, selects_first_epoch, epoch, batch_count
):
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    loader.load_state_dict(create_state(version, epoch, 4 * batch_count))
    batches = []
    for counter in range(4 - epoch):
        if counter or selects_first_epoch:
            loader.sampler.set_epoch(counter)
        batches += take_batches(loader, None)
    assert batches == list(itertools.chain(*epochs[epoch:4]))[batch_count:]


def test_inspected_batch_does_not_repeat_a_finished_sampler_epoch(version, epochs):
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    loader.load_state_dict(create_state(version, 2, 0))
    next(iter(loader))
    loader.sampler.set_epoch(1)
    assert take_batches(loader, None) == epochs[2][1:]


def test_copy_of_a_restored_dataset_evaluates_with_sampler_epoch_zero(version, epochs):
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    loader.load_state_dict(create_state(version, 2, 0))
    loader.sampler.set_epoch(2)
    evaluation = DataLoader(copy.copy(loader.dataset), 4)
    evaluation.sampler.set_epoch(0)
    assert len(take_batches(evaluation, None)) == len(epochs[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restored counter may also be 0")
def test_restarted_sampler_counter_continues_after_the_first_epoch(version, epochs):
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    loader.load_state_dict(create_state(version, 1, 0))
    loader.sampler.set_epoch(0)
    assert take_batches(loader, None) == epochs[1]


def test_repeated_sampler_epoch_repeats_an_unfinished_pass(version, epochs):
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    for limit in (2, 1, None):
        loader.sampler.set_epoch(0)
        assert take_batches(loader, limit) == epochs[0][:limit]


@pytest.mark.parametrize("reused_object", ["loader", "dataset"])
def test_preview_through_a_fabric_wrapper_consumes_no_epoch(version, epochs, reused_object):
    fabric, model = Fabric(accelerator="cpu"), create_model(version, reused_object)
    for expected, limit in itertools.product(epochs[:2], (1, None)):
        wrapper = fabric.setup_dataloaders(model.train_dataloader())
        assert take_batches(wrapper, limit) == expected[:limit]


@pytest.mark.parametrize("is_temporary", [True, False])
def test_state_after_one_fabric_batch_omits_only_a_trained_batch(version, epochs, is_temporary):
    loader, wrapper = create_fabric_loaders(version)
    take_batches(wrapper, 1)
    if is_temporary:
        del wrapper
    resumed_loader, resumed_wrapper = create_fabric_loaders(version)
    resumed_loader.load_state_dict(loader.state_dict())
    assert take_batches(resumed_wrapper) == epochs[0][0 if is_temporary else 1 :]


def test_preview_between_passes_of_another_fabric_wrapper_consumes_no_epoch(version, epochs):
    loader, wrapper = create_fabric_loaders(version)
    take_batches(wrapper)
    take_batches(Fabric(accelerator="cpu").setup_dataloaders(loader), 1)
    assert take_batches(wrapper) == epochs[1]


@pytest.mark.parametrize("reused_object", ["wrapped_loader", "loader", "dataset", "version"])
@pytest.mark.parametrize("method", ["lr_find", "validate", "predict"])
def test_later_fit_continues_the_epoch_after_other_passes(
    version, epochs, tmp_path, method, reused_object
):
    model = create_model(version, reused_object)
    trainer = create_trainer(tmp_path, max_epochs=-1, max_steps=11)
    trainer.fit(model)
    if method == "lr_find":
        Tuner(trainer).lr_find(model, num_training=3, early_stop_threshold=None, update_attr=False)
        del model.batches[11:]
    else:
        getattr(trainer, method)(model, model.train_dataloader())
    trainer.fit_loop.epoch_loop.max_steps = 26
    trainer.fit(model)
    assert model.batches == list(itertools.chain(*epochs))[:26]


@pytest.mark.parametrize("method", ["fabric", "validate", "fit"])
def test_copy_of_a_restored_dataset_evaluates_all_samples(version, epochs, tmp_path, method):
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    loader.load_state_dict(loader.state_dict() | {"epoch": 1, "position": 12})
    training, evaluation = (DataLoader(copy.copy(loader.dataset), 4) for _ in range(2))
    trainer = create_trainer(tmp_path, max_epochs=1, num_sanity_val_steps=0, val_check_interval=4)
    if method == "fabric":
        with torch.no_grad():
            for batch in Fabric(accelerator="cpu").setup_dataloaders(evaluation):
                model.validation_tokens.setdefault(0, []).extend(batch.flatten().tolist())
    elif method == "validate":
        trainer.validate(model, evaluation)
    else:
        trainer.fit(model, training, evaluation)
        assert model.batches == epochs[1][3:]
    assert next(map(sorted, model.validation_tokens.values())) == list(range(SAMPLE_COUNT))


def test_fabric_resumes_training_on_a_copy_only_from_its_own_state(version, epochs):
    loader = DataLoader(TokenWindowDataset(version, 1), 4)
    loader.load_state_dict(loader.state_dict() | {"epoch": 1, "position": 12})
    copied = DataLoader(copy.copy(loader.dataset), 4)
    training = Fabric(accelerator="cpu").setup_dataloaders(copied)
    for _ in range(2):
        with pytest.raises(tidepool.ConflictError, match="load the state after copying"):
            take_batches(training)
    copied.load_state_dict(loader.state_dict())
    assert take_batches(training) == epochs[1][3:]
    assert take_batches(training) == epochs[2]


def test_deep_copy_of_a_restored_dataset_evaluates_all_samples(version, tmp_path):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    dataset.load_state_dict(create_state(version, 1, 12))
    create_trainer(tmp_path).validate(model, DataLoader(copy.deepcopy(dataset), 4))
    assert sorted(model.validation_tokens[0]) == list(range(SAMPLE_COUNT))
    assert dataset.state_dict() == create_state(version, 1, 12)


@pytest.mark.parametrize(
    "pass_index",
    [
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a resumed training makes the same calls"
            ),
        ),
        1,
    ],
)
def test_restored_loader_repeats_an_epoch_that_is_selected_again(version, epochs, pass_index):
    loader, passes = DataLoader(TokenWindowDataset(version, 1), 4), []
    loader.load_state_dict(create_state(version, 1, 0))
    for _ in range(2):
        loader.set_epoch(0)
        passes.append(take_batches(loader))
    assert passes[pass_index] == epochs[0]


@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("is_callback", [False, True])
@pytest.mark.parametrize(
    "hook", ["on_train_start", "on_train_epoch_start", "on_validation_epoch_start"]
)
def test_example_batches_in_a_hook_consume_nothing(
    version, epochs, tmp_path, hook, is_callback, is_resumed
):
    def create_loaders():
        return [DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2)]

    def read_examples(*_):
        take_batches(trainer.train_dataloader if "train" in hook else trainer.val_dataloaders, 2)

    path = tmp_path / "step-3.ckpt" if is_resumed else None
    if is_resumed:
        trainer = create_trainer(tmp_path, max_steps=3)
        trainer.fit(RecordingModel(), create_loaders()[0])
        trainer.save_checkpoint(path)
    model, callback = RecordingModel(), Callback()
    setattr(callback if is_callback else model, hook, read_examples)
    trainer = create_trainer(tmp_path, max_epochs=2, callbacks=[callback])
    trainer.fit(model, *create_loaders(), ckpt_path=path)
    assert model.batches == (epochs[0] + epochs[1])[3 * is_resumed :]
    assert list(map(sorted, model.validation_tokens.values())) == [list(range(SAMPLE_COUNT))] * 2


def test_example_batch_after_set_epoch_consumes_nothing(version, epochs, tmp_path):
    loader, model, callback = (
        DataLoader(TokenWindowDataset(version, 1), 4),
        RecordingModel(),
        Callback(),
    )
    loader.set_epoch(5)
    callback.on_fit_start = callback.on_train_start = lambda *_: take_batches(loader, 1)
    create_trainer(tmp_path, max_epochs=2, callbacks=[callback]).fit(model, loader)
    assert model.batches == epochs[5] + epochs[6]


def test_whole_pass_in_a_hook_consumes_nothing(version, epochs, tmp_path):
    trainer, path = create_trainer(tmp_path, max_steps=3), tmp_path / "step-3.ckpt"
    trainer.fit(RecordingModel(), DataLoader(TokenWindowDataset(version, 1), 4))
    trainer.save_checkpoint(path)
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    model.on_train_start = model.on_train_epoch_start = lambda: take_batches(loader)
    create_trainer(tmp_path, max_epochs=2).fit(model, loader, ckpt_path=path)
    assert model.batches == epochs[0][3:] + epochs[1]


def test_example_batch_of_a_later_prediction_loader_consumes_nothing(version, epochs, tmp_path):
    loaders = [DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2)]
    model = RecordingModel()
    model.predict_step = lambda batch, *_, dataloader_idx=0: batch.flatten().tolist()
    model.on_predict_epoch_start = lambda: take_batches(loaders[1], 1)
    assert create_trainer(tmp_path).predict(model, loaders) == [epochs[0]] * 2


def test_loader_that_only_hooks_read_advances(version, epochs, tmp_path):
    training, other = (DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2))
    model, batches = RecordingModel(), []
    model.on_train_batch_end = lambda *_: batches.extend(take_batches(other, 1))
    create_trainer(tmp_path, max_steps=3).fit(model, training)
    assert batches + take_batches(other) == epochs[0]


def read_example_in_thread(loader):
    with ThreadPoolExecutor(1) as executor:
        executor.submit(take_batches, loader, 1).result()


def read_example_in_loops_package(loader):
    eval("next(iter(loader))", {"__name__": "project.loops.examples", "loader": loader})


def read_example_through_new_loader(loader):
    take_batches(DataLoader(loader.dataset, 2), 1)


def read_example_and_whole_pass(loader):
    take_batches(loader, 1)
    assert len(take_batches(loader)) == len(loader)


@pytest.mark.parametrize(
    ("hook", "read_example"),
    [
        ("on_train_epoch_start", read_example_in_loops_package),
        ("on_train_start", read_example_through_new_loader),
        ("on_train_epoch_start", read_example_and_whole_pass),
        ("on_train_epoch_start", read_example_in_thread),
        ("on_train_start", read_example_in_thread),
    ],
)
def test_indirect_example_batch_consumes_nothing(version, epochs, tmp_path, hook, read_example):
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    setattr(model, hook, lambda: read_example(loader))
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[0] + epochs[1]


class PrefetchingLoader(ForwardingLoader):
    """Reads each batch on another thread."""

    def __iter__(self):
        batches = super().__iter__()
        with ThreadPoolExecutor(1) as executor:
            while (batch := executor.submit(next, batches, None).result()) is not None:
                yield batch


def test_thread_of_a_wrapper_is_no_hook(version, epochs, tmp_path):
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    create_trainer(tmp_path, max_epochs=1).fit(model, loader)
    create_trainer(tmp_path, max_epochs=2).fit(model, PrefetchingLoader(loader))
    assert model.batches == epochs[0] + epochs[1] + epochs[2]


@pytest.mark.parametrize(
    ("wrapper_class", "hook"),
    [
        (ForwardingLoader, "on_train_start"),
        (ForwardingLoader, "on_train_epoch_start"),
        (ForwardingLoader, "on_train_epoch_end"),
        (PrefetchingLoader, "on_train_epoch_start"),
    ],
)
def test_example_batch_of_a_wrapper_in_a_thread_consumes_nothing(
    version, epochs, tmp_path, wrapper_class, hook
):
    loader = wrapper_class(DataLoader(TokenWindowDataset(version, 1), 4))
    model = RecordingModel()
    setattr(model, hook, lambda: [read_example_in_thread(loader) for _ in range(2)])
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[0] + epochs[1]


def test_example_batch_of_a_wrapper_in_a_thread_leaves_the_next_fit_whole(
    version, epochs, tmp_path
):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    model.on_train_epoch_end = lambda: read_example_in_thread(loader)
    trainer = create_trainer(tmp_path)
    for trainer.fit_loop.max_epochs in (1, 2):
        loader = ForwardingLoader(DataLoader(dataset, 4))
        trainer.fit(model, loader)
    assert model.batches == epochs[0] + epochs[1]


def test_whole_pass_of_a_wrapper_in_a_thread_consumes_nothing(version, epochs, tmp_path):
    loader = ForwardingLoader(DataLoader(TokenWindowDataset(version, 1), 4))
    model = RecordingModel()
    with ThreadPoolExecutor(1) as executor:
        model.on_train_epoch_start = lambda: executor.submit(list, loader).result()
        create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[0] + epochs[1]


def test_trained_batches_of_a_thread_are_not_repeated(version, epochs, tmp_path):
    class SwitchingLoader(PrefetchingLoader):
        def __iter__(self):
            return iter(self.loader) if model.current_epoch else super().__iter__()

    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    create_trainer(tmp_path, max_epochs=2, limit_train_batches=2).fit(
        model, SwitchingLoader(loader)
    )
    assert model.batches == epochs[0][:4]


def test_example_batch_in_a_thread_leaves_the_validation_whole(version, tmp_path):
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    model.on_validation_epoch_start = lambda: read_example_in_thread(loader)
    create_trainer(tmp_path).validate(model, loader)
    assert sorted(model.validation_tokens[0]) == list(range(SAMPLE_COUNT))


@pytest.mark.parametrize("is_new_loader", [False, True])
def test_passes_of_early_hooks_consume_nothing(version, epochs, tmp_path, is_new_loader):
    dataset, model, passes = TokenWindowDataset(version, 1), RecordingModel(), []
    loader = DataLoader(dataset, 4)

    def get_loader():
        return DataLoader(dataset, 4) if is_new_loader else loader

    def read_passes(*_, **_options):
        passes.extend(take_batches(get_loader(), count) for count in (1, None, 1, 1))

    model.train_dataloader = get_loader
    model.setup = model.on_fit_start = model.on_train_epoch_start = read_passes
    create_trainer(tmp_path, max_epochs=2, reload_dataloaders_every_n_epochs=1).fit(model)
    assert model.batches == epochs[0] + epochs[1]
    # Before `on_train_start`, the passes continue each other as in a plain loop.
    assert passes[:4] == [epochs[0][:1], epochs[0][1:], epochs[1][:1], epochs[1][1:2]]
    assert passes[4:8] == [epochs[1][2:3], epochs[1][3:], epochs[2][:1], epochs[2][1:2]]
    for epoch, start in enumerate((8, 12)):  # Later, they start at the trainer's position.
        whole, first = epochs[epoch], epochs[epoch][:1]
        following = [whole[1:], epochs[epoch + 1][:1], epochs[epoch + 1][1:2]]
        rest = following if is_new_loader else [whole, first, first]
        assert passes[start : start + 4] == [first, *rest]


@pytest.mark.parametrize("reader", ["example", "whole_pass", "iterator"])
@pytest.mark.parametrize(
    "hook", ["on_train_batch_start", "on_before_optimizer_step", "on_train_batch_end"]
)
def test_resume_after_a_hook_has_read_within_a_step(version, epochs, tmp_path, hook, reader):
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    callback, path, iterator = Callback(), tmp_path / "step-2.ckpt", iter(loader)
    read_batches = {
        "example": lambda *_: take_batches(loader, 1),
        "whole_pass": lambda *_: take_batches(loader),
        "iterator": lambda *_: next(iterator),
    }[reader]
    setattr(callback, hook, read_batches)
    model.on_train_batch_end = read_batches
    trainer = create_trainer(tmp_path, max_steps=2, callbacks=[callback])
    trainer.fit(model, loader)
    trainer.save_checkpoint(path)
    loader, resumed = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    create_trainer(tmp_path, max_epochs=1).fit(resumed, loader, ckpt_path=path)
    assert model.batches + resumed.batches == epochs[0]


def call_in_step(model, method_name, function):
    method = getattr(model, method_name)

    def run_step(batch):
        function()
        return method(batch)

    setattr(model, method_name, run_step)


@pytest.mark.parametrize("batch_count", [1, None])
def test_resume_after_the_training_step_has_read(version, epochs, tmp_path, batch_count):
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    call_in_step(model, "training_step", lambda: take_batches(loader, batch_count))
    trainer, path = create_trainer(tmp_path, max_steps=2), tmp_path / "step-2.ckpt"
    trainer.fit(model, loader)
    trainer.save_checkpoint(path)
    loader, resumed = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    create_trainer(tmp_path, max_epochs=1).fit(resumed, loader, ckpt_path=path)
    assert model.batches + resumed.batches == epochs[0]


@pytest.mark.parametrize("is_copy", [False, True])
def test_training_step_advances_only_a_copy_of_the_validation_loader(
    version, epochs, tmp_path, is_copy
):
    training, validation = (DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2))
    model, batches = RecordingModel(), []
    loader = DataLoader(copy.copy(validation.dataset), 4) if is_copy else validation
    call_in_step(model, "training_step", lambda: batches.extend(take_batches(loader, 1)))
    create_trainer(tmp_path, max_steps=3).fit(model, training, validation)
    assert batches == (epochs[0][:3] if is_copy else epochs[0][:1] * 3)


def test_example_batch_leaves_persistent_workers_to_the_trainer(version, epochs, tmp_path):
    loader = DataLoader(TokenWindowDataset(version, 1), 4, num_workers=1, persistent_workers=True)
    model, examples = RecordingModel(), []

    def read_example(_outputs, _batch, batch_index):
        if batch_index == 2:
            examples.extend(take_batches(loader, 1))

    model.on_train_batch_end = read_example
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[0] + epochs[1]
    assert examples == [epochs[0][3], epochs[1][3]]


@pytest.mark.parametrize("loader_index", range(2), ids=["training", "validation"])
@pytest.mark.parametrize("hook", ["on_train_epoch_start", "on_validation_epoch_end"])
def test_hook_keeps_an_iterator_across_epochs(version, epochs, tmp_path, hook, loader_index):
    loaders = [DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2)]
    model, examples, iterator = RecordingModel(), [], iter(loaders[loader_index])
    setattr(model, hook, lambda: examples.extend(take_batches(iterator, 1)))
    create_trainer(tmp_path, max_epochs=4, num_sanity_val_steps=0).fit(model, *loaders)
    assert examples in [batches[:4] for batches in epochs]
    assert model.batches == list(itertools.chain(*epochs[:4]))
    assert list(map(sorted, model.validation_tokens.values())) == [list(range(SAMPLE_COUNT))] * 4


@pytest.mark.parametrize("is_dataset_method", [False, True])
@pytest.mark.parametrize("hook", ["on_fit_start", "on_train_epoch_start"])
def test_set_epoch_after_an_example_batch_omits_nothing(
    version, epochs, tmp_path, hook, is_dataset_method
):
    loader, model = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel()
    loader.load_state_dict(create_state(version, 0, 8))

    def read_example_and_set_epoch():
        take_batches(loader, 1)
        (loader.dataset if is_dataset_method else loader).set_epoch(model.current_epoch)

    setattr(model, hook, read_example_and_set_epoch)
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    assert model.batches == epochs[0][2:] + epochs[1]


def test_second_fit_continues_a_loader_that_only_hooks_read(version, epochs, tmp_path):
    other, batches = DataLoader(TokenWindowDataset(version, 1), 4), []
    callback = Callback()
    callback.on_train_start = callback.on_train_batch_start = lambda *_: batches.extend(
        take_batches(other, 1)
    )
    for _ in range(2):
        trainer = create_trainer(tmp_path, max_steps=2, callbacks=[callback])
        trainer.fit(RecordingModel(), DataLoader(TokenWindowDataset(version, 1), 4))
    assert batches == epochs[0][:6]


def test_passes_in_the_sanity_check_consume_nothing(version, epochs, tmp_path):
    training, validation = (DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2))
    model = RecordingModel()
    call_in_step(
        model, "validation_step", lambda: [take_batches(training, count) for count in (None, 1)]
    )
    create_trainer(tmp_path, max_epochs=1).fit(model, training, validation)
    assert model.batches == epochs[0]


def cycle_loader(loader):
    while True:
        yield from loader


@pytest.mark.parametrize("is_new_loader", [False, True])
def test_passes_of_validation_steps_leave_the_training_whole(
    version, epochs, tmp_path, is_new_loader
):
    dataset, model, batches = TokenWindowDataset(version, 1), RecordingModel(), []
    training, validation = DataLoader(dataset, 4), DataLoader(TokenWindowDataset(version, 1), 4)

    def read_support_batch():
        batches.extend(take_batches(DataLoader(dataset, 4) if is_new_loader else training, 1))

    call_in_step(model, "validation_step", read_support_batch)
    trainer = create_trainer(tmp_path, max_epochs=2, num_sanity_val_steps=0, limit_val_batches=3)
    trainer.fit(model, training, validation)
    indexes = range(3) if is_new_loader else [0] * 3
    assert batches == [epochs[epoch][index] for epoch in (1, 2) for index in indexes]
    assert model.batches == epochs[0] + epochs[1]


@pytest.mark.parametrize("method_name", ["training_step", "on_train_batch_start"])
@pytest.mark.parametrize("is_copy", [False, True])
def test_cycled_loader_leaves_the_training_whole(version, epochs, tmp_path, method_name, is_copy):
    loader, model, batches = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel(), []
    iterator = cycle_loader(DataLoader(copy.copy(loader.dataset), 4) if is_copy else loader)

    def read_batches(*_):
        batches.extend(take_batches(iterator, 3))

    if method_name == "training_step":
        call_in_step(model, method_name, read_batches)
    else:
        setattr(model, method_name, read_batches)
    create_trainer(tmp_path, max_epochs=2).fit(model, loader)
    if is_copy:
        assert batches == list(itertools.chain(*epochs[:6]))
    else:  # The second pass starts in the third step.
        assert batches[:12] == epochs[0][1:] + epochs[0][3:]
    assert model.batches == epochs[0] + epochs[1]


def test_training_step_consumes_a_pass_that_a_hook_has_started(version, epochs, tmp_path):
    replay, model, batches = DataLoader(TokenWindowDataset(version, 1), 4), RecordingModel(), []
    create_trainer(tmp_path, max_steps=1).fit(RecordingModel(), replay)

    def start_replay():
        model.iterator = iter(replay)
        batches.extend(take_batches(model.iterator, 1))

    model.on_train_epoch_start = start_replay
    call_in_step(model, "training_step", lambda: batches.extend(take_batches(model.iterator, 1)))
    trainer = create_trainer(tmp_path, max_epochs=2, limit_train_batches=1)
    trainer.fit(model, DataLoader(TokenWindowDataset(version, 1), 4))
    assert batches == epochs[0][1:5]


def test_iterator_of_an_auxiliary_loader_raises_after_set_epoch(version, tmp_path):
    training, auxiliary = (DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2))
    model, iterator = RecordingModel(), iter(auxiliary)
    model.on_train_epoch_start = lambda: auxiliary.sampler.set_epoch(model.current_epoch)
    call_in_step(model, "training_step", lambda: next(iterator))
    with pytest.raises(tidepool.ConflictError, match=r"call iter\(loader\) again"):
        create_trainer(tmp_path, max_epochs=2, limit_train_batches=2).fit(model, training)


def test_example_batch_after_a_resume_at_the_end_of_an_epoch(version, epochs, tmp_path):
    path = tmp_path / "validation.ckpt"

    def fit_model(callback, epoch_count, **options):
        loaders = [DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2)]
        trainer = create_trainer(tmp_path, max_epochs=epoch_count, callbacks=[callback])
        trainer.fit(model := RecordingModel(), *loaders, **options)
        return model.batches

    saver, reader = Callback(), Callback()
    saver.on_validation_end = lambda trainer, _: trainer.save_checkpoint(path)
    reader.on_train_epoch_end = lambda trainer, _: next(iter(trainer.train_dataloader))
    fit_model(saver, 1)
    assert fit_model(reader, 2, ckpt_path=path) == epochs[1]


@pytest.mark.parametrize("is_copy", [False, True])
def test_training_step_cycles_a_validation_loader_with_persistent_workers(
    version, epochs, tmp_path, is_copy
):
    options = {"num_workers": 1, "persistent_workers": True}
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    validation = DataLoader(dataset, 4, **options)
    iterator = cycle_loader(DataLoader(copy.copy(dataset), 4, **options) if is_copy else validation)
    call_in_step(model, "training_step", lambda: next(iterator))
    trainer = create_trainer(tmp_path, max_epochs=1, val_check_interval=2)
    trainer.fit(model, DataLoader(TokenWindowDataset(version, 1), 4), validation)
    assert model.batches == epochs[0]


def test_set_epoch_in_a_hook_repeats_a_finished_pass(version, epochs, tmp_path):
    training, validation = (DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2))
    model, passes = RecordingModel(), []

    def read_epoch_twice():
        for _ in range(2):
            validation.set_epoch(0)
            passes.append(take_batches(validation))

    model.validation_step = lambda batch: None
    model.on_validation_epoch_end = read_epoch_twice
    trainer = create_trainer(tmp_path, max_epochs=1, num_sanity_val_steps=0)
    trainer.fit(model, training, validation)
    assert passes == [epochs[0], epochs[0]]


def test_loaded_state_in_a_step_method_repeats_a_pass(version, epochs, tmp_path):
    training, validation = (DataLoader(TokenWindowDataset(version, 1), 4) for _ in range(2))
    model, batches = RecordingModel(), []

    def read_support_batch(batch):
        state = training.state_dict()
        batches.extend(take_batches(training, 1))
        training.load_state_dict(state)

    model.validation_step = read_support_batch
    trainer = create_trainer(tmp_path, max_epochs=1, num_sanity_val_steps=0, limit_val_batches=3)
    trainer.fit(model, training, validation)
    assert batches == [epochs[1][0]] * 3


def test_state_of_an_example_loader_does_not_repeat_a_reloaded_epoch(version, epochs, tmp_path):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    examples = DataLoader(dataset, 4)

    def read_example_batch():
        state = examples.state_dict()
        take_batches(examples, 1)
        examples.load_state_dict(state)

    model.train_dataloader = lambda: DataLoader(dataset, 4)
    model.on_train_epoch_end = read_example_batch
    create_trainer(tmp_path, max_epochs=3, reload_dataloaders_every_n_epochs=1).fit(model)
    assert model.batches == epochs[0] + epochs[1] + epochs[2]


def test_support_loader_does_not_shorten_a_reloaded_epoch(version, epochs, tmp_path):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    iterator = cycle_loader(DataLoader(dataset, 4))
    model.train_dataloader = lambda: DataLoader(dataset, 4)
    model.val_dataloader = lambda: DataLoader(TokenWindowDataset(version, 1), 4)
    model.validation_step = lambda batch: next(itertools.islice(iterator, 3, None))
    options = {"num_sanity_val_steps": 0, "limit_val_batches": 3}
    trainer = create_trainer(tmp_path, max_epochs=2, reload_dataloaders_every_n_epochs=1, **options)
    trainer.fit(model)
    assert model.batches == epochs[0] + epochs[1]


@pytest.mark.parametrize("target", ["dataset", "replaced_loader", "new_loader"])
def test_reloaded_loader_applies_a_loaded_state(version, epochs, tmp_path, target):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    state = dataset.state_dict() | {"epoch": 2}

    def create_loader():
        if model.current_epoch and target != "new_loader":
            owner = dataset if target == "dataset" else trainer.train_dataloader
            owner.load_state_dict(state)
        loader = DataLoader(dataset, 4)
        if model.current_epoch and target == "new_loader":
            loader.load_state_dict(state)
        return loader

    model.train_dataloader = create_loader
    trainer = create_trainer(tmp_path, max_epochs=2, reload_dataloaders_every_n_epochs=1)
    trainer.fit(model)
    assert model.batches == epochs[0] + epochs[2]


def test_state_of_an_example_loader_does_not_reach_a_prebuilt_loader(version, epochs, tmp_path):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    examples, *loaders = (DataLoader(dataset, 4) for _ in range(4))
    model.train_dataloader = lambda: loaders[model.current_epoch]
    model.on_train_epoch_end = lambda: examples.load_state_dict(examples.state_dict())
    create_trainer(tmp_path, max_epochs=3, reload_dataloaders_every_n_epochs=1).fit(model)
    assert model.batches == epochs[0] + epochs[1] + epochs[2]


@pytest.mark.parametrize("is_prebuilt", [False, True])
@pytest.mark.parametrize("layout", ["wrapped", "alternating", "pair"])
def test_reloaded_loaders_ignore_an_example_loader(version, tmp_path, layout, is_prebuilt):
    def read_batches(has_examples):
        datasets, model = [TokenWindowDataset(version, 1) for _ in range(2)], RecordingModel()
        examples = DataLoader(datasets[0], 4)
        initial_state = examples.state_dict()

        def create_loaders(epoch):
            if layout == "pair":
                return [DataLoader(datasets[0], 4) for _ in range(2)]
            if layout == "wrapped":
                return ForwardingLoader(DataLoader(datasets[0], 4))
            return DataLoader(datasets[epoch % 2], 4)

        get_loaders = list(map(create_loaders, range(3))).__getitem__ if is_prebuilt else None
        model.train_dataloader = lambda: (get_loaders or create_loaders)(model.current_epoch)
        if layout == "pair":
            model.on_before_batch_transfer = lambda batch, _: torch.cat(batch)
        if has_examples:
            model.on_train_epoch_end = lambda: examples.load_state_dict(
                initial_state | {"epoch": 5}
            )
        create_trainer(tmp_path, max_epochs=3, reload_dataloaders_every_n_epochs=1).fit(model)
        return model.batches

    assert read_batches(has_examples=True) == read_batches(has_examples=False)


def test_prebuilt_loader_applies_a_state_of_its_dataset(version, epochs, tmp_path):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    loaders = [DataLoader(dataset, 4) for _ in range(2)]
    model.train_dataloader = lambda: loaders[model.current_epoch]
    model.on_train_epoch_end = lambda: dataset.load_state_dict(create_state(version, 3, 0))
    create_trainer(tmp_path, max_epochs=2, reload_dataloaders_every_n_epochs=1).fit(model)
    assert model.batches == epochs[0] + epochs[3]


def test_state_of_an_example_loader_does_not_reach_a_reloaded_copy(version, epochs, tmp_path):
    dataset, model = TokenWindowDataset(version, 1), RecordingModel()
    examples = DataLoader(dataset, 4)
    model.train_dataloader = lambda: DataLoader(copy.copy(dataset), 4)
    model.on_train_epoch_end = lambda: examples.load_state_dict(create_state(version, 1, 8))
    create_trainer(tmp_path, max_epochs=2, reload_dataloaders_every_n_epochs=1).fit(model)
    assert model.batches == epochs[0] + epochs[1]


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("worker_count", [0, 1])
def test_stateful_loader_refuses_unequal_batch_counts(publish_objects, rank, worker_count):
    def create_loader(sample_count, drop_last=False, is_stateful=True):
        dataset = TokenWindowDataset(
            versions[sample_count], 1, rank=rank, world_size=2, drop_last=drop_last
        )
        options = {"even_batches": False, "use_stateful_dataloader": is_stateful}
        return prepare_loader(dataset, rank, 2, worker_count, **options)

    versions = {
        count: publish_objects({"tokens": np.arange(count, dtype=np.uint16)}) for count in (17, 19)
    }
    with pytest.raises(tidepool.InvalidArgumentError, match="5 batches for 2 processes"):
        next(iter(create_loader(17)))

    loader = create_loader(17, is_stateful=False)
    expected = [take_batches(loader) for _ in range(3)]
    resumed = create_loader(17, is_stateful=False)
    resumed.set_epoch(1)
    assert take_batches(skip_first_batches(resumed, 2)) == expected[1][2:]
    resumed.set_epoch(2)
    assert take_batches(resumed) == expected[2]

    for arguments in (17, True), (19, False):  # The ranks have equal batch counts.
        loader = create_loader(*arguments)
        steps = [
            (batch.flatten().tolist(), copy.deepcopy(loader.state_dict()))
            for _ in range(2)
            for batch in loader
        ]
        for step_index in range(len(loader)):
            resumed = create_loader(*arguments)
            resumed.load_state_dict(steps[step_index][1])
            assert take_batches(resumed)[0] == steps[step_index + 1][0]


@pytest.mark.parametrize("world_size", [1, 2])
def test_drop_last_in_dataset_and_loader_equalizes_batch_counts(publish_objects, world_size):
    version = publish_objects({"tokens": np.arange(9, dtype=np.uint16)})

    def create_loader(rank, drop_last=True):
        dataset = TokenWindowDataset(
            version, 1, rank=rank % world_size, world_size=world_size, drop_last=drop_last
        )
        loader = DataLoader(dataset, 2, drop_last=drop_last)
        options = {"even_batches": False, "use_stateful_dataloader": True}
        return prepare_data_loader(loader, num_processes=2, process_index=rank, **options)

    with pytest.raises(tidepool.InvalidArgumentError, match="both the dataset and the DataLoader"):
        next(iter(create_loader(0, drop_last=False)))

    loader = create_loader(0)
    expected = take_batches(loader) + take_batches(loader)
    loader = create_loader(1)
    states = [copy.deepcopy(loader.state_dict()) for _ in loader]
    assert len(states) == 2
    for step_count, state in enumerate(states, 1):
        resumed = create_loader(0)
        resumed.load_state_dict(state)
        assert take_batches(resumed)[0] == expected[step_count]


def test_stateful_loader_refuses_an_uneven_partial_epoch(publish_objects):
    version = publish_objects({"tokens": np.arange(12, dtype=np.uint16)})
    single_loader = DataLoader(TokenWindowDataset(version, 1, rank=0, world_size=1), 3)
    next(iter(single_loader))

    def create_loader(rank, worker_count=0, is_stateful=True):
        dataset = TokenWindowDataset(version, 1, rank=rank, world_size=2, drop_last=False)
        dataset.load_state_dict(single_loader.state_dict())
        options = {"even_batches": False, "use_stateful_dataloader": is_stateful}
        return prepare_loader(dataset, rank, 2, worker_count, **options)

    for rank, worker_count in itertools.product(range(2), range(2)):
        with pytest.raises(tidepool.InvalidArgumentError, match="3 batches for 2 processes"):
            next(iter(create_loader(rank, worker_count)))
    batches = [take_batches(create_loader(rank, is_stateful=False)) for rank in range(2)]
    tokens = itertools.chain.from_iterable(itertools.chain(*batches))
    assert sorted(tokens) == sorted(itertools.chain(*take_batches(single_loader)))


@pytest.mark.parametrize("scenario", ["validation", "prebuilt", "resume"])
def test_learning_rate_finder_keeps_the_batches(version, epochs, tmp_path, scenario):
    class EpochFinder(LearningRateFinder):
        def on_fit_start(self, trainer, module):
            if scenario == "resume":
                self.find_learning_rate(trainer, module)

        def on_train_epoch_start(self, trainer, module):
            if trainer.current_epoch == {"validation": 0, "prebuilt": 1}.get(scenario):
                self.find_learning_rate(trainer, module)

        def find_learning_rate(self, trainer, module):
            batch_count = len(module.batches)
            self.lr_find(trainer, module)
            del module.batches[batch_count:]

    def fit_model(checkpoint_path=None, **options):
        dataset, model = TokenWindowDataset(version, 1), RecordingModel()
        if scenario == "validation":
            model.train_dataloader = model.val_dataloader = lambda: DataLoader(dataset, 4)
            model.validation_step = lambda *_: None
        elif scenario == "prebuilt":
            loaders = [DataLoader(dataset, 4) for _ in range(5)]
            model.train_dataloader = lambda: loaders[model.current_epoch]
        else:
            model.train_dataloader = lambda: ForwardingLoader(DataLoader(dataset, 4))
        options["reload_dataloaders_every_n_epochs"] = int(scenario != "validation")
        trainer = create_trainer(tmp_path, max_epochs=3, **options)
        trainer.fit(model, ckpt_path=checkpoint_path)
        trainer.save_checkpoint(tmp_path / "last.ckpt")
        return model.batches

    finder = EpochFinder(num_training_steps=3, early_stop_threshold=None, update_attr=False)
    if scenario == "resume":
        batches = fit_model(max_steps=2 * len(epochs[0]) - 1)
        batches += fit_model(tmp_path / "last.ckpt", callbacks=[finder])
    else:
        batches = fit_model(callbacks=[finder])
    assert batches == epochs[0] + epochs[1] + epochs[2]

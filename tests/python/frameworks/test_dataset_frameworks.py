"""Datasets under Lightning and Accelerate."""

import itertools
import json
import multiprocessing
import os
import signal
from pathlib import Path

import lightning
import numpy as np
import pytest
import torch
from accelerate.data_loader import prepare_data_loader, skip_first_batches
from lightning.pytorch.callbacks import LambdaCallback, ModelCheckpoint

import tidepool
from tidepool.torch import DataLoader, TokenWindowDataset

JOB_SCRIPT = Path(__file__).with_name("framework_job.py")
SAMPLE_COUNT = 30
EPOCH_COUNT = 3

pytestmark = pytest.mark.filterwarnings(
    "ignore::UserWarning:lightning", "ignore::FutureWarning:lightning"
)


@pytest.fixture(autouse=True)
def stop_loader_workers():
    """Ends the workers of iterators in reference cycles, whose collection waits 5 s for each."""
    earlier_children = set(multiprocessing.active_children())
    yield
    for worker in set(multiprocessing.active_children()) - earlier_children:
        worker.terminate()
        worker.join()


@pytest.fixture
def version(publish_objects):
    return publish_objects({"tokens": np.arange(SAMPLE_COUNT, dtype=np.uint16)})


def take_batches(loader, batch_count=None):
    return [batch.flatten().tolist() for batch in itertools.islice(loader, batch_count)]


def read_reference_batches(version, batch_size, **options):
    dataset = TokenWindowDataset(version, 1, **options)
    epochs = [[int(sample) for sample in DataLoader(dataset)] for _ in range(EPOCH_COUNT)]
    return [list(batch) for epoch in epochs for batch in itertools.batched(epoch, batch_size)]


@pytest.mark.parametrize("framework", ["lightning", "accelerate"])
def test_killed_job_consumes_the_same_samples(version, start_ranks, tmp_path, framework):
    def start_job(name, *pause_step):
        return start_ranks(
            2, JOB_SCRIPT, framework, version.info.path, tmp_path / name, 2, *pause_step
        )

    def read_steps(process, step_count=None):
        lines = (line for line in process.stdout if line.startswith("{"))
        return list(map(json.loads, itertools.islice(lines, step_count)))

    pause_step = 6  # The second of four steps in the second epoch.
    uninterrupted, killed = start_job("uninterrupted"), start_job("resumed", pause_step)
    steps_before_kill = [read_steps(process, pause_step + 1) for process in killed]
    for process in killed:
        os.killpg(process.pid, signal.SIGKILL)
    resumed = start_job("resumed")

    tokens_by_epoch = [[] for _ in range(EPOCH_COUNT)]
    for rank in range(2):
        expected = read_steps(uninterrupted[rank])
        assert steps_before_kill[rank] == expected[: pause_step + 1]
        assert read_steps(resumed[rank]) == expected[pause_step:]
        assert uninterrupted[rank].wait() == resumed[rank].wait() == 0
        for step in expected:
            tokens_by_epoch[(step["step"] - 1) // 4] += step["tokens"]
    assert all(sorted(tokens) == list(range(SAMPLE_COUNT)) for tokens in tokens_by_epoch)
    assert len(set(map(tuple, tokens_by_epoch))) == EPOCH_COUNT


class RecordingModel(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(1, 1)
        self.batches = []
        self.validation_tokens = {}

    def training_step(self, batch):
        self.batches.append(batch.flatten().tolist())
        return self.layer(batch.float()).mean()

    def validation_step(self, batch):
        if not self.trainer.sanity_checking:
            self.validation_tokens.setdefault(self.global_step, []).extend(batch.flatten().tolist())

    def predict_step(self, batch):
        return batch

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters())


def create_trainer(output_directory, **options):
    return lightning.Trainer(
        accelerator="cpu",
        default_root_dir=output_directory,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        **{"max_epochs": EPOCH_COUNT} | options,
    )


@pytest.mark.parametrize("worker_count", [0, 3])
def test_lightning_trains_on_each_sample_once_an_epoch(version, tmp_path, worker_count):
    model = RecordingModel()
    loader = DataLoader(TokenWindowDataset(version, 1), 8, num_workers=worker_count)
    create_trainer(tmp_path).fit(model, loader)
    assert model.batches == read_reference_batches(version, 8)


@pytest.mark.parametrize("has_validation", [False, True])
@pytest.mark.parametrize("limit_train_batches", [None, 3])
@pytest.mark.parametrize("interval", ["every_n_train_steps", "every_n_epochs"])
def test_lightning_resumes_from_every_checkpoint(
    version, tmp_path, interval, limit_train_batches, has_validation
):
    def fit_model(checkpoint_path=None, **options):
        model = RecordingModel()
        loaders = [DataLoader(TokenWindowDataset(version, 1), 8) for _ in range(1 + has_validation)]
        trainer = create_trainer(tmp_path, limit_train_batches=limit_train_batches, **options)
        trainer.fit(model, *loaders, ckpt_path=checkpoint_path)
        for tokens in model.validation_tokens.values():
            assert sorted(tokens) == list(range(SAMPLE_COUNT))
        return model.batches

    callback = ModelCheckpoint(tmp_path, "{step}", save_top_k=-1, **{interval: 1})
    expected = fit_model(callbacks=callback)
    checkpoint_paths = sorted(tmp_path.glob("step=*.ckpt"))
    assert len(checkpoint_paths) >= EPOCH_COUNT
    for path in checkpoint_paths:
        step = int(path.stem.removeprefix("step="))
        assert fit_model(path, enable_checkpointing=False) == expected[step:], path.name


@pytest.mark.parametrize("has_validation", [False, True])
@pytest.mark.parametrize(
    "limits", [{}, {"limit_train_batches": 3}, {"max_epochs": None, "max_steps": 12}], ids=str
)
@pytest.mark.parametrize("first_interval", ["every_n_train_steps", "every_n_epochs"])
def test_lightning_resumes_from_the_checkpoints_of_a_resumed_run(
    version, tmp_path, first_interval, limits, has_validation
):
    def fit_model(name, checkpoint_path=None, interval="every_n_train_steps"):
        model = RecordingModel()
        loaders = [DataLoader(TokenWindowDataset(version, 1), 8) for _ in range(1 + has_validation)]
        callback = ModelCheckpoint(tmp_path / name, "{step}", save_top_k=-1, **{interval: 1})
        trainer = create_trainer(tmp_path, callbacks=callback, **limits)
        trainer.fit(model, *loaders, ckpt_path=checkpoint_path)
        return model.batches

    expected = fit_model("first", interval=first_interval)
    epoch_length = len(expected) // EPOCH_COUNT
    assert (
        fit_model("second", tmp_path / f"first/step={epoch_length}.ckpt") == expected[epoch_length:]
    )
    for step in range(epoch_length + 1, len(expected) + 1):
        assert fit_model(f"third-{step}", tmp_path / f"second/step={step}.ckpt") == expected[step:]


class StepEstimatingModel(RecordingModel):
    def configure_optimizers(self):
        # This makes Lightning set up the loader before it restores the loop.
        assert self.trainer.estimated_stepping_batches
        return super().configure_optimizers()


@pytest.mark.parametrize("model_class", [RecordingModel, StepEstimatingModel])
@pytest.mark.parametrize("validation_interval", [None, 2])
@pytest.mark.parametrize(
    "limits", [{}, {"limit_train_batches": 3}, {"max_epochs": None, "max_steps": 12}], ids=str
)
def test_lightning_resumes_a_run_that_max_steps_stopped(
    version, tmp_path, limits, validation_interval, model_class
):
    def fit_model(name, checkpoint_path=None, **options):
        model = model_class()
        loader_count = 2 if validation_interval else 1
        loaders = [DataLoader(TokenWindowDataset(version, 1), 8) for _ in range(loader_count)]
        trainer = create_trainer(
            tmp_path / name, val_check_interval=validation_interval, **limits | options
        )
        trainer.fit(model, *loaders, ckpt_path=checkpoint_path)
        trainer.save_checkpoint(tmp_path / name / "after_fit.ckpt")
        return model.batches

    expected = fit_model("uninterrupted")
    previous_path = None
    for step in range(1, len(expected)):
        assert fit_model(str(step), previous_path, max_steps=step) == expected[step - 1 : step]
        previous_path = tmp_path / str(step) / "after_fit.ckpt"
        for path in (previous_path, *(tmp_path / str(step)).glob("checkpoints/*.ckpt")):
            assert fit_model("resumed", path, enable_checkpointing=False) == expected[step:], path


@pytest.mark.parametrize("model_class", [RecordingModel, StepEstimatingModel])
def test_lightning_resumes_its_only_epoch_after_should_stop(version, tmp_path, model_class):
    def fit_model(checkpoint_path=None, **options):
        model = model_class()
        loader = DataLoader(TokenWindowDataset(version, 1), 8, num_workers=2)
        trainer = create_trainer(tmp_path, max_epochs=1, **options)
        trainer.fit(model, loader, ckpt_path=checkpoint_path)
        return model.batches, trainer.checkpoint_callback.best_model_path

    def request_stop(trainer, *_):
        trainer.should_stop = True  # As `max_time` does.

    callback = LambdaCallback(on_train_batch_end=request_stop)
    first_batches, checkpoint_path = fit_model(callbacks=callback)
    assert len(first_batches) == 1
    assert first_batches + fit_model(checkpoint_path)[0] == read_reference_batches(version, 8)[:4]


@pytest.mark.parametrize("batch_size", [3, 8, 20])
def test_lightning_resumes_with_another_batch_size(version, tmp_path, batch_size):
    def fit_model(batch_size, checkpoint_path=None, **options):
        model = RecordingModel()
        loader = DataLoader(TokenWindowDataset(version, 1), batch_size)
        create_trainer(tmp_path, **options).fit(model, loader, ckpt_path=checkpoint_path)
        return model.batches

    callback = ModelCheckpoint(tmp_path, "{step}", save_top_k=-1, every_n_train_steps=1)
    expected = fit_model(8, callbacks=callback)
    for step in range(1, 9):
        batches = fit_model(batch_size, tmp_path / f"step={step}.ckpt")
        assert list(itertools.chain(*batches)) == list(itertools.chain(*expected[step:])), step


def test_lightning_validates_on_the_training_dataset_without_moving_it(version, tmp_path):
    model, dataset = RecordingModel(), TokenWindowDataset(version, 1)
    trainer = create_trainer(tmp_path, val_check_interval=2)
    trainer.fit(model, DataLoader(dataset, 8), DataLoader(dataset, 4))
    assert model.batches == read_reference_batches(version, 8)
    assert len(model.validation_tokens) == 2 * EPOCH_COUNT
    for tokens in model.validation_tokens.values():
        assert sorted(tokens) == list(range(SAMPLE_COUNT))


def test_lightning_validates_on_all_samples_after_the_sanity_check(version, tmp_path):
    model, dataset = RecordingModel(), TokenWindowDataset(version, 1)
    validation_loader = torch.utils.data.DataLoader(dataset.get_samples(), 4)
    create_trainer(tmp_path).fit(model, DataLoader(dataset, 8), validation_loader)
    assert list(model.validation_tokens.values()) == [list(range(SAMPLE_COUNT))] * EPOCH_COUNT


def test_interrupted_trainer_supplies_ranks_only_to_its_hooks(version, start_ranks, tmp_path):
    for process in start_ranks(2, JOB_SCRIPT, "interrupted", version.info.path, tmp_path, 0):
        reports = [json.loads(line) for line in process.stdout if line.startswith("{")]
        assert [report["batch_count"] for report in reports] == [SAMPLE_COUNT, SAMPLE_COUNT // 2]


@pytest.mark.parametrize("scenario", ["tensor_parallel", "no_sampler", "wrapper"])
def test_ranks_of_one_tensor_parallel_replica_get_equal_batches(
    version, start_ranks, tmp_path, scenario
):
    ranks = start_ranks(2, JOB_SCRIPT, scenario, version.info.path, tmp_path, 0)
    for process in ranks:
        steps = [json.loads(line) for line in process.stdout if line.startswith("{")]
        assert [step["tokens"] for step in steps] == read_reference_batches(version, 4)
        assert process.wait() == 0


def test_lightning_reloads_datasets_in_a_new_order(version, tmp_path):
    class ReloadingModel(RecordingModel):
        def train_dataloader(self):
            return DataLoader(TokenWindowDataset(version, 1), 8)

    model = ReloadingModel()
    create_trainer(tmp_path, reload_dataloaders_every_n_epochs=1).fit(model)
    assert model.batches == read_reference_batches(version, 8)


def test_lightning_predicts_each_sample_once(version, tmp_path):
    loader = DataLoader(TokenWindowDataset(version, 1), 8, num_workers=2)
    predictions = create_trainer(tmp_path).predict(RecordingModel(), loader)
    assert take_batches(predictions) == read_reference_batches(version, 8)[:4]


def test_loader_that_fabric_rebuilt_shares_the_position(version, start_ranks, tmp_path):
    ranks = start_ranks(2, JOB_SCRIPT, "fabric", version.info.path, tmp_path, 0)
    for rank, process in enumerate(ranks):
        first, second = read_reference_batches(version, 4, rank=rank, world_size=2)[8:10]
        steps = [json.loads(line) for line in process.stdout if line.startswith("{")]
        assert [step["tokens"] for step in steps] == [first, second, second]
        assert process.wait() == 0


def prepare_loader(dataset, rank, world_size, worker_count=0, loader_class=DataLoader, **options):
    loader = loader_class(dataset, 4, num_workers=worker_count)
    return prepare_data_loader(loader, num_processes=world_size, process_index=rank, **options)


@pytest.mark.parametrize(("world_size", "worker_count"), [(1, 0), (2, 0), (2, 2)])
def test_accelerate_resumes_from_every_step(version, world_size, worker_count):
    options = {"rank": world_size - 1, "world_size": world_size}

    def create_loader():
        dataset = TokenWindowDataset(version, 1, **options)
        return prepare_loader(
            dataset, **options, worker_count=worker_count, use_stateful_dataloader=True
        )

    expected = read_reference_batches(version, 4, **options)
    loader = create_loader()
    states = [loader.state_dict()]
    for _ in range(2):
        for batch in loader:
            assert batch.flatten().tolist() == expected[len(states) - 1]
            states.append(loader.state_dict())
    for step, state in enumerate(states):
        loader = create_loader()
        loader.load_state_dict(state)
        batches = itertools.chain(*[loader] * EPOCH_COUNT)
        assert take_batches(batches, len(expected) - step) == expected[step:], step


@pytest.mark.parametrize("target", ["dataset", "loader"])
def test_accelerate_resumes_by_skipping_batches(version, target):
    dataset = TokenWindowDataset(version, 1, rank=1, world_size=2)
    loader = prepare_loader(dataset, 1, 2)
    {"dataset": dataset, "loader": loader}[target].set_epoch(1)
    batches = take_batches(skip_first_batches(loader, 3)) + take_batches(loader)
    assert batches == read_reference_batches(version, 4, rank=1, world_size=2)[7:]


def test_accelerate_keeps_uneven_samples_without_even_batches(version):
    tokens = []
    for rank in range(7):
        dataset = TokenWindowDataset(version, 1, rank=rank, world_size=7, drop_last=False)
        loader = prepare_loader(dataset, rank, 7, even_batches=False)
        tokens += itertools.chain(*take_batches(loader))
    assert sorted(tokens) == list(range(SAMPLE_COUNT))


@pytest.mark.parametrize(
    ("options", "remedy"),
    [
        ({"split_batches": True}, "split_batches=False"),
        ({"loader_class": torch.utils.data.DataLoader}, r"tidepool\.torch\.DataLoader"),
        ({"loader_class": torch.utils.data.DataLoader, "worker_count": 1}, "get_samples"),
    ],
)
def test_inexact_accelerate_option_is_refused(version, options, remedy):
    dataset = TokenWindowDataset(version, 1, rank=0, world_size=2)
    with pytest.raises(tidepool.ConflictError, match=remedy):
        take_batches(prepare_loader(dataset, 0, 2, **options))


def test_dataset_state_is_refused_under_accelerate(version):
    dataset = TokenWindowDataset(version, 1)
    take_batches(prepare_loader(dataset, 0, 1), 2)
    with pytest.raises(tidepool.ConflictError, match="use_stateful_dataloader=True"):
        dataset.state_dict()


def test_epoch_change_after_accelerate_started_reading_is_refused(version):
    dataset = TokenWindowDataset(version, 1)
    loader = prepare_loader(dataset, 0, 1, worker_count=1, use_stateful_dataloader=True)
    dataset.set_epoch(2)
    with pytest.raises(tidepool.ConflictError, match=r"before Accelerator\.prepare"):
        take_batches(loader)


def run_latest_version_job(version, start_ranks, argument_type):
    script = JOB_SCRIPT.with_name("latest_version_job.py")
    ranks = start_ranks(2, script, version.dataset, argument_type)
    return [json.loads(process.communicate()[0].splitlines()[-1]) for process in ranks]


def test_ranks_that_open_latest_around_a_publish_agree(version, start_ranks):
    first, second = run_latest_version_job(version, start_ranks, "path")
    assert sorted(first + second) == list(range(SAMPLE_COUNT))


def test_ranks_with_different_versions_all_fail(version, start_ranks):
    for message in run_latest_version_job(version, start_ranks, "version"):
        assert f"{version.dataset}@1 and {version.dataset}@2" in message

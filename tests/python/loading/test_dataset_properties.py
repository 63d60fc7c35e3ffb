"""The loader delivers the batches that a list-based model of the epoch order predicts."""

import copy
import itertools
import pickle
from typing import NamedTuple

import numpy as np
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from tidepool.loading._permutation import Permutation
from tidepool.torch import DataLoader, TokenWindowDataset

MAX_SAMPLE_COUNT = 40
COPY_FUNCTIONS = [copy.copy, copy.deepcopy, lambda value: pickle.loads(pickle.dumps(value))]

seeded = settings(
    max_examples=15,
    derandomize=True,
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)


class Job(NamedTuple):
    sample_count: int
    world_size: int
    batch_size: int
    worker_count: int
    has_persistent_workers: bool
    drops_uneven_samples: bool
    drops_partial_batch: bool
    concurrency: int

    def create_dataset(self, version, rank):
        return TokenWindowDataset(
            version,
            1,
            keys=[str(self.sample_count)],
            rank=rank,
            world_size=self.world_size,
            drop_last=self.drops_uneven_samples,
            concurrency=self.concurrency,
            prefetch_count=2 * (self.concurrency - 1),
        )

    def create_loader(self, dataset):
        return DataLoader(
            dataset,
            batch_size=self.batch_size,
            num_workers=self.worker_count,
            persistent_workers=self.has_persistent_workers and self.worker_count > 0,
            drop_last=self.drops_partial_batch,
        )

    def predict_batches(self, rank, epoch, position=0):
        positions = np.arange(position, self.sample_count, dtype=np.uint64)
        order = Permutation(self.sample_count, 0, epoch).map_positions(positions).tolist()
        if self.drops_uneven_samples:
            order = order[: len(order) // self.world_size * self.world_size]
        batches = map(list, itertools.batched(order[rank :: self.world_size], self.batch_size))
        minimum_size = self.batch_size if self.drops_partial_batch else 1
        return [batch for batch in batches if len(batch) >= minimum_size]


jobs = st.builds(
    Job,
    sample_count=st.integers(15, MAX_SAMPLE_COUNT),
    world_size=st.integers(1, 3),
    batch_size=st.integers(1, 5),
    worker_count=st.integers(0, 3),
    has_persistent_workers=st.booleans(),
    drops_uneven_samples=st.booleans(),
    drops_partial_batch=st.booleans(),
    concurrency=st.integers(1, 7),
)


@pytest.fixture
def version(publish_objects):
    """The object with key N holds the tokens from 0 to N - 1."""
    counts = range(1, MAX_SAMPLE_COUNT + 1)
    return publish_objects({str(count): np.arange(count, dtype=np.uint16) for count in counts})


def take_batches(loader, batch_count=None):
    return [batch.flatten().tolist() for batch in itertools.islice(loader, batch_count)]


def draw_step_count(data, batch_count):
    return data.draw(st.just(batch_count) | st.integers(0, batch_count), label="step_count")


@seeded
@given(job=jobs, data=st.data())
def test_each_pass_is_the_next_epoch(version, job, data):
    rank = data.draw(st.integers(0, job.world_size - 1), label="rank")
    dataset = data.draw(st.sampled_from(COPY_FUNCTIONS))(job.create_dataset(version, rank))
    loader = job.create_loader(dataset)
    epoch = 0
    for _ in range(3):
        if data.draw(st.booleans(), label="selects_epoch"):
            epoch = data.draw(st.integers(0, 3), label="epoch")
            dataset.set_epoch(epoch)
        batch_count = data.draw(st.sampled_from([None, len(loader)]), label="batch_count")
        expected = job.predict_batches(rank, epoch)
        assert len(loader) == len(expected)
        assert take_batches(loader, batch_count) == expected
        epoch += 1


@seeded
@given(old_job=jobs, new_job=jobs, data=st.data())
def test_state_resumes_in_any_other_job(version, old_job, new_job, data):
    new_job = new_job._replace(sample_count=old_job.sample_count)
    common_batch_count = len(old_job.predict_batches(old_job.world_size - 1, 1))
    step_count = draw_step_count(data, common_batch_count)
    states = []
    for rank in range(old_job.world_size):
        loader = old_job.create_loader(old_job.create_dataset(version, rank))
        loader.set_epoch(1)
        assert take_batches(loader, step_count) == old_job.predict_batches(rank, 1)[:step_count]
        states.append(loader.state_dict())
    assert all(state == states[0] for state in states)

    is_finished = step_count == len(old_job.predict_batches(0, 1))
    position = step_count * old_job.batch_size * old_job.world_size
    is_finished = is_finished or not new_job.predict_batches(0, 1, position)
    epoch, position = (2, 0) if is_finished else (1, position)
    for rank in range(new_job.world_size):
        dataset = new_job.create_dataset(version, rank)
        dataset.load_state_dict(states[0])
        loader = new_job.create_loader(data.draw(st.sampled_from(COPY_FUNCTIONS))(dataset))
        assert take_batches(loader) == new_job.predict_batches(rank, epoch, position)
        assert take_batches(loader) == new_job.predict_batches(rank, epoch + 1)


@pytest.mark.parametrize("worker_count", [0, 2])
def test_selecting_the_epoch_of_a_last_batch_state_repeats_nothing(version, worker_count):
    job = Job(20, 1, 4, worker_count, False, True, False, 4)
    loader = job.create_loader(job.create_dataset(version, 0))
    take_batches(loader, len(loader))
    dataset = job.create_dataset(version, 0)
    dataset.load_state_dict(loader.state_dict())
    assert dataset.epoch == 1
    loader = job.create_loader(dataset)
    for epoch, expected in enumerate([[], job.predict_batches(0, 1)]):
        dataset.set_epoch(epoch)
        assert take_batches(loader) == expected


@pytest.mark.parametrize("copy_dataset", COPY_FUNCTIONS)
def test_copy_has_its_own_position(version, copy_dataset):
    job = Job(20, 1, 4, 2, False, True, False, 4)
    dataset = job.create_dataset(version, 0)
    take_batches(job.create_loader(dataset), 2)
    duplicate = copy_dataset(dataset)
    expected = job.predict_batches(0, 0)[2:]
    assert take_batches(job.create_loader(duplicate)) == expected
    assert take_batches(job.create_loader(dataset)) == expected


def test_spawned_workers_get_rank_and_epoch(version, monkeypatch):
    job = Job(37, 2, 4, 2, True, True, False, 4)
    dataset = TokenWindowDataset(version, 1, keys=["37"])
    monkeypatch.setenv("RANK", "1")
    monkeypatch.setenv("WORLD_SIZE", "2")
    loader = job.create_loader(dataset)
    loader.multiprocessing_context = "spawn"
    for epoch in range(2):
        assert take_batches(loader) == job.predict_batches(1, epoch)
    dataset.set_epoch(7)
    assert take_batches(loader) == job.predict_batches(1, 7)

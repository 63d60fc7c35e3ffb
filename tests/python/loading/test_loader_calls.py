"""A loaded state or a selected epoch is applied exactly, and no pass ends before its epoch."""

import copy
import itertools
import multiprocessing
import random
import subprocess
import sys
import threading

import numpy as np
import pytest
import torch
from accelerate.data_loader import prepare_data_loader

import tidepool
from tests.python.loading.test_dataset_properties import take_batches
from tidepool.records import Range
from tidepool.torch import DataLoader, MixtureDataset, ResumableDataset, TokenWindowDataset

SAMPLE_COUNT = 30


@pytest.fixture
def version(publish_objects):
    return publish_objects({"tokens": np.arange(SAMPLE_COUNT, dtype=np.uint16)})


def create_loader(version, batch_size=4, **options):
    return DataLoader(TokenWindowDataset(version, 1), batch_size, **options)


class RandomRun:
    """Makes random calls, and tracks the epoch and step of the uninterrupted run that is next."""

    def __init__(self, version, seed):
        self.version, self.random = version, random.Random(seed)
        world_size = self.random.randint(1, 3)
        self.split = {"rank": self.random.randrange(world_size), "world_size": world_size}
        self.batch_size = self.random.choice([3, 4, 10])
        self.is_mixture, self.drop_last = (self.random.random() < 0.3 for _ in range(2))
        self.error = None
        self.reference, self.epochs = self.create_loader(), []
        self.loader, self.iterator = self.create_loader(), None
        self.epoch = self.step = 0
        self.checkpoints = [(self.loader.state_dict(), 0, 0)]

    def collate_samples(self, samples):
        if error := self.error:
            self.error = None
            raise error
        return [int(sample) for sample in samples]

    def create_loader(self, is_new_dataset=True):
        if is_new_dataset and self.is_mixture:
            sources = {name: TokenWindowDataset(self.version, 1, seed=ord(name)) for name in "ab"}
            self.dataset = MixtureDataset(sources, {"a": 1, "b": 2}, **self.split)
        elif is_new_dataset:
            self.dataset = TokenWindowDataset(self.version, 1, **self.split)
        return DataLoader(
            self.dataset, self.batch_size, collate_fn=self.collate_samples, drop_last=self.drop_last
        )

    def get_remaining_batches(self):
        while len(self.epochs) <= self.epoch:
            self.epochs.append(list(self.reference))
        return self.epochs[self.epoch][self.step :]

    def take_batch(self):
        if not self.get_remaining_batches():
            assert self.iterator is None or next(self.iterator, None) is None
            self.epoch, self.step, self.iterator = self.epoch + 1, 0, None
        self.iterator = self.iterator or iter(self.loader)
        if self.random.random() < 0.2:
            self.error = self.random.choice([OSError, KeyboardInterrupt])
            with pytest.raises(self.error):
                next(self.iterator)
        assert next(self.iterator, None) == self.get_remaining_batches()[0]
        self.step += 1

    def finish_pass(self):
        self.take_batch()
        assert list(self.iterator) == self.get_remaining_batches()
        self.epoch, self.step, self.iterator = self.epoch + 1, 0, None

    def abandon_pass(self):
        self.iterator = None

    def replace_loader(self):
        self.loader, self.iterator = self.create_loader(is_new_dataset=False), None

    def save_state(self):
        self.checkpoints.append((self.loader.state_dict(), self.epoch, self.step))

    def record_move(self, epoch, step):
        """Check that an open iterator does not deliver the batches of its former position."""
        if self.iterator and self.get_remaining_batches():
            if (epoch, step) == (self.epoch, self.step):
                return
            for _ in range(2):
                with pytest.raises(tidepool.ConflictError, match=r"iter\(loader\) again"):
                    next(self.iterator)
        self.epoch, self.step, self.iterator = epoch, step, None

    def load_state(self):
        state, epoch, step = self.random.choice(self.checkpoints)
        if self.random.random() < 0.5:
            self.loader, self.iterator = self.create_loader(), None
        self.random.choice([self.loader, self.dataset]).load_state_dict(state)
        self.record_move(epoch, step)
        for finished_epoch in range(self.random.randint(0, epoch), epoch):
            self.random.choice([self.loader, self.dataset]).set_epoch(finished_epoch)
            assert not list(self.loader)
        assert self.loader.state_dict() == state
        self.take_batch()

    def select_epoch(self):
        epoch = max(0, self.epoch + self.random.randint(-2, 2))
        target = self.random.choice([self.loader, self.dataset, self.loader.dataset])
        target.set_epoch(epoch)
        if epoch != self.epoch or not self.get_remaining_batches():
            self.record_move(epoch, 0)
        self.take_batch()


@pytest.mark.parametrize("first_seed", range(0, 100, 25))
def test_random_calls_give_the_batches_of_an_uninterrupted_run(version, first_seed):
    calls = [RandomRun.take_batch, RandomRun.save_state] * 2 + [
        *(RandomRun.finish_pass, RandomRun.abandon_pass, RandomRun.replace_loader),
        *(RandomRun.load_state, RandomRun.select_epoch),
    ]
    for seed in range(first_seed, first_seed + 25):
        run = RandomRun(version, seed)
        for call in run.random.choices(calls, k=40):
            print(seed, call.__name__)
            call(run)


def test_epochs_that_a_state_has_finished_are_empty(version):
    first, resumed = create_loader(version), create_loader(version)
    take_batches(itertools.chain(first, first, first), 2 * len(first) + 3)
    resumed.load_state_dict(first.state_dict())
    for epoch, expected in enumerate([[], [], take_batches(first), take_batches(first)]):
        resumed.set_epoch(epoch)
        assert take_batches(resumed) == expected


def test_open_iterator_does_not_discard_a_loaded_state(version):
    first, loader = create_loader(version), create_loader(version, num_workers=1)
    take_batches(first, 3)
    next(batches := iter(loader))
    loader.load_state_dict(first.state_dict())
    with pytest.raises(tidepool.ConflictError, match=r"iter\(loader\) again"):
        next(batches)
    assert take_batches(loader) == take_batches(first)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a loop that continues its epoch makes these calls"
)
def test_limited_evaluation_that_selects_one_epoch_repeats_its_batches(version):
    loader, passes = create_loader(version), []
    for _ in range(2):
        loader.set_epoch(0)
        passes.append(take_batches(loader, 2))
    assert passes[0] == passes[1]


def test_last_step_may_select_the_next_epoch(version):
    loader = create_loader(version, 10)
    for step, _ in enumerate(loader, 1):
        loader.set_epoch(step // len(loader))
    assert len(take_batches(loader)) == len(loader)


@pytest.mark.parametrize("is_persistent", [False, True])
def test_iterator_continues_with_the_batch_that_failed(version, tmp_path, is_persistent):
    expected = take_batches(create_loader(version))

    def collate_or_fail(samples):
        if samples[0] == expected[2][0] and not (tmp_path / "repaired").exists():
            raise TimeoutError
        return torch.stack(samples)

    options = {"num_workers": 2, "persistent_workers": is_persistent}
    batches = iter(create_loader(version, collate_fn=collate_or_fail, **options))
    assert take_batches(batches, 2) == expected[:2]
    for _ in range(2):
        with pytest.raises(TimeoutError):
            next(batches, None)
    (tmp_path / "repaired").touch()
    assert take_batches(batches) == expected[2:]


def test_stop_iteration_of_collate_fn_does_not_end_the_epoch(version):
    loader = create_loader(version, collate_fn=lambda _: next(iter([])))
    with pytest.raises(RuntimeError, match="StopIteration"):
        list(loader)
    assert loader.state_dict()["epoch"] == 0


@pytest.mark.parametrize("is_iterator_kept", [False, True])
def test_return_to_a_loader_that_another_has_continued_is_refused(version, is_iterator_kept):
    dataset = TokenWindowDataset(version, 1)
    batches = iter(first := DataLoader(dataset, 2))
    tokens = take_batches(batches, 2)
    take_batches(DataLoader(copy.copy(dataset), 4), 1)
    tokens += take_batches(batches, 1)
    tokens += take_batches(second := DataLoader(dataset, 4), 2)
    with pytest.raises(tidepool.ConflictError, match="another loader of this dataset"):
        next(batches if is_iterator_kept else iter(first))
    first.load_state_dict(second.state_dict())
    tokens += take_batches(first)
    assert sorted(itertools.chain(*tokens)) == list(range(SAMPLE_COUNT))


def test_loaders_of_one_dataset_may_alternate_whole_epochs(version):
    dataset = TokenWindowDataset(version, 1)
    for loader in [DataLoader(dataset, 4), DataLoader(dataset, 8)] * 2:
        assert sorted(itertools.chain(*take_batches(loader))) == list(range(SAMPLE_COUNT))


class ThreadRecordingDataset(ResumableDataset):
    def __init__(self, version):
        self.threads = set()
        super().__init__(version, sample_count=SAMPLE_COUNT, fingerprint="tokens")

    def locate_sample(self, index):
        self.threads.add(threading.current_thread())
        return Range("tokens", 2 * index, 2)

    def decode_sample(self, byte_range, data):
        return data[0]


def test_loader_without_workers_calls_a_subclass_from_one_thread(version):
    dataset = ThreadRecordingDataset(version)
    list(DataLoader(dataset, 4))
    list(DataLoader(MixtureDataset({"a": dataset}, {"a": 1}), 4))
    assert dataset.threads == {threading.current_thread()}


@pytest.mark.parametrize("is_prepared", [False, True])
def test_workers_announce_the_samples_of_a_subclass(version, monkeypatch, is_prepared):
    announced_count = multiprocessing.Value("i")
    prefetch = tidepool.Version.prefetch

    def count_ranges(self, ranges, **options):
        announced_count.value += len(ranges)
        prefetch(self, ranges, **options)

    monkeypatch.setattr(tidepool.Version, "prefetch", count_ranges)
    dataset = ThreadRecordingDataset(version)
    loader = DataLoader(dataset, 4, num_workers=1, multiprocessing_context="fork")
    list(prepare_data_loader(loader, None, 1, 0) if is_prepared else loader)
    assert not dataset.threads
    assert announced_count.value >= SAMPLE_COUNT


def test_training_thread_outlives_the_main_thread(version):
    program = f"""
import threading
from tidepool.torch import DataLoader, TokenWindowDataset

loader = DataLoader(TokenWindowDataset({version.info.path!r}, 1), 10)
threading.Thread(target=lambda: (threading.main_thread().join(), print(len(list(loader))))).start()
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "3\n"


def create_rank_loaders(version, drop_last=False):
    """With `drop_last=False`, ranks 0 and 1 have three batches, and the others have two."""
    return [
        DataLoader(TokenWindowDataset(version, 1, rank=rank, world_size=7, drop_last=drop_last), 2)
        for rank in range(7)
    ]


@pytest.mark.parametrize("drop_last", [False, True])
def test_ranks_have_equal_states_after_each_step_or_all_refuse(version, drop_last):
    loaders = create_rank_loaders(version, drop_last)
    iterators = [itertools.chain.from_iterable(itertools.repeat(item)) for item in loaders]
    for step_count in range(1, 9):
        for iterator in iterators:
            next(iterator)
        for loader in loaders:
            if drop_last or step_count <= len(loaders[-1]):
                assert loader.state_dict() == loaders[0].state_dict()
            else:
                with pytest.raises(tidepool.ConflictError, match="drop_last=True"):
                    loader.state_dict()


def test_ranks_with_unequal_batch_counts_have_a_state_between_passes(version):
    loaders = create_rank_loaders(version)
    for epoch in (1, 2):
        assert {len(take_batches(loader)) for loader in loaders} == {2, 3}
        for loader in loaders:
            assert loader.state_dict() == create_loader(version).state_dict() | {"epoch": epoch}
    for loader in loaders:
        loader.load_state_dict(loader.state_dict())
        next(iter(loader))
        assert loader.state_dict()["position"] == 14


def test_mixture_splits_a_dataset_with_fewer_samples_than_ranks(version, monkeypatch):
    monkeypatch.setenv("WORLD_SIZE", "40")
    tokens = []
    for rank in range(40):
        monkeypatch.setenv("RANK", str(rank))
        datasets = {name: TokenWindowDataset(version.info.path, 1) for name in "abcd"}
        loader = DataLoader(MixtureDataset(datasets, dict.fromkeys(datasets, 1)))
        tokens += map(int, loader)
    assert sorted(tokens) == sorted([*range(SAMPLE_COUNT)] * 4)
    with pytest.raises(tidepool.InvalidArgumentError, match="too few for world_size=40"):
        next(iter(DataLoader(datasets["a"])))

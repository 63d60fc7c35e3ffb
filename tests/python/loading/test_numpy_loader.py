"""tidepool.loading.Loader, against tidepool.torch.DataLoader."""

import itertools
import json
import threading

import numpy as np
import pytest

import tidepool
import tidepool.torch
from tidepool import Range, loading
from tidepool.loading import Loader

OBJECTS = {f"{index}.bin": np.arange(100, dtype=np.uint16) + 100 * index for index in range(5)}


def create_dataset(package, version, is_mixture=False, shuffle=True, **options):
    if not is_mixture:
        return package.TokenWindowDataset(version, 7, seed=3, shuffle=shuffle, **options)
    datasets = {name: package.TokenWindowDataset(version, 7, prefix=name) for name in "01"}
    return package.MixtureDataset(datasets, {"0": 1, "1": 3}, **options)


def take_batches(batches, count):
    return [np.asarray(batch).tolist() for batch in itertools.islice(batches, count)]


@pytest.mark.parametrize("drop_last", [False, True])
@pytest.mark.parametrize(
    "options",
    [{}, {"shuffle": False}, {"shuffle": "streams"}, {"is_mixture": True}],
    ids=str,
)
def test_batches_and_states_equal_those_of_the_torch_loader(publish_objects, options, drop_last):
    version, options = publish_objects(OBJECTS), options | {"rank": 2, "world_size": 3}
    reference = tidepool.torch.DataLoader(
        create_dataset(tidepool.torch, version, **options), batch_size=4, drop_last=drop_last
    )
    steps = [(batch.tolist(), reference.state_dict()) for _ in range(3) for batch in reference]
    loader = Loader(create_dataset(loading, version, **options), 4, drop_last=drop_last)
    assert loader.epoch_step_count == len(reference)
    assert take_batches(loader, len(steps)) == [batch for batch, _ in steps]
    for step, (batch, state) in enumerate(steps):
        assert loader.read_batch(step).tolist() == batch
        assert take_batches(loader.iterate_batches(step), 1) == [batch]
        assert json.loads(json.dumps(loader.get_state(step + 1))) == state
        later = Loader(loader.dataset, 4, first_step=step, drop_last=drop_last)
        assert take_batches(later, 1) == [batch]
        assert loader.get_epoch(step) == step // len(reference)


@pytest.mark.parametrize("saved_step", [0, 3, 8, 9, 11])
def test_state_resumes_at_another_world_size_and_batch_size(publish_objects, saved_step):
    version = publish_objects(OBJECTS)

    def read_job(world_size, batch_size, steps, **options):
        split = {"world_size": world_size, "drop_last": False}
        datasets = (create_dataset(loading, version, rank=r, **split) for r in range(world_size))
        loaders = [Loader(item, batch_size, first_step=steps.start, **options) for item in datasets]
        samples = []
        for batches in zip(*(take_batches(item, len(steps)) for item in loaders), strict=True):
            samples += filter(None, itertools.chain(*itertools.zip_longest(*batches)))
        return samples, loaders[-1].get_state(steps.stop)

    before, state = read_job(2, 4, range(saved_step))
    after, _ = read_job(23, 1, range(saved_step, saved_step + 10), state=state)
    assert before + after == read_job(1, 1, range(len(before + after)))[0]
    assert len(after) > 140


def test_distant_step_takes_no_iteration(publish_objects):
    loader = Loader(dataset := create_dataset(loading, publish_objects(OBJECTS)), 10)
    dataset.set_epoch(10**12)
    assert loader.read_batch(7 * 10**12).tolist() == Loader(dataset, 10).read_batch(0).tolist()


@pytest.mark.parametrize("thread_count", [0, 2])
def test_failed_iterator_never_ends_silently(publish_objects, thread_count):
    def raise_stop(samples):
        raise StopIteration

    dataset = create_dataset(loading, publish_objects(OBJECTS))
    batches = iter(Loader(dataset, 4, collate_fn=raise_stop, thread_count=thread_count))
    with pytest.raises(RuntimeError, match="StopIteration"):
        next(batches)
    with pytest.raises(tidepool.ConflictError, match="has failed"):
        next(batches)


class PairDataset(loading.ResumableDataset):
    """The token with each index in two objects."""

    def __init__(self, version, **options):
        super().__init__(version, sample_count=100, fingerprint="pairs", sample_size=4, **options)
        self.threads = set()

    def locate_sample(self, index):
        self.threads.add(threading.current_thread())
        return [Range("0.bin", 2 * index, 2), Range("3.bin", 2 * index, 2)]

    def decode_sample(self, byte_ranges, parts):
        assert [item.key for item in byte_ranges] == ["0.bin", "3.bin"]
        return np.frombuffer(b"".join(parts), np.uint16)


@pytest.mark.parametrize("concurrency", [None, 3])
def test_sample_of_several_ranges_is_read_by_the_calling_thread(publish_objects, concurrency):
    dataset = PairDataset(publish_objects(OBJECTS), concurrency=concurrency)
    samples = sorted(itertools.chain(*take_batches(Loader(dataset, 10), 10)))
    assert samples == [[index, 300 + index] for index in range(100)]
    assert dataset.threads == {threading.current_thread()}


def test_invalid_uses_are_refused(publish_objects, dataset):
    version = publish_objects(OBJECTS)
    windows = create_dataset(loading, version)
    with pytest.raises(tidepool.InvalidArgumentError, match="step must be at least 5, got 4"):
        Loader(windows, 4, state=windows.state_dict(), first_step=5).read_batch(4)
    with pytest.raises(tidepool.InvalidArgumentError, match="too few for drop_last"):
        Loader(windows, 71, drop_last=True)
    with pytest.raises(tidepool.InvalidArgumentError, match="another sample order"):
        Loader(windows, 4, state=windows.state_dict() | {"seed": 4})
    with pytest.raises(tidepool.ConflictError, match="may each get another version"):
        Loader(create_dataset(loading, dataset, rank=0, world_size=2), 4)
    with pytest.raises(tidepool.InvalidArgumentError, match=r"use the class of tidepool\.torch"):
        tidepool.torch.DataLoader(windows)
    with pytest.raises(tidepool.InvalidArgumentError, match=r"Dataset of tidepool\.torch"):
        tidepool.torch.MixtureDataset({"a": windows}, {"a": 1})

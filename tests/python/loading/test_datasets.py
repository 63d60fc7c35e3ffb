import io
import itertools
import multiprocessing
import threading
import weakref

import numpy as np
import pytest
import torch
from torchdata.stateful_dataloader import StatefulDataLoader

import tidepool
from tidepool.loading._permutation import Permutation
from tidepool.loading._receiver import BatchReceiver
from tidepool.torch import DataLoader, ShardDataset, TokenWindowDataset

WINDOW_LENGTH = 10
# Each token is its own index, so a window is identified by its first token.
SHARDS = np.split(np.arange(1034, dtype=np.uint16), [305, 305, 309, 700])
WINDOW_STARTS = [
    int(shard[index])
    for shard in SHARDS
    for index in range(0, len(shard) - WINDOW_LENGTH + 1, WINDOW_LENGTH)
]


@pytest.fixture
def version(publish_objects):
    return publish_objects({f"shard-{index}": shard for index, shard in enumerate(SHARDS)})


def make_rank_datasets(version, world_size, **options):
    return [
        TokenWindowDataset(version, WINDOW_LENGTH, rank=rank, world_size=world_size, **options)
        for rank in range(world_size)
    ]


def get_window_starts(batches):
    if isinstance(batches, TokenWindowDataset):
        batches = DataLoader(batches, batch_size=None)
    windows = torch.cat([batch.reshape(-1, WINDOW_LENGTH) for batch in batches])
    assert (windows.diff() == 1).all()
    return windows[:, 0].tolist()


@pytest.mark.parametrize("size", [1, 2, 63, 64, 65, 10_007])
def test_permutation_is_a_bijection(size):
    indexes = Permutation(size, seed=1, epoch=2).map_positions(np.arange(size, dtype=np.uint64))
    assert sorted(indexes) == list(range(size))


def test_permutation_spreads_consecutive_positions_evenly():
    size = 40_000_000_000
    indexes = Permutation(size, seed=0, epoch=0).map_positions(np.arange(100_000, dtype=np.uint64))
    counts, _ = np.histogram(indexes, bins=10, range=(0, size))
    assert counts.sum() == 100_000
    assert abs(counts - 10_000).max() < 500


def test_order_depends_only_on_seed_and_epoch(version):
    dataset = TokenWindowDataset(version, WINDOW_LENGTH)
    first_epoch, second_epoch = get_window_starts(dataset), get_window_starts(dataset)
    assert sorted(first_epoch) == sorted(second_epoch) == WINDOW_STARTS
    assert WINDOW_STARTS != first_epoch != second_epoch
    assert get_window_starts(TokenWindowDataset(version, WINDOW_LENGTH, seed=1)) != first_epoch
    other_dataset = TokenWindowDataset(version.info.path, WINDOW_LENGTH)
    other_dataset.set_epoch(1)
    assert get_window_starts(other_dataset) == second_epoch


def test_stride_and_header_select_windows(version):
    dataset = TokenWindowDataset(
        version, WINDOW_LENGTH, keys=["shard-0"], stride=9, header_size=14, shuffle=False
    )
    assert get_window_starts(dataset) == list(range(7, 296, 9))


def test_ranks_partition_the_epoch(version):
    datasets = make_rank_datasets(version, 4, drop_last=False)
    assert sorted(itertools.chain(*map(get_window_starts, datasets))) == WINDOW_STARTS
    for dataset in make_rank_datasets(version, 4):
        assert len(get_window_starts(dataset)) == len(dataset) == len(WINDOW_STARTS) // 4


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_persistent_workers_keep_the_order_across_epochs(version, start_method):
    reference, dataset = (TokenWindowDataset(version, WINDOW_LENGTH) for _ in range(2))
    loader = DataLoader(
        dataset,
        batch_size=4,
        num_workers=2,
        multiprocessing_context=start_method,
        persistent_workers=True,
    )
    for _ in range(2):
        assert get_window_starts(loader) == get_window_starts(reference)


@pytest.mark.parametrize(("old_worker_count", "new_worker_count"), [(0, 2), (3, 0)])
def test_resume_at_another_world_size_reads_each_sample_once(
    version, old_worker_count, new_worker_count
):
    window_starts, states = [], []
    for dataset in make_rank_datasets(version, 2):
        loader = DataLoader(dataset, batch_size=4, num_workers=old_worker_count)
        window_starts += get_window_starts(itertools.islice(loader, 5))
        states.append(dataset.state_dict())
    assert states[0] == states[1]

    for dataset in make_rank_datasets(version, 3, drop_last=False):
        dataset.load_state_dict(states[0])
        dataset.set_epoch(0)
        window_starts += get_window_starts(
            DataLoader(dataset, batch_size=5, num_workers=new_worker_count)
        )
    assert sorted(window_starts) == WINDOW_STARTS


class WrappingDataset(torch.utils.data.IterableDataset):
    def __init__(self, dataset):
        self.dataset = dataset

    def __iter__(self):
        yield from self.dataset


class ShiftedDataset(TokenWindowDataset):
    def __iter__(self):
        for window in super().__iter__():
            yield window + 1


@pytest.mark.parametrize(
    "create_iterable",
    [
        lambda dataset: dataset,
        lambda dataset: DataLoader(dataset).dataset,
        lambda dataset: DataLoader(WrappingDataset(dataset)),
        lambda dataset: DataLoader(ShiftedDataset(dataset.version, WINDOW_LENGTH), None),
        lambda dataset: DataLoader(torch.utils.data.ChainDataset([dataset, dataset])),
        torch.utils.data.DataLoader,
        lambda dataset: torch.utils.data.DataLoader(dataset, num_workers=1),
        lambda dataset: torch.utils.data.DataLoader(DataLoader(dataset).dataset),
        StatefulDataLoader,
    ],
)
def test_pass_without_the_loader_names_the_upgrade_step(version, create_iterable):
    with pytest.raises(tidepool.ConflictError, match=r"tidepool\.torch\.DataLoader.*get_samples"):
        next(iter(create_iterable(TokenWindowDataset(version, WINDOW_LENGTH))))


def test_samples_are_map_style_and_ignore_rank_and_position(version):
    dataset = TokenWindowDataset(version, WINDOW_LENGTH, rank=1, world_size=2)
    next(iter(DataLoader(dataset)))
    state, samples = dataset.state_dict(), dataset.get_samples()
    assert get_window_starts(samples) == WINDOW_STARTS
    assert get_window_starts([samples[-1]]) == WINDOW_STARTS[-1:]
    sampler = torch.utils.data.DistributedSampler(samples, 3, 1)
    loader = torch.utils.data.DataLoader(samples, 4, sampler=sampler, num_workers=2)
    assert get_window_starts(loader) == [WINDOW_STARTS[index] for index in sampler]
    assert dataset.state_dict() == state


def test_second_loader_does_not_move_the_first(version):
    reference = get_window_starts(TokenWindowDataset(version, WINDOW_LENGTH))
    dataset = TokenWindowDataset(version, WINDOW_LENGTH)
    loader = DataLoader(dataset, batch_size=4)
    next(iter(loader))
    state = loader.state_dict()
    assert get_window_starts(dataset) == reference[4:]
    assert loader.state_dict() == state
    with pytest.raises(tidepool.ConflictError, match="call state_dict on the loader"):
        dataset.state_dict()
    with pytest.raises(tidepool.ConflictError, match="another loader of this dataset"):
        next(iter(loader))
    loader.load_state_dict(state)
    assert get_window_starts(loader) == reference[4:]
    assert dataset.state_dict() == loader.state_dict()


def test_loader_refuses_a_position_that_another_moved_after_its_creation(version):
    dataset = TokenWindowDataset(version, WINDOW_LENGTH)
    loader = DataLoader(dataset, batch_size=4)
    next(iter(DataLoader(dataset)))
    with pytest.raises(tidepool.ConflictError, match="another loader has moved"):
        next(iter(loader))


@pytest.mark.parametrize("key", ["index.json", "shard.idx", "README"])
def test_object_of_another_type_is_refused(publish_objects, key):
    version = publish_objects({"shard.bin": SHARDS[0], key: b"{}" * 20, "_SUCCESS": b""})
    with pytest.raises(tidepool.InvalidArgumentError, match=f"{key}.*prefix or keys"):
        TokenWindowDataset(version, WINDOW_LENGTH)
    dataset = TokenWindowDataset(version, WINDOW_LENGTH, keys=["shard.bin"], shuffle=False)
    assert get_window_starts(dataset) == WINDOW_STARTS[:30]


def test_locate_sample_accepts_a_negative_index(publish_objects):
    version = publish_objects({"0.bin": SHARDS[0], "1.bin": SHARDS[0]})
    for dataset in (ShardDataset(version), TokenWindowDataset(version, WINDOW_LENGTH)):
        count = dataset.sample_count
        assert dataset.locate_sample(-1) == dataset.locate_sample(count - 1)
        assert dataset.locate_sample(-count) == dataset.locate_sample(0)
        for index in (-count - 1, count):
            with pytest.raises(IndexError):
                dataset.locate_sample(index)


@pytest.mark.parametrize("name", ["window_length", "stride", "header_size"])
def test_numpy_integer_argument_equals_a_python_integer(publish_objects, name):
    version = publish_objects({"0.bin": SHARDS[0]})
    options = {"window_length": WINDOW_LENGTH, "stride": 4, "header_size": 2}
    expected = TokenWindowDataset(version, **options)
    dataset = TokenWindowDataset(version, **options | {name: np.int64(options[name])})
    assert dataset.state_dict() == expected.state_dict()
    state, value = expected.state_dict(), options[name]
    released_text = state["fingerprint"].replace(f"{name}={value}", f"{name}=np.int64({value})")
    dataset.load_state_dict(state | {"fingerprint": released_text})
    assert get_window_starts(dataset) == get_window_starts(expected)


def encode_npy(array):
    file = io.BytesIO()
    np.save(file, array)
    return file.getvalue()


def test_npy_header_is_not_read_as_tokens(publish_objects):
    version = publish_objects({"shard.npy": encode_npy(SHARDS[0])})
    for options in [{}, {"header_size": 128, "dtype": "uint8"}]:
        with pytest.raises(tidepool.InvalidArgumentError, match="uint16 and header_size=128"):
            TokenWindowDataset(version, WINDOW_LENGTH, **options)
    dataset = TokenWindowDataset(version, WINDOW_LENGTH, header_size=128, shuffle=False)
    assert get_window_starts(dataset) == WINDOW_STARTS[:30]


def test_npy_header_among_many_raw_objects_is_refused_when_read(publish_objects):
    objects = {f"{index:03}.npy": SHARDS[0] for index in range(100)}
    version = publish_objects(objects | {"001.npy": encode_npy(SHARDS[0])})
    with pytest.raises(tidepool.InvalidArgumentError, match=r"001\.npy.*header_size=128"):
        list(DataLoader(TokenWindowDataset(version, 100), batch_size=50))
    with pytest.raises(tidepool.InvalidArgumentError, match="header_size=128"):
        TokenWindowDataset(version, 1).get_samples()[len(SHARDS[0]) + 63]


@pytest.mark.parametrize("extension", [".npy", ".bin"])
def test_no_window_of_a_shard_with_another_dtype_is_delivered(publish_objects, extension):
    shards = [np.arange(100, dtype=np.uint32 if index == 1 else np.uint16) for index in range(40)]
    version = publish_objects(
        {f"{index:02}{extension}": encode_npy(shard) for index, shard in enumerate(shards)}
    )
    samples = TokenWindowDataset(version, WINDOW_LENGTH, header_size=128).get_samples()
    for index in (15, 10):
        with pytest.raises(tidepool.InvalidArgumentError, match="needs dtype=uint32"):
            samples[index]
    assert samples[-1].tolist() == list(range(90, 100))


@pytest.mark.parametrize("key", ["0.sha256", "0.md5sum", "1.u32"])
def test_extensions_with_digits_are_file_types(publish_objects, key):
    with pytest.raises(tidepool.InvalidArgumentError, match="different file types"):
        TokenWindowDataset(publish_objects({"0.u16": SHARDS[0], key: b"0" * 64}), WINDOW_LENGTH)
    version = publish_objects({f"tokens.part{index}": SHARDS[0] for index in (1, 2)})
    assert len(TokenWindowDataset(version, WINDOW_LENGTH)) == 60


def test_set_of_keys_has_the_sorted_order(publish_objects):
    keys = [f"{index:02}" for index in range(20)]
    dataset = ShardDataset(publish_objects(dict.fromkeys(keys, b"x")), keys=set(keys))
    assert [shard.key for shard in dataset.get_samples()] == keys


def test_state_of_other_content_or_seed_is_refused(version, publish_objects):
    state = ShardDataset(version).state_dict()
    changed = publish_objects({f"shard-{index}": shard + 1 for index, shard in enumerate(SHARDS)})
    with pytest.raises(tidepool.InvalidArgumentError, match="fingerprint"):
        ShardDataset(changed).load_state_dict(state)
    with pytest.raises(tidepool.InvalidArgumentError, match="seed"):
        ShardDataset(version, seed=1).load_state_dict(state)


def test_subclass_decodes_its_own_samples(version):
    class FirstTokenDataset(TokenWindowDataset):
        def decode_sample(self, byte_range, data):
            return super().decode_sample(byte_range, data)[0]

    dataset = FirstTokenDataset(version, WINDOW_LENGTH, shuffle=False)
    assert torch.cat(list(DataLoader(dataset, batch_size=8))).tolist() == WINDOW_STARTS


def test_dataset_attribute_of_loader_controls_the_position(version):
    reference = get_window_starts(TokenWindowDataset(version, WINDOW_LENGTH))
    loader = DataLoader(TokenWindowDataset(version, WINDOW_LENGTH), batch_size=4)
    next(iter(loader))
    state = loader.dataset.state_dict()
    assert get_window_starts(loader) == reference[4:]
    loader.dataset.set_epoch(0)
    assert get_window_starts(loader) == reference
    loader.dataset.load_state_dict(state)
    assert get_window_starts(loader) == reference[4:]


def test_loader_keeps_no_reference_to_a_batch(version):
    batches = iter(DataLoader(TokenWindowDataset(version, WINDOW_LENGTH), 4, num_workers=1))
    reference = weakref.ref(next(batches))
    assert reference() is None


def test_receiver_takes_exactly_one_batch_ahead():
    consumed = threading.Semaphore(0)
    indexes = []

    def iterate_indexes():
        for index in range(3):
            indexes.append(index)
            consumed.release()
            yield index

    receiver = BatchReceiver(iterate_indexes())
    assert next(receiver) == 0
    assert all(consumed.acquire(timeout=30) for _ in range(2))
    receiver.release_batches()
    assert indexes == [0, 1]


def test_error_of_a_worker_follows_the_earlier_batches(version):
    def collate_first_windows(samples):
        if samples[0][0] >= 8 * WINDOW_LENGTH:
            raise ValueError("third batch")
        return samples

    dataset = TokenWindowDataset(version, WINDOW_LENGTH, shuffle=False)
    loader = DataLoader(dataset, 4, num_workers=2, collate_fn=collate_first_windows)
    batches = iter(loader)
    assert len(list(itertools.islice(batches, 2))) == 2
    with pytest.raises(ValueError, match="third batch"):
        next(batches)
    assert loader.state_dict()["position"] == 8


def test_abandoned_pass_stops_its_workers(version):
    earlier_children = set(multiprocessing.active_children())
    batches = iter(DataLoader(TokenWindowDataset(version, WINDOW_LENGTH), 4, num_workers=2))
    next(batches)
    assert len(set(multiprocessing.active_children()) - earlier_children) == 2
    del batches
    assert set(multiprocessing.active_children()) <= earlier_children


def test_later_pass_takes_over_persistent_workers(version):
    reference = get_window_starts(DataLoader(TokenWindowDataset(version, WINDOW_LENGTH), 4))
    dataset = TokenWindowDataset(version, WINDOW_LENGTH)
    loader = DataLoader(dataset, 4, num_workers=2, persistent_workers=True)
    batches = iter(loader)
    next(batches)
    assert get_window_starts(loader) == reference[4:]
    with pytest.raises(tidepool.ConflictError, match="another iterator"):
        next(batches)


def test_shard_dataset_yields_each_object(version):
    shards = list(DataLoader(ShardDataset(version), batch_size=None, num_workers=2))
    assert sorted(shards) == [
        (f"shard-{index}", shard.tobytes()) for index, shard in enumerate(SHARDS)
    ]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"dtype": "uint32"}, "shard-0.*610 bytes"),
        ({"dtype": "float16"}, "integer"),
        ({"prefix": "missing"}, "0 samples"),
        ({"rank": 2, "world_size": 2}, "rank=2"),
        ({"stride": 0}, "stride"),
    ],
)
def test_invalid_option_is_named(version, options, message):
    with pytest.raises(tidepool.InvalidArgumentError, match=message):
        TokenWindowDataset(version, WINDOW_LENGTH, **options)


@pytest.mark.parametrize("worker_count", [0, 2])
@pytest.mark.parametrize(("dtype", "window_length"), [("<u2", 5), (">u4", 30_000), ("<u8", 30_000)])
def test_default_batch_equals_the_stacked_samples(
    publish_objects, worker_count, dtype, window_length
):
    """Small batches leave a worker in its pipe, and large ones in shared memory."""
    tokens = np.random.default_rng(0).bytes(7 * window_length * np.dtype(dtype).itemsize)
    version = publish_objects({"0.bin": tokens})
    batches, expected = (
        list(DataLoader(dataset, 4, num_workers=worker_count, collate_fn=collate_fn))
        for collate_fn in (None, torch.stack)
        for dataset in [TokenWindowDataset(version, window_length, dtype=dtype)]
    )
    torch.testing.assert_close(batches, expected)

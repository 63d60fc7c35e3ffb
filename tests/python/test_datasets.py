import itertools

import numpy as np
import pytest
import torch

import tidepool
from tidepool.torch import DataLoader, ShardDataset, TokenWindowDataset
from tidepool.torch._permutation import Permutation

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
    assert sorted(get_window_starts(itertools.chain(*datasets))) == WINDOW_STARTS
    for dataset in make_rank_datasets(version, 4):
        assert len(list(dataset)) == len(dataset) == len(WINDOW_STARTS) // 4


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


def test_state_is_refused_after_untracked_workers(version):
    dataset = TokenWindowDataset(version, WINDOW_LENGTH)
    loader = torch.utils.data.DataLoader(dataset, batch_size=4, num_workers=2)
    assert sorted(get_window_starts(loader)) == WINDOW_STARTS
    with pytest.raises(tidepool.ConflictError, match=r"tidepool\.torch\.DataLoader"):
        dataset.state_dict()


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
    assert get_window_starts(loader.dataset) == reference[4:]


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

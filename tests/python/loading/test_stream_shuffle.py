"""The shuffle that gives each block to one rank."""

import itertools

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import tidepool
from tests.python.loading.test_sample_order import (
    SHARD_WINDOW_COUNTS,
    WINDOW_COUNT,
    WINDOW_LENGTH,
    AnnouncementLog,
    list_indexes,
    read_indexes,
    seeded,
)
from tidepool.loading._order import BlockQuery, DatasetOrder
from tidepool.loading._streams import choose_stream_lengths
from tidepool.torch import DataLoader, MixtureDataset, TokenWindowDataset

STREAM_COUNT = 8
BLOCK_LENGTH = 8

orders = st.builds(
    DatasetOrder,
    sample_count=st.integers(1, 400),
    fingerprint=st.just(""),
    seed=st.integers(0, 5),
    shuffle=st.just(True),
    block_length=st.integers(1, 9),
    group_length=st.just(0),
    stream_count=st.integers(1, 12),
)


@pytest.fixture
def version(publish_objects):
    tokens = np.arange(WINDOW_COUNT * WINDOW_LENGTH, dtype=np.uint16)
    shards = np.split(tokens, np.cumsum(SHARD_WINDOW_COUNTS[:-1]) * WINDOW_LENGTH)
    return publish_objects({str(index): shard for index, shard in enumerate(shards)})


def create_dataset(version, **options):
    options = {"shuffle": "streams", "stream_count": STREAM_COUNT} | options
    return TokenWindowDataset(version, WINDOW_LENGTH, **options)


@seeded
@given(order=orders, epoch=st.integers(0, 2))
def test_order_is_a_bijection_whose_streams_finish_each_block(order, epoch):
    indexes = list_indexes(order, epoch)
    assert sorted(indexes) == list(range(order.sample_count))
    for stream in range(order.stream_count):
        samples = indexes[stream :: order.stream_count]
        runs = itertools.groupby(index // order.block_length for index in samples)
        assert len(list(runs)) <= len(samples) // order.block_length + 4


@seeded
@given(order=orders, world_size=st.integers(1, 4), stride=st.integers(1, 50), data=st.data())
def test_ranks_list_each_block_before_its_first_sample(order, world_size, stride, data):
    indexes, listed = list_indexes(order, 1), []
    start = data.draw(st.just(0) | st.integers(0, order.sample_count - 1))
    for position in range(start, order.sample_count, stride):
        positions = range(position, min(position + stride, order.sample_count))
        for rank in range(world_size):
            listed += order.list_blocks(
                BlockQuery(1, positions, position == start, rank, world_size)
            )
        assert set(itertools.chain(*listed)) >= set(indexes[position : position + stride])


def test_order_and_default_lengths_are_stable():
    """Saved states, and runs that resume by skipping, depend on them."""
    sizes = [1 << 20, 2 << 30, 1 << 40, 600 * 10**12, 2 * 10**15]
    lengths = [choose_stream_lengths(size >> 14, 1 << 14, None) for size in sizes]
    assert lengths == [(1, 64), (64, 128), (64, 1024), (64, 32768), (64, 131072)]
    order = DatasetOrder(40_000_000_001, "", 7, True, block_length=64, stream_count=32768)
    positions = np.array([0, 1, 32768, 40_000_000_000], np.uint64)
    assert order.map_positions(3, positions).tolist() == [
        33977702042,
        36531356028,
        33977702017,
        19850357682,
    ]


def test_state_resumes_at_any_world_size_and_keeps_its_shuffle(version):
    expected = read_indexes(create_dataset(version))
    assert sorted(expected) == list(range(WINDOW_COUNT))
    indexes, state = [], create_dataset(version).state_dict()
    for world_size, shuffle in [(4, "streams"), (3, True), (16, "full"), (1, "streams")]:
        options = {"world_size": world_size, "shuffle": shuffle, "stream_count": None}
        datasets = [create_dataset(version, rank=rank, **options) for rank in range(world_size)]
        for dataset in datasets:
            dataset.load_state_dict(state)
        indexes += itertools.chain(
            *zip(*(read_indexes(item, 3, 5) for item in datasets), strict=True)
        )
        state = datasets[0].state_dict()
    assert indexes == expected[:360]


def test_state_of_the_block_shuffle_replaces_streams(version):
    read_indexes(original := TokenWindowDataset(version, WINDOW_LENGTH), batch_count=3)
    (resumed := create_dataset(version)).load_state_dict(original.state_dict())
    assert read_indexes(resumed) == read_indexes(original)


def test_mixture_continues_the_streams_of_each_source(version):
    def create_mixture():
        datasets = {key: create_dataset(version, keys=[key]) for key in "02"}
        return MixtureDataset(datasets, {"0": 1, "2": 2})

    indexes = read_indexes(first := create_mixture(), 5, 20)
    (resumed := create_mixture()).load_state_dict(first.state_dict())
    indexes += read_indexes(resumed, 7, 20)
    drawn = [index for index in indexes if index < SHARD_WINDOW_COUNTS[0]]
    assert drawn == read_indexes(create_dataset(version, keys=["0"]))[: len(drawn)]


@pytest.mark.parametrize("position", [0, 131])
def test_rank_loads_exactly_its_blocks_to_its_host_before_it_reads(version, monkeypatch, position):
    log = AnnouncementLog(monkeypatch, 0.25)
    loader = DataLoader(create_dataset(version, rank=1, world_size=4), 3)
    loader.load_state_dict(loader.state_dict() | {"position": position})
    log.run_steps(loader, (WINDOW_COUNT - position) // 12 - 8)
    first_times = {}
    for index, announcement_time, _ in log.list_announcements(is_block=False):
        first_times.setdefault(index, announcement_time)
    for index, (read_time,) in log.read_times.items():
        assert first_times[index] <= max(0, read_time - 0.5)
    for index, announcement_time in first_times.items():
        assert first_times[index - index % BLOCK_LENGTH] == announcement_time
    assert len(first_times) <= len(log.read_times) + 6 * BLOCK_LENGTH


def test_rank_that_shares_its_blocks_loads_only_its_samples(version, monkeypatch):
    log = AnnouncementLog(monkeypatch, 0.25)
    log.run_steps(DataLoader(create_dataset(version, rank=1, world_size=3), 3), 50)
    announced = {index for index, _, _ in log.list_announcements(is_block=False)}
    assert len(log.read_times) <= len(announced) <= len(log.read_times) + 15


@pytest.mark.parametrize("options", [{"stream_count": 0}, {"shuffle": True}])
def test_invalid_stream_count_is_refused(version, options):
    with pytest.raises(tidepool.InvalidArgumentError, match="stream_count"):
        create_dataset(version, **options)

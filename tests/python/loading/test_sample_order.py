"""The block shuffle and the announcements."""

import itertools
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import tidepool
from tidepool.loading import _announcer, _order
from tidepool.loading._order import BlockQuery, DatasetOrder
from tidepool.loading._sampler import Sampler
from tidepool.torch import DataLoader, MixtureDataset, TokenWindowDataset

WINDOW_LENGTH = 4
BLOCK_LENGTH = 8
SHARD_WINDOW_COUNTS = [500, 2, 522]
WINDOW_COUNT = sum(SHARD_WINDOW_COUNTS)

seeded = settings(max_examples=200, derandomize=True, database=None, deadline=None)
orders = st.builds(
    DatasetOrder,
    sample_count=st.integers(1, 300),
    fingerprint=st.just(""),
    seed=st.integers(0, 5),
    shuffle=st.booleans(),
    block_length=st.integers(2, 9),
    group_length=st.integers(9, 80),
)


def list_indexes(order, epoch):
    return order.map_positions(epoch, np.arange(order.sample_count, dtype=np.uint64)).tolist()


@seeded
@given(order=orders, epoch=st.integers(0, 2))
def test_block_shuffle_is_a_bijection_whose_groups_span_few_blocks(order, epoch):
    indexes = list_indexes(order, epoch)
    assert sorted(indexes) == list(range(order.sample_count))
    for group in itertools.batched(indexes, order.group_length):
        blocks = {index // order.block_length for index in group}
        assert len(blocks) <= order.group_length // order.block_length + 3


@seeded
@given(order=orders, world_size=st.integers(1, 4), stride=st.integers(1, 50), data=st.data())
def test_ranks_list_each_block_before_its_first_sample(order, world_size, stride, data):
    indexes = list_indexes(order, 1)
    start = data.draw(st.just(0) | st.integers(0, order.sample_count - 1))
    listed = Counter()
    for position in range(start, order.sample_count, stride):
        positions = range(position, min(position + stride, order.sample_count))
        for rank in range(world_size):
            query = BlockQuery(1, positions, position == start, rank, world_size)
            listed.update(itertools.chain(*order.list_blocks(query)))
        assert listed.keys() >= set(indexes[position : position + stride])
    assert set(listed.values()) == {1}


def test_block_order_is_stable():
    """Saved states depend on it."""
    order = DatasetOrder(40_000_000_000, "", 7, True, block_length=128, group_length=65_537)
    positions = np.array([0, 1, 39_999_999_999], np.uint64)
    assert order.map_positions(3, positions).tolist() == [31339294863, 5269531267, 4105054789]


@pytest.fixture
def version(publish_objects, monkeypatch):
    """Its windows start with multiples of WINDOW_LENGTH, and form 16 groups of 8 blocks."""
    monkeypatch.setattr(_order, "_BLOCK_SIZE", 2 * WINDOW_LENGTH * BLOCK_LENGTH)
    monkeypatch.setattr(_order, "_MIN_GROUP_SIZE", 1)
    tokens = np.arange(WINDOW_COUNT * WINDOW_LENGTH, dtype=np.uint16)
    shards = np.split(tokens, np.cumsum(SHARD_WINDOW_COUNTS[:-1]) * WINDOW_LENGTH)
    return publish_objects({str(index): shard for index, shard in enumerate(shards)})


def read_indexes(dataset, batch_size=4, batch_count=None):
    batches = itertools.islice(DataLoader(dataset, batch_size), batch_count)
    return [int(window[0]) // WINDOW_LENGTH for batch in batches for window in batch]


def test_default_order_has_blocks_and_ignores_the_world_size(version):
    expected = read_indexes(TokenWindowDataset(version, WINDOW_LENGTH))
    assert sorted(expected) == list(range(WINDOW_COUNT))
    assert len({index // BLOCK_LENGTH for index in expected[:64]}) == 8
    full = read_indexes(TokenWindowDataset(version, WINDOW_LENGTH, shuffle="full"))
    assert len({index // BLOCK_LENGTH for index in full[:64]}) > 40
    for rank in range(4):
        dataset = TokenWindowDataset(version, WINDOW_LENGTH, rank=rank, world_size=4)
        assert read_indexes(dataset, 3) == expected[rank::4]


@pytest.mark.parametrize(("old_shuffle", "new_shuffle"), [("full", True), (True, True)])
def test_resumed_run_keeps_its_shuffle(version, monkeypatch, old_shuffle, new_shuffle):
    dataset = TokenWindowDataset(version, WINDOW_LENGTH, shuffle=old_shuffle)
    read_indexes(dataset, batch_count=30)
    monkeypatch.setattr(_order, "_MIN_GROUP_COUNT", 3)
    resumed = TokenWindowDataset(version, WINDOW_LENGTH, shuffle=new_shuffle)
    resumed.load_state_dict(dataset.state_dict())
    for _ in range(2):
        assert read_indexes(resumed) == read_indexes(dataset)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without a state, nothing names the earlier order"
)
def test_run_that_began_with_the_full_shuffle_resumes_by_skipping(version):
    indexes = read_indexes(TokenWindowDataset(version, WINDOW_LENGTH, shuffle="full"), 4, 30)
    indexes += read_indexes(TokenWindowDataset(version, WINDOW_LENGTH))[len(indexes) :]
    assert sorted(indexes) == list(range(WINDOW_COUNT))


class AnnouncementLog:
    """Records announcements with a clock that advances by `step_seconds` a step."""

    def __init__(self, monkeypatch, step_seconds):
        self.now, self.entries, self.read_times = 0.0, [], {}
        self._step_seconds = step_seconds
        prefetch, submit = tidepool.Version.prefetch, ThreadPoolExecutor.submit

        def record_ranges(version, ranges, *, needed_in, to_this_host=True):
            ranges = list(ranges)
            times = self.now, self.now + needed_in
            self.entries += [(to_this_host, *item, *times) for item in ranges]
            prefetch(version, ranges, needed_in=needed_in, to_this_host=to_this_host)

        def submit_and_wait(executor, *arguments):
            future = submit(executor, *arguments)
            future.result()
            return future

        monkeypatch.setattr(tidepool.Version, "prefetch", record_ranges)
        monkeypatch.setattr(ThreadPoolExecutor, "submit", submit_and_wait)
        monkeypatch.setattr(_announcer, "time", self)

    def monotonic(self):
        return self.now

    def run_steps(self, loader, step_count):
        for batch in itertools.islice(itertools.chain(*[loader] * 3), step_count):
            for window in batch:
                self.read_times.setdefault(int(window[0]) // WINDOW_LENGTH, []).append(self.now)
            self.now += self._step_seconds

    def list_announcements(self, is_block):
        """Returns the index, announcement time and deadline of each window."""
        result, size = [], 2 * WINDOW_LENGTH
        for to_this_host, key, offset, length, *times in self.entries:
            first = sum(SHARD_WINDOW_COUNTS[: int(key)]) + offset // size
            if to_this_host != is_block:
                result += [(index, *times) for index in range(first, first + length // size)]
        return result


@pytest.mark.parametrize("step_seconds", [0.25, 2])
def test_samples_are_announced_once_by_time_across_epochs(version, monkeypatch, step_seconds):
    log = AnnouncementLog(monkeypatch, step_seconds)
    loader = DataLoader(TokenWindowDataset(version, WINDOW_LENGTH, shuffle="full"), 4)
    log.run_steps(loader, 2 * len(loader))
    announcements = log.list_announcements(is_block=False)
    assert not log.list_announcements(is_block=True)
    second_epoch = announcements[WINDOW_COUNT : 2 * WINDOW_COUNT]
    assert sorted(index for index, _, _ in second_epoch) == list(range(WINDOW_COUNT))
    for index, announcement_time, deadline in second_epoch:
        assert 40 <= log.read_times[index][1] - announcement_time <= 46
        assert 0 <= log.read_times[index][1] - deadline <= 0.5


@pytest.mark.parametrize("is_mixture", [False, True])
def test_blocks_are_announced_before_their_samples_and_repeated_while_in_use(
    version, monkeypatch, is_mixture
):
    log = AnnouncementLog(monkeypatch, 1)
    for rank in range(2):
        log.now = 0.0
        options = {"rank": rank, "world_size": 2}
        dataset = TokenWindowDataset(version, WINDOW_LENGTH, keys=["0", "2"], **options)
        if is_mixture:
            parts = {key: TokenWindowDataset(version, WINDOW_LENGTH, keys=[key]) for key in "02"}
            dataset = MixtureDataset(parts, {"0": 1, "2": 2}, **options)
        log.run_steps(DataLoader(dataset, 2), 100)
    blocks = log.list_announcements(is_block=True)
    block_times = {}
    for index, announcement_time, _ in blocks:
        block_times.setdefault(index, []).append(announcement_time)
    assert all(times == sorted(times) for times in block_times.values())  # One rank announces it.
    for index, announcement_time, _ in log.list_announcements(is_block=False):
        assert announcement_time - block_times[index][0] >= (30 if announcement_time > 40 else 0)
    for index, (read_time,) in log.read_times.items():
        assert any(0 <= read_time - time <= 2 for time in block_times[index])


@pytest.mark.parametrize(("worker_count", "step_count"), [(0, 4), (1, 1), (2, 0)])
def test_samples_of_blocks_are_announced_only_for_their_last_hop(
    version, monkeypatch, worker_count, step_count
):
    step_seconds = _announcer._LAST_HOP_SECONDS / 4
    log = AnnouncementLog(monkeypatch, step_seconds)
    sampler = Sampler(TokenWindowDataset(version, WINDOW_LENGTH), 4, False, worker_count, 2)
    current = sampler.start_pass()
    for _ in itertools.islice(sampler.iterate_batches(current.order, current.schedule), 30):
        log.now += step_seconds
    announcements = log.list_announcements(is_block=False)
    distances = {(end - start) / step_seconds for _, start, end in announcements if start > 5}
    assert distances == ({step_count} if step_count else set())


def run_queued_pass(version, log, step_seconds):
    """Requests batches five steps ahead, as two workers do, and returns the order."""
    sampler = Sampler(TokenWindowDataset(version, WINDOW_LENGTH), 4, False, 2, 2)
    current = sampler.start_pass()
    requests, results = itertools.tee(sampler.iterate_batches(current.order, current.schedule))
    list(itertools.islice(requests, 5))
    for _ in sampler.track_batches(current, itertools.zip_longest(requests, results)):
        log.now += step_seconds
    return current.order


def test_deadlines_in_the_next_epoch_allow_for_the_queues(version, monkeypatch):
    log = AnnouncementLog(monkeypatch, 2)
    order = run_queued_pass(version, log, 2)
    queued = set(order.map_positions(1, np.arange(20, dtype=np.uint64)).tolist())
    last_deadlines = {index: end for index, _, end in log.list_announcements(is_block=True)}
    assert all(last_deadlines[index] >= log.now for index in queued)


def test_initial_step_time_announces_no_samples_beyond_the_queues(version, monkeypatch):
    log = AnnouncementLog(monkeypatch, 2)
    run_queued_pass(version, log, 2)
    assert all(time >= log.now - 2 for _, time, _ in log.list_announcements(is_block=False))


def test_first_batch_of_the_next_epoch_is_announced_despite_the_queues(version, monkeypatch):
    log = AnnouncementLog(monkeypatch, 2)
    order = run_queued_pass(version, log, 2)
    announced = [index for index, _, _ in log.list_announcements(is_block=False)]
    assert announced[-4:] == order.map_positions(1, np.arange(4, dtype=np.uint64)).tolist()


def test_blocks_of_the_next_epoch_are_repeated_before_it_starts(version, monkeypatch):
    log = AnnouncementLog(monkeypatch, 1)
    order = run_queued_pass(version, log, 1)
    blocks = log.list_announcements(is_block=True)
    repeated = {index for index, time, _ in blocks if time >= log.now - 2}
    assert repeated >= set(order.map_positions(1, np.arange(4, dtype=np.uint64)).tolist())


def test_mixture_announces_samples_without_blocks_early(version, monkeypatch):
    log = AnnouncementLog(monkeypatch, 1)
    parts = {
        "blocks": TokenWindowDataset(version, WINDOW_LENGTH, keys=["0"]),
        "full": TokenWindowDataset(version, WINDOW_LENGTH, keys=["2"], shuffle="full"),
    }
    log.run_steps(DataLoader(MixtureDataset(parts, {"blocks": 1, "full": 1}), 2), 30)
    assert max(end - start for _, start, end in log.list_announcements(is_block=False)) >= 10


def test_prefetch_count_limits_announcements(version, monkeypatch):
    log = AnnouncementLog(monkeypatch, 0.01)
    log.run_steps(DataLoader(TokenWindowDataset(version, WINDOW_LENGTH, prefetch_count=0), 4), 20)
    assert not log.entries
    log.run_steps(DataLoader(TokenWindowDataset(version, WINDOW_LENGTH, prefetch_count=8), 4), 20)
    assert 80 <= len(log.list_announcements(is_block=False)) <= 88


def test_loader_reports_the_wait_for_each_batch(version, monkeypatch):
    clock = AnnouncementLog(monkeypatch, 0)
    monkeypatch.setattr(tidepool.torch.loader, "time", clock)
    delays = iter([3, 0, 5])

    def collate_slowly(samples):
        clock.now += next(delays)
        return samples

    loader = DataLoader(TokenWindowDataset(version, WINDOW_LENGTH), 4, collate_fn=collate_slowly)
    waits = []
    for _ in itertools.islice(loader, 3):
        waits.append(loader.wait_seconds)
        clock.now += 100
    assert (waits, loader.total_wait_seconds) == ([3, 0, 5], 8)

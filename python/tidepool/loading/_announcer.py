"""Announces the reads of a rank ahead of time, with deadlines from its measured step rate."""

import contextlib
import dataclasses
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

from tidepool.loading._dataset import LoadableDataset
from tidepool.loading._order import BlockQuery, Order
from tidepool.loading._permutation import Indexes, convert_range
from tidepool.loading._schedule import Cursor, Schedule

_HORIZON_SECONDS = 45.0
# Samples are announced later than their blocks, or each would be a source request of its own.
_BLOCK_TO_SAMPLE_LOOKAHEAD_RATIO = 4
# Samples whose blocks are announced need only their last hop, for which this covers a failover. The
# workers' queues count toward it. More would take the memory that holds the blocks.
_LAST_HOP_SECONDS = 1.0
# The samples of one announcement share a deadline, and are needed within about this time.
_ANNOUNCEMENT_SECONDS = 0.5
# Bounds the memory that the client needs for the announcements of one loader.
_MAX_SAMPLE_COUNT = 1 << 15
_MAX_BLOCK_COUNT = 1 << 14
# The lookahead grows by this many batches a step, so a short pass announces little.
_GROWTH_BATCH_COUNT = 16
_REPEAT_SECONDS = 2.0
_REPEAT_PERIOD_COUNT = 3
_RATE_STEP_COUNT = 256
_INITIAL_STEP_SECONDS = 0.1
# Until then the step time is a guess, by which samples beyond the queues could fill the memory.
_UNMEASURED_STEP_COUNT = 2
# A block is read from for many steps, so it is worth loading even if its first read has begun.
_MIN_BLOCK_LEAD_SECONDS = 1.0
# A rank that has more streams reads their samples singly, because their blocks would fill its host.
_MAX_RANK_STREAM_COUNT = 256


class _Batches(NamedTuple):
    schedule: Schedule
    first_index: int
    batch_count: int


class _Step(NamedTuple):
    """The step of a pass that is computing, and how far ahead the workers request batches."""

    schedule: Schedule
    step_index: int
    seconds: float
    queued_batch_count: int

    def get_lead_seconds(self, batches: _Batches) -> float:
        """Return the time until the first of `batches` is requested.

        The queues drain at the end of a pass, and the next pass fills them at once.
        """
        step_index = max(0, batches.first_index - self.queued_batch_count)
        if batches.schedule != self.schedule:
            step_index += self.schedule.count_batches()
        return max(0, step_index - self.step_index) * self.seconds


class _Lookahead:
    """Counts the batches that are announced and not yet requested."""

    def __init__(self) -> None:
        self._batch_count = 0

    def extend_batches(
        self, schedule: Schedule, batch_index: int, target_count: int, step_seconds: float
    ) -> Iterator[_Batches]:
        """Yield the batches to announce before the step `batch_index`, in at most two epochs."""
        next_epoch = schedule._replace(start=Cursor(schedule.start.epoch + 1))
        target_count = min(target_count, next_epoch.count_batches())
        group_size = max(1, min(int(_ANNOUNCEMENT_SECONDS / step_seconds), target_count // 4))
        while self._batch_count + group_size <= target_count:
            source, first_index = schedule, batch_index + self._batch_count
            if first_index >= schedule.count_batches():
                source, first_index = next_epoch, first_index - schedule.count_batches()
            batch_count = min(group_size, source.count_batches() - first_index)
            yield _Batches(source, first_index, batch_count)
            self._batch_count += batch_count

    def record_requests(self, count: int) -> None:
        self._batch_count = max(0, self._batch_count - count)


@dataclasses.dataclass(frozen=True)
class _Announcement:
    items: Indexes | list[range]  # Samples or blocks.
    deadline: float  # By `time.monotonic`, which the processes of a host share.
    to_this_host: bool = True

    def __call__(self, dataset: LoadableDataset) -> None:
        needed_in = max(0.0, self.deadline - time.monotonic())
        if isinstance(self.items, list):
            if not self.to_this_host:
                needed_in = max(needed_in, _MIN_BLOCK_LEAD_SECONDS)
            dataset.announce_blocks(self.items, needed_in, self.to_this_host)
        else:
            dataset.announce_samples(self.items, needed_in)


class DeferredAnnouncements:
    """Collects the announcements of a dataset that is not thread-safe, for a batch's reader.

    Its `locate_sample` then runs only where PyTorch would call it. Another thread, or the parent of
    a forked worker, would share the offset of an index file with the reader.
    """

    def __init__(self) -> None:
        self._announcements: deque[_Announcement] = deque()

    def announce_samples(self, indexes: Indexes, needed_in: float) -> None:
        self._announcements.append(_Announcement(indexes, time.monotonic() + needed_in))

    def announce_blocks(self, blocks: list[range], needed_in: float, to_this_host: bool) -> None:
        deadline = time.monotonic() + needed_in
        self._announcements.append(_Announcement(blocks, deadline, to_this_host))

    def take_announcements(self) -> list[_Announcement]:
        announcements = []
        with contextlib.suppress(IndexError):  # The thread of an abandoned pass may take some.
            while True:
                announcements.append(self._announcements.popleft())
        return announcements


class _Stream:
    """What has been announced for a sequence of consecutive batches."""

    def __init__(
        self,
        dataset: LoadableDataset | DeferredAnnouncements,
        order: Order,
        max_sample_count: int,
    ) -> None:
        self._dataset = dataset
        self._order = order
        self._max_sample_count = max_sample_count
        self._samples, self._blocks = _Lookahead(), _Lookahead()
        self._step_count = 0
        self._next_repeat_time = -math.inf

    def announce_request(
        self, step: _Step, batch_index: int, skipped_count: int, may_read: threading.Event
    ) -> None:
        """Announce what follows the batch `batch_index`, which is requested during `step`.

        `skipped_count` batches were requested since the previous call. `may_read` is set once the
        blocks in use are announced, so that their samples are no source requests of their own.
        """
        self._record_requests(skipped_count)
        if not self._order.block_length:
            may_read.set()
        schedule, step_seconds = step.schedule, step.seconds
        self._step_count += batch_index >= step.queued_batch_count
        target_count = min(
            int(_HORIZON_SECONDS / step_seconds) + 1, _GROWTH_BATCH_COUNT * (self._step_count + 1)
        )
        if self._order.block_length:
            max_count = -(-_MAX_BLOCK_COUNT * self._order.block_length // schedule.batch_size)
            epoch_batch_count = schedule._replace(start=Cursor(0)).count_batches()
            target_count = min(target_count, max_count, epoch_batch_count)
            self._repeat_blocks(step, batch_index, may_read.set)
            for batches in self._blocks.extend_batches(
                schedule, batch_index, target_count, step_seconds
            ):
                self._announce_blocks(batches, step, includes_started=False)
            target_count = -(-target_count // _BLOCK_TO_SAMPLE_LOOKAHEAD_RATIO)
        if self._has_own_blocks(schedule):
            # Unlike a sample, a block is needed on the host before a worker requests it.
            target_count = math.ceil(_LAST_HOP_SECONDS / step_seconds) + 1
        elif self._order.is_covered_by_blocks:
            last_hop_count = math.ceil(_LAST_HOP_SECONDS / step_seconds) + 1
            if step.queued_batch_count and self._step_count <= _UNMEASURED_STEP_COUNT:
                last_hop_count = 0
            target_count = min(target_count, last_hop_count - step.queued_batch_count)
        self._announce_samples(step, batch_index, target_count)
        self._record_requests(1)

    def announce_next_pass(self, step: _Step) -> None:
        """Announce the start of the next epoch, during a step that requests no batch."""
        batch_count = step.schedule.count_batches()
        if self._order.block_length:
            self._repeat_blocks(step, batch_count)
        # The next pass starts without a queue.
        if batch_count - step.step_index <= math.ceil(_LAST_HOP_SECONDS / step.seconds):
            self._announce_samples(step, batch_count, 1)

    def _record_requests(self, count: int) -> None:
        self._blocks.record_requests(count)
        self._samples.record_requests(count)

    def _announce_samples(self, step: _Step, batch_index: int, target_count: int) -> None:
        target_count = min(target_count, -(-self._max_sample_count // step.schedule.batch_size))
        for batches in self._samples.extend_batches(
            step.schedule, batch_index, target_count, step.seconds
        ):
            if self._has_own_blocks(step.schedule):
                self._announce_own_blocks(batches, step, includes_started=False)
                continue
            source, first_index, batch_count = batches
            positions = convert_range(source.get_batch_positions(first_index, batch_count))
            indexes = self._order.map_positions(source.start.epoch, positions)
            self._dataset.announce_samples(indexes, step.get_lead_seconds(batches))

    def _repeat_blocks(
        self, step: _Step, batch_index: int, on_announced: Callable[[], None] = lambda: None
    ) -> None:
        """Periodically announce the blocks in use and those needed next again.

        Their owner may have failed, or dropped them while the job was paused. Each of their samples
        would then be a source request.
        """
        if time.monotonic() < self._next_repeat_time:
            return
        self._next_repeat_time = time.monotonic() + _REPEAT_SECONDS
        target_count = _REPEAT_PERIOD_COUNT * (int(_REPEAT_SECONDS / step.seconds) + 1)
        upcoming = _Lookahead().extend_batches(
            step.schedule, batch_index, target_count + step.queued_batch_count, step.seconds
        )
        for index, batches in enumerate(upcoming):
            if step.get_lead_seconds(batches) < target_count * step.seconds:
                self._announce_blocks(batches, step, includes_started=not index)
                if not index and self._has_own_blocks(step.schedule):
                    self._announce_own_blocks(batches, step, includes_started=True)
                on_announced()

    def _announce_blocks(self, batches: _Batches, step: _Step, *, includes_started: bool) -> None:
        if blocks := self._order.list_blocks(_create_block_query(batches, includes_started)):
            needed_in = max(step.get_lead_seconds(batches), _MIN_BLOCK_LEAD_SECONDS)
            self._dataset.announce_blocks(blocks, needed_in, False)

    def _has_own_blocks(self, schedule: Schedule) -> bool:
        """Return whether one rank reads all samples of a block, so that its host loads it whole."""
        rank_stream_count, remainder = divmod(self._order.stream_count, schedule.world_size)
        return not remainder and 0 < rank_stream_count <= _MAX_RANK_STREAM_COUNT

    def _announce_own_blocks(
        self, batches: _Batches, step: _Step, *, includes_started: bool
    ) -> None:
        query = _create_block_query(batches, includes_started)
        first_stream = (query.positions.start + query.rank) % query.world_size
        if blocks := self._order.list_blocks(query._replace(rank=first_stream)):
            self._dataset.announce_blocks(blocks, step.get_lead_seconds(batches), True)


class Announcer:
    """Announces the reads of one loader. Consecutive passes share the lookahead."""

    def __init__(
        self, dataset: LoadableDataset, max_sample_count: int | None, queued_batch_count: int
    ) -> None:
        """Workers request `queued_batch_count` batches at once when a pass starts."""
        self.deferred = DeferredAnnouncements()
        self._dataset = dataset if dataset.is_thread_safe else self.deferred
        self._queued_batch_count = queued_batch_count
        self._max_sample_count = _MAX_SAMPLE_COUNT if max_sample_count is None else max_sample_count
        self._step_durations: deque[float] = deque(maxlen=_RATE_STEP_COUNT)
        self._next_streams: dict[Schedule, tuple[Order, _Stream]] = {}  # At most one.

    def announce_pass(self, order: Order, schedule: Schedule) -> Iterator[int]:
        """Yield the batch indexes of `schedule`, and announce later batches before each.

        That may load manifest pages, so a thread does it while the step computes. Only the first
        and the last batch wait for that thread.
        """
        batch_count = schedule.count_batches()
        if not self._max_sample_count:
            yield from range(batch_count)
            return
        previous_order, stream = self._next_streams.get(schedule, (None, None))
        self._next_streams.clear()
        if not stream or previous_order != order:
            stream = _Stream(self._dataset, order, self._max_sample_count)
        executor = ThreadPoolExecutor(1, "tidepool-announcer")  # Its thread ends with this frame.
        pending: Future[None] | None = None
        skipped_count, may_read = 0, threading.Event()
        for batch_index in range(batch_count):
            start_time = time.monotonic()
            step_index = batch_index - self._queued_batch_count  # Negative while the queues fill.
            if pending and not pending.done() and batch_index < batch_count - 1:
                skipped_count += 1
            else:
                if pending:
                    pending.result()
                arguments = self._create_step(schedule, max(0, step_index)), batch_index
                pending = self._submit_call(
                    executor, stream.announce_request, *arguments, skipped_count, may_read
                )
                skipped_count = 0
            if pending and not batch_index:
                pending.add_done_callback(lambda _: may_read.set())
                may_read.wait()
            if pending and batch_index == batch_count - 1:
                pending.result()
            if batch_index == batch_count - 1:
                next_schedule = schedule._replace(start=Cursor(schedule.start.epoch + 1))
                self._next_streams[next_schedule] = order, stream
            yield batch_index
            if step_index >= 0:
                self._step_durations.append(time.monotonic() - start_time)

    def announce_drain(self, schedule: Schedule) -> Iterator[None]:
        """Yield once a step. Announce the next epoch's start in the steps that request no batch."""
        batch_count = schedule.count_batches()
        next_schedule = schedule._replace(start=Cursor(schedule.start.epoch + 1))
        executor = ThreadPoolExecutor(1, "tidepool-announcer")
        for step_index in range(batch_count):
            pending = None
            _, stream = self._next_streams.get(next_schedule, (None, None))
            if stream and step_index + self._queued_batch_count >= batch_count:
                step = self._create_step(schedule, step_index)
                pending = self._submit_call(executor, stream.announce_next_pass, step)
            yield
            if pending:
                pending.result()

    def _submit_call(
        self, executor: ThreadPoolExecutor, function: Callable[..., None], *arguments: Any
    ) -> Future[None] | None:
        """Call `function` in `executor` if that is possible, and else in this thread."""
        if self._dataset is not self.deferred:
            with contextlib.suppress(RuntimeError):  # Raised once the main thread has ended.
                return executor.submit(function, *arguments)
        function(*arguments)
        return None

    def _create_step(self, schedule: Schedule, step_index: int) -> _Step:
        durations = self._step_durations.copy() or [_INITIAL_STEP_SECONDS]
        seconds = max(sum(durations) / len(durations), 1e-6)
        return _Step(schedule, step_index, seconds, self._queued_batch_count)


def _create_block_query(batches: _Batches, includes_started: bool) -> BlockQuery:
    schedule = batches.schedule
    stride = schedule.batch_size * schedule.world_size
    start = schedule.start.position + batches.first_index * stride
    positions = range(start, min(start + batches.batch_count * stride, schedule.sample_count))
    return BlockQuery(
        schedule.start.epoch, positions, includes_started, schedule.rank, schedule.world_size
    )

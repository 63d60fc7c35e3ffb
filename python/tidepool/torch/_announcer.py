"""Announces the reads of a rank ahead of time, with deadlines from its measured step rate."""

import contextlib
import dataclasses
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

from tidepool.torch._order import BlockQuery, Order, convert_range
from tidepool.torch._permutation import Indexes
from tidepool.torch._schedule import Cursor, Schedule
from tidepool.torch.resumable import OrderedDataset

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

    def record_request(self) -> None:
        self._batch_count = max(0, self._batch_count - 1)


@dataclasses.dataclass(frozen=True)
class _Announcement:
    items: Indexes | list[range]  # Samples or blocks.
    deadline: float  # By `time.monotonic`, which the processes of a host share.

    def __call__(self, dataset: OrderedDataset[Any]) -> None:
        needed_in = max(0.0, self.deadline - time.monotonic())
        if isinstance(self.items, list):
            dataset.announce_blocks(self.items, max(needed_in, _MIN_BLOCK_LEAD_SECONDS))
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

    def announce_blocks(self, blocks: list[range], needed_in: float) -> None:
        self._announcements.append(_Announcement(blocks, time.monotonic() + needed_in))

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
        dataset: OrderedDataset[Any] | DeferredAnnouncements,
        order: Order,
        max_sample_count: int,
    ) -> None:
        self._dataset = dataset
        self._order = order
        self._max_sample_count = max_sample_count
        self._samples, self._blocks = _Lookahead(), _Lookahead()
        self._step_count = 0
        self._next_repeat_time = -math.inf

    def announce_request(self, step: _Step, batch_index: int) -> None:
        """Announce what follows the batch `batch_index`, which is requested during `step`."""
        schedule, step_seconds = step.schedule, step.seconds
        self._step_count += batch_index >= step.queued_batch_count
        target_count = min(
            int(_HORIZON_SECONDS / step_seconds) + 1, _GROWTH_BATCH_COUNT * (self._step_count + 1)
        )
        if self._order.block_length:
            max_count = -(-_MAX_BLOCK_COUNT * self._order.block_length // schedule.batch_size)
            epoch_batch_count = schedule._replace(start=Cursor(0)).count_batches()
            target_count = min(target_count, max_count, epoch_batch_count)
            self._repeat_blocks(step, batch_index)
            for batches in self._blocks.extend_batches(
                schedule, batch_index, target_count, step_seconds
            ):
                self._announce_blocks(batches, step, includes_started=False)
            target_count = -(-target_count // _BLOCK_TO_SAMPLE_LOOKAHEAD_RATIO)
        if self._order.is_covered_by_blocks:
            last_hop_count = math.ceil(_LAST_HOP_SECONDS / step_seconds) + 1
            if step.queued_batch_count and self._step_count <= _UNMEASURED_STEP_COUNT:
                last_hop_count = 0
            target_count = min(target_count, last_hop_count - step.queued_batch_count)
        self._announce_samples(step, batch_index, target_count)
        self._blocks.record_request()
        self._samples.record_request()

    def announce_next_pass(self, step: _Step) -> None:
        """Announce the start of the next epoch, during a step that requests no batch."""
        batch_count = step.schedule.count_batches()
        if self._order.block_length:
            self._repeat_blocks(step, batch_count)
        # The next pass starts without a queue.
        if batch_count - step.step_index <= math.ceil(_LAST_HOP_SECONDS / step.seconds):
            self._announce_samples(step, batch_count, 1)

    def _announce_samples(self, step: _Step, batch_index: int, target_count: int) -> None:
        target_count = min(target_count, -(-self._max_sample_count // step.schedule.batch_size))
        for batches in self._samples.extend_batches(
            step.schedule, batch_index, target_count, step.seconds
        ):
            source, first_index, batch_count = batches
            positions = convert_range(source.get_batch_positions(first_index, batch_count))
            indexes = self._order.map_positions(source.start.epoch, positions)
            self._dataset.announce_samples(indexes, step.get_lead_seconds(batches))

    def _repeat_blocks(self, step: _Step, batch_index: int) -> None:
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

    def _announce_blocks(self, batches: _Batches, step: _Step, *, includes_started: bool) -> None:
        if blocks := self._order.list_blocks(_create_block_query(batches, includes_started)):
            needed_in = max(step.get_lead_seconds(batches), _MIN_BLOCK_LEAD_SECONDS)
            self._dataset.announce_blocks(blocks, needed_in)


class Announcer:
    """Announces the reads of one loader. Consecutive passes share the lookahead."""

    def __init__(
        self, dataset: OrderedDataset[Any], max_sample_count: int | None, queued_batch_count: int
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

        That takes milliseconds, so a thread does it while the step computes.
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
        for batch_index in range(batch_count):
            start_time = time.monotonic()
            step_index = batch_index - self._queued_batch_count  # Negative while the queues fill.
            if pending:
                pending.result()
            step = self._create_step(schedule, max(0, step_index))
            pending = self._submit_call(executor, stream.announce_request, step, batch_index)
            if pending and batch_index in (0, batch_count - 1):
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

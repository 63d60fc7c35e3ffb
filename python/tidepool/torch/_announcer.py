"""Announces the reads of a rank ahead of time, with deadlines from its measured step rate."""

import math
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

from tidepool.torch._order import BlockQuery, Order, convert_range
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
# A block is read from for many steps, so it is worth loading even if its first read has begun.
_MIN_BLOCK_LEAD_SECONDS = 1.0


class _Batches(NamedTuple):
    schedule: Schedule
    first_index: int
    batch_count: int
    distance: int  # The number of steps until the first of them.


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
            yield _Batches(source, first_index, batch_count, self._batch_count)
            self._batch_count += batch_count
        self._batch_count = max(0, self._batch_count - 1)


class _Stream:
    """What has been announced for a sequence of consecutive batches."""

    def __init__(
        self,
        dataset: OrderedDataset[Any],
        order: Order,
        max_sample_count: int,
        queued_batch_count: int,
    ) -> None:
        self._dataset = dataset
        self._order = order
        self._max_sample_count = max_sample_count
        self._queued_batch_count = queued_batch_count
        self._samples, self._blocks = _Lookahead(), _Lookahead()
        self._step_count = 0
        self._next_repeat_time = -math.inf

    def announce_step(
        self, schedule: Schedule, batch_index: int, step_seconds: float, is_step: bool
    ) -> None:
        """`is_step` is false for the requests with which workers fill their queues."""
        self._step_count += is_step
        target_count = min(
            int(_HORIZON_SECONDS / step_seconds) + 1, _GROWTH_BATCH_COUNT * (self._step_count + 1)
        )
        if self._order.block_length:
            max_count = -(-_MAX_BLOCK_COUNT * self._order.block_length // schedule.batch_size)
            epoch_batch_count = schedule._replace(start=Cursor(0)).count_batches()
            target_count = min(target_count, max_count, epoch_batch_count)
            self._repeat_blocks(schedule, batch_index, step_seconds)
            for batches in self._blocks.extend_batches(
                schedule, batch_index, target_count, step_seconds
            ):
                self._announce_blocks(batches, step_seconds, includes_started=False)
            target_count = -(-target_count // _BLOCK_TO_SAMPLE_LOOKAHEAD_RATIO)
        if self._order.is_covered_by_blocks:
            last_hop_count = math.ceil(_LAST_HOP_SECONDS / step_seconds) + 1
            if batch_index + 1 < schedule.count_batches():  # The next pass starts without a queue.
                last_hop_count -= self._queued_batch_count
            target_count = min(target_count, last_hop_count)
        target_count = min(target_count, -(-self._max_sample_count // schedule.batch_size))
        for source, first_index, batch_count, distance in self._samples.extend_batches(
            schedule, batch_index, target_count, step_seconds
        ):
            positions = convert_range(source.get_batch_positions(first_index, batch_count))
            indexes = self._order.map_positions(source.start.epoch, positions)
            self._dataset.announce_samples(indexes, distance * step_seconds)

    def _repeat_blocks(self, schedule: Schedule, batch_index: int, step_seconds: float) -> None:
        """Periodically announce the blocks in use and those needed next again.

        Their owner may have failed, or dropped them while the job was paused. Each of their samples
        would then be a source request.
        """
        if time.monotonic() < self._next_repeat_time:
            return
        self._next_repeat_time = time.monotonic() + _REPEAT_SECONDS
        batch_count = int(_REPEAT_SECONDS / step_seconds) + 1
        target_count = _REPEAT_PERIOD_COUNT * batch_count
        for batches in _Lookahead().extend_batches(
            schedule, batch_index, target_count, step_seconds
        ):
            self._announce_blocks(batches, step_seconds, includes_started=not batches.distance)

    def _announce_blocks(
        self, batches: _Batches, step_seconds: float, *, includes_started: bool
    ) -> None:
        if blocks := self._order.list_blocks(_create_block_query(batches, includes_started)):
            needed_in = max(batches.distance * step_seconds, _MIN_BLOCK_LEAD_SECONDS)
            self._dataset.announce_blocks(blocks, needed_in)


class Announcer:
    """Announces the reads of one loader. Consecutive passes share the lookahead."""

    def __init__(
        self, dataset: OrderedDataset[Any], max_sample_count: int | None, queued_batch_count: int
    ) -> None:
        """Workers request `queued_batch_count` batches at once when a pass starts."""
        self._dataset = dataset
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
            stream = _Stream(self._dataset, order, self._max_sample_count, self._queued_batch_count)
        executor = ThreadPoolExecutor(1, "tidepool-announcer")  # Its thread ends with this frame.
        pending: Future[None] | None = None
        for batch_index in range(batch_count):
            start_time = time.monotonic()
            is_step = batch_index >= self._queued_batch_count
            durations = self._step_durations or [_INITIAL_STEP_SECONDS]
            step_seconds = max(sum(durations) / len(durations), 1e-6)
            if pending:
                pending.result()
            pending = executor.submit(
                stream.announce_step, schedule, batch_index, step_seconds, is_step
            )
            if batch_index in (0, batch_count - 1):
                pending.result()
            if batch_index == batch_count - 1:
                next_schedule = schedule._replace(start=Cursor(schedule.start.epoch + 1))
                self._next_streams[next_schedule] = order, stream
            yield batch_index
            if is_step:
                self._step_durations.append(time.monotonic() - start_time)


def _create_block_query(batches: _Batches, includes_started: bool) -> BlockQuery:
    schedule = batches.schedule
    stride = schedule.batch_size * schedule.world_size
    start = schedule.start.position + batches.first_index * stride
    positions = range(start, min(start + batches.batch_count * stride, schedule.sample_count))
    return BlockQuery(
        schedule.start.epoch, positions, includes_started, schedule.rank, schedule.world_size
    )

"""Announces the samples of a rank ahead of its reads, by time."""

import time
from collections import deque
from collections.abc import Iterator
from typing import Any

from tidepool.torch._order import Order, convert_range
from tidepool.torch._schedule import Cursor, Schedule
from tidepool.torch.resumable import OrderedDataset

_HORIZON_SECONDS = 45.0
# The samples of one announcement share a deadline, and are needed within about this time.
_ANNOUNCEMENT_SECONDS = 0.5
# Bounds the memory that the client needs for the announcements of one loader.
_MAX_SAMPLE_COUNT = 1 << 16
# The lookahead grows by this many batches a step, so a short pass announces little.
_GROWTH_BATCH_COUNT = 8
_RATE_STEP_COUNT = 256


class Announcer:
    """Announces each sample once. Consecutive passes of a loader share the lookahead."""

    def __init__(self, dataset: OrderedDataset[Any], max_sample_count: int | None) -> None:
        self._dataset = dataset
        self._max_sample_count = _MAX_SAMPLE_COUNT if max_sample_count is None else max_sample_count
        self._expected: tuple[Order, Schedule] | None = None
        self._step_times: deque[float] = deque(maxlen=_RATE_STEP_COUNT)
        self._step_count = 0
        self._lookahead_count = 0  # Announced batches that have not been requested.

    def announce_pass(self, order: Order, schedule: Schedule) -> Iterator[int]:
        """Yield the batch indexes of `schedule`, and announce later batches before each."""
        if self._expected != (order, schedule):
            self._step_count = self._lookahead_count = 0
        self._step_times.clear()
        next_epoch = schedule._replace(start=Cursor(schedule.start.epoch + 1))
        batch_count = schedule.count_batches()
        job_positions = schedule.iterate_job_positions()
        for batch_index in range(batch_count):
            self._step_times.append(time.monotonic())
            self._step_count += 1
            self._announce_batches(order, schedule, next_epoch, batch_index)
            self._lookahead_count = max(0, self._lookahead_count - 1)
            cursor = Cursor(schedule.start.epoch, next(job_positions))
            is_last = batch_index + 1 == batch_count
            self._expected = order, next_epoch if is_last else schedule._replace(start=cursor)
            yield batch_index

    def _announce_batches(
        self, order: Order, schedule: Schedule, next_epoch: Schedule, batch_index: int
    ) -> None:
        elapsed = self._step_times[-1] - self._step_times[0]
        step_seconds = max(elapsed / max(1, len(self._step_times) - 1), 1e-6)
        target_count = min(
            int(_HORIZON_SECONDS / step_seconds) + 1,
            _GROWTH_BATCH_COUNT * self._step_count,
            -(-self._max_sample_count // schedule.batch_size),
            next_epoch.count_batches(),
        )
        group_size = max(1, min(int(_ANNOUNCEMENT_SECONDS / step_seconds), target_count // 4))
        while self._lookahead_count + group_size <= target_count:
            source, first_index = schedule, batch_index + self._lookahead_count
            if first_index >= schedule.count_batches():
                source, first_index = next_epoch, first_index - schedule.count_batches()
            positions = convert_range(source.get_batch_positions(first_index, group_size))
            indexes = order.map_positions(source.start.epoch, positions)
            self._dataset.announce_samples(indexes, self._lookahead_count * step_seconds)
            self._lookahead_count += min(group_size, source.count_batches() - first_index)

"""The order, position and announcements of one loader."""

import copy
import itertools
from collections.abc import Iterator, Mapping
from typing import Any

from tidepool.errors import ConflictError
from tidepool.torch._announcer import Announcer
from tidepool.torch._order import Order, convert_range
from tidepool.torch._progress import Progress
from tidepool.torch._ranks import Ranks
from tidepool.torch._schedule import Cursor, Schedule
from tidepool.torch.resumable import OrderedDataset

# The order is computed for this many samples at a time, which amortizes NumPy's cost for a call.
_ORDER_CHUNK_SIZE = 4096


class Sampler:
    """Chooses the batches of one rank. It takes a position from its dataset when first moved."""

    def __init__(
        self,
        dataset: OrderedDataset[Any],
        batch_size: int,
        drop_last: bool,
        worker_count: int,
        prefetch_factor: int,
    ) -> None:
        self.dataset = dataset
        self.batch_size = batch_size
        self.drop_last = drop_last
        # A loader that a framework has rebuilt shares the position of the user's loader.
        self.original: Sampler | None = None
        self.framework_ranks: Ranks | None = None
        limit = dataset.prefetch_count and dataset.prefetch_count * max(1, worker_count)
        # Besides the workers' queues, the training process receives one batch ahead.
        queued_batch_count = worker_count * prefetch_factor + 1 if worker_count else 0
        self.announcer = Announcer(dataset, limit, queued_batch_count)
        self._progress: Progress | None = None
        self._cursor_at_creation = self.get_progress().cursor

    def create_schedule(self) -> Schedule:
        return self.dataset.create_schedule(self.batch_size, self.drop_last, self.framework_ranks)

    def has_progress(self) -> bool:
        return self._progress is not None or bool(self.original and self.original.has_progress())

    def get_progress(self) -> Progress:
        """Return the position, for reading only."""
        if self.original:
            return self.original.get_progress()
        return self._progress or self.dataset.progress_group.latest

    def acquire_progress(self, *, is_replaced: bool = False) -> Progress:
        """Return the position to move. `is_replaced` says that the caller sets all of it."""
        if self.original:
            return self.original.acquire_progress(is_replaced=is_replaced)
        if not self._progress:
            latest = self.get_progress()
            is_moved = latest.cursor != self._cursor_at_creation and not latest.is_restored
            is_mid_epoch = 0 < latest.cursor.position < self.dataset.sample_count
            if is_moved and is_mid_epoch and not is_replaced:
                raise ConflictError(
                    f"another loader has moved this dataset from {self._cursor_at_creation} to "
                    f"{latest.cursor} since this loader was created: to continue there, create "
                    "this loader afterwards; otherwise give each loader a copy.copy of the dataset"
                )
            self._progress = copy.copy(latest)
        self.dataset.progress_group.set_latest(self._progress)
        return self._progress

    def state_dict(self) -> dict[str, Any]:
        if self.has_progress():
            return self.get_progress().create_state()
        return self.dataset.state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self.acquire_progress(is_replaced=True).load_state(state)

    def start_pass(self) -> tuple[Order, Schedule]:
        self.dataset.verify_versions()
        progress = self.acquire_progress()
        schedule = progress.set_start(self.create_schedule())
        progress.move_cursor(schedule.start)
        return progress.order, schedule

    def iterate_batches(self, order: Order, schedule: Schedule) -> Iterator[list[int]]:
        """Yield the sample indexes of each batch. It runs ahead, so it moves no position."""
        chunk_batch_count = -(-_ORDER_CHUNK_SIZE // self.batch_size)
        for batch_index in self.announcer.announce_pass(order, schedule):
            offset = batch_index % chunk_batch_count * self.batch_size
            if not offset:
                positions = schedule.get_batch_positions(batch_index, chunk_batch_count)
                indexes = order.map_positions(schedule.start.epoch, convert_range(positions))
            yield indexes[offset : offset + self.batch_size].tolist()

    def track_batches[Batch](self, schedule: Schedule, batches: Iterator[Batch]) -> Iterator[Batch]:
        """Yield `batches`, and move the position past each.

        It keeps no reference to a batch, whose release would otherwise delay the next one.
        """
        positions = schedule.iterate_job_positions()
        announcements = self.announcer.announce_drain(schedule)
        while received := list(itertools.islice(batches, 1)):
            self.acquire_progress().move_cursor(Cursor(schedule.start.epoch, next(positions)))
            next(announcements)
            yield received.pop()
        next(announcements, None)
        self.acquire_progress().move_cursor(Cursor(schedule.start.epoch + 1))

"""The order, position and announcements of one loader."""

import dataclasses
import itertools
from collections.abc import Iterator, Mapping
from typing import Any

from tidepool.errors import ConflictError
from tidepool.loading._announcer import Announcer
from tidepool.loading._dataset import IndexBatch, LoadableDataset
from tidepool.loading._order import Order
from tidepool.loading._permutation import convert_range
from tidepool.loading._progress import Progress, training_positions
from tidepool.loading._schedule import Cursor, Ranks, Schedule

# The order is computed for this many samples at a time, which amortizes NumPy's cost for a call.
_ORDER_CHUNK_SIZE = 4096


@dataclasses.dataclass
class Pass:
    """One iteration of a loader. `cursor` follows the last batch that it has delivered."""

    order: Order
    schedule: Schedule
    cursor: Cursor
    batch_count: int = 0
    is_detached: bool = False  # It neither moves nor follows the loader's position.
    is_within_run: bool = False  # It started while a `Trainer` was running.

    def get_remainder(self) -> Schedule:
        return self.schedule._replace(start=self.cursor)


class Sampler:
    """Chooses the batches of one rank. It takes a position from its dataset when first moved."""

    def __init__(
        self,
        dataset: LoadableDataset,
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
        dataset.submit_order()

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
            if is_moved and is_mid_epoch and not (is_replaced or latest.is_managed):
                raise ConflictError(
                    f"another loader has moved this dataset from {self._cursor_at_creation} to "
                    f"{latest.cursor} since this loader was created: to continue there, create "
                    "this loader afterwards; otherwise give each loader a copy.copy of the dataset"
                )
            self._progress = dataclasses.replace(
                latest,
                has_trainer=False,
                is_managed=False,
                first_start=None,
                declared=self.dataset.progress_group.declared,
            )
        self.dataset.progress_group.set_latest(self._progress)
        return self._progress

    def state_dict(self) -> dict[str, Any]:
        if self.has_progress():
            return self.get_progress().create_state()
        group = self.dataset.progress_group
        if group.declared and any(item in training_positions for item in group.list_members()):
            return group.declared.create_state()  # A reloaded loader starts there.
        return self.dataset.state_dict()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        (progress := self.acquire_progress(is_replaced=True)).load_state(state)
        self.dataset.progress_group.share_declaration(progress)

    def select_epoch(self, epoch: int) -> None:
        (progress := self.acquire_progress()).select_epoch(epoch)
        self.dataset.progress_group.share_declaration(progress)

    def start_pass(self) -> Pass | None:
        """Return the next pass, or None if a restored state has finished the selected epoch."""
        schedule = self.create_schedule()
        self.dataset.verify_ranks(schedule.world_size)
        self.get_progress().require_no_successor()
        progress = self.acquire_progress()
        if progress.is_pass_skipped:
            progress.is_pass_skipped = False
            return None
        schedule = progress.set_start(schedule)
        if progress.is_restored:
            self.dataset.verify_start(progress.order, schedule.start)
        progress.move_cursor(schedule.start)
        return Pass(progress.order, schedule, schedule.start)

    def start_detached_pass(self, skipped_count: int) -> Pass | None:
        """Return a pass from `skipped_count` batches after the position, which it does not move."""
        schedule, progress = self.create_schedule(), self.get_progress()
        self.dataset.verify_ranks(schedule.world_size)
        if progress.is_pass_skipped:
            return None
        schedule = progress.set_start(schedule)
        for _ in range(skipped_count):
            end = Cursor(schedule.start.epoch, next(schedule.iterate_job_positions()))
            schedule = Progress(progress.order, end).set_start(schedule)
        return Pass(progress.order, schedule, schedule.start, is_detached=True)

    def require_current(self, current: Pass) -> None:
        """Raise `ConflictError` unless the position is where `current` has left it."""
        if current.is_detached:
            return
        progress = self.get_progress()
        cursors = [current.cursor]
        if current.get_remainder().count_batches():
            progress.require_no_successor()
        else:
            cursors.append(Cursor(current.cursor.epoch + 1))
        # A framework selects an epoch again after it has read ahead, or to validate on the loader.
        if progress.has_trainer and not progress.is_explicit:
            cursors.append(progress.cursor._replace(epoch=current.cursor.epoch))
        is_moved = progress.cursor not in cursors or progress.is_pass_skipped
        if is_moved or progress.order != current.order:
            raise ConflictError(
                f"this iterator stopped at {current.cursor}, and load_state_dict, set_epoch or "
                f"another iterator has since moved its loader to {progress.cursor}: call "
                "iter(loader) again to continue there. If Lightning has read ahead because another "
                "loader has no length, set limit_train_batches to an int"
            )

    def iterate_batches(self, order: Order, schedule: Schedule) -> Iterator[list[int]]:
        """Yield the sample indexes of each batch. It runs ahead, so it moves no position."""
        chunk_batch_count = -(-_ORDER_CHUNK_SIZE // self.batch_size)
        for batch_index in self.announcer.announce_pass(order, schedule):
            offset = batch_index % chunk_batch_count * self.batch_size
            if not offset:
                positions = schedule.get_batch_positions(batch_index, chunk_batch_count)
                indexes = order.map_positions(schedule.start.epoch, convert_range(positions))
            batch = IndexBatch(indexes[offset : offset + self.batch_size].tolist())
            batch.announcements = self.announcer.deferred.take_announcements()
            yield batch

    def track_batches[Batch](self, current: Pass, batches: Iterator[Batch]) -> Iterator[Batch]:
        """Yield `batches`, which are the remainder of `current`, and move the position past each.

        It keeps no reference to a batch, whose release would otherwise delay the next one.
        """
        schedule = current.get_remainder()
        announcements = self.announcer.announce_drain(schedule)
        positions = schedule.iterate_job_positions()
        common_count = schedule.count_common_batches()
        for index, position in enumerate(itertools.islice(positions, schedule.count_batches())):
            # Before a restore, one rank alone may inspect a batch, and its hooks any number.
            if current.batch_count == 1 and not (current.is_detached or current.is_within_run):
                self.dataset.verify_start(current.order, current.schedule.start)
            if not (received := list(itertools.islice(batches, 1))):
                raise RuntimeError(
                    f"the dataset or collate_fn raised StopIteration at {current.cursor}"
                )
            next(announcements)
            self.require_current(current)  # Another thread may have moved the position.
            cursor = Cursor(schedule.start.epoch, position)
            if not current.is_detached:
                if not current.batch_count:
                    self.dataset.progress_group.record_successor(self.acquire_progress())
                self._advance_position(current, cursor, is_uneven=index >= common_count)
            current.cursor = cursor
            current.batch_count += 1
            yield received.pop()
        next(batches, None)  # Ends the workers.
        next(announcements, None)
        if not current.is_detached:
            is_uneven = schedule._replace(rank=0).count_batches() > common_count
            self._advance_position(current, Cursor(schedule.start.epoch + 1), is_uneven=is_uneven)

    def _advance_position(self, current: Pass, cursor: Cursor, *, is_uneven: bool) -> None:
        progress = self.acquire_progress()
        progress.move_cursor(cursor)
        progress.has_uneven_steps |= is_uneven
        if not current.is_within_run:
            progress.undeclared_cursor = progress.get_next_cursor()

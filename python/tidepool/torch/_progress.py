"""The point at which the next pass over a dataset starts."""

import contextlib
import copy
import dataclasses
import fcntl
import multiprocessing
import os
import pickle
import tempfile
import weakref
from collections.abc import Hashable, Iterator
from multiprocessing.context import get_spawning_popen
from multiprocessing.reduction import DupFd
from typing import Any, NamedTuple

from torch.utils.data import get_worker_info

from tidepool.torch._schedule import Cursor, Schedule

# Limits the records of passes that some worker has not joined, because it lags or was stopped.
_MAX_INCOMPLETE_PASS_COUNT = 1024


class _NextPass(NamedTuple):
    cursor: Cursor
    is_exact: bool = True  # `cursor` counts exactly the delivered samples.
    is_restored: bool = False  # `cursor` comes from a saved state.
    is_epoch_selected: bool = False  # The pass stays in its epoch even if no batch remains.

    def set_start(self, schedule: Schedule) -> Schedule:
        """Return `schedule` from `cursor`, or from the next epoch if no batch remains."""
        schedule = schedule._replace(start=self.cursor)
        # After a restore, other ranks may still have a batch. Rank 0 has the most.
        remainder = schedule._replace(rank=0) if self.is_restored else schedule
        if self.cursor.position and not remainder.count_batches() and not self.is_epoch_selected:
            return schedule._replace(start=Cursor(self.cursor.epoch + 1))
        return schedule


@dataclasses.dataclass
class _WorkerPass:
    start: Cursor
    absent_worker_ids: set[int]


@dataclasses.dataclass
class _SharedRecord:
    """What one rank shares with its workers."""

    next_pass: _NextPass | None = None  # None during a tracked pass, which takes no lock.
    passes: dict[Hashable, _WorkerPass] = dataclasses.field(default_factory=dict)


class _SharedRecords:
    """A `_SharedRecord` for each rank, in a memory file that child processes inherit.

    Ranks that were started from one parent share the file. A copy or a pickle gets an empty one.
    """

    def __init__(self, inherited: Any = None) -> None:
        if inherited:
            self._descriptor = inherited.detach()
        else:
            with tempfile.TemporaryFile(dir="/dev/shm") as file:
                self._descriptor = os.dup(file.fileno())
        weakref.finalize(self, os.close, self._descriptor)

    def __reduce__(self) -> tuple[Any, ...]:
        return _SharedRecords, (DupFd(self._descriptor),) if get_spawning_popen() else ()

    @contextlib.contextmanager
    def lock_record(self) -> Iterator[_SharedRecord]:
        parent = multiprocessing.parent_process()
        rank_pid = parent.pid if parent and get_worker_info() else os.getpid()
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)
        try:
            data = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0)
            records = pickle.loads(data) if data else {}
            yield records.setdefault(rank_pid, _SharedRecord())
            os.pwrite(self._descriptor, pickle.dumps(records), 0)
        finally:
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN)


class Progress:
    """The cursor of one dataset.

    A tracked pass moves the cursor with each batch that it delivers. An untracked pass, whose
    loader reads ahead, moves it to the next epoch when it starts. That does not depend on how far
    the loader has read, so all ranks agree.
    """

    def __init__(self) -> None:
        self._next_pass = _NextPass(Cursor(0))
        self._tracked_position: int | None = None  # If set, it replaces that of `_next_pass`.
        self._records = _SharedRecords()

    def __getstate__(self) -> dict[str, Any]:
        self._load_next_pass()
        return self.__dict__

    def __copy__(self) -> "Progress":
        return copy.deepcopy(self)

    def get_cursor(self) -> Cursor:
        return self._load_next_pass().cursor

    def is_exact(self) -> bool:
        return self._load_next_pass().is_exact

    def is_initial(self) -> bool:
        return self._load_next_pass() == _NextPass(Cursor(0))

    def set_initial_epoch(self, epoch: int) -> None:
        """Move to `epoch` unless the cursor has moved. Workers may call this concurrently."""
        with self._records.lock_record() as record:
            if self._read_record(record) == _NextPass(Cursor(0)):
                record.next_pass = _NextPass(Cursor(epoch))

    def move_cursor(
        self, cursor: Cursor, *, is_exact: bool = True, is_restored: bool = False
    ) -> None:
        self._store_next_pass(_NextPass(cursor, is_exact, is_restored))

    def select_epoch(self, epoch: int, sample_count: int) -> None:
        """Move to `epoch`. Keep a position within it, and a restored position at its end."""
        next_pass = self._load_next_pass()
        if next_pass.cursor.epoch == epoch and next_pass.is_restored:
            self._store_next_pass(next_pass._replace(is_epoch_selected=True))
        elif next_pass.cursor.epoch != epoch or next_pass.cursor.position >= sample_count:
            self.move_cursor(Cursor(epoch))

    def follow_epoch(self, epoch: int) -> None:
        """Apply a framework's epoch counter, which restarts an epoch but never undoes a restore."""
        next_pass = self._load_next_pass()
        if epoch >= next_pass.cursor.epoch + next_pass.is_restored:
            self.move_cursor(Cursor(epoch))

    def start_tracked_pass(self, schedule: Schedule) -> Schedule:
        """Return `schedule` with its start. `track_pass` must follow."""
        schedule = self._load_next_pass().set_start(schedule)
        self.move_cursor(schedule.start)
        return schedule

    def track_pass[Item](
        self, schedule: Schedule, items: Iterator[Item], samples_per_item: int, is_exact: bool
    ) -> Iterator[Item]:
        next_pass = _NextPass(schedule.start, is_exact)
        positions = schedule.iterate_job_positions(samples_per_item)
        for item, position in zip(items, positions, strict=False):
            if self._next_pass is not next_pass:
                with self._records.lock_record() as record:
                    record.next_pass, self._next_pass = None, next_pass
            self._tracked_position = position
            yield item
        self.move_cursor(Cursor(schedule.start.epoch + 1))

    def start_untracked_pass(self, schedule: Schedule) -> Schedule:
        schedule = self._load_next_pass().set_start(schedule)
        self.move_cursor(Cursor(schedule.start.epoch + 1), is_exact=False)
        return schedule

    def join_worker_pass(
        self, schedule: Schedule, key: Hashable, worker_id: int, worker_count: int
    ) -> Schedule:
        """Return `schedule` with the start that the first worker with this `key` has chosen."""
        with self._records.lock_record() as record:
            worker_pass = record.passes.get(key)
            if not worker_pass or worker_id not in worker_pass.absent_worker_ids:
                start = self._read_record(record).set_start(schedule).start
                worker_pass = record.passes[key] = _WorkerPass(start, set(range(worker_count)))
                record.next_pass = _NextPass(Cursor(start.epoch + 1), is_exact=False)
            worker_pass.absent_worker_ids.remove(worker_id)
            if not worker_pass.absent_worker_ids:
                del record.passes[key]
            if len(record.passes) > _MAX_INCOMPLETE_PASS_COUNT:
                del record.passes[next(iter(record.passes))]
        return schedule._replace(start=worker_pass.start)

    def _load_next_pass(self) -> _NextPass:
        with self._records.lock_record() as record:
            return self._read_record(record)

    def _store_next_pass(self, next_pass: _NextPass) -> None:
        with self._records.lock_record() as record:
            record.next_pass = self._next_pass = next_pass
            self._tracked_position = None

    def _read_record(self, record: _SharedRecord) -> _NextPass:
        if self._tracked_position is not None and not record.next_pass:
            cursor = Cursor(self._next_pass.cursor.epoch, self._tracked_position)
            self._next_pass = self._next_pass._replace(cursor=cursor)
        self._next_pass, self._tracked_position = record.next_pass or self._next_pass, None
        return self._next_pass

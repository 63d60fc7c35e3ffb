"""A loader without a framework, whose position is a pure function of the step."""

import functools
import itertools
import operator
import time
from collections import deque
from collections.abc import Callable, Generator, Iterator, Mapping
from concurrent.futures import Future
from typing import Any

from tidepool._validation import require_at_least
from tidepool.errors import InvalidArgumentError
from tidepool.loading._permutation import convert_range
from tidepool.loading._progress import Progress
from tidepool.loading._receiver import BatchReceiver
from tidepool.loading._resumable import OrderedDataset, Samples
from tidepool.loading._sampler import Sampler
from tidepool.loading._schedule import Cursor, Schedule
from tidepool.loading._threads import start_calls
from tidepool.version import _check_iterator


class Loader:
    """Maps each step of a job to this rank's batch, epoch after epoch. It has no mutable position.

    The batches and states are those of a `tidepool.torch.DataLoader` with equal arguments.

    Args:
        dataset: It has the order, the rank and the world size.
        state: The position of `first_step`, from `get_state` or a `DataLoader` of any world size
            and batch size. By default it is a state that the dataset has loaded. Without either,
            the dataset's position is that of step 0.
        drop_last: Omit an epoch's last batch if it is smaller than `batch_size`.
        collate_fn: Converts a list of samples to a batch. By default, numbers and arrays of one
            shape are stacked, also within dicts, and other values become lists.
        thread_count: The batches that an iterator reads and collates ahead, each in a thread. A
            dataset with its own `locate_sample` or `decode_sample` is read only by the calling
            thread.

    Attributes:
        wait_seconds: How long an iterator's caller waited for the latest batch.
        total_wait_seconds: The sum over all batches.
    """

    def __init__(
        self,
        dataset: OrderedDataset[Any],
        batch_size: int,
        *,
        state: Mapping[str, Any] | None = None,
        first_step: int = 0,
        drop_last: bool = False,
        collate_fn: Callable[[list[Any]], Any] | None = None,
        thread_count: int = 2,
    ) -> None:
        if not isinstance(dataset, OrderedDataset):
            raise InvalidArgumentError(
                f"dataset must be one of tidepool.loading, got {type(dataset).__name__}"
            )
        batch_size, first_step = operator.index(batch_size), operator.index(first_step)
        require_at_least(1, batch_size=batch_size)
        require_at_least(0, first_step=first_step, thread_count=thread_count)
        self.dataset = dataset
        self.first_step = first_step
        self.wait_seconds = self.total_wait_seconds = 0.0
        self._collate_fn = collate_fn
        allows_threads = dataset.is_thread_safe and not dataset._has_user_decoder
        self._thread_count = thread_count if allows_threads else 0
        progress = Progress(dataset.progress_group.latest.order)
        progress.load_state(dataset.state_dict() if state is None else state)
        self._order, self._origin = progress.order, progress.cursor
        is_restored = state is not None or dataset.progress_group.latest.is_restored
        self._origin_step = first_step if is_restored else 0
        self._schedule = dataset.create_schedule(batch_size, drop_last)
        if not self.epoch_step_count:
            raise InvalidArgumentError(
                f"the dataset's {dataset.sample_count} samples are too few for drop_last=True, "
                f"batch_size={batch_size} and world_size={self._schedule.world_size}"
            )
        dataset.verify_ranks(self._schedule.world_size)

    @property
    def epoch_step_count(self) -> int:
        """The steps of a whole epoch, which are equal on all ranks."""
        return self._count_steps(Cursor(0))

    def get_epoch(self, step: int) -> int:
        """Return the epoch of the batch of `step`."""
        return self._get_schedule(step).start.epoch

    def get_state(self, step: int) -> dict[str, Any]:
        """Return the position before `step`, which is equal on all ranks and has JSON values."""
        if step == self._origin_step:
            return self._order.create_state(self._origin)
        self._get_schedule(step)  # Refuses an earlier step.
        previous = self._get_schedule(step - 1)
        position = next(previous.iterate_job_positions())
        return self._order.create_state(Cursor(previous.start.epoch, position))

    def read_batch(self, step: int) -> Any:
        """Return the batch of any step. Unlike those of an iterator, its reads are unannounced."""
        schedule = self._get_schedule(step)
        positions = convert_range(schedule.get_batch_positions(0))
        return self._read_indexes(
            self._order.map_positions(schedule.start.epoch, positions).tolist()
        )

    @_check_iterator
    def iterate_batches(self, step: int) -> Generator[Any]:
        """Yield the batches from `step` on, without end, and announce their reads ahead."""
        batches = self._read_ahead(self._iterate_indexes(self._get_schedule(step)))
        return self._measure_waits(BatchReceiver(batches) if self._thread_count else batches)

    def __iter__(self) -> Iterator[Any]:
        return self.iterate_batches(self.first_step)

    def _count_steps(self, start: Cursor) -> int:
        return self._schedule._replace(start=start, rank=0).count_batches()

    def _get_schedule(self, step: int) -> Schedule:
        """Return the batches from `step` to the end of its epoch."""
        require_at_least(self._origin_step, step=step)
        start, step_count = self._origin, operator.index(step) - self._origin_step
        if step_count >= (first_count := self._count_steps(start)):
            epoch_count, step_count = divmod(step_count - first_count, self.epoch_step_count)
            start = Cursor(start.epoch + 1 + epoch_count)
        offset = step_count * self._schedule.batch_size * self._schedule.world_size
        return self._schedule._replace(start=Cursor(start.epoch, start.position + offset))

    def _iterate_indexes(self, schedule: Schedule) -> Iterator[list[int]]:
        """Yield the sample indexes of each step. A rank may have none in an epoch's last step."""
        queue_sizes = min(1, self._thread_count), self._thread_count
        sampler = Sampler(
            self.dataset, schedule.batch_size, schedule.drops_partial_batch, *queue_sizes
        )
        while True:
            yield from sampler.iterate_batches(self._order, schedule)
            yield from [[]] * (self._count_steps(schedule.start) - schedule.count_batches())
            schedule = schedule._replace(start=Cursor(schedule.start.epoch + 1))

    def _read_indexes(self, indexes: list[int]) -> Any:
        if not indexes:
            return []
        array = Samples(self.dataset)._prepare_indexes(indexes)
        if self._collate_fn:
            return self._collate_fn(self.dataset.read_samples(array))
        return self.dataset._read_collated_batch(array)

    def _read_ahead(self, requests: Iterator[list[int]]) -> Iterator[Any]:
        if not self._thread_count:
            for indexes in requests:  # With `map`, a StopIteration would end the batches.
                yield self._read_indexes(indexes)
        reads = map(self._start_read, requests)
        pending = deque(itertools.islice(reads, self._thread_count))
        while True:
            pending[0].exception()
            pending.append(next(reads))
            yield pending.popleft().result()

    def _start_read(self, indexes: list[int]) -> Future[Any]:
        return start_calls([functools.partial(self._read_indexes, indexes)])[0]

    def _measure_waits(self, batches: Iterator[Any]) -> Generator[Any]:
        while True:
            request_time = time.monotonic()
            received = [next(batches)]
            self.wait_seconds = time.monotonic() - request_time
            self.total_wait_seconds += self.wait_seconds
            yield received.pop()

"""What Accelerate sees of a loader: its `dataset` and `batch_sampler` attributes.

`Accelerator.prepare` builds a loader of its own from these two, and takes every `world_size`-th
batch. That loader reads ahead, so each of its passes moves the position to the next epoch.
"""

import multiprocessing
from collections.abc import Iterator, Mapping
from multiprocessing.connection import Connection
from multiprocessing.context import get_spawning_popen
from typing import Any

from torch.utils.data import Dataset, get_worker_info

from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.torch._order import Order, convert_range
from tidepool.torch._sampler import Sampler
from tidepool.torch._schedule import Cursor, Schedule


class _BatchRequest(list[None]):
    """One batch of one rank, as a list of `batch_size` items. Accelerate pads a shorter list."""

    def __init__(self, order: Order, schedule: Schedule, batch_index: int) -> None:
        super().__init__([None] * schedule.batch_size)
        self.order, self.schedule, self.batch_index = order, schedule, batch_index


class BatchReader(Dataset[Any]):
    """Serves batch requests. It forwards other attributes to the dataset.

    With `use_stateful_dataloader`, torchdata counts the batches of a pass, and saves the start of
    the pass as the state of this object.
    """

    def __init__(self, sampler: Sampler) -> None:
        self.loader_sampler = sampler
        self.is_iterated_directly = False
        self._pass_start: tuple[Order, Cursor] | None = None
        # torchdata loads the state in the workers, which send it to the training process.
        self._state_pipe: tuple[Connection, Connection] | None = None

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or name == "loader_sampler":
            raise AttributeError(name)
        return getattr(self.loader_sampler.dataset, name)

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | ({} if get_spawning_popen() else {"_state_pipe": None})

    def __len__(self) -> int:
        return len(self.loader_sampler.dataset)

    def __getitem__(self, index: int) -> Any:
        return self.loader_sampler.dataset[index]  # Raises an error that names the supported uses.

    def __getitems__(self, request: list[Any]) -> list[Any]:
        if not isinstance(request, _BatchRequest):
            if request[0] is not None:
                self.__getitem__(request[0])
            raise ConflictError(
                "Accelerate split or padded a batch, which would omit or repeat samples: set "
                "split_batches=False, and even_batches=False if the dataset has drop_last=False"
            )
        schedule, start = request.schedule, request.schedule.start
        positions = convert_range(schedule.get_batch_positions(request.batch_index))
        indexes = request.order.map_positions(start.epoch, positions)
        # torchdata skips a finished pass without starting the sampler, unless it has workers.
        is_finished = not get_worker_info() and request.batch_index + 1 == schedule.count_batches()
        self._pass_start = request.order, Cursor(start.epoch + 1) if is_finished else start
        return self.loader_sampler.dataset.read_samples(indexes)

    @property
    def total_dataset_length(self) -> int:
        """The samples of all ranks in an epoch, from which Accelerate sizes the last batch."""
        schedule = self.loader_sampler.dataset.create_schedule()
        if schedule.drops_uneven_samples:
            return len(schedule.get_positions()) * schedule.world_size
        return schedule.sample_count

    def set_epoch(self, epoch: int) -> None:
        """Accelerate calls this before each pass, with a counter that restarts at 0."""
        if self.is_iterated_directly or epoch > self.loader_sampler.get_progress().epoch:
            self.loader_sampler.acquire_progress().select_epoch(epoch)
        self._state_pipe = self._state_pipe or multiprocessing.Pipe(duplex=False)

    def state_dict(self) -> dict[str, Any]:
        if self.is_iterated_directly:
            return self.loader_sampler.state_dict()
        if not self._pass_start:
            progress = self.loader_sampler.get_progress()
            return progress.order.create_state(progress.cursor)
        order, cursor = self._pass_start
        return order.create_state(cursor) | {"layout": self._get_layout()}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        worker = get_worker_info()
        if not worker and "layout" not in state:
            self.loader_sampler.load_state_dict(state)
            return
        if not worker:
            self._restore_pass(state)
            return
        self._pass_start = self.loader_sampler.get_progress().order.parse_state(state)
        if worker.id == 0:  # Other workers may have had no batch in the pass.
            if not self._state_pipe:
                raise ConflictError(
                    "a StatefulDataLoader needs dataset.get_samples() as its dataset"
                )
            self._state_pipe[1].send(state)

    def receive_worker_state(self) -> None:
        while self._state_pipe and self._state_pipe[0].poll():
            self._restore_pass(self._state_pipe[0].recv())

    def _restore_pass(self, state: Mapping[str, Any]) -> None:
        if state.get("layout", layout := self._get_layout()) != layout:
            raise InvalidArgumentError(
                f"the state of a prepared loader with {state['layout']} cannot continue with "
                f"{layout}: keep these values, or load the state into a tidepool.torch.DataLoader "
                "that is not prepared, which allows any"
            )
        progress = self.loader_sampler.acquire_progress(is_replaced=True)
        order, cursor = progress.order.parse_state(state)
        if not order.create_state(cursor).items() <= state.items():
            raise InvalidArgumentError(
                "a prepared loader cannot resume with other weights: load the state into a "
                "tidepool.torch.DataLoader that is not prepared"
            )
        self._pass_start, progress.order = (order, cursor), order
        progress.move_cursor(cursor, is_exact=False)

    def _get_layout(self) -> dict[str, int]:
        schedule = self.loader_sampler.create_schedule()
        return {"world_size": schedule.world_size, "batch_size": schedule.batch_size}


class TaggedBatchSize(int):
    """A batch size that names its loader. No other value survives when Lightning rebuilds one."""

    loader_sampler: Sampler
    is_batched: bool


class JobBatchSampler:
    """The batches of all ranks, interleaved.

    Lightning calls this constructor with its own sampler as `source`, to rebuild the loader.
    """

    def __init__(self, source: Any, batch_size: TaggedBatchSize, drop_last: bool) -> None:
        self.source = source
        self.batch_size = batch_size
        self.drop_last = drop_last

    def __len__(self) -> int:
        schedules = _list_schedules(self.source.loader_sampler.create_schedule())
        return sum(map(Schedule.count_batches, schedules))

    def __iter__(self) -> Iterator[_BatchRequest]:
        sampler: Sampler = self.source.loader_sampler
        self.source.receive_worker_state()
        order, own_schedule = self._start_pass()
        schedules = _list_schedules(own_schedule)
        batch_counts = list(map(Schedule.count_batches, schedules))
        announcements = sampler.announcer.announce_pass(order, own_schedule)
        for batch_index in range(batch_counts[0]):
            # With a StatefulDataLoader and workers, `Accelerator.prepare` starts the first pass.
            if sampler.get_progress().is_exact and self._start_pass() != (order, own_schedule):
                raise ConflictError(
                    f"the dataset was moved after its loader started reading at "
                    f"{own_schedule.start}: call set_epoch or load_state_dict before "
                    "Accelerator.prepare, or resume with Accelerator.load_state"
                )
            next(announcements, None)
            for schedule, batch_count in zip(schedules, batch_counts, strict=True):
                if batch_index < batch_count:
                    yield _BatchRequest(order, schedule, batch_index)

    def _start_pass(self) -> tuple[Order, Schedule]:
        sampler: Sampler = self.source.loader_sampler
        order, schedule = sampler.start_pass()
        sampler.acquire_progress().move_cursor(Cursor(schedule.start.epoch + 1), is_exact=False)
        return order, schedule


def _list_schedules(schedule: Schedule) -> list[Schedule]:
    return [schedule._replace(rank=rank) for rank in range(schedule.world_size)]

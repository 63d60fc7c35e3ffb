"""A data loader whose position is known in the training process.

The training process decides which batches to read, and sends each one to a worker as a request
that is complete in itself. To frameworks, the loader is therefore a map-style loader with a
distributed sampler: Lightning keeps it, and Accelerate deals its batches to the ranks.
"""

import functools
import itertools
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple

import torch.utils.data
from torch.utils.data import DistributedSampler, get_worker_info

from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.torch._caller import find_calling_loader
from tidepool.torch._schedule import Cursor, Schedule
from tidepool.torch.resumable import ResumableDataset, require_same_layout


class _BatchRequest(NamedTuple):
    schedule: Schedule
    batch_index: int


class _BatchIndexes(list[None]):
    """A `_BatchRequest` as a list of `batch_size` items. Accelerate pads a shorter list."""

    def __init__(self, request: _BatchRequest) -> None:
        super().__init__([None] * request.schedule.batch_size)
        self.request = request


class _BatchReader(torch.utils.data.Dataset[Any]):
    """The map-style dataset that serves requests. It forwards other attributes to `source`."""

    def __init__(self, source: ResumableDataset[Any], batch_size: int) -> None:
        self.source = source
        self.is_iterated_directly = False
        self._batch_size = batch_size
        self._expected_request: _BatchRequest | None = None
        self._samples: Iterator[Any] = iter(())
        self._pass_start: Cursor | None = None

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or name == "source":
            raise AttributeError(name)
        return getattr(self.source, name)

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_expected_request": None, "_samples": iter(())}

    def __len__(self) -> int:
        return len(self.source)

    def __iter__(self) -> Iterator[Any]:
        return iter(self.source)

    def __getitems__(self, indexes: list[None]) -> list[Any]:
        if not isinstance(indexes, _BatchIndexes):
            raise ConflictError(
                "Accelerate split or padded a batch, which would omit or repeat samples: set "
                "split_batches=False, and even_batches=False if the dataset has drop_last=False"
            )
        schedule, batch_index = indexes.request
        worker = get_worker_info()
        batch_stride = worker.num_workers if worker else 1
        # Workers get batches in turn, so one stream that reads ahead serves a whole pass.
        if indexes.request != self._expected_request:
            positions = schedule.iterate_positions(batch_index, batch_stride)
            self._samples = self.source._read_positions(schedule.start.epoch, positions)
        self._expected_request = None  # A failed read ends the stream.
        samples = list(itertools.islice(self._samples, schedule.batch_size))
        self._expected_request = _BatchRequest(schedule, batch_index + batch_stride)
        # torchdata skips a finished pass without starting the sampler, unless it has workers.
        is_finished = not worker and batch_index + 1 == schedule.count_batches()
        self._pass_start = Cursor(schedule.start.epoch + 1) if is_finished else schedule.start
        return samples

    @property
    def total_dataset_length(self) -> int:
        """The samples of all ranks in an epoch, from which Accelerate sizes the last batch."""
        schedule = self.source._create_schedule()
        if schedule.drops_uneven_samples:
            return len(schedule.get_positions()) * schedule.world_size
        return schedule.sample_count

    def set_epoch(self, epoch: int) -> None:
        """Accelerate calls this before each pass, with a counter that restarts at 0."""
        if self.is_iterated_directly or epoch > self.source.epoch:
            self.source.set_epoch(epoch)

    def state_dict(self) -> dict[str, Any]:
        """For a StatefulDataLoader, which counts the batches itself, return the pass's start."""
        if not (get_worker_info() or find_calling_loader()):
            return self.source.state_dict()
        start = self._pass_start or self.source._progress.get_cursor()
        return self.source._describe_cursor(start) | {"layout": self._get_layout()}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        if "layout" in state:
            require_same_layout(state["layout"], self._get_layout())
            self._pass_start = self.source._parse_cursor(state)
            worker = get_worker_info()
            if not worker or worker.id == 0:  # Other workers may have had no batch in the pass.
                self.source._progress.move_cursor(self._pass_start, is_exact=False)
        else:
            self.source.load_state_dict(state)

    def _get_layout(self) -> dict[str, int]:
        world_size = self.source._create_schedule().world_size
        return {"world_size": world_size, "batch_size": self._batch_size}


class _EpochSampler(DistributedSampler[int]):
    """Receives Lightning's epoch. Its base class stops Lightning from splitting the data again."""

    def __init__(self, source: ResumableDataset[Any]) -> None:
        self.source = source

    def __len__(self) -> int:
        return len(self.source)

    def set_epoch(self, epoch: int) -> None:
        self.source._progress.follow_epoch(epoch)


class _JobBatchSampler:
    """The batches of all ranks, interleaved. Accelerate takes every `world_size`-th of them."""

    def __init__(self, sampler: _EpochSampler, batch_size: int, drop_last: bool) -> None:
        self._sampler = sampler
        self.batch_size = batch_size
        self.drop_last = drop_last

    def create_schedule(self) -> Schedule:
        return self._sampler.source._create_schedule(self.batch_size, self.drop_last)

    def __len__(self) -> int:
        return sum(map(Schedule.count_batches, self._list_schedules(self.create_schedule())))

    def __iter__(self) -> Iterator[_BatchIndexes]:
        progress = self._sampler.source._progress
        first_schedule = progress.start_untracked_pass(self.create_schedule()._replace(rank=0))
        schedules = self._list_schedules(first_schedule)
        batch_counts = list(map(Schedule.count_batches, schedules))
        for batch_index in range(batch_counts[0]):
            # With a StatefulDataLoader and workers, `Accelerator.prepare` starts the first pass.
            if progress.is_exact():
                started = progress.start_untracked_pass(first_schedule).start
                if started != first_schedule.start:
                    raise ConflictError(
                        f"the dataset was moved to {started} after its loader started reading at "
                        f"{first_schedule.start}: call set_epoch or load_state_dict before "
                        "Accelerator.prepare, or resume with Accelerator.load_state"
                    )
            for schedule, batch_count in zip(schedules, batch_counts, strict=True):
                if batch_index < batch_count:
                    yield _BatchIndexes(_BatchRequest(schedule, batch_index))

    @staticmethod
    def _list_schedules(schedule: Schedule) -> list[Schedule]:
        return [schedule._replace(rank=rank) for rank in range(schedule.world_size)]


class _RankBatchSampler:
    """The batches of `schedule`. Persistent workers keep one sampler for all passes."""

    def __init__(self, schedule: Schedule) -> None:
        self.schedule = schedule

    def __len__(self) -> int:
        return self.schedule.count_batches()

    def __iter__(self) -> Iterator[_BatchIndexes]:
        requests = map(functools.partial(_BatchRequest, self.schedule), range(len(self)))
        return map(_BatchIndexes, requests)


def _convert_single_sample(convert: Callable[[Any], Any], samples: list[Any]) -> Any:
    return convert(samples[0])


class DataLoader(torch.utils.data.DataLoader[Any]):
    """A `torch.utils.data.DataLoader` that keeps the position of a `ResumableDataset` current.

    Workers read ahead in their own processes, so only the loader knows what has been consumed.
    A dataset that wraps a `ResumableDataset`, or replaces its `__iter__`, is loaded as by the base
    class.
    """

    def __init__(self, dataset: Any, batch_size: int | None = 1, *args: Any, **kwargs: Any) -> None:
        if isinstance(dataset, _BatchReader):  # Lightning rebuilds a loader from its attributes.
            dataset = dataset.source
            if batch_sampler := kwargs.pop("batch_sampler", None):
                batch_size, kwargs["drop_last"] = batch_sampler.batch_size, batch_sampler.drop_last
            kwargs.pop("sampler", None)
        super().__init__(dataset, batch_size, *args, **kwargs)
        self._source = dataset
        self._rank_sampler: _RankBatchSampler | None = None
        if getattr(type(dataset), "__iter__", None) is not ResumableDataset.__iter__:
            return
        if self.num_workers > 0 and not self.in_order:
            raise InvalidArgumentError("in_order must be True for the position to be resumable")
        if batch_size is None:
            self.collate_fn = functools.partial(_convert_single_sample, self.collate_fn)
        sampler = _EpochSampler(dataset)
        self._job_sampler = _JobBatchSampler(sampler, batch_size or 1, self.drop_last)
        self._rank_sampler = _RankBatchSampler(self._job_sampler.create_schedule())
        # The base class has validated the arguments, and refuses assignments to these attributes.
        vars(self).update(
            dataset=_BatchReader(dataset, batch_size or 1),
            sampler=sampler,
            batch_sampler=self._job_sampler,
            _dataset_kind=torch.utils.data._DatasetKind.Map,
        )

    def set_epoch(self, epoch: int) -> None:
        self._source.set_epoch(epoch)

    def state_dict(self) -> dict[str, Any]:
        """Return the state of the dataset. Lightning stores it in its checkpoints."""
        if not hasattr(self._source, "state_dict"):
            raise InvalidArgumentError(
                f"dataset of type {type(self._source).__name__} has no state_dict: pass the "
                "ResumableDataset itself, and transform its samples in collate_fn"
            )
        return self._source.state_dict()  # type: ignore[no-any-return]

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        self._source.load_state_dict(state)

    def __len__(self) -> int:
        if self._rank_sampler is None:
            return super().__len__()
        return self._job_sampler.create_schedule().count_batches()

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        if self._rank_sampler is None:
            return super().__iter__()
        return self._iterate_tracked(self._rank_sampler)

    @property
    def _index_sampler(self) -> Any:
        return super()._index_sampler if self._rank_sampler is None else self._rank_sampler

    def _iterate_tracked(self, sampler: _RankBatchSampler) -> Iterator[Any]:
        """Start at the first batch, because Lightning selects the epoch after it calls `iter`."""
        progress = self._source._progress
        vars(self.dataset)["is_iterated_directly"] = True
        schedule = progress.start_tracked_pass(self._job_sampler.create_schedule())
        sampler.schedule = schedule
        batches = super().__iter__()
        yield from progress.track_pass(schedule, batches, schedule.batch_size, is_exact=True)

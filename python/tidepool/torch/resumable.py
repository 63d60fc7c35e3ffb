"""The base class of datasets that read each sample once an epoch and resume at any position."""

import abc
import copy
import dataclasses
import itertools
import os
from collections.abc import Iterator, Mapping
from multiprocessing.context import get_spawning_popen
from typing import Any, TypedDict

import numpy as np
import torch.distributed as dist
from torch.utils.data import IterableDataset, get_worker_info

from tidepool._validation import require_at_least
from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.records import Range
from tidepool.torch._caller import CallingLoader, find_calling_loader
from tidepool.torch._permutation import Indexes, Permutation
from tidepool.torch._progress import Progress
from tidepool.torch._schedule import Cursor, Schedule
from tidepool.version import Version

_PERMUTATION_BATCH_SIZE = 1024


class OrderOptions(TypedDict, total=False):
    """The keyword arguments that every dataset forwards to `ResumableDataset`."""

    shuffle: bool
    seed: int
    drop_last: bool
    rank: int | None
    world_size: int | None


@dataclasses.dataclass
class _WorkerState:
    """The progress of one worker within a pass, which torchdata saves and restores."""

    start: Cursor
    layout: dict[str, int]
    sample_count: int = 0


def _get_default_rank() -> tuple[int, int]:
    """Return the rank and world size of the default process group, or else of the launcher."""
    if dist.is_initialized():
        return dist.get_rank(), dist.get_world_size()
    if "RANK" in os.environ and "WORLD_SIZE" in os.environ:
        return int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    return 0, 1


def require_same_layout(saved: Mapping[str, int], current: Mapping[str, int]) -> None:
    if saved != current:
        raise InvalidArgumentError(
            f"the state of a StatefulDataLoader with {saved} cannot continue with {current}: keep "
            "these values, or use the state of tidepool.torch.DataLoader, which allows any"
        )


def _refuse_finished_pass(loader: CallingLoader) -> None:
    if loader.is_trainer_resuming:
        raise ConflictError(
            "Lightning would run an empty epoch, because it resumes a StatefulDataLoader after the "
            "last batch of an epoch: use tidepool.torch.DataLoader, or a mid-epoch checkpoint"
        )


class ResumableDataset[Sample](IterableDataset[Sample], abc.ABC):
    """The base class of datasets whose samples are byte ranges of one version.

    Iteration continues from the current position, and the end of an epoch starts the next one.
    A copy has a position of its own.

    Args:
        fingerprint: Identifies the samples. A state with another fingerprint is refused.
        concurrency, prefetch_count: See `Version.stream`. They apply to each worker.
        drop_last: Omit up to `world_size - 1` samples an epoch, so that ranks get equally many.
        rank, world_size: By default those of the default process group when a pass starts.
    """

    def __init__(
        self,
        version: Version,
        *,
        sample_count: int,
        fingerprint: str,
        concurrency: int,
        prefetch_count: int,
        shuffle: bool = True,
        seed: int = 0,
        drop_last: bool = True,
        rank: int | None = None,
        world_size: int | None = None,
    ) -> None:
        require_at_least(1, concurrency=concurrency)
        require_at_least(0, prefetch_count=prefetch_count)
        self.version = version
        self.sample_count = sample_count
        self._rank_and_world_size: tuple[int, int] | None = None
        if rank is not None or world_size is not None:
            if rank is None or world_size is None or not 0 <= rank < world_size:
                raise InvalidArgumentError(
                    f"expected 0 <= rank < world_size, got rank={rank} and world_size={world_size}"
                )
            self._rank_and_world_size = rank, world_size
        self._fingerprint = fingerprint
        self._concurrency = concurrency
        self._prefetch_count = prefetch_count
        self._shuffle = shuffle
        self._seed = seed
        self._drop_last = drop_last
        self._progress = Progress()
        # The remaining attributes are used only in workers.
        self._spawning_loader: CallingLoader | None = None
        self._worker_pass_count = 0
        self._worker_state: _WorkerState | None = None
        self._restored_worker_state: _WorkerState | None = None
        self._create_schedule()  # Refuses a selection with too few samples.

    @abc.abstractmethod
    def locate_sample(self, index: int) -> Range:
        """Return the byte range of the sample with `index` in the unshuffled order."""

    @abc.abstractmethod
    def decode_sample(self, byte_range: Range, data: bytes) -> Sample:
        """Return the sample whose bytes are `data`."""

    @property
    def epoch(self) -> int:
        """The epoch of the next sample."""
        epoch, position = self._progress.get_cursor()
        return epoch + (position >= self.sample_count)

    def set_epoch(self, epoch: int) -> None:
        """Move to the start of `epoch`. The position is kept if it is the current epoch."""
        require_at_least(0, epoch=epoch)
        self._progress.select_epoch(epoch, self.sample_count)

    def state_dict(self) -> dict[str, Any]:
        """Return the position, which is equal on all ranks after equally many steps."""
        if state := self._restored_worker_state or self._worker_state:
            return self._describe_cursor(state.start) | {
                "layout": state.layout,
                "worker_sample_count": state.sample_count,
            }
        if not (self._progress.is_exact() or get_worker_info() or find_calling_loader()):
            raise ConflictError(
                "the position is unknown because a loader reads this dataset ahead: use "
                "tidepool.torch.DataLoader, or the state_dict of a StatefulDataLoader. With "
                "Accelerator.prepare, set use_stateful_dataloader=True and call save_state"
            )
        return self._describe_cursor(self._progress.get_cursor())

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Continue from `state`, which may come from another world size or worker count."""
        cursor = self._parse_cursor(state)
        if get_worker_info():
            self._restored_worker_state = _WorkerState(
                cursor, state.get("layout", {}), state.get("worker_sample_count", 0)
            )
            return
        if "worker_sample_count" in state:
            raise InvalidArgumentError(
                "state belongs to one worker: pass the whole state to its StatefulDataLoader"
            )
        self._progress.move_cursor(cursor, is_restored=True)
        if loader := find_calling_loader():
            if cursor.epoch and not cursor.position:  # The saved pass has reached its end.
                _refuse_finished_pass(loader)
            self.set_epoch(cursor.epoch)  # torchdata continues a pass even if nothing remains.

    def __len__(self) -> int:
        """Return the number of samples that this rank gets in a whole epoch."""
        return len(self._create_schedule().get_positions())

    def __iter__(self) -> Iterator[Sample]:
        loader = self._spawning_loader or find_calling_loader() or CallingLoader()
        schedule = self._create_schedule(loader.batch_size, loader.drop_last)
        if loader.is_prepared and schedule.world_size > 1:
            raise ConflictError(
                "Accelerator.prepare would omit samples, because it splits the samples of "
                f"rank={schedule.rank} of world_size={schedule.world_size} again: prepare a "
                "tidepool.torch.DataLoader of this dataset, or pass rank=0 and world_size=1"
            )
        if worker := get_worker_info():
            return self._start_worker_pass(
                loader, schedule, worker.id, worker.num_workers, worker.seed
            )
        return self._iterate_tracked(loader, schedule)

    def __getstate__(self) -> dict[str, Any]:
        state = self.__dict__.copy()
        if not get_spawning_popen():
            state["_progress"] = copy.copy(self._progress)
        elif loader := find_calling_loader():
            # A spawned worker has neither the call stack nor the process group of its rank.
            state["_spawning_loader"] = loader
            state["_rank_and_world_size"] = self._rank_and_world_size or _get_default_rank()
        return state

    def _describe_order(self) -> dict[str, Any]:
        return {"seed": self._seed, "shuffle": self._shuffle, "fingerprint": self._fingerprint}

    def _describe_cursor(self, cursor: Cursor) -> dict[str, Any]:
        return cursor._asdict() | self._describe_order()

    def _parse_cursor(self, state: Mapping[str, Any]) -> Cursor:
        if missing_keys := self._describe_cursor(Cursor(0)).keys() - state.keys():
            raise InvalidArgumentError(f"state lacks the dataset keys {sorted(missing_keys)}")
        for name, expected in self._describe_order().items():
            if state[name] != expected:
                raise InvalidArgumentError(
                    f"state belongs to another sample order: its {name} is {state[name]!r}, but "
                    f"that of this dataset on {self.version.info.path} is {expected!r}"
                )
        require_at_least(0, epoch=state["epoch"], position=state["position"])
        return Cursor(state["epoch"], state["position"])

    def _create_schedule(self, batch_size: int = 1, drop_last: bool = False) -> Schedule:
        """Return this rank's schedule for the whole of epoch 0."""
        rank, world_size = self._rank_and_world_size or _get_default_rank()
        if self.sample_count < (world_size if self._drop_last else 1):
            raise InvalidArgumentError(
                f"the selected objects of {self.version.info.path} hold {self.sample_count} "
                f"samples, too few for world_size={world_size}"
            )
        return Schedule(
            Cursor(0), self.sample_count, rank, world_size, batch_size, self._drop_last, drop_last
        )

    def _follow_trainer(self, loader: CallingLoader) -> None:
        """Start a new dataset at Lightning's epoch, unless a checkpoint lacks its position."""
        if loader.is_trainer_resuming and self._progress.is_initial():
            raise ConflictError(
                "Lightning resumes from a checkpoint that lacks the position of this dataset: use "
                "tidepool.torch.DataLoader, or call load_state_dict or set_epoch before Trainer.fit"
            )
        self._progress.set_initial_epoch(loader.trainer_epoch)

    def _iterate_tracked(self, loader: CallingLoader, schedule: Schedule) -> Iterator[Sample]:
        self._follow_trainer(loader)
        schedule = self._progress.start_tracked_pass(schedule)
        if schedule.start.position >= self.sample_count:
            _refuse_finished_pass(loader)
        samples = self._read_positions(schedule.start.epoch, iter(schedule.get_positions()))
        yield from self._progress.track_pass(schedule, samples, 1, not loader.is_prepared)

    def _start_worker_pass(
        self,
        loader: CallingLoader,
        schedule: Schedule,
        worker_id: int,
        worker_count: int,
        worker_seed: int,
    ) -> Iterator[Sample]:
        layout = {
            "world_size": schedule.world_size,
            "batch_size": schedule.batch_size,
            "num_workers": worker_count,
        }
        self._worker_pass_count += 1
        if self._worker_pass_count > 1:  # A persistent worker keeps the stack of its first pass.
            loader = CallingLoader()
        state, self._restored_worker_state = self._restored_worker_state, None
        if state:
            require_same_layout(state.layout or layout, layout)
            state.layout = layout
            schedule = schedule._replace(start=state.start)
            self._progress.move_cursor(Cursor(state.start.epoch + 1), is_exact=False)
        else:
            self._follow_trainer(loader)
            # The workers of one pass have consecutive seeds.
            key = (worker_seed - worker_id, worker_count, self._worker_pass_count)
            schedule = self._progress.join_worker_pass(schedule, key, worker_id, worker_count)
            state = _WorkerState(schedule.start, layout)
        self._worker_state = state
        return self._iterate_worker(loader, schedule, state, worker_id, worker_count)

    def _iterate_worker(
        self,
        loader: CallingLoader,
        schedule: Schedule,
        state: _WorkerState,
        worker_id: int,
        worker_count: int,
    ) -> Iterator[Sample]:
        last_round, last_worker_id = divmod(schedule.count_batches() - 1, worker_count)
        if worker_id == last_worker_id and state.sample_count > last_round * schedule.batch_size:
            _refuse_finished_pass(loader)
        batch_count, offset = divmod(state.sample_count, schedule.batch_size)
        positions = schedule.iterate_positions(worker_id + batch_count * worker_count, worker_count)
        positions = itertools.islice(positions, offset, None)
        for sample in self._read_positions(state.start.epoch, positions):
            state.sample_count += 1
            yield sample

    def _read_positions(self, epoch: int, positions: Iterator[int]) -> Iterator[Sample]:
        """Yield the samples at `positions` of the order of `epoch`. It changes no state."""
        index_arrays: Iterator[Indexes] = (
            np.array(batch, dtype=np.uint64)
            for batch in itertools.batched(positions, _PERMUTATION_BATCH_SIZE)
        )
        if self._shuffle:
            permutation = Permutation(self.sample_count, self._seed, epoch)
            index_arrays = map(permutation.map_positions, index_arrays)
        return self._read_samples(index_arrays)

    def _read_samples(self, index_arrays: Iterator[Indexes]) -> Iterator[Sample]:
        indexes = itertools.chain.from_iterable(array.tolist() for array in index_arrays)
        ranges, requested_ranges = itertools.tee(map(self.locate_sample, indexes))
        contents = self.version.stream(
            requested_ranges, concurrency=self._concurrency, prefetch_count=self._prefetch_count
        )
        return map(self.decode_sample, ranges, contents)

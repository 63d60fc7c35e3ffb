"""Deterministic sample order, its split by rank and worker, and the position within it.

An epoch is one global order of the samples that depends only on the seed and the epoch number.
From any position in it, rank r takes every `world_size`-th sample, starting with the r-th, and a
rank's workers take whole batches in turn. After each step the job has therefore consumed a prefix
of the order, and the length of that prefix resumes it at any world size and worker count.
"""

import abc
import itertools
from collections.abc import Iterator, Mapping
from typing import Any, TypedDict

import numpy as np
import torch
import torch.distributed as dist
import torch.utils.data

from tidepool._validation import require_at_least
from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.records import Range
from tidepool.torch._permutation import Permutation
from tidepool.version import Version

_PERMUTATION_BATCH_SIZE = 1024


class OrderOptions(TypedDict, total=False):
    """The keyword arguments that every dataset forwards to `ResumableDataset`."""

    shuffle: bool
    seed: int
    drop_last: bool
    rank: int | None
    world_size: int | None


def _resolve_rank(rank: int | None, world_size: int | None) -> tuple[int, int]:
    if rank is None and world_size is None:
        return (dist.get_rank(), dist.get_world_size()) if dist.is_initialized() else (0, 1)
    if rank is None or world_size is None or not 0 <= rank < world_size:
        raise InvalidArgumentError(
            f"expected 0 <= rank < world_size, got rank={rank} and world_size={world_size}"
        )
    return rank, world_size


class ResumableDataset[Sample](torch.utils.data.IterableDataset[Sample], abc.ABC):
    """The base class of datasets whose samples are byte ranges of one version.

    Iteration continues from the current position, and the end of an epoch starts the next one.

    Args:
        fingerprint: Identifies the samples. A state with another fingerprint is refused.
        concurrency, prefetch_count: See `Version.stream`. They apply to each worker.
        drop_last: Omit up to `world_size - 1` samples an epoch, so that ranks get equally many.
        rank, world_size: By default those of the default process group, or 0 and 1.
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
        self.version = version
        self.sample_count = sample_count
        self._rank, self._world_size = _resolve_rank(rank, world_size)
        if sample_count < (self._world_size if drop_last else 1):
            raise InvalidArgumentError(
                f"the selected objects of {version.info.path} hold {sample_count} samples, "
                f"too few for world_size={self._world_size}"
            )
        self._fingerprint = fingerprint
        self._concurrency = concurrency
        self._prefetch_count = prefetch_count
        self._shuffle = shuffle
        self._seed = seed
        self._drop_last = drop_last
        self._epoch = 0
        self._position = 0  # Samples of this epoch that all ranks together have consumed.
        self._batch_size: int | None = None  # Set by a DataLoader that tracks the position.
        # Shared with workers, which may outlive an epoch.
        self._worker_start = torch.zeros(2, dtype=torch.int64).share_memory_()
        self._has_untracked_workers = torch.tensor(False).share_memory_()

    @abc.abstractmethod
    def locate_sample(self, index: int) -> Range:
        """Return the byte range of the sample with `index` in the unshuffled order."""

    @abc.abstractmethod
    def decode_sample(self, byte_range: Range, data: bytes) -> Sample:
        """Return the sample whose bytes are `data`."""

    @property
    def epoch(self) -> int:
        return self._epoch

    def set_epoch(self, epoch: int) -> None:
        """Move to the start of `epoch`. The position is kept if it is the current epoch."""
        if epoch != self._epoch:
            self._set_start(epoch, 0)

    def state_dict(self) -> dict[str, Any]:
        """Return the position, which is equal on all ranks after equally many steps."""
        if self._has_untracked_workers:
            raise ConflictError(
                "the position is unknown because workers of torch.utils.data.DataLoader read this "
                "dataset: use tidepool.torch.DataLoader"
            )
        return {"epoch": self._epoch, "position": self._position, **self._describe_order()}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Continue from `state`, which may come from another world size or worker count."""
        for name, expected in self._describe_order().items():
            if state[name] != expected:
                raise InvalidArgumentError(
                    f"state belongs to another sample order: its {name} is {state[name]!r}, but "
                    f"that of this dataset on {self.version.info.path} is {expected!r}"
                )
        self._set_start(state["epoch"], state["position"])

    def __len__(self) -> int:
        """Return the number of samples that this rank gets in a whole epoch."""
        return len(self._get_rank_positions(0))

    def __iter__(self) -> Iterator[Sample]:
        worker = torch.utils.data.get_worker_info()
        if worker is None:
            samples = self._read_samples(
                self._epoch, iter(self._get_rank_positions(self._position))
            )
            return self._track_position(samples, batch_size=1)
        if self._batch_size is None:
            self._has_untracked_workers.fill_(True)
        epoch, start = self._worker_start.tolist()
        batches = itertools.batched(self._get_rank_positions(start), self._batch_size or 1)
        worker_batches = itertools.islice(batches, worker.id, None, worker.num_workers)
        return self._read_samples(epoch, itertools.chain.from_iterable(worker_batches))

    def _describe_order(self) -> dict[str, Any]:
        return {"seed": self._seed, "shuffle": self._shuffle, "fingerprint": self._fingerprint}

    def _set_start(self, epoch: int, position: int) -> None:
        require_at_least(0, epoch=epoch, position=position)
        self._epoch, self._position = epoch, position
        self._worker_start.copy_(torch.tensor([epoch, position]))
        self._has_untracked_workers.fill_(False)

    def _prepare_workers(self, batch_size: int) -> None:
        self._batch_size = batch_size
        self._set_start(self._epoch, self._position)

    def _get_rank_positions(self, start: int) -> range:
        dropped_count = (self.sample_count - start) % self._world_size if self._drop_last else 0
        return range(start + self._rank, self.sample_count - dropped_count, self._world_size)

    def _track_position[Batch](self, batches: Iterator[Batch], batch_size: int) -> Iterator[Batch]:
        for batch in batches:
            self._position = min(self._position + batch_size * self._world_size, self.sample_count)
            yield batch
        self._set_start(self._epoch + 1, 0)

    def _shuffle_positions(self, epoch: int, positions: Iterator[int]) -> Iterator[int]:
        permutation = Permutation(self.sample_count, self._seed, epoch)
        for batch in itertools.batched(positions, _PERMUTATION_BATCH_SIZE):
            yield from permutation.map_positions(np.array(batch, dtype=np.uint64)).tolist()

    def _read_samples(self, epoch: int, positions: Iterator[int]) -> Iterator[Sample]:
        indexes = self._shuffle_positions(epoch, positions) if self._shuffle else positions
        ranges, requested_ranges = itertools.tee(map(self.locate_sample, indexes))
        contents = self.version.stream(
            requested_ranges, concurrency=self._concurrency, prefetch_count=self._prefetch_count
        )
        return map(self.decode_sample, ranges, contents)


class DataLoader(torch.utils.data.DataLoader[Any]):
    """A `torch.utils.data.DataLoader` that keeps the position of a `ResumableDataset` current.

    Workers read ahead in their own processes, so only the loader knows what has been consumed.
    """

    dataset: ResumableDataset[Any]

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        if self.num_workers == 0:
            return super().__iter__()
        if not self.in_order:
            raise InvalidArgumentError("in_order must be True for the position to be resumable")
        batch_size = self.batch_size or 1
        self.dataset._prepare_workers(batch_size)
        return self.dataset._track_position(super().__iter__(), batch_size)

"""The base classes of datasets: immutable samples, and the order in which a loader reads them.

`tidepool.torch` derives its datasets from these, and adds the process group and tensors.
"""

import abc
import copy
import functools
import itertools
import operator
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Literal, NoReturn, Protocol, Self, TypedDict

import numpy as np

from tidepool._validation import require_at_least
from tidepool.client import connect
from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.loading._collation import collate_samples
from tidepool.loading._dataset import IndexBatch
from tidepool.loading._order import DatasetOrder, Order, choose_block_lengths, convert_seed
from tidepool.loading._permutation import Indexes
from tidepool.loading._progress import Progress, ProgressGroup
from tidepool.loading._schedule import Cursor, Ranks, Schedule, get_launcher_ranks
from tidepool.loading._shared_versions import share_version
from tidepool.loading._streams import choose_stream_lengths
from tidepool.records import Range
from tidepool.version import Version

# An announcement is a hint, so a source that is down must not block its thread or the exit.
ANNOUNCEMENT_TIMEOUT_SECONDS = 5.0


class SplitOptions(TypedDict, total=False):
    drop_last: bool
    rank: int | None
    world_size: int | None


class OrderOptions(SplitOptions, total=False):
    """The keyword arguments that every dataset forwards to `ResumableDataset`."""

    # "streams" mixes better than True, for under half of the CPU time. It is off because it would
    # change the order of existing runs, so turn it on for a new run. "full" mixes best, and is off
    # because each uncached window is a source request; turn it on if the caches hold the dataset.
    # See journal/design/stream-shuffle.md and journal/design/block-shuffle.md.
    shuffle: bool | Literal["full", "streams"]
    seed: int
    stream_count: int | None


class RankCheck(Protocol):
    """Compares a dataset with those of the other ranks."""

    def submit_order(self) -> object: ...
    def verify_order(self) -> None: ...
    def verify_start(self, order: Order, start: Cursor, scope: str) -> None: ...


class Samples[Sample]:
    """All samples of a dataset in the stored order: immutable, map-style and equal on all ranks."""

    def __init__(self, dataset: "OrderedDataset[Sample]") -> None:
        self._dataset = dataset

    def __len__(self) -> int:
        return self._dataset.sample_count

    def __getitem__(self, index: int) -> Sample:
        return self.__getitems__([index])[0]

    def __getitems__(self, indexes: Sequence[int]) -> list[Sample]:
        return self._dataset.read_samples(self._prepare_indexes(indexes))

    def _prepare_indexes(self, indexes: Sequence[int]) -> Indexes:
        if isinstance(indexes, IndexBatch):
            for announce in indexes.announcements:
                announce(self._dataset)
            return np.array(indexes, np.uint64)
        array, count = np.fromiter(map(operator.index, indexes), np.int64), len(self)
        if (invalid := array[(array < -count) | (array >= count)]).size:
            raise IndexError(f"index {invalid[0]} is out of range for {count} samples")
        return (array % count).astype(np.uint64)


class OrderedDataset[Sample](abc.ABC):
    """Samples, with the order and the split by rank that a loader applies.

    Each loader has its own position. `state_dict`, `load_state_dict` and `set_epoch` act on the
    loaders of this dataset, and on where a new one starts.

    Args:
        name: Ranks compare the n-th datasets that they create with this name.
        versions: Those that the ranks compare.
        drop_last: Omit up to `world_size - 1` samples an epoch, so that ranks get equally many.
        rank, world_size: By default those of `_get_default_ranks` when a pass starts.
    """

    def __init__(
        self,
        order: Order,
        name: str,
        *,
        versions: Sequence[Version] = (),
        prefetch_count: int | None = None,
        drop_last: bool = True,
        rank: int | None = None,
        world_size: int | None = None,
    ) -> None:
        require_at_least(0, prefetch_count=prefetch_count or 0)
        self.sample_count = order.sample_count
        self.prefetch_count = prefetch_count
        self.progress_group = ProgressGroup(Progress(order))
        self._drop_last = drop_last
        self._ranks: Ranks | None = None
        if rank is not None or world_size is not None:
            if rank is None or world_size is None or not 0 <= rank < world_size:
                raise InvalidArgumentError(
                    f"expected 0 <= rank < world_size, got rank={rank} and world_size={world_size}"
                )
            self._ranks = Ranks(rank, world_size)
        # Only a loader's dataset needs a sample for each rank: a mixture does not split this one.
        self._require_samples(1)
        self._order_check = (
            None if world_size == 1 else self._create_rank_check(name, order, versions)
        )

    def _create_rank_check(
        self, name: str, order: Order, versions: Sequence[Version]
    ) -> RankCheck | None:
        return None

    def _get_default_ranks(self) -> Ranks:
        return get_launcher_ranks()

    def _get_group_size(self) -> int:
        """Return the number of ranks that can compare their datasets."""
        return 1

    def _open_path(self, path: str, is_split: bool) -> Version:
        return share_version(path, connect().open(path))

    def _open_version(self, version: Version | str, options: SplitOptions) -> Version:
        if isinstance(version, str):
            return self._open_path(version, is_split=options.get("world_size") != 1)
        return version

    def _convert_array(self, array: np.ndarray[Any, Any]) -> Any:
        """Return the framework's array that shares the memory of `array`."""
        return array

    def _convert_batch(self, array: np.ndarray[Any, Any]) -> Any:
        """Return the framework's int64 array with the values of `array`."""
        return array.astype(np.int64)

    def _create_batch_array(self, create_array: Callable[..., Any], *arguments: Any) -> Any:
        """Return the framework's array for `create_array(*arguments)`, whose inputs are small."""
        return create_array(*arguments)

    @property
    def is_thread_safe(self) -> bool:
        """Whether one thread or process may announce samples while another reads them."""
        return False

    @property
    def _has_user_decoder(self) -> bool:
        """Whether reading a sample runs a subclass's code, which may not be thread-safe."""
        methods = (getattr(self, name, None) for name in ("decode_sample", "read_samples"))
        modules = (getattr(method, "__module__", None) or "" for method in methods if method)
        return not all(module.startswith("tidepool.") for module in modules)

    @abc.abstractmethod
    def read_samples(self, indexes: Indexes) -> list[Sample]: ...

    @abc.abstractmethod
    def announce_samples(self, indexes: Indexes, needed_in: float) -> None: ...

    @abc.abstractmethod
    def announce_blocks(self, blocks: list[range], needed_in: float, to_this_host: bool) -> None:
        """Announce runs of consecutive samples, which this rank alone or all ranks will read."""

    @abc.abstractmethod
    def verify_versions(self, world_size: int) -> None:
        """Raise `ConflictError` if the ranks of the job may have different versions."""

    def _read_collated_batch(self, indexes: Indexes) -> Any:
        return collate_samples(self.read_samples(indexes))

    def submit_order(self) -> None:
        """Let the other ranks compare their dataset with this one, also if it is never read."""
        if self._order_check:
            self._order_check.submit_order()

    def verify_ranks(self, world_size: int) -> None:
        """Raise `ConflictError` if the ranks of the job have different versions or orders."""
        self.verify_versions(world_size)
        if self._order_check:
            self._order_check.verify_order()

    def verify_start(self, order: Order, start: Cursor, scope: str = "loop") -> None:
        """Raise `ConflictError` if another rank has started this dataset at another position."""
        if self._order_check:
            self._order_check.verify_start(order, start, scope)

    def get_samples(self) -> Samples[Sample]:
        """Return the samples as a map-style dataset, for any loader and any sampler."""
        return Samples(self)

    @property
    def epoch(self) -> int:
        """The epoch of the next sample."""
        return self.progress_group.latest.epoch

    def set_epoch(self, epoch: int) -> None:
        """Move to the start of `epoch`. The position is kept if it is the current epoch."""
        for progress in self.progress_group.list_members():
            progress.select_epoch(epoch)
        self.progress_group.declared = self.progress_group.latest.declared

    def state_dict(self) -> dict[str, Any]:
        """Return the position, which is equal on all ranks after equally many steps."""
        return self.progress_group.create_state()

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Continue from `state`, which may come from another world size or batch size."""
        for progress in self.progress_group.list_members():
            progress.load_state(state)
        self.progress_group.declared = self.progress_group.latest.declared

    def create_schedule(
        self, batch_size: int = 1, drop_last: bool = False, default_ranks: Ranks | None = None
    ) -> Schedule:
        """Return this rank's schedule for the whole of epoch 0."""
        rank, world_size = self._ranks or default_ranks or self._get_default_ranks()
        self._require_samples(world_size if self._drop_last else 1)
        return Schedule(
            Cursor(0), self.sample_count, rank, world_size, batch_size, self._drop_last, drop_last
        )

    def _require_samples(self, world_size: int) -> None:
        if self.sample_count < world_size:
            raise InvalidArgumentError(
                f"the selected objects hold {self.sample_count} samples, too few for "
                f"world_size={world_size}"
            )

    def __len__(self) -> int:
        """Return the number of samples that this rank gets in a whole epoch."""
        return len(self.create_schedule().get_positions())

    def __copy__(self) -> Self:
        duplicate = object.__new__(type(self))
        vars(duplicate).update(vars(self), progress_group=copy.copy(self.progress_group))
        duplicate._order_check = copy.copy(self._order_check)
        return duplicate

    def __iter__(self) -> NoReturn:
        raise ConflictError(
            f"only a loader applies the order and the split by rank of a {type(self).__name__}: "
            "pass the dataset to tidepool.loading.Loader, or use the map-style "
            "dataset.get_samples() with a sampler of your own"
        )

    def __getitem__(self, index: int) -> NoReturn:
        OrderedDataset.__iter__(self)  # A subclass may have replaced it.


class ResumableDataset[Sample](OrderedDataset[Sample]):
    """The base class of datasets whose samples are one or more byte ranges of one version.

    Args:
        fingerprint: Identifies the samples. A state with another fingerprint is refused.
        concurrency: Limits the samples of a batch that are read at a time.
        prefetch_count: Limits the samples that are announced ahead, for each worker.
        sample_size: The mean distance in bytes between consecutive samples, if they are stored in
            order. It enables the block shuffle and the stream shuffle.
        stream_count: For `shuffle="streams"`. By default it follows from the size of the data.
    """

    def __init__(
        self,
        version: Version,
        *,
        sample_count: int,
        fingerprint: str,
        concurrency: int | None = None,
        prefetch_count: int | None = None,
        sample_size: int | None = None,
        shuffle: bool | Literal["full", "streams"] = True,
        seed: int = 0,
        stream_count: int | None = None,
        drop_last: bool = True,
        rank: int | None = None,
        world_size: int | None = None,
    ) -> None:
        if concurrency is not None:
            require_at_least(1, concurrency=concurrency)
        if shuffle not in (True, False, "full", "streams"):
            raise InvalidArgumentError(
                f"shuffle must be True, False, 'full' or 'streams', got {shuffle!r}"
            )
        if stream_count is not None:
            require_at_least(1, stream_count=(stream_count := operator.index(stream_count)))
            if shuffle != "streams":
                raise InvalidArgumentError(
                    f"stream_count requires shuffle='streams', got shuffle={shuffle!r}"
                )
        block_length = group_length = 0
        if sample_size and shuffle == "streams":
            block_length, stream_count = choose_stream_lengths(
                sample_count, sample_size, stream_count
            )
        elif sample_size and shuffle != "full":
            block_length, group_length = choose_block_lengths(sample_count, sample_size)
        block_length = self._align_block_length(block_length)
        lengths = block_length, group_length, (stream_count or 0) if block_length else 0
        self.version = version
        self._concurrency = concurrency
        super().__init__(
            DatasetOrder(sample_count, fingerprint, convert_seed(seed), bool(shuffle), *lengths),
            version.dataset,
            versions=[version],
            prefetch_count=prefetch_count,
            drop_last=drop_last,
            rank=rank,
            world_size=world_size,
        )

    @abc.abstractmethod
    def locate_sample(self, index: int) -> Range | list[Range]:
        """Return the byte range of the sample with `index` in the unshuffled order, or a list."""

    @abc.abstractmethod
    def decode_sample(self, byte_range: Any, data: Any) -> Sample:
        """Return the sample whose bytes are `data`. Both are lists if `locate_sample` gave one."""

    def read_samples(self, indexes: Indexes) -> list[Sample]:
        return self._fetch_samples(indexes)()

    def _fetch_samples(self, indexes: Indexes) -> Callable[[], list[Sample]]:
        """Read the bytes of `indexes`, and return a function that decodes them."""
        locations = self._locate_samples(indexes)
        contents: list[Any] = []
        for group in itertools.batched(locations, self._concurrency or len(locations) or 1):
            parts = iter(self.version.read_many(_flatten_locations(group)))
            contents += (
                [next(parts) for _ in location] if _is_range_list(location) else next(parts)
                for location in group
            )
        return functools.partial(self._decode_samples, locations, contents)

    def announce_samples(self, indexes: Indexes, needed_in: float) -> None:
        ranges = _flatten_locations(self._locate_samples(indexes))
        self.version.prefetch(ranges, needed_in=needed_in)

    def announce_blocks(self, blocks: list[range], needed_in: float, to_this_host: bool) -> None:
        ranges = itertools.chain.from_iterable(map(self._locate_block, blocks))
        self.version.prefetch(ranges, needed_in=needed_in, to_this_host=to_this_host)

    def verify_versions(self, world_size: int) -> None:
        if world_size > self._get_group_size() and self.version._resolver_pid == os.getpid():
            raise ConflictError(
                f"world_size={world_size} ranks without a common process group may each get "
                f"another version of {self.version.dataset!r}: give its number, as in "
                f"{self.version.info.path!r}, open it with a named pin, or, with tidepool.torch, "
                "call init_process_group first"
            )

    @property
    def _has_dependent_reads(self) -> bool:
        """Whether a lookup waits for reads, and a mixture may run it in any thread to hide that."""
        return False

    def _align_block_length(self, block_length: int) -> int:
        return block_length

    def _start_reading(self, indexes: Indexes) -> Callable[[], list[Sample]]:
        """Return a function that returns the samples, whose reads may already be in progress.

        With `_has_dependent_reads`, only the returned function may run a subclass's code.
        """
        return functools.partial(self.read_samples, indexes)

    def _locate_block(self, block: range) -> list[Range]:
        """Return one range for each object that `block` has samples in."""
        first, last = self.locate_sample(block[0]), self.locate_sample(block[-1])
        if isinstance(first, list) or isinstance(last, list):
            return _flatten_locations(map(self.locate_sample, block))
        if first.key != last.key or last.offset < first.offset:
            middle = len(block) // 2
            left, right = self._locate_block(block[:middle]), self._locate_block(block[middle:])
            if left[-1].key == right[0].key and left[-1].offset <= right[0].offset:
                right[0] = _join_ranges(left.pop(), right[0])
            return left + right
        return [_join_ranges(first, last)]

    def _locate_samples(self, indexes: Indexes) -> list[Any]:
        return list(map(self.locate_sample, indexes.tolist()))

    def _decode_samples(self, ranges: list[Any], contents: list[Any]) -> list[Sample]:
        return list(map(self.decode_sample, ranges, contents))


def _is_range_list(location: object) -> bool:
    """A list that starts with a key is one range."""
    return isinstance(location, list) and not (location and isinstance(location[0], str | bytes))


def _flatten_locations(locations: Iterable[Any]) -> list[Range]:
    return [part for item in locations for part in (item if _is_range_list(item) else [item])]


def _join_ranges(first: Range, last: Range) -> Range:
    length = None if last.length is None else last.offset + last.length - first.offset
    return Range(first.key, first.offset, length)

"""What a format supplies to the index builder, and the base class of its dataset."""

import abc
import contextlib
import itertools
import operator
from collections.abc import Callable, Iterator
from typing import Any, ClassVar, NamedTuple, Unpack

import numpy as np

from tidepool._native import RangeList
from tidepool.errors import InvalidArgumentError, TidepoolError
from tidepool.loading._permutation import Indexes
from tidepool.loading._resumable import (
    ANNOUNCEMENT_TIMEOUT_SECONDS,
    OrderOptions,
    ResumableDataset,
)
from tidepool.loading.formats._stored_index import Integers, StoredIndex, merge_records
from tidepool.records import ObjectInfo, Range
from tidepool.version import Version


class ScannedShard(NamedTuple):
    layout: Any  # JSON values that must be equal in all shards. None matches any.
    records: Iterator[tuple[Integers, Integers]]  # Offsets and sizes, in chunks.


class Format(NamedTuple):
    name: str
    extension: str  # Of a shard's key, in lower case.
    # Raises `MalformedDataError`, whose message follows the shard's key.
    scan_shard: Callable[[Version, ObjectInfo], ScannedShard]
    # Verifies an object that describes shards, and returns whether it is one.
    verify_sidecar: Callable[[Version, ObjectInfo], bool] = lambda version, item: False
    # The key of another object that `scan_shard` reads, for the key of a shard.
    get_companion_key: Callable[[str], str] | None = None
    # Called in the user's thread, before `scan_shard` runs in others.
    import_libraries: Callable[[], None] = lambda: None


class FormatOptions(OrderOptions, total=False):
    concurrency: int | None
    prefetch_count: int | None


class IndexedDataset[Sample](ResumableDataset[Sample]):
    """Locates and reads whole batches through a `StoredIndex`."""

    _format: ClassVar[Format]
    _index: StoredIndex

    def __init_subclass__(cls, **options: Any) -> None:
        super().__init_subclass__(**options)
        if cls.locate_sample is not IndexedDataset.locate_sample:
            raise InvalidArgumentError(
                f"{cls.__name__} must not override locate_sample, because the index defines the "
                "samples: override decode_sample, or derive it from ResumableDataset"
            )

    def _open_index(self, version: Version | str, prefix: str, options: OrderOptions) -> Version:
        version = self._open_version(version, options)
        self._index = StoredIndex(version, prefix, self._format.name)
        return version

    @property
    def is_thread_safe(self) -> bool:
        return True

    @property
    def _has_dependent_reads(self) -> bool:
        return True

    def _start_reading(self, indexes: Indexes) -> Callable[[], list[Sample]]:
        if type(self).read_samples is ResumableDataset.read_samples:
            return self._fetch_samples(indexes)
        return super()._start_reading(indexes)

    @abc.abstractmethod
    def _locate_batch(self, indexes: Integers, timeout: float | None) -> list[Any]:
        """Return the result of `locate_sample` for each of `indexes`."""

    @abc.abstractmethod
    def _list_sample_ranges(self, indexes: Integers, timeout: float) -> RangeList: ...

    @abc.abstractmethod
    def _list_block_ranges(self, begins: Integers, ends: Integers, timeout: float) -> RangeList: ...

    def locate_sample(self, index: int) -> Any:
        if not -self.sample_count <= index < self.sample_count:
            raise IndexError(f"index {index} is out of range for {self.sample_count} samples")
        return self._locate_batch(np.array([operator.index(index) % self.sample_count]), None)[0]

    def _locate_samples(self, indexes: Indexes) -> list[Any]:
        return self._locate_batch(indexes.astype(np.int64), None)

    def announce_samples(self, indexes: Indexes, needed_in: float) -> None:
        with contextlib.suppress(TidepoolError):  # The read reports it.
            ranges = self._list_sample_ranges(
                indexes.astype(np.int64), ANNOUNCEMENT_TIMEOUT_SECONDS
            )
            self.version.prefetch(ranges, needed_in=needed_in)

    def announce_blocks(self, blocks: list[range], needed_in: float, to_this_host: bool) -> None:
        for group in itertools.batched(blocks, 256):  # Bounds the memory for their records.
            begins, ends = np.array([(block.start, block.stop) for block in group]).T
            with contextlib.suppress(TidepoolError):  # The read reports it.
                ranges = self._list_block_ranges(begins, ends, ANNOUNCEMENT_TIMEOUT_SECONDS)
                self.version.prefetch(ranges, needed_in=needed_in, to_this_host=to_this_host)


class RecordDataset[Sample](IndexedDataset[Sample]):
    """Each record of the index is a sample."""

    def __init__(
        self, version: Version | str, *, prefix: str = "", **options: Unpack[FormatOptions]
    ) -> None:
        version = self._open_index(version, prefix, options)
        super().__init__(
            version,
            sample_count=self._index.record_count,
            fingerprint=f"{self._index.fingerprint} format={self._format.name}",
            sample_size=-(-self._index.stream_size // max(1, self._index.record_count)),
            **options,
        )

    def _locate_batch(self, indexes: Integers, timeout: float | None) -> list[Any]:
        return list(map(Range._make, self._list_sample_ranges(indexes, timeout)))

    def _list_sample_ranges(self, indexes: Integers, timeout: float | None) -> RangeList:
        records = self._index.read_records(indexes, indexes + 1, timeout)
        return self._index.locate_records(records, timeout)

    def _list_block_ranges(self, begins: Integers, ends: Integers, timeout: float) -> RangeList:
        records = merge_records(self._index.read_records(begins, ends, timeout))
        return self._index.locate_records(records, timeout)

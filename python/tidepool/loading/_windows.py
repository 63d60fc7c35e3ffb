"""Datasets of whole shards and of fixed-length token windows."""

import abc
import contextlib
import itertools
import operator
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, Unpack

import numpy as np
import numpy.typing as npt

from tidepool._native import RangeList, SampleKind
from tidepool._validation import require_at_least
from tidepool.errors import InvalidArgumentError, TidepoolError
from tidepool.loading._permutation import Indexes
from tidepool.loading._resumable import ANNOUNCEMENT_TIMEOUT_SECONDS, OrderOptions, ResumableDataset
from tidepool.loading._selection import SampleIndex, SampleLayout, SelectedObjects, select_objects
from tidepool.loading._token_files import TokenFileVerifier
from tidepool.records import Range
from tidepool.version import Version

# In a mixture, up to so many windows of a dataset are read concurrently with the other datasets'.
_MAX_SINGLE_READ_COUNT = 32


class _IndexedDataset[Sample](ResumableDataset[Sample]):
    """Finds whole batches in a `SampleIndex`, unless a subclass overrides `locate_sample`."""

    _sample_index: SampleIndex

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if "_sample_index" not in state:
            self._select_samples(self.version, "", vars(self).pop("_objects").list_keys())

    @abc.abstractmethod
    def _select_samples(self, version: Version, prefix: str, keys: Iterable[str] | None) -> None:
        """Call `_set_selection`."""

    def _set_selection(self, selection: SelectedObjects) -> None:
        self._content_fingerprint, self._sample_index = selection.fingerprint, selection.indexes[0]

    @property
    def _has_stored_order(self) -> bool:
        return type(self).locate_sample is _IndexedDataset.locate_sample

    @property
    def is_thread_safe(self) -> bool:
        return self._has_stored_order

    def locate_sample(self, index: int) -> Range:
        count = self._sample_index.sample_count
        if not -count <= index < count:
            raise IndexError(f"index {index} is out of range for {count} samples")
        indexes = np.array([operator.index(index) % count], np.uint64)
        return Range._make(self._sample_index.locate_samples(indexes)[0])

    def announce_samples(self, indexes: Indexes, needed_in: float) -> None:
        if not self._has_stored_order:
            return super().announce_samples(indexes, needed_in)
        return self._announce_ranges(self._sample_index.locate_samples, indexes, needed_in, True)

    def announce_blocks(self, blocks: list[range], needed_in: float, to_this_host: bool) -> None:
        if not self._has_stored_order:
            return super().announce_blocks(blocks, needed_in, to_this_host)
        locate_blocks = self._sample_index.locate_blocks
        return self._announce_ranges(locate_blocks, blocks, needed_in, to_this_host)

    def _announce_ranges[Items](
        self,
        locate_items: Callable[[Items, float], RangeList],
        items: Items,
        needed_in: float,
        to_this_host: bool,
    ) -> None:
        with contextlib.suppress(TidepoolError):  # The read reports it.
            ranges = locate_items(items, ANNOUNCEMENT_TIMEOUT_SECONDS)
            self._prefetch_ranges(ranges, needed_in, to_this_host)

    def _prefetch_ranges(self, ranges: RangeList, needed_in: float, to_this_host: bool) -> None:
        self.version.prefetch(ranges, needed_in=needed_in, to_this_host=to_this_host)

    def _locate_samples(self, indexes: Indexes) -> list[Range]:
        if not self._has_stored_order:
            return super()._locate_samples(indexes)
        return list(map(Range._make, self._sample_index.locate_samples(indexes)))


class Shard(NamedTuple):
    key: str
    data: bytes


class ShardDataset(_IndexedDataset[Shard]):
    """Whole objects: those named by `keys`, or else those whose keys start with `prefix`.

    See `ResumableDataset` for the other arguments.
    """

    def __init__(
        self,
        version: Version | str,
        *,
        prefix: str = "",
        keys: Iterable[str] | None = None,
        concurrency: int | None = None,
        prefetch_count: int | None = None,
        **options: Unpack[OrderOptions],
    ) -> None:
        version = self._open_version(version, options)
        self._select_samples(version, prefix, keys)
        super().__init__(
            version,
            sample_count=self._sample_index.sample_count,
            fingerprint=self._content_fingerprint.text,
            concurrency=concurrency,
            prefetch_count=prefetch_count,
            **options,
        )

    def _select_samples(self, version: Version, prefix: str, keys: Iterable[str] | None) -> None:
        layout = SampleLayout(SampleKind.ALL_OBJECTS)
        self._set_selection(select_objects(version, prefix, keys, [layout]))

    def decode_sample(self, byte_range: Range, data: bytes) -> Shard:
        return Shard(byte_range.key, data)


class TokenWindowBase[Sample](_IndexedDataset[Sample]):
    """Int64 arrays of `window_length` tokens, shuffled across all selected objects.

    Each object is `header_size` bytes followed by an array of `dtype`. A window starts every
    `stride` tokens, by default `window_length`, and never spans objects.

    An object's name must have no extension, or .bin, .raw, .npy or the width of `dtype` (.u16).
    Keys that match the shell pattern `raw_pattern` are declared raw, and are not checked. See
    `ShardDataset` for the other arguments.
    """

    _raw_pattern: str | None = None  # Also in a pickle of an earlier release.

    def __init__(
        self,
        version: Version | str,
        window_length: int,
        *,
        dtype: npt.DTypeLike = "uint16",
        stride: int | None = None,
        header_size: int = 0,
        raw_pattern: str | None = None,
        prefix: str = "",
        keys: Iterable[str] | None = None,
        concurrency: int | None = None,
        prefetch_count: int | None = None,
        **options: Unpack[OrderOptions],
    ) -> None:
        window_length, header_size = operator.index(window_length), operator.index(header_size)
        stride = window_length if stride is None else operator.index(stride)
        require_at_least(1, window_length=window_length, stride=stride)
        require_at_least(0, header_size=header_size)
        self._dtype = np.dtype(dtype)
        if not np.issubdtype(self._dtype, np.integer):
            raise InvalidArgumentError(f"dtype must be an integer type, got {self._dtype}")
        self._header_size = header_size
        self._raw_pattern = raw_pattern
        self._window_size = window_length * self._dtype.itemsize
        self._stride_size = stride * self._dtype.itemsize
        version = self._open_version(version, options)
        self._select_samples(version, prefix, keys)
        layout = f"dtype={self._dtype} {window_length=} {stride=} {header_size=}"
        super().__init__(
            version,
            sample_count=self._sample_index.sample_count,
            fingerprint=f"{self._content_fingerprint.text} {layout}",
            sample_size=self._stride_size if self._has_stored_order else None,
            concurrency=concurrency,
            prefetch_count=prefetch_count,
            **options,
        )

    def _select_samples(self, version: Version, prefix: str, keys: Iterable[str] | None) -> None:
        kinds = SampleKind.WINDOWS, SampleKind.SHORT_OBJECTS, SampleKind.INVALID_OBJECTS
        sizes = self._header_size, self._window_size, self._stride_size, self._dtype.itemsize
        layouts = [SampleLayout(kind, *sizes) for kind in kinds]
        self._set_selection(selection := select_objects(version, prefix, keys, layouts))
        self._verifier = TokenFileVerifier(
            version, self._dtype, self._header_size, self._raw_pattern
        )
        self._verifier.verify_selection(selection, self._window_size, is_prefix=keys is None)

    def _prefetch_ranges(self, ranges: RangeList, needed_in: float, to_this_host: bool) -> None:
        super()._prefetch_ranges(ranges, needed_in, to_this_host)
        self._verifier.announce_headers(ranges, needed_in, to_this_host)

    def decode_sample(self, byte_range: Range, data: bytes) -> Sample:
        sample: Sample = self._convert_array(np.frombuffer(data, self._dtype).astype(np.int64))
        return sample

    def read_samples(self, indexes: Indexes) -> list[Sample]:
        if not self._has_plain_windows:
            return super().read_samples(indexes)
        return list(map(self._convert_array, self._read_windows(indexes).astype(np.int64)))

    def _start_reading(self, indexes: Indexes) -> Callable[[], list[Sample]]:
        if len(indexes) > _MAX_SINGLE_READ_COUNT or not self._has_plain_batches:
            return super()._start_reading(indexes)
        ranges = self._locate_samples(indexes)
        reads = list(itertools.starmap(self.version.start_read, ranges))
        return lambda: self._decode_samples(ranges, [read.wait() for read in reads])

    def _read_collated_batch(self, indexes: Indexes) -> Any:
        if self._has_plain_batches:
            return self._convert_batch(self._read_windows(indexes))
        return super()._read_collated_batch(indexes)

    @property
    def _has_plain_windows(self) -> bool:
        is_decoder_own = type(self).decode_sample is TokenWindowBase.decode_sample
        return self._has_stored_order and is_decoder_own and self._concurrency is None

    @property
    def _has_plain_batches(self) -> bool:
        return self._has_plain_windows and type(self).read_samples is TokenWindowBase.read_samples

    def _read_windows(self, indexes: Indexes) -> npt.NDArray[np.integer]:
        """Return one row of the stored dtype for each of `indexes`."""
        ranges = self._sample_index.locate_samples(indexes)
        windows = np.empty((len(indexes), self._window_size), np.uint8)
        ranges.read_into(self.version._native, windows.reshape(-1))
        self._verifier.verify_objects(ranges)
        return windows.view(self._dtype)

    def _decode_samples(self, ranges: list[Range], contents: list[bytes]) -> list[Sample]:
        self._verifier.verify_objects(ranges)
        return super()._decode_samples(ranges, contents)


class TokenWindowDataset(TokenWindowBase[npt.NDArray[np.int64]]):
    __doc__ = TokenWindowBase.__doc__

"""Datasets of whole shards and of fixed-length token windows."""

import bisect
import hashlib
from array import array
from collections.abc import Iterable
from itertools import accumulate, batched, repeat
from typing import NamedTuple, Unpack

import numpy as np
import numpy.typing as npt
import torch

from tidepool._validation import require_at_least
from tidepool.errors import InvalidArgumentError
from tidepool.records import Range
from tidepool.torch._permutation import Indexes
from tidepool.torch._ranks import open_common_version
from tidepool.torch._token_files import (
    NPY_HEADER_SIZE,
    NPY_MAGIC,
    is_declared_raw,
    require_npy_layout,
    require_raw_names,
)
from tidepool.torch.resumable import OrderOptions, ResumableDataset
from tidepool.version import Version

# A read for each of millions of objects would delay the start of a job.
_MAX_INSPECTED_OBJECT_COUNT = 32
_INSPECTION_BATCH_SIZE = 1024
# Bounds the memory in which each process remembers the objects whose header it has inspected.
_MAX_REMEMBERED_KEY_COUNT = 1 << 16


class _ObjectTable:
    """The keys and sizes of the selected objects, in flat arrays that forked workers share.

    Reference counting would copy the pages of a list of Python objects into every worker.
    """

    def __init__(
        self, version: Version | str, prefix: str, keys: Iterable[str] | None, options: OrderOptions
    ) -> None:
        if prefix and keys is not None:
            raise InvalidArgumentError("prefix and keys are mutually exclusive")
        if isinstance(keys, set | frozenset):  # Each process iterates a set in another order.
            keys = sorted(keys)
        if isinstance(version, str):
            version = open_common_version(version, is_split=options.get("world_size") != 1)
        self.version = version
        self.sizes = array("Q")
        self._key_bytes = bytearray()
        self._key_offsets = array("Q", [0])
        digest = hashlib.blake2b(digest_size=16)
        objects = (
            self.version.list_objects(prefix) if keys is None else map(self.version.stat, keys)
        )
        for key, size, checksum in objects:
            self._key_bytes += key.encode(errors="surrogateescape")
            self._key_offsets.append(len(self._key_bytes))
            self.sizes.append(size)
            digest.update(b"%d,%d;" % (size, checksum))
        self.content_digest = digest.hexdigest()

    def get_key(self, index: int) -> str:
        start, end = self._key_offsets[index], self._key_offsets[index + 1]
        return self._key_bytes[start:end].decode(errors="surrogateescape")


class Shard(NamedTuple):
    key: str
    data: bytes


class ShardDataset(ResumableDataset[Shard]):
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
        self._objects = _ObjectTable(version, prefix, keys, options)
        super().__init__(
            self._objects.version,
            sample_count=len(self._objects.sizes),
            fingerprint=f"content={self._objects.content_digest}",
            concurrency=concurrency,
            prefetch_count=prefetch_count,
            **options,
        )

    @property
    def is_thread_safe(self) -> bool:
        return type(self).locate_sample is ShardDataset.locate_sample

    def locate_sample(self, index: int) -> Range:
        return Range(self._objects.get_key(index), 0, self._objects.sizes[index])

    def decode_sample(self, byte_range: Range, data: bytes) -> Shard:
        return Shard(byte_range.key, data)


class TokenWindowDataset(ResumableDataset[torch.Tensor]):
    """Int64 tensors of `window_length` tokens, shuffled across all selected objects.

    Each object is `header_size` bytes followed by an array of `dtype`. A window starts every
    `stride` tokens, by default `window_length`, and never spans objects.

    An object's name must have no extension, or .bin, .raw, .npy or the width of `dtype` (.u16).
    Keys that match the shell pattern `raw_pattern` are declared raw, and are not checked. See
    `ShardDataset` for the other arguments.
    """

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
        stride = window_length if stride is None else stride
        require_at_least(1, window_length=window_length, stride=stride)
        require_at_least(0, header_size=header_size)
        self._dtype = np.dtype(dtype)
        if not np.issubdtype(self._dtype, np.integer):
            raise InvalidArgumentError(f"dtype must be an integer type, got {self._dtype}")
        self._header_size = header_size
        self._raw_pattern = raw_pattern
        self._window_size = window_length * self._dtype.itemsize
        self._stride_size = stride * self._dtype.itemsize
        self._objects = _ObjectTable(version, prefix, keys, options)
        self._verify_objects(is_listed=keys is None)
        window_counts = map(self._count_windows, range(len(self._objects.sizes)))
        self._first_windows = array("Q", accumulate(window_counts, initial=0))
        has_stored_order = type(self).locate_sample is TokenWindowDataset.locate_sample
        layout = f"dtype={self._dtype} {window_length=} {stride=} {header_size=}"
        super().__init__(
            self._objects.version,
            sample_count=self._first_windows[-1],
            fingerprint=f"content={self._objects.content_digest} {layout}",
            sample_size=self._stride_size if has_stored_order else None,
            concurrency=concurrency,
            prefetch_count=prefetch_count,
            **options,
        )

    @property
    def is_thread_safe(self) -> bool:
        return type(self).locate_sample is TokenWindowDataset.locate_sample

    def _verify_objects(self, is_listed: bool) -> None:
        objects = self._objects
        indexes = np.flatnonzero(objects.sizes)
        all_keys = (objects.get_key(int(index)) for index in indexes)
        require_raw_names(all_keys, self._dtype, self._raw_pattern, is_listed)
        is_short = np.asarray(objects.sizes)[indexes] < self._header_size + self._window_size
        keys = {
            objects.get_key(index)
            for group in (indexes[~is_short], indexes[is_short])
            for index in group[:: len(group) // _MAX_INSPECTED_OBJECT_COUNT + 1]
        }
        self._inspected_keys: set[str] = set()
        self._has_npy_objects = self._inspect_headers(keys)
        if self._has_npy_objects:  # No later read reaches a truncated object without a window.
            for batch in batched(map(objects.get_key, indexes[is_short]), _INSPECTION_BATCH_SIZE):
                self._inspect_headers(set(batch) - keys)

    def _inspect_headers(self, keys: set[str]) -> bool:
        """Verify the .npy headers of the undeclared `keys`, and return whether any has one."""
        undeclared = sorted(key for key in keys if not is_declared_raw(key, self._raw_pattern))
        version = self._objects.version
        has_header = require_npy_layout(version, undeclared, self._dtype, self._header_size)
        if len(self._inspected_keys) > _MAX_REMEMBERED_KEY_COUNT:
            self._inspected_keys.clear()
        self._inspected_keys |= keys
        return has_header

    def _may_have_npy_header(self, byte_range: Range, data: bytes) -> bool:
        """Return whether the window `data` justifies a read of its object's header."""
        key, offset, _ = byte_range
        if not offset:
            return NPY_MAGIC.startswith(data[: len(NPY_MAGIC)])
        is_near_start = offset < NPY_HEADER_SIZE or offset == self._header_size
        return is_near_start or self._has_npy_objects or key.endswith(".npy")

    def _count_windows(self, object_index: int) -> int:
        size = self._objects.sizes[object_index]
        payload_size = size - self._header_size
        if payload_size < 0 or payload_size % self._dtype.itemsize:
            raise InvalidArgumentError(
                f"object {self._objects.get_key(object_index)!r} has {size} bytes, which is not "
                f"header_size={self._header_size} plus an array of dtype={self._dtype}"
            )
        return max(0, (payload_size - self._window_size) // self._stride_size + 1)

    def locate_sample(self, index: int) -> Range:
        object_index = bisect.bisect_right(self._first_windows, index) - 1
        offset = self._header_size + (index - self._first_windows[object_index]) * self._stride_size
        return Range(self._objects.get_key(object_index), offset, self._window_size)

    def decode_sample(self, byte_range: Range, data: bytes) -> torch.Tensor:
        return torch.from_numpy(np.frombuffer(data, self._dtype).astype(np.int64))

    def _locate_samples(self, indexes: Indexes) -> list[Range]:
        if type(self).locate_sample is not TokenWindowDataset.locate_sample:
            return super()._locate_samples(indexes)
        first_windows = np.frombuffer(self._first_windows, dtype=np.uint64)
        object_indexes = first_windows.searchsorted(indexes, side="right") - 1
        offsets = self._header_size + (indexes - first_windows[object_indexes]) * self._stride_size
        keys = map(self._objects.get_key, object_indexes.tolist())
        return list(map(Range._make, zip(keys, offsets.tolist(), repeat(self._window_size))))

    def _decode_samples(self, ranges: list[Range], contents: list[bytes]) -> list[torch.Tensor]:
        # The constructor has inspected only some objects.
        keys = {
            byte_range.key
            for byte_range, data in zip(ranges, contents, strict=True)
            if self._may_have_npy_header(byte_range, data)
        } - self._inspected_keys
        if keys:
            self._inspect_headers(keys)
        if (
            type(self).locate_sample is not TokenWindowDataset.locate_sample
            or type(self).decode_sample is not TokenWindowDataset.decode_sample
            or not contents
        ):
            return super()._decode_samples(ranges, contents)
        tokens = np.frombuffer(b"".join(contents), self._dtype).astype(np.int64)
        return list(map(torch.from_numpy, tokens.reshape(len(contents), -1)))

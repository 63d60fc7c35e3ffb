"""Megatron's pairs of .bin and .idx files. src/client/formats/document_packing.h has the packing.

An .idx file has a header, an int32 length and an int64 byte offset for each sequence, and the int64
index of each document's first sequence, followed by the sequence count.
"""

import hashlib
import operator
import struct
from collections.abc import Callable, Iterator
from typing import Any, Unpack

import numpy as np
import numpy.typing as npt

from tidepool import _native
from tidepool._native import RangeList
from tidepool._validation import require_at_least
from tidepool.errors import MalformedDataError
from tidepool.loading._permutation import Indexes
from tidepool.loading.formats._format import Format, FormatOptions, IndexedDataset, ScannedShard
from tidepool.loading.formats._stored_index import (
    RECORD_DTYPE,
    SEEK_INTERVAL,
    Integers,
    Rows,
    expand_spans,
    merge_records,
)
from tidepool.records import ObjectInfo, Range
from tidepool.version import Version

_HEADER = struct.Struct("<9sQBQQ")  # Magic, version, dtype, and the lengths of the arrays.
_MAGIC = b"MMIDIDX\0\0"
# The codes 6 and 7 are floating-point types.
_DTYPE_NAMES = {1: "uint8", 2: "int8", 3: "int16", 4: "int32", 5: "int64", 8: "uint16"}
_CHUNK_LENGTH = 1 << 18
# A cell is a block of the stream shuffle. Saved states depend on it.
_CELL_SIZE = 1 << 20


def _read_array(version: Version, key: str, offset: int, dtype: str, rows: range) -> Integers:
    array = np.empty(len(rows), dtype)
    version.read_into(key, array, offset + rows.start * array.itemsize)
    return array.astype(np.int64, copy=False)


def _iterate_documents(
    version: Version, shard: ObjectInfo, key: str, counts: tuple[int, int], token_size: int
) -> Iterator[tuple[Integers, Integers]]:
    """Yield the non-empty documents. Their sequences must fill the shard, in order."""
    sequences, boundaries = map(range, counts)
    pointers_offset = _HEADER.size + 4 * len(sequences)
    boundaries_offset = pointers_offset + 8 * len(sequences)
    offsets, first_sequence = np.zeros(1, np.int64), 0  # Of the sequences that were read last.
    previous_boundary = document_offset = 0
    for start in boundaries[::_CHUNK_LENGTH]:
        rows = boundaries[start : start + _CHUNK_LENGTH]
        pending = _read_array(version, key, boundaries_offset, "<i8", rows)
        is_ordered = (np.diff(pending, prepend=previous_boundary) >= 0).all()
        if not is_ordered or pending[-1] > len(sequences) or (not start and pending[0]):
            raise MalformedDataError(f"the document indices in {key!r} do not ascend from 0")
        previous_boundary = int(pending[-1])
        while True:
            end_sequence = first_sequence + len(offsets) - 1
            count = pending.searchsorted(end_sequence, "right")
            ends, pending = offsets[pending[:count] - first_sequence], pending[count:]
            sizes = np.diff(ends, prepend=document_offset)
            document_offset += int(sizes.sum())
            yield (ends - sizes)[sizes > 0], sizes[sizes > 0]
            if not pending.size:
                break
            first_sequence, rows = end_sequence, sequences[end_sequence:][:_CHUNK_LENGTH]
            lengths = _read_array(version, key, _HEADER.size, "<i4", rows)
            offsets = np.concatenate([offsets[-1:], lengths * token_size]).cumsum()
            pointers = _read_array(version, key, pointers_offset, "<i8", rows)
            if (lengths < 0).any() or (pointers != offsets[:-1]).any():
                raise MalformedDataError(f"the sequences in {key!r} are not consecutive")
    if previous_boundary != len(sequences):
        raise MalformedDataError(
            f"the documents in {key!r} have {previous_boundary} of its {len(sequences)} sequences"
        )
    if document_offset != shard.size:
        raise MalformedDataError(f"it has {shard.size} bytes, but {key!r} has {document_offset}")


def _get_index_key(shard_key: str) -> str:
    return shard_key[: -len(".bin")] + ".idx"


def _scan_shard(version: Version, shard: ObjectInfo) -> ScannedShard:
    if (key := _get_index_key(shard.key)) not in version:
        raise MalformedDataError(f"{key!r} does not exist")
    header, size = version.read(key, 0, _HEADER.size), version.stat(key).size
    if len(header) < _HEADER.size or _HEADER.unpack(header)[:2] != (_MAGIC, 1):
        raise MalformedDataError(f"{key!r} does not start with the header of MMIDIDX version 1")
    _, _, code, sequence_count, boundary_count = _HEADER.unpack(header)
    if code not in _DTYPE_NAMES:
        raise MalformedDataError(f"{key!r} has the dtype code {code}, which is no integer type")
    expected_size = _HEADER.size + 12 * sequence_count + 8 * boundary_count
    if size != expected_size:
        cause = "is multimodal" if size == expected_size + sequence_count else "has another size"
        raise MalformedDataError(
            f"{key!r} {cause}: its header requires {expected_size} bytes, got {size}"
        )
    dtype, counts = np.dtype(_DTYPE_NAMES[code]), (sequence_count, boundary_count)
    return ScannedShard(dtype.name, _iterate_documents(version, shard, key, counts, dtype.itemsize))


def _verify_sidecar(version: Version, item: ObjectInfo) -> bool:
    if not item.key.endswith(".idx"):
        return False
    if (key := item.key.removesuffix(".idx") + ".bin") not in version:
        raise MalformedDataError(f"{key!r} does not exist")
    return True


MEGATRON = Format("megatron", ".bin", _scan_shard, _verify_sidecar, _get_index_key)


def create_positions(
    piece_lengths: npt.NDArray[np.uint32], shape: tuple[int, ...]
) -> npt.NDArray[np.int64]:
    positions = np.empty(shape, np.int64)
    _native.fill_positions(piece_lengths, positions.reshape(-1))
    return positions


class MegatronDataset(IndexedDataset[dict[str, Any]]):
    """The documents of the .bin and .idx files whose keys start with `prefix`, as sequences.

    A sample has two int64 arrays of `sequence_length + 1` elements. "tokens" ends with the first
    token of the next sequence, so it holds the inputs and the labels. "position_ids" counts from 0
    at the start of the sample and of each document.

    Unless `shuffle` is False, `seed` permutes the documents within each MiB before they are packed.
    See `ResumableDataset` for the other arguments.
    """

    _format = MEGATRON

    def __init__(
        self,
        version: Version | str,
        sequence_length: int,
        *,
        prefix: str = "",
        **options: Unpack[FormatOptions],
    ) -> None:
        require_at_least(1, sequence_length=(sequence_length := operator.index(sequence_length)))
        version = self._open_index(version, prefix, options)
        self._dtype = np.dtype(self._index.layout)
        self._window_length = sequence_length + 1
        self._stride = sequence_length * self._dtype.itemsize
        self._cell_length: int = -(-_CELL_SIZE // self._stride)
        self._packing_seed: int | None = None
        if options.get("shuffle", True):
            text = f"{options.get('seed', 0)}/documents"
            self._packing_seed = int.from_bytes(hashlib.shake_128(text.encode()).digest(8))
        super().__init__(
            version,
            sample_count=max(0, self._index.stream_size - self._dtype.itemsize) // self._stride,
            fingerprint=f"{self._index.fingerprint} format=megatron {sequence_length=}",
            sample_size=self._stride,
            **options,
        )

    def decode_sample(self, byte_range: list[Range], data: list[bytes]) -> dict[str, Any]:
        tokens = np.frombuffer(b"".join(data), self._dtype)
        lengths = np.array(list(map(len, data)), np.uint32) // self._dtype.itemsize
        return self._create_sample(tokens.astype(np.int64), create_positions(lengths, tokens.shape))

    def read_samples(self, indexes: Indexes) -> list[dict[str, Any]]:
        if not self._has_plain_batches:
            return super().read_samples(indexes)
        tokens, lengths = self._read_sequences(indexes)
        positions = create_positions(lengths, tokens.shape)
        return list(map(self._create_sample, tokens.astype(np.int64), positions))

    def _start_reading(self, indexes: Indexes) -> Callable[[], list[dict[str, Any]]]:
        if self._has_plain_batches:
            return self.read_samples(indexes).copy
        if type(self).read_samples is MegatronDataset.read_samples:
            return self._fetch_samples(indexes)
        return super()._start_reading(indexes)

    def _read_collated_batch(self, indexes: Indexes) -> Any:
        if not self._has_plain_batches:
            return super()._read_collated_batch(indexes)
        tokens, lengths = self._read_sequences(indexes)
        positions = self._create_batch_array(create_positions, lengths, tokens.shape)
        return {"tokens": self._convert_batch(tokens), "position_ids": positions}

    @property
    def _has_plain_batches(self) -> bool:
        return self._concurrency is None and all(
            getattr(type(self), name) is getattr(MegatronDataset, name)
            for name in ("decode_sample", "read_samples")
        )

    def _align_block_length(self, block_length: int) -> int:
        """A block of whole cells has the bytes of no other block."""
        if block_length < self._cell_length:
            return block_length
        return block_length + -block_length % self._cell_length

    def _create_sample(
        self, tokens: npt.NDArray[np.int64], positions: npt.NDArray[np.int64]
    ) -> dict[str, Any]:
        arrays = {"tokens": tokens, "position_ids": positions}
        return {name: self._convert_array(array) for name, array in arrays.items()}

    def _read_sequences(self, indexes: Indexes) -> tuple[npt.NDArray[Any], npt.NDArray[np.uint32]]:
        """Return the stored tokens, and the token count of each document's piece."""
        pieces, _ = self._pack_samples(indexes.astype(np.int64), None)
        tokens = np.empty((len(indexes), self._window_length), self._dtype)
        ranges = self._index.locate_records(pieces, None)
        ranges.read_into(self.version._native, tokens.reshape(-1).view(np.uint8))
        return tokens, pieces["size"] // self._dtype.itemsize

    def _pack_samples(self, indexes: Integers, timeout: float | None) -> tuple[Rows, Integers]:
        """Return the pieces of each of `indexes` in turn, and their counts."""
        order = indexes.argsort()  # Each cell is then permuted once.
        cells, rows = np.unique(indexes[order] // self._cell_length, return_inverse=True)
        begins = indexes[order] * self._stride
        spans = rows, begins, begins + self._stride + self._dtype.itemsize
        pieces, counts = self._pack_spans(cells, cells + 1, spans, self._packing_seed, timeout)
        ends, counts = (values[order.argsort()] for values in (counts.cumsum(), counts))
        return pieces[expand_spans(ends - counts, ends)[0]], counts

    def _pack_spans(
        self,
        first_cells: Integers,
        end_cells: Integers,
        spans: tuple[Integers, Integers, Integers],
        seed: int | None,
        timeout: float | None,
    ) -> tuple[Rows, Integers]:
        """Return the pieces of `spans`, and their counts. Each refers to a run of cells."""
        index, cell_size = self._index, self._cell_length * self._stride
        begins, ends = first_cells * cell_size, np.minimum(end_cells * cell_size, index.stream_size)
        # The document of the token after a cell precedes or has the next seek point.
        limits = ends + SEEK_INTERVAL
        records, starts = index.seek_stream(
            np.minimum(np.concatenate([begins, limits]), index.stream_size - 1), timeout
        )
        first_records, last_records = np.split(records, 2)
        end_records = np.where(limits < index.stream_size, last_records + 1, index.record_count)
        documents = index.read_records(first_records, end_records, timeout)
        end_rows = (counts := end_records - first_records).cumsum()
        cells = begins, ends, starts[: len(begins)], end_rows - counts, end_rows
        pieces, piece_counts = _native.pack_documents(
            documents.view(np.uint8),
            np.column_stack(cells).view(np.uint64),
            np.column_stack(spans).view(np.uint64),
            seed,
        )
        return np.frombuffer(pieces, RECORD_DTYPE), np.frombuffer(piece_counts, np.int64)

    def _locate_batch(self, indexes: Integers, timeout: float | None) -> list[Any]:
        pieces, counts = self._pack_samples(indexes, timeout)
        ranges = map(Range._make, self._index.locate_records(pieces, timeout))
        return [[next(ranges) for _ in range(count)] for count in counts.tolist()]

    def _list_sample_ranges(self, indexes: Integers, timeout: float) -> RangeList:
        return self._index.locate_records(self._pack_samples(indexes, timeout)[0], timeout)

    def _list_block_ranges(self, begins: Integers, ends: Integers, timeout: float) -> RangeList:
        first_cells, end_cells = begins // self._cell_length, -(-ends // self._cell_length)
        cell_size = self._cell_length * self._stride
        span_ends = np.minimum(
            end_cells * cell_size + self._dtype.itemsize, self._index.stream_size
        )
        spans = np.arange(len(begins)), first_cells * cell_size, span_ends
        pieces, _ = self._pack_spans(first_cells, end_cells, spans, None, timeout)
        return self._index.locate_records(merge_records(pieces), timeout)

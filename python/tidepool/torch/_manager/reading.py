"""Reads stored chunks into tensors on any device."""

import io
import itertools
import pickle
import threading
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import torch

from tidepool import _native
from tidepool.errors import InvalidArgumentError, MalformedDataError
from tidepool.torch._manager.boxes import Box, compute_strides, create_whole_box
from tidepool.torch._manager.communicator import compute_digest
from tidepool.torch._manager.host_memory import is_raw_cpu_array
from tidepool.torch._manager.index import Encoding, get_data_key
from tidepool.torch._manager.local_chunks import select_encoding
from tidepool.torch._manager.planning import align_size
from tidepool.torch._manager.stored_checkpoint import StoredCheckpoint, StoredChunk

_THREAD_COUNT = 8
_BUFFER_SIZE = 16 << 20  # Each thread has two, so that it fills one while a device reads the other.
_MAX_READS_PER_BATCH = 128
_MAX_GAP_SIZE = 16 << 10  # Between two pieces of one read.
_MIN_DIRECT_SIZE = 1 << 20  # A smaller piece costs less as part of a larger read.
# Above this many readers, bytes pass through the caches and relay trees instead of one node.
MAX_DIRECT_READER_COUNT = 16

type _Source = tuple[int, bool]  # A rank, and whether many hosts read the same bytes.


class _Piece(NamedTuple):
    """A range of one rank's data, whose elements with `strides` belong in `target`."""

    entry_number: int
    offset: int  # Relative to the rank's bytes of the entry, until the table has been read.
    length: int
    target: torch.Tensor
    dtype: torch.dtype
    strides: list[int] | None  # None if the elements are consecutive.

    def is_raw_copy(self) -> bool:
        target = self.target
        is_array = target.dtype == self.dtype and select_encoding(target) is Encoding.ARRAY
        return self.strides is None and is_array and is_raw_cpu_array(target)


class _Serialized(NamedTuple):
    entry_number: int
    consume: Callable[[bytes], None]


class _Read(NamedTuple):
    source: _Source
    offset: int
    length: int
    pieces: list[_Piece]
    is_direct: bool  # Into the target of its only piece.


def _select_box(tensor: torch.Tensor, box: Box, inner: Box) -> torch.Tensor:
    """Return the view of `inner`, where `tensor` has the elements of `box`."""
    if inner != box:
        for dimension, (offset, size) in enumerate(zip(*inner, strict=True)):
            if size != box.sizes[dimension]:
                tensor = tensor.narrow(dimension, offset - box.offsets[dimension], size)
    return tensor


class _Buffer:
    def __init__(self, size: int, is_pinned: bool) -> None:
        self.memory = torch.empty(size, dtype=torch.uint8, device="cpu", pin_memory=is_pinned)
        self.copy_events: list[torch.cuda.Event] = []  # Of the devices that read `memory`.

    def wait_for_devices(self) -> None:
        while self.copy_events:
            self.copy_events.pop().synchronize()

    def copy_pieces(self, pieces: list[tuple[int, _Piece]]) -> None:
        address, host_copies = self.memory.data_ptr(), []
        try:
            for start, piece in pieces:
                target = piece.target
                if piece.is_raw_copy():
                    host_copies.append((target.data_ptr(), address + start, piece.length))
                    continue
                source = self.memory[start : start + piece.length]
                if target.dtype == piece.dtype and target.itemsize == 1 and not target.is_neg():
                    target = _view_as_bytes(target)  # Types such as uint4 have no copy kernel.
                source = source.view(target.dtype if target is not piece.target else piece.dtype)
                strides = piece.strides or compute_strides(target.shape)
                source = source.as_strided(target.shape, strides)
                with torch.inference_mode(piece.target.is_inference()):
                    target.copy_(source, non_blocking=target.is_cuda)
            _native.copy_memory(host_copies, 1)
        finally:
            devices = {piece.target.device for _, piece in pieces if piece.target.is_cuda}
            self.copy_events = [torch.cuda.current_stream(each).record_event() for each in devices]


def _view_as_bytes(tensor: torch.Tensor) -> torch.Tensor:
    return tensor.view(torch.uint8) if select_encoding(tensor) is Encoding.ARRAY else tensor


class ChunkReader:
    """Collects targets, and then fills them with few large reads.

    `scale` is the loading job's world size divided by that of the checkpoint.
    """

    def __init__(self, checkpoint: StoredCheckpoint, scale: float = 0) -> None:
        self._checkpoint = checkpoint
        self._scale = scale
        self._pieces: defaultdict[_Source, list[_Piece]] = defaultdict(list)
        self._serialized: defaultdict[_Source, list[_Serialized]] = defaultdict(list)
        self._has_cuda_targets = False

    def add_value(self, name: str, source_rank: int | None, assign: Callable[[Any], None]) -> None:
        [chunk] = self._checkpoint.find_chunks(name, create_whole_box(()), source_rank)

        def load_value(content: bytes) -> None:
            if not content.startswith(pickle.PROTO):
                raise MalformedDataError(f"the stored bytes of {name!r} are not a pickle")
            assign(pickle.loads(content))

        self._add_serialized(chunk, load_value)

    def add_tensor(
        self, name: str, source_rank: int | None, target: torch.Tensor, region: Box
    ) -> None:
        """Fill `target` with `region` of the item `name`."""
        self._has_cuda_targets |= target.is_cuda
        element_count = 0
        for chunk in self._checkpoint.find_chunks(name, region, source_rank):
            overlap = chunk.box.intersect(region)
            element_count += overlap.element_count
            if chunk.entry.item.encoding is Encoding.ARRAY:
                self._add_array(chunk, overlap, _select_box(target, region, overlap))
            else:
                self._add_archive(chunk, overlap, _select_box(target, region, overlap))
        if element_count != region.element_count:
            raise InvalidArgumentError(
                f"the saved shards of {name!r} have {element_count} elements in the region of "
                f"{region.sizes} at {region.offsets}: restore it with the sharding of the save"
            )

    def _get_source(self, chunk: StoredChunk, replica_index: int) -> _Source:
        is_shared = len(chunk.ranks) * self._scale > MAX_DIRECT_READER_COUNT
        return int(chunk.ranks[replica_index]), is_shared

    def _add_serialized(self, chunk: StoredChunk, consume: Callable[[bytes], None]) -> None:
        self._serialized[self._get_source(chunk, 0)].append(
            _Serialized(chunk.entry_number, consume)
        )

    def _add_archive(self, chunk: StoredChunk, overlap: Box, target: torch.Tensor) -> None:
        def copy_archive(content: bytes) -> None:
            tensor = torch.load(io.BytesIO(content), map_location="cpu", weights_only=False)
            with torch.inference_mode(target.is_inference()), torch.no_grad():
                target.copy_(_select_box(tensor, chunk.box, overlap))

        self._add_serialized(chunk, copy_archive)

    def _add_array(self, chunk: StoredChunk, overlap: Box, target: torch.Tensor) -> None:
        entry, box = chunk.entry, chunk.box
        dtype = entry.item.dtype
        size = dtype.itemsize
        position, end = box.find_span(overlap)
        while position < end:
            replica_index = entry.find_replica(position * size)
            start, stop = entry.get_byte_range(replica_index, box.element_count * size)
            next_position = min(end, stop // size, position + _BUFFER_SIZE // size)
            pieces = self._pieces[self._get_source(chunk, replica_index)]
            for part in box.split_range(position, next_position):
                if element_count := (part := part.intersect(overlap)).element_count:
                    first, last = box.find_span(part)
                    strides = None if last - first == element_count else compute_strides(box.sizes)
                    view = _select_box(target, overlap, part)
                    offset, length = first * size - start, (last - first) * size
                    pieces.append(_Piece(chunk.entry_number, offset, length, view, dtype, strides))
            position = next_position

    def compute_shared_digest(self) -> int:
        """Return a number that is equal on ranks that read the same shared tensors, or else 0."""
        pieces = [
            (rank, *piece[:3])
            for (rank, is_shared), each in sorted(self._pieces.items())
            if is_shared
            for piece in each
            if piece.length >= _MAX_GAP_SIZE
        ]
        return compute_digest(repr(pieces).encode()) if pieces else 0

    def read_all(self) -> None:
        """Returns, or raises, only when nothing writes to the targets any more."""
        buffers: dict[int, list[_Buffer]] = {}  # By thread.
        executor = ThreadPoolExecutor(_THREAD_COUNT, "tidepool-restore")
        try:
            sources = sorted(self._pieces.keys() | self._serialized.keys())
            pieces = list(executor.map(self._read_table, sources))
            batches = list(_batch_reads(_merge_pieces(sources, pieces)))
            size = max(map(_count_buffer_bytes, batches), default=0)

            def read_batch(batch: list[_Read]) -> None:
                if (thread := threading.get_ident()) not in buffers:
                    count = 2 if self._has_cuda_targets else 1
                    buffers[thread] = [_Buffer(size, self._has_cuda_targets) for _ in range(count)]
                buffers[thread].reverse()
                self._read_batch(batch, buffers[thread][0])

            list(executor.map(read_batch, batches))
        finally:
            executor.shutdown(cancel_futures=True)
            for buffer in itertools.chain.from_iterable(buffers.values()):
                buffer.wait_for_devices()

    def _read_table(self, source: _Source) -> list[_Piece]:
        """Read the serialized items of `source`, and return its pieces with their final offsets."""
        table = self._checkpoint.read_table(*source)
        key, part = get_data_key(source[0]), self._checkpoint.get_part(*source)
        items = self._serialized.get(source, [])
        ranges = table.find_ranges([item.entry_number for item in items])
        contents = part.read_many([(key, offset, length) for offset, length in ranges])
        if list(map(len, contents)) != [length for _, length in ranges]:
            raise MalformedDataError(f"{key} ends within an item")
        for item, content in zip(items, contents, strict=True):
            item.consume(content)
        pieces = self._pieces.get(source, [])
        ranges = table.find_ranges([piece.entry_number for piece in pieces])
        if any(p.offset + p.length > length for p, (_, length) in zip(pieces, ranges, strict=True)):
            raise MalformedDataError(f"{key} has fewer bytes of an item than the index says")
        pairs = zip(pieces, ranges, strict=True)
        return [_Piece(p.entry_number, offset + p.offset, *p[2:]) for p, (offset, _) in pairs]

    def _read_batch(self, batch: list[_Read], buffer: _Buffer) -> None:
        buffer.wait_for_devices()
        pending, copies, start = [], [], 0
        try:
            for read in batch:
                if read.is_direct:
                    target = read.pieces[0].target
                else:
                    target = buffer.memory[start : start + read.length]
                    copies += [(start + piece.offset - read.offset, piece) for piece in read.pieces]
                    start += align_size(read.length)
                part, key = self._checkpoint.get_part(*read.source), get_data_key(read.source[0])
                pending.append(part.start_read_into(key, target, read.offset))
            for read, result in zip(batch, pending, strict=True):
                if result.wait() != read.length:
                    raise MalformedDataError(f"{get_data_key(read.source[0])} ends within an item")
        finally:
            for result in pending:
                result.cancel()
        buffer.copy_pieces(copies)


def _find_overlapping_targets(pieces: list[_Piece]) -> set[int]:
    """Return the ids of the pieces that share memory, as tied weights do."""
    overlapping, previous, previous_end = set(), None, 0
    for piece in sorted(pieces, key=lambda piece: piece.target.data_ptr()):
        if (address := piece.target.data_ptr()) < previous_end:
            overlapping |= {id(previous), id(piece)}
        if address + piece.length > previous_end:
            previous, previous_end = piece, address + piece.length
    return overlapping


def _merge_pieces(sources: list[_Source], pieces: list[list[_Piece]]) -> Iterator[_Read]:
    large = [p for each in pieces for p in each if p.length >= _MIN_DIRECT_SIZE and p.is_raw_copy()]
    # A read verifies its bytes in the target, which no other read may change meanwhile.
    direct_ids = set(map(id, large)) - _find_overlapping_targets(large)
    for source, source_pieces in zip(sources, pieces, strict=True):
        merged: list[_Piece] = []
        start = end = 0
        for piece in sorted(source_pieces, key=lambda piece: piece.offset):
            is_direct, piece_end = id(piece) in direct_ids, piece.offset + piece.length
            is_near = piece.offset <= end + _MAX_GAP_SIZE and piece_end - start <= _BUFFER_SIZE
            if merged and (
                is_direct or not is_near or (piece.offset - start) % piece.dtype.itemsize
            ):
                yield _Read(source, start, end - start, merged, False)
                merged = []
            if is_direct:
                yield _Read(source, piece.offset, piece.length, [piece], True)
                continue
            start, end = (start, max(end, piece_end)) if merged else (piece.offset, piece_end)
            merged.append(piece)
        if merged:
            yield _Read(source, start, end - start, merged, False)


def _batch_reads(reads: Iterator[_Read]) -> Iterator[list[_Read]]:
    batch: list[_Read] = []
    size = 0
    for read in reads:
        if size + read.length > _BUFFER_SIZE or len(batch) == _MAX_READS_PER_BATCH:
            yield batch
            batch, size = [], 0
        batch.append(read)
        size += align_size(read.length)
    if batch:
        yield batch


def _count_buffer_bytes(batch: list[_Read]) -> int:
    return sum(align_size(read.length) for read in batch if not read.is_direct)

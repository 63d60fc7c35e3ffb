"""Copies the bytes that this rank stores into staging memory."""

import contextlib
import io
import pickle
import warnings
import weakref
from collections.abc import Sequence

import numpy as np
import torch

from tidepool.torch._manager.host_memory import copy_memory, is_raw_cpu_array, view_bytes
from tidepool.torch._manager.index import (
    HEADER_KEY,
    INDEX_KEY,
    TABLE_DTYPE,
    Encoding,
    Header,
    get_data_key,
    get_table_key,
)
from tidepool.torch._manager.local_chunks import LocalChunk
from tidepool.torch._manager.planning import ALIGNMENT, SavePlan, align_size

_PINNED_MAPPING_COUNT = 4  # A `SnapshotJob` rotates three, and the manager has one of its own.
_CUDA_HOST_REGISTER_PORTABLE = 1


# The start and length of a tensor's stored bytes, and their offset in the data object.
type _ByteRange = tuple[int, int, int]


def pickle_values(chunks: Sequence[LocalChunk]) -> dict[str, bytes]:
    values = (chunk for chunk in chunks if chunk.item.encoding is Encoding.PICKLE)
    return {chunk.name: pickle.dumps(chunk.value, protocol=5) for chunk in values}


def _create_archive(chunk: LocalChunk) -> bytes:
    torch.save(chunk.value.detach().to("cpu", copy=True), archive := io.BytesIO())
    return archive.getvalue()


class _ArrayLayout:
    """The bytes of arrays that one rank stores, which are equal for most saves of a plan."""

    def __init__(self, plan: SavePlan, header: Header, chunks: Sequence[LocalChunk]) -> None:
        self.rank_specific_names = header.rank_specific_names
        self.positions: list[int] = []  # Of the stored arrays in `chunks`.
        self.ranges: list[_ByteRange] = []
        self.serialized_positions: list[int] = []  # Of the other chunks that the rank stores.
        self.size = 0
        rows = []
        for position, (name, item, value) in enumerate(chunks):
            number, replica_index = plan.entry_numbers[position], plan.replica_indexes[position]
            is_whole = name in self.rank_specific_names
            if item.encoding is not Encoding.ARRAY:
                if is_whole or replica_index == 0:
                    self.serialized_positions.append(position)
                continue
            start, stop = 0, value.nbytes
            if not is_whole and (entry := plan.index.entries[number]).segment_size:
                start, stop = entry.get_byte_range(replica_index, stop)
            if length := stop - start:
                self.positions.append(position)
                self.ranges.append((start, length, self.size))
                rows.append((number, self.size, length))
                self.size += align_size(length)
        self.table = np.array(rows, TABLE_DTYPE).reshape(-1, 3)


_layouts: weakref.WeakKeyDictionary[SavePlan, _ArrayLayout] = weakref.WeakKeyDictionary()


class RankObjects:
    """The objects that one rank stores for a save. The first is its data."""

    def __init__(
        self,
        plan: SavePlan,
        rank: int,
        header: Header,
        chunks: Sequence[LocalChunk],
        pickles: dict[str, bytes],
    ) -> None:
        layout = _layouts.get(plan)
        if layout is None or layout.rank_specific_names != header.rank_specific_names:
            layout = _layouts[plan] = _ArrayLayout(plan, header, chunks)
        self._arrays = [chunks[position].value for position in layout.positions]
        self._ranges = layout.ranges
        self._contents: list[tuple[int, bytes]] = []
        rows, size = [], layout.size
        for position in layout.serialized_positions:
            content = pickles.get(chunks[position].name) or _create_archive(chunks[position])
            self._contents.append((size, content))
            rows.append((plan.entry_numbers[position], size, len(content)))
            size += align_size(len(content))
        self._table = np.concatenate([layout.table, np.array(rows, TABLE_DTYPE).reshape(-1, 3)])
        self._metadata = {get_table_key(rank): self._table.tobytes()} if size else {}
        if rank == 0:
            self._metadata |= {HEADER_KEY: header.encode(), INDEX_KEY: plan.encoded_index}
        self.sizes = [(get_data_key(rank), size)] if size else []
        self.sizes += [(key, len(content)) for key, content in self._metadata.items()]
        self.has_cuda_tensors = torch.cuda.is_initialized() and any(a.is_cuda for a in self._arrays)

    def copy_into(self, memory: memoryview, offsets: Sequence[int]) -> None:
        """Write each object at its offset. Returns once the devices have finished their copies."""
        metadata_offsets = offsets[len(offsets) - len(self._metadata) :]
        for offset, content in zip(metadata_offsets, self._metadata.values(), strict=True):
            memory[offset : offset + len(content)] = content
        if not len(self._table):
            return
        data = memory[offsets[0] : offsets[0] + self.sizes[0][1]]
        # Reused memory has bytes of earlier saves, which must not be published as padding.
        last_rows = (self._table[:, 1] + self._table[:, 2] - 1) // ALIGNMENT
        np.frombuffer(data, np.uint8).reshape(-1, ALIGNMENT)[last_rows] = 0
        for offset, content in self._contents:
            data[offset : offset + len(content)] = content
        _copy_arrays(self._arrays, self._ranges, torch.frombuffer(data, dtype=torch.uint8))


def _copy_arrays(tensors: list[torch.Tensor], ranges: list[_ByteRange], data: torch.Tensor) -> None:
    address, host_copies, cuda_devices = data.data_ptr(), [], set()
    try:
        for tensor, (start, length, offset) in zip(tensors, ranges, strict=True):
            if is_raw_cpu_array(tensor):
                host_copies.append((address + offset, tensor.data_ptr() + start, length))
                continue
            if is_cuda := tensor.is_cuda:
                cuda_devices.add(tensor.device)
            target = data[offset : offset + length]
            if length == tensor.nbytes and tensor.itemsize > 1:
                # Otherwise the CPU would negate the target before an asynchronous copy has ended.
                source = tensor.resolve_conj().resolve_neg()
                target.view(tensor.dtype).view(tensor.shape).copy_(source, non_blocking=is_cuda)
            else:
                target.copy_(view_bytes(tensor)[start : start + length], non_blocking=is_cuda)
        copy_memory(host_copies)  # The devices' copies run meanwhile.
    finally:
        for device in cuda_devices:
            torch.cuda.current_stream(device).synchronize()


class PinnedMappings:
    """Keeps the most recently used staging mappings page-locked for CUDA."""

    def __init__(self) -> None:
        self._mappings: dict[int, torch.Tensor] = {}  # By address. Each keeps its mapping alive.
        self._is_supported = True

    def pin_memory(self, memory: memoryview) -> None:
        mapping = torch.frombuffer(memory, dtype=torch.uint8)
        address = mapping.data_ptr()
        if self._mappings.pop(address, None) is None and not self._register(mapping):
            return
        self._mappings[address] = mapping
        self.release_mappings(_PINNED_MAPPING_COUNT)

    def release_mappings(self, remaining_count: int = 0) -> None:
        while len(self._mappings) > remaining_count:
            address = next(iter(self._mappings))
            torch.cuda.cudart().cudaHostUnregister(address)
            del self._mappings[address]

    def _register(self, mapping: torch.Tensor) -> bool:
        if not self._is_supported:
            return False
        arguments = mapping.data_ptr(), mapping.nbytes, _CUDA_HOST_REGISTER_PORTABLE
        if error := int(torch.cuda.cudart().cudaHostRegister(*arguments)):
            self._is_supported = False
            with contextlib.suppress(RuntimeError):  # The next kernel launch consumes the error.
                torch.ones(1, device="cuda")
            warnings.warn(
                f"cudaHostRegister of {mapping.nbytes} bytes failed with error {error}, so saves "
                "use slower pageable copies",
                stacklevel=1,
            )
        return not error

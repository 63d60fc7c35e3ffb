"""Serializes a rank's items, each tensor as a `torch.save` archive around its own memory."""

import functools
import io
from collections.abc import Buffer
from typing import NamedTuple

import torch
from torch.distributed.checkpoint import DefaultSavePlanner
from torch.distributed.checkpoint.planner import SavePlan, SavePlanner
from torch.distributed.checkpoint.storage import WriteResult

from tidepool import _native
from tidepool._buffers import get_buffer, has_custom_dispatch, require_elements, wait_for_collective
from tidepool.draft import Draft
from tidepool.files import ObjectWriter
from tidepool.torch._checkpoint.format import ArrayLayout, create_item_range

ITEM_ALIGNMENT = 64  # An archive aligns its elements to this, relative to its own start.
_MIN_LARGE_ITEM_SIZE = 2 << 20
# Worker threads copy a batch together, and its upload overlaps with the next one's serialization.
_MAX_BATCH_SIZE = 48 << 20
# In a ZIP file, the offsets of the CRC-32 in a data descriptor and in a directory entry.
_DESCRIPTOR_CRC_OFFSET = 4
_ENTRY_CRC_OFFSET = 16
_ENTRY_HEADER_SIZE = 46
_ELEMENTS_NAME = b"archive/data/0"


class _ArchiveFrame(NamedTuple):
    """The bytes of an archive around its elements. `trailer_pieces` are separated by their CRC."""

    header: bytes
    trailer_pieces: tuple[bytes, ...]
    layout: ArrayLayout


class _FrameBuffer(io.BytesIO):
    """Receives an archive under `skip_data`, which seeks past the elements."""

    elements_offset = 0

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self.elements_offset = self.tell()
        return self.elements_offset


@functools.lru_cache(maxsize=4096)
def _create_frame(dtype: torch.dtype, shape: torch.Size) -> _ArchiveFrame:
    archive = _FrameBuffer()
    with torch.serialization.skip_data():
        torch.save(torch.empty(shape, dtype=dtype, device="cpu"), archive)
    offset = archive.elements_offset
    header, trailer = archive.getvalue()[:offset], archive.getvalue()[offset:]
    first = _DESCRIPTOR_CRC_OFFSET
    second = trailer.rindex(_ELEMENTS_NAME) - _ENTRY_HEADER_SIZE + _ENTRY_CRC_OFFSET
    pieces = trailer[:first], trailer[first + 4 : second], trailer[second + 4 :]
    return _ArchiveFrame(header, pieces, ArrayLayout(offset, dtype, shape))


def _is_plain_array(tensor: torch.Tensor) -> bool:
    """Return whether the dtype, shape and elements of `tensor` are its whole value."""
    return tensor.layout == torch.strided and not (
        has_custom_dispatch(tensor) or tensor.is_quantized or vars(tensor)
    )


def serialize_item(data: torch.Tensor | io.BytesIO) -> tuple[list[Buffer], ArrayLayout | None]:
    """Return the consecutive parts of an item, and its layout if it is a plain tensor.

    A part shares the memory of a contiguous CPU tensor.
    """
    if isinstance(data, io.BytesIO):
        return [data.getbuffer()], None
    tensor = wait_for_collective(data).detach().cpu()
    if _is_plain_array(tensor) and tensor.numel() > 0:
        require_elements(tensor)
        elements = get_buffer(tensor.resolve_conj().resolve_neg().contiguous())
        frame = _create_frame(tensor.dtype, tensor.shape)
        crc = _native.compute_crc32(elements).to_bytes(4, "little")
        return [frame.header, elements, crc.join(frame.trailer_pieces)], frame.layout
    if tensor.untyped_storage().nbytes() != tensor.nbytes:
        tensor = tensor.clone()  # `torch.save` stores the whole storage of a view.
    archive = io.BytesIO()
    torch.save(tensor, archive)
    return [archive.getbuffer()], None


def _is_serialized_in_place(data: torch.Tensor | io.BytesIO) -> bool:
    return (
        isinstance(data, torch.Tensor)
        and data.is_cpu
        and data.is_contiguous()
        and not (data.is_conj() or data.is_neg())
    )


def _returns_stable_memory(planner: SavePlanner) -> bool:
    """Return whether an item stays valid while later ones are resolved."""
    return all(
        getattr(getattr(planner, name, None), "__func__", None) is getattr(DefaultSavePlanner, name)
        for name in ("resolve_data", "lookup_object", "transform_object")
    )


class _PartWriter:
    """Collects parts, because each call waits for the I/O thread."""

    def __init__(self, file: ObjectWriter) -> None:
        self._file = file
        self._parts: list[Buffer] = []
        self._batch_size = 0

    def add_item(self, parts: list[Buffer], size: int, *, is_state_memory: bool) -> None:
        if is_state_memory or size < _MIN_LARGE_ITEM_SIZE:
            self._parts += parts if is_state_memory else [b"".join(parts)]
            self._batch_size += size
            if self._batch_size >= _MAX_BATCH_SIZE:
                self.flush()
        else:
            self._parts += parts
            self.flush()  # The next item may reuse this memory.

    def flush(self) -> None:
        if self._parts:
            self._file.write_parts(self._parts)
        self._parts, self._batch_size = [], 0


def write_items(draft: Draft, key: str, plan: SavePlan, planner: SavePlanner) -> list[WriteResult]:
    """Write the items of `plan` as one object."""
    results, offset, is_stable = [], 0, _returns_stable_memory(planner)
    with draft.open(key) as file:
        writer = _PartWriter(file)
        for item in plan.items:
            padding = bytes(-offset % ITEM_ALIGNMENT)
            offset += len(padding)
            data = planner.resolve_data(item)
            parts, layout = serialize_item(data)
            length = sum(memoryview(part).nbytes for part in parts)
            is_shared = layout is not None and _is_serialized_in_place(data)
            writer.add_item([padding, *parts], length, is_state_memory=is_stable and is_shared)
            item_range = create_item_range(key, offset, length, layout)
            results.append(WriteResult(item.index, length, item_range))
            offset += length
        writer.flush()
    return results

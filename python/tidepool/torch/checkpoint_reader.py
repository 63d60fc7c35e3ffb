"""Loads a checkpoint of `CheckpointWriter`, at any sharding."""

import dataclasses
import io
import math
import os
import pickle
from collections import deque
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch.distributed.checkpoint.metadata import Metadata, MetadataIndex, TensorStorageMetadata
from torch.distributed.checkpoint.planner import LoadItemType, LoadPlan, LoadPlanner, ReadItem
from torch.distributed.checkpoint.storage import StorageReader
from torch.futures import Future

from tidepool._native import PendingRead
from tidepool.client import ConfigPath, connect
from tidepool.errors import ConflictError, InvalidArgumentError, MalformedDataError, NotFoundError
from tidepool.torch._checkpoint_format import METADATA_KEY
from tidepool.version import Version

_MAX_PENDING_ITEM_COUNT = 256
_MAX_PENDING_BYTES = 256 << 20


class _PendingItem(NamedTuple):
    read: PendingRead[Any]
    byte_count: int
    complete: Callable[[], None]  # Waits for `read` and passes the item to the planner.


def _compute_strides(shape: Sequence[int]) -> list[int]:
    return [math.prod(shape[dimension + 1 :]) for dimension in range(len(shape))]


def _compute_element_span(item: ReadItem, strides: Sequence[int]) -> tuple[int, int]:
    """Return the start and length of the shortest run of stored elements that covers `item`."""
    if 0 in item.lengths:
        return 0, 0
    first = math.sumprod(item.storage_offsets, strides)
    return int(first), int(math.sumprod([length - 1 for length in item.lengths], strides)) + 1


def _has_raw_layout(tensor: torch.Tensor, dtype: torch.dtype) -> bool:
    """Return whether the memory of `tensor` is a row-major array of `dtype` on the CPU."""
    is_plain = type(tensor) is torch.Tensor and not (tensor.is_conj() or tensor.is_neg())
    return is_plain and tensor.is_cpu and tensor.dtype == dtype and tensor.is_contiguous()


class CheckpointReader(StorageReader):
    """Reads from `version`, which stays pinned for the lifetime of the reader.

    `pin` and `config` are as in `tidepool.open`, and apply if `version` is a path. Like PyTorch's
    own readers, it unpickles the checkpoint's metadata: load only from publishers that you trust.
    """

    def __init__(
        self, version: Version | str, *, pin: str | None = None, config: ConfigPath = None
    ) -> None:
        self.version = (
            connect(config).open(version, pin=pin) if isinstance(version, str) else version
        )
        self._pin = pin
        self._ranges: dict[MetadataIndex, tuple[str, int, int]] = {}
        self._layouts: dict[MetadataIndex, tuple[torch.dtype, torch.Size]] = {}

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return str(checkpoint_id).startswith("tidepool://")

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        if checkpoint_id:
            self.version = self.version.client.open(str(checkpoint_id), pin=self._pin)

    # Without a `kwargs` parameter, PyTorch does not look for rank-local metadata after an error.
    def read_metadata(self, *_arguments: Any, **_options: Any) -> Metadata:
        if METADATA_KEY not in self.version:
            raise NotFoundError(
                f"{self.version.info.path} is not a checkpoint: it has no object {METADATA_KEY!r}"
            )
        metadata: Metadata = pickle.loads(self.version.read(METADATA_KEY))
        return metadata

    def set_up_storage_reader(
        self, metadata: Metadata, is_coordinator: bool, *args: Any, **kwargs: Any
    ) -> None:
        self._ranges = metadata.storage_data
        self._layouts = {
            MetadataIndex(name, chunk.offsets): (entry.properties.dtype, chunk.sizes)
            for name, entry in metadata.state_dict_metadata.items()
            if isinstance(entry, TensorStorageMetadata)
            for chunk in entry.chunks
        }

    def prepare_local_plan(self, plan: LoadPlan) -> LoadPlan:
        return dataclasses.replace(plan, storage_data=self.version.info.path)

    def prepare_global_plan(self, plans: list[LoadPlan]) -> list[LoadPlan]:
        paths = sorted({plan.storage_data for plan in plans})
        if len(paths) > 1:
            raise ConflictError(
                f"ranks opened different versions {paths}: pass a version number or a named pin"
            )
        return plans

    def read_data(self, plan: LoadPlan, planner: LoadPlanner) -> Future[None]:
        window: deque[_PendingItem] = deque()
        pending_bytes = 0
        try:
            # In storage order, ranks that need the same bytes request them at the same time.
            for item in sorted(plan.items, key=lambda item: self._ranges[item.storage_index]):
                is_bytes = item.type == LoadItemType.BYTE_IO
                start_read = self._start_bytes_read if is_bytes else self._start_tensor_read
                window.append(start_read(item, planner))
                pending_bytes += window[-1].byte_count
                while pending_bytes > _MAX_PENDING_BYTES or len(window) > _MAX_PENDING_ITEM_COUNT:
                    pending_bytes -= window[0].byte_count
                    window.popleft().complete()
            while window:
                window.popleft().complete()
        finally:
            for pending in window:
                pending.read.cancel()
        future: Future[None] = Future()
        future.set_result(None)
        return future

    def _start_bytes_read(self, item: ReadItem, planner: LoadPlanner) -> _PendingItem:
        key, offset, length = self._ranges[item.storage_index]
        read = self.version.start_read(key, offset, length)
        return _PendingItem(read, length, lambda: planner.load_bytes(item, io.BytesIO(read.wait())))

    def _start_tensor_read(self, item: ReadItem, planner: LoadPlanner) -> _PendingItem:
        name = item.storage_index.fqn
        key, offset, length = self._ranges[item.storage_index]
        dtype, shape = self._layouts[item.storage_index]
        if length != math.prod(shape) * dtype.itemsize:
            raise MalformedDataError(f"{name!r} has {length} bytes, but is {dtype} of {shape}")
        target = planner.resolve_tensor(item).detach()
        if target.shape != item.lengths:
            raise InvalidArgumentError(f"{name!r} has {target.shape}, expected {item.lengths}")

        strides = _compute_strides(shape)
        first_element, element_count = _compute_element_span(item, strides)
        is_in_place = _has_raw_layout(target, dtype) and target.numel() == element_count
        buffer = target if is_in_place else torch.empty(element_count, dtype=dtype, device="cpu")
        read = self.version.start_read_into(key, buffer, offset + first_element * dtype.itemsize)

        def complete_read() -> None:
            if read.wait() != buffer.nbytes:
                raise MalformedDataError(f"object {key!r} ends within {name!r}")
            if not is_in_place:
                target.copy_(buffer.as_strided(item.lengths, strides))
            planner.commit_tensor(item, target)

        return _PendingItem(read, buffer.nbytes, complete_read)

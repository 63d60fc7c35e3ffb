"""Loads a `torch.distributed.checkpoint` from a version, at any sharding."""

import dataclasses
import io
import math
import os
import uuid
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
from torch.distributed.checkpoint.filesystem import _StorageInfo
from torch.distributed.checkpoint.metadata import Metadata, MetadataIndex, StorageMeta
from torch.distributed.checkpoint.planner import LoadItemType, LoadPlan, LoadPlanner, ReadItem
from torch.distributed.checkpoint.storage import StorageReader
from torch.futures import Future

from tidepool._checkpoint_baseline import establish_baseline, is_first_rank, open_for_load
from tidepool._native import PendingRead
from tidepool.client import ConfigPath, connect
from tidepool.errors import ConflictError, InvalidArgumentError, MalformedDataError
from tidepool.torch._checkpoint.format import ArrayLayout, get_array_layout, load_metadata
from tidepool.version import Version

_MAX_PENDING_ITEM_COUNT = 256
_MAX_PENDING_BYTES = 256 << 20
# Of the elements that a host reads. Smaller items, such as a step counter, decide no reader group.
_MIN_GROUP_FRACTION = 0.05


class _PendingItem(NamedTuple):
    read: PendingRead[Any]
    byte_count: int
    complete: Callable[[], None]  # Waits for `read` and passes the item to the planner.


class _RankLocation(NamedTuple):
    version_path: str
    node_name: str | None


def _count_elements_by_readers(plans: list[LoadPlan]) -> Counter[frozenset[str]]:
    """Return, for each set of nodes, the size of the slices that exactly their hosts read."""
    nodes_by_slice: defaultdict[tuple[Any, ...], set[str]] = defaultdict(set)
    for plan in plans:
        if node_name := plan.storage_data.node_name:
            for item in plan.items:
                key = (item.storage_index, item.storage_offsets, item.lengths)
                nodes_by_slice[key].add(node_name)
    element_counts: Counter[frozenset[str]] = Counter()
    for (_, _, lengths), node_names in nodes_by_slice.items():
        element_counts[frozenset(node_names)] += math.prod(lengths)
    return element_counts


def _assign_reader_groups(plans: list[LoadPlan]) -> list[LoadPlan]:
    """Give the first rank of each host its reader group, as the plan's `storage_data`.

    It is the smallest set of hosts that share a significant fraction of the host's reads. Larger
    sets usually contain it, so its members relay few bytes that they do not read.
    """
    element_counts = _count_elements_by_readers(plans)
    totals: Counter[str] = Counter()
    for node_names, element_count in element_counts.items():
        totals.update(dict.fromkeys(node_names, element_count))
    groups: dict[str, list[str]] = {}
    for node_names in sorted(element_counts, key=len):
        group = sorted(node_names)
        for name in group:
            if element_counts[node_names] >= _MIN_GROUP_FRACTION * totals[name]:
                groups.setdefault(name, group)
    return [
        dataclasses.replace(plan, storage_data=groups.pop(plan.storage_data.node_name, None))
        for plan in plans
    ]


def _split_checkpoint_path(path: str) -> tuple[str, str]:
    """Return the `DATASET[@VERSION]` of `path`, and the key prefix of the directory after it."""
    root, _, directory = path.removeprefix("tidepool://").rstrip("/").partition("/")
    return root, f"{directory}/" if directory else ""


def _compute_strides(shape: Sequence[int]) -> list[int]:
    return [math.prod(shape[dimension + 1 :]) for dimension in range(len(shape))]


def _compute_element_span(item: ReadItem, strides: Sequence[int]) -> tuple[int, int]:
    """Return the start and length of the shortest run of stored elements that covers `item`."""
    if 0 in item.lengths:
        return 0, 0
    first = math.sumprod(item.storage_offsets, strides)
    return int(first), int(math.sumprod([length - 1 for length in item.lengths], strides)) + 1


def _is_within_shape(item: ReadItem, shape: Sequence[int]) -> bool:
    return len(shape) == len(item.lengths) and all(
        offset + length <= size
        for offset, length, size in zip(item.storage_offsets, item.lengths, shape, strict=True)
    )


def _has_raw_layout(tensor: torch.Tensor, dtype: torch.dtype) -> bool:
    """Return whether the memory of `tensor` is a row-major array of `dtype` on the CPU."""
    is_plain = type(tensor) is torch.Tensor and not (tensor.is_conj() or tensor.is_neg())
    return is_plain and tensor.is_cpu and tensor.dtype == dtype and tensor.is_contiguous()


def _has_default_tensor_hooks(planner: LoadPlanner) -> bool:
    """Return whether several tensors of `planner` may be resolved before the first is committed.

    Any other planner may reuse a buffer, or require each commit before the next resolution.
    """
    return all(
        getattr(getattr(planner, name, None), "__func__", None) is getattr(DefaultLoadPlanner, name)
        for name in ("resolve_tensor", "lookup_tensor", "transform_tensor", "commit_tensor")
    )


class _PlanLoader:
    """Reads the items of one plan concurrently, and passes them to `planner` one at a time."""

    def __init__(self, version: Version, prefix: str, planner: LoadPlanner) -> None:
        self._version = version
        self._prefix = prefix
        self._planner = planner
        self._can_resolve_early = _has_default_tensor_hooks(planner)
        self._target_addresses: set[int] = set()

    def load_items(self, items: list[tuple[ReadItem, _StorageInfo]]) -> None:
        window: deque[_PendingItem] = deque()
        pending_bytes = 0
        try:
            for item, item_range in items:
                layout = get_array_layout(item_range)
                window.append(
                    self._start_whole_read(item, item_range)
                    if layout is None
                    else self._start_slice_read(item, item_range, layout)
                )
                pending_bytes += window[-1].byte_count
                while pending_bytes > _MAX_PENDING_BYTES or len(window) > _MAX_PENDING_ITEM_COUNT:
                    pending_bytes -= window[0].byte_count
                    window.popleft().complete()
            while window:
                window.popleft().complete()
        finally:
            for pending in window:
                pending.read.cancel()

    def _start_whole_read(self, item: ReadItem, item_range: _StorageInfo) -> _PendingItem:
        if item_range.transform_descriptors:
            raise InvalidArgumentError(
                f"{item.storage_index.fqn!r} is stored with the extensions "
                f"{item_range.transform_descriptors}: load it by checkpoint_id, without this reader"
            )
        key = self._prefix + item_range.relative_path
        read = self._version.start_read(key, item_range.offset, item_range.length)

        def complete_read() -> None:
            content = io.BytesIO(read.wait())
            if item.type == LoadItemType.BYTE_IO:
                self._planner.load_bytes(item, content)
            else:
                tensor = torch.load(content, map_location="cpu", weights_only=True)
                for dimension, length in enumerate(item.lengths):
                    if length < tensor.size(dimension):  # A sparse tensor has no `narrow`.
                        tensor = tensor.narrow(dimension, item.storage_offsets[dimension], length)
                self._copy_to_target(item, tensor)

        return _PendingItem(read, item_range.length, complete_read)

    def _start_slice_read(
        self, item: ReadItem, item_range: _StorageInfo, layout: ArrayLayout
    ) -> _PendingItem:
        name = item.storage_index.fqn
        if not _is_within_shape(item, layout.shape):
            raise InvalidArgumentError(
                f"{name!r} is stored with {layout.shape}, "
                f"which has no slice of {item.lengths} at {item.storage_offsets}"
            )
        strides = _compute_strides(layout.shape)
        first_element, element_count = _compute_element_span(item, strides)
        is_contiguous = element_count == math.prod(item.lengths)
        target = self._find_direct_target(item, layout.dtype, is_contiguous)
        buffer = (
            torch.empty(element_count, dtype=layout.dtype, device="cpu")
            if target is None
            else target
        )
        key = self._prefix + item_range.relative_path
        offset = item_range.offset + layout.offset + first_element * layout.dtype.itemsize
        read = self._version.start_read_into(key, buffer, offset)

        def complete_read() -> None:
            if read.wait() != buffer.nbytes:
                raise MalformedDataError(f"object {key!r} ends within {name!r}")
            if target is None:
                self._copy_to_target(item, buffer.as_strided(item.lengths, strides))

        return _PendingItem(read, buffer.nbytes, complete_read)

    def _find_direct_target(
        self, item: ReadItem, dtype: torch.dtype, is_contiguous: bool
    ) -> torch.Tensor | None:
        """Return the target of `item` if the stored elements can be read directly into it."""
        if not self._can_resolve_early:
            return None
        target = self._resolve_target(item)
        if not _has_raw_layout(target, dtype):
            return None
        # Tied weights share their memory, which two reads must not fill at once.
        is_tied = target.data_ptr() in self._target_addresses
        self._target_addresses.add(target.data_ptr())
        return target if is_contiguous and not is_tied else None

    def _resolve_target(self, item: ReadItem) -> torch.Tensor:
        target = self._planner.resolve_tensor(item).detach()
        if target.shape != item.lengths:
            raise InvalidArgumentError(
                f"{item.storage_index.fqn!r} has {target.shape}, expected {item.lengths}"
            )
        return target

    def _copy_to_target(self, item: ReadItem, tensor: torch.Tensor) -> None:
        target = self._resolve_target(item)
        target.copy_(tensor)
        self._planner.commit_tensor(item, target)


class CheckpointReader(StorageReader):
    """Reads from `version`, which stays pinned for the lifetime of the reader.

    A path has the form `DATASET[@VERSION][/DIRECTORY]`. `pin` and `config` are as in
    `tidepool.open`, and apply if `version` is a path. Like PyTorch's own readers, it unpickles the
    checkpoint's metadata: load only from publishers that you trust.
    """

    def __init__(
        self, version: Version | str, *, pin: str | None = None, config: ConfigPath = None
    ) -> None:
        self._prefix = ""
        if isinstance(version, str):
            root, self._prefix = _split_checkpoint_path(version)
            version = open_for_load(connect(config), root, pin)
        elif is_first_rank():
            establish_baseline(version, is_coordinator=True)
        self.version = version
        self._pin = pin
        self._ranges: dict[MetadataIndex, _StorageInfo] = {}

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return str(checkpoint_id).startswith("tidepool://")

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        if checkpoint_id:
            root, prefix = _split_checkpoint_path(str(checkpoint_id))
            self.version, self._prefix = open_for_load(self.version.client, root, self._pin), prefix

    # Without a `kwargs` parameter, PyTorch does not look for rank-local metadata after an error.
    def read_metadata(self, *_arguments: Any, **_options: Any) -> Metadata:
        metadata = load_metadata(self.version, self._prefix)
        metadata.storage_meta = metadata.storage_meta or StorageMeta()
        metadata.storage_meta.load_id = str(uuid.uuid4())
        return metadata

    def set_up_storage_reader(
        self, metadata: Metadata, is_coordinator: bool, *args: Any, **kwargs: Any
    ) -> None:
        self._ranges = metadata.storage_data
        establish_baseline(self.version, is_coordinator)

    def prepare_local_plan(self, plan: LoadPlan) -> LoadPlan:
        location = _RankLocation(self.version.info.path, self.version.get_node_name())
        return dataclasses.replace(plan, storage_data=location)

    def prepare_global_plan(self, plans: list[LoadPlan]) -> list[LoadPlan]:
        paths = sorted({plan.storage_data.version_path for plan in plans})
        if len(paths) > 1:
            raise ConflictError(
                f"ranks opened different versions {paths}: pass a version number or a named pin"
            )
        return _assign_reader_groups(plans)

    def read_data(self, plan: LoadPlan, planner: LoadPlanner) -> Future[None]:
        items = [(item, self._ranges[item.storage_index]) for item in plan.items]
        # In storage order, ranks that need the same bytes request them at the same time.
        items.sort(key=lambda pair: (pair[1].relative_path, pair[1].offset))
        if isinstance(plan.storage_data, list):
            self.version.declare_reader_group(plan.storage_data)
        _PlanLoader(self.version, self._prefix, planner).load_items(items)
        future: Future[None] = Future()
        future.set_result(None)
        return future

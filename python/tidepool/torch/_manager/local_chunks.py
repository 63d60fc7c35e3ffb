"""Describes which part of each leaf this rank has."""

import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor import DTensor, Placement

from tidepool._buffers import has_custom_dispatch, require_elements, wait_for_collective
from tidepool.errors import InvalidArgumentError
from tidepool.torch._manager.boxes import Box, Shape, create_whole_box
from tidepool.torch._manager.index import (
    Axis,
    Encoding,
    Item,
    ItemPath,
    RankArray,
    Split,
    format_name,
)
from tidepool.torch._manager.state_tree import StateTree


class LocalChunk(NamedTuple):
    name: str
    item: Item
    value: Any  # A tensor with the shape of the chunk, unless the encoding is `PICKLE`.


class _Sharding(NamedTuple):
    splits: tuple[Split, ...]
    box: Box | None
    local_shape: Shape


def select_encoding(tensor: torch.Tensor) -> Encoding:
    is_array = tensor.layout == torch.strided and not (
        has_custom_dispatch(tensor) or tensor.is_quantized
    )
    return Encoding.ARRAY if is_array else Encoding.ARCHIVE


def is_below(name: str, prefixes: Sequence[str]) -> bool:
    return any(name == prefix or name.startswith(f"{prefix}.") for prefix in prefixes)


def wait_for_streams(chunks: Sequence[LocalChunk]) -> None:
    """Wait for the kernels that the calling thread has queued, since other threads copy."""
    tensors = (value for _, _, value in chunks if isinstance(value, torch.Tensor))
    for device in {tensor.device for tensor in tensors if not tensor.is_cpu}:
        torch.accelerator.current_stream(device).synchronize()


def _order_splits(placements: Sequence[Placement], mesh_shape: Shape) -> list[tuple[int, int]]:
    """Return pairs of a tensor dimension and a mesh dimension, in the order of the division.

    FSDP2 divides the shards of tensor parallelism, although its mesh dimension comes first. Its
    `split_factor` is the number of those shards.
    """
    orders: dict[int, list[int]] = {}
    for mesh_dimension, placement in reversed(list(enumerate(placements))):
        if placement.is_replicate():
            continue
        if placement.is_partial() or (dimension := getattr(placement, "dim", None)) is None:
            raise InvalidArgumentError(f"it has the placement {placement!r}: redistribute it first")
        if mesh_shape[mesh_dimension] == 1:
            continue
        order = orders.setdefault(dimension, [])
        counts = [math.prod(mesh_shape[each] for each in order[:n]) for n in range(len(order) + 1)]
        if (split_factor := getattr(placement, "split_factor", 1)) not in counts:
            raise InvalidArgumentError(
                f"with the placements {placements}, its shard is not one block: redistribute it"
            )
        order.insert(counts.index(split_factor), mesh_dimension)
    return [(dimension, each) for dimension in sorted(orders) for each in orders[dimension]]


def _find_axis(ranks: RankArray, mesh_dimension: int) -> Axis | None:
    """Return the formula for the coordinates of `ranks` on `mesh_dimension`, if there is one."""
    rows = np.moveaxis(ranks, mesh_dimension, 0).reshape(ranks.shape[mesh_dimension], -1)
    axis = Axis(int(rows[1, 0] - rows[0, 0]), len(rows))
    if axis.stride <= 0 or rows.min() < 0:
        return None
    return axis if (axis.get_coordinate(rows) == np.arange(axis.size)[:, None]).all() else None


def _are_independent(axes: list[Axis]) -> bool:
    """Return whether the sum of coordinates times strides has exactly those coordinates."""
    axes = sorted(axes)
    return all(b.stride % (a.stride * a.size) == 0 for a, b in itertools.pairwise(axes))


def _describe_array(value: Any) -> tuple[Any, tuple[Any, ...] | None]:
    """Return the local tensor of `value`, and all that its checks and its item depend on.

    The description is None unless `value` is a plain, contiguous tensor or a DTensor of one. It
    costs a third of those checks, which matters for thousands of small tensors.
    """
    local, sharding = value, None
    if type(value) is DTensor:
        local = value.to_local()
        sharding = id(value.device_mesh), value.placements, value.shape
    if type(local) is not torch.Tensor or local.layout is not torch.strided or local.is_nested:
        return value, None
    if local.requires_grad or not local.is_contiguous():
        return value, None
    offset = local.storage_offset()
    memory = offset, local.untyped_storage().nbytes(), local.data_ptr() > offset * local.itemsize
    return local, (local.dtype, local.shape, sharding, memory)


class ChunkFinder:
    """Finds the chunks of a state. `global_ranks` are the members of the process group, or all."""

    def __init__(self, rank_state: Sequence[str], global_ranks: Sequence[int] | None) -> None:
        self.rank_state = rank_state
        self._group_ranks = global_ranks and {rank: i for i, rank in enumerate(global_ranks)}
        # By the id of a mesh, whose comparison takes time in proportion to its size.
        self._meshes: dict[int, tuple[DeviceMesh, list[Axis | None]]] = {}
        self._shardings: dict[tuple[Any, ...], _Sharding | None] = {}
        # By name, the arrays of the latest state: all that determined each item, and that item.
        self._items: dict[str, tuple[tuple[Any, ...], Item]] = {}

    def find_chunks(self, tree: StateTree) -> list[LocalChunk]:
        generator_names = {
            format_name(path)
            for path, stateful in tree.stateful_objects.items()
            if isinstance(stateful, torch.Generator)
        }
        whole_names = generator_names.union(self.rank_state)
        prefixes = tuple(f"{name}." for name in self.rank_state)
        chunks: list[LocalChunk] = []
        previous_items, self._items = self._items, {}
        with torch.no_grad():
            for name, (path, value) in tree.leaves.items():
                is_rank_state = name in whole_names or name.startswith(prefixes)
                local, description = _describe_array(value)
                key = path, is_rank_state, description
                previous = previous_items.get(name)
                if previous and previous[0] == key:
                    chunks.append(LocalChunk(name, previous[1], local))
                    self._items[name] = previous
                    continue
                chunks += (found := self.find_leaf_chunks(name, path, value, is_rank_state))
                if description and len(found) == 1 and found[0].value is local:
                    self._items[name] = key, found[0].item
        return chunks

    def find_leaf_chunks(
        self, name: str, path: ItemPath, value: Any, is_rank_state: bool = False
    ) -> list[LocalChunk]:
        if not isinstance(value, torch.Tensor):
            return [
                LocalChunk(name, Item(path, Encoding.PICKLE, is_rank_state=is_rank_state), value)
            ]
        chunks = []
        try:
            if value.is_nested:
                raise InvalidArgumentError("it is a nested tensor: save its values and offsets")
            for tensor, splits, box in self._list_shards(value):
                if (encoding := select_encoding(tensor)) is Encoding.ARRAY:
                    require_elements(tensor)
                # The result of `detach` for a sparse tensor would not share its changes.
                if tensor.requires_grad and not tensor.is_sparse:
                    tensor = tensor.detach()
                shape = tuple(value.shape)
                item = Item(path, encoding, tensor.dtype, shape, splits, box, is_rank_state)
                chunks.append(LocalChunk(name, item, tensor))
        except InvalidArgumentError as error:
            raise InvalidArgumentError(f"cannot save or restore {name!r}: {error}") from None
        return chunks

    def _list_shards(
        self, value: torch.Tensor
    ) -> Iterator[tuple[torch.Tensor, tuple[Split, ...], Box | None]]:
        if type(value) is torch.Tensor:
            yield value, (), None
        elif isinstance(value, DTensor):
            if sharding := self._get_sharding(value):
                local = _require_shape(wait_for_collective(value.to_local()), sharding.local_shape)
                yield local, sharding.splits, sharding.box
        elif hasattr(value, "local_shards"):  # The `ShardedTensor` of FSDP1.
            for shard in value.local_shards():
                box = Box(tuple(shard.metadata.shard_offsets), tuple(shard.metadata.shard_sizes))
                yield _require_shape(shard.tensor, box.sizes), (), box
        else:
            _require_no_custom_sharding(value)
            yield wait_for_collective(value), (), None

    def _get_sharding(self, tensor: DTensor) -> _Sharding | None:
        key = id(tensor.device_mesh), tensor.placements, tensor.shape
        if key not in self._shardings:
            self._shardings[key] = self._compute_sharding(tensor)
        return self._shardings[key]

    def _compute_sharding(self, tensor: DTensor) -> _Sharding | None:
        mesh = tensor.device_mesh
        mesh_axes = self._get_axes(mesh)
        if (coordinates := mesh.get_coordinate()) is None:
            return None
        mesh_shape, box, splits = tuple(mesh.shape), create_whole_box(tuple(tensor.shape)), []
        order = _order_splits(tensor.placements, mesh_shape)
        for dimension, mesh_dimension in order:
            box = box.select_part(
                dimension, mesh_shape[mesh_dimension], coordinates[mesh_dimension]
            )
            if axis := mesh_axes[mesh_dimension]:
                splits.append(Split(dimension, axis))
        if len(splits) == len(order) and _are_independent([split.axis for split in splits]):
            return _Sharding(tuple(splits), None, box.sizes)
        return _Sharding((), box, box.sizes)

    def _get_axes(self, mesh: DeviceMesh) -> list[Axis | None]:
        if id(mesh) not in self._meshes:
            ranks = np.array(mesh.mesh.tolist(), np.int64)
            if group_ranks := self._group_ranks:
                ranks = np.vectorize(lambda rank: group_ranks.get(rank, -1))(ranks)
            axes = [
                _find_axis(ranks, dimension) if size > 1 else None
                for dimension, size in enumerate(ranks.shape)
            ]
            self._meshes[id(mesh)] = mesh, axes
        return self._meshes[id(mesh)][1]


def _require_no_custom_sharding(tensor: torch.Tensor) -> None:
    if hasattr(tensor, "__create_write_items__"):
        raise InvalidArgumentError(
            f"a {type(tensor).__name__} defines its own sharding: save it with CheckpointWriter"
        )


def _require_shape(shard: torch.Tensor, expected: Shape) -> torch.Tensor:
    _require_no_custom_sharding(shard)
    if shard.shape == expected:
        return shard
    if shard.numel() == 0 and 0 in expected:
        return torch.empty(expected, dtype=shard.dtype, device="cpu")
    raise InvalidArgumentError(
        f"its local shard has the shape {tuple(shard.shape)}, but its placements imply {expected}"
    )

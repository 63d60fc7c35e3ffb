"""Copies a state dict for `dcp.async_save` into memory whose release does not stall training.

Freeing a GiB takes about 200 ms. PyTorch's own stagers hold the GIL meanwhile, and the kernel
blocks the process's other allocations. See journal/design/checkpoint-staging.md.
"""

import contextlib
import copy
import ctypes
import math
import mmap
import sys
import weakref
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch.distributed._shard.sharded_tensor import ShardedTensor
from torch.distributed.checkpoint._state_dict_stager import StateDictStager
from torch.distributed.tensor import DTensor
from torch.utils._pytree import tree_leaves

from tidepool._buffers import has_custom_dispatch, has_memory, require_elements, wait_for_collective
from tidepool.errors import InvalidArgumentError

_MIN_BLOCK_SIZE = 64 << 20
_STORAGE_ALIGNMENT = 64
# By item size. Some dtypes, such as uint4, have no kernel for a strided copy.
_COPY_DTYPES = {
    dtype.itemsize: dtype
    for dtype in (torch.uint8, torch.int16, torch.int32, torch.int64, torch.complex128)
}
_RELEASE_SIZE = 4 << 20
_MADV_FREE = 8  # The module `mmap` lacks it if Python was built with old headers.
_LIBC = ctypes.CDLL(None)


class _MemoryBlock(mmap.mmap):
    """An anonymous mapping that returns its pages in short system calls, without the GIL."""

    def release_pages(self, advice: int) -> None:
        address = ctypes.addressof(ctypes.c_char.from_buffer(self))
        for offset in range(0, len(self), _RELEASE_SIZE):
            length = ctypes.c_size_t(min(_RELEASE_SIZE, len(self) - offset))
            # The method `madvise` would hold the GIL.
            _LIBC.madvise(ctypes.c_void_p(address + offset), length, advice)

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        # It is closed if the allocation failed. At the exit, the module's globals are None.
        if not (self.closed or is_finalizing()):
            self.release_pages(mmap.MADV_DONTNEED)


# Those of ended saves. Their pages stay mapped for the next one, unless the kernel needs them.
_free_blocks: list[_MemoryBlock] = []


def _free_block(block: _MemoryBlock) -> None:
    block.release_pages(_MADV_FREE)
    _free_blocks.append(block)


def _take_free_blocks() -> defaultdict[int, list[_MemoryBlock]]:
    blocks = defaultdict(list)
    with contextlib.suppress(IndexError):
        while True:
            block = _free_blocks.pop()
            blocks[len(block)].append(block)
    return blocks


def _get_attributes(tensor: torch.Tensor) -> dict[str, Any]:
    """Return the attributes of `tensor`, including those in inherited slots."""
    state: Any = object.__getstate__(tensor)
    attributes, slots = state if isinstance(state, tuple) else (state, {})
    return {**(attributes or {}), **slots}


class _MappedMemoryStager(StateDictStager):
    """Allocates storages consecutively from blocks, each reusable after its last storage."""

    def __init__(self) -> None:
        super().__init__()
        self._free_space = memoryview(b"")
        self._blocks_by_size = _take_free_blocks()

    def close(self) -> None:
        """Free the unused blocks. In PyTorch 2.10, a reference cycle keeps the stager alive."""
        super().close()
        self._free_space = memoryview(b"")
        self._blocks_by_size.clear()

    def _allocate_storage(self, size: int) -> torch.UntypedStorage:
        if size > len(self._free_space):
            block_size = max(size, _MIN_BLOCK_SIZE)
            blocks = self._blocks_by_size[block_size]
            block = blocks.pop() if blocks else _MemoryBlock(-1, block_size, flags=mmap.MAP_PRIVATE)
            lease = np.frombuffer(block, np.uint8)  # The storages keep it alive.
            finalizer: Any = weakref.finalize(lease, _free_block, block)
            finalizer.atexit = False
            self._free_space = lease.data
        storage = torch.frombuffer(self._free_space[:size], dtype=torch.uint8).untyped_storage()
        self._free_space = self._free_space[size + -size % _STORAGE_ALIGNMENT :]
        return storage

    def _stage_untyped_storage(
        self, storage: torch.UntypedStorage, non_blocking: bool = False
    ) -> Any:
        if storage.nbytes() == 0:
            return torch.UntypedStorage(0, device="cpu")
        return self._allocate_storage(storage.nbytes()).copy_(storage)

    def _offload_sharded_tensor(self, tensor: ShardedTensor, memo: Any) -> ShardedTensor:
        """Copy the local shards. The wrapper has no storage, and its process group is shared."""
        staged = torch.Tensor._make_wrapper_subclass(type(tensor), tensor.shape, dtype=tensor.dtype)
        for name in ("_metadata", "_sharding_spec", "_process_group"):
            setattr(staged, name, getattr(tensor, name))
        staged._local_shards = [copy.copy(shard) for shard in tensor.local_shards()]
        for shard in staged._local_shards:
            shard.tensor = self.deepcopy_with_tensor_offload(shard.tensor, memo)
        return staged

    def _copy_view(self, tensor: torch.Tensor, memo: Any) -> torch.Tensor:
        """Copy the part of the storage that `tensor` refers to, once for equal views."""
        storage = tensor.untyped_storage()
        shape, strides, offset = tensor.shape, tensor.stride(), int(tensor.storage_offset())
        staged = torch.empty(0, dtype=tensor.dtype, device="cpu")
        item_size = staged.element_size()
        element_count = math.prod(shape)
        span = int(math.sumprod([size - 1 for size in shape], strides)) + 1 if element_count else 0
        if has_custom_dispatch(tensor):  # It may read any part of its storage.
            start, end = 0, storage.nbytes()
        elif element_count >= span:
            start, end, offset = offset * item_size, (offset + span) * item_size, 0
        else:  # The span has gaps, as that of a column does.
            copy_dtype = _COPY_DTYPES[item_size]
            source = torch.empty(0, dtype=copy_dtype, device=storage.device)
            source.set_(storage, offset, shape, strides)
            staged = staged.set_(self._allocate_storage(source.nbytes)).view(shape)
            staged.view(copy_dtype).copy_(source)
            return staged
        key = id(storage), start, end
        if key not in memo:
            memo[key] = self._stage_untyped_storage(storage[start:end])
            self._keep_alive(storage, memo)
        return staged.set_(memo[key], offset, shape, strides)

    def _offload_elements(self, tensor: torch.Tensor, memo: Any) -> torch.Tensor:
        """Return a tensor of the same type and layout, with a copy of any elements."""
        if has_custom_dispatch(tensor) and not has_memory(tensor):
            return torch.Tensor._make_wrapper_subclass(
                type(tensor),
                tensor.shape,
                tensor.stride(),
                tensor.storage_offset(),
                dtype=tensor.dtype,
                layout=tensor.layout,
                device=torch.device("cpu"),
            )
        if tensor.layout != torch.strided or tensor.is_quantized or tensor.is_nested:
            return tensor.detach().to("cpu", copy=True)
        require_elements(tensor)
        staged = self._copy_view(tensor, memo)
        torch._C._set_conj(staged, tensor.is_conj())
        torch._C._set_neg(staged, tensor.is_neg())
        return torch.Tensor._make_subclass(type(tensor), staged)

    # The base class creates the copy with `new_empty`, whose result a subclass defines, and leaves
    # it uninitialized if the original has no memory of its own.
    def _offload_tensor(self, x: torch.Tensor, memo: Any, non_blocking: bool = False) -> Any:
        if isinstance(x, ShardedTensor):
            return self._offload_sharded_tensor(x, memo)
        if (result := wait_for_collective(x)) is not x:
            return self.deepcopy_with_tensor_offload(result, memo)
        staged = memo[id(x)] = self._offload_elements(x, memo)
        for name, value in _get_attributes(x).items():
            object.__setattr__(staged, name, self.deepcopy_with_tensor_offload(value, memo))
        return staged


def wait_for_queued_kernels(state: dict[str, Any]) -> None:
    """`DefaultStager` copies on its own stream, which does not wait for the caller's."""
    devices = {leaf.device for leaf in tree_leaves(state) if isinstance(leaf, torch.Tensor)}
    for device in devices:
        if device.type not in ("cpu", "meta"):
            torch.accelerator.current_stream(device).synchronize()


def require_default_stager_support(state: dict[str, Any]) -> None:
    """Raise if PyTorch's `DefaultStager` would not copy the value of a tensor."""
    for tensor in tree_leaves(state):
        if not isinstance(tensor, torch.Tensor) or isinstance(tensor, ShardedTensor):
            continue
        if tensor.is_conj() or tensor.is_neg():
            raise InvalidArgumentError(
                "DefaultStager cannot copy a conjugate or negative view: omit async_stager"
            )
        if not has_custom_dispatch(tensor) or has_memory(tensor):
            require_elements(tensor)
        elif isinstance(tensor, DTensor) or type(
            tensor.new_empty(tensor.shape, device="cpu")
        ) is type(tensor):
            require_default_stager_support(_get_attributes(tensor))
        else:
            raise InvalidArgumentError(
                f"DefaultStager cannot copy a {type(tensor).__name__}: omit async_stager"
            )


def stage_state_dict(state_dict: dict[str, Any]) -> dict[str, Any]:
    """Return a deep copy of `state_dict` on the CPU."""
    with contextlib.closing(_MappedMemoryStager()) as stager:
        staged: dict[str, Any] = stager.stage(state_dict)
        return staged

"""Copies a state dict for `dcp.async_save` into memory whose release does not stall training.

Freeing a GiB takes about 200 ms. PyTorch's own stagers hold the GIL meanwhile, and the kernel
blocks the process's other allocations. See journal/checkpoint-staging.md.
"""

import contextlib
import copy
import ctypes
import mmap
from typing import Any

import torch
from torch.distributed._shard.sharded_tensor import ShardedTensor
from torch.distributed.checkpoint._state_dict_stager import StateDictStager

_MIN_BLOCK_SIZE = 64 << 20
_STORAGE_ALIGNMENT = 64
_RELEASE_SIZE = 4 << 20
_LIBC = ctypes.CDLL(None)


class _MemoryBlock(mmap.mmap):
    """An anonymous mapping that returns its pages in short system calls, without the GIL."""

    def __del__(self) -> None:
        address = ctypes.addressof(ctypes.c_char.from_buffer(self))
        for offset in range(0, len(self), _RELEASE_SIZE):
            length = ctypes.c_size_t(min(_RELEASE_SIZE, len(self) - offset))
            # The method `madvise` would hold the GIL.
            _LIBC.madvise(ctypes.c_void_p(address + offset), length, mmap.MADV_DONTNEED)


class _MappedMemoryStager(StateDictStager):
    """Allocates storages consecutively from anonymous mappings, each freed with its last one."""

    def __init__(self) -> None:
        super().__init__()
        self._free_space = memoryview(b"")

    def _allocate_storage(self, size: int) -> torch.UntypedStorage:
        if size > len(self._free_space):
            block = _MemoryBlock(-1, max(size, _MIN_BLOCK_SIZE), flags=mmap.MAP_PRIVATE)
            self._free_space = memoryview(block)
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

    def _offload_tensor(self, x: torch.Tensor, memo: Any, non_blocking: bool = False) -> Any:
        if isinstance(x, ShardedTensor):
            return self._offload_sharded_tensor(x, memo)
        staged = super()._offload_tensor(x, memo, non_blocking)
        # The base class omits the flags of a lazily conjugated or negated view.
        torch._C._set_conj(staged, x.is_conj())
        torch._C._set_neg(staged, x.is_neg())
        return staged


def stage_state_dict(state_dict: dict[str, Any]) -> dict[str, Any]:
    """Return a deep copy of `state_dict` on the CPU."""
    with contextlib.closing(_MappedMemoryStager()) as stager:
        staged: dict[str, Any] = stager.stage(state_dict)
        return staged

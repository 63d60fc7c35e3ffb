"""Passes over many tensors in the host's memory, at a low cost for each."""

import contextlib
import gc
import os
from collections.abc import Iterator, Sequence

import torch

from tidepool import _native

_MAX_THREAD_COUNT = 8
_BYTES_PER_THREAD = 8 << 20
_MAX_COPY_SIZE = 64 << 20  # A larger copy is divided among the threads.

type Copy = tuple[int, int, int]  # The addresses of the target and the source, and the size.


def view_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """Return the row-major bytes of the values of `tensor`, without a copy if it has them."""
    tensor = tensor.resolve_conj().resolve_neg()
    if tensor.itemsize == 1:  # Types such as uint4 have no copy kernel.
        tensor = tensor.view(torch.uint8)
    flat = tensor.contiguous().view(-1)
    return flat.as_strided(flat.shape, (1,)).view(torch.uint8)


def is_raw_cpu_array(tensor: torch.Tensor) -> bool:
    return tensor.is_cpu and tensor.is_contiguous() and not (tensor.is_conj() or tensor.is_neg())


def _count_threads(byte_count: int) -> int:
    """Training is blocked meanwhile, so a rank uses its share of the host's cores."""
    local_rank_count = os.getenv("LOCAL_WORLD_SIZE", "")
    share = (os.cpu_count() or 1) // max(
        int(local_rank_count) if local_rank_count.isdecimal() else 1, 1
    )
    limits = share, len(os.sched_getaffinity(0)), byte_count // _BYTES_PER_THREAD, _MAX_THREAD_COUNT
    return max(min(limits), 1)


def copy_memory(copies: Sequence[Copy]) -> None:
    parts = [copy for copy in copies if copy[2] <= _MAX_COPY_SIZE]
    large_parts = [
        (target + start, source + start, min(size - start, _MAX_COPY_SIZE))
        for target, source, size in copies
        if size > _MAX_COPY_SIZE
        for start in range(0, size, _MAX_COPY_SIZE)
    ]
    _native.copy_memory(large_parts + parts, _count_threads(sum(copy[2] for copy in copies)))


def compute_checksums(tensors: Sequence[torch.Tensor]) -> list[int]:
    arrays = [tensor if is_raw_cpu_array(tensor) else view_bytes(tensor) for tensor in tensors]
    ranges = [(array.data_ptr(), array.nbytes) for array in arrays]
    return _native.compute_memory_checksums(ranges, _count_threads(sum(size for _, size in ranges)))


@contextlib.contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """A few temporary objects for each of 7,000 tensors would start a full collection of 0.3 s."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()

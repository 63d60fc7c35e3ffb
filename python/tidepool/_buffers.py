"""Adapts torch tensors, which lack the buffer protocol, without importing torch."""

import ctypes
import math
import sys
from collections.abc import Buffer
from typing import TYPE_CHECKING, cast

from tidepool.errors import InvalidArgumentError

if TYPE_CHECKING:
    import torch

type BufferLike = Buffer | torch.Tensor


def has_custom_dispatch(tensor: "torch.Tensor") -> bool:
    """Return whether a subclass defines the values of `tensor`, rather than its storage."""
    return type(tensor).__torch_dispatch__ is not sys.modules["torch"].Tensor.__torch_dispatch__


def has_memory(tensor: "torch.Tensor") -> bool:
    """Return whether the storage of `tensor` has an address, which that of a wrapper lacks."""
    return tensor.data_ptr() > tensor.storage_offset() * tensor.itemsize


def require_elements(tensor: "torch.Tensor") -> None:
    """Raise unless the storage of the strided `tensor` contains all of its elements."""
    if tensor.numel() == 0:
        return
    span = tensor.numel()
    if not tensor.is_contiguous():
        span = int(math.sumprod([size - 1 for size in tensor.shape], tensor.stride())) + 1
    required_bytes = (tensor.storage_offset() + span) * tensor.itemsize
    if not has_memory(tensor) or tensor.untyped_storage().nbytes() < required_bytes:
        raise InvalidArgumentError(
            f"the tensor of shape {tuple(tensor.shape)} on device {tensor.device} has no memory "
            "for its elements: materialize a meta tensor or a freed storage first"
        )


def wait_for_collective(tensor: "torch.Tensor") -> "torch.Tensor":
    """Return `tensor`, or its completed result if it is that of a functional collective."""
    collectives = sys.modules.get("torch.distributed._functional_collectives")
    if collectives and isinstance(tensor, collectives.AsyncCollectiveTensor):
        return cast("torch.Tensor", tensor.trigger_wait())
    return tensor


def get_buffer(data: BufferLike) -> Buffer:
    """Return an object with the buffer protocol that shares the memory of `data`.

    A tensor's storage must not be resized while the result is in use.
    """
    torch = sys.modules.get("torch")
    if torch is None or not isinstance(data, torch.Tensor):
        if getattr(getattr(data, "dtype", None), "hasobject", False):
            raise InvalidArgumentError("array must not have dtype object: its bytes are pointers")
        return cast("Buffer", data)
    if not (data.is_cpu and data.is_contiguous()):
        raise InvalidArgumentError(
            "tensor must be contiguous and on the CPU, "
            f"got device {data.device}, shape {tuple(data.shape)} and strides {data.stride()}"
        )
    tensor = wait_for_collective(data).detach()
    if has_custom_dispatch(tensor) or tensor.is_quantized or tensor.is_conj() or tensor.is_neg():
        raise InvalidArgumentError(
            "tensor must not be a wrapper subclass, quantized, or a conjugate or negative view: "
            "its memory does not hold its values"
        )
    require_elements(tensor)
    if tensor.numel() == 0:
        return bytearray()
    # `Tensor.numpy` would make the storage unresizable for the rest of its life.
    array = (ctypes.c_ubyte * tensor.nbytes).from_address(tensor.data_ptr())
    vars(array)["owner"] = tensor
    return memoryview(array).cast("B")

"""Adapts torch tensors, which lack the buffer protocol, without importing torch."""

import sys
from collections.abc import Buffer
from typing import TYPE_CHECKING, cast

from tidepool.errors import InvalidArgumentError

if TYPE_CHECKING:
    import torch

type BufferLike = Buffer | torch.Tensor


def get_buffer(data: BufferLike) -> Buffer:
    """Return an object with the buffer protocol that shares the memory of `data`."""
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
    # NumPy has no equivalent of several tensor types, such as bfloat16.
    elements = data.detach().as_strided((data.numel(),), (1,))
    return cast("Buffer", elements.view(torch.uint8).numpy())

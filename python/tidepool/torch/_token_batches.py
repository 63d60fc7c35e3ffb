"""Sends batches from a worker in a compact form, which the training process expands."""

from collections.abc import Callable
from typing import Any

import numpy as np
import numpy.typing as npt
import torch
from torch.utils.data import get_worker_info

# Each tensor in shared memory costs the training process a connection to its worker and a mapping.
# Up to this size, receiving and converting the stored tokens costs it less.
_MAX_PICKLED_SIZE = 256 << 10


class _DeferredCall:
    """Becomes the result of `function(*arguments)` when it is unpickled."""

    def __init__(self, function: Callable[..., Any], *arguments: Any) -> None:
        self._call = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


def _create_tensor(create_array: Callable[..., Any], *arguments: Any) -> torch.Tensor:
    return torch.from_numpy(create_array(*arguments))


def defer_tensor(create_array: Callable[..., Any], *arguments: Any) -> object:
    """Return the tensor, or in a worker an object that the training process receives as that."""
    if get_worker_info() is None:
        return _create_tensor(create_array, *arguments)
    return _DeferredCall(_create_tensor, create_array, *arguments)


def create_token_batch(tokens: npt.NDArray[np.integer]) -> object:
    """Like `defer_tensor`, for `tokens` as int64."""
    if get_worker_info() is None or tokens.nbytes <= _MAX_PICKLED_SIZE:
        return defer_tensor(np.array, tokens, np.int64)
    # As in `default_collate`. `share_memory_` would copy a private tensor.
    storage = torch.UntypedStorage._new_shared(8 * tokens.size)
    batch = torch.empty(0, dtype=torch.int64, device="cpu").set_(storage).view(tokens.shape)
    np.copyto(batch.numpy(), tokens, casting="unsafe")
    return batch

"""Sends batches from a worker in a compact form, which the training process expands."""

import contextlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import numpy as np
import numpy.typing as npt
import torch
from torch.utils.data import get_worker_info

# Each tensor in shared memory costs the training process a connection to its worker and a mapping.
# Up to this size, receiving and converting the stored tokens costs it less.
_MAX_PICKLED_SIZE = 256 << 10

_is_batch_sent = ContextVar("_is_batch_sent", default=False)


@contextlib.contextmanager
def enable_compact_batches(dataset: object) -> Iterator[None]:
    """Use the compact form in the block, if this process is a worker that sends `dataset`."""
    info = get_worker_info()
    token = _is_batch_sent.set(info is not None and info.dataset is dataset)
    try:
        yield
    finally:
        _is_batch_sent.reset(token)


class _DeferredCall:
    """Becomes the result of `function(*arguments)` when it is unpickled."""

    def __init__(self, function: Callable[..., Any], *arguments: Any) -> None:
        self._call = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


def _create_tensor(create_array: Callable[..., Any], *arguments: Any) -> torch.Tensor:
    return torch.from_numpy(create_array(*arguments))


def defer_tensor(create_array: Callable[..., Any], *arguments: Any) -> object:
    """Return the tensor, or for a sent batch an object that is unpickled as that."""
    if not _is_batch_sent.get():
        return _create_tensor(create_array, *arguments)
    return _DeferredCall(_create_tensor, create_array, *arguments)


def create_token_batch(tokens: npt.NDArray[np.integer]) -> object:
    """Like `defer_tensor`, for `tokens` as int64."""
    if not _is_batch_sent.get() or tokens.nbytes <= _MAX_PICKLED_SIZE:
        return defer_tensor(np.array, tokens, np.int64)
    # As in `default_collate`. `share_memory_` would copy a private tensor.
    storage = torch.UntypedStorage._new_shared(8 * tokens.size)
    batch = torch.empty(0, dtype=torch.int64, device="cpu").set_(storage).view(tokens.shape)
    np.copyto(batch.numpy(), tokens, casting="unsafe")
    return batch

"""Loads a checkpoint that `torch.distributed.checkpoint` has saved."""

import warnings
from typing import Any

import numpy as np
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._nested_dict import flatten_state_dict
from torch.distributed.checkpoint.stateful import Stateful

from tidepool.errors import InvalidArgumentError, TidepoolError
from tidepool.torch._manager.communicator import Communicator
from tidepool.torch._manager.local_chunks import is_below
from tidepool.torch.checkpoint_reader import CheckpointReader
from tidepool.version import Version


class _Reader(CheckpointReader):
    def __init__(self, version: Version) -> None:
        super().__init__(version)
        self.metadata = super().read_metadata()

    def read_metadata(self, *_arguments: Any, **_options: Any) -> dcp.Metadata:
        return self.metadata


def _require_all_items(communicator: Communicator, reader: _Reader, state: dict[str, Any]) -> None:
    """`dcp.load` would omit the items that no rank's state has, such as an optimizer's moments."""
    names = sorted(reader.metadata.state_dict_metadata)
    with communicator.share_errors():
        # As in `dcp.load`, whose names differ from those of `StateTree` for tuples and some keys.
        values = {
            key: state[key].state_dict() if isinstance(state[key], Stateful) else state[key]
            for key in sorted(state)
        }
        leaves, _ = flatten_state_dict(values)
    counts = communicator.sum_vectors(np.fromiter((name in leaves for name in names), np.int64))
    with communicator.share_errors():
        omitted = (names[index] for index in np.flatnonzero(counts == 0))
        if name := next((name for name in omitted if is_below(name, list(state))), None):
            raise InvalidArgumentError(
                f"{reader.version.info.path} has PyTorch's layout, and the state lacks its item "
                f"{name!r}: pass a state with the structure of the saved one, such as an optimizer "
                "that has run a step, or strict=False to omit it"
            )


def load_pytorch_layout(
    communicator: Communicator, version: Version, state: dict[str, Any], strict: bool
) -> None:
    with communicator.share_errors():
        reader = _Reader(version)
    if strict:
        _require_all_items(communicator, reader, state)
    with communicator.share_errors(), warnings.catch_warnings():
        warnings.filterwarnings("ignore", "torch.distributed is disabled")
        try:
            dcp.load(state, storage_reader=reader, process_group=communicator.group)
        except dcp.CheckpointException as error:  # It is not an `Exception`.
            cause = error.failures[min(error.failures)][0]
            if isinstance(cause, TidepoolError):
                raise cause from error
            raise InvalidArgumentError(f"cannot load {version.info.path}: {cause}") from error

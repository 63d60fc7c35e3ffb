"""Reads a durable checkpoint without disturbing the job that saves it."""

import contextlib
from collections.abc import Sequence
from typing import Any

import torch.distributed as dist

from tidepool._checkpoint_baseline import establish_baseline, open_for_load
from tidepool.client import ConfigPath, connect
from tidepool.torch._manager.communicator import Communicator
from tidepool.torch._manager.loading import LoadOptions, create_chunk_finder
from tidepool.torch._manager.restoring import load_version
from tidepool.version import Version


def load_checkpoint(
    version: Version | str,
    state: dict[str, Any],
    *,
    strict: bool = True,
    source_rank: int | None = None,
    rank_state: Sequence[str] = (),
    process_group: dist.ProcessGroup | None = None,
    config: ConfigPath = None,
) -> int | None:
    """Load the version at `DATASET[@VERSION]` into `state`, and return its step if it has one.

    All ranks call it, and get the version of rank 0. The options are those of `CheckpointManager`.
    """
    communicator = Communicator(process_group)
    finder = create_chunk_finder(communicator, rank_state)
    client = connect(config) if isinstance(version, str) else version.client
    options = LoadOptions(strict, source_rank)
    with contextlib.ExitStack() as stack:
        with communicator.share_errors():
            if communicator.rank == 0:
                if isinstance(version, str):
                    version = stack.enter_context(open_for_load(client, version))
                establish_baseline(version, is_coordinator=True)
        _, header = load_version(client, version, communicator, finder, state, options)
    return header.step if header else None

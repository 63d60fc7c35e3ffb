"""Refusals of library code that would lose data."""

import sys
import traceback
from collections.abc import Iterable
from pathlib import Path

from tidepool.errors import InvalidArgumentError


def refuse_cache_upload(local_paths: Iterable[str]) -> None:
    """Refuse the `put` of a caching layer, and evict `local_paths`, which it would serve next."""
    # With `same_names=True`, its arguments equal those of an ordinary `put`.
    for frame, _ in traceback.walk_stack(None):
        if frame.f_globals.get("__name__") == "fsspec.implementations.cached":
            for path in local_paths:
                Path(path).unlink(missing_ok=True)
            raise InvalidArgumentError(
                "cannot write through simplecache:: or filecache::, which also upload the file of "
                "a failed writer: write to the tidepool:// URL without that prefix"
            )


def refuse_distributed_load(path: str) -> None:
    """Refuse `latest` in a job of several ranks, each of which would resolve it by itself."""
    dist = sys.modules.get("torch.distributed")
    if dist and dist.is_available() and dist.is_initialized() and dist.get_world_size() > 1:
        raise InvalidArgumentError(
            "during a save, ranks could resolve 'latest' to different checkpoints: load "
            f"tidepool://{path}, or use tidepool.torch.CheckpointReader"
        )

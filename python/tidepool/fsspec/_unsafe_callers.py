"""Refusals of library code that would lose data. Only the call stack identifies these callers."""

import traceback
from collections.abc import Iterable
from pathlib import Path

from tidepool.errors import InvalidArgumentError

_LOCAL_STRATEGIES = ("ModelParallelStrategy.", "FSDPStrategy.", "DeepSpeedStrategy.")


def refuse_cache_upload(local_paths: Iterable[str]) -> None:
    """Refuse the `put` of a caching layer, and evict `local_paths`, which it would serve next."""
    for frame, _ in traceback.walk_stack(None):
        if frame.f_globals.get("__name__") == "fsspec.implementations.cached":
            for path in local_paths:
                Path(path).unlink(missing_ok=True)
            raise InvalidArgumentError(
                "cannot write through simplecache:: or filecache::, which also upload the file of "
                "a failed writer: write to the tidepool:// URL without that prefix"
            )


def refuse_local_lightning_strategy() -> None:
    """Refuse `ModelCheckpoint.setup` if the trainer's strategy turns URLs into local paths."""
    for frame, _ in traceback.walk_stack(None):
        if frame.f_code.co_qualname == "ModelCheckpoint.setup":
            method = frame.f_locals["trainer"].strategy.save_checkpoint.__qualname__
            if frame.f_locals["stage"] == "fit" and method.startswith(_LOCAL_STRATEGIES):
                raise InvalidArgumentError(
                    f"{method} would save to the local directory './tidepool:/': override it to "
                    "use tidepool.torch.CheckpointWriter, as TidepoolStrategy in "
                    "examples/lightning_sharded_checkpoints.py does"
                )

"""Refusals of library code that would lose data. Only the call stack identifies these callers."""

import traceback
from collections.abc import Iterable
from pathlib import Path

from tidepool._call_stack import find_caller_variables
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
    if variables := find_caller_variables("ModelCheckpoint.setup"):
        method = variables["trainer"].strategy.save_checkpoint.__qualname__
        if variables["stage"] == "fit" and method.startswith(_LOCAL_STRATEGIES):
            raise InvalidArgumentError(
                f"{method} would save to the local directory './tidepool:/': override it to "
                "use tidepool.torch.CheckpointWriter, as TidepoolStrategy in "
                "examples/lightning_sharded_checkpoints.py does"
            )


def refuse_distributed_load(path: str) -> None:
    """Refuse a `dcp.load` of several ranks, each of which has resolved `latest` by itself."""
    variables = find_caller_variables("_load_state_dict")
    if variables and variables["distW"].get_world_size() > 1:
        raise InvalidArgumentError(
            "during a save, ranks could resolve 'latest' to different checkpoints: load "
            f"tidepool://{path}, or use tidepool.torch.CheckpointReader"
        )

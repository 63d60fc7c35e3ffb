"""Refuses `tidepool://` URLs under the Lightning strategies that turn a URL into a local path."""

from collections.abc import Callable
from typing import Any

from tidepool.errors import InvalidArgumentError

_LOCAL_STRATEGIES = ("ModelParallelStrategy.", "FSDPStrategy.", "DeepSpeedStrategy.")


class _LocalSave:
    """Wraps one strategy's `save_checkpoint`, because no hook or plugin receives its URL."""

    def __init__(self, method: Callable[..., None]) -> None:
        self._method = method

    def refuse_url(self, path: object) -> None:
        if str(path).startswith("tidepool:/"):  # A `Path` has only one slash.
            raise InvalidArgumentError(
                f"{self._method.__qualname__} would save {str(path)!r} to the local directory "
                "'./tidepool:/': override it to use tidepool.torch.CheckpointWriter, as "
                "TidepoolStrategy in examples/lightning_sharded_checkpoints.py does"
            )

    def __call__(self, checkpoint: Any, filepath: Any, *arguments: Any, **options: Any) -> None:
        self.refuse_url(filepath)
        self._method(checkpoint, filepath, *arguments, **options)


def guard_strategy(strategy: Any) -> None:
    """Make `strategy` refuse each save that it would redirect to a local directory."""
    if getattr(strategy.save_checkpoint, "__qualname__", "").startswith(_LOCAL_STRATEGIES):
        strategy.save_checkpoint = _LocalSave(strategy.save_checkpoint)


def check_checkpoint_directories(trainer: Any) -> None:
    """Raise before training if the first save of a `ModelCheckpoint` would be refused."""
    if isinstance(save := trainer.strategy.save_checkpoint, _LocalSave):
        for callback in trainer.checkpoint_callbacks:
            save.refuse_url(getattr(callback, "dirpath", None))

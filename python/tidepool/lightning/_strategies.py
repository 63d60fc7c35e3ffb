"""Refuses `tidepool://` URLs under the Lightning strategies that turn a URL into a local path."""

import functools
import itertools
import os
import sys
from collections.abc import Callable
from typing import Any

from tidepool.errors import InvalidArgumentError

_PACKAGES = ("lightning.pytorch", "lightning.fabric", "pytorch_lightning", "lightning_fabric")
_LOCAL_STRATEGIES = (
    "ModelParallelStrategy",
    "FSDPStrategy",
    "XLAFSDPStrategy",
    "DeepSpeedStrategy",
)

_guarded_methods: set[Callable[..., None]] = set()


def _refuse_url(method: Callable[..., None], path: object) -> None:
    # A `Path` has only one slash.
    if isinstance(path, str | os.PathLike) and str(path).startswith("tidepool:/"):
        raise InvalidArgumentError(
            f"{method.__qualname__} would save {str(path)!r} to the local directory "
            "'./tidepool:/': save with tidepool.torch.CheckpointWriter instead, as "
            "TidepoolStrategy in examples/lightning_sharded_checkpoints.py does"
        )


def _guard_method(method: Callable[..., None]) -> Callable[..., None]:
    @functools.wraps(method)
    def save_checkpoint(*arguments: Any, **options: Any) -> None:
        # The path's position and name differ between `Trainer` and `Fabric`.
        for value in (*arguments, *options.values()):
            _refuse_url(method, value)
        method(*arguments, **options)

    _guarded_methods.add(save_checkpoint)
    return save_checkpoint


def guard_strategies() -> list[Any]:
    """Make the strategies refuse each save that they would redirect to a local directory.

    No hook or plugin receives the URL, and a subclass reaches the method through `super()`, so the
    guard is on the class. This is also Fabric's callback factory, which returns no callbacks.
    """
    for package, name in itertools.product(_PACKAGES, _LOCAL_STRATEGIES):
        strategy_class = getattr(sys.modules.get(f"{package}.strategies"), name, None)
        if strategy_class and strategy_class.save_checkpoint not in _guarded_methods:
            strategy_class.save_checkpoint = _guard_method(strategy_class.save_checkpoint)
    return []


def check_checkpoint_directories(trainer: Any) -> None:
    """Raise before training if the first save of a `ModelCheckpoint` would be refused."""
    if (method := type(trainer.strategy).save_checkpoint) in _guarded_methods:
        for callback in trainer.checkpoint_callbacks:
            _refuse_url(method, getattr(callback, "dirpath", None))

"""The running trainers, which the callback registers and a loader's sampler queries."""

import sys
import traceback
import weakref
from typing import Any

from tidepool.lightning._batches import is_fetching_first_batch

_trainers: weakref.WeakSet[Any] = weakref.WeakSet()  # Those that began a run with the callback.


class TrainerCallback:
    """The base class that identifies Tidepool's callback among a trainer's callbacks."""

    def count_pending_batches(self, sampler: Any) -> int:
        raise NotImplementedError


def register_trainer(trainer: Any) -> None:
    _trainers.add(trainer)


def is_tuning() -> bool:
    """Return whether a running trainer has lost the callback, as it does during a tuner's steps."""
    return not all(map(_list_callbacks, _list_running_trainers()))


def is_trainer_running() -> bool:
    """Return whether a trainer is between the callback's `setup` and the end of that run."""
    return bool(_list_running_trainers())


def is_trainer_epoch(epoch: int) -> bool:
    """Return whether `epoch` is the value that a running trainer passes to its samplers."""
    return any(trainer.current_epoch == epoch for trainer in _list_running_trainers())


def get_trainer_ranks() -> tuple[int, int] | None:
    """Return the data-parallel rank and size of a model-parallel trainer that has not finished.

    An interrupted trainer counts only while it runs its exception hooks or saves a checkpoint.
    """
    interrupted = [trainer for trainer in _trainers if trainer.state.status == "interrupted"]
    for trainer in _list_running_trainers() or filter(_is_on_call_stack, interrupted):
        options = trainer.distributed_sampler_kwargs
        if options and options["num_replicas"] != trainer.num_nodes * trainer.num_devices:
            return options["rank"], options["num_replicas"]
    return None


def is_training_pass_starting() -> bool:
    """Return whether a trainer with the callback is fetching the first batch of an epoch."""
    return any(
        trainer.training and _list_callbacks(trainer) and is_fetching_first_batch(trainer.fit_loop)
        for trainer in _list_running_trainers()
    )


def count_pending_batches(sampler: object) -> int:
    """Return the batches of `sampler` that a running step has, and its position lacks."""
    return sum(
        callback.count_pending_batches(sampler)
        for trainer in _list_running_trainers()
        for callback in _list_callbacks(trainer)
    )


def _is_on_call_stack(trainer: Any) -> bool:
    """Return whether the caller runs within a function of Lightning that operates on `trainer`."""
    return any(
        frame.f_globals.get("__name__", "").startswith(("lightning.", "pytorch_lightning."))
        and frame.f_locals.get("trainer") is trainer
        for frame, _ in traceback.walk_stack(sys._getframe())
    )


def _list_running_trainers() -> list[Any]:
    return [trainer for trainer in _trainers if trainer.state.status == "running"]


def _list_callbacks(trainer: Any) -> list[TrainerCallback]:
    return [item for item in getattr(trainer, "callbacks", ()) if isinstance(item, TrainerCallback)]

"""Resumes a `Trainer` with `reload_dataloaders_every_n_epochs`.

Lightning calls `train_dataloader` on every resume, and counts that call as a reload. Here its
loaders instead stand for the checkpoint's, and the reloads keep their schedule. A reload that is
due at once runs too, unless its result is known. See journal/design/trainer-position.md.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from tidepool.lightning._resume_point import Restore
    from tidepool.lightning._sampler import TrainerSampler


def get_reload_epoch(trainer: Any) -> int:
    """Return the epoch of the latest reload, which Lightning does not save."""
    return int(max(0, trainer.fit_loop._last_train_dl_reload_epoch))


def is_reload_due(trainer: Any, restore: Restore) -> bool:
    """Return whether a reload directly follows the checkpoint in an uninterrupted run."""
    interval, point = trainer.reload_dataloaders_every_n_epochs, restore.point
    if not (interval and restore.starts_epoch and point.is_last_batch):
        return False
    if point.reload_epoch is None:
        return not trainer.current_epoch % interval
    return bool(trainer.current_epoch - point.reload_epoch >= interval)


def repeat_latest_reload(trainer: Any, restore: Restore) -> None:
    """Make the resume's `train_dataloader` call see the `current_epoch` of the call it repeats.

    A resume from the end of a `fit` repeats no call: like a second `fit`, it begins with a reload.
    """
    reload_epoch, loop = restore.point.reload_epoch, trainer.fit_loop
    if not trainer.reload_dataloaders_every_n_epochs or reload_epoch is None:
        return
    source = loop._data_source

    def create_loaders() -> Any:
        del source.dataloader
        progress, epoch = loop.epoch_progress.current, trainer.current_epoch
        is_due = epoch - reload_epoch >= trainer.reload_dataloaders_every_n_epochs
        if not is_due and epoch != restore.point.max_epochs:
            progress.completed = reload_epoch
        try:
            return source.dataloader()
        finally:
            progress.completed = epoch

    source.dataloader = create_loaders


def restore_reload_schedule(
    trainer: Any, restore: Restore, samplers: Sequence[TrainerSampler]
) -> bool:
    """Schedule the next reload, and return whether it precedes the first resumed epoch.

    `samplers` must not have received the checkpoint's states yet.
    """
    interval, point = trainer.reload_dataloaders_every_n_epochs, restore.point
    if not interval or not samplers or len(samplers) != len(point.states):
        return False
    epoch, loop = trainer.current_epoch, trainer.fit_loop
    indexes = [i for i, state in enumerate(point.states) if samplers[i].has_order_of(state)]
    has_other_data = len(indexes) < len(samplers)  # The resume's own call was then a reload.
    if not is_reload_due(trainer, restore):
        if point.reload_epoch is not None and not has_other_data:
            loop._last_train_dl_reload_epoch = max(point.reload_epoch, epoch - interval + 1)
        return False
    # Without need, a second call would advance a program that selects its data by a call count.
    if has_other_data and not point.reused_objects:
        return False
    if all(_is_start_known(restore, index, samplers[index]) for index in indexes):
        return False
    loop._last_train_dl_reload_epoch = epoch - interval
    return True


def _is_start_known(restore: Restore, index: int, sampler: TrainerSampler) -> bool:
    """Return whether restoring `sampler` gives the start of the loader that a reload creates."""
    point = restore.point
    epoch, offset = point.epoch + 1, _get_item(point.epoch_offsets, index, 0)
    declaration = _get_item(point.declarations, index, None)
    state = point.states[index]
    if (selected_epoch := (sampler.get_declaration() or {}).get("selected_epoch")) is not None:
        return not declaration and state["epoch"] <= selected_epoch == epoch + offset
    if not _get_item(point.continues_states, index, True):
        return not offset or bool(_get_item(point.reused_objects, index, None))
    if declaration:
        return False
    if not point.reused_objects:  # No reload has shown yet what a new loader inherits.
        return not offset and sampler.is_epoch_start(state, epoch)
    if sampler.has_loaded_state() and not restore.is_loaded_by_lightning:
        return sampler.has_state(state)
    return sampler.is_epoch_start(state, epoch + offset)


def _get_item(items: Sequence[Any], index: int, default: Any) -> Any:
    return items[index] if index < len(items) else default

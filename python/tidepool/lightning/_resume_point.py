"""The point that a Lightning checkpoint has reached, and the loop counters that resume it."""

from __future__ import annotations

import copy
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from tidepool.errors import ConflictError
from tidepool.lightning._loaders import find_state, is_tidepool_state

if TYPE_CHECKING:
    from tidepool.lightning._sampler import TrainerSampler


class ResumePoint(NamedTuple):
    """The last batch that the model has trained on, or the start of an epoch."""

    epoch: int
    is_in_epoch: bool = False  # After a change of the layout, `batch_count` can be 0 in an epoch.
    batch_count: int = 0
    is_last_batch: bool = False
    extra_batch_count: int = 0  # What `dataloader_iter` has delivered beyond one batch a step.
    # One item for each loader. A checkpoint may lack any of these.
    cursors: Sequence[list[int]] = ()
    layouts: Sequence[list[int]] = ()  # The world size and the batch size.
    states: Sequence[dict[str, Any]] = ()
    epoch_offsets: Sequence[int] = ()  # The loader's epoch minus the trainer's.
    has_loaded_states: Sequence[bool] = ()  # No step has followed the program's `load_state_dict`.
    # False if the latest reload has shown that the program passes no state to a new loader.
    continues_states: Sequence[bool] = ()
    # What `set_epoch` or `load_state_dict` has declared since the last batch of the epoch.
    declarations: Sequence[dict[str, Any] | None] = ()
    # What the latest reload kept: the "loader", only its "dataset", or neither.
    reused_objects: Sequence[str | None] = ()
    reload_epoch: int | None = None  # The trainer's epoch when it created these loaders.
    max_epochs: int | None = None  # Of the `fit` that saved this point.
    # The later batches whose gradients were only accumulated, which a checkpoint does not store.
    accumulated_batch_count: int = 0
    has_fetched_batch: bool = False  # Without `cursors`: the states are one batch after this point.


class Restore(NamedTuple):
    """A checkpoint that Lightning has read, and that the loaders have not received yet."""

    point: ResumePoint
    loop_state: dict[str, Any]  # As saved.

    @property
    def is_epoch_processed(self) -> bool:
        """Whether Lightning had left the epoch, which `max_steps` and `should_stop` also cause."""
        return bool(self.loop_state["epoch_progress"]["current"]["processed"] > self.point.epoch)

    @property
    def is_in_batch_end_hook(self) -> bool:
        counts = self.loop_state["epoch_loop.batch_progress"]["current"]
        is_in_epoch = self.point.is_in_epoch and not self.is_epoch_processed
        is_latest_batch = not self.point.accumulated_batch_count
        return is_in_epoch and is_latest_batch and counts["processed"] > counts["completed"]

    @property
    def is_loaded_by_lightning(self) -> bool:
        """Whether Lightning loads the loaders' states too, because one has another format."""
        return not all(map(is_tidepool_state, get_loader_states(self.loop_state)))

    @property
    def starts_epoch(self) -> bool:
        """False in the validation after the last batch, from which Lightning ends the epoch."""
        if self.point.is_last_batch:
            return self.is_epoch_processed or self.is_in_batch_end_hook
        return not self.point.is_in_epoch

    def create_loop_state(self) -> dict[str, Any]:
        """Return `loop_state` with the counters from which Lightning continues at `point`."""
        state = copy.deepcopy(self.loop_state)
        epoch = self.point.epoch + (self.starts_epoch and self.point.is_last_batch)
        started = epoch + (not self.starts_epoch)
        # Lightning completes a batch, and counts its logger step, only in an epoch that is ready.
        ready = max(started, epoch + self.is_in_batch_end_hook)
        for counts in state["epoch_progress"].values():
            counts.update(ready=ready, started=started, processed=epoch, completed=epoch)

        batches = state["epoch_loop.batch_progress"]
        batches["is_last_batch"] = self.point.is_last_batch and not self.starts_epoch
        for counts, count in (
            (batches["current"], 0 if self.starts_epoch else self.point.batch_count),
            (batches["total"], batches["total"]["processed"] - self.point.accumulated_batch_count),
        ):
            completed = count - self.is_in_batch_end_hook
            counts.update(ready=count, started=count, processed=count, completed=completed)
        # An interrupted validation restarts its loaders, so its count must restart too.
        validation_batches = state["epoch_loop.val_loop.batch_progress"]
        validation_batches["current"] = dict.fromkeys(validation_batches["current"], 0)
        if not self.is_loaded_by_lightning:
            state["state_dict"].pop("combined_loader", None)
        return state


def get_loader_states(loop_state: dict[str, Any]) -> list[Any]:
    return list(loop_state.get("state_dict", {}).get("combined_loader", []))


def rewind_states(
    samplers: list[TrainerSampler | None], states: list[Any], batch_count: int
) -> None:
    """Move `states`, which follow `batch_count` batches of an epoch, back by one batch."""
    is_confirmed = False
    for sampler, state in zip(samplers, map(find_state, states), strict=True):
        if sampler is not None and state and state["position"]:
            is_confirmed |= state["position"] == sampler.get_position_after(batch_count)
            state["position"] = sampler.get_previous_position(state["position"])
            if not state["position"] and batch_count > 1:  # Lightning has cycled the loader.
                state.update(epoch=state["epoch"] - 1, position=sampler.get_position_after(0))
    if not is_confirmed:
        raise ConflictError(
            f"the checkpoint is from within step {batch_count} of its epoch, and lacks the "
            "position before that step: resume with its world size and batch size and with the "
            "tidepool.torch.DataLoader itself, or from a checkpoint between two steps"
        )


def infer_point(loop_state: dict[str, Any]) -> ResumePoint | None:
    """Return the point of a checkpoint that was saved without the callback."""
    states = list(filter(is_tidepool_state, get_loader_states(loop_state)))
    if not states:
        return None
    epochs = loop_state["epoch_progress"]["current"]
    epoch, loader_epoch = epochs["processed"], min(state["epoch"] for state in states)
    batches = loop_state["epoch_loop.batch_progress"]
    batch_count = batches["current"]["ready"]
    has_position = any(state["position"] for state in states)
    if not batch_count or not has_position or epochs["ready"] > epochs["started"]:
        return ResumePoint(epoch)
    # A loader may be ahead of the trainer, and `started` may lag after an earlier resume.
    is_after_epoch = epochs["started"] == epoch and (
        loader_epoch > epoch or batches["total"]["ready"] == epoch * batch_count
    )
    if batch_count > batches["current"]["processed"]:  # The step of the last batch did not finish.
        return ResumePoint(epoch, batch_count > 1, batch_count - 1, has_fetched_batch=True)
    epoch -= loader_epoch < epoch or is_after_epoch
    return ResumePoint(epoch, True, batch_count, batches["is_last_batch"])

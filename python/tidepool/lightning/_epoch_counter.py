"""Applies the epoch counter that Fabric passes to `loader.sampler.set_epoch`."""

import sys
import traceback

import torch

from tidepool.errors import ConflictError
from tidepool.loading._progress import EpochCounter, Progress, fabric_wrappers
from tidepool.loading._schedule import Cursor, Schedule


def apply_counter(progress: Progress, epoch: int, *, is_new_loader: bool) -> None:
    """Move `progress` for the counter value `epoch`, which may have restarted at 0.

    A loaded state or `DataLoader.set_epoch` defines the next pass, and the counter advances from
    there. The same value again repeats a pass, as a validation needs. Fabric counts the passes of
    each wrapper from 0, so its new counter continues the previous one, unless that one only
    inspected a batch, which one rank alone may do.
    """
    previous = progress.counter
    wrapper_id = _find_fabric_wrapper_id()
    # A new wrapper, whose `epoch` is 0, may have the id of a deleted one.
    is_other_wrapper = wrapper_id and (not epoch or wrapper_id != progress.wrapper_id)
    if is_other_wrapper and progress.is_copied and progress.cursor.position:
        _restart_copied_epoch(progress)
        previous = None
    progress.wrapper_id = wrapper_id
    is_restarted = is_other_wrapper and not progress.is_explicit
    replaced = previous if previous and previous.is_pass_counter and is_restarted else None
    if replaced and replaced.is_preview(progress.get_next_cursor()):
        previous = replaced._replace(value=epoch, offset=replaced.offset - epoch)
    elif replaced and not epoch:
        previous = replaced._replace(value=-1, offset=replaced.offset + replaced.value + 1)
    elif previous and epoch < previous.value + is_new_loader:  # It was another counter.
        previous = None
    if start := _choose_start(progress, previous, epoch):
        progress.move_cursor(start)
    progress.counter = EpochCounter(epoch, previous.offset if previous else 0)


def record_pass(progress: Progress, schedule: Schedule, *, is_restored: bool) -> None:
    """Align the counter with `schedule`, if that is the first pass after `apply_counter`."""
    if (counter := progress.counter) and not counter.pass_start:
        start = schedule.start
        offset = start.epoch - counter.value
        progress.counter = EpochCounter(
            counter.value,
            offset,
            start,
            is_ambiguous=bool(is_restored and offset and start.position),
            is_pass_counter=True,
            first_batch_end=Cursor(
                start.epoch, start.position + schedule.world_size * schedule.batch_size
            ),
        )


def detect_restarted_counter(progress: Progress, epoch: int) -> bool:
    """Record and return whether a program's first `epoch` after a load precedes the position."""
    cursor = progress.cursor
    if progress.is_restored:  # A state from an epoch's last step is at the start of the next one.
        progress.is_counter_restarted = epoch < cursor.epoch - (not cursor.position)
    elif progress.is_counter_restarted is None:
        progress.is_counter_restarted = epoch < progress.epoch
    return bool(progress.is_counter_restarted)


def is_framework_call() -> bool:
    """Return whether Fabric or a `Trainer` is calling `set_epoch`, also through a wrapper."""
    frames = traceback.walk_stack(sys._getframe())
    return any(frame.f_code.co_name == "_set_sampler_epoch" for frame, _ in frames)


def _find_fabric_wrapper_id() -> int | None:
    """Identify the Fabric wrapper that has called `set_epoch`, which no argument or hook shows."""
    frame = sys._getframe(3).f_back  # The wrapper calls it through one utility function.
    if frame and frame.f_code.co_qualname == "_FabricDataLoader.__iter__":
        wrapper = frame.f_locals["self"]
        fabric_wrappers[id(wrapper)] = wrapper
        return id(wrapper)
    return None


def _restart_copied_epoch(progress: Progress) -> None:
    """Move a copy to the start of its epoch for a Fabric pass, unless that pass may train."""
    if progress.get_next_cursor().position and torch.is_grad_enabled():
        raise ConflictError(
            f"this dataset is a copy of one at {progress.cursor}, and Fabric does not show whether "
            "the pass trains: to continue that epoch, load the state after copying. To evaluate "
            "all samples, iterate under torch.no_grad()"
        )
    progress.move_cursor(Cursor(progress.epoch))


def _choose_start(progress: Progress, previous: EpochCounter | None, value: int) -> Cursor | None:
    """Return the start of the pass for the counter `value`, or None to keep the position."""
    cursor = progress.cursor
    epoch = value + (previous.offset if previous else 0)
    if progress.is_restored:
        # A counter whose first value is above 0 has not restarted.
        return Cursor(epoch) if not previous and epoch > cursor.epoch else None
    if progress.is_epoch_selected:
        return Cursor(epoch) if epoch == cursor.epoch else None
    if previous and previous.pass_start and previous.pass_start.epoch == progress.epoch:
        if value == previous.value:
            return previous.pass_start
        if previous.is_ambiguous:
            raise ConflictError(
                f"the pass that resumed at {previous.pass_start} stopped at {cursor}, and the "
                f"framework's restarted epoch counter, {value}, does not identify the next epoch: "
                "call set_epoch on the tidepool.torch.DataLoader before each pass"
            )
    return Cursor(epoch) if epoch >= cursor.epoch else None

"""What Lightning, and the callback in `tidepool._lightning_callback`, see of a loader."""

import copy
import sys
import traceback
import weakref
from collections.abc import Iterator, Mapping
from types import FrameType
from typing import Any, NamedTuple

import torch.utils.data

from tidepool._lightning_callback import (
    is_starting,
    is_tuning,
    list_active_loaders,
    list_training_loaders,
    list_training_positions,
)
from tidepool._lightning_loaders import find_sampler
from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.torch._mixture_order import MixtureOrder
from tidepool.torch._progress import EpochCounter, Progress, ProgressGroup, fabric_wrappers
from tidepool.torch._sampler import Pass, Sampler
from tidepool.torch._schedule import Cursor
from tidepool.torch.resumable import OrderedDataset

_LOOP_PACKAGES = ("lightning.pytorch.loops.", "pytorch_lightning.loops.")
_HOOK_CALLERS = (
    "_call_callback_hooks",
    "_call_lightning_module_hook",
    "_call_lightning_datamodule_hook",
)
_STEP_CALLER = "_call_strategy_hook"  # Of `training_step` and the other step methods.


class _Snapshot(NamedTuple):
    """The state of a `TrainerSampler` before the passes of Lightning's hooks."""

    progress: Progress
    is_evaluating: bool
    is_early: bool = True  # Each of those passes preceded the training or evaluation of its run.


class _ThreadPass(NamedTuple):
    """A pass that another thread has started since the trainer's last batch."""

    start: Cursor  # Of the first one, if several have continued each other.
    selection_count: int
    current: Pass


# By position, which a loader that Lightning has rebuilt shares with the user's loader.
_snapshots: weakref.WeakKeyDictionary[Progress, _Snapshot] = weakref.WeakKeyDictionary()
# The cursor and `selection_count` at the latest request for a detached batch, and its pass.
_LatestPasses = weakref.WeakKeyDictionary[Progress, tuple[Cursor, int, Pass]]
_latest_hook_passes, _latest_step_passes = _LatestPasses(), _LatestPasses()


class TrainerSampler(torch.utils.data.Sampler[int]):
    """The `sampler` attribute of a loader.

    Attributes:
        has_callback: The callback manages the trainer that iterates the loader.
        is_exhausted: Passes are empty, because the resumed epoch has no batch left for the loader.
    """

    def __init__(self, sampler: Sampler) -> None:
        self.has_callback = self.is_exhausted = False
        self._sampler = sampler
        self._is_resuming_epoch = self._is_evaluating = False
        self._requires_callback = False
        self._thread_pass: _ThreadPass | None = None

    def __len__(self) -> int:
        return len(self._sampler.dataset)

    def __iter__(self) -> Iterator[int]:
        return iter(self._sampler.dataset)  # Raises an error that names the supported uses.

    def set_epoch(self, epoch: int) -> None:
        """Apply a framework's epoch counter, which may have restarted at 0.

        A loaded state or `DataLoader.set_epoch` defines the next pass, and the counter advances
        from there. The same value again repeats a pass, as a validation needs. Fabric counts the
        passes of each wrapper from 0, so its new counter continues the previous one, unless that
        one only inspected a batch, which one rank alone may do.
        """
        if frame := _find_lightning_caller():
            self.follow_replaced_loader(frame.f_locals.get("trainer"))
        self.rewind_inspection()
        is_new = not self._sampler.has_progress()
        progress = self._sampler.acquire_progress(is_replaced=True)
        progress.has_trainer, progress.successor = True, None
        self._requires_callback = (epoch > 0 and not is_tuning()) or progress.is_restored
        previous = progress.counter
        wrapper_id = _find_fabric_wrapper_id()
        # A new wrapper, whose `epoch` is 0, may have the id of a deleted one.
        is_other_wrapper = wrapper_id and (not epoch or wrapper_id != progress.wrapper_id)
        if is_other_wrapper and progress.is_copied and progress.cursor.position:
            _restart_copied_epoch(progress)
            previous = None
        progress.wrapper_id = wrapper_id
        is_restarted = is_other_wrapper and not (self.has_callback or progress.is_explicit)
        replaced = previous if previous and previous.is_pass_counter and is_restarted else None
        if replaced and replaced.is_preview(progress.get_next_cursor()):
            previous = replaced._replace(value=epoch, offset=replaced.offset - epoch)
        elif replaced and not epoch:
            previous = replaced._replace(value=-1, offset=replaced.offset + replaced.value + 1)
        elif previous and epoch < previous.value + is_new:  # It was another counter.
            previous = None
        if not self._is_resuming_epoch and (start := _choose_start(progress, previous, epoch)):
            progress.move_cursor(start)
        pass_start = progress.cursor if self._is_resuming_epoch else None
        progress.counter = EpochCounter(epoch, previous.offset if previous else 0, pass_start)
        self._is_resuming_epoch = False

    def follow_replaced_loader(self, trainer: Any) -> None:
        """Start an unread training loader after the previous one, wherever it was constructed."""
        if not self._sampler.has_progress() and self in _list_training_samplers(trainer):
            _select_training_position(trainer, self._sampler.dataset.progress_group)

    def get_own_position(self) -> tuple[ProgressGroup, Progress] | None:
        """Return the position with its group, or None until the loader has one."""
        if not self._sampler.has_progress():
            return None
        return self._sampler.dataset.progress_group, self._sampler.get_progress()

    def rewind_inspection(self) -> None:
        """Undo the passes that hooks have started since the trainer's last batch."""
        progress = self._sampler.get_progress()
        snapshot, cursor = _snapshots.pop(progress, None), progress.cursor
        # `set_epoch` keeps a position within its epoch, which includes the batches of those passes.
        is_kept = progress.is_epoch_selected and not progress.is_restored and cursor.position > 0
        if snapshot and (is_kept or not progress.is_explicit):
            self._is_evaluating = snapshot.is_evaluating
            progress = self._sampler.acquire_progress(is_replaced=True)
            vars(progress).update(vars(snapshot.progress))
            if is_kept:
                progress.select_epoch(cursor.epoch)

    def prepare_pass(self) -> None:
        self._requires_callback = False

    def start_pass(self) -> Pass | None:
        """Return the next pass, or None if it is empty and leaves the position unchanged."""
        self.verify_pass()
        is_from_module = self._is_called_by_module()
        if is_from_module and self._is_active():
            self.rewind_inspection()
            return self._sampler.start_detached_pass(self._find_detached_start())
        thread_start, is_from_lightning = self._take_thread_start(), bool(_find_lightning_caller())
        if thread_start is not None and is_from_lightning and not is_from_module:
            self.move_cursor(*thread_start)  # The wrapper needs no thread, so that was a hook's.
        is_from_hook = is_from_module and not _is_called_by_step()
        is_temporary = is_from_module and self._is_new_loader_of_trainer()
        is_inspection = is_from_hook or is_temporary
        if self.has_callback or (is_from_hook and self._may_belong_to_trainer()):
            self.rewind_inspection()
        snapshot = _snapshots.get(self._sampler.get_progress())  # A new loader inherits it.
        previous = copy.copy(self._sampler.get_progress())
        is_restored = previous.is_restored
        if self.is_exhausted or not (current := self._sampler.start_pass()):
            return None
        progress, start = self._sampler.get_progress(), current.cursor
        if not is_inspection:
            _snapshots.pop(progress, None)
        elif snapshot and not previous.is_explicit:
            _snapshots[progress] = snapshot
        else:
            _snapshots[progress] = _Snapshot(previous, self._is_evaluating)
        current.is_inspection, current.is_from_module = is_inspection, is_from_module
        current.is_temporary = is_temporary
        if not is_from_lightning and self._is_active():
            self._thread_pass = _ThreadPass(
                thread_start or start, progress.selection_count, current
            )
        progress.tuning_start = (progress.tuning_start or start) if is_tuning() else None
        if not (self._is_evaluating or progress.tuning_start):
            progress.training_epoch = start.epoch
        self._is_evaluating = False
        if (counter := progress.counter) and not counter.pass_start:
            offset = start.epoch - counter.value
            is_ambiguous = bool(is_restored and offset and start.position and not self.has_callback)
            world_size, batch_size = self.get_layout()
            batch_end = Cursor(start.epoch, start.position + world_size * batch_size)
            progress.counter = EpochCounter(
                counter.value, offset, start, is_ambiguous, not self.has_callback, batch_end
            )
        return current

    def prepare_batch(self, current: Pass) -> None:
        """Keep the batches of hooks out of the trainer's position, and verify that of `current`."""
        progress = self._sampler.get_progress()
        current.is_from_module = current.is_from_module and self._is_called_by_module()
        is_moved = not progress.is_explicit and progress.cursor != current.cursor
        current.is_detached = current.is_from_module and (
            current.is_detached or self._is_active(includes_validation=is_moved)
        )
        is_consumed = current.is_from_module and not current.is_temporary and _is_called_by_step()
        if not current.is_detached:  # A later validation may return to the same cursor.
            _latest_hook_passes.pop(progress, None)
            _latest_step_passes.pop(progress, None)
        if current.is_detached:
            current.is_inspection = True
            passes = _latest_step_passes if _is_called_by_step() else _latest_hook_passes
            passes[progress] = progress.cursor, progress.selection_count, current
        elif current.is_inspection and current.is_from_module and not is_consumed:
            snapshot = _snapshots.get(progress) or _Snapshot(
                copy.copy(progress), self._is_evaluating
            )
            _snapshots[progress] = snapshot._replace(
                is_early=snapshot.is_early and _is_early_hook()
            )
        elif self.has_callback and not current.is_inspection:
            self.rewind_inspection()
        else:
            current.is_inspection = False
            _snapshots.pop(progress, None)
        self._sampler.require_current(current)

    def keep_thread_pass(self) -> None:
        """Record that the trainer has trained on a batch, which a thread may have read."""
        self._thread_pass = None

    def _take_thread_start(self) -> Cursor | None:
        """Return the start of `_thread_pass`, unless the position has changed since that pass."""
        progress, latest, self._thread_pass = self._sampler.get_progress(), self._thread_pass, None
        if not latest or progress.selection_count != latest.selection_count:
            return None
        return latest.start if progress.cursor == latest.current.cursor else None

    def _find_detached_start(self) -> Cursor | None:
        """Return where the previous detached pass stopped, or None for the trainer's cursor.

        Until that cursor is moved or selected again, a step method continues any pass, and a hook a
        finished one.
        """
        progress, is_step = self._sampler.get_progress(), _is_called_by_step()
        latest = (_latest_step_passes if is_step else _latest_hook_passes).get(progress)
        if not latest or latest[:2] != (progress.cursor, progress.selection_count):
            return None
        if _is_early_hook():
            return None
        previous = latest[2]
        return previous.cursor if is_step or not previous.get_remainder().count_batches() else None

    def _is_active(self, *, includes_validation: bool = False) -> bool:
        """Return whether a running trainer trains, or currently evaluates, on this position."""
        progress = self._sampler.get_progress() if self._sampler.has_progress() else None
        return any(
            item is self or item._sampler.get_progress() is progress
            for item in _list_active_samplers(includes_validation=includes_validation)
        )

    def _is_new_loader_of_trainer(self) -> bool:
        """Return whether this loader is unread, and has the dataset of an active loader."""
        return not self._sampler.has_progress() and any(
            item._sampler.dataset is self._sampler.dataset for item in _list_active_samplers()
        )

    def _is_called_by_module(self) -> bool:
        """Return whether a hook or step method, and not one of Lightning's loops, is the caller."""
        if frame := _find_lightning_caller():
            return frame.f_code.co_name in (*_HOOK_CALLERS, _STEP_CALLER)
        # Without a wrapper, a trainer reads its loaders on its own thread.
        return any(
            isinstance(getattr(loader, "sampler", None), TrainerSampler)
            and type(loader).__iter__.__module__ == "tidepool.torch.loader"
            and loader.sampler._sampler.get_progress() is self._sampler.get_progress()
            for loader in list_active_loaders()
        )

    def _may_belong_to_trainer(self) -> bool:
        """Return whether this is a new loader of a trainer's dataset, or that is not known yet."""
        if not (snapshot := _snapshots.get(self._sampler.get_progress())):
            return False
        if snapshot.progress.has_trainer and not self._sampler.has_progress():
            return True
        return snapshot.is_early and _is_early_hook()

    def verify_pass(self) -> None:
        """Refuse a resume whose epoch was set after `prepare_pass`, as only a `Trainer` does."""
        if self._requires_callback and not self.has_callback:
            raise ConflictError(
                "Lightning cannot resume this loader exactly without TidepoolResumeCallback: "
                "install tidepool with pip, so that its entry point adds the callback, and keep it "
                "in trainer.callbacks. Outside Lightning, call loader.set_epoch instead of "
                "loader.sampler.set_epoch"
            )

    def get_cursor(self) -> Cursor:
        return self._sampler.get_progress().cursor

    def get_state(self) -> dict[str, Any]:
        return self._sampler.get_progress().order.create_state(self.get_cursor())

    def get_epoch_offset(self) -> int:
        counter = self._sampler.get_progress().counter
        return counter.offset if counter else 0

    def move_cursor(self, epoch: int, position: int) -> None:
        self._sampler.acquire_progress().move_cursor(Cursor(epoch, position))

    def restore_counter(self, value: int, offset: int) -> None:
        self._sampler.acquire_progress().counter = EpochCounter(value, offset)

    def restart_epoch(self) -> None:
        """Make the next pass a whole epoch, unless it continues a state loaded into it."""
        progress = self._sampler.acquire_progress(is_replaced=True)
        progress.has_trainer = self.has_callback = self._is_evaluating = True
        if progress.is_copied or not progress.is_restored:
            progress.move_cursor(Cursor(progress.epoch))

    def rewind_tuning(self) -> None:
        """Undo the passes of Lightning's tuner, which discards the steps that it has trained."""
        if start := self._sampler.get_progress().tuning_start:
            progress = self._sampler.acquire_progress(is_replaced=True)
            progress.move_cursor(start)
            progress.counter = progress.tuning_start = None

    def can_continue(self, state: Mapping[str, Any]) -> bool:
        """Return whether the loader has the order of `state`, and is unread or trains its epoch."""
        progress = self._sampler.get_progress()
        if progress.is_explicit or not self.has_order_of(state):
            return False
        epochs = (progress.cursor.epoch, progress.training_epoch)
        return progress.cursor == Cursor(0) or state["epoch"] in epochs

    def continue_loader(self, state: Mapping[str, Any], epoch: int) -> None:
        """Start `epoch` after the loader that this one replaces, which stopped at `state`."""
        progress = self._sampler.acquire_progress(is_replaced=True)
        order, start = progress.order, max(Cursor(epoch), progress.get_next_cursor())
        if self.has_order_of(state):
            progress.order, cursor = order.parse_state(state)
            if not progress.is_explicit:
                # `cursor` is in a later epoch if Lightning has cycled the loader.
                progress.move_cursor(cursor if cursor.epoch > start.epoch else start)
        # A mixture with an `origin` has received a state from the program.
        elif isinstance(order, MixtureOrder) and "mixture" in state and not order.origin:
            progress.order, progress.cursor = order.continue_sources(state, start), start

    def resume_epoch(self, *, is_finished: bool) -> None:
        """Make the next pass the rest of the pass that was saved, even if that is empty."""
        progress = self._sampler.acquire_progress()
        self._is_resuming_epoch = True
        self.is_exhausted = is_finished or not progress.cursor.position
        progress.is_epoch_selected = not self.is_exhausted

    def has_order_of(self, state: Mapping[str, Any]) -> bool:
        """Return whether `state` has the content, seed and weights of this loader."""
        try:
            order, cursor = self._sampler.get_progress().order.parse_state(state)
        except InvalidArgumentError:
            return False
        return order.create_state(cursor).items() <= state.items()

    def get_layout(self) -> list[int]:
        schedule = self._sampler.create_schedule()
        return [schedule.world_size, schedule.batch_size]

    def count_batches(self) -> tuple[int, int]:
        """Return the batches of rank 0 in a whole epoch, and in the rest of the current one."""
        schedule = self._sampler.create_schedule()._replace(rank=0)
        return schedule.count_batches(), schedule._replace(start=self.get_cursor()).count_batches()

    def is_at_batch(self, batch_count: int) -> bool:
        """Return whether `batch_count` batches, in one pass or several, lead to the cursor."""
        length, remaining_count = self.count_batches()
        if not self.get_cursor().position:
            return batch_count > length
        return (batch_count + remaining_count) % length == 0

    def get_position_after(self, batch_count: int) -> int:
        """Return the position after `batch_count` batches. Whole passes give an epoch's end."""
        schedule = self._sampler.create_schedule()._replace(rank=0)
        stride = schedule.world_size * schedule.batch_size
        return batch_count % schedule.count_batches() * stride or schedule.sample_count

    def get_previous_position(self, position: int) -> int:
        """Return the start of the batch that ends at `position`."""
        schedule = self._sampler.create_schedule()._replace(rank=0)
        stride = schedule.world_size * schedule.batch_size
        if position >= schedule.sample_count:
            return (schedule.count_batches() - 1) * stride
        return max(0, position - stride)


def select_replaced_position(dataset: OrderedDataset[Any]) -> None:
    """If Lightning is reloading its training loader of `dataset`, start new loaders after that one.

    Another loader of `dataset` may have been read, or have received a state, more recently.
    """
    frame = _find_lightning_caller()
    if frame and frame.f_locals.get("hook_name") == "train_dataloader":
        _select_training_position(frame.f_locals.get("trainer"), dataset.progress_group)


def _select_training_position(trainer: Any, group: ProgressGroup) -> None:
    """Make a position of `trainer` the latest one of `group`, if this fit has trained on it."""
    if not (positions := list_training_positions(trainer, group)):
        return
    current = filter(None, (item.get_own_position() for item in _list_training_samplers(trainer)))
    if group.latest not in [*positions, *(progress for _, progress in current)]:
        group.set_latest(positions[-1])


def _list_training_samplers(trainer: Any) -> list[TrainerSampler]:
    return [item for item in map(find_sampler, list_training_loaders(trainer)) if item is not None]


def _find_fabric_wrapper_id() -> int | None:
    """Identify the Fabric wrapper that has called `set_epoch`, which no argument or hook shows."""
    frame = sys._getframe(2).f_back  # The wrapper calls it through one utility function.
    if frame and frame.f_code.co_qualname == "_FabricDataLoader.__iter__":
        wrapper = frame.f_locals["self"]
        fabric_wrappers[id(wrapper)] = wrapper
        return id(wrapper)
    return None


def _find_lightning_caller() -> FrameType | None:
    """Return the innermost caller that is one of Lightning's loops, or runs a user's hook."""
    for frame, _ in traceback.walk_stack(None):
        is_loop = frame.f_globals.get("__name__", "").startswith(_LOOP_PACKAGES)
        if is_loop or frame.f_code.co_name in (*_HOOK_CALLERS, _STEP_CALLER):
            return frame  # A tuner runs loops within a hook.
    return None


def _is_early_hook() -> bool:
    """Return whether the caller is a hook of a trainer that has not begun to train or evaluate."""
    frame = _find_lightning_caller()
    return frame is not None and is_starting(frame.f_locals.get("trainer"))


def _is_called_by_step() -> bool:
    """Return whether the caller is a step method. Those of the sanity check count as hooks."""
    frame = _find_lightning_caller()
    return frame is not None and frame.f_code.co_name == _STEP_CALLER and not _is_early_hook()


def _list_active_samplers(*, includes_validation: bool = False) -> list[TrainerSampler]:
    loaders = list_active_loaders(includes_validation=includes_validation)
    return [item for item in map(find_sampler, loaders) if item is not None]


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

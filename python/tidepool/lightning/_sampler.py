"""What Lightning, and the callback in `tidepool.lightning._callback`, see of a loader."""

import dataclasses
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import torch.utils.data

from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.lightning._epoch_counter import (
    apply_counter,
    detect_restarted_counter,
    is_framework_call,
    record_pass,
)
from tidepool.lightning._trainers import (
    count_pending_batches,
    is_trainer_epoch,
    is_trainer_running,
    is_training_pass_starting,
    is_tuning,
)
from tidepool.loading._mixture_order import MixtureOrder
from tidepool.loading._order import Order, contains_state
from tidepool.loading._progress import Progress, training_positions
from tidepool.loading._sampler import Pass, Sampler
from tidepool.loading._schedule import Cursor


class _Span(NamedTuple):
    """The batches of one pass, from `start` to `end`."""

    order: Order
    start: Cursor
    end: Cursor


class TrainerSampler(torch.utils.data.Sampler[int]):
    """The `sampler` attribute of a loader.

    Under a `Trainer`, the callback moves the position by one batch for each step. Every iterator
    starts there and moves nothing, so it does not matter who reads it.
    """

    def __init__(self, sampler: Sampler) -> None:
        self._sampler = sampler
        self._requires_callback = False
        self._is_exhausted = False  # The resumed epoch has no batch left for this loader.
        self._is_cycled = False  # Lightning has started a further pass in the trainer's epoch.
        # For each start of a pass, the furthest cursor at which one has requested a batch.
        self._requests: dict[Cursor, _Span] = {}
        self._counted: _Span | None = None  # What the steps have received of the trainer's pass.
        self._before_evaluation: tuple[Progress, _Span | None] | None = None

    def __len__(self) -> int:
        return len(self._sampler.dataset)

    def __iter__(self) -> Iterator[int]:
        return iter(self._sampler.dataset)  # Raises an error that names the supported uses.

    def set_epoch(self, epoch: int) -> None:
        """Select a program's `epoch`, or apply a framework's or a restarted epoch counter.

        The callback applies a `Trainer`'s own value.
        """
        is_new_loader = not self._sampler.has_progress()
        if not (self._is_managed() or is_trainer_running() or is_framework_call()):
            progress = self._sampler.acquire_progress(is_replaced=True)
            if not detect_restarted_counter(progress, epoch):
                self._restart_epoch(progress, epoch)
                return
        if self._is_managed() and not is_trainer_epoch(epoch):
            self._sampler.select_epoch(epoch)
        # Lightning calls this on a reloaded loader before any hook, but its state takes precedence.
        if self._is_managed() or (training_positions and self.has_loaded_state()):
            return
        progress = self._sampler.acquire_progress(is_replaced=True)
        progress.has_trainer, progress.successor = True, None
        self._requires_callback = (epoch > 0 and not is_tuning()) or progress.is_restored
        apply_counter(progress, epoch, is_new_loader=is_new_loader)

    def prepare_pass(self) -> None:
        self._requires_callback = False

    def start_pass(self) -> Pass | None:
        """Return the next pass, or None if it is empty and leaves the position unchanged."""
        if self._is_managed():
            if not self.is_among(training_positions) and is_training_pass_starting():
                raise ConflictError(
                    "a training loader reads this evaluation loader, whose position no training "
                    "step moves, so each epoch would have the same order: forward __len__, "
                    "state_dict and load_state_dict in the wrapper, or evaluate a loader of a "
                    "copy.copy of the dataset"
                )
            return self._sampler.start_detached_pass(count_pending_batches(self))
        if self._requires_callback:  # Only a `Trainer` selects the epoch after `prepare_pass`.
            raise ConflictError(
                "Lightning cannot resume this loader exactly without TidepoolResumeCallback: "
                "install tidepool with pip, so that its entry point adds the callback, and keep it "
                "in trainer.callbacks"
            )
        is_restored = self._sampler.get_progress().is_restored
        self._requests = {}
        if current := self._sampler.start_pass():
            record_pass(self._sampler.get_progress(), current.schedule, is_restored=is_restored)
            current.is_within_run = is_trainer_running()
        return current

    def prepare_batch(self, current: Pass) -> None:
        """Verify that `current` may deliver its next batch, and record the request."""
        current.is_detached |= self._is_managed()
        self._sampler.require_current(current)
        start = current.schedule.start
        span = self._requests.get(start)
        if not span or span.end < current.cursor or span.order != current.order:
            self._requests[start] = _Span(current.order, start, current.cursor)

    def require_declared_position(self) -> None:
        """Refuse to train if a loop outside a `Trainer` has finished the declared epoch.

        Such a loop may have trained, or only have computed statistics.
        """
        progress = self._sampler.get_progress()
        declared, cursor = progress.declared, progress.undeclared_cursor
        if declared and cursor and cursor.epoch > declared.epoch:
            raise ConflictError(
                f"this loader was iterated to {cursor} outside a Trainer, which would start at "
                f"{declared.get_next_cursor()}. Before fit, call "
                "loader.load_state_dict(loader.state_dict()) to continue after those batches, or "
                f"loader.set_epoch({declared.epoch}) to train on them"
            )

    def attach_trainer(self, *, is_training: bool) -> Progress | None:
        """Return to the declared position, and return it, unless a trainer already manages it."""
        progress = self._sampler.acquire_progress(is_replaced=True)
        if is_training:
            training_positions.add(progress)
        if progress.is_managed:
            return None
        if declared := progress.declared:
            kept = {"is_copied": progress.is_copied, "first_start": progress.first_start}
            vars(progress).update(vars(declared), declared=declared, **kept)
        progress.is_managed = progress.has_trainer = True
        return progress

    def rewind_first_epoch(self) -> None:
        """Undo the steps of an earlier `Trainer` that has not left its first epoch, as a trial."""
        progress = self._sampler.get_progress()
        if progress.is_explicit:
            return
        if progress.first_start and progress.first_start.epoch == progress.epoch:
            self.move_cursor(progress.first_start)
        elif not progress.cursor.epoch:
            self.move_cursor(Cursor(0))

    def begin_epoch(
        self, epoch: int, replaced_state: Mapping[str, Any] | None, *, continues_pass: bool
    ) -> None:
        """Select the start of the trainer's `epoch`.

        A loaded state or `set_epoch` takes precedence over the trainer's counter.

        Args:
            replaced_state: The position of the loader that Lightning has replaced with this one.
            continues_pass: Start at the position, even if that is within an epoch.
        """
        progress = self._sampler.acquire_progress()
        self._counted, self._is_exhausted, self._is_cycled = None, False, False
        if replaced_state and self.has_order_of(replaced_state):
            self._follow_loader(replaced_state, epoch)
        start = Cursor(epoch + progress.epoch_offset)
        is_selected = progress.is_epoch_selected and not (progress.is_restored or continues_pass)
        if is_selected and progress.cursor.epoch == start.epoch:  # It has kept a cycled position.
            progress.move_cursor(start)
        # A cursor is in a later epoch if Lightning has cycled the loader.
        if progress.is_explicit or continues_pass or progress.cursor.epoch > start.epoch:
            start = progress.get_next_cursor()
        if replaced_state and not self.has_order_of(replaced_state):
            order = progress.order
            # A mixture with an `origin` has received a state from the program.
            if isinstance(order, MixtureOrder) and "mixture" in replaced_state and not order.origin:
                start = max(Cursor(epoch), start)
                progress.order = order.continue_sources(replaced_state, start)
                progress.move_cursor(start)
        progress.epoch_offset = start.epoch - epoch
        if not progress.is_explicit:
            self.move_cursor(start)

    def resume_epoch(self, *, is_exhausted: bool, is_cycled: bool) -> None:
        """Count the steps from the position, or none in this epoch if `is_exhausted`."""
        self._counted, self._is_exhausted, self._is_cycled = None, is_exhausted, is_cycled

    def has_finished_pass(self) -> bool:
        """Return whether the steps of the trainer's epoch have reached the end of a pass."""
        return self._is_cycled or not self._count_unreceived_batches()

    def require_pass_end(self) -> None:
        """Refuse a pass that has ended for Lightning before the steps have received all of it."""
        if count := self._count_unreceived_batches():
            raise ConflictError(
                f"the trainer's pass has ended with {count} of the loader's batches uncounted, so "
                "a wrapper has omitted or merged batches, and a checkpoint of this pass may repeat "
                "some: yield one item for each batch, with None for a batch to skip"
            )

    def end_epoch(self) -> None:
        """Clear a selection of an epoch without batches, which no step has cleared."""
        progress = self._sampler.get_progress()
        self._is_exhausted = progress.is_pass_skipped = False
        progress.is_epoch_selected &= bool(self.count_batches()[1])

    def count_step(self, epoch: int, *, is_cycled: bool) -> None:
        """Move past the batch that a step in the trainer's `epoch` has received.

        Raises:
            ConflictError: That batch cannot be the one at the position.
        """
        progress, counted = self._sampler.get_progress(), self._counted
        schedule = progress.set_start(self._sampler.create_schedule())
        cursor, is_training = schedule.start, not self._before_evaluation
        # With `max_size`, a step receives None from a loader whose selected epoch is finished.
        is_empty = not counted and (progress.is_pass_skipped or not schedule.count_batches())
        if counted and not schedule._replace(start=counted.end).count_batches():
            if not is_cycled:
                return
            counted, self._is_cycled = None, self._is_cycled or is_training
        elif (self._is_exhausted and is_training) or (is_empty and not is_cycled):
            return
        elif not counted and progress.is_explicit:
            progress.epoch_offset = cursor.epoch - epoch
        start = counted.start if counted else cursor
        request = self._requests.get(start)
        is_requested = request and request.order == progress.order and request.end >= cursor
        if not is_requested or (counted and counted.end != cursor):
            raise ConflictError(
                f"the trainer has received a batch that is not the one at {cursor}: call "
                "load_state_dict and set_epoch only before an epoch's first batch, and let a "
                "wrapper start one pass in each epoch, when its first batch is requested, and "
                "yield one item for each batch. If Lightning has read ahead because another loader "
                "has no length, set this loop's limit, such as limit_train_batches or "
                "limit_val_batches, to an int"
            )
        if is_training:
            progress.has_uneven_steps |= not schedule.count_common_batches()
            self._requests = {start: self._requests[start]} | {
                other: span for other, span in self._requests.items() if other > cursor
            }
            if not counted:
                progress.first_start = None if epoch or self._is_cycled else start
                self._sampler.dataset.verify_start(progress.order, start, "trainer")
        end = Cursor(cursor.epoch, next(schedule.iterate_job_positions()))
        self._counted = _Span(progress.order, start, end)
        self.move_cursor(end)

    def begin_evaluation(self, epoch: int) -> None:
        """Start the trainer's `epoch`, unless a state or `set_epoch` defines the pass."""
        progress = self._sampler.get_progress()
        if not self._before_evaluation:
            self._before_evaluation = dataclasses.replace(progress), self._counted
        self._counted = None
        if progress.is_copied or not progress.is_restored:
            first_epoch = 0 if progress.is_epoch_selected else epoch
            progress.move_cursor(Cursor(max(first_epoch, progress.epoch)))

    def end_evaluation(self, *, keeps_cursor: bool) -> None:
        """Undo the evaluation's steps, unless they have continued a loaded state."""
        if not self._before_evaluation:
            return
        progress = self._sampler.get_progress()
        # A step clears a selection, so this one is for the next evaluation.
        selection = progress.cursor if self._counted and progress.is_epoch_selected else None
        (previous, self._counted), self._before_evaluation = self._before_evaluation, None
        if previous.is_restored and not previous.is_copied:
            progress.declare_position()
        elif not keeps_cursor:
            vars(progress).update(vars(previous))
            if selection and not self.is_among(training_positions):
                progress.select_epoch(selection.epoch)
        if not self._counted:
            self._requests = {}

    def get_cursor(self) -> Cursor:
        return self._sampler.get_progress().cursor

    def get_state(self) -> dict[str, Any]:
        return self._sampler.get_progress().order.create_state(self.get_cursor())

    def has_state(self, state: Mapping[str, Any] | None) -> bool:
        """Return whether `state` equals `get_state()`, also if an earlier release saved it."""
        own_state = self.get_state()
        return (
            state is not None and len(state) == len(own_state) and contains_state(state, own_state)
        )

    def get_declaration(self) -> dict[str, Any] | None:
        """Return how `load_state_dict` and `set_epoch` define the next pass, if they do."""
        progress = self._sampler.get_progress()
        if not progress.is_explicit:
            return None
        epoch = progress.skipped_epoch if progress.is_pass_skipped else None
        return {
            "state": self.get_state(),
            "is_restored": progress.is_restored,
            "selected_epoch": progress.cursor.epoch if progress.is_epoch_selected else epoch,
        }

    def load_declaration(self, declaration: Mapping[str, Any]) -> None:
        """Repeat the calls that `get_declaration` has described, unless the data differs."""
        if not self.has_order_of(state := declaration["state"]):
            return
        if declaration["is_restored"]:
            self._sampler.load_state_dict(state)
        else:
            self.move_cursor((state["epoch"], state["position"]))
        if declaration["selected_epoch"] is not None:
            self._sampler.select_epoch(declaration["selected_epoch"])

    def get_epoch_offset(self) -> int:
        return self._sampler.get_progress().epoch_offset

    def set_epoch_offset(self, offset: int) -> None:
        self._sampler.get_progress().epoch_offset = offset

    def move_cursor(self, cursor: Sequence[int]) -> None:
        progress = self._sampler.acquire_progress()
        progress.move_cursor(Cursor(*cursor))
        if not self._before_evaluation:
            progress.declare_position()
            self._sampler.dataset.progress_group.share_declaration(progress)

    def can_continue(self, state: Mapping[str, Any]) -> bool:
        """Return whether the loader has the order of `state`, and is unread or trains its epoch."""
        progress = self._sampler.get_progress()
        if progress.is_explicit or not self.has_order_of(state):
            return False
        return progress.cursor == Cursor(0) or state["epoch"] == progress.cursor.epoch

    def is_among(self, positions: Container[Progress]) -> bool:
        return self._sampler.get_progress() in positions

    def has_dataset_of(self, other: "TrainerSampler") -> bool:
        return self._sampler.dataset is other._sampler.dataset

    def has_loaded_state(self) -> bool:
        return self._sampler.get_progress().is_restored

    def has_order_of(self, state: Mapping[str, Any]) -> bool:
        """Return whether `state` has the content, seed and weights of this loader."""
        try:
            order, cursor = self._sampler.get_progress().order.parse_state(state)
        except InvalidArgumentError:
            return False
        return contains_state(state, order.create_state(cursor))

    def is_epoch_start(self, state: Mapping[str, Any], epoch: int) -> bool:
        """Return whether a pass from `state` starts with the first batch of `epoch`."""
        progress = Progress(*self._sampler.get_progress().order.parse_state(state))
        schedule = self._sampler.create_schedule()._replace(rank=0)
        return progress.set_start(schedule).start == Cursor(epoch)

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

    def _count_unreceived_batches(self) -> int:
        """Return this rank's batches in the trainer's pass that no step has received."""
        progress = self._sampler.get_progress()
        cursor = self._counted.end if self._counted else progress.cursor
        if (
            self._is_exhausted
            or not cursor.position
            or (progress.is_explicit and not self._counted)
        ):
            return 0
        return self._sampler.create_schedule()._replace(start=cursor).count_batches()

    def _restart_epoch(self, progress: Progress, epoch: int) -> None:
        """Select `epoch` as the loader does, but repeat an unfinished pass, as any sampler does."""
        progress.has_trainer, progress.successor = True, None
        self._sampler.select_epoch(epoch)
        if progress.cursor.position and not progress.is_restored:
            declared = progress.declared
            start = declared.cursor if declared and declared.epoch == epoch else Cursor(epoch)
            progress.move_cursor(max(start, Cursor(epoch)))
            progress.is_restored, progress.is_epoch_selected = bool(progress.cursor.position), True

    def _is_managed(self) -> bool:
        return self._sampler.has_progress() and self._sampler.get_progress().is_managed

    def _follow_loader(self, replaced_state: Mapping[str, Any], epoch: int) -> None:
        """Move to `replaced_state`, unless the program has declared a position that applies."""
        progress = self._sampler.get_progress()
        progress.order, trained = progress.order.parse_state(replaced_state)
        is_outdated = progress.is_restored and progress.cursor < trained
        if is_outdated and trained.epoch < epoch - 1:
            raise ConflictError(
                f"the reloaded loader has received a state at {progress.cursor}, but training has "
                f"continued such a state to {trained} instead of starting epoch {epoch - 1}: load "
                "the previous loader's current state into each new one, or load none, because "
                "fit(ckpt_path=...) restores the position"
            )
        if is_outdated or not progress.is_explicit:
            progress.move_cursor(max(progress.cursor, trained))

"""The callback that makes a Lightning `Trainer` resume `tidepool.torch.DataLoader` exactly.

Lightning decides from its own counters whether to restore a loader, which epoch follows and when
that epoch ends. The callback saves the point that training has reached, and derives those counters
from it on a resume. It also moves each loader's position, by the batches that the steps receive.
See journal/design/loader-position.md and journal/design/trainer-position.md.

An entry point adds it to every `Trainer`, where it has no effect without such a loader. It does not
import `tidepool.torch`, which refuses older versions of PyTorch.
"""

from __future__ import annotations

import contextlib
import copy
import importlib
import operator
import weakref
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.lightning._batches import BatchCounter
from tidepool.lightning._loaders import (
    find_sampler,
    find_state,
    is_stateful,
    is_tidepool_state,
    is_wrapper,
)
from tidepool.lightning._optimizers import ManualSteps
from tidepool.lightning._reloads import (
    get_reload_epoch,
    is_reload_due,
    repeat_latest_reload,
    restore_reload_schedule,
)
from tidepool.lightning._resume_point import (
    Restore,
    ResumePoint,
    get_loader_states,
    infer_point,
    rewind_states,
)
from tidepool.lightning._strategies import check_checkpoint_directories, guard_strategies
from tidepool.lightning._trainers import TrainerCallback, register_trainer

if TYPE_CHECKING:
    from tidepool.lightning._sampler import TrainerSampler
    from tidepool.loading._progress import Progress

_CHECKPOINT_KEY = "tidepool_resume_point"


class ResumeHooks(TrainerCallback):
    """The hooks of the callback. `create_callback` adds the base class."""

    def __init__(self, package_name: str) -> None:
        self._package_name = package_name
        self._restore: Restore | None = None
        self._samplers: list[TrainerSampler] = []
        self._loaders: list[Any] = []  # One for each of `_samplers`.
        self._indexes: list[int] = []  # Of `_loaders` among all training loaders.
        self._evaluators: list[TrainerSampler | None] = []  # One for each evaluation loader.
        self._training_batches: BatchCounter | None = None
        self._evaluation_batches: BatchCounter | None = None
        # What the current run has taken over, and releases at its end.
        self._positions: weakref.WeakSet[Progress] = weakref.WeakSet()
        self._point = ResumePoint(0)
        self._continues_states: dict[int, bool] = {}  # As in `ResumePoint`, by index.
        self._reused_objects: Sequence[str | None] = ()  # As in `ResumePoint`.
        self._is_reload_pending = False  # From `on_train_start` of a resume to its first epoch.
        self._step_counts = (0, 0)  # When `_point` was recorded.
        self._manual_steps = ManualSteps()

    def __reduce__(self) -> tuple[Any, ...]:
        return create_callback, (self._package_name,)

    def setup(self, trainer: Any, pl_module: Any, stage: str) -> None:
        register_trainer(trainer)
        if stage == "fit":
            self._restore, self._samplers, self._loaders = None, [], []

    def teardown(self, trainer: Any, *_: Any, **_options: Any) -> None:
        self.on_validation_end(trainer)
        while self._positions:
            self._positions.pop().detach_trainer()
        self._training_batches = None
        self._manual_steps.detach_optimizers()

    def on_exception(self, trainer: Any, *_: Any) -> None:
        if self._training_batches and self._training_batches.is_step_counted():
            with contextlib.suppress(ConflictError):  # It would replace the exception.
                self._count_training_batches(trainer)
        self.teardown(trainer)

    def on_fit_start(self, trainer: Any, *_: Any) -> None:
        check_checkpoint_directories(trainer)

    def on_validation_start(self, trainer: Any, *_: Any) -> None:
        is_fitting = trainer.state.fn == "fit"
        loop = trainer.fit_loop.epoch_loop.val_loop if is_fitting else trainer.validate_loop
        self._begin_evaluation(trainer, loop, trainer.val_dataloaders)

    def on_test_start(self, trainer: Any, *_: Any) -> None:
        self._begin_evaluation(trainer, trainer.test_loop, trainer.test_dataloaders)

    def on_predict_start(self, trainer: Any, *_: Any) -> None:
        self._begin_evaluation(trainer, trainer.predict_loop, trainer.predict_dataloaders)

    def on_validation_batch_start(
        self, trainer: Any, pl_module: Any, batch: Any, batch_idx: int, dataloader_idx: int = 0
    ) -> None:
        if not (batches := self._evaluation_batches):
            return
        count, samplers = batches.count_new_batches(), self._evaluators
        if batches.mode == "sequential":  # A step may also have fetched from the previous loader.
            count, samplers = min(count, batch_idx + 1), [samplers[dataloader_idx]]
        _count_steps(trainer, samplers, count, is_cycled=batches.mode != "max_size")

    def on_validation_batch_end(
        self, trainer: Any, pl_module: Any, outputs: Any, *arguments: Any, **options: Any
    ) -> None:
        self.on_validation_batch_start(trainer, pl_module, *arguments, **options)

    def on_validation_end(self, trainer: Any, *_: Any) -> None:
        evaluators, self._evaluators, self._evaluation_batches = self._evaluators, [], None
        for sampler in evaluators:
            if sampler is not None:
                is_released = trainer.state.fn != "fit" and sampler.is_among(self._positions)
                sampler.end_evaluation(keeps_cursor=is_released)

    on_test_batch_start = on_predict_batch_start = on_validation_batch_start
    on_test_batch_end = on_predict_batch_end = on_validation_batch_end
    on_test_end = on_predict_end = on_validation_end

    def on_train_epoch_start(self, trainer: Any, *_: Any) -> None:
        previous_samplers, point = self._samplers, self._point
        self._attach_samplers(trainer)
        has_begun = point.epoch == trainer.current_epoch  # In `on_train_start`.
        is_reloaded = get_reload_epoch(trainer) != point.reload_epoch
        if not has_begun and (is_reloaded or self._samplers != previous_samplers):
            self._reused_objects = [
                "loader" if new is old else "dataset" if new.has_dataset_of(old) else None
                for new, old in zip(self._samplers, previous_samplers, strict=False)
            ]
        states: Sequence[Any] = point.states
        if len(states) != len(self._samplers):
            states = [None] * len(self._samplers)
        for index, (sampler, state) in enumerate(zip(self._samplers, states, strict=True)):
            if sampler not in previous_samplers:  # Lightning or a tuner has reloaded it.
                is_state_unexpected = not self._continues_states.get(index, True)
                if self._is_reload_pending and is_state_unexpected and sampler.has_state(state):
                    # The program has loaded the checkpoint's state only because of the resume.
                    sampler.move_cursor(sampler.get_cursor())
                self._begin_epoch(trainer, index, state, continues_pass=has_begun)
                if not has_begun:
                    self._continues_states[index] = sampler.has_loaded_state()
            elif not has_begun:
                self._begin_epoch(trainer, index)
        self._is_reload_pending = False
        self._record_point(trainer, ResumePoint(trainer.current_epoch))

    def on_train_batch_start(self, trainer: Any, *_: Any) -> None:
        self._count_training_batches(trainer)

    def on_train_batch_end(self, trainer: Any, *_: Any) -> None:
        self._record_step(trainer, trainer.current_epoch)

    def on_train_epoch_end(self, trainer: Any, *_: Any) -> None:
        self._record_final_step(trainer)
        if (batches := self._training_batches) and batches.is_exhausted():
            unfinished = [item for item in self._samplers if not item.has_finished_pass()]
            # With `min_size`, any one loader ends the epoch.
            if batches.mode != "min_size" or len(unfinished) == len(self._list_loaders(trainer)):
                for sampler in unfinished:
                    sampler.require_pass_end()
        for sampler in self._samplers:
            sampler.end_epoch()

    def on_train_end(self, *_: Any) -> None:
        self._record_declarations()

    def on_save_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: dict[str, Any]) -> None:
        if self._restore:
            checkpoint["loops"]["fit_loop"] = self._restore.loop_state
            checkpoint[_CHECKPOINT_KEY] = self._restore.point._asdict()
        elif self._samplers:
            self._record_final_step(trainer)
            if _get_step_counts(trainer) != self._step_counts:  # Before `on_train_batch_end`.
                self._record_step(trainer, self._point.epoch)
            self._record_declarations()
            checkpoint[_CHECKPOINT_KEY] = self._point._asdict()

    def on_load_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: dict[str, Any]) -> None:
        if trainer.state.fn != "fit" or "loops" not in checkpoint:
            return
        loop_state, saved = checkpoint["loops"]["fit_loop"], checkpoint.get(_CHECKPOINT_KEY)
        if self._samplers:  # A tuner has run within the fit, and its steps have moved nothing.
            return
        if point := ResumePoint(**saved) if saved else infer_point(loop_state):
            self._restore = Restore(point, loop_state)
            checkpoint["loops"]["fit_loop"] = self._restore.create_loop_state()
            repeat_latest_reload(trainer, self._restore)

    def on_train_start(self, trainer: Any, *_: Any) -> None:
        if not self._restore and not self._has_early_hook(trainer):
            for sampler in map(find_sampler, self._list_loaders(trainer)):
                if sampler is not None:
                    sampler.require_declared_position()
        self._attach_samplers(trainer)
        if self._samplers and not trainer.lightning_module.automatic_optimization:
            self._manual_steps.attach_optimizers(trainer.optimizers)
        self._is_reload_pending = self._restore is not None and restore_reload_schedule(
            trainer, self._restore, self._samplers
        )
        restore, self._restore = self._restore or self._reopen_epoch(trainer), None
        self._continues_states = dict(enumerate(restore.point.continues_states if restore else ()))
        self._reused_objects = restore.point.reused_objects if restore else ()
        if not restore or not (self._samplers or self._has_unknown_wrapper(trainer, restore)):
            for index, sampler in enumerate(self._samplers):
                if not trainer.current_epoch and not is_wrapper(self._loaders[index], sampler):
                    sampler.rewind_first_epoch()
                self._begin_epoch(trainer, index, continues_pass=not trainer.current_epoch)
            self._record_point(trainer, ResumePoint(trainer.current_epoch))
            return
        if trainer.num_training_batches == float("inf"):
            raise ConflictError(
                "the position of a tidepool.torch.DataLoader is unknown, because Lightning reads "
                "ahead if another training loader has no length: set limit_train_batches to an int"
            )
        is_new_loader = is_reload_due(trainer, restore) and not self._is_reload_pending
        replaced_states = self._load_states(trainer, restore, is_new_loader=is_new_loader)
        if not restore.starts_epoch:
            self._resume_epoch(trainer, restore.point)
            return
        self._load_declarations(restore.point, replaced_states, is_new_loader=is_new_loader)
        if self._is_reload_pending:  # The next epoch begins as in an uninterrupted run.
            self._point, self._step_counts = restore.point, _get_step_counts(trainer)
            return
        for index, sampler in enumerate(self._samplers):
            # A point at the start of an epoch has the position that was selected for that epoch.
            # One without `has_loaded_states` may instead have that of a sanity check.
            start_epoch = trainer.current_epoch + sampler.get_epoch_offset()
            has_begun = bool(restore.point.has_loaded_states) and not restore.point.is_in_epoch
            continues_pass = has_begun and sampler.get_cursor().epoch == start_epoch
            self._begin_epoch(
                trainer, index, replaced_states.get(index), continues_pass=continues_pass
            )
        self._record_point(trainer, ResumePoint(trainer.current_epoch))

    def count_pending_batches(self, sampler: TrainerSampler) -> int:
        """Return the batches of `sampler` that the current step has, and the position lacks."""
        if self._evaluation_batches:
            batches, is_read = self._evaluation_batches, sampler in self._evaluators
            return batches.count_pending_batches() if is_read else 0
        if self._training_batches and sampler in self._samplers:
            return self._training_batches.count_pending_batches()
        return 0

    def _has_early_hook(self, trainer: Any) -> bool:
        """Return whether the program has a hook before `setup`, whose reads look like a loop's."""
        module, callbacks = trainer.lightning_module, trainer.callbacks
        hooks = [module.configure_callbacks, module.prepare_data]
        hooks += [callback.setup for callback in callbacks[: callbacks.index(self)]]
        return trainer.datamodule is not None or not all(
            str(getattr(hook, "__module__", "")).startswith(f"{self._package_name}.")
            for hook in hooks
        )

    def _list_loaders(self, trainer: Any) -> list[Any]:
        return self._flatten_loaders(trainer.train_dataloader)

    def _flatten_loaders(self, loaders: Any) -> list[Any]:
        utilities = importlib.import_module(f"{self._package_name}.utilities")
        return list(utilities.CombinedLoader(loaders).flattened)

    def _attach_sampler(self, sampler: TrainerSampler, *, is_training: bool) -> None:
        if position := sampler.attach_trainer(is_training=is_training):
            self._positions.add(position)

    def _begin_evaluation(self, trainer: Any, loop: Any, loaders: Any) -> None:
        self._evaluators = list(map(find_sampler, self._flatten_loaders(loaders)))
        for sampler in self._evaluators:
            if sampler is not None:
                self._evaluation_batches = BatchCounter(loop, loop.batch_progress)
                self._attach_sampler(sampler, is_training=False)
                sampler.begin_evaluation(trainer.current_epoch)
        if self._evaluation_batches:
            self._evaluation_batches.repeat_prefetch(
                [index for index, item in enumerate(self._evaluators) if item is not None]
            )

    def _begin_epoch(
        self,
        trainer: Any,
        index: int,
        replaced_state: dict[str, Any] | None = None,
        *,
        continues_pass: bool = False,
    ) -> None:
        sampler = self._samplers[index]
        # Lightning selects no epoch through a wrapper, whose next pass continues the previous one.
        if is_wrapper(self._loaders[index], sampler):
            continues_pass |= not trainer.reload_dataloaders_every_n_epochs
        sampler.begin_epoch(trainer.current_epoch, replaced_state, continues_pass=continues_pass)

    def _count_training_batches(self, trainer: Any) -> None:
        if (batches := self._training_batches) and (count := batches.count_new_batches()):
            for index in set(batches.list_cycled_indexes()) & set(self._indexes):
                self._samplers[self._indexes.index(index)].require_pass_end()
            _count_steps(trainer, self._samplers, count, is_cycled=batches.mode != "max_size")

    def _reopen_epoch(self, trainer: Any) -> Restore | None:
        """Restore the epoch that this trainer's previous `fit` interrupted, on the same data."""
        point, loop = self._point, trainer.fit_loop
        if not point.is_in_epoch or point.is_last_batch or not self._samplers:
            return None
        if trainer.global_step != self._step_counts[1] or len(point.states) != len(self._samplers):
            return None
        pairs = zip(self._samplers, point.states, strict=True)
        if not all(sampler.can_continue(state) for sampler, state in pairs):
            return None
        restore = Restore(point, loop.state_dict())
        loop.load_state_dict(restore.create_loop_state())
        loop.reset()
        return restore

    def _has_unknown_wrapper(self, trainer: Any, restore: Restore) -> bool:
        """Return whether a loader awaits a state that `create_loop_state` took from Lightning."""
        states = get_loader_states(restore.loop_state)
        is_removed = bool(states) and all(map(is_tidepool_state, states))
        return is_removed and any(
            is_stateful(loader) and is_tidepool_state(loader.state_dict())
            for loader in self._list_loaders(trainer)
        )

    def _attach_samplers(self, trainer: Any) -> None:
        self._samplers, self._loaders, self._indexes, self._training_batches = [], [], [], None
        for index, loader in enumerate(self._list_loaders(trainer)):
            if (sampler := find_sampler(loader)) is not None:
                self._training_batches = BatchCounter(
                    trainer.fit_loop, _get_batch_progress(trainer)
                )
                self._attach_sampler(sampler, is_training=True)
                self._samplers.append(sampler)
                self._loaders.append(loader)
                self._indexes.append(index)

    def _record_step(self, trainer: Any, epoch: int) -> None:
        """Move the point to the latest batch, if the optimizer has applied its gradients."""
        self._count_training_batches(trainer)
        batch_count, global_step = _get_step_counts(trainer)
        batches = _get_batch_progress(trainer).current
        is_epoch_trained = trainer.is_last_batch and batches.processed == batches.ready
        is_accumulating = global_step == self._step_counts[1] and (
            trainer.accumulate_grad_batches > 1
            or (self._manual_steps.is_accumulating() and not is_epoch_trained)
        )
        if is_accumulating and batches.ready > self._point.batch_count:
            count = batch_count - self._step_counts[0]
            self._point = self._point._replace(accumulated_batch_count=count)
        else:
            self._record_batch(trainer, epoch)

    def _record_final_step(self, trainer: Any) -> None:
        """Count a step that has ended the epoch by `StopIteration`, so without its last hook."""
        batches = self._training_batches
        if not batches or not batches.has_step_ended_epoch() or self._point.is_last_batch:
            return
        # An earlier callback may already have declared the next epoch's position.
        samplers = [sampler for sampler in self._samplers if not sampler.get_declaration()]
        count = batches.count_new_batches()
        _count_steps(trainer, samplers, count, is_cycled=batches.mode != "max_size")
        if not self._point.accumulated_batch_count:
            self._record_batch(trainer, trainer.current_epoch)
            self._point = self._point._replace(is_last_batch=True)

    def _record_batch(self, trainer: Any, epoch: int) -> None:
        batch_count = _get_batch_progress(trainer).current.ready
        extra_count = batches.count_extra_batches() if (batches := self._training_batches) else 0
        point = ResumePoint(epoch, True, batch_count, trainer.is_last_batch, extra_count)
        self._record_point(trainer, point)

    def _record_point(self, trainer: Any, point: ResumePoint) -> None:
        cursors = [list(sampler.get_cursor()) for sampler in self._samplers]
        layouts = [sampler.get_layout() for sampler in self._samplers]
        self._point = point._replace(
            cursors=cursors,
            layouts=layouts,
            states=[sampler.get_state() for sampler in self._samplers],
            epoch_offsets=[sampler.get_epoch_offset() for sampler in self._samplers],
            has_loaded_states=[sampler.has_loaded_state() for sampler in self._samplers],
            continues_states=[
                self._continues_states.get(index, True) for index in range(len(self._samplers))
            ],
            reused_objects=self._reused_objects,
            reload_epoch=get_reload_epoch(trainer),
            max_epochs=trainer.max_epochs,
        )
        self._step_counts = _get_step_counts(trainer)
        self._manual_steps.reset_state()

    def _record_declarations(self) -> None:
        """Add the positions that hooks of this fit have declared since an epoch's last batch."""
        if self._training_batches and self._point.is_last_batch:
            declarations = [sampler.get_declaration() for sampler in self._samplers]
            self._point = self._point._replace(declarations=declarations)

    def _load_states(
        self, trainer: Any, restore: Restore, *, is_new_loader: bool
    ) -> dict[int, dict[str, Any]]:
        """Restore the loaders. Return the states of those that count as reloaded, by index."""
        loaders = list(filter(is_stateful, self._list_loaders(trainer)))
        states = copy.deepcopy(get_loader_states(restore.loop_state))
        is_reloaded = restore.starts_epoch and trainer.reload_dataloaders_every_n_epochs
        # Lightning itself restores no loader here, so a program may continue with other data.
        allows_other_data = (
            restore.starts_epoch and restore.is_epoch_processed and trainer.max_steps == -1
        )
        if len(loaders) != len(states):
            if is_reloaded or allows_other_data:
                return {}
            raise InvalidArgumentError(
                f"the checkpoint has the states of {len(states)} training loaders, but the trainer "
                f"has {len(loaders)} stateful loaders: resume with the same loaders"
            )
        samplers = list(map(find_sampler, loaders))
        replaced_states: dict[int, dict[str, Any]] = {}
        if restore.point.has_fetched_batch:
            rewind_states(samplers, states, restore.point.batch_count + 1)
        for loader, sampler, state in zip(loaders, samplers, states, strict=True):
            own_state = find_state(state) or {}
            if sampler is not None:
                self._apply_point(restore.point, sampler, own_state)
                # A program that has loaded this state itself continues it at the next reload.
                has_program_state = (
                    is_new_loader
                    and self._continues_states.get(self._samplers.index(sampler))
                    and sampler.has_loaded_state()
                    and not restore.is_loaded_by_lightning
                    and sampler.has_state(own_state)
                )
                if is_reloaded and (has_program_state or not sampler.has_order_of(own_state)):
                    replaced_states[self._samplers.index(sampler)] = own_state
                    continue
            try:
                loader.load_state_dict(state)
            except InvalidArgumentError:
                # A mixture without its state would repeat or omit samples of unchanged datasets.
                new_state = find_state(loader.state_dict()) or {}
                if not allows_other_data or ("mixture" in own_state and "mixture" in new_state):
                    raise
            else:
                if sampler is not None:
                    self._restore_sampler(
                        restore.point, sampler, has_own_state=bool(find_state(state))
                    )
        return replaced_states

    def _load_declarations(
        self, point: ResumePoint, replaced_states: dict[int, dict[str, Any]], *, is_new_loader: bool
    ) -> None:
        """Apply each declaration that would have reached the next epoch's loader."""
        reused_objects = dict(enumerate(point.reused_objects))
        for index, declaration in enumerate(point.declarations[: len(self._samplers)]):
            reused = reused_objects.get(index) if is_new_loader else "loader"
            if declaration and reused and index not in replaced_states:
                self._samplers[index].load_declaration(declaration)
                if reused == "dataset":
                    replaced_states[index] = point.states[index]

    def _apply_point(
        self, point: ResumePoint, sampler: TrainerSampler, state: dict[str, Any]
    ) -> None:
        """Change `state`, which Lightning may have taken later, to the state at `point`."""
        index = self._samplers.index(sampler)
        if index < len(point.states):
            state.clear()
            state.update(point.states[index])
        elif index < len(point.cursors):
            state["epoch"], state["position"] = point.cursors[index]

    def _restore_sampler(
        self, point: ResumePoint, sampler: TrainerSampler, *, has_own_state: bool
    ) -> None:
        """Put a loader that has received its state under the trainer's epoch counter."""
        index, cursor = self._samplers.index(sampler), list(sampler.get_cursor())
        if not has_own_state and index < len(point.cursors):  # A subclass has its own format.
            cursor = point.cursors[index]
        offsets = point.epoch_offsets
        sampler.set_epoch_offset(offsets[index] if index < len(offsets) else 0)
        has_loaded_state = index < len(point.has_loaded_states) and point.has_loaded_states[index]
        if not (has_loaded_state and has_own_state):
            sampler.move_cursor(cursor)

    def _resume_epoch(self, trainer: Any, point: ResumePoint) -> None:
        limit = trainer.num_training_batches
        batch_count, extra_count = limit, 0
        if not point.is_last_batch:
            fetched = point._replace(batch_count=point.batch_count + point.extra_batch_count)
            batch_count = min(self._convert_batch_count(trainer, fetched), limit)
            if batch_count == fetched.batch_count < limit:
                extra_count = point.extra_batch_count
        step_count = batch_count - extra_count
        _get_batch_progress(trainer).current.increment_by(step_count - point.batch_count)
        self._resume_iterators(trainer, batch_count, extra_count)
        if batch_count == limit and not point.is_last_batch:  # The last batch would have done this.
            trainer.fit_loop.epoch_loop.update_lr_schedulers("epoch", False)
        self._record_batch(trainer, trainer.current_epoch)
        self._point = self._point._replace(extra_batch_count=extra_count)

    def _resume_iterators(self, trainer: Any, batch_count: int, extra_count: int) -> None:
        """Give Lightning's iterators the state that they had after `batch_count` batches."""
        if not (batches := self._training_batches):
            return
        batches.restore_extra_batches(extra_count)
        loaders, samplers = self._list_loaders(trainer), iter(self._samplers)
        is_finished = batch_count == trainer.num_training_batches
        can_cycle = len(loaders) > 1 and batches.mode == "max_size_cycle" and not is_finished
        for index, loader in enumerate(loaders):
            has_ended = is_finished
            if index in self._indexes:
                length, remaining_count = (sampler := next(samplers)).count_batches()
                has_ended |= not (sampler.get_cursor().position and remaining_count)
                has_ended |= sampler.has_loaded_state()  # Its pass in this epoch was empty.
                is_cycled = can_cycle and (has_ended or batch_count > length - remaining_count)
                sampler.resume_epoch(is_exhausted=has_ended and not can_cycle, is_cycled=is_cycled)
            else:
                is_cycled = batch_count > operator.length_hint(loader, batch_count)
            batches.restore_iterator(index, has_ended=has_ended, is_cycled=is_cycled)

    def _convert_batch_count(self, trainer: Any, point: ResumePoint) -> int:
        """Return the count of `point` for the current world size, batch size and mixture."""
        samplers, has_several_loaders = self._samplers, len(self._list_loaders(trainer)) > 1
        if not samplers:
            return point.batch_count
        # After a change of size, the count depends on the epoch's length, which a mixture changes.
        is_length_kept = has_several_loaders or all(map(samplers[0].has_state, point.states))
        if is_length_kept and point.layouts == [sampler.get_layout() for sampler in samplers]:
            return point.batch_count
        if has_several_loaders:
            # A loader that Lightning cycles is in a later epoch, at a position that proves nothing.
            aligned = [item for item in samplers if item.get_cursor().epoch == point.epoch]
            is_consistent = all(item.is_at_batch(point.batch_count) for item in aligned or samplers)
            if not point.layouts and is_consistent:
                return point.batch_count
            raise ConflictError(
                "several training loaders share Lightning's batch count, so they cannot resume "
                "within an epoch with another world size or batch size: keep both "
                "until the epoch ends, or load one tidepool.torch.MixtureDataset"
            )
        length, remaining_count = samplers[0].count_batches()
        limit = trainer.limit_train_batches
        if isinstance(limit, int) and limit < length:  # The epoch is a number of steps.
            return max(point.batch_count, limit - remaining_count)
        return length - remaining_count


def create_callback(package_name: str = "lightning.pytorch") -> Any:
    """The entry point for the `lightning` package."""
    base = importlib.import_module(package_name).Callback
    guard_strategies()
    return type("TidepoolResumeCallback", (ResumeHooks, base), {})(package_name)


def create_standalone_callback() -> Any:
    """The entry point for the `pytorch_lightning` package, which has its own `Callback` class."""
    return create_callback("pytorch_lightning")


def _count_steps(
    trainer: Any, samplers: Sequence[TrainerSampler | None], count: int, *, is_cycled: bool
) -> None:
    for sampler in samplers:
        if sampler is not None:
            for _ in range(count):
                sampler.count_step(trainer.current_epoch, is_cycled=is_cycled)


def _get_batch_progress(trainer: Any) -> Any:
    return trainer.fit_loop.epoch_loop.batch_progress


def _get_step_counts(trainer: Any) -> tuple[int, int]:
    """Return two counts, at least one of which increases when a batch has been trained on."""
    return _get_batch_progress(trainer).total.processed, trainer.global_step

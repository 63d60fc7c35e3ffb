"""The callback that makes a Lightning `Trainer` resume `tidepool.torch.DataLoader` exactly.

Lightning decides from its own counters whether to restore a loader, which epoch follows and when
that epoch ends. The callback saves the point that training has reached, and derives those counters
from it on a resume. See journal/loader-position.md.

An entry point adds it to every `Trainer`, where it has no effect without such a loader. It does not
import `tidepool.torch`, which refuses older versions of PyTorch.
"""

from __future__ import annotations

import copy
import importlib
import sys
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from tidepool._lightning_strategies import check_checkpoint_directories, guard_strategies
from tidepool.errors import ConflictError, InvalidArgumentError

if TYPE_CHECKING:
    from tidepool.torch._lightning import TrainerSampler

_CHECKPOINT_KEY = "tidepool_resume_point"


class _ResumePoint(NamedTuple):
    """The last batch that the model has trained on, or the start of an epoch."""

    epoch: int
    is_in_epoch: bool = False  # After a change of the layout, `batch_count` can be 0 in an epoch.
    batch_count: int = 0
    is_last_batch: bool = False
    # One item for each loader. Both are empty for a checkpoint that was saved without the callback.
    cursors: Sequence[list[int]] = ()
    layouts: Sequence[list[int]] = ()  # The world size and the batch size.


class _Restore(NamedTuple):
    """A checkpoint that Lightning has read, and that the loaders have not received yet."""

    point: _ResumePoint
    loop_state: dict[str, Any]  # As saved.

    @property
    def is_epoch_processed(self) -> bool:
        """Whether Lightning had left the epoch, which `max_steps` and `should_stop` also cause."""
        return bool(self.loop_state["epoch_progress"]["current"]["processed"] > self.point.epoch)

    @property
    def is_in_batch_end_hook(self) -> bool:
        counts = self.loop_state["epoch_loop.batch_progress"]["current"]
        is_in_epoch = self.point.is_in_epoch and not self.is_epoch_processed
        return is_in_epoch and counts["processed"] > counts["completed"]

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
            (batches["total"], batches["total"]["processed"]),
        ):
            completed = count - self.is_in_batch_end_hook
            counts.update(ready=count, started=count, processed=count, completed=completed)
        # An interrupted validation restarts its loaders, so its count must restart too.
        validation_batches = state["epoch_loop.val_loop.batch_progress"]
        validation_batches["current"] = dict.fromkeys(validation_batches["current"], 0)
        if all(map(_is_tidepool_state, _get_loader_states(state))):
            state["state_dict"].pop("combined_loader", None)
        return state


class ResumeHooks:
    """The hooks of the callback. `create_callback` adds the base class."""

    def __init__(self, package_name: str) -> None:
        self._package_name = package_name
        self._restore: _Restore | None = None
        self._samplers: list[TrainerSampler] = []
        self._point = _ResumePoint(0)
        self._step_counts = (0, 0)  # When `_point` was recorded.

    def __reduce__(self) -> tuple[Any, ...]:
        return create_callback, (self._package_name,)

    def setup(self, trainer: Any, pl_module: Any, stage: str) -> None:
        if stage == "fit":
            self._restore, self._samplers = None, []

    def on_fit_start(self, trainer: Any, *_: Any) -> None:
        check_checkpoint_directories(trainer)

    def on_train_epoch_start(self, trainer: Any, *_: Any) -> None:
        self._attach_samplers(trainer)
        self._record_point(trainer, _ResumePoint(trainer.current_epoch))

    def on_train_batch_end(self, trainer: Any, *_: Any) -> None:
        self._record_batch(trainer, trainer.current_epoch)

    def on_train_epoch_end(self, *_: Any) -> None:
        for sampler in self._samplers:
            sampler.is_exhausted = False

    def on_save_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: dict[str, Any]) -> None:
        if self._restore:
            checkpoint["loops"]["fit_loop"] = self._restore.loop_state
            checkpoint[_CHECKPOINT_KEY] = self._restore.point._asdict()
        elif self._samplers:
            if _get_step_counts(trainer) != self._step_counts:  # Before `on_train_batch_end`.
                self._record_batch(trainer, self._point.epoch)
            checkpoint[_CHECKPOINT_KEY] = self._point._asdict()

    def on_load_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: dict[str, Any]) -> None:
        if trainer.state.fn != "fit" or "loops" not in checkpoint:
            return
        loop_state, saved = checkpoint["loops"]["fit_loop"], checkpoint.get(_CHECKPOINT_KEY)
        if point := _ResumePoint(**saved) if saved else _infer_point(loop_state):
            self._restore = _Restore(point, loop_state)
            checkpoint["loops"]["fit_loop"] = self._restore.create_loop_state()

    def on_train_start(self, trainer: Any, *_: Any) -> None:
        self._attach_samplers(trainer)
        restore, self._restore = self._restore, None
        if not restore or not self._samplers:
            self._record_point(trainer, _ResumePoint(trainer.current_epoch))
            return
        if trainer.num_training_batches == float("inf"):
            raise ConflictError(
                "the position of a tidepool.torch.DataLoader is unknown, because Lightning reads "
                "ahead if another training loader has no length: set limit_train_batches to an int"
            )
        self._load_states(trainer, restore)
        if restore.starts_epoch:
            self._record_point(trainer, _ResumePoint(trainer.current_epoch))
        else:
            self._resume_epoch(trainer, restore.point)
            self._record_batch(trainer, trainer.current_epoch)

    def _list_loaders(self, trainer: Any) -> list[Any]:
        utilities = importlib.import_module(f"{self._package_name}.utilities")
        return list(utilities.CombinedLoader(trainer.train_dataloader).flattened)

    def _attach_samplers(self, trainer: Any) -> None:
        samplers = map(_find_sampler, self._list_loaders(trainer))
        self._samplers = [sampler for sampler in samplers if sampler is not None]
        for sampler in self._samplers:
            sampler.has_callback = True

    def _record_batch(self, trainer: Any, epoch: int) -> None:
        batch_count = _get_batch_progress(trainer).current.ready
        self._record_point(trainer, _ResumePoint(epoch, True, batch_count, trainer.is_last_batch))

    def _record_point(self, trainer: Any, point: _ResumePoint) -> None:
        cursors = [list(sampler.get_cursor()) for sampler in self._samplers]
        layouts = [sampler.get_layout() for sampler in self._samplers]
        self._point = point._replace(cursors=cursors, layouts=layouts)
        self._step_counts = _get_step_counts(trainer)

    def _load_states(self, trainer: Any, restore: _Restore) -> None:
        loaders = list(filter(_is_stateful, self._list_loaders(trainer)))
        states = _get_loader_states(restore.loop_state)
        is_reloaded = restore.starts_epoch and trainer.reload_dataloaders_every_n_epochs
        # Lightning itself restores no loader here, so a program may continue with other data.
        allows_other_data = (
            restore.starts_epoch and restore.is_epoch_processed and trainer.max_steps == -1
        )
        if len(loaders) != len(states):
            if is_reloaded or allows_other_data:
                return
            raise InvalidArgumentError(
                f"the checkpoint has the states of {len(states)} training loaders, but the trainer "
                f"has {len(loaders)} stateful loaders: resume with the same loaders"
            )
        cursors = dict(zip(self._samplers, restore.point.cursors, strict=False))
        for loader, state in zip(loaders, states, strict=True):
            sampler = _find_sampler(loader)
            if sampler is None or (is_reloaded and not sampler.has_order_of(state)):
                continue
            try:
                loader.load_state_dict(state)
            except InvalidArgumentError:
                if not allows_other_data:
                    raise
            else:
                sampler.move_cursor(*cursors.get(sampler, sampler.get_cursor()))

    def _resume_epoch(self, trainer: Any, point: _ResumePoint) -> None:
        limit = trainer.num_training_batches
        batch_count = limit
        if not point.is_last_batch:
            batch_count = min(self._convert_batch_count(trainer, point), limit)
        _get_batch_progress(trainer).current.increment_by(batch_count - point.batch_count)
        for sampler in self._samplers:
            sampler.resume_epoch(is_finished=batch_count == limit)
        if batch_count == limit and not point.is_last_batch:  # The last batch would have done this.
            trainer.fit_loop.epoch_loop.update_lr_schedulers("epoch", False)

    def _convert_batch_count(self, trainer: Any, point: _ResumePoint) -> int:
        """Return the count of `point` for the current world size and batch size."""
        samplers = self._samplers
        if point.layouts == [sampler.get_layout() for sampler in samplers]:
            return point.batch_count
        if len(self._list_loaders(trainer)) > 1:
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


def _find_sampler(loader: Any) -> TrainerSampler | None:
    module = sys.modules.get("tidepool.torch._lightning")
    sampler = getattr(loader, "sampler", None)
    return sampler if module and isinstance(sampler, module.TrainerSampler) else None


def _is_stateful(loader: Any) -> bool:
    return hasattr(loader, "state_dict") and hasattr(loader, "load_state_dict")


def _get_batch_progress(trainer: Any) -> Any:
    return trainer.fit_loop.epoch_loop.batch_progress


def _get_step_counts(trainer: Any) -> tuple[int, int]:
    """Return two counts, at least one of which increases when a batch has been trained on."""
    return _get_batch_progress(trainer).total.processed, trainer.global_step


def _get_loader_states(loop_state: dict[str, Any]) -> list[Any]:
    return list(loop_state.get("state_dict", {}).get("combined_loader", []))


def _is_tidepool_state(state: Any) -> bool:
    keys = set(state) if isinstance(state, dict) else set()
    return keys >= {"epoch", "position", "seed"} and bool(keys & {"fingerprint", "mixture"})


def _infer_point(loop_state: dict[str, Any]) -> _ResumePoint | None:
    """Return the point of a checkpoint that was saved without the callback."""
    states = list(filter(_is_tidepool_state, _get_loader_states(loop_state)))
    if not states:
        return None
    epochs = loop_state["epoch_progress"]["current"]
    epoch, loader_epoch = epochs["processed"], min(state["epoch"] for state in states)
    batches = loop_state["epoch_loop.batch_progress"]
    batch_count = batches["current"]["ready"]
    has_position = any(state["position"] for state in states)
    if not batch_count or not has_position or epochs["ready"] > epochs["started"]:
        return _ResumePoint(epoch)
    # A loader may be ahead of the trainer, and `started` may lag after an earlier resume.
    is_after_epoch = epochs["started"] == epoch and (
        loader_epoch > epoch or batches["total"]["ready"] == epoch * batch_count
    )
    epoch -= loader_epoch < epoch or is_after_epoch
    return _ResumePoint(epoch, True, batch_count, batches["is_last_batch"])

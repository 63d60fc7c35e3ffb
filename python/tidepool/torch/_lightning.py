"""What Lightning sees of a loader: the receiver of its epoch counter.

Lightning also counts the batches of an epoch, restores that count, and ends the epoch when it
reaches `len(loader)`. After a resume with another world size or batch size the count is wrong.
"""

from collections.abc import Iterator, Mapping
from typing import Any

import torch.utils.data

from tidepool._call_stack import find_caller_variables
from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.torch._progress import Progress
from tidepool.torch._sampler import Sampler
from tidepool.torch._schedule import Cursor

_BATCH_COUNT_KEY = "trainer_batch_count"
_REMEDY = (
    "call tidepool.torch.align_lightning_progress(self.trainer) in on_train_start. Outside "
    "Lightning, call loader.set_epoch instead of loader.sampler.set_epoch"
)


def _find_fit_loop(method_name: str) -> Any:
    """Return Lightning's loop if its `method_name` is among the callers, or else None."""
    variables = find_caller_variables(f"_FitLoop.{method_name}")
    return variables and variables["self"]


def _start_epoch_after_resume() -> None:
    """Make Lightning start a new epoch if it has resumed from the end of one.

    After a checkpoint of the last batch, it does not count the next epoch's start. Later
    checkpoints then look like the end of an epoch, from which it restores no loader. With
    `max_steps`, it keeps the finished epoch's batch count, and so omits most of the next epoch.
    """
    loop = _find_fit_loop("on_advance_start")
    if not hasattr(loop, "restarted_on_epoch_end"):
        return
    if loop.restarted_on_epoch_end:
        loop.epoch_progress.increment_completed()
    counts = loop.epoch_progress.current
    if counts.ready == counts.processed:
        if loop.restarted_on_epoch_end or loop.epoch_loop.restarted_on_last:
            loop.epoch_loop.restarting = False
            loop.epoch_loop.reset_restart_stage()
        loop.reset_restart_stage()


class TrainerSampler(torch.utils.data.Sampler[int]):
    """The `sampler` attribute of a loader."""

    def __init__(self, sampler: Sampler) -> None:
        self._sampler = sampler
        self._batch_count: int | None = None  # Equal to Lightning's, or None if that is unknown.
        self._is_aligned = False
        self._unverified_epoch: int | None = None  # Lightning may end this epoch early.

    def __len__(self) -> int:
        return len(self._sampler.dataset)

    def __iter__(self) -> Iterator[int]:
        return iter(self._sampler.dataset)  # Raises an error that names the supported uses.

    def count_batch(self) -> None:
        if self._batch_count is not None:
            self._batch_count += 1

    def create_state(self) -> dict[str, int]:
        return {} if self._batch_count is None else {_BATCH_COUNT_KEY: self._batch_count}

    def load_state(self, state: Mapping[str, Any]) -> None:
        self._batch_count, self._is_aligned = state.get(_BATCH_COUNT_KEY), False

    def align_batch_count(self) -> int:
        """Return the count from which the remaining batches end at `len(loader)`."""
        self._batch_count, self._is_aligned = self._count_finished_batches(), True
        return self._batch_count

    def prepare_pass(self) -> None:
        """Correct Lightning's restored epoch counter before it is compared with `max_epochs`."""
        if not (loop := _find_fit_loop("setup_data")):
            return
        if _find_fit_loop("run"):
            self._resume_unfinished_epoch(loop)
            return

        # The caller is `estimated_stepping_batches`, which may precede the restore. `run` calls
        # `setup_data` again after the restore, but that call does not use the loader.
        def set_up_and_resume() -> None:
            loop.setup_data = setup_data
            setup_data()
            self._resume_unfinished_epoch(loop)

        setup_data, loop.setup_data = loop.setup_data, set_up_and_resume

    def _resume_unfinished_epoch(self, loop: Any) -> None:
        """Make `loop` continue the epoch of its checkpoint, if that epoch has batches left.

        Lightning counts an epoch as processed if `max_steps` or `should_stop` interrupts it. It
        then restores no loader without `max_steps`, nor ever after `estimated_stepping_batches`.
        """
        if not getattr(loop, "_loaded_from_state_dict", False):
            return
        if loop.epoch_loop.batch_progress.is_last_batch:
            return
        if states := loop._combined_loader_states_to_load:
            loop._combined_loader._load_state_dicts(states)
            loop._combined_loader_states_to_load = []
        progress, epochs = self._sampler.get_progress(), loop.epoch_progress
        if progress.is_restored and progress.epoch == epochs.current.processed - 1:
            for counts in (epochs.current, epochs.total):
                counts.processed = counts.completed = counts.processed - 1
            loop.restarting = True

    def set_epoch(self, epoch: int) -> None:
        """Apply a framework's epoch counter, which restarts an epoch but never undoes a restore."""
        _start_epoch_after_resume()
        is_new = not self._sampler.has_progress()
        progress = self._sampler.acquire_progress(is_replaced=True)
        if is_new and progress.has_trainer:  # The restore was for another loader.
            progress.is_restored = False
        progress.has_trainer = True
        if epoch - 1 == self._unverified_epoch == progress.epoch:
            raise ConflictError(
                f"Lightning ended the resumed epoch early, at {progress.cursor}: {_REMEDY}"
            )
        if progress.is_restored and not self._is_aligned and epoch >= progress.cursor.epoch:
            self._verify_batch_count(epoch, progress)
        if epoch >= progress.cursor.epoch + progress.is_restored:
            progress.move_cursor(Cursor(epoch))
        if not progress.cursor.position:
            self._batch_count = 0

    def _count_finished_batches(self) -> int:
        schedule = self._sampler.create_schedule()._replace(rank=0)
        remainder = schedule._replace(start=self._sampler.get_progress().cursor)
        return schedule.count_batches() - remainder.count_batches()

    def _verify_batch_count(self, epoch: int, progress: Progress) -> None:
        if epoch != progress.epoch or not progress.cursor.position:
            return
        if self._batch_count is None:
            self._unverified_epoch = epoch
            return
        excess_count = self._batch_count - self._count_finished_batches()
        # After a last batch, Lightning carries a count below `len(loader)` into the next epoch.
        if excess_count > 0 if epoch == progress.cursor.epoch else excess_count < 0:
            raise ConflictError(
                "Lightning would omit samples, because it resumes its batch count with another "
                f"world size or batch size: {_REMEDY}"
            )


def align_lightning_progress(trainer: Any) -> None:
    """Let Lightning resume with another world size or batch size. Call it in `on_train_start`."""
    sampler = getattr(trainer.train_dataloader, "sampler", None)
    if not isinstance(sampler, TrainerSampler):
        raise InvalidArgumentError(
            "trainer.train_dataloader must be one tidepool.torch.DataLoader, got "
            f"{type(trainer.train_dataloader).__name__}"
        )
    counts = trainer.fit_loop.epoch_loop.batch_progress.current
    difference = sampler.align_batch_count() - counts.ready
    counts.ready += difference
    counts.started += difference
    counts.processed += difference
    counts.completed += difference

"""What Lightning, and the callback in `tidepool._lightning_callback`, see of a loader."""

from collections.abc import Iterator, Mapping
from typing import Any

import torch.utils.data

from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.torch._sampler import Sampler
from tidepool.torch._schedule import Cursor


class TrainerSampler(torch.utils.data.Sampler[int]):
    """The `sampler` attribute of a loader.

    Attributes:
        has_callback: The callback manages the trainer that iterates the loader.
        is_exhausted: Passes are empty, because the resumed epoch has no batch left for the loader.
    """

    def __init__(self, sampler: Sampler) -> None:
        self.has_callback = self.is_exhausted = False
        self._sampler = sampler
        self._is_resuming_epoch = False
        self._requires_callback = False

    def __len__(self) -> int:
        return len(self._sampler.dataset)

    def __iter__(self) -> Iterator[int]:
        return iter(self._sampler.dataset)  # Raises an error that names the supported uses.

    def set_epoch(self, epoch: int) -> None:
        """Apply a framework's epoch counter, which restarts an epoch but never undoes a restore."""
        is_new = not self._sampler.has_progress()
        progress = self._sampler.acquire_progress(is_replaced=True)
        if is_new and progress.has_trainer:  # The restore was for another loader.
            progress.is_restored = False
        progress.has_trainer = True
        self._requires_callback = epoch > 0 or progress.is_restored
        if not self._is_resuming_epoch and epoch >= progress.cursor.epoch + progress.is_restored:
            progress.move_cursor(Cursor(epoch))
        self._is_resuming_epoch = False

    def prepare_pass(self) -> None:
        self._requires_callback = False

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

    def move_cursor(self, epoch: int, position: int) -> None:
        self._sampler.acquire_progress().move_cursor(Cursor(epoch, position))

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

"""Separates a program's `set_epoch` calls on a prepared loader from Accelerate's own.

Accelerate forwards both to the dataset. It makes exactly one call directly before each pass, with a
counter that is 0 after a restart or `skip_first_batches`, and that omits unfinished passes. A
call is therefore the program's if another one, with the same value or 0, follows it before a pass.
"""

from tidepool.errors import ConflictError
from tidepool.loading._sampler import Sampler
from tidepool.loading._schedule import Cursor


class EpochRequests:
    """The `set_epoch` calls that the `dataset` attribute of one loader has received.

    Attributes:
        is_resumed: torchdata has restored a pass, so the program's counter may lag.
        unfinished_epoch: The epoch of the latest pass, until it has requested its last batch.
    """

    def __init__(self, sampler: Sampler) -> None:
        self.is_resumed = False
        self.unfinished_epoch: int | None = None
        self._sampler = sampler
        self._latest_call: tuple[int, Cursor] | None = None  # With the cursor after it.
        self._sampler_call: tuple[int, Cursor] | None = None  # Likewise, on `batch_sampler`.
        self._requested_epoch: int | None = None
        self._restored_cursor: Cursor | None = None

    def get_latest_epoch(self) -> int | None:
        """Return the argument of the latest call, unless the position has changed since."""
        if self._latest_call and self._latest_call[1] == self._sampler.get_progress().cursor:
            return self._latest_call[0]
        return None

    def record_call(self, epoch: int, *, is_applied: bool) -> None:
        """Select `epoch` at once if `is_applied`, or if it is a later one."""
        latest_epoch = self.get_latest_epoch()
        self._requested_epoch = latest_epoch if epoch in (0, latest_epoch) else None
        if is_applied or epoch > self._sampler.get_progress().epoch:
            self._sampler.acquire_progress().select_epoch(epoch)
        self._latest_call = epoch, self._sampler.get_progress().cursor

    def record_sampler_call(self, epoch: int) -> None:
        """Request `epoch` for an unprepared loader. A prepared one follows with `record_call`."""
        self._requested_epoch = epoch
        if epoch > self._sampler.get_progress().epoch:
            self._sampler.select_epoch(epoch)
        self._sampler_call = epoch, self._sampler.get_progress().cursor

    def apply_sampler_call(self) -> None:
        """Select the epoch of `record_sampler_call`, unless the position has changed since."""
        if self._sampler_call and self._sampler_call[1] == self._sampler.get_progress().cursor:
            self._sampler.select_epoch(self._sampler_call[0])

    def clear_calls(self) -> None:
        self._latest_call = self._sampler_call = self._requested_epoch = None

    def apply_request(self) -> None:
        """Select the epoch that the program has requested for the pass that is starting."""
        epoch = self._requested_epoch
        self.clear_calls()
        progress = self._sampler.acquire_progress()
        if progress.is_restored:
            self._restored_cursor = progress.cursor
        if epoch is None:
            return
        if self.is_resumed:
            if epoch == self.unfinished_epoch:
                raise ConflictError(
                    f"a prepared loader that was restored cannot continue epoch {epoch} in a "
                    "second pass: take no batch between Accelerator.load_state and training"
                )
            return
        if self._restored_cursor and epoch <= self._restored_cursor.epoch:
            progress.move_cursor(self._restored_cursor)
            progress.is_restored = True
        progress.select_epoch(epoch)

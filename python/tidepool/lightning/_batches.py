"""Counts the batches that a Lightning loop has passed to its steps, and controls its iterators.

A step need not equal one fetch from each loader. With `dataloader_iter` it fetches any number of
batches itself. Lightning reads one batch ahead if a loader has no length, and cycles a loader that
has ended. No hook reports these, so this module uses the loop's private fetcher and iterators.
"""

from collections.abc import Container
from typing import Any


class BatchCounter:
    """Reports each batch of one run of `loop` once, however often a step's hooks ask."""

    def __init__(self, loop: Any, batch_progress: Any) -> None:
        self._loop, self._batch_progress = loop, batch_progress
        self._step: int | None = None
        self._fetched_count = 0
        self._iterators: list[Any] = []  # At the previous call of `list_cycled_indexes`.

    @property
    def mode(self) -> str:
        """The mode of the `CombinedLoader` that the loop reads."""
        return str(self._loop._combined_loader._mode)

    def count_new_batches(self) -> int:
        """Return the batches that the current step has received since the previous call."""
        if (fetcher := self._loop._data_fetcher) is None:
            return 0
        if self._step != (step := self._batch_progress.total.ready):
            is_fetched_by_step = hasattr(fetcher, "iterator_wrapper")
            self._step, self._fetched_count = step, fetcher.fetched - (not is_fetched_by_step)
        previous_count, self._fetched_count = self._fetched_count, fetcher.fetched
        return int(self._fetched_count - previous_count)

    def is_step_counted(self) -> bool:
        """Return whether `count_new_batches` has been called in the loop's latest step."""
        return bool(self._step == self._batch_progress.total.ready)

    def count_pending_batches(self) -> int:
        """Return the uncounted batches of the current step, if Lightning may now cycle a loader."""
        if (fetcher := self._loop._data_fetcher) is None or self.mode != "max_size_cycle":
            return 0
        if hasattr(fetcher, "iterator_wrapper"):
            return max(0, fetcher.fetched - self._fetched_count) if self.is_step_counted() else 0
        # The prefetch queue is empty only while Lightning fetches the batch after the step's.
        is_reading_ahead = fetcher.length is None and not (fetcher.batches or fetcher.done)
        return int(is_reading_ahead and fetcher.fetched > 0)

    def count_extra_batches(self) -> int:
        """Return the epoch's batches from `dataloader_iter`, minus its steps."""
        if not hasattr(fetcher := self._loop._data_fetcher, "iterator_wrapper"):
            return 0
        return int(fetcher.fetched - self._batch_progress.current.ready)

    def restore_extra_batches(self, count: int) -> None:
        """Correct the fetcher's count, to which a resumed epoch adds one batch for each step."""
        self._loop._data_fetcher.fetched += count

    def has_step_ended_epoch(self) -> bool:
        """Return whether the end of `dataloader_iter` has ended a step before its last hook."""
        fetcher, steps = self._loop._data_fetcher, self._batch_progress.current
        epochs = self._loop.epoch_progress.current
        is_step_open = self.is_step_counted() and steps.ready > steps.processed
        has_ended = hasattr(fetcher, "iterator_wrapper") and fetcher.done
        return bool(has_ended and is_step_open and epochs.processed > epochs.completed)

    def list_cycled_indexes(self) -> list[int]:
        """Return the loaders that Lightning has restarted for the only batch of this step."""
        fetcher = self._loop._data_fetcher
        if fetcher.length is None or hasattr(fetcher, "iterator_wrapper"):
            return []
        previous, self._iterators = self._iterators, list(self._get_mode_iterator().iterators)
        return [index for index, item in enumerate(previous) if item is not self._iterators[index]]

    def is_exhausted(self) -> bool:
        """Return whether the loaders have ended before Lightning's batch count was reached."""
        fetcher = self._loop._data_fetcher
        return bool(fetcher.done and (fetcher.length is None or fetcher.fetched < fetcher.length))

    def restore_iterator(self, index: int, *, has_ended: bool, is_cycled: bool) -> None:
        """Restore whether the pass of loader `index` has ended, and whether an earlier one has."""
        mode_iterator = self._get_mode_iterator()
        if has_ended:
            mode_iterator.iterators[index] = iter(())
        if self.mode == "max_size_cycle":  # Its epoch ends when each loader has ended once.
            mode_iterator._consumed[index] = has_ended or is_cycled

    def repeat_prefetch(self, indexes: Container[int]) -> None:
        """Restart the loaders at `indexes` if Lightning has read ahead before the first hook."""
        fetcher, loader = self._loop._data_fetcher, self._loop._combined_loader
        if not getattr(fetcher, "batches", None):
            return
        batch, batch_index, loader_index = fetcher.batches[0]
        is_sequential, iterators = self.mode == "sequential", self._get_mode_iterator().iterators
        items = [batch] if is_sequential else loader._spec.flatten_up_to(batch)
        for offset in range(len(items)):
            if loader_index + offset in indexes:
                iterators[offset] = iter(loader.flattened[loader_index + offset])
                items[offset] = next(iterators[offset], None)
        batch = items[0] if is_sequential else loader._spec.unflatten(items)
        fetcher.batches[0] = batch, batch_index, loader_index

    def _get_mode_iterator(self) -> Any:
        return self._loop._combined_loader._iterator


def is_fetching_first_batch(loop: Any) -> bool:
    """Return whether a fit `loop` is between its epoch's start hooks and its first batch."""
    epochs, fetcher = loop.epoch_progress.current, loop._data_fetcher
    if fetcher is None or fetcher.fetched or fetcher.done:
        return False
    has_step = loop.epoch_loop.batch_progress.current.ready
    return bool(epochs.ready == epochs.started > epochs.processed and not has_step)

"""Counts the batches that a Lightning loop has passed to its steps.

A step usually receives one batch. With `dataloader_iter` it fetches any number itself, which no
hook reports, so this module reads the loop's private fetcher.
"""

from typing import Any


class BatchCounter:
    """Reports each batch of one run of `loop` once, however often a step's hooks ask."""

    def __init__(self, loop: Any, batch_progress: Any) -> None:
        self._loop, self._batch_progress = loop, batch_progress
        self._step: int | None = None
        self._fetched_count = 0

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

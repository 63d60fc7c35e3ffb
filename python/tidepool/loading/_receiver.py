"""Receives the next batch from the workers while the training step computes.

PyTorch fetches a finished batch's shared memory from its worker only when the batch is requested.
That takes several context switches, which would add milliseconds to every step. So would starting
the next read of a `Loader`.
"""

import itertools
import threading
import weakref
from collections.abc import Iterator
from queue import SimpleQueue
from typing import Self

from tidepool.errors import ConflictError

# A worker can block for as long as the source is down, which must not block the process's exit.
_JOIN_TIMEOUT_SECONDS = 5.0


class BatchReceiver[Batch]:
    """Iterates `batches` one element ahead, in a thread that ends with this object.

    It must not be advanced after it has raised an exception, including `StopIteration`.
    """

    def __init__(self, batches: Iterator[Batch]) -> None:
        self._requests: SimpleQueue[bool] = SimpleQueue()
        self._results: SimpleQueue[list[Batch] | BaseException] = SimpleQueue()
        self._thread = threading.Thread(
            target=_serve_requests,
            args=(batches, self._requests, self._results),
            name="tidepool-receiver",
            daemon=True,
        )
        self._stop_thread = weakref.finalize(self, _stop_thread, self._thread, self._requests)
        self._thread.start()
        self._requests.put(True)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Batch:
        if not self._stop_thread.alive:
            raise ConflictError(
                "a later pass has taken over the workers of this one: with "
                "persistent_workers=True, use one iterator of a loader at a time, or create "
                "another loader of a copy.copy of the dataset"
            )
        result = self._results.get()
        if isinstance(result, BaseException):
            raise result
        if not result:
            raise StopIteration
        self._requests.put(True)
        return result.pop()

    def release_batches(self) -> None:
        """Return once the thread no longer uses `batches`."""
        self._stop_thread()
        self._thread.join()


def _serve_requests[Batch](
    batches: Iterator[Batch],
    requests: SimpleQueue[bool],
    results: SimpleQueue[list[Batch] | BaseException],
) -> None:
    while requests.get():
        try:
            results.put(list(itertools.islice(batches, 1)))
        except BaseException as error:
            results.put(error)


def _stop_thread(thread: threading.Thread, requests: SimpleQueue[bool]) -> None:
    requests.put(False)
    if thread is not threading.current_thread():  # The garbage collector runs in any thread.
        thread.join(_JOIN_TIMEOUT_SECONDS)

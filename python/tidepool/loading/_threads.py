"""Runs calls in daemon threads. A read may block while the source is down, and the thread of an
executor would then block the exit.
"""

import atexit
import contextlib
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future

_MAX_THREAD_COUNT = 32
_THREAD_NAME = "tidepool-loader"
_EXIT_TIMEOUT_SECONDS = 10.0

_is_exiting = threading.Event()


@atexit.register
def _wait_for_threads() -> None:
    """pyarrow and PyTorch abort the process if the interpreter ends a thread within their code."""
    _is_exiting.set()
    deadline = time.monotonic() + _EXIT_TIMEOUT_SECONDS
    while time.monotonic() < deadline and any(
        thread.name == _THREAD_NAME for thread in threading.enumerate()
    ):
        time.sleep(0.005)  # `join` refuses a thread that is still starting.


def _run_calls[Result](pending: deque[tuple[Callable[[], Result], Future[Result]]]) -> None:
    while True:
        try:
            call, future = pending.popleft()
        except IndexError:
            return
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)


def start_calls[Result](calls: Sequence[Callable[[], Result]]) -> list[Future[Result]]:
    """Start `calls` in their order, several at a time."""
    futures = [Future[Result]() for _ in calls]
    pending = deque(zip(calls, futures, strict=True))
    if not _is_exiting.is_set():
        with contextlib.suppress(RuntimeError):  # Raised once the main thread has ended.
            for _ in range(min(len(calls), _MAX_THREAD_COUNT)):
                threading.Thread(
                    target=_run_calls, args=(pending,), name=_THREAD_NAME, daemon=True
                ).start()
            return futures
    _run_calls(pending)
    return futures


def run_calls[Result](calls: Sequence[Callable[[], Result]]) -> list[Result]:
    """Return the results of `calls`, which run concurrently. The first runs in this thread."""
    futures = start_calls(calls[1:])
    return [call() for call in calls[:1]] + [future.result() for future in futures]

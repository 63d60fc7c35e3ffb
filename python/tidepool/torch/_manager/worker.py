"""Runs a manager's calls one at a time, on a thread that no signal handler interrupts."""

import os
import queue
import threading
import weakref
from collections.abc import Callable
from typing import Any

import torch

from tidepool.errors import DeadlineExceededError, InvalidArgumentError


class Call[T]:
    """Unlike the waiter of a `Future`, its waiter holds no lock that the worker needs."""

    _result: T

    def __init__(self, function: Callable[[], T]) -> None:
        self._function = function
        self._device_index = torch.cuda.current_device() if torch.cuda.is_initialized() else None
        self._error: BaseException | None = None
        self._has_ended = False
        self._end_lock = threading.Lock()
        self._end_lock.acquire()

    def run_function(self) -> None:
        try:
            if self._device_index is not None:
                torch.cuda.set_device(self._device_index)
            self._result = self._function()
        except BaseException as error:
            self._error = error
        del self._function
        self._has_ended = True
        self._end_lock.release()

    def wait_for_end(self, timeout: float | None = None) -> None:
        if not (
            self._has_ended or self._end_lock.acquire(timeout=-1 if timeout is None else timeout)
        ):
            raise DeadlineExceededError(f"the save is still in progress after timeout={timeout} s")

    def get_result(self, timeout: float | None = None) -> T:
        self.wait_for_end(timeout)
        if self._error:
            raise self._error
        return self._result


def _run_calls(calls: queue.SimpleQueue[Call[Any] | None]) -> None:
    while call := calls.get():
        call.run_function()
        del call  # Its result may refer to the manager.


class Worker:
    """A handler that calls the manager during one of its calls waits for that call to end.

    Unlike an executor's, its thread still runs in `atexit` functions.
    """

    def __init__(self) -> None:
        self._calls: queue.SimpleQueue[Call[Any] | None] = queue.SimpleQueue()
        self._process_id = os.getpid()
        options: Any = {"name": "tidepool-checkpoints", "args": [self._calls], "daemon": True}
        threading.Thread(target=_run_calls, **options).start()
        finalizer: Any = weakref.finalize(self, self._calls.put, None)
        finalizer.atexit = False

    def start_call[T](self, function: Callable[[], T]) -> Call[T]:
        if os.getpid() != self._process_id:
            raise InvalidArgumentError("a forked child cannot use its parent's CheckpointManager")
        self._calls.put(call := Call(function))
        return call

    def run_call[T](self, function: Callable[[], T]) -> T:
        return self.start_call(function).get_result()

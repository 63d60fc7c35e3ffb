"""Finds the exception that may have truncated a file, for the caller of its `close`."""

import asyncio
import functools
import itertools
import secrets
import sys
import threading
import traceback
import weakref
from concurrent.futures import CancelledError, Future
from dataclasses import dataclass
from types import FrameType, TracebackType

from tidepool import _native
from tidepool._call_stack import is_exception_hook, list_arguments, register_monitor
from tidepool._delegation import DelegatedSet

_CANCELLATION_ATTRIBUTE = "_tidepool_cancellation"
_ID_ATTRIBUTE = "_tidepool_id"  # Of an exception. A reference would retain its traceback.
_file_ids = itertools.count()
_detectors: weakref.WeakValueDictionary[int, "FailureDetector"] = weakref.WeakValueDictionary()
_exit_errors: list[SystemExit] = []


def _record_exit(error: SystemExit) -> None:
    """Store `error` if it ends the program with a nonzero status."""
    thread, frame = threading.current_thread(), sys._getframe(1)
    # A worker of `multiprocessing` stops its main thread before it exits. A handler is no module.
    is_program = thread.is_alive() or frame.f_code.co_name == "<module>"
    is_failure = error.code is not None and (not isinstance(error.code, int) or error.code != 0)
    if is_failure and is_program and thread is threading.main_thread() and frame.f_back is None:
        _exit_errors.append(SystemExit(error.code))  # A traceback would retain local variables.


@functools.cache
def _monitor_exit() -> None:
    """Python gives an exit handler neither the exit status nor the `SystemExit`."""
    event = sys.monitoring.events.PY_UNWIND
    if tool_id := register_monitor(event, _native.create_exit_monitor(_record_exit)):
        sys.monitoring.set_events(tool_id, event)


def _find_callback_error(frame: FrameType) -> object:
    """If `frame` runs a completion callback of a failed or cancelled future, return its error."""
    future, name = None, frame.f_code.co_qualname
    if name in ("Future.add_done_callback", "Future._invoke_callbacks"):
        future = frame.f_locals.get("self")
    elif frame.f_code is asyncio.Handle._run.__code__:
        handle = frame.f_locals.get("self")
        # A task that the future resumes receives the error, and may have handled it.
        if handle and handle._args and asyncio.current_task(handle._loop) is None:
            future = handle._args[0]
    if not isinstance(future, Future | asyncio.Future):
        return None
    if future.cancelled():  # One object, so that a file that the callback opens can commit.
        error = getattr(future, _CANCELLATION_ATTRIBUTE, CancelledError())
        setattr(future, _CANCELLATION_ATTRIBUTE, error)
        return error
    return getattr(future, "_exception", None)  # `exception()` would suppress asyncio's log of it.


def _list_exceptions() -> list[BaseException]:
    """Return the exceptions that are being handled, or are passed to an `__exit__`."""
    candidates: list[object] = [sys.exception()]
    main_thread = threading.main_thread()
    is_exit_handler = threading.current_thread() is main_thread and not main_thread.is_alive()
    if is_exit_handler and not hasattr(sys, "ps1"):  # An interactive session survives exceptions.
        candidates += [getattr(sys, "last_exc", None), *_exit_errors[:1]]
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        # The outermost frame can be that of `sys.excepthook`.
        if frame.f_code.co_name in ("__exit__", "__aexit__") or frame.f_back is None:
            candidates += list_arguments(frame)
        if is_exception_hook(frame):  # It may have deleted its arguments.
            candidates.append(getattr(sys, "last_exc", None))
        candidates.append(_find_callback_error(frame))
    return [item for item in candidates if isinstance(item, BaseException)]


@dataclass(eq=False)
class _WriteFailure:
    file_id: int
    error: BaseException
    is_from_callback: bool  # `error` is that of a future, whose callback has submitted a task.


def _list_write_failures() -> list[_WriteFailure]:
    """Return the open files that a `close` by the caller would discard, with the reasons."""
    if not _detectors:
        return []
    exceptions = _list_exceptions()
    if not (exceptions or _write_failures.get_items()):
        return []  # Each submission calls this, so it must not visit every open file.
    detectors = [detector for item in _detectors.valuerefs() if (detector := item())]
    errors = {
        item.file_id: item.select_exception(exceptions, is_submitter=True) for item in detectors
    }
    callback_error_ids = {
        id(_find_callback_error(frame)) for frame, _ in traceback.walk_stack(sys._getframe())
    }
    callback_error_ids.update(
        id(item.error) for item in _write_failures.get_items() if item.is_from_callback
    )
    return [
        _WriteFailure(file_id, error, id(error) in callback_error_ids)
        for file_id, error in errors.items()
        if error is not None
    ]


_write_failures = DelegatedSet(_list_write_failures)


def _get_raise_id(error: BaseException) -> tuple[int, int]:
    """Return an id of `error`, and a hash that changes if any thread raises `error` again."""
    entries = [(id(frame), line) for frame, line in traceback.walk_tb(error.__traceback__)]
    return vars(error).setdefault(_ID_ATTRIBUTE, secrets.randbits(63)), hash(tuple(entries))


def _list_traceback_entries(error: BaseException) -> list[TracebackType]:
    entries, entry = [], error.__traceback__
    while entry is not None:
        entries.append(entry)
        entry = entry.tb_next
    return entries


def _is_leaving_block(error: BaseException, earlier_entries: set[TracebackType]) -> bool:
    """Return whether `error` was raised again in the `with` block that the caller is ending.

    Each thread that receives `error` adds to its traceback, so only the block's callers count.
    """
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1))]
    for index, frame in enumerate(frames):
        if frame.f_code.co_name in ("__exit__", "__aexit__"):
            return any(item is error or item is ... for item in list_arguments(frame)) and any(
                entry not in earlier_entries and entry.tb_frame in frames[index + 1 :]
                for entry in _list_traceback_entries(error)
            )
    return False


def _list_handled_ids() -> list[tuple[int, int]]:
    """Return the raise ids of the exceptions that the caller and its submitters are handling."""
    ids = list(_handled_ids.get_items())
    if (error := sys.exception()) is not None:
        ids.append(_get_raise_id(error))
    return ids


_handled_ids: DelegatedSet[tuple[int, int]] = DelegatedSet(_list_handled_ids)


class FailureDetector:
    """Tracks one file from its `open` until `stop_tracking`."""

    def __init__(self) -> None:
        _monitor_exit()
        self.file_id = next(_file_ids)
        self.has_writes = False
        self._exceptions_at_open = _list_exceptions()
        self._earlier_entries = {
            entry for error in self._exceptions_at_open for entry in _list_traceback_entries(error)
        }
        self._earlier_raise_ids = {
            *_handled_ids.get_items(),
            *map(_get_raise_id, self._exceptions_at_open),
        }
        self._earlier_job_errors: list[BaseException] = []
        _detectors[self.file_id] = self

    def enter_block(self) -> None:
        """A job that writes the whole file in `with` is independent of the jobs before it."""
        if not self.has_writes:
            self._earlier_job_errors = [
                item.error
                for item in _write_failures.get_items()
                if item.file_id == self.file_id and item.is_from_callback
            ]

    def select_exception(
        self, exceptions: list[BaseException], *, is_submitter: bool = False
    ) -> BaseException | None:
        """Return an exception since the `open`, among `exceptions` or of the caller's submitter."""
        earlier_ids = set(map(id, self._exceptions_at_open))
        if is_submitter:  # It may still be in the handler that submitted the `open`.
            error_ids = {error_id for error_id, _ in self._earlier_raise_ids}
            earlier_ids.update(
                id(item) for item in exceptions if _get_raise_id(item)[0] in error_ids
            )
        errors = [
            error
            for error in exceptions
            if _get_raise_id(error) not in self._earlier_raise_ids
            and (id(error) not in earlier_ids or _is_leaving_block(error, self._earlier_entries))
        ]
        ignored_ids = set(map(id, self._earlier_job_errors if self.has_writes else ()))
        errors += [
            item.error
            for item in _write_failures.get_items()
            if item.file_id == self.file_id and id(item.error) not in ignored_ids
        ]
        return errors[0] if errors else None

    def find_exception(self) -> BaseException | None:
        """Return the exception, if any, because of which the caller's `close` must not commit."""
        return self.select_exception(_list_exceptions())

    def stop_tracking(self) -> None:
        _detectors.pop(self.file_id, None)

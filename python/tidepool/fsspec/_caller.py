"""The unit of execution that reads a file and then writes it."""

import asyncio
import contextlib
import itertools
import threading
import weakref
from contextvars import Context, ContextVar
from typing import Any

from tidepool._call_stack import find_caller_variables

_caller_ids = itertools.count(1)


class Caller:
    """A thread, an asyncio task, or one work item of a `ThreadPoolExecutor`."""

    def __init__(self, predecessor: "Caller | None" = None) -> None:
        # For a work item, the task that has submitted it, or the first item of its thread.
        self.origin: Caller | None = predecessor and (predecessor.origin or predecessor)
        self.id = next(_caller_ids)
        # By dataset, the process's count of conflicts after this caller's last one.
        self.conflict_counts: dict[str, int] = {}


_main_caller = Caller()
_context_caller: ContextVar[tuple[weakref.ref[Any], Caller]] = ContextVar("tidepool_caller")


def _find_task() -> object | None:
    with contextlib.suppress(RuntimeError):  # This thread has no running event loop.
        return asyncio.current_task()
    return None


def _find_work_item() -> Any:
    if threading.current_thread() is threading.main_thread():
        return None
    return (find_caller_variables("_WorkItem.run") or {}).get("self")


def get_caller() -> Caller:
    executor = _find_task() or _find_work_item() or threading.current_thread()
    if executor is threading.main_thread():
        return _main_caller
    entry = _context_caller.get(None)
    if entry is None or entry[0]() is not executor:
        predecessor = entry[1] if entry and _find_task() is None else None
        _context_caller.set(entry := (weakref.ref(executor), Caller(predecessor)))
    return entry[1]


def get_creator() -> Caller:
    """Return the caller that a new file system instance belongs to.

    zarr creates one in a task of its own, with a copy of its caller's context. A context that
    names no caller counts as the main thread's.
    """
    if _find_task() is None:
        return get_caller()
    entry = _context_caller.get(None)
    return entry[1] if entry else _main_caller


def is_native_thread() -> bool:
    """Return whether native code, such as pyarrow's, has started this thread."""
    return isinstance(threading.current_thread(), threading._DummyThread)


def is_delegated_by_task() -> bool:
    """Return whether this is a call by `asyncio.to_thread`, as each of zarr's is."""
    function = getattr(getattr(_find_work_item(), "fn", None), "func", None)
    return isinstance(getattr(function, "__self__", None), Context)

"""The unit of execution that reads a file and then writes it."""

import asyncio
import contextlib
import inspect
import threading
import weakref
from contextvars import Context, ContextVar
from typing import Any, NamedTuple

from tidepool._call_stack import find_caller_variables
from tidepool._delegation import DelegatedSet, sequence_numbers, task_start_numbers

# These run an event loop for the blocking calls of other threads.
_LIBRARY_THREAD_NAMES = ("zarr_io", "fsspecIO")


class Caller:
    """A thread, an asyncio task, or one work item of a `ThreadPoolExecutor`."""

    def __init__(self, predecessor: "Caller | None" = None) -> None:
        # For a work item, the task that has submitted it, or the first item of its thread.
        self.origin: Caller | None = predecessor and (predecessor.origin or predecessor)
        self.id = next(sequence_numbers)
        # By dataset, the sequence number of this caller's last conflict.
        self.last_conflicts: dict[str, int] = {}


_main_caller = Caller()
_context_caller: ContextVar[tuple[weakref.ref[Any], Caller]] = ContextVar("tidepool_caller")
_task_submitters: weakref.WeakKeyDictionary[object, Caller] = weakref.WeakKeyDictionary()
_thread_state = threading.local()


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


class Submission(NamedTuple):
    """One call that has handed work to another thread, such as an assignment to a zarr array."""

    submitter: Caller
    id: int


def _find_gathering_task(task: Any) -> Any:
    """Return the task that awaits `task`, directly or through `asyncio.gather`, or None."""
    for callback, _ in getattr(task, "_callbacks", None) or ():
        if isinstance(parent := getattr(callback, "__self__", None), asyncio.Task):
            return parent
        if getattr(callback, "__qualname__", "") == "gather.<locals>._done_callback":
            return _find_gathering_task(inspect.getclosurevars(callback).nonlocals.get("outer"))
    return None


def _get_module_name(coroutine: object) -> str:
    frame = getattr(coroutine, "cr_frame", None)
    return str(frame.f_globals.get("__name__")) if frame else ""


def _find_zarr_submission(task: Any) -> Submission | None:
    """If `task` is one of zarr's subtasks, return the `AsyncArray` call that it is part of."""
    parent = task
    while parent and _get_module_name(parent.get_coro()) == "zarr.core.common":
        parent = _find_gathering_task(parent)
    if parent is None or parent is task:
        return None
    call = parent.get_coro()
    while call and not _get_module_name(call).startswith("zarr."):
        call = getattr(call, "cr_await", None)
    call_id = _task_submitters.setdefault(call, Caller()).id if call else next(sequence_numbers)
    return Submission(_task_submitters.setdefault(parent, Caller()), call_id)


def _create_submission() -> list[Submission]:
    if threading.current_thread().name in _LIBRARY_THREAD_NAMES:
        return list(_submissions.get_items())
    if zarr_submission := _find_zarr_submission(_find_task()):
        return [zarr_submission]
    # `get_caller` would store a caller in the context, which the submitted task then inherits.
    if executor := _find_task() or _find_work_item():
        submitter = _task_submitters.setdefault(executor, Caller())
    elif threading.current_thread() is threading.main_thread():
        submitter = _main_caller
    else:
        submitter = vars(_thread_state).setdefault("submitter", Caller())
    return [Submission(submitter, next(sequence_numbers))]


_submissions: DelegatedSet[Submission] = DelegatedSet(_create_submission)


def find_submission() -> Submission | None:
    return next(iter(_submissions.get_items()), None)


def get_start_number(caller: Caller) -> int:
    """Return the sequence number at which the program has started the current work of `caller`."""
    if task := _find_task():
        return task_start_numbers.get(task, caller.id)
    submission = find_submission()
    return submission.id if submission else caller.id


def _is_only_pool_thread() -> bool:
    variables = find_caller_variables("_worker") or {}
    pool = variables["executor_reference"]() if "executor_reference" in variables else None
    return getattr(pool, "_max_workers", None) == 1


def find_io_work_item() -> Caller | None:
    """Return the current work item, if its pool has one thread."""
    is_work_item = not _find_task() and _find_work_item()
    return get_caller() if is_work_item and _is_only_pool_thread() else None


def get_sequential_caller() -> Caller:
    """Return the caller that reads and writes are attributed to.

    The calls that one submitter hands to a single I/O thread are as ordered as its own.
    """
    thread = threading.current_thread()
    if thread is threading.main_thread() or not (submission := find_submission()):
        return get_caller()
    if thread.name in _LIBRARY_THREAD_NAMES:
        return submission.submitter
    if _find_task() or not _is_only_pool_thread():
        return get_caller()
    callers: weakref.WeakKeyDictionary[Caller, Caller] = vars(_thread_state).setdefault(
        "callers", weakref.WeakKeyDictionary()
    )
    return callers.setdefault(submission.submitter, get_caller())


def get_creator() -> Caller:
    """Return the caller that a new file system instance belongs to.

    zarr creates one in a task of its own, with a copy of its caller's context. A context that
    names no caller counts as the main thread's.
    """
    if _find_task() is None:
        return get_sequential_caller()
    entry = _context_caller.get(None)
    return entry[1] if entry else _main_caller


def is_native_thread() -> bool:
    """Return whether native code, such as pyarrow's, has started this thread."""
    return isinstance(threading.current_thread(), threading._DummyThread)


def is_delegated_by_task() -> bool:
    """Return whether this is a call by `asyncio.to_thread`, as each of zarr's is."""
    function = getattr(getattr(_find_work_item(), "fn", None), "func", None)
    return isinstance(getattr(function, "__self__", None), Context)

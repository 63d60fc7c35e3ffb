"""State that a caller passes on to the threads, pool tasks and coroutines that it starts.

The standard library keeps no link from a task to its submitter, and has no hook at submission. The
first file system instance or draft therefore wraps its entry points.
journal/fsspec-delegation.md has the alternatives.
"""

import asyncio
import concurrent.futures
import contextlib
import functools
import inspect
import itertools
import sys
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from contextvars import ContextVar
from multiprocessing.pool import ThreadPool
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

# A first draft must need no import, since the process may have dropped its privileges by then.
with contextlib.suppress(RuntimeError):  # The main thread has ended.
    import concurrent.futures.thread

type Function = Callable[..., Any]

_STATE_ATTRIBUTE = "_tidepool_delegated_state"  # Of a thread, whose class may be unhashable.
_POOL_METHODS = (
    "apply_async",
    "imap",
    "imap_unordered",
    "map",
    "map_async",
    "starmap",
    "starmap_async",
)
_POOL_MODULE_SUFFIXES = (
    "concurrent.futures.thread",
    "concurrent.futures.process",
    "multiprocessing.pool",
    "multiprocess.pool",
    "anyio._backends._asyncio",  # This pool and the next run a task in its submitter's context.
    "trio._core._thread_cache",
)


class _State(NamedTuple):
    sequence_number: int
    items: dict["DelegatedSet[Any]", frozenset[Any]]


_EMPTY_STATE = _State(0, {})
sequence_numbers = itertools.count(1)  # Orders this process's submissions and file accesses.
task_start_numbers: WeakKeyDictionary[object, int] = WeakKeyDictionary()  # By asyncio task.
_sets: list["DelegatedSet[Any]"] = []
_coroutine_state: ContextVar[_State] = ContextVar("tidepool_delegated_state")


class DelegatedSet[T]:
    """The items that `list_items` returned in the caller that started the current task."""

    def __init__(self, list_items: Callable[[], Iterable[T]]) -> None:
        self.list_items = list_items
        _sets.append(self)

    def get_items(self) -> frozenset[T]:
        # A coroutine's context can run in a pool's task, and a pool's task can run a coroutine.
        states = _coroutine_state.get(_EMPTY_STATE), _get_thread_state()
        return max(states, key=lambda state: state.sequence_number).items.get(self, frozenset())


def _get_thread_state() -> _State:
    return getattr(threading.current_thread(), _STATE_ATTRIBUTE, _EMPTY_STATE)


def _capture_state() -> _State:
    items = {key: value for key in _sets if (value := frozenset(key.list_items()))}
    return _State(next(sequence_numbers), items)


def _bind_state(function: Function) -> Function:
    if not callable(function) or not (state := _capture_state()).items:
        return function

    def run_task(*arguments: Any, **options: Any) -> Any:
        previous_state = _get_thread_state()
        setattr(threading.current_thread(), _STATE_ATTRIBUTE, state)
        try:
            return function(*arguments, **options)
        finally:
            setattr(threading.current_thread(), _STATE_ATTRIBUTE, previous_state)

    # `func` identifies a call by `asyncio.to_thread`.
    return functools.update_wrapper(run_task, function, assigned=("func",), updated=())


def get_target_module(thread_or_process: object) -> str:
    target = getattr(thread_or_process, "_target", None)
    is_python_function = inspect.isfunction(target) or inspect.ismethod(target)
    return str(getattr(target if is_python_function else type(thread_or_process), "__module__", ""))


def is_pool_worker(thread_or_process: object) -> bool:
    """Return whether it runs the tasks of any submitter, regardless of who has started it."""
    return get_target_module(thread_or_process).endswith(_POOL_MODULE_SUFFIXES)


def wrap_executor_tasks(type_name: str, bind_task: Callable[[Function], Function]) -> None:
    """Pass the function of each task of a `concurrent.futures` executor through `bind_task`."""
    try:
        executor_type = getattr(concurrent.futures, type_name)
    except RuntimeError:  # Its module cannot be imported after the main thread has ended.
        return
    submit = executor_type.submit

    @functools.wraps(submit)
    def submit_task(self: Any, function: Function, /, *arguments: Any, **options: Any) -> Any:
        return submit(self, bind_task(function), *arguments, **options)

    executor_type.submit = submit_task


def wrap_pool_tasks(pool_type: Any, bind_task: Callable[[Function], Function]) -> None:
    """Pass the function of each task of a `multiprocessing` pool through `bind_task`."""

    def wrap_method(method: Function) -> Function:
        @functools.wraps(method)
        def submit_tasks(self: Any, func: Function, *arguments: Any, **options: Any) -> Any:
            for name in options.keys() & {"callback", "error_callback"}:
                options[name] = _bind_state(options[name])
            callbacks = map(_bind_state, arguments[2:])
            return method(self, bind_task(func), *arguments[:2], *callbacks, **options)

        return submit_tasks

    for name in _POOL_METHODS:
        setattr(pool_type, name, wrap_method(getattr(pool_type, name)))


def _start_coroutine(start: Function, /, *arguments: Any, **options: Any) -> Any:
    token = _coroutine_state.set(_capture_state())  # The coroutine gets a copy of the context.
    try:
        return start(*arguments, **options)
    finally:
        _coroutine_state.reset(token)


def _wrap_scheduling(schedule: Function, callback_index: int) -> Function:
    """Bind a callback of an event loop to its submitter's state, during an exception."""

    @functools.wraps(schedule)
    def schedule_callback(*arguments: Any, **options: Any) -> Any:
        # The steps of a task and the callbacks of a future have the context of an earlier caller.
        is_new_work = sys.exception() is not None and options.get("context") is None
        if is_new_work and len(arguments) > callback_index:
            callback = _bind_state(arguments[callback_index])
            arguments = (*arguments[:callback_index], callback, *arguments[callback_index + 1 :])
        return schedule(*arguments, **options)

    return schedule_callback


@functools.cache
def install_thread_hooks() -> None:
    start, run_coroutine = threading.Thread.start, asyncio.run_coroutine_threadsafe
    create_task, add_done_callback = asyncio.BaseEventLoop.create_task, Future.add_done_callback

    @functools.wraps(start)
    def start_thread(self: threading.Thread) -> None:
        if not is_pool_worker(self) and (state := _capture_state()).items:
            setattr(self, _STATE_ATTRIBUTE, state)
        start(self)

    @functools.wraps(run_coroutine)
    def submit_coroutine(*arguments: Any, **options: Any) -> Any:
        return _start_coroutine(run_coroutine, *arguments, **options)

    @functools.wraps(create_task)
    def start_task(*arguments: Any, **options: Any) -> Any:
        if sys.exception() is None:  # The task shares the rest of the state with its creator.
            task = create_task(*arguments, **options)
        else:
            task = _start_coroutine(create_task, *arguments, **options)
        task_start_numbers[task] = next(sequence_numbers)
        return task

    @functools.wraps(add_done_callback)
    def add_callback(self: Future[Any], fn: Function) -> None:
        add_done_callback(self, _bind_state(fn))

    threading.Thread.start = start_thread  # type: ignore[method-assign]
    asyncio.BaseEventLoop.create_task = start_task  # type: ignore[method-assign]
    Future.add_done_callback = add_callback  # type: ignore[method-assign]
    asyncio.run_coroutine_threadsafe = submit_coroutine
    for name, index in (("call_soon", 1), ("call_soon_threadsafe", 1), ("call_at", 2)):
        schedule = getattr(asyncio.BaseEventLoop, name)
        setattr(asyncio.BaseEventLoop, name, _wrap_scheduling(schedule, index))
    wrap_executor_tasks("ThreadPoolExecutor", _bind_state)
    wrap_pool_tasks(ThreadPool, _bind_state)

"""State that a caller passes on to the threads, pool tasks and coroutines that it starts.

The standard library keeps no link from a task to its submitter, and has no hook at submission. The
first write therefore wraps its entry points. journal/fsspec-delegation.md gives the alternatives.
"""

import asyncio
import functools
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from multiprocessing.pool import ThreadPool
from typing import Any

type Function = Callable[..., Any]
type _State = dict[DelegatedSet[Any], frozenset[Any]]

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
    "loky.process_executor",
)

_sets: list["DelegatedSet[Any]"] = []
_coroutine_state: ContextVar[_State] = ContextVar("tidepool_delegated_state")


class DelegatedSet[T]:
    """The items that `list_items` returned in the caller that started the current task."""

    def __init__(self, list_items: Callable[[], Iterable[T]]) -> None:
        self.list_items = list_items
        _sets.append(self)

    def get_items(self) -> frozenset[T]:
        state: _State = _coroutine_state.get(
            getattr(threading.current_thread(), _STATE_ATTRIBUTE, {})
        )
        return state.get(self, frozenset())


def _capture_state() -> _State:
    return {item_set: items for item_set in _sets if (items := frozenset(item_set.list_items()))}


def _bind_state(function: Function) -> Function:
    if not (state := _capture_state()):
        return function

    def run_task(*arguments: Any, **options: Any) -> Any:
        setattr(threading.current_thread(), _STATE_ATTRIBUTE, state)
        try:
            return function(*arguments, **options)
        finally:
            setattr(threading.current_thread(), _STATE_ATTRIBUTE, {})

    # `func` identifies a call by `asyncio.to_thread`.
    return functools.update_wrapper(run_task, function, assigned=("func",), updated=())


def is_pool_worker(thread_or_process: object) -> bool:
    """Return whether it runs the tasks of any submitter, regardless of who has started it."""
    target = getattr(thread_or_process, "_target", None) or thread_or_process
    return str(getattr(target, "__module__", "")).endswith(_POOL_MODULE_SUFFIXES)


def wrap_executor_tasks(executor_type: Any, bind_task: Callable[[Function], Function]) -> None:
    """Pass the function of each task of a `concurrent.futures` executor through `bind_task`."""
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
            return method(self, bind_task(func), *arguments, **options)

        return submit_tasks

    for name in _POOL_METHODS:
        setattr(pool_type, name, wrap_method(getattr(pool_type, name)))


@functools.cache
def install_thread_hooks() -> None:
    start, run_coroutine = threading.Thread.start, asyncio.run_coroutine_threadsafe

    @functools.wraps(start)
    def start_thread(self: threading.Thread) -> None:
        if not is_pool_worker(self) and (state := _capture_state()):
            setattr(self, _STATE_ATTRIBUTE, state)
        start(self)

    @functools.wraps(run_coroutine)
    def submit_coroutine(*arguments: Any, **options: Any) -> Any:
        token = _coroutine_state.set(_capture_state())  # The coroutine gets a copy of the context.
        try:
            return run_coroutine(*arguments, **options)
        finally:
            _coroutine_state.reset(token)

    threading.Thread.start = start_thread  # type: ignore[method-assign]
    asyncio.run_coroutine_threadsafe = submit_coroutine
    wrap_executor_tasks(ThreadPoolExecutor, _bind_state)
    wrap_pool_tasks(ThreadPool, _bind_state)

"""Gives each call of `dcp.save` and `dcp.async_save` an identity, and orders a process's calls.

PyTorch first calls a storage writer after steps that can fail on one rank or take arbitrarily long,
on another thread or in another process. This module therefore wraps the first step of both
functions, and the step that starts a background save. Saves with other writers only report
their end. See journal/bugs/failed-staging-mixes-later-checkpoints.md.
"""

import abc
import concurrent.futures
import contextlib
import dataclasses
import functools
import os
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import ContextVar
from pathlib import Path
from typing import Any, NamedTuple, cast

import torch.distributed as dist
from torch.distributed.checkpoint import state_dict_saver
from torch.distributed.checkpoint._async_process_executor import (
    _ProcessBasedAsyncCheckpointExecutor,
)
from torch.distributed.checkpoint._async_thread_executor import _ThreadBasedAsyncCheckpointExecutor
from torch.distributed.checkpoint.api import CheckpointException
from torch.distributed.checkpoint.metadata import Metadata
from torch.distributed.checkpoint.staging import DefaultStager
from torch.distributed.checkpoint.storage import StorageWriter

from tidepool._call_stack import has_signal_handler
from tidepool.errors import TidepoolError
from tidepool.torch._checkpoint.conflicts import ConflictCheck
from tidepool.torch._checkpoint.drafts import (
    COMMIT_ATTRIBUTE,
    UnconfirmedCommit,
    unconfirmed_commits,
)
from tidepool.torch._checkpoint.staging import (
    require_default_stager_support,
    wait_for_queued_kernels,
)

type StateDict = dict[str, Any]

# The version number in the result of a save, which is all that a checkpoint process returns.
VERSION_ATTRIBUTE = "tidepool_version"
# `dcp.async_save` runs each thread-based save on a new thread with this name prefix.
_ASYNC_SAVE_THREAD_PREFIX = "AsyncCheckpointExecutor"
_THREAD_POLL_SECONDS = 1.0


class SaveIdentity(NamedTuple):
    """Equal on the ranks of one save."""

    dataset: str
    draft: str | None
    call_number: int  # Among the saves of the process group, or 0 without one.


@dataclasses.dataclass
class SaveCall:
    """One rank's call of a save function."""

    identity: SaveIdentity
    config_path: Path
    conflict_check: ConflictCheck
    unconfirmed_commit: UnconfirmedCommit | None = None  # For a checkpoint process.
    failure: str | None = None  # A formatted traceback, which can always be pickled.
    failure_class: type[TidepoolError] = TidepoolError
    interruption: Exception | None = None  # A signal handler's, which `async_save` also raises.

    @contextlib.contextmanager
    def defer_errors(self) -> Iterator[None]:
        """Postpone an error to the save's first collective, where it fails every rank."""
        try:
            yield
        except Exception as error:
            self.failure = traceback.format_exc().rstrip()
            if type(error).__module__ == TidepoolError.__module__:
                self.failure_class = cast(type[TidepoolError], type(error))
            if has_signal_handler([frame for frame, _ in traceback.walk_tb(error.__traceback__)]):
                self.interruption = error

    def raise_deferred_error(self) -> None:
        if self.failure:
            raise self.failure_class(f"the save failed before it wrote any data: {self.failure}")


class OrderedWriter(StorageWriter):
    """A writer whose saves this module identifies and orders."""

    @abc.abstractmethod
    def create_call(self, checkpoint_id: Any, call_number: int) -> SaveCall:
        """Describe a save that the current thread has just requested."""


class _StagedState(dict[str, Any]):
    """Carries the call of an `async_save` to the thread or process that writes its state."""

    call: SaveCall


class _StagedStateFuture(Future[StateDict]):
    """Computes its result on the background thread that requests it."""

    def __init__(self, call: SaveCall, state: StateDict | Future[StateDict]) -> None:
        super().__init__()
        self._call = call
        self._staged = state

    def result(self, timeout: float | None = None) -> StateDict:
        state = _StagedState()
        state.call = self._call
        with self._call.defer_errors():
            staged = self._staged
            state.update(staged.result(timeout) if isinstance(staged, Future) else staged)
        return state


class _SaveExecutor(ThreadPoolExecutor):
    """Reports the end of its one save.

    Its thread exits only after a step of `async_save` that a signal handler can postpone forever.
    """

    def submit(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Future[Any]:
        def run_save() -> Any:
            try:
                return function(*args, **kwargs)
            finally:
                _get_end_event(threading.current_thread()).set()

        return super().submit(run_save)


_end_events: weakref.WeakKeyDictionary[threading.Thread, threading.Event] = (
    weakref.WeakKeyDictionary()
)
current_call: ContextVar[SaveCall | None] = ContextVar("save_call", default=None)
_call_counts: weakref.WeakKeyDictionary[dist.ProcessGroup, int] = weakref.WeakKeyDictionary()
_process_saves: dict[Future[Metadata], SaveCall] = {}
os.register_at_fork(after_in_child=_process_saves.clear)


def take_current_call() -> SaveCall | None:
    call = current_call.get()
    current_call.set(None)
    return call


def _get_end_event(thread: threading.Thread) -> threading.Event:
    return _end_events.setdefault(thread, threading.Event())


def wait_for_earlier_threads() -> None:
    """Wait for each thread-based `async_save` of this process that started before this save.

    Otherwise an older state could commit last and become `latest`, and the ranks could match the
    collectives of different saves.
    """
    for thread in threading.enumerate():  # In start order.
        if thread.name.startswith(_ASYNC_SAVE_THREAD_PREFIX):
            has_ended = _get_end_event(thread)
            if thread is threading.current_thread() and not has_ended.is_set():
                return
            # A thread never starts while a signal handler interrupts its `start`.
            while not has_ended.wait(_THREAD_POLL_SECONDS) and thread.is_alive():
                pass


def _wait_for_process_saves() -> None:
    """PyTorch's pipe to its checkpoint process supports only one request at a time."""
    for future, call in _process_saves.copy().items():
        key = call.config_path, call.identity.dataset
        with contextlib.suppress(concurrent.futures.CancelledError):
            if (error := future.exception()) is None:
                unconfirmed_commits.pop(key, None)
            elif isinstance(error, CheckpointException):
                for cause, _ in error.failures.values():
                    if commit := getattr(cause, COMMIT_ATTRIBUTE, None):
                        unconfirmed_commits[key] = commit
        _process_saves.pop(future, None)


def _record_process_save(call: SaveCall, future: Future[Metadata]) -> None:
    if not future.cancelled() and future.exception() is None:
        metadata = future.result()
        call.conflict_check.record_saved_version(getattr(metadata, VERSION_ATTRIBUTE), metadata)


def _begin_call(writer: OrderedWriter, arguments: dict[str, Any]) -> SaveCall:
    """Number the call that has `arguments`, and wait for the saves that it must not overlap."""
    call_number = 0
    if dist.is_initialized() and not arguments["no_dist"]:
        group: Any = arguments["process_group"] or dist.group.WORLD
        call_number = _call_counts[group] = _call_counts.get(group, 0) + 1
    call = writer.create_call(arguments["checkpoint_id"], call_number)
    _wait_for_process_saves()
    checkpointer_type = arguments.get("async_checkpointer_type")
    is_process_based = checkpointer_type == state_dict_saver.AsyncCheckpointerType.PROCESS
    # Another stager may reuse the buffers from which an earlier save still writes.
    if is_process_based or arguments.get("async_stager", writer) is not writer:
        wait_for_earlier_threads()
    if is_process_based:
        call.unconfirmed_commit = unconfirmed_commits.get((call.config_path, call.identity.dataset))
    return call


def _wrap_first_step(function: Callable[[StateDict], StateDict]) -> Any:
    @functools.wraps(function)
    def collect_state(state_dict: StateDict) -> StateDict:
        arguments = sys._getframe(1).f_locals  # Of `save` or `async_save`.
        if not isinstance(writer := arguments.get("storage_writer"), OrderedWriter):
            return function(state_dict)
        if isinstance(state_dict, _StagedState):
            call = state_dict.call
        else:
            call = _begin_call(writer, arguments)
        state = function(state_dict)
        if isinstance(arguments.get("async_stager"), DefaultStager):
            with call.defer_errors():
                require_default_stager_support(state)
                wait_for_queued_kernels(state)
        current_call.set(call)
        return state

    return collect_state


def _wrap_executor(executor_class: Any) -> None:
    method = executor_class.execute_save

    @functools.wraps(method)
    def execute_save(executor: Any, staging_future_or_state_dict: Any, **options: Any) -> Any:
        if executor_class is _ThreadBasedAsyncCheckpointExecutor:
            executor._executor = _SaveExecutor(1, _ASYNC_SAVE_THREAD_PREFIX)
        is_ordered = isinstance(options.get("storage_writer"), OrderedWriter)
        if not (is_ordered and (call := take_current_call())):
            return method(executor, staging_future_or_state_dict, **options)
        options["checkpoint_id"] = None  # `create_call` has applied it.
        interruption, call.interruption = call.interruption, None
        future = method(executor, _StagedStateFuture(call, staging_future_or_state_dict), **options)
        if executor_class is _ProcessBasedAsyncCheckpointExecutor:
            _process_saves[future] = call
            future.add_done_callback(functools.partial(_record_process_save, call))
        if interruption is not None:  # The started save fails on all ranks, which stay in step.
            raise interruption
        return future

    executor_class.execute_save = execute_save


state_dict_saver._stateful_to_state_dict = _wrap_first_step(
    state_dict_saver._stateful_to_state_dict
)
_wrap_executor(_ThreadBasedAsyncCheckpointExecutor)
_wrap_executor(_ProcessBasedAsyncCheckpointExecutor)

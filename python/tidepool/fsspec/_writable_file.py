"""The file that fsspec's `open` returns for writing."""

import asyncio
import contextlib
import itertools
import os
import sys
import threading
import traceback
import warnings
import weakref
from concurrent.futures import CancelledError, Future
from dataclasses import dataclass
from types import FrameType
from typing import Any, Self

from fsspec.compression import compr

from tidepool._buffers import BufferLike, get_buffer
from tidepool._call_stack import list_arguments
from tidepool._finalizers import call_natively
from tidepool.errors import ConflictError
from tidepool.files import DiscardableFile, ObjectWriter
from tidepool.fsspec._arrow_copy import report_close_error
from tidepool.fsspec._delegation import DelegatedSet, install_thread_hooks

_CANCELLATION_ATTRIBUTE = "_tidepool_cancellation"
_file_ids = itertools.count()
_files: weakref.WeakValueDictionary[int, "WritableFile"] = weakref.WeakValueDictionary()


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
        candidates.append(getattr(sys, "last_exc", None))
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        if frame.f_code.co_name in ("__exit__", "__aexit__"):
            candidates += list_arguments(frame)
        candidates.append(_find_callback_error(frame))
    return [item for item in candidates if isinstance(item, BaseException)]


@dataclass(eq=False)
class _WriteFailure:
    file_id: int
    error: BaseException
    is_from_callback: bool  # `error` is that of a future, whose callback has submitted a task.


def _list_write_failures() -> list[_WriteFailure]:
    """Return the open files that a `close` by the caller would discard, with the reasons."""
    files = [file for item in _files.valuerefs() if (file := item()) and not file.closed]
    if not files:
        return []
    exceptions = _list_exceptions()
    errors = {file._id: file._find_exception(exceptions) for file in files}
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


class WritableFile(DiscardableFile):
    """Streams one object into a draft. Only an explicit `close` without an exception adds it.

    `commit_scope` is left when the file ends, with an exception if the file is discarded.
    `close_scope` surrounds the addition of the object. After a failure, the file stays open and
    each `close` raises, because wrappers would skip the `close` of a closed file.
    """

    mode = "wb"

    def __init__(
        self,
        path: str,
        writer: ObjectWriter,
        compression: str | None,
        commit_scope: contextlib.AbstractContextManager[Any],
        close_scope: contextlib.AbstractContextManager[Any],
    ) -> None:
        super().__init__()
        self.path = path
        self._writer = writer
        self._commit_scope = commit_scope
        self._close_scope = close_scope
        self._exceptions_at_open = _list_exceptions()
        self._earlier_job_errors: list[BaseException] = []
        self._has_writes = False
        self._has_ended = False
        self._process_id = os.getpid()
        self._stream = compr[compression](writer, mode="w")
        self._position = writer.tell() if compression is None else 0
        self._id = next(_file_ids)
        _files[self._id] = self
        install_thread_hooks()

    def __enter__(self) -> Self:
        """A job that writes the whole file in `with` is independent of the jobs before it."""
        if not self._has_writes:
            failures = _write_failures.get_items()
            self._earlier_job_errors = [
                item.error
                for item in failures
                if item.file_id == self._id and item.is_from_callback
            ]
        return super().__enter__()

    def tell(self) -> int:
        return self._position

    def write(self, data: BufferLike) -> int:
        view = memoryview(get_buffer(data))
        self._require_not_discarded()
        self._has_writes = True
        try:
            self._stream.write(view)
        except BaseException:
            self.abort_write()  # An unknown part of `data` was written.
            raise
        self._position += view.nbytes
        return view.nbytes

    def _require_not_discarded(self) -> None:
        if self._has_ended and not self.closed:
            raise ConflictError(
                f"{self.path!r} was discarded after an error or a rollback: open and write it again"
            )

    def _find_exception(self, exceptions: list[BaseException]) -> BaseException | None:
        """Return an exception since the `open`, among `exceptions` or of the caller's submitter."""
        earlier_ids = set(map(id, self._exceptions_at_open))
        errors = [error for error in exceptions if id(error) not in earlier_ids]
        ignored_ids = set(map(id, self._earlier_job_errors if self._has_writes else ()))
        errors += [
            item.error
            for item in _write_failures.get_items()
            if item.file_id == self._id and id(item.error) not in ignored_ids
        ]
        return errors[0] if errors else None

    @call_natively
    def close(self) -> None:
        if self.closed:
            return
        if sys.is_finalizing():
            self.__del__()
            return
        if self._is_closed_by_finalizer(caller := sys._getframe().f_back):
            return  # The file stays open for an explicit `close`, or its own finalizer discards it.
        # `fsspec.open`, text wrappers and pandas call `close` after an exception in their block.
        if (error := self._find_exception(_list_exceptions())) is not None:
            message = f"{self.path!r} was closed during this exception, and is discarded"
            is_reported = self._has_ended or not isinstance(error, SystemExit | GeneratorExit)
            self.abort_write()
            if not is_reported:  # No traceback will show the note.
                warnings.warn(f"{error!r}: {message}", stacklevel=2)
            error.add_note(message)
            raise error
        try:
            self._commit_content()
        except Exception as commit_error:
            if caller is None:  # A native thread.
                report_close_error(self.path, commit_error)
            raise
        super().close()

    def _commit_content(self) -> None:
        self._require_not_discarded()
        self._has_ended = True
        with self._commit_scope, self._writer:
            if self._stream is not self._writer:
                self._stream.close()
            with self._close_scope:
                self._writer.close()

    def abort_write(self) -> None:
        """Discard the content, and make each later `write` and `close` raise."""
        if not self._has_ended:
            self._has_ended = True
            self._writer.discard()
            with contextlib.suppress(ValueError):  # A compressor fails to write its trailer.
                self._stream.close()
            self._commit_scope.__exit__(BaseException, None, None)

    def discard(self) -> None:
        super().close()
        self.abort_write()

    def __del__(self) -> None:
        is_unclosed = not self._has_ended and os.getpid() == self._process_id
        super().close()
        if is_unclosed:
            self.abort_write()
            warnings.warn(f"{self.path!r} was never closed, and is discarded", stacklevel=2)

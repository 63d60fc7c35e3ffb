"""The file that fsspec's `open` returns for writing."""

import contextlib
import os
import sys
import traceback
import warnings
from typing import Any, NamedTuple

from fsspec.compression import compr

from tidepool._buffers import BufferLike, get_buffer
from tidepool._call_stack import list_arguments
from tidepool.errors import ConflictError
from tidepool.files import DiscardableFile, ObjectWriter


class _CallContext(NamedTuple):
    exceptions: list[BaseException]  # Those that are being handled, or passed to an `__exit__`.
    is_in_finalizer: bool


def _inspect_callers() -> _CallContext:
    candidates: list[object] = [sys.exception()]
    is_in_finalizer = False
    for frame, _ in traceback.walk_stack(sys._getframe()):
        is_in_finalizer |= frame.f_code.co_name == "__del__"
        if frame.f_code.co_name in ("__exit__", "__aexit__"):
            candidates += list_arguments(frame)
    exceptions = [item for item in candidates if isinstance(item, BaseException)]
    return _CallContext(exceptions, is_in_finalizer)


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
        self.path = path
        self._writer = writer
        self._commit_scope = commit_scope
        self._close_scope = close_scope
        self._context_at_open = _inspect_callers()
        self._has_ended = False
        self._process_id = os.getpid()
        self._stream = compr[compression](writer, mode="w")
        self._position = writer.tell() if compression is None else 0

    def tell(self) -> int:
        return self._position

    def write(self, data: BufferLike) -> int:
        view = memoryview(get_buffer(data))
        self._require_not_discarded()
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

    def close(self) -> None:
        if self.closed:
            return
        if sys.is_finalizing():
            self._dealloc_warn(self)
            return
        context = _inspect_callers()
        if context.is_in_finalizer and not self._context_at_open.is_in_finalizer:
            self._dealloc_warn(self)
            return
        # `fsspec.open`, text wrappers and pandas call `close` after an exception in their block.
        for error in context.exceptions:
            if all(error is not other for other in self._context_at_open.exceptions):
                message = f"{self.path!r} was closed during this exception, and is discarded"
                is_reported = self._has_ended or not isinstance(error, SystemExit | GeneratorExit)
                self.abort_write()
                if not is_reported:  # No traceback will show the note.
                    warnings.warn(f"{error!r}: {message}", stacklevel=2)
                error.add_note(message)
                raise error
        self._require_not_discarded()
        self._has_ended = True
        with self._commit_scope, self._writer:
            if self._stream is not self._writer:
                self._stream.close()
            with self._close_scope:
                self._writer.close()
        super().close()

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

    def _dealloc_warn(self, _source: object) -> None:
        """Discard an unclosed file. `io.TextIOWrapper` calls this from its own finalizer.

        A finalizer cannot tell a failed writer from a finished one, nor report a failed commit.
        """
        is_unclosed = not self._has_ended and os.getpid() == self._process_id
        super().close()
        if is_unclosed:
            self.abort_write()
            warnings.warn(f"{self.path!r} was never closed, and is discarded", stacklevel=2)

    def __del__(self) -> None:
        self._dealloc_warn(self)

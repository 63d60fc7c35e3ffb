"""The file that fsspec's `open` returns for writing."""

import contextlib
import os
import sys
import warnings
from typing import Any

from fsspec.compression import compr

from tidepool._buffers import BufferLike, get_buffer
from tidepool.files import DiscardableFile, ObjectWriter


class WritableFile(DiscardableFile):
    """Streams one object into a draft. Only an explicit `close` without an exception adds it.

    `commit_scope` is left when the file ends, with an exception if the file is discarded.
    """

    mode = "wb"

    def __init__(
        self,
        path: str,
        writer: ObjectWriter,
        compression: str | None,
        commit_scope: contextlib.AbstractContextManager[Any],
    ) -> None:
        self.path = path
        self._writer = writer
        self._commit_scope = commit_scope
        self._exception_at_open = sys.exception()
        self._process_id = os.getpid()
        self._stream = compr[compression](writer, mode="w")
        self._position = writer.tell() if compression is None else 0

    def tell(self) -> int:
        return self._position

    def write(self, data: BufferLike) -> int:
        view = memoryview(get_buffer(data))
        self._stream.write(view)
        self._position += view.nbytes
        return view.nbytes

    def close(self) -> None:
        if self.closed:
            return
        # `fsspec.open`, text wrappers and pandas call `close` after an exception in their block.
        error = sys.exception()
        if error is not None and error is not self._exception_at_open:
            self.discard()
            error.add_note(f"{self.path!r} was closed during this exception, and is discarded")
            raise error
        super().close()
        with self._commit_scope, self._writer:
            self._stream.close()

    def discard(self) -> None:
        if not self.closed:
            super().close()
            self._writer.discard()
            with contextlib.suppress(ValueError):  # A compressor fails to write its trailer.
                self._stream.close()
            self._commit_scope.__exit__(BaseException, None, None)

    def _dealloc_warn(self, _source: object) -> None:
        """Discard an unclosed file. `io.TextIOWrapper` calls this from its own finalizer.

        A finalizer cannot tell a failed writer from a finished one, nor report a failed commit.
        """
        if not self.closed and os.getpid() == self._process_id:
            self.discard()
            warnings.warn(f"{self.path!r} was never closed, and is discarded", stacklevel=2)

    def __del__(self) -> None:
        self._dealloc_warn(self)

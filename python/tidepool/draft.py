"""Writes to an unpublished version."""

import contextlib
import os
from collections.abc import Iterable
from typing import NoReturn, Self

from tidepool import _native
from tidepool._buffers import BufferLike, get_buffer
from tidepool.errors import ConflictError, TidepoolError
from tidepool.files import ObjectWriter
from tidepool.records import VersionInfo


class Draft:
    """One writer's handle to an unpublished version. Thread-safe.

    Writes are buffered: only `finish` and `commit` promise durability. Leaving the `with` block
    commits a single-writer draft and finishes a named writer. After an exception in the block, a
    single-writer draft is aborted and a named writer stays unfinished, so nothing is published.
    """

    def __init__(self, native: _native.Draft, *, is_single_writer: bool) -> None:
        self.published: VersionInfo | None = None  # Set by a successful commit.
        self._native = native
        self._is_single_writer = is_single_writer
        self._is_aborted = False
        self._open_files: dict[ObjectWriter, str] = {}

    @property
    def name(self) -> str:
        return self._native.get_name()

    @property
    def handle(self) -> str:
        """Text with which `Client.join_draft` joins this attempt in another process."""
        return self._native.get_handle()

    def write(self, key: str, data: BufferLike) -> None:
        """Add a contiguous buffer, array or CPU tensor, which may be reused on return."""
        self._native.write(key, get_buffer(data))

    def open(self, key: str) -> ObjectWriter:
        """Return a binary file that streams one object. Close it before the draft ends."""
        file = ObjectWriter(self._native.create_object(key), on_close=self._open_files.pop)
        self._open_files[file] = key
        return file

    def write_file(self, key: str, path: str | os.PathLike[str]) -> None:
        self._native.write_file(key, path)

    def write_directory(self, directory: str | os.PathLike[str], prefix: str = "") -> None:
        """Add every file below `directory`, under `prefix` plus its relative path.

        A directory without any file raises `NotFoundError`.
        """
        self._native.write_directory(directory, prefix)

    def remove(self, key: str) -> None:
        """Omit an object of the base version, or one that this writer added. It must exist."""
        self._native.remove(key)

    def finish(self) -> None:
        """Make this writer's objects durable and accept no further writes."""
        self._require_files_closed()
        self._native.finish()

    def commit(self, writers: Iterable[str] = ()) -> VersionInfo:
        """Publish the objects of the finished `writers`, by default only those of this writer.

        Returns once the version is durable and visible. A retry returns the same version.
        """
        self._require_files_closed()
        self.published = self._native.commit(list(writers))
        return self.published

    def abort(self) -> None:
        """Abandon the attempt for every writer."""
        self._is_aborted = True
        self._native.abort()

    def _require_files_closed(self) -> None:
        if keys := list(self._open_files.values()):
            raise ConflictError(f"close the files of draft {self.name!r} first: {keys}")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if self.published or self._is_aborted:
            return
        if exception_type is None and self._is_single_writer:
            self.commit()
        elif exception_type is None:
            self.finish()
        elif self._is_single_writer:
            # The collector removes an abandoned draft, so the original exception takes priority.
            with contextlib.suppress(TidepoolError):
                self.abort()

    def __reduce__(self) -> NoReturn:
        raise TypeError("a Draft cannot be pickled: pass Draft.handle to Client.join_draft")

    def __repr__(self) -> str:
        return f"<tidepool.Draft {self.name}>"

"""The drafts behind fsspec writes, and the files and transactions that commit them."""

import contextlib
import itertools
import os
import secrets
import threading
from typing import Any, Self

from fsspec.transaction import Transaction

from tidepool._buffers import BufferLike
from tidepool.client import Client
from tidepool.draft import Draft
from tidepool.errors import (
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    TidepoolError,
)
from tidepool.files import DiscardableFile, ObjectWriter

_write_counter = itertools.count(1)
_write_stamps: dict[str, int] = {}


def get_write_stamp(dataset: str) -> int:
    """Return a number that changes when this process writes to `dataset` through fsspec."""
    return _write_stamps.get(dataset, 0)


def advance_write_stamp(dataset: str) -> None:
    _write_stamps[dataset] = next(_write_counter)


class PendingCommit:
    """Changes that become one version on top of the latest. The first change begins the draft.

    `operation` prefixes the draft's name. `options` are those of `Draft.commit`.
    """

    def __init__(self, client: Client, operation: str, **options: bool) -> None:
        self.draft: Draft | None = None
        self._client = client
        self._name = f"{operation}-{secrets.token_hex(8)}"
        self._options = options
        self._lock = threading.Lock()

    def get_draft(self, dataset: str, base: int | None = None) -> Draft:
        """Return the draft. If this call begins it, `base` selects what it can copy from."""
        with self._lock:
            if self.draft is None:
                try:
                    self.draft = self._client.publish(
                        dataset, draft=self._name, base=base or "latest"
                    )
                except NotFoundError:
                    if base:
                        raise
                    self.draft = self._client.publish(dataset, draft=self._name)
        if self.draft.dataset != dataset:
            raise InvalidArgumentError(
                f"one operation or transaction changes one dataset, got {self.draft.dataset!r} "
                f"and {dataset!r}"
            )
        return self.draft

    def commit(self) -> None:
        if self.draft is None:
            return
        try:
            self.draft.commit((), rebase=True, **self._options)
        except BaseException:
            self.abort()
            raise
        finally:
            advance_write_stamp(self.draft.dataset)

    def abort(self) -> None:
        # The collector removes an abandoned draft, so the original exception takes priority.
        with contextlib.suppress(TidepoolError):
            if self.draft is not None:
                self.draft.abort()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self.commit()
        else:
            self.abort()


class WritableFile(DiscardableFile):
    """Streams one object. `close` adds it to its draft, and then commits `pending` if set."""

    mode = "wb"

    def __init__(self, path: str, writer: ObjectWriter, pending: PendingCommit | None) -> None:
        self.path = path
        self._writer = writer
        self._pending = pending
        self._process_id = os.getpid()

    def tell(self) -> int:
        return self._writer.tell()

    def write(self, data: BufferLike) -> int:
        return self._writer.write(data)

    def close(self) -> None:
        if self.closed:
            return
        super().close()
        with self._pending or contextlib.nullcontext(), contextlib.ExitStack() as stack:
            stack.callback(self._writer.discard)
            if self._writer.closed:  # The cycle collector finalizes objects in any order.
                raise ConflictError(f"{self.path!r} was discarded: close a file to commit it")
            self._writer.close()

    def discard(self) -> None:
        if not self.closed:
            super().close()
            self._writer.discard()
            if self._pending:
                self._pending.abort()

    def __del__(self) -> None:
        # Like any file, it is closed with its last reference: `torch.save(state, fs.open(...))`.
        if os.getpid() == self._process_id:
            self.close()


class VersionTransaction(Transaction):
    """Commits the changes of one file system instance as one version."""

    fs: Any

    def __init__(self, fs: Any, **options: Any) -> None:
        super().__init__(fs, **options)
        self.pending = PendingCommit(fs.client, "transaction")

    def complete(self, commit: bool = True) -> None:
        files = list(self.files)
        self.files.clear()  # They write to `pending` and have no commit of their own.
        super().complete(commit)
        if commit:
            self.pending.commit()
        else:
            for file in files:
                if isinstance(file, WritableFile):
                    file.discard()
            self.pending.abort()

    def __exit__(
        self, exception_type: type[BaseException] | None, error: BaseException | None, *_: object
    ) -> None:
        try:
            self.complete(commit=exception_type is None)
        except PermissionDeniedError as commit_error:
            error = commit_error
        # Lightning ignores a PermissionError from a transaction, and reports a saved checkpoint.
        if isinstance(error, PermissionDeniedError):
            raise TidepoolError(f"the transaction was not committed: {error}") from error

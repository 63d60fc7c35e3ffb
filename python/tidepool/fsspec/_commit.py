"""The drafts behind fsspec writes, and the transactions that share one."""

import contextlib
import itertools
import os
import secrets
import threading
from contextvars import ContextVar
from typing import Any, Self

from fsspec.transaction import Transaction

from tidepool.client import Client
from tidepool.draft import Draft
from tidepool.errors import (
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
    TidepoolError,
)
from tidepool.files import DiscardableFile
from tidepool.fsspec._read_set import Content, FileId, ReadSet, get_content
from tidepool.version import Version

_write_counter = itertools.count(1)
_write_stamps: dict[str, int] = {}
# By dataset, the file of this process's last transaction, if that changed only one.
_last_transaction_contents: dict[str, Content] = {}


def get_write_stamp(dataset: str) -> int:
    """Return a number that changes when this process writes to `dataset` through fsspec."""
    return _write_stamps.get(dataset, 0)


def advance_write_stamp(dataset: str) -> None:
    _write_stamps[dataset] = next(_write_counter)


class PendingCommit:
    """Changes that become one version on top of the latest. The first change begins the draft.

    The service checks for conflicts from the draft's beginning, and this class for those since
    earlier reads. `operation` prefixes the draft's name. `options` are those of `Draft.commit`.
    """

    def __init__(self, client: Client, operation: str, **options: bool) -> None:
        self.operation = operation
        self.draft: Draft | None = None
        self.base: Version | None = None  # The latest version when the draft began.
        self.read_set: ReadSet = {}  # Reads that every change may depend on.
        self.files: list[DiscardableFile] = []
        self.is_rolled_back = False  # Set by a nested transaction.
        self._client = client
        self._options = options
        self._changed_keys: dict[str, list[ReadSet]] = {}
        self._process_id: int | None = os.getpid()  # None after the commit or abort.
        self._lock = threading.Lock()

    def accepts_changes(self, client: Client) -> bool:
        return self._process_id == os.getpid() and client.config_path == self._client.config_path

    def get_draft(self, dataset: str, copy_source: int | None = None) -> Draft:
        """Return the draft. If this call begins it, it can copy from the version `copy_source`."""
        with self._lock:
            if self._process_id is None:
                raise ConflictError(f"the {self.operation} has already ended")
            if self.draft is None:
                self.draft = self._begin_draft(dataset, copy_source)
                self.base = None if copy_source else self.draft.preview()
            draft = self.draft
        if draft.dataset != dataset:
            raise InvalidArgumentError(
                f"one {self.operation} changes one dataset, got {draft.dataset!r} and {dataset!r}"
            )
        return draft

    def _begin_draft(self, dataset: str, base: int | None) -> Draft:
        name = f"{self.operation}-{secrets.token_hex(8)}"
        if base:
            return self._client.publish(dataset, draft=name, base=base)
        with contextlib.suppress(NotFoundError):
            return self._client.publish(dataset, draft=name, base="latest")
        first_draft = self._client.publish(dataset, draft=name)
        # If another writer has created the dataset meanwhile, this fences `first_draft`.
        with contextlib.suppress(NotFoundError):
            return self._client.publish(dataset, draft=name, base="latest")
        return first_draft

    def add_change(self, file_id: FileId, read_sets: list[ReadSet], *, is_derived: bool) -> None:
        """Register a write or removal. If `is_derived`, it requires the file to be as last read."""
        for read_set in read_sets if is_derived else ():
            self._require_unchanged(file_id, read_set)
        self._changed_keys.setdefault(file_id[2], []).extend(read_sets)

    def _require_unchanged(self, file_id: FileId, read_set: ReadSet) -> None:
        if self.base is None or file_id not in read_set:
            return
        _, dataset, key = file_id
        content = get_content(self.base, key)
        if read_set.get(file_id, content) != content:
            advance_write_stamp(dataset)
            raise ConflictError(
                f"{key!r} of dataset {dataset!r} has changed since it was read: read it again, "
                "and repeat the change"
            )

    def _expect_reads(self, draft: Draft) -> None:
        file_ids = [file_id for file_id in list(self.read_set) if file_id[1] == draft.dataset]
        for file_id in file_ids:
            self._require_unchanged(file_id, self.read_set)
        draft.expect_unchanged(key for _, _, key in file_ids if key not in self._changed_keys)

    def _is_repeated_save(self, draft: Draft) -> bool:
        """Return whether this transaction only stores the last one's file again, under any key.

        Lightning saves a step under its own name and as `last.ckpt`. Retention counts it once.
        """
        key, *other_keys = self._changed_keys
        content = None if other_keys else get_content(draft.preview(), key)
        previous = _last_transaction_contents.get(draft.dataset)
        _last_transaction_contents[draft.dataset] = content
        return content is not None and content == previous

    def commit(self) -> None:
        try:
            with self._lock:
                self._process_id = None
            if self.is_rolled_back:
                raise ConflictError("nothing was committed: a nested transaction was rolled back")
            if (draft := self.draft) and self._changed_keys:
                self._expect_reads(draft)
                if self.operation == "transaction":
                    self._options["is_partial"] = self._is_repeated_save(draft)
                draft.commit((), rebase=True, **self._options)
                for key, read_sets in self._changed_keys.items():
                    for read_set in read_sets:
                        read_set.pop((self._client.config_path, draft.dataset, key), None)
        finally:
            self.end()

    def end(self) -> None:
        """Abort the draft unless it is published, and release everything."""
        with self._lock:
            draft, self.draft, self.base, self._process_id = self.draft, None, None, None
        while self.files:
            self.files.pop().discard()
        self._changed_keys, self.read_set = {}, {}
        if draft:
            # The collector removes an abandoned draft, so the original exception takes priority.
            with contextlib.suppress(TidepoolError):
                if not draft.published:
                    draft.abort()
            advance_write_stamp(draft.dataset)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self.commit()
        else:
            self.end()


# Libraries create an instance for each URL. zarr's threads inherit the caller's context.
context_transaction: ContextVar[PendingCommit | None] = ContextVar("transaction", default=None)


class VersionTransaction(Transaction):
    """Commits the changes of an instance and of the calling thread or task as one version.

    A transaction inside another one, such as Lightning's, is part of the outer one.
    """

    fs: Any
    _pending: PendingCommit | None = None
    _is_nested = False

    def start(self) -> None:
        if self.fs._intrans:
            raise InvalidArgumentError("this file system instance is already in a transaction")
        super().start()
        outer = context_transaction.get()
        self._is_nested = outer is not None and outer.accepts_changes(self.fs.client)
        self._pending = outer if self._is_nested else PendingCommit(self.fs.client, "transaction")
        self.fs._pending = self._pending
        context_transaction.set(self._pending)

    def complete(self, commit: bool = True) -> None:
        super().complete(commit)
        if self._pending and self._is_nested:
            self._pending.is_rolled_back |= not commit
        elif self._pending and commit:
            self._pending.commit()
        elif self._pending:
            self._pending.end()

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

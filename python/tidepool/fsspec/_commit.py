"""The drafts behind fsspec writes, and the transactions that share one."""

import contextlib
import itertools
import os
import secrets
import threading
from contextvars import ContextVar
from typing import Any, Literal, Self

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
from tidepool.fsspec._distributed_checkpoint import (
    is_shard,
    is_whole_checkpoint,
    record_shard_checksum,
)
from tidepool.fsspec._read_set import (
    ABSENT,
    UNREAD,
    FileId,
    ReadSet,
    get_fingerprint,
    is_unchanged,
    require_unchanged,
)
from tidepool.version import Version

type ChangeMode = Literal["derived", "append", "independent"]

_write_counter = itertools.count(1)
_write_stamps: dict[str, int] = {}
# By dataset, the checkpoints that this process has stored last.
_last_checkpoints: dict[str, set[int]] = {}


def get_write_stamp(dataset: str) -> int:
    """Return a number that changes when this process writes to `dataset` through fsspec."""
    return _write_stamps.get(dataset, 0)


def advance_write_stamp(dataset: str) -> None:
    _write_stamps[dataset] = next(_write_counter)


class PendingCommit:
    """Changes that become one version on top of the latest. The first change begins the draft.

    The service checks for conflicts from the draft's beginning, and this class for those since
    earlier reads. `operation` prefixes the draft's name. `overwrite` is as in `Draft.commit`.
    """

    def __init__(self, client: Client, operation: str, *, overwrite: bool = True) -> None:
        self.operation = operation
        self.draft: Draft | None = None
        self.base: Version | None = None  # The latest version when the draft began.
        self.reads: dict[FileId, int] = {}  # Fingerprints that every change may depend on.
        self.files: list[DiscardableFile] = []
        self.is_rolled_back = False  # Set by a nested transaction.
        self._client = client
        self._overwrite = overwrite
        self._changes: dict[FileId, list[ReadSet]] = {}  # With the read sets that it updates.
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

    def add_change(self, file_id: FileId, read_sets: list[ReadSet], mode: ChangeMode) -> None:
        """Register a write or removal. A derived one requires the file to be as last read."""
        updated_sets = self._changes.get(file_id, [])
        for read_set in read_sets:
            fingerprint = read_set.get_fingerprint(file_id)
            if mode == "derived" and self.base is not None:
                read_set.require_current(file_id, self.base)
            # After an append, the caller still does not know what another writer has changed.
            if mode != "append" or is_unchanged(self.base, file_id[2], fingerprint):
                updated_sets.append(read_set)
        self._changes[file_id] = updated_sets

    def _expect_reads(self, draft: Draft) -> None:
        dataset_id = self._client.config_path, draft.dataset
        file_ids = [file_id for file_id in list(self.reads) if file_id[:2] == dataset_id]
        for file_id in file_ids:
            require_unchanged(self.base, file_id, self.reads[file_id])
        draft.expect_unchanged(file_id[2] for file_id in file_ids if file_id not in self._changes)

    def _commit_draft(self, draft: Draft) -> None:
        """Only a new checkpoint makes a version complete. Other atomic changes inherit the flag."""
        is_partial = None if self.operation in ("transaction", "mv") else True
        keys = [] if is_partial else [key for *_, key in self._changes if is_whole_checkpoint(key)]
        modified_reads = {
            (read_set, file_id)
            for file_id, read_sets in self._changes.items()
            for read_set in read_sets
            if read_set.tracks_writes(file_id)
        }
        preview = draft.preview() if keys or modified_reads else None
        checkpoints = {get_fingerprint(preview, key) for key in keys} - {ABSENT}
        if keys:
            # Lightning saves a step under its own name and as `last.ckpt`, which counts once.
            is_partial = not checkpoints or checkpoints == _last_checkpoints.get(draft.dataset)
        written = {file_id: get_fingerprint(preview, file_id[2]) for _, file_id in modified_reads}
        for *_, key in self._changes:
            record_shard_checksum(draft, key)
        draft.commit((), rebase=True, overwrite=self._overwrite, is_partial=is_partial)
        if checkpoints:
            _last_checkpoints[draft.dataset] = checkpoints
        for read_set, file_id in modified_reads:
            # Opening a shard has only counted as a read, to protect it from PyTorch's cleanup.
            read_set.add_write(file_id, UNREAD if is_shard(file_id[2]) else written[file_id])

    def commit(self) -> None:
        try:
            with self._lock:
                self._process_id = None
            if self.is_rolled_back:
                raise ConflictError("nothing was committed: a nested transaction was rolled back")
            if (draft := self.draft) and self._changes:
                self._expect_reads(draft)
                self._commit_draft(draft)
        finally:
            self.end()

    def end(self) -> None:
        """Abort the draft unless it is published, and release everything."""
        with self._lock:
            draft, self.draft, self.base, self._process_id = self.draft, None, None, None
        while self.files:
            self.files.pop().discard()
        self._changes, self.reads = {}, {}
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

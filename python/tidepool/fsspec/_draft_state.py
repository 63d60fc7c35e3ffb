"""What the file system remembers about a draft that several calls or threads change."""

import contextlib
import itertools
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple
from weakref import WeakKeyDictionary

from tidepool._delegation import sequence_numbers
from tidepool.draft import Draft
from tidepool.errors import (
    AlreadyExistsError,
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    TidepoolError,
)
from tidepool.fsspec._caller import Caller, get_sequential_caller
from tidepool.fsspec._distributed_checkpoint import is_shard
from tidepool.fsspec._read_set import (
    UNREAD,
    ChangeMode,
    FileAccess,
    FileId,
    LastReads,
    cache_past_fingerprints,
    get_fingerprint,
    record_conflict,
)
from tidepool.version import Version


class Location(NamedTuple):
    dataset: str
    version: str  # "latest", a number or a draft name.
    key: str

    @property
    def root(self) -> str:
        return f"{self.dataset}@{self.version}"


type DirectorySet = set[tuple[Path, Location]]  # With the client's resolved configuration.

# The directories that `mkdir` has made in this process. None is stored.
created_directories: DirectorySet = set()

_ASSIGNED = -1  # The caller has written a zarr chunk, of which it keeps no copy.

# By file, the start number of the first uncommitted draft that `_FirstReads` has refused.
_refusing_drafts: dict[FileId, int] = {}

_write_counter = itertools.count(1)
_write_stamps: dict[str, int] = {}


def get_write_stamp(root: str) -> int:
    """Return a number that changes when this process changes `DATASET@VERSION` through fsspec."""
    return _write_stamps.get(root, 0)


def advance_write_stamp(root: str) -> None:
    _write_stamps[root] = next(_write_counter)


@contextlib.contextmanager
def record_commit(draft: Draft, accesses: Iterable[FileAccess]) -> Iterator[None]:
    """Update the read sets with the outcome of the block, which commits the changes `accesses`."""
    tracked = list(accesses)
    try:
        preview = draft.preview() if tracked else None
        written = {access: get_fingerprint(preview, access.file_id[2]) for access in tracked}
        if preview is not None:
            cache_past_fingerprints(tracked[0].file_id[:2], preview)
        yield
    except TidepoolError:
        callers = {get_sequential_caller()}.union(*(access.callers for access in tracked))
        record_conflict(draft.dataset, callers)
        raise
    for access, fingerprint in written.items():
        _refusing_drafts.pop(access.file_id, None)
        # Opening a shard has only counted as a read, to protect it from PyTorch's cleanup.
        access.add_write(UNREAD if is_shard(access.file_id[2]) else fingerprint)
    if draft.published:
        get_draft_state(draft).commit_reads()


class _FirstReads:
    """The first read of each key by each caller, in total and through each instance.

    A write by that caller ends it, and so does another read after a conflict.
    """

    def __init__(self) -> None:
        self._start_number = next(sequence_numbers)
        # The change count and sequence number, by `Caller.id` and key, and then by
        # `InstanceReads.id`. The total is under None.
        self._reads: dict[tuple[int, str], dict[int | None, tuple[int, int]]] = {}

    def add_read(self, access: FileAccess, change_count: int, *, is_first_access: bool) -> None:
        """`is_first_access` means that the caller has not read or written the draft's file."""
        _, dataset, key = access.file_id
        reads = self._reads.setdefault((access.process_caller.id, key), {})
        has_instance_read, has_earlier_read = access.has_earlier_reads()
        if is_first_access and has_earlier_read:
            reads[None] = 0, self._start_number
        if None in reads and reads[None][1] < access.process_caller.last_conflicts.get(dataset, 0):
            reads.clear()
        read = change_count, next(sequence_numbers)
        first_read = reads.setdefault(None, read)
        reads.setdefault(access.instance.id, first_read if has_instance_read else read)

    def add_write(self, access: FileAccess) -> None:
        self._reads.pop((access.process_caller.id, access.file_id[2]), None)

    def is_current(self, access: FileAccess, change_count: int) -> bool:
        reads = self._reads.get((access.process_caller.id, access.file_id[2]))
        return not reads or reads.get(access.instance.id, reads[None])[0] == change_count

    def create_error(self, access: FileAccess) -> TidepoolError:
        """A new draft repeats the other thread's change, so a loop around it would never end."""
        start_number = _refusing_drafts.setdefault(access.file_id, self._start_number)
        error_type = ConflictError if start_number == self._start_number else InvalidArgumentError
        return error_type(
            f"another thread or task has changed {access.file_id[2]!r} in this draft or "
            "transaction between two reads, and the new content could derive from the first: read "
            "it again and repeat the change inside this draft or transaction, or use one new "
            "instance of the file system for the last read and the write"
        )


class DraftState:
    """The service compares a draft with other commits. This orders the changes within one."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.change_counts: dict[str, int] = {}  # By key.
        self._read_lock = threading.RLock()  # `lock` is also held during uploads.
        self._last_reads = LastReads()  # A state is `_ASSIGNED`, or the change count plus one.
        self._first_reads = _FirstReads()  # Except of zarr's chunks.
        # Reads of the draft's own changes, as state and fingerprint. They count once it commits.
        self._uncommitted_reads: dict[FileAccess, tuple[int, int]] = {}
        # By key, the only reader since the last change, or None for several.
        self._readers: dict[str, Caller | None] = {}
        # By key, the last writer, if another reader's value is outdated and may be handed off.
        self._exclusive_writers: dict[str, Caller] = {}
        self._writers: set[tuple[int, str]] = set()  # Each `Caller.id` with a key that it changed.
        self._lookups: dict[tuple[int, str], int] = {}  # Change counts when `exists` found nothing.
        # The rest is only for a named draft.
        self.directories: DirectorySet = set()
        self._accesses: set[FileAccess] = set()
        self._latest: Version | None = None

    def count_change(self, access: FileAccess, *, is_append: bool = False) -> None:
        key = access.file_id[2]
        with self.lock, self._read_lock:
            # After an append, the caller still does not know what another one has changed.
            ends_reads = not is_append or (
                self._is_read_current(access)
                and self._first_reads.is_current(access, self.change_counts.get(key, 0))
            )
            if ends_reads:
                self._first_reads.add_write(access)
            self.change_counts[key] = self.change_counts.get(key, 0) + 1
            self._writers.add((access.process_caller.id, key))
            self._lookups.pop((access.process_caller.id, key), None)
            has_several_readers = self._readers.pop(key, access.process_caller) is None
            is_first_change = self.change_counts[key] == 1
            if has_several_readers or (is_first_change and access.has_several_readers()):
                self._exclusive_writers[key] = access.process_caller
            if ends_reads and (self._last_reads.list_states(access) or access.has_own_read()):
                state = _ASSIGNED if access.zarr_call else self.change_counts[key] + 1
                self._last_reads.replace_reads(access, UNREAD)
                self._last_reads.add_read(access, state)

    def count_read(self, access: FileAccess, change_count: int, preview: Version) -> None:
        """Record a read from `preview`, which has at least `change_count` changes of the file."""
        fingerprint = get_fingerprint(preview, access.file_id[2]) if change_count else UNREAD
        with self._read_lock:
            if not access.zarr_call:
                is_writer = (access.process_caller.id, access.file_id[2]) in self._writers
                is_first_access = not (is_writer or self._last_reads.list_states(access))
                self._first_reads.add_read(access, change_count, is_first_access=is_first_access)
            self._last_reads.add_read(access, change_count + 1)
            key = access.file_id[2]
            self._lookups.pop((access.process_caller.id, key), None)
            if self._readers.setdefault(key, access.process_caller) is not access.process_caller:
                self._readers[key] = None
            if change_count:
                self._uncommitted_reads[access] = change_count + 1, fingerprint

    def count_lookup(self, access: FileAccess, change_count: int, *, is_found: bool) -> None:
        lookup = access.process_caller.id, access.file_id[2]
        if is_found:
            self._lookups.pop(lookup, None)
        else:
            self._lookups[lookup] = change_count

    def require_current_read(self, access: FileAccess, mode: ChangeMode) -> None:
        """Refuse to replace a change that another caller has made since the read by `access`."""
        with self._read_lock:
            is_stale = not self._is_read_current(access) or self._is_stale_hand_off(access)
            if access.zarr_call:  # The reads of a failed assignment must not fail the next one.
                self._last_reads.replace_reads(access, _ASSIGNED)
            if is_stale:
                record_conflict(access.file_id[1], access.callers)
                raise ConflictError(
                    f"another thread or task has changed {access.file_id[2]!r} in this draft or "
                    "transaction since it was read: read it again in the thread or task that "
                    "writes it, and repeat the change"
                )
            change_count = self.change_counts.get(access.file_id[2], 0)
            # A removal stores no value from an earlier read.
            if mode == "derived" and not self._first_reads.is_current(access, change_count):
                record_conflict(access.file_id[1], access.callers)
                raise self._first_reads.create_error(access)

    def _is_read_current(self, access: FileAccess) -> bool:
        if not (change_count := self.change_counts.get(access.file_id[2])):
            return True
        caller_key = access.process_caller.id, access.file_id[2]
        if self._lookups.get(caller_key, change_count) != change_count:
            return False
        if states := self._last_reads.list_states(access):
            return states <= {change_count + 1, _ASSIGNED}
        has_expectation = caller_key not in self._writers and access.has_own_expectation()
        return not (has_expectation or access.has_own_read())

    def _is_stale_hand_off(self, access: FileAccess) -> bool:
        writer = self._exclusive_writers.get(access.file_id[2], access.process_caller)
        return writer is not access.process_caller and not self._last_reads.list_states(access)

    def commit_reads(self) -> None:
        """Add the reads of the committed changes to the read sets, unless a write ended them."""
        with self._read_lock:
            reads, self._uncommitted_reads = self._uncommitted_reads, {}
            for access, (state, fingerprint) in reads.items():
                if state in self._last_reads.list_states(access):
                    access.add_read(fingerprint)

    @contextlib.contextmanager
    def add_file(self, access: FileAccess, change_count: int, mode: str) -> Iterator[None]:
        """Guard the block that closes a file, which was opened after `change_count` changes."""
        key = access.file_id[2]
        with self.lock:
            if self.change_counts.get(key, 0) != change_count:
                error_type = AlreadyExistsError if mode == "xb" else ConflictError
                raise error_type(f"{key!r} was written or removed while it was open: open it again")
            yield
            self.count_change(access, is_append=mode == "ab")

    def _get_latest_fingerprint(self, draft: Draft, key: str) -> int:
        """Any version since the draft began will do, because its commit checks from there."""
        if self._latest is None:
            with contextlib.suppress(NotFoundError):
                self._latest = draft._client._open_version(draft.dataset)
        return get_fingerprint(self._latest, key)

    def _requires_check(self, draft: Draft, access: FileAccess) -> bool:
        is_changed = access.file_id[2] in self.change_counts
        return not (draft._replaces_latest or is_changed) and access.is_tracked()

    def add_read(self, draft: Draft, access: FileAccess) -> None:
        """Count a read of the named `draft` as the repetition of one before it."""
        if self._requires_check(draft, access):
            access.add_read(self._get_latest_fingerprint(draft, access.file_id[2]))

    def add_change(self, draft: Draft, access: FileAccess, mode: ChangeMode) -> None:
        """Check a change of the named `draft` against the reads before it."""
        if not self._requires_check(draft, access) or access.check_change(
            self._get_latest_fingerprint(draft, access.file_id[2]), mode
        ):
            self._accesses.add(access)

    @contextlib.contextmanager
    def observe_end(self, draft: Draft) -> Iterator[None]:
        """Guard the block that finishes or commits the named `draft`."""
        accesses, self._accesses, self._latest = self._accesses, set(), None
        try:
            with record_commit(draft, accesses):
                yield
        finally:
            advance_write_stamp(f"{draft.dataset}@{draft.name}")
            advance_write_stamp(f"{draft.dataset}@latest")


_draft_states: WeakKeyDictionary[Draft, DraftState] = WeakKeyDictionary()


def get_draft_state(draft: Draft) -> DraftState:
    return _draft_states.get(draft) or _draft_states.setdefault(draft, DraftState())

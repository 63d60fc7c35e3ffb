"""What the file system remembers about a draft that several calls or threads change."""

import contextlib
import itertools
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple
from weakref import WeakKeyDictionary

from tidepool.draft import Draft
from tidepool.errors import (
    AlreadyExistsError,
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    TidepoolError,
)
from tidepool.fsspec._caller import Caller
from tidepool.fsspec._distributed_checkpoint import is_shard
from tidepool.fsspec._read_set import (
    UNREAD,
    AttemptReads,
    CallerRead,
    CallerReads,
    ChangeMode,
    FileAccess,
    InstanceReads,
    cache_past_fingerprints,
    create_assignment_error,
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
        record_conflict(draft.dataset)
        raise
    for access, fingerprint in written.items():
        # Opening a shard has only counted as a read, to protect it from PyTorch's cleanup.
        access.add_write(UNREAD if is_shard(access.file_id[2]) else fingerprint)
    if draft.published:
        get_draft_state(draft).commit_reads()


class DraftState:
    """The service compares a draft with other commits. This orders the changes within one."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.change_counts: dict[str, int] = {}  # By key.
        self._read_lock = threading.RLock()  # `lock` is also held during uploads.
        self._reads = CallerReads()  # A state is `_ASSIGNED`, or the change count plus one.
        self._instance_reads: WeakKeyDictionary[InstanceReads, CallerReads] = WeakKeyDictionary()
        self._refusals: dict[tuple[int, str], int] = {}  # As `Caller.refusals`, by id and key.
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
        self._attempt = AttemptReads()
        self._accesses: set[FileAccess] = set()
        self._latest: Version | None = None

    def count_change(self, access: FileAccess, *, is_append: bool = False) -> None:
        key = access.file_id[2]
        with self.lock, self._read_lock:
            # After an append, the caller still does not know what another one has changed.
            ends_reads = not is_append or self._is_read_current(access)
            self.change_counts[key] = self.change_counts.get(key, 0) + 1
            self._writers.add((access.process_caller.id, key))
            self._lookups.pop((access.process_caller.id, key), None)
            has_several_readers = self._readers.pop(key, access.process_caller) is None
            is_first_change = self.change_counts[key] == 1
            if has_several_readers or (is_first_change and access.has_several_readers()):
                self._exclusive_writers[key] = access.process_caller
            if not ends_reads:
                return
            self._refusals.pop((access.submitter.id, key), None)
            state = _ASSIGNED if access.zarr_call else self.change_counts[key] + 1
            written = CallerRead(state, state, is_written=True)
            if self._reads[access].last_state != UNREAD or access.has_own_read():
                self._reads[access] = written
            if self._get_instance_read(access).last_state != UNREAD:
                self._instance_reads[access.instance][access] = written

    def _get_instance_read(self, access: FileAccess) -> CallerRead:
        reads = self._instance_reads.get(access.instance)
        return reads[access] if reads else CallerRead()

    def count_read(self, access: FileAccess, change_count: int, preview: Version) -> None:
        """Record a read from `preview`, which has at least `change_count` changes of the file."""
        fingerprint = get_fingerprint(preview, access.file_id[2]) if change_count else UNREAD
        with self._read_lock:
            if access.is_chunk_update:
                self._reads.add_read(access, change_count + 1)
                return
            if self._reads[access].first_state == UNREAD and access.has_own_read():
                self._reads.add_read(access, 1)  # A read from before the draft.
            instance_reads = self._instance_reads.setdefault(access.instance, CallerReads())
            for reads in (self._reads, instance_reads):
                reads.add_read(access, change_count + 1)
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

    def require_current_read(self, access: FileAccess, *, is_removal: bool) -> None:
        """Refuse to replace a change that another caller has made since the read by `access`."""
        _, dataset, key = access.file_id
        with self._read_lock:
            is_removal &= not access.zarr_call  # zarr's stores the fill value.
            updated_state = self._reads.pop_chunk_update(access)
            refusal_number = 0 if is_removal else self._refusals.get((access.submitter.id, key), 0)
            instance_state = self._get_instance_read(access).first_state
            if access.instance.get_previous_conflict(dataset) < refusal_number:
                instance_state = UNREAD
            is_repeated = refusal_number > 0 and instance_state == UNREAD
            current_state = self.change_counts.get(key, 0) + 1
            is_current = instance_state == current_state or (
                not refusal_number
                and self._is_read_current(access, expects_last_read=is_removal)
                and (updated_state != UNREAD or not self._is_stale_hand_off(access))
            )
            if not is_current:
                conflict_number = record_conflict(dataset)
                if not is_removal and (access.process_caller.id, key) not in self._lookups:
                    self._refusals[access.submitter.id, key] = conflict_number
                raise (InvalidArgumentError if is_repeated else ConflictError)(
                    f"another thread or task has changed {key!r} in this draft or transaction "
                    "since it was first read: read it again and change it in one thread or task, "
                    "both through one new instance or one newly opened zarr array"
                )
            if updated_state not in (UNREAD, current_state):
                raise create_assignment_error(access.file_id)

    def _is_read_current(self, access: FileAccess, *, expects_last_read: bool = False) -> bool:
        if not (change_count := self.change_counts.get(access.file_id[2])):
            return True
        caller_key = access.process_caller.id, access.file_id[2]
        if self._lookups.get(caller_key, change_count) != change_count:
            return False
        if (read := self._reads[access]).first_state != UNREAD:
            state = read.last_state if expects_last_read or access.zarr_call else read.first_state
            return state in (change_count + 1, _ASSIGNED)
        has_expectation = caller_key not in self._writers and access.has_own_expectation()
        return not (has_expectation or access.has_own_read())

    def _is_stale_hand_off(self, access: FileAccess) -> bool:
        writer = self._exclusive_writers.get(access.file_id[2], access.process_caller)
        return writer is not access.process_caller and self._reads[access].first_state == UNREAD

    def commit_reads(self) -> None:
        """Add the reads of the committed changes to the read sets, unless a write ended them."""
        with self._read_lock:
            reads, self._uncommitted_reads = self._uncommitted_reads, {}
            for access, (state, fingerprint) in reads.items():
                if state == self._reads[access].last_state:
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
            fingerprint = self._get_latest_fingerprint(draft, access.file_id[2])
            self._attempt.add_read(access, fingerprint)
            access.add_read(fingerprint)

    def add_change(self, draft: Draft, access: FileAccess, mode: ChangeMode) -> None:
        """Check a change of the named `draft` against the reads before it."""
        if not self._requires_check(draft, access) or access.check_change(
            self._get_latest_fingerprint(draft, access.file_id[2]), mode, self._attempt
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

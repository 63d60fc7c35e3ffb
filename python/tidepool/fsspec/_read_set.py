"""The content that a caller last read from each key of `latest`, which its next write expects."""

import asyncio
import os
import threading
from contextvars import ContextVar
from pathlib import Path, PurePosixPath
from weakref import WeakKeyDictionary

from tidepool.errors import ConflictError, InvalidArgumentError, NotFoundError
from tidepool.version import Version

type FileId = tuple[Path, str, str]  # A client's configuration, a dataset and a key.

# A fingerprint is the hash of a file's size and checksum, or one of these values.
UNREAD = 0
ABSENT = 1  # A read found no file.
NOT_FOUND = 2  # `exists` found no file.
WRITTEN = 3  # The reader has since written the file.

_BUCKET_COUNT = 1 << 14  # Keeps the search of a bucket short with tens of millions of files.
_HASH_SIZE = 8
_ZARR_METADATA_NAMES = ("zarr.json", ".zarray", ".zattrs")
_SUM_MODULUS = 1 << 63

_lock = threading.RLock()
os.register_at_fork(
    before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release
)


def get_fingerprint(version: Version | None, key: str) -> int:
    try:
        entry = version.stat(key) if version else None
    except NotFoundError:
        return ABSENT
    return hash((entry.size, entry.checksum)) if entry else ABSENT


def is_unchanged(version: Version | None, key: str, fingerprint: int) -> bool:
    if version is None or fingerprint == UNREAD:
        return True
    return get_fingerprint(version, key) == (ABSENT if fingerprint == NOT_FOUND else fingerprint)


def require_unchanged(version: Version | None, file_id: FileId, fingerprint: int) -> None:
    _, dataset, key = file_id
    if not is_unchanged(version, key, fingerprint):
        raise ConflictError(
            f"{key!r} of dataset {dataset!r} has changed since it was read: read it again, "
            "and repeat the change"
        )


def _is_zarr_metadata(file_id: FileId) -> bool:
    return file_id[2].rpartition("/")[2] in _ZARR_METADATA_NAMES


def _encode_hash(value: int) -> bytes:
    return value.to_bytes(_HASH_SIZE, signed=True)


class ReadSet:
    """Maps each file to a fingerprint in 16 bytes, because forgetting a read loses an update."""

    def __init__(self) -> None:
        # Records of a file's hash and its fingerprint. None moves, so threads need no lock.
        self._buckets: dict[int, bytearray] = {}

    def get_fingerprint(self, file_id: FileId) -> int:
        file_hash = hash(file_id)
        bucket = self._buckets.get(file_hash % _BUCKET_COUNT, b"")
        if (offset := bucket.find(_encode_hash(file_hash))) < 0:
            return UNREAD
        return int.from_bytes(bucket[offset + _HASH_SIZE : offset + 2 * _HASH_SIZE], signed=True)

    def set_fingerprint(self, file_id: FileId, fingerprint: int) -> None:
        file_hash = hash(file_id)
        bucket = self._buckets.setdefault(file_hash % _BUCKET_COUNT, bytearray())
        record = _encode_hash(file_hash) + _encode_hash(fingerprint)
        if (offset := bucket.find(record[:_HASH_SIZE])) < 0:
            bucket += record
        else:
            bucket[offset : offset + len(record)] = record

    def require_current(self, file_id: FileId, version: Version) -> None:
        """Refuse a write that may derive from older content than that of `version`."""
        require_unchanged(version, file_id, self.get_fingerprint(file_id))

    def tracks_writes(self, file_id: FileId) -> bool:
        """Return whether a write of the file sets what the next one expects."""
        return self.get_fingerprint(file_id) != UNREAD

    def add_write(self, file_id: FileId, fingerprint: int) -> None:
        """Replace a read by its modification, from which zarr, for one, derives the next."""
        is_kept = fingerprint != ABSENT and self.get_fingerprint(file_id) != NOT_FOUND
        self.set_fingerprint(file_id, fingerprint if is_kept else UNREAD)


class InstanceReadSet(ReadSet):
    """The last reads through one file system instance, overall and by each thread or task."""

    def __init__(self) -> None:
        super().__init__()
        # An array keeps its metadata after creating it, and in pickled copies.
        self.zarr_metadata: dict[FileId, int] = {}
        self._totals = _ReadTotals()
        self._callers: WeakKeyDictionary[ReadSet, ReadSet] = WeakKeyDictionary()

    def get_caller_read_set(self, private_set: ReadSet) -> ReadSet:
        if private_set not in self._callers:
            self._callers[private_set] = _CallerReadSet(self._totals, self.zarr_metadata)
        return self._callers[private_set]

    def tracks_writes(self, file_id: FileId) -> bool:
        return _is_zarr_metadata(file_id) or super().tracks_writes(file_id)

    def set_fingerprint(self, file_id: FileId, fingerprint: int) -> None:
        super().set_fingerprint(file_id, fingerprint)
        if _is_zarr_metadata(file_id):
            self.zarr_metadata[file_id] = fingerprint


class _ReadTotals:
    """The count and the sum of the fingerprints that an instance's callers last read from a file.

    They show whether all equal one fingerprint, in constant space, also after a caller has ended.
    """

    def __init__(self) -> None:
        self._counts, self._sums = ReadSet(), ReadSet()
        self._refused_files: set[FileId] = set()

    def replace_read(self, file_id: FileId, old: int, new: int) -> None:
        old, new = ({NOT_FOUND: ABSENT, WRITTEN: UNREAD}.get(item, item) for item in (old, new))
        with _lock:
            count = self._counts.get_fingerprint(file_id) + (new != UNREAD) - (old != UNREAD)
            total = self._sums.get_fingerprint(file_id) + new - old
            self._counts.set_fingerprint(file_id, count)
            self._sums.set_fingerprint(file_id, total % _SUM_MODULUS)

    def require_current(self, file_id: FileId, version: Version) -> None:
        _, dataset, key = file_id
        with _lock:
            count, total = (item.get_fingerprint(file_id) for item in (self._counts, self._sums))
        if count and total != count * get_fingerprint(version, key) % _SUM_MODULUS:
            # If the stale reader has ended, a loop that retries each conflict would never end.
            error_type = InvalidArgumentError if file_id in self._refused_files else ConflictError
            self._refused_files.add(file_id)
            raise error_type(
                f"{key!r} of dataset {dataset!r} has changed since another thread or task read it "
                "through this file system instance: read it again in the thread or task that "
                "writes it, or use a new instance for each read and its write"
            )
        self._refused_files.discard(file_id)


class _CallerReadSet(ReadSet):
    """The reads of one thread or task through one instance."""

    def __init__(self, totals: _ReadTotals, zarr_metadata: dict[FileId, int]) -> None:
        super().__init__()
        self._totals = totals
        self._zarr_metadata = zarr_metadata

    def set_fingerprint(self, file_id: FileId, fingerprint: int) -> None:
        if (previous := self.get_fingerprint(file_id)) != fingerprint:
            self._totals.replace_read(file_id, previous, fingerprint)
            super().set_fingerprint(file_id, fingerprint)

    def add_write(self, file_id: FileId, fingerprint: int) -> None:
        super().add_write(file_id, fingerprint if fingerprint in (UNREAD, ABSENT) else WRITTEN)

    def require_current(self, file_id: FileId, version: Version) -> None:
        """A caller that has not read the file may have received the result of any other's read."""
        if not self.tracks_writes(file_id) and not self._is_in_zarr_store(file_id):
            self._totals.require_current(file_id, version)

    def _is_in_zarr_store(self, file_id: FileId) -> bool:
        """zarr makes each call in a new task, so no caller could ever repeat its read."""
        return bool(self._zarr_metadata) and any(
            (*file_id[:2], str(directory / name)) in self._zarr_metadata
            for directory in PurePosixPath(file_id[2]).parents
            for name in _ZARR_METADATA_NAMES
        )


_context_read_set: ContextVar[ReadSet] = ContextVar("tidepool_read_set")
_private_read_set: ContextVar[tuple[object, ReadSet]] = ContextVar("tidepool_private_read_set")


def get_context_read_set() -> ReadSet:
    """Return the read set of the calling thread or task, which spans file system instances.

    It is shared with threads that may work for the caller: those that inherit its context, as
    zarr's do, and those that use an instance that it created, as pyarrow's do.
    """
    if (read_set := _context_read_set.get(None)) is None:
        _context_read_set.set(read_set := ReadSet())
    return read_set


def get_private_read_set() -> ReadSet:
    """Return the caller's own reads, which no read or write of another thread or task replaces."""
    try:
        caller: object = asyncio.current_task()
    except RuntimeError:  # This thread has no running event loop.
        caller = threading.current_thread()
    entry = _private_read_set.get(None)
    if entry is None or entry[0] is not caller:
        _private_read_set.set(entry := (caller, ReadSet()))
    return entry[1]

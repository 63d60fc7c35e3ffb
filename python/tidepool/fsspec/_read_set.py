"""The content that a caller last read from each key of `latest`, which its next write expects."""

import asyncio
import hashlib
import threading
from contextvars import ContextVar
from pathlib import Path

from tidepool.errors import NotFoundError
from tidepool.version import Version

type FileId = tuple[Path, str, str]  # A client's configuration, a dataset and a key.

# A fingerprint is the hash of a file's size and checksum, or one of these values.
UNREAD = 0
ABSENT = 1  # A read found no file.
NOT_FOUND = 2  # `exists` found no file.

_BUCKET_COUNT = 1 << 14  # Keeps the search of a bucket short with tens of millions of files.
_HASH_SIZE = 8
_ZARR_METADATA_NAMES = ("zarr.json", ".zarray", ".zattrs")


def get_fingerprint(version: Version | None, key: str) -> int:
    try:
        entry = version.stat(key) if version else None
    except NotFoundError:
        return ABSENT
    return hash((entry.size, entry.checksum)) if entry else ABSENT


def _encode_hash(value: int) -> bytes:
    return value.to_bytes(_HASH_SIZE, signed=True)


class ReadSet:
    """Maps each file to a fingerprint in 16 bytes, because forgetting a read loses an update."""

    def __init__(self) -> None:
        # Records of a file's hash and its fingerprint. None moves, so threads need no lock.
        self._buckets: dict[int, bytearray] = {}

    def _hash_file_id(self, file_id: FileId) -> int:
        return hash(file_id)

    def get_fingerprint(self, file_id: FileId) -> int:
        file_hash = self._hash_file_id(file_id)
        bucket = self._buckets.get(file_hash % _BUCKET_COUNT, b"")
        if (offset := bucket.find(_encode_hash(file_hash))) < 0:
            return UNREAD
        return int.from_bytes(bucket[offset + _HASH_SIZE : offset + 2 * _HASH_SIZE], signed=True)

    def set_fingerprint(self, file_id: FileId, fingerprint: int) -> None:
        file_hash = self._hash_file_id(file_id)
        bucket = self._buckets.setdefault(file_hash % _BUCKET_COUNT, bytearray())
        record = _encode_hash(file_hash) + _encode_hash(fingerprint)
        if (offset := bucket.find(record[:_HASH_SIZE])) < 0:
            bucket += record
        else:
            bucket[offset : offset + len(record)] = record

    def tracks_writes(self, file_id: FileId) -> bool:
        """Return whether a write of the file sets what the next one expects."""
        return self.get_fingerprint(file_id) != UNREAD

    def add_write(self, file_id: FileId, fingerprint: int) -> None:
        """Replace a read by its modification, from which zarr, for one, derives the next."""
        is_kept = fingerprint != ABSENT and self.get_fingerprint(file_id) != NOT_FOUND
        self.set_fingerprint(file_id, fingerprint if is_kept else UNREAD)


class ZarrReadSet(ReadSet):
    """Has only zarr's metadata, which an array keeps after creating it and in pickled copies."""

    def _hash_file_id(self, file_id: FileId) -> int:
        # Unlike `hash`, this is the same in every process.
        digest = hashlib.blake2b(ascii(file_id).encode(), digest_size=_HASH_SIZE).digest()
        return int.from_bytes(digest, signed=True)

    def tracks_writes(self, file_id: FileId) -> bool:
        return file_id[2].rpartition("/")[2] in _ZARR_METADATA_NAMES

    def set_fingerprint(self, file_id: FileId, fingerprint: int) -> None:
        if self.tracks_writes(file_id):
            super().set_fingerprint(file_id, fingerprint)

    def __getstate__(self) -> dict[str, object]:
        return {"_buckets": self._buckets.copy()}  # Another thread may be adding a bucket.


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

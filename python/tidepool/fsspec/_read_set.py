"""The content that a caller last read from each key of `latest`, which its next write expects."""

import contextlib
from array import array
from collections import defaultdict
from contextvars import ContextVar
from functools import partial
from pathlib import Path

from tidepool.errors import NotFoundError
from tidepool.version import Version

type Content = tuple[int, int] | None  # A size and a checksum, or None for an absent key.
type DatasetId = tuple[Path, str]  # A client's configuration and a dataset.
type FileId = tuple[DatasetId, str]

MAX_FILE_COUNT = 1 << 14  # A few MiB for each read set.
_BUCKET_COUNT = 1 << 14  # Keeps the search of a bucket short with tens of millions of files.


def get_content(version: Version, key: str) -> Content:
    try:
        entry = version.stat(key)
    except NotFoundError:
        return None
    return entry.size, entry.checksum


class ReadSet:
    """Remembers the recent reads one by one, and of the evicted ones only a hash and a version."""

    def __init__(self) -> None:
        self.reads: dict[FileId, tuple[Content, int]] = {}  # With the version's number.
        self.evicted_versions: dict[DatasetId, int] = {}  # 0 stands for several versions.
        self._evicted_hashes: defaultdict[int, array[int]] = defaultdict(partial(array, "q"))

    def add_read(self, file_id: FileId, version: Version | None) -> None:
        if len(self.reads) >= MAX_FILE_COUNT:
            for old_id, (_, number) in list(self.reads.copy().items())[: MAX_FILE_COUNT // 2]:
                if self.evicted_versions.setdefault(old_id[0], number) != number:
                    self.evicted_versions[old_id[0]] = 0
                if not self._is_evicted(old_id):
                    self._evicted_hashes[hash(old_id) % _BUCKET_COUNT].append(hash(old_id))
                self.reads.pop(old_id, None)
        self.reads[file_id] = (
            (get_content(version, file_id[1]), version.number) if version else (None, 0)
        )

    def add_write(self, file_id: FileId) -> None:
        if self._is_evicted(file_id):
            with contextlib.suppress(ValueError):  # Another thread has removed it.
                self._evicted_hashes[hash(file_id) % _BUCKET_COUNT].remove(hash(file_id))
        self.reads.pop(file_id, None)

    def _is_evicted(self, file_id: FileId) -> bool:
        return hash(file_id) in self._evicted_hashes.get(hash(file_id) % _BUCKET_COUNT, ())

    def get_evicted_version(self, file_id: FileId) -> int | None:
        """Return the version of the file's evicted read, if there was one since its last write."""
        return self.evicted_versions[file_id[0]] if self._is_evicted(file_id) else None


_context_read_set: ContextVar[ReadSet] = ContextVar("tidepool_read_set")


def get_context_read_set() -> ReadSet:
    """Return the read set of the calling thread or task, which spans file system instances."""
    if (read_set := _context_read_set.get(None)) is None:
        _context_read_set.set(read_set := ReadSet())
    return read_set

"""The content that a caller last read from each key of `latest`, which its next write expects."""

from contextvars import ContextVar
from pathlib import Path

from tidepool.errors import NotFoundError
from tidepool.version import Version

type Content = tuple[int, int] | None  # A size and a checksum, or None for an absent key.
type FileId = tuple[Path, str, str]  # A client's configuration, a dataset and a key.
type ReadSet = dict[FileId, Content]

_context_read_set: ContextVar[ReadSet] = ContextVar("tidepool_read_set")


def get_context_read_set() -> ReadSet:
    """Return the read set of the calling thread or task, which spans file system instances."""
    if (read_set := _context_read_set.get(None)) is None:
        _context_read_set.set(read_set := {})
    return read_set


def get_content(version: Version, key: str) -> Content:
    try:
        entry = version.stat(key)
    except NotFoundError:
        return None
    return entry.size, entry.checksum

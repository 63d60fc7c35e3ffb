"""The content that a change expects after a read of an earlier version: the latest at that time."""

import collections
import contextlib
import functools
from pathlib import Path

from tidepool.client import connect
from tidepool.errors import NotFoundError
from tidepool.fsspec._read_set import ABSENT, FileId, get_fingerprint
from tidepool.version import Version

_RECENT_READ_COUNT = 1024
_DELETED = ABSENT - 1  # Equals no file's state.

# By configuration and dataset, the key, fingerprint and latest number of the last reads by number.
_recent_reads: dict[tuple[Path, str], collections.deque[tuple[str, int, int]]] = (
    collections.defaultdict(lambda: collections.deque(maxlen=_RECENT_READ_COUNT))
)


@functools.lru_cache(maxsize=_RECENT_READ_COUNT)
def _find_retained_path(config_path: Path, dataset: str, number: int) -> str | None:
    """Return the last version up to `number`, which itself may have been deleted."""
    versions = connect(config_path).list_versions(dataset)
    return next((info.path for info in reversed(versions) if info.number <= number), None)


@functools.lru_cache(maxsize=_RECENT_READ_COUNT)
def fetch_past_fingerprint(file_id: FileId, number: int) -> int:
    config_path, dataset, key = file_id
    with contextlib.suppress(NotFoundError):
        if path := _find_retained_path(config_path, dataset, number):
            with connect(config_path)._open_version(path) as version:
                return get_fingerprint(version, key)
    return _DELETED


def add_recent_read(file_id: FileId, fingerprint: int, latest_number: int) -> None:
    _recent_reads[file_id[:2]].append((file_id[2], fingerprint, latest_number))


def cache_past_fingerprints(config_path: Path, dataset: str, latest: Version) -> None:
    """Look up what the recent reads expect, before a commit's retention deletes it."""
    for key, fingerprint, number in list(_recent_reads.pop((config_path, dataset), ())):
        if get_fingerprint(latest, key) != fingerprint:
            fetch_past_fingerprint((config_path, dataset, key), number)

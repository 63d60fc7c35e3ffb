"""The suffix of draft names by which retention groups a process's file-by-file commits."""

import itertools
import os
import secrets
import threading
from collections.abc import Iterable
from glob import has_magic
from pathlib import Path, PurePosixPath

# One save writes these files repeatedly.
_ZARR_METADATA_NAMES = ("zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata")


class Series:
    """One process's commits to one dataset. A pass ends when it changes one of its files again."""

    def __init__(self) -> None:
        self._id = secrets.token_hex(4)
        self._pass_index = 0
        self._file_hashes: set[int] = set()
        self._directories: set[PurePosixPath] = set()
        self._lock = threading.RLock()

    def start_change(self, key: str, *, is_removal: bool) -> str:
        """Return the suffix for a draft whose first change is `key`, a pattern if `is_removal`."""
        prefix = itertools.takewhile(lambda name: not has_magic(name), key.split("/"))
        with self._lock:
            is_repeated = hash(key) in self._file_hashes or (
                is_removal and PurePosixPath(*prefix) in self._directories
            )
            # A write replaces a single file atomically.
            if is_repeated and (is_removal or len(self._file_hashes) > 1):
                self._pass_index += 1
                self._file_hashes, self._directories = set(), set()
            return f".series-{self._id}.pass-{self._pass_index}"

    def add_committed_keys(self, keys: Iterable[str]) -> None:
        with self._lock:
            for key in keys:
                if (path := PurePosixPath(key)).name not in _ZARR_METADATA_NAMES:
                    self._file_hashes.add(hash(key))
                    self._directories.update(path.parents)


_series: dict[tuple[int, Path, str], Series] = {}


def get_series(config_path: Path, dataset: str) -> Series:
    return _series.setdefault((os.getpid(), config_path, dataset), Series())

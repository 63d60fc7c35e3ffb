"""The directories of `mkdir`, which exist only in this process and only while they are empty."""

import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from tidepool.fsspec._listings import has_directory, list_ancestors
from tidepool.version import Version


class Location(NamedTuple):
    dataset: str
    version: str  # "latest", a number or a draft name.
    key: str

    @property
    def root(self) -> str:
        return f"{self.dataset}@{self.version}"


type DirectoryId = tuple[Path, Location]  # With the client's resolved configuration.
type DirectorySet = set[DirectoryId]


class CreatedDirectories:
    """Once a directory has a stored file, the dataset alone decides whether it exists.

    It exists here again if this process removes its last file, but not the directory. No version
    shows which of the two another process has removed, so `restores_target` decides for a copy.
    """

    def __init__(self) -> None:
        # The time since which each one is empty, or None if it is stored.
        self._empty_times: dict[DirectoryId, float | None] = {}
        # For each path of a program's own `mkdir`, whether a directory has been copied into it.
        self._has_directory_copy: dict[DirectoryId, bool] = {}

    def __contains__(self, directory: DirectoryId) -> bool:
        return directory in self._empty_times

    def is_empty(self, directory: DirectoryId) -> bool:
        return self._empty_times.get(directory) is not None

    def __iter__(self) -> Iterator[DirectoryId]:
        return iter(self._empty_times.copy())

    def update(self, directories: Iterable[DirectoryId], *, is_empty: bool = True) -> None:
        self._empty_times.update(dict.fromkeys(directories, time.monotonic() if is_empty else None))

    def discard(self, directory: DirectoryId) -> None:
        self._empty_times.pop(directory, None)
        self._has_directory_copy.pop(directory, None)

    def add_explicit_path(self, directory: DirectoryId) -> None:
        self._has_directory_copy.setdefault(directory, False)

    def add_directory_copy(self, target: DirectoryId) -> None:
        if target in self._has_directory_copy:
            self._has_directory_copy[target] = True

    def restores_target(self, target: DirectoryId, *, is_source_directory: bool) -> bool:
        """Return whether a copy creates the absent `target` again, instead of taking its name."""
        return self._has_directory_copy.get(target, False) or not is_source_directory

    def add_found_path(self, config_path: Path, location: Location, open_time: float) -> None:
        """Record that a version that was opened at `open_time` has `location`."""
        for key in list_ancestors(location.key) if self._empty_times else ():
            directory = config_path, location._replace(key=key)
            if (empty_time := self._empty_times.get(directory)) and empty_time < open_time:
                self._empty_times[directory] = None

    def find_states(
        self,
        config_path: Path,
        version: Version,
        keys: Iterable[str],
        new_directories: DirectorySet,
    ) -> dict[DirectoryId, bool]:
        """Return whether `version` stores each of `new_directories`, and each above `keys`."""
        parents = {key.rpartition("/")[0] for key in keys}
        ancestors = {
            (config_path, Location(version.dataset, "latest", key))
            for parent in parents
            for key in list_ancestors(parent)
        }
        directories = {item for item in ancestors if item in self}
        directories.update(
            item for item in list(new_directories) if item[1][:2] == (version.dataset, "latest")
        )
        return {item: has_directory(version, item[1].key) for item in directories}


created_directories = CreatedDirectories()

"""A read-only fsspec file system for `tidepool://DATASET[@VERSION]/KEY`."""

import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime
from glob import has_magic
from typing import Any, NoReturn

from fsspec import AbstractFileSystem

from tidepool import _native
from tidepool._native import PendingRead
from tidepool.client import ConfigPath, connect
from tidepool.errors import NotFoundError, PermissionDeniedError, TidepoolError
from tidepool.files import ObjectReader
from tidepool.fsspec._pinned_path import URL_PREFIX, PinnedPath, find_listed_version
from tidepool.records import ObjectInfo, Range
from tidepool.version import Version

type Entry = dict[str, Any]


def _describe_directory(name: str) -> Entry:
    return {"name": name, "size": 0, "type": "directory"}


def _describe_parents(top_directory: str, names: Iterable[str]) -> list[Entry]:
    """Return `top_directory` and the directories between it and each of `names`."""
    parents = {top_directory: _describe_directory(top_directory)}
    for name in names:
        parent = name
        while (parent := parent.rpartition("/")[0]) not in parents:
            parents[parent] = _describe_directory(parent)
    return list(parents.values())


def _describe_object(root: str, version: Version, entry: ObjectInfo) -> Entry:
    return {
        "name": f"{root}/{entry.key}",
        "size": entry.size,
        "type": "file",
        "checksum": entry.checksum,
        "ETag": f'"{entry.checksum:016x}-{entry.size}"',
        "mtime": version.info.published_at.timestamp(),
    }


def _pin_entry(entry: Entry, version: Version) -> Entry:
    return entry | {"name": PinnedPath(entry["name"], version)}


def _format_canonical_root(root: str) -> str:
    parsed = _native.parse_dataset_path(root)
    return f"{parsed.dataset}@{parsed.version or 'latest'}"


def _check_path_components(root: str, key: str) -> bool:
    """Return whether `key` is a normalized relative path, and warn if it is not.

    Listing any other key would let a recursive download write outside its output directory.
    """
    padded_key = f"/{key}/"
    if "//" in padded_key or "/./" in padded_key or "/../" in padded_key:
        warnings.warn(f"{root}: {key!r} is not listed: it is not a valid path", stacklevel=2)
        return False
    return True


class TidepoolFileSystem(AbstractFileSystem):
    """An instance pins each version on first use, so its view of `latest` is stable.

    The pins last until `invalidate_cache` or until the instance, its open files and its listed
    paths are dropped. A pickled copy sees the same versions. `config` and `pin` are as in
    `tidepool.open`.
    """

    protocol = "tidepool"
    # A cached instance would hold its pins, and its view of `latest`, until the process exits.
    cachable = False

    def __init__(self, config: ConfigPath = None, pin: str | None = None, **options: Any) -> None:
        super().__init__(**options)
        self._client = connect(config)
        self._pin = pin
        self._versions: dict[str, Version] = {}  # By `DATASET@NUMBER` or `DATASET@latest`.
        self._is_checked_for_changes = False

    def _open_version(self, root: str) -> Version:
        listed = None if self._pin else find_listed_version(self._client, root)
        return listed or self._client.open(root, pin=self._pin)

    def _refresh_latest(self, path: str) -> None:
        """Move to the newest version if `path` selects `latest`."""
        root = self._strip_protocol(path).partition("/")[0]
        if root and not has_magic(root) and _native.parse_dataset_path(root).version is None:
            self._versions.pop(_format_canonical_root(root), None)

    def _resolve_path(self, path: str) -> tuple[str, Version, str]:
        """Return the `DATASET[@VERSION]` of `path` as it is spelled, its version and its key."""
        root, _, key = self._strip_protocol(path).partition("/")
        canonical_root = _format_canonical_root(root)
        # Of several threads that open `latest` at once, the first to finish decides.
        version = self._versions.get(canonical_root) or self._versions.setdefault(
            canonical_root, self._open_version(canonical_root)
        )
        return root, version, key

    def _resolve_range(
        self, path: str, start: int | None, end: int | None
    ) -> tuple[Version, Range]:
        """Interpret `start` and `end` as the bounds of a slice."""
        _, version, key = self._resolve_path(path)
        offset, stop, _ = slice(start, end).indices(version.stat(key).size)
        return version, Range(key, offset, max(0, stop - offset))

    def _list_entries(self, path: str, delimiter: str) -> Iterator[Entry]:
        root, version, key = self._resolve_path(path)
        for page in version.list_pages(f"{key}/" if key else "", delimiter=delimiter):
            for entry in page.objects:
                is_directory_marker = entry.size == 0 and entry.key.endswith("/")
                if not is_directory_marker and _check_path_components(root, entry.key):
                    yield _pin_entry(_describe_object(root, version, entry), version)
            for prefix in page.common_prefixes:
                if _check_path_components(root, prefix[:-1]):
                    yield _pin_entry(_describe_directory(f"{root}/{prefix[:-1]}"), version)

    def info(self, path: str, **_: Any) -> Entry:
        name = self._strip_protocol(path)
        if not name:
            return _describe_directory(name)
        root, version, key = self._resolve_path(name)
        if key:
            try:
                return _pin_entry(_describe_object(root, version, version.stat(key)), version)
            except NotFoundError:
                if not next(version.list_pages(f"{key}/", page_size=1)).objects:
                    raise
        return _pin_entry(_describe_directory(name), version)

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        if self._strip_protocol(path):
            entries = list(self._list_entries(path, delimiter="/"))
            if not entries and (entry := self.info(path))["type"] == "file":
                entries = [entry]
        else:
            datasets = self._client.list_datasets()
            entries = [_describe_directory(item.name) for item in datasets if item.version_count]
        return entries if detail else [entry["name"] for entry in entries]

    def find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        **options: Any,
    ) -> Any:
        name = self._strip_protocol(path)
        if maxdepth is not None or not (name and self.isdir(name)):
            return super().find(path, maxdepth, withdirs, detail, **options)
        # One scan of the manifest replaces a listing of each directory.
        entries = {entry["name"]: entry for entry in self._list_entries(name, delimiter="")}
        if withdirs:
            version = self._resolve_path(name)[1]
            parents = (_pin_entry(item, version) for item in _describe_parents(name, entries))
            entries = dict(sorted(({item["name"]: item for item in parents} | entries).items()))
        return entries if detail else list(entries)

    def glob(
        self,
        path: str,
        maxdepth: int | None = None,
        *,
        detail: bool = False,
        keeps_spelling: bool = False,
        **options: Any,
    ) -> Any:
        """Expand `path`. Unless `keeps_spelling`, a version number replaces `@latest`."""
        if self._is_checked_for_changes:
            self._refresh_latest(path)
        matches = {}
        for listed, entry in super().glob(path, maxdepth, detail=True, **options).items():
            name = entry.get("name", listed)
            is_latest = name.partition("/")[0].endswith("@latest")
            if is_latest and not keeps_spelling and isinstance(name, PinnedPath):
                name = name.insert_version_number()
            matches[name] = entry | {"name": name}
        return matches if detail else list(matches)

    def expand_path(self, path: Any, *arguments: Any, **options: Any) -> Any:
        # Bulk operations compare the results with their arguments.
        return super().expand_path(path, *arguments, **options | {"keeps_spelling": True})

    def unstrip_protocol(self, name: str) -> str:
        return name if name.startswith(URL_PREFIX) else URL_PREFIX + name

    def ukey(self, path: str) -> str:
        """Return the identity of the content at `path`, in the newest version for `latest`.

        A caching file system calls this to detect changes. It keeps one instance for the life of
        the process, so from now on every glob also starts from the newest version.
        """
        self._is_checked_for_changes = True
        self._refresh_latest(path)
        entry = self.info(path)
        return str(entry.get("ETag") or self._resolve_path(path)[1].info.path)

    def checksum(self, path: str) -> int:
        entry = self.info(path)
        return int(entry["checksum"] if entry["type"] == "file" else super().checksum(path))

    # The inherited `exists` and `isfile` return False after any error, including an outage.
    def exists(self, path: str, **_: Any) -> bool:
        try:
            self.info(path)
        except NotFoundError:
            return False
        return True

    def isfile(self, path: str) -> bool:
        return self.exists(path) and self.info(path)["type"] == "file"

    def modified(self, path: str) -> datetime:
        self.info(path)
        return self._resolve_path(path)[1].info.published_at

    created = modified

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        version, byte_range = self._resolve_range(path, start, end)
        return version.read(*byte_range)

    def cat_ranges(
        self,
        paths: Sequence[str],
        starts: Sequence[int | None] | int | None,
        ends: Sequence[int | None] | int | None,
        max_gap: int | None = None,
        on_error: str = "return",
        **_: Any,
    ) -> list[bytes | TidepoolError]:
        """Read the ranges concurrently. The library coalesces them, so `max_gap` is unused."""
        if starts is None or isinstance(starts, int):
            starts = [starts] * len(paths)
        if ends is None or isinstance(ends, int):
            ends = [ends] * len(paths)

        def start_read(path: str, start: int | None, end: int | None) -> PendingRead[bytes]:
            version, byte_range = self._resolve_range(path, start, end)
            return version.start_read(*byte_range)

        def capture_error[T](function: Callable[..., T], *arguments: object) -> T | TidepoolError:
            try:
                return function(*arguments)
            except TidepoolError as error:
                if on_error != "return":
                    raise
                return error

        reads = [capture_error(start_read, *item) for item in zip(paths, starts, ends, strict=True)]
        return [
            read if isinstance(read, TidepoolError) else capture_error(read.wait) for read in reads
        ]

    def _open(self, path: str, mode: str = "rb", **_: Any) -> ObjectReader:
        if mode != "rb":
            self._refuse_write(path)
        _root, version, key = self._resolve_path(path)
        return version.open(key)

    def _refuse_write(self, path: str, *_arguments: Any, **_options: Any) -> NoReturn:
        raise PermissionDeniedError(
            f"cannot modify {path!r}: versions are immutable; use tidepool.publish to create one"
        )

    mkdir = makedirs = rmdir = rm = rm_file = cp_file = mv = _refuse_write

    def invalidate_cache(self, path: str | None = None) -> None:
        """Without `path`, release the pins and resolve `latest` again on its next use."""
        # Libraries invalidate single paths routinely, which must not change the version they see.
        if path is None:
            self._versions = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return (
            type(self),
            (self._client.config_path, self._pin),
            {"_versions": dict(self._versions)},
        )

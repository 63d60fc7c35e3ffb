"""A read-only fsspec file system for `tidepool://DATASET[@VERSION]/KEY`."""

import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime
from typing import Any, NoReturn

from fsspec import AbstractFileSystem

from tidepool import _native
from tidepool._native import PendingRead
from tidepool.client import ConfigPath, connect
from tidepool.errors import NotFoundError, PermissionDeniedError, TidepoolError
from tidepool.files import ObjectReader
from tidepool.records import ObjectInfo, Range
from tidepool.version import Version

type Entry = dict[str, Any]


def _describe_directory(name: str) -> Entry:
    return {"name": name, "size": 0, "type": "directory"}


def _describe_parents(top_directory: str, names: Iterable[str]) -> dict[str, Entry]:
    """Return `top_directory` and the directories between it and each of `names`."""
    parents = {top_directory: _describe_directory(top_directory)}
    for name in names:
        parent = name
        while (parent := parent.rpartition("/")[0]) not in parents:
            parents[parent] = _describe_directory(parent)
    return parents


def _describe_object(root: str, entry: ObjectInfo) -> Entry:
    return {
        "name": f"{root}/{entry.key}",
        "size": entry.size,
        "type": "file",
        "checksum": entry.checksum,
    }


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
    """An instance pins each version on first use, so its view of `latest` never changes.

    The pins last until `invalidate_cache` or until the instance and its open files are dropped.
    A pickled copy sees the same versions. `config` and `pin` are as in `tidepool.open`.
    """

    protocol = "tidepool"
    # A cached instance would hold its pins, and its view of `latest`, until the process exits.
    cachable = False

    def __init__(self, config: ConfigPath = None, pin: str | None = None, **options: Any) -> None:
        super().__init__(**options)
        self._client = connect(config)
        self._pin = pin
        self._versions: dict[str, Version] = {}

    def _resolve_path(self, path: str) -> tuple[str, Version, str]:
        """Return the `DATASET[@VERSION]` of `path` as it is spelled, its version and its key."""
        root, _, key = self._strip_protocol(path).partition("/")
        version = self._versions.get(root)
        if version is None:
            parsed = _native.parse_dataset_path(root)
            canonical_root = f"{parsed.dataset}@{parsed.version or 'latest'}"
            version = self._versions.get(canonical_root) or self._client.open(root, pin=self._pin)
            # Of several threads that open `latest` at once, the first to finish decides.
            version = self._versions[root] = self._versions.setdefault(canonical_root, version)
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
                    yield _describe_object(root, entry)
            for prefix in page.common_prefixes:
                if _check_path_components(root, prefix[:-1]):
                    yield _describe_directory(f"{root}/{prefix[:-1]}")

    def info(self, path: str, **_: Any) -> Entry:
        name = self._strip_protocol(path)
        if not name:
            return _describe_directory(name)
        root, version, key = self._resolve_path(name)
        if key:
            try:
                return _describe_object(root, version.stat(key))
            except NotFoundError:
                if not next(version.list_pages(f"{key}/", page_size=1)).objects:
                    raise
        return _describe_directory(name)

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
            entries = dict(sorted((_describe_parents(name, entries) | entries).items()))
        return entries if detail else list(entries)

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

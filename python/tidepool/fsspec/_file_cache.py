"""The reads of a `filecache::` whose content comes from Tidepool, directly or through other layers.

fsspec writes a copy in place, and stores its identity apart from it. Here a copy is created only by
a rename, and has its identity in its name, or in an extended attribute if the name is prescribed.
The layer's entries only date the copies, and identify those of numbered paths.
"""

import contextlib
import errno
import filecmp
import functools
import io
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any, NamedTuple

from fsspec.callbacks import DEFAULT_CALLBACK
from fsspec.core import OpenFile
from fsspec.implementations.cache_mapper import HashCacheMapper
from fsspec.implementations.cache_metadata import CacheMetadata
from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem

from tidepool.errors import InvalidArgumentError
from tidepool.fsspec._cache_copies import (
    ETAG_ATTRIBUTE,
    add_attribute,
    download_copy,
    find_archive_etag,
    generate_temporary_name,
    get_attribute,
    has_origin,
    remove_unused_copies,
    store_origin,
)
from tidepool.fsspec._layers import (
    create_name_conflict_error,
    find_target_path,
    is_above_tidepool,
    list_layers,
)
from tidepool.fsspec._reader import ReadOnlyFileSystem
from tidepool.fsspec._simple_cache import _create_link, refuse_indirect_cache

_KEY_ATTRIBUTE = "user.tidepool.key"  # Of a copy whose name is prescribed.
_hash_text = HashCacheMapper()


class _Source(NamedTuple):
    """A file below the layers that pass its content through."""

    file_system: Any
    path: str

    @property
    def is_object(self) -> bool:
        return isinstance(self.file_system, ReadOnlyFileSystem)

    @property
    def is_numbered(self) -> bool:
        return self.is_object and self.file_system._parse_path(self.path).version.isdigit()

    def fetch_etag(self) -> str:
        """Identify the content in the instance's version."""
        if not self.is_object:
            self.file_system.info(self.path)  # A tar archive's `open` would raise `KeyError`.
            if archive_etag := find_archive_etag(self.file_system):
                return f"{archive_etag}/{self.path}"
            return str(self.file_system.ukey(self.path))
        if (etag := self.file_system.info(self.path).get("ETag")) is None:
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), self.path)
        return str(etag)


def _find_source(cache: Any, path: str) -> _Source:
    return _Source(*find_target_path(cache, path))


def _get_archive_path(archive: Any) -> str:
    """Return a prefix that identifies `archive`, or "" if it is no archive in Tidepool.

    A file object has no path that shows whether it follows `latest`, so its content identifies it.
    """
    if not (etag := find_archive_etag(archive)):
        return ""
    if not isinstance(open_file := getattr(archive, "of", None), OpenFile):
        return f"{etag}::"
    source = _find_source(open_file.fs, open_file.path)
    return f"{_get_archive_path(source.file_system)}{source.path}::"


def _open_local_file(local_path: Path, etag: str, *, needs_attribute: bool) -> Any:
    """Return None if `local_path` is missing, or has other content than `etag`."""
    try:
        file: Any = local_path.open("rb")
    except FileNotFoundError:
        return None
    stored_etag = get_attribute(file.fileno(), ETAG_ATTRIBUTE)
    if stored_etag != etag and (needs_attribute or stored_etag is not None):
        file.close()
        return None
    file._tidepool_etag = etag
    return file


class _CopyReader:
    """Opens copies for one call of the layer."""

    def __init__(self, cache: Any) -> None:
        self._cache = cache
        self._is_hashed = type(cache._mapper) is HashCacheMapper
        self.has_new_entries = False
        self._stored_entries: dict[str, Any] = {}
        self._metadata_signature: tuple[int, int, int] | None = None

    def open_copy(self, path: str) -> Any:
        path = self._cache._strip_protocol(path)
        source, file = _find_source(self._cache, path), None
        if source.is_object:  # A hit does not open the target's file.
            refuse_indirect_cache(source.file_system, source.path)
        if source.is_object and self._cache.check_files:
            with contextlib.suppress(FileNotFoundError):
                source.file_system.ukey(source.path)  # Moves the view.
        elif source.is_numbered:
            file = self._open_numbered_copy(source)
        while file is None:
            if (file := self._open_current_copy(path, source)) and source.is_numbered:
                store_origin(file.fileno(), source.file_system._resolve_path(source.path)[1])
        file.original = path  # An archive infers its compression from this name.
        return file

    def _open_numbered_copy(self, source: _Source) -> Any:
        """Return a hit that needs no version, or None. Clusters have the same version numbers."""
        if (file := self._open_entry(source.path, etag=None)) is None:
            return None
        content_id = source.file_system._get_version_status(source.path).content_id
        if not has_origin(file.fileno(), source.file_system.client, content_id):
            file.close()
            return None
        source.file_system._record_cached_read(source.path, file._tidepool_etag)
        return file

    def _open_entry(self, key: str, etag: str | None, *, needs_attribute: bool = False) -> Any:
        options = SimpleNamespace(check_files=False, expiry=self._cache.expiry)
        if not (hit := self._cache._metadata.check_file(key, options)):
            return None
        entry, local_path = hit
        if not needs_attribute and etag not in (None, entry["uid"]):
            return None
        return _open_local_file(
            Path(local_path), etag or entry["uid"], needs_attribute=needs_attribute
        )

    def _load_stored_entries(self) -> dict[str, Any]:
        """Parse the metadata file, unless it is unchanged since the previous call."""
        signature = None
        with contextlib.suppress(FileNotFoundError):
            status = Path(self._cache.storage[-1], "cache").stat()
            signature = (status.st_ino, status.st_mtime_ns, status.st_size)
        if signature is None or signature != self._metadata_signature:
            metadata = CacheMetadata(self._cache.storage[-1:])
            metadata.load()
            self._stored_entries, self._metadata_signature = metadata.cached_files[-1], signature
        return self._stored_entries

    def _list_name_owners(self, name: str) -> list[tuple[str, str | None]]:
        """Return the key and ETag of each entry for `name`, including those of other layers."""
        entries = self._load_stored_entries() | self._cache._metadata.cached_files[-1]
        owners = [(key, entry["uid"]) for key, entry in entries.items() if entry["fn"] == name]
        local_path = Path(self._cache.storage[-1], name)
        if key := get_attribute(local_path, _KEY_ATTRIBUTE):  # Its entry may not be saved yet.
            owners.append((key, get_attribute(local_path, ETAG_ATTRIBUTE)))
        return owners

    def _download_named_copy(self, path: str, source: _Source, key: str, etag: str) -> bool:
        """Like `download_copy`, but refuse to replace other content of another key."""
        name = self._cache._mapper(path)
        local_path = Path(self._cache.storage[-1], name)
        temporary_path = local_path.with_name(generate_temporary_name())
        try:
            if not download_copy(self._cache, path, temporary_path, etag, source.fetch_etag):
                return False
            add_attribute(temporary_path, _KEY_ATTRIBUTE, key)
            if local_path.exists() or not _create_link(temporary_path, local_path):
                # fsspec's own key is `path`, which differs from `key` above `dir://` or an archive.
                is_taken = any(
                    owner_key not in (key, path, source.path) and owner_etag != etag
                    for owner_key, owner_etag in self._list_name_owners(name)
                )
                # A member's `etag` is that of its archive, so it differs for equal content too.
                if is_taken and (
                    source.is_object or not filecmp.cmp(temporary_path, local_path, shallow=False)
                ):
                    raise create_name_conflict_error(path, local_path)
                temporary_path.replace(local_path)
        finally:
            temporary_path.unlink(missing_ok=True)
        return True

    def _open_current_copy(self, path: str, source: _Source) -> Any:
        """Return None if another thread has moved the view or replaced the copy."""
        cache = self._cache
        if source.is_object:
            source.file_system._resolve_read(source.path)  # A later write expects a hit too.
        etag, key = source.fetch_etag(), source.path
        name = cache._mapper(key if self._is_hashed else path)
        if self._is_hashed and not source.is_numbered:
            # A member's path does not name its archive.
            directory = name if source.is_object else _hash_text(f"{cache.kwargs}{key}")
            key = name = f"{directory}.copies/{_hash_text(f'{etag}{cache.compression}')}"
            local_path = Path(cache.storage[-1], name)
            remove_unused_copies(local_path, local_path.parent.glob("[!.]*"))
        elif not self._is_hashed:
            key = _get_archive_path(source.file_system) + key
        needs_attribute = not (self._is_hashed or source.is_numbered)
        if file := self._open_entry(key, etag, needs_attribute=needs_attribute):
            return file
        local_path = Path(cache.storage[-1], name)
        if self._is_hashed:
            is_current = download_copy(cache, path, local_path, etag, source.fetch_etag)
        else:
            is_current = self._download_named_copy(path, source, key, etag)
        if not is_current:
            return None
        entry = {"original": path, "fn": name, "blocks": True, "time": time.time(), "uid": etag}
        cache._metadata.update_file(key, entry)
        self.has_new_entries = True
        return _open_local_file(local_path, etag, needs_attribute=False)


@contextlib.contextmanager
def _create_reader(cache: Any) -> Iterator[_CopyReader]:
    cache._check_cache()
    reader = _CopyReader(cache)
    try:
        yield reader
    finally:
        if reader.has_new_entries:
            cache.save_cache()


def _open_file(method: Any, cache: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    if mode != "rb":
        return method(cache, path, mode, **options)
    with _create_reader(cache) as reader:
        return reader.open_copy(path)


def _open_files(method: Any, cache: Any, open_files: Any, **options: Any) -> Any:
    if "r" not in open_files.mode or "+" in open_files.mode:
        return method(cache, open_files, **options)
    with _create_reader(cache) as reader:
        files = [reader.open_copy(item.path) for item in open_files]
    return files if "b" in open_files.mode else list(map(io.TextIOWrapper, files))


def _read_files(
    _method: Any,
    cache: Any,
    path: Any,
    recursive: bool = False,
    on_error: str = "raise",
    callback: Any = DEFAULT_CALLBACK,
    **options: Any,
) -> Any:
    paths = cache.expand_path(path, recursive=recursive, maxdepth=options.get("maxdepth"))
    callback.set_size(len(paths))
    results: dict[str, bytes | Exception] = {}
    with _create_reader(cache) as reader:
        for item in paths:
            try:
                with reader.open_copy(item) as file:
                    results[item] = file.read()
            except Exception as error:
                if on_error == "raise":
                    raise
                if on_error == "return":
                    results[item] = error
            callback.relative_update(1)
    is_single_file = isinstance(path, str) and not recursive and len(paths) == 1
    content = results.get(paths[0]) if is_single_file else None
    return content if isinstance(content, bytes) else results


def _remove_copies(method: Any, cache: Any, path: str) -> None:
    method(cache, path)
    path = cache._strip_protocol(path)
    for entry in list(cache._metadata.cached_files[-1].values()):
        if entry.get("original") == path:
            Path(cache.storage[-1], entry["fn"]).unlink(missing_ok=True)


def _replace_method(name: str, replacement: Callable[..., Any]) -> None:
    method = getattr(WholeFileCacheFileSystem, name)

    @functools.wraps(method)
    def call_method(cache: Any, *arguments: Any, **options: Any) -> Any:
        # In older releases of fsspec, `cache.protocol` is that of the target.
        if type(cache).protocol == "filecache" and is_above_tidepool(cache):
            return replacement(method, cache, *arguments, **options)
        return method(cache, *arguments, **options)

    setattr(WholeFileCacheFileSystem, name, call_method)


def _refuse_block_cache() -> None:
    """`blockcache::` needs an `AbstractBufferedFile`, and would raise `AttributeError`."""
    open_file = CachingFileSystem._open

    @functools.wraps(open_file)
    def open_unless_tidepool(
        cache: Any, path: str, mode: str = "rb", *rest: Any, **options: Any
    ) -> Any:
        if "r" in mode and isinstance(list_layers(cache.fs)[-1], ReadOnlyFileSystem):
            raise InvalidArgumentError(
                f"cannot read {path!r} through blockcache::, which is not supported: remove that "
                "layer, since Tidepool caches blocks itself"
            )
        return open_file(cache, path, mode, *rest, **options)

    CachingFileSystem._open = open_unless_tidepool


def install_file_cache_hooks() -> None:
    _refuse_block_cache()
    _replace_method("_open", _open_file)
    _replace_method("open_many", _open_files)
    _replace_method("cat", _read_files)
    _replace_method("pop_from_cache", _remove_copies)

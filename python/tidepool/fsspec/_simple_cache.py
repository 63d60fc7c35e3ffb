"""Keeps the local copies of `simplecache::` current, for paths without a version number.

A cache hit calls only the target's `_strip_protocol` or `expand_path`. Those therefore wrap the
cache's name mapper, which then updates a copy before the cache looks for it.
"""

import contextlib
import copyreg
import os
import secrets
import shutil
import sys
import time
from pathlib import Path
from types import FrameType
from typing import Any

from fsspec.implementations.cache_mapper import AbstractCacheMapper, HashCacheMapper
from fsspec.implementations.cached import SimpleCacheFileSystem

from tidepool.errors import NotFoundError

_ETAG_ATTRIBUTE = "user.tidepool.etag"
_UNUSED_COPY_LIFETIME_SECONDS = 60


def _download_copy(cache: Any, path: str, local_path: Path, etag: str) -> bool:
    """Return `False` if the content no longer has `etag`: another thread can move the view."""
    local_path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = local_path.with_name(f".tidepool-{secrets.token_hex(8)}")
    try:
        with cache.fs.open(path, compression=cache.compression) as file:
            if cache.fs.info(path)["ETag"] != etag:
                return False
            with temporary_path.open("wb") as local_file:
                shutil.copyfileobj(file, local_file)
        with contextlib.suppress(OSError):
            os.setxattr(temporary_path, _ETAG_ATTRIBUTE, etag.encode())
        temporary_path.replace(local_path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return True


def _has_etag(local_path: Path, etag: str) -> bool:
    with contextlib.suppress(OSError):
        return os.getxattr(local_path, _ETAG_ATTRIBUTE) == etag.encode()
    return False


def _remove_unused_copies(current_path: Path) -> None:
    """Mark `current_path` as used, and remove the file's other contents that have expired."""
    with contextlib.suppress(OSError):
        os.utime(current_path)
    for path in current_path.parent.glob("[!.]*"):
        with contextlib.suppress(OSError):
            if (
                path != current_path
                and time.time() - path.stat().st_mtime > _UNUSED_COPY_LIFETIME_SECONDS
            ):
                path.unlink()


def _update_copy(cache: Any, path: str, name: str, *, is_named_by_etag: bool) -> str:
    """Return the name of a current copy. Without extended attributes, each call downloads it."""
    while True:
        try:
            # A hit is also a read that a later write expects.
            version, key = cache.fs._resolve_read(path)
            version.stat(key)
            etag = cache.fs.info(path)["ETag"]
        except NotFoundError:
            Path(cache.storage[-1], name).unlink(missing_ok=True)
            return name
        copy_name = f"{name}.contents/" + etag.strip('"') if is_named_by_etag else name
        local_path = Path(cache.storage[-1], copy_name)
        if is_named_by_etag:
            _remove_unused_copies(local_path)
        if _has_etag(local_path, etag) or _download_copy(cache, path, local_path, etag):
            return copy_name


class _UpdatingMapper(AbstractCacheMapper):
    def __init__(self, mapper: Any, read_only_directories: list[str]) -> None:
        self._mapper = mapper
        self._read_only_directories = read_only_directories

    def __call__(self, path: str) -> str:
        name: str = self._mapper(path)
        frame = sys._getframe(1)
        cache = frame.f_locals["self"] if frame.f_code.co_name == "_check_file" else None
        if path.partition("/")[0].partition("@")[2].isdigit():
            if cache is not None:
                with contextlib.suppress(NotFoundError):  # A copy outlives its version.
                    cache.fs._resolve_read(path)
            return name
        # The layer prefers a copy in those directories, which cannot be updated.
        while any(Path(directory, name).exists() for directory in self._read_only_directories):
            name = f"current-{name}"
        if cache is None:
            return name
        # Instances with different versions share the directory. Other mappers prescribe the name.
        is_named_by_etag = type(self._mapper) is HashCacheMapper
        return _update_copy(cache, path, name, is_named_by_etag=is_named_by_etag)

    def __eq__(self, other: object) -> bool:
        return bool(self._mapper == getattr(other, "_mapper", other))

    def __hash__(self) -> int:
        return hash(self._mapper)


def prepare_simple_cache(frame: FrameType) -> None:
    """If `frame` belongs to a `simplecache::` layer, make the layer detect changes."""
    if frame.f_globals.get("__name__") == SimpleCacheFileSystem.__module__:
        _wrap_mapper(frame.f_locals.get("self"))


def _wrap_mapper(cache: object) -> None:
    if isinstance(cache, SimpleCacheFileSystem) and type(cache._mapper) is not _UpdatingMapper:
        cache._mapper = _UpdatingMapper(cache._mapper, cache.storage[:-1])


def _creates_tidepool_target(cache: Any) -> bool:
    return cache.target_protocol == "tidepool" and not cache.storage_options.get("fs")


def _restore_layer(function: Any, arguments: tuple[Any, ...], target: Any) -> Any:
    cache = function(*arguments)
    cache.fs = target
    return cache


def _reduce_layer(cache: Any) -> Any:
    """Include the target in the pickle, so that a copy keeps the versions that it has used."""
    reduction = cache.__reduce__()
    if not _creates_tidepool_target(cache):
        return reduction
    return _restore_layer, (*reduction, cache.fs)


class _LayerInstances(dict[str, Any]):
    """fsspec reuses a layer for equal arguments. Each request must resolve `latest` by itself."""

    def __getitem__(self, token: str) -> Any:
        cache = super().__getitem__(token)
        if not _creates_tidepool_target(cache):
            return cache
        _wrap_mapper(cache)
        # The stored layer owns the temporary directory, which must outlive each copy.
        copy = object.__new__(type(cache))
        attributes = object.__getattribute__(cache, "__dict__")
        target = type(cache.fs)(**cache.kwargs)
        object.__getattribute__(copy, "__dict__").update(attributes, fs=target)
        return copy


copyreg.pickle(SimpleCacheFileSystem, _reduce_layer)
if type(SimpleCacheFileSystem._cache) is dict:
    SimpleCacheFileSystem._cache = _LayerInstances(SimpleCacheFileSystem._cache)

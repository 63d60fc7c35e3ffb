"""Keeps the local copies of `simplecache::` current, for paths without a version number.

A cache hit calls only the target's `_strip_protocol` or `expand_path`. Those therefore wrap the
cache's name mapper, which then updates a copy before the cache looks for it.
"""

import contextlib
import os
import secrets
import shutil
import sys
from pathlib import Path
from types import FrameType
from typing import Any

from fsspec.implementations.cache_mapper import AbstractCacheMapper
from fsspec.implementations.cached import SimpleCacheFileSystem

from tidepool.errors import NotFoundError

_ETAG_ATTRIBUTE = "user.tidepool.etag"


def _update_copy(cache: Any, path: str, local_path: Path) -> None:
    """Without extended attributes in the cache's directory, this downloads the file every time."""
    try:
        # A hit is also a read that a later write expects.
        version, key = cache.fs._resolve_read(path)
        version.stat(key)
        etag = cache.fs.info(path)["ETag"].encode()
    except NotFoundError:
        local_path.unlink(missing_ok=True)
        return
    with contextlib.suppress(OSError):
        if os.getxattr(local_path, _ETAG_ATTRIBUTE) == etag:
            return
    local_path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = local_path.with_name(f".tidepool-{secrets.token_hex(8)}")
    try:
        with (
            cache.fs.open(path, compression=cache.compression) as file,
            temporary_path.open("wb") as local_file,
        ):
            shutil.copyfileobj(file, local_file)
        with contextlib.suppress(OSError):
            if cache.fs.info(path)["ETag"].encode() == etag:  # Another thread can move the view.
                os.setxattr(temporary_path, _ETAG_ATTRIBUTE, etag)
        temporary_path.replace(local_path)
    finally:
        temporary_path.unlink(missing_ok=True)


class _UpdatingMapper(AbstractCacheMapper):
    def __init__(self, mapper: Any, read_only_directories: list[str]) -> None:
        self._mapper = mapper
        self._read_only_directories = read_only_directories

    def __call__(self, path: str) -> str:
        name: str = self._mapper(path)
        if path.partition("/")[0].partition("@")[2].isdigit():
            return name
        # The layer prefers a copy in those directories, which cannot be updated.
        while any(Path(directory, name).exists() for directory in self._read_only_directories):
            name = f"current-{name}"
        if (frame := sys._getframe(1)).f_code.co_name == "_check_file":
            cache = frame.f_locals["self"]
            _update_copy(cache, path, Path(cache.storage[-1], name))
        return name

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


class _LayerInstances(dict[str, Any]):
    """fsspec reuses a layer for equal arguments. Each request must resolve `latest` by itself."""

    def __getitem__(self, token: str) -> Any:
        cache = super().__getitem__(token)
        if cache.target_protocol != "tidepool" or cache.storage_options.get("fs"):
            return cache
        _wrap_mapper(cache)
        # The stored layer owns the temporary directory, which must outlive each copy.
        copy = object.__new__(type(cache))
        attributes = object.__getattribute__(cache, "__dict__")
        target = type(cache.fs)(**cache.kwargs)
        object.__getattribute__(copy, "__dict__").update(attributes, fs=target)
        return copy


if type(SimpleCacheFileSystem._cache) is dict:
    SimpleCacheFileSystem._cache = _LayerInstances(SimpleCacheFileSystem._cache)

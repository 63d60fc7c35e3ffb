"""Gives each request of a layer, such as `filecache::` or `dir://`, its own view of `latest`."""

import contextlib
import copy
import copyreg
import functools
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import fsspec
from fsspec.implementations.cache_mapper import HashCacheMapper
from fsspec.implementations.cached import SimpleCacheFileSystem, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from tidepool.errors import InvalidArgumentError, NotFoundError


def create_name_conflict_error(path: str, local_path: Path) -> InvalidArgumentError:
    return InvalidArgumentError(
        f"cannot cache {path!r} as {str(local_path)!r}, which holds other content: use another "
        "cache_storage for each version and directory, or omit same_names and cache_mapper"
    )


def _creates_tidepool_target(layer: Any) -> bool:
    """Return whether the layer's options create a Tidepool instance, at any depth."""
    options = layer.storage_options
    while options and options.get("fs") is None:
        if options.get("target_protocol") == "tidepool":
            return True
        options = options.get("target_options")
    return False


def _copy_layer(layer: Any, target: Any) -> Any:
    """Return a layer that shares everything but its target with `layer`."""
    result = object.__new__(type(layer))
    attributes = object.__getattribute__(layer, "__dict__")
    object.__getattribute__(result, "__dict__").update(attributes, fs=target)
    return result


def _restore_layer(function: Any, arguments: tuple[Any, ...], target: Any) -> Any:
    layer = function(*arguments)
    layer.fs = target
    return layer


def _reduce_layer(layer: Any) -> Any:
    """Include the target in the pickle, so that a copy keeps the versions that it has used."""
    reduction = layer.__reduce__()
    if not _creates_tidepool_target(layer):
        return reduction
    return _restore_layer, (*reduction, layer.fs)


class _LayerInstances(dict[str, Any]):
    """fsspec reuses a layer for equal arguments. Each request must resolve `latest` by itself."""

    def __setitem__(self, token: str, layer: Any) -> None:
        # A cache owns its temporary directory, which must outlive each request.
        if type(layer) is not DirFileSystem or not _creates_tidepool_target(layer):
            super().__setitem__(token, layer)

    def __getitem__(self, token: str) -> Any:
        layer = super().__getitem__(token)
        if not _creates_tidepool_target(layer):
            return layer
        return _copy_layer(layer, fsspec.filesystem(layer.target_protocol, **layer.kwargs))


def _wrap_open_many() -> None:
    """Fix the view during `open_many` of `filecache::`, which calls `ukey` after its downloads."""
    open_many = WholeFileCacheFileSystem.open_many

    @functools.wraps(open_many)
    def open_from_one_version(cache: Any, open_files: Any, **options: Any) -> Any:
        if (cache.protocol, cache.target_protocol) != ("filecache", "tidepool"):
            return open_many(cache, open_files, **options)
        paths = [open_file.path for open_file in open_files]
        for path in paths if cache.check_files else ():
            cache.fs._refresh_version(path)
        for path in paths:
            if not cache.fs._parse_path(path).version.isdigit():
                with contextlib.suppress(NotFoundError):
                    cache.fs._resolve_path(path)  # The instance keeps this version.
        target = copy.copy(cache.fs)
        target._refresh_version = lambda _: None
        target._is_current = lambda *_: True
        return open_many(_copy_layer(cache, target), open_files, **options)

    WholeFileCacheFileSystem.open_many = open_from_one_version


def _refuse_shared_name(cache: Any, path: str) -> None:
    """Refuse to download `path` into the local file of an entry with other content."""
    if type(cache._mapper) is HashCacheMapper:
        return
    name = cache._mapper(path)
    if not (local_path := Path(cache.storage[-1], name)).exists():
        return
    for other_path, entry in list(cache._metadata.cached_files[-1].items()):
        is_shared = entry["fn"] == name and other_path != path
        if is_shared and entry["uid"] != cache.fs.info(path).get("ETag"):
            raise create_name_conflict_error(path, local_path)


def _find_current_entry(cache: Any, path: str) -> Any:
    """Like the layer's `_check_file` with `check_files=True`, but leave the target's view as is."""

    def get_key(path: str) -> object:
        with contextlib.suppress(FileNotFoundError):
            is_direct = cache.target_protocol == "tidepool"
            return cache.fs.info(path).get("ETag") if is_direct else cache.fs.ukey(path)
        return None

    options = SimpleNamespace(
        check_files=True, expiry=cache.expiry, fs=SimpleNamespace(ukey=get_key)
    )
    return cache._metadata.check_file(cache._strip_protocol(path), options)


def _can_change(cache: Any, path: str) -> bool:
    if cache.target_protocol == "tidepool":
        return not cache.fs._parse_path(cache._strip_protocol(path)).version.isdigit()
    return _creates_tidepool_target(cache)


def _wrap_downloads() -> None:
    """Keep `filecache::` from storing another content or a prefix under an entry's local name."""
    check_file, open_file = WholeFileCacheFileSystem._check_file, WholeFileCacheFileSystem._open

    @functools.wraps(check_file)
    def check_file_and_name(cache: Any, path: str) -> Any:
        entry = check_file(cache, path)
        if entry and not cache.check_files and _can_change(cache, path):
            entry = _find_current_entry(cache, path)
        if cache.target_protocol != "tidepool":
            return entry
        if entry:  # A hit is a read that a later write expects.
            cache.fs._record_cached_read(cache._strip_protocol(path), entry[0]["uid"])
        else:
            _refuse_shared_name(cache, cache._strip_protocol(path))
        return entry

    @functools.wraps(open_file)
    def open_whole_file(cache: Any, path: str, *arguments: Any, **options: Any) -> Any:
        decompresses = cache.compression and cache.target_protocol == "tidepool"
        is_download = decompresses and not cache._check_file(path)
        try:
            return open_file(cache, path, *arguments, **options)
        except BaseException:
            if is_download:  # The layer adds the entry first, and decompresses in place.
                name = cache._mapper(cache._strip_protocol(path))
                Path(cache.storage[-1], name).unlink(missing_ok=True)
            raise

    WholeFileCacheFileSystem._check_file = check_file_and_name
    WholeFileCacheFileSystem._open = open_whole_file


def install_layer_hooks() -> None:
    _wrap_downloads()
    _wrap_open_many()
    for layer_type in (SimpleCacheFileSystem, WholeFileCacheFileSystem, DirFileSystem):
        copyreg.pickle(layer_type, _reduce_layer)
        if type(layer_type._cache) is dict:
            layer_type._cache = _LayerInstances(layer_type._cache)

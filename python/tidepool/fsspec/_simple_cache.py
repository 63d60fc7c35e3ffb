"""Keeps the local copies of `simplecache::` current, and those of different versions apart.

A cache hit does not call the target. The layer's methods are therefore wrapped, and wrap its name
mapper, which then updates a copy before the layer looks for it.
"""

import contextlib
import functools
import glob
import hashlib
import os
import secrets
import shutil
import sys
import time
import traceback
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from fsspec.implementations.cache_mapper import AbstractCacheMapper, HashCacheMapper
from fsspec.implementations.cached import SimpleCacheFileSystem

from tidepool.errors import InvalidArgumentError, NotFoundError
from tidepool.fsspec._reader import ReadOnlyFileSystem

_ETAG_ATTRIBUTE = "user.tidepool.etag"
_UNUSED_COPY_LIFETIME_SECONDS = 60


def _generate_temporary_name() -> str:
    return f".tidepool-{secrets.token_hex(8)}"


def _download_copy(cache: Any, path: str, local_path: Path, etag: str) -> bool:
    """Return `False` if the content no longer has `etag`: another thread can move the view."""
    local_path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = local_path.with_name(_generate_temporary_name())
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


def _link_copy(source_path: Path, target_path: Path, etag: str) -> bool:
    """Make `target_path` a hard link of `source_path` if that has `etag`. Return whether it is."""
    temporary_path = target_path.with_name(_generate_temporary_name())
    try:
        target_path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path.hardlink_to(source_path)
        if has_etag := _has_etag(temporary_path, etag):
            temporary_path.replace(target_path)
    except OSError:
        return False
    finally:
        with contextlib.suppress(OSError):
            temporary_path.unlink()
    return has_etag


def _remove_unused_copies(current_path: Path, paths: Iterable[Path]) -> None:
    """Mark `current_path` as used, and remove those of the file's other `paths` that expired."""
    with contextlib.suppress(OSError):
        os.utime(current_path)
    for path in paths:
        with contextlib.suppress(OSError):
            if (
                path != current_path
                and time.time() - path.stat().st_mtime > _UNUSED_COPY_LIFETIME_SECONDS
            ):
                path.unlink()


def _update_hashed_copy(cache: Any, path: str, name: str, etag: str) -> str | None:
    """Return the name of a copy with `etag`, or None if the view has moved."""
    copy_name = f"{name}.contents/" + etag.strip('"')
    local_path = Path(cache.storage[-1], copy_name)
    _remove_unused_copies(local_path, local_path.parent.glob("[!.]*"))
    is_current = _has_etag(local_path, etag) or _download_copy(cache, path, local_path, etag)
    return copy_name if is_current else None


def _update_named_copy(cache: Any, path: str, name: str, etag: str, content_id: str) -> str | None:
    """Like `_update_hashed_copy`, for a mapper that prescribes the file's name.

    Each version has a directory, so a file is next to the other files of its version. `name`
    itself is a link to the copy that was read last.
    """
    location = cache.fs._parse_path(path)
    source_directory = f"{location.dataset}/{location.key.rpartition('/')[0]}"
    parent_name = f".tidepool/{hashlib.sha256(source_directory.encode()).hexdigest()[:16]}"
    version_name = content_id or etag.strip('"')  # A draft has no content id.
    copy_name = f"{parent_name}/{version_name}/{name}"
    local_path, shared_path = Path(cache.storage[-1], copy_name), Path(cache.storage[-1], name)
    if not (
        _has_etag(local_path, etag)
        or _link_copy(shared_path, local_path, etag)
        or _download_copy(cache, path, local_path, etag)
    ):
        return None
    if not (_has_etag(shared_path, etag) or _link_copy(local_path, shared_path, etag)):
        shared_path.unlink(missing_ok=True)
    copies = Path(cache.storage[-1], parent_name).glob(f"*/{glob.escape(name)}")
    _remove_unused_copies(local_path, copies)
    return copy_name


def _update_copy(cache: Any, path: str, name: str, *, is_hashed: bool) -> str:
    """Return the name of a current copy. Without extended attributes, each call downloads it."""
    copy_name = None
    while copy_name is None:
        try:
            # A hit is also a read that a later write expects.
            version, key = cache.fs._resolve_read(path)
            version.stat(key)
            etag = cache.fs.info(path)["ETag"]
        except NotFoundError:
            return _generate_temporary_name()
        if is_hashed:
            copy_name = _update_hashed_copy(cache, path, name, etag)
        elif cache.fs._resolve_path(path)[1].content_id == version.content_id:
            copy_name = _update_named_copy(cache, path, name, etag, version.content_id)
    return copy_name


def _create_numbered_copy(cache: Any, path: str, name: str) -> None:
    """Download a missing copy, which a layer with `compression` would write in place."""
    is_cached = any(Path(directory, name).exists() for directory in cache.storage)
    try:
        cache.fs._resolve_read(path)
    except NotFoundError:
        if is_cached:  # A copy outlives its version.
            cache.fs._record_deleted_read(path)
        return
    if not is_cached and cache.fs.isfile(path):
        _download_copy(cache, path, Path(cache.storage[-1], name), cache.fs.info(path)["ETag"])


class _UpdatingMapper(AbstractCacheMapper):
    def __init__(self, mapper: Any) -> None:
        self._mapper = mapper

    def __call__(self, path: str) -> str:
        name: str = self._mapper(path)
        frame = sys._getframe(1)
        if frame.f_code.co_name != "_check_file":
            # The layer writes to this name in place, which would change each link of a copy.
            return name if frame.f_code.co_name == "hash_name" else _generate_temporary_name()
        cache = frame.f_locals["self"]
        is_hashed = type(self._mapper) is HashCacheMapper  # Other names may omit the version.
        if is_hashed and path.partition("/")[0].partition("@")[2].isdigit():
            _create_numbered_copy(cache, path, name)
            return name
        return _update_copy(cache, path, name, is_hashed=is_hashed)

    def __eq__(self, other: object) -> bool:
        return bool(self._mapper == getattr(other, "_mapper", other))

    def __hash__(self) -> int:
        return hash(self._mapper)


def refuse_indirect_cache(target: Any, path: str) -> None:
    """Refuse a read for a `simplecache::` above another layer, whose hits never reach `target`."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__name__") != SimpleCacheFileSystem.__module__:
            continue
        cache = frame.f_locals.get("self")
        if not isinstance(cache, SimpleCacheFileSystem):
            continue
        attributes = object.__getattribute__(cache, "__dict__")
        # An archive is opened by the layer's constructor, before it has `storage_options`.
        options = attributes.get("storage_options", frame.f_locals)
        is_private = options.get("cache_storage", "TMP") == "TMP"
        is_exact = is_private and target._parse_path(path).version.isdigit()
        if attributes.get("fs") is not target and not is_exact:
            raise InvalidArgumentError(
                f"simplecache:: above {cache.target_protocol}:// would return its copy for other "
                f"versions of {path!r} too: put simplecache:: directly before tidepool://, or use "
                "a version number and no cache_storage"
            )


def _wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(cache: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(cache.fs, ReadOnlyFileSystem) and type(cache._mapper) is not _UpdatingMapper:
            cache._mapper = _UpdatingMapper(cache._mapper)
        return method(cache, *arguments, **options)

    return call_method


def install_simple_cache_hooks() -> None:
    for name in ("_check_file", "_open", "open_many"):
        setattr(SimpleCacheFileSystem, name, _wrap_method(getattr(SimpleCacheFileSystem, name)))

"""Keeps the local copies of `simplecache::` current, and those of different versions apart.

A cache hit does not call the target. The layer's methods are therefore wrapped, and wrap its name
mapper, which then updates a copy before the layer looks for it.
"""

import contextlib
import errno
import filecmp
import functools
import glob
import hashlib
import io
import os
import re
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fsspec.archive import AbstractArchiveFileSystem
from fsspec.implementations.cache_mapper import AbstractCacheMapper, HashCacheMapper
from fsspec.implementations.cached import SimpleCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from tidepool.errors import InvalidArgumentError, NotFoundError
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
from tidepool.fsspec._layers import create_name_conflict_error, find_target_path, list_layers
from tidepool.fsspec._reader import DeletedVersionError, ReadOnlyFileSystem

_PATH_ATTRIBUTE = "user.tidepool.path"  # Of a copy that a numbered path has read by its plain name.


def _has_etag(local_path: Path, etag: str) -> bool:
    return get_attribute(local_path, ETAG_ATTRIBUTE) == etag


def _link_copy(source_path: Path, target_path: Path, etag: str) -> bool:
    """Make `target_path` a hard link of `source_path` if that has `etag`. Return whether it is."""
    temporary_path = target_path.with_name(generate_temporary_name())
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


def _update_hashed_copy(cache: Any, path: str, name: str, etag: str) -> str | None:
    """Return the name of a copy with `etag`, or None if the view has moved."""
    copy_name = f"{name}.contents/" + etag.strip('"')
    local_path = Path(cache.storage[-1], copy_name)
    remove_unused_copies(local_path, local_path.parent.glob("[!.]*"))
    is_current = _has_etag(local_path, etag) or download_copy(cache, path, local_path, etag)
    return copy_name if is_current else None


def _update_named_copy(cache: Any, path: str, name: str, etag: str, content_id: str) -> str | None:
    """Like `_update_hashed_copy`, for a mapper that prescribes the file's name.

    Each version has a directory, so a file is next to the other files of its version. `name`
    itself is a link to the copy that was read last, unless a numbered path uses it.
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
        or download_copy(cache, path, local_path, etag)
    ):
        return None
    is_kept = _has_etag(shared_path, etag) or get_attribute(shared_path, _PATH_ATTRIBUTE)
    if not (is_kept or _link_copy(local_path, shared_path, etag)):
        shared_path.unlink(missing_ok=True)
    copies = Path(cache.storage[-1], parent_name).glob(f"*/{glob.escape(name)}")
    remove_unused_copies(local_path, copies)
    return copy_name


def _update_copy(cache: Any, path: str, name: str, *, is_hashed: bool) -> str | None:
    """Return the name of a current copy. Without extended attributes, each call downloads it."""
    copy_name = None
    while copy_name is None:
        try:
            # A hit is also a read that a later write expects.
            version, key = cache.fs._resolve_read(path)
            version.stat(key)
            etag = cache.fs.info(path)["ETag"]
        except NotFoundError:
            return None
        if is_hashed:
            copy_name = _update_hashed_copy(cache, path, name, etag)
        elif cache.fs._resolve_path(path)[1].content_id == version.content_id:
            copy_name = _update_named_copy(cache, path, name, etag, version.content_id)
    return copy_name


def _create_or_compare_copy(cache: Any, path: str, local_path: Path, etag: str) -> None:
    """Store `path` as `local_path`, which other readers may use and is therefore never replaced."""
    temporary_path = Path(cache.storage[-1], generate_temporary_name())
    try:
        download_copy(cache, path, temporary_path, etag)
        if local_path.exists() or not _create_link(temporary_path, local_path):
            if not filecmp.cmp(temporary_path, local_path, shallow=False):
                raise create_name_conflict_error(path, local_path)
            add_attribute(local_path, ETAG_ATTRIBUTE, etag)
    finally:
        temporary_path.unlink(missing_ok=True)


def _create_link(source_path: Path, target_path: Path) -> bool:
    """Return `False` if `target_path` exists."""
    target_path.parent.mkdir(parents=True, exist_ok=True)
    try:
        target_path.hardlink_to(source_path)
    except FileExistsError:
        return False
    except OSError:  # The file system has no hard links.
        source_path.replace(target_path)
    return True


def _create_numbered_copy(cache: Any, path: str, name: str, *, is_hashed: bool) -> str | None:
    """Download a missing copy, which a layer with `compression` would write in place."""
    candidates = [Path(directory, name) for directory in cache.storage]
    local_path = next(filter(Path.exists, candidates), candidates[-1])
    try:
        version, key = cache.fs._resolve_read(path)
        version.stat(key)
    except NotFoundError:
        return None
    except DeletedVersionError:
        # Other names may omit the version.
        has_path = is_hashed or get_attribute(local_path, _PATH_ATTRIBUTE) == path
        if not (has_path and has_origin(local_path, cache.fs.client, None)):
            raise
        cache.fs._record_deleted_read(path)  # A copy outlives its version.
        return name
    if not _has_etag(local_path, etag := cache.fs.info(path)["ETag"]):
        if is_hashed and local_path.exists():  # It may be another cluster's, and in use.
            name = f"{name}.contents/" + etag.strip('"')
            if not (local_path := Path(cache.storage[-1], name)).exists():
                download_copy(cache, path, local_path, etag)
            return name
        _create_or_compare_copy(cache, path, local_path, etag)
    add_attribute(local_path, _PATH_ATTRIBUTE, path)
    store_origin(local_path, version)
    return name


class _UpdatingMapper(AbstractCacheMapper):
    def __init__(self, mapper: Any) -> None:
        self._mapper = mapper

    def __call__(self, path: str) -> str:
        name: str = self._mapper(path)
        frame = sys._getframe(1)
        if frame.f_code.co_name != "_check_file":
            # The layer writes to this name in place, which would change each link of a copy.
            return name if frame.f_code.co_name == "hash_name" else generate_temporary_name()
        cache = frame.f_locals["self"]
        refuse_indirect_cache(cache.fs, path)  # A hit does not open the target's file.
        is_numbered = path.partition("/")[0].partition("@")[2].isdigit()
        find_copy = _create_numbered_copy if is_numbered else _update_copy
        copy_name = find_copy(cache, path, name, is_hashed=type(self._mapper) is HashCacheMapper)
        if copy_name is None and cache.fs.isdir(path):
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
        return copy_name or generate_temporary_name()

    def __eq__(self, other: object) -> bool:
        return bool(self._mapper == getattr(other, "_mapper", other))

    def __hash__(self) -> int:
        return hash(self._mapper)


def _create_chain_copy(cache: Any, path: str, name: str) -> None:
    """Download a missing copy. The layer would write in place, and keep a prefix after an error."""
    # Other targets, such as `reference://`, may be asynchronous.
    if not isinstance(list_layers(cache)[-1], ReadOnlyFileSystem | AbstractArchiveFileSystem):
        return
    candidates = [Path(directory, name) for directory in cache.storage]
    if not any(map(Path.exists, candidates)) and cache.fs.isfile(path):
        download_copy(cache, path, candidates[-1], name, lambda: name)


def _identify_chain_content(cache: Any, path: str) -> str:
    """Return what distinguishes the content from that of the same URL in another cluster."""
    target, target_path = find_target_path(cache, path)
    if not isinstance(target, ReadOnlyFileSystem):
        return find_archive_etag(target) or ""
    with contextlib.suppress(NotFoundError):
        return str(target.info(target_path).get("ETag"))
    return "absent"


class _ChainMapper(AbstractCacheMapper):
    """For a layer above another one, whose paths name neither the dataset nor the version."""

    def __init__(self, target_options: str) -> None:
        self._target_options = target_options

    def __call__(self, path: str) -> str:
        name = str(HashCacheMapper()(self._target_options + path))
        if (frame := sys._getframe(1)).f_code.co_name == "_check_file":
            cache = frame.f_locals["self"]
            if content_id := _identify_chain_content(cache, path):
                name = str(HashCacheMapper()(name + content_id))
            _create_chain_copy(cache, path, name)
        return name


def _can_name_chain(cache: Any) -> bool:
    """Return whether the layer has default names, and a Tidepool URL among its options."""
    has_url = re.search("'tidepool'|tidepool://", repr(cache.kwargs)) is not None
    return has_url and type(cache._mapper) in (HashCacheMapper, _ChainMapper)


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
        is_numbered = target._parse_path(path).version.isdigit()
        is_exact = is_numbered and (is_private or _can_name_chain(cache))
        if attributes.get("fs") is not target and not is_exact:
            raise InvalidArgumentError(
                f"simplecache:: above {cache.target_protocol}:// would return its copy for other "
                f"versions of {path!r} too: put simplecache:: directly before tidepool://, or use "
                "a URL with a version number, and the default names"
            )


def _wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(method)
    def call_method(cache: Any, *arguments: Any, **options: Any) -> Any:
        if type(cache._mapper) not in (_UpdatingMapper, _ChainMapper):
            if isinstance(cache.fs, ReadOnlyFileSystem):
                cache._mapper = _UpdatingMapper(cache._mapper)
            elif _can_name_chain(cache):
                cache._mapper = _ChainMapper(repr(cache.kwargs))
            elif etag := find_archive_etag((layers := list_layers(cache))[-1]):
                if type(cache._mapper) is HashCacheMapper:
                    roots = [f"{item.path}/" for item in layers if isinstance(item, DirFileSystem)]
                    cache._mapper = _ChainMapper(etag + "".join(reversed(roots)))
                elif cache.storage_options.get("cache_storage", "TMP") != "TMP":
                    raise InvalidArgumentError(
                        "simplecache above an archive would return its copies for other versions "
                        "too: omit same_names and cache_mapper, or use filecache"
                    )
        result = method(cache, *arguments, **options)
        for file in result if isinstance(result, list) else [result]:
            if isinstance(file, io.BufferedReader):  # For `find_archive_etag`.
                vars(file)["_tidepool_etag"] = get_attribute(file.fileno(), ETAG_ATTRIBUTE)
        return result

    return call_method


def install_simple_cache_hooks() -> None:
    for name in ("_check_file", "_open", "open_many"):
        setattr(SimpleCacheFileSystem, name, _wrap_method(getattr(SimpleCacheFileSystem, name)))

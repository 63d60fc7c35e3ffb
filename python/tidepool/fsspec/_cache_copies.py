"""The local files of `simplecache::` and `filecache::`, and the identity of their content."""

import contextlib
import functools
import hashlib
import io
import os
import secrets
import shutil
import time
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from fsspec.archive import AbstractArchiveFileSystem

from tidepool.client import Client
from tidepool.files import ObjectReader
from tidepool.version import Version

ETAG_ATTRIBUTE = "user.tidepool.etag"
# Of a numbered path's copy: the cluster and the content id with which it was compared last.
_ORIGIN_ATTRIBUTE = "user.tidepool.origin"
_UNUSED_COPY_LIFETIME_SECONDS = 60


def generate_temporary_name() -> str:
    return f".tidepool-{secrets.token_hex(8)}"


def add_attribute(local_path: Path, name: str, value: str) -> None:
    with contextlib.suppress(OSError):
        os.setxattr(local_path, name, value.encode(), os.XATTR_CREATE)


def get_attribute(path_or_descriptor: Path | int, name: str) -> str | None:
    with contextlib.suppress(OSError):
        return os.getxattr(path_or_descriptor, name).decode()
    return None


@functools.lru_cache(maxsize=16)
def _hash_cluster_addresses(client: Client) -> str:
    """Identify the cluster without a request."""
    settings = tomllib.loads(client.config_path.read_text(encoding="utf-8-sig"))
    return hashlib.sha256(repr(settings.get("metadata")).encode()).hexdigest()[:16]


def store_origin(path_or_descriptor: Path | int, version: Version) -> None:
    origin = f"{_hash_cluster_addresses(version.client)} {version.content_id}"
    if get_attribute(path_or_descriptor, _ORIGIN_ATTRIBUTE) != origin:
        with contextlib.suppress(OSError):
            os.setxattr(path_or_descriptor, _ORIGIN_ATTRIBUTE, origin.encode())


def has_origin(path_or_descriptor: Path | int, client: Client, content_id: str | None) -> bool:
    """Return whether a copy is of a version with `content_id`, or without one, of this cluster."""
    origin = get_attribute(path_or_descriptor, _ORIGIN_ATTRIBUTE)
    if origin is None:
        return False
    cluster, _, stored_id = origin.partition(" ")
    return (
        cluster == _hash_cluster_addresses(client)
        if content_id is None
        else stored_id == content_id
    )


def download_copy(
    cache: Any, path: str, local_path: Path, etag: str, get_etag: Callable[[], str] | None = None
) -> bool:
    """Return `False` if the content no longer has `etag`: another thread can move the view."""
    local_path.parent.mkdir(parents=True, exist_ok=True)
    temporary_path = local_path.with_name(generate_temporary_name())
    try:
        with cache.fs.open(path, compression=cache.compression) as file:
            if (get_etag() if get_etag else cache.fs.info(path)["ETag"]) != etag:
                return False
            with temporary_path.open("wb") as local_file:
                shutil.copyfileobj(file, local_file)
        add_attribute(temporary_path, ETAG_ATTRIBUTE, etag)
        temporary_path.replace(local_path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return True


def remove_unused_copies(current_path: Path, paths: Iterable[Path]) -> None:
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


def _unwrap_file(file: Any) -> Any:
    """Return the file below the buffers and decompressors of the standard library."""
    # A subclass of `BufferedReader`, such as a tar member, can have only a part of its file.
    if type(file) is io.BufferedReader and not hasattr(file, "_tidepool_etag"):
        return _unwrap_file(file.raw)
    inner_file = getattr(file, "fileobj", None) or getattr(file, "_fp", None)
    return file if inner_file is None else _unwrap_file(inner_file)


def find_archive_etag(archive: Any) -> str | None:
    """If `archive` has opened a Tidepool object or a copy of one, identify that content."""
    if not isinstance(archive, AbstractArchiveFileSystem):
        return None
    # The constructor's argument is below the archive's own decompressor, which may hide it.
    arguments = archive.storage_options.get("fo"), *archive.storage_args[:1]
    files = (item for item in arguments if isinstance(item, io.IOBase))
    file: Any = next(files, getattr(archive, "fo", None))
    open_file: Any = getattr(archive, "of", None)
    file = _unwrap_file((getattr(open_file, "fobjects", None) or [file])[0])
    if isinstance(file, ObjectReader):
        return repr(file)
    if outer_etag := find_archive_etag(getattr(open_file, "fs", None)):
        return f"{outer_etag}/{open_file.path}"
    # A cache sets this. An extended attribute can be on a user's copy, which may have changed.
    return getattr(file, "_tidepool_etag", None)

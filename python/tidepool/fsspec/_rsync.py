"""Exact results from `fsspec.generic.rsync`, which compares sizes and ignores failed copies.

It passes a file system none of its arguments, so they come from the call stack. It lists on
another thread, which only the paths that it has normalized reach.
"""

import functools
from collections.abc import Callable
from typing import Any

from fsspec.generic import _resolve_fs

from tidepool._call_stack import find_caller_variables

_COMPARISON_BLOCK_SIZE = 8 << 20


class _RsyncUrl(str):
    """The source or the destination of an `rsync`."""

    other_url: str
    generic_file_system: Any


class _ContentSize(int):
    """A file's size, which differs from an equal size if the contents differ."""

    has_other_content: Callable[[], bool]

    def __ne__(self, other: object) -> bool:
        return not int(self).__eq__(other) or self.has_other_content()


def prepare_rsync(url: str) -> str:
    """Return `url`. If `rsync` is normalizing it, mark it and make failed copies raise."""
    variables = find_caller_variables("rsync")
    if not variables or "update_cond" not in variables or "allfiles" in variables:
        return url
    variables["kwargs"].setdefault("on_error", "raise")
    is_source = (find_caller_variables("GenericFileSystem._strip_protocol") or {}).get(
        "path"
    ) is variables["source"]
    marked_url = _RsyncUrl(url)
    marked_url.other_url = variables["destination" if is_source else "source"]
    marked_url.generic_file_system = variables["fs"]
    return marked_url


def _compare_contents(file_system: Any, path: str, other_system: Any, other_path: str) -> bool:
    """Return whether two files of equal size differ. Neither counts as read."""
    _, version, key = file_system._resolve_path(path)
    if other_system.protocol == file_system.protocol:
        return bool(version.stat(key).checksum != other_system.checksum(other_path))
    with version.open(key) as file, other_system.open(other_path) as other_file:
        while block := other_file.read(_COMPARISON_BLOCK_SIZE):
            if file.read(len(block)) != block:
                return True
    return False


def add_content_comparison(file_system: Any, url: str, entries: dict[str, dict[str, Any]]) -> None:
    """If `rsync` has listed `url`, make its comparison of the sizes in `entries` exact."""
    if not isinstance(url, _RsyncUrl):
        return
    generic = url.generic_file_system
    options = getattr(generic, "st_opts", None)
    other_system = _resolve_fs(url.other_url, generic.method, storage_options=options)
    root, other_root = file_system._strip_protocol(url), other_system._strip_protocol(url.other_url)
    for path, entry in entries.items():
        entry["size"] = size = _ContentSize(entry["size"])
        size.has_other_content = functools.partial(
            _compare_contents, file_system, path, other_system, other_root + path.removeprefix(root)
        )

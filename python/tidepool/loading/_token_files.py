"""Accepts the objects that are known to be arrays of tokens, and refuses the others.

Any bytes are valid tokens, so only a name, a declaration or a .npy header can show the format.
"""

import fnmatch
import glob
import io
import itertools
import math
import re
import weakref
from collections.abc import Iterable, Sized
from typing import Any

import numpy as np
from numpy.lib import format as npy_format

from tidepool._native import RangeList, get_key_extension
from tidepool.errors import InvalidArgumentError, MalformedDataError
from tidepool.loading._selection import SelectedObjects
from tidepool.version import Version

_NPY_MAGIC = b"\x93NUMPY"
_MAX_NPY_HEADER_SIZE = 10_012  # NumPy refuses to parse a longer one.
# Memory-mapped arrays without a header are often named ".npy" too.
_RAW_EXTENSIONS = ("", ".bin", ".raw", ".npy")
# A read for each of millions of objects would delay the start of a job.
_MAX_INSPECTED_OBJECT_COUNT = 32
_INSPECTION_BATCH_SIZE = 1024
# Bounds the keys that all verifiers of a process remember. A forgotten key costs a header read.
_MAX_REMEMBERED_KEY_COUNT = 1 << 17


def _suggest_raw_pattern(key: str) -> str:
    extension = get_key_extension(key)
    return "*" + glob.escape(extension) + re.sub(r"\d+", "*", key.rpartition(extension)[2])


def _is_declared_raw(key: str, raw_pattern: str | None) -> bool:
    return raw_pattern is not None and fnmatch.fnmatchcase(key, raw_pattern)


def _require_raw_names(
    keys: Iterable[str], dtype: np.dtype[Any], raw_pattern: str | None, is_listed: bool
) -> None:
    """Refuse each key that neither matches `raw_pattern` nor has an extension of raw tokens.

    A listing must also have one file type, since a `README` beside the shards has no extension.
    """
    examples: dict[str | None, str] = {}
    for key in keys:
        extension = None if _is_declared_raw(key, raw_pattern) else get_key_extension(key).lower()
        examples.setdefault(extension, key)
        if is_listed and len(examples) > 1:
            raise InvalidArgumentError(
                "the selected objects have different file types, such as {!r} and {!r}: select "
                "those that hold tokens with prefix or keys, or match them all with "
                "raw_pattern".format(*examples.values())
            )
    bit_count = 8 * dtype.itemsize
    width_extensions = [f".{kind}{bit_count}" for kind in ("u", "i", "uint", "int")]
    for extension, key in examples.items():
        if extension not in (None, *_RAW_EXTENSIONS, *width_extensions):
            raise InvalidArgumentError(
                f"object {key!r} is not known to be an array of dtype={dtype}: publish its tokens "
                "uncompressed as .bin or .npy, or select other objects with prefix or keys. If it "
                "is header_size bytes followed by such an array, match it with raw_pattern, as in "
                f"raw_pattern={_suggest_raw_pattern(key)!r}"
            )


def _require_npy_layout(
    version: Version, keys: list[str], dtype: np.dtype[Any], header_size: int
) -> bool:
    """Refuse those of `keys` that have a .npy header, unless it matches the arguments and the size.

    Return whether any has such a header.
    """
    prefixes = version.read_many((key, 0, _MAX_NPY_HEADER_SIZE) for key in keys)
    headers = {
        key: data for key, data in zip(keys, prefixes, strict=True) if data.startswith(_NPY_MAGIC)
    }
    for key, header in headers.items():
        with io.BytesIO(header) as file:
            try:
                if npy_format.read_magic(file) == (1, 0):
                    shape, is_fortran_order, stored_dtype = npy_format.read_array_header_1_0(file)
                else:
                    shape, is_fortran_order, stored_dtype = npy_format.read_array_header_2_0(file)
            except ValueError as error:
                raise MalformedDataError(
                    f"object {key!r} has an invalid .npy header: publish it again, or match it "
                    "with raw_pattern if its first tokens only equal that format's magic number"
                ) from error
            stored_header_size = file.tell()
        if is_fortran_order and len(shape) > 1:
            raise InvalidArgumentError(f"object {key!r} is a .npy array in Fortran order")
        if (stored_dtype, stored_header_size) != (dtype, header_size):
            raise InvalidArgumentError(
                f"object {key!r} is a .npy array that needs dtype={stored_dtype} and "
                f"header_size={stored_header_size}, got dtype={dtype} and header_size={header_size}"
            )
        expected_size = header_size + math.prod(shape) * dtype.itemsize
        if (size := version.stat(key).size) != expected_size:
            raise MalformedDataError(
                f"object {key!r} has {size} bytes, but its .npy header with shape={shape} requires "
                f"{expected_size}: publish the complete file, or omit it with keys"
            )
    return bool(headers)


def _select_inspected(items: Sized) -> slice:
    return slice(None, None, len(items) // _MAX_INSPECTED_OBJECT_COUNT + 1)


class _KeyBudget:
    """Clears the keys of all verifiers once they have remembered `_MAX_REMEMBERED_KEY_COUNT`."""

    def __init__(self) -> None:
        self._key_count = 0
        self._verifiers = weakref.WeakValueDictionary[int, "TokenFileVerifier"]()

    def reserve_keys(self, verifier: "TokenFileVerifier", key_count: int) -> None:
        self._key_count += key_count
        if self._key_count > _MAX_REMEMBERED_KEY_COUNT:
            self._key_count = key_count
            for reference in self._verifiers.valuerefs():  # A copy, so threads may add more.
                if other := reference():
                    other.clear_keys()
        self._verifiers[id(verifier)] = verifier


_key_budget = _KeyBudget()


class TokenFileVerifier:
    """No window is delivered before its object's header is inspected, unless it is declared raw.

    The creation of a dataset inspects only a sample. See journal/design/token-file-formats.md.
    """

    def __init__(
        self, version: Version, dtype: np.dtype[Any], header_size: int, raw_pattern: str | None
    ) -> None:
        self._version = version
        self._dtype = dtype
        self._header_size = header_size
        self._raw_pattern = raw_pattern
        self._inspected_keys: set[str] = set()
        self._announced_keys: set[str] = set()
        self._object_count = 0
        # If only some keys were matched with `raw_pattern`, one that the others are compared with.
        self._example_key: str | None = None

    def verify_selection(
        self, selection: SelectedObjects, window_size: int, is_prefix: bool
    ) -> None:
        """The indexes of `selection` are of its windows, short objects and invalid objects."""
        windows, short_objects, invalid_objects = selection.indexes
        examples = selection.example_keys
        self._object_count = selection.object_count
        _require_raw_names(examples, self._dtype, self._raw_pattern, is_prefix)
        keys: set[str] = set()
        if selection.objects is None:
            self._example_key = examples[0] if examples and self._raw_pattern is not None else None
            for index in (windows, short_objects):
                indexes = range(index.sample_count)
                keys.update(index.list_keys(indexes[_select_inspected(indexes)]))
        else:
            groups: tuple[list[str], list[str]] = [], []
            for key, size, _ in selection.objects:
                if size:
                    groups[size < self._header_size + window_size].append(key)
            keys.update(*(group[_select_inspected(group)] for group in groups))
        self._verify_names(keys)
        if self._inspect_headers(keys):  # No later read reaches an object without a window.
            indexes = range(short_objects.sample_count)
            for start in indexes[::_INSPECTION_BATCH_SIZE]:
                batch = short_objects.list_keys(indexes[start : start + _INSPECTION_BATCH_SIZE])
                self._inspect_headers(set(batch) - keys)
        if invalid_objects.sample_count:
            key, _, size = invalid_objects.locate_samples(np.zeros(1, np.uint64))[0]
            raise InvalidArgumentError(
                f"object {key!r} has {size} bytes, which is not header_size={self._header_size} "
                f"plus an array of dtype={self._dtype}"
            )

    def clear_keys(self) -> None:
        self._inspected_keys, self._announced_keys = set(), set()

    def announce_headers(self, ranges: RangeList, needed_in: float, to_this_host: bool) -> None:
        """Announce the header reads that must precede the delivery of windows in `ranges`."""
        if len(self._announced_keys) == self._object_count:
            return
        keys = {key for key, _, _ in ranges} - self._announced_keys
        if to_this_host:
            _key_budget.reserve_keys(self, len(keys))
            self._announced_keys |= keys
        if undeclared := self._list_undeclared_keys(keys - self._inspected_keys):
            headers = [(key, 0, _MAX_NPY_HEADER_SIZE) for key in undeclared]
            self._version.prefetch(headers, needed_in=needed_in, to_this_host=to_this_host)

    def verify_objects(self, ranges: RangeList | Iterable[tuple[str, int, Any]]) -> None:
        """Verify the objects of the windows in `ranges`, which may then be delivered."""
        # A subclass may locate windows in other objects, which are not counted.
        is_finished = isinstance(ranges, RangeList) and (
            len(self._inspected_keys) >= self._object_count
        )
        if not is_finished and (keys := {key for key, _, _ in ranges} - self._inspected_keys):
            self._verify_names(keys)
            self._inspect_headers(keys)

    def _verify_names(self, keys: set[str]) -> None:
        if self._example_key:
            all_keys = itertools.chain([self._example_key], keys)
            _require_raw_names(all_keys, self._dtype, self._raw_pattern, is_listed=True)

    def _list_undeclared_keys(self, keys: set[str]) -> list[str]:
        return sorted(key for key in keys if not _is_declared_raw(key, self._raw_pattern))

    def _inspect_headers(self, keys: set[str]) -> bool:
        """Verify the .npy headers of the undeclared `keys`, and return whether any has one."""
        undeclared = self._list_undeclared_keys(keys)
        has_header = _require_npy_layout(self._version, undeclared, self._dtype, self._header_size)
        _key_budget.reserve_keys(self, len(keys))
        self._inspected_keys |= keys
        return has_header

"""Accepts the objects that are known to be arrays of tokens, and refuses the others.

Any bytes are valid tokens, so only a name, a declaration or a .npy header can show the format.
"""

import fnmatch
import glob
import io
import math
import re
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.lib import format as npy_format

from tidepool.errors import InvalidArgumentError, MalformedDataError
from tidepool.version import Version

NPY_MAGIC = b"\x93NUMPY"
NPY_HEADER_SIZE = 128  # What NumPy writes for an integer array of a few dimensions.
_MAX_NPY_HEADER_SIZE = 10_012  # NumPy refuses to parse a longer one.
# Memory-mapped arrays without a header are often named ".npy" too.
_RAW_EXTENSIONS = ("", ".bin", ".raw", ".npy")
_SHARD_NUMBER_PATTERN = re.compile(r"(?:[-_.](?:part[-_]?)?\d+(?:-of-\d+)?)+\Z", re.IGNORECASE)


def _split_extension(key: str) -> tuple[str, str]:
    """Return the last suffix that is no shard number, and the shard numbers after it."""
    name = key.rpartition("/")[2]
    stem = _SHARD_NUMBER_PATTERN.sub("", name)
    return stem[stem.rindex(".") :] if "." in stem else "", name[len(stem) :]


def _suggest_raw_pattern(key: str) -> str:
    extension, shard_numbers = _split_extension(key)
    return "*" + glob.escape(extension) + re.sub(r"\d+", "*", shard_numbers)


def is_declared_raw(key: str, raw_pattern: str | None) -> bool:
    return raw_pattern is not None and fnmatch.fnmatchcase(key, raw_pattern)


def require_raw_names(
    keys: Iterable[str], dtype: np.dtype[Any], raw_pattern: str | None, is_listed: bool
) -> None:
    """Refuse each key that neither matches `raw_pattern` nor has an extension of raw tokens.

    A listing must also have one file type, since a `README` beside the shards has no extension.
    """
    examples: dict[str | None, str] = {}
    for key in keys:
        extension = None if is_declared_raw(key, raw_pattern) else _split_extension(key)[0].lower()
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


def require_npy_layout(
    version: Version, keys: list[str], dtype: np.dtype[Any], header_size: int
) -> bool:
    """Refuse those of `keys` that have a .npy header, unless it matches the arguments and the size.

    Return whether any has such a header.
    """
    prefixes = version.read_many((key, 0, _MAX_NPY_HEADER_SIZE) for key in keys)
    headers = {
        key: data for key, data in zip(keys, prefixes, strict=True) if data.startswith(NPY_MAGIC)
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

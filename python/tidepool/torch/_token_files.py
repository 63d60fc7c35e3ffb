"""Refuses objects whose bytes are not tokens."""

import io
import re
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.lib import format as npy_format

from tidepool.errors import InvalidArgumentError
from tidepool.version import Version

NPY_MAGIC = b"\x93NUMPY"
NPY_HEADER_SIZE = 128  # What NumPy writes for an integer array of a few dimensions.
# The group omits digits, which number the shards in ".part1", unless they are a width as in ".u16".
_EXTENSION_PATTERN = re.compile(r"(\.(?:u|u?int)\d+|\.[a-z]+)(?:\d+[a-z]*)?\Z", re.IGNORECASE)
_MAX_NPY_HEADER_SIZE = 10_012  # NumPy refuses to parse a longer one.


def require_one_file_type(keys: Iterable[str]) -> None:
    """Refuse a listing that has files such as `index.json` beside the shards."""
    examples: dict[str, str] = {}
    for key in keys:
        match = _EXTENSION_PATTERN.search(key)
        examples.setdefault(match[1].lower() if match else "", key)
        if len(examples) > 1:
            raise InvalidArgumentError(
                "the selected objects have different file types, such as {!r} and {!r}: select "
                "those that hold tokens with prefix or keys".format(*examples.values())
            )
    if ".json" in examples:
        raise InvalidArgumentError(
            f"object {examples['.json']!r} is JSON: select objects that hold tokens with prefix or "
            "keys"
        )


def require_npy_layout(
    version: Version, keys: list[str], dtype: np.dtype[Any], header_size: int
) -> bool:
    """Refuse those of `keys` that are in NumPy's format, unless the arguments match the header.

    Return whether any is in that format.
    """
    prefixes = version.read_many((key, 0, _MAX_NPY_HEADER_SIZE) for key in keys)
    headers = {
        key: data for key, data in zip(keys, prefixes, strict=True) if data.startswith(NPY_MAGIC)
    }
    for key, header in headers.items():
        with io.BytesIO(header) as file:
            if npy_format.read_magic(file) == (1, 0):
                shape, is_fortran_order, stored_dtype = npy_format.read_array_header_1_0(file)
            else:
                shape, is_fortran_order, stored_dtype = npy_format.read_array_header_2_0(file)
            stored_header_size = file.tell()
        if is_fortran_order and len(shape) > 1:
            raise InvalidArgumentError(f"object {key!r} is a .npy array in Fortran order")
        if (stored_dtype, stored_header_size) != (dtype, header_size):
            raise InvalidArgumentError(
                f"object {key!r} is a .npy array that needs dtype={stored_dtype} and "
                f"header_size={stored_header_size}, got dtype={dtype} and header_size={header_size}"
            )
    return bool(headers)

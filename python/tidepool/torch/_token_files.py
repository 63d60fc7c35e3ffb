"""Refuses objects whose bytes are not tokens."""

import re
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.lib import format as npy_format

from tidepool.errors import InvalidArgumentError
from tidepool.version import Version

NPY_MAGIC = b"\x93NUMPY"
NPY_HEADER_SIZE = 128  # What NumPy writes for an integer array of a few dimensions.
_EXTENSION_PATTERN = re.compile(r"\.[A-Za-z]+\Z")


def require_one_file_type(keys: Iterable[str]) -> None:
    """Refuse a listing that has files such as `index.json` beside the shards."""
    examples: dict[str, str] = {}
    for key in keys:
        match = _EXTENSION_PATTERN.search(key)
        examples.setdefault(match[0].lower() if match else "", key)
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
) -> None:
    """Refuse those of `keys` that are in NumPy's format, unless the arguments match the header."""
    prefixes = version.read_many((key, 0, len(NPY_MAGIC)) for key in keys)
    for key in (key for key, prefix in zip(keys, prefixes, strict=True) if prefix == NPY_MAGIC):
        with version.open(key) as file:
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

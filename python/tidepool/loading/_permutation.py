"""A seeded permutation with random access and constant memory.

600 TB hold about 4e10 token windows, so a shuffled index array is not an option.
"""

import hashlib

import numpy as np
import numpy.typing as npt

from tidepool import _native

type Indexes = npt.NDArray[np.uint64]

_ROUND_KEYS_SIZE = 64


def convert_range(positions: range) -> Indexes:
    return np.arange(positions.start, positions.stop, positions.step, dtype=np.uint64)


class Permutation:
    """A bijection on `range(size)`. Saved states depend on its output, so it must not change."""

    def __init__(self, size: int, seed: int | str, epoch: int) -> None:
        self._size = size
        self._round_keys = hashlib.shake_128(f"{seed},{epoch}".encode()).digest(_ROUND_KEYS_SIZE)

    def map_positions(self, positions: Indexes) -> Indexes:
        indexes = np.array(positions, np.uint64)
        _native.permute_positions(self._size, self._round_keys, indexes)
        return indexes

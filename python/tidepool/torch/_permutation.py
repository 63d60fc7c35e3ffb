"""A seeded permutation with random access and constant memory.

600 TB hold about 4e10 token windows, so a shuffled index array is not an option.
"""

import hashlib

import numpy as np
import numpy.typing as npt

type Indexes = npt.NDArray[np.uint64]

_ROUND_COUNT = 8
# Narrower Feistel networks produce visibly non-uniform permutations.
_MIN_HALF_BIT_COUNT = 3


def mix_bits(values: Indexes) -> Indexes:
    """Apply the SplitMix64 finalizer."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


class Permutation:
    """A bijection on `range(size)`: a Feistel network with cycle walking.

    Saved dataset states depend on its output, so the algorithm must not change.
    """

    def __init__(self, size: int, seed: int | str, epoch: int) -> None:
        self._size = size
        self._half_bit_count = np.uint64(
            max(_MIN_HALF_BIT_COUNT, ((size - 1).bit_length() + 1) // 2)
        )
        digest = hashlib.shake_128(f"{seed},{epoch}".encode()).digest(8 * _ROUND_COUNT)
        self._round_keys = np.frombuffer(digest, dtype="<u8")

    def map_positions(self, positions: Indexes) -> Indexes:
        indexes = self._apply_rounds(positions)
        while (is_outside := indexes >= self._size).any():
            indexes[is_outside] = self._apply_rounds(indexes[is_outside])
        return indexes

    def _apply_rounds(self, values: Indexes) -> Indexes:
        mask = np.uint64((1 << int(self._half_bit_count)) - 1)
        left, right = values >> self._half_bit_count, values & mask
        for round_key in self._round_keys:
            left, right = right, left ^ (mix_bits(right + round_key) & mask)
        return (left << self._half_bit_count) | right

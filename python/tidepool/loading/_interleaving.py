"""Assigns each of an endless sequence of draws to a source, by weight and with random access.

src/client/order/interleaving.h describes the tree, which must not change: states depend on it.
"""

import functools
import hashlib
import itertools
import math
from collections.abc import Iterator, Sequence

import numpy as np
import numpy.typing as npt

from tidepool import _native
from tidepool.loading._permutation import Indexes


@functools.lru_cache(maxsize=16, typed=True)
def _build_tree(weights: tuple[float, ...], seed: int) -> Indexes:
    tree = np.empty((len(weights) - 1, 3), np.uint64)
    pending = [(0, len(weights))]
    while pending:
        start, stop = pending.pop()
        if stop - start > 1:
            middle = (start + stop) // 2
            totals = math.fsum(weights[start:middle]), math.fsum(weights[middle:stop])
            lighter = int(totals[1] < totals[0])
            cell_count = round(totals[lighter] / (sum(totals) or 1) * _native.INTERLEAVING_PERIOD)
            salt = int.from_bytes(hashlib.shake_128(f"{seed},{start},{stop}".encode()).digest(8))
            tree[middle - 1] = np.array([cell_count, salt, lighter], np.uint64)
            pending += [(start, middle), (middle, stop)]
    return tree


def group_elements(values: npt.NDArray[np.integer]) -> Iterator[tuple[int, npt.NDArray[np.intp]]]:
    """Yield each distinct value in ascending order, with the ascending indexes of its elements."""
    indexes = values.argsort(kind="stable")
    distinct, starts = np.unique(values[indexes], return_index=True)
    bounds = itertools.pairwise([*starts.tolist(), len(values)])
    for value, (start, stop) in zip(distinct.tolist(), bounds, strict=True):
        yield value, indexes[start:stop]


def assign_draws(
    draws: Indexes, weights: Sequence[float], seed: int
) -> Iterator[tuple[int, npt.NDArray[np.intp], Indexes]]:
    """Yield a source, the indexes of its elements of `draws`, and its count before each."""
    sources, counts = np.empty((2, len(draws)), np.uint64)
    _native.assign_draws(_build_tree(tuple(weights), seed), draws, sources, counts)
    for source, elements in group_elements(sources):
        yield source, elements, counts[elements]


def count_draws(draw_count: int, weights: Sequence[float], seed: int) -> list[int]:
    """Return how many of the first `draw_count` draws each source gets."""
    counts = np.empty(len(weights), np.uint64)
    _native.count_draws(_build_tree(tuple(weights), seed), draw_count, counts)
    return list(counts.tolist())

"""Assigns each of an endless sequence of draws to a source, by weight and with random access.

Sources are the leaves of a binary tree. A node divides its draws into cells, and gives one random
draw of each cell to its lighter child. After any number of draws, each source's count is therefore
within the tree's depth of its share, and no world size makes a rank see only one source.

Saved states depend on the output, so the algorithm must not change.
"""

import hashlib
import math
from collections.abc import Iterator, Sequence

import numpy as np
import numpy.typing as npt

from tidepool.torch._permutation import Indexes, mix_bits

# Weights have this resolution. Its square must fit in 64 bits.
_PERIOD = 1 << 30


def _select_draws(draws: Indexes, share: float, key: str) -> tuple[npt.NDArray[np.bool_], Indexes]:
    """Return whether each of `draws` is among the `share` selected, and how many earlier are."""
    cell_count = round(share * _PERIOD)
    if not cell_count:
        return np.zeros(len(draws), np.bool_), np.zeros_like(draws)
    periods, offsets = np.divmod(draws, np.uint64(_PERIOD))
    cells = offsets * cell_count // _PERIOD
    starts = (cells * _PERIOD + cell_count - 1) // cell_count
    ends = ((cells + 1) * _PERIOD + cell_count - 1) // cell_count
    cells += periods * cell_count
    salt = int.from_bytes(hashlib.shake_128(key.encode()).digest(8))
    selected = starts + mix_bits(cells + np.uint64(salt)) % (ends - starts)
    return offsets == selected, cells + (offsets > selected)


def _split_draws(
    draws: Indexes, weights: Sequence[float], sources: range, seed: int
) -> Iterator[tuple[range, npt.NDArray[np.bool_], Indexes]]:
    """Yield each half of `sources`, which of `draws` it gets, and its count before each draw."""
    halves = sources[: len(sources) // 2], sources[len(sources) // 2 :]
    totals = [math.fsum(weights[source] for source in half) for half in halves]
    lighter = int(totals[1] < totals[0])
    share = totals[lighter] / (sum(totals) or 1)
    is_selected, counts = _select_draws(draws, share, f"{seed},{sources.start},{sources.stop}")
    yield halves[lighter], is_selected, counts
    yield halves[1 - lighter], ~is_selected, draws - counts


def assign_draws(
    draws: Indexes, weights: Sequence[float], seed: int
) -> Iterator[tuple[int, npt.NDArray[np.intp], Indexes]]:
    """Yield a source, the indexes of its elements of `draws`, and its count before each."""
    pending = [(range(len(weights)), np.arange(len(draws)), draws)]
    while pending:
        sources, indexes, draws = pending.pop()
        if len(sources) == 1:
            yield sources[0], indexes, draws
            continue
        for half, is_included, counts in _split_draws(draws, weights, sources, seed):
            if is_included.any():
                pending.append((half, indexes[is_included], counts[is_included]))


def count_draws(draw_count: int, weights: Sequence[float], seed: int) -> list[int]:
    """Return how many of the first `draw_count` draws each source gets."""
    result = [0] * len(weights)
    pending = [(range(len(weights)), np.array([draw_count], np.uint64))]
    while pending:
        sources, draws = pending.pop()
        if len(sources) == 1:
            result[sources[0]] = int(draws[0])
        else:
            halves = _split_draws(draws, weights, sources, seed)
            pending += [(half, counts) for half, _, counts in halves]
    return result

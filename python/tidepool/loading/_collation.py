"""Combines samples into a batch of NumPy arrays."""

from collections.abc import Sequence
from typing import Any

import numpy as np


def collate_samples(samples: Sequence[Any]) -> Any:
    """Stack numbers, and arrays of one shape and dtype. Any other samples become a list.

    Dicts with equal keys become one dict, whose values are collated in the same way.
    """
    if len({type(sample) for sample in samples}) == 1:
        first = samples[0]
        if isinstance(first, dict) and all(sample.keys() == first.keys() for sample in samples):
            return {name: collate_samples([sample[name] for sample in samples]) for name in first}
        if isinstance(first, np.ndarray | np.number | float):
            if len({(np.shape(item), np.result_type(item)) for item in samples}) == 1:
                return np.array(samples)
        elif type(first) is int and all(-(1 << 63) <= sample < 1 << 63 for sample in samples):
            return np.array(samples, np.int64)
    return list(samples)

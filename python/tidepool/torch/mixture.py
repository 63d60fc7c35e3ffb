"""A weighted mixture of datasets."""

import bisect
import copy
import json
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Self, Unpack

import numpy as np

from tidepool.errors import InvalidArgumentError
from tidepool.torch._mixture_order import MixtureOrder, Source, count_samples
from tidepool.torch._permutation import Indexes
from tidepool.torch.resumable import OrderedDataset, ResumableDataset, SplitOptions


class MixtureDataset[Sample](OrderedDataset[Sample]):
    """Draws samples from named datasets in proportion to `weights`.

    Each dataset supplies its samples in its own order, from its current position, and repeats none
    before its epoch ends. A state resumes with other weights, and with datasets added or removed:
    each name continues where it stopped.
    """

    def __init__(
        self,
        datasets: Mapping[str, ResumableDataset[Sample]],
        weights: Mapping[str, float],
        *,
        seed: int = 0,
        **options: Unpack[SplitOptions],
    ) -> None:
        for name in datasets:
            if not isinstance(name, str | int):
                raise InvalidArgumentError(f"dataset names must be strings, got {name!r}")
        if datasets.keys() != weights.keys():
            raise InvalidArgumentError(
                f"weights must have the keys {sorted(datasets)}, got {sorted(weights)}"
            )
        if not all(0 <= weight < math.inf for weight in weights.values()) or not any(
            weights.values()
        ):
            raise InvalidArgumentError(
                f"weights must be finite, at least 0 and not all 0, got {dict(weights)}"
            )
        names = sorted(datasets)
        self._datasets = [datasets[name] for name in names]
        sources = []
        for name, dataset in zip(names, self._datasets, strict=True):
            if not isinstance(dataset, ResumableDataset):
                raise InvalidArgumentError(
                    f"dataset {name!r} must be a ResumableDataset, got {type(dataset).__name__}"
                )
            order, cursor = dataset.progress_group.latest.order.parse_state(dataset.state_dict())
            count = count_samples(order.sample_count, cursor)
            saved_name = name if isinstance(name, str) else json.dumps(name)  # As in a state.
            sources.append(Source(saved_name, float(weights[name]), order, count))
        mixture_order = MixtureOrder(tuple(sources), seed)
        self._offsets = mixture_order.list_offsets()
        super().__init__(mixture_order, "/mixture", **options)

    def __copy__(self) -> Self:
        duplicate = super().__copy__()
        duplicate._datasets = list(map(copy.copy, self._datasets))
        return duplicate

    @property
    def is_thread_safe(self) -> bool:
        return all(dataset.is_thread_safe for dataset in self._datasets)

    def read_samples(self, indexes: Indexes) -> list[Sample]:
        samples: dict[int, Sample] = {}
        for dataset, elements, source_indexes in self._split_indexes(indexes):
            samples.update(zip(elements, dataset.read_samples(source_indexes), strict=True))
        return [samples[element] for element in range(len(indexes))]

    def announce_samples(self, indexes: Indexes, needed_in: float) -> None:
        for dataset, _, source_indexes in self._split_indexes(indexes):
            dataset.announce_samples(source_indexes, needed_in)

    def announce_blocks(self, blocks: list[range], needed_in: float) -> None:
        blocks_by_source = defaultdict(list)
        for block in blocks:
            source = bisect.bisect_right(self._offsets, block.start) - 1
            offset = self._offsets[source]
            blocks_by_source[source].append(range(block.start - offset, block.stop - offset))
        for source, source_blocks in blocks_by_source.items():
            self._datasets[source].announce_blocks(source_blocks, needed_in)

    def verify_versions(self, world_size: int) -> None:
        for dataset in self._datasets:
            dataset.verify_versions(world_size)

    def _split_indexes(
        self, indexes: Indexes
    ) -> Iterator[tuple[ResumableDataset[Sample], list[int], Indexes]]:
        """Yield a dataset, which elements of `indexes` it holds, and its own indexes for them."""
        sources = np.array(self._offsets, np.uint64).searchsorted(indexes, side="right") - 1
        for source in np.unique(sources).tolist():
            elements = np.flatnonzero(sources == source)
            source_indexes = indexes[elements] - self._offsets[source]
            yield self._datasets[source], elements.tolist(), source_indexes

"""A weighted mixture of datasets."""

import bisect
import functools
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import Any, Unpack

import numpy as np

from tidepool.errors import InvalidArgumentError
from tidepool.loading._interleaving import group_elements
from tidepool.loading._mixture_order import MixtureOrder, Source, count_samples
from tidepool.loading._order import convert_seed
from tidepool.loading._permutation import Indexes
from tidepool.loading._resumable import OrderedDataset, ResumableDataset, SplitOptions
from tidepool.loading._threads import run_calls


def _call_datasets[Result](
    calls: list[tuple[ResumableDataset[Any], Callable[[], Result]]],
) -> list[Result]:
    """Return the result of each dataset's call. Those that wait for an index run concurrently."""
    results = iter([call() for dataset, call in calls if not dataset._has_dependent_reads])
    concurrent = iter(run_calls([call for dataset, call in calls if dataset._has_dependent_reads]))
    return [next(concurrent if dataset._has_dependent_reads else results) for dataset, _ in calls]


class MixtureDataset[Sample](OrderedDataset[Sample]):
    """Draws samples from named datasets in proportion to `weights`.

    Each dataset supplies its samples in its own order, from its current position, and repeats none
    before its epoch ends. A state resumes with other weights, and with datasets added or removed:
    each name continues where it stopped.
    """

    _source_type: type = ResumableDataset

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
            if not isinstance(dataset, self._source_type):
                package = self._source_type.__module__.rpartition(".")[0]
                raise InvalidArgumentError(
                    f"dataset {name!r} must be a ResumableDataset of {package}, got "
                    f"{type(dataset).__module__}.{type(dataset).__name__}"
                )
            order, cursor = dataset.progress_group.latest.order.parse_state(dataset.state_dict())
            count = count_samples(order.sample_count, cursor)
            saved_name = name if isinstance(name, str) else json.dumps(name)  # As in a state.
            sources.append(Source(saved_name, float(weights[name]), order, count))
        mixture_order = MixtureOrder(tuple(sources), convert_seed(seed))
        self._offsets = mixture_order.list_offsets()
        versions = [dataset.version for dataset in self._datasets if dataset._order_check]
        super().__init__(mixture_order, "/mixture", versions=versions, **options)

    @functools.cached_property
    def _offset_array(self) -> Indexes:
        return np.array(self._offsets, np.uint64)

    @property
    def is_thread_safe(self) -> bool:
        return all(dataset.is_thread_safe for dataset in self._datasets)

    @property
    def _has_user_decoder(self) -> bool:
        return super()._has_user_decoder or any(item._has_user_decoder for item in self._datasets)

    def read_samples(self, indexes: Indexes) -> list[Sample]:
        parts = list(self._split_indexes(indexes))
        decoders = _call_datasets(
            [(item, functools.partial(item._start_reading, own)) for item, _, own in parts]
        )
        samples: dict[int, Sample] = {}
        for (_, elements, _), decode in zip(parts, decoders, strict=True):
            samples.update(zip(elements, decode(), strict=True))
        return [samples[element] for element in range(len(indexes))]

    def announce_samples(self, indexes: Indexes, needed_in: float) -> None:
        _call_datasets(
            [
                (dataset, functools.partial(dataset.announce_samples, source_indexes, needed_in))
                for dataset, _, source_indexes in self._split_indexes(indexes)
            ]
        )

    def announce_blocks(self, blocks: list[range], needed_in: float, to_this_host: bool) -> None:
        blocks_by_source = defaultdict(list)
        for block in blocks:
            source = bisect.bisect_right(self._offsets, block.start) - 1
            offset = self._offsets[source]
            blocks_by_source[source].append(range(block.start - offset, block.stop - offset))
        parts = ((self._datasets[source], items) for source, items in blocks_by_source.items())
        _call_datasets(
            [
                (item, functools.partial(item.announce_blocks, own, needed_in, to_this_host))
                for item, own in parts
            ]
        )

    def verify_versions(self, world_size: int) -> None:
        for dataset in self._datasets:
            dataset.verify_versions(world_size)

    def _split_indexes(
        self, indexes: Indexes
    ) -> Iterator[tuple[ResumableDataset[Sample], list[int], Indexes]]:
        """Yield a dataset, which elements of `indexes` it holds, and its own indexes for them."""
        sources = self._offset_array.searchsorted(indexes, side="right") - 1
        source_indexes = indexes - self._offset_array[sources]
        for source, elements in group_elements(sources):
            yield self._datasets[source], elements.tolist(), source_indexes[elements]

"""A weighted mixture of datasets."""

from collections.abc import Mapping
from typing import Unpack

from tidepool import loading
from tidepool.loading._resumable import SplitOptions
from tidepool.torch.resumable import OrderedDataset, ResumableDataset


class MixtureDataset[Sample](loading.MixtureDataset[Sample], OrderedDataset[Sample]):
    __doc__ = loading.MixtureDataset.__doc__

    _source_type = ResumableDataset

    def __init__(
        self,
        datasets: Mapping[str, ResumableDataset[Sample]],
        weights: Mapping[str, float],
        *,
        seed: int = 0,
        **options: Unpack[SplitOptions],
    ) -> None:
        super().__init__(datasets, weights, seed=seed, **options)
        self._has_only_row_groups = all(each._has_row_groups() for each in datasets.values())

    def _has_row_groups(self) -> bool:
        return self._has_only_row_groups

"""The datasets of `tidepool.loading`, with the process group's ranks and with tensors."""

import itertools
from typing import Any

import torch

from tidepool import loading
from tidepool.loading._windows import Shard, TokenWindowBase
from tidepool.torch.resumable import ResumableDataset


class _ObjectTable:
    """The keys of a dataset that an earlier release pickled."""

    def list_keys(self) -> list[bytes]:
        bounds = itertools.pairwise(vars(self)["_key_offsets"])
        return [bytes(vars(self)["_key_bytes"][start:end]) for start, end in bounds]


class ShardDataset(loading.ShardDataset, ResumableDataset[Shard]):
    __doc__ = loading.ShardDataset.__doc__


class TokenWindowDataset(TokenWindowBase[torch.Tensor], ResumableDataset[torch.Tensor]):
    __doc__ = TokenWindowBase.__doc__


class MegatronDataset(loading.MegatronDataset, ResumableDataset[dict[str, Any]]):
    __doc__ = loading.MegatronDataset.__doc__


class TarDataset(loading.TarDataset, ResumableDataset[dict[str, Any]]):
    __doc__ = loading.TarDataset.__doc__


class MdsDataset(loading.MdsDataset, ResumableDataset[dict[str, Any]]):
    __doc__ = loading.MdsDataset.__doc__


class ParquetDataset(loading.ParquetDataset, ResumableDataset[Any]):
    __doc__ = loading.ParquetDataset.__doc__

    def _has_row_groups(self) -> bool:
        return True

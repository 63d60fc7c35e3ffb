"""Datasets and a loader that need only NumPy. See docs/datasets.md."""

from tidepool.loading._loader import Loader
from tidepool.loading._mixture import MixtureDataset
from tidepool.loading._resumable import ResumableDataset
from tidepool.loading._windows import Shard, ShardDataset, TokenWindowDataset
from tidepool.loading.formats._indexing import build_index
from tidepool.loading.formats._mds import MdsDataset
from tidepool.loading.formats._megatron import MegatronDataset
from tidepool.loading.formats._parquet import ParquetDataset
from tidepool.loading.formats._tar import TarDataset

__all__ = [
    "Loader",
    "MdsDataset",
    "MegatronDataset",
    "MixtureDataset",
    "ParquetDataset",
    "ResumableDataset",
    "Shard",
    "ShardDataset",
    "TarDataset",
    "TokenWindowDataset",
    "build_index",
]

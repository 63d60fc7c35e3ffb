"""PyTorch datasets and `torch.distributed.checkpoint` storage on Tidepool."""

from tidepool.torch import _torch_version  # noqa: F401

# isort: split
from tidepool.loading import Shard
from tidepool.torch import _pickle_aliases  # noqa: F401
from tidepool.torch.checkpoint_loading import load_checkpoint
from tidepool.torch.checkpoint_manager import CheckpointManager, RestoredCheckpoint
from tidepool.torch.checkpoint_reader import CheckpointReader
from tidepool.torch.checkpoint_writer import CheckpointWriter
from tidepool.torch.datasets import (
    MdsDataset,
    MegatronDataset,
    ParquetDataset,
    ShardDataset,
    TarDataset,
    TokenWindowDataset,
)
from tidepool.torch.loader import DataLoader
from tidepool.torch.mixture import MixtureDataset
from tidepool.torch.resumable import ResumableDataset

__all__ = [
    "CheckpointManager",
    "CheckpointReader",
    "CheckpointWriter",
    "DataLoader",
    "MdsDataset",
    "MegatronDataset",
    "MixtureDataset",
    "ParquetDataset",
    "RestoredCheckpoint",
    "ResumableDataset",
    "Shard",
    "ShardDataset",
    "TarDataset",
    "TokenWindowDataset",
    "load_checkpoint",
]

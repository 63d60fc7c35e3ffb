"""PyTorch datasets and `torch.distributed.checkpoint` storage on Tidepool."""

from tidepool.torch import _torch_version  # noqa: F401
from tidepool.torch.checkpoint_reader import CheckpointReader
from tidepool.torch.checkpoint_writer import CheckpointWriter
from tidepool.torch.datasets import Shard, ShardDataset, TokenWindowDataset
from tidepool.torch.loader import DataLoader
from tidepool.torch.mixture import MixtureDataset
from tidepool.torch.resumable import ResumableDataset

__all__ = [
    "CheckpointReader",
    "CheckpointWriter",
    "DataLoader",
    "MixtureDataset",
    "ResumableDataset",
    "Shard",
    "ShardDataset",
    "TokenWindowDataset",
]

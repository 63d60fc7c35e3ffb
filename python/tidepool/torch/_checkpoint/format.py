"""The layout of a checkpoint version, which is that of PyTorch's `FileSystemWriter`.

Each rank writes one object with its items back to back, each tensor as a `torch.save` archive. The
object `METADATA_KEY` is the pickled `Metadata`, whose `storage_data` maps each item to its range.

An archive stores elements uncompressed. The range of a plain tensor has one more attribute, which
PyTorch ignores: the `ArrayLayout` with which a reader finds any slice without reading the archive.
"""

import math
import pickle
from typing import NamedTuple

import torch
from torch.distributed.checkpoint.filesystem import _StorageInfo
from torch.distributed.checkpoint.metadata import Metadata, MetadataIndex, TensorStorageMetadata

from tidepool._checkpoint_baseline import METADATA_KEY
from tidepool.errors import InvalidArgumentError, MalformedDataError, NotFoundError
from tidepool.torch._checkpoint.conflicts import record_loaded_version
from tidepool.torch._manager.index import HEADER_KEY
from tidepool.version import Version

# In format 1, a tensor is raw row-major elements, and a range is a tuple of key, offset and length.
_FORMAT_1_METADATA_KEY = "checkpoint-metadata.v1"
_LAYOUT_ATTRIBUTE = "tidepool_array_layout"


class ArrayLayout(NamedTuple):
    """A row-major array that starts `offset` bytes after the start of its item."""

    offset: int
    dtype: torch.dtype
    shape: torch.Size


def create_item_range(
    key: str, offset: int, length: int, layout: ArrayLayout | None
) -> _StorageInfo:
    item_range = _StorageInfo(key, offset, length)
    if layout is not None:
        # A plain tuple unpickles where Tidepool is not installed.
        setattr(item_range, _LAYOUT_ATTRIBUTE, tuple(layout))
    return item_range


def get_array_layout(item_range: _StorageInfo) -> ArrayLayout | None:
    fields = getattr(item_range, _LAYOUT_ATTRIBUTE, None)
    return None if fields is None else ArrayLayout(*fields)


def _migrate_format_1(metadata: Metadata) -> Metadata:
    layouts = {
        MetadataIndex(name, chunk.offsets): ArrayLayout(0, entry.properties.dtype, chunk.sizes)
        for name, entry in metadata.state_dict_metadata.items()
        if isinstance(entry, TensorStorageMetadata)
        for chunk in entry.chunks
    }
    for index, (key, offset, length) in metadata.storage_data.items():
        layout = layouts.get(index)
        if layout is not None and length != math.prod(layout.shape) * layout.dtype.itemsize:
            raise MalformedDataError(
                f"{index.fqn!r} has {length} bytes, but is {layout.dtype} of {layout.shape}"
            )
        metadata.storage_data[index] = create_item_range(key, offset, length, layout)
    return metadata


def load_metadata(version: Version, prefix: str) -> Metadata:
    """Return the metadata of the checkpoint whose keys start with `prefix`, in any format."""
    if prefix + METADATA_KEY in version:
        metadata: Metadata = pickle.loads(version.read(prefix + METADATA_KEY))
        record_loaded_version(version)
        return metadata
    if prefix + _FORMAT_1_METADATA_KEY in version:
        metadata = pickle.loads(version.read(prefix + _FORMAT_1_METADATA_KEY))
        record_loaded_version(version)
        return _migrate_format_1(metadata)
    if prefix + HEADER_KEY in version:
        raise InvalidArgumentError(
            f"a CheckpointManager has saved {version.info.path}: call load_checkpoint, or convert "
            "it with python -m tidepool.torch.export"
        )
    raise NotFoundError(
        f"{version.info.path} is not a checkpoint: it has no object {prefix + METADATA_KEY!r}"
    )

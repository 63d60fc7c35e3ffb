"""Keeps a `torch.distributed.checkpoint` whole while a save overwrites its directory.

A save replaces the shards one by one, and renames the metadata into place last. The commit that
first changes a shard moves the old metadata to a backup directory, and copies the old shards there
by reference. The rename removes the backup. Every version therefore holds one whole checkpoint,
whichever versions retention deletes, and no metadata describes the shards of another save.
"""

import posixpath
import re

from tidepool.draft import Draft
from tidepool.version import Version

_BACKUP_DIRECTORY = ".tidepool-backup"
_GLOBAL_METADATA = ".metadata"
# With `use_collectives=False`, each rank has a metadata file for its own shards.
_METADATA_PATTERN = re.compile(r"(__\d+)?\.metadata")
_SHARD_PATTERN = re.compile(r"__\d+_\d+\.distcp")


def is_metadata_key(key: str) -> bool:
    return _METADATA_PATTERN.fullmatch(posixpath.basename(key)) is not None


def is_shard_key(key: str) -> bool:
    return _SHARD_PATTERN.fullmatch(posixpath.basename(key)) is not None


def get_backup_key(key: str) -> str:
    directory, name = posixpath.split(key)
    return posixpath.join(directory, _BACKUP_DIRECTORY, name)


def _list_checkpoint_keys(version: Version, metadata_key: str) -> list[str]:
    """Return `metadata_key` and the keys of its shards, or no keys if `version` lacks it."""
    if metadata_key not in version:
        return []
    directory = posixpath.dirname(metadata_key)
    keys = version.list_keys(metadata_key.removesuffix(_GLOBAL_METADATA) + "_")
    shard_keys = [key for key in keys if is_shard_key(key) and posixpath.dirname(key) == directory]
    return [metadata_key, *shard_keys]


def create_backup(draft: Draft, shard_key: str) -> None:
    """Back up the checkpoint that `shard_key` belongs to, unless its metadata is already gone."""
    directory, name = posixpath.split(shard_key)
    rank_prefix = name.rpartition("_")[0]
    preview = draft.preview()
    for metadata_name in (_GLOBAL_METADATA, rank_prefix + _GLOBAL_METADATA):
        metadata_key = posixpath.join(directory, metadata_name)
        if keys := _list_checkpoint_keys(preview, metadata_key):
            draft.copy({get_backup_key(key): key for key in keys})
            draft.remove(metadata_key)


def remove_backup(draft: Draft, metadata_key: str) -> None:
    """Remove the backup that the new `metadata_key` supersedes, if there is one."""
    preview = draft.preview()
    backup_directory, name = posixpath.split(get_backup_key(metadata_key))
    if name == _GLOBAL_METADATA or f"{backup_directory}/{_GLOBAL_METADATA}" in preview:
        keys = list(preview.list_keys(f"{backup_directory}/"))
    else:
        keys = _list_checkpoint_keys(preview, get_backup_key(metadata_key))
    for key in keys:
        draft.remove(key)

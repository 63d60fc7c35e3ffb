"""Rules for the files of a `torch.distributed.checkpoint`, which a save commits one by one.

A save writes its shards and then renames the metadata into place. Shards and metadata belong to
one save as long as no shard is replaced while metadata exists.
"""

import posixpath
import re

from tidepool.draft import Draft
from tidepool.errors import AlreadyExistsError
from tidepool.version import Version

_GLOBAL_METADATA = ".metadata"
# With `use_collectives=False`, each rank has a metadata file for its own shards.
_METADATA_PATTERN = re.compile(r"(__\d+)?\.metadata")
_SHARD_PATTERN = re.compile(r"(__\d+)_\d+\.distcp")
# Stored versions may hold the previous checkpoint of an unfinished overwrite in this subdirectory.
_BACKUP_DIRECTORY = ".tidepool-backup"


def _list_metadata_keys(key: str) -> list[str]:
    """Return the keys that can hold the metadata of `key`, or none if it is no checkpoint file."""
    directory, name = posixpath.split(key)
    match = _SHARD_PATTERN.fullmatch(name) or _METADATA_PATTERN.fullmatch(name)
    prefixes = ("", match[1] or "__0") if match else ()
    return [posixpath.join(directory, prefix + _GLOBAL_METADATA) for prefix in prefixes]


def require_unfinished_checkpoint(draft: Draft, key: str) -> None:
    """Refuse to replace a shard that has metadata, now or when `draft` is committed."""
    if not _SHARD_PATTERN.fullmatch(posixpath.basename(key)):
        return
    if key in (preview := draft.preview()):
        metadata_keys = _list_metadata_keys(key)
        if any(metadata_key in preview for metadata_key in metadata_keys):
            raise AlreadyExistsError(
                f"cannot overwrite {key!r} of a finished checkpoint, because a failed save would "
                "mix two checkpoints: save to a new directory and then remove the old one, or use "
                "tidepool.torch.CheckpointWriter"
            )
        draft.expect_unchanged(metadata_keys)


def expect_unchanged_shards(draft: Draft, key: str) -> None:
    """If `key` is metadata, make `draft` conflict with a change of the shards that it describes."""
    if _METADATA_PATTERN.fullmatch(posixpath.basename(key)):
        draft.expect_unchanged(prefixes=[key.removesuffix(_GLOBAL_METADATA) + "_"])


def find_stored_key(version: Version, key: str) -> str:
    """Return `key`, or its backup if that is the only whole checkpoint in the directory."""
    metadata_keys = _list_metadata_keys(key)
    if not metadata_keys or any(metadata_key in version for metadata_key in metadata_keys):
        return key
    backup_key = posixpath.join(posixpath.dirname(key), _BACKUP_DIRECTORY, posixpath.basename(key))
    return backup_key if backup_key in version else key

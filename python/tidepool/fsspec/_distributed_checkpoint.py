"""Rules for the files of a `torch.distributed.checkpoint`, which a save commits one by one.

A save writes its shards and then renames the metadata into place. No shard is ever replaced, so a
save that reaches the rename has created all of its shards itself.
"""

import posixpath
import re

from tidepool.draft import Draft
from tidepool.errors import AlreadyExistsError, InvalidArgumentError
from tidepool.version import Version

_SHARD_PATTERN = re.compile(r"(__\d+)_\d+\.distcp")
# With `use_collectives=False`, each rank has a metadata file for its own shards.
_METADATA_PATTERN = re.compile(r"(__\d+)?\.metadata")
# Stored versions may hold the previous checkpoint of an unfinished overwrite in this subdirectory.
_BACKUP_DIRECTORY = ".tidepool-backup"


def is_shard(key: str) -> bool:
    return bool(_SHARD_PATTERN.fullmatch(posixpath.basename(key)))


def is_whole_checkpoint(key: str) -> bool:
    """Return whether `key` is a Lightning checkpoint, or the last file of a distributed one."""
    return key.endswith(".ckpt") or posixpath.basename(key) == ".metadata"


def require_exclusive_save(draft: Draft, key: str) -> None:
    """Refuse a write of `key` that could mix the files of two saves."""
    if is_shard(key) and key in draft.preview():
        raise AlreadyExistsError(
            f"cannot overwrite {key!r} of another save, because that could mix two checkpoints: "
            "save to a new directory and then remove the old one, or use "
            "tidepool.torch.CheckpointWriter"
        )
    if re.fullmatch(r"__\d+\.metadata\.tmp", posixpath.basename(key)):
        raise InvalidArgumentError(
            "with use_collectives=False, ranks of two jobs could each finish a part of one "
            "checkpoint: pass use_collectives=True, or save to a named draft"
        )


def expect_unchanged_shards(draft: Draft, key: str) -> None:
    """If `key` is metadata, make `draft` conflict with a change of the shards that it describes."""
    if posixpath.basename(key) == ".metadata":
        draft.expect_unchanged(prefixes=[key.removesuffix(".metadata") + "__"])


def find_stored_key(version: Version, key: str) -> str:
    """Return `key`, or its backup if that is the only whole checkpoint in the directory."""
    directory, name = posixpath.split(key)
    match = _SHARD_PATTERN.fullmatch(name) or _METADATA_PATTERN.fullmatch(name)
    if not match or any(
        posixpath.join(directory, f"{rank}.metadata") in version for rank in ("", match[1] or "__0")
    ):
        return key
    backup_key = posixpath.join(directory, _BACKUP_DIRECTORY, name)
    return backup_key if backup_key in version else key

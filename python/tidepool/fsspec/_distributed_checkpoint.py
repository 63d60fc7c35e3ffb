"""Rules for the files of a `torch.distributed.checkpoint`, which a save commits one by one.

Before any rank writes, the coordinator stores the save's id in a marker file. The save ends by
renaming its metadata into place, which requires the marker and every shard, and removes the marker.
No shard is ever replaced, and each rank reports the checksums of its own. PyTorch passes a file
system neither its rank, its results nor the id of its save, so those come from the call stack.
"""

import posixpath
import re
from typing import Any

from tidepool._call_stack import find_caller_variables
from tidepool._checkpoint_metadata import require_planned_items
from tidepool.draft import Draft
from tidepool.errors import AlreadyExistsError, ConflictError, InvalidArgumentError
from tidepool.fsspec._lightning_checkpoint import record_written_file, require_known_file
from tidepool.version import Version

_SHARD_PATTERN = re.compile(r"(__\d+)_\d+\.distcp")
# With `use_collectives=False`, each rank has a metadata file for its own shards.
_METADATA_PATTERN = re.compile(r"(__\d+)?\.metadata")
# Stored versions may hold the previous checkpoint of an unfinished overwrite in this subdirectory.
_BACKUP_DIRECTORY = ".tidepool-backup"
_CHECKSUM_ATTRIBUTE = "tidepool_shard_checksum"


def get_marker_key(directory: str) -> str:
    return posixpath.join(directory, ".tidepool-save")


def find_starting_save_id() -> str | None:
    """Return the id of the save if the caller is a coordinator that creates its directory."""
    variables = find_caller_variables("_FileSystemWriter.prepare_local_plan")
    writer = variables["self"] if variables else None
    return writer.save_id if writer and writer.use_collectives and not writer.rank else None


def write_save_marker(draft: Draft, directory: str, save_id: str) -> None:
    """Give `directory` to the save `save_id`. An earlier save without any shard loses it."""
    shard_prefix = posixpath.join(directory, "__")
    for entry in draft.preview().list_objects(shard_prefix):
        if posixpath.dirname(entry.key) == directory:
            require_exclusive_save(draft, entry.key)
    draft.expect_unchanged(prefixes=[shard_prefix])
    draft.write(get_marker_key(directory), save_id.encode())


def record_shard_checksum(draft: Draft, key: str) -> None:
    """If the caller is a rank that closes the shard `key`, add the checksum to its results.

    That of a Lightning checkpoint goes to the process's baseline.
    """
    record_written_file(draft, key)
    if is_shard(key) and (variables := find_caller_variables("_write_files_from_queue")):
        checksum = draft.preview().stat(key).checksum
        for result in variables["write_results"]:
            setattr(result.storage_data, _CHECKSUM_ATTRIBUTE, checksum)


def _find_finish_variables(key: str) -> dict[str, Any] | None:
    """Return the variables of PyTorch's `finish`, if the caller ends a save by changing `key`."""
    is_metadata = posixpath.basename(key) in (".metadata", ".metadata.tmp")
    return find_caller_variables("_FileSystemWriter.finish") if is_metadata else None


def require_complete_results(key: str) -> None:
    """If the caller ends a save by changing `key`, require a write result for each planned item.

    PyTorch drops the exception and the results of a failed writer thread.
    """
    if variables := _find_finish_variables(key):
        require_planned_items(variables["metadata"])


def require_intact_save(draft: Draft, key: str) -> str | None:
    """If the caller ends a save by changing `key`, require its files. Return the marker key."""
    if not (variables := _find_finish_variables(key)):
        return None
    directory = posixpath.dirname(key)
    marker_key = get_marker_key(directory)
    checksums = {
        posixpath.join(directory, item.relative_path): getattr(item, _CHECKSUM_ATTRIBUTE, None)
        for item in variables["metadata"].storage_data.values()
    }
    preview = draft.preview()
    if not (
        marker_key in preview
        and preview.read(marker_key) == variables["self"].save_id.encode()
        and all(
            shard in preview and checksum in (None, preview.stat(shard).checksum)
            for shard, checksum in checksums.items()
        )
    ):
        raise ConflictError(
            f"the directory {directory!r} of dataset {draft.dataset!r} lost files or was taken by "
            "another job during the save: save to a new directory, or use "
            "tidepool.torch.CheckpointWriter"
        )
    draft.expect_unchanged([marker_key])
    return marker_key


def is_shard(key: str) -> bool:
    return bool(_SHARD_PATTERN.fullmatch(posixpath.basename(key)))


def is_whole_checkpoint(key: str) -> bool:
    """Return whether `key` is a Lightning checkpoint, or the last file of a distributed one."""
    return key.endswith(".ckpt") or posixpath.basename(key) == ".metadata"


def require_exclusive_save(draft: Draft, key: str) -> None:
    """Refuse a write of `key` that could mix the files of two saves, or undo a successor's."""
    require_known_file(draft, key)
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

"""Requires every rank and every file of a `torch.distributed.checkpoint.load` to be of one save.

Each rank resolves a URL's version by itself, and PyTorch's reader compares nothing. Its plans have
an unused field for the storage, so the ranks' fingerprints travel in the load's own collective.
"""

import dataclasses
import hashlib
import posixpath
import weakref
from typing import Any, NamedTuple

from tidepool._call_stack import find_caller_variables
from tidepool._checkpoint_baseline import establish_baseline, is_first_rank
from tidepool.errors import ConflictError
from tidepool.fsspec._lightning_checkpoint import record_lightning_load
from tidepool.version import Version

_CHECK_ATTRIBUTE = "tidepool_load_check"
_FILE_SUFFIXES = (".metadata", ".distcp")


class _Checkpoint(NamedTuple):
    location: tuple[str, str]  # The `DATASET@VERSION` of the URL, and the directory.
    version_path: str
    fingerprint: bytes

    def require_equal(self, other: "_Checkpoint") -> None:
        if self.fingerprint != other.fingerprint:
            raise ConflictError(
                f"the checkpoint in {posixpath.join(*self.location)!r} was replaced during the "
                f"load, which found {self.version_path} and {other.version_path}: repeat the load "
                "with a version number in the URL"
            )


def _describe_checkpoint(root: str, version: Version, directory: str) -> _Checkpoint:
    digest = hashlib.sha256()
    for prefix in (".metadata", "__"):
        for page in version.list_pages(posixpath.join(directory, prefix), delimiter="/"):
            for entry in page.objects:
                if entry.key.endswith(_FILE_SUFFIXES):
                    digest.update(repr(entry).encode())
    return _Checkpoint((root, directory), version.info.path, digest.digest())


class _PlanData(NamedTuple):
    checkpoint: _Checkpoint
    storage_data: Any  # The reader's own.


class _LoadCheck:
    """Extends the two planning methods of one `FileSystemReader`."""

    def __init__(self, reader: Any, checkpoint: _Checkpoint) -> None:
        self.checkpoint = checkpoint  # The one whose metadata `reader` has read.
        self._reader = weakref.ref(reader)  # A reference cycle would keep its version pinned.
        reader.prepare_local_plan = self.prepare_local_plan
        reader.prepare_global_plan = self.prepare_global_plan

    def prepare_local_plan(self, plan: Any) -> Any:
        reader: Any = self._reader()
        plan = type(reader).prepare_local_plan(reader, plan)
        return dataclasses.replace(plan, storage_data=_PlanData(self.checkpoint, plan.storage_data))

    def prepare_global_plan(self, plans: list[Any]) -> Any:
        checkpoints: dict[tuple[str, str], _Checkpoint] = {}
        for plan in plans:
            if isinstance(plan.storage_data, _PlanData):
                checkpoint, plan.storage_data = plan.storage_data
                checkpoints.setdefault(checkpoint.location, checkpoint).require_equal(checkpoint)
        reader: Any = self._reader()
        return type(reader).prepare_global_plan(reader, plans)


def require_consistent_load(root: str, version: Version, key: str) -> None:
    """Check and record the open of `key` by a load. `root` has resolved to `version`."""
    record_lightning_load(version, key)
    if not (key.endswith(_FILE_SUFFIXES) and find_caller_variables("_load_state_dict")):
        return
    directory = posixpath.dirname(key)
    if variables := find_caller_variables("FileSystemReader.read_metadata"):
        reader, checkpoint = variables["self"], _describe_checkpoint(root, version, directory)
        setattr(reader, _CHECK_ATTRIBUTE, _LoadCheck(reader, checkpoint))
        establish_baseline(version, is_first_rank())
    elif variables := find_caller_variables("FileSystemReader.read_data"):
        check = getattr(variables["self"], _CHECK_ATTRIBUTE, None)
        # Any write of this process to the dataset moves the reader to the newest version.
        if check and check.checkpoint.version_path != version.info.path:
            check.checkpoint.require_equal(_describe_checkpoint(root, version, directory))

"""Selects the checkpoint that all ranks load: a given version, or the newest that is whole."""

import contextlib
import warnings
from typing import Any

from tidepool._checkpoint_baseline import METADATA_KEY
from tidepool.client import Client
from tidepool.errors import (
    ChecksumMismatchError,
    ConflictError,
    InvalidArgumentError,
    MalformedDataError,
    NotFoundError,
    OutOfRangeError,
    OverloadedError,
    PermissionDeniedError,
    RetryableError,
    TidepoolError,
)
from tidepool.records import VersionInfo
from tidepool.snapshots import SavedState, SnapshotJob
from tidepool.torch._manager.communicator import Communicator
from tidepool.torch._manager.index import HEADER_KEY, Header
from tidepool.torch._manager.loading import LoadOptions, LoadProgress, load_state
from tidepool.torch._manager.local_chunks import ChunkFinder
from tidepool.version import Version


class _OpenParts:
    def __init__(self, saved: SavedState) -> None:
        self._saved = saved
        self._parts: dict[tuple[int, bool], Version] = {}

    def open_part(self, rank: int, is_shared: bool) -> Version:
        key = (0, False) if self._saved.version else (rank, is_shared)  # A version has all parts.
        if key not in self._parts:
            self._parts.setdefault(key, self._saved.open_part(rank, is_shared=is_shared))
        return self._parts[key]

    def close(self) -> None:
        for part in self._parts.values():
            part.close()


def _is_loss(error: Exception, saved: SavedState) -> bool:
    """Return whether the failure of a read means that a retry would not load `saved` either."""
    if saved.version:
        return isinstance(error, ChecksumMismatchError | MalformedDataError | OutOfRangeError)
    is_refusal = isinstance(error, InvalidArgumentError | OverloadedError | PermissionDeniedError)
    return isinstance(error, TidepoolError) and not is_refusal


def refuse_partial_checkpoint(client: Client, dataset: str) -> None:
    """Raise if `latest` has a checkpoint that no complete version has, which a restore would omit.

    The job would then start from an older state, and its retention would delete that checkpoint.
    """

    def get_header_checksum(info: VersionInfo | None) -> int | None:
        if info is None:
            return None
        with client.open(info.path) as version:
            keys = (key for key in (HEADER_KEY, METADATA_KEY) if key in version)
            return next((version.stat(key).checksum for key in keys), None)

    # A snapshot can be restored during a source's outage.
    with contextlib.suppress(NotFoundError, RetryableError):
        versions = client.list_versions(dataset)
        if not (versions and versions[-1].is_partial):
            return
        complete = next((info for info in reversed(versions) if not info.is_partial), None)
        if get_header_checksum(versions[-1]) not in (None, get_header_checksum(complete)):
            raise ConflictError(
                f"{versions[-1].path} has a checkpoint that was copied file by file, and may be "
                f"unfinished: run `tidepool mark-complete {dataset}` to resume from it, or restore "
                "an earlier one with version="
            )


def restore_newest(
    job: SnapshotJob,
    communicator: Communicator,
    finder: ChunkFinder,
    state: dict[str, Any],
    options: LoadOptions,
) -> tuple[int, Header | None] | None:
    """Return the loaded version, which is 0 for a snapshot, and its header. Raises on all ranks.

    An error other than a loss ends the restore without a vote, which keeps the snapshots.
    """
    progress = LoadProgress()
    while True:
        with communicator.share_errors():
            saved = job.get_state()
        if saved is None:
            if progress.has_changed_state:
                raise MalformedDataError(
                    "the dataset has no whole checkpoint, and a lost one has overwritten a part of "
                    "the state: restart the job to begin without one"
                )
            if job.vote(True):
                return None
            continue
        parts, progress.is_reading = _OpenParts(saved), True
        try:
            header = load_state(communicator, finder, parts.open_part, state, options, progress)
        except Exception as error:
            if communicator.count_ranks(not (progress.is_reading and _is_loss(error, saved))):
                raise
            if communicator.rank == 0:
                kind = f"version {saved.version}" if saved.version else f"snapshot {saved.name}"
                warnings.warn(f"skipping {kind}: {error}", stacklevel=3)
            job.vote(False)
            continue
        finally:
            parts.close()
        if job.vote(True):
            return saved.version, header


def load_version(
    client: Client,
    version: Version | str,
    communicator: Communicator,
    finder: ChunkFinder,
    state: dict[str, Any],
    options: LoadOptions,
) -> tuple[int, Header | None]:
    """Load the `version` of rank 0 on all ranks, and return its number and header."""
    with contextlib.ExitStack() as stack:
        handle = b""
        with communicator.share_errors():
            if communicator.rank == 0:
                opened = (
                    stack.enter_context(client.open(version))
                    if isinstance(version, str)
                    else version
                )
                handle = opened.handle.encode()
        handles, indexes = communicator.gather_distinct(handle)
        with communicator.share_errors():
            if communicator.rank != 0:
                opened = stack.enter_context(client.open_handle(handles[indexes[0]].decode()))
        header = load_state(communicator, finder, lambda *_: opened, state, options, LoadProgress())
        return opened.number, header

"""Detects a checkpoint that another job committed between the call of a save and its draft.

A checkpoint is identified by the digest of its metadata, which contains the id of its save.
"""

import contextlib
import hashlib
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

from torch.distributed.checkpoint.metadata import Metadata

from tidepool.client import Client
from tidepool.errors import ConflictError, NotFoundError, TidepoolError
from tidepool.records import VersionInfo

_VERSION_ATTRIBUTE = "tidepool_version"
# A publish time that is further in the future shows only that a clock is wrong.
_MAX_CLOCK_SKEW = timedelta(seconds=10)


class _KnownVersion(NamedTuple):
    number: int
    content_id: str
    metadata_digest: bytes


# The versions that this process has saved, and those that it has loaded.
_own_versions: set[_KnownVersion] = set()
_loaded_versions: set[_KnownVersion] = set()


def _describe_version(info: VersionInfo, metadata_content: bytes) -> _KnownVersion:
    return _KnownVersion(info.number, info.content_id, hashlib.sha256(metadata_content).digest())


def attach_version(metadata: Metadata, info: VersionInfo, metadata_content: bytes) -> None:
    """Name `info` in the result of its save, which is all that a checkpoint process returns."""
    setattr(metadata, _VERSION_ATTRIBUTE, tuple(_describe_version(info, metadata_content)))


def record_own_version(metadata: Metadata) -> None:
    """Let this process's pending saves replace the version that is attached to `metadata`."""
    _own_versions.add(_KnownVersion(*getattr(metadata, _VERSION_ATTRIBUTE)))


def record_loaded_version(info: VersionInfo, metadata_content: bytes) -> None:
    """Let this process's later saves replace `info`, whatever the clocks say."""
    _loaded_versions.add(_describe_version(info, metadata_content))


class ConflictCheck:
    """Covers the time from its creation until a draft begins. The commit checks the remainder."""

    def __init__(self, client: Client, dataset: str, metadata_key: str) -> None:
        self._client = client
        self._dataset = dataset
        self._metadata_key = metadata_key
        self._call_time = datetime.now(UTC)
        self._latest_number: int | None = None
        self._previous_digest: bytes | None = None
        self._own_versions = _own_versions  # A checkpoint process receives a copy.
        self._loaded_versions = frozenset(_loaded_versions)

    def _list_versions(self) -> list[VersionInfo]:
        try:
            return self._client.list_versions(self._dataset)
        except NotFoundError:
            return []

    def record_latest_version(self) -> int:
        """Return the number of the version that was the newest at the first call, or 0."""
        if self._latest_number is None:
            versions = self._list_versions()
            self._latest_number = max((info.number for info in versions), default=0)
            # Retention may delete it before the draft begins. If it is damaged, it can be replaced.
            if previous := self._split_versions(versions)[0]:
                with contextlib.suppress(TidepoolError):
                    self._previous_digest = self._read_digest(previous)
        return self._latest_number

    def require_no_other_commit(self) -> None:
        self.record_latest_version()
        while True:
            with contextlib.suppress(NotFoundError):  # A listed version was deleted meanwhile.
                return self._check_versions(self._list_versions())

    def _split_versions(
        self, versions: list[VersionInfo]
    ) -> tuple[VersionInfo | None, list[VersionInfo]]:
        """Return the last version before the call and the later ones, after the last known one."""
        known = self._own_versions | self._loaded_versions
        known_ids = {(item.number, item.content_id) for item in known}
        previous: VersionInfo | None = None
        later_versions: list[VersionInfo] = []
        for info in versions:
            if (info.number, info.content_id) in known_ids:
                previous, later_versions = None, []
            elif not later_versions and not self._follows_call(info):
                previous = info
            elif not info.is_partial:  # It is no checkpoint, and its retention deletes none.
                later_versions.append(info)
        return previous, later_versions

    def _check_versions(self, versions: list[VersionInfo]) -> None:
        known = self._own_versions | self._loaded_versions
        digests = {None, self._previous_digest, *(item.metadata_digest for item in known)}
        for info in self._split_versions(versions)[1]:
            if self._read_digest(info) not in digests:
                raise ConflictError(
                    f"another process published {info.path} after this save was called: stop the "
                    "outdated job, or give each job its own dataset"
                )

    def _follows_call(self, info: VersionInfo) -> bool:
        # A partition or a pause can delay the first listing too. Only the clocks show that.
        is_recent = self._call_time < info.published_at < datetime.now(UTC) + _MAX_CLOCK_SKEW
        return info.number > self.record_latest_version() or is_recent

    def _read_digest(self, info: VersionInfo) -> bytes | None:
        """Return None if `info` is no checkpoint, and its content id for another format."""
        with self._client.open(info.path) as version:
            if self._metadata_key not in version:
                return info.content_id.encode() if info.is_checkpoint else None
            return _describe_version(info, version.read(self._metadata_key)).metadata_digest

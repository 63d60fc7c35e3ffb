"""Detects a checkpoint that another job committed between the call of a save and its draft.

A checkpoint is identified by the digest of its metadata, which contains the id of its save.
"""

import contextlib
import hashlib
import os
import threading
import time
import uuid
from datetime import timedelta
from typing import Any, NamedTuple

from torch.distributed.checkpoint.metadata import Metadata

from tidepool.client import Client
from tidepool.errors import ConflictError, NotFoundError, TidepoolError
from tidepool.records import VersionInfo

_VERSION_ATTRIBUTE = "tidepool_version"
# A publish time further after its listing shows only that a metadata node's clock is wrong.
_MAX_CLOCK_SKEW = timedelta(seconds=10)
# After a later first listing, a process also suspects each version since its own previous save.
_MAX_LISTING_DELAY = timedelta(seconds=10)
_MAX_LISTING_COUNT = 10  # To order a commit that is within one round trip of the call.
_FIRST_SAVE_TIMEOUT_SECONDS = 1.0


class _KnownVersion(NamedTuple):
    dataset: str
    number: int
    content_id: str
    metadata_digest: bytes


# The versions that this process has saved, and those that it has loaded.
_own_versions: set[_KnownVersion] = set()
_loaded_versions: set[_KnownVersion] = set()
_process_token = uuid.uuid4()


def _get_save_id_prefix() -> str:
    """Return the start of the ids of this process's saves. A forked child has another."""
    return uuid.uuid5(_process_token, str(os.getpid())).hex


def _read_boot_time() -> timedelta:
    """Return a monotonic time that includes a suspension, and that a checkpoint process shares."""
    return timedelta(seconds=time.clock_gettime(time.CLOCK_BOOTTIME))


def _describe_version(info: VersionInfo, metadata_content: bytes) -> _KnownVersion:
    digest = hashlib.sha256(metadata_content).digest()
    return _KnownVersion(info.dataset, info.number, info.content_id, digest)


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
        self._call_time = _read_boot_time()
        self._save_id_prefix = _get_save_id_prefix()
        self._listing_thread: threading.Thread | None = None
        self._latest_number: int | None = None  # Of the newest version at the call, or 0.
        self._previous_digest: bytes | None = None
        self._own_versions = _own_versions  # A checkpoint process receives a copy.
        self._loaded_versions = frozenset(_loaded_versions)

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_listing_thread": None}

    def create_save_id(self) -> str:
        """Return an id by which later saves recognize this one, even if its commit has no reply."""
        return f"{self._save_id_prefix}-{uuid.uuid4().hex}"

    def start_listing(self) -> None:
        """Record the latest version while the caller stages its state.

        A process that knows no checkpoint of the dataset must read the current one before
        retention deletes it, so it waits. The timeout keeps a metadata outage from stalling it.
        """

        def try_listing() -> None:
            with contextlib.suppress(TidepoolError):  # `record_latest_version` repeats it.
                self._read_latest_version()

        thread = threading.Thread(target=try_listing, name="tidepool-save-listing")
        thread.start()
        self._listing_thread = thread
        if all(item.dataset != self._dataset for item in self._get_known_versions()):
            thread.join(_FIRST_SAVE_TIMEOUT_SECONDS)

    def record_latest_version(self) -> None:
        """Determine, once, which version was the newest at the call."""
        if self._listing_thread:
            self._listing_thread.join()
        if self._latest_number is None:
            self._read_latest_version()

    def _get_known_versions(self) -> set[_KnownVersion]:
        return self._own_versions | self._loaded_versions

    def _list_versions(self) -> list[VersionInfo]:
        try:
            return self._client.list_versions(self._dataset)
        except NotFoundError:
            return []

    def _read_latest_version(self) -> None:
        try:
            versions, number = self._find_latest_number()
        except NotFoundError:
            versions, number = [], 0
        if _read_boot_time() - self._call_time > _MAX_LISTING_DELAY:
            own = [item for item in self._own_versions.copy() if item.dataset == self._dataset]
            number = min(number, max((item.number for item in own), default=number))
        self._latest_number = number
        # Retention may delete it before the draft begins. If it is damaged, it can be replaced.
        if previous := self._split_versions(versions)[0]:
            with contextlib.suppress(TidepoolError):
                self._previous_digest = self._read_digest(previous)

    def _find_latest_number(self) -> tuple[list[VersionInfo], int]:
        """Return the versions, and the highest number that was published before the call.

        A partition or a pause can delay the listing. Its time on the service's clock, less the time
        elapsed since the call, dates the call to within one round trip.
        """
        listings: list[list[VersionInfo]] = []
        for _ in range(_MAX_LISTING_COUNT):
            request_delay = _read_boot_time() - self._call_time
            versions, listed_at = self._client._get_version_history(self._dataset)
            earliest = listed_at - (_read_boot_time() - self._call_time)
            latest = listed_at - request_delay
            listings.append(versions)
            if not any(earliest < info.published_at <= latest for info in listings[0]):
                break
        number = max((info.number for info in listings[0]), default=0)
        for info in listings[0]:
            if earliest < info.published_at < listed_at + _MAX_CLOCK_SKEW:
                number = min(number, info.number - 1)
        return listings[0], number

    def require_no_other_commit(self) -> None:
        self.record_latest_version()
        while True:
            with contextlib.suppress(NotFoundError):  # A listed version was deleted meanwhile.
                return self._check_versions(self._list_versions())

    def _split_versions(
        self, versions: list[VersionInfo]
    ) -> tuple[VersionInfo | None, list[VersionInfo]]:
        """Return the last version before the call and the later ones, after the last known one."""
        known_ids = {(item.number, item.content_id) for item in self._get_known_versions()}
        previous: VersionInfo | None = None
        later_versions: list[VersionInfo] = []
        for info in versions:
            if (info.number, info.content_id) in known_ids:
                previous, later_versions = None, []
            elif info.number <= (self._latest_number or 0):
                previous = info
            elif not info.is_partial:  # It is no checkpoint, and its retention deletes none.
                later_versions.append(info)
        return previous, later_versions

    def _check_versions(self, versions: list[VersionInfo]) -> None:
        known = self._get_known_versions()
        digests = {None, self._previous_digest, *(item.metadata_digest for item in known)}
        for info in self._split_versions(versions)[1]:
            if self._read_digest(info) not in digests:
                raise ConflictError(
                    f"another process published {info.path} after this save was called: stop the "
                    "outdated job, or give each job its own dataset"
                )

    def _read_digest(self, info: VersionInfo) -> bytes | None:
        """Return None for an own checkpoint or for none, and the content id for another format."""
        with self._client.open(info.path) as version:
            if self._metadata_key not in version:
                return info.content_id.encode() if info.is_checkpoint else None
            content = version.read(self._metadata_key)
        is_own = self._save_id_prefix.encode() in content
        return None if is_own else _describe_version(info, content).metadata_digest

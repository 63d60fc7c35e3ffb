"""The checkpoints that a job may replace: those that it saw when it started, and those it loads.

A save never adds to them, because a listing after a pause would include the successor's checkpoint.
See journal/design/checkpoint-conflicts.md.
"""

import contextlib
import dataclasses
import sys
from pathlib import Path

from tidepool.client import Client, _parse_version
from tidepool.draft import get_non_checkpoint_numbers
from tidepool.errors import (
    ConflictError,
    NotFoundError,
    PermissionDeniedError,
    RetryableError,
    TidepoolError,
)
from tidepool.records import ObjectInfo, VersionInfo
from tidepool.version import Version

METADATA_KEY = ".metadata"
HEADER_KEY = "checkpoint.json"  # Of a `CheckpointManager`, like the next key.
INDEX_KEY = "index.json"
_LOOKUP_TIMEOUT_SECONDS = 10
_ADVICE = "stop the outdated job, or give each job its own dataset"

# Identifies a checkpoint, also in later versions that change only other objects.
type Fingerprint = tuple[ObjectInfo, ...] | str


@dataclasses.dataclass
class Baseline:
    """What a job knows of one dataset. The default is that of an empty dataset."""

    is_established: bool = False  # Afterwards only `allow_replacement` adds a listing.
    # Of the versions that a save may replace. After a restore, a later version's can be lower.
    numbers: frozenset[int] = frozenset()
    fingerprints: frozenset[Fingerprint] = frozenset()
    attempt: int = 0  # Of a `CheckpointManager` job that had no version.
    saved_number: int = 0  # Of its last save.
    saved_id: str = ""  # Of that save, whose prefix is another one in a forked child.

    def add_listing(self, client: Client, dataset: str) -> bool:
        """Make the current versions and manager known, without a read of any object's bytes.

        Return False if the newest version was deleted before its fingerprint was read.
        """
        attempt = client._native.find_unpublished_attempt(dataset)
        versions = _list_versions(client, dataset)
        self.numbers |= {info.number for info in versions}
        self.attempt, self.is_established = attempt, True
        try:
            if versions:
                with client.open(versions[-1].path) as newest:
                    self.add_version(newest)
        except TidepoolError as error:  # A damaged version can still be replaced.
            return not isinstance(error, NotFoundError)
        return True

    def add_version(self, version: Version) -> None:
        """Make `version` known. If its manifest is unreadable, only its number identifies it."""
        self.numbers |= {version.number}
        with contextlib.suppress(TidepoolError):
            # These load the manifest's pages. `stat` would wait as long as the source is down.
            for key in (METADATA_KEY, HEADER_KEY, INDEX_KEY):
                with contextlib.suppress(NotFoundError):
                    version.read(key, length=0, timeout=_LOOKUP_TIMEOUT_SECONDS)
            if fingerprint := get_fingerprint(version):
                self.fingerprints |= {fingerprint}

    def require_known_manager(self, client: Client, dataset: str, remedy: str) -> None:
        """Call it before `require_known_checkpoint`, which covers a manager that has a version."""
        if client._native.find_unpublished_attempt(dataset) not in (0, self.attempt):
            raise ConflictError(
                f"a CheckpointManager job that this job does not know uses {dataset!r}: "
                f"{_ADVICE}. {remedy}"
            )

    def require_known_checkpoint(
        self, client: Client, dataset: str, remedy: str, own_ids: tuple[str, ...] = ()
    ) -> list[VersionInfo]:
        """Return the versions if the newest checkpoint is known, or has one of `own_ids`."""
        while True:
            with contextlib.suppress(NotFoundError):  # A listed version was deleted meanwhile.
                versions = _list_versions(client, dataset)
                if unknown := self._find_unknown_version(client, versions, own_ids):
                    raise ConflictError(
                        f"{unknown.path} is a checkpoint that this job has neither saved nor "
                        f"loaded: {_ADVICE}. {remedy}"
                    )
                return versions

    def _find_unknown_version(
        self, client: Client, versions: list[VersionInfo], own_ids: tuple[str, ...]
    ) -> VersionInfo | None:
        newest_known = next((info for info in versions[::-1] if info.number in self.numbers), None)
        for info in reversed(versions):
            if info is newest_known:
                return None
            with client.open(info.path) as version:
                if (fingerprint := get_fingerprint(version)) is None:
                    continue
                is_known = (
                    fingerprint in self.fingerprints
                    or _has_save_id(version, own_ids)
                    or fingerprint == read_fingerprint(client, newest_known)
                )
            return None if is_known else info
        if versions and self._has_unknown_predecessor(client, versions[0]):
            return next((info for info in reversed(versions) if not info.is_partial), None)
        return None

    def _has_unknown_predecessor(self, client: Client, oldest: VersionInfo) -> bool:
        """Return whether a deleted version before `oldest` may be a successor's checkpoint."""
        own_numbers = get_non_checkpoint_numbers(client, oldest.dataset)
        number = oldest.number - 1
        while number in own_numbers and number not in self.numbers:
            number -= 1
        return number != 0 and number not in self.numbers


# A forked child inherits them, since it also inherits the state that it would save.
_process_baselines: dict[tuple[Path, str], Baseline] = {}


def get_process_baseline(client: Client, dataset: str) -> Baseline:
    return _process_baselines.setdefault((client.config_path, dataset), Baseline())


def _list_versions(client: Client, dataset: str) -> list[VersionInfo]:
    try:
        return client.list_versions(dataset)
    except NotFoundError:
        return []


def get_fingerprint(version: Version) -> Fingerprint | None:
    """Return None if `version` has no checkpoint, and the content id for a third-party format."""
    keys = [METADATA_KEY, HEADER_KEY] if INDEX_KEY in version else [METADATA_KEY]
    if entries := tuple(version.stat(key) for key in keys if key in version):
        return entries
    info = version.info
    return info.content_id if info.is_checkpoint and not info.is_partial else None


def read_fingerprint(client: Client, info: VersionInfo | None) -> Fingerprint | None:
    if info is None:
        return None
    with client.open(info.path) as version:
        return get_fingerprint(version)


def _has_save_id(version: Version, save_ids: tuple[str, ...]) -> bool:
    if not (save_ids and METADATA_KEY in version):
        return False
    content = version.read(METADATA_KEY)
    return any(save_id and save_id.encode() in content for save_id in save_ids)


def is_first_rank() -> bool:
    """Return whether this process is rank 0 of `torch.distributed`, or has no process group."""
    dist = sys.modules.get("torch.distributed")
    return not (dist and dist.is_available() and dist.is_initialized() and dist.get_rank())


def is_opened_as_latest(version: Version) -> bool:
    return id(version) in version.client._latest_versions


def _list_once(client: Client, dataset: str) -> None:
    baseline = get_process_baseline(client, dataset)
    if not baseline.is_established:
        # A load by number or pin needs no listing. The baseline is then only the loaded version.
        with contextlib.suppress(PermissionDeniedError, RetryableError):
            baseline.add_listing(client, dataset)


def open_for_load(client: Client, path: str, pin: str | None = None) -> Version:
    """Open `path`, and establish the process's baseline even if the version does not exist."""
    dataset, _, _ = _parse_version(path)
    if is_first_rank():  # A listing after the open could include a newer checkpoint.
        _list_once(client, dataset)
    try:
        version = client.open(path, pin=pin)
    except NotFoundError:
        get_process_baseline(client, dataset).is_established = True
        raise
    if is_first_rank():
        establish_baseline(version, is_coordinator=False)  # A failed listing is not repeated.
    return version


def establish_baseline(version: Version, is_coordinator: bool) -> None:
    """Establish the process's baseline from a `version` that it loads, unless it has one."""
    baseline = get_process_baseline(version.client, version.dataset)
    if baseline.is_established:
        return
    # A job that resumes from an earlier version replaces the later ones.
    if is_coordinator and not is_opened_as_latest(version):
        _list_once(version.client, version.dataset)
    baseline.add_version(version)
    baseline.is_established = True

"""Lets a save replace only a checkpoint that its process knows.

A process knows the checkpoints that it has saved or loaded, and those that existed at its first
save or load of the dataset. See journal/design/checkpoint-conflicts.md.
"""

import contextlib
import dataclasses
import hashlib
import math
import os
import threading
import time
import uuid
from pathlib import Path
from typing import Any

from torch.distributed.checkpoint.metadata import Metadata

from tidepool.client import Client
from tidepool.errors import ConflictError, NotFoundError, TidepoolError
from tidepool.records import VersionInfo
from tidepool.version import Version

METADATA_KEY = ".metadata"
# A later answer may include the checkpoint of a job that has replaced this one since the call.
_LISTING_TIMEOUT_SECONDS = 1.0


@dataclasses.dataclass
class _KnownVersions:
    """What this process knows of one dataset."""

    has_baseline: bool = False  # It has saved, or has seen which version was the latest.
    # Of the versions that a save may replace. After a restore, a later version's can be lower.
    numbers: frozenset[int] = frozenset()
    saved_number: int = 0  # Of its last save.
    saved_id: str = ""  # Of that save, whose prefix is another one in a forked child.
    # Of metadata. They identify a checkpoint in later versions that change only other objects.
    loaded_digests: frozenset[bytes] = frozenset()
    listed_attempt: int = 0  # Of a `CheckpointManager` job that had no version.
    listed_digest: bytes | None = None
    listing_thread: threading.Thread | None = None  # It sets `listed_digest`.


# A forked child inherits it, since it also inherits the state that it would save.
_known_versions: dict[tuple[Path, str], _KnownVersions] = {}
_process_token = uuid.uuid4()


def _get_known_versions(client: Client, dataset: str) -> _KnownVersions:
    return _known_versions.setdefault((client.config_path, dataset), _KnownVersions())


def _read_boot_time() -> float:
    """Return a monotonic time in seconds that includes a suspension of the machine."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _list_versions(client: Client, dataset: str) -> list[VersionInfo]:
    try:
        return client.list_versions(dataset)
    except NotFoundError:
        return []


def _read_metadata(client: Client, info: VersionInfo) -> bytes | None:
    """Return None if `info` is no checkpoint, and its content id if it has another format."""
    with client.open(info.path) as version:
        if METADATA_KEY in version:
            return version.read(METADATA_KEY)
    return info.content_id.encode() if info.is_checkpoint and not info.is_partial else None


def _compute_digest(metadata_content: bytes) -> bytes:
    return hashlib.sha256(metadata_content).digest()


def record_latest_version(
    client: Client, dataset: str, deadline: float = math.inf, thread: threading.Thread | None = None
) -> None:
    """Make the current versions known, unless their listing ends after the boot time `deadline`.

    `thread` is the background thread that runs this call, if there is one.
    """
    known = _get_known_versions(client, dataset)
    while _read_boot_time() <= deadline:
        attempt = client._native.find_unpublished_attempt(dataset)
        versions = _list_versions(client, dataset)
        if _read_boot_time() > deadline:
            return
        known.listed_attempt = attempt
        known.numbers |= {info.number for info in versions}
        known.listing_thread, known.has_baseline = thread, True
        try:
            if versions and (content := _read_metadata(client, versions[-1])):
                known.listed_digest = _compute_digest(content)
        except NotFoundError:  # Retention has deleted it meanwhile.
            continue
        except TidepoolError:  # A damaged checkpoint can still be replaced.
            pass
        return


def establish_baseline(client: Client, dataset: str) -> None:
    """Call `record_latest_version` with a timeout, unless the process has a baseline.

    It blocks for at most the timeout, which applies only to the listing.
    """
    known = _get_known_versions(client, dataset)
    if known.has_baseline:
        return
    deadline = _read_boot_time() + _LISTING_TIMEOUT_SECONDS

    def record_before_deadline() -> None:
        with contextlib.suppress(TidepoolError):
            record_latest_version(client, dataset, deadline, threading.current_thread())

    thread = threading.Thread(target=record_before_deadline, name="tidepool-save-listing")
    thread.start()
    thread.join(_LISTING_TIMEOUT_SECONDS)


def record_loaded_version(version: Version, metadata_content: bytes) -> None:
    """Let the saves that this process calls from now on replace `version`."""
    known = _get_known_versions(version.client, version.dataset)
    known.numbers |= {version.number}
    known.loaded_digests |= {_compute_digest(metadata_content)}
    known.has_baseline |= id(version) in version.client._latest_versions


class ConflictCheck:
    """Compares what the process knew at a save's call with the versions once its draft exists.

    The commit checks the time after that.
    """

    def __init__(self, client: Client, dataset: str, is_coordinator: bool) -> None:
        if is_coordinator:
            establish_baseline(client, dataset)
        self._client = client
        self._dataset = dataset
        self._known = _get_known_versions(client, dataset)
        self._known_at_call = dataclasses.replace(self._known, listing_thread=None)
        # A forked child has another prefix, and a checkpoint process receives this one.
        self._save_id_prefix = uuid.uuid5(_process_token, str(os.getpid())).hex

    def __getstate__(self) -> dict[str, Any]:
        self._wait_for_listed_digest()
        return vars(self) | {"_known": dataclasses.replace(self._known, listing_thread=None)}

    def create_save_id(self) -> str:
        """Return an id by which later saves recognize this one, even if its commit has no reply."""
        return f"{self._save_id_prefix}-{uuid.uuid4().hex}"

    def record_saved_version(self, number: int, metadata: Metadata) -> None:
        """Let the pending and later saves of this process replace the version `number`."""
        self._known.has_baseline = True
        self._known.saved_number = number
        self._known.saved_id = str(metadata.storage_meta.save_id) if metadata.storage_meta else ""

    def require_known_checkpoint(self) -> None:
        remedy = "To replace it, first call the writer's allow_replacement() on the coordinator"
        # An attempt that begins later aborts the draft. One that has a version by now is listed.
        attempt = self._client._native.find_unpublished_attempt(self._dataset)
        if attempt not in (0, self._known_at_call.listed_attempt):
            raise ConflictError(
                f"a CheckpointManager job that this process does not know uses {self._dataset!r}: "
                f"stop the outdated job, or give each job its own dataset. {remedy}"
            )
        while True:
            with contextlib.suppress(NotFoundError):  # A listed version was deleted meanwhile.
                unknown = self._find_unknown_version()
                break
        if unknown is None:
            return
        if self._known_at_call.has_baseline:
            raise ConflictError(
                f"{unknown.path} is a checkpoint that this process has neither saved nor loaded: "
                f"stop the outdated job, or give each job its own dataset. {remedy}"
            )
        raise ConflictError(
            f"the listing of this process's first save took over {_LISTING_TIMEOUT_SECONDS:g} s or "
            f"failed, so another job may have published {unknown.path} after the call. {remedy}, "
            "or repeat the save"
        )

    def _wait_for_listed_digest(self) -> bytes | None:
        if not self._known_at_call.has_baseline:
            return None
        if thread := self._known.listing_thread:
            thread.join()
        return self._known.listed_digest

    def _find_unknown_version(self) -> VersionInfo | None:
        """Return the newest checkpoint if it is unknown. Without a baseline, any version counts."""
        known = self._known_at_call
        versions = _list_versions(self._client, self._dataset)
        for index, info in reversed(list(enumerate(versions))):
            if info.number in known.numbers or info.number == self._known.saved_number:
                # They become the newest if this one is deleted.
                self._known.numbers |= {earlier.number for earlier in versions[: index + 1]}
                return None
            if (content := _read_metadata(self._client, info)) is None:
                continue
            own_ids = filter(None, [self._save_id_prefix, self._known.saved_id])
            is_own = any(own_id.encode() in content for own_id in own_ids)
            is_known = is_own or _compute_digest(content) in {
                *known.loaded_digests,
                self._wait_for_listed_digest(),
            }
            return None if is_known else info
        return versions[-1] if versions and not known.has_baseline else None

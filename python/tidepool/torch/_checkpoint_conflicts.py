"""Detects a version that another job committed between the call of a save and its draft."""

from datetime import UTC, datetime, timedelta

from torch.distributed.checkpoint.metadata import Metadata

from tidepool.client import Client
from tidepool.errors import ConflictError, NotFoundError
from tidepool.records import VersionInfo

_VERSION_ATTRIBUTE = "tidepool_version"
# A publish time that is further in the future shows only that a clock is wrong.
_MAX_CLOCK_SKEW = timedelta(seconds=10)

# The number and content id of each version that this process has saved.
_own_versions: set[tuple[int, str]] = set()


def attach_version(metadata: Metadata, info: VersionInfo) -> None:
    """Name `info` in the result of its save, which is all that a checkpoint process returns."""
    setattr(metadata, _VERSION_ATTRIBUTE, (info.number, info.content_id))


def record_own_version(metadata: Metadata) -> None:
    """Let this process's pending saves replace the version that is attached to `metadata`."""
    _own_versions.add(getattr(metadata, _VERSION_ATTRIBUTE))


class ConflictCheck:
    """Covers the time from its creation until a draft begins. The commit checks the remainder."""

    def __init__(self, client: Client, dataset: str) -> None:
        self._client = client
        self._dataset = dataset
        self._call_time = datetime.now(UTC)
        self._latest_number: int | None = None
        self._own_versions = _own_versions  # A checkpoint process receives a copy.

    def _list_versions(self) -> list[VersionInfo]:
        try:
            return self._client.list_versions(self._dataset)
        except NotFoundError:
            return []

    def record_latest_version(self) -> int:
        """Return the number of the version that was the newest at the first call, or 0."""
        if self._latest_number is None:
            self._latest_number = max((info.number for info in self._list_versions()), default=0)
        return self._latest_number

    def require_no_other_commit(self) -> None:
        latest_number = self.record_latest_version()
        for info in self._list_versions():
            if not info.is_checkpoint or (info.number, info.content_id) in self._own_versions:
                continue
            # A partition or a pause can delay the first listing too. Only the clocks show that.
            is_recent = self._call_time < info.published_at < datetime.now(UTC) + _MAX_CLOCK_SKEW
            if info.number > latest_number or is_recent:
                raise ConflictError(
                    f"another process published {info.path} after this save was called: stop the "
                    "outdated job, or give each job its own dataset"
                )

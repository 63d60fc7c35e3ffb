"""The connection to a cluster: opens versions and drafts, and administers the catalog."""

import functools
import os
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary, finalize

from tidepool import _native, records
from tidepool._validation import require_at_least, require_not_empty
from tidepool.draft import Draft
from tidepool.errors import InvalidArgumentError
from tidepool.version import Version

type ConfigPath = str | os.PathLike[str] | None


def _find_config(config: ConfigPath) -> Path:
    require_not_empty(config=config)
    return _native.find_client_config(config or "").absolute()


def _parse_version(path: str) -> tuple[str, int, str]:
    """Return the dataset, the version number, and the draft name that replaces the number."""
    parsed, draft = _native.parse_unresolved_path(path)
    if parsed.key:
        raise InvalidArgumentError(f"path must be DATASET[@VERSION] without a key, got {path!r}")
    return parsed.dataset, parsed.version or _native.LATEST_VERSION, draft


class Client:
    """A client with its own I/O thread and connections. Thread-safe, fork-safe and picklable.

    `config` is a client.toml or its directory. The default is `$TIDEPOOL_CONFIG`, or else the
    cluster that `tidepool up` started.
    """

    # Whether `DATASET@NAME` in this process's URLs shows the client's open draft of that name.
    _has_visible_drafts = True

    def __init__(self, config: ConfigPath = None) -> None:
        self.config_path = _find_config(config)
        self._native = _native.connect(self.config_path)
        # By `id`, the versions opened as `latest`. By path, those whose number the program has.
        self._latest_versions: WeakValueDictionary[int, Version] = WeakValueDictionary()
        self._resolved_versions: WeakValueDictionary[str, set[int]] = WeakValueDictionary()

    def open(self, path: str, *, pin: str | None = None, content_id: str | None = None) -> Version:
        """Pin and return the version at `DATASET[@VERSION]`.

        `VERSION` is a number, "latest", or a draft name for the newest version of that name.

        `pin` names a pin that the first caller creates and that lasts until `release_pin`. Every
        caller with that name gets the same version, even after `latest` has changed. With
        `content_id`, a version that has another `Version.content_id` raises `ConflictError`.
        """
        version = self._open_version(path, pin, content_id)
        self._record_resolution(version)
        return version

    def _record_resolution(self, version: Version) -> None:
        if id(version) in self._latest_versions:
            holders = self._resolved_versions.setdefault(version.info.path, set())
            if id(version) not in holders:
                holders.add(id(version))
                finalize(version, holders.discard, id(version))  # Keeps the entry until then.

    def _open_version(
        self, path: str, pin: str | None = None, content_id: str | None = None
    ) -> Version:
        require_not_empty(pin=pin, content_id=content_id)
        dataset, number, draft = _parse_version(path)
        native = self._native.open(dataset, number, draft, pin or "", content_id or "")
        version = Version(self, native)
        if number != version.number and not pin and not content_id:
            version._resolver_pid = os.getpid()
            if not draft:
                self._latest_versions[id(version)] = version
        return version

    def open_handle(self, handle: str) -> Version:
        """Pin the version of `Version.handle`, even a deleted one while its original pin lasts."""
        return Version(self, self._native.open_handle(handle))

    def publish(
        self,
        dataset: str,
        *,
        draft: str | None = None,
        base: int | str | None = None,
        writer: str | None = None,
        attempt_token: str | None = None,
        is_checkpoint: bool = False,
    ) -> Draft:
        """Start a new version of `dataset`.

        Args:
            draft: The draft's name, random by default. Reusing a name starts a new attempt and
                fences the writers of the old one, unless `attempt_token` matches. It cannot be
                an integer or "latest".
            base: A version as in `open`, whose objects the new version starts with. With
                "latest", the commit applies its changes to the version that is then the newest.
                With any other, the new version omits the changes of the versions after it.
            writer: This writer's unique name, if the draft has several.
            attempt_token: Writers with the same `draft` and token join one attempt. The token
                must differ between restarts of a job.
            is_checkpoint: Also fill the caches, so that a restart does not read the source tier.
        """
        require_not_empty(draft=draft, writer=writer, attempt_token=attempt_token)
        options = _native.PublishOptions()
        options.draft = draft or ""
        options.attempt_token = attempt_token or ""
        options.is_checkpoint = is_checkpoint
        if writer is not None:
            options.writer = writer
        if base is not None:
            _, options.base_version, options.base_draft = _parse_version(f"{dataset}@{base}")
        opened = Draft(
            self, self._native.publish(dataset, options), is_single_writer=writer is None
        )
        opened._replaces_latest = base != "latest"
        return opened

    def join_draft(self, handle: str, writer: str) -> Draft:
        """Join the attempt of `Draft.handle` under the unique name `writer`."""
        return Draft(self, self._native.join_draft(handle, writer), is_single_writer=False)

    def list_datasets(self) -> list[records.DatasetInfo]:
        return self._native.list_datasets()

    def list_versions(self, dataset: str) -> list[records.VersionInfo]:
        """Return the visible versions, oldest first."""
        return self._native.list_versions(dataset)

    def list_drafts(self, dataset: str) -> list[records.OpenDraftInfo]:
        """Return the drafts that are neither committed nor aborted, oldest first."""
        return self._native.list_drafts(dataset)

    def abort_draft(self, handle: str) -> None:
        """Abort the attempt of `handle` for every writer, so that collection frees its bytes."""
        self._native.abort_draft(handle)

    def create_pin(self, path: str, name: str) -> records.PinInfo:
        """Create the named pin on `DATASET[@VERSION]`, or return it if it exists."""
        return self._native.create_pin(*_parse_version(path), name)

    def list_pins(self, dataset: str | None = None) -> list[records.PinInfo]:
        """Return the named pins and process pins of `dataset`, by default of every dataset."""
        return self._native.list_pins(dataset or "")

    def release_pin(self, dataset: str, name: str) -> None:
        self._native.release_pin(dataset, name)

    def delete_version(self, path: str) -> None:
        """Hide `DATASET@NUMBER` from new readers. Pinned readers continue.

        A draft name raises `ConflictError` unless only one version has it.
        """
        dataset, _, _ = _parse_version(path)
        number = self._native.resolve_unique_path(path).version
        if not number:
            raise InvalidArgumentError(f"path must be DATASET@NUMBER, got {path!r}")
        self._native.delete_version(dataset, number)

    def roll_back(self, path: str) -> records.VersionInfo:
        """Publish the objects of `DATASET@VERSION` as a new version, without copying bytes."""
        return self._native.roll_back(*_parse_version(path))

    def measure_usage(self, path: str) -> list[records.VersionUsage]:
        """Return the usage of every version of `DATASET`, or only that of `DATASET@VERSION`."""
        dataset, number, draft = _parse_version(path)
        return self._native.measure_usage(dataset, number if "@" in path else None, draft)

    def set_retention(self, dataset: str, retain_count: int) -> None:
        """Keep only the newest `retain_count` versions from now on, or all if it is 0."""
        require_at_least(0, retain_count=retain_count)
        self._native.set_retention(dataset, retain_count, 0)

    def mark_complete(self, dataset: str) -> records.VersionInfo:
        """Declare the newest objects a finished save, so that retention may delete earlier ones.

        Publishes them as a complete version, unless the latest version is one. Returns that.
        Raises `ConflictError` if another change is committed during the call.
        """
        return self._native.mark_complete(dataset)

    def collect_garbage(self, *, dry_run: bool = False) -> records.CollectionReport:
        return self._native.collect_garbage(dry_run)

    def adopt_inherited_data(self, epoch_id: str) -> None:
        """Let collection free what was written before the recovery that began `epoch_id`.

        `get_cluster_status` returns that id. Call this only if the restore of the source is
        finished, and no other cluster uses one of its endpoints.
        """
        self._native.adopt_inherited_data(epoch_id)

    def recover_catalog(self) -> records.RecoveryReport:
        """Rebuild the catalog from the records in the source tier."""
        return self._native.recover_catalog()

    def get_cluster_status(self) -> records.ClusterStatus:
        return self._native.get_cluster_status()

    def get_read_counters(self) -> records.ReadCounters:
        return self._native.get_read_counters()

    def __reduce__(self) -> tuple[Any, ...]:
        return connect, (self.config_path,)

    def __repr__(self) -> str:
        return f"tidepool.Client({str(self.config_path)!r})"


@functools.lru_cache(maxsize=4)
def _get_shared_client(config_path: Path, _modification_time_ns: int) -> Client:
    return Client(config_path)


def connect(config: ConfigPath = None) -> Client:
    """Return this process's shared client for `config`, or a new one if the file has changed."""
    config_path = _find_config(config)
    return _get_shared_client(config_path, config_path.stat().st_mtime_ns)

"""Immutable records that describe objects, the catalog and the cluster."""

from dataclasses import dataclass
from datetime import datetime
from typing import NamedTuple


class ObjectInfo(NamedTuple):
    key: str
    size: int
    checksum: int  # Depends only on the content, so it is equal across versions.


class ObjectChange(NamedTuple):
    key: str
    old: ObjectInfo | None  # None if the object was added.
    new: ObjectInfo | None  # None if the object was removed.


class ListPage(NamedTuple):
    objects: list[ObjectInfo]
    common_prefixes: list[str]


class Range(NamedTuple):
    key: str
    offset: int = 0
    length: int | None = None  # None selects everything up to the end of the object.


@dataclass(frozen=True)
class DatasetPath:
    dataset: str
    version: int | None  # None selects the latest version.
    key: str


@dataclass(frozen=True)
class DatasetInfo:
    name: str
    latest_version: int  # 0 if no version is visible.
    version_count: int
    retain_count: int  # 0 retains every version.


@dataclass(frozen=True)
class VersionInfo:
    dataset: str
    number: int
    object_count: int
    total_bytes: int
    published_at: datetime
    draft: str
    is_checkpoint: bool
    content_id: str  # Versions with equal ids have equal keys and bytes, in any cluster.
    is_partial: bool = False  # Possibly an intermediate state of a file-by-file write.

    @property
    def path(self) -> str:
        """The `DATASET@NUMBER` that opens this version."""
        return f"{self.dataset}@{self.number}"


@dataclass(frozen=True)
class VersionUsage:
    """`unique_bytes` and `shared_bytes` add up to `version.total_bytes`."""

    version: VersionInfo
    unique_bytes: int  # Stored bytes that no other visible version references.
    shared_bytes: int
    cached_bytes: int


@dataclass(frozen=True)
class OpenDraftInfo:
    handle: str  # As `Draft.handle`.
    name: str
    is_checkpoint: bool
    has_base: bool
    created_at: datetime


@dataclass(frozen=True)
class PinInfo:
    dataset: str
    version: int
    name: str  # Generated for a process pin.
    is_named: bool
    holder: str  # The host and process of a process pin.
    is_stale: bool  # The holder's host no longer reports.
    held_bytes: int
    created_at: datetime


@dataclass(frozen=True)
class CollectionReport:
    version_count: int
    draft_count: int
    blob_count: int
    freed_bytes: int
    held_version_count: int  # Deleted versions that a pin, a draft or an awaited host holds.
    awaited_hosts: list[str]
    unadopted_version_count: int  # This and the bytes remain until `adopt_inherited_data`.
    unadopted_bytes: int


@dataclass(frozen=True)
class RecoveryReport:
    dataset_count: int
    version_count: int
    named_pin_count: int
    reset_retention_datasets: list[str]  # They keep all versions until it is set again.


@dataclass(frozen=True)
class NodeInfo:
    name: str
    is_regional: bool
    is_alive: bool
    rack: str
    addresses: list[str]
    metrics_address: str
    capacity_bytes: int


@dataclass(frozen=True)
class ClusterStatus:
    cluster_id: str
    source: str
    needs_recovery: bool  # The catalog does not match the source tier.
    nodes: list[NodeInfo]
    epoch_id: str  # Changes with each recovery.
    needs_adoption: bool  # Collection frees nothing from before the last recovery.


@dataclass(frozen=True)
class ReadCounters:
    """Bytes that one client delivered in this process, by the tier that held them."""

    memory_bytes: int
    flash_bytes: int
    peer_bytes: int
    regional_bytes: int
    source_bytes: int
    hedged_bytes: int  # Requested twice.

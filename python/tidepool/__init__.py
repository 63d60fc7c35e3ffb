"""Tidepool: a tiered, read-mostly object store that feeds training jobs."""

from tidepool._native import PendingRead
from tidepool.client import Client, ConfigPath, connect
from tidepool.directories import open_directory, publish_directory
from tidepool.draft import Draft
from tidepool.errors import (
    AlreadyExistsError,
    CancelledError,
    ChecksumMismatchError,
    ConflictError,
    DeadlineExceededError,
    InputOutputError,
    InvalidArgumentError,
    MalformedDataError,
    NotFoundError,
    OutOfRangeError,
    OverloadedError,
    PermissionDeniedError,
    RetryableError,
    StorageFullError,
    TidepoolError,
    UnavailableError,
)
from tidepool.files import ObjectReader, ObjectWriter
from tidepool.records import ObjectInfo, Range, VersionInfo
from tidepool.version import Version

__all__ = [
    "AlreadyExistsError",
    "CancelledError",
    "ChecksumMismatchError",
    "Client",
    "ConflictError",
    "DeadlineExceededError",
    "Draft",
    "InputOutputError",
    "InvalidArgumentError",
    "MalformedDataError",
    "NotFoundError",
    "ObjectInfo",
    "ObjectReader",
    "ObjectWriter",
    "OutOfRangeError",
    "OverloadedError",
    "PendingRead",
    "PermissionDeniedError",
    "Range",
    "RetryableError",
    "StorageFullError",
    "TidepoolError",
    "UnavailableError",
    "Version",
    "VersionInfo",
    "connect",
    "open",
    "open_directory",
    "publish",
    "publish_directory",
]


def open(path: str, *, pin: str | None = None, config: ConfigPath = None) -> Version:
    """Pin and return the version at `DATASET[@VERSION]`. See `Client.open`."""
    return connect(config).open(path, pin=pin)


def publish(
    dataset: str,
    *,
    draft: str | None = None,
    base: int | str | None = None,
    writer: str | None = None,
    attempt_token: str | None = None,
    is_checkpoint: bool = False,
    config: ConfigPath = None,
) -> Draft:
    """Start a new version of `dataset`. See `Client.publish`."""
    return connect(config).publish(
        dataset,
        draft=draft,
        base=base,
        writer=writer,
        attempt_token=attempt_token,
        is_checkpoint=is_checkpoint,
    )

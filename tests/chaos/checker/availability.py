"""Checks that every call returns, and fails only with an error that the documentation allows."""

import math

from tests.chaos.checker.promises import Promise, Violation
from tests.chaos.history import RETRYABLE_ERRORS

# The non-retryable errors of each call. The catalog model decides whether one was justified.
_DOCUMENTED_ERRORS = {
    "begin": {"not_found", "conflict"},
    "join": {"conflict"},
    "write": {"conflict"},
    "remove": {"conflict", "not_found"},
    "finish": {"conflict"},
    "commit": {"conflict"},
    "open": {"not_found", "conflict"},
    "create_pin": {"not_found", "conflict"},
    "release_pin": {"not_found"},
    "delete": {"not_found"},
    "verify": {"not_found"},
    "list_versions": {"not_found"},
    "list_pins": {"not_found"},
    **{
        f"snapshot_{call}": {"conflict"}
        for call in ("join", "offer", "read", "vote", "begin", "submit", "wait", "wait_version")
    },
}


def check_errors(history, versions, clock_tolerance_s):
    deletion_times = versions.get_expiry_times()
    for delete in history.select_operations("delete"):
        deletion_times.setdefault(_get_version(delete), delete.start)

    for operation in history.operations:
        if not operation.error:
            continue
        if operation.kind == "snapshot_read" and not operation.arguments["version"]:
            continue  # Any error can mean that the snapshot is lost, which `survival` must allow.
        if operation.kind in ("read", "list_objects"):
            deletion_time = deletion_times.get(_get_version(operation), math.inf)
            is_deleted = deletion_time - clock_tolerance_s < operation.end
            yield from _check_read_error(history, operation, is_deleted)
        elif operation.error not in RETRYABLE_ERRORS.union(
            _DOCUMENTED_ERRORS.get(operation.kind, ())
        ):
            description = "the error is neither retryable nor documented for this call"
            yield Violation(Promise.BACKPRESSURE, description, operation)


def _get_version(operation):
    return operation.arguments["dataset"], operation.arguments["version"]


def _check_read_error(history, read, is_deleted):
    if read.error == "checksum_mismatch" and any(
        _get_version(damage) == _get_version(read) and damage.overlaps_with(read)
        for damage in history.select_operations("damage_source")
    ):
        return
    # An S3 client holds no pin, so any of its requests may have to open the version.
    if read.arguments["interface"] == "s3" and (
        read.error == "unavailable" or (read.error == "not_found" and is_deleted)
    ):
        return
    if read.error == "overloaded":
        yield Violation(Promise.BACKPRESSURE, "a read was refused instead of queued", read)
    elif is_deleted:
        yield Violation(Promise.PIN_ISOLATION, "a pinned read failed after the deletion", read)
    else:
        yield Violation(Promise.BOUNDED_FAILOVER, "a read failed", read)


def check_completion(history):
    """Only a process that was killed, and so has a successor, may leave a call unfinished."""
    last_processes = {operation.worker: operation.process for operation in history.operations}
    for operation in history.operations:
        if operation.end == math.inf and operation.process == last_processes[operation.worker]:
            yield Violation(Promise.BACKPRESSURE, "the call never returned", operation)


def check_run(history):
    for kind in ("commit", "read", "verify", "read_back"):
        if not history.select_successes(kind):
            yield Violation(Promise.VALID_RUN, f"the history has no successful {kind}")
    for crash in history.select_operations("crash"):
        yield Violation(Promise.VALID_RUN, crash.arguments["message"])
    for assertion in history.select_operations("assertion"):
        if not assertion.arguments["is_true"]:
            promise = Promise(assertion.arguments["promise"])
            yield Violation(promise, "an assertion is false", assertion)

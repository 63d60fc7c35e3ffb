"""Checks a history against docs/guarantees.md. It imports nothing from Tidepool."""

from tests.chaos.checker import (
    availability,
    content,
    latency,
    linearizability,
    overload,
    serial_order,
    snapshots,
)
from tests.chaos.checker.versions import PublishedVersions
from tests.chaos.history import History


def check_history(history, *, clock_tolerance_s=0.0, checks_latency=True):
    """Returns the violations. Two processes' clocks may differ by `clock_tolerance_s`."""
    states = snapshots.SavedStates(history)
    versions = PublishedVersions(History([*history.operations, *states.list_publish_operations()]))
    return [
        *availability.check_run(history),
        *versions.violations,
        *content.check_reads(history, versions),
        *content.check_listings(history, versions),
        *content.check_source_copies(history, versions),
        *content.check_released_buffers(history),
        *linearizability.check_datasets(history, versions, clock_tolerance_s),
        *serial_order.check_appends(history),
        *serial_order.check_acknowledged_appends(history),
        *serial_order.check_deleted_appends(history),
        *snapshots.check_promises(states, clock_tolerance_s),
        *availability.check_errors(history, versions, clock_tolerance_s),
        *availability.check_completion(history),
        *overload.check_overloads(history, checks_latency),
        *(latency.check_failover_bound(history) if checks_latency else ()),
    ]

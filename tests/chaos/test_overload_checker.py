"""Each rule for overloads reports the violation that is injected into a valid history."""

import pytest

from tests.chaos.checker import check_history
from tests.chaos.checker.promises import Promise
from tests.chaos.history import History, Operation
from tests.support.trees import MIB

RECOVERY_TIME = 75


def create_operation(worker, kind, start, end, result=None, **arguments):
    arguments = {"dataset": "overloaded"} | arguments
    return Operation(f"{worker}.1", 0, kind, arguments, start, end, result or {})


def create_read(worker, start, end, **arguments):
    return create_operation(
        worker, "read", start, end, interface="mount", version=1, key="key", **arguments
    )


def create_memory_sample(worker):
    sample = create_operation("harness", "resident_size", 74, 74)
    sample.arguments = {"worker": worker, "base_size": 8 * MIB, "peak_size": 72 * MIB}
    return sample


def find_violations(operations, **options):
    violations = check_history(History(operations.values()), **options)
    return [each.description for each in violations if each.promise == Promise.BACKPRESSURE]


@pytest.fixture
def operations():
    """The operations around a valid overload from time 0 to RECOVERY_TIME, by name."""
    draft = {"attempt": "first", "draft": "first", "base": None}
    operations = {
        "load_before": create_operation("harness", "load_window", -11, -1, {"request_count": 1000}),
        "read_before": create_read("host-0.reader", -5, -4.995, dataset="shards"),
        "overload": create_operation("harness", "overload", 0, RECOVERY_TIME, serves_reads=True),
        "delayed_read": create_read("host-0.reader", 50, 80, dataset="shards"),
        "low_rate_read": create_read("host-0.low_rate_reader", 50, 51, dataset="other"),
        "begin": create_operation("host-0.writer", "begin", 1, 2, **draft),
        "commit": create_operation("host-0.writer", "commit", 76, 77, {"version": 1}, **draft),
        "node": create_memory_sample("host-0.node"),
        "high_rate_reader": create_memory_sample("host-0.high_rate_reader"),
        "load_after": create_operation("harness", "load_window", 95, 105, {"request_count": 1200}),
        "read_after": create_read("host-0.reader", 100, 100.008, dataset="shards"),
    }
    for host in ("host-0", "host-1"):
        for end in range(5, RECOVERY_TIME, 5):
            operations[host, end] = create_read(f"{host}.high_rate_reader", 0, end)
    assert not find_violations(operations)
    return operations


@pytest.mark.parametrize("program", ["node", "high_rate_reader"])
def test_unbounded_memory(operations, program):
    operations[program].arguments["peak_size"] += MIB
    (description,) = find_violations(operations, checks_latency=False)
    assert f"memory overhead of {program}" in description


@pytest.mark.parametrize(
    ("name", "changes", "expected"),
    [
        ("delayed_read", {"start": 14}, "background time without"),
        ("delayed_read", {"start": 74, "end": 106}, "last delayed read"),
        ("low_rate_read", {"end": 66}, "low-rate job"),
        ("commit", {"end": 106}, "next commit"),
        ("commit", {"error": "overloaded"}, "next commit"),
        ("load_after", {"result": {"request_count": 1600}}, "source requests/s"),
        ("load_after", {"error": "unavailable"}, "source requests/s"),
        ("read_after", {"end": 100.021}, "mean read latency"),
    ],
)
def test_starvation_or_slow_recovery(operations, name, changes, expected):
    vars(operations[name]).update(changes)
    assert expected in find_violations(operations)[0]
    assert not find_violations(operations, checks_latency=False)


@pytest.mark.parametrize(
    ("completion_times", "expected"),
    [({20, 40, 60}, "minimum of completed reads"), (range(45), "high-rate time without")],
)
def test_unfair_service(operations, completion_times, expected):
    for end in set(range(5, RECOVERY_TIME, 5)).difference(completion_times):
        operations["host-1", end].end = RECOVERY_TIME + 1
    (description,) = find_violations(operations)
    assert expected in description

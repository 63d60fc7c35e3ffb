"""The checker accepts valid histories, and names the promise that an injected violation breaks."""

import math

import pytest

from tests.chaos.checker import check_history
from tests.chaos.checker.promises import Promise
from tests.chaos.history import History, Operation, generate_content, summarize_bytes

SIZE = 100


def get_content(attempt):
    return generate_content(attempt, "key", SIZE)


class HistoryBuilder:
    """Appends sequential operations on the dataset "data", whose only object is "key"."""

    def __init__(self):
        self.operations = []

    def add_operation(self, kind, result=None, error=None, duration_s=0.01, **arguments):
        index = len(self.operations)
        start, end = 10 * index, 10 * index + duration_s
        operation = Operation("host-0.reader.1", index, kind, arguments, start, end)
        operation.result, operation.error = {} if error else result or {}, error
        self.operations.append(operation)
        return operation

    def add_call(self, *arguments, **options):
        return self.add_operation(*arguments, dataset="data", **options)

    def add_draft(self, attempt, name=None):
        self.add_call("begin", attempt=attempt, draft=name or attempt, base=None)
        self.add_operation("write", attempt=attempt, key="key", size=SIZE)

    def add_commit(self, attempt, number=None, **outcome):
        return self.add_operation("commit", {"version": number}, attempt=attempt, **outcome)

    def add_open(self, number, version="latest", pin=None, **outcome):
        return self.add_call("open", {"version": number}, version=version, pin=pin, **outcome)

    def add_read(self, content=None, interface="python", **outcome):
        """Adds a read of version 1, by default with the correct content."""
        result = summarize_bytes(content or get_content("first"))
        request = {"version": 1, "key": "key", "offset": 0, "length": 2 * SIZE}
        return self.add_call("read", result, interface=interface, **request, **outcome)

    def add_verify(self, damaged_objects):
        result = {"version": 2, "total_bytes": SIZE, "damaged_objects": damaged_objects}
        self.add_call("verify", result, version=2, pin=None)

    def add_version_list(self, *drafts):
        self.add_call("list_versions", {"drafts": list(enumerate(drafts, start=1))})

    def find_violated_promises(self, **options):
        return {each.promise for each in check_history(History(self.operations), **options)}


@pytest.fixture
def history():
    """A valid history in which the attempts "first" and "second" are versions 1 and 2."""
    builder = HistoryBuilder()
    for number, attempt in enumerate(["first", "second"], start=1):
        builder.add_draft(attempt)
        builder.add_commit(attempt, number)
    builder.add_read()
    builder.add_verify(damaged_objects=[])
    builder.add_operation("read_back")
    assert not builder.find_violated_promises()
    return builder


@pytest.mark.parametrize(
    "content",
    [
        get_content("second"),
        get_content("first")[:50] + get_content("second")[50:],
        get_content("first")[:-1],
    ],
    ids=["other_version", "mixed", "truncated"],
)
def test_wrong_bytes(history, content):
    history.add_read(content)
    assert history.find_violated_promises() == {Promise.EXACT_BYTES}


def test_write_to_a_released_buffer(history):
    history.add_operation("inspect_buffers", modified_count=1)
    assert history.find_violated_promises() == {Promise.EXACT_BYTES}


def test_damaged_source_copy(history):
    history.add_verify(damaged_objects=["key"])
    assert history.find_violated_promises() == {Promise.DURABLE_PUBLISH}


def test_retry_that_publishes_twice(history):
    history.add_commit("second", 3)
    assert history.find_violated_promises() == {Promise.DURABLE_PUBLISH}


def test_reused_version_number(history):
    history.add_draft("third")
    history.add_commit("third", 2)
    assert history.find_violated_promises() == {Promise.DURABLE_PUBLISH}


def test_removal_is_refused_only_for_a_key_that_the_base_lacks(history):
    history.add_call("begin", attempt="third", draft="third", base=1)
    history.add_operation("remove", error="not_found", attempt="third", key="absent")
    assert not history.find_violated_promises()
    history.add_operation("remove", error="not_found", attempt="third", key="key")
    assert history.find_violated_promises() == {Promise.DURABLE_PUBLISH}


def test_commit_of_a_fenced_attempt(history):
    history.add_draft("old", name="step")
    history.add_draft("new", name="step")
    history.add_commit("old", 3)
    assert history.find_violated_promises() == {Promise.DURABLE_PUBLISH}


@pytest.mark.parametrize(
    ("error", "expected"),
    [("unavailable", set()), ("conflict", {Promise.DURABLE_PUBLISH, Promise.LINEARIZABILITY})],
)
def test_failed_commit_may_take_effect_only_after_a_retryable_error(history, error, expected):
    history.add_draft("third")
    history.add_commit("third", error=error)
    history.add_version_list("first", "second")
    history.add_version_list("first", "second", "third")
    assert history.find_violated_promises() == expected


def test_listing_of_another_version(history):
    history.add_call("list_objects", {"sizes": {"key": SIZE, "newer": 1}}, version=1)
    assert history.find_violated_promises() == {Promise.PIN_ISOLATION}


def test_only_an_unpinned_reader_may_lose_a_deleted_version(history):
    history.add_call("delete", version=1)
    history.add_read(interface="s3", error="not_found")
    assert not history.find_violated_promises()
    history.add_read(error="not_found")
    assert history.find_violated_promises() == {Promise.PIN_ISOLATION}


@pytest.mark.parametrize("error", ["unavailable", "checksum_mismatch"])
def test_failed_read(history, error):
    history.add_read(error=error)
    assert history.find_violated_promises() == {Promise.BOUNDED_FAILOVER}


def test_slow_read_is_excused_only_by_an_outage_of_its_host(history):
    outage = history.add_operation("outage", duration_s=11, hosts=["host-1"], recovery_s=0)
    history.add_read(duration_s=1.2)
    assert history.find_violated_promises() == {Promise.BOUNDED_FAILOVER}
    outage.arguments["hosts"].append("host-0")
    assert not history.find_violated_promises()


@pytest.mark.parametrize(("interface", "is_excused"), [("s3", True), ("mount", False)])
def test_metadata_fault_excuses_a_slow_read_only_at_the_gateway(history, interface, is_excused):
    action = history.add_operation("action", duration_s=11, targets=["host-1"])
    history.add_read(interface=interface, duration_s=4.5)
    assert history.find_violated_promises() == {Promise.BOUNDED_FAILOVER}
    action.arguments["targets"].append("metadata-0")
    assert bool(history.find_violated_promises()) != is_excused


def test_scheduling_delay_of_the_reader_is_subtracted(history):
    read = history.add_read(duration_s=1.5)
    sample = {"since": read.start, "delay_s": 0.6}
    history.add_operation("scheduling_delay", worker="host-1.reader", **sample)
    assert history.find_violated_promises() == {Promise.BOUNDED_FAILOVER}
    history.add_operation("scheduling_delay", worker=read.worker, **sample)
    assert not history.find_violated_promises()


@pytest.mark.parametrize("outcome", [{"error": "overloaded"}, {"duration_s": math.inf}])
def test_refused_or_dropped_read(history, outcome):
    history.add_read(**outcome)
    assert history.find_violated_promises() == {Promise.BACKPRESSURE}


def test_killed_process_may_leave_a_call_unfinished(history):
    history.add_read(duration_s=math.inf)
    history.add_read().process = "host-0.reader.2"
    assert not history.find_violated_promises()


def test_refusal_that_is_not_retryable(history):
    history.add_draft("third")
    history.add_commit("third", error="io_error")
    assert history.find_violated_promises() == {Promise.BACKPRESSURE}


def test_lost_version(history):
    history.add_version_list("first")
    assert history.find_violated_promises() == {Promise.LINEARIZABILITY}


@pytest.mark.parametrize(
    ("drafts", "expected"),
    [
        ([(2, "second")], set()),
        ([(1, "first"), (2, "second")], {Promise.LINEARIZABILITY}),
        ([(1, "first")], {Promise.LINEARIZABILITY}),
        ([], {Promise.LINEARIZABILITY}),
    ],
)
def test_retention_keeps_exactly_the_newest_versions(history, drafts, expected):
    history.add_call("set_retention", retain_count=1).start = -1
    history.add_call("list_versions", {"drafts": drafts})
    assert history.find_violated_promises() == expected


def test_pinned_read_that_fails_after_retention(history):
    history.add_call("set_retention", retain_count=1).start = -1
    history.add_read(error="not_found")
    assert history.find_violated_promises() == {Promise.PIN_ISOLATION}


def test_latest_that_moves_back_during_a_commit(history):
    history.add_draft("third")
    history.add_commit("third", 3, duration_s=100)
    history.add_open(2)
    history.add_open(3)
    assert not history.find_violated_promises()
    history.add_open(2)
    assert history.find_violated_promises() == {Promise.LINEARIZABILITY}
    assert not history.find_violated_promises(clock_tolerance_s=10)


def test_second_successful_deletion(history):
    history.add_call("delete", version=1, duration_s=100)
    history.add_call("delete", version=1)
    assert history.find_violated_promises() == {Promise.LINEARIZABILITY}


def test_timed_out_deletion_takes_effect_late_but_permanently(history):
    history.add_call("delete", version=2, error="deadline_exceeded")
    history.add_open(2)
    history.add_open(1)
    assert not history.find_violated_promises()
    history.add_open(2, version=2)
    assert history.find_violated_promises() == {Promise.LINEARIZABILITY}


def test_named_pin_that_moves(history):
    history.add_open(1, version=1, pin="run")
    history.add_open(2, pin="run")
    assert history.find_violated_promises() == {Promise.LINEARIZABILITY}


def test_timed_out_pin_creation_takes_effect_at_most_once(history):
    history.add_call("create_pin", version="latest", pin="run", error="unavailable")
    history.add_call("release_pin", pin="run")
    assert not history.find_violated_promises()
    history.add_call("list_pins", {"pins": {"run": 2}})
    assert history.find_violated_promises() == {Promise.LINEARIZABILITY}


@pytest.mark.parametrize("numbers", [(1, 2), (None,)], ids=["repeated", "refused"])
def test_append_that_takes_effect_wrongly(history, numbers):
    for number in numbers:
        history.add_call("append", {"version": number}, key="a")
    history.add_call("observe_latest", {"version": 2, "keys": ["a"]})
    assert history.find_violated_promises() == {Promise.DURABLE_PUBLISH}


def test_acknowledged_append_that_is_lost(history):
    history.add_call("append", {"version": 1}, key="a")
    history.add_call("observe_latest", {"version": 2, "keys": ["b"]})
    assert history.find_violated_promises() == {Promise.DURABLE_PUBLISH}


def test_deleted_append_that_returns(history):
    history.add_call("delete_append", version=2, key="b")
    history.add_call("observe_latest", {"version": 1, "keys": ["a"]})
    assert not history.find_violated_promises()
    history.add_call("observe_latest", {"version": 3, "keys": ["a", "b", "c"]})
    assert history.find_violated_promises() == {Promise.LINEARIZABILITY}


def test_crashed_server(history):
    history.add_operation("crash", message="host-0.node exited with status -11")
    assert history.find_violated_promises() == {Promise.VALID_RUN}


def test_empty_history_does_not_pass():
    assert HistoryBuilder().find_violated_promises() == {Promise.VALID_RUN}

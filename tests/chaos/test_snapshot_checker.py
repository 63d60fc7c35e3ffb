"""Each check of snapshots accepts a valid history, and reports a sabotaged one."""

import pytest

from tests.chaos.checker import check_history
from tests.chaos.checker.promises import Promise
from tests.chaos.history import History, generate_content, summarize_bytes
from tests.chaos.test_checker import HistoryBuilder

RANKS = (0, 1)
SIZE = 100


def get_name(attempt, step):
    return f"state-{attempt}-{step}"


def describe_part(name, rank):
    return {f"{rank}/data": summarize_bytes(generate_content(name, f"{rank}/data", SIZE))}


class JobHistoryBuilder(HistoryBuilder):
    """Appends the sequential calls of a job with two ranks and two copies."""

    def add_rank_calls(self, kind, attempt, result=None, ranks=RANKS, **arguments):
        return [
            self.add_call(f"snapshot_{kind}", result, attempt=attempt, rank=rank, **arguments)
            for rank in ranks
        ]

    def add_join(self, attempt):
        self.add_rank_calls("join", attempt, rank_count=len(RANKS), copy_count=2)

    def add_save(self, attempt, step, is_durable=False, ranks=RANKS):
        arguments = {"name": get_name(attempt, step), "step": step, "is_durable": is_durable}
        for rank in ranks:
            sizes = {f"{rank}/data": SIZE}
            self.add_rank_calls("submit", attempt, ranks=[rank], sizes=sizes, **arguments)

    def add_snapshot(self, attempt, step, **options):
        self.add_save(attempt, step, **options)
        self.add_rank_calls("wait", attempt, {"step": step})

    def add_version_wait(self, attempt, step, number):
        name = get_name(attempt, step)
        self.add_rank_calls("wait_version", attempt, {"version": number}, name=name)

    def add_offer(self, attempt, state, version=0, ranks=RANKS):
        result = {"name": state and get_name(*state), "version": version}
        result |= {"step": state[1]} if state else {}
        return self.add_rank_calls("offer", attempt, result, ranks)

    def add_vote(self, attempt, state, ranks=RANKS, is_loaded=True, is_deliberate=False):
        arguments = {"is_loaded": is_loaded, "is_deliberate": is_deliberate}
        name = state and get_name(*state)
        self.add_rank_calls(
            "vote", attempt, {"is_accepted": is_loaded}, ranks, name=name, **arguments
        )

    def add_restore(self, attempt, state, version=0, ranks=RANKS):
        self.add_offer(attempt, state, version, ranks)
        self.add_vote(attempt, state, ranks)

    def add_part_read(self, result, version=0, **outcome):
        arguments = {"name": get_name(1, 2), "version": version, "part_rank": 1}
        self.add_rank_calls("read", 2, result, ranks=[0], **arguments, **outcome)

    def add_node_loss(self, *hosts):
        self.add_operation("action", action="kill", targets=hosts, programs=["node"])

    def add_machine_restart(self, *hosts):
        for host in hosts:
            self.add_operation("start_machine").process = f"{host}.machine.1"

    def add_catalog_loss(self):
        fault = self.add_operation("fault", duration_s=15, name="recover_under_pin")
        assert fault.overlaps_with(self.add_operation("catalog_loss"))

    def expect_violation(self, promise, text):
        violations = check_history(History(self.operations))
        assert any(each.promise == promise and text in each.description for each in violations)

    def expect_no_violation(self):
        # This history lacks the other workloads, which a valid run requires.
        assert self.find_violated_promises() == {Promise.VALID_RUN}


@pytest.fixture
def history():
    """Attempt 1 has saved step 1 as version 1, and step 2 as a snapshot. Attempt 2 has joined."""
    builder = JobHistoryBuilder()
    builder.add_join(1)
    builder.add_restore(1, None)
    builder.add_snapshot(1, 1, is_durable=True)
    builder.add_version_wait(1, 1, number=1)
    builder.add_snapshot(1, 2)
    builder.add_join(2)
    builder.expect_no_violation()
    return builder


def test_restore_of_the_newest_snapshot_is_valid(history):
    history.add_part_read(describe_part(get_name(1, 2), rank=1))
    history.add_restore(2, (1, 2))
    history.expect_no_violation()


@pytest.mark.parametrize(
    "objects",
    [describe_part(get_name(1, 1), rank=1), describe_part(get_name(1, 2), rank=0), {}],
    ids=["other_step", "other_rank", "missing_object"],
)
def test_wrong_part_is_reported(history, objects):
    history.add_part_read(objects)
    history.expect_violation(Promise.ONE_STATE, "expected the objects")


def test_ranks_that_restore_different_states_are_reported(history):
    history.add_restore(2, (1, 2), ranks=[0])
    history.add_restore(2, (1, 1), version=1, ranks=[1])
    history.expect_violation(Promise.ONE_STATE, "another rank restored")


def test_vote_that_succeeds_despite_a_rejection_is_reported(history):
    history.add_vote(2, (1, 2), ranks=[0], is_loaded=False)
    history.add_vote(2, (1, 2), ranks=[1])
    history.expect_violation(Promise.ONE_STATE, "not every rank has loaded")


def test_snapshot_without_a_rank_is_reported(history):
    history.add_snapshot(2, 3, ranks=[0])
    history.expect_violation(Promise.ONE_STATE, "not every rank has submitted")


def test_offer_with_another_step_is_reported(history):
    history.add_offer(2, (1, 2))[0].result["step"] = 1
    history.expect_violation(Promise.ONE_STATE, "has another step")


def test_listed_snapshot_is_reported(history):
    history.add_version_list(get_name(1, 1), get_name(1, 2))
    history.expect_violation(Promise.NOT_DURABLE, "cannot be version 2")


def test_wait_that_returns_no_version_is_reported(history):
    history.add_save(2, 3, is_durable=True)
    history.add_version_wait(2, 3, number=0)
    history.expect_violation(Promise.NOT_DURABLE, "cannot be version 0")


def test_wait_that_returns_the_previous_version_is_reported(history):
    history.add_save(2, 3, is_durable=True)
    history.add_version_wait(2, 3, number=1)
    history.expect_violation(Promise.DURABLE_PUBLISH, "two attempts")


def test_awaited_version_without_a_part_is_reported(history):
    result = {"version": 1, "total_bytes": 2 * SIZE, "damaged_objects": []}
    history.add_call("verify", result, version=1, pin=None)
    history.expect_no_violation()
    result["total_bytes"] = SIZE
    history.expect_violation(Promise.DURABLE_PUBLISH, "intact bytes")


def test_loss_of_an_awaited_version_is_reported(history):
    history.add_version_list()
    history.expect_violation(Promise.LINEARIZABILITY, "no order")


def test_skipped_durable_save_is_reported(history):
    history.add_rank_calls("begin", 2, {"is_skipped": True}, is_durable=True)
    history.expect_violation(Promise.DURABLE_PUBLISH, "was skipped")


def test_only_a_snapshot_may_be_unreadable(history):
    history.add_part_read(None, error="not_found")
    history.expect_no_violation()
    history.add_part_read(None, version=1, error="not_found")
    history.expect_violation(Promise.BACKPRESSURE, "neither retryable nor documented")


@pytest.mark.parametrize(
    "add_cause",
    [
        lambda history: history.add_node_loss("host-0", "host-1"),
        lambda history: history.add_machine_restart("host-0", "host-1"),
        lambda history: history.add_vote(2, (1, 2), is_loaded=False, is_deliberate=True),
        JobHistoryBuilder.add_catalog_loss,
        lambda history: history.add_operation("recover"),
    ],
    ids=["every_copy", "power_loss", "rejection", "catalog", "recovery"],
)
def test_fallback_with_a_cause_is_valid(history, add_cause):
    add_cause(history)
    history.add_restore(2, (1, 1), version=1)
    history.expect_no_violation()


@pytest.mark.parametrize("is_partition", [False, True])
def test_snapshot_that_is_lost_with_one_host_is_reported(history, is_partition):
    if is_partition:
        others = ["host-1", "host-2", "source-0"]
        history.add_operation("action", action="drop", targets=["host-0"], receivers=others)
        history.add_operation("action", action="drop", targets=others, receivers=["host-0"])
    else:
        history.add_node_loss("host-0", "regional-0")
    history.add_vote(2, (1, 2), is_loaded=False)
    history.add_restore(2, (1, 1), version=1)
    history.expect_violation(Promise.SURVIVAL, "was lost with ['host-0']")


def test_snapshot_that_is_lost_with_one_power_loss_is_reported(history):
    history.add_machine_restart("host-0", "source-0")
    history.add_restore(2, (1, 1), version=1)
    history.expect_violation(Promise.SURVIVAL, "was lost with ['host-0']")


@pytest.mark.parametrize("state", [None, (1, 2)])
def test_offer_older_than_an_awaited_version_is_reported(history, state):
    history.add_save(2, 3, is_durable=True)
    history.add_version_wait(2, 3, number=2)
    history.add_catalog_loss()
    history.add_join(3)
    history.add_offer(3, state)
    history.expect_violation(Promise.NO_REGRESSION, "was already a version")


def test_snapshot_may_precede_a_submit_only_by_the_clock_tolerance(history):
    history.add_restore(2, (1, 2))
    history.add_save(2, 3)
    last_submit = history.operations[-1]
    (wait,) = history.add_rank_calls("wait", 2, {"step": 3}, ranks=[0])
    wait.start = wait.end = last_submit.start - 0.05
    history.expect_violation(Promise.ONE_STATE, "not every rank has submitted")
    violations = check_history(History(history.operations), clock_tolerance_s=0.1)
    assert {each.promise for each in violations} == {Promise.VALID_RUN}


def test_snapshot_of_a_replaced_attempt_is_reported(history):
    history.add_save(1, 3)
    history.expect_no_violation()
    history.add_rank_calls("wait", 1, {"step": 3})
    history.expect_violation(Promise.LINEAGE, "was submitted after attempt 2 began")


@pytest.mark.parametrize("is_continued", [False, True])
def test_late_version_is_valid_only_if_its_state_is_continued(history, is_continued):
    history.add_restore(2, (1, 2))
    history.add_save(2, 3, is_durable=True)
    history.add_join(3)
    history.add_restore(3, (2, 3) if is_continued else (1, 2))
    history.add_version_list(get_name(1, 1), get_name(2, 3))
    if is_continued:
        history.expect_no_violation()
    else:
        history.expect_violation(Promise.LINEAGE, "attempt 3 continued")

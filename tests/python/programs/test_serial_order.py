"""Concurrent writers of every interface, with delayed commits and faults, must be serializable.

Each operation is a process or a task. The versions are the witness: every change of state must be
exactly one operation applied to the previous state, in an order that agrees with real time.
TIDEPOOL_SERIAL_ORDER_SEEDS sets the number of histories for each mix of operations.
"""

import asyncio
import collections
import dataclasses
import itertools
import math
import multiprocessing
import os
import random
import signal
import sys
import time

import fsspec
import pytest
from torch.distributed.checkpoint import CheckpointException

import tidepool
from tests.python.programs import writer_operations
from tests.python.programs.writer_operations import (
    FILE_KEYS,
    FILE_OPERATIONS,
    INITIAL_STATE,
    REPLACING_OPERATIONS,
    CheckpointByUrl,
    FsspecHandOff,
    Operation,
    read_state,
)

OPERATION_COUNT = 120
CONCURRENCY = 4
FAULT_INTERVAL = 20  # In operations.
SEED_COUNT = int(os.environ.get("TIDEPOOL_SERIAL_ORDER_SEEDS", "1"))
# The exit codes of the CLI, which the other operations use too.
NOT_FOUND, CONFLICT, RETRYABLE = 3, 5, 75


@dataclasses.dataclass
class Call:
    operation: Operation
    start_time: float
    end_time: float = math.inf  # Infinite if the outcome is unknown.
    exit_code: int | None = None


def find_serial_order(calls, states):
    """Return the calls that lead through `states`, among them every acknowledged one, or None."""
    if len(states) == 1:
        return None if any(call.exit_code == 0 for call in calls) else []
    first_end_time = min((call.end_time for call in calls if call.exit_code == 0), default=math.inf)
    for call in calls:
        if (
            call.exit_code not in (NOT_FOUND, CONFLICT)
            and call.start_time < first_end_time
            and call.operation.apply(states[0]) == states[1]
        ):
            order = find_serial_order([other for other in calls if other is not call], states[1:])
            if order is not None:
                return [call, *order]
    return None


def run_operation(operation, commit_delay_s):
    commit_draft = tidepool.Draft.commit

    def commit_after_delay(*arguments, **options):
        time.sleep(commit_delay_s)
        return commit_draft(*arguments, **options)

    tidepool.Draft.commit = commit_after_delay
    try:
        try:
            operation.run()
        except CheckpointException as error:
            raise error.failures[0][0] from None
    except tidepool.ConflictError:
        sys.exit(CONFLICT)
    except FileNotFoundError:
        sys.exit(NOT_FOUND)
    except tidepool.RetryableError:
        sys.exit(RETRYABLE)


def send_signal(process, signal_number):
    if process.is_alive():
        os.kill(process.pid, signal_number)


class History:
    def __init__(self, cluster, generator):
        self.calls = []
        self._cluster = cluster
        self._generator = generator
        self._running = {}
        self._paused = {}
        self._end_service_fault = lambda: None

    def start_call(self, operation):
        self.wait_for_calls(CONCURRENCY - 1)
        call = Call(operation, time.monotonic())
        process = multiprocessing.get_context("fork").Process(
            target=run_operation, args=(operation, self._generator.choice([0, 0.01, 0.1]))
        )
        process.daemon = True
        process.start()
        self.calls.append(call)
        self._running[process] = call

    def wait_for_calls(self, max_running_count):
        while len(self._running) > max_running_count:
            time.sleep(0.002)
            for process in [process for process in self._running if not process.is_alive()]:
                call = self._running.pop(process)
                call.exit_code = process.exitcode
                if call.exit_code == 0:
                    call.end_time = time.monotonic()

    def start_fault(self):
        """Fail a metadata node, and pause writers whose requests it may have received."""
        node = self._generator.choice(self._cluster.get_processes("meta"))
        is_killed = self._generator.random() < 0.3
        node.kill() if is_killed else node.pause()
        self._end_service_fault = node.start if is_killed else node.resume
        time.sleep(self._generator.uniform(0, 0.2))
        for process in list(self._running)[1:]:
            send_signal(process, signal.SIGSTOP)
            self._paused[process] = self._running.pop(process)

    def end_service_fault(self):
        self._end_service_fault()
        self._end_service_fault = lambda: None

    def resume_or_kill_writers(self):
        for index, process in enumerate(self._paused):
            send_signal(process, signal.SIGCONT if index % 2 == 0 else signal.SIGKILL)
        self._running |= self._paused
        self._paused = {}


def record_history(cluster, dataset, operation_types, seed, directory):
    generator = random.Random(seed)
    history = History(cluster, generator)
    try:
        for number in range(OPERATION_COUNT):
            keys = generator.sample(FILE_KEYS, 2)
            operation_type = generator.choice(operation_types)
            history.start_call(operation_type(dataset, number, *keys, directory / str(number)))
            if number % FAULT_INTERVAL == 5:
                history.start_fault()
            elif number % FAULT_INTERVAL == 11:
                history.end_service_fault()
            elif number % FAULT_INTERVAL == 15:
                history.resume_or_kill_writers()
    finally:
        history.resume_or_kill_writers()
        history.end_service_fault()
    history.wait_for_calls(0)
    return history.calls


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize(
    "operation_types",
    [
        [*FILE_OPERATIONS, CheckpointByUrl],
        FILE_OPERATIONS * 2 + REPLACING_OPERATIONS,
        [*FILE_OPERATIONS, *[CheckpointByUrl] * 4, *REPLACING_OPERATIONS],
    ],
    ids=["changes", "replacements", "replacements_during_saves"],
)
def test_history_has_a_serial_order(
    start_cluster, dataset, monkeypatch, tmp_path, operation_types, seed
):
    cluster = start_cluster(host_count=1)
    monkeypatch.setenv("TIDEPOOL_CONFIG", str(cluster.client_config))
    cluster.publish(dataset, INITIAL_STATE)
    calls = record_history(cluster, dataset, operation_types, seed, tmp_path)
    assert_serial_order(dataset, calls)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_hand_offs_have_a_serial_order(cluster, dataset, tmp_path, seed):
    cluster.publish(dataset, INITIAL_STATE)
    calls = []

    async def run_call(file_system, number):
        generator = random.Random(seed * OPERATION_COUNT + number)
        operation = FsspecHandOff(dataset, number, *generator.sample(FILE_KEYS[:2], 2), tmp_path)
        calls.append(call := Call(operation, time.monotonic()))
        try:
            await operation.run(file_system, generator)
            call.exit_code, call.end_time = 0, time.monotonic()
        except tidepool.ConflictError:
            call.exit_code = CONFLICT
        except tidepool.InvalidArgumentError as error:
            assert "through one new instance" in str(error)
            call.exit_code = CONFLICT

    async def run_calls():
        for numbers in itertools.batched(range(OPERATION_COUNT), CONCURRENCY):
            file_system = fsspec.filesystem("tidepool")
            await asyncio.gather(*(run_call(file_system, number) for number in numbers))

    asyncio.run(run_calls())
    assert_serial_order(dataset, calls)


def assert_serial_order(dataset, calls):
    client = tidepool.connect()
    versions = [read_state(client, info.path) for info in client.list_versions(dataset)]
    states = [state for state, _ in itertools.groupby(versions)]
    exit_codes = [call.exit_code for call in calls]
    print(f"{len(states) - 1} changes of state; exit codes: {collections.Counter(exit_codes)}")
    assert set(exit_codes) <= {0, NOT_FOUND, CONFLICT, RETRYABLE, -signal.SIGKILL}
    assert find_serial_order(calls, states) is not None, f"states: {states}\ncalls: {calls}"
    assert exit_codes.count(0) >= OPERATION_COUNT // 5, "refusing everything is not a solution"
    assert CONFLICT in exit_codes, "the operations did not overlap"


@pytest.mark.parametrize(
    ("contents", "exit_codes", "is_serializable"),
    [
        ([b"0;", b"0;1;"], (0, 0), True),
        ([b"0;"], (0, RETRYABLE), True),
        ([b"0;", b"1;"], (0, 0), False),  # A lost update.
        ([b"0;"], (0, 0), False),  # A lost commit.
        ([b"0;", b"0;1;"], (0, CONFLICT), False),  # A refused commit that took effect.
        ([b"1;", b"1;0;"], (0, 0), False),  # The reverse of real time.
    ],
)
def test_checker_rejects_anomalies(contents, exit_codes, is_serializable):
    calls = [
        Call(writer_operations.DraftAppend("", number, "key", "", None), number, number + 0.5, code)
        for number, code in enumerate(exit_codes)
    ]
    states = [{"key": content} for content in [b"", *contents]]
    assert (find_serial_order(calls, states) is not None) == is_serializable

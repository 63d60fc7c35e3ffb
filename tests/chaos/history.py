"""The record of a run: one JSON Lines file for each process, with two lines for each operation."""

import contextlib
import hashlib
import itertools
import json
import math
import os
import random
import time
from dataclasses import dataclass, field

RETRYABLE_ERRORS = {"unavailable", "deadline_exceeded", "overloaded", "storage_full"}


def generate_content(attempt, key, size):
    """Returns the bytes that `attempt` writes to `key`, so the history need not contain them."""
    return random.Random(f"{attempt}/{key}").randbytes(size)


def summarize_bytes(data):
    return {"size": len(data), "digest": hashlib.sha256(data).hexdigest()[:16]}


class Recorder:
    """Thread-safe. Lines are unbuffered, so a killed process loses none that it has written."""

    def __init__(self, directory, worker):
        self.process = f"{worker}.{time.time_ns()}"
        path = directory / f"{self.process}.jsonl"
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._ids = itertools.count()

    @contextlib.contextmanager
    def record_operation(self, kind, **arguments):
        """Yields a dictionary for the result. An exception is recorded with its `code`."""
        operation_id = next(self._ids)
        self._write_line(id=operation_id, kind=kind, arguments=arguments, start=time.time())
        result = {}
        try:
            yield result
        except Exception as error:
            code = getattr(error, "code", type(error).__name__)
            self._write_line(id=operation_id, error=code, message=str(error), end=time.time())
            raise
        self._write_line(id=operation_id, result=result, end=time.time())

    def record_event(self, kind, **arguments):
        now = time.time()
        self._write_line(id=next(self._ids), kind=kind, arguments=arguments, start=now, end=now)

    def record_assertion(self, promise, description, is_true):
        self.record_event(
            "assertion", promise=promise, description=description, is_true=bool(is_true)
        )

    def _write_line(self, **fields):
        os.write(self._descriptor, json.dumps(fields, separators=(",", ":")).encode() + b"\n")


@dataclass(eq=False)
class Operation:
    process: str  # HOST.WORKLOAD.START_TIME
    id: int
    kind: str
    arguments: dict
    start: float
    end: float = math.inf  # Infinite if the call never returned.
    result: dict = field(default_factory=dict)
    error: str | None = None
    message: str = ""

    @property
    def worker(self):
        """The name that a process shares with its restarts."""
        return self.process.rpartition(".")[0]

    @property
    def host(self):
        return self.process.partition(".")[0]

    @property
    def has_succeeded(self):
        return self.end < math.inf and not self.error

    @property
    def is_indeterminate(self):
        """Whether the call may take effect at any time after its start, or never."""
        return self.end == math.inf or self.error in RETRYABLE_ERRORS

    def overlaps_with(self, other):
        return self.start < other.end and other.start < self.end

    def __str__(self):
        outcome = f"{self.error}: {self.message}" if self.error else self.result
        interval = f"[{self.start:.3f}, {self.end:.3f}]"
        return f"{self.process}#{self.id} {interval} {self.kind} {self.arguments} -> {outcome}"


class History:
    """The operations of every process, ordered by start time."""

    def __init__(self, operations):
        self.operations = sorted(operations, key=lambda operation: operation.start)

    def select_operations(self, *kinds):
        return [operation for operation in self.operations if operation.kind in kinds]

    def select_successes(self, *kinds):
        return [each for each in self.select_operations(*kinds) if each.has_succeeded]


def load_history(directory):
    """Reads every history file below `directory`."""
    return History(each for path in directory.rglob("*.jsonl") for each in load_operations(path))


def load_operations(path):
    fields_by_id = {}
    # The text after the last newline is a line that a kill interrupted, or empty.
    for fields in map(json.loads, path.read_text().split("\n")[:-1]):
        fields_by_id.setdefault(fields["id"], {}).update(fields)
    return [Operation(path.stem, **fields) for fields in fields_by_id.values()]

"""The promises of docs/guarantees.md."""

import enum
from typing import NamedTuple

# The pin of a process that opened without its node ends about 10 s after it.
RECLAMATION_TIMEOUT_S = 60


class Promise(enum.StrEnum):
    EXACT_BYTES = enum.auto()
    DURABLE_PUBLISH = enum.auto()
    PIN_ISOLATION = enum.auto()
    BOUNDED_FAILOVER = enum.auto()
    BACKPRESSURE = enum.auto()
    LINEARIZABILITY = enum.auto()
    RECLAMATION = enum.auto()
    ONE_STATE = enum.auto()
    NOT_DURABLE = enum.auto()
    SURVIVAL = enum.auto()
    NO_REGRESSION = enum.auto()
    LINEAGE = enum.auto()
    VALID_RUN = enum.auto()  # No process crashed, and the history is complete enough to check.


class Violation(NamedTuple):
    promise: Promise
    description: str
    evidence: object = ""

    def __str__(self):
        return f"{self.promise}: {self.description}\n  {self.evidence}"

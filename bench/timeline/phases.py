"""Groups the events of a job's hosts into phases."""

import math
from collections import defaultdict
from dataclasses import dataclass
from typing import Literal

from bench.harness.measurements import Event, Measurements

# What a host depends on while it is idle. "data" stands for the tiers that deliver its bytes.
Dependency = Literal["metadata", "data", "source", "votes", "copies", "previous save"]

# The phases of a start or a restart, by the name that the reader records, in order.
_START_PHASES: dict[str, tuple[str, Dependency]] = {
    "join": ("join", "metadata"),
    "offer": ("get the state", "metadata"),
    "open": ("open", "metadata"),
    "restore": ("restore", "data"),
    "vote": ("vote", "votes"),
    "first_step": ("first step", "data"),
}
_REPEATED_PHASES: dict[str, tuple[str, Dependency]] = {
    "step": ("step's data", "data"),
    "save": ("save, blocking", "previous save"),
    "snapshot": ("snapshot", "copies"),
    "upload": ("durable save, upload", "source"),
    "publish": ("durable save", "source"),
}


@dataclass(frozen=True)
class Span:
    """One host's share of a phase."""

    host: int
    start_s: float
    end_s: float


@dataclass
class Occurrence:
    """One execution of a phase by all hosts. Its times count from `origin_s`."""

    origin_s: float
    spans: list[Span]  # In order of their end.

    def find_span(self, fraction: float) -> Span:
        """Returns the span with whose end `fraction` of the hosts had finished."""
        return self.spans[math.ceil(round(fraction * len(self.spans), 6)) - 1]

    def get_duration_s(self) -> float:
        return self.spans[-1].end_s - self.origin_s


@dataclass
class Phase:
    kind: str  # The name that the reader records.
    title: str
    dependency: Dependency
    occurrences: list[Occurrence]  # In order of their duration.


def list_phases(measurements: Measurements) -> list[Phase]:
    """A start's phases count from the job's start, and a restart's from the end of its delay."""
    events = measurements.events
    phases = []
    for start in sorted(events["started"], key=lambda event: event["incarnation"]):
        incarnation = start["incarnation"]
        prefix = f"restart {incarnation}: " if incarnation else ""
        for kind, (title, dependency) in _START_PHASES.items():
            own = [item for item in events[f"{kind}_ended"] if item["incarnation"] == incarnation]
            if own:
                occurrence = Occurrence(start["time_s"], _list_spans(own))
                phases.append(Phase(kind, prefix + title, dependency, [occurrence]))
    for kind, (title, dependency) in _REPEATED_PHASES.items():
        groups = defaultdict(list)
        for event in _list_step_waits(measurements) if kind == "step" else events[f"{kind}_ended"]:
            groups[event["incarnation"], event["step"]].append(event)
        occurrences = [
            Occurrence(min(event["start_s"] for event in group), _list_spans(group))
            for group in groups.values()
        ]
        if occurrences:
            occurrences.sort(key=Occurrence.get_duration_s)
            phases.append(Phase(kind, title, dependency, occurrences))
    return phases


def _list_step_waits(measurements: Measurements) -> list[Event]:
    """Returns the waits for a step's data, apart from the first after each start."""
    events = measurements.events
    first_steps = {(event["incarnation"], event["step"]) for event in events["resumed"]}
    return [
        event | {"end_s": event["ready_s"]}
        for event in events["step_ended"]
        if (event["incarnation"], event["step"]) not in first_steps
    ]


def _list_spans(events: list[Event]) -> list[Span]:
    """A host that repeats a phase, as after a lost snapshot, has one span over all attempts."""
    spans: dict[int, Span] = {}
    for event in sorted(events, key=lambda event: event["end_s"]):
        first = spans.pop(event["host"], None)
        start_s = first.start_s if first else event["start_s"]
        spans[event["host"]] = Span(event["host"], start_s, event["end_s"])
    return list(spans.values())

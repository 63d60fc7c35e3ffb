"""Searches for a linearization of concurrent calls to a state machine.

The search sweeps over time. It keeps every configuration (a state, and the pending calls that have
already taken effect) that explains the calls that have returned, and fails if none is left.
"""

import math
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class Call:
    transition: Callable
    arguments: tuple
    response: object  # None for an optional call, which may never take effect.
    start: float
    end: float
    is_read_only: bool = False
    evidence: object = None

    @property
    def is_optional(self):
        return self.response is None


def find_unexplained_call(initial_state, calls):
    """Returns None, or the first call that no order explains and the possible states before it."""
    events = [(call.start, False, call) for call in calls]
    events += [(call.end, True, call) for call in calls if call.end < math.inf]
    configurations = {(initial_state, frozenset())}
    pending_calls = []
    for _, is_return, call in sorted(events, key=lambda event: event[:2]):
        if not is_return:
            pending_calls.append(call)
            continue
        reachable = _expand_configurations(configurations, pending_calls, call)
        configurations = _remove_dominated(
            (state, applied - {call})
            for state, applied in reachable
            if call in applied or call.is_optional
        )
        if not configurations:
            return call, {state for state, _ in reachable}
        pending_calls.remove(call)
    return None


def _expand_configurations(configurations, pending_calls, returning_call):
    """Applies `pending_calls` in every order, up to the point where `returning_call` is applied."""
    reachable, stack = set(configurations), list(configurations)
    while stack:
        state, applied = stack.pop()
        if returning_call not in applied:
            successors = _list_successors(state, applied, pending_calls) - reachable
            reachable |= successors
            stack += successors
    return reachable


def _list_successors(state, applied, pending_calls):
    successors, optional_requests = set(), set()
    for call in pending_calls:
        if call in applied:
            continue
        next_state, response = call.transition(state, *call.arguments)
        if call.is_optional:
            # Retries are interchangeable, so only the earliest unused one is tried.
            request = (call.transition, call.arguments)
            if next_state == state or request in optional_requests:
                continue
            optional_requests.add(request)
        elif response != call.response:
            continue
        elif call.is_read_only:
            return {(state, applied | {call})}  # Applying it first excludes no other order.
        successors.add((next_state, applied | {call}))
    return successors


def _remove_dominated(configurations):
    """Of two otherwise equal configurations, keeps the one that has used fewer optional calls."""
    groups = defaultdict(set)
    for state, applied in configurations:
        groups[state, frozenset(call for call in applied if not call.is_optional)].add(applied)
    return {
        (state, applied)
        for (state, _), group in groups.items()
        for applied in group
        if not any(other < applied for other in group)
    }

"""Compares the pruned linearizability search with an enumeration of every order."""

import math
import random
from collections import Counter

from tests.chaos.checker import catalog_model as model
from tests.chaos.checker.linearizability import expire_optional_pins
from tests.chaos.checker.search import Call, find_unexplained_call

INITIAL_STATE = model.DatasetState(2, frozenset({1, 2}))
REQUESTS = [
    (model.commit_version, (3,)),
    (model.delete_version, (2,)),
    (model.delete_version, (3,)),
    (model.open_version, ("latest",)),
    (model.create_pin, ("latest", "run")),
    (model.create_pin, (1, "run")),
    (model.release_pin, ("run",)),
    (model.list_pins, ()),
]


def generate_calls(generator):
    """Returns the calls to a faulty catalog, which sometimes loses an update."""
    state, calls = INITIAL_STATE, []
    for index in range(8):
        transition, arguments = generator.choice(REQUESTS)
        next_state, response = transition(state, *arguments)
        state = next_state if generator.random() < 0.7 else state
        start, end = index - 2 * generator.random(), index + 2 * generator.random()
        if generator.random() < 0.3:
            calls.append(Call(transition, arguments, None, start, math.inf))
            continue
        is_query = transition in (model.open_version, model.list_pins)
        is_read_only = is_query or response in ("not_found", "conflict")
        calls.append(Call(transition, arguments, response, start, end, is_read_only))
    return calls


def has_valid_order(state, calls):
    if all(call.is_optional for call in calls):
        return True
    for call in calls:
        next_state, response = call.transition(state, *call.arguments)
        if (
            all(call.start <= other.end for other in calls)
            and (call.is_optional or response == call.response)
            and has_valid_order(next_state, calls - {call})
        ):
            return True
    return False


def test_search_agrees_with_enumeration():
    verdicts = Counter()
    for seed in range(3000):
        calls = generate_calls(random.Random(seed))
        expected = has_valid_order(INITIAL_STATE, set(calls))
        failure = find_unexplained_call(INITIAL_STATE, expire_optional_pins(calls))
        assert (failure is None) == expected, f"seed {seed}"
        verdicts[expected] += 1
    assert min(verdicts[True], verdicts[False]) > 300

"""The sequential specification of one dataset, written from docs/versions.md.

Each transition takes a state and returns the next state and the response.
"""

from typing import NamedTuple

LATEST = "latest"


class DatasetState(NamedTuple):
    highest_number: int = 0
    visible_numbers: frozenset = frozenset()
    named_pins: frozenset = frozenset()  # Pairs of a name and a version number.


def commit_version(state, number):
    if number <= state.highest_number:
        return state, "a higher number"
    return DatasetState(number, state.visible_numbers | {number}, state.named_pins), "ok"


def apply_retention(state, number, retain_count):
    """The second step of the commit of version `number`."""
    if number > state.highest_number:
        return state, "a committed version"
    candidates = sorted(each for each in state.visible_numbers if each <= number)
    expired = frozenset(candidates[:-retain_count])
    return state._replace(visible_numbers=state.visible_numbers - expired), "ok"


def delete_version(state, number):
    if number not in state.visible_numbers:
        return state, "not_found"
    return state._replace(visible_numbers=state.visible_numbers - {number}), "ok"


def open_version(state, version):
    number = max(state.visible_numbers, default=0) if version == LATEST else version
    return state, number if number in state.visible_numbers else "not_found"


def create_pin(state, version, name):
    if pinned_number := dict(state.named_pins).get(name):
        return state, pinned_number if version in (LATEST, pinned_number) else "conflict"
    _, response = open_version(state, version)
    if response == "not_found":
        return state, response
    return state._replace(named_pins=state.named_pins | {(name, response)}), response


def release_pin(state, name):
    remaining_pins = frozenset(pin for pin in state.named_pins if pin[0] != name)
    if remaining_pins == state.named_pins:
        return state, "not_found"
    return state._replace(named_pins=remaining_pins), "ok"


def list_versions(state):
    return state, state.visible_numbers


def list_pins(state):
    return state, state.named_pins

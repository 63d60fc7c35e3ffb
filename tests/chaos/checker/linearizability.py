"""Checks that the catalog operations of each dataset are linearizable."""

import math
from collections import defaultdict
from dataclasses import replace

from tests.chaos.checker import catalog_model as model
from tests.chaos.checker.promises import Promise, Violation
from tests.chaos.checker.search import Call, find_unexplained_call

_READ_ONLY_TRANSITIONS = (model.open_version, model.list_versions, model.list_pins)


def check_datasets(history, versions, clock_tolerance_s):
    calls_by_dataset = defaultdict(list)
    for (dataset, number), attempt in versions.attempts_by_version.items():
        calls_by_dataset[dataset].append(_convert_commits(attempt.commits, number))
    for dataset, retain_count in versions.retain_counts.items():
        calls_by_dataset[dataset] += _list_retention_calls(calls_by_dataset[dataset], retain_count)
    for operation in history.operations:
        if call := _convert_operation(operation):
            calls_by_dataset[operation.arguments["dataset"]].append(call)

    for dataset, calls in calls_by_dataset.items():
        calls = [replace(call, end=call.end + clock_tolerance_s) for call in calls]
        if failure := find_unexplained_call(model.DatasetState(), expire_optional_pins(calls)):
            call, states = failure
            description = f"no order on {dataset} explains this call; states: {list(states)[:4]}"
            yield Violation(Promise.LINEARIZABILITY, description, call.evidence)


def _convert_commits(commits, number):
    """A commit and its retries are one call, which ends with the first acknowledgement."""
    end = min((commit.end for commit in commits if commit.has_succeeded), default=math.inf)
    return Call(model.commit_version, (number,), "ok", commits[0].start, end, evidence=commits[-1])


def _list_retention_calls(commits, retain_count):
    """A commit deletes old versions before it, or any later commit, is acknowledged."""
    return [
        replace(
            commit,
            transition=model.apply_retention,
            arguments=(*commit.arguments, retain_count),
            end=max(
                commit.start,
                min(each.end for each in commits if each.arguments >= commit.arguments),
            ),
        )
        for commit in commits
    ]


def _convert_operation(operation):
    """Returns None for an operation that neither changes nor observes the catalog."""
    transition, *arguments = _get_request(operation)
    is_read_only = transition in _READ_ONLY_TRANSITIONS
    if not transition or (is_read_only and operation.is_indeterminate):
        return None
    call = Call(transition, tuple(arguments), None, operation.start, math.inf, evidence=operation)
    if operation.is_indeterminate:
        return call
    return replace(
        call,
        response=_get_response(operation),
        end=operation.end,
        is_read_only=is_read_only or bool(operation.error),
    )


def _get_request(operation):
    match operation.kind, operation.arguments:
        case "open" | "create_pin", {"version": version, "pin": str(name)}:
            return model.create_pin, version, name
        case "open" | "verify", {"version": version, "pin": None}:
            return model.open_version, version
        case "begin", {"base": int(number)} if operation.error != "conflict":
            return model.open_version, number
        case "delete", {"version": number}:
            return model.delete_version, number
        case "release_pin", {"pin": name}:
            return model.release_pin, name
        case "list_versions", _:
            return (model.list_versions,)
        case "list_pins", _:
            return (model.list_pins,)
    return (None,)


def _get_response(operation):
    result = operation.result
    match operation.kind:
        case "list_versions":
            return frozenset(number for number, _ in result.get("drafts", ()))
        case "list_pins":
            return frozenset(result.get("pins", {}).items())
        case "begin":
            return operation.error or operation.arguments["base"]
    return operation.error or result.get("version", "ok")


def expire_optional_pins(calls):
    """Ends each optional pin creation with the last response that can depend on it.

    A later effect would explain nothing, and each such call would double the search forever.
    """
    last_uses = defaultdict(float)
    for call in calls:
        if call.is_optional:
            continue
        names = ()
        if call.transition in (model.create_pin, model.release_pin):
            names = call.arguments[-1:]
        elif call.transition is model.list_pins:
            names = dict(call.response)
        for name in names:
            last_uses[name] = max(last_uses[name], call.end)
    return [
        replace(call, end=max(call.start, last_uses[call.arguments[-1]]))
        if call.is_optional and call.transition is model.create_pin
        else call
        for call in calls
    ]

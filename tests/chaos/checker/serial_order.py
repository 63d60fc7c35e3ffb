"""Checks the content of a dataset to whose `latest` each commit appends one key."""

from tests.chaos.checker.promises import Promise, Violation


def check_appends(history):
    """An append is in one version's changes, or in no version if it was refused."""
    observed_keys = {
        key for each in history.select_successes("observe_latest") for key in each.result["keys"]
    }
    numbers = {}
    for append in history.select_successes("append"):
        key, number = append.arguments["key"], append.result["version"]
        if numbers.setdefault(key, number) != number:
            yield Violation(Promise.DURABLE_PUBLISH, f"expected version {numbers[key]}", append)
        elif number is None and key in observed_keys:
            yield Violation(Promise.DURABLE_PUBLISH, "a refused append is visible", append)


def check_deleted_appends(history):
    """Once `latest` is older than a deleted append, no visible version has its key."""
    observations = history.select_successes("observe_latest")
    for deletion in history.select_successes("delete_append"):
        dataset, key = deletion.arguments["dataset"], deletion.arguments["key"]
        absence_times = [
            each.end
            for each in observations
            if each.arguments["dataset"] == dataset
            and each.start > deletion.end
            and each.result["version"] < deletion.arguments["version"]
        ]
        for observation in observations if absence_times else ():
            if observation.start > min(absence_times) and key in observation.result["keys"]:
                yield Violation(Promise.LINEARIZABILITY, f"{key} was deleted", observation)


def check_acknowledged_appends(history):
    """Later versions have an acknowledged key, unless the version that added it is deleted."""
    deleted_keys = {each.arguments["key"] for each in history.select_operations("delete_append")}
    observations = history.select_successes("observe_latest")
    for append in history.select_successes("append"):
        key, number = append.arguments["key"], append.result["version"]
        for observation in observations if number and key not in deleted_keys else ():
            if (
                observation.arguments["dataset"] == append.arguments["dataset"]
                and observation.start > append.end
                and key not in observation.result["keys"]
            ):
                yield Violation(Promise.DURABLE_PUBLISH, f"{key} is lost", observation)

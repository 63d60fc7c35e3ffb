"""Derives the expected content of each version from what the publishers sent."""

from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

from tests.chaos.checker.promises import Promise, Violation
from tests.chaos.history import Operation


class ExpectedObject(NamedTuple):
    """The arguments of `generate_content`."""

    attempt: str
    key: str
    size: int


@dataclass(eq=False)
class Attempt:
    begin: Operation
    changes: list[Operation] = field(default_factory=list)
    commits: list[Operation] = field(default_factory=list)  # The first call and its retries.
    number: int | None = None


class PublishedVersions:
    """Attributes every version that any client has seen to exactly one attempt."""

    def __init__(self, history):
        self.violations = []
        self.attempts_by_version = {}
        # A run sets a dataset's retention once, before it has too many versions.
        self.retain_counts = {
            setting.arguments["dataset"]: setting.arguments["retain_count"]
            for setting in history.select_successes("set_retention")
        }
        self._objects_by_version = {}
        self._attempts_by_draft = defaultdict(list)

        attempts = {}
        for begin in history.select_successes("begin"):
            arguments = begin.arguments
            attempt = attempts[arguments["attempt"]] = Attempt(begin)
            self._attempts_by_draft[arguments["dataset"], arguments["draft"]].append(attempt)
        for change in history.select_successes("write", "remove"):
            attempts[change.arguments["attempt"]].changes.append(change)
        for commit in history.select_operations("commit"):
            attempts[commit.arguments["attempt"]].commits.append(commit)

        for commit in history.select_successes("commit"):
            attempt = attempts[commit.arguments["attempt"]]
            if self._is_fenced(attempt):
                self._report_violation("a fenced attempt was committed", commit)
            self._assign_number(attempt, commit.result["version"], commit)
        for observation in history.select_successes("open", "list_versions"):
            for number, draft in observation.result.get("drafts", ()):
                self._attribute_version(number, draft, observation)
        for version in sorted(self.attempts_by_version):
            self._apply_changes(*version)
        for removal in history.select_operations("remove"):
            if removal.error == "not_found":
                self._check_refused_removal(attempts[removal.arguments["attempt"]], removal)

    def get_objects(self, dataset, number):
        """Returns the ExpectedObject of each key. A version that nobody published has none."""
        return self._objects_by_version.get((dataset, number), {})

    def get_expiry_times(self):
        """Returns the earliest time at which retention may delete each version."""
        times = {}
        for dataset, retain_count in self.retain_counts.items():
            versions = sorted(each for each in self.attempts_by_version if each[0] == dataset)
            for version, successor in zip(versions, versions[retain_count:], strict=False):
                times[version] = self.attempts_by_version[successor].commits[0].start
        return times

    def _is_fenced(self, attempt):
        """Whether the draft name was reused between the attempt's begin and its first commit."""
        arguments = attempt.begin.arguments
        return any(
            attempt.begin.end < other.begin.start and other.begin.end < attempt.commits[0].start
            for other in self._attempts_by_draft[arguments["dataset"], arguments["draft"]]
        )

    def _assign_number(self, attempt, number, evidence):
        version = (attempt.begin.arguments["dataset"], number)
        if self.attempts_by_version.setdefault(version, attempt) is not attempt:
            self._report_violation(f"two attempts were published as version {number}", evidence)
        if attempt.number not in (None, number):
            self._report_violation(f"version {attempt.number} was published twice", evidence)
        attempt.number = number

    def _attribute_version(self, number, draft, observation):
        dataset = observation.arguments["dataset"]
        attempts = self._attempts_by_draft[dataset, draft]
        if self.attempts_by_version.get((dataset, number)) in attempts:
            return
        for attempt in attempts:
            is_undecided = attempt.commits and attempt.commits[-1].is_indeterminate
            if is_undecided and not self._is_fenced(attempt):
                self._assign_number(attempt, number, observation)
                return
        self._report_violation(f"no commit explains version {number} of {draft}", observation)

    def _apply_changes(self, dataset, number):
        attempt = self.attempts_by_version[dataset, number]
        objects = dict(self.get_objects(dataset, attempt.begin.arguments["base"]))
        for change in attempt.changes:
            if change.kind == "write":
                objects[change.arguments["key"]] = ExpectedObject(**change.arguments)
            else:
                objects.pop(change.arguments["key"], None)
        self._objects_by_version[dataset, number] = objects

    def _check_refused_removal(self, attempt, removal):
        arguments = attempt.begin.arguments
        if removal.arguments["key"] in self.get_objects(arguments["dataset"], arguments["base"]):
            self._report_violation("a key of the base version was not found", removal)

    def _report_violation(self, description, evidence):
        self.violations.append(Violation(Promise.DURABLE_PUBLISH, description, evidence))

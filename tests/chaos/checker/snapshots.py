"""Checks the promises of snapshots. Attempts have increasing numbers, in the order of launch."""

import math
from collections import Counter, defaultdict
from dataclasses import replace

from tests.chaos.checker.promises import Promise, Violation
from tests.chaos.history import generate_content, summarize_bytes

# A host that has just returned may not yet be available for copies.
_HOST_RECOVERY_S = 2


class SavedStates:
    """What the ranks have submitted and restored, and which states became versions."""

    def __init__(self, history):
        self.history = history
        self.joins = defaultdict(list)  # By attempt.
        for join in history.select_operations("snapshot_join"):
            self.joins[join.arguments["attempt"]].append(join)
        self.submits = defaultdict(dict)  # By name and rank.
        for submit in history.select_operations("snapshot_submit"):
            self.submits[submit.arguments["name"]].setdefault(submit.arguments["rank"], submit)
        self.offers = history.select_successes("snapshot_offer")
        self.votes = history.select_operations("snapshot_vote")
        self.restores = [vote for vote in self.votes if vote.result.get("is_accepted")]
        self.versions = list(self._list_versions())
        self.snapshots = list(self._list_snapshots())
        self._catalog_losses = [
            fault
            for fault in history.select_operations("fault")
            if any(map(fault.overlaps_with, history.select_operations("catalog_loss")))
        ]

    def _list_versions(self):
        """Yields the name, the number and the call for each observation of a version."""
        for wait in self.history.select_successes("snapshot_wait_version"):
            yield wait.arguments["name"], wait.result["version"], wait
        for offer in self.offers:
            if offer.result["version"]:
                yield offer.result["name"], offer.result["version"], offer
        datasets = {joins[0].arguments["dataset"] for joins in self.joins.values()}
        for call in self.history.select_successes("open", "list_versions"):
            if call.arguments["dataset"] in datasets:
                for number, name in call.result.get("drafts", ()):
                    yield name, number, call

    def _list_snapshots(self):
        """Yields the name and the call for each observation of a complete snapshot."""
        names = {self.get_order(name): name for name in self.submits}
        for wait in self.history.select_successes("snapshot_wait"):
            if wait.result["step"] is not None:
                order = wait.arguments["attempt"], wait.result["step"]
                yield names.get(order, f"the unsaved {order}"), wait
        for offer in self.offers:
            if offer.result["name"] and not offer.result["version"]:
                yield offer.result["name"], offer

    def list_submits(self, name):
        return list(self.submits.get(name, {}).values())

    def get_order(self, name):
        """Returns the attempt and the step. The start without a state precedes all states."""
        submits = self.list_submits(name)
        return (
            (submits[0].arguments["attempt"], submits[0].arguments["step"]) if submits else (0, 0)
        )

    def get_option(self, attempt, option):
        return self.joins[attempt][0].arguments[option]

    def is_whole(self, name, deadline=math.inf):
        """Whether every rank had begun to submit `name` at `deadline`."""
        submits = [submit for submit in self.list_submits(name) if submit.start < deadline]
        attempt, _ = self.get_order(name)
        return bool(submits) and len(submits) == self.get_option(attempt, "rank_count")

    def is_durable(self, name):
        submits = self.list_submits(name)
        return self.is_whole(name) and all(each.arguments["is_durable"] for each in submits)

    def has_catalog_loss(self, start, end):
        return any(loss.start < end and start < loss.end for loss in self._catalog_losses)

    def list_publish_operations(self):
        """Yields each durable save as a draft's calls, so the checks of versions apply to it."""
        for name in filter(self.is_durable, self.submits):
            submits = self.list_submits(name)
            first = replace(submits[0], end=submits[0].start, error=None)
            draft = {"dataset": first.arguments["dataset"], "draft": name, "base": None}
            yield replace(first, kind="begin", arguments={"attempt": name, **draft})
            for submit in submits:
                for key, size in submit.arguments["sizes"].items():
                    arguments = {"attempt": name, "key": key, "size": size}
                    yield replace(first, kind="write", arguments=arguments)
            yield replace(first, kind="commit", arguments={"attempt": name}, end=math.inf)
        for name, number, call in self.versions:
            if self.is_durable(name) and call.kind.startswith("snapshot_"):
                result = {"version": number}
                yield replace(call, kind="commit", arguments={"attempt": name}, result=result)


def check_promises(states, clock_tolerance_s):
    yield from _check_agreement(states)
    yield from _check_offered_states(states, clock_tolerance_s)
    yield from _check_part_reads(states)
    yield from _check_durability(states)
    yield from _check_survival(states)
    yield from _check_regression(states)
    yield from _check_replaced_saves(states)
    yield from _check_abandoned_uploads(states)


def count_restores(states):
    """Counts the attempts by what they restored, which shows what a run has exercised."""
    counts = Counter()
    for attempt, restore in {each.arguments["attempt"]: each for each in states.restores}.items():
        name = restore.arguments["name"]
        offers = [each.result for each in states.offers if each.arguments["attempt"] == attempt]
        is_version = any(offer["name"] == name and offer["version"] for offer in offers)
        counts["version" if is_version else "snapshot" if name else "nothing"] += 1
        counts["fallback"] += bool(_find_lost_snapshot(states, restore))
    return counts


def _check_agreement(states):
    names, loaded_ranks = {}, defaultdict(set)
    for vote in states.votes:
        if vote.arguments["is_loaded"]:
            key = vote.arguments["attempt"], vote.arguments["name"]
            loaded_ranks[key].add(vote.arguments["rank"])
    for restore in states.restores:
        attempt, name = restore.arguments["attempt"], restore.arguments["name"]
        if names.setdefault(attempt, name) != name:
            yield Violation(Promise.ONE_STATE, f"another rank restored {names[attempt]}", restore)
        if len(loaded_ranks[attempt, name]) != states.get_option(attempt, "rank_count"):
            yield Violation(Promise.ONE_STATE, "not every rank has loaded the state", restore)


def _check_offered_states(states, clock_tolerance_s):
    for name, call in [*states.snapshots, *((name, call) for name, _, call in states.versions)]:
        if not states.is_whole(name, deadline=call.end + clock_tolerance_s):
            yield Violation(Promise.ONE_STATE, f"not every rank has submitted {name}", call)
    for name, call in states.snapshots:
        if name in states.submits and call.result["step"] != states.get_order(name)[1]:
            yield Violation(Promise.ONE_STATE, f"{name} has another step", call)


def _check_part_reads(states):
    for read in states.history.select_successes("snapshot_read"):
        name = read.arguments["name"]
        submit = states.submits.get(name, {}).get(read.arguments["part_rank"])
        expected = submit and {
            key: summarize_bytes(generate_content(name, key, size))
            for key, size in submit.arguments["sizes"].items()
        }
        if read.result != expected:
            yield Violation(Promise.ONE_STATE, f"expected the objects {expected}", read)


def _check_durability(states):
    for name, number, call in states.versions:
        if not number or not states.is_durable(name):
            yield Violation(Promise.NOT_DURABLE, f"{name} cannot be version {number}", call)
    for begin in states.history.select_successes("snapshot_begin"):
        if begin.arguments["is_durable"] and begin.result["is_skipped"]:
            yield Violation(Promise.DURABLE_PUBLISH, "a durable save was skipped", begin)


def _find_lost_snapshot(states, restore):
    """Returns the newest snapshot of an earlier attempt, if it is newer than the restored state."""
    attempt = restore.arguments["attempt"]
    names = {name for name, call in states.snapshots if call.end < restore.end}
    newest = max(
        (name for name in names if states.get_order(name)[0] < attempt),
        key=states.get_order,
        default=None,
    )
    is_lost = states.get_order(newest) > states.get_order(restore.arguments["name"])
    return newest if is_lost else None


def _list_lost_hosts(history, start, end):
    """Returns the hosts whose node was stopped, paused or on the smaller side of a partition."""
    # On separate machines, only the restart after an operator's fault is recorded.
    lost_hosts = {
        restart.host
        for restart in history.select_operations("start_machine")
        if restart.host.startswith("host") and start - _HOST_RECOVERY_S <= restart.start <= end
    }
    for action in history.select_operations("action"):
        arguments = action.arguments
        if action.start > end or action.end + _HOST_RECOVERY_S < start:
            continue
        if arguments["action"] == "drop" or "node" in arguments["programs"]:
            sides = [
                [name for name in arguments.get(side, ()) if name.startswith("host")]
                for side in ("targets", "receivers")
            ]
            lost_hosts.update(min(filter(None, sides), key=len, default=()))
    return lost_hosts


def _check_survival(states):
    """A rejection after a failed read does not justify a loss, unless enough hosts were lost."""
    for restore in states.restores:
        if not (name := _find_lost_snapshot(states, restore)):
            continue
        order, start = states.get_order(name), states.list_submits(name)[0].start
        is_rejected = any(
            vote.arguments["is_deliberate"]
            and vote.start < restore.end
            and states.get_order(vote.arguments["name"]) >= order
            for vote in states.votes
        )
        lost_hosts = _list_lost_hosts(states.history, start, restore.end)
        # A newer snapshot that no rank has observed frees this one, and may have fewer copies.
        copy_count = min(
            states.get_option(states.get_order(each)[0], "copy_count")
            for each in states.submits
            if each == name
            or (states.get_order(each) > order and states.is_whole(each, restore.end))
        )
        # A recovery discards the catalog even if etcd is intact.
        is_recovered = any(
            recovery.start < restore.end and start < recovery.end
            for recovery in states.history.select_successes("recover")
        )
        if len(lost_hosts) < copy_count and not (
            is_rejected or is_recovered or states.has_catalog_loss(start, restore.end)
        ):
            description = f"{name} with {copy_count} copies was lost with {sorted(lost_hosts)}"
            yield Violation(Promise.SURVIVAL, description, restore)


def _get_first_observations(states):
    """Returns the earliest call that has observed each version, by name."""
    by_descending_end = sorted(states.versions, key=lambda version: -version[2].end)
    return {name: call for name, _, call in by_descending_end}


def _check_regression(states):
    """The ranks never reject a version, so no offer may precede one."""
    observations = _get_first_observations(states)
    for offer in states.offers:
        offered, next_attempt = states.get_order(offer.result["name"]), offer.arguments["attempt"]
        for name, call in observations.items():
            if call.end < offer.start and offered < states.get_order(name) < (next_attempt, 0):
                yield Violation(Promise.NO_REGRESSION, f"{name} was already a version", offer)
                break


def _check_replaced_saves(states):
    """A state is never complete if a rank submitted it after a later attempt had joined."""
    joins = states.history.select_successes("snapshot_join")
    for name, call in (dict(states.snapshots) | _get_first_observations(states)).items():
        attempt, _ = states.get_order(name)
        submit_time = max((submit.start for submit in states.list_submits(name)), default=0)
        for join in joins:
            is_replaced = join.arguments["attempt"] > attempt and join.end < submit_time
            if is_replaced and not states.has_catalog_loss(join.start, submit_time):
                description = (
                    f"{name} was submitted after attempt {join.arguments['attempt']} began"
                )
                yield Violation(Promise.LINEAGE, description, call)
                break


def _check_abandoned_uploads(states):
    """A state never becomes a version if a later attempt has continued an older one."""
    for name, call in _get_first_observations(states).items():
        for restore in states.restores:
            attempt, restored = restore.arguments["attempt"], restore.arguments["name"]
            if states.get_order(restored) < states.get_order(name) < (attempt, 0) and (
                not states.has_catalog_loss(states.joins[attempt][0].start, call.end)
            ):
                description = f"{name} is a version, but attempt {attempt} continued {restored}"
                yield Violation(Promise.LINEAGE, description, call)
                break

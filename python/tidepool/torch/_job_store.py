"""Keys that the ranks of one attempt of a job share, in the default process group's store.

torchrun keeps that store when it restarts the ranks, and its restart count differs between nodes.
The store therefore numbers the attempts itself: a process starts a new one if it finds that the
current one has a predecessor of itself. See journal/bug-torchrun-restart-uses-stale-version.md.
"""

import contextlib
import os
import uuid
import weakref
from collections import Counter
from datetime import timedelta

import torch.distributed as dist

# A rank that arrives later still detects a conflict, but the earlier ranks do not.
_ARRIVAL_TIMEOUT = timedelta(seconds=10)


def record_arrival(store: dist.Store, key: str) -> None:
    """Set `key` once every rank has called this."""
    if store.add(f"{key}/rank_count", 1) == dist.get_world_size():
        store.set(key, "")


def wait_for_arrivals(store: dist.Store, key: str) -> bool:
    """Return whether every rank has called `record_arrival` before a timeout."""
    with contextlib.suppress(RuntimeError):  # The type of a timeout depends on the store.
        store.wait([key], _ARRIVAL_TIMEOUT)
        return True
    return False


class JobStore:
    """This process's membership in the current attempt."""

    def __init__(self, group: dist.ProcessGroup) -> None:
        self._store = dist.PrefixStore("tidepool", group.get_group_store())
        self._claims = {
            "world_size": str(group.size()),
            f"node/{os.getenv('GROUP_RANK')}": os.getenv("TORCHELASTIC_RESTART_COUNT", "0"),
            f"rank/{group.rank()}": uuid.uuid4().hex,
        }
        self._attempt: int | None = None
        self._has_awaited_ranks = False
        self._may_await_restart = "TORCHELASTIC_RESTART_COUNT" in os.environ
        self._use_counts: Counter[str] = Counter()

    def get_next_prefix(self, name: str) -> str:
        return f"{name}/{self._use_counts[name]}"

    def allocate_prefix(self, name: str) -> str:
        """Return the key prefix that all ranks get for their n-th call with `name`."""
        prefix = self.get_next_prefix(name)
        self._use_counts[name] += 1
        return prefix

    def join_attempt(self) -> int:
        """Return the number of the newest attempt, which this process is then a member of."""
        attempt = int(self._store.compare_set("attempt", "", "0"))
        while attempt != self._attempt:
            store = self.create_store(attempt, "members")
            claims = self._claims.items()
            if all(store.compare_set(key, "", value).decode() == value for key, value in claims):
                self._attempt = attempt
                record_arrival(store, "joined")
            else:
                attempt = int(self._store.compare_set("attempt", str(attempt), str(attempt + 1)))
                store.set("superseded", "")
        return attempt

    def wait_for_restart(self) -> bool:
        """Return whether a newer attempt begins, as it does if this process has joined a dead one.

        Only torchrun restarts a job on the same store. After one timeout, it does not wait again.
        """
        if self._may_await_restart and self._attempt is not None:
            store = self.create_store(self._attempt, "members")
            self._may_await_restart = wait_for_arrivals(store, "superseded")
        return self._may_await_restart

    def wait_for_ranks(self) -> None:
        """Wait, once, until every rank has seen this process in its attempt.

        A node that failed before it joined an attempt joins that attempt after the restart. Its
        dead members confirm nothing, which gives their successors time to start the next one.
        """
        while not self._has_awaited_ranks:
            attempt = self.join_attempt()
            store = self.create_store(attempt, "members")
            if wait_for_arrivals(store, "joined"):
                record_arrival(store, "confirmed")
                wait_for_arrivals(store, "confirmed")
            self._has_awaited_ranks = attempt == self.join_attempt()

    def create_store(self, attempt: int, prefix: str) -> dist.Store:
        return dist.PrefixStore(f"{attempt}/{prefix}", self._store)


_job_stores: weakref.WeakKeyDictionary[dist.ProcessGroup, JobStore] = weakref.WeakKeyDictionary()


def get_job_store() -> JobStore | None:
    """Return None without a default process group of several ranks."""
    group = dist.group.WORLD
    if group is None or group.size() == 1:
        return None
    if group not in _job_stores:
        _job_stores[group] = JobStore(group)
    return _job_stores[group]

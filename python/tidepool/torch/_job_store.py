"""Keys that the ranks of one attempt of a job share, in the default process group's store.

torchrun keeps that store when it restarts the ranks, and its restart count differs between nodes.
The store therefore numbers the attempts itself: a process starts a new one if it finds that the
current one has a predecessor of itself.
See journal/bugs/torchrun-restart-uses-stale-version.md.
"""

import contextlib
import os
import time
import uuid
import weakref
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from datetime import timedelta

import torch.distributed as dist

from tidepool.torch._host_store import HostStore, open_host_store

# A rank that arrives later still detects a conflict, but the earlier ranks do not.
_ARRIVAL_TIMEOUT = timedelta(seconds=10)
# The store's one thread serves the requests of all ranks, so the timeout grows with their number.
_RANK_COUNT_PER_TIMEOUT = 16_384


def _get_arrival_timeout() -> timedelta:
    return _ARRIVAL_TIMEOUT * max(1, dist.get_world_size() / _RANK_COUNT_PER_TIMEOUT)


@dataclass(frozen=True)
class ScopedStore:
    """The keys below `prefix`. With `host`, the ranks of a host share their equal requests."""

    root: dist.Store
    prefix: str
    host: HostStore | None

    @property
    def remote(self) -> dist.Store:
        """The same keys, for requests that each rank must send itself."""
        return dist.PrefixStore(self.prefix, self.root)

    def create_child(self, prefix: str) -> "ScopedStore":
        return ScopedStore(self.root, f"{self.prefix}/{prefix}", self.host)

    def share_reply(self, key: str, send_request: Callable[[], str]) -> str:
        if not self.host:
            return send_request()
        return self.host.share_reply(f"{self.prefix}/{key}", send_request, _get_arrival_timeout())

    def set_default(self, key: str, value: str) -> str:
        """Return the `value` of the first caller with `key`."""
        return self.share_reply(key, lambda: self.remote.compare_set(key, "", value).decode())


def record_arrival(store: ScopedStore, key: str) -> None:
    """Set `key` once every rank has called this."""
    rank_count = store.host.rank_count if store.host else 1
    if store.host and store.host.increment_counter(f"{store.prefix}/{key}") != rank_count:
        return
    if store.remote.add(f"{key}/rank_count", rank_count) == dist.get_world_size():
        store.remote.set(key, "")


def wait_for_arrivals(store: ScopedStore, key: str) -> bool:
    """Return whether every rank has called `record_arrival` before a timeout."""
    deadline = time.monotonic() + _get_arrival_timeout().total_seconds()

    def wait_for_key() -> str:
        with contextlib.suppress(RuntimeError):  # The type of a timeout depends on the store.
            # A timeout of 0 is infinite.
            store.remote.wait([key], timedelta(seconds=max(deadline - time.monotonic(), 0.001)))
            return "set"
        return ""

    return bool(store.share_reply(key, wait_for_key))


class JobStore:
    """This process's membership in the current attempt."""

    def __init__(self, group: dist.ProcessGroup) -> None:
        self._store = dist.PrefixStore("tidepool", group.get_group_store())
        self._node_key = f"node/{os.getenv('GROUP_RANK')}"
        self._claims = {
            self._node_key: os.getenv("TORCHELASTIC_RESTART_COUNT", "0"),
            f"rank/{group.rank()}": uuid.uuid4().hex,
        }
        self._world_size = group.size()
        self._host = open_host_store(group)  # Only for the first attempt that the host joins.
        self._may_be_superseded = False
        self._attempt: int | None = None
        self._has_awaited_ranks = self._is_confirmed = False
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
        if self._is_confirmed and self._attempt is not None:
            return self._attempt
        if self._host and self._attempt is None:
            claims = {self._node_key: self._host.id}
            self._attempt = int(
                self._host.share_reply(
                    "attempt",
                    lambda: str(self._claim_attempt(self._read_attempt(), claims)),
                    _get_arrival_timeout(),
                )
            )
        else:
            if self._host and not self._may_be_superseded:
                key = self.allocate_prefix("attempt")
                value = self._host.share_reply(key, self._read_attempt, _get_arrival_timeout())
            else:
                value = self._read_attempt()
            if (attempt := int(value.split()[0])) == self._attempt:
                return attempt
            self._host = None
            self._attempt = self._claim_attempt(value, self._claims)
        record_arrival(self.create_store(self._attempt, "members"), "joined")
        return self._attempt

    def _read_attempt(self) -> str:
        return self._store.compare_set("attempt", "", f"0 {self._world_size}").decode()

    def _claim_attempt(self, value: str, claims: dict[str, str]) -> int:
        """Return the first attempt, from the one that `value` names, that accepts `claims`."""
        while True:
            attempt, world_size = map(int, value.split())
            store = self.create_store(attempt, "members").remote
            if world_size == self._world_size and all(
                store.compare_set(key, "", claim).decode() == claim for key, claim in claims.items()
            ):
                return attempt
            successor = f"{attempt + 1} {self._world_size}"
            value = self._store.compare_set("attempt", value, successor).decode()
            store.set("superseded", "")

    def get_attempt(self) -> int:
        """Return the attempt that this process has joined, which may be superseded."""
        return self.join_attempt() if self._attempt is None else self._attempt

    def wait_for_restart(self) -> bool:
        """Return whether a newer attempt begins, as it does if this process has joined a dead one.

        Only torchrun restarts a job on the same store. After one timeout, it does not wait again.
        """
        if self._may_await_restart and self._attempt is not None:
            store = self.create_store(self._attempt, "members")
            self._may_await_restart = wait_for_arrivals(store, "superseded")
            self._may_be_superseded |= self._may_await_restart
        return self._may_await_restart

    def wait_for_ranks(self) -> None:
        """Wait, once, until every rank has seen this process in its attempt.

        A node that failed before it joined an attempt joins that attempt after the restart. Its
        dead members confirm nothing, which gives their successors time to start the next one.
        """
        while not self._has_awaited_ranks:
            attempt = self.get_attempt()
            store = self.create_store(attempt, "members")
            if wait_for_arrivals(store, "joined"):
                record_arrival(store, "confirmed")
                self._is_confirmed = wait_for_arrivals(store, "confirmed")
            self._may_be_superseded |= not self._is_confirmed
            self._has_awaited_ranks = attempt == self.join_attempt()

    def create_store(self, attempt: int, prefix: str) -> ScopedStore:
        return ScopedStore(self._store, f"{attempt}/{prefix}", self._host)


_job_stores: weakref.WeakKeyDictionary[dist.ProcessGroup, JobStore] = weakref.WeakKeyDictionary()


def get_job_store() -> JobStore | None:
    """Return None without a default process group of several ranks."""
    group = dist.group.WORLD
    if group is None or group.size() == 1:
        return None
    if group not in _job_stores:
        _job_stores[group] = JobStore(group)
    return _job_stores[group]

"""The rank of this process, and the agreement of all ranks on a dataset's version and order.

Ranks agree through the key-value store of the default process group. A collective operation would
block forever in a job in which only some ranks read data.
"""

import abc
import contextlib
import hashlib
import os
from typing import NamedTuple, Self

import torch.distributed as dist

from tidepool.client import connect
from tidepool.errors import ConflictError, NotFoundError
from tidepool.torch._job_store import JobStore, get_job_store, record_arrival, wait_for_arrivals
from tidepool.torch._order import Order
from tidepool.torch._schedule import Cursor
from tidepool.torch._shared_versions import share_version
from tidepool.version import Version


class Ranks(NamedTuple):
    rank: int
    world_size: int


def get_default_ranks() -> Ranks:
    """Return the rank and world size of the default process group, or else of the launcher."""
    if dist.is_initialized():
        return Ranks(dist.get_rank(), dist.get_world_size())
    if "RANK" in os.environ and "WORLD_SIZE" in os.environ:
        return Ranks(int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"]))
    return Ranks(0, 1)


def open_common_version(path: str, is_split: bool) -> Version:
    """Open `path`. If ranks split the samples, open the version that the first of them got."""
    client = connect()
    if not is_split or not (job := get_job_store()):
        return share_version(path, client.open(path))
    prefix = job.get_next_prefix(f"open/{path}")
    store = job.create_store(job.join_attempt(), prefix)
    # A handle opens the first rank's version even after retention has deleted it.
    try:
        version = client.open(path)
    except NotFoundError:
        if not store.check(["version"]):
            raise
        version = client.open_handle(store.get("version").decode().split(" ", 1)[1])
    version = share_version(path, version)
    job.allocate_prefix(f"open/{path}")  # A failed open, which a rank may repeat, does not count.
    value = f"{version.number} {version.handle}"
    while True:
        number, handle = store.compare_set("version", "", value).decode().split(" ", 1)
        if int(number) == version.number:
            return version
        # The first rank may be a dead one, whose successor resolves `path` again.
        try:
            common_version = client.open_handle(handle)
        except NotFoundError:
            if not job.wait_for_restart():
                raise
        else:
            if not job.wait_for_restart():
                return share_version(path, common_version)
        store = job.create_store(job.join_attempt(), prefix)


def require_fixed_version(version: Version, world_size: int) -> None:
    """Refuse a version that each rank has resolved by itself, unless the ranks can compare it."""
    group_size = dist.get_world_size() if dist.is_initialized() else 1
    if world_size > group_size and version._resolver_pid == os.getpid():
        raise ConflictError(
            f"world_size={world_size} ranks without a common process group may each get another "
            f"version of {version.dataset!r}: give its number, as in {version.info.path!r}, open "
            "it with a named pin, or call init_process_group first"
        )


class _RankCheck(abc.ABC):
    """Compares a value between the n-th objects that the ranks create with one name."""

    def __init__(self, name: str, is_on_all_ranks: bool) -> None:
        self._name = name
        self._is_on_all_ranks = is_on_all_ranks
        self._is_verified = False
        self._job: JobStore | None = None
        self._prefix = ""
        self._attempt: int | None = None
        self._ensure_submitted()

    def __getstate__(self) -> dict[str, object]:
        return self.__dict__ | {"_job": None}

    def __copy__(self) -> Self:
        """Return the check for a copy of the dataset, which waits for no other rank."""
        duplicate = object.__new__(type(self))
        vars(duplicate).update(vars(self), _is_on_all_ranks=False)
        return duplicate

    @abc.abstractmethod
    def _submit_value(self, store: dist.Store) -> None: ...

    def _ensure_submitted(self) -> dist.Store | None:
        """Return the keys of this check in the current attempt, which have this rank's value."""
        if not (job := get_job_store()):
            return None
        if job is not self._job:
            self._job, self._prefix, self._attempt = job, job.allocate_prefix(self._name), None
        attempt = job.join_attempt()
        store = job.create_store(attempt, self._prefix)
        if attempt != self._attempt:
            self._attempt = attempt
            self._submit_value(store)
            record_arrival(store, "arrived")
        return store

    def _wait_for_values(self) -> dist.Store | None:
        if self._is_verified or not self._ensure_submitted():
            return None
        if self._job and self._is_on_all_ranks:
            self._job.wait_for_ranks()
        if (store := self._ensure_submitted()) and self._is_on_all_ranks:
            wait_for_arrivals(store, "arrived")
        return store


class VersionCheck(_RankCheck):
    """Raises `ConflictError` if ranks that split a dataset have different versions of it."""

    def __init__(self, version: Version, is_on_all_ranks: bool) -> None:
        self._version = version
        super().__init__(f"check/{version.dataset}", is_on_all_ranks)

    def verify_version(self) -> None:
        if not (store := self._wait_for_values()):
            return
        if store.check(["conflict"]):
            paths = store.get("conflict").decode()
            raise ConflictError(
                f"the ranks have different versions of one dataset, {paths}: pass the path to the "
                "dataset after init_process_group, or open the version with a named pin"
            )
        self._is_verified = True

    def _submit_value(self, store: dist.Store) -> None:
        value = f"{self._version.content_id} {self._version.info.path}"
        content_id, path = store.compare_set("version", "", value).decode().split(" ", 1)
        if content_id != self._version.content_id:
            store.set("conflict", f"{path} and {self._version.info.path}")


class OrderCheck(_RankCheck):
    """Raises `ConflictError` if ranks that split a dataset have different orders or starts."""

    _is_copy = False
    _submitted_scopes: frozenset[str] = frozenset()
    _verified_scopes: frozenset[str] = frozenset()

    def __init__(self, name: str, order: Order, drop_last: bool, ranks: Ranks | None) -> None:
        self._description = f"{_describe_order(order, Cursor(0))} drop_last={bool(drop_last)}"
        self._ranks = ranks
        super().__init__(f"order/{name}", ranks is None)

    def __copy__(self) -> Self:
        duplicate = super().__copy__()
        duplicate._is_copy = True  # The other ranks may have no corresponding copy.
        return duplicate

    def verify_order(self) -> None:
        if store := self._wait_for_values():
            _require_agreement(
                store,
                "orders",
                "give it the same keys, seed, weights and other arguments on every rank, or "
                "rank=0, world_size=1 if each rank has its own data",
            )
            self._is_verified = True

    def verify_start(self, order: Order, start: Cursor, scope: str) -> None:
        """Compare each rank's first call with `scope`. It does not wait: the later rank raises."""
        if self._is_copy or scope in self._verified_scopes:
            return
        # The rank that hosts the store may have finished.
        with contextlib.suppress(dist.DistNetworkError):
            if store := self._ensure_submitted():
                store = dist.PrefixStore(f"start/{scope}", store)
                if scope not in self._submitted_scopes:
                    self._submitted_scopes |= {scope}
                    self._submit_description(store, _describe_order(order, start))
                _require_agreement(
                    store,
                    "positions",
                    "call load_state_dict and set_epoch alike on every rank, and use a copy.copy "
                    "of the dataset for batches that only one rank reads",
                )
                self._verified_scopes |= {scope}

    def _submit_value(self, store: dist.Store) -> None:
        self._submit_description(store, self._description)

    def _submit_description(self, store: dist.Store, description: str) -> None:
        """Assign this process to a set of `world_size` ranks that have equal descriptions.

        With model parallelism a job has several such sets, and each may read other data.
        """
        rank, world_size = self._ranks or get_default_ranks()
        description += f" world_size={world_size}"
        if (first := store.compare_set("first", "", description).decode()) != description:
            store.set("difference", f"({first}) and ({description})")
        digest = hashlib.sha256(description.encode()).hexdigest()
        set_index = store.add(f"{digest}/rank/{rank}", 1)
        is_new_set = store.add(f"{digest}/set/{set_index}", 1) == 1
        if is_new_set and store.add("set_count", 1) > -(-dist.get_world_size() // world_size):
            store.set("has_incomplete_set", "")


def _describe_order(order: Order, cursor: Cursor) -> str:
    state = order.create_state(cursor)
    if state.get("shuffle") is False:
        del state["seed"]
    return " ".join(f"{name}={value}" for name, value in state.items()) + (
        f" sample_count={order.sample_count}"
    )


def _require_agreement(store: dist.Store, subject: str, remedy: str) -> None:
    if store.check(["difference", "has_incomplete_set"]):
        difference = store.get("difference").decode()
        raise ConflictError(
            f"the ranks have different {subject} of one dataset, {difference}: {remedy}"
        )

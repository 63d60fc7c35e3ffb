"""The rank of this process, and the agreement of all ranks on a dataset's version and order.

Ranks agree through the key-value store of the default process group. A collective operation would
block forever in a job in which only some ranks read data. One thread serves that store, so a rank's
requests are few, and their number does not depend on the datasets of a mixture. In a large job, the
ranks of a host share them.
"""

import contextlib
import hashlib
import uuid
from collections.abc import Iterable
from typing import Self

import torch.distributed as dist

from tidepool.client import connect
from tidepool.errors import ConflictError, NotFoundError
from tidepool.lightning._trainers import get_trainer_ranks
from tidepool.loading._order import Order
from tidepool.loading._schedule import Cursor, Ranks, get_launcher_ranks
from tidepool.loading._shared_versions import share_version
from tidepool.torch._job_store import (
    JobStore,
    ScopedStore,
    get_job_store,
    record_arrival,
    wait_for_arrivals,
)
from tidepool.version import Version

# Every rank opens the same version by its number, so a part of a large job stores its handle.
_MAX_HANDLE_WRITER_COUNT = 64


def get_default_ranks() -> Ranks:
    """Return the data-parallel rank and size of a Lightning `Trainer`, or else of the process."""
    ranks = get_trainer_ranks()
    return Ranks(*ranks) if ranks else _get_process_ranks()


def _get_process_ranks() -> Ranks:
    """Return the rank and world size of the default process group, or else of the launcher."""
    if dist.is_initialized():
        return Ranks(dist.get_rank(), dist.get_world_size())
    return get_launcher_ranks()


def open_common_version(path: str, is_split: bool) -> Version:
    """Open `path`. If ranks split the samples, open the version that the first of them got."""
    client = connect()
    if not is_split or not (job := get_job_store()):
        return share_version(path, client.open(path))
    prefix = job.get_next_prefix(f"open/{path}")
    writer_stride = -(-dist.get_world_size() // _MAX_HANDLE_WRITER_COUNT)
    is_agreeing = not dist.get_rank() % writer_stride
    # A handle opens the first rank's version even after retention has deleted it.
    try:
        version = client.open(path)
        is_agreeing |= version._resolver_pid is not None
    except NotFoundError:
        remote = job.create_store(job.join_attempt(), prefix).remote
        if not remote.check(["version"]):
            raise
        version = client.open_handle(remote.get("version").decode().split(" ", 1)[1])
    version = share_version(path, version)
    job.allocate_prefix(f"open/{path}")  # A failed open, which a rank may repeat, does not count.
    if not is_agreeing:
        return version
    store = job.create_store(job.join_attempt(), prefix)
    value = f"{version.number} {version.handle}"
    while True:
        number, handle = store.set_default("version", value).split(" ", 1)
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


class OrderCheck:
    """Raises `ConflictError` if the ranks of a dataset have different versions, orders or starts.

    It compares the n-th datasets that the ranks create with one name. Only a dataset that has a
    loader uses the store, so the datasets of a mixture do not.
    """

    # An earlier release pickled none of these.
    _is_copy = False
    _versions: tuple[tuple[str, str, str], ...] = ()  # Dataset, content id and path.
    _submitted_scopes: frozenset[str] = frozenset()
    _verified_scopes: frozenset[str] = frozenset()

    def __init__(
        self,
        name: str,
        order: Order,
        drop_last: bool,
        ranks: Ranks | None,
        versions: Iterable[Version],
    ) -> None:
        self._name = f"order/{name}"
        self._description = f"{_describe_order(order, Cursor(0))} drop_last={bool(drop_last)}"
        self._ranks = ranks
        self._versions = tuple((item.dataset, item.content_id, item.info.path) for item in versions)
        self._is_on_all_ranks = ranks is None
        self._is_verified = False
        self._job: JobStore | None = None
        self._prefix = ""
        self._attempt: int | None = None
        self._bind_job()

    def __getstate__(self) -> dict[str, object]:
        return self.__dict__ | {"_job": None}

    def __copy__(self) -> Self:
        """Return the check for a copy of the dataset, which other ranks may lack."""
        self.submit_order()  # Otherwise the copy and the original would each arrive.
        duplicate = object.__new__(type(self))
        vars(duplicate).update(vars(self), _is_on_all_ranks=False, _is_copy=True)
        return duplicate

    def submit_order(self) -> ScopedStore | None:
        """Return the keys of this check, which have this rank's versions and order."""
        if not (job := self._bind_job()):
            return None
        attempt = job.get_attempt()
        store = job.create_store(attempt, self._prefix)
        if attempt != self._attempt:
            self._attempt = attempt
            if self._submit_versions(store):
                self._submit_description(
                    store,
                    self._description,
                    "orders",
                    "give it the same keys, seed, weights and other arguments on every rank, or "
                    "rank=0, world_size=1 if each rank has its own data",
                )
            if self._ranks is None:
                record_arrival(store, "arrived")
        return store

    def verify_order(self) -> None:
        if self._is_verified or not self.submit_order() or not self._job:
            return
        if self._is_on_all_ranks:
            self._job.wait_for_ranks()
        self._job.join_attempt()
        if store := self.submit_order():
            is_final = self._is_on_all_ranks and wait_for_arrivals(store, "arrived")
            _require_no_conflict(store, shares_reply=is_final)
            self._is_verified = True

    def verify_start(self, order: Order, start: Cursor, scope: str) -> None:
        """Compare each rank's first call with `scope`. It does not wait: the later rank raises."""
        if self._is_copy or scope in self._verified_scopes:
            return
        # The rank that hosts the store may have finished.
        with contextlib.suppress(dist.DistNetworkError):
            if job := self._bind_job():
                job.join_attempt()
            if store := self.submit_order():
                store = store.create_child(f"start/{scope}")
                is_accepted = False
                if scope not in self._submitted_scopes:
                    self._submitted_scopes |= {scope}
                    is_accepted = self._submit_description(
                        store,
                        _describe_order(order, start),
                        "positions",
                        "call load_state_dict and set_epoch alike on every rank, and use a "
                        "copy.copy of the dataset for batches that only one rank reads",
                    )
                # The rank that records a conflict raises, so the others may miss it.
                _require_no_conflict(store, shares_reply=is_accepted)
                self._verified_scopes |= {scope}

    def _bind_job(self) -> JobStore | None:
        if (job := get_job_store()) and job is not self._job:
            self._job, self._prefix, self._attempt = job, job.allocate_prefix(self._name), None
        return job

    def _submit_versions(self, store: ScopedStore) -> bool:
        """Return whether the versions equal those of the first rank with the same dataset names."""
        key = f"versions/{_digest_text(' '.join(name for name, _, _ in self._versions))}"
        text = "\n".join(f"{content_id} {path}" for _, content_id, path in self._versions)
        digest = _digest_text(" ".join(content_id for _, content_id, _ in self._versions))
        if (first := _find_different_text(store, key, digest, text)) is None:
            return True
        lines = zip(first.splitlines(), self._versions, strict=False)
        differences = (
            f"{line.partition(' ')[2]} and {path}"
            for line, (_, content_id, path) in lines
            if not line.startswith(content_id)
        )
        paths = next(differences, "of which one is unknown")
        store.remote.set(
            "conflict",
            f"the ranks have different versions of one dataset, {paths}: pass the path to the "
            "dataset after init_process_group, or open the version with a named pin",
        )
        return False

    def _submit_description(
        self, store: ScopedStore, description: str, subject: str, remedy: str
    ) -> bool:
        """Assign this process to a set of `world_size` ranks that have equal descriptions.

        With model parallelism a job has several such sets, and each may read other data. Return
        False if this process reveals a conflict.
        """
        rank, world_size = self._ranks or _get_process_ranks()
        description += f" world_size={world_size}"
        digest = _digest_text(description)
        first = _find_different_text(store, "first", digest, description)
        remote = store.remote
        if first is not None:
            remote.set(
                "difference",
                f"the ranks have different {subject} of one dataset, ({first}) and "
                f"({description}): {remedy}",
            )
        max_set_count = -(-dist.get_world_size() // world_size)
        has_excess_set = first is not None and (
            max_set_count == 1 or first.endswith(f" world_size={dist.get_world_size()}")
        )
        if max_set_count > 1:
            set_index = remote.add(f"{digest}/rank/{rank}", 1)
            is_new_set = remote.add(f"{digest}/set/{set_index}", 1) == 1
            has_excess_set |= is_new_set and remote.add("set_count", 1) > max_set_count
        if has_excess_set:
            remote.set("has_excess_set", "")
        if (first is not None or has_excess_set) and remote.check(["difference", "has_excess_set"]):
            remote.compare_set("conflict", "", remote.get("difference").decode())
            return False
        return True


def _digest_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def _find_different_text(store: ScopedStore, key: str, digest: str, text: str) -> str | None:
    """Return the `text` of the first caller with `key`, if its `digest` differs.

    The text of a large mixture has 200 KB, so only the first caller sends it.
    """
    claim = f"{digest} {uuid.uuid4().hex}"
    first_claim = store.set_default(key, claim)
    if first_claim == claim:
        store.remote.set(f"{key}/text", text)
    if first_claim.startswith(digest):
        return None
    is_stored = wait_for_arrivals(store, f"{key}/text")  # That rank may have failed.
    return store.remote.get(f"{key}/text").decode() if is_stored else ""


def _describe_order(order: Order, cursor: Cursor) -> str:
    state = order.create_state(cursor)
    if state.get("shuffle") is False:
        del state["seed"]
    return " ".join(f"{name}={value}" for name, value in state.items()) + (
        f" sample_count={order.sample_count}"
    )


def _require_no_conflict(store: ScopedStore, shares_reply: bool) -> None:
    def check_key() -> str:
        return "set" if store.remote.check(["conflict"]) else "unset"

    if (store.share_reply("conflict", check_key) if shares_reply else check_key()) == "set":
        raise ConflictError(store.remote.get("conflict").decode())


class VersionCheck:
    """Exists only in the datasets that earlier releases pickled."""

"""The rank of this process, and the agreement of all ranks on a dataset's version.

Ranks agree through the key-value store of the default process group. A collective operation would
block forever in a job in which only some ranks read data.
"""

import contextlib
import os
import weakref
from collections import Counter
from datetime import timedelta
from typing import NamedTuple

import torch.distributed as dist

from tidepool.client import connect
from tidepool.errors import ConflictError
from tidepool.version import Version

# A rank that arrives later still detects a conflict, but the earlier ranks do not.
_ARRIVAL_TIMEOUT = timedelta(seconds=10)

_use_counts: weakref.WeakKeyDictionary[dist.ProcessGroup, Counter[str]] = (
    weakref.WeakKeyDictionary()
)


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


def _create_store(name: str) -> dist.Store | None:
    """Return the keys that all ranks share for their n-th call with `name`."""
    group = dist.group.WORLD
    if group is None or group.size() == 1:
        return None
    counts = _use_counts.setdefault(group, Counter())
    counts[name] += 1
    return dist.PrefixStore(f"tidepool/{name}/{counts[name]}", group.get_group_store())


def open_common_version(path: str, is_split: bool) -> Version:
    """Open `path`. If ranks split the samples, open the version that the first of them got."""
    client = connect()
    version = client.open(path)
    if version.info.path == path or not is_split or not (store := _create_store(f"open/{path}")):
        return version
    common_path = store.compare_set("path", "", version.info.path).decode()
    return version if common_path == version.info.path else client.open(common_path)


class VersionCheck:
    """Raises `ConflictError` if ranks that split a dataset have different versions of it."""

    def __init__(self, version: Version, is_on_all_ranks: bool) -> None:
        self._version = version
        self._is_on_all_ranks = is_on_all_ranks
        self._is_verified = False
        self._store = self._submit_version()

    def __getstate__(self) -> dict[str, object]:
        return self.__dict__ | {"_store": None}

    def verify_version(self) -> None:
        if self._is_verified or not (store := self._store or self._submit_version()):
            return
        self._store = store
        if self._is_on_all_ranks:
            with contextlib.suppress(dist.DistStoreError):
                store.wait(["arrived"], _ARRIVAL_TIMEOUT)
        if store.check(["conflict"]):
            paths = store.get("conflict").decode()
            raise ConflictError(
                f"the ranks have different versions of one dataset, {paths}: pass the path to the "
                "dataset after init_process_group, or open the version with a named pin"
            )
        self._is_verified, self._store = True, None

    def _submit_version(self) -> dist.Store | None:
        if store := _create_store(f"check/{self._version.dataset}"):
            value = f"{self._version.content_id} {self._version.info.path}"
            content_id, path = store.compare_set("version", "", value).decode().split(" ", 1)
            if content_id != self._version.content_id:
                store.set("conflict", f"{path} and {self._version.info.path}")
            if store.add("rank_count", 1) == dist.get_world_size():
                store.set("arrived", "")
        return store

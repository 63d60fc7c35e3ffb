"""Frequent checkpoints in the memory of host nodes. See docs/snapshots.md.

PyTorch programs use `tidepool.torch.CheckpointManager`, which is built on this module.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple, Self

from tidepool import _native
from tidepool._buffers import BufferLike, get_buffer
from tidepool._validation import require_at_least
from tidepool.client import Client, connect
from tidepool.version import Version

__all__ = ["SavedState", "SnapshotJob", "SnapshotJobStatus", "StagedSave"]


class SnapshotJobStatus(NamedTuple):
    """The newest states of this attempt, and the saves of this rank that became no snapshot."""

    snapshot_step: int | None
    durable_step: int | None
    durable_version: int
    skipped_count: int
    skip_reason: str


class SavedState:
    """A snapshot if `version` is 0, and otherwise a durable version.

    `name` is that of the save. Only a snapshot has a `step` and a `rank_count`.
    """

    def __init__(self, client: Client, native: _native.SavedState) -> None:
        self._client = client
        self._native = native
        self.version, self.name, self.step, self.rank_count = native.get_info()

    def open_part(self, rank: int, *, is_shared: bool = False) -> Version:
        """Return a reader of the objects that `rank` saved. A version's has those of all ranks.

        Pass `is_shared` if many hosts read the same bytes, which then pass through the caches. Any
        error in reading a snapshot can mean that it is lost.
        """
        require_at_least(0, rank=rank)
        return Version(self._client, self._native.open_part(rank, is_shared))


class StagedSave:
    """The memory into which one rank copies its objects.

    `memory` is the whole mapping, which starts at `address` and which later saves reuse. `offsets`
    has the position of each object in it. Dropping a save that was not submitted discards it.
    """

    def __init__(self, native: _native.StagedSave, sizes: list[int]) -> None:
        self._native = native
        self._sizes = sizes
        self.memory, self.address = native.get_memory()
        self.offsets = native.get_offsets()

    def get_object(self, index: int) -> memoryview:
        """Return the memory of the object with that index in `begin_save`."""
        offset = self.offsets[index]
        return self.memory[offset : offset + self._sizes[index]]

    def write(self, index: int, data: BufferLike) -> None:
        """Fill an object from a contiguous buffer of its size, past the CPU's caches."""
        require_at_least(0, index=index)
        self._native.write(index, get_buffer(data))

    def submit(self) -> None:
        """Hand the objects over without waiting. Do not write to the memory afterwards."""
        self._native.submit()

    def discard(self) -> None:
        """Skip the save, unless it was submitted. A durable one then fails on all ranks."""
        self._native.discard()


class SnapshotJob:
    """One rank's membership in an attempt of the job that saves to `dataset`. Thread-safe.

    Apart from `rank`, all ranks pass equal arguments. `attempt_token` must differ between launches:
    a new one fences the previous attempt, whose calls then raise `ConflictError`. With `version`,
    only that version is offered, and without `should_restore` no state is. Both abandon the
    snapshots. Timeouts are in seconds.
    """

    def __init__(
        self,
        dataset: str,
        *,
        attempt_token: str,
        rank: int = 0,
        rank_count: int = 1,
        copy_count: int = 2,
        version: int | None = None,
        should_restore: bool = True,
        client: Client | None = None,
    ) -> None:
        require_at_least(0, rank=rank)
        require_at_least(1, rank_count=rank_count, copy_count=copy_count)
        if version is not None:
            require_at_least(1, version=version)
        self._client = client or connect()
        self._native = _native.join_snapshot_job(
            self._client._native,
            dataset,
            rank,
            rank_count,
            attempt_token,
            copy_count,
            version,
            should_restore,
        )

    def get_state(self) -> SavedState | None:
        """Return the newest state that no rank has rejected, or None for a start without one."""
        state = self._native.get_state()
        return None if state is None else SavedState(self._client, state)

    def vote(self, is_loaded: bool, timeout: float | None = None) -> bool:
        """Return True once all ranks have loaded `get_state`'s result, and False once any has not.

        No save can begin before it has returned True.
        """
        return self._native.vote(is_loaded, timeout)

    def reserve(self, size: int) -> None:
        """Allocate staging memory in the background, for a first save of `size` bytes."""
        require_at_least(0, size=size)
        self._native.reserve(size)

    def begin_save(
        self,
        step: int,
        objects: Iterable[tuple[str, int]],
        *,
        name: str = "",
        is_durable: bool = False,
    ) -> StagedSave | None:
        """Return memory for `objects`, which are keys with sizes, or None if the save is skipped.

        `step` must increase, and keys must be unique among all ranks. A durable save also becomes a
        version with the draft name `name`, by default "step-STEP". It is never skipped, and waits
        for the previous durable one. If that has failed, one call raises its error.
        """
        objects = list(objects)
        sizes = [size for _, size in objects]
        require_at_least(0, step=step, size=min(sizes, default=0))
        save = self._native.begin_save(step, objects, name, is_durable)
        return None if save is None else StagedSave(save, sizes)

    def wait_for_version(self, timeout: float | None = None) -> int:
        """Wait until the latest durable save is a version, and return its number."""
        return self._native.wait_for_version(timeout)

    def wait_for_snapshot(self, timeout: float | None = None) -> SnapshotJobStatus:
        """Wait until no save of this rank can still become a snapshot."""
        return SnapshotJobStatus(*self._native.wait_for_snapshot(timeout))

    def get_status(self) -> SnapshotJobStatus:
        """Return what is known now, without a request."""
        return SnapshotJobStatus(*self._native.get_status())

    def close(self) -> None:
        """Wait until no submitted save depends on this process. The nodes continue uploading."""
        self._native.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

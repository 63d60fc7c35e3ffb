"""Saves, retains and restores the state of a training job, as snapshots and durable versions."""

import contextlib
import dataclasses
import functools
import mmap
import operator
import os
import threading
import time
import uuid
import weakref
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, Self

import torch
import torch.distributed as dist

from tidepool._checkpoint_baseline import Baseline
from tidepool._validation import require_at_least
from tidepool.client import ConfigPath, connect
from tidepool.errors import (
    ConflictError,
    InvalidArgumentError,
    NotFoundError,
    RetryableError,
    TidepoolError,
)
from tidepool.records import VersionInfo
from tidepool.snapshots import SnapshotJob, StagedSave
from tidepool.torch._manager.communicator import Communicator
from tidepool.torch._manager.host_memory import pause_garbage_collection
from tidepool.torch._manager.index import HEADER_KEY, Header
from tidepool.torch._manager.loading import LoadOptions, create_chunk_finder
from tidepool.torch._manager.local_chunks import LocalChunk, wait_for_streams
from tidepool.torch._manager.planning import align_size
from tidepool.torch._manager.restoring import (
    load_version,
    refuse_partial_checkpoint,
    restore_newest,
)
from tidepool.torch._manager.saving import SavePlanner
from tidepool.torch._manager.staging import PinnedMappings, RankObjects, pickle_values
from tidepool.torch._manager.state_tree import StateTree
from tidepool.torch._manager.worker import Worker
from tidepool.torch.checkpoint_writer import parse_dataset_name

_MIN_TIMEOUT_SECONDS = 0.001
_UPLOAD_POLL_SECONDS = 0.2
# The first step of Adam adds two moments and a counter for each parameter. A save also uses a
# reservation of up to twice its size, as with SGD's one momentum.
_NEW_OPTIMIZER_FACTOR = 3.1
_CONFLICT_REMEDY = "To end that job, call restore, with version= to abandon its checkpoints"


@dataclasses.dataclass(frozen=True)
class RestoredCheckpoint:
    step: int | None  # None for a checkpoint of `torch.distributed.checkpoint`, which has none.
    version: int | None  # The number of the durable version, or None for a snapshot.


class _StagedObjects(NamedTuple):
    step: int
    sizes: list[tuple[str, int]]
    memory: memoryview
    offsets: Sequence[int]


def _is_due(step: int, previous_step: int, interval: int) -> bool:
    return step // interval > previous_step // interval


def _format_save_name(step: int) -> str:
    return f"step-{step}"


def _close_job(job: SnapshotJob, pinned_mappings: PinnedMappings, process_id: int) -> None:
    if os.getpid() == process_id:
        pinned_mappings.release_mappings()
        job.close()


class CheckpointManager:
    """The checkpoints of one job, in `dataset`. All ranks make the same calls.

    Args:
        snapshot_every_steps: The interval of snapshots, which only the hosts' memory holds.
        durable_every_steps: The interval of saves that are also published as versions. A save is
            due if its step has reached or passed a multiple of an interval since the previous call.
        retain_count: How many versions to keep, or 0 for all. A lower count than the dataset's
            applies after this job's first version. By default the retention is unchanged.
        rank_state: Names, such as "rng" or "trainer.rng", whose items belong to their rank. A
            restore at another world size leaves them unchanged.
        copy_count: The number of hosts that hold each byte of a snapshot.
        process_group: The ranks that save, by default all. It may have any backend.
    """

    def __init__(
        self,
        dataset: str,
        *,
        snapshot_every_steps: int = 1,
        durable_every_steps: int = 1,
        retain_count: int | None = None,
        rank_state: Sequence[str] = (),
        copy_count: int = 2,
        process_group: dist.ProcessGroup | None = None,
        config: ConfigPath = None,
    ) -> None:
        require_at_least(
            1,
            snapshot_every_steps=snapshot_every_steps,
            durable_every_steps=durable_every_steps,
            copy_count=copy_count,
        )
        require_at_least(0, retain_count=retain_count or 0)
        self.dataset = parse_dataset_name(dataset)
        self._snapshot_interval, self._durable_interval = snapshot_every_steps, durable_every_steps
        self._copy_count = copy_count
        self._client = connect(config)
        self._communicator = Communicator(process_group)
        self._pending_retain_count = retain_count if self._communicator.rank == 0 else None
        self._is_retention_extended = False
        self._retention_version = 0  # After which a save has last tried to apply that count.
        self._finder = create_chunk_finder(self._communicator, rank_state)
        self._planner = SavePlanner(self._communicator)
        self._pinned_mappings = PinnedMappings()
        self._worker = Worker()
        self._job: SnapshotJob | None = None
        self._close_job: Any = None
        self._refusal: str | None = None  # Why no save is possible.
        self._previous_step: int | None = None
        self._saved_step: int | None = None
        self._is_prepared = False  # The plan and the staging memory are those of a trained state.
        self._has_publish_failed = False  # The next `publish_step` then repeats the save.
        self._published_save_number: int | None = None  # Of the last version that `wait` saw.
        self._restored: tuple[int, Header | None] = 0, None  # The version is 0 for a snapshot.
        self._save_number = -1  # It orders the saves, and equals the step unless steps repeat.
        self._snapshot: _StagedObjects | None = None  # The latest save, unless it is durable.
        self._private_memory: memoryview | None = None
        self._baseline = Baseline()  # Only that of rank 0 counts.
        self._has_tried_join = False  # Since the baseline. It may have begun an attempt.
        with contextlib.suppress(TidepoolError):  # The first call that needs the service raises it.
            self._take_baseline()

    @pause_garbage_collection()
    def save(self, step: int, state: dict[str, Any], *, durable: bool = False) -> bool:
        """Copy `state` if an interval is due, and return whether it did. Training may then go on.

        `durable` publishes a new version whatever the intervals are, even if `step` has one. A
        failure of the previous durable save is raised here, after this one has started.
        """
        require_at_least(0, step=(step := operator.index(step)))
        if self._refusal:
            raise InvalidArgumentError(f"cannot save: {self._refusal}")
        previous_step = step - 1 if self._previous_step is None else self._previous_step
        previous_step, self._previous_step = min(previous_step, step - 1), step
        durable = durable or _is_due(step, previous_step, self._durable_interval)
        if not (durable or _is_due(step, previous_step, self._snapshot_interval)):
            if self._job and not self._is_prepared:
                self._is_prepared = True
                self._prepare_saves(state)
            return False
        self._is_prepared = True
        chunks, error = self._find_chunks(state)
        is_abandoned, call = threading.Event(), None
        try:
            call = self._worker.start_call(
                lambda: self._save_chunks(step, durable, chunks, error, is_abandoned)
            )
            call.get_result()
        finally:
            try:  # After a signal handler's exception, the caller must not change the state yet.
                if call:
                    call.wait_for_end()
            finally:
                is_abandoned.set()
        return True

    def wait(self, timeout: float | None = None) -> VersionInfo:
        """Make the latest save durable, and return its version. `timeout` is in seconds."""
        start_time = time.monotonic()
        save_number = self._worker.start_call(self._publish_snapshot).get_result(timeout)
        if timeout is not None:
            timeout = max(timeout - (time.monotonic() - start_time), _MIN_TIMEOUT_SECONDS)
        if (job := self._job) and self._saved_step is not None:
            number = job.wait_for_version(timeout)
            if (job.get_status().durable_step or 0) < save_number:
                raise ConflictError(f"the save of step {self._saved_step} has failed: repeat it")
            self._published_save_number = save_number
            self._apply_retention(number)
        elif not (number := self._find_restored_version()):
            raise NotFoundError(
                f"this manager has neither saved to {self.dataset!r} nor restored a durable "
                "version: call save with durable=True"
            )
        with self._client.open(f"{self.dataset}@{number}") as version:
            return version.info

    def publish_step(self, step: int, state: dict[str, Any]) -> VersionInfo:
        """Make `step` durable exactly once, as the end of a job needs, and return its version.

        `state` is not read if the latest save, or a restored durable state, already has `step`.
        To publish a state that has changed since, call `save` with `durable=True`. After a
        failed save, another call repeats it.
        """
        saved_step, header = self._worker.run_call(lambda: (self._saved_step, self._restored[1]))
        is_saved = saved_step == step and not self._has_publish_failed
        is_restored = saved_step is None and header is not None and header.step == step
        with self._communicator.share_errors():
            if is_restored and not self._restored[0] and self._communicator.rank == 0:
                self._wait_for_earlier_upload(step)
        with self._communicator.share_errors():
            if is_restored:
                is_saved = bool(self._find_restored_version())
        if self._communicator.count_ranks(not is_saved):
            self.save(step, state, durable=True)
        try:
            return self.wait()
        except TidepoolError:
            # Only the retention or the version's description may have failed.
            self._has_publish_failed = self._published_save_number != self._save_number
            raise

    def wait_for_snapshot(self, timeout: float | None = None) -> int | None:
        """Wait until the latest save is a complete snapshot or skipped. Return its step or None."""
        job, step, number = self._worker.run_call(
            lambda: (self._job, self._saved_step, self._save_number)
        )
        return step if job and job.wait_for_snapshot(timeout).snapshot_step == number else None

    def restore(
        self,
        state: dict[str, Any],
        *,
        version: int | str | None = None,
        strict: bool = True,
        source_rank: int | None = None,
    ) -> RestoredCheckpoint | None:
        """Load the newest whole checkpoint into `state`, or return None if the dataset has none.

        It ends the saves of any earlier job on the dataset. To only read, use `load_checkpoint`.

        Args:
            version: Load this number or name, such as "step-100", and abandon all snapshots.
            strict: If false, omit saved items that `state` lacks, and convert dtypes.
            source_rank: At another world size, the saved rank that provides the items that differ
                between ranks, such as the statistics of batch normalization.
        """
        self._worker.run_call(self._end_attempt)
        self._refusal = "a restore is in progress or has failed, so the state may be incomplete"
        options = LoadOptions(strict, source_rank)
        restored: tuple[int, Header | None] | None
        if version is None:
            with self._communicator.share_errors():
                if self._communicator.rank == 0:
                    refuse_partial_checkpoint(self._client, self.dataset)
            job = self._join_job()
            restored = restore_newest(job, self._communicator, self._finder, state, options)
        else:
            with self._communicator.share_errors():
                self._take_baseline()
            path = f"{self.dataset}@{version}"
            restored = load_version(
                self._client, path, self._communicator, self._finder, state, options
            )
            job = self._start_job(version=restored[0])  # A refused load has kept the snapshots.
        self._restored = number, header = restored or (0, None)
        self._previous_step = step = header.step if header else None
        self._job, self._refusal = job, None
        # A custom `state_dict` may start a loader's pass before `set_epoch`, or step an optimizer.
        self._prepare_saves(state, omits_custom_objects=True)
        self._is_prepared = False  # The first step may also add to the state.
        if restored is None:
            return None
        return RestoredCheckpoint(step, number or None)

    def close(self) -> None:
        """Wait for the latest durable save, and release the staging memory. Snapshots remain."""
        self._refusal = "the manager is closed"
        self._worker.run_call(self._end_attempt)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:  # Otherwise another rank may never submit its part.
            self.close()

    def _find_chunks(
        self, state: dict[str, Any], *, omits_custom_objects: bool = False
    ) -> tuple[list[LocalChunk], Exception | None]:
        try:
            tree = StateTree(state, omits_custom_objects=omits_custom_objects)
            chunks = self._finder.find_chunks(tree)
            wait_for_streams(chunks)
        except Exception as error:  # The other ranks must learn of it.
            return [], error
        return chunks, None

    def _plan_objects(
        self, step: int, is_durable: bool, chunks: list[LocalChunk], error: Exception | None
    ) -> tuple[Callable[[], RankObjects], bool]:
        """Return a function that lays out this rank's objects, and whether the save is durable."""
        try:
            pickles = pickle_values(chunks)
        except Exception as pickle_error:
            pickles, error = {}, pickle_error
        plan, header, is_durable = self._planner.plan_save(step, is_durable, chunks, error)
        rank = self._communicator.rank
        return lambda: RankObjects(plan, rank, header, chunks, pickles), is_durable

    @pause_garbage_collection()
    def _prepare_saves(self, state: dict[str, Any], *, omits_custom_objects: bool = False) -> None:
        """Plan a save of `state`, and let the node allocate its memory while training runs."""
        chunks, error = self._find_chunks(state, omits_custom_objects=omits_custom_objects)
        optimizers = (each for each in state.values() if isinstance(each, torch.optim.Optimizer))
        factor = 1 if all(each.state for each in optimizers) else _NEW_OPTIMIZER_FACTOR

        def reserve_memory() -> None:
            with contextlib.suppress(Exception):  # A save of that state raises it.
                sizes = self._plan_objects(0, False, chunks, error)[0]().sizes
                if self._job:
                    self._job.reserve(int(factor * sum(align_size(size) for _, size in sizes)))

        self._worker.run_call(reserve_memory)

    def _find_restored_version(self) -> int:
        """Return the number of a version with the restored state, or 0."""
        number, header = self._restored
        if number or header is None:
            return number
        with contextlib.suppress(NotFoundError), self._client.open(self.dataset) as latest:
            if latest.read(HEADER_KEY) == header.encode():
                return latest.number
        return 0

    def _wait_for_earlier_upload(self, step: int) -> None:
        """The nodes continue a killed job's durable save if its successor restores that state."""
        with contextlib.suppress(NotFoundError):
            while any(
                draft.name == _format_save_name(step) and draft.is_checkpoint and not draft.has_base
                for draft in self._client.list_drafts(self.dataset)
            ):
                time.sleep(_UPLOAD_POLL_SECONDS)

    def _take_baseline(self) -> None:
        if self._communicator.rank == 0:
            self._baseline, self._has_tried_join = Baseline(), False
            self._baseline.add_listing(self._client, self.dataset)

    def _require_baseline(self) -> None:
        if self._communicator.rank == 0:
            if not self._has_tried_join:
                self._baseline.require_known_manager(self._client, self.dataset, _CONFLICT_REMEDY)
            self._baseline.require_known_checkpoint(self._client, self.dataset, _CONFLICT_REMEDY)

    def _start_job(self, **options: Any) -> SnapshotJob:
        """Begin an attempt that has nothing more to load, unless a successor has begun."""
        with self._communicator.share_errors():
            self._require_baseline()
        self._has_tried_join = True
        job = self._join_job(**options)
        try:
            with self._communicator.share_errors():
                job.get_state()
                self._require_baseline()  # The join may have been delayed.
        except ConflictError:
            self._close_job()
            raise
        job.vote(True)
        return job

    def _join_job(self, version: int | None = None, should_restore: bool = True) -> SnapshotJob:
        communicator = self._communicator
        if Communicator(communicator.group).world_size != communicator.world_size:
            raise InvalidArgumentError("create the CheckpointManager after init_process_group")
        token = communicator.broadcast_number(uuid.uuid4().int >> 65)
        with communicator.share_errors():
            # A snapshot can be restored during a source's outage. A durable save repeats the call.
            with contextlib.suppress(RetryableError):
                self._extend_retention()
            job = SnapshotJob(
                self.dataset,
                rank=communicator.rank,
                rank_count=communicator.world_size,
                attempt_token=f"{token:016x}",
                copy_count=self._copy_count,
                version=version,
                should_restore=should_restore,
                client=self._client,
            )
        self._close_job = weakref.finalize(
            self, _close_job, job, self._pinned_mappings, os.getpid()
        )
        return job

    def _end_attempt(self) -> None:
        job, self._job, self._snapshot, self._private_memory = self._job, None, None, None
        self._saved_step, self._save_number, self._restored = None, -1, (0, None)
        self._published_save_number = None
        try:
            with contextlib.suppress(NotFoundError):  # There was no durable save.
                if job:
                    self._apply_retention(job.wait_for_version())
        finally:
            if self._close_job:
                self._close_job()

    def _save_chunks(
        self,
        step: int,
        is_durable: bool,
        chunks: list[LocalChunk],
        error: Exception | None,
        is_abandoned: threading.Event,
    ) -> None:
        create_objects, is_durable = self._plan_objects(step, is_durable, chunks, error)
        if self._job is None:
            self._job = self._start_job(should_restore=False)
        self._snapshot, self._saved_step = None, step
        self._save_number = max(self._save_number + 1, step)
        objects = create_objects()
        with self._begin_save(step, objects.sizes, is_durable) as save:
            memory, offsets = (save.memory, save.offsets) if save else self._allocate(objects.sizes)
            if objects.has_cuda_tensors:
                self._pinned_mappings.pin_memory(memory)
            objects.copy_into(memory, offsets)
            if is_abandoned.is_set():
                raise InvalidArgumentError("the save was interrupted")
            if not is_durable:
                self._snapshot = _StagedObjects(step, objects.sizes, memory, offsets)

    def _publish_snapshot(self) -> int:
        """Repeat the latest save as a durable one, from its staging memory. Return its number."""
        if snapshot := self._snapshot:
            self._snapshot, self._save_number = None, self._save_number + 1
            with self._begin_save(snapshot.step, snapshot.sizes, is_durable=True) as save:
                assert save is not None
                sources = zip(snapshot.offsets, snapshot.sizes, strict=True)
                for index, (offset, (_, size)) in enumerate(sources):
                    save.get_object(index)[:] = snapshot.memory[offset : offset + size]
        return self._save_number

    @contextlib.contextmanager
    def _begin_save(
        self, step: int, sizes: list[tuple[str, int]], is_durable: bool
    ) -> Iterator[StagedSave | None]:
        """Submit the save after the block, and then raise the previous save's failure."""
        assert self._job is not None
        begin_save = functools.partial(
            self._job.begin_save,
            self._save_number,
            sizes,
            name=_format_save_name(step),
            is_durable=is_durable,
        )
        previous_error = None
        try:
            save = begin_save()
        except TidepoolError as error:
            save, previous_error = begin_save(), error
        try:
            if is_durable:
                self._extend_retention()
            yield save
        except BaseException:
            self._has_publish_failed = True
            if save:
                save.discard()
            raise
        self._has_publish_failed = False
        if save:
            save.submit()
        if previous_error:
            raise previous_error
        if self._pending_retain_count is None:
            return
        # One attempt for each version, since it delays the save while the source is down.
        if (number := self._job.get_status().durable_version) > self._retention_version:
            self._retention_version = number
            with contextlib.suppress(RetryableError):
                self._apply_retention(number)

    def _allocate(self, sizes: list[tuple[str, int]]) -> tuple[memoryview, list[int]]:
        """Return memory for a save that cannot be a snapshot, so that `wait` can publish it."""
        offsets = [0]
        for _, size in sizes:
            offsets.append(offsets[-1] + align_size(size))
        if self._private_memory is None or len(self._private_memory) < offsets[-1]:
            self._private_memory = memoryview(mmap.mmap(-1, offsets[-1] + 1, mmap.MAP_PRIVATE))
        return self._private_memory, offsets[:-1]

    def _extend_retention(self) -> None:
        """Apply a `retain_count` that retains more versions, before a commit can delete one."""
        if (count := self._pending_retain_count) is None or self._is_retention_extended:
            return
        datasets = self._client.list_datasets()
        current = next((info.retain_count for info in datasets if info.name == self.dataset), 0)
        if current > 0 and (count == 0 or count > current):
            self._client.set_retention(self.dataset, count)
            self._pending_retain_count = None
        self._is_retention_extended = True

    def _apply_retention(self, own_version: int) -> None:
        """Before `own_version`, a lower count could delete the restored version."""
        if (count := self._pending_retain_count) is not None:
            with contextlib.suppress(ConflictError):  # The next own version repeats it.
                self._client._native.set_retention(self.dataset, count, own_version)
                self._pending_retain_count = None

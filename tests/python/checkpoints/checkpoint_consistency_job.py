"""One of two ranks that run `check_SCENARIO`, in which their checkpoints could mix two steps.

Usage: checkpoint_consistency_job.py SCENARIO DATASET
"""

import contextlib
import sys
import threading
from concurrent.futures import Future
from unittest import mock

import fsspec
import pytest
import torch
import torch.distributed as dist
import torch.distributed._functional_collectives as functional_collectives
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._fsspec_filesystem import FsspecWriter
from torch.distributed.checkpoint.staging import BlockingAsyncStager, DefaultStager, StagingOptions
from torch.distributed.checkpoint.state_dict_saver import AsyncCheckpointerType

import tidepool
from tidepool.torch import CheckpointReader, CheckpointWriter

# How long a step is held back for a wrong order to show. No correct result depends on it.
REORDER_TIMEOUT_S = 1


class UncopyableItem:
    def __deepcopy__(self, memo):
        raise MemoryError


class FailingModule(torch.nn.Module):
    def state_dict(self):
        raise MemoryError


def create_state(step):
    return {f"rank-{dist.get_rank()}": torch.tensor(step)}


def load_steps(dataset):
    """Returns the step of each rank in each version."""
    steps = []
    for info in tidepool.connect().list_versions(dataset):
        state = {f"rank-{rank}": torch.tensor(-1) for rank in range(2)}
        dcp.load(state, storage_reader=CheckpointReader(info.path), no_dist=True)
        steps.append([int(step) for step in state.values()])
    return steps


def start_save(dataset, state, **options):
    return dcp.async_save(state, storage_writer=CheckpointWriter(dataset), **options)


def check_failed_staging(dataset):
    extra_state = {"item": UncopyableItem()} if dist.get_rank() == 1 else {}
    assert "MemoryError" in str(start_save(dataset, create_state(1) | extra_state).exception())
    own_group = dist.new_group([0])
    if dist.get_rank() == 0:  # These saves do not count among those of both ranks.
        start_save(f"{dataset}-other", create_state(1), no_dist=True).result()
        start_save(f"{dataset}-other", create_state(1), process_group=own_group).result()
    start_save(dataset, create_state(2)).result()
    assert load_steps(dataset) == [[2, 2]]


def check_failed_write(dataset):
    has_failed = dist.new_group()

    class FailingPlanner(dcp.DefaultSavePlanner):
        def finish_plan(self, new_plan):
            if dist.get_rank() == 0:
                dist.barrier(has_failed)
            return super().finish_plan(new_plan)

        def resolve_data(self, write_item):
            raise MemoryError

    class NotifyingWriter(CheckpointWriter):
        def write_data(self, plan, planner):
            try:
                return super().write_data(plan, planner)
            finally:
                if dist.get_rank() == 1:
                    dist.barrier(has_failed)

    with pytest.raises(dcp.CheckpointException) as raised:
        dcp.save(create_state(1), storage_writer=NotifyingWriter(dataset), planner=FailingPlanner())
    # Rank 0 has found the draft aborted.
    assert {rank: type(error) for rank, (error, _) in raised.value.failures.items()} == {
        1: MemoryError
    }
    start_save(dataset, create_state(2)).result()
    assert load_steps(dataset) == [[2, 2]]


def check_skipped_call(dataset):
    if dist.get_rank() == 1:
        with pytest.raises(MemoryError):
            start_save(dataset, {"model": FailingModule()})
    error = start_save(dataset, create_state(1 + dist.get_rank())).exception()
    assert "different saves" in str(error)
    group = dist.new_group()
    writer = CheckpointWriter(dataset, draft=f"step-{dist.get_rank()}")
    with pytest.raises(dcp.CheckpointException, match="different saves"):
        dcp.save(create_state(dist.get_rank()), storage_writer=writer, process_group=group)
    start_save(dataset, create_state(3), process_group=group).result()
    assert load_steps(dataset) == [[3, 3]]


def check_process_order(dataset):
    options = {"async_checkpointer_type": AsyncCheckpointerType.PROCESS}
    start_save(dataset, create_state(0), **options).result()
    stager, staging = BlockingAsyncStager(), Future()
    with mock.patch.object(stager, "stage", return_value=staging):
        first_save = start_save(dataset, {}, async_stager=stager, **options).upload_completion
    threading.Timer(REORDER_TIMEOUT_S, staging.set_result, [create_state(1)]).start()
    second_save = start_save(dataset, create_state(2), **options)
    for future in (start_save(dataset, create_state(3)), second_save, first_save):
        future.result()
    assert load_steps(dataset) == [[step, step] for step in range(4)]


class UnconfirmingWriter(CheckpointWriter):
    """Its commit gets no reply, and has no effect until it is repeated."""

    def finish(self, *arguments, **options):
        error = tidepool.RetryableError("the source is stopped")
        with (
            mock.patch.object(tidepool.Draft, "commit", side_effect=error),
            mock.patch.object(tidepool.Draft, "_abort_after_failure"),
        ):
            super().finish(*arguments, **options)


def check_unconfirmed_commit(dataset):
    process, thread = AsyncCheckpointerType.PROCESS, AsyncCheckpointerType.THREAD
    for step, failing_type, next_type in ((0, process, thread), (2, thread, process)):
        future = dcp.async_save(
            create_state(step),
            storage_writer=UnconfirmingWriter(dataset),
            async_checkpointer_type=failing_type,
        )
        assert "the source is stopped" in str(future.exception())
        start_save(dataset, create_state(step + 1), async_checkpointer_type=next_type).result()
    assert load_steps(dataset) == [[step, step] for step in range(4)]


def check_shared_stager(dataset):
    is_restaged = threading.Event()

    class DelayedPlanner(dcp.DefaultSavePlanner):
        def finish_plan(self, new_plan):
            is_restaged.wait(REORDER_TIMEOUT_S)
            return super().finish_plan(new_plan)

    stager, state = DefaultStager(StagingOptions(False, False, False, False)), create_state(1)
    first_save = start_save(dataset, state, async_stager=stager, planner=DelayedPlanner())
    next(iter(state.values())).fill_(2)
    second_save = start_save(dataset, state, async_stager=stager)
    is_restaged.set()
    for future in (first_save, second_save):
        future.result()
    assert load_steps(dataset) == [[1, 1], [2, 2]]


def check_pending_collective(dataset):
    for save in (dcp.async_save, dcp.save):
        if dist.get_rank() == 1:
            threading.Event().wait(REORDER_TIMEOUT_S)
        total = functional_collectives.all_reduce(torch.tensor(1), "sum", dist.group.WORLD)
        if dist.get_rank() == 0:
            state = {"rank-0": total, "rank-1": total}
            save(state, storage_writer=CheckpointWriter(dataset), no_dist=True)
        total.wait()
    dist.barrier()
    assert load_steps(dataset) == [[2, 2], [2, 2]]


def check_replaced_load(dataset):
    group, file_system = dist.new_group(), fsspec.filesystem("tidepool")
    directory_url = f"tidepool://{dataset}-directory/last"

    def save_directory(step):
        with file_system.transaction:
            with contextlib.suppress(FileNotFoundError):
                file_system.rm(directory_url, recursive=True)
            writer = FsspecWriter(directory_url, sync_files=False)
            dcp.save({"step": step}, storage_writer=writer, no_dist=True)

    def save_named_version(step):
        writer = CheckpointWriter(dataset, draft="last")
        dcp.save({"step": step}, storage_writer=writer, no_dist=True)

    def load_step(url, change_dataset, *arguments):
        """Calls `change_dataset` after rank 0 has read the metadata, and before rank 1 does."""

        class ChangingPlanner(dcp.DefaultLoadPlanner):
            def create_local_plan(self):
                if dist.get_rank() == 0:
                    change_dataset(*arguments)
                    dist.barrier(group)
                return super().create_local_plan()

        if dist.get_rank() == 1:
            dist.barrier(group)
        dcp.load(state := {"step": 0}, checkpoint_id=url, planner=ChangingPlanner())
        return state["step"]

    for url, save_step in (
        (directory_url, save_directory),
        (f"tidepool://{dataset}@last", save_named_version),
    ):
        if dist.get_rank() == 0:
            save_step(1)
        with pytest.raises(dcp.CheckpointException, match="replaced during the load"):
            load_step(url, save_step, 2)
    assert load_step(directory_url, file_system.pipe, f"{directory_url}/log", b"unrelated") == 2


if __name__ == "__main__":
    dist.init_process_group("gloo")
    globals()[f"check_{sys.argv[1]}"](sys.argv[2])
    dist.barrier()
    dist.destroy_process_group()

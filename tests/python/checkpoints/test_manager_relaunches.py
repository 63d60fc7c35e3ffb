"""What a launch of a CheckpointManager job does with the versions of earlier and later ones."""

import subprocess
import sys

import pytest
import torch
import torch.distributed.checkpoint as dcp

import tidepool
from tests.support.cluster import wait_until
from tidepool.fsspec import TidepoolFileSystem
from tidepool.torch import CheckpointManager, RestoredCheckpoint
from tidepool.torch._manager.loading import StateLoader

UPLOADING_JOB = """
import os
from tidepool.torch import CheckpointManager

manager = CheckpointManager("model")
manager.restore({"weights": b""})
manager.save(2, {"weights": os.urandom(1 << 20)})
assert manager.wait_for_snapshot() == 2
os._exit(0)
"""

TWO_RANK_JOB = """
import sys
import torch
import torch.distributed as dist
from tidepool.torch import CheckpointManager

dist.init_process_group("gloo")
with CheckpointManager(sys.argv[1], rank_state=["residual"]) as manager:
    manager.publish_step(1, {"weight": torch.ones(4), "residual": torch.ones(4)})
dist.barrier()
dist.destroy_process_group()
"""


def list_names(client, dataset):
    return [info.draft for info in client.list_versions(dataset)]


def test_restore_refuses_a_copied_checkpoint_until_it_is_complete(client, dataset, tmp_path):
    with CheckpointManager(f"{dataset}-original") as manager:
        manager.publish_step(7, {"weight": torch.ones(4)})
    filesystem = TidepoolFileSystem()
    filesystem.get(f"{dataset}-original/", f"{tmp_path}/copy", recursive=True)
    filesystem.put(f"{tmp_path}/copy/", f"{dataset}/", recursive=True)
    state = {"weight": torch.zeros(4)}

    with pytest.raises(tidepool.ConflictError, match="mark-complete"):
        CheckpointManager(dataset).restore(state)

    number = client.mark_complete(dataset).number
    filesystem.pipe(f"{dataset}/notes.txt", b"a later partial version")
    with CheckpointManager(dataset) as manager:
        assert manager.restore(state) == RestoredCheckpoint(7, number)


def test_restore_refuses_a_copied_checkpoint_of_pytorch(client, dataset, tmp_path):
    dcp.save({"weight": torch.ones(4)}, checkpoint_id=tmp_path, no_dist=True)
    TidepoolFileSystem().put(f"{tmp_path}/", f"{dataset}/", recursive=True)

    with pytest.raises(tidepool.ConflictError, match="mark-complete"):
        CheckpointManager(dataset).restore(state := {"weight": torch.zeros(4)})

    client.mark_complete(dataset)
    with CheckpointManager(dataset) as manager:
        manager.restore(state)
    assert state["weight"].tolist() == [1] * 4


def test_relaunch_during_the_upload_of_its_step_adds_no_version(start_cluster, monkeypatch):
    cluster = start_cluster(host_count=2, flash=0)
    monkeypatch.setenv("TIDEPOOL_CONFIG", str(cluster.client_config))
    client = tidepool.connect()
    cluster.set_source_limits('write_rate = "64KiB"')
    subprocess.run([sys.executable, "-c", UPLOADING_JOB], check=True)

    with CheckpointManager("model") as manager:
        assert manager.restore(state := {"weights": b""}).step == 2
        assert manager.publish_step(2, state).number == 1

    assert list_names(client, "model") == ["step-2"]


def test_publish_step_does_not_repeat_a_save_whose_description_failed(client, dataset, monkeypatch):
    def fail_open(*_):
        raise tidepool.UnavailableError("the metadata service is down")

    with CheckpointManager(dataset) as manager:
        manager.restore(state := {"step": 1})
        with monkeypatch.context() as patch, pytest.raises(tidepool.UnavailableError):
            patch.setattr(tidepool.Client, "open", fail_open)
            manager.publish_step(1, state)

        assert manager.publish_step(1, state).number == 1


@pytest.mark.parametrize("is_delayed_past_saves", [False, True])
def test_replaced_manager_does_not_apply_its_retention(
    client, dataset, monkeypatch, is_delayed_past_saves
):
    with CheckpointManager(dataset, retain_count=5) as first:
        first.publish_step(0, {"step": 0})
    outdated = CheckpointManager(dataset, retain_count=1)
    successor = CheckpointManager(dataset, retain_count=10)
    apply_retention, delayed_calls = outdated._apply_retention, []
    monkeypatch.setattr(outdated, "_apply_retention", lambda *call: delayed_calls.append(call))
    outdated.restore({"step": 0})
    outdated.publish_step(1, {"step": 1})

    with successor:
        successor.restore({"step": 0})
        for step in (2, 3, 4):
            if step == (4 if is_delayed_past_saves else 2):
                apply_retention(*delayed_calls[-1])
            successor.publish_step(step, {"step": step})

    assert list_names(client, dataset) == [f"step-{step}" for step in range(5)]


def test_plain_save_applies_the_retention(client, dataset):
    with CheckpointManager(dataset, durable_every_steps=10**6, retain_count=1) as manager:
        manager.save(1, {"step": 1}, durable=True)
        steps = iter(range(2, 10**6))

        def is_retention_applied():
            manager.save(next(steps), {"step": 2})
            datasets = client.list_datasets()
            return any(info.name == dataset and info.retain_count == 1 for info in datasets)

        wait_until(is_retention_applied)


@pytest.fixture
def create_manager(dataset, start_ranks, tmp_path):
    """Returns managers of one rank, for a dataset whose version is of two."""
    (tmp_path / "job.py").write_text(TWO_RANK_JOB)
    assert [rank.wait() for rank in start_ranks(2, tmp_path / "job.py", dataset)] == [0, 0]
    return lambda: CheckpointManager(dataset, durable_every_steps=1000, rank_state=["residual"])


def save_snapshot_whose_load_fails(manager, state, monkeypatch):
    with manager:
        manager.restore({"weight": torch.zeros(4)}, version=1)
        manager.save(2, state)
        assert manager.wait_for_snapshot() == 2
    read_items = StateLoader.read_items

    def lose_last_piece(loader):
        monkeypatch.setattr(StateLoader, "read_items", read_items)
        read_items(loader)
        raise tidepool.NotFoundError("no holder has the last piece")

    monkeypatch.setattr(StateLoader, "read_items", lose_last_piece)


def test_fallback_refuses_rank_state_that_a_lost_snapshot_has_overwritten(
    create_manager, monkeypatch
):
    def create_state(value):
        return {"weight": torch.full((4,), value), "residual": torch.full((4,), value)}

    save_snapshot_whose_load_fails(create_manager(), create_state(2.0), monkeypatch)
    with (
        pytest.warns(UserWarning, match="skipping snapshot"),
        pytest.raises(tidepool.MalformedDataError, match="residual"),
    ):
        create_manager().restore(create_state(7.0))

    with create_manager() as manager:
        assert manager.restore(state := create_state(7.0)) == RestoredCheckpoint(1, 1)
    assert (state["weight"].tolist(), state["residual"].tolist()) == ([1] * 4, [7] * 4)


def test_fallback_keeps_rank_state_of_which_only_a_copy_was_filled(create_manager, monkeypatch):
    def create_state(seed):
        return {"weight": torch.zeros(4), "residual": torch.Generator().manual_seed(seed)}

    save_snapshot_whose_load_fails(create_manager(), create_state(2), monkeypatch)
    with create_manager() as manager, pytest.warns(UserWarning, match="skipping snapshot"):
        assert manager.restore(state := create_state(7)) == RestoredCheckpoint(1, 1)
    assert state["residual"].initial_seed() == 7

"""The example job under torchrun, while it is killed or stopped and loses hosts."""

import contextlib
import os
import signal
import subprocess
import sys

import pytest
import torch
import torch.distributed.checkpoint as dcp

import tidepool
from examples.survive_host_loss import EXAMPLES_DIRECTORY, kill_job, read_lines, start_job
from tests.support.cluster import wait_until
from tidepool.snapshots import SavedState
from tidepool.torch import CheckpointManager, CheckpointWriter, RestoredCheckpoint, load_checkpoint


def start_training_cluster(start_cluster):
    cluster = start_cluster(host_count=4, flash=0)
    publish = [sys.executable, EXAMPLES_DIRECTORY / "publish_corpus.py"]
    # The job crosses several epochs of 188 samples, of which neither 2 nor 4 ranks omit any.
    text = (EXAMPLES_DIRECTORY / "train_language_model.py").read_bytes() * 10
    (corpus_file := cluster.directory / "corpus.txt").write_bytes(text[: 188 * 64 + 1])
    subprocess.run([*publish, corpus_file], env=os.environ | cluster.environment, check=True)
    return cluster


def get_step(line):
    return int(line.split("step ")[1].split()[0])


def get_losses(lines):
    return {get_step(line): float(line.split()[-1]) for line in lines if line.startswith("step ")}


def run_job(cluster, hosts, *arguments):
    with start_job(cluster.directory, hosts, *arguments) as job:
        return read_lines(job)


def run_until_host_loss(cluster, hosts, last_step, *arguments):
    with start_job(cluster.directory, hosts, "--step-count=1000000", *arguments) as job:
        lines = read_lines(job, last_step)
        kill_job(job)
        cluster.processes[f"host-{hosts[0]}"].kill()
        return lines + read_lines(job)


def test_job_resumes_from_a_snapshot_after_a_host_loss_and_from_sigterm(start_cluster):
    cluster, options = start_training_cluster(start_cluster), ["--checkpoint-interval=1000000"]
    lines = run_until_host_loss(cluster, [0, 1], 25, *options)

    # The first rank's host has no node any more, so it saves through another host's.
    with start_job(cluster.directory, [0, 2], "--step-count=1000000", *options) as job:
        resumed = read_lines(job, get_step(lines[-1]) + 15)
        job.send_signal(signal.SIGTERM)
        resumed += [line for line in job.stdout if not line.startswith("[Gloo]")]
    assert resumed[0].startswith("restored a snapshot")
    stop_step = max(get_losses(resumed))
    assert resumed[-1].strip() == f"published language-model@1 at step {stop_step}"

    for host in (1, 2, 3):  # Only the version remains. A rolling restart could allow a repair.
        cluster.processes[f"host-{host}"].kill()
    cluster.start("--only", "host-1,host-2,host-3")
    step_count = f"--step-count={stop_step + 10}"
    finished = run_job(cluster, [3, 1], step_count)
    assert finished[0] == f"restored version 1 at step {stop_step}"
    expected = get_losses(run_job(cluster, [1, 2], step_count, "--checkpoints=uninterrupted"))
    assert get_losses(lines) | get_losses(resumed) | get_losses(finished) == expected


def test_job_resumes_at_another_world_size_after_a_host_loss(start_cluster):
    """Without dropout, only the order of the gradients' sum depends on the world size."""
    cluster, options = start_training_cluster(start_cluster), ["--dropout=0"]
    lines = run_until_host_loss(
        cluster, [0, 1, 2, 3], 15, *options, "--checkpoint-interval=1000000"
    )
    options.append(f"--step-count={get_step(lines[-1]) + 15}")
    resumed = run_job(cluster, [1, 2], *options)
    assert resumed[0].startswith("restored a snapshot")
    expected = get_losses(run_job(cluster, [1, 2], *options, "--checkpoints=uninterrupted"))
    assert get_losses(lines) | get_losses(resumed) == pytest.approx(expected, rel=1e-4)


def create_manager(cluster, host, **options):
    config = cluster.get_client_config(host)
    return CheckpointManager("model", durable_every_steps=1000, config=config, **options)


@pytest.mark.parametrize("has_version", [False, True])
def test_restore_skips_a_snapshot_whose_only_copy_is_lost(start_cluster, has_version):
    cluster = start_cluster(host_count=2, flash=0)
    with create_manager(cluster, 0, copy_count=1) as manager:
        manager.save(1, {"weight": torch.full((1000,), 1)}, durable=has_version)
        manager.wait_for_snapshot()
        manager.save(2, {"weight": torch.full((1000,), 2)})
        assert manager.wait_for_snapshot() == 2
    state = {"weight": torch.full((1000,), 0)}
    with create_manager(cluster, 1) as manager:
        assert manager.restore(state) == RestoredCheckpoint(step=2, version=None)
    cluster.processes["host-0"].kill()
    state["weight"].zero_()
    with (
        create_manager(cluster, 1) as manager,
        pytest.warns(UserWarning, match="skipping snapshot"),
    ):
        assert manager.restore(state) == (RestoredCheckpoint(1, 1) if has_version else None)
    assert (state["weight"] == has_version).all()


@pytest.mark.parametrize("host_count", [1, 2], ids=["own_upload", "other_node"])
def test_last_save_becomes_durable_without_a_node(start_cluster, host_count):
    cluster = start_cluster(host_count=host_count, flash=0)
    with create_manager(cluster, 0) as manager:
        manager.save(1, {"weight": torch.zeros(1000)})
        cluster.processes["host-0"].kill()
        manager.save(2, {"weight": torch.ones(1000)})
        assert manager.wait().draft == "step-2"
    load_checkpoint("model", state := {"weight": None}, config=cluster.client_config)
    assert state["weight"].all()


def test_wait_times_out_behind_an_earlier_upload(start_cluster):
    cluster = start_cluster(host_count=1, flash=0)
    with create_manager(cluster, 0) as manager:
        manager.restore({})
        cluster.processes["source"].pause()
        try:
            manager.save(1, {"value": 1}, durable=True)
            manager.save(2, {"value": 2})
            with pytest.raises(tidepool.DeadlineExceededError):
                manager.wait(timeout=0.2)
        finally:
            cluster.processes["source"].resume()
        assert manager.wait().draft == "step-2"


def test_outdated_job_cannot_replace_its_successor(client, dataset):
    outdated = CheckpointManager(dataset)
    outdated.save(1, {"job": "outdated"})
    outdated.wait()
    load_checkpoint(dataset, {"job": None})  # A reader fences nothing.
    outdated.save(2, {"job": "outdated"})
    outdated.wait()
    with CheckpointManager(dataset) as successor:
        assert successor.restore({"job": None}).step == 2
        successor.save(3, {"job": "successor"})
    with pytest.raises(tidepool.ConflictError):
        outdated.save(4, {"job": "outdated"})
        outdated.wait()
    assert [info.draft for info in client.list_versions(dataset)] == ["step-1", "step-2", "step-3"]


@pytest.mark.parametrize("has_version", [False, True])
def test_first_save_without_a_restore_cannot_end_a_later_job(client, dataset, has_version):
    outdated = CheckpointManager(dataset)
    with CheckpointManager(dataset) as successor:
        successor.restore({"job": None})
        if has_version:
            successor.publish_step(100, {"job": "successor"})
        for step in (1, 2):
            with pytest.raises(tidepool.ConflictError, match="call restore"):
                outdated.save(step, {"job": "outdated"})
        successor.publish_step(200, {"job": "successor"})
    assert client.list_versions(dataset)[-1].draft == "step-200"
    with outdated:
        assert outdated.restore({"job": None}).step == 200
        outdated.publish_step(201, {"job": "resumed"})


def test_first_save_with_a_delayed_join_cannot_replace_a_later_job(client, dataset):
    class DelayedManager(CheckpointManager):
        def _join_job(self, **options):
            with CheckpointManager(dataset) as successor:
                successor.publish_step(100, {"job": "successor"})
            return super()._join_job(**options)

    with pytest.raises(tidepool.ConflictError, match="neither saved nor loaded"):
        DelayedManager(dataset).publish_step(1, {"job": "outdated"})
    assert [info.draft for info in client.list_versions(dataset)] == ["step-100"]


def test_delayed_restore_of_a_version_cannot_end_a_later_job(client, dataset):
    class DelayedItem:
        def state_dict(self):
            return {"value": 1}

        def load_state_dict(self, _state):
            successor.publish_step(100, state)

    state = {"item": DelayedItem()}
    with CheckpointManager(dataset) as first:
        first.publish_step(1, state)
    with CheckpointManager(dataset) as successor:
        with pytest.raises(tidepool.ConflictError, match="neither saved nor loaded"):
            CheckpointManager(dataset).restore(state, version=1)
        successor.publish_step(200, state)
    assert client.list_versions(dataset)[-1].draft == "step-200"


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
def test_outdated_manager_cannot_replace_the_save_of_a_checkpoint_writer(client, dataset):
    outdated = CheckpointManager(dataset)
    outdated.save(1, {"job": "outdated"})
    outdated.wait()
    writer = CheckpointWriter(dataset, draft="successor")
    writer.allow_replacement()
    dcp.save({"job": "successor"}, storage_writer=writer)
    with contextlib.suppress(tidepool.ConflictError):
        outdated.save(2, {"job": "outdated"})
        outdated.wait()
    assert client.list_versions(dataset)[-1].draft == "successor"


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
@pytest.mark.parametrize("is_save_in_progress", [False, True])
def test_outdated_writer_cannot_end_a_manager_without_a_version(dataset, is_save_in_progress):
    class OutdatedWriter(CheckpointWriter):
        def write_data(self, *arguments):
            if is_save_in_progress:
                successor.restore({"job": None})
            return super().write_data(*arguments)

    dcp.save({"job": "first"}, storage_writer=CheckpointWriter(dataset))
    with CheckpointManager(dataset) as successor:
        if not is_save_in_progress:
            successor.restore({"job": None})
        with pytest.raises(dcp.CheckpointException, match=r"fenced|does not know"):
            dcp.save({"job": "outdated"}, storage_writer=OutdatedWriter(dataset))
        assert successor.publish_step(1, {"job": "successor"}).number == 2


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
@pytest.mark.parametrize("has_baseline", [False, True])
def test_writer_succeeds_a_manager_without_a_version(client, dataset, has_baseline):
    writer = CheckpointWriter(dataset)
    if has_baseline:
        writer.allow_replacement()
    with CheckpointManager(dataset) as manager:
        manager.restore({})
    with pytest.raises(dcp.CheckpointException, match="allow_replacement"):
        dcp.save({"step": 0}, storage_writer=writer)
    writer.allow_replacement()
    for step in (1, 2):
        dcp.save({"step": step}, storage_writer=writer)
    assert len(client.list_versions(dataset)) == 2


def test_overload_during_a_restore_keeps_the_snapshot(dataset, monkeypatch):
    def refuse_part(*_, **__):
        raise tidepool.OverloadedError("the connection has too many calls")

    with CheckpointManager(dataset, durable_every_steps=1000) as manager:
        manager.publish_step(1, {"value": 1})
        steps = iter(range(2, 1000))

        def save_snapshot():
            manager.save(step := next(steps), {"value": 2})
            return manager.wait_for_snapshot() == step

        wait_until(save_snapshot)
    with monkeypatch.context() as patch, CheckpointManager(dataset) as manager:
        patch.setattr(SavedState, "open_part", refuse_part)
        with pytest.raises(tidepool.OverloadedError):
            manager.restore({"value": 0})
    with CheckpointManager(dataset) as manager:
        assert not manager.restore({"value": 0}).version


@pytest.mark.xfail(
    strict=True,
    raises=tidepool.ConflictError,
    reason="a restore first waits for the saves of the attempt that the rollback has ended",
)
def test_first_restore_after_a_rollback_loads_its_version(client, dataset):
    def has_attempt_ended():
        try:
            manager.wait()
        except tidepool.ConflictError:
            return True
        return False

    manager = CheckpointManager(dataset)
    for step in (1, 2):
        manager.publish_step(step, {"value": step})
    client.roll_back(f"{dataset}@1")
    wait_until(has_attempt_ended)
    assert manager.restore({"value": 0}) == RestoredCheckpoint(step=1, version=3)
    manager.close()

import signal
import subprocess
import sys

import pytest
import torch
import torch.distributed.checkpoint as dcp

import tidepool
from tidepool.torch import CheckpointReader, CheckpointWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


KILLED_JOB = """
import os, signal, sys, torch, torch.distributed.checkpoint as dcp
from tidepool.torch import CheckpointWriter

CheckpointWriter.finish = lambda *_, **__: os.kill(os.getpid(), signal.SIGKILL)
writer = CheckpointWriter("model", draft=sys.argv[2] or None, config=sys.argv[1])
dcp.save({"weight": torch.ones(1 << 20)}, storage_writer=writer)
"""

PAUSED_JOB = """
import sys, torch.distributed.checkpoint as dcp
from tidepool.torch import CheckpointWriter

class PausingPlanner(dcp.DefaultSavePlanner):
    def finish_plan(self, new_plan):
        input("has draft\\n")
        return super().finish_plan(new_plan)

writer = CheckpointWriter("model", config=sys.argv[1])
dcp.save({"step": 1}, storage_writer=writer)
input("saved\\n")
try:
    dcp.save({"step": 2}, storage_writer=writer, planner=PausingPlanner())
except dcp.CheckpointException as error:
    print(type(error.failures[0][0]).__name__)
"""


def start_save(cluster, step, is_named=True, **options):
    draft_name = f"step-{step}" if is_named else None
    writer = CheckpointWriter("model", draft=draft_name, config=cluster.client_config)
    state = {name: torch.full((1 << 20,), step) for name in ("first", "second")}
    return dcp.async_save(state, storage_writer=writer, **options)


@pytest.mark.parametrize("method", ["write", "commit"])
def test_collection_frees_the_blobs_of_a_failed_save(start_cluster, monkeypatch, method):
    cluster = start_cluster(host_count=1)

    def fail_on_full_source(*_):
        raise tidepool.RetryableError("the source is full")

    with monkeypatch.context() as patch:
        patch.setattr(tidepool.Draft, method, fail_on_full_source)
        assert "the source is full" in str(start_save(cluster, 1).exception())
    assert cluster.list_blobs("model")
    cluster.run("gc")
    assert not cluster.list_blobs("model")
    start_save(cluster, 2).result()


@pytest.mark.parametrize(
    ("actor", "draft_name"), [("operator", "step-0"), ("successor", "step-1"), ("successor", "")]
)
def test_draft_of_a_killed_save_can_be_aborted(start_cluster, actor, draft_name):
    cluster = start_cluster(host_count=1)
    client = tidepool.connect(cluster.client_config)
    job = subprocess.run([sys.executable, "-c", KILLED_JOB, cluster.client_config, draft_name])
    assert job.returncode == -signal.SIGKILL
    killed_blobs = set(cluster.list_blobs("model"))
    assert killed_blobs
    [killed_draft] = cluster.run_json("draft", "list", "model")
    client.publish("model", draft="no-checkpoint")
    if actor == "operator":
        assert killed_draft["name"] == draft_name
        cluster.run("draft", "abort", "model", exit_code=2)
        cluster.run("draft", "abort", killed_draft["handle"])
    else:
        start_save(cluster, 1).result()
    assert [draft.name for draft in client.list_drafts("model")] == ["no-checkpoint"]
    cluster.run("gc")
    assert killed_blobs.isdisjoint(cluster.list_blobs("model"))


@pytest.mark.parametrize("base", [None, "latest"])
def test_save_does_not_abort_a_draft_that_can_commit(start_cluster, base):
    cluster = start_cluster(host_count=1)
    client = tidepool.connect(cluster.client_config)
    start_save(cluster, 1).result()
    with client.publish("model", base=base, is_checkpoint=True) as draft:
        draft.write("model.safetensors", b"weights")
        start_save(cluster, 2).result()
    assert draft.published.number == 3


@pytest.mark.parametrize(("base", "is_checkpoint"), [(None, False), ("latest", True)])
def test_save_does_not_abort_another_draft_with_a_generated_name(
    client, dataset, base, is_checkpoint
):
    dcp.save({"step": 1}, storage_writer=CheckpointWriter(dataset))
    name = f"save-{'0' * 32}"
    with client.publish(dataset, draft=name, base=base, is_checkpoint=is_checkpoint) as draft:
        draft.write("log", b"text")
        dcp.save({"step": 2}, storage_writer=CheckpointWriter(dataset))
    assert draft.published.number == 3


def test_outdated_job_does_not_abort_its_successors_first_save(start_cluster, start_process):
    cluster = start_cluster(host_count=1)
    outdated_job = start_process(sys.executable, "-c", PAUSED_JOB, cluster.client_config)
    assert outdated_job.stdout.readline() == "saved\n"

    class ResumingPlanner(dcp.DefaultSavePlanner):
        def finish_plan(self, new_plan):
            print(file=outdated_job.stdin, flush=True)
            assert outdated_job.stdout.readline() == "has draft\n"
            return super().finish_plan(new_plan)

    CheckpointReader("model", config=cluster.client_config).read_metadata()
    start_save(cluster, 100, is_named=False, planner=ResumingPlanner()).result()
    assert outdated_job.communicate("\n")[0] == "ConflictError\n"
    start_save(cluster, 200).result()
    assert cluster.list_versions("model") == [1, 2, 3]


def test_outdated_job_does_not_abort_its_successors_draft(start_cluster):
    cluster = start_cluster(host_count=1)
    client = tidepool.connect(cluster.client_config)
    start_save(cluster, 1).result()
    with client.publish("model", is_checkpoint=True) as draft:
        draft.write(".metadata", b"step 100")
    with client.publish("model", is_checkpoint=True) as draft:
        draft.write(".metadata", b"step 101")
        assert "neither saved nor loaded" in str(start_save(cluster, 2).exception())
    assert draft.published.number == 3


def test_save_waits_for_its_own_unconfirmed_commit(start_cluster, monkeypatch):
    """The first commit takes effect when it is repeated, or once the next draft exists."""
    cluster = start_cluster(host_count=1)
    commit, delayed_commits = tidepool.Draft.commit, []

    def delay_commit(*arguments):
        delayed_commits.append(arguments)
        raise tidepool.RetryableError("the source is stopped")

    class CommittingPlanner(dcp.DefaultSavePlanner):
        def finish_plan(self, new_plan):
            commit(*delayed_commits[0])
            return super().finish_plan(new_plan)

    with monkeypatch.context() as patch:
        patch.setattr(tidepool.Draft, "commit", delay_commit)
        # An abort cannot stop a commit that has its version number.
        patch.setattr(tidepool.Draft, "_abort_after_failure", lambda _: None)
        assert "the source is stopped" in str(start_save(cluster, 1).exception())
    start_save(cluster, 2, planner=CommittingPlanner()).result()
    versions = tidepool.connect(cluster.client_config).list_versions("model")
    assert [info.draft for info in versions] == ["step-1", "step-2"]

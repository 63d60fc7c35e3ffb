import pytest
import torch
import torch.distributed.checkpoint as dcp

import tidepool
from tidepool.torch import CheckpointWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def start_save(cluster, step, **options):
    writer = CheckpointWriter("model", draft=f"step-{step}", config=cluster.client_config)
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

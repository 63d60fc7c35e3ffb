"""`CheckpointManager` in jobs of several ranks. The assertions of a case are in manager_job.py."""

import json
from pathlib import Path

import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors.torch import load_file

import tidepool
from tests.python.checkpoints import manager_job
from tidepool.torch import load_checkpoint
from tidepool.torch.export import export_checkpoint

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


@pytest.fixture
def run_case(start_ranks, dataset):
    def run_ranks(world_size, case, backend="gloo"):
        ranks = start_ranks(world_size, Path(manager_job.__file__), case.__name__, dataset, backend)
        assert [rank.wait() for rank in ranks] == [0] * world_size

    return run_ranks


def test_each_parallelism_loads_as_each_other_and_exports(run_case, dataset, tmp_path):
    run_case(4, manager_job.save_each_parallelism)
    run_case(4, manager_job.load_each_parallelism)
    run_case(2, manager_job.load_each_parallelism)
    for step, parallelism in enumerate(manager_job.PARALLELISMS):
        path, directory = f"{dataset}@step-{step}", tmp_path / parallelism
        state = manager_job.create_trained_state("ddp", seed=1, step_count=0)
        load_checkpoint(path, state)
        manager_job.assert_trained_state(state, "ddp")
        expected = state["model"].state_dict()
        export_checkpoint(path, directory / "dcp")
        model = manager_job.create_model("ddp", seed=1)
        dcp.load({"model": model}, checkpoint_id=directory / "dcp")
        manager_job.assert_equal(model.state_dict(), expected)
        export_checkpoint(path, directory / "weights", format="safetensors", prefix="model")
        manager_job.assert_equal(load_file(directory / "weights/model.safetensors"), expected)
        with tidepool.open(path) as version:
            items = [entry[0] for entry in json.loads(version.read("index.json"))["entries"]]
        assert any("box" in item for item in items) == (parallelism == "reversed_mesh")


def test_state_that_differs_between_ranks_is_never_merged(run_case, dataset, tmp_path):
    run_case(3, manager_job.save_rank_state)
    run_case(2, manager_job.restore_rank_state_at_another_size)
    with pytest.raises(tidepool.InvalidArgumentError, match="--source-rank"):
        export_checkpoint(dataset, tmp_path / "all")
    export_checkpoint(dataset, tmp_path / "all", format="safetensors", source_rank=1)
    assert load_file(tmp_path / "all/model.safetensors")["uneven"].shape == (2,)


def test_replicated_state_is_stored_once_and_divided(run_case, dataset):
    run_case(3, manager_job.save_replicated_state)
    with tidepool.open(dataset) as version:
        sizes = [info.size for info in version.list_objects() if info.key.endswith(".data")]
    state_size = 2 * 3001 * 1000 * 4 + 100 * 8000
    assert sizes == [pytest.approx(state_size / 3, rel=0.001)] * 3


def test_pipeline_stages_keep_their_own_items(run_case, dataset):
    run_case(4, manager_job.save_pipeline_stages)
    expected = {f"stage{index}": torch.arange(9.0) + 2 + index for index in range(2)}
    expected |= {f"rank{rank}": 2 + rank for rank in range(4)}
    expected |= {"tied": torch.arange(5.0) + 2, "late": torch.ones(2)}
    state = {"model": {name: value * 0 for name, value in expected.items()}}
    load_checkpoint(dataset, state)
    manager_job.assert_equal(state["model"], expected)


def test_stages_in_a_list_load_at_another_world_size(run_case, dataset):
    run_case(2, manager_job.save_stage_list)
    load_checkpoint(dataset, {"models": [model := manager_job.create_stage([0, 1], seed=9)]})
    manager_job.assert_equal(model.state_dict(), manager_job.create_stage([0, 1], 0).state_dict())
    with pytest.raises(tidepool.InvalidArgumentError, match="saved rank 1 has no item"):
        load_checkpoint(dataset, {"episodes": [{"reward": 0}, {"reward": 0}]}, source_rank=1)


def test_other_pipeline_stages_load_at_the_same_world_size(run_case):
    run_case(4, manager_job.change_pipeline_stages)


def test_rank_gets_no_key_of_another_rank(run_case, dataset):
    run_case(2, manager_job.save_different_keys)
    with pytest.raises(tidepool.InvalidArgumentError, match="only some of the saved ranks"):
        load_checkpoint(dataset, {"own": {}})
    load_checkpoint(dataset, state := {"own": {}, "list": []}, source_rank=1)
    manager_job.assert_equal(state, {"own": {"idle": 1}, "list": [torch.tensor(1)]})


def test_source_rank_selects_one_of_the_diverged_replicas(run_case, dataset):
    run_case(4, manager_job.save_diverged_replicas)
    for source_rank in range(4):
        load_checkpoint(dataset, state := {"weight": torch.zeros(5)}, source_rank=source_rank)
        assert state["weight"].equal(torch.arange(5.0) + 10 * (source_rank // 2))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="source_rank applies only at another world size"
)
def test_source_rank_selects_a_replica_for_another_sharding(run_case):
    run_case(4, manager_job.reshard_diverged_replicas)


def test_error_of_one_rank_is_raised_on_all(run_case):
    run_case(2, manager_job.fail_on_one_rank)


def test_process_groups_save_separately(run_case):
    run_case(4, manager_job.save_with_subgroups)


def test_process_group_without_a_cpu_backend(run_case):
    run_case(2, manager_job.save_plain_tensors, "cuda:gloo")


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
@pytest.mark.parametrize(("world_size", "backend"), [(1, "nccl"), (2, "cuda:gloo")])
def test_cuda_tensors_and_collectives(run_case, monkeypatch, world_size, backend):
    """NCCL refuses two ranks on one GPU."""
    monkeypatch.setenv("NCCL_SOCKET_IFNAME", "lo")
    run_case(world_size, manager_job.save_cuda_tensors, backend)

"""One rank of a job that runs a named case with a `CheckpointManager`."""

import itertools
import random
import sys

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import (
    DeviceMesh,
    DTensor,
    Partial,
    Replicate,
    Shard,
    distribute_tensor,
    init_device_mesh,
)
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.utils._pytree import tree_map_only

import tidepool
from tidepool.torch import CheckpointManager, load_checkpoint
from tidepool.torch._manager import loading, reading

PARALLELISMS = ["ddp", "fsdp", "fsdp_columns", "hsdp", "tp", "fsdp_tp", "reversed_mesh"]


def create_model(parallelism, seed):
    """Its sizes divide unevenly, and the last bias leaves some ranks without an element."""
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Linear(13, 22), nn.ReLU(), nn.Linear(22, 13), nn.Linear(13, 1))
    world_size = dist.get_world_size() if dist.is_initialized() else 1
    shape = (world_size // 2, 2)
    if parallelism in ("tp", "fsdp_tp"):
        mesh = init_device_mesh("cpu", shape, mesh_dim_names=("dp", "tp"))
        parallelize_module(model, mesh["tp"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
        if parallelism == "fsdp_tp":
            fully_shard(model, mesh=mesh["dp"])
    elif parallelism == "hsdp":
        fully_shard(model, mesh=init_device_mesh("cpu", shape, mesh_dim_names=("copy", "shard")))
    elif parallelism == "fsdp":
        fully_shard(model, mesh=init_device_mesh("cpu", (world_size,)))
    elif parallelism in ("fsdp_columns", "reversed_mesh"):
        ranks = list(range(world_size))[:: -1 if parallelism == "reversed_mesh" else 1]
        mesh = DeviceMesh("cpu", ranks)
        for module in model:
            for name, value in list(module.named_parameters()):
                # `distribute_tensor` scatters in the order of the process group, not of the mesh.
                sharded = distribute_tensor(
                    value, mesh, [Shard(value.ndim - 1)], src_data_rank=None
                )
                setattr(module, name, nn.Parameter(sharded))
    return model


def run_optimizer_step(model, optimizer):
    """The gradients are a function of the parameters, so the result is equal at any sharding."""
    for parameter in model.parameters():
        parameter.grad = parameter.detach() * 2
    optimizer.step()
    optimizer.zero_grad()


def create_trained_state(parallelism, seed=0, step_count=2):
    model = create_model(parallelism, seed)
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    for _ in range(step_count):
        run_optimizer_step(model, optimizer)
    return {"model": model, "optimizer": optimizer}


def get_local_values(state):
    values = {
        "model": state["model"].state_dict(),
        "adam": state["optimizer"].state_dict()["state"],
    }
    return tree_map_only(DTensor, DTensor.to_local, values)


def assert_equal(actual, expected):
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)


def assert_trained_state(state, parallelism):
    expected = get_local_values(create_trained_state(parallelism))
    torch.testing.assert_close(get_local_values(state), expected, rtol=1e-6, atol=1e-9)


def save_each_parallelism(dataset):
    with CheckpointManager(dataset) as manager:
        for step, parallelism in enumerate(PARALLELISMS):
            manager.save(step, create_trained_state(parallelism))


def load_each_parallelism(dataset):
    for parallelism in PARALLELISMS:
        for step in range(len(PARALLELISMS)):
            state = create_trained_state(parallelism, seed=1, step_count=0)
            assert load_checkpoint(f"{dataset}@step-{step}", state) == step
            assert_trained_state(state, parallelism)


class Trainer:
    def __init__(self, seed):
        self.model, self.optimizer = create_trained_state("fsdp", seed, 2 - seed).values()

    def state_dict(self):
        return dict(zip(("model", "adam"), get_state_dict(self.model, self.optimizer), strict=True))

    def load_state_dict(self, state):
        arguments = {"model_state_dict": state["model"], "optim_state_dict": state["adam"]}
        set_state_dict(self.model, self.optimizer, **arguments)


def create_rank_state(seed):
    """Only "shared" and "trainer" are equal on all ranks."""
    rank = dist.get_rank()
    generator = torch.Generator().manual_seed(seed + rank)
    large = torch.arange(3 << 20, dtype=torch.int32) + seed
    large[12345] += rank
    return {
        "generator": generator,
        "large": large,
        "rng": {"python": random.Random(seed + rank).getstate(), "torch": generator.get_state()},
        "shared": {"names": {"a", "b", "c", str(seed)}, "pair": (torch.full((2,), seed), seed)},
        "trainer": Trainer(seed),
        "uneven": torch.full((rank + 1,), seed),
    }


def assert_rank_state(actual, expected):
    for key, value in expected.items():
        if key == "generator":
            assert_equal(actual[key].get_state(), value.get_state())
        elif key == "trainer":
            assert_trained_state(vars(actual[key]), "fsdp")
        elif key == "shared":
            assert actual[key]["names"] == value["names"]
            assert_equal(actual[key]["pair"], value["pair"])
        else:
            assert_equal(actual[key], value)


def save_rank_state(dataset):
    with CheckpointManager(dataset, rank_state=["rng"]) as manager:
        manager.save(1, create_rank_state(0))
        manager.wait()
        manager.restore(state := create_rank_state(1))
    assert_rank_state(state, create_rank_state(0))


def restore_rank_state_at_another_size(dataset):
    state, initial, saved = create_rank_state(1), create_rank_state(1), create_rank_state(0)
    with pytest.raises(tidepool.InvalidArgumentError, match="'large' differs between the 3 ranks"):
        CheckpointManager(dataset).restore(state)
    assert_equal(state["large"], initial["large"])
    CheckpointManager(dataset, rank_state=["uneven"]).restore(state, source_rank=2)
    saved["large"][12345] = 12345 + 2
    assert_rank_state(state, initial | {key: saved[key] for key in ("large", "shared", "trainer")})


def save_replicated_state(dataset):
    def create_state(offset):
        mesh = init_device_mesh("cpu", (dist.get_world_size(),))
        matrix = torch.arange(3001 * 1000, dtype=torch.float32).view(3001, -1) + offset
        state = {f"small-{index}": torch.full((1000,), index + offset) for index in range(100)}
        return state | {"plain": matrix, "mesh": distribute_tensor(-matrix, mesh, [Replicate()])}

    with CheckpointManager(dataset) as manager:
        manager.save(1, create_state(0))
    # The path of a large job: shared parts and a reader group.
    loading.MAX_DIRECT_READER_COUNT = reading.MAX_DIRECT_READER_COUNT = 1
    state, expected = create_state(1), create_state(0)
    mesh = state["mesh"].device_mesh
    for each in (state, expected):
        each["plain"] = distribute_tensor(each["plain"], mesh, [Shard(1)])
    CheckpointManager(dataset).restore(state)
    assert_equal(*tree_map_only(DTensor, DTensor.to_local, (state, expected)))


def save_pipeline_stages(dataset):
    """Each pair of ranks is a stage. One rank's state gains an item between the saves."""
    rank, mesh = dist.get_rank(), init_device_mesh("cpu", (2, 2), mesh_dim_names=("pp", "dp"))

    def create_state(value):
        weight = distribute_tensor(torch.arange(9.0) + value + rank // 2, mesh["dp"], [Shard(0)])
        tied = distribute_tensor(torch.arange(5.0) + value, mesh["dp"], [Shard(0)])
        return {"model": {f"stage{rank // 2}": weight, "tied": tied, f"rank{rank}": value + rank}}

    with CheckpointManager(dataset) as manager:
        manager.save(1, create_state(1))
        expected = create_state(2)
        if rank == 3:
            expected["model"]["late"] = torch.ones(2)
        manager.save(2, expected)
        manager.wait()
        manager.restore(state := create_state(0))
    assert_equal(*tree_map_only(DTensor, DTensor.to_local, (state, expected)))


def create_stage(layer_indexes, seed, mesh=None):
    stage = nn.ModuleDict()
    for index in layer_indexes:
        torch.manual_seed(seed + index)
        stage[f"layer{index}"] = nn.Linear(4, 4) if mesh is None else create_sharded_layer(mesh)
    return stage


def create_sharded_layer(mesh):
    return fully_shard(nn.Linear(4, 4), mesh=mesh)


def save_stage_list(dataset):
    rank = dist.get_rank()
    state = {"models": [create_stage([rank], 0)], "episodes": [{"reward": 1}] * (2 - rank)}
    with CheckpointManager(dataset) as manager:
        manager.save(1, state)


def change_pipeline_stages(dataset):
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("pp", "dp"))
    stage_index = mesh.get_local_rank("pp")
    splits = [([0, 1], [2, 3]), ([0], [1, 2, 3]), ([2, 3], [0, 1]), (range(4), range(4))]

    def create_state(split, seed, stage_mesh):
        model = create_stage(split[stage_index], seed, stage_mesh)
        optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
        run_optimizer_step(model, optimizer)
        generator = torch.Generator().manual_seed(seed + dist.get_rank())
        moments = get_state_dict(model, optimizer)[1]["state"]
        return {"model": model, "moments": moments, "optimizer": optimizer, "rng": generator}

    def get_tensors(state):
        values = state["model"].state_dict(), state["moments"], state["rng"].get_state()
        return tree_map_only(DTensor, DTensor.to_local, values)

    for stage_mesh, saved_split in itertools.product([None, mesh["dp"]], [splits[0], splits[3]]):
        with CheckpointManager(dataset) as manager:
            path = manager.publish_step(1, create_state(saved_split, 0, stage_mesh)).path
        for split in (each for each in splits if each != saved_split):
            state = create_state(split, 9, stage_mesh)
            with pytest.raises(tidepool.InvalidArgumentError, match=r"moved.*'optimizer\."):
                load_checkpoint(path, state)
            del state["optimizer"]
            load_checkpoint(path, state)
            assert_equal(get_tensors(state), get_tensors(create_state(split, 0, stage_mesh)))

    def create_numbered_stage(layer_count):
        """Each stage numbers its layers from 0, so a name does not identify a layer."""
        return nn.Sequential(*create_stage(range(layer_count), stage_index).values())

    with CheckpointManager(dataset) as manager:
        manager.publish_step(1, {"model": create_numbered_stage(2 - stage_index)})
    with pytest.raises(tidepool.InvalidArgumentError, match=r"moved.*'model\.0\."):
        load_checkpoint(dataset, {"model": create_numbered_stage(1 + stage_index)})


def save_different_keys(dataset):
    rank = dist.get_rank()
    saved = {"shared": {"count": 7, "best": 3}, "list": [torch.tensor(rank)] * (2 - rank)}
    saved["own"] = {"idle": 1} if rank else {"episode": 100}
    with CheckpointManager(dataset) as manager:
        manager.save(1, saved)
    for state in ({"own": {"episode": -1}}, {"list": [torch.tensor(0), torch.tensor(0)]}):
        with pytest.raises(tidepool.InvalidArgumentError, match="saved rank 1 has no item"):
            load_checkpoint(dataset, state)
    state = {"shared": {"count": 0} if rank else {"count": 0, "best": 0}, "list": [], "own": {}}
    load_checkpoint(dataset, state)
    assert_equal(state, saved)


def save_diverged_replicas(dataset):
    mesh = init_device_mesh("cpu", (2, 2))
    weight = distribute_tensor(torch.arange(5.0), mesh, [Replicate(), Shard(0)])
    weight.to_local().add_(10 * (dist.get_rank() // 2))
    with CheckpointManager(dataset) as manager:
        manager.save(1, {"weight": weight})
    load_checkpoint(dataset, state := {"weight": torch.zeros_like(weight)})
    assert_equal(state["weight"].to_local(), weight.to_local())


def reshard_diverged_replicas(dataset):
    save_diverged_replicas(dataset)
    weight = distribute_tensor(torch.zeros(5), init_device_mesh("cpu", (4,)), [Shard(0)])
    load_checkpoint(dataset, {"weight": weight}, source_rank=0)
    assert_equal(weight.full_tensor(), torch.arange(5.0))


class FailingObject:
    def state_dict(self):
        if dist.get_rank() == 1:
            raise MemoryError("state_dict has failed")
        return {}

    def load_state_dict(self, state):
        pass


def fail_on_one_rank(dataset):
    rank, mesh = dist.get_rank(), init_device_mesh("cpu", (2,))
    with CheckpointManager(dataset) as manager:
        with pytest.raises((MemoryError, tidepool.TidepoolError), match="state_dict has failed"):
            manager.save(1, {"object": FailingObject()})
        with pytest.raises(tidepool.ConflictError, match="different steps"):
            manager.save(2 + rank, {"value": 0})
        with pytest.raises(tidepool.InvalidArgumentError, match=r"'sum'.*Partial"):
            manager.save(4, {"sum": DTensor.from_local(torch.ones(2), mesh, [Partial()])})
        uneven = torch.ones(1 + 2 * rank)
        uneven = DTensor.from_local(uneven, mesh, [Shard(0)], shape=torch.Size([4]), stride=(1,))
        with pytest.raises(tidepool.InvalidArgumentError, match="placements imply"):
            manager.save(5, {"uneven": uneven})
        manager.save(6, {"weight": torch.ones(2)})
        assert manager.wait().number == 1
        state = {"weight": torch.zeros(2 + rank)}
        with pytest.raises(tidepool.InvalidArgumentError, match=r"shape \(3,\)"):
            manager.restore(state)
        assert not state["weight"].any()


def save_with_subgroups(dataset):
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("dp", "job"))
    job = mesh["job"].get_local_rank()
    saved = distribute_tensor(torch.arange(7.0) + job, mesh["dp"], [Shard(0)])
    with CheckpointManager(f"{dataset}-{job}", process_group=mesh.get_group("dp")) as manager:
        manager.save(1, {"weight": saved})
    load_checkpoint(
        f"{dataset}-{job}", state := {"weight": torch.zeros(7)}, process_group=mesh.get_group("dp")
    )
    assert_equal(state["weight"], torch.arange(7.0) + job)


def save_plain_tensors(dataset):
    expected = {"shared": torch.arange(5), "own": dist.get_rank()}
    with CheckpointManager(dataset) as manager:
        manager.save(1, expected)
        load_checkpoint(manager.wait().path, state := {"shared": None, "own": None})
    assert_equal(state, expected)


def save_cuda_tensors(dataset):
    def create_state(seed):
        torch.manual_seed(seed)
        model = nn.Linear(3001, 1001, device="cuda")
        fully_shard(model, mesh=init_device_mesh("cuda", (dist.get_world_size(),)))
        shared, own = torch.rand(2, 9 << 20, device="cuda")
        own[-1] += dist.get_rank()
        return {"model": model.state_dict(), "shared": shared, "own": own}

    with CheckpointManager(dataset, durable_every_steps=100) as manager:
        assert manager.restore({}) is None
        manager.save(1, expected := create_state(0))
        state_size = (3002 * 1001 + (9 << 20) * (1 + dist.get_world_size())) * 4
        assert manager.wait().total_bytes == pytest.approx(state_size, rel=0.001)
        manager.restore(state := create_state(1))
    assert_equal(*tree_map_only(DTensor, DTensor.to_local, (state, expected)))


def main(case, dataset, backend):
    if backend != "gloo" and torch.cuda.is_available():
        torch.cuda.set_device(0)
    dist.init_process_group(backend)
    globals()[case](dataset)
    if backend == "gloo":
        dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])

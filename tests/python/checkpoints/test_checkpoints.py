import contextlib
import dataclasses
import gc
import mmap
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed._shard import sharded_tensor
from torch.distributed._shard.sharding_spec import ChunkShardingSpec
from torch.utils._pytree import tree_map_only

import tidepool
from tests.cluster.recovery.test_partial_restore import erase_catalog, wait_for_index
from tests.python.checkpoints.format_1_checkpoint_job import create_state as create_format_1_state
from tests.support.cluster import wait_until
from tidepool.torch import CheckpointReader, CheckpointWriter, load_checkpoint
from tidepool.torch._checkpoint import conflicts as checkpoint_conflicts

SHARDED_JOB = Path(__file__).with_name("sharded_checkpoint_job.py")
CONSISTENCY_JOB = Path(__file__).with_name("checkpoint_consistency_job.py")
ASYNC_SAVE_JOB = Path(__file__).with_name("async_save_training_job.py")
EXAMPLES_DIRECTORY = Path(__file__).parents[3] / "examples"

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def test_round_trip_of_each_kind_of_item(dataset):
    torch.manual_seed(0)
    saved = {
        "bfloat16": torch.randn(300, 5000).bfloat16(),
        "bool": torch.rand(9) > 0.5,
        "conjugate": torch.randn(4, dtype=torch.complex64).conj(),
        "converted": torch.randn(5),
        "empty": torch.zeros(0, 3),
        "parameter": torch.nn.Parameter(torch.randn(3)),
        "scalar": torch.tensor(7),
        "transposed": torch.randn(6, 7).T,
    }
    writer = CheckpointWriter(dataset, draft="step-5")
    dcp.save(saved | {"step": 5}, storage_writer=writer)
    assert (writer.published.draft, writer.published.is_checkpoint) == ("step-5", True)

    loaded = {name: torch.zeros_like(tensor) for name, tensor in saved.items()}
    loaded |= {"step": 0, "converted": torch.zeros(5, dtype=torch.float64)}
    dcp.load(loaded, storage_reader=CheckpointReader(dataset))
    torch.testing.assert_close(loaded, saved | {"step": 5}, rtol=0, atol=0, check_dtype=False)


def test_sharded_async_save_loads_at_another_world_size(client, dataset, start_ranks):
    assert [rank.wait() for rank in start_ranks(3, SHARDED_JOB, "save", dataset)] == [0] * 3
    assert [info.object_count for info in client.list_versions(dataset)] == [3 + 1]
    assert [rank.wait() for rank in start_ranks(2, SHARDED_JOB, "load", dataset)] == [0] * 2


def test_checkpoint_of_format_1_loads(client, dataset):
    with client.publish(dataset) as draft:
        draft.write_directory(Path(__file__).with_name("checkpoint_format_1"))
    expected = create_format_1_state()
    state = tree_map_only(torch.Tensor, torch.zeros_like, expected) | {"step": 0}
    dcp.load(state, storage_reader=CheckpointReader(dataset))
    torch.testing.assert_close(state, expected, rtol=0, atol=0)


def load_steps(client, dataset):
    """Returns the item "step" of each version, oldest first."""
    states = {info.path: {"step": None} for info in client.list_versions(dataset)}
    for path, state in states.items():
        dcp.load(state, storage_reader=CheckpointReader(path))
    return [state["step"] for state in states.values()]


class BlockingSavePlanner(dcp.DefaultSavePlanner):
    """Calls `wait` when its save has a draft, and before it writes."""

    def __init__(self, wait):
        super().__init__()
        self.wait = wait

    def finish_plan(self, new_plan):
        self.wait()
        return super().finish_plan(new_plan)


@pytest.mark.parametrize("draft", [None, "reused-name"])
def test_overlapping_saves_are_published_in_call_order(client, dataset, draft):
    writer = CheckpointWriter(dataset, draft=draft)
    all_started = threading.Event()
    planners = [BlockingSavePlanner(all_started.wait), None, None]
    futures = [
        dcp.async_save({"step": step}, storage_writer=writer, planner=planner)
        for step, planner in enumerate(planners)
    ]
    all_started.set()
    dcp.save({"step": 3}, storage_writer=CheckpointWriter(dataset, draft=draft))
    for future in futures:
        future.result()
    assert load_steps(client, dataset) == [0, 1, 2, 3]


def test_async_save_stores_the_state_at_its_call(dataset):
    def create_state():
        sizes = [1, 0, 3, 10 << 20, 7 << 20, 17 << 20, 5]  # Several staging blocks.
        tensors = {str(size): torch.arange(size, dtype=torch.int32) for size in sizes}
        return tensors | {"view": tensors["5"][2:], "history": [1]}

    state = create_state()
    is_modified = threading.Event()
    planner = BlockingSavePlanner(is_modified.wait)
    future = dcp.async_save(state, storage_writer=CheckpointWriter(dataset), planner=planner)
    tree_map_only(torch.Tensor, lambda tensor: tensor.fill_(-1), state)
    state["history"].append(2)
    is_modified.set()
    future.result()
    dcp.load(state, storage_reader=CheckpointReader(dataset))
    torch.testing.assert_close(state, create_state(), rtol=0, atol=0)


@pytest.mark.filterwarnings("ignore:Please use DTensor")
def test_async_save_copies_a_sharded_tensor(dataset, tmp_path, monkeypatch):
    def create_state(value):
        return {"weight": sharded_tensor.full(ChunkShardingSpec(0, ["rank:0/cpu"]), (4, 4), value)}

    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    dist.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
    try:
        state, is_modified = create_state(1.0), threading.Event()
        planner = BlockingSavePlanner(is_modified.wait)
        future = dcp.async_save(state, storage_writer=CheckpointWriter(dataset), planner=planner)
        state["weight"].local_tensor().fill_(-1)
        is_modified.set()
        future.result()
        dcp.load(state, storage_reader=CheckpointReader(dataset))
        assert state["weight"].local_tensor().equal(torch.ones(4, 4))
    finally:
        dist.destroy_process_group()


@pytest.mark.parametrize(
    ("create_view", "element_count"),
    [
        (lambda matrix: matrix[3], 100),
        (lambda matrix: matrix[:, 3], 100),
        (lambda matrix: matrix[2:4, 5:8].T.conj(), 6),
        (lambda matrix: matrix[7, 7].expand(50, 50), 1),
        (lambda matrix: matrix[:, 3].imag, 50),
        (lambda matrix: matrix[50:50], 0),
    ],
)
def test_staging_copies_only_the_elements_of_a_view(dataset, create_view, element_count):
    matrix = torch.randn(100, 100, dtype=torch.complex64)
    view = create_view(matrix)
    expected = view.clone()
    staged = CheckpointWriter(dataset).stage({"view": view})["view"]
    matrix.zero_()
    assert staged.equal(expected)
    assert staged.untyped_storage().nbytes() == element_count * matrix.itemsize


def test_staging_copies_a_column_of_a_dtype_without_a_copy_kernel(dataset):
    matrix = torch.arange(16, dtype=torch.uint8).view(4, 4)
    staged = CheckpointWriter(dataset).stage({"column": matrix.view(torch.uint4)[:, 1]})["column"]
    assert (staged.dtype, staged.view(torch.uint8).tolist()) == (torch.uint4, [1, 5, 9, 13])


def test_staging_reuses_only_the_memory_of_ended_saves(dataset):
    def stage_weight(value):
        return CheckpointWriter(dataset).stage({"weight": torch.full((1 << 20,), value)})["weight"]

    gc.collect()  # The copies of earlier tests.
    pending, ended = stage_weight(1)[-3:], stage_weight(2)
    address = ended.data_ptr()
    del ended
    placeholder = mmap.mmap(-1, 64 << 20)  # It would take the address of an unmapped block.
    assert (stage_weight(3).data_ptr(), pending.tolist()) == (address, [1, 1, 1])
    placeholder.close()


def test_staging_copies_tied_weights_once(dataset):
    weight = torch.ones(10, 10)
    staged = CheckpointWriter(dataset).stage({"input": weight, "output": weight.detach().T})
    assert staged["input"].data_ptr() == staged["output"].data_ptr() != weight.data_ptr()


def test_delayed_save_does_not_replace_a_later_one(client, dataset):
    def save_later_step():
        dcp.save({"step": 2}, storage_writer=CheckpointWriter(dataset))

    planner = BlockingSavePlanner(save_later_step)
    with pytest.raises(dcp.CheckpointException, match="ConflictError"):
        dcp.save({"step": 1}, storage_writer=CheckpointWriter(dataset), planner=planner)
    assert load_steps(client, dataset) == [2]


def patch_first_listing(monkeypatch, before=lambda: None, after=lambda: None):
    """Surrounds the next listing of versions with calls."""
    list_versions = tidepool.Client.list_versions

    def list_between_calls(*arguments):
        monkeypatch.setattr(tidepool.Client, "list_versions", list_versions)
        before()
        try:
            return list_versions(*arguments)
        finally:
            after()

    monkeypatch.setattr(tidepool.Client, "list_versions", list_between_calls)


def save_step(dataset, step, **options):
    dcp.save({"step": step}, storage_writer=CheckpointWriter(dataset), **options)


def commit_evaluation(client, dataset):
    with client.publish(dataset, base="latest") as draft:
        draft.write("evaluation.json", b"{}")


def save_as_another_job(client, dataset, directory, step):
    writer = dcp.FileSystemWriter(directory, sync_files=False)
    dcp.save({"step": step}, storage_writer=writer)
    with client.publish(dataset, is_checkpoint=True) as draft:
        draft.write_directory(directory)


def test_queued_save_does_not_replace_another_jobs(client, dataset, tmp_path):
    def start_save(step, planner=None):
        return dcp.async_save(
            {"step": step}, storage_writer=CheckpointWriter(dataset), planner=planner
        )

    def wait_for_successor():
        has_draft.set()
        is_replaced.wait(120)

    save_as_another_job(client, dataset, tmp_path / "first", 1)
    CheckpointWriter(dataset).allow_replacement()
    client.set_retention(dataset, 1)
    has_draft, is_replaced = threading.Event(), threading.Event()
    futures = [start_save(2, BlockingSavePlanner(wait_for_successor))]
    assert has_draft.wait(120)
    futures.append(start_save(3))
    save_as_another_job(client, dataset, tmp_path / "successor", 100)
    assert load_steps(client, dataset) == [100]  # A load permits only later calls.
    is_replaced.set()
    assert ["ConflictError" in str(future.exception()) for future in futures] == [True, True]
    assert load_steps(client, dataset) == [100]
    start_save(101).result()


@pytest.mark.parametrize("is_async", [False, True])
def test_save_whose_first_request_is_delayed_conflicts(start_cluster, is_async):
    cluster = start_cluster(host_count=1)
    config = cluster.client_config
    successor = (
        "import sys, torch.distributed.checkpoint as dcp, tidepool.torch as storage;"
        "writer = storage.CheckpointWriter('model', config=sys.argv[1]);"
        "dcp.save({'step': 100}, storage_writer=writer)"
    )

    def run_successor():
        subprocess.run([sys.executable, "-c", successor, config], check=True)

    save_state = (lambda **options: dcp.async_save(**options).result()) if is_async else dcp.save
    with pytest.MonkeyPatch.context() as monkeypatch:
        patch_first_listing(monkeypatch, before=run_successor)
        with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
            save_state(
                state_dict={"step": 1},
                storage_writer=CheckpointWriter("model", config=config),
            )
    dcp.load(state := {"step": 0}, storage_reader=CheckpointReader("model", config=config))
    assert state == {"step": 100}


@pytest.mark.parametrize("remedy", ["read_metadata", "allow_replacement"])
def test_job_that_loaded_nothing_replaces_no_checkpoint(client, dataset, tmp_path, remedy):
    writer = CheckpointWriter(dataset)
    save_as_another_job(client, dataset, tmp_path, 100)
    for _ in range(2):
        with pytest.raises(dcp.CheckpointException, match="allow_replacement"):
            dcp.save({"step": 1}, storage_writer=writer)
    if remedy == "read_metadata":
        CheckpointReader(dataset).read_metadata()
    else:
        writer.allow_replacement()
    save_step(dataset, 2)
    assert load_steps(client, dataset) == [100, 2]


def test_empty_dataset_stays_the_baseline(client, dataset, tmp_path):
    with pytest.raises(tidepool.NotFoundError):
        CheckpointReader(dataset)
    for step in (100, 200):
        save_as_another_job(client, dataset, tmp_path / str(step), step)
    dcp.load({"step": 0}, storage_reader=CheckpointReader(f"{dataset}@1"))
    with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
        save_step(dataset, 1)
    assert load_steps(client, dataset) == [100, 200]


@pytest.mark.parametrize("is_open", [False, True])
def test_baseline_is_that_of_the_readers_creation(client, dataset, tmp_path, is_open):
    save_as_another_job(client, dataset, tmp_path / "first", 1)
    reader = CheckpointReader(client.open(f"{dataset}@1") if is_open else f"{dataset}@1")
    save_as_another_job(client, dataset, tmp_path / "successor", 100)
    dcp.load({"step": 0}, storage_reader=reader)
    with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
        save_step(dataset, 2)
    assert load_steps(client, dataset) == [1, 100]


@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("version", ["latest", "1"])
@pytest.mark.parametrize("method", ["url", "load_checkpoint"])
def test_load_without_a_reader_establishes_the_baseline(
    client, dataset, tmp_path, method, version, has_successor
):
    for step in (1, 2):
        save_as_another_job(client, dataset, tmp_path / str(step), step)
    if method == "url":
        dcp.load({"step": 0}, checkpoint_id=f"tidepool://{dataset}@{version}")
    else:
        load_checkpoint(f"{dataset}@{version}", {"step": 0})
    commit_evaluation(client, dataset)
    if has_successor:
        save_as_another_job(client, dataset, tmp_path / "successor", 100)
    with contextlib.suppress(dcp.CheckpointException):
        save_step(dataset, 3)
    assert load_steps(client, dataset)[-1] == (100 if has_successor else 3)


def publish_weights(client, dataset, **options):
    with client.publish(dataset, **options) as draft:
        draft.write("model.safetensors", os.urandom(8))
    return draft.published


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("phase", ["write", "commit"])
def test_save_conflicts_with_a_concurrent_checkpoint_of_another_format(
    client, dataset, monkeypatch, phase, is_empty
):
    commit = tidepool.Draft.commit

    def publish_successor():
        monkeypatch.setattr(tidepool.Draft, "commit", commit)
        publish_weights(client, dataset, draft="successor", is_checkpoint=True)

    def commit_after_successor(*arguments):
        publish_successor()
        return commit(*arguments)

    if not is_empty:
        publish_weights(client, dataset, is_checkpoint=True)
    CheckpointWriter(dataset).allow_replacement()
    if phase == "commit":
        monkeypatch.setattr(tidepool.Draft, "commit", commit_after_successor)
    planner = BlockingSavePlanner(publish_successor) if phase == "write" else None
    with pytest.raises(dcp.CheckpointException, match="ConflictError"):
        save_step(dataset, 1, planner=planner)
    assert client.list_versions(dataset)[-1].draft == "successor"


def test_first_save_after_a_log_write_keeps_a_checkpoint_that_precedes_its_commit(
    client, dataset, file_system, monkeypatch
):
    commit = tidepool.Draft.commit

    def commit_after_successor(*arguments):
        monkeypatch.setattr(tidepool.Draft, "commit", commit)
        publish_weights(client, dataset, draft="successor", is_checkpoint=True)
        return commit(*arguments)

    def write_log():
        file_system.pipe(f"{dataset}/log", b"saving")
        monkeypatch.setattr(tidepool.Draft, "commit", commit_after_successor)

    with contextlib.suppress(dcp.CheckpointException):
        save_step(dataset, 1, planner=BlockingSavePlanner(write_log))
    assert client.list_versions(dataset)[-1].draft == "successor"


# With retain_count=1, any concurrent complete version fails a save that would delete it.
@pytest.mark.parametrize(
    ("retain_count", "has_successor"), [(0, False), (2, False), (0, True), (1, True)]
)
def test_commit_without_changes_does_not_fail_a_concurrent_save(
    client, dataset, retain_count, has_successor
):
    def commit_without_changes():
        if has_successor:
            publish_weights(client, dataset, is_checkpoint=True)
        client.publish(dataset, base="latest").commit()

    publish_weights(client, dataset, is_checkpoint=True)
    client.set_retention(dataset, retain_count)
    CheckpointWriter(dataset).allow_replacement()
    refusal = pytest.raises(dcp.CheckpointException, match="published a checkpoint")
    with refusal if has_successor else contextlib.nullcontext():
        save_step(dataset, 1, planner=BlockingSavePlanner(commit_without_changes))
    with client.open(dataset) as latest:
        assert (".metadata" in latest) != has_successor


def test_log_write_does_not_fail_the_first_save(client, dataset, file_system):
    file_system.pipe(f"{dataset}/log", b"started")
    planner = BlockingSavePlanner(lambda: file_system.pipe(f"{dataset}/log", b"saving"))
    save_step(dataset, 1, planner=planner)
    assert client.list_versions(dataset)[-1].is_checkpoint


def test_log_write_just_before_the_commit_does_not_fail_the_first_save(
    client, dataset, file_system, monkeypatch
):
    commit = tidepool.Draft.commit

    def commit_after_log_write(*arguments):
        monkeypatch.setattr(tidepool.Draft, "commit", commit)
        file_system.pipe(f"{dataset}/log", b"saving")
        return commit(*arguments)

    monkeypatch.setattr(tidepool.Draft, "commit", commit_after_log_write)
    save_step(dataset, 1)
    assert [info.is_checkpoint for info in client.list_versions(dataset)] == [False, True]


@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("version", ["latest", "1", "2"])
@pytest.mark.parametrize("method", ["reader", "url", "load_checkpoint"])
def test_baseline_outlasts_the_numbers_of_its_versions(
    client, dataset, tmp_path, method, version, has_successor
):
    for step in (1, 2):
        save_as_another_job(client, dataset, tmp_path / str(step), step)
    if method == "reader":
        dcp.load({"step": 0}, storage_reader=CheckpointReader(f"{dataset}@{version}"))
    elif method == "url":
        dcp.load({"step": 0}, checkpoint_id=f"tidepool://{dataset}@{version}")
    else:
        load_checkpoint(f"{dataset}@{version}", {"step": 0})
    client.set_retention(dataset, 1)
    if has_successor:
        save_as_another_job(client, dataset, tmp_path / "successor", 100)
    for _ in range(2):
        commit_evaluation(client, dataset)
    with contextlib.suppress(dcp.CheckpointException):
        save_step(dataset, 3)
    assert load_steps(client, dataset) == [100 if has_successor else 3]


@pytest.mark.parametrize("has_successor", [False, True])
def test_job_that_has_saved_replaces_only_its_own_export(client, dataset, tmp_path, has_successor):
    save_step(dataset, 1)
    client.set_retention(dataset, 1)
    if has_successor:
        save_as_another_job(client, dataset, tmp_path, 100)
    export = publish_weights(client, dataset)
    with contextlib.suppress(dcp.CheckpointException):
        save_step(dataset, 2)
    assert (client.list_versions(dataset) == [export]) == has_successor


@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("origin", ["empty", "saved", "allow_replacement"])
def test_deleted_commits_of_the_same_process_do_not_fail_a_save(
    client, dataset, tmp_path, origin, has_successor
):
    if origin == "saved":
        save_step(dataset, 1)
    elif origin == "allow_replacement":
        publish_weights(client, dataset, is_checkpoint=True)
        CheckpointWriter(dataset).allow_replacement()
    if has_successor:
        save_as_another_job(client, dataset, tmp_path, 100)
    publish_weights(client, dataset)
    client.set_retention(dataset, 1)
    commit_evaluation(client, dataset)
    for step in (2, 3):
        if has_successor:
            with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
                save_step(dataset, step)
        else:
            save_step(dataset, step)
            assert load_steps(client, dataset) == [step]


@pytest.mark.parametrize("origin", ["saved", "@latest", "@1", "@2"])
def test_outdated_job_does_not_replace_its_successors_checkpoint(client, dataset, tmp_path, origin):
    for step in (1, 2):
        save_as_another_job(client, dataset, tmp_path / str(step), step)
    if origin == "saved":
        CheckpointWriter(dataset).allow_replacement()
        save_step(dataset, 3)
    else:
        dcp.load({"step": 0}, storage_reader=CheckpointReader(dataset + origin))
    save_as_another_job(client, dataset, tmp_path / "successor", 100)
    dcp.load({"step": 0}, storage_reader=CheckpointReader(f"{dataset}@1"))
    for _ in range(2):
        with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
            save_step(dataset, 4)
    CheckpointReader(dataset).read_metadata()
    save_step(dataset, 5)
    assert load_steps(client, dataset)[-2:] == [100, 5]


@pytest.mark.parametrize("is_checkpoint", [False, True])
def test_refused_save_has_a_remedy_if_latest_has_no_metadata(
    client, dataset, tmp_path, is_checkpoint
):
    save_step(dataset, 1)
    if not is_checkpoint:
        save_as_another_job(client, dataset, tmp_path, 100)
    with client.publish(dataset, is_checkpoint=is_checkpoint) as draft:
        draft.write("model.safetensors", b"weights")
    with pytest.raises(dcp.CheckpointException, match=r"neither saved.*allow_replacement"):
        save_step(dataset, 2)
    CheckpointWriter(dataset).allow_replacement()
    save_step(dataset, 2)
    assert client.list_versions(dataset)[-1].number == draft.published.number + 1


def test_job_that_loaded_nothing_does_not_replace_its_successors_export(client, dataset, tmp_path):
    save_as_another_job(client, dataset, tmp_path, 100)
    client.set_retention(dataset, 1)
    export = publish_weights(client, dataset)
    with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
        save_step(dataset, 1)
    assert client.list_versions(dataset) == [export]


def test_outdated_job_does_not_replace_an_uploaded_checkpoint(
    client, file_system, dataset, tmp_path
):
    save_step(dataset, 1)
    file_system.pipe(f"{dataset}/log.txt", b"step 1")
    save_step(dataset, 2)
    dcp.save({"step": 100}, checkpoint_id=tmp_path)
    file_system.put(f"{tmp_path}/", f"{dataset}/", recursive=True)
    assert client.list_versions(dataset)[-1].is_partial
    with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
        save_step(dataset, 3)


def test_forked_child_does_not_replace_the_successors_checkpoint(client, dataset, tmp_path):
    def save_in_child():
        with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
            save_step(dataset, 2)
        CheckpointWriter(dataset).allow_replacement()
        save_step(dataset, 3)

    save_as_another_job(client, dataset, tmp_path / "first", 1)
    CheckpointReader(dataset).read_metadata()
    save_as_another_job(client, dataset, tmp_path / "successor", 100)
    child = multiprocessing.get_context("fork").Process(target=save_in_child)
    child.start()
    child.join()
    assert (child.exitcode, load_steps(client, dataset)) == (0, [1, 100, 3])


def test_forked_child_replaces_only_its_parents_checkpoint_after_a_log_write(
    client, dataset, file_system
):
    save_step(dataset, 1)
    exit_codes = []
    for step in (2, 3):
        file_system.pipe(f"{dataset}/log", b"text")
        child = multiprocessing.get_context("fork").Process(target=save_step, args=(dataset, step))
        child.start()
        child.join()
        exit_codes.append(child.exitcode)
    assert (exit_codes, load_steps(client, dataset)) == ([0, 1], [1, 1, 2, 2])


@pytest.mark.parametrize("node_index", [0, 1])
def test_first_save_after_allow_replacement_survives_a_paused_metadata_node(
    start_cluster, tmp_path, node_index
):
    cluster = start_cluster(host_count=1)
    save_as_another_job(tidepool.connect(cluster.client_config), "model", tmp_path, 1)
    node = cluster.get_processes("meta")[node_index]
    node.pause()
    try:
        writer = CheckpointWriter("model", config=cluster.client_config)
        writer.allow_replacement()
        dcp.save({"step": 2}, storage_writer=writer)
    finally:
        node.resume()
    assert writer.published.number == 2


def test_job_that_resumes_from_an_earlier_version_saves(client, dataset, tmp_path):
    for step in (1, 2):
        save_as_another_job(client, dataset, tmp_path / str(step), step)
    dcp.load({"step": 0}, storage_reader=CheckpointReader(f"{dataset}@1"))
    save_step(dataset, 3)
    client.delete_version(f"{dataset}@3")
    client.delete_version(f"{dataset}@2")
    save_step(dataset, 4)
    assert load_steps(client, dataset) == [1, 4]


def test_outdated_job_does_not_replace_a_checkpoint_with_a_lower_number(start_cluster, tmp_path):
    source, backup = tmp_path / "source", tmp_path / "backup"
    cluster = start_cluster("--source", source, host_count=0)
    cluster.publish("other", {"key": b"content"})
    wait_for_index(source)
    cluster.stop("--only", "meta")
    shutil.copytree(source, backup)
    cluster.start()
    for _ in range(5):  # The restore loses them, so the next range of numbers is lower.
        cluster.run("recover")
    writer = CheckpointWriter("model", config=cluster.client_config)
    dcp.save({"step": 1}, storage_writer=writer)
    erase_catalog(cluster)
    shutil.rmtree(source)
    shutil.copytree(backup, source)
    cluster.start()
    cluster.run("recover")
    save_as_another_job(tidepool.connect(cluster.client_config), "model", tmp_path / "local", 100)
    assert cluster.list_versions("model")[-1] < writer.published.number
    with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
        dcp.save({"step": 2}, storage_writer=writer)


def test_job_saves_after_the_deletion_of_its_loaded_checkpoint(client, dataset, tmp_path):
    for step in (1, 2):
        save_as_another_job(client, dataset, tmp_path / str(step), step)
    dcp.load({"step": 0}, storage_reader=CheckpointReader(dataset))
    save_step(dataset, 3)
    for number in (3, 2):
        client.delete_version(f"{dataset}@{number}")
    save_step(dataset, 4)
    assert load_steps(client, dataset) == [1, 4]


def test_commit_without_a_reply_does_not_fail_the_queued_save(client, dataset, monkeypatch):
    commit, errors = tidepool.Draft.commit, [tidepool.TidepoolError("the reply was lost")]

    def lose_first_reply(*arguments):
        published = commit(*arguments)
        if errors:
            raise errors.pop()
        return published

    monkeypatch.setattr(tidepool.Draft, "commit", lose_first_reply)
    is_queued, writer = threading.Event(), CheckpointWriter(dataset)
    planner = BlockingSavePlanner(is_queued.wait)
    first = dcp.async_save({"step": 1}, storage_writer=writer, planner=planner)
    second = dcp.async_save({"step": 2}, storage_writer=writer)
    is_queued.set()
    assert "the reply was lost" in str(first.exception())
    second.result()
    assert load_steps(client, dataset) == [1, 2]


class DelayedDraftPlanner(dcp.DefaultSavePlanner):
    """Runs `action` between the call of a save and its draft."""

    def __init__(self, action):
        super().__init__()
        self._action = action

    def create_local_plan(self):
        self._action()
        return super().create_local_plan()


@pytest.mark.parametrize("origin", ["saved", "loaded", "unread"])
def test_commit_of_another_key_does_not_fail_a_pending_save(client, dataset, tmp_path, origin):
    save_as_another_job(client, dataset, tmp_path, 0)
    if origin == "loaded":
        assert load_steps(client, dataset) == [0]
    else:
        CheckpointWriter(dataset).allow_replacement()
    if origin == "saved":
        save_step(dataset, 1)
    client.set_retention(dataset, 1)
    planner = DelayedDraftPlanner(lambda: commit_evaluation(client, dataset))
    dcp.save({"step": 2}, storage_writer=CheckpointWriter(dataset), planner=planner)
    assert load_steps(client, dataset)[-1] == 2


@pytest.mark.parametrize("phase", ["first_request", "first_reply", "staging"])
def test_commit_of_another_key_does_not_fail_a_first_save(
    client, dataset, tmp_path, monkeypatch, phase
):
    pending_phases = {phase}

    def commit_once(current_phase):
        if current_phase in pending_phases:
            pending_phases.clear()
            commit_evaluation(client, dataset)

    class CommittingValue:
        def __deepcopy__(self, _memo):
            commit_once("staging")
            return 1

    save_as_another_job(client, dataset, tmp_path, 0)
    client.set_retention(dataset, 1)
    patch_first_listing(
        monkeypatch, lambda: commit_once("first_request"), lambda: commit_once("first_reply")
    )
    CheckpointWriter(dataset).allow_replacement()
    dcp.async_save({"step": CommittingValue()}, storage_writer=CheckpointWriter(dataset)).result()
    assert load_steps(client, dataset) == [1]


def test_async_save_returns_while_its_first_request_is_pending(client, dataset, monkeypatch):
    has_returned = threading.Event()
    outcome = Future()
    patch_first_listing(monkeypatch, before=lambda: outcome.set_result(has_returned.wait(120)))
    future = dcp.async_save({"step": 1}, storage_writer=CheckpointWriter(dataset))
    has_returned.set()
    future.result()
    assert outcome.result()
    assert load_steps(client, dataset) == [1]


def test_pending_save_does_not_replace_a_published_directory(client, dataset, tmp_path):
    def publish_successor():
        dcp.save({"step": 200}, checkpoint_id=tmp_path)
        with client.publish(dataset) as draft:
            draft.write_directory(tmp_path)

    planner = DelayedDraftPlanner(publish_successor)
    with pytest.raises(dcp.CheckpointException, match="neither saved nor loaded"):
        dcp.save({"step": 100}, storage_writer=CheckpointWriter(dataset), planner=planner)
    assert load_steps(client, dataset) == [200]


def test_exception_of_a_signal_handler_leaves_async_save(client, dataset):
    class InterruptingValue:
        def __reduce__(self):
            signal.raise_signal(signal.SIGUSR1)

    def raise_timeout(_number, _frame):
        raise TimeoutError

    previous_handler = signal.signal(signal.SIGUSR1, raise_timeout)
    try:
        with pytest.raises(TimeoutError):
            dcp.async_save({"step": InterruptingValue()}, storage_writer=CheckpointWriter(dataset))
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    dcp.save({"step": 2}, storage_writer=CheckpointWriter(dataset))
    assert load_steps(client, dataset) == [2]


@pytest.mark.parametrize(
    "function", [threading.Thread.start, ThreadPoolExecutor.submit, Future.add_done_callback]
)
def test_signal_handler_saves_while_async_save_starts_its_thread(client, dataset, function):
    def interrupt_async_save(frame, event, _argument):
        if event == "return" and frame.f_code is function.__code__:
            sys.setprofile(None)
            signal.raise_signal(signal.SIGUSR1)

    save_step(dataset, 1)
    previous_handler = signal.signal(signal.SIGUSR1, lambda *_: save_step(dataset, 3))
    sys.setprofile(interrupt_async_save)
    try:
        dcp.async_save({"step": 2}, storage_writer=CheckpointWriter(dataset)).result()
    finally:
        sys.setprofile(None)
        signal.signal(signal.SIGUSR1, previous_handler)
    assert load_steps(client, dataset) == [1, 2, 3]


def test_pending_save_does_not_hide_the_version_of_its_name(file_system, dataset):
    lookups = []

    class LookupPlanner(dcp.DefaultSavePlanner):
        def resolve_data(self, write_item):
            lookups.append(file_system.exists(f"{dataset}@last/.metadata"))
            return super().resolve_data(write_item)

    for step in range(2):
        writer = CheckpointWriter(dataset, draft="last")
        dcp.save({"step": step}, storage_writer=writer, planner=LookupPlanner())
    assert lookups == [False, True]


@pytest.mark.parametrize(
    "scenario",
    [
        "failed_staging",
        "failed_write",
        "skipped_call",
        "process_order",
        "unconfirmed_commit",
        "shared_stager",
        "pending_collective",
        "replaced_load",
    ],
)
def test_ranks_agree_on_the_step(dataset, start_ranks, scenario):
    assert [rank.wait() for rank in start_ranks(2, CONSISTENCY_JOB, scenario, dataset)] == [0, 0]


def test_overlapping_saves_keep_their_checkpoint_ids(client, dataset):
    writer = CheckpointWriter(dataset)
    futures = [
        dcp.async_save({"step": step}, storage_writer=writer, checkpoint_id=f"{dataset}-{step}")
        for step in range(3)
    ]
    for step, future in enumerate(futures):
        future.result()
        assert load_steps(client, f"{dataset}-{step}") == [step]


def test_of_two_threads_that_share_a_writer_one_conflicts(client, dataset):
    writer = CheckpointWriter(dataset)
    barrier = threading.Barrier(2, timeout=120)

    def save_step(step):
        dcp.save({"step": step}, storage_writer=writer, planner=BlockingSavePlanner(barrier.wait))

    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(save_step, step) for step in range(2)]
    (saved_step,) = load_steps(client, dataset)
    assert futures[saved_step].exception() is None
    assert "ConflictError" in str(futures[1 - saved_step].exception())


def test_unsupported_torch_is_refused():
    script = "import torch; torch.__version__ = '2.9.1+cu128'; import tidepool.torch"
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert "requires PyTorch 2.10 or later, found 2.9.1+cu128" in result.stderr


def test_failed_save_publishes_nothing(client, dataset):
    state = {"valid": torch.ones(3), "without_data": torch.ones(3, device="meta")}
    with pytest.raises(dcp.CheckpointException):
        dcp.save(state, storage_writer=CheckpointWriter(dataset))
    with pytest.raises(tidepool.NotFoundError):
        CheckpointReader(dataset)


def test_ranks_with_different_versions_are_refused(dataset):
    plans = []
    for step in range(2):
        dcp.save({"step": step}, storage_writer=CheckpointWriter(dataset))
        reader = CheckpointReader(f"{dataset}@latest")
        plans.append(reader.prepare_local_plan(dcp.LoadPlan([])))
    with pytest.raises(tidepool.ConflictError, match=r"@1.*@2"):
        reader.prepare_global_plan(plans)


@pytest.mark.parametrize(
    ("ranks", "expected_groups"),
    [
        # Hosts with several ranks, and one without a node.
        (
            [("a", "left"), ("a", "right"), ("b", "right"), ("b", "left"), (None, "left")],
            [["a", "b"], None, ["a", "b"], None, None],
        ),
        # A small item of one rank does not split a group, and a small shared one forms none.
        ([("a", "left step"), ("b", "left")], [["a", "b"], ["a", "b"]]),
        ([("a", "left step"), ("b", "right step")], [["a"], ["b"]]),
        # Only some hosts share a large item.
        (
            [("a", "left right"), ("b", "left right"), ("c", "left")],
            [["a", "b"], ["a", "b"], ["a", "b", "c"]],
        ),
    ],
)
def test_hosts_that_read_the_same_slices_form_a_group(dataset, ranks, expected_groups):
    state = {"left": torch.ones(100), "right": torch.ones(100), "step": torch.ones(1)}
    dcp.save(state, storage_writer=CheckpointWriter(dataset))
    reader = CheckpointReader(dataset)

    def create_plan(node_name, keys):
        planner = dcp.DefaultLoadPlanner()
        planner.set_up_planner({key: state[key] for key in keys.split()}, reader.read_metadata())
        plan = reader.prepare_local_plan(planner.create_local_plan())
        assert plan.storage_data.node_name is not None
        return dataclasses.replace(
            plan, storage_data=plan.storage_data._replace(node_name=node_name)
        )

    plans = reader.prepare_global_plan([create_plan(*rank) for rank in ranks])
    assert [plan.storage_data for plan in plans] == expected_groups


def test_file_system_checkpoint_loads_through_fsspec(client, dataset, tmp_path):
    dcp.save({"weights": torch.arange(100_000)}, checkpoint_id=tmp_path)
    with client.publish(dataset) as draft:
        draft.write_directory(tmp_path)
    state = {"weights": torch.zeros(100_000, dtype=torch.int64)}
    dcp.load(state, checkpoint_id=f"tidepool://{dataset}@1")
    assert state["weights"].equal(torch.arange(100_000))


@pytest.mark.parametrize(
    "script",
    [EXAMPLES_DIRECTORY / "train_language_model.py", ASYNC_SAVE_JOB],
    ids=["manager", "async_save"],
)
def test_killed_training_job_resumes_with_identical_losses(client, dataset, start_ranks, script):
    # A corpus this small makes the job cross several epoch boundaries.
    corpus_files = sorted(EXAMPLES_DIRECTORY.glob("*.py")) * 2
    publish = [sys.executable, EXAMPLES_DIRECTORY / "publish_corpus.py", "--dataset", dataset]
    subprocess.run([*publish, *corpus_files], check=True)

    def start_training(name, step_count):
        arguments = f"--corpus {dataset} --checkpoints {dataset}-{name} --step-count {step_count}"
        return start_ranks(2, script, "--checkpoint-interval", 5, *arguments.split())

    def read_output(ranks):
        lines = [line for line in ranks[0].stdout if line.startswith(("restored ", "step "))]
        assert [rank.wait() for rank in ranks] == [0, 0]
        return lines

    # Step 11 starts after the checkpoint of step 5 is published, and during that of step 10.
    killed_ranks = start_training("restarted", step_count=10**6)
    assert any(line.startswith("step 11 ") for line in killed_ranks[0].stdout)
    for rank in killed_ranks:
        os.killpg(rank.pid, signal.SIGKILL)
    step_count = 30 + len(killed_ranks[0].stdout.readlines())

    jobs = [start_training(name, step_count) for name in ("restarted", "uninterrupted")]
    (restore_message, *losses), expected_losses = map(read_output, jobs)
    assert restore_message.startswith("restored")
    assert losses == expected_losses[int(restore_message.split()[-1]) :]
    assert float(losses[-1].split()[-1]) < 0.7 * float(expected_losses[0].split()[-1])
    wait_until(lambda: not client.list_pins(dataset))


@pytest.mark.parametrize("is_async", [False, True])
def test_save_during_a_metadata_outage_is_retryable(start_cluster, is_async):
    cluster = start_cluster("--set", "client.metadata_timeout=200ms", host_count=1)
    cluster.stop("--only", "meta")
    writer = CheckpointWriter("checkpoints", config=cluster.client_config)
    save_state = (lambda **options: dcp.async_save(**options).result()) if is_async else dcp.save
    with pytest.raises(dcp.CheckpointException) as raised:
        save_state(state_dict={"weight": torch.ones(3)}, storage_writer=writer)
    assert isinstance(raised.value.failures[0][0], tidepool.RetryableError)


def test_abort_of_a_refused_save_times_out_during_a_metadata_outage(start_cluster, monkeypatch):
    cluster = start_cluster("--set", "client.metadata_timeout=1h", host_count=1)

    def refuse_save_and_stop_service(_):
        cluster.stop("--only", "meta")
        raise tidepool.ConflictError("another process published")

    monkeypatch.setattr(
        checkpoint_conflicts.ConflictCheck,
        "require_known_checkpoint",
        refuse_save_and_stop_service,
    )
    writer = CheckpointWriter("checkpoints", config=cluster.client_config)
    future = dcp.async_save({"step": 1}, storage_writer=writer)
    try:
        error = future.exception(timeout=120)
    finally:
        cluster.start("--only", "meta")
    assert isinstance(error.failures[0][0], tidepool.ConflictError)

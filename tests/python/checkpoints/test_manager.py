"""`CheckpointManager` in one process. The cases for CUDA are skipped without a GPU."""

import contextlib
import copy
import enum
import json
import random
import signal
import subprocess
import sys
import threading
from collections import Counter, OrderedDict, UserDict, defaultdict, namedtuple
from pathlib import Path

import pytest
import torch
import torch.distributed.checkpoint as dcp
from safetensors.torch import load_file
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save
from torch.utils._pytree import tree_map_only

import tidepool
from tests.python.checkpoints.format_1_checkpoint_job import create_state as create_format_1_state
from tests.python.checkpoints.manager_job import (
    assert_equal,
    assert_trained_state,
    create_trained_state,
)
from tests.python.checkpoints.test_checkpoint_equivalence import DTYPES, LAYOUTS, WrapperTensor
from tidepool.snapshots import SnapshotJob
from tidepool.torch import (
    CheckpointManager,
    CheckpointReader,
    CheckpointWriter,
    RestoredCheckpoint,
    export,
    load_checkpoint,
)
from tidepool.torch._manager import fingerprints, host_memory, reading, staging
from tidepool.torch._manager.boxes import Box

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
needs_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
on_each_device = pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=needs_gpu)])


def save_state(dataset, state, step=1):
    with CheckpointManager(dataset) as manager:
        manager.save(step, state)


def get_bytes(tensor):
    return host_memory.view_bytes(tensor).cpu()


@on_each_device
@pytest.mark.parametrize("buffer_size", [16 << 20, 256])
def test_round_trip_of_each_dtype_and_layout(dataset, device, buffer_size, monkeypatch):
    def create_state(seed):
        generator = torch.Generator().manual_seed(seed)
        state = {}
        for dtype in DTYPES:
            limit, shape = 2 if dtype is torch.bool else 100, (5, 6, 7 * dtype.itemsize)
            for name, create_view in LAYOUTS.items():
                content = torch.randint(limit, shape, dtype=torch.uint8, generator=generator)
                view = create_view(content.to(device).view(dtype))
                state[f"{dtype}-{name}"] = view.clone() if seed and name == "expanded" else view
        return state

    monkeypatch.setattr(reading, "_BUFFER_SIZE", buffer_size)
    save_state(dataset, expected := create_state(0))
    CheckpointManager(dataset).restore(state := create_state(1))
    assert_equal(*tree_map_only(torch.Tensor, get_bytes, (state, expected)))


@on_each_device
def test_large_tied_and_unusual_tensors(dataset, device):
    def create_state(value):
        large = torch.arange(9 << 20, dtype=torch.int32, device=device).view(1024, -1) + value
        return {
            "large": large,
            "tied": large,
            "transposed": (large * 2).T,
            "parameter": torch.nn.Parameter(torch.full((3,), value / 2, device=device)),
            "sparse": (torch.eye(3) * value).to_sparse(),
            "wrapper": WrapperTensor(torch.full((4,), value, device=device)),
            "nibbles": torch.full((6, 4), value, dtype=torch.uint8).view(torch.uint4)[:, 1:],
        }

    save_state(dataset, expected := create_state(1))
    load_checkpoint(dataset, state := create_state(2))
    for each in (state, expected):
        each.update(wrapper=each["wrapper"].inner, nibbles=each["nibbles"].view(torch.uint8))
    assert_equal(state, expected)


@needs_gpu
def test_save_and_restore_follow_the_kernels_of_the_current_stream(dataset):
    weight, matrix = torch.zeros(1 << 24, device="cuda"), torch.randn(8192, 8192, device="cuda")
    torch.cuda.synchronize()

    def fill_late(value):
        for _ in range(20):
            matrix @ matrix
        weight.fill_(value)

    with CheckpointManager(dataset) as manager, torch.cuda.stream(torch.cuda.Stream()):
        for step in range(1, 6):
            fill_late(step)
            manager.save(step, {"weight": weight})
            weight.fill_(-1)
        manager.wait()
        for step in range(1, 6):
            fill_late(-2)
            load_checkpoint(f"{dataset}@step-{step}", {"weight": weight})
            assert (weight == step).all()


@on_each_device
def test_device_hash_depends_on_each_bit_and_position_only(device, monkeypatch):
    monkeypatch.setattr(fingerprints, "_BATCH_SIZE", 8192)
    generator = torch.Generator().manual_seed(0)
    original = torch.randint(256, (20_001,), dtype=torch.uint8, generator=generator).to(device)
    variants = [original, original.roll(1024), original.roll(4), original[:5], original[1:1025]]
    for position in (0, 3, 1027, 8191, 8192, 20_000):
        for other in (None, 7, 1031):  # Two sign bits cancel each other in a plain sum.
            variants.append(changed := original.clone())
            changed[[position] if other is None else [position, other]] ^= 0x80
    hashes = fingerprints.hash_on_device(variants)
    assert len(set(hashes)) == len(variants)
    assert hashes == [fingerprints.hash_on_device([each.clone()])[0] for each in variants]


def test_boxes_of_a_range_have_exactly_its_elements():
    generator = random.Random(0)
    for _ in range(300):
        shape = tuple(generator.randint(1, 4) for _ in range(generator.randint(1, 4)))
        box = Box(tuple(generator.randint(0, 3) for _ in shape), shape)
        elements = torch.arange(box.element_count).view(shape)
        start, stop = sorted(generator.sample(range(box.element_count + 1), 2))
        parts = [reading._select_box(elements, box, part) for part in box.split_range(start, stop)]
        assert torch.cat([part.flatten() for part in parts]).tolist() == list(range(start, stop))


def test_restore_adds_the_items_that_a_new_state_lacks(dataset):
    history = {"losses": [torch.ones(2), {"a": 1}], "best": {3: 0.5}, "empty": {}, (1, 2): None}
    saved = {"nested": history, "plain": {key: history[key] for key in list(history)[:3]}}
    save_state(dataset, create_trained_state("ddp") | saved | {"other": 1})
    state = create_trained_state("ddp", seed=1, step_count=0)
    state |= {"nested": None, "plain": {"losses": [], "best": None}}
    assert CheckpointManager(dataset).restore(state).step == 1
    assert_trained_state(state, "ddp")
    assert_equal({key: state[key] for key in state.keys() - {"model", "optimizer"}}, saved)

    load_checkpoint(dataset, state := {"plain": {"best": {3: 0}}}, strict=False)
    assert state == {"plain": {"best": {3: 0.5}}}


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"weight": torch.zeros(4)}, r"shape \(4,\), but was saved as .* \(3,\)"),
        ({"weight": torch.zeros(3).half()}, "float16"),
        ({"weight": torch.empty(3, device="meta")}, "'weight'.*no memory"),
        ({"step": torch.zeros(())}, "saved as a value other than a tensor"),
        ({"new": 0}, "no item 'new'"),
        ({"a.b": 0, "a": {"b": 0}}, "two items with the name 'a.b'"),
    ],
)
def test_mismatching_state_is_refused_before_any_change(dataset, changes, message):
    save_state(dataset, {"bias": torch.ones(2), "weight": torch.ones(3), "step": 1})
    manager, state = CheckpointManager(dataset), {"bias": torch.zeros(2)} | changes
    with pytest.raises(tidepool.InvalidArgumentError, match=message):
        manager.restore(state)
    assert not state["bias"].any()
    with pytest.raises(tidepool.InvalidArgumentError, match="restore is in progress or has failed"):
        manager.save(2, state)
    manager.restore(state := {"weight": torch.zeros(3).double()}, strict=False)
    assert_equal(state["weight"], torch.ones(3).double())


def test_error_of_a_stateful_object_skips_no_checkpoint(dataset):
    class OtherCorpus(torch.nn.Module):
        def load_state_dict(self, _):
            raise tidepool.MalformedDataError("the loader has another corpus")

    with CheckpointManager(dataset, durable_every_steps=100) as manager:
        manager.save(1, {"loader": torch.nn.Module()})
        manager.wait_for_snapshot()
    with pytest.raises(tidepool.MalformedDataError, match="another corpus"):
        CheckpointManager(dataset).restore({"loader": OtherCorpus()})
    assert CheckpointManager(dataset).restore({}) == RestoredCheckpoint(step=1, version=None)


def test_wait_after_a_restore_returns_only_a_version_of_that_state(dataset):
    with CheckpointManager(dataset, durable_every_steps=100) as manager:
        manager.save(1, {"value": 1})
        manager.wait()
        manager.restore({})
        assert manager.wait().number == 1
        manager.save(1, {"value": 2})
        manager.wait_for_snapshot()
        manager.restore({})
        with pytest.raises(tidepool.NotFoundError, match="durable=True"):
            manager.wait()


def test_wait_after_a_failed_save(dataset, monkeypatch):
    with CheckpointManager(dataset, durable_every_steps=100) as manager:
        manager.save(1, {"value": 1})
        with pytest.raises(TypeError, match="pickle"):
            manager.save(2, {"value": threading.Lock()})
        assert manager.wait().draft == "step-1"
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(staging.RankObjects, "copy_into", lambda *_: 1 / 0)
            manager.save(2, {"value": 2})
        with pytest.raises(tidepool.ConflictError, match="step 2 has failed"):
            manager.wait()
        assert manager.publish_step(2, {"value": 2}) == manager.publish_step(2, {"value": 2})
        assert manager.wait().draft == "step-2"


def test_restore_of_an_older_version_deletes_nothing_before_it_succeeds(client, dataset):
    with CheckpointManager(dataset, durable_every_steps=100) as manager:
        for step in (1, 2, 3, 4):
            manager.wait_for_snapshot()
            manager.save(step, {"weight": torch.ones(2)}, durable=step < 4)
        assert manager.wait_for_snapshot() == 4
    with CheckpointManager(dataset, retain_count=1) as manager:
        with pytest.raises(tidepool.InvalidArgumentError, match="shape"):
            manager.restore({"weight": torch.ones(3)}, version=1)
        assert manager.restore({}).step == 4
        manager.restore({}, version=1)
        assert manager.wait().number == 1
    assert len(client.list_versions(dataset)) == 3
    assert CheckpointManager(dataset).restore({}).step == 3


class Split(enum.StrEnum):
    TRAIN = "train"

    __str__ = enum.Enum.__str__  # As for a subclass of `str` and `Enum`.
    __format__ = enum.Enum.__format__


def test_containers_keep_their_type_order_and_length(dataset):
    saved = {
        "existing": OrderedDict(z=1, a=torch.tensor(2)),
        "new": {"counts": Counter(b=2, a=1), "lists": defaultdict(list, {2: [1], 10: [], 1: [3]})},
        "losses": [torch.tensor(1), None],
        "pair": (torch.tensor(3), 4),
        "seen": {Split.TRAIN: 5},
        "type": torch.optim.AdamW,
    }
    save_state(dataset, saved)
    state = {"existing": OrderedDict(a=torch.tensor(0), z=0), "losses": [9, 9, 9]}
    state |= {"new": None, "pair": (0, 0, 0), "seen": {Split.TRAIN: 0}, "type": None}
    load_checkpoint(dataset, state)
    assert {key: repr(state[key]) for key in saved} == {key: repr(saved[key]) for key in saved}


Transition = namedtuple("Transition", ["observation", "action"])


def test_restore_creates_named_tuples(dataset):
    saved = {
        "best": torch.arange(5.0).topk(2),
        "buffer": [Transition(torch.full((2,), index), index) for index in range(3)],
        "last": Transition(torch.ones(2), torch.zeros(2)),
        "packed": torch.nn.utils.rnn.pack_sequence([torch.ones(2, 1)]),
    }
    save_state(dataset, saved)
    state = {"best": None, "buffer": [], "last": Transition(None, None), "packed": None}
    load_checkpoint(dataset, state)
    assert repr(state) == repr(saved)


def test_empty_container_at_two_paths_gets_both_values(dataset):
    saved = {"dicts": [{"a": 1}, {"a": 2}], "lists": {"a": [torch.ones(1)], "b": [torch.zeros(1)]}}
    save_state(dataset, saved)
    shared_list = []
    state = {"dicts": [{}] * 2, "lists": {"a": shared_list, "b": shared_list}}
    load_checkpoint(dataset, state)
    assert_equal(state, saved)


def test_objects_in_a_tuple_are_filled_in_place(dataset):
    saved, state = create_trained_state("ddp"), create_trained_state("ddp", seed=1, step_count=0)
    save_state(dataset, {"all": (*saved.values(), 7)})
    load_checkpoint(dataset, loaded := {"all": (*state.values(), 0)})
    assert_trained_state(state, "ddp")
    assert loaded == {"all": (*state.values(), 7)}
    with pytest.raises(tidepool.InvalidArgumentError, match="keys must be str or int"):
        save_state(dataset, {"models": {(1, 2): saved["model"]}})


def test_tied_tensor_refuses_two_values(dataset):
    save_state(dataset, {"best": torch.ones(3), "last": torch.zeros(3)})
    with pytest.raises(tidepool.InvalidArgumentError, match="'best' and 'last' are one tensor"):
        load_checkpoint(dataset, dict.fromkeys(["best", "last"], torch.zeros(3)))


def test_load_that_is_not_strict_converts_a_model_and_omits_moments(dataset):
    save_state(dataset, saved := create_trained_state("ddp"))
    with torch.inference_mode():
        state = create_trained_state("ddp", seed=1, step_count=0)
        state["model"].bfloat16()
        load_checkpoint(dataset, state, strict=False)
    assert_equal(state["model"].state_dict(), saved["model"].bfloat16().state_dict())
    assert not state["optimizer"].state


def test_restore_reserves_the_memory_of_the_first_save(dataset, monkeypatch):
    reserved_sizes = []
    monkeypatch.setattr(SnapshotJob, "reserve", lambda _, size: reserved_sizes.append(size))
    model = torch.nn.Linear(512, 512)
    for step in (1, 2):  # The first job's optimizer has no moments yet.
        state = {"model": model, "optimizer": torch.optim.AdamW(model.parameters())}
        with CheckpointManager(dataset) as manager:
            manager.restore(state)
            model(torch.ones(512)).sum().backward()
            state["optimizer"].step()
            with tidepool.open(manager.publish_step(step, state).path) as version:
                assert 1 <= reserved_sizes[step - 1] / version.info.total_bytes < 1.1


@pytest.mark.filterwarnings("ignore:'set_vital' is deprecated")
def test_sampler_epoch_that_is_set_after_a_restore_applies(dataset):
    """A `StatefulDataLoader` begins its pass in `state_dict`."""
    loader_class = pytest.importorskip("torchdata.stateful_dataloader").StatefulDataLoader
    sampler = torch.utils.data.DistributedSampler(range(8), num_replicas=1, rank=0)
    samples = []
    for step in range(4):
        sampler.set_epoch(0)
        state = {"loader": loader_class(range(8), batch_size=2, sampler=sampler)}
        with CheckpointManager(dataset) as manager:
            manager.restore(state)
            sampler.set_epoch(1)
            samples += next(iter(state["loader"])).tolist()
            manager.save(step, state)
    assert samples == list(sampler)


def test_restore_without_a_checkpoint_calls_no_method_of_the_program(dataset):
    class SteppingOptimizer(torch.optim.SGD):
        def state_dict(self):
            calls.append("state_dict")  # `get_state_dict` would run a first step here.
            return super().state_dict()

    calls = []
    with CheckpointManager(dataset) as manager:
        assert manager.restore({"optimizer": SteppingOptimizer([torch.ones(1)])}) is None
    assert not calls


def test_save_notices_a_change_of_a_tensor_since_the_previous_one(dataset):
    with CheckpointManager(dataset) as manager:
        manager.save(0, {"weight": (weight := torch.ones(6))})
        for value in (weight.view(2, 3), weight.view(2, 3).view(torch.int32), weight[:2], weight):
            manager.save(1, {"weight": value})
            load_checkpoint(manager.wait().path, state := {"weight": None})
            assert_equal(state["weight"], value)
        weight.untyped_storage().resize_(8)
        with pytest.raises(tidepool.InvalidArgumentError, match="no memory"):
            manager.save(2, {"weight": weight})


def test_intervals_and_retention(client, dataset):
    options = {"snapshot_every_steps": 10, "durable_every_steps": 30, "retain_count": 2}
    with CheckpointManager(dataset, **options) as manager:
        assert manager.restore({}) is None
        with pytest.raises(tidepool.NotFoundError):
            manager.wait()
        saved_steps = [step for step in range(3, 100, 4) if manager.save(step, {"step": step})]
        assert saved_steps == [11, 23, 31, 43, 51, 63, 71, 83, 91]
        assert manager.save(101, {"step": 101}, durable=True)
        assert (manager.wait().number, manager.wait().draft) == (4, "step-101")
    assert [info.draft for info in client.list_versions(dataset)] == ["step-91", "step-101"]
    assert CheckpointManager(dataset).restore(state := {"step": 0}, version="step-91").version == 3
    assert state == {"step": 91}


@pytest.mark.parametrize("should_restore", [False, True])
@pytest.mark.parametrize("retain_count", [0, 5])
def test_higher_retain_count_applies_before_the_first_commit(
    client, dataset, retain_count, should_restore
):
    with CheckpointManager(dataset, retain_count=1) as manager:
        manager.save(1, {"step": 1})
    with CheckpointManager(dataset, retain_count=retain_count) as manager:
        if should_restore:
            manager.restore({})
        for step in (2, 3, 4):
            manager.save(step, {"step": step})
    assert [info.number for info in client.list_versions(dataset)] == [1, 2, 3, 4]


def test_no_save_commits_before_a_higher_retain_count_applies(client, dataset, monkeypatch):
    def fail_listing(_):
        raise tidepool.UnavailableError("no listing")

    with CheckpointManager(dataset, retain_count=1) as manager:
        manager.save(1, {"step": 1})
    with CheckpointManager(dataset, retain_count=5, durable_every_steps=100) as manager:
        with monkeypatch.context() as patch:
            patch.setattr(tidepool.Client, "list_datasets", fail_listing)
            assert manager.restore({}).step == 1
            manager.save(2, {"step": 2})
            with pytest.raises(tidepool.UnavailableError, match="no listing"):
                manager.publish_step(3, {"step": 3})
        manager.publish_step(3, {"step": 3})
    assert [info.draft for info in client.list_versions(dataset)] == ["step-1", "step-3"]


@pytest.mark.parametrize("last_step", [6, 7, 8], ids=["durable", "unsaved", "snapshot"])
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_relaunches_publish_the_last_step_once(client, dataset, last_step, is_interrupted):
    for launch_index in range(3):
        with CheckpointManager(dataset, snapshot_every_steps=2, durable_every_steps=3) as manager:
            restored = manager.restore(state := {"step": 0})
            for step in range(restored.step + 1 if restored else 1, last_step + 1):
                manager.save(step, state := {"step": step})
                manager.wait_for_snapshot()
            if launch_index or not is_interrupted:
                version = manager.publish_step(last_step, state)
    names = [info.draft for info in client.list_versions(dataset)]
    assert names == [f"step-{step}" for step in sorted({3, 6, last_step})]
    state = {"step": 0}
    assert load_checkpoint(version.path, state) == state["step"] == last_step


def test_wait_publishes_the_state_of_the_last_save(client, dataset):
    with CheckpointManager(dataset, durable_every_steps=100) as manager:
        weight = torch.zeros(1 << 20)
        for step in (1, 2, 3, 3):
            manager.save(step, {"weight": weight.add_(1)})
        weight.fill_(-1)
        assert manager.wait().draft == "step-3"
    assert len(client.list_versions(dataset)) == 1
    assert load_checkpoint(dataset, {"weight": weight}) == 3
    assert (weight == 4).all()


@pytest.mark.parametrize("should_raise", [False, True])
def test_signal_handler_may_interrupt_a_save(dataset, monkeypatch, should_raise):
    manager, state = CheckpointManager(dataset, durable_every_steps=100), {"weight": torch.ones(9)}
    copy_into = staging.RankObjects.copy_into

    def signal_and_copy(*arguments):
        staging.RankObjects.copy_into = copy_into
        # Python misses a signal that arrives directly before a thread blocks.
        while not has_handler_started.wait(0.01):
            signal.pthread_kill(main_thread_id, signal.SIGUSR1)
        copy_into(*arguments)

    def handle_signal(*_):
        if signal.signal(signal.SIGUSR1, signal.SIG_IGN) is not handle_signal:
            return
        has_handler_started.set()
        if should_raise:
            raise KeyboardInterrupt
        manager.save(1, state)
        published.append(manager.wait())

    main_thread_id, has_handler_started, published = threading.get_ident(), threading.Event(), []
    monkeypatch.setattr(staging.RankObjects, "copy_into", signal_and_copy)
    previous_handler = signal.signal(signal.SIGUSR1, handle_signal)
    try:
        with pytest.raises(KeyboardInterrupt) if should_raise else contextlib.nullcontext():
            manager.save(1, state)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    state["weight"].zero_()
    assert published == ([] if should_raise else [manager.wait()])
    load_checkpoint(manager.wait().path, state)
    assert state["weight"].all()


def test_checkpoints_of_earlier_layouts_restore(client, dataset):
    expected = create_format_1_state()
    with client.publish(dataset) as draft:
        draft.write_directory(Path(__file__).with_name("checkpoint_format_1"))
    dcp.save(expected, storage_writer=CheckpointWriter(dataset))
    with CheckpointManager(dataset) as manager:
        for version in (1, None):
            state = tree_map_only(torch.Tensor, torch.zeros_like, expected) | {"step": 0}
            assert manager.restore(state, version=version) == RestoredCheckpoint(None, version or 2)
            assert_equal(state, expected)
        with pytest.raises(tidepool.InvalidArgumentError, match="absent"):
            manager.restore({"absent": 0})
        manager.restore(state)
        manager.save(1, state)
        assert manager.wait().number == 3
    with pytest.raises(tidepool.InvalidArgumentError, match="load_checkpoint"):
        CheckpointReader(dataset).read_metadata()


def test_earlier_layout_omits_no_moments(dataset):
    dcp.save(create_trained_state("ddp"), storage_writer=CheckpointWriter(dataset))
    with pytest.raises(tidepool.InvalidArgumentError, match=r"lacks its item 'optimizer\.state"):
        CheckpointManager(dataset).restore(create_trained_state("ddp", seed=1, step_count=0))
    CheckpointManager(dataset).restore(state := create_trained_state("ddp", seed=1, step_count=1))
    assert_trained_state(state, "ddp")


def test_earlier_layout_with_tuples_and_other_key_types(dataset):
    def create_state(value):
        tensors = [torch.tensor(value + index) for index in range(4)]
        return {"pair": tuple(tensors[:2]), "keys": {(1, 2): tensors[2], 0.5: tensors[3]}}

    dcp.save(create_state(10), storage_writer=CheckpointWriter(dataset))
    dcp.load(expected := create_state(0), storage_reader=CheckpointReader(dataset))
    load_checkpoint(dataset, state := create_state(0))
    assert_equal(state, expected)
    assert_equal(state["pair"], create_state(10)["pair"])


def test_checkpoint_of_manager_format_1_loads(client, dataset):
    """Four ranks have saved it, with FSDP2 and tensor parallelism."""
    with client.publish(dataset) as draft:
        draft.write_directory(Path(__file__).with_name("manager_format_1"))
    state = create_trained_state("ddp", seed=1, step_count=0)
    assert load_checkpoint(dataset, state) == 5
    assert_trained_state(state, "ddp")


def test_damaged_version_is_skipped_and_a_newer_format_refused(client, dataset):
    def replace_object(key, content):
        with client.publish(dataset, base=1) as draft:
            draft.write(key, content)

    save_state(dataset, {"weight": torch.ones(100)})
    replace_object("ranks/000000.data", bytes(8))
    replace_object("ranks/000000.table", b"")
    replace_object("index.json", b"{")
    state = {"weight": torch.zeros(100)}
    with pytest.warns(UserWarning, match="skipping version"):
        assert CheckpointManager(dataset).restore(state).step == 1
    assert state["weight"].all()
    replace_object("checkpoint.json", b'{"format": 2}')
    with pytest.raises(tidepool.InvalidArgumentError, match="format 2"):
        CheckpointManager(dataset).restore(state)


def test_export_command_writes_several_files(dataset, tmp_path, monkeypatch):
    model = {f"layer.{index}": torch.randn(1, 50, 20).bfloat16() for index in range(3)}
    state = {"model": model, "groups": [{"rate": 0.1, "betas": (1, 2)}], "scalar": torch.tensor(3)}
    save_state(dataset, state)
    command = [sys.executable, "-m", "tidepool.torch.export", f"{dataset}@latest", tmp_path / "a b"]
    subprocess.run(command, check=True)
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, "not an empty directory" in result.stderr) == (1, True)

    monkeypatch.setattr(export, "_FILE_SIZE", 3000)
    monkeypatch.setattr(export, "_CHUNK_SIZE", 700)
    export.export_checkpoint(dataset, tmp_path / "chunks")
    for name in ("a b", "chunks"):
        dcp_to_torch_save(tmp_path / name, tmp_path / "state.pt")
        assert_equal(torch.load(tmp_path / "state.pt"), state)
    export.export_checkpoint(dataset, tmp_path / "hub", format="safetensors", prefix="model")
    files = json.loads((tmp_path / "hub/model.safetensors.index.json").read_text())["weight_map"]
    assert len(set(files.values())) == 3
    assert_equal(
        {name: load_file(tmp_path / "hub" / file)[name] for name, file in files.items()}, model
    )
    with pytest.raises(tidepool.NotFoundError, match="'groups', 'model', 'scalar'"):
        export.export_checkpoint(dataset, tmp_path / "none", prefix="mode")


@pytest.mark.xfail(
    strict=True,
    raises=tidepool.InvalidArgumentError,
    reason="a restore creates no sparse tensor that the state lacks",
)
def test_restore_adds_a_sparse_tensor(dataset):
    save_state(dataset, expected := {"state": {"momentum": torch.eye(2).to_sparse()}})
    load_checkpoint(dataset, state := {"state": {}})
    assert_equal(state, expected)


@pytest.mark.filterwarnings("ignore:Sparse CSR tensor support")
@pytest.mark.xfail(
    strict=True,
    raises=RuntimeError,
    reason="PyTorch copies a CSR tensor only into one with as many specified elements",
)
def test_restore_changes_the_element_count_of_a_csr_tensor(dataset):
    save_state(dataset, {"matrix": torch.ones(2, 2).to_sparse_csr()})
    load_checkpoint(dataset, state := {"matrix": torch.eye(2).to_sparse_csr()})
    assert state["matrix"].to_dense().equal(torch.ones(2, 2))


def test_nonempty_dict_at_two_paths_gets_both_values(dataset):
    save_state(dataset, expected := {"best": {"loss": 1}, "last": {"loss": 2}})
    shared_dict = {"loss": 9}
    load_checkpoint(dataset, state := {"best": shared_dict, "last": shared_dict})
    assert state == expected


@pytest.mark.parametrize("content", [{}, {"loss": 9, "nested": {"rate": 9}}])
def test_dict_at_two_paths_remains_one_if_the_values_are_equal(dataset, content):
    saved, shared_dict = {"loss": 1, "nested": {"rate": 2}}, copy.deepcopy(content)
    other = {"loss": 1, "nested": {"rate": 3}}
    save_state(dataset, expected := {"a": saved, "b": saved, "c": other})
    load_checkpoint(dataset, state := dict.fromkeys("abc", shared_dict))
    assert state == expected
    assert state["a"] is state["b"] is shared_dict


def test_nested_containers_at_several_paths_get_their_saved_values(dataset):
    generator = random.Random(0)

    def create_tree(depth, containers):
        if containers and generator.random() < 0.5:
            return generator.choice(containers)
        if depth == 0:
            containers.append({"value": 0})
        else:
            children = [create_tree(depth - 1, containers) for _ in range(2)]
            containers.append(generator.choice([children, dict(enumerate(children))]))
        return containers[-1]

    def change_values(node):
        if isinstance(node, dict):
            return {key: change_values(child) for key, child in node.items()}
        if isinstance(node, list):
            return list(map(change_values, node))
        return int(generator.random() < 0.2)

    state = {str(index): create_tree(4, []) for index in range(100)}
    save_state(dataset, expected := change_values(state))
    load_checkpoint(dataset, state)
    assert [key for key in state if state[key] != expected[key]] == []


@pytest.mark.parametrize("kind", ["scheduler", "generator"])
def test_stateful_object_at_two_paths_refuses_two_values(dataset, kind):
    def create_object(value):
        if kind == "generator":
            return torch.Generator().manual_seed(value)
        return torch.optim.lr_scheduler.StepLR(torch.optim.SGD([torch.ones(1)]), value)

    save_state(dataset, {"a": create_object(1), "b": create_object(1), "c": create_object(2)})
    load_checkpoint(dataset, dict.fromkeys("ab", create_object(3)))
    with pytest.raises(tidepool.InvalidArgumentError, match="'a' and 'c' are one object"):
        load_checkpoint(dataset, dict.fromkeys("ac", create_object(3)))


def test_saved_tuple_replaces_an_empty_list(dataset):
    save_state(dataset, {"pair": (torch.ones(1), torch.zeros(1))})
    load_checkpoint(dataset, state := {"pair": []})
    assert type(state["pair"]) is tuple


def test_tensor_below_an_integer_enumeration_key_is_filled_in_place(dataset):
    save_state(dataset, {"weights": {signal.SIGTERM: torch.ones(1)}})
    load_checkpoint(dataset, {"weights": {signal.SIGTERM: (weight := torch.zeros(1))}})
    assert weight.all()


def test_tensors_below_tuple_keys_are_filled_or_refused(dataset):
    saved = {"plain": torch.ones(2), "pairs": {(0, 1): [(torch.zeros(2), 5)], (1, 2): 7}}
    save_state(dataset, saved)
    weight = torch.nn.Parameter(torch.ones(2))
    load_checkpoint(dataset, state := {"pairs": {(0, 1): [(weight, 0)]}})
    assert state["pairs"][0, 1][0][0] is weight
    assert_equal(state["pairs"], saved["pairs"])
    for pairs, message in [
        ({(0, 1): [(torch.ones(3),)]}, "saved as another value"),
        ({(0, 2): torch.ones(2)}, "no item"),
        ({(0, 1): [(weight,)]}, "shares its memory"),
    ]:
        with pytest.raises(tidepool.InvalidArgumentError, match=message):
            load_checkpoint(dataset, {"plain": weight, "pairs": pairs})


@pytest.mark.xfail(
    strict=True, raises=tidepool.InvalidArgumentError, reason="a local class cannot be pickled"
)
def test_restore_creates_a_named_tuple_of_a_local_class(dataset):
    local_type = namedtuple("LocalTransition", ["observation"])
    save_state(dataset, expected := {"buffer": [local_type(torch.ones(1))]})
    load_checkpoint(dataset, state := {"buffer": []})
    assert_equal(state, expected)


def test_empty_custom_mapping_keeps_its_type(dataset):
    save_state(dataset, {"counts": UserDict(x=1)})
    load_checkpoint(dataset, state := {"counts": UserDict()})
    assert type(state["counts"]) is UserDict

"""Compares Tidepool's checkpoint storage with PyTorch's, in each pairing of writer and reader."""

import dataclasses
import itertools
import random

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._extension import StreamTransformExtension
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save
from torch.distributed.checkpoint.metadata import ChunkStorageMetadata
from torch.distributed.checkpoint.planner_helpers import create_read_items_for_chunk_list
from torch.distributed.checkpoint.staging import DefaultStager, StagingOptions
from torch.utils._pytree import tree_map_only

from tidepool.torch import CheckpointReader, CheckpointWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

DTYPES = [
    *(torch.bool, torch.uint8, torch.int8, torch.int16, torch.uint16, torch.int32, torch.int64),
    *(torch.float8_e4m3fn, torch.float8_e5m2, torch.float16, torch.bfloat16, torch.float32),
    *(torch.float64, torch.complex64, torch.complex128),
]
LAYOUTS = {
    "contiguous": lambda tensor: tensor,
    "permuted": lambda tensor: tensor.permute(2, 0, 1),
    "offset": lambda tensor: tensor[1:],
    "strided": lambda tensor: tensor[:, ::2, 1:],
    "expanded": lambda tensor: tensor[:1].expand(3, -1, -1),
    "conjugate": lambda tensor: tensor.conj(),
    "negated": lambda tensor: tensor.conj().imag if tensor.is_complex() else tensor,
    "scalar": lambda tensor: tensor[1, 2, 3],
    "empty": lambda tensor: tensor[:0],
}


class WrapperTensor(torch.Tensor):
    """Has no storage of its own, like the tensors of quantization libraries."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    @staticmethod
    def __new__(cls, inner):
        return cls._make_wrapper_subclass(cls, inner.shape, inner.stride(), dtype=inner.dtype)

    def __init__(self, inner):
        self.inner = inner

    @classmethod
    def __torch_dispatch__(cls, function, types, arguments=(), options=None):
        arguments, options = tree_map_only(cls, lambda item: item.inner, (arguments, options or {}))
        return tree_map_only(torch.Tensor, cls, function(*arguments, **options))


class UnwrappingTensor(WrapperTensor):
    """Keeps its type only for some operators, like the weights of FP8 training libraries."""

    @classmethod
    def __torch_dispatch__(cls, function, types, arguments=(), options=None):
        result = super().__torch_dispatch__(function, types, arguments, options)
        return result.inner if function is torch.ops.aten.new_empty.default else result


class SlotTensor(WrapperTensor):
    __slots__ = ("inner",)


class InheritedSlotTensor(SlotTensor):
    __slots__ = ()


class TaggedTensor(torch.Tensor):
    """A subclass with its own storage."""


class CastingSavePlanner(dcp.DefaultSavePlanner):
    def __init__(self, dtype):
        super().__init__()
        self.dtype = dtype

    def transform_object(self, write_item, value):
        return value.to(self.dtype)


class SharedBufferSavePlanner(dcp.DefaultSavePlanner):
    buffer = torch.empty(6, 5, dtype=torch.float16)

    def transform_object(self, write_item, value):
        return self.buffer.copy_(value)


class SharedBufferLoadPlanner(dcp.DefaultLoadPlanner):
    """Like Megatron's planner, it requires each commit before the next resolution."""

    buffer = torch.empty(6, 5, dtype=torch.float16)
    resolved_item = None

    def resolve_tensor(self, read_item):
        assert self.resolved_item is None
        self.resolved_item = read_item
        return self.buffer

    def commit_tensor(self, read_item, tensor):
        assert self.resolved_item is read_item
        self.resolved_item = None
        super().resolve_tensor(read_item).copy_(tensor)


class ScalingLoadPlanner(dcp.DefaultLoadPlanner):
    def commit_tensor(self, read_item, tensor):
        tensor.mul_(2)


class TransposingLoadPlanner(dcp.DefaultLoadPlanner):
    def transform_tensor(self, read_item, tensor):
        return super().transform_tensor(read_item, tensor).view(5, 6).T


class SlicingLoadPlanner(dcp.DefaultLoadPlanner):
    """Loads each target from the slice of "source" that starts at `offsets[name]`."""

    def __init__(self, offsets):
        super().__init__()
        self.offsets = offsets

    def create_local_plan(self):
        entry = self.metadata.state_dict_metadata["source"]
        items = []
        for name, target in self.state_dict.items():
            chunk = ChunkStorageMetadata(torch.Size(self.offsets[name]), target.shape)
            for item in create_read_items_for_chunk_list("source", entry, [chunk]):
                index = dataclasses.replace(item.dest_index, fqn=name, offset=None)
                items.append(dataclasses.replace(item, dest_index=index))
        return dcp.LoadPlan(items)


def create_random_tensor(shape, dtype):
    values = torch.randn(shape, dtype=torch.complex128 if dtype.is_complex else torch.float64)
    return (values if dtype.is_floating_point or dtype.is_complex else (values * 2).abs()).to(dtype)


def create_zeros(state):
    return {name: torch.zeros_like(tensor) for name, tensor in state.items()}


def assert_equal_states(actual, expected):
    def unwrap_tensors(state):
        return tree_map_only(WrapperTensor, lambda tensor: tensor.inner, state)

    torch.testing.assert_close(unwrap_tensors(actual), unwrap_tensors(expected), rtol=0, atol=0)


@pytest.fixture
def compare_storages(client, cluster, dataset, tmp_path):
    """A function that checks every pairing against PyTorch's own, and returns the loaded state."""
    torch.manual_seed(0)

    def compare(state, create_target, save_planner=None, load_planner=None, save=dcp.save):
        def load_state(**storage):
            target = create_target()
            dcp.load(target, planner=load_planner, **storage)
            return target

        save(state, storage_writer=dcp.FileSystemWriter(tmp_path / "stock"), planner=save_planner)
        save(state, storage_writer=CheckpointWriter(dataset), planner=save_planner)
        cluster.run("get", f"{dataset}@1", tmp_path / "download")
        with client.publish(dataset) as draft:
            draft.write_directory(tmp_path / "stock", "stock/")

        expected = load_state(checkpoint_id=tmp_path / "stock")
        for storage in (
            {"storage_reader": CheckpointReader(f"{dataset}@1")},
            {"storage_reader": CheckpointReader(f"tidepool://{dataset}@2/stock/")},
            {"checkpoint_id": f"tidepool://{dataset}@1"},
            {"checkpoint_id": tmp_path / "download"},
        ):
            assert_equal_states(load_state(**storage), expected)
        return expected

    return compare


def save_in_background(state, **options):
    dcp.async_save(state, **options).result()


@pytest.mark.parametrize("save", [dcp.save, save_in_background])
def test_dtypes_and_layouts(compare_storages, save):
    state = {
        f"{dtype}-{name}": apply_layout(create_random_tensor((4, 5, 6), dtype))
        for dtype, (name, apply_layout) in itertools.product(DTYPES, LAYOUTS.items())
    }
    assert_equal_states(compare_storages(state, lambda: create_zeros(state), save=save), state)


@pytest.mark.parametrize("saved_dtype", [torch.bfloat16, torch.float64, torch.float8_e4m3fn])
@pytest.mark.parametrize("target_dtype", [torch.float16, torch.bfloat16])
def test_casting_save_planner(compare_storages, saved_dtype, target_dtype):
    state = {"weight": torch.tensor([1.5, 2.5, -3]).half()}
    loaded = compare_storages(
        state,
        lambda: {"weight": torch.zeros(3, dtype=target_dtype)},
        CastingSavePlanner(saved_dtype),
    )
    assert loaded["weight"].tolist() == [1.5, 2.5, -3]


@pytest.mark.parametrize("save_planner_class", [dcp.DefaultSavePlanner, SharedBufferSavePlanner])
@pytest.mark.parametrize(
    "load_planner_class", [SharedBufferLoadPlanner, ScalingLoadPlanner, TransposingLoadPlanner]
)
def test_custom_planners(compare_storages, save_planner_class, load_planner_class):
    state = {name: torch.randn(6, 5).half() for name in "abc"}
    loaded = compare_storages(
        state, lambda: create_zeros(state), save_planner_class(), load_planner_class()
    )
    assert not loaded["a"].equal(loaded["b"])


@pytest.mark.parametrize("save", [dcp.save, save_in_background])
def test_tensor_subclasses(compare_storages, save):
    def create_state(create_tensor):
        return {
            "wrapper": WrapperTensor(create_tensor(4, 6)),
            "float8": WrapperTensor(create_tensor(4, 6).to(torch.float8_e4m3fn)),
            "tagged": create_tensor(3).as_subclass(TaggedTensor),
            "parameter": torch.nn.Parameter(create_tensor(3)),
        }

    state = create_state(torch.randn)
    with torch.serialization.safe_globals([WrapperTensor, TaggedTensor]):
        loaded = compare_storages(state, lambda: create_state(torch.zeros), save=save)
    assert_equal_states(loaded, state)


@pytest.mark.parametrize("tensor_class", [UnwrappingTensor, InheritedSlotTensor])
def test_async_save_copies_the_values_of_a_wrapper(dataset, tensor_class):
    expected = torch.randn(1000)
    state = {"weight": tensor_class(expected)}
    save_in_background(state, storage_writer=CheckpointWriter(dataset))
    state = {"weight": torch.zeros(1000)}
    with torch.serialization.safe_globals([tensor_class]):
        dcp.load(state, storage_reader=CheckpointReader(dataset))
    assert state["weight"].equal(expected)


@pytest.mark.parametrize("device", ["meta", "cpu"])
def test_async_save_refuses_a_tensor_without_memory(client, dataset, device):
    weight = torch.nn.Parameter(torch.ones(1000, device=device))
    weight.untyped_storage().resize_(0)
    with pytest.raises(dcp.CheckpointException, match="has no memory"):
        save_in_background({"weight": weight}, storage_writer=CheckpointWriter(dataset))
    assert dataset not in [info.name for info in client.list_datasets()]


def test_default_stager_is_refused_a_wrapper_that_it_cannot_copy(client, dataset):
    def save_weight(weight):
        stager = DefaultStager(StagingOptions(False, False, False, False))
        save_in_background(
            {"weight": weight}, storage_writer=CheckpointWriter(dataset), async_stager=stager
        )

    save_weight(WrapperTensor(torch.ones(4)))
    for weight in (UnwrappingTensor(torch.ones(4)), WrapperTensor(UnwrappingTensor(torch.ones(4)))):
        with pytest.raises(dcp.CheckpointException, match="UnwrappingTensor: omit async_stager"):
            save_weight(weight)
    assert len(client.list_versions(dataset)) == 1


@pytest.mark.parametrize("layout", ["conjugate", "negated"])
def test_default_stager_is_refused_a_view_whose_sign_it_drops(dataset, layout):
    state = {"weight": LAYOUTS[layout](torch.tensor([1 + 2j, 3 + 4j]))}
    stager = DefaultStager(StagingOptions(False, False, False, False))
    assert not stager.stage(state)["weight"].equal(state["weight"])
    with pytest.raises(dcp.CheckpointException, match="view: omit async_stager"):
        save_in_background(state, storage_writer=CheckpointWriter(dataset), async_stager=stager)


def test_saved_and_loaded_tensors_stay_resizable(dataset):
    saved, loaded = torch.ones(4), torch.zeros(4)
    dcp.save({"weight": saved}, storage_writer=CheckpointWriter(dataset))
    dcp.load({"weight": loaded}, storage_reader=CheckpointReader(dataset))
    assert loaded.resize_(1000)[:4].equal(saved.resize_(1000)[:4])


def test_tensor_whose_memory_is_not_its_value_is_no_buffer(client, dataset):
    freed = torch.ones(4)[1:]
    freed.untyped_storage().resize_(0)
    draft = client.publish(dataset)
    for tensor in (freed, WrapperTensor(torch.ones(4)), torch.tensor([1j]).conj()):
        with pytest.raises(ValueError, match="memory"):
            draft.write("weight", tensor)
    draft.abort()


def test_tied_targets_receive_one_whole_tensor(compare_storages):
    state = {name: torch.randn(1 << 20) for name in "abc"}
    loaded = compare_storages(state, lambda: dict.fromkeys(state, torch.zeros(1 << 20)))
    assert loaded["a"].equal(state["c"])


def test_random_slices(compare_storages):
    generator = random.Random(0)
    source = torch.randn(9, 7, 11).permute(1, 2, 0)
    offsets, expected = {}, {}
    for name in map(str, range(100)):
        bounds = [sorted(generator.sample(range(size + 1), 2)) for size in source.shape]
        offsets[name] = [start for start, _ in bounds]
        expected[name] = source[tuple(slice(*pair) for pair in bounds)]
    loaded = compare_storages(
        {"source": source}, lambda: create_zeros(expected), load_planner=SlicingLoadPlanner(offsets)
    )
    assert_equal_states(loaded, expected)


def test_slice_reads_only_its_own_bytes(client, dataset):
    source = torch.randn(64, 65536)
    dcp.save({"source": source}, storage_writer=CheckpointWriter(dataset))
    target = {"rows": torch.zeros(2, 65536)}
    start_byte_count = sum(dataclasses.astuple(client.get_read_counters()))
    planner = SlicingLoadPlanner({"rows": [31, 0]})
    dcp.load(target, storage_reader=CheckpointReader(dataset), planner=planner)
    byte_count = sum(dataclasses.astuple(client.get_read_counters())) - start_byte_count
    assert target["rows"].equal(source[31:33])
    assert target["rows"].nbytes <= byte_count < source.nbytes / 4


class IdentityExtension(StreamTransformExtension):
    registry_name = staticmethod(lambda: "identity")
    from_descriptor = staticmethod(lambda version: IdentityExtension())
    get_descriptor = staticmethod(lambda: "identity/1")
    transform_to = transform_from = staticmethod(lambda stream: stream)


def test_checkpoint_with_stream_extension_is_refused(client, dataset, tmp_path):
    writer = dcp.FileSystemWriter(tmp_path, _extensions=[IdentityExtension()])
    dcp.save({"step": 3}, storage_writer=writer)
    with client.publish(dataset) as draft:
        draft.write_directory(tmp_path)
    with pytest.raises(dcp.CheckpointException, match=r"identity/1.*checkpoint_id"):
        dcp.load({"step": 0}, storage_reader=CheckpointReader(dataset))


def test_download_converts_to_torch_save(cluster, dataset, tmp_path):
    state = {"model": {"weight": torch.randn(3, 4)}, "step": 7}
    dcp.save(state, storage_writer=CheckpointWriter(dataset))
    cluster.run("get", dataset, tmp_path / "download")
    # A pickle names the module of each class that it needs.
    assert b"tidepool." not in (tmp_path / "download/.metadata").read_bytes()
    dcp_to_torch_save(tmp_path / "download", tmp_path / "model.pt")
    assert_equal_states(torch.load(tmp_path / "model.pt"), state)


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")
def test_default_stager_follows_the_queued_kernels(dataset):
    weight, stager = torch.zeros(1 << 22, device="cuda"), DefaultStager()
    matrix = torch.randn(8192, 8192, device="cuda")
    for step in range(1, 4):
        for _ in range(20):
            matrix @ matrix
        state, writer = {"weight": weight.fill_(step)}, CheckpointWriter(dataset)
        dcp.async_save(state, storage_writer=writer, async_stager=stager).upload_completion.result()
        dcp.load({"weight": weight.zero_()}, storage_reader=CheckpointReader(dataset))
        assert (weight == step).all()

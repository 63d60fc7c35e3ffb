"""Matches a state with a stored checkpoint, and fills it."""

import dataclasses
import functools
import itertools
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.tensor import DTensor

from tidepool.errors import InvalidArgumentError, MalformedDataError
from tidepool.torch._manager.communicator import Communicator
from tidepool.torch._manager.host_memory import pause_garbage_collection, view_bytes
from tidepool.torch._manager.index import (
    CONTAINERS_NAME,
    HEADER_KEY,
    Encoding,
    Header,
    Item,
    ItemPath,
    format_name,
)
from tidepool.torch._manager.local_chunks import ChunkFinder, LocalChunk, is_below, wait_for_streams
from tidepool.torch._manager.pytorch_layout import load_pytorch_layout
from tidepool.torch._manager.reading import MAX_DIRECT_READER_COUNT, ChunkReader
from tidepool.torch._manager.state_tree import Leaf, StateTree
from tidepool.torch._manager.stored_checkpoint import PartOpener, StoredCheckpoint


@dataclasses.dataclass(frozen=True)
class LoadOptions:
    strict: bool
    source_rank: int | None


@dataclasses.dataclass
class LoadProgress:
    """After an error, it says where that occurred. Its flags are equal on all ranks."""

    is_reading: bool = True  # Rather than running the program's methods.
    has_changed_state: bool = False
    changed_paths: set[ItemPath] = dataclasses.field(default_factory=set)  # On this rank.
    # The targets of reads, which may be only the copies that a `state_dict` has returned.
    filled_chunks: dict[ItemPath, LocalChunk] = dataclasses.field(default_factory=dict)

    def find_changed_paths(self, chunks: Sequence[LocalChunk]) -> set[ItemPath]:
        """Return the paths that earlier loads have changed in the state that has `chunks`."""
        return self.changed_paths | {
            item.path
            for _, item, value in chunks
            if (filled := self.filled_chunks.get(item.path))
            and (item.encoding is not Encoding.ARRAY or value.data_ptr() == filled.value.data_ptr())
        }


def _describe_item(item: Item) -> str:
    if item.encoding is Encoding.PICKLE:
        return "a value other than a tensor"
    return f"a tensor of {item.dtype} with the shape {item.shape}"


def _list_parent_names(path: ItemPath) -> list[str]:
    return [format_name(path[:length]) for length in range(1, len(path))]


class StateLoader:
    """Loads `tree` on one rank. Every public method is a collective operation."""

    def __init__(
        self,
        communicator: Communicator,
        finder: ChunkFinder,
        checkpoint: StoredCheckpoint,
        tree: StateTree,
        options: LoadOptions,
    ) -> None:
        self._communicator = communicator
        self._finder = finder
        self._checkpoint = checkpoint
        self._index = checkpoint.index
        self._tree = tree
        self._options = options
        self._is_same_size = communicator.world_size == self._index.world_size
        checkpoint.joins_shards = not self._is_same_size
        self._is_same_layout = False  # Each rank then gets exactly the items that it saved.
        self._has_new_stages = False  # At the same world size, layers have moved between ranks.
        self._reader = ChunkReader(checkpoint, communicator.world_size / self._index.world_size)
        self._values: dict[ItemPath, Any] = {}
        self._targets: list[LocalChunk] = []
        self._chunks_by_memory: dict[tuple[Any, ...], LocalChunk] = {}
        self._aliases: list[
            tuple[LocalChunk, LocalChunk]
        ] = []  # The second has a temporary tensor.
        self.filled_chunks: dict[ItemPath, LocalChunk] = {}  # The tensors that are read in place.
        self.replaced_names: list[str] = []  # Leaves that become the containers of saved items.

    def plan_reads(self, chunks: Sequence[LocalChunk]) -> None:
        """Raise on all ranks if any rank's state does not match. No tensor has changed by then."""
        names = self._index.entry_numbers
        self._targets += chunks
        is_requested = np.fromiter((name in self._tree.leaves for name in names), np.int64)
        request_counts = self._communicator.sum_vectors(is_requested).tolist()
        if self._is_same_size and self._options.strict:
            has_moved_item = self._has_moved_item(chunks, request_counts)
            self._has_new_stages = bool(self._communicator.count_ranks(has_moved_item))
        with self._communicator.share_errors():
            if self._has_new_stages:
                self._refuse_stage_local_items()
            elif self._is_same_size:
                self._is_same_layout = all(map(self._has_same_sharding, chunks))
            parent_names: set[str] = set()
            if self._options.strict:
                for name, request_count in zip(names, request_counts, strict=True):
                    if name not in self._tree.leaves:
                        parent_names.update(self._add_absent_item(name, request_count))
            for chunk in chunks:
                is_value = chunk.item.encoding is Encoding.PICKLE
                if chunk.name == CONTAINERS_NAME:
                    self._add_containers(chunk.item)
                elif is_value and chunk.name in parent_names:
                    self.replaced_names.append(chunk.name)
                elif not (is_value and self._has_only_omitted_children(chunk)):
                    self._add_chunk(chunk)

    def require_loaded(self, paths: set[ItemPath]) -> None:
        """Raise on all ranks unless the plan replaces `paths`, which a lost load has changed."""
        with self._communicator.share_errors():
            if kept_paths := paths - self.filled_chunks.keys() - self._values.keys():
                raise MalformedDataError(
                    f"a lost checkpoint has overwritten {min(map(format_name, kept_paths))!r}, and "
                    "the previous one does not replace it: restart the job, and pass version= "
                    "if the lost one is a version"
                )

    def read_items(self) -> list[Leaf]:
        """Fill the tensors, and return the values and new tensors that the state must get."""
        self._declare_reader_group()
        with self._communicator.share_errors():
            wait_for_streams(self._targets)
            self._reader.read_all()
            for first, second in self._aliases:
                if not view_bytes(first.value).equal(view_bytes(second.value)):
                    raise InvalidArgumentError(
                        f"{first.name!r} and {second.name!r} are one tensor, but were saved with "
                        "different values"
                    )
        return list(itertools.starmap(Leaf, self._values.items()))

    def _has_moved_item(self, chunks: Sequence[LocalChunk], request_counts: list[int]) -> bool:
        """Return whether this rank has gained a sharded tensor, or gained or lost a module's."""
        sharded_names = {chunk.name for chunk in chunks if chunk.item.splits or chunk.item.box}
        objects = self._tree.stateful_objects
        module_paths = {path for path in objects if isinstance(objects[path], torch.nn.Module)}
        names = self._index.entry_numbers
        for (name, numbers), request_count in zip(names.items(), request_counts, strict=True):
            item, is_requested = self._index.entries[numbers[0]].item, name in self._tree.leaves
            if not request_count or item.encoding is Encoding.PICKLE:
                continue
            if is_requested == bool(self._checkpoint.find_entries(name, self._communicator.rank)):
                continue
            parent_paths = (item.path[:length] for length in range(1, len(item.path)))
            if name in sharded_names or not module_paths.isdisjoint(parent_paths):
                return True
        return False

    def _refuse_stage_local_items(self) -> None:
        """Refuse the items whose names may identify another layer in other pipeline stages."""
        for name, numbers in self._index.entry_numbers.items():
            item = self._index.entries[numbers[0]].item
            if not self._tree.has_top_level_key(item.path[0]):
                continue
            if item.is_rank_state or is_below(name, self._finder.rank_state):
                continue
            if any(a == "state" and isinstance(b, tuple) for a, b in itertools.pairwise(item.path)):
                raise InvalidArgumentError(
                    f"layers have moved between ranks, and {name!r} identifies its parameter by "
                    "index: save the optimizer with get_state_dict, or omit it from the state"
                )
            if self._checkpoint.is_rank_specific(name):
                raise InvalidArgumentError(
                    f"layers have moved between ranks, and {name!r} differs between the ranks that "
                    "saved it: name it in rank_state to restore it to the same rank, or omit it"
                )

    def _has_same_sharding(self, chunk: LocalChunk) -> bool:
        """Return False if it shows another division of the model, such as other pipeline stages."""
        entries, item = self._index.entries, chunk.item
        own_numbers = self._checkpoint.find_entries(chunk.name, self._communicator.rank)
        saved = [entries[number].item for number in own_numbers]
        if not saved:
            return not (item.splits or item.box)
        return any((each.splits, each.box) == (item.splits, item.box) for each in saved)

    def _add_containers(self, item: Item) -> None:
        if CONTAINERS_NAME in self._index.entry_numbers:
            rank = self._communicator.rank if self._is_same_size else self._options.source_rank or 0
            is_specific = self._checkpoint.is_rank_specific(CONTAINERS_NAME)
            self._add_new_value(CONTAINERS_NAME, rank if is_specific else None, item)

    def _has_only_omitted_children(self, chunk: LocalChunk) -> bool:
        """Return whether it is None or an empty container, in which the checkpoint has items."""
        is_empty = chunk.value is None or (isinstance(chunk.value, dict | list) and not chunk.value)
        is_absent = chunk.name not in self._index.entry_numbers
        return is_empty and is_absent and chunk.name in self._saved_parent_names

    @functools.cached_property
    def _saved_parent_names(self) -> set[str]:
        return {name for each in self._index.entries for name in _list_parent_names(each.item.path)}

    def _select_source_rank(self, name: str, is_rank_state: bool) -> tuple[bool, int | None]:
        """Return whether to load `name`, and the only saved rank from which it may come."""
        is_specific = self._checkpoint.is_rank_specific(name)
        if self._is_same_size:
            return True, self._communicator.rank if is_specific else None
        if is_rank_state:
            return False, None
        if is_specific and self._options.source_rank is None:
            raise InvalidArgumentError(
                f"{name!r} differs between the {self._index.world_size} ranks that saved it, so it "
                f"has no value for world_size={self._communicator.world_size}: name it in "
                "rank_state to keep its current value, or pass source_rank to use one rank's"
            )
        return True, self._options.source_rank if is_specific else None

    def _is_saved_as_rank_state(self, name: str) -> bool:
        numbers = self._index.entry_numbers.get(name)
        return bool(numbers and self._index.entries[numbers[0]].item.is_rank_state)

    def _add_chunk(self, chunk: LocalChunk) -> None:
        name, item, target = chunk
        is_rank_state = item.is_rank_state or self._is_saved_as_rank_state(name)
        is_loaded, source_rank = self._select_source_rank(name, is_rank_state)
        if not is_loaded:
            return
        saved = self._checkpoint.get_item(name, source_rank)
        if self._is_same_layout and self._options.strict and not (saved.splits or saved.box):
            self._checkpoint.get_item(name, self._communicator.rank)  # It must not be another's.
        if item.encoding is Encoding.PICKLE:
            self._add_new_value(name, source_rank, saved._replace(path=item.path))
            return
        is_converted = saved.dtype != item.dtype and self._options.strict
        if saved.encoding is Encoding.PICKLE or saved.shape != item.shape or is_converted:
            raise InvalidArgumentError(
                f"{name!r} is {_describe_item(item)}, but was saved as {_describe_item(saved)}"
            )
        if item.encoding is Encoding.ARRAY and target.numel():
            memory = (
                target.data_ptr(),
                target.dtype,
                target.shape,
                target.stride(),
                target.is_conj(),
            )
            if (first := self._chunks_by_memory.setdefault(memory, chunk)) is not chunk:
                target = torch.empty(target.shape, dtype=target.dtype, device=target.device)
                self._aliases.append((first, chunk._replace(value=target)))
        self.filled_chunks[item.path] = chunk
        self._reader.add_tensor(name, source_rank, target, item.get_chunk(self._communicator.rank))

    def _add_absent_item(self, name: str, request_count: int) -> list[str]:
        """Load a saved item that the state lacks, such as that of an optimizer before its first
        step, unless it belongs to other ranks. Return the names of the containers that get it.
        """
        entries = [self._index.entries[number] for number in self._index.entry_numbers[name]]
        first = entries[0].item
        if not self._tree.has_top_level_key(first.path[0]):
            return []
        is_specific = self._checkpoint.is_rank_specific(name)
        is_rank_state = first.is_rank_state or is_below(name, self._finder.rank_state)
        source_rank = self._options.source_rank
        if self._is_same_size and (is_rank_state or not self._has_new_stages):
            is_reassigned = request_count and not (is_specific or self._is_same_layout)
            if is_reassigned or not self._checkpoint.find_entries(name, self._communicator.rank):
                return []
        elif request_count or is_rank_state:
            return []
        elif source_rank is not None:
            if not self._checkpoint.find_entries(name, source_rank):
                return []
        elif sum(map(self._index.count_holders, entries)) < self._index.world_size:
            raise InvalidArgumentError(
                f"only some of the saved ranks have {name!r}, and no rank's state has it now: add "
                "it to the state, name it in rank_state, or pass source_rank or strict=False"
            )
        _, source_rank = self._select_source_rank(name, is_rank_state)
        saved = self._checkpoint.get_item(name, source_rank)
        self._add_new_value(name, source_rank, saved)
        return _list_parent_names(saved.path)

    def _add_new_value(self, name: str, source_rank: int | None, saved: Item) -> None:
        path = saved.path
        if saved.encoding is Encoding.PICKLE:
            self._values[path] = None  # Keeps the order of the keys.
            assign = functools.partial(self._values.__setitem__, path)
            self._reader.add_value(name, source_rank, assign)
            return
        self._values[path] = tensor = self._create_tensor(name, saved)
        for chunk in self._finder.find_leaf_chunks(name, path, tensor):
            self._targets.append(chunk)
            region = chunk.item.get_chunk(self._communicator.rank)
            self._reader.add_tensor(name, source_rank, chunk.value, region)

    def _create_tensor(self, name: str, saved: Item) -> torch.Tensor:
        parameter = self._parameters.get(saved.path[:-1])
        if isinstance(parameter, DTensor) and parameter.shape == saved.shape:
            return torch.empty_like(parameter.detach(), dtype=saved.dtype)
        is_sharded = (saved.splits or saved.box) and self._communicator.world_size > 1
        if saved.encoding is Encoding.ARCHIVE or (is_sharded and parameter is None):
            raise InvalidArgumentError(
                f"the state has no tensor for {name!r}, and its sharding or type is unknown: add "
                f"{_describe_item(saved)}, or pass strict=False to omit it"
            )
        return torch.empty(saved.shape, dtype=saved.dtype, device="cpu")

    @functools.cached_property
    def _parameters(self) -> dict[ItemPath, torch.Tensor]:
        """The parameters, by the path of their state in an optimizer's own `state_dict()`."""
        return {
            (*path, "state", (number,)): parameter
            for path, stateful in self._tree.stateful_objects.items()
            if isinstance(stateful, torch.optim.Optimizer)
            for number, parameter in enumerate(
                parameter for group in stateful.param_groups for parameter in group["params"]
            )
        }

    def _declare_reader_group(self) -> None:
        """Let the hosts whose first ranks read the same tensors relay them to each other."""
        communicator = self._communicator
        digests = communicator.gather_rows([self._reader.compute_shared_digest()])[:, 0]
        if not digests.any():
            return
        node_name = self._checkpoint.node_name or ""
        node_names, nodes = communicator.gather_distinct(node_name.encode())
        first_ranks = np.unique(nodes, return_index=True)[1]
        members = first_ranks[digests[first_ranks] == digests[communicator.rank]]
        if node_name and digests[communicator.rank] and communicator.rank in members:
            group = sorted(filter(None, (node_names[node].decode() for node in nodes[members])))
            self._checkpoint.reader_group = group


def create_chunk_finder(communicator: Communicator, rank_state: Sequence[str]) -> ChunkFinder:
    if isinstance(rank_state, str):
        raise InvalidArgumentError(f"rank_state must be a list of names, got {rank_state!r}")
    is_world = communicator.group is None or communicator.group is dist.group.WORLD
    ranks = None if is_world else dist.get_process_group_ranks(communicator.group)
    return ChunkFinder(list(rank_state), ranks)


@pause_garbage_collection()
def load_state(
    communicator: Communicator,
    finder: ChunkFinder,
    open_part: PartOpener,
    state: dict[str, Any],
    options: LoadOptions,
    progress: LoadProgress,
) -> Header | None:
    """Load a checkpoint of any layout, and return its header if it has one. Raises on all ranks."""
    is_shared = communicator.world_size > MAX_DIRECT_READER_COUNT
    with communicator.share_errors():
        first_part = open_part(0, is_shared)
        checkpoint = StoredCheckpoint(open_part, is_shared) if HEADER_KEY in first_part else None
    progress.is_reading = False
    if checkpoint is None:
        load_pytorch_layout(communicator, first_part, state, options.strict)
        return None
    with communicator.share_errors():
        tree = StateTree(state)
        chunks = finder.find_chunks(tree)
    loader = StateLoader(communicator, finder, checkpoint, tree, options)
    loader.plan_reads(chunks)
    if progress.has_changed_state:
        loader.require_loaded(progress.find_changed_paths(chunks))
    progress.is_reading = progress.has_changed_state = True
    progress.filled_chunks |= loader.filled_chunks
    values = loader.read_items()
    progress.changed_paths.update(loader.filled_chunks, (path for path, _ in values))
    progress.is_reading = False
    with communicator.share_errors():
        tree.apply_values(values, loader.replaced_names)
    return checkpoint.header

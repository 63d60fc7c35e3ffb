"""Builds the index from the items of all ranks. It is reused until a rank's items change."""

import functools
import json
import math
from collections import Counter, defaultdict
from collections.abc import Sequence

import numpy as np

from tidepool.torch._manager.communicator import Communicator, compute_digest
from tidepool.torch._manager.index import (
    Axis,
    Encoding,
    Entry,
    Index,
    Item,
    ItemPath,
    RankRuns,
    decode_item,
    encode_json,
    format_name,
)

ALIGNMENT = 64
# A reader of a replicated tensor makes one request for each segment.
_MIN_SEGMENT_SIZE = 4 << 20


def align_size(size: int) -> int:
    return size + -size % ALIGNMENT


def _join_runs(runs: list[tuple[int, int]]) -> RankRuns:
    joined: list[tuple[int, int]] = []
    for start, stop in sorted(runs):
        joined.append((joined.pop()[0] if joined and joined[-1][1] == start else start, stop))
    return tuple(joined)


def _gather_sections(
    communicator: Communicator, lines: list[bytes]
) -> list[tuple[bytes, list[tuple[int, int]]]]:
    """Return each distinct value of `lines`, with the runs of ranks that have it."""
    contents, indexes = communicator.gather_distinct(b"\n".join(lines))
    starts = [0, *(np.flatnonzero(np.diff(indexes)) + 1).tolist()]
    runs: list[list[tuple[int, int]]] = [[] for _ in contents]
    stops = [*starts[1:], len(indexes)]
    for index, start, stop in zip(indexes[starts].tolist(), starts, stops, strict=True):
        runs[index].append((start, stop))
    return list(zip(contents, runs, strict=True))


def _gather_items(communicator: Communicator, items: Sequence[Item]) -> dict[bytes, RankRuns]:
    """Return the encoded items of all ranks, each with its holders.

    Ranks with the same sharded tensors, as in a pipeline stage, have a leader. What they have in
    common with it is sent once, even if each also has other items, such as a key with its rank.
    """
    lines = {encode_json(item.encode()): item for item in items}
    sharded_lines = sorted(line for line, item in lines.items() if item.splits)
    stages = communicator.gather_rows([compute_digest(b"".join(sharded_lines))])[:, 0]
    leader = int((stages == stages[communicator.rank]).argmax())
    contents, indexes = communicator.gather_distinct(
        b"\n".join(lines) if leader == communicator.rank else b""
    )
    leader_lines = set(contents[indexes[leader]].splitlines())
    sections = _gather_sections(communicator, sorted(lines.keys() & leader_lines))
    sections += _gather_sections(communicator, sorted(lines.keys() - leader_lines))
    section_numbers = defaultdict(list)
    for number, (content, _) in enumerate(sections):
        for line in content.splitlines():
            section_numbers[line].append(number)

    @functools.cache
    def join_holders(*numbers: int) -> RankRuns:
        return _join_runs([run for number in numbers for run in sections[number][1]])

    return {line: join_holders(*section_numbers[line]) for line in sorted(section_numbers)}


def _list_element_paths(path: ItemPath) -> list[ItemPath]:
    """Return the prefixes of `path` that end with the index of a list element."""
    return [path[:length] for length, key in enumerate(path, 1) if type(key) is int]


def _find_partial_elements(
    world_size: int, holder_sets: list[RankRuns], entries: list[Entry]
) -> set[ItemPath]:
    """Return the paths of the list elements that only some of the ranks have."""
    set_numbers = defaultdict(set)
    for entry in entries:
        for path in _list_element_paths(entry.item.path):
            set_numbers[path].add(entry.holder_set)

    @functools.cache
    def has_all_ranks(numbers: frozenset[int]) -> bool:
        is_holder = np.zeros(world_size, bool)
        for number in numbers:
            for start, stop in holder_sets[number]:
                is_holder[start:stop] = True
        return bool(is_holder.all())

    return {path for path, numbers in set_numbers.items() if not has_all_ranks(frozenset(numbers))}


def _forms_one_value(index: Index, entries: list[Entry], partial_elements: set[ItemPath]) -> bool:
    """Return whether the chunks of `entries`, which have one name, tile a value."""
    first = entries[0].item
    if any(entry.item.is_rank_state for entry in entries):
        return False
    is_sharded = first.splits or first.box
    if not is_sharded and partial_elements.intersection(_list_element_paths(first.path)):
        return False  # The ranks' lists have different lengths.
    if len(entries) == 1 and not first.box:
        return not first.splits or index.get_groups(entries[0]).min_size > 0
    if any(not entry.item.box or entry.item._replace(box=first.box) != first for entry in entries):
        return False
    element_count = sum(entry.item.get_chunk(0).element_count for entry in entries)
    return element_count == math.prod(first.shape)


def _divide_replicas(index: Index, numbers: list[int]) -> list[Entry]:
    """Concatenate the chunks that the same ranks replicate, and give each rank an equal segment."""
    entries = list(index.entries)
    sizes: Counter[tuple[int, tuple[Axis, ...]]] = Counter()
    numbers = [number for number in numbers if entries[number].item.encoding is Encoding.ARRAY]
    for number in numbers:
        item, holder_set, _, _ = entries[number]
        entries[number] = Entry(item, holder_set, sizes[holder_set, item.axes])
        # The chunk at the coordinates 0 is the largest.
        byte_count = item.get_chunk(0).element_count * item.dtype.itemsize
        sizes[holder_set, item.axes] += align_size(byte_count)
    for number in numbers:
        entry = entries[number]
        size = -(-sizes[entry.holder_set, entry.item.axes] // index.get_groups(entry).min_size)
        entries[number] = entry._replace(segment_size=max(align_size(size), _MIN_SEGMENT_SIZE))
    return entries


def compute_weight(rank: int, next_rank: int) -> int:
    """Return the factor of a rank's fingerprint. Those of a ring of replicas add up to 0."""
    return (compute_digest(b"%d" % rank) - compute_digest(b"%d" % next_rank)) % 2**64


class SavePlan:
    """The index, and this rank's part in it. Its construction is a collective operation.

    Attributes:
        entry_numbers, replica_indexes: For each of `items`.
        rank_specific_names: The names whose chunks do not form one value, whatever their content.
        compared_names: The other names that have replicas, on any rank.
        comparisons: The index in `items`, the index in `compared_names`, and the weight.
    """

    def __init__(self, communicator: Communicator, items: list[Item]) -> None:
        self.items = items
        set_numbers: dict[RankRuns, int] = {}
        holders_by_line = _gather_items(communicator, items)
        entries = [
            Entry(decode_item(fields), set_numbers.setdefault(holders, len(set_numbers)))
            for fields, holders in zip(
                json.loads(b"[%b]" % b",".join(holders_by_line)),
                holders_by_line.values(),
                strict=True,
            )
        ]
        self.index = index = Index(communicator.world_size, list(set_numbers), entries)
        partial_elements = _find_partial_elements(index.world_size, list(set_numbers), entries)
        self.rank_specific_names = frozenset(
            name
            for name, numbers in index.entry_numbers.items()
            if not _forms_one_value(
                index, [entries[number] for number in numbers], partial_elements
            )
        )
        is_shared = [sum(stop - start for start, stop in runs) > 1 for runs in set_numbers]
        replicated_names = {
            number: name
            for name, numbers in index.entry_numbers.items()
            if name not in self.rank_specific_names
            for number in numbers
            if is_shared[entries[number].holder_set]
            and index.get_groups(entries[number]).max_size > 1
        }
        self.compared_names = list(dict.fromkeys(replicated_names.values()))
        index.entries = _divide_replicas(index, list(replicated_names))
        self._locate_items(communicator.rank, replicated_names)

    def _locate_items(self, rank: int, replicated_names: dict[int, str]) -> None:
        index = self.index
        numbers = {entry.item: number for number, entry in enumerate(index.entries)}
        slots = {name: slot for slot, name in enumerate(self.compared_names)}
        self.entry_numbers = [numbers[item] for item in self.items]
        self.replica_indexes = [0] * len(self.items)
        self.comparisons: list[tuple[int, int, int]] = []
        for position, number in enumerate(self.entry_numbers):
            if number not in replicated_names:
                continue
            entry = index.entries[number]
            replicas = index.get_groups(entry).get_replicas(rank)
            self.replica_indexes[position] = replica_index = int(replicas.searchsorted(rank))
            weight = compute_weight(rank, int(replicas[(replica_index + 1) % len(replicas)]))
            self.comparisons.append((position, slots[format_name(entry.item.path)], weight))

    @functools.cached_property
    def encoded_index(self) -> bytes:
        return self.index.encode()

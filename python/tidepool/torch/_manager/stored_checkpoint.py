"""Locates the stored bytes of any region of an item, from the index alone."""

import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from tidepool.errors import InvalidArgumentError, MalformedDataError
from tidepool.torch._manager.boxes import Box
from tidepool.torch._manager.index import (
    HEADER_KEY,
    INDEX_KEY,
    TABLE_DTYPE,
    Entry,
    Item,
    decode_metadata,
    get_table_key,
)
from tidepool.version import Version

# Takes a rank, and whether many hosts read the same bytes. Returns a reader of the rank's objects,
# which stays open and is returned again.
type PartOpener = Callable[[int, bool], Version]


class StoredChunk(NamedTuple):
    entry_number: int
    entry: Entry  # Its segments are those of `ranks`.
    box: Box
    ranks: np.ndarray | list[int]  # The replicas.


class RankTable:
    def __init__(self, rank: int, content: bytes) -> None:
        if len(content) % (3 * TABLE_DTYPE.itemsize):
            raise MalformedDataError(f"{get_table_key(rank)} has {len(content)} bytes")
        self._rank = rank
        rows = np.frombuffer(content, TABLE_DTYPE).reshape(-1, 3).astype(np.int64)
        self._rows = rows[rows[:, 0].argsort()]

    def find_ranges(self, entry_numbers: list[int]) -> list[list[int]]:
        """Return the offset and length of each entry's bytes in the rank's data."""
        positions = self._rows[:, 0].searchsorted(entry_numbers)
        rows = self._rows[positions[positions < len(self._rows)]]
        if rows[:, 0].tolist() != entry_numbers:
            raise MalformedDataError(f"{get_table_key(self._rank)} lacks an entry of the index")
        ranges: list[list[int]] = rows[:, 1:].tolist()
        return ranges


class StoredCheckpoint:
    """A snapshot or version of a `CheckpointManager`. Thread-safe."""

    def __init__(self, open_part: PartOpener, is_shared: bool = False) -> None:
        self._open_part = open_part
        self._lock = threading.Lock()
        self._declared_part_ids: set[int] = set()
        self.joins_shards = True  # A source rank stands for its whole replica of a sharded tensor.
        self.reader_group: list[str] = []  # The nodes whose hosts read the same shared bytes.
        first_part = open_part(0, is_shared)
        self.node_name = first_part.get_node_name()
        self.header, self.index = decode_metadata(*first_part.read_many([HEADER_KEY, INDEX_KEY]))

    def get_part(self, rank: int, is_shared: bool) -> Version:
        part = self._open_part(rank, is_shared)
        if is_shared and self.reader_group:
            with self._lock:
                if id(part) not in self._declared_part_ids:
                    self._declared_part_ids.add(id(part))
                    part.declare_reader_group(self.reader_group)
        return part

    def read_table(self, rank: int, is_shared: bool) -> RankTable:
        return RankTable(rank, self.get_part(rank, is_shared).read(get_table_key(rank)))

    def is_rank_specific(self, name: str) -> bool:
        return name in self.header.rank_specific_names

    def find_entries(self, name: str, source_rank: int | None) -> list[int]:
        """Return the numbers of the entries of `name`, by default those of all ranks."""
        numbers = self.index.entry_numbers.get(name, [])
        if source_rank is None:
            return numbers
        entries = self.index.entries
        return [number for number in numbers if self.index.is_holder(entries[number], source_rank)]

    def get_item(self, name: str, source_rank: int | None) -> Item:
        if not (numbers := self.find_entries(name, source_rank)):
            owner = "the checkpoint" if source_rank is None else f"the saved rank {source_rank}"
            raise InvalidArgumentError(f"{owner} has no item {name!r}")
        return self.index.entries[numbers[0]].item

    def find_chunks(self, name: str, region: Box, source_rank: int | None) -> Iterator[StoredChunk]:
        """Yield the chunks that overlap `region`. A rank-specific item needs a `source_rank`."""
        for number in self.find_entries(name, source_rank):
            entry = self.index.entries[number]
            if source_rank is not None:
                for box, rank in self._find_own_chunks(entry, region, source_rank):
                    yield StoredChunk(number, Entry(entry.item, 0), box, [rank])
                continue
            for box, rank in entry.item.find_chunks(region):
                yield StoredChunk(
                    number, entry, box, self.index.get_groups(entry).get_replicas(rank)
                )

    def _find_own_chunks(
        self, entry: Entry, region: Box, source_rank: int
    ) -> list[tuple[Box, int]]:
        """Return the chunks of a rank-specific item, each with the rank that stores it."""
        if entry.item.splits and self.joins_shards:
            groups = self.index.get_groups(entry)
            if groups.min_size == groups.max_size:
                replica_index = groups.get_replicas(source_rank).searchsorted(source_rank)
                chunks = entry.item.find_chunks(region)
                return [
                    (box, int(groups.get_replicas(rank)[replica_index])) for box, rank in chunks
                ]
        box = entry.item.get_chunk(source_rank)
        return [(box, source_rank)] if box.intersect(region).element_count else []

"""The stored format of a manager's checkpoint, which docs/format.md specifies.

The index says which ranks hold which chunk of each item. Its size does not depend on the number of
ranks if they hold the same items with regular shardings. Each rank's table locates its own bytes.
"""

import enum
import functools
import json
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from tidepool._checkpoint_baseline import HEADER_KEY as HEADER_KEY
from tidepool._checkpoint_baseline import INDEX_KEY as INDEX_KEY
from tidepool.errors import InvalidArgumentError, MalformedDataError
from tidepool.torch._manager.boxes import Box, Shape, create_whole_box

FORMAT_VERSION = 1
CONTAINERS_NAME = "<containers>"  # An item that describes the others' dicts, lists and tuples.
TABLE_DTYPE = np.dtype("<u8")  # A row is the number of an entry, an offset and a length.

# A string is a key, an integer is a list index, and an integer in a tuple is a key.
type PathElement = str | int | tuple[int]
type ItemPath = tuple[PathElement, ...]
type RankArray = NDArray[np.int64]
type RankRuns = tuple[tuple[int, int], ...]  # Ascending ranges of ranks, each without its end.


def get_data_key(rank: int) -> str:
    return f"ranks/{rank:06d}.data"


def get_table_key(rank: int) -> str:
    return f"ranks/{rank:06d}.table"


def format_element(element: PathElement) -> str:
    return str(element[0] if isinstance(element, tuple) else element)


def format_name(path: ItemPath) -> str:
    """Return the name that `torch.distributed.checkpoint` gives the item at `path`."""
    return ".".join(map(format_element, path))


class Encoding(enum.StrEnum):
    ARRAY = "array"  # Row-major elements.
    ARCHIVE = "archive"  # `torch.save` of a tensor whose elements are not its whole value.
    PICKLE = "pickle"  # Any value other than a tensor.


class Axis(NamedTuple):
    """A dimension of a device mesh, on which a rank has the coordinate `rank // stride % size`."""

    stride: int
    size: int

    def get_coordinate(self, rank: Any) -> Any:
        return rank // self.stride % self.size


class Split(NamedTuple):
    """Divides a tensor's `dimension` among the coordinates of `axis`."""

    dimension: int
    axis: Axis


class Item(NamedTuple):
    """Describes one rank's chunk of a value. With `splits`, it is equal on all the ranks."""

    path: ItemPath
    encoding: Encoding
    dtype: torch.dtype = torch.uint8
    shape: Shape = ()  # Of the whole tensor.
    splits: tuple[Split, ...] = ()  # Applied in order.
    box: Box | None = None  # The chunk, if no `splits` describe it.
    is_rank_state: bool = False  # The program has declared that it belongs to its rank.

    @property
    def axes(self) -> tuple[Axis, ...]:
        return tuple(sorted(split.axis for split in self.splits))

    def get_chunk(self, rank: int) -> Box:
        chunk = self.box or create_whole_box(self.shape)
        for dimension, axis in self.splits:
            chunk = chunk.select_part(dimension, axis.size, axis.get_coordinate(rank))
        return chunk

    def find_chunks(self, region: Box) -> list[tuple[Box, int]]:
        """Return the chunks that overlap `region`, each with a number that has its coordinates."""
        chunks = [(self.box or create_whole_box(self.shape), 0)]
        for dimension, axis in self.splits:
            chunks = [
                (chunk.select_part(dimension, axis.size, index), rank + index * axis.stride)
                for chunk, rank in chunks
                for index in _find_parts(chunk, region, dimension, axis.size)
            ]
        return [(chunk, rank) for chunk, rank in chunks if chunk.intersect(region).element_count]

    def encode(self) -> dict[str, Any]:
        fields = {
            name: value
            for name, value in self._asdict().items()
            if value != self._field_defaults.get(name)
        }
        if "dtype" in fields:
            fields["dtype"] = str(self.dtype).removeprefix("torch.")
        return fields


def _find_parts(chunk: Box, region: Box, dimension: int, part_count: int) -> range:
    size = chunk.sizes[dimension]
    start = region.offsets[dimension] - chunk.offsets[dimension]
    stop = min(start + region.sizes[dimension], size)
    part_size = max(-(-size // part_count), 1)
    return range(max(start, 0) // part_size, -(-stop // part_size))


def decode_item(fields: dict[str, Any]) -> Item:
    dtype = getattr(torch, fields.get("dtype", "uint8"), None)
    if not isinstance(dtype, torch.dtype):
        raise InvalidArgumentError(f"PyTorch {torch.__version__} has no dtype {fields['dtype']!r}")
    return Item(
        tuple(tuple(part) if isinstance(part, list) else part for part in fields["path"]),
        Encoding(fields["encoding"]),
        dtype,
        tuple(fields.get("shape", ())),
        tuple(Split(dimension, Axis(*axis)) for dimension, axis in fields.get("splits", ())),
        Box(*map(tuple, fields["box"])) if "box" in fields else None,
        fields.get("is_rank_state", False),
    )


class Entry(NamedTuple):
    """An item, the ranks that hold it, and how the replicas of each chunk divide its bytes."""

    item: Item
    holder_set: int  # An index into `Index.holder_sets`.
    # Replica `(segment_offset + i) // segment_size` stores byte `i`. With a size of 0, the first.
    segment_offset: int = 0
    segment_size: int = 0

    def get_byte_range(self, replica_index: int, byte_count: int) -> tuple[int, int]:
        """Return the part of a chunk of `byte_count` bytes that a replica stores."""
        if not self.segment_size:
            return 0, 0 if replica_index else byte_count
        start = replica_index * self.segment_size - self.segment_offset
        return min(max(start, 0), byte_count), min(max(start + self.segment_size, 0), byte_count)

    def find_replica(self, byte_offset: int) -> int:
        return self.segment_size and (self.segment_offset + byte_offset) // self.segment_size


class ReplicaGroups:
    """The holders of an item, grouped by their chunk."""

    def __init__(self, holders: RankRuns, axes: tuple[Axis, ...]) -> None:
        self._axes = axes
        ranks = np.concatenate([np.arange(*run) for run in holders])
        chunk_numbers = np.zeros_like(ranks) + self._get_chunk_number(ranks)
        self._ranks = ranks[np.argsort(chunk_numbers, kind="stable")]
        sizes = np.bincount(chunk_numbers, minlength=int(np.prod([axis.size for axis in axes])))
        self._ends = np.cumsum(sizes)
        self.min_size, self.max_size = int(sizes.min()), int(sizes.max())

    def get_replicas(self, rank: int) -> RankArray:
        """Return the ascending holders that have the coordinates of `rank`."""
        number = self._get_chunk_number(rank)
        return self._ranks[self._ends[number - 1] if number else 0 : self._ends[number]]

    def _get_chunk_number(self, rank: Any) -> Any:
        number = 0
        for axis in self._axes:
            number = number * axis.size + axis.get_coordinate(rank)
        return number


class Index:
    def __init__(
        self, world_size: int, holder_sets: Sequence[RankRuns], entries: Sequence[Entry]
    ) -> None:
        self.world_size = world_size
        self.holder_sets = holder_sets
        self.entries = entries
        self._create_groups = functools.cache(
            lambda holder_set, axes: ReplicaGroups(holder_sets[holder_set], axes)
        )
        entry_numbers = defaultdict(list)
        for number, entry in enumerate(entries):
            entry_numbers[format_name(entry.item.path)].append(number)
        self.entry_numbers: dict[str, list[int]] = dict(entry_numbers)  # By name.

    def get_groups(self, entry: Entry) -> ReplicaGroups:
        return self._create_groups(entry.holder_set, entry.item.axes)

    def count_holders(self, entry: Entry) -> int:
        return sum(stop - start for start, stop in self.holder_sets[entry.holder_set])

    def is_holder(self, entry: Entry, rank: int) -> bool:
        return any(start <= rank < stop for start, stop in self.holder_sets[entry.holder_set])

    def list_holders(self, entry: Entry) -> Iterator[int]:
        for run in self.holder_sets[entry.holder_set]:
            yield from range(*run)

    def encode(self) -> bytes:
        entries = [entry._replace(item=entry.item.encode()) for entry in self.entries]  # type: ignore[arg-type]
        return encode_json(
            {"world_size": self.world_size, "holder_sets": self.holder_sets, "entries": entries}
        )


class Header(NamedTuple):
    """What differs between checkpoints with one index."""

    step: int
    # Their holders each store their own chunk whole, since these do not form one value.
    rank_specific_names: frozenset[str]
    save_id: str  # Random. A snapshot and the version that was made from it have the same.

    def encode(self) -> bytes:
        names = sorted(self.rank_specific_names)
        return encode_json(
            {"format": FORMAT_VERSION, **self._asdict(), "rank_specific_names": names}
        )


def encode_json(value: Any) -> bytes:
    return json.dumps(value, separators=(",", ":")).encode()


def decode_metadata(header_content: bytes, index_content: bytes) -> tuple[Header, Index]:
    try:
        header = json.loads(header_content)
        if header["format"] != FORMAT_VERSION:
            raise InvalidArgumentError(
                f"the checkpoint has format {header['format']!r}, but this release reads "
                f"format {FORMAT_VERSION}: upgrade Tidepool"
            )
        index = json.loads(index_content)
        holder_sets = [tuple(map(tuple, runs)) for runs in index["holder_sets"]]
        entries = [Entry(decode_item(item), *fields) for item, *fields in index["entries"]]
        return (
            Header(header["step"], frozenset(header["rank_specific_names"]), header["save_id"]),
            Index(index["world_size"], holder_sets, entries),
        )
    except InvalidArgumentError:
        raise
    except (KeyError, TypeError, ValueError) as error:
        raise MalformedDataError(f"cannot parse {HEADER_KEY} or {INDEX_KEY}: {error!r}") from error

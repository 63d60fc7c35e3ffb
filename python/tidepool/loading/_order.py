"""The order of each epoch, as an immutable function that no rank or world size enters."""

import dataclasses
import itertools
import json
import re
from collections.abc import Mapping
from typing import Any, NamedTuple, Protocol, Self

import numpy as np

from tidepool._validation import require_at_least
from tidepool.errors import InvalidArgumentError
from tidepool.loading._interleaving import group_elements
from tidepool.loading._permutation import Indexes, Permutation
from tidepool.loading._schedule import Cursor
from tidepool.loading._selection import is_equivalent_fingerprint
from tidepool.loading._streams import interleave_streams, list_stream_spans, shuffle_in_blocks

# A block that spans two stripes or objects needs two requests, which still average over a MiB.
_BLOCK_SIZE = 2 << 20
# The caches must hold the current group and the next. See journal/design/block-shuffle.md.
_MIN_GROUP_SIZE = 64 << 20
_MAX_GROUP_SIZE = 1 << 30
_MIN_GROUP_COUNT = 16
_BLOCK_SHUFFLE_PATTERN = re.compile(
    r"block_length=([1-9]\d*) (group_length|stream_count)=([1-9]\d*)"
)


class BlockQuery(NamedTuple):
    """Selects one rank's share of the blocks that the job starts to read at `positions`."""

    epoch: int
    positions: range
    includes_started: bool  # Also the blocks that are partly read at the first position.
    rank: int
    world_size: int


def require_keys(state: Mapping[str, Any], expected: Mapping[str, Any]) -> None:
    if missing_keys := expected.keys() - state.keys():
        raise InvalidArgumentError(f"state lacks the dataset keys {sorted(missing_keys)}")
    require_at_least(0, epoch=state["epoch"], position=state["position"])


def convert_seed(seed: int) -> int:
    """A NumPy integer gives the same order as its value, but a state with it would not be JSON."""
    return int(seed) if isinstance(seed, np.integer) else seed


def is_equal_setting(saved: object, current: object) -> bool:
    """An order depends on the text of its seed, so 1.0 is another seed than 1."""
    return saved == current and isinstance(saved, float) == isinstance(current, float)


def contains_state(saved: Mapping[str, Any], current: Mapping[str, Any]) -> bool:
    """Return whether `saved` has each item of `current`, with a fingerprint in either form."""
    return all(
        name in saved and _is_equal_item(name, saved[name], value)
        for name, value in current.items()
    )


def _is_equal_item(name: str, saved: Any, current: Any) -> bool:
    if isinstance(saved, dict) and isinstance(current, dict):
        return list(saved) == list(current) and contains_state(saved, current)
    if saved == current:
        return True
    if name == "mixture":
        return contains_state(json.loads(saved), json.loads(current))
    return name == "fingerprint" and is_equivalent_fingerprint(saved, current)


class Order(Protocol):
    @property
    def sample_count(self) -> int:
        """The length of an epoch."""

    @property
    def block_length(self) -> int:
        """The samples in a block, or 0 if the order has no blocks."""

    @property
    def is_covered_by_blocks(self) -> bool:
        """Whether every sample is in a block."""

    @property
    def stream_count(self) -> int:
        """The streams that successive positions read in turn, or 0 if the order has none."""

    def map_positions(self, epoch: int, positions: Indexes) -> Indexes:
        """Return the index of the sample at each of `positions`."""

    def list_blocks(self, query: BlockQuery) -> list[range]:
        """Return runs of sample indexes that are worth loading in one request."""

    def create_state(self, cursor: Cursor) -> dict[str, Any]: ...

    def parse_state(self, state: Mapping[str, Any]) -> tuple[Self, Cursor]:
        """Return the order and the cursor that continue `state`, or raise."""


@dataclasses.dataclass(frozen=True)
class DatasetOrder:
    """The order of one dataset: unshuffled, fully shuffled, or shuffled in blocks or streams.

    A block is `block_length` consecutive samples. The block shuffle permutes the blocks, cuts the
    result into groups of `group_length` samples, and permutes the samples of each group. The job
    thus reads from one group at a time, and each block needs one request to the source. The
    stream shuffle reads the same permuted blocks as `_streams` describes.

    Saved states depend on the output, so the algorithm must not change. A state also keeps its five
    keys, because `torch.distributed.checkpoint` refuses a checkpoint that lacks a current key.
    """

    sample_count: int
    fingerprint: str
    seed: int
    shuffle: bool
    block_length: int = 0  # 0 selects the full shuffle.
    group_length: int = 0
    stream_count: int = 0  # Replaces `group_length`.

    @property
    def is_covered_by_blocks(self) -> bool:
        return self.block_length > 0

    def map_positions(self, epoch: int, positions: Indexes) -> Indexes:
        if not self.shuffle:
            return positions
        if self.stream_count:
            offsets = interleave_streams(positions, self.sample_count, self.stream_count)
            indexes = self._map_sequence(epoch, offsets)
            return shuffle_in_blocks(
                indexes, self.sample_count, self.block_length, self.seed, epoch
            )
        if not self.block_length or self.group_length >= self.sample_count:
            return Permutation(self.sample_count, self.seed, epoch).map_positions(positions)
        groups, offsets = np.divmod(positions, np.uint64(self.group_length))
        for group, elements in group_elements(groups):
            size = min(self.group_length, self.sample_count - group * self.group_length)
            permutation = Permutation(size, f"{self.seed}/{group}", epoch)
            offsets[elements] = permutation.map_positions(offsets[elements])
        return self._map_sequence(epoch, groups * self.group_length + offsets)

    def list_blocks(self, query: BlockQuery) -> list[range]:
        if not self.block_length:
            return []
        slots = (
            self._list_stream_slots(query) if self.stream_count else self._list_group_slots(query)
        )
        if not slots:
            return []
        blocks = self._map_slots(query.epoch, np.array(slots, dtype=np.uint64)).tolist()
        samples, length = range(self.sample_count), self.block_length
        return [samples[block * length : (block + 1) * length] for block in blocks]

    def _list_group_slots(self, query: BlockQuery) -> list[int]:
        group_length = self.group_length if self.shuffle else self.block_length
        start = _round_to_multiple(query.positions.start, group_length, not query.includes_started)
        stop = min(_round_to_multiple(query.positions.stop, group_length, True), self.sample_count)
        if start >= stop:
            return []
        rotation, length = self._get_rotation(query.epoch), self.block_length
        slots: list[int] = []
        for shift in (rotation, rotation - self.sample_count):  # The rotation wraps around.
            first, end = max(0, start + shift), min(stop + shift, self.sample_count)
            if first < end:
                first_slot = _round_to_multiple(first, length, not query.includes_started) // length
                first_slot += (query.rank - first_slot) % query.world_size
                slots += range(first_slot, -(-end // length), query.world_size)
        return slots

    def _list_stream_slots(self, query: BlockQuery) -> list[int]:
        streams = range(query.rank, self.stream_count, query.world_size)
        positions = query.positions
        if query.includes_started:  # Every stream is in a block, even if it is not read here.
            stop = min(positions.start + self.stream_count, self.sample_count)
            positions = range(positions.start, max(positions.stop, stop))
        starts, ends, is_first = list_stream_spans(positions, streams, self.sample_count)
        rotation, length = self._get_rotation(query.epoch), self.block_length
        rounding = np.where(is_first | query.includes_started, 0, length - 1)
        slots: list[int] = []
        for shift in (rotation, rotation - self.sample_count):
            first, end = np.maximum(0, starts + shift), np.minimum(ends + shift, self.sample_count)
            first_slots, end_slots = (first + rounding) // length, -(-end // length)
            is_listed = (first < end) & (first_slots < end_slots)
            bounds = first_slots[is_listed].tolist(), end_slots[is_listed].tolist()
            slots += itertools.chain.from_iterable(map(range, *bounds))
        return slots

    def create_state(self, cursor: Cursor) -> dict[str, Any]:
        shuffle: bool | str = self.shuffle
        if self.stream_count:
            shuffle = f"block_length={self.block_length} stream_count={self.stream_count}"
        elif self.shuffle and self.block_length:
            shuffle = f"block_length={self.block_length} group_length={self.group_length}"
        order = {"seed": self.seed, "shuffle": shuffle, "fingerprint": self.fingerprint}
        return cursor._asdict() | order

    def parse_state(self, state: Mapping[str, Any]) -> tuple[Self, Cursor]:
        """A shuffled run keeps the kind of shuffle with which it started."""
        require_keys(state, self.create_state(Cursor(0)))
        order = self
        if self.shuffle:
            lengths: dict[str, Any] = {"block_length": 0, "group_length": 0, "stream_count": 0}
            if match := _BLOCK_SHUFFLE_PATTERN.fullmatch(str(state["shuffle"])):
                lengths |= {"block_length": int(match[1]), match[2]: int(match[3])}
            order = dataclasses.replace(self, **lengths)
        expected = order.create_state(Cursor(0))
        if is_equivalent_fingerprint(state["fingerprint"], self.fingerprint):
            expected["fingerprint"] = state["fingerprint"]
        for name in ("seed", "shuffle", "fingerprint"):
            if not is_equal_setting(state[name], expected[name]):
                raise InvalidArgumentError(
                    f"state belongs to another sample order: its {name} is {state[name]!r}, but "
                    f"that of this dataset is {expected[name]!r}"
                )
        return order, Cursor(state["epoch"], state["position"])

    def _get_rotation(self, epoch: int) -> int:
        """Return the shift that gives the partial last block a random position in the epoch."""
        if not self.shuffle or self.group_length >= self.sample_count:
            return 0
        permutation = Permutation(-(-self.sample_count // self.block_length), self.seed, epoch)
        return int(permutation.map_positions(np.zeros(1, np.uint64))[0]) * self.block_length

    def _map_sequence(self, epoch: int, offsets: Indexes) -> Indexes:
        """Return the sample at each of `offsets` in the epoch's sequence of permuted blocks."""
        rotated = (offsets + self._get_rotation(epoch)) % self.sample_count
        slots, block_offsets = np.divmod(rotated, np.uint64(self.block_length))
        return self._map_slots(epoch, slots) * self.block_length + block_offsets

    def _map_slots(self, epoch: int, slots: Indexes) -> Indexes:
        """Return the block in each of `slots`. The partial last block stays in the last slot."""
        if not self.shuffle:
            return slots
        whole_count = self.sample_count // self.block_length
        permutation = Permutation(whole_count, f"{self.seed}/blocks", epoch)
        blocks, is_whole = slots.copy(), slots < whole_count
        blocks[is_whole] = permutation.map_positions(slots[is_whole])
        return blocks


def _round_to_multiple(value: int, unit: int, is_rounded_up: bool) -> int:
    return value + -value % unit if is_rounded_up else value - value % unit


def choose_block_lengths(sample_count: int, sample_size: int) -> tuple[int, int]:
    """Return `block_length` and `group_length` for samples that start every `sample_size` bytes."""
    block_length = -(-_BLOCK_SIZE // sample_size)
    if block_length == 1:
        return 0, 0
    group_size = sample_count * sample_size // _MIN_GROUP_COUNT
    group_size = min(max(group_size, _MIN_GROUP_SIZE), _MAX_GROUP_SIZE)
    group_count = max(1, sample_count * sample_size // group_size)
    return block_length, -(-sample_count // group_count)

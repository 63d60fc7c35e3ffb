"""The order of each epoch, as an immutable function that no rank or world size enters."""

import dataclasses
from collections.abc import Mapping
from typing import Any, Protocol, Self

import numpy as np

from tidepool._validation import require_at_least
from tidepool.errors import InvalidArgumentError
from tidepool.torch._permutation import Indexes, Permutation
from tidepool.torch._schedule import Cursor


def convert_range(positions: range) -> Indexes:
    return np.arange(positions.start, positions.stop, positions.step, dtype=np.uint64)


def require_keys(state: Mapping[str, Any], expected: Mapping[str, Any]) -> None:
    if missing_keys := expected.keys() - state.keys():
        raise InvalidArgumentError(f"state lacks the dataset keys {sorted(missing_keys)}")
    require_at_least(0, epoch=state["epoch"], position=state["position"])


class Order(Protocol):
    @property
    def sample_count(self) -> int:
        """The length of an epoch."""

    def map_positions(self, epoch: int, positions: Indexes) -> Indexes:
        """Return the index of the sample at each of `positions`."""

    def create_state(self, cursor: Cursor) -> dict[str, Any]: ...

    def parse_state(self, state: Mapping[str, Any]) -> tuple[Self, Cursor]:
        """Return the order and the cursor that continue `state`, or raise."""


@dataclasses.dataclass(frozen=True)
class DatasetOrder:
    """The order of one dataset.

    A state keeps its five keys, because `torch.distributed.checkpoint` refuses to load a
    checkpoint that lacks a key of the current state.
    """

    sample_count: int
    fingerprint: str
    seed: int
    shuffle: bool

    def map_positions(self, epoch: int, positions: Indexes) -> Indexes:
        if not self.shuffle:
            return positions
        return Permutation(self.sample_count, self.seed, epoch).map_positions(positions)

    def create_state(self, cursor: Cursor) -> dict[str, Any]:
        order = {"seed": self.seed, "shuffle": self.shuffle, "fingerprint": self.fingerprint}
        return cursor._asdict() | order

    def parse_state(self, state: Mapping[str, Any]) -> tuple[Self, Cursor]:
        expected = self.create_state(Cursor(0))
        require_keys(state, expected)
        for name in ("seed", "shuffle", "fingerprint"):
            if state[name] != expected[name]:
                raise InvalidArgumentError(
                    f"state belongs to another sample order: its {name} is {state[name]!r}, but "
                    f"that of this dataset is {expected[name]!r}"
                )
        return self, Cursor(state["epoch"], state["position"])

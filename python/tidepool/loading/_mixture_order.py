"""The order of a weighted mixture. Each source continues its own order, epoch after epoch."""

import contextlib
import dataclasses
import functools
import itertools
import json
from collections.abc import Mapping
from typing import Any, NamedTuple, Self

import numpy as np

from tidepool.errors import InvalidArgumentError
from tidepool.loading._interleaving import assign_draws, count_draws
from tidepool.loading._order import BlockQuery, Order, is_equal_setting, require_keys
from tidepool.loading._permutation import Indexes
from tidepool.loading._schedule import Cursor


class Source(NamedTuple):
    name: str
    weight: float
    order: Order
    initial_count: int  # The samples that it had supplied when the weights took effect.


def count_samples(epoch_length: int, cursor: Cursor) -> int:
    """Return the number of samples before `cursor`, in all epochs."""
    return cursor.epoch * epoch_length + min(cursor.position, epoch_length)


def _restore_source(source: Source, entry: Mapping[str, Any] | None) -> Source:
    if not entry:
        return source
    try:
        order, _ = source.order.parse_state(entry["order"])
    except InvalidArgumentError as error:
        raise InvalidArgumentError(
            f"dataset {source.name!r}: {error}. To start it anew, give it another name"
        ) from None
    return source._replace(order=order, initial_count=entry["count"])


def _advance_counts(mixture: Mapping[str, Any], state: Mapping[str, Any]) -> None:
    """Add the draws before the cursor of `state` to the sources in `mixture`, its parsed JSON."""
    cursor, entries = Cursor(state["epoch"], state["position"]), mixture["sources"].values()
    draw_count = count_samples(mixture["sample_count"], cursor) - mixture["origin"]
    counts = count_draws(draw_count, [entry["weight"] for entry in entries], state["seed"])
    for entry, count in zip(entries, counts, strict=True):
        entry["count"] += count


@dataclasses.dataclass(frozen=True)
class MixtureOrder:
    """Indexes count through the samples of all sources, and an epoch is as long as they are."""

    sources: tuple[Source, ...]
    seed: int
    origin: int = 0  # The samples of the mixture, in all epochs, before the weights took effect.
    removed_sources: Mapping[str, Any] = dataclasses.field(default_factory=dict)  # Their states.

    @functools.cached_property
    def sample_count(self) -> int:
        return self.list_offsets()[-1]

    @functools.cached_property
    def block_length(self) -> int:
        return min(filter(None, (source.order.block_length for source in self.sources)), default=0)

    @functools.cached_property
    def is_covered_by_blocks(self) -> bool:
        return all(source.order.is_covered_by_blocks for source in self.sources if source.weight)

    @property
    def stream_count(self) -> int:
        return 0  # A source's positions have no fixed relation to the ranks.

    def list_offsets(self) -> list[int]:
        """Return the first index of each source, and then the total."""
        return [0, *itertools.accumulate(source.order.sample_count for source in self.sources)]

    def map_positions(self, epoch: int, positions: Indexes) -> Indexes:
        indexes, offsets = np.empty_like(positions), self.list_offsets()
        if not positions.size:
            return indexes
        first = int(positions.min())
        draws = positions - first + self._get_draw(Cursor(epoch, first))
        for source_index, elements, counts in assign_draws(draws, self._weights, self.seed):
            _, _, order, initial_count = self.sources[source_index]
            epochs, source_positions = np.divmod(counts + initial_count, order.sample_count)
            for source_epoch in set(epochs.tolist()):
                is_in_epoch = epochs == source_epoch
                source_indexes = order.map_positions(source_epoch, source_positions[is_in_epoch])
                indexes[elements[is_in_epoch]] = source_indexes + offsets[source_index]
        return indexes

    def list_blocks(self, query: BlockQuery) -> list[range]:
        starts = self._count_source_samples(Cursor(query.epoch, query.positions.start))
        ends = self._count_source_samples(Cursor(query.epoch, query.positions.stop))
        blocks = []
        for source, offset, start, end in zip(
            self.sources, self.list_offsets(), starts, ends, strict=False
        ):
            if not source.weight:
                continue
            size = source.order.sample_count
            for epoch in range(start // size, end // size + 1):
                positions = range(max(0, start - epoch * size), min(size, end - epoch * size))
                source_query = query._replace(epoch=epoch, positions=positions)
                for block in source.order.list_blocks(source_query):
                    blocks.append(range(block.start + offset, block.stop + offset))
        return blocks

    def create_state(self, cursor: Cursor) -> dict[str, Any]:
        """The sources are one string, so that a state has the same keys for any set of them."""
        sources = {
            name: {"weight": weight, "count": count, "order": order.create_state(Cursor(0))}
            for name, weight, order, count in self.sources
        }
        mixture = {
            "sample_count": self.sample_count,
            "origin": self.origin,
            "sources": sources,
            "removed": self.removed_sources,
        }
        return cursor._asdict() | {"seed": self.seed, "mixture": json.dumps(mixture)}

    def parse_state(self, state: Mapping[str, Any]) -> tuple[Self, Cursor]:
        require_keys(state, self.create_state(Cursor(0)))
        if not is_equal_setting(state["seed"], self.seed):
            raise InvalidArgumentError(
                f"state has seed={state['seed']!r}, but this mixture has seed={self.seed!r}"
            )
        cursor, mixture = Cursor(state["epoch"], state["position"]), json.loads(state["mixture"])
        saved, origin = mixture["sources"], mixture["origin"]
        saved_weights = [(name, entry["weight"]) for name, entry in saved.items()]
        if saved_weights != [(source.name, source.weight) for source in self.sources]:
            _advance_counts(mixture, state)
            if cursor.position >= mixture["sample_count"]:  # A finished epoch stays finished.
                cursor = Cursor(cursor.epoch, self.sample_count)
            origin = count_samples(self.sample_count, cursor)
        entries = mixture["removed"] | saved
        sources = [
            _restore_source(source, entries.pop(source.name, None)) for source in self.sources
        ]
        return type(self)(tuple(sources), self.seed, origin, entries), cursor

    def continue_sources(self, state: Mapping[str, Any], start: Cursor) -> Self:
        """Return the order that, from `start`, continues the sources that `state` has too.

        Unlike in `parse_state`, a source with other content or another seed is a new one.
        """
        mixture = json.loads(state["mixture"])
        _advance_counts(mixture, state)
        entries, sources = mixture["removed"] | mixture["sources"], list(self.sources)
        for index, source in enumerate(sources):
            with contextlib.suppress(InvalidArgumentError):
                sources[index] = _restore_source(source, entries.pop(source.name, None))
        origin = count_samples(self.sample_count, start)
        return type(self)(tuple(sources), self.seed, origin, entries)

    @functools.cached_property
    def _weights(self) -> tuple[float, ...]:
        return tuple(source.weight for source in self.sources)

    def _get_draw(self, cursor: Cursor) -> int:
        if (draw := count_samples(self.sample_count, cursor) - self.origin) < 0:
            raise InvalidArgumentError(
                f"the mixture cannot return to {cursor}, which precedes the change of its weights: "
                "load a state from before that change"
            )
        return draw

    def _count_source_samples(self, cursor: Cursor) -> list[int]:
        counts = count_draws(self._get_draw(cursor), self._weights, self.seed)
        return [
            source.initial_count + count for source, count in zip(self.sources, counts, strict=True)
        ]

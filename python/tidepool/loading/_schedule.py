"""The split of an epoch by rank and batch, as a pure function of a start position.

An epoch is one global order of the samples that depends only on the seed and the epoch number.
From any position in it, rank r takes every `world_size`-th sample, starting with the r-th.
After each step the job has therefore consumed a prefix of the order, and the length of that prefix
resumes it at any world size, batch size and worker count.
"""

import os
from collections.abc import Iterator
from typing import NamedTuple


class Ranks(NamedTuple):
    rank: int
    world_size: int


def get_launcher_ranks() -> Ranks:
    if "RANK" in os.environ and "WORLD_SIZE" in os.environ:
        return Ranks(int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"]))
    return Ranks(0, 1)


class Cursor(NamedTuple):
    epoch: int
    position: int = 0  # Samples of `epoch` that all ranks together have consumed.


class Schedule(NamedTuple):
    """The batches of one rank from `start` to the end of its epoch."""

    start: Cursor
    sample_count: int
    rank: int
    world_size: int
    batch_size: int
    drops_uneven_samples: bool  # The dataset's `drop_last`.
    drops_partial_batch: bool  # The loader's `drop_last`.

    def get_positions(self) -> range:
        end = self.sample_count
        if self.drops_uneven_samples:
            end -= (end - self.start.position) % self.world_size
        positions = range(self.start.position + self.rank, end, self.world_size)
        if self.drops_partial_batch:
            return positions[: len(positions) // self.batch_size * self.batch_size]
        return positions

    def count_batches(self) -> int:
        return -(-len(self.get_positions()) // self.batch_size)

    def count_common_batches(self) -> int:
        """Return the number of steps in which every rank has a batch."""
        return self._replace(rank=self.world_size - 1).count_batches()

    def get_batch_positions(self, batch_index: int, batch_count: int = 1) -> range:
        offset = batch_index * self.batch_size
        return self.get_positions()[offset : offset + batch_count * self.batch_size]

    def iterate_job_positions(self) -> Iterator[int]:
        """Yield the job's position after each step. The last step of rank 0 ends the epoch."""
        stride = self.batch_size * self.world_size
        end = self.start.position + len(self._replace(rank=0).get_positions()) * self.world_size
        yield from range(self.start.position + stride, end, stride)
        yield self.sample_count

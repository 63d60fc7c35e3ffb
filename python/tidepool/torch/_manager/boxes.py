"""Rectangular parts of row-major arrays."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

type Shape = tuple[int, ...]


class Box(NamedTuple):
    offsets: Shape
    sizes: Shape

    @property
    def element_count(self) -> int:
        return math.prod(self.sizes)

    def intersect(self, other: "Box") -> "Box":
        if self == other:
            return self
        offsets = tuple(map(max, self.offsets, other.offsets))
        ends = map(min, map(int.__add__, *self), map(int.__add__, *other))
        return Box(offsets, tuple(max(b - a, 0) for a, b in zip(offsets, ends, strict=True)))

    def narrow(self, dimension: int, start: int, size: int) -> "Box":
        """Return `size` indexes of `dimension` from `start`, which is relative to this box."""
        offsets, sizes = list(self.offsets), list(self.sizes)
        offsets[dimension] += start
        sizes[dimension] = size
        return Box(tuple(offsets), tuple(sizes))

    def select_part(self, dimension: int, part_count: int, part_index: int) -> "Box":
        """Divide `dimension` as `torch.chunk` does. The last parts may be shorter or empty."""
        size = self.sizes[dimension]
        part_size = -(-size // part_count)
        start = min(part_index * part_size, size)
        return self.narrow(dimension, start, min(part_size, size - start))

    def find_span(self, inner: "Box") -> tuple[int, int]:
        """Return the shortest range of this box's elements that covers the non-empty `inner`."""
        if inner == self:
            return 0, self.element_count
        strides = compute_strides(self.sizes)
        start = int(math.sumprod(map(int.__sub__, inner.offsets, self.offsets), strides))
        return start, start + int(math.sumprod([size - 1 for size in inner.sizes], strides)) + 1

    def split_range(self, start: int, stop: int, dimension: int = 0) -> Iterator["Box"]:
        """Yield boxes that consist of exactly the elements from `start` to `stop`, in order."""
        if start == 0 and stop == self.element_count:
            yield self
            return
        row_size = math.prod(self.sizes[dimension + 1 :])
        while start < stop:
            row, column = divmod(start, row_size)
            if column == 0 and (row_count := (stop - start) // row_size):
                yield self.narrow(dimension, row, row_count)
                start += row_count * row_size
            else:
                end = min(row_size, column + stop - start)
                yield from self.narrow(dimension, row, 1).split_range(column, end, dimension + 1)
                start += end - column


def create_whole_box(shape: Shape) -> Box:
    return Box((0,) * len(shape), shape)


def compute_strides(shape: Sequence[int]) -> list[int]:
    return [math.prod(shape[dimension + 1 :]) for dimension in range(len(shape))]

"""The arithmetic of the stream shuffle, which gives each block to one rank.

The epoch's sequence of permuted blocks is cut into `stream_count` equal parts, the streams, and
position p takes the next sample of stream p mod `stream_count`. A rank reads every `world_size`-th
position, so it always reads the same streams if `world_size` divides their number.

Saved states depend on the output, so the algorithm must not change.
"""

import numpy as np
import numpy.typing as npt

from tidepool.loading._permutation import Indexes, Permutation

_BLOCK_SIZE = 1 << 20
_MIN_STREAM_BLOCK_COUNT = 16
_MIN_STREAM_COUNT = 64
# One block of each of these streams takes as much cache as a group of the block shuffle.
_USUAL_STREAM_COUNT = 1024
# A larger dataset has more streams: 32,768 for 600 TB, and 131,072 for 2 PB.
_MIN_LARGE_STREAM_SIZE = 12 << 30


def choose_stream_lengths(
    sample_count: int, sample_size: int, stream_count: int | None
) -> tuple[int, int]:
    """Return `block_length` and `stream_count` for samples that start every `sample_size` bytes."""
    if stream_count is None:
        size = sample_count * sample_size
        usual_count = min(size // (_MIN_STREAM_BLOCK_COUNT * _BLOCK_SIZE), _USUAL_STREAM_COUNT)
        count = max(_MIN_STREAM_COUNT, usual_count, size // _MIN_LARGE_STREAM_SIZE)
        stream_count = 1 << (count.bit_length() - 1)
    max_length = sample_count // (stream_count * _MIN_STREAM_BLOCK_COUNT)
    return max(1, min(-(-_BLOCK_SIZE // sample_size), max_length)), stream_count


def interleave_streams(positions: Indexes, sample_count: int, stream_count: int) -> Indexes:
    """Return the offset in the sequence of blocks for each of `positions`."""
    stream_length = sample_count // stream_count
    turns, streams = np.divmod(positions, np.uint64(stream_count))
    return np.where(turns < stream_length, streams * stream_length + turns, positions)


def shuffle_in_blocks(
    indexes: Indexes, sample_count: int, block_length: int, seed: int, epoch: int
) -> Indexes:
    """Permute the samples within each block. Blocks start at different points of one cycle."""
    blocks, offsets = np.divmod(indexes, np.uint64(block_length))
    whole_count, last_length = divmod(sample_count, block_length)
    shifts = Permutation(1 << 62, f"{seed}/shifts", epoch).map_positions(blocks)
    for length, is_included in [
        (block_length, blocks < whole_count),
        (last_length, blocks == whole_count),
    ]:
        if is_included.any():
            shifted = (offsets[is_included] + shifts[is_included]) % length
            offsets[is_included] = Permutation(length, f"{seed}/cycle", epoch).map_positions(
                shifted
            )
    return blocks * block_length + offsets


def list_stream_spans(
    positions: range, streams: range, sample_count: int
) -> tuple[npt.NDArray[np.int64], npt.NDArray[np.int64], npt.NDArray[np.bool_]]:
    """Return what `streams`, whose `stop` is the stream count, read at `positions`.

    That is the start and the end of each span in the sequence of blocks, and whether it begins its
    stream. The last stream includes the samples that follow it.
    """
    stream_count = streams.stop
    stream_length = sample_count // stream_count
    numbers = np.arange(streams.start, stream_count, streams.step)
    first_turns, end_turns = (
        np.minimum(-((numbers - position) // stream_count), stream_length)
        for position in (positions.start, positions.stop)
    )
    starts, ends = numbers * stream_length + first_turns, numbers * stream_length + end_turns
    if positions.stop > stream_count * stream_length:
        ends[numbers == stream_count - 1] = sample_count
    is_read = starts < ends
    return starts[is_read], ends[is_read], first_turns[is_read] == 0

"""Compares how well the shuffles mix a dataset that is sorted by topic.

Usage: ./dev exec python -m bench.interfaces.shuffle_quality
"""

import itertools

import numpy as np
import numpy.typing as npt

from tidepool.loading._order import DatasetOrder, choose_block_lengths
from tidepool.loading._streams import choose_stream_lengths

WINDOW_SIZE = 8192
BATCH_SIZES = (1024, 65_536)  # Of the whole job.
SAMPLE_COUNT = 1 << 22
SPAN_STEP_COUNT = 32
TOPIC_COUNT = 16  # Each shard has one topic.
SHARD_WINDOW_COUNT = (64 << 20) // WINDOW_SIZE
DATASET_SIZES = {"2 GiB": 2 << 30, "64 GiB": 64 << 30, "600 TB": 600 * 10**12}


def compute_topic_distance(shards: npt.NDArray[np.int64], length: int) -> float:
    """Returns the mean total variation distance of the topics of `length` successive samples."""
    length = min(length, len(shards))
    rows = shards[: len(shards) // length * length].reshape(-1, length) % TOPIC_COUNT
    topic_counts = np.array([np.bincount(row, None, TOPIC_COUNT) for row in rows])
    return float(abs(topic_counts / length - 1 / TOPIC_COUNT).sum(axis=1).mean() / 2)


def measure_order(order: DatasetOrder, batch_size: int) -> str:
    count = min(SAMPLE_COUNT, order.sample_count) // batch_size * batch_size
    indexes = order.map_positions(0, np.arange(count, dtype=np.uint64)).astype(np.int64)
    shards = indexes // SHARD_WINDOW_COUNT
    batches = np.sort(shards.reshape(-1, batch_size))
    shard_count = 1 + np.count_nonzero(np.diff(batches)) / len(batches)
    return (
        f"{shard_count:16.0f}{compute_topic_distance(shards, batch_size):16.3f}"
        f"{compute_topic_distance(shards, SPAN_STEP_COUNT * batch_size):16.3f}"
    )


def main() -> None:
    print(
        f"{'data':8}{'batch':>6} {'order':12}{'shards a batch':>16}{'topic distance':>16}", end=""
    )
    print(f"{f'of {SPAN_STEP_COUNT} batches':>16}")
    for (name, size), batch_size in itertools.product(DATASET_SIZES.items(), BATCH_SIZES):
        count = size // WINDOW_SIZE
        block_length, stream_count = choose_stream_lengths(count, WINDOW_SIZE, None)
        orders = {
            "full": DatasetOrder(count, "", 0, True),
            "block": DatasetOrder(count, "", 0, True, *choose_block_lengths(count, WINDOW_SIZE)),
            "streams": DatasetOrder(count, "", 0, True, block_length, stream_count=stream_count),
        }
        for order_name, order in orders.items():
            print(f"{name:8}{batch_size:6} {order_name:12}{measure_order(order, batch_size)}")


if __name__ == "__main__":
    main()

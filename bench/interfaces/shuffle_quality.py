"""Compares how well the block shuffle and the full shuffle mix a dataset that is sorted by topic.

Usage: ./dev exec python -m bench.interfaces.shuffle_quality
"""

import numpy as np

from tidepool.torch._order import DatasetOrder, choose_block_lengths

WINDOW_SIZE = 8192
BATCH_SIZE = 1024  # Of the whole job: 4 million tokens.
STEP_COUNT = 2000
TOPIC_COUNT = 16  # Each shard has one topic.
SHARD_WINDOW_COUNT = (64 << 20) // WINDOW_SIZE
DATASET_SIZES = {"2 GiB": 2 << 30, "64 GiB": 64 << 30, "600 TB": 600 * 10**12}


def measure_order(order: DatasetOrder) -> tuple[float, float, float]:
    """Returns means over the batches: distinct shards, topic distance and adjacent windows."""
    step_count = min(STEP_COUNT, order.sample_count // BATCH_SIZE)
    indexes = order.map_positions(0, np.arange(step_count * BATCH_SIZE, dtype=np.uint64))
    batches = np.sort(indexes.astype(np.int64).reshape(step_count, BATCH_SIZE))
    shards = batches // SHARD_WINDOW_COUNT
    topic_counts = np.array([np.bincount(row % TOPIC_COUNT, None, TOPIC_COUNT) for row in shards])
    return (
        1 + np.count_nonzero(np.diff(shards)) / step_count,
        abs(topic_counts / BATCH_SIZE - 1 / TOPIC_COUNT).sum(axis=1).mean() / 2,
        (np.diff(batches) == 1).mean(),
    )


def main() -> None:
    print(f"{'data':8}{'order':12}{'shards a batch':>16}{'topic distance':>16}{'adjacent':>10}")
    for name, size in DATASET_SIZES.items():
        count = size // WINDOW_SIZE
        orders = {
            "full": DatasetOrder(count, "", 0, True),
            "block": DatasetOrder(count, "", 0, True, *choose_block_lengths(count, WINDOW_SIZE)),
            "unshuffled": DatasetOrder(count, "", 0, False),
        }
        for order_name, order in orders.items():
            shards, distance, adjacent = measure_order(order)
            print(f"{name:8}{order_name:12}{shards:16.0f}{distance:16.3f}{adjacent:10.2%}")


if __name__ == "__main__":
    main()

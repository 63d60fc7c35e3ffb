"""Tokenizes text files byte by byte and publishes them as uint16 shards.

The default corpus is the source code of Python's standard library.
"""

import argparse
import sysconfig
from pathlib import Path

import numpy as np

import tidepool

SHARD_TOKEN_COUNT = 1 << 18


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dataset", default="corpus")
    parser.add_argument("files", nargs="*", type=Path)
    arguments = parser.parse_args()

    files = arguments.files or sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
    tokens = np.concatenate([np.fromfile(file, np.uint8) for file in files]).astype(np.uint16)
    with tidepool.publish(arguments.dataset) as draft:
        for index, start in enumerate(range(0, len(tokens), SHARD_TOKEN_COUNT)):
            draft.write(f"shard-{index:05d}.bin", tokens[start : start + SHARD_TOKEN_COUNT])
        print(f"published {len(tokens)} tokens as {draft.commit().path}")


if __name__ == "__main__":
    main()

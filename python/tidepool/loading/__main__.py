"""Builds the index that a dataset of a format needs, and prints the version that has it."""

import argparse
import sys
import time

from tidepool.errors import TidepoolError
from tidepool.loading.formats._indexing import FORMATS, build_index


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tidepool.loading")
    commands = parser.add_subparsers(required=True)
    index = commands.add_parser("index", description=__doc__, help="index a dataset")
    index.add_argument("path", help="DATASET[/PREFIX], of the latest version")
    index.add_argument("--format", required=True, choices=FORMATS)
    index.add_argument(
        "--exclude", action="append", metavar="PATTERN", help="omit keys; default: as last time"
    )
    index.add_argument("--threads", type=int, metavar="N", help="shards to scan at a time")
    index.add_argument("--shard-count", type=int, default=1, help="processes that divide the scan")
    index.add_argument("--shard-index", type=int, default=0, help="this process, from 0")
    index.add_argument("--config", help="a client.toml or its directory")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    dataset, _, prefix = arguments.path.removeprefix("tidepool://").partition("/")
    start_time, scanned_size = time.monotonic(), 0

    def print_progress(byte_count: int) -> None:
        nonlocal scanned_size
        scanned_size += byte_count
        seconds = time.monotonic() - start_time
        print(f"scanned {scanned_size / (1 << 20):,.0f} MiB in {seconds:.1f} s", file=sys.stderr)

    try:
        info = build_index(
            dataset,
            arguments.format,
            prefix=prefix,
            exclude=arguments.exclude,
            thread_count=arguments.threads,
            worker_index=arguments.shard_index,
            worker_count=arguments.shard_count,
            on_progress=print_progress,
            config=arguments.config,
        )
    except TidepoolError as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted: run the same command to continue")
    if info:
        print(info.path)
    else:
        print("finished: the last of the other processes completes the index", file=sys.stderr)


if __name__ == "__main__":
    main()

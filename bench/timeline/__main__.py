"""Prints the timeline of a trace.json.gz, which --timeline writes below --keep-logs."""

import argparse
from pathlib import Path

from bench.output.timeline import format_timeline
from bench.timeline.summary import build_timeline
from bench.timeline.trace import Trace


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.timeline", description=__doc__)
    parser.add_argument("trace", type=Path, metavar="TRACE.json.gz")
    parser.add_argument(
        "--link-mib-s",
        type=float,
        metavar="RATE",
        help="the rate of each host's link, as --system tcp measures it (default: the scenario's)",
    )
    arguments = parser.parse_args()
    try:
        trace = Trace.read_file(arguments.trace)
    except (OSError, ValueError) as error:
        parser.error(f"{arguments.trace}: {error}")
    if arguments.link_mib_s:
        trace.link_mib_s = [arguments.link_mib_s] * len(trace.link_mib_s)
    print(format_timeline(trace.result | {"timeline": build_timeline(trace)}))


if __name__ == "__main__":
    main()

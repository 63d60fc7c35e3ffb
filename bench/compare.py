"""Prints the medians and worst values of result files that `./dev bench --json` wrote."""

import argparse
import json
from pathlib import Path

from bench.output.page import render_page
from bench.output.text import format_comparison


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.compare", description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="RESULT.json")
    parser.add_argument("--report", type=Path, metavar="FILE.html", help="also write a report")
    arguments = parser.parse_args()
    results = []
    for path in arguments.paths:
        try:
            document = json.loads(path.read_text())
        except (OSError, ValueError) as error:
            parser.error(f"{path}: {error}")
        results += document if isinstance(document, list) else [document]
    print(format_comparison(results))
    if arguments.report:
        arguments.report.write_text(render_page(results), encoding="utf-8")


if __name__ == "__main__":
    main()

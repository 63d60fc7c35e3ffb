"""Draws the first table of a Markdown page as SVG, with one bar chart for each row.

Usage: ./dev exec python -m bench.plot_results docs/performance.md docs/results.svg
"""

import argparse
import itertools
import re
from html import escape
from pathlib import Path

_PANEL_WIDTH, _LABEL_WIDTH, _MAX_BAR_WIDTH, _LINE_HEIGHT = 430, 72, 230, 20
_COLUMN_COUNT = 2
_STYLE = "text{font:12px sans-serif;fill:#222}.title{font-weight:bold}"


def parse_first_table(markdown: str) -> list[list[str]]:
    """Returns the cells of the header and of each data row."""
    lines = itertools.dropwhile(lambda line: not line.startswith("|"), markdown.splitlines())
    table = itertools.takewhile(lambda line: line.startswith("|"), lines)
    return [
        [cell.strip(" *") for cell in line.strip("|").split("|")]
        for line in table
        if not re.fullmatch(r"[-:| ]+", line)
    ]


def render_panel(header: list[str], row: list[str]) -> list[str]:
    """Returns one SVG line for the title, and one for each cell that starts with a number."""
    bars = [
        (system, cell, float(match[0].replace(",", "")))
        for system, cell in zip(header[1:], row[1:], strict=True)
        if (match := re.match(r"\d[\d,]*(\.\d+)?", cell))
    ]
    max_value = max((value for _, _, value in bars), default=0) or 1
    lines = [f'<text class="title">{escape(row[0])}</text>']
    for system, cell, value in bars:
        width = max(1, round(_MAX_BAR_WIDTH * value / max_value))
        color = "#0b6fb8" if system == header[1] else "#a9b1ba"
        lines.append(
            f"<text>{escape(system)}</text>"
            f'<rect x="{_LABEL_WIDTH}" y="-11" width="{width}" height="14" fill="{color}"/>'
            f'<text x="{_LABEL_WIDTH + width + 6}">{escape(cell)}</text>'
        )
    return lines


def render_svg(header: list[str], rows: list[list[str]]) -> str:
    panels = [render_panel(header, row) for row in rows]
    elements = []
    top = _LINE_HEIGHT
    for first_index in range(0, len(panels), _COLUMN_COUNT):
        adjacent_panels = panels[first_index : first_index + _COLUMN_COUNT]
        for column_index, panel in enumerate(adjacent_panels):
            for line_index, line in enumerate(panel):
                x, y = 10 + column_index * _PANEL_WIDTH, top + line_index * _LINE_HEIGHT
                elements.append(f'<g transform="translate({x} {y})">{line}</g>\n')
        top += (max(map(len, adjacent_panels)) + 1) * _LINE_HEIGHT
    size = f'width="{_COLUMN_COUNT * _PANEL_WIDTH}" height="{top - _LINE_HEIGHT}"'
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" {size} role="img"><style>{_STYLE}</style>\n'
        f'<rect {size} fill="white"/>\n{"".join(elements)}</svg>\n'
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.plot_results", description=__doc__)
    parser.add_argument("page_path", type=Path, metavar="PAGE.md")
    parser.add_argument("output_path", type=Path, metavar="OUTPUT.svg")
    arguments = parser.parse_args()
    table = parse_first_table(arguments.page_path.read_text(encoding="utf-8"))
    if not table:
        parser.error(f"{arguments.page_path} contains no table")
    arguments.output_path.write_text(render_svg(table[0], table[1:]), encoding="utf-8")


if __name__ == "__main__":
    main()

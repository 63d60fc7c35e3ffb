"""The HTML report, which loads no external resource and contains no script."""

import itertools
from collections import defaultdict
from html import escape
from pathlib import Path

from bench.harness.result import TIERS, Result
from bench.output.chart import Chart
from bench.output.comparison import build_comparison_rows, format_number, format_system_name

_SYSTEM_COLORS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#555555")
_TIER_COLORS = dict(
    zip(TIERS, ("#0b3c5d", "#1d6996", "#38a6a5", "#73af48", "#cc503e"), strict=True)
)


def render_page(results: list[Result]) -> str:
    scenarios = defaultdict(list)
    for result in results:
        scenarios[f"{result['scenario']}, {result['host_count']} hosts"].append(result)
    style = Path(__file__).with_suffix(".css").read_text()
    sections = "".join(itertools.starmap(_render_scenario, scenarios.items()))
    return (
        '<!doctype html><html lang="en"><meta charset="utf-8"><title>Tidepool benchmark</title>'
        f"<style>{style}</style><h1>Tidepool benchmark</h1>{sections}</html>\n"
    )


def _render_scenario(title: str, results: list[Result]) -> str:
    names = dict.fromkeys(map(format_system_name, results))
    colors = dict(zip(names, itertools.cycle(_SYSTEM_COLORS)))
    parts = [
        f"<h2>{escape(title)}</h2><p>{escape(results[0]['purpose'])}</p>",
        _render_table(results),
    ]
    parts += [
        f'<p class="failure">{escape(failure)}</p>'
        for result in results
        for failure in result["failures"]
    ]
    for chart_title, chart in _build_charts(results, colors).items():
        if any(points for _, points in chart.lines):
            parts += [f"<h3>{escape(chart_title)}</h3>", _render_legend(colors), chart.render_svg()]
    parts += ["<h3>Delivered bytes by the tier that held them</h3>", _render_legend(_TIER_COLORS)]
    return "".join([*parts, "<table>", *map(_render_tier_row, results), "</table>"])


def _build_charts(results: list[Result], colors: dict[str, str]) -> dict[str, Chart]:
    """The faults are those of the first run."""
    faults = [
        (fault["start_s"], fault["start_s"] + fault["duration_s"], fault["kind"])
        for fault in results[0]["faults"]
    ]
    charts: dict[str, Chart] = {}
    source = Chart("Time (s)", "MiB/s", bands=faults)
    for result in results:
        color = colors[format_system_name(result)]
        for name, job in result["jobs"].items():
            stalls = charts.setdefault(
                f"Stall of each step of {name}",
                Chart("Time (s)", "Stall (ms)", is_y_logarithmic=True, bands=faults),
            )
            stalls.lines.append(
                (color, [(step["start_s"], step["stall_ms"]) for step in job["steps"]])
            )
            tail = charts.setdefault(
                f"Read latency tail of {name}",
                Chart(
                    "Latency (ms)", "Slower reads (%)", is_x_logarithmic=True, is_y_logarithmic=True
                ),
            )
            tail.lines.append(
                (
                    color,
                    [
                        (latency_ms, 100 * fraction)
                        for fraction, latency_ms in job["read_latency_tail"]
                    ],
                )
            )
        source.lines.append((color, list(enumerate(result["source_read_mib_by_second"], start=1))))
    return charts | {"Source read rate": source}


def _render_table(results: list[Result]) -> str:
    def render_row(cells: list[str], tag: str) -> str:
        # The section's title already has the scenario and the host count.
        return f"<tr>{''.join(f'<{tag}>{escape(cell)}</{tag}>' for cell in cells[2:])}</tr>"

    header, *rows = build_comparison_rows(results)
    return (
        f"<table>{render_row(header, 'th')}{''.join(render_row(row, 'td') for row in rows)}</table>"
    )


def _render_legend(colors: dict[str, str]) -> str:
    entries = (
        f'<i style="background:{color}"></i>{escape(name)}' for name, color in colors.items()
    )
    return f'<p class="legend">{"".join(entries)}</p>'


def _render_tier_row(result: Result) -> str:
    total_mib = sum(result["tier_mib"].values())
    segments = ""
    for tier, mib in result["tier_mib"].items():
        style = f"flex-grow:{mib};background:{_TIER_COLORS[tier]}"
        label = f"{mib / total_mib:.0%}" if mib > 0.04 * total_mib else ""
        segments += f'<span style="{style}" title="{format_number(mib)} MiB">{label}</span>'
    name = escape(format_system_name(result))
    return f'<tr><td>{name}</td><td class="bar">{segments}</td></tr>' if total_mib else ""

"""The records of `bench.sweep` for a terminal."""

import statistics
from collections import Counter, defaultdict

from bench.harness.result import Result
from bench.output.text import format_table

_SEVERE_STALL_FRACTION = 0.03
_HEADER = [
    "Job",
    "Features",
    "System",
    "Stall %",
    "Worst step ms",
    "First step s (bound, limit)",
    "Restart s (bound, limit)",
    "Wall / bound (limit)",
    "Source / read (bound, limit)",
    "Received / read",
    "CPU s/GiB",
    "CPU ms/read",
    "Missed",
]


def format_sweep_line(record: Result) -> str:
    outcomes = (f"{run['label']} {_format_misses(run)}" for run in record["runs"])
    return f"{record['scenario']}: {'; '.join(outcomes)}\n{record['error']}".rstrip()


def format_sweep_summary(records: list[Result]) -> str:
    """Returns a table with one row for each run, and a line of totals for each system."""
    rows = [_HEADER]
    runs_by_label = defaultdict(list)
    for record in records:
        for run in record["runs"]:
            rows.append(_build_row(record, run))
            runs_by_label[run["label"]].append((record, run))
    lines = [format_table(rows), ""]
    lines += [_format_totals(label, runs) for label, runs in runs_by_label.items()]
    if names := [record["scenario"] for record in records if not record["runs"]]:
        lines.append(f"{len(names)} of {len(records)} jobs have no result: {', '.join(names)}")
    return "\n".join(lines)


def _format_misses(run: Result) -> str:
    if "run" in run["misses"]:
        return "FAILED"
    return ",".join(name.rsplit("_", 1)[0] for name in run["misses"]) or "ok"


def _build_row(record: Result, run: Result) -> list[str]:
    measured, limits, bound = run["measured"], record["limits"], record["lower_bound"]
    starts = {
        name: f"{measured[name]:.2f} ({bound_s:.2f}, {limits[name]:.2f})"
        for name, bound_s in zip(("first_step_s", "restart_s"), bound["start_s"], strict=False)
        if name in measured
    }
    source_shares = [
        values["source_mib"] / record["read_mib"] for values in (measured, bound, limits)
    ]
    return [
        record["scenario"],
        ",".join(name.split("_")[0] for name in record["features"]),
        run["label"],
        f"{measured['stall_fraction'] * 100:.2f}",
        f"{measured['worst_step_ms']:.0f}",
        starts.get("first_step_s", ""),
        starts.get("restart_s", ""),
        f"{measured['wall_s'] / bound['wall_s']:.3f} ({limits['wall_s'] / bound['wall_s']:.3f})",
        "{:.2f} ({:.2f}, {:.2f})".format(*source_shares),
        f"{run['network_to_delivered_ratio']:.2f}",
        f"{run['cpu_s_per_gib']:.1f}",
        f"{run['cpu_ms_per_read']:.2f}",
        _format_misses(run),
    ]


def _format_totals(label: str, runs: list[tuple[Result, Result]]) -> str:
    """A failed run may have ended early, so its figures are left out."""
    finished = [(record, run["measured"]) for record, run in runs if "run" not in run["misses"]]
    severe_count = sum(values["stall_fraction"] > _SEVERE_STALL_FRACTION for _, values in finished)
    ratios = [values["wall_s"] / record["lower_bound"]["wall_s"] for record, values in finished]
    miss_counts = Counter(name for _, run in runs for name in run["misses"] if name != "run")
    parts = [
        f"{label}: {sum(not run['misses'] for _, run in runs)} of {len(runs)} runs met every limit",
        f"{len(runs) - len(finished)} failed",
        f"{severe_count} others stalled over {_SEVERE_STALL_FRACTION:.0%}",
    ]
    if ratios:
        parts.append(
            f"wall / bound median {statistics.median(ratios):.3f}, worst {max(ratios):.3f}"
        )
    parts += [f"{count} missed {name}" for name, count in miss_counts.most_common()]
    return "; ".join(parts)

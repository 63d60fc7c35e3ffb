"""Reduces repeated runs to a table of medians and worst values."""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable

from bench.harness.result import Result, is_successful

# Each column is computed from a run and one of its jobs. Lower values are better.
_COLUMNS: dict[str, Callable[[Result, Result], float]] = {
    "Stall %": lambda _, job: job["stall_fraction"] * 100,
    "First step s": lambda _, job: job["time_to_first_step_s"] or float("inf"),
    "Wall s": lambda _, job: job["wall_s"],
    "Worst step ms": lambda _, job: job["step_stall_ms"]["max"],
    "Read p99.9 ms": lambda _, job: job["read_latency_ms"]["p999"],
    "Source MiB": lambda result, _: result["source_read_mib"],
    "Hedged MiB": lambda result, _: result["hedged_mib"],
    "CPU s/GiB": lambda result, _: result["cpu_s_per_gib"],
    # Saved results may lack these keys.
    "Lost time %": lambda _, job: job.get("lost_time_fraction", math.nan) * 100,
    "CPU ms/read": lambda result, _: result.get("cpu_ms_per_read", math.nan),
    "Received / read": lambda result, _: result.get("network_to_delivered_ratio", math.nan),
}


def format_number(value: float) -> str:
    """Keeps three significant digits, or all digits before the decimal point."""
    return f"{value:,.0f}" if value >= 99.95 else f"{round(value, 3):.3g}"


def format_system_name(result: Result) -> str:
    variant = result["label"] or " ".join(
        f"{key}={value}" for key, value in result["settings"].items()
    )
    name = result["system"] + (" TLS" if result.get("has_tls") else "")
    return f"{name} ({variant})" if variant else str(name)


def build_comparison_rows(results: list[Result]) -> list[list[str]]:
    """Returns a header and one row for each scenario, system and job, with "median (worst)"."""
    groups: dict[tuple[str, ...], list[Result]] = defaultdict(list)
    for result in results:
        for job_name in result["jobs"]:
            groups[
                result["scenario"], str(result["host_count"]), format_system_name(result), job_name
            ].append(result)
    rows = [["Scenario", "Hosts", "System", "Job", "Passed", *_COLUMNS]]
    for key, runs in groups.items():
        row = [*key, f"{sum(map(is_successful, runs))} of {len(runs)}"]
        for compute_value in _COLUMNS.values():
            values = [compute_value(run, run["jobs"][key[-1]]) for run in runs]
            worst = f" ({format_number(max(values))})" if len(values) > 1 else ""
            row.append(format_number(statistics.median(values)) + worst)
        rows.append(row)
    return rows

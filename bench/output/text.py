"""Results for a terminal."""

from bench.harness.result import Result
from bench.output.comparison import build_comparison_rows, format_number, format_system_name

_BAR_WIDTH = 30
_QUANTILE_ROWS = {
    "step_stall_ms": "step stall (ms)",
    "read_latency_ms": "read latency (ms)",
    "save_blocked_ms": "save blocked (ms)",
    "publish_latency_s": "publish (s)",
    "propagation_s": "propagation (s)",
}


def format_summary(result: Result) -> str:
    rows = [row for name, job in result["jobs"].items() for row in _describe_job(name, job)]
    rows.append(("delivered", f"{format_number(result['delivered_mib'])} MiB"))
    total_mib = sum(result["tier_mib"].values())
    for tier, mib in result["tier_mib"].items() if total_mib else []:
        bar = "#" * round(_BAR_WIDTH * mib / total_mib)
        rows.append((f"  from {tier}", f"{format_number(mib):>7} MiB {mib / total_mib:6.1%} {bar}"))
    rows += [
        (
            "source",
            f"{format_number(result['source_read_mib'])} MiB read, "
            f"{result['source_request_count']:,} requests",
        ),
        (
            "connections",
            "; ".join(
                f"{result[f'{role}_connection_count']:,} to {role}s, with "
                f"{result[f'{role}_failed_handshake_count']:,} failed handshakes"
                for role in ("source", "node")
            ),
        ),
        (
            "network",
            f"{format_number(result['network_mib'])} MiB received "
            f"({result['network_to_delivered_ratio']:.2f} x delivered), "
            f"{format_number(result['hedged_mib'])} MiB hedged",
        ),
        (
            "resources",
            f"{format_number(result['cpu_s_per_gib'])} CPU s/GiB, "
            f"{format_number(result['cpu_ms_per_read'])} CPU ms/read, "
            f"{format_number(result['peak_resident_mib'])} MiB resident on the worst host",
        ),
        *(
            (f"{name} / bound", f"{ratio:.3f}")
            for name, ratio in result["ratio_to_lower_bound"].items()
        ),
        (
            "verification",
            f"{result['error_count']} failed reads, {result['mismatch_count']} with wrong bytes",
        ),
        *(("FAILED", failure) for failure in result["failures"]),
    ]
    if result["timed_out"]:
        rows.append(("FAILED", "the jobs exceeded timeout_s"))
    title = (
        f"{result['scenario']} on {format_system_name(result)}: "
        f"{result['host_count']} hosts, {result['network']}"
    )
    return "\n".join(["", title, *(f"  {name:<22}{text}".rstrip() for name, text in rows), ""])


def _describe_job(name: str, job: Result) -> list[tuple[str, str]]:
    rows = [
        (f"job {name}", f"{job['wall_s']:.2f} s, stall fraction {job['stall_fraction']:.2%}"),
        (
            "  lost time",
            f"{job['lost_time_fraction']:.2%}, with {job['repeated_step_count']} repeated steps",
        ),
    ]
    rows += [
        (
            f"  time to step {start['first_step']}",
            f"{start['time_to_first_step_s']:.2f} s (median host {start['median_host_s']:.2f} s)",
        )
        for start in job["starts"]
    ]
    for key, title in _QUANTILE_ROWS.items():
        if job.get(key, {}).get("count"):
            quantiles = (f"{label} {format_number(value)}" for label, value in job[key].items())
            rows.append((f"  {title}", "  ".join(quantiles).replace("p999", "p99.9")))
    return rows


def format_comparison(results: list[Result]) -> str:
    return format_table(build_comparison_rows(results))


def format_table(rows: list[list[str]]) -> str:
    """Returns a Markdown table whose header is the first row."""
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows = [rows[0], ["-" * width for width in widths], *rows[1:]]
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows)

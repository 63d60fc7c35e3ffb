"""The timeline of a run as Markdown. docs/benchmarks.md defines its columns."""

from typing import Any

from bench.harness.result import Result
from bench.output.comparison import format_number, format_system_name
from bench.output.text import format_table

_HEADER = [
    "Phase",
    "Half, s",
    "90%, s",
    "Last, s",
    "User",
    "Kernel",
    "Other CPU",
    "Link",
    "Disk",
    "Waiting",
    "For",
    "Cores: metadata (etcd), source",
    "Source MiB/s: read, written",
    "The last 10%",
]
_REQUESTS = {
    "read_latency_ms": "read (ms)",
    "pin_latency_s": "open (s)",
    "save_blocked_ms": "blocking save (ms)",
}
_MIN_LISTED_SHARE = 0.05


def format_timeline(result: Result) -> str:
    return "\n".join(_format_job(result, name) for name in result["timeline"])


def _format_job(result: Result, name: str) -> str:
    job, timeline = result["jobs"][name], result["timeline"][name]
    limit_s = sum(timeline["limit_s"].values())
    ratio = f", {job['wall_s'] / limit_s:.2f} times the limit" if limit_s else ""
    requests = (
        f"{title} {format_number(job[key]['p50'])}, {format_number(job[key]['p99'])}, "
        f"{format_number(job[key]['max'])}"
        for key, title in _REQUESTS.items()
        if job.get(key, {}).get("count")
    )
    cpu_s = sorted(result["cpu_s"].items(), key=lambda item: -item[1])
    lines = [
        f"Job `{name}` of `{result['scenario']}` on {format_system_name(result)}, "
        f"{result['host_count']} hosts, {result['network']}:",
        "",
        f"- Wall time {job['wall_s']:.1f} s{ratio}: {_format_terms(timeline['wall_s'])}.",
        f"- Limit {limit_s:.1f} s: {_format_terms(timeline['limit_s'])}.",
        f"- Median, p99 and worst request: {'; '.join(requests)}.",
        f"- CPU seconds: {', '.join(f'{role} {value:,.1f}' for role, value in cpu_s)}.",
        "",
        format_table([_HEADER, *map(_format_phase, timeline["phases"])]),
        "",
    ]
    return "\n".join(lines)


def _format_terms(terms: dict[str, float]) -> str:
    return "; ".join(f"{time_s:.2f} s for {name}" for name, time_s in terms.items())


def _format_phase(phase: dict[str, Any]) -> list[str]:
    hosts, services = phase["hosts"], phase["services"]
    hosts = hosts and hosts | {"other_cpu": hosts["other_cpu"] + hosts["steal"]}
    share_names = ("user", "kernel", "other_cpu", "link", "disk", "waiting")
    return [
        phase["title"],
        *(map(format_number, phase["finish_s"]) if "finish_s" in phase else [""] * 3),
        *(f"{hosts[name]:.0%}" if name in hosts else "" for name in share_names),
        _format_dependency(phase),
        "{metadata_cores:.2f} ({etcd_cores:.2f}), {source_cores:.2f}".format(**services),
        f"{services['source_read_mib_s']:,.0f}, {services['source_written_mib_s']:,.0f}",
        _format_tail(phase.get("tail", {})),
    ]


def _format_dependency(phase: dict[str, Any]) -> str:
    tiers = sorted(phase["tiers"].items(), key=lambda item: -item[1])
    listed = ", ".join(f"{name} {share:.0%}" for name, share in tiers if share >= _MIN_LISTED_SHARE)
    text = f"{phase['dependency']} ({listed})" if listed else str(phase["dependency"])
    run_queue = phase["hosts"].get("run_queue", 0)
    return f"a core {run_queue:.0%}; {text}" if run_queue >= _MIN_LISTED_SHARE else text


def _format_tail(tail: dict[str, Any]) -> str:
    if not tail:
        return ""
    causes = ", ".join(f"{count} {cause}" for cause, count in tail["causes"].items())
    faults = f" during {', '.join(tail['active_faults'])}" if tail["active_faults"] else ""
    details = [tail["cause"]]
    if tail["cause"] == "started late":
        details[0] += f" by {format_number(tail['start_lag_s'])} s"
    else:
        details += [
            f"{format_number(tail[key][0])} against {format_number(tail[key][1])} {unit}"
            for key, unit in (("cpu_s", "CPU s"), ("link_mib", "MiB"))
            if any(tail[key])
        ]
    if tail["retransmission_count"]:
        details.append(f"{tail['retransmission_count']} retransmissions")
    spare = ", a spare" if tail["is_spare"] else ""
    return f"{causes}{faults}. Host {tail['last_host']}{spare}: {', '.join(details)}"

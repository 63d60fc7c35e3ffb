"""The utilization of the hosts' and the services' resources within intervals of a run."""

from collections import defaultdict

from bench.harness.result import TIERS
from bench.harness.scenario import FLASH_MIB_S, MIB
from bench.timeline.phases import Span
from bench.timeline.trace import Trace

# A reader reports its counters twice a second, and the next sample includes them.
_READER_REPORT_DELAY_S = 0.7


def measure_host_use(trace: Trace, span: Span) -> dict[str, float]:
    """Returns the seconds for which each resource of the host was in use, and its bytes.

    CPU times are divided by the host's cores. The resources work concurrently, so the host waits
    for the time that its busiest one leaves.
    """
    name = f"host-{span.host}"
    counters = defaultdict(float, trace.measure_increments(name, span.start_s, span.end_s))
    time_s = counters["time_s"]
    if time_s <= 0:
        return defaultdict(float)
    core_count = trace.series[name]["core_count"][0]
    own_cpu_s = counters["user_s"] + counters["kernel_s"]
    other_cpu_s = max(0, counters["machine_busy_s"] - own_cpu_s)
    link_bytes = max(counters["received_bytes"], counters["sent_bytes"])
    link_rate = trace.link_mib_s[span.host] * MIB
    use = {
        "user": counters["user_s"] / core_count,
        "kernel": counters["kernel_s"] / core_count,
        "other_cpu": other_cpu_s / core_count,
        "steal": counters["steal_s"] / core_count,
        "link": link_bytes / link_rate if link_rate else 0,
        "disk": max(counters["disk_bytes"] / MIB / FLASH_MIB_S, counters["io_wait_s"] / core_count),
    }
    cpu_s = use["user"] + use["kernel"] + use["other_cpu"] + use["steal"]
    waiting_s = max(0, time_s - max(cpu_s, use["link"], use["disk"]))
    # A machine of its own has no idle core while a thread is runnable.
    shares_machine = "machine_busy_s" not in trace.series[name]
    run_queue_s = counters["run_queue_s"] / max(1, core_count) if shares_machine else 0
    return use | {
        "time": time_s,
        "cpu": cpu_s,
        "waiting": waiting_s,
        "run_queue": min(waiting_s, run_queue_s),
        "link_bytes": counters["received_bytes"] + counters["sent_bytes"],
        "retransmission_count": counters["retransmission_count"],
    }


def compute_host_shares(trace: Trace, spans: list[Span]) -> dict[str, float]:
    """Returns each resource's share of the total time of `spans`, or nothing without samples."""
    totals: dict[str, float] = defaultdict(float)
    for span in spans:
        for name, value in measure_host_use(trace, span).items():
            totals[name] += value
    names = ("user", "kernel", "other_cpu", "steal", "link", "disk", "waiting", "run_queue")
    shares = {name: totals[name] / totals["time"] for name in names} if totals["time"] else {}
    return {
        name: share for name, share in shares.items() if name != "link" or any(trace.link_mib_s)
    }


def compute_tier_shares(trace: Trace, spans: list[Span]) -> dict[str, float]:
    """Returns each tier's share of the bytes that the readers received during `spans`."""
    totals = dict.fromkeys(TIERS, 0.0)
    for span in spans:
        counters = trace.measure_increments(
            f"host-{span.host}", span.start_s, span.end_s + _READER_REPORT_DELAY_S
        )
        for tier in TIERS:
            totals[tier] += counters.get(f"{tier}_bytes", 0)
    return {tier: size / sum(totals.values()) for tier, size in totals.items() if size > 0}


def measure_service_use(trace: Trace, intervals: list[tuple[float, float]]) -> dict[str, float]:
    """Returns the cores that each role's busiest machine used, and the source's total rates."""

    def compute_rate(name: str, *counters: str) -> float:
        increments = [trace.measure_increments(name, *interval) for interval in intervals]
        time_s = sum(item.get("time_s", 0) for item in increments)
        total = sum(item.get(counter, 0) for item in increments for counter in counters)
        return total / time_s if time_s > 0 else 0

    def count_cores(name: str) -> float:
        return max(
            compute_rate(name, "user_s", "kernel_s"),
            compute_rate(name, "machine_busy_s", "steal_s"),
        )

    use = {
        f"{role}_cores": max(map(count_cores, trace.list_series(role)), default=0)
        for role in ("metadata", "source", "regional")
    }
    etcd_rates = (compute_rate(name, "etcd_s") for name in trace.list_series("metadata"))
    use["etcd_cores"] = max(etcd_rates, default=0)
    for direction in ("read", "written"):
        sources = trace.list_series("source", "statistics")
        rates = (compute_rate(name, f"{direction}_bytes") for name in sources)
        use[f"source_{direction}_mib_s"] = sum(rates) / MIB
    return use

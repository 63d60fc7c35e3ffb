"""Samples the cumulative resource counters of this machine's endpoints, for --timeline."""

import asyncio
import contextlib
import os
from collections import Counter, defaultdict
from pathlib import Path

from bench.harness.jobs import JobRunner
from bench.harness.layout import Endpoint
from bench.harness.processes import read_process_file
from bench.harness.source_tier import SourceTier
from bench.harness.testbed import Testbed

SAMPLE_INTERVAL_S = 0.2

# The values of each counter, and their times under "time_s". All lists have the same length.
Series = dict[str, list[float]]

_TICK_S = 1 / os.sysconf("SC_CLK_TCK")


class Sampler:
    def __init__(self, testbed: Testbed, source_tier: SourceTier, jobs: list[JobRunner]) -> None:
        # By endpoint name. A source's own statistics are under "NAME.statistics".
        self.series: dict[str, Series] = defaultdict(dict)
        self._testbed = testbed
        self._source_tier = source_tier
        self._jobs = jobs
        self._endpoints = testbed.select_local(testbed.layout.endpoints)
        self._totals: dict[Endpoint, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        self._previous_values: dict[tuple[int, str], float] = {}  # By thread id and counter.
        self._core_count = len(os.sched_getaffinity(0))

    async def sample_counters(self) -> None:
        """Appends to `series` until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            for source in self._testbed.select_local(self._testbed.layout.sources):
                tasks.create_task(self._sample_source(source))
            while True:
                await self._sample_endpoints()
                await self._wait_for_next_sample()

    async def _wait_for_next_sample(self) -> None:
        await asyncio.sleep(SAMPLE_INTERVAL_S - self._testbed.get_time_s() % SAMPLE_INTERVAL_S)

    async def _sample_source(self, source: Endpoint) -> None:
        while True:
            statistics = await self._source_tier.read_statistics(source)
            self._append_sample(
                f"{source.name}.statistics",
                {name: statistics[name] for name in ("read_bytes", "written_bytes")}
                | {"time_s": self._testbed.get_time_s()},
            )
            await self._wait_for_next_sample()

    async def _sample_endpoints(self) -> None:
        samples = await asyncio.to_thread(self._read_kernel_counters)
        for endpoint, sample in samples.items():
            if endpoint.role == "host":
                counters: Counter[str] = Counter()
                for job in self._jobs:
                    counters.update(job.host_counters[endpoint.index])
                sample |= {name: value for name, value in counters.items() if "_bytes" in name}
            self._append_sample(endpoint.name, sample)

    def _append_sample(self, series_name: str, sample: dict[str, float]) -> None:
        """A counter that first appears in this sample was 0 in the earlier ones."""
        series = self.series[series_name]
        sample_count = len(series.get("time_s", []))
        for name, value in sample.items():
            series.setdefault(name, [0] * sample_count).append(round(value, 3))

    def _read_kernel_counters(self) -> dict[Endpoint, dict[str, float]]:
        testbed = self._testbed
        times_s = dict.fromkeys(self._endpoints, testbed.get_time_s())
        links = testbed.network.read_link_counters(self._endpoints)
        etcd_programs = [service.program for service in testbed.services if service.name == "etcd"]
        for program, endpoint in list(testbed.programs.items()):
            for pid in program.list_process_ids():
                self._add_process_counters(endpoint, pid)
                times_s[endpoint] = testbed.get_time_s()
            if program in etcd_programs:  # etcd shares its endpoint with a metadata node.
                self._totals[endpoint]["etcd_s"] = program.measure_cpu_s()
        # The counters of a machine describe an endpoint only if it has the machine to itself.
        machine = _read_machine_counters() if len(self._endpoints) == 1 else {}
        core_count = self._core_count / max(1, len(testbed.select_local(testbed.layout.hosts)))
        return {
            endpoint: self._totals[endpoint]
            | machine
            | {
                "time_s": times_s[endpoint],
                "core_count": core_count,
                "received_bytes": received,
                "sent_bytes": sent,
            }
            for endpoint, (received, sent) in zip(self._endpoints, links, strict=True)
        }

    def _add_process_counters(self, endpoint: Endpoint, pid: int) -> None:
        """Adds increments, so that the totals include processes and threads that have exited."""

        def add_increment(thread_id: int, name: str, value: float) -> None:
            increment = value - self._previous_values.get((thread_id, name), 0)
            self._totals[endpoint][name] += max(0, increment)
            self._previous_values[thread_id, name] = value

        if fields := read_process_file(pid, "stat").rpartition(")")[2].split():
            add_increment(pid, "user_s", int(fields[11]) * _TICK_S)
            add_increment(pid, "kernel_s", int(fields[12]) * _TICK_S)
        # The process may exit at any time, and only root may read the io file of a zombie.
        with contextlib.suppress(OSError):
            if fields := read_process_file(pid, "io").split():
                add_increment(pid, "disk_bytes", int(fields[9]) + int(fields[11]))
            for thread_id in (int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()):
                if fields := read_process_file(pid, f"task/{thread_id}/schedstat").split():
                    add_increment(thread_id, "run_queue_s", int(fields[1]) / 1e9)


def _read_machine_counters() -> dict[str, float]:
    user, nice, system, _, io_wait, interrupt, soft_interrupt, steal = (
        int(field) * _TICK_S for field in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    )
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    return {
        "machine_busy_s": user + nice + system + interrupt + soft_interrupt,
        "io_wait_s": io_wait,
        "steal_s": steal,
        "retransmission_count": int(values[names.index("RetransSegs")]),
    }

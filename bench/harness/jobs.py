"""The life cycle of a scenario's job: start, restarts and end."""

import asyncio
from collections import Counter, defaultdict
from typing import Any

from bench.harness.errors import RunError
from bench.harness.job_spec import build_job_spec
from bench.harness.measurements import Measurements
from bench.harness.readers import ReaderGroup
from bench.harness.scenario import Fault, Job, expand_host_ranges
from bench.harness.testbed import Testbed
from bench.systems.system import System


class JobRunner:
    """Every machine has one for each job. The machine of rank 0 announces the job's progress."""

    def __init__(self, testbed: Testbed, system: System, job: Job) -> None:
        self.measurements = Measurements()
        self.host_counters: dict[int, Counter[str]] = defaultdict(Counter)  # By host index.
        self._testbed = testbed
        self._system = system
        self._job = job
        self._spec = build_job_spec(testbed.scenario, job)
        self._trigger_steps = {fault.at_step for fault in testbed.scenario.faults}
        self._execution: asyncio.Task[None] | None = None
        self.readers = self._create_readers(expand_host_ranges(job.hosts))

    async def launch_readers(self) -> None:
        job_count = len(self._testbed.scenario.jobs)
        # Barriers 0 and 1 belong to set-up.
        barrier_index = 2 + self._get_incarnation() * job_count + self._spec["job_index"]
        await self.readers.launch_readers(self._spec, barrier_index, self._system.describe_store)

    def start_job(self, tasks: asyncio.TaskGroup) -> None:
        self._execution = tasks.create_task(self._execute_job(self._job.start_s))

    def restart_job(self, tasks: asyncio.TaskGroup, fault: Fault, start_s: float) -> None:
        if self._testbed.get_announced_value(f"{self._job.name}/finished"):
            return
        self._stop_execution()
        first_step = self._testbed.get_announced_value(
            f"{self._job.name}/resumed/{self._get_incarnation()}"
        )
        self._spec["earlier_incarnations"].append(
            {"host_count": len(self.readers.rank_hosts), "first_step": first_step or 0}
        )
        if fault.new_slice_count and self._job.restore:
            self._spec["restore"]["slice_count"] = fault.new_slice_count
        self.readers = self._create_readers(self._list_restart_hosts(fault))
        if self._testbed.is_local(self.readers.hosts[0]):
            self.measurements.events["restarted"].append({"delay_s": fault.delay_s})
        self._execution = tasks.create_task(self._execute_job(start_s))

    def kill_job(self) -> None:
        self._stop_execution()
        self._testbed.announce_value(f"{self._job.name}/finished")

    async def wait_for_step(self, step: int) -> float:
        """Returns the time at which the job first started `step`."""
        return float(await self._testbed.wait_for_value(f"{self._job.name}/step/{step}"))

    async def wait_for_end(self) -> None:
        await self._testbed.wait_for_value(f"{self._job.name}/finished")
        await self.readers.wait_for_readers()

    def _get_incarnation(self) -> int:
        return len(self._spec["earlier_incarnations"])

    def _list_restart_hosts(self, fault: Fault) -> list[int]:
        """A destroyed host remains in the list if no spare is left, and then gets no reader."""
        hosts = expand_host_ranges(fault.new_hosts) or [host.index for host in self.readers.hosts]
        destroyed, used = self._testbed.destroyed_hosts, set(hosts)
        spares = (
            index
            for index, group in enumerate(self._testbed.scenario.list_hosts())
            if fault.uses_spares and group.spare and index not in used and index not in destroyed
        )
        return [next(spares, host) if host in destroyed else host for host in hosts]

    def _stop_execution(self) -> None:
        if self._execution:
            self._execution.cancel()
        self.readers.kill_readers()

    def _create_readers(self, host_indexes: list[int]) -> ReaderGroup:
        testbed, name, incarnation = self._testbed, self._job.name, self._get_incarnation()
        hosts = testbed.get_hosts(
            index for index in host_indexes if index not in testbed.destroyed_hosts
        )
        if not hosts:
            raise RunError(f"destroy_hosts removes every host of job {name}")

        def handle_record(record: dict[str, Any], rank: int) -> None:
            host = readers.rank_hosts[rank].index
            self.measurements.add_record(record, incarnation=incarnation, rank=rank, host=host)
            self.host_counters[host].update(record["counters"])
            for event, fields in record["events"]:
                if event == "resumed":
                    testbed.announce_value(f"{name}/resumed/{incarnation}", int(fields["step"]))
                elif event == "step_started" and fields["step"] in self._trigger_steps:
                    testbed.announce_value(
                        f"{name}/step/{int(fields['step'])}", testbed.get_time_s()
                    )

        readers = ReaderGroup(
            testbed, f"job-{name}-{incarnation}", hosts, handle_record, self._job.ranks_per_host
        )
        return readers

    async def _execute_job(self, start_s: float) -> None:
        testbed, readers = self._testbed, self.readers
        if self._get_incarnation() > 0:
            await self.launch_readers()
        if testbed.is_local(readers.hosts[0]):
            self.measurements.events["started"].append(
                {
                    "incarnation": self._get_incarnation(),
                    "time_s": start_s,
                    "host_count": len(readers.rank_hosts),
                }
            )
        if unused_hosts := self._system.select_unused_hosts(readers.hosts):
            await testbed.sleep_until(start_s)
            await self._system.start_hosts(unused_hosts)
        readers.schedule_start(testbed.origin_ns, start_s)
        if self._job.follow:
            await testbed.wait_for_value(f"{self._job.follow.until_job}/finished")
            readers.stop_following()
        await readers.wait_for_readers()
        # Readers exit after a final barrier, so the exit of one implies that all have finished.
        survivors = [host for host in readers.hosts if host.index not in testbed.destroyed_hosts]
        if testbed.is_local((survivors or readers.hosts)[0]):
            testbed.announce_value(f"{self._job.name}/finished")

"""Injects the faults of a scenario. Every machine applies the part that concerns its endpoints."""

import asyncio
import contextlib
import logging
import os
import random
import resource
import shutil
import signal
from collections import Counter
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

from bench.harness import links
from bench.harness.job_spec import create_random
from bench.harness.jobs import JobRunner
from bench.harness.layout import Endpoint
from bench.harness.processes import Program
from bench.harness.scenario import MIB, Fault, expand_host_ranges
from bench.harness.source_tier import SourceTier
from bench.harness.testbed import Service, Testbed
from bench.systems.system import System

_logger = logging.getLogger(__name__)


class FaultInjector:
    """The context manager `_KIND` applies a fault on entry and removes it on exit."""

    def __init__(
        self,
        testbed: Testbed,
        system: System,
        source_tier: SourceTier,
        jobs: dict[str, JobRunner],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.injections: list[dict[str, Any]] = []
        self._testbed = testbed
        self._system = system
        self._source_tier = source_tier
        self._jobs = jobs
        self._tasks = tasks
        self._pause_counts: Counter[Program] = Counter()
        self._random = create_random(testbed.scenario, "faults", testbed.rendezvous.machine_index)

    async def inject_faults(self) -> None:
        """Follows the scenario's schedule until it is cancelled."""
        async with asyncio.TaskGroup() as tasks:
            trigger = None
            for fault in self._testbed.scenario.faults:
                trigger = tasks.create_task(self._find_trigger_time(fault, trigger))
                hosts = self._testbed.get_hosts(expand_host_ranges(fault.hosts))
                host_sets = [[host] for host in hosts] if fault.stagger_s else [hosts]
                for repetition in range(max(1, fault.repeat_count)):
                    for position, host_set in enumerate(host_sets):
                        delay_s = repetition * fault.period_s + position * fault.stagger_s
                        tasks.create_task(self._inject_fault(fault, host_set, trigger, delay_s))

    async def _find_trigger_time(self, fault: Fault, previous: asyncio.Task[float] | None) -> float:
        if fault.at_step is not None:
            return await self._get_job(fault).wait_for_step(fault.at_step)
        if fault.after_previous_s is not None:
            return (await previous if previous else 0) + fault.after_previous_s
        return fault.at_s or 0

    async def _inject_fault(
        self, fault: Fault, hosts: list[Endpoint], trigger: asyncio.Task[float], delay_s: float
    ) -> None:
        start_s = await trigger + delay_s
        await self._testbed.sleep_until(start_s)
        _logger.info("  %5.1f s  fault: %s", start_s, fault.kind)
        self.injections.append(
            {
                "kind": fault.kind,
                "hosts": [host.index for host in hosts],
                "start_s": round(start_s, 3),
                "duration_s": fault.duration_s,
            }
        )
        async with getattr(self, f"_{fault.kind}")(fault, hosts):
            await (asyncio.sleep(fault.duration_s) if fault.duration_s else asyncio.Event().wait())

    def _get_job(self, fault: Fault) -> JobRunner:
        return self._jobs[self._testbed.scenario.get_fault_job_name(fault)]

    def _find_caches(self, endpoints: list[Endpoint]) -> list[Service]:
        return self._testbed.find_services("cache", endpoints)

    @asynccontextmanager
    async def _restart_job(self, fault: Fault, _: list[Endpoint]) -> AsyncIterator[None]:
        testbed = self._testbed
        destroyed = testbed.get_hosts(expand_host_ranges(fault.destroy_hosts))
        testbed.destroyed_hosts.update(host.index for host in destroyed)
        self._get_job(fault).restart_job(self._tasks, fault, testbed.get_time_s() + fault.delay_s)
        programs = [
            service.program for service in testbed.services if service.endpoint in destroyed
        ]
        for program in programs + _find_readers(self._jobs.values(), destroyed):
            program.kill_process()
        if testbed.network.can_drop_packets:  # A machine that is gone refuses no connection.
            await testbed.cleanup.enter_async_context(
                links.drop_traffic(testbed, testbed.layout.hosts, destroyed)
            )
        yield

    @asynccontextmanager
    async def _kill_job(self, fault: Fault, _: list[Endpoint]) -> AsyncIterator[None]:
        self._get_job(fault).kill_job()
        yield

    @asynccontextmanager
    async def _pause_cache(self, _: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        async with self._pause_programs([cache.program for cache in self._find_caches(hosts)]):
            yield

    @asynccontextmanager
    async def _pause_reader(self, fault: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        jobs = [self._get_job(fault)] if fault.job else self._jobs.values()
        async with self._pause_programs(_find_readers(jobs, hosts)):
            yield

    @asynccontextmanager
    async def _kill_cache(self, fault: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        async with self._kill_services(self._find_caches(hosts), fault.erase_flash):
            yield

    @asynccontextmanager
    async def _kill_regional(self, fault: Fault, _: list[Endpoint]) -> AsyncIterator[None]:
        async with self._kill_cache(fault, self._testbed.layout.regionals):
            yield

    @asynccontextmanager
    async def _kill_metadata(self, fault: Fault, _: list[Endpoint]) -> AsyncIterator[None]:
        async with self._kill_services(
            await self._system.select_metadata_to_kill(), erase_flash=False
        ):
            yield

    @asynccontextmanager
    async def _limit_peer_link(self, fault: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as limits:
            for host in self._testbed.select_local(hosts):
                await limits.enter_async_context(
                    links.limit_peer_traffic(self._testbed, host, fault.bandwidth_mib_s)
                )
            yield

    @asynccontextmanager
    async def _partition(self, fault: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        others = self._testbed.get_hosts(expand_host_ranges(fault.other_hosts)) or list(
            set(self._testbed.layout.hosts) - set(hosts)
        )
        async with (
            links.drop_traffic(self._testbed, hosts, others),
            links.drop_traffic(self._testbed, [] if fault.one_way else others, hosts),
        ):
            yield

    @asynccontextmanager
    async def _partition_metadata(self, _: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        async with (
            links.drop_traffic(self._testbed, hosts, self._testbed.layout.metadata),
            links.drop_traffic(self._testbed, self._testbed.layout.metadata, hosts),
        ):
            yield

    @asynccontextmanager
    async def _corrupt_flash(self, fault: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        for host in self._testbed.select_local(hosts):
            directory = self._testbed.get_flash_directory(host)
            await asyncio.to_thread(_corrupt_files, directory, fault.fraction, self._random)
        yield

    @asynccontextmanager
    async def _fail_flash_writes(self, _: Fault, hosts: list[Endpoint]) -> AsyncIterator[None]:
        # Unlike a full file system, a file size limit also fails writes to preallocated files.
        def limit_file_size(size: int) -> None:
            for cache in self._find_caches(hosts):
                for pid in cache.program.list_process_ids():
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, hard_limit))

        soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
        limit_file_size(0)
        yield
        limit_file_size(soft_limit)

    @asynccontextmanager
    async def _limit_source(self, fault: Fault, _: list[Endpoint]) -> AsyncIterator[None]:
        self._source_tier.active_faults.append(fault)
        await self._source_tier.apply_limits()
        yield
        self._source_tier.active_faults.remove(fault)
        await self._source_tier.apply_limits()

    @asynccontextmanager
    async def _pause_programs(self, programs: list[Program]) -> AsyncIterator[None]:
        self._pause_counts.update(programs)
        for program in programs:
            program.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._pause_counts.subtract(programs)
            for program in programs:
                if self._pause_counts[program] == 0:
                    program.send_signal(signal.SIGCONT)

    @asynccontextmanager
    async def _kill_services(
        self, services: list[Service], erase_flash: bool
    ) -> AsyncIterator[None]:
        services = [service for service in services if service.program.is_running]
        await self._system.save_counters(services)
        for service in services:
            service.program.kill_process()
        for service in services:
            await service.program.wait_for_exit()
            if erase_flash:
                shutil.rmtree(
                    self._testbed.get_flash_directory(service.endpoint), ignore_errors=True
                )
        yield
        destroyed = self._testbed.get_hosts(self._testbed.destroyed_hosts)
        await asyncio.gather(
            *(
                service.start_listening()
                for service in services
                if service.endpoint not in destroyed
            )
        )


def _find_readers(jobs: Iterable[JobRunner], hosts: list[Endpoint]) -> list[Program]:
    return [
        program for job in jobs for program, host in job.readers.programs.items() if host in hosts
    ]


def _corrupt_files(directory: Path, fraction: float, generator: random.Random) -> None:
    """Flips one bit in `fraction` of the 1 MiB extents of the files below `directory`."""
    for path in filter(Path.is_file, sorted(directory.rglob("*"))):
        # The cache may evict a file at any time.
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            size = file.seek(0, os.SEEK_END)
            for extent_begin in range(0, size, MIB):
                if generator.random() < fraction:
                    offset = generator.randrange(extent_begin, min(size, extent_begin + MIB))
                    value = os.pread(file.fileno(), 1, offset)[0] ^ (1 << generator.randrange(8))
                    os.pwrite(file.fileno(), bytes([value]), offset)

"""Runs a list of scenarios and systems one after another, on one machine or on a host list."""

import asyncio
import contextlib
import copy
import hashlib
import logging
import tempfile
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from bench.harness.credentials import Credentials
from bench.harness.errors import ScenarioError
from bench.harness.layout import Layout, TierSizes
from bench.harness.networks import HostListNetwork, Network
from bench.harness.rendezvous import Follower, Leader, Rendezvous
from bench.harness.result import Result, build_result
from bench.harness.run import MachineReport, Run
from bench.harness.scaling import scale_scenario
from bench.harness.scenario import Scenario
from bench.harness.settings import Settings
from bench.harness.testbed import Testbed
from bench.harness.validation import validate_scenario
from bench.systems.registry import SYSTEMS
from bench.timeline.summary import build_timeline
from bench.timeline.trace import Trace

_logger = logging.getLogger(__name__)

_MACHINES_PER_SOURCE = 16
_MACHINES_PER_REGIONAL = 32
_TEARDOWN_TIMEOUT_S = 30


@dataclass(frozen=True)
class Contender:
    """A system, and the build whose programs it uses."""

    system_name: str
    label: str
    binary_directory: Path | None = field(default=None, repr=False)


@dataclass
class Campaign:
    runs: list[tuple[Scenario, Contender]]
    has_tls: bool
    network: Network
    settings: Settings
    host_count: int | Literal["all"] | None
    source_count: int | None
    regional_count: int | None
    machine_index: int
    join_timeout_s: float
    setup_timeout_s: float
    scratch_directory: Path | None
    log_directory: Path | None
    has_timeline: bool

    async def execute_runs(self, on_result: Callable[[Result], None]) -> None:
        """Calls `on_result` on the leader after each run."""
        rendezvous = await self._join_group()
        for run_index, (scenario, contender) in enumerate(self.runs):
            system_name = contender.system_name
            if isinstance(rendezvous, Leader):
                rendezvous.announce_value(f"{run_index}/machines", rendezvous.list_machines())
            machines = await rendezvous.announcements.wait_for_value(f"{run_index}/machines")
            scenario, layout = self._fit_scenario(scenario, machines)
            _logger.info(
                "setting up %s on %s with %d hosts", scenario.name, system_name, len(layout.hosts)
            )
            async with self._create_testbed(scenario, layout, rendezvous, run_index) as testbed:
                testbed.binary_directory = contender.binary_directory
                run = Run(testbed, SYSTEMS[system_name](testbed))
                if reports := await run.execute_phases(self.setup_timeout_s):
                    testbed.failures += [
                        f"the machine of {endpoint.name} ({endpoint.host_name}) did not report"
                        for endpoint in layout.endpoints
                        if endpoint.machine_index not in reports
                    ]
                    on_result(self._build_result(testbed, contender, list(reports.values())))
            await testbed.finish_phase("teardown", timeout_s=_TEARDOWN_TIMEOUT_S)
        await rendezvous.leave_group()

    def _build_result(
        self, testbed: Testbed, contender: Contender, reports: list[MachineReport]
    ) -> Result:
        result = _describe_run(testbed, contender) | build_result(testbed.scenario, reports)
        if self.has_timeline:
            trace = Trace(testbed.scenario, result, reports)
            if self.log_directory:
                trace.write_file(testbed.log_directory / "trace.json.gz")
            result["timeline"] = build_timeline(trace)
        return result

    async def _join_group(self) -> Rendezvous:
        if not isinstance(self.network, HostListNetwork):
            return Leader()
        names = self.network.host_names
        # A machine that was started with other scenarios or another host list cannot join.
        plan = (
            names,
            self.runs,
            self.host_count,
            self.source_count,
            self.regional_count,
            self.has_tls,
        )
        group_id = hashlib.sha256(repr(plan).encode()).hexdigest()
        if self.machine_index != 0:
            return await Follower.join_group(
                names[0], self.machine_index, group_id, self.join_timeout_s
            )
        leader = Leader()
        await leader.accept_followers(len(names), group_id, self.join_timeout_s)
        _logger.info("%d of %d machines have joined", len(leader.list_machines()), len(names))
        return leader

    def _fit_scenario(self, scenario: Scenario, machines: list[int]) -> tuple[Scenario, Layout]:
        sizes = TierSizes(
            self.source_count or max(1, len(machines) // _MACHINES_PER_SOURCE),
            self.regional_count or max(1, len(machines) // _MACHINES_PER_REGIONAL),
        )
        if self.host_count is not None:
            service_count = sizes.count_service_machines()
            host_count = (
                len(machines) - service_count if self.host_count == "all" else self.host_count
            )
            if host_count < 1:
                raise ScenarioError(f"--hosts all requires more than {service_count} machines")
            scenario = copy.deepcopy(scenario)
            scale_scenario(scenario, host_count)
            validate_scenario(scenario)
        endpoints = self.network.assign_endpoints(
            sizes.list_roles(len(scenario.list_hosts())), machines
        )
        # Unused regional machines stay idle, so that every scenario runs on the same hosts.
        has_regional = scenario.regional.capacity_mib > 0
        return scenario, Layout(
            [endpoint for endpoint in endpoints if has_regional or endpoint.role != "regional"]
        )

    @contextlib.asynccontextmanager
    async def _create_testbed(
        self, scenario: Scenario, layout: Layout, rendezvous: Rendezvous, run_index: int
    ) -> AsyncIterator[Testbed]:
        async with contextlib.AsyncExitStack() as resources:

            def create_directory(parent: Path | str | None) -> Path:
                directory = tempfile.TemporaryDirectory(prefix="tidepool-bench-", dir=parent)
                resources.push_async_callback(asyncio.to_thread, directory.cleanup)
                return Path(directory.name).resolve()

            data_directory = create_directory(self.scratch_directory)
            log_directory = (self.log_directory or data_directory).resolve() / f"run-{run_index}"
            log_directory.mkdir(parents=True, exist_ok=True)
            testbed = Testbed(
                scenario,
                self.settings,
                layout,
                self.network,
                rendezvous,
                run_index,
                data_directory,
                log_directory,
                socket_directory=create_directory("/tmp"),
                credentials=Credentials(data_directory / "credentials") if self.has_tls else None,
                has_timeline=self.has_timeline,
            )
            resources.push_async_callback(testbed.kill_programs)
            await resources.enter_async_context(testbed.cleanup)
            yield testbed


def _describe_run(testbed: Testbed, contender: Contender) -> Result:
    return {
        "scenario": testbed.scenario.name,
        "purpose": testbed.scenario.purpose,
        "system": contender.system_name,
        "label": contender.label,
        "has_tls": testbed.credentials is not None
        and SYSTEMS[contender.system_name].uses_credentials,
        "seed": testbed.scenario.seed,
        "host_count": len(testbed.layout.hosts),
        "host_names": [host.host_name for host in testbed.layout.hosts],
        "network": testbed.network.name,
        "has_link_limits": testbed.network.interface is not None,
        "settings": testbed.settings,
    }

"""The interface between the harness and a system under test."""

import asyncio
from abc import ABC, abstractmethod
from collections import Counter
from typing import Any

from bench.harness.layout import Endpoint
from bench.harness.scenario import Scenario
from bench.harness.testbed import Service, Testbed


class System(ABC):
    """Starts the parts of a system that belong on this machine.

    Cache faults act on the services named "cache". A fault whose target a system does not have,
    such as a metadata service, has no effect on that system.
    """

    has_caches = True
    has_regional_latency = True
    accepts_tls = True
    uses_credentials = True  # False for the references, which --tls does not change.
    setting_sections: tuple[str, ...] = ()

    def __init__(self, testbed: Testbed) -> None:
        self.testbed = testbed
        self.host_groups = testbed.scenario.list_hosts()
        self.has_started_caches = False
        self.started_endpoints: set[Endpoint] = set()

    @classmethod
    def check_scenario(cls, scenario: Scenario) -> None:
        """Raises a ScenarioError that names a field which this system cannot express."""
        return

    @abstractmethod
    def describe_store(self, host: Endpoint) -> dict[str, Any]:
        """Returns the StoreSpec (reader/job_spec.h) of a reader on `host`."""

    def describe_setup_store(self, host: Endpoint) -> dict[str, Any]:
        """Returns the StoreSpec with which `host` publishes and warms the datasets."""
        return self.describe_store(host)

    def create_services(self, endpoint: Endpoint) -> list[Service]:
        """Returns the services of a local host or regional endpoint."""
        return []

    async def start_metadata(self) -> None:
        """Starts what publishing needs besides the source."""
        return

    async def start_caches(self, hosts: list[Endpoint]) -> None:
        """Starts the regional tier and `hosts`, and returns when they are ready for reads."""
        self.has_started_caches = True
        await self.start_hosts([*self.testbed.layout.regionals, *hosts])

    def get_capacity_mib(self, endpoint: Endpoint) -> float:
        """Returns the total cache budget of a host or of one regional node."""
        if endpoint.role == "regional":
            return self.testbed.scenario.regional.capacity_mib / len(self.testbed.layout.regionals)
        group = self.host_groups[endpoint.index]
        return group.memory_mib + group.flash_mib

    def select_unused_hosts(self, hosts: list[Endpoint]) -> list[Endpoint]:
        return [
            host for host in self.testbed.select_local(hosts) if host not in self.started_endpoints
        ]

    async def start_hosts(self, endpoints: list[Endpoint]) -> None:
        endpoints = self.select_unused_hosts(endpoints)
        self.started_endpoints.update(endpoints)
        services = [service for endpoint in endpoints for service in self.create_services(endpoint)]
        await asyncio.gather(*(service.start_listening() for service in services))

    async def select_metadata_to_kill(self) -> list[Service]:
        """Returns the local services that the fault kill_metadata applies to."""
        return []

    async def read_counters(self) -> Counter[str]:
        """Returns totals over the local services, such as "hedged_bytes"."""
        return Counter()

    async def save_counters(self, services: list[Service]) -> None:
        """Retains the counters of `services`, which are about to be killed."""
        return

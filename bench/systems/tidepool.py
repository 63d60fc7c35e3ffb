"""Tidepool, with its defaults apart from capacities and addresses."""

import asyncio
import contextlib
import json
import re
from collections import Counter
from typing import Any

from bench.harness.errors import RunError, ScenarioError
from bench.harness.etcd import build_etcd_command
from bench.harness.layout import Endpoint, Port
from bench.harness.scenario import FLASH_MIB_S, MIB, Scenario, expand_host_ranges
from bench.harness.settings import Settings, format_toml, select_section
from bench.harness.testbed import Service, Testbed, send_http_request
from bench.systems.system import System

_MIN_MEMORY_MIB = 4
# The share of a regional node's capacity that is memory, which its transfers need as buffers.
_REGIONAL_MEMORY_FRACTION = 1 / 8
# In units of the state's bytes per host. Each generation has two copies, and the parts are uneven.
_MIN_SNAPSHOT_SHARE_COUNT = 4.5  # Two generations.
_SNAPSHOT_SHARE_COUNT = 8  # Three: the newest, the next, and that of an upload.
_MAX_SNAPSHOT_MEMORY_FRACTION = 13 / 16
_MEMBER_COUNT_METRIC = "tidepool_node_members"
_HEDGED_BYTES_METRIC = "tidepool_read_hedged_bytes_total"


class TidepoolSystem(System):
    setting_sections = ("read", "cache", "node", "regional", "client", "meta", "security")

    def __init__(self, testbed: Testbed) -> None:
        super().__init__(testbed)
        layout = testbed.layout
        self._metadata = [endpoint.format_address(Port.METADATA) for endpoint in layout.metadata]
        self._sources = [endpoint.format_address(Port.SOURCE) for endpoint in layout.sources]
        self._saved_counters: Counter[str] = Counter()
        self._snapshot_shares_mib = _compute_snapshot_shares(testbed.scenario)

    @classmethod
    def check_scenario(cls, scenario: Scenario) -> None:
        for index, group in enumerate(scenario.hosts):
            if group.memory_mib < _MIN_MEMORY_MIB and (group.memory_mib or group.flash_mib):
                raise ScenarioError(
                    f"hosts.{index}.memory_mib: tidepool needs at least {_MIN_MEMORY_MIB} MiB"
                )

    def describe_store(self, host: Endpoint) -> dict[str, Any]:
        config: Settings = {"metadata": self._metadata}
        # The datasets are published before any node runs.
        if self.has_started_caches and self._has_node(host):
            config |= {"node_socket": self._get_socket_path(host), "node_name": host.name}
        if credentials := self.testbed.credentials:
            config |= credentials.get_settings("publisher")
        config |= self._select_settings("client", shared_sections=("read.", "security."))
        path = self.testbed.write_config(f"{host.name}.client.toml", format_toml(config))
        return {
            "kind": "tidepool",
            "config_path": str(path),
            "snapshot_datasets": list(self._snapshot_shares_mib),
        }

    async def start_metadata(self) -> None:
        endpoints = self.testbed.select_local(self.testbed.layout.metadata)
        await asyncio.gather(*map(self._start_metadata_endpoint, endpoints))

    async def start_caches(self, hosts: list[Endpoint]) -> None:
        await super().start_caches(hosts)
        member_count = len(self.testbed.layout.regionals) + sum(map(self._has_node, hosts))
        for node in self.testbed.find_services("cache", self.started_endpoints):
            while (await _read_metrics(self.testbed, node))[_MEMBER_COUNT_METRIC] < member_count:
                await asyncio.sleep(0.1)

    def create_services(self, endpoint: Endpoint) -> list[Service]:
        if not self._has_node(endpoint):
            return []
        config = {
            "name": endpoint.name,
            "role": endpoint.role,
            "metadata": self._metadata,
            "advertise_host": endpoint.host_name,
            "metrics_listen": endpoint.format_listen_address(Port.METRICS),
            "socket": self._get_socket_path(endpoint),
            "state_directory": self.testbed.get_directory(endpoint),
            "source.endpoints": self._sources,
            "cache.flash_directory": self.testbed.get_flash_directory(endpoint),
            **self._get_capacities(endpoint),
        }
        if endpoint.role == "host" and (rack_size := self.testbed.scenario.hosts_per_rack):
            config["rack"] = f"rack-{endpoint.index // rack_size}"
        section, port = (
            ("node", Port.PEER) if endpoint.role == "host" else ("regional", Port.REGIONAL)
        )
        config |= self._select_settings(section, shared_sections=("read.", "cache."))
        return [self.testbed.add_tidepool_service("cache", endpoint, port, "node", config)]

    async def select_metadata_to_kill(self) -> list[Service]:
        """Returns the etcd leader and the metadata node beside it."""
        for endpoint in self.testbed.select_local(self.testbed.layout.metadata):
            status = await _read_etcd_status(self.testbed, endpoint)
            if "leader" in status and status["leader"] == status["header"]["member_id"]:
                return [
                    service for service in self.testbed.services if service.endpoint == endpoint
                ]
        return []

    async def read_counters(self) -> Counter[str]:
        counters = self._saved_counters + await _sum_counters(self.testbed, self.testbed.services)
        counters["hedged_bytes"] = counters[_HEDGED_BYTES_METRIC]
        return counters

    async def save_counters(self, services: list[Service]) -> None:
        with contextlib.suppress(TimeoutError):  # A paused node must not delay its own kill.
            self._saved_counters.update(
                await asyncio.wait_for(_sum_counters(self.testbed, services), 0.2)
            )

    def _has_node(self, endpoint: Endpoint) -> bool:
        return self.get_capacity_mib(endpoint) > 0

    def _get_socket_path(self, endpoint: Endpoint) -> str:
        return str(self.testbed.socket_directory / endpoint.name)

    def _get_capacities(self, endpoint: Endpoint) -> Settings:
        if endpoint.role == "host":
            group = self.host_groups[endpoint.index]
            snapshot_mib = min(
                _SNAPSHOT_SHARE_COUNT * sum(self._snapshot_shares_mib.values()),
                _get_max_snapshot_mib(group.memory_mib),
            )
            memory_mib = group.memory_mib - snapshot_mib
            flash_mib, flash_mib_s = group.flash_mib, FLASH_MIB_S
        else:
            capacity_mib = self.get_capacity_mib(endpoint)
            memory_mib = max(capacity_mib * _REGIONAL_MEMORY_FRACTION, _MIN_MEMORY_MIB)
            flash_mib, flash_mib_s = max(0, capacity_mib - memory_mib), 0
            snapshot_mib = 0
        return {
            "snapshot_memory": round(snapshot_mib * MIB),
            "cache.memory_size": round(memory_mib * MIB),
            "cache.flash_size": round(flash_mib * MIB),
            "cache.flash_bandwidth": flash_mib_s * MIB,
        }

    def _select_settings(self, section: str, shared_sections: tuple[str, ...] = ()) -> Settings:
        settings = self.testbed.settings
        shared = {key: value for key, value in settings.items() if key.startswith(shared_sections)}
        return shared | select_section(settings, section)

    async def _start_metadata_endpoint(self, endpoint: Endpoint) -> None:
        testbed = self.testbed
        directory = testbed.get_directory(endpoint)
        command = build_etcd_command(endpoint, testbed.layout.metadata, directory, testbed.scheme)
        credentials = testbed.credentials
        command += credentials.list_etcd_options() if credentials else []
        await testbed.add_service("etcd", endpoint, Port.ETCD_CLIENT, command).start_listening()
        while "leader" not in await _read_etcd_status(self.testbed, endpoint):
            await asyncio.sleep(0.1)
        config = {
            "source.endpoints": self._sources,
            "etcd.endpoints": [
                member.format_address(Port.ETCD_CLIENT) for member in testbed.layout.metadata
            ],
            **(credentials.get_settings("etcd-client", table="etcd") if credentials else {}),
            **self._select_settings("meta"),
        }
        await testbed.add_tidepool_service(
            "meta", endpoint, Port.METADATA, "meta", config
        ).start_listening()


def _get_max_snapshot_mib(memory_mib: float) -> float:
    """Snapshots and the cache share a host's `memory_mib`."""
    return max(0, min(_MAX_SNAPSHOT_MEMORY_FRACTION * memory_mib, memory_mib - _MIN_MEMORY_MIB))


def _compute_snapshot_shares(scenario: Scenario) -> dict[str, float]:
    """Returns the MiB per host of each dataset whose job takes snapshots.

    A job takes none if another one publishes its dataset too, or if one of its hosts lacks the
    memory to replace a snapshot.
    """
    groups = scenario.list_hosts()
    published_names = [job.publish.dataset for job in scenario.jobs if job.publish]
    shares_mib = {}
    for job in scenario.jobs:
        publish = job.publish
        if not (publish and publish.snapshot_every_steps):
            continue
        host_lists = [expand_host_ranges(job.hosts)] + [
            expand_host_ranges(fault.new_hosts)
            for fault in scenario.faults
            if fault.new_hosts and scenario.get_fault_job_name(fault) == job.name
        ]
        (dataset,) = (other for other in scenario.datasets if other.name == publish.dataset)
        state_mib = sum(part.total_mib for part in dataset.parts)
        # Each rank's part also has an index, and occupies whole pages.
        share_mib = job.ranks_per_host + state_mib / min(map(len, host_lists))
        memory_mib = min(groups[index].memory_mib for hosts in host_lists for index in hosts)
        has_memory = _MIN_SNAPSHOT_SHARE_COUNT * share_mib <= _get_max_snapshot_mib(memory_mib)
        if has_memory and published_names.count(dataset.name) == 1:
            shares_mib[dataset.name] = share_mib
    return shares_mib


async def _read_etcd_status(testbed: Testbed, endpoint: Endpoint) -> dict[str, Any]:
    """Returns an empty status if the member does not answer."""
    context = testbed.get_tls_context("etcd-client")
    try:
        return dict(
            json.loads(
                await send_http_request(
                    endpoint, Port.ETCD_CLIENT, "POST", "/v3/maintenance/status", "{}", context
                )
            )
        )
    except RunError:
        return {}


async def _read_metrics(testbed: Testbed, node: Service) -> Counter[str]:
    """Returns the Prometheus samples summed over shards, or none if the node does not answer."""
    try:
        text = await send_http_request(
            node.endpoint, Port.METRICS, "GET", "/metrics", tls_context=testbed.get_tls_context()
        )
    except RunError:
        return Counter()
    samples: Counter[str] = Counter()
    for series, value in re.findall(r"^(tidepool_.*) (\d\S*)$", text.decode(), re.MULTILINE):
        samples[re.sub(r'\{shard="\d+"\}', "", series)] += round(float(value))
    return samples


async def _sum_counters(testbed: Testbed, services: list[Service]) -> Counter[str]:
    nodes = [
        service for service in services if service.name == "cache" and service.program.is_running
    ]
    samples = await asyncio.gather(*(_read_metrics(testbed, node) for node in nodes))
    totals = sum(samples, Counter[str]())
    return Counter({series: value for series, value in totals.items() if "_total" in series})

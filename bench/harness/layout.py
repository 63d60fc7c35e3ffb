"""Assigns the roles of a scenario to machines and network addresses."""

import functools
import socket
from dataclasses import dataclass

METADATA_COUNT = 3


class Port:
    """Every endpoint has an address of its own, so each service has a fixed port.

    The ports from SERVICES_BEGIN to SERVICES_END do not belong to peers, and the fault
    limit_peer_link exempts them. Sharded nodes use consecutive ports from PEER or REGIONAL.
    """

    SERVICES_BEGIN = 12288
    RENDEZVOUS = 12289
    SOURCE = 12290
    METADATA = 12291
    ETCD_CLIENT = 12292
    ETCD_PEER = 12293
    METRICS = 12294
    PROXY = 12295
    WARM_UP_PROXY = 12296
    REGIONAL = 12320
    FIRST_BARRIER = 12400
    SERVICES_END = 13312
    PEER = 13400


@dataclass(frozen=True)
class Endpoint:
    """A simulated machine: a network namespace, a loopback address or a real machine."""

    role: str
    index: int
    machine_index: int
    host_name: str
    listen_ip: str

    @property
    def name(self) -> str:
        return f"{self.role}-{self.index}"

    @functools.cached_property
    def ip(self) -> str:
        return socket.gethostbyname(self.host_name)

    def format_address(self, port: int) -> str:
        return f"{self.host_name}:{port}"

    def format_listen_address(self, port: int) -> str:
        return f"{self.listen_ip}:{port}"


@dataclass(frozen=True)
class TierSizes:
    source_count: int
    regional_count: int

    def list_roles(self, host_count: int) -> list[tuple[str, int]]:
        counts = {
            "coordinator": 1,
            "metadata": METADATA_COUNT,
            "source": self.source_count,
            "regional": self.regional_count,
            "host": host_count,
        }
        return [(role, index) for role, count in counts.items() for index in range(count)]

    def count_service_machines(self) -> int:
        return len(self.list_roles(host_count=0))


class Layout:
    """The endpoints of one run. The coordinator serves the barriers."""

    def __init__(self, endpoints: list[Endpoint]) -> None:
        self.endpoints = endpoints
        self.coordinator = self._select_role("coordinator")[0]
        self.metadata = self._select_role("metadata")
        self.sources = self._select_role("source")
        self.regionals = self._select_role("regional")
        self.hosts = self._select_role("host")

    def _select_role(self, role: str) -> list[Endpoint]:
        return [endpoint for endpoint in self.endpoints if endpoint.role == role]

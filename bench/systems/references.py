"""Systems without a cache, which show what the source, the network and the harness cost."""

from typing import Any

from bench.harness.job_spec import create_random
from bench.harness.layout import Endpoint, Port
from bench.harness.testbed import Service
from bench.systems.system import System

_TCP_PEER_COUNT = 16


class DirectSystem(System):
    """Every read is a ranged GET request to the source."""

    has_caches = False

    def describe_store(self, host: Endpoint) -> dict[str, Any]:
        urls = [
            f"{self.testbed.scheme}://{source.ip}:{Port.SOURCE}"
            for source in self.testbed.layout.sources
        ]
        store = {"kind": "http", "source_urls": urls}
        # Publishers overwrite the label of the latest version, which requires the admin role.
        credentials = self.testbed.credentials
        return store | {"tls_files": credentials.get_files("admin")} if credentials else store


class TcpSystem(System):
    """Every read transfers its length from another host's memory over raw TCP, even with --tls."""

    has_caches = False
    uses_credentials = False

    def create_services(self, endpoint: Endpoint) -> list[Service]:
        command = ["tidepool_bench", "byte-server", endpoint.format_listen_address(Port.PEER)]
        return [self.testbed.add_service("byte_server", endpoint, Port.PEER, command)]

    async def start_caches(self, hosts: list[Endpoint]) -> None:
        await self.start_hosts(self.testbed.layout.hosts)

    def describe_store(self, host: Endpoint) -> dict[str, Any]:
        # Every host uses the same distances, so each serves as many peers as it reads from.
        hosts = self.testbed.layout.hosts
        distances = list(range(1, len(hosts))) or [0]
        create_random(self.testbed.scenario, "tcp").shuffle(distances)
        peers = [
            hosts[(host.index + distance) % len(hosts)] for distance in distances[:_TCP_PEER_COUNT]
        ]
        return {"kind": "tcp", "peer_addresses": [f"{peer.ip}:{Port.PEER}" for peer in peers]}


class NullSystem(System):
    """Every read completes at once."""

    has_caches = False
    uses_credentials = False

    def describe_store(self, host: Endpoint) -> dict[str, Any]:
        return {"kind": "null"}

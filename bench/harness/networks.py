"""The three ways of giving each endpoint an address: namespaces, loopback and a host list."""

import asyncio
import ctypes
import ipaddress
import logging
import os
import socket
import subprocess
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from bench.harness.errors import RunError, ScenarioError
from bench.harness.layout import Endpoint
from bench.harness.processes import Command, run_command

Roles = list[tuple[str, int]]

_logger = logging.getLogger(__name__)


class Network(ABC):
    name: str
    # The device whose traffic may be shaped, as each endpoint sees it.
    interface: str | None = None
    can_drop_packets = True

    @abstractmethod
    def assign_endpoints(self, roles: Roles, machine_indexes: list[int]) -> list[Endpoint]:
        """Returns an endpoint for each role, given the machines that are alive."""

    @abstractmethod
    def read_link_counters(self, endpoints: list[Endpoint]) -> list[tuple[int, int]]:
        """Returns the bytes that each of these local endpoints has received and sent so far."""

    def count_received_bytes(self, endpoints: list[Endpoint]) -> int:
        return sum(received for received, _ in self.read_link_counters(endpoints))

    @asynccontextmanager
    async def connect_endpoints(self, endpoints: list[Endpoint]) -> AsyncIterator[None]:
        yield

    def wrap_command(self, endpoint: Endpoint, command: Command) -> Command:
        """Returns a command that runs `command` on the local `endpoint`."""
        return command


class NamespaceNetwork(Network):
    """A namespace for each endpoint, connected by a veth pair to the harness, which routes.

    The constructor moves the harness into private network and mount namespaces. Concurrent runs
    therefore cannot collide, no packet can leave the machine, and the kernel removes everything
    when the processes end. Routing instead of bridging keeps the neighbor table linear in size.
    """

    name = "namespaces"
    interface = "eth0"

    _SUBNET = ipaddress.IPv4Network("10.0.0.0/16")
    _ROUTER_IP = "10.0.255.254"
    _MAC_ADDRESS = "02:00:00:00:00:01"
    _LINK_OPTIONS = f"mtu 9000 address {_MAC_ADDRESS}"

    def __init__(self) -> None:
        """Must run before the process starts a thread."""
        _enter_private_namespaces()
        subprocess.run(["mount", "--make-rslave", "/"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["ip", "address", "add", self._ROUTER_IP, "dev", "lo"], check=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _enable_packet_steering()
        self._run_count = 0

    def assign_endpoints(self, roles: Roles, machine_indexes: list[int]) -> list[Endpoint]:
        return _assign_subnet_addresses(roles, self._SUBNET)

    def read_link_counters(self, endpoints: list[Endpoint]) -> list[tuple[int, int]]:
        counters = _read_device_counters()
        devices = (counters[self._get_router_device(endpoint)] for endpoint in endpoints)
        return [(router_sent, router_received) for router_received, router_sent in devices]

    @asynccontextmanager
    async def connect_endpoints(self, endpoints: list[Endpoint]) -> AsyncIterator[None]:
        self._run_count += 1
        try:
            await run_command(
                ["ip", "-batch", "-"], "".join(map(self._format_router_setup, endpoints))
            )
            await asyncio.gather(*map(self._configure_endpoint, endpoints))
            yield
        finally:
            await run_command(["ip", "-all", "netns", "delete"])

    def wrap_command(self, endpoint: Endpoint, command: Command) -> Command:
        return ["nsenter", f"--net=/run/netns/{endpoint.name}", *command]

    def _get_router_device(self, endpoint: Endpoint) -> str:
        # The devices of the previous run disappear asynchronously.
        return f"run{self._run_count}{endpoint.role[0]}{endpoint.index}"

    def _format_router_setup(self, endpoint: Endpoint) -> str:
        device = self._get_router_device(endpoint)
        peer = f"name {self.interface} {self._LINK_OPTIONS} netns {endpoint.name}"
        return f"""
            netns add {endpoint.name}
            link add {device} {self._LINK_OPTIONS} up type veth peer {peer}
            neighbor add {endpoint.ip} lladdr {self._MAC_ADDRESS} dev {device}
            route replace {endpoint.ip} dev {device}
        """

    async def _configure_endpoint(self, endpoint: Endpoint) -> None:
        script = f"""
            link set lo up
            link set {self.interface} up
            address add {endpoint.ip} peer {self._ROUTER_IP} dev {self.interface}
            neighbor add {self._ROUTER_IP} lladdr {self._MAC_ADDRESS} dev {self.interface}
            route add default via {self._ROUTER_IP}
        """
        await run_command(self.wrap_command(endpoint, ["ip", "-batch", "-"]), script)


class LoopbackNetwork(Network):
    """Addresses in 127.0.0.0/8. It needs no privilege, and cannot shape or drop traffic."""

    name = "loopback"
    can_drop_packets = False

    def __init__(self) -> None:
        # An abstract socket reserves a subnet against concurrent runs until this process ends.
        self._reservation = socket.socket(socket.AF_UNIX)
        for octet in range(100, 255):
            with suppress(OSError):
                self._reservation.bind(f"\0tidepool-bench-subnet-{octet}")
                self._subnet = ipaddress.IPv4Network(f"127.{octet}.0.0/16")
                return
        raise RunError("every loopback subnet is in use by another run")

    def assign_endpoints(self, roles: Roles, machine_indexes: list[int]) -> list[Endpoint]:
        return _assign_subnet_addresses(roles, self._subnet)

    def read_link_counters(self, endpoints: list[Endpoint]) -> list[tuple[int, int]]:
        return [(0, 0)] * len(endpoints)  # The endpoints share one device.

    def count_received_bytes(self, endpoints: list[Endpoint]) -> int:
        return _read_device_counters()["lo"][0]


class HostListNetwork(Network):
    """One real machine for each endpoint."""

    name = "host_list"

    def __init__(self, host_names: list[str], interface: str | None) -> None:
        self.host_names = host_names
        self.interface = interface

    def assign_endpoints(self, roles: Roles, machine_indexes: list[int]) -> list[Endpoint]:
        if len(roles) > len(machine_indexes):
            raise ScenarioError(
                f"hosts: the scenario needs {len(roles)} machines and {len(machine_indexes)} have "
                "joined; pass --hosts all to scale it"
            )
        return [
            Endpoint(role, index, machine_index, self.host_names[machine_index], "0.0.0.0")
            for (role, index), machine_index in zip(roles, machine_indexes, strict=False)
        ]

    def read_link_counters(self, endpoints: list[Endpoint]) -> list[tuple[int, int]]:
        # Tunnels and bonds count the same packets as the devices below them.
        counters = _read_device_counters()
        del counters["lo"]
        received, sent = zip(*counters.values(), strict=True)
        return [(max(received), max(sent))] * len(endpoints)


def _assign_subnet_addresses(roles: Roles, subnet: ipaddress.IPv4Network) -> list[Endpoint]:
    return [
        Endpoint(role, index, 0, str(ip), str(ip))
        for (role, index), ip in zip(roles, subnet.hosts(), strict=False)
    ]


def _read_device_counters() -> dict[str, tuple[int, int]]:
    """Returns the received and the sent bytes of each network device."""
    rows = [
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    return {row[0]: (int(row[1]), int(row[9])) for row in rows}


def _enable_packet_steering() -> None:
    """Makes the router process each flow on one CPU, as a network card's receive queues do.

    Otherwise a veth queues each packet on the CPU that sent it, and TCP takes the reordering
    between those queues for loss. See journal/design/namespace-network.md.
    """
    mask = sum(1 << cpu for cpu in os.sched_getaffinity(0))
    words = mask.to_bytes((mask.bit_length() + 7) // 8).hex(",", 4)
    try:
        Path("/proc/sys/net/core/rps_default_mask").write_text(words)
    except OSError as error:
        _logger.warning("links will reorder packets; steering requires Linux 6.3: %s", error)


def _enter_private_namespaces() -> None:
    """A user other than root also enters a user namespace, if the kernel permits that."""
    # The harness supports Python 3.11, which lacks os.unshare.
    clone_newns, clone_newuser, clone_newnet = 0x20000, 0x10000000, 0x40000000
    user_id, group_id = os.geteuid(), os.getegid()
    flags = clone_newns | clone_newnet | (clone_newuser if user_id != 0 else 0)
    if ctypes.CDLL(None, use_errno=True).unshare(flags) != 0:
        raise RunError(
            f"cannot create network namespaces: {os.strerror(ctypes.get_errno())}; run as root, "
            "or pass --loopback --ignore-link-limits"
        )
    if user_id != 0:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")

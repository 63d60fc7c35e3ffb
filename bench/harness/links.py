"""Rate limits, latency and packet filters on the interface of an endpoint."""

import asyncio
import subprocess
import uuid
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from bench.harness.errors import RunError, ScenarioError
from bench.harness.layout import Endpoint, Port
from bench.harness.networks import Network
from bench.harness.scenario import MIB, Scenario
from bench.harness.testbed import Testbed, find_program

_INGRESS_DEVICE = "bench-ingress"
_UNLIMITED_MIB_S = 100_000
# Two maximum-size TCP segments, so that the token bucket never has to split one.
_MIN_BURST_BYTES = 132 << 10
# TCP limits its own backlog in the sender's queue. The receiver's queue is a drop-tail switch port.
_EGRESS_QUEUE = "limit 64mb"
_INGRESS_QUEUE = "latency 100ms"


def check_network_support(scenario: Scenario, network: Network, ignore_link_limits: bool) -> None:
    """Raises a ScenarioError that names a field which `network` cannot express."""
    limits = {
        f"hosts.{index}.link_mib_s": group.link_mib_s for index, group in enumerate(scenario.hosts)
    }
    limits["regional.bandwidth_mib_s"] = scenario.regional.bandwidth_mib_s
    limits["regional.latency_ms"] = scenario.regional.latency_ms
    for name, value in limits.items():
        if value and not network.interface and not ignore_link_limits:
            raise ScenarioError(
                f"{name} requires network namespaces or --interface; "
                "pass --ignore-link-limits to run without it"
            )
    for index, fault in enumerate(scenario.faults):
        if (fault.kind == "limit_peer_link" and not network.interface) or (
            fault.kind.startswith("partition") and not network.can_drop_packets
        ):
            raise ScenarioError(
                f"faults.{index}.kind: the {network.name} network cannot express {fault.kind}"
            )
        if network.can_drop_packets and (fault.kind.startswith("partition") or fault.destroy_hosts):
            _check_command(["nft", "list", "tables"], f"faults.{index}.kind = {fault.kind}")
    if network.interface:
        _check_command(["tc", "qdisc", "show"], f"the {network.name} network")


def _check_command(command: list[str], required_by: str) -> None:
    """Raises a RunError if the program is missing, or lacks privilege or kernel support."""
    try:
        subprocess.run([find_program(command[0]), *command[1:]], check=True, capture_output=True)
    except RunError as error:
        raise RunError(f"{required_by} requires {command[0]}: {error}") from error
    except subprocess.CalledProcessError as error:
        reason = error.stderr.decode(errors="replace").strip()
        raise RunError(
            f"{required_by} requires `{' '.join(command)}` to succeed: {reason}"
        ) from error


async def shape_links(testbed: Testbed, has_regional_latency: bool) -> None:
    """Applies the scenario's rates and latencies to the local endpoints until the run ends."""
    layout, regional = testbed.layout, testbed.scenario.regional
    groups = testbed.scenario.list_hosts()
    await asyncio.gather(
        *(
            _shape_link(testbed, host, groups[host.index].link_mib_s, 0)
            for host in testbed.select_local(layout.hosts)
        ),
        *(
            _shape_link(
                testbed,
                endpoint,
                regional.bandwidth_mib_s / len(layout.regionals),
                regional.latency_ms if has_regional_latency else 0,
            )
            for endpoint in testbed.select_local(layout.regionals)
        ),
    )


async def _shape_link(
    testbed: Testbed, endpoint: Endpoint, rate_mib_s: float, latency_ms: float
) -> None:
    """Redirects received packets through a second device, since only egress can be queued."""
    interface = testbed.network.interface
    rate = round((rate_mib_s or _UNLIMITED_MIB_S) * MIB)
    bucket = f"tbf rate {rate}bps burst {max(_MIN_BURST_BYTES, rate // 500)}"
    creation = (
        f"tuntap add {_INGRESS_DEVICE} mode tun"
        if latency_ms
        else f"link add {_INGRESS_DEVICE} type ifb"
    )
    await testbed.run_command(
        endpoint,
        ["ip", "-batch", "-"],
        f"{creation}\nlink set {_INGRESS_DEVICE} mtu 65535 txqueuelen 10000 up",
    )
    testbed.cleanup.push_async_callback(_restore_link, testbed, endpoint)
    if latency_ms:
        # Delayed packets arrive on a device without an address, which reverse-path filters reject.
        filters = [f"net.ipv4.conf.{device}.rp_filter=0" for device in ("all", _INGRESS_DEVICE)]
        await testbed.run_command(endpoint, ["sysctl", *filters])
        command = ["tidepool_bench", "delay", _INGRESS_DEVICE, str(latency_ms)]
        await testbed.add_program("delay", endpoint, command).start_process()
    ingress_queue = _INGRESS_QUEUE if rate_mib_s else _EGRESS_QUEUE
    redirection = f"u32 match u32 0 0 action mirred egress redirect dev {_INGRESS_DEVICE}"
    script = f"""
        qdisc add dev {interface} root handle 1: {bucket} {_EGRESS_QUEUE}
        qdisc add dev {_INGRESS_DEVICE} root {bucket} {ingress_queue}
        qdisc add dev {interface} ingress
        filter add dev {interface} ingress protocol ip {redirection}
    """
    await testbed.run_command(endpoint, ["tc", "-batch", "-"], script)


async def _restore_link(testbed: Testbed, endpoint: Endpoint) -> None:
    if testbed.network.name == "namespaces":  # Deleting the namespace is faster.
        return
    interface = str(testbed.network.interface)
    for command in (
        ["tc", "qdisc", "delete", "dev", interface, "ingress"],
        ["tc", "qdisc", "delete", "dev", interface, "root", "handle", "1:"],
        ["ip", "link", "delete", _INGRESS_DEVICE],
    ):
        with suppress(RunError):  # Shaping may have failed before this part was created.
            await testbed.run_command(endpoint, command)


@asynccontextmanager
async def limit_peer_traffic(
    testbed: Testbed, host: Endpoint, rate_mib_s: float
) -> AsyncIterator[None]:
    """Queues the packets of 512 bytes or more that `host` sends to anything but a service."""
    device = f"dev {testbed.network.interface}"
    service_ports = (
        f"{Port.SERVICES_BEGIN} {0x10000 - (Port.SERVICES_END - Port.SERVICES_BEGIN):#x}"
    )
    # Packets that are classified as 2:0 bypass the limited class.
    script = f"""
        qdisc replace {device} parent 1:1 handle 3: bfifo {_EGRESS_QUEUE}
        qdisc replace {device} parent 1:1 handle 2: htb default 1
        class add {device} parent 2: classid 2:1 htb rate {round(rate_mib_s * MIB)}bps quantum 9000
        filter add {device} parent 2: protocol ip u32 match u16 0 0xfe00 at 2 flowid 2:0
        filter add {device} parent 2: protocol ip u32 match ip dport {service_ports} flowid 2:0
    """
    await testbed.run_command(host, ["tc", "-batch", "-"], script)
    try:
        yield
    finally:
        await testbed.run_command(host, ["tc", "-batch", "-"], script.strip().splitlines()[0])


@asynccontextmanager
async def drop_traffic(
    testbed: Testbed, senders: list[Endpoint], receivers: list[Endpoint]
) -> AsyncIterator[None]:
    """Silently drops the TCP packets from `senders` that arrive at the local `receivers`."""
    table = f"ip tidepool_bench_{uuid.uuid4().hex}"
    local_receivers = testbed.select_local(receivers) if senders else []

    async def apply_script(script: str) -> None:
        await asyncio.gather(
            *(
                testbed.run_command(receiver, ["nft", "-f", "-"], script)
                for receiver in local_receivers
            )
        )

    try:
        if local_receivers:
            sender_ips = ", ".join(sender.ip for sender in senders)
            await apply_script(f"""
                add table {table}
                add chain {table} input {{ type filter hook input priority 0; }}
                add rule {table} input iif != lo ip protocol tcp ip saddr {{ {sender_ips} }} drop
            """)
        yield
    finally:
        await apply_script(f"add table {table}\ndelete table {table}\n")

"""The command line of an etcd member."""

from pathlib import Path

from bench.harness.layout import Endpoint, Port


def build_etcd_command(
    member: Endpoint, all_members: list[Endpoint], directory: Path, scheme: str = "http"
) -> list[str]:
    peer_urls = (f"{peer.name}={scheme}://{peer.ip}:{Port.ETCD_PEER}" for peer in all_members)
    return [
        "etcd",
        f"--name={member.name}",
        f"--data-dir={directory}/etcd",
        f"--listen-client-urls={scheme}://{member.format_listen_address(Port.ETCD_CLIENT)}",
        f"--advertise-client-urls={scheme}://{member.ip}:{Port.ETCD_CLIENT}",
        f"--listen-peer-urls={scheme}://{member.format_listen_address(Port.ETCD_PEER)}",
        f"--initial-advertise-peer-urls={scheme}://{member.ip}:{Port.ETCD_PEER}",
        f"--initial-cluster={','.join(peer_urls)}",
    ]

"""Inspects and administers the etcd members of a `tidepool up` cluster."""

import itertools
import json
import re
import subprocess

from tests.support.cluster import wait_until


def run_etcdctl(members, *arguments, check=True):
    """Returns the command's standard output."""
    endpoints = ",".join(member.address for member in members)
    command = ["etcdctl", f"--endpoints={endpoints}", "--command-timeout=30s", *map(str, arguments)]
    credentials = members[0].directory.parent / "credentials"
    if credentials.exists():
        files = {"cacert": "etcd-ca.crt", "cert": "etcd-client.crt", "key": "etcd-client.key"}
        command += [f"--{option}={credentials / name}" for option, name in files.items()]
    return subprocess.run(command, capture_output=True, check=check, timeout=60).stdout


def get_member_status(member):
    return json.loads(run_etcdctl([member], "endpoint", "status", "--write-out=json"))[0]["Status"]


def find_leader(cluster):
    """Returns the running member that is the leader, or None during an election."""
    for member in cluster.get_processes("etcd"):
        if member.is_running():
            status = get_member_status(member)
            if status.get("leader") == status["header"]["member_id"]:
                return member
    return None


def get_revision(cluster):
    return get_member_status(wait_until(lambda: find_leader(cluster)))["header"]["revision"]


def start_without_elections(start_cluster, *arguments, **options):
    """Starts a cluster with one etcd member, and returns once its catalog matches the source.

    Otherwise any stall of 0.5 s can cause an election, after which opens wait for a stopped source
    and a host that has just died is awaited.
    """
    cluster = start_cluster(*arguments, "--only", "source", **options)
    member, *other_members = cluster.get_processes("etcd")
    settings = json.loads(member.config_file.read_text())
    settings["initial-cluster"] = f"{member.name}={settings['initial-advertise-peer-urls']}"
    member.config_file.write_text(json.dumps(settings))
    for node, other in itertools.product(cluster.get_processes("meta"), other_members):
        node.config_file.write_text(
            node.config_file.read_text().replace(f", '{other.address}'", "")
        )
    cluster.start(
        "--only", ",".join(cluster.processes.keys() - {other.name for other in other_members})
    )
    for node in cluster.get_processes("meta"):
        config = node.directory / "client.toml"
        setting = f"metadata = ['{node.address}']"
        config.write_text(re.sub(r"(?m)^metadata = .*", setting, cluster.client_config.read_text()))
        cluster.run("ls", "--config", config)
    return cluster

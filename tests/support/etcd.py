"""Inspects and administers the etcd members of a `tidepool up` cluster."""

import json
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

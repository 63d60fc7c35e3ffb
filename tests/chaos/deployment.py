"""The programs and configuration files of each machine, whether it is real or a namespace."""

import sys
from dataclasses import dataclass
from pathlib import Path

from bench.harness.etcd import build_etcd_command
from bench.harness.layout import Port
from bench.harness.processes import Program
from bench.harness.settings import format_toml
from tests.chaos.credentials import NoCredentials, TlsCredentials
from tests.chaos.sources import SOURCE_KINDS
from tests.support.trees import MIB

SERVICE_ROLES = [("source", 0), ("metadata", 0), ("metadata", 1), ("metadata", 2), ("regional", 0)]
CONTINUOUS_WORKLOADS = ("reader", "writer", "interfaces")
DRAFT_TIMEOUT_S = 6
# Further hosts take part only in directed scenarios, which bounds the linearizability search.
_LOADED_HOST_COUNT = 8

# Writers have short timeouts, so that faults of a few seconds cause refusals and unknown outcomes.
_WRITER_SETTINGS = {"metadata_timeout": "2s", "source.retry_timeout": "1s"}


@dataclass(frozen=True)
class Directories:
    data: Path
    history: Path


def list_roles(host_count):
    return SERVICE_ROLES + [("host", index) for index in range(host_count)]


class Deployment:
    """Creates programs without starting them. Logs and configuration files join the history."""

    def __init__(
        self,
        network,
        endpoints,
        directories,
        seed,
        report_crash,
        *,
        source_kind="tidepool",
        uses_tls=False,
    ):
        self.network = network
        self.endpoints = endpoints
        self.directories = directories
        (self.source,) = self._select_role("source")
        self.metadata = self._select_role("metadata")
        self.hosts = self._select_role("host")
        (self.regional,) = self._select_role("regional")
        self.caches = [*self.hosts, self.regional]
        # In a cluster with relay trees, a node needs memory for the chunks that it relays.
        self.node_memory_size = 8 * MIB if len(self.hosts) < 8 else 64 * MIB
        self.source_tier = SOURCE_KINDS[source_kind](self.source)
        self.credentials = (
            TlsCredentials(directories.data / "credentials", endpoints)
            if uses_tls
            else NoCredentials()
        )
        self._seed = seed
        self._report_crash = report_crash

    def get_directory(self, endpoint):
        directory = self.directories.data / endpoint.name
        directory.mkdir(parents=True, exist_ok=True)
        return directory

    def create_servers(self, endpoint, command_prefix=()):
        """Returns programs by name. `command_prefix` precedes each `tidepool` command."""
        if endpoint.role == "source":
            command = self.source_tier.create_command(self, command_prefix)
            return {"source": self._create_program(endpoint, "source", command)}
        servers = {}
        if endpoint.role == "metadata":
            servers["etcd"] = self._create_etcd(endpoint, self.metadata)
            role, path = "meta", self._write_meta_config(endpoint)
        else:
            role, path = "node", self.write_node_config(endpoint)
        command = [*command_prefix, "tidepool", role, path]
        return servers | {role: self._create_program(endpoint, role, command)}

    def create_second_cluster(self, endpoint):
        """Returns an etcd member and a metadata node for a cache's machine, on the same source."""
        settings = {
            "listen": endpoint.format_listen_address(Port.METADATA),
            **self.credentials.get_settings("meta"),
            **self._get_meta_settings([endpoint]),
        }
        command = ["tidepool", "meta", self._write_config(f"{endpoint.name}.meta", settings)]
        return {
            "etcd": self._create_etcd(endpoint, [endpoint]),
            "meta": self._create_program(endpoint, "meta", command),
        }

    def create_workers(self, endpoint):
        """Returns the programs of the background load by name."""
        if endpoint.role != "host" or endpoint.index >= _LOADED_HOST_COUNT:
            return {}
        workloads = ["reader", "writer"]
        workloads += ["interfaces"] if endpoint.index % 2 else []
        workloads += ["shard_publisher"] if endpoint.index == 0 else []
        return {workload: self.create_worker(endpoint, workload) for workload in workloads}

    def create_worker(self, host, workload, *arguments):
        settings = _WRITER_SETTINGS if workload == "writer" else {}
        command = [
            *(sys.executable, "-m", "tests.chaos.clients", workload, *arguments),
            f"--host={host.name}",
            f"--seed={self._seed}",
            f"--config={self.write_client_config(host, workload, settings)}",
            f"--history-dir={self.directories.history}",
        ]
        return self._create_program(host, workload, command)

    def write_client_config(self, host, name, overrides):
        is_read_only = name.endswith(("reader", "interfaces"))
        settings = {
            "metadata": self._list_metadata_addresses(Port.METADATA),
            "node_socket": self.get_directory(host) / "socket",
            "node_name": host.name,
            **self.source_tier.get_client_settings(),
            **self.credentials.get_settings("reader" if is_read_only else "admin"),
        }
        return self._write_config(f"{host.name}.{name}", settings | overrides)

    def write_node_config(self, endpoint, memory_size=None, flash_size=16 * MIB):
        directory = self.get_directory(endpoint)
        settings = {
            "name": endpoint.name,
            "role": endpoint.role,
            "advertise_host": endpoint.host_name,
            "metadata": self._list_metadata_addresses(Port.METADATA),
            "socket": directory / "socket",
            "state_directory": directory,
            **self.source_tier.get_server_settings(),
            "cache.memory_size": memory_size or self.node_memory_size,
            "snapshot_memory": 64 * MIB,
            "cache.flash_size": flash_size,
            "cache.flash_directory": directory / "flash",
        }
        return self.write_server_config(endpoint, "node", Port.PEER, settings)

    def _write_meta_config(self, endpoint):
        settings = self._get_meta_settings(self.metadata)
        return self.write_server_config(endpoint, "meta", Port.METADATA, settings)

    def _get_meta_settings(self, etcd_members):
        return {
            "etcd.endpoints": [each.format_address(Port.ETCD_CLIENT) for each in etcd_members],
            **self.source_tier.get_server_settings(),
            **self.credentials.get_etcd_client_settings(),
            "gc_interval": "3s",
            "source_lease": "10s",  # Each recovery of an erased etcd waits that long.
            "draft_timeout": f"{DRAFT_TIMEOUT_S}s",
        }

    def write_server_config(self, endpoint, identity, port, settings):
        listeners = {
            "listen": endpoint.format_listen_address(port),
            "metrics_listen": endpoint.format_listen_address(Port.METRICS),
            **self.credentials.get_settings(identity),
        }
        return self._write_config(endpoint.name, listeners | settings)

    def _write_config(self, name, settings):
        path = self.directories.history / f"{name}.toml"
        # A running process may be reading the file.
        path.with_suffix(".new").write_text(format_toml(settings))
        return path.with_suffix(".new").replace(path)

    def _create_etcd(self, endpoint, members):
        directory, scheme = self.get_directory(endpoint), self.credentials.scheme
        command = build_etcd_command(endpoint, members, directory, scheme)
        command += ["--log-level=error", *self.credentials.list_etcd_options()]
        return self._create_program(endpoint, "etcd", command)

    def _create_program(self, endpoint, name, command):
        log_path = self.directories.history / f"{endpoint.name}.{name}.log"
        return Program(self.network.wrap_command(endpoint, command), log_path, self._handle_exit)

    def _handle_exit(self, message):
        if "exited with status -9:" not in message:  # SIGKILL is an injected fault.
            self._report_crash(message)

    def _list_metadata_addresses(self, port):
        return [endpoint.format_address(port) for endpoint in self.metadata]

    def _select_role(self, role):
        return [endpoint for endpoint in self.endpoints if endpoint.role == role]

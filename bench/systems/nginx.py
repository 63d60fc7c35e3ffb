"""A distributed cache built from nginx.

Each host runs two instances. The proxy splits reads into slices and routes each over a
consistent-hash ring. The cache stores the slices that the ring assigns to it, coalesces misses and
fills from the regional tier. Cache faults stop only the cache, so the host's reader continues.
"""

import math
import subprocess
from dataclasses import dataclass
from typing import Any

from bench.harness.decoding import decode_value
from bench.harness.errors import RunError, ScenarioError
from bench.harness.layout import Endpoint, Port
from bench.harness.scenario import Scenario
from bench.harness.settings import select_section
from bench.harness.testbed import Service, find_program
from bench.systems.references import DirectSystem

_MAX_SLICE_KIB = 4096
_RESTORE_SLICE_KIB = 256
_MIN_PEER_TIMEOUT_MS = 25
_SILENT_FAULT_KINDS = ("pause_cache", "limit_peer_link", "partition", "restart_job")
_UNLIMITED_TIMEOUT_MS = 3_600_000


@dataclass
class Tuning:
    """The parameters that an operator chooses for each dataset. `--set nginx.KEY` replaces them."""

    slice_kib: int
    # After this long without a byte, the proxy tries the next member of the ring.
    peer_timeout_ms: int


def choose_tuning(scenario: Scenario, dataset_name: str) -> Tuning:
    """See journal/competing-systems.md for the measurements behind these rules."""
    uses = [
        (job, stream)
        for job in scenario.jobs
        for stream in job.streams
        if stream.dataset == dataset_name
    ]
    if not uses:  # In a restore, a slow peer is a busy one, and a retry only adds load.
        return Tuning(_RESTORE_SLICE_KIB, _UNLIMITED_TIMEOUT_MS)
    # Slices are fetched whole and one at a time, so they should be as large as the smallest read.
    slice_kib = min(_MAX_SLICE_KIB, *(stream.range_kib or _MAX_SLICE_KIB for _, stream in uses))
    prefetch_ms = min(job.prefetch_steps * job.compute_ms for job, _ in uses)
    timeout_ms = max(_MIN_PEER_TIMEOUT_MS, scenario.source.latency_p99_ms, prefetch_ms / 4)
    # Timeouts also fire while the source is saturated, so they are off if prefetch is sufficient.
    silent_faults = [fault for fault in scenario.faults if fault.kind in _SILENT_FAULT_KINDS]
    if all(0 < fault.duration_s * 1000 < prefetch_ms for fault in silent_faults):
        timeout_ms = _UNLIMITED_TIMEOUT_MS
    return Tuning(math.ceil(slice_kib), round(timeout_ms))


class NginxSystem(DirectSystem):
    has_caches = True
    setting_sections = ("nginx",)

    @classmethod
    def check_scenario(cls, scenario: Scenario) -> None:
        if not any(group.memory_mib or group.flash_mib for group in scenario.hosts):
            raise ScenarioError("hosts.0.flash_mib: nginx needs a host with a cache")
        version = subprocess.run([find_program("nginx"), "-V"], capture_output=True, check=False)
        if b"http_slice_module" not in version.stderr:
            raise RunError(
                f"{find_program('nginx')} lacks the slice module; install the distribution's nginx"
            )

    def describe_store(self, host: Endpoint) -> dict[str, Any]:
        return super().describe_store(host) | {"proxy_url": f"http://{host.ip}:{Port.PROXY}"}

    def describe_setup_store(self, host: Endpoint) -> dict[str, Any]:
        """Uses a listener without peer timeouts, because a warm-up saturates the links."""
        return self.describe_store(host) | {"proxy_url": f"http://{host.ip}:{Port.WARM_UP_PROXY}"}

    def create_services(self, endpoint: Endpoint) -> list[Service]:
        if endpoint.role == "regional":
            return [
                self._add_instance(
                    "cache", endpoint, Port.REGIONAL, self._format_cache(endpoint, Port.REGIONAL)
                )
            ]
        services = [self._add_instance("proxy", endpoint, Port.PROXY, self._format_proxy(endpoint))]
        if self.get_capacity_mib(endpoint):
            services.append(
                self._add_instance(
                    "cache", endpoint, Port.PEER, self._format_cache(endpoint, Port.PEER)
                )
            )
        return services

    def _add_instance(self, name: str, endpoint: Endpoint, port: int, directives: str) -> Service:
        temporary_paths = "".join(
            f"{kind}_temp_path {name}-temporary; "
            for kind in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi")
        )
        config = f"""
            daemon off;
            user root;  # Ignored for other users. The workers need the private scratch directory.
            pid {name}.pid;
            error_log stderr;
            worker_processes {8 if endpoint.role == "regional" else 1};
            events {{ worker_connections 8192; }}
            http {{
                access_log off;
                sendfile on;
                keepalive_requests 1000000000;
                keepalive_timeout 1h;
                send_timeout 1h;
                {temporary_paths}
                proxy_http_version 1.1;
                proxy_read_timeout {_UNLIMITED_TIMEOUT_MS}ms;
                proxy_buffer_size 256k;
                proxy_buffers 4 256k;
                {directives}
            }}
        """
        path = self.testbed.write_config(f"{endpoint.name}.{name}.conf", config)
        command = [
            "nginx",
            "-e",
            "stderr",
            "-p",
            str(self.testbed.get_directory(endpoint)),
            "-c",
            str(path),
        ]
        return self.testbed.add_service(name, endpoint, port, command)

    def _format_ring(self, endpoints: list[Endpoint], port: int, key: str) -> str:
        members = [endpoint for endpoint in endpoints if self.get_capacity_mib(endpoint)]
        largest_mib = max(map(self.get_capacity_mib, members))
        # Each unit of weight adds 160 points to the ring. More points balance the shares better.
        servers = "".join(
            f"server {member.ip}:{port} max_fails=2 fail_timeout=2s "
            f"weight={math.ceil(8 * self.get_capacity_mib(member) / largest_mib)};\n"
            for member in members
        )
        return f"""
            upstream ring {{
                hash {key} consistent;
                {servers}
                keepalive 1024;
                keepalive_requests 1000000000;
            }}"""

    def _format_proxy(self, host: Endpoint) -> str:
        return f"""
            {self._format_ring(self.testbed.layout.hosts, Port.PEER, "$uri$slice_range")}
            {self._format_proxy_server(host, Port.PROXY)}
            {self._format_proxy_server(host, Port.WARM_UP_PROXY)}"""

    def _format_proxy_server(self, host: Endpoint, port: int) -> str:
        scenario = self.testbed.scenario
        overrides = select_section(self.testbed.settings, "nginx")
        if port == Port.WARM_UP_PROXY:
            overrides["peer_timeout_ms"] = _UNLIMITED_TIMEOUT_MS
        locations = ""
        for dataset in scenario.datasets:
            fields = vars(choose_tuning(scenario, dataset.name)) | overrides
            tuning = decode_value(Tuning, fields, "nginx")
            locations += f"""
                location ~ ^/bench/[0-9]+/{dataset.name}/ {{
                    slice {tuning.slice_kib}k;
                    proxy_connect_timeout {min(tuning.peer_timeout_ms, 5000)}ms;
                    proxy_read_timeout {tuning.peer_timeout_ms}ms;
                    proxy_pass http://ring;
                }}"""
        return f"""
            server {{
                listen {host.format_listen_address(port)};
                # A slice that times out midway shortens the reply. The reader learns of that
                # only when the connection closes.
                keepalive_timeout 100ms;
                proxy_buffering off;
                proxy_set_header Connection "";
                proxy_set_header Range $slice_range;
                {locations}
            }}"""

    def _format_cache(self, endpoint: Endpoint, port: int) -> str:
        layout = self.testbed.layout
        upstreams = "".join(
            f"upstream source{source.index} {{ server {source.ip}:{Port.SOURCE}; keepalive 64; }}\n"
            for source in layout.sources
        )
        fill_from_source = fill = "proxy_pass http://source$source_index;"
        if endpoint.role == "host" and layout.regionals:
            upstreams += self._format_ring(layout.regionals, Port.REGIONAL, "$uri$http_range")
            fill = "proxy_pass http://ring; error_page 502 504 = @source;"
        capacity_mib = self.get_capacity_mib(endpoint)
        return f"""
            {upstreams}
            proxy_cache_path flash levels=1 use_temp_path=off inactive=30d
                keys_zone=slices:{math.ceil(8 + capacity_mib / 100)}m
                max_size={round(capacity_mib * 1024)}k;
            map "$upstream_cache_status $remote_addr" $tier {{
                "HIT {endpoint.ip}" flash;
                ~^HIT {"peer" if endpoint.role == "host" else "regional"};
                default $upstream_http_x_tier;
            }}
            server {{
                listen {endpoint.format_listen_address(port)} reuseport backlog=4096;
                proxy_cache slices;
                proxy_cache_key $uri$http_range;
                proxy_cache_valid 206 30d;
                proxy_cache_lock on;
                proxy_cache_lock_age 1h;
                proxy_cache_lock_timeout 1h;
                proxy_set_header Connection "";
                proxy_set_header Range $http_range;
                proxy_hide_header X-Tier;
                add_header X-Tier $tier;
                location ~ ^/bench/(?<source_index>[0-9]+)/ {{ {fill} }}
                location @source {{ {fill_from_source} }}
            }}"""

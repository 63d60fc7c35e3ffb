"""A distributed cache built from nginx.

Each host runs two instances. The proxy splits reads into slices and routes each over a
consistent-hash ring. The cache stores the slices that the ring assigns to it, coalesces misses and
fills from the regional tier. Cache faults stop only the cache, so the host's reader continues.

nginx evicts in LRU order, which a scan larger than the cache defeats. For such a dataset the proxy
assigns each slice by hash to one tier: the hosts, the regional cache or, uncached, the source.

With --tls, every connection between machines uses mutual TLS. The reader's connection to the proxy
on its own host does not, like a Tidepool client's connection to its node.
"""

import math
import os
import subprocess
from collections import Counter
from dataclasses import dataclass, replace
from itertools import starmap
from typing import Any

from bench.harness.credentials import SERVER_NAME
from bench.harness.decoding import decode_value
from bench.harness.errors import RunError, ScenarioError
from bench.harness.layout import Endpoint, Port
from bench.harness.scenario import Job, Scenario, Stream
from bench.harness.settings import select_section
from bench.harness.testbed import Service, Testbed, find_program
from bench.systems.references import DirectSystem

_MIN_SPLIT_SLICE_KIB = 1024
_MAX_SLICE_KIB = 8192
_RESTORE_SLICE_KIB = 256
_FAST_LINK_MIB_S = 1000
_MAX_WORKER_COUNT = 8
_MIN_LOCK_TIMEOUT_MS = 200
_MIN_PEER_TIMEOUT_MS = 25
_SILENT_FAULT_KINDS = ("pause_cache", "limit_peer_link", "partition", "restart_job")
_UNLIMITED_TIMEOUT_MS = 3_600_000
_SLICE_KEY = "$uri$http_range"


@dataclass
class Tuning:
    """The parameters that an operator chooses for each dataset. `--set nginx.KEY` replaces them."""

    slice_kib: int
    # After this long without a byte, the proxy tries the next member of the ring.
    peer_timeout_ms: int
    # Whether each cache tier admits only a fixed subset of the slices, sized to its capacity.
    has_static_admission: bool = False
    # Capacity that the subset leaves free, in standard deviations of a cache's slice count.
    headroom_sigmas: float = 1.0
    # A request for a slice that is being filled polls every 500 ms, and after this long bypasses
    # the cache.
    lock_timeout_ms: int = _UNLIMITED_TIMEOUT_MS
    # An instance uses the largest value of any dataset for each of these.
    buffer_kib: int = 256
    worker_count: int = 1


def _sum_streamed_mib(scenario: Scenario) -> float:
    names = {stream.dataset for job in scenario.jobs for stream in job.streams}
    return sum(part.total_mib for name in names for part in scenario.get_dataset(name).parts)


def _list_uses(scenario: Scenario, dataset_name: str) -> list[tuple[Job, Stream]]:
    return [
        (job, stream)
        for job in scenario.jobs
        for stream in job.streams
        if stream.dataset == dataset_name
    ]


def choose_tuning(scenario: Scenario, dataset_name: str) -> Tuning:
    """See journal/design/competing-systems.md for the measurements behind these rules."""
    uses = _list_uses(scenario, dataset_name)
    if not uses:  # In a restore, a slow peer is a busy one, and a retry only adds load.
        return Tuning(_RESTORE_SLICE_KIB, _UNLIMITED_TIMEOUT_MS)
    capacity_mib = sum(host.memory_mib + host.flash_mib for host in scenario.list_hosts())
    is_scanned = all(stream.order != "zipf" for _, stream in uses)
    has_static_admission = is_scanned and _sum_streamed_mib(scenario) > capacity_mib
    # Slices are fetched whole and one at a time, so they should be as large as the smallest read.
    slice_kib = min(stream.range_kib or math.inf for _, stream in uses)
    if has_static_admission:  # Smaller slices spread the misses more evenly over the steps.
        slice_kib = min(slice_kib, max(_MIN_SPLIT_SLICE_KIB, slice_kib / 4))
    prefetch_ms = min(job.prefetch_steps * job.compute_ms for job, _ in uses)
    return Tuning(
        math.ceil(min(slice_kib, _MAX_SLICE_KIB)),
        _choose_peer_timeout_ms(scenario, dataset_name, prefetch_ms),
        has_static_admission,
    )


def adapt_to_fast_links(
    tuning: Tuning, scenario: Scenario, dataset_name: str, cores_per_host: int
) -> Tuning:
    """Where the CPU limits a host with several cores, adds workers and enlarges restore slices."""
    if cores_per_host < 2 or any(
        0 < group.link_mib_s < _FAST_LINK_MIB_S for group in scenario.hosts
    ):
        return tuning
    tuning = replace(tuning, worker_count=min(2 * cores_per_host, _MAX_WORKER_COUNT))
    sizes = [
        job.restore.range_kib
        for job in scenario.jobs
        if job.restore and job.restore.dataset == dataset_name
    ]
    if not sizes or _list_uses(scenario, dataset_name):
        return tuning
    min_read_kib = min((size[0] if isinstance(size, tuple) else size) or math.inf for size in sizes)
    return replace(
        tuning,
        slice_kib=round(max(_RESTORE_SLICE_KIB, min(min_read_kib / 2, _MAX_SLICE_KIB))),
        # Most fills have ended by then, so the timeout acts as an earlier poll.
        lock_timeout_ms=round(max(_MIN_LOCK_TIMEOUT_MS, 2 * scenario.source.latency_p99_ms)),
    )


def _choose_peer_timeout_ms(scenario: Scenario, dataset_name: str, prefetch_ms: float) -> int:
    # Timeouts also fire on saturated links, so they are off if prefetch is sufficient.
    silent_faults = [fault for fault in scenario.faults if fault.kind in _SILENT_FAULT_KINDS]
    if all(0 < fault.duration_s * 1000 < prefetch_ms for fault in silent_faults):
        return _UNLIMITED_TIMEOUT_MS
    is_warm = dataset_name in scenario.warm_datasets
    miss_latency_ms = 0 if is_warm else scenario.source.latency_p99_ms
    return round(max(_MIN_PEER_TIMEOUT_MS, miss_latency_ms, prefetch_ms / 4))


def _format_location(dataset_name: str) -> str:
    return f"location ~ ^/bench/(?<source_index>[0-9]+)/{dataset_name}/"


class NginxSystem(DirectSystem):
    has_caches = True
    setting_sections = ("nginx",)

    def __init__(self, testbed: Testbed) -> None:
        super().__init__(testbed)
        overrides = select_section(testbed.settings, "nginx")
        host_counts = Counter(host.machine_index for host in testbed.layout.hosts)
        cores_per_host = len(os.sched_getaffinity(0)) // max(host_counts.values())
        self._tunings: dict[str, Tuning] = {}
        for name in (dataset.name for dataset in testbed.scenario.datasets):
            tuning = choose_tuning(testbed.scenario, name)
            tuning = adapt_to_fast_links(tuning, testbed.scenario, name, cores_per_host)
            self._tunings[name] = decode_value(Tuning, vars(tuning) | overrides, "nginx")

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
        buffer_kib = max(tuning.buffer_kib for tuning in self._tunings.values())
        worker_count = max(tuning.worker_count for tuning in self._tunings.values())
        config = f"""
            daemon off;
            user root;  # Ignored for other users. The workers need the private scratch directory.
            pid {name}.pid;
            error_log stderr;
            worker_processes {8 if endpoint.role == "regional" else worker_count};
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
                proxy_buffer_size {buffer_kib}k;
                proxy_buffers 4 {buffer_kib}k;
                output_buffers 2 {buffer_kib}k;
                {self._format_tls_directives()}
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

    def _format_tls_directives(self) -> str:
        """Uses the protocol version and the cipher that Tidepool negotiates."""
        if not self.testbed.credentials:
            return ""
        files = self.testbed.credentials.get_files("node")
        return f"""
            ssl_verify_client on;
            ssl_client_certificate {files["ca_file"]};
            proxy_ssl_verify on;
            proxy_ssl_name {SERVER_NAME};
            proxy_ssl_trusted_certificate {files["ca_file"]};
        """ + "".join(
            f"""
            {prefix}_certificate {files["certificate_file"]};
            {prefix}_certificate_key {files["key_file"]};
            {prefix}_protocols TLSv1.3;
            {prefix}_conf_command Ciphersuites TLS_AES_128_GCM_SHA256;"""
            for prefix in ("ssl", "proxy_ssl")
        )

    def _format_pass(self, upstream: str = "source$source_index") -> str:
        return f"proxy_pass {self.testbed.scheme}://{upstream};"

    def _format_ring(self, name: str, endpoints: list[Endpoint], port: int, key: str) -> str:
        members = [endpoint for endpoint in endpoints if self.get_capacity_mib(endpoint)]
        largest_mib = max(map(self.get_capacity_mib, members))
        # Each unit of weight adds 160 points to the ring. More points balance the shares better.
        servers = "".join(
            f"server {member.ip}:{port} max_fails=2 fail_timeout=2s "
            f"weight={math.ceil(8 * self.get_capacity_mib(member) / largest_mib)};\n"
            for member in members
        )
        return f"""
            upstream {name} {{
                hash {key} consistent;
                {servers}
                keepalive 1024;
                keepalive_requests 1000000000;
            }}"""

    def _format_lower_tiers(self) -> str:
        layout = self.testbed.layout
        upstreams = "".join(
            f"upstream source{source.index} {{ server {source.ip}:{Port.SOURCE}; keepalive 64; }}\n"
            for source in layout.sources
        )
        if layout.regionals:
            upstreams += self._format_ring("regional", layout.regionals, Port.REGIONAL, _SLICE_KEY)
        return upstreams

    def _format_proxy(self, host: Endpoint) -> str:
        hosts, tunings = self.testbed.layout.hosts, self._tunings
        directives = self._format_ring("ring", hosts, Port.PEER, "$uri$slice_range")
        if any(tuning.has_static_admission for tuning in tunings.values()):
            directives += self._format_ring("hosts", hosts, Port.PEER, _SLICE_KEY)
            directives += self._format_lower_tiers()
            directives += "".join(starmap(self._format_admission, enumerate(tunings.values())))
        for port in (Port.PROXY, Port.WARM_UP_PROXY):
            directives += self._format_proxy_servers(host, port)
        return directives

    def _format_admission(self, dataset_index: int, tuning: Tuning) -> str:
        """Defines $tier{dataset_index}, the name of the tier that serves a slice."""
        layout, slice_mib = self.testbed.layout, tuning.slice_kib / 1024
        shares, remaining_basis_points = "", 10_000
        for name, endpoints in (("hosts", layout.hosts), ("regional", layout.regionals)):
            admitted_mib = sum(
                max(0, capacity_mib - tuning.headroom_sigmas * math.sqrt(capacity_mib * slice_mib))
                for capacity_mib in map(self.get_capacity_mib, endpoints)
            )
            fraction = admitted_mib / max(1, _sum_streamed_mib(self.testbed.scenario))
            if basis_points := min(int(fraction * 10_000), remaining_basis_points):
                shares += f"{basis_points / 100:.2f}% {name}; "
                remaining_basis_points -= basis_points
        return f"split_clients {_SLICE_KEY} $tier{dataset_index} {{ {shares} * source; }}\n"

    def _format_proxy_servers(self, host: Endpoint, port: int) -> str:
        """Formats the server that slices reads, and the one that applies static admission.

        They are separate because nginx evaluates split_clients once for all slices of a request.
        """
        slicer_locations = router_locations = ""
        for index, (name, tuning) in enumerate(self._tunings.items()):
            timeout_ms = tuning.peer_timeout_ms if port == Port.PROXY else _UNLIMITED_TIMEOUT_MS
            timeouts = f"""
                proxy_connect_timeout {min(timeout_ms, 5000)}ms;
                proxy_read_timeout {timeout_ms}ms;"""
            location = _format_location(name)
            forwarding = f"{timeouts} {self._format_pass('ring')}"
            if tuning.has_static_admission:
                forwarding = f"proxy_pass http://router{port};"
                router_locations += f"""
                    {location} {{
                        {timeouts}
                        error_page 502 504 = @source;
                        if ($tier{index} = source) {{ return 502; }}
                        {self._format_pass(f"$tier{index}")}
                    }}"""
            slicer_locations += f"{location} {{ slice {tuning.slice_kib}k; {forwarding} }}\n"
        common_directives = """
            # A slice that times out midway shortens the reply. The reader learns of that only when
            # the connection closes.
            keepalive_timeout 100ms;
            proxy_buffering off;
            proxy_set_header Connection "";"""
        return f"""
            upstream router{port} {{ server {host.ip}:{port}; keepalive 64; }}
            server {{
                listen {host.format_listen_address(port)} reuseport;
                {common_directives}
                proxy_set_header Range $slice_range;
                {slicer_locations}
            }}
            server {{
                listen {host.format_listen_address(port)};
                {common_directives}
                server_name router{port};
                {router_locations}
                location @source {{ {self._format_pass()} }}
            }}"""

    def _format_cache(self, endpoint: Endpoint, port: int) -> str:
        fill = self._format_pass()
        if endpoint.role == "host" and self.testbed.layout.regionals:
            fill = self._format_pass("regional") + " error_page 502 504 = @source;"
        capacity_mib = self.get_capacity_mib(endpoint)
        locations = "".join(
            f"{_format_location(name)} {{ {fill} "
            f"proxy_cache_lock_timeout {tuning.lock_timeout_ms}ms; }}\n"
            for name, tuning in self._tunings.items()
        )
        transport = "ssl" if self.testbed.credentials else ""
        return f"""
            {self._format_lower_tiers()}
            proxy_cache_path flash levels=1 use_temp_path=off inactive=30d
                keys_zone=slices:{math.ceil(8 + capacity_mib / 100)}m
                max_size={round(capacity_mib * 1024)}k;
            map "$upstream_cache_status $remote_addr" $tier {{
                "HIT {endpoint.ip}" flash;
                ~^HIT {"peer" if endpoint.role == "host" else "regional"};
                default $upstream_http_x_tier;
            }}
            server {{
                listen {endpoint.format_listen_address(port)} {transport} reuseport backlog=4096;
                proxy_cache slices;
                proxy_cache_key {_SLICE_KEY};
                proxy_cache_valid 206 30d;
                proxy_cache_lock on;
                proxy_cache_lock_age 1h;
                proxy_cache_lock_timeout 1h;
                proxy_set_header Connection "";
                proxy_set_header Range $http_range;
                proxy_hide_header X-Tier;
                add_header X-Tier $tier;
                {locations}
                location @source {{ {self._format_pass()} }}
            }}"""

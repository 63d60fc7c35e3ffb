"""The throttled source servers, which are the same for every system."""

import json
from collections import Counter

from bench.harness.layout import Endpoint, Port
from bench.harness.scenario import MIB, Fault
from bench.harness.settings import format_toml, select_section
from bench.harness.testbed import Testbed, send_http_request

_MIN_RATE_FACTOR = 1e-3  # To the server, a rate of 0 means unlimited.
_CONNECTION_COUNTERS = ("connection_count", "handshake_count", "failed_handshake_count")


class SourceTier:
    """Controls the servers on this machine. Each enforces an equal share of the rates."""

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._endpoints = testbed.select_local(testbed.layout.sources)
        self.active_faults: list[Fault] = []

    async def start_servers(self) -> None:
        """Starts the servers without limits."""
        testbed = self._testbed
        for endpoint in self._endpoints:
            settings = {"directory": testbed.get_directory(endpoint)} | select_section(
                testbed.settings, "source_server"
            )
            service = testbed.add_tidepool_service(
                "source", endpoint, Port.SOURCE, "source", settings
            )
            await service.start_listening()

    async def apply_limits(self) -> None:
        """Applies the scenario's limits, as modified by the active limit_source faults."""
        source = self._testbed.scenario.source
        rate_factor = 1 / len(self._testbed.layout.sources)
        latency_factor = success_fraction = 1.0
        for fault in self.active_faults:
            rate_factor *= max(fault.bandwidth_factor, _MIN_RATE_FACTOR)
            latency_factor *= fault.latency_factor
            success_fraction *= 1 - fault.error_fraction
        limits = {
            "read_rate": round(source.read_mib_s * MIB * rate_factor),
            "write_rate": round(source.write_mib_s * MIB * rate_factor),
            "shared_rate": round(source.shared_mib_s * MIB * rate_factor),
            "request_rate": source.requests_s * rate_factor,
            "latency_median": f"{source.latency_median_ms * latency_factor * 1000:.0f}us",
            "latency_p99": f"{source.latency_p99_ms * latency_factor * 1000:.0f}us",
            "error_fraction": 1 - success_fraction,
        }
        for endpoint in self._endpoints:
            await self._send_request(endpoint, "PUT", "/_admin/limits", format_toml(limits))

    async def _send_request(
        self, endpoint: Endpoint, method: str, path: str, body: str = ""
    ) -> bytes:
        return await send_http_request(
            endpoint, Port.SOURCE, method, path, body, self._testbed.get_tls_context()
        )

    async def read_statistics(self, endpoint: Endpoint) -> dict[str, int]:
        return dict(json.loads(await self._send_request(endpoint, "GET", "/_admin/stats")))

    async def read_counters(self) -> Counter[str]:
        counters: Counter[str] = Counter()
        for endpoint in self._endpoints:
            stats = await self.read_statistics(endpoint)
            for name in ("read_bytes", "written_bytes", "request_count", *_CONNECTION_COUNTERS):
                counters[f"source_{name}"] += stats.get(name, 0)  # --other-build may lack it.
        return counters

    async def sample_read_bytes(self, samples: list[int]) -> None:
        """Appends the total bytes read at each full second of the run, until it is cancelled."""
        while self._endpoints:
            await self._testbed.sleep_until(len(samples))
            samples.append((await self.read_counters())["source_read_bytes"])

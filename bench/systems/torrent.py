"""Checkpoint distribution over BitTorrent, with libtorrent.

Each host runs torrent_peer.py, which its reader uses as an HTTP proxy. The regional nodes, or
host 0 without them, seed the swarm from the source.
"""

import hashlib
import json
import subprocess
from typing import Any

from bench.harness.errors import RunError, ScenarioError
from bench.harness.job_spec import create_random, generate_object_sizes
from bench.harness.layout import Endpoint, Port
from bench.harness.scenario import Scenario
from bench.harness.settings import select_section
from bench.harness.testbed import Service, Testbed, send_http_request
from bench.systems.references import DirectSystem

# The distribution's interpreter, because conda-forge has no libtorrent package.
_SYSTEM_PYTHON = "/usr/bin/python3"

# `--set libtorrent.KEY` replaces these, or any setting of libtorrent itself. See
# journal/design/competing-systems.md for the measurements behind them.
_TUNING = {"piece_kib": 256, "neighbor_count": 3, "is_sequential": False}


class TorrentSystem(DirectSystem):
    # libtorrent binds its sockets to a device, so it misses packets from the delay device.
    has_regional_latency = False
    accepts_tls = False
    setting_sections = ("libtorrent",)

    def __init__(self, testbed: Testbed) -> None:
        super().__init__(testbed)
        self._settings = _TUNING | select_section(testbed.settings, "libtorrent")
        self._torrents: list[dict[str, Any]] = []

    @classmethod
    def check_scenario(cls, scenario: Scenario) -> None:
        fields: dict[str, object] = {"warm_datasets": scenario.warm_datasets}
        for index, job in enumerate(scenario.jobs):
            for name in ("streams", "publish", "follow"):
                fields[f"jobs.{index}.{name}"] = getattr(job, name)
        for index, fault in enumerate(scenario.faults):
            # A peer downloads and serves in one process, so its serving cannot fail alone.
            fields[f"faults.{index}.kind"] = "cache" in fault.kind or "flash" in fault.kind
        for name, value in fields.items():
            if value:
                raise ScenarioError(
                    f"{name}: libtorrent runs only cold restores without cache faults"
                )
        if subprocess.run([_SYSTEM_PYTHON, "-c", "import libtorrent"], check=False).returncode != 0:
            raise RunError("libtorrent requires the distribution's package python3-libtorrent")

    def describe_store(self, host: Endpoint) -> dict[str, Any]:
        return super().describe_store(host) | {"proxy_url": f"http://{host.ip}:{Port.PROXY}"}

    async def start_caches(self, hosts: list[Endpoint]) -> None:
        testbed = self.testbed
        if testbed.is_leader:
            slice_counts = {
                job.restore.dataset: job.restore.slice_count
                for job in testbed.scenario.jobs
                if job.restore
            }
            torrents = [
                await self._describe_torrent(name) | {"slice_count": count}
                for name, count in slice_counts.items()
            ]
            testbed.announce_value("torrents", torrents)
        self._torrents = await testbed.wait_for_value("torrents")
        await super().start_caches(hosts)

    def create_services(self, endpoint: Endpoint) -> list[Service]:
        testbed = self.testbed
        seeds = testbed.layout.regionals or testbed.layout.hosts[:1]
        config = {
            "ip": endpoint.ip,
            "peer_port": Port.PEER,
            "proxy_port": Port.PROXY,
            # The peers of a machine share their files, so that 128 copies need not fit on it.
            "directory": str(testbed.data_directory / "torrents"),
            "source_urls": super().describe_store(endpoint)["source_urls"]
            if endpoint in seeds
            else [],
            "is_sequential": self._settings["is_sequential"],
            "settings": {key: value for key, value in self._settings.items() if key not in _TUNING},
            "torrents": [
                torrent
                | {"peer_ips": self._choose_peer_ips(endpoint, seeds, torrent["slice_count"])}
                for torrent in self._torrents
            ],
        }
        path = testbed.write_config(f"{endpoint.name}.cache.json", json.dumps(config))
        command = [_SYSTEM_PYTHON, __file__.replace("torrent.py", "torrent_peer.py"), str(path)]
        return [testbed.add_service("cache", endpoint, Port.PROXY, command)]

    def _choose_peer_ips(
        self, host: Endpoint, seeds: list[Endpoint], slice_count: int
    ) -> list[str]:
        """Replaces a tracker: returns a seed and random hosts that restore the same slice."""
        swarm = [
            peer
            for peer in self.testbed.layout.hosts[host.index % slice_count :: slice_count]
            if peer != host
        ]
        create_random(self.testbed.scenario, "swarm", host.name).shuffle(swarm)
        return [
            peer.ip
            for peer in [seeds[host.index % len(seeds)], *swarm[: self._settings["neighbor_count"]]]
        ]

    async def _describe_torrent(self, dataset_name: str) -> dict[str, Any]:
        """Reads the dataset from the source, whose layout reader/http_store.cc defines."""
        scenario, sources = self.testbed.scenario, self.testbed.layout.sources
        piece_size = self._settings["piece_kib"] * 1024
        objects, hashes, remainder = [], [], b""
        for index, size in enumerate(
            generate_object_sizes(scenario, scenario.get_dataset(dataset_name))
        ):
            source = sources[index % len(sources)]
            path = f"/bench/{source.index}/{dataset_name}/object-{index:08}.0"
            objects.append({"path": path, "size": size, "source_index": source.index})
            data = remainder + await send_http_request(source, Port.SOURCE, "GET", path)
            *pieces, remainder = (
                data[begin : begin + piece_size] for begin in range(0, len(data) + 1, piece_size)
            )
            hashes += [hashlib.sha1(piece).hexdigest() for piece in pieces]
        if remainder:
            hashes.append(hashlib.sha1(remainder).hexdigest())
        return {
            "name": dataset_name,
            "objects": objects,
            "piece_size": piece_size,
            "hashes": hashes,
        }

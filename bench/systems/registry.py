"""The systems by the name that --system takes."""

from bench.harness.errors import ScenarioError
from bench.harness.settings import Settings
from bench.systems.nginx import NginxSystem
from bench.systems.references import DirectSystem, NullSystem, TcpSystem
from bench.systems.system import System
from bench.systems.tidepool import TidepoolSystem
from bench.systems.torrent import TorrentSystem

SYSTEMS: dict[str, type[System]] = {
    "tidepool": TidepoolSystem,
    "direct": DirectSystem,
    "nginx": NginxSystem,
    "libtorrent": TorrentSystem,
    "tcp": TcpSystem,
    "null": NullSystem,
}


def check_settings(settings: Settings) -> None:
    sections = ["source_server"]
    sections += [section for system in SYSTEMS.values() for section in system.setting_sections]
    for key in settings:
        if not any(key.startswith(f"{section}.") for section in sections):
            raise ScenarioError(f"--set {key}: the section must be one of {', '.join(sections)}")

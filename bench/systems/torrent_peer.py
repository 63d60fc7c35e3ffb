"""One BitTorrent peer, which serves its downloads to the local reader as ranged HTTP GET requests.

It runs under the distribution's Python, with the configuration file that torrent.py writes.
"""

import itertools
import json
import re
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import libtorrent

_SOURCE_CONNECTION_COUNT = 32

# Changes to libtorrent's high-performance preset for a closed, fast network.
_SESSION_SETTINGS = {
    "enable_dht": False,
    "dht_bootstrap_nodes": "",
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "in_enc_policy": int(libtorrent.enc_policy.disabled),
    "out_enc_policy": int(libtorrent.enc_policy.disabled),
    "unchoke_slots_limit": -1,
    "smooth_connects": False,
    "min_reconnect_time": 1,
    "max_failcount": 1000,
    "tick_interval": 100,
    "request_queue_time": 1,
    "aio_threads": 2,
    "hashing_threads": 1,
    "disk_io_write_mode": 0,  # Leaves written pieces in the page cache instead of flushing them.
    "alert_mask": libtorrent.alert_category.piece_progress | libtorrent.alert_category.peer,
}


class Torrent:
    """One dataset. Nothing is transferred before the first read, or a seed's first connection."""

    def __init__(self, session: Any, description: dict[str, Any], config: dict[str, Any]) -> None:
        self.description = description
        self._config = config
        sizes = [entry["size"] for entry in description["objects"]]
        self._object_offsets = list(itertools.accumulate(sizes, initial=0))
        self.piece_events = [threading.Event() for _ in description["hashes"]]
        self._requested_slices: set[int] = set()
        self._info = libtorrent.torrent_info(
            {
                "info": {
                    "name": description["name"],
                    "piece length": description["piece_size"],
                    "pieces": bytes.fromhex("".join(description["hashes"])),
                    "files": [
                        {"path": [str(index)], "length": size} for index, size in enumerate(sizes)
                    ],
                    "private": 1,
                }
            }
        )
        parameters = libtorrent.add_torrent_params()
        parameters.ti = self._info
        parameters.save_path = config["directory"]
        parameters.piece_priorities = [int(bool(config["source_urls"]))] * len(self.piece_events)
        # Resume data without pieces, so that the bytes of other peers in the files are not adopted.
        parameters.have_pieces = [False] * len(self.piece_events)
        parameters.flags = (
            libtorrent.torrent_flags.sequential_download if config["is_sequential"] else 0
        )
        self._handle = session.add_torrent(parameters)

    def download_range(self, object_index: int, first: int, last: int) -> Path:
        """Returns the object's file once this peer has verified the bytes `first` to `last`."""
        positions = [self._object_offsets[object_index] + offset for offset in (first, last)]
        for position in positions:
            self._request_slice(
                ((position + 1) * self.description["slice_count"] - 1) // self._object_offsets[-1]
            )
        for piece in self._list_pieces(*positions):
            self.piece_events[piece].wait()
        return Path(self._config["directory"], self.description["name"], str(object_index))

    def seed_piece(self, piece: int) -> None:
        parts = self._info.map_block(piece, 0, self._info.piece_size(piece))
        self._handle.add_piece(piece, b"".join(map(self._read_from_source, parts)), 0)

    def _list_pieces(self, first: int, last: int) -> range:
        return range(
            first // self.description["piece_size"], last // self.description["piece_size"] + 1
        )

    def _request_slice(self, index: int) -> None:
        if index in self._requested_slices:
            return
        self._requested_slices.add(index)
        begin, end = (
            self._object_offsets[-1] * edge // self.description["slice_count"]
            for edge in (index, index + 1)
        )
        self._handle.prioritize_pieces([(piece, 4) for piece in self._list_pieces(begin, end - 1)])
        for ip in self.description["peer_ips"]:
            self._handle.connect_peer((ip, self._config["peer_port"]))

    def _read_from_source(self, part: Any) -> bytes:
        entry = self.description["objects"][part.file_index]
        request = urllib.request.Request(
            self._config["source_urls"][entry["source_index"]] + entry["path"],
            headers={"Range": f"bytes={part.offset}-{part.offset + part.size - 1}"},
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while True:
            try:
                with opener.open(request) as response:
                    return bytes(response.read())
            except OSError:  # The fault limit_source refuses requests.
                time.sleep(0.05)


class ProxyServer(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, address: tuple[str, int], torrents: list[Torrent]) -> None:
        super().__init__(address, RangeHandler)
        self.objects = {
            entry["path"]: (torrent, index)
            for torrent in torrents
            for index, entry in enumerate(torrent.description["objects"])
        }


class RangeHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: ProxyServer

    def do_GET(self) -> None:
        torrent, object_index = self.server.objects[self.path]
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        with torrent.download_range(object_index, first, last).open("rb") as file:
            self.send_response_only(206)
            self.send_header("Content-Length", str(last - first + 1))
            self.end_headers()
            self.connection.sendfile(file, first, last - first + 1)


def run_peer(config: dict[str, Any]) -> None:
    settings = libtorrent.high_performance_seed() | _SESSION_SETTINGS | config["settings"]
    settings["listen_interfaces"] = f"{config['ip']}:{config['peer_port']}"
    session = libtorrent.session(settings)
    torrents = {entry["name"]: Torrent(session, entry, config) for entry in config["torrents"]}
    server = ProxyServer((config["ip"], config["proxy_port"]), list(torrents.values()))
    threading.Thread(target=server.serve_forever, daemon=True).start()

    source_readers = ThreadPoolExecutor(_SOURCE_CONNECTION_COUNT)
    must_seed = bool(config["source_urls"])
    while True:
        time.sleep(0.01)
        for alert in session.pop_alerts():
            if isinstance(alert, libtorrent.piece_finished_alert):
                torrents[alert.torrent_name].piece_events[alert.piece_index].set()
            elif isinstance(alert, libtorrent.incoming_connection_alert) and must_seed:
                must_seed = False
                for torrent in torrents.values():
                    source_readers.map(torrent.seed_piece, range(len(torrent.piece_events)))


if __name__ == "__main__":
    run_peer(json.loads(Path(sys.argv[1]).read_text()))

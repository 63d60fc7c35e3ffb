"""Recorded reads through `tidepool gateway` and `tidepool mount`."""

import contextlib
import os
import signal
import subprocess
import tempfile
from http import HTTPStatus
from pathlib import Path
from urllib.parse import quote
from xml.etree import ElementTree

from tests.chaos.checker.promises import Promise
from tests.chaos.clients.recorded_client import parse_command_output
from tests.chaos.clients.recorded_version import RecordedVersion
from tests.support.servers import run_server
from tidepool.errors import ConflictError, create_error

_ERROR_CODES = {
    HTTPStatus.NOT_FOUND: "not_found",
    HTTPStatus.CONFLICT: "not_found",  # The version is deleted.
    HTTPStatus.SERVICE_UNAVAILABLE: "unavailable",
    HTTPStatus.PRECONDITION_FAILED: "conflict",
}


class GatewayVersion(RecordedVersion):
    """Resolves `latest` with a request for `probe_key`, and then reads that version.

    It reads `probe_key` through `latest` with If-Match until that fails, and all else by number.
    """

    def __init__(self, client, gateway, dataset, probe_key):
        self._gateway = gateway
        self._dataset = dataset
        self._etags = {}
        number = _record_open(client, dataset, lambda: self._resolve_latest(probe_key))
        super().__init__(client.recorder, "s3", dataset, number)

    def _resolve_latest(self, key):
        response = self._send_request("HEAD", f"/latest/{key}")
        self._etags[key] = response.getheader("ETag")
        return int(response.getheader("x-amz-meta-tidepool-version"))

    def _fetch_sizes(self):
        prefix = f"{self.number}/"
        listing = self._send_request("GET", f"?list-type=2&prefix={prefix}").body
        entries = ElementTree.fromstring(listing).findall("{*}Contents")
        return {
            entry.findtext("{*}Key").removeprefix(prefix): int(entry.findtext("{*}Size"))
            for entry in entries
        }

    def _fetch_range(self, key, offset, length):
        headers = {"Range": f"bytes={offset}-{offset + length - 1}"}
        if key in self._etags:
            with contextlib.suppress(ConflictError):
                condition = {"If-Match": self._etags[key]}
                return self._send_request("GET", f"/latest/{key}", headers | condition).body
        return self._send_request("GET", f"/{self.number}/{quote(key)}", headers).body

    def _send_request(self, method, path, headers=None):
        response = self._gateway.send_request(method, f"/{self._dataset}{path}", headers)
        if not HTTPStatus(response.status).is_success:
            code = _ERROR_CODES.get(response.status, "internal")
            raise create_error(code, f"status {response.status}: {response.body}")
        return response


def resume_download_after_pause(context, dataset, key):
    """Starts a download of `latest`, and stops until SIGCONT, by when that version is deleted."""
    options = ["--config", context.client.config_path, "--threads", 1, "--insecure"]
    path = f"/{dataset}/latest/{key}"
    with run_server("gateway", *options) as gateway:
        first = gateway.send_request("GET", path)
        number = first.getheader("x-amz-meta-tidepool-version")
        signal.raise_signal(signal.SIGSTOP)
        with run_server("gateway", *options) as restarted_gateway:
            resumed = [
                server.send_request("GET", path, {"Range": "bytes=1-"})
                for server in (gateway, restarted_gateway)
            ]
            listing = restarted_gateway.send_request("GET", f"/{dataset}?prefix={number}/")
    record_assertion = context.client.recorder.record_assertion
    for response in resumed:
        is_refused = response.status == HTTPStatus.PRECONDITION_FAILED
        record_assertion(
            Promise.EXACT_BYTES,
            f"the resumed download (status {response.status}) is refused or keeps its version",
            is_refused or response.body == first.body[1:],
        )
    record_assertion(
        Promise.EXACT_BYTES,
        f"the listing of a deleted version (status {listing.status}) fails",
        listing.status == HTTPStatus.NOT_FOUND,
    )


class MountedVersion(RecordedVersion):
    interface = "mount"

    def __init__(self, recorder, dataset, number, mountpoint):
        super().__init__(recorder, self.interface, dataset, number)
        self._mountpoint = mountpoint

    def _fetch_sizes(self):
        files = filter(Path.is_file, self._mountpoint.rglob("*"))
        return {str(path.relative_to(self._mountpoint)): path.stat().st_size for path in files}

    def _fetch_range(self, key, offset, length):
        with (self._mountpoint / key).open("rb") as file:
            return os.pread(file.fileno(), length, offset)


@contextlib.contextmanager
def mount_latest_version(client, dataset, version_class=MountedVersion):
    with tempfile.TemporaryDirectory() as mountpoint, contextlib.ExitStack() as stack:

        def start_mount():
            log = stack.enter_context(tempfile.NamedTemporaryFile())
            process = subprocess.Popen(
                ["tidepool", "mount", dataset, mountpoint, "--json"],
                env=os.environ | {"TIDEPOOL_CONFIG": str(client.config_path)},
                stdout=subprocess.PIPE,
                stderr=log,
            )
            stack.enter_context(process)
            stack.callback(process.terminate)
            first_line = process.stdout.readline()
            return parse_command_output(first_line, Path(log.name).read_text())["version"]

        number = _record_open(client, dataset, start_mount)
        yield version_class(client.recorder, dataset, number, Path(mountpoint))


def _record_open(client, dataset, open_latest):
    return client.call_recorded(
        "open",
        open_latest,
        lambda number: {"version": number},
        dataset=dataset,
        version="latest",
        pin=None,
    )

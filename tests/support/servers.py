"""Runs a gateway or a source server on its own, outside a `tidepool up` cluster."""

import contextlib
import os
import re
import subprocess
import tempfile
from pathlib import Path

from tests.support.cluster import fetch_response, wait_until


class Server:
    def __init__(self, address, process):
        self.address = address
        self.endpoint = f"http://{address}"
        self.process = process

    def send_request(self, method, path, headers=None, body=None, tls=None):
        return fetch_response(self.address, method, path, headers, body, tls, timeout_s=120)


@contextlib.contextmanager
def run_server(*arguments, environment=None):
    """Runs `tidepool ARGUMENTS` on a free loopback port, and checks that it stops cleanly."""
    command = ["tidepool", *map(str, arguments), "--listen", "127.0.0.1:0"]
    with tempfile.NamedTemporaryFile() as log:
        process = subprocess.Popen(command, env=os.environ | (environment or {}), stderr=log)
        read_log = Path(log.name).read_text

        def find_address():
            assert process.poll() is None, read_log()
            return re.search(r"started.*(127\.0\.0\.1:\d+)", read_log())

        try:
            yield Server(wait_until(find_address)[1], process)
            process.terminate()
            assert process.wait(timeout=60) == 0, read_log()
        finally:
            process.kill()
            process.wait()

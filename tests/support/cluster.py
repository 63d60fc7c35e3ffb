"""Runs the `tidepool` binary, and controls the processes of a `tidepool up` cluster."""

import contextlib
import fcntl
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from tests.support.trees import read_tree, write_tree

COMMAND_TIMEOUT_S = 240
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING): \w+Sanitizer|: runtime error: ")
# For tests that check the report of `tidepool gc`, which omits what a background collection freed.
WITHOUT_BACKGROUND_COLLECTION = "--set=meta.gc_interval=0"
# A recovery of the source, or of a copy of it, into another etcd waits for this lease.
WITH_SHORT_LEASE = "--set=meta.source_lease=2s"
# A recovery skips at least this many version numbers.
MIN_NUMBER_GAP = 10**8
# After a recovery, a plain `gc` keeps every inherited blob, whatever the pins and records say.
ADOPTING_GC = ("gc", "--adopt", "--yes")


def wait_until(predicate, timeout_s=60):
    """Returns the first true value of `predicate()`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.05)
    return value


def run_tidepool(*arguments, exit_code=0, environment=None, command_prefix=(), **options):
    """Runs a command and checks `exit_code` unless it is None. stdout is bytes, stderr is text."""
    result = subprocess.run(
        [*command_prefix, "tidepool", *map(str, arguments)],
        env=os.environ | (environment or {}),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        timeout=COMMAND_TIMEOUT_S,
        **options,
    )
    result.stderr = result.stderr.decode(errors="replace")
    assert not SANITIZER_REPORT.search(result.stderr), result.stderr
    assert exit_code in (None, result.returncode), (
        f"{result.args} exited with {result.returncode}, expected {exit_code}:\n{result.stderr}"
    )
    return result


def fetch_response(address, method, path, headers=None, body=None, tls=None, timeout_s=30):
    """Returns the response, with its content as the attribute `body`. `tls` is an SSLContext."""
    if tls:
        connection = http.client.HTTPSConnection(address, timeout=timeout_s, context=tls)
    else:
        connection = http.client.HTTPConnection(address, timeout=timeout_s)
    with contextlib.closing(connection):
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        response.body = response.read()
        return response


def send_http_request(address, path, *, method="GET", body=None, tls=None):
    """Returns the status and body of the response."""
    response = fetch_response(address, method, path, body=body, tls=tls)
    return response.status, response.body


def make_tls_context(directory, identity, authority="ca"):
    """Returns a client context for credentials of `tidepool init`. `identity` may be None."""
    context = ssl.create_default_context(cafile=directory / f"{authority}.crt")
    if identity:
        context.load_cert_chain(directory / f"{identity}.crt", directory / f"{identity}.key")
    return context


class Process:
    """One process of a cluster: etcd-N, source, meta-N, regional or host-N."""

    def __init__(self, cluster, description):
        self._cluster = cluster
        self._pid_file = Path(description["pid_file"])
        self.name = description["name"]
        self.role = description["role"]
        self.address = description["address"]
        self.metrics_address = description["metrics_address"]
        self.command = description["command"]
        self.directory = Path(description["directory"])
        self.config_file = Path(description["config_file"])
        self.log_file = Path(description["log_file"])

    def get_pid(self):
        return int(self._pid_file.read_text())

    def is_running(self):
        """A running process holds a lock on its pid file."""
        with self._pid_file.open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                return True
        return False

    def pause(self):
        """Returns once every thread has stopped. They run until one of them handles the signal."""
        self._send_signal(signal.SIGSTOP)
        wait_until(self._is_paused)

    def resume(self):
        self._send_signal(signal.SIGCONT)

    def kill(self):
        self._send_signal(signal.SIGKILL)
        wait_until(lambda: not self.is_running())

    def stop(self):
        """Shuts the process down gracefully."""
        self._cluster.stop("--only", self.name)

    def start(self, *, wait=True):
        self._cluster.start("--only", self.name, *([] if wait else ["--timeout", "0"]))

    def restart(self):
        self.stop()
        self.start()

    def get_metrics_text(self):
        tls = self._cluster.get_tls_context()
        status, body = send_http_request(self.metrics_address, "/metrics", tls=tls)
        assert status == 200, body
        return body.decode()

    def get_metric(self, name, **labels):
        """Returns the sum of the samples of `name` that have `labels`."""
        samples = re.findall(rf"^{name}(\{{.*\}})? (\S+)$", self.get_metrics_text(), re.MULTILINE)
        assert samples, f"{self.name} has no metric {name}"
        selectors = [f'{label}="{value}"' for label, value in labels.items()]
        return sum(
            float(value)
            for sample_labels, value in samples
            if all(selector in sample_labels for selector in selectors)
        )

    def _is_paused(self):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has exited.
            files = Path(f"/proc/{self.get_pid()}/task").glob("*/status")
            return all("State:\tT" in file.read_text() for file in files)
        return False

    def _send_signal(self, signal_number):
        assert self.is_running(), f"{self.name} is not running"
        os.kill(self.get_pid(), signal_number)


class Cluster:
    """A cluster in `directory`. `environment` is added to that of its processes and commands."""

    def __init__(self, directory, environment=None):
        self.directory = Path(directory)
        self.client_config = self.directory / "client.toml"
        self.credentials = self.directory / "credentials"
        self.environment = (environment or {}) | {"TIDEPOOL_CONFIG": str(self.client_config)}
        self.processes = {}

    def start(self, *arguments):
        """Runs `tidepool up` with `arguments`."""
        description = self.run_json("up", "--data-dir", self.directory, *arguments)
        self.processes = {entry["name"]: Process(self, entry) for entry in description["processes"]}

    def stop(self, *arguments):
        self.run("down", "--data-dir", self.directory, *arguments)

    def destroy(self):
        """Stops the cluster and deletes its bulk data, leaving the logs for a failed test."""
        try:
            if (self.directory / "cluster.json").exists():
                self.stop()
        finally:
            for process in self.processes.values():
                with contextlib.suppress(FileNotFoundError):  # It was never started.
                    if process.is_running():
                        process.kill()
            for pattern in ("*/data", "*/flash"):
                for directory in self.directory.glob(pattern):
                    shutil.rmtree(directory)

    def get_processes(self, *roles):
        return [process for process in self.processes.values() if process.role in roles]

    def get_loopback_address(self):
        """Returns the IP address on which this cluster, and no other, listens."""
        return self.processes["meta-0"].address.partition(":")[0]

    def get_client_config(self, host):
        """Returns the client.toml that reads through the node of the host with that index."""
        return self.directory / f"host-{host}/client.toml"

    def get_tls_context(self):
        """Returns the administrator's context, or None if the cluster is not secure."""
        return make_tls_context(self.credentials, "admin") if self.credentials.exists() else None

    def run(self, *arguments, host=None, **options):
        """Like run_tidepool, against this cluster and optionally through another `host` than 0."""
        config = [] if host is None else ["--config", self.get_client_config(host)]
        return run_tidepool(*arguments, *config, environment=self.environment, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def spawn(self, *arguments, **options):
        """Starts a command without waiting for it, with its output on pipes by default."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
        command = ["tidepool", *map(str, arguments)]
        return subprocess.Popen(command, env=os.environ | self.environment, **options)

    def publish(self, dataset, objects, *arguments, **options):
        """Publishes a mapping of keys to bytes, and returns the version number."""
        with tempfile.TemporaryDirectory() as directory:
            write_tree(Path(directory), objects)
            return self.run_json("publish", dataset, directory, *arguments, **options)["version"]

    def download(self, path, output_directory, **options):
        """Returns the mapping of keys to bytes that `tidepool get` writes."""
        self.run("get", path, output_directory, **options)
        return read_tree(output_directory)

    def set_source_limits(self, text):
        """Replaces the source server's `limits` with the TOML `text`."""
        address = self.processes["source"].address
        assert fetch_response(address, "PUT", "/_admin/limits", body=text).status == 200

    def list_versions(self, dataset):
        return [entry["version"] for entry in self.run_json("ls", dataset, "--versions")]

    def wait_for_pin_count(self, dataset, count):
        """Returns the pins. A process pin can outlast its command, or an open that timed out."""
        pins = []

        def has_pin_count():
            pins[:] = self.run_json("pin", "list", dataset)
            return len(pins) == count

        wait_until(has_pin_count)
        return pins

    def list_blobs(self, dataset):
        """Returns the files of `dataset` in the source server, smallest first."""
        directory = self.processes["source"].directory / "data/tidepool/datasets" / dataset
        files = (path for path in directory.rglob("*") if path.is_file())
        return sorted(files, key=lambda path: path.stat().st_size)

    def check_logs(self):
        for process in self.processes.values():
            log = process.log_file.read_text(errors="replace") if process.log_file.exists() else ""
            report = SANITIZER_REPORT.search(log)
            assert not report, f"{process.name}: {log[report.start() :][:8000]}"

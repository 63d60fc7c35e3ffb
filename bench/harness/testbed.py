"""What one run owns on this machine: directories, programs and the connection to the others."""

import asyncio
import contextlib
import http.client
import os
import shutil
import ssl
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.harness.credentials import Credentials, create_client_context
from bench.harness.errors import RunError
from bench.harness.layout import Endpoint, Layout
from bench.harness.networks import Network
from bench.harness.processes import Command, Program, run_command
from bench.harness.rendezvous import Rendezvous
from bench.harness.scenario import Scenario
from bench.harness.settings import Settings, format_toml


def find_program(name: str, directory: Path | None = None) -> str:
    """Searches `directory`, then PATH."""
    path = shutil.which(name, path=f"{directory}:{os.environ['PATH']}" if directory else None)
    if path is None:
        raise RunError(f"the program {name} is neither in --binary-directory nor on PATH")
    return path


async def send_http_request(
    endpoint: Endpoint,
    port: int,
    method: str,
    path: str,
    body: str = "",
    tls_context: ssl.SSLContext | None = None,
) -> bytes:
    def send_blocking_request() -> bytes:
        with contextlib.closing(
            http.client.HTTPSConnection(endpoint.ip, port, timeout=10, context=tls_context)
            if tls_context
            else http.client.HTTPConnection(endpoint.ip, port, timeout=10)
        ) as connection:
            connection.request(method, path, body or None)
            response = connection.getresponse()
            content = response.read()
        if response.status >= 300:
            raise RunError(
                f"{method} {path} on {endpoint.name} returned {response.status}: {content!r}"
            )
        return content

    try:
        return await asyncio.to_thread(send_blocking_request)
    except (OSError, http.client.HTTPException) as error:
        raise RunError(f"{method} {path} on {endpoint.name} failed: {error}") from error


@dataclass
class Service:
    """A server program of the system under test, or of its environment."""

    name: str  # Such as "cache", "source" or "etcd".
    endpoint: Endpoint
    port: int
    program: Program

    async def start_listening(self) -> None:
        """Starts the program unless it is running, and waits until it listens or exits."""
        if not self.program.is_running:
            await self.program.start_process()
        while self.program.is_running:
            with contextlib.suppress(OSError):
                _, writer = await asyncio.open_connection(self.endpoint.ip, self.port)
                writer.close()
                return
            await asyncio.sleep(0.05)


@dataclass
class Testbed:
    scenario: Scenario
    settings: Settings
    layout: Layout
    network: Network
    rendezvous: Rendezvous
    run_index: int
    data_directory: Path
    log_directory: Path  # Also holds the generated configuration files.
    socket_directory: Path  # Separate, because Unix socket paths are limited to 107 bytes.
    credentials: Credentials | None = None  # Set with --tls.
    binary_directory: Path | None = None  # Searched for programs before PATH.
    has_timeline: bool = False
    origin_ns: int = 0  # The end of set-up on this machine's monotonic clock.
    services: list[Service] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    destroyed_hosts: set[int] = field(default_factory=set)
    cleanup: contextlib.AsyncExitStack = field(default_factory=contextlib.AsyncExitStack)
    programs: dict[Program, Endpoint] = field(default_factory=dict)

    @property
    def is_leader(self) -> bool:
        return self.rendezvous.machine_index == 0

    @property
    def scheme(self) -> str:
        return "https" if self.credentials else "http"

    def is_local(self, endpoint: Endpoint) -> bool:
        return endpoint.machine_index == self.rendezvous.machine_index

    def select_local(self, endpoints: Iterable[Endpoint]) -> list[Endpoint]:
        return list(filter(self.is_local, endpoints))

    def get_hosts(self, host_indexes: Iterable[int]) -> list[Endpoint]:
        return [self.layout.hosts[index] for index in host_indexes]

    def get_directory(self, endpoint: Endpoint) -> Path:
        directory = self.data_directory / endpoint.name
        directory.mkdir(exist_ok=True)
        return directory

    def get_flash_directory(self, endpoint: Endpoint) -> Path:
        return self.get_directory(endpoint) / "flash"

    def write_config(self, file_name: str, text: str) -> Path:
        path = self.log_directory / file_name
        # Another process may be loading the file, so it is replaced atomically.
        temporary_path = path.with_name(f"{path.name}.tmp")
        temporary_path.write_text(text, encoding="utf-8")
        return temporary_path.replace(path)

    async def run_command(
        self, endpoint: Endpoint, command: Command, standard_input: str = ""
    ) -> None:
        await run_command(self.network.wrap_command(endpoint, command), standard_input)

    async def create_credentials(self) -> None:
        """The leader issues the certificates, and the other machines receive copies."""
        if not self.credentials:
            return
        if not self.is_leader:
            self.credentials.import_files(await self.wait_for_value("credentials"))
            return
        names = {name for member in self.layout.metadata for name in (member.host_name, member.ip)}
        program = find_program("tidepool", self.binary_directory)
        await run_command([program, "init", self.credentials.directory, "--host", ",".join(names)])
        self.announce_value("credentials", self.credentials.export_files())

    def get_tls_context(self, identity: str = "admin") -> ssl.SSLContext | None:
        return create_client_context(self.credentials, identity) if self.credentials else None

    def add_program(self, name: str, endpoint: Endpoint, command: Command) -> Program:
        path = find_program(str(command[0]), self.binary_directory)
        program = Program(
            self.network.wrap_command(endpoint, [path, *command[1:]]),
            self.log_directory / f"{endpoint.name}.{name}.log",
            self.record_failure,
        )
        self.programs[program] = endpoint
        return program

    def add_service(self, name: str, endpoint: Endpoint, port: int, command: Command) -> Service:
        self.services.append(
            Service(name, endpoint, port, self.add_program(name, endpoint, command))
        )
        return self.services[-1]

    def add_tidepool_service(
        self, name: str, endpoint: Endpoint, port: int, role: str, settings: Settings
    ) -> Service:
        """Adds `tidepool ROLE`, listening on `port`, with further configuration `settings`."""
        security = (
            self.credentials.get_settings(role) if self.credentials else {"security.insecure": True}
        )
        config = {"listen": endpoint.format_listen_address(port), **security}
        config |= {
            key: value for key, value in self.settings.items() if key.startswith("security.")
        }
        path = self.write_config(f"{endpoint.name}.{name}.toml", format_toml(config | settings))
        return self.add_service(name, endpoint, port, ["tidepool", role, "--config", path])

    def find_services(self, name: str, endpoints: Iterable[Endpoint]) -> list[Service]:
        selected = set(endpoints)
        return [
            service
            for service in self.services
            if service.name == name and service.endpoint in selected
        ]

    async def kill_programs(self) -> None:
        for program in self.programs:
            program.kill_process()
        await asyncio.gather(*(program.wait_for_exit() for program in self.programs))

    def record_failure(self, message: str) -> None:
        """Fails the run. The first failure during set-up also ends the run on every machine."""
        self.failures.append(message)
        self.announce_value("failure", message)

    def get_time_s(self) -> float:
        return (time.monotonic_ns() - self.origin_ns) / 1e9

    async def sleep_until(self, time_s: float) -> None:
        await asyncio.sleep(time_s - self.get_time_s())

    def announce_value(self, key: str, value: Any = True) -> None:
        self.rendezvous.announce_value(f"{self.run_index}/{key}", value)

    def get_announced_value(self, key: str) -> Any:
        return self.rendezvous.announcements.get_value(f"{self.run_index}/{key}")

    async def wait_for_value(self, key: str) -> Any:
        return await self.rendezvous.announcements.wait_for_value(f"{self.run_index}/{key}")

    async def finish_phase(
        self, phase: str, value: Any = None, timeout_s: float | None = None
    ) -> dict[int, Any]:
        """Waits for every machine. On the leader, returns their values by machine index."""
        return await self.rendezvous.gather_values(f"{self.run_index}/{phase}", value, timeout_s)

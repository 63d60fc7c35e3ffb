"""Child processes: short commands, and long-running programs with resource accounting."""

import asyncio
import contextlib
import os
import re
import signal
from asyncio.subprocess import DEVNULL, PIPE, STDOUT, Process
from collections.abc import Callable, Sequence
from pathlib import Path

from bench.harness.errors import RunError

Command = Sequence[str | Path]

_LOG_TAIL_CHARACTERS = 600
_MAX_LINE_BYTES = 256 << 20


async def run_command(command: Command, standard_input: str = "") -> str:
    """Returns the output of `command`, or raises RunError if it fails."""
    process = await asyncio.create_subprocess_exec(
        *command, stdin=PIPE, stdout=PIPE, stderr=STDOUT, start_new_session=True
    )
    output = (await process.communicate(standard_input.encode()))[0].decode(errors="replace")
    if process.returncode != 0:
        raise RunError(f"`{' '.join(map(str, command))}` failed: {output.strip()}")
    return output


class Program:
    """A restartable program in its own process group. It is killed if the harness dies."""

    def __init__(self, command: Command, log_path: Path, on_failure: Callable[[str], None]) -> None:
        self._command = ["setpriv", "--pdeathsig", "KILL", *command]
        self._log_path = log_path
        self._on_failure = on_failure
        self._process: Process | None = None
        self._exit_watcher: asyncio.Task[None] | None = None
        self._exited_cpu_s = 0.0
        self._peak_resident_kib = 0

    @property
    def is_running(self) -> bool:
        return self._process is not None

    async def start_process(self, *, has_pipes: bool = False) -> Process:
        with self._log_path.open("ab") as log:
            self._process = await asyncio.create_subprocess_exec(
                *self._command,
                stdin=PIPE if has_pipes else DEVNULL,
                stdout=PIPE if has_pipes else log,
                stderr=log,
                start_new_session=True,
                limit=_MAX_LINE_BYTES,
                restore_signals=False,  # fail_flash_writes requires that SIGXFSZ stays ignored.
            )
        self._exit_watcher = asyncio.create_task(self._watch_exit(self._process))
        return self._process

    def send_signal(self, signal_number: int) -> None:
        if self._process:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal_number)

    def kill_process(self) -> None:
        self._exited_cpu_s = self.measure_cpu_s()
        self.measure_peak_resident_kib()
        self.send_signal(signal.SIGKILL)
        self._process = None

    async def wait_for_exit(self) -> None:
        if self._exit_watcher:
            await asyncio.shield(self._exit_watcher)

    def list_process_ids(self) -> list[int]:
        """Returns the process and its children, such as nginx's workers."""
        if not self._process:
            return []
        pid = self._process.pid
        return [pid, *map(int, read_process_file(pid, f"task/{pid}/children").split())]

    def measure_cpu_s(self) -> float:
        """Returns the user and system time of all executions so far."""
        tick_count = 0
        for pid in self.list_process_ids():
            fields = read_process_file(pid, "stat").rpartition(")")[2].split()
            tick_count += sum(map(int, fields[11:13]))
        return self._exited_cpu_s + tick_count / os.sysconf("SC_CLK_TCK")

    def measure_peak_resident_kib(self) -> int:
        statuses = "".join(read_process_file(pid, "status") for pid in self.list_process_ids())
        resident_kib = sum(map(int, re.findall(r"VmHWM:\s+(\d+)", statuses)))
        self._peak_resident_kib = max(self._peak_resident_kib, resident_kib)
        return self._peak_resident_kib

    async def _watch_exit(self, process: Process) -> None:
        exit_code = await process.wait()
        if self._process is not process:  # It was killed on purpose.
            return
        self._process = None
        if exit_code != 0:
            log_tail = self._log_path.read_text(errors="replace")[-_LOG_TAIL_CHARACTERS:].strip()
            self._on_failure(f"{self._log_path.stem} exited with status {exit_code}: {log_tail}")


def read_process_file(pid: int, name: str) -> str:
    """Returns an empty string if the process has exited."""
    try:
        return Path(f"/proc/{pid}/{name}").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return ""

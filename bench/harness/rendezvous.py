"""Phase barriers and result collection among the machines of a host list.

Every machine runs the same program and derives its own work from the scenario. The machines
exchange only write-once values: announcements, which machine 0 (the leader) relays to all, and
contributions, which the leader gathers. A single machine is a group of one and opens no socket.
"""

import asyncio
import contextlib
import json
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from bench.harness.errors import RunError
from bench.harness.layout import Port

_MAX_MESSAGE_BYTES = 256 << 20
_CLOCK_SAMPLE_COUNT = 5
_HEARTBEAT_INTERVAL_S = 10
# A machine that is silent for this long has failed.
_SILENCE_TIMEOUT_S = 45


def _send_message(
    writer: asyncio.StreamWriter, kind: str, key: str = "", value: Any = None
) -> None:
    if not writer.is_closing():
        writer.write(json.dumps([kind, key, value]).encode() + b"\n")


async def _receive_message(reader: asyncio.StreamReader) -> Any:
    """Returns [kind, key, value], or None if the connection has failed."""
    try:
        async with asyncio.timeout(_SILENCE_TIMEOUT_S):
            return json.loads(await reader.readline())
    except (OSError, ValueError):
        return None


class Leader:
    """The rendezvous of machine 0."""

    machine_index = 0
    clock_offset_ns = 0  # This machine's monotonic clock minus the leader's.

    def __init__(self) -> None:
        self.announcements = Announcements()
        self._followers: dict[int, asyncio.StreamWriter] = {}
        self._contributions: dict[str, dict[int, Any]] = defaultdict(dict)
        self._changed = asyncio.Event()

    async def accept_followers(self, machine_count: int, group_id: str, timeout_s: float) -> None:
        """Waits for the other machines. Those that do not join within `timeout_s` are left out."""

        async def accept_connection(
            reader: asyncio.StreamReader, writer: asyncio.StreamWriter
        ) -> None:
            with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
                match await _receive_message(reader):
                    case ["join", key, int(index)] if key == group_id and 0 < index < machine_count:
                        await self._serve_follower(index, reader, writer)

        server = await asyncio.start_server(
            accept_connection,
            "0.0.0.0",
            Port.RENDEZVOUS,
            limit=_MAX_MESSAGE_BYTES,
            backlog=machine_count,
        )
        await self._wait_until(lambda: len(self._followers) + 1 == machine_count, timeout_s)
        server.close()

    def list_machines(self) -> list[int]:
        return [0, *sorted(self._followers)]

    def announce_value(self, key: str, value: Any = None) -> None:
        if self.announcements.set_value(key, value):
            for writer in self._followers.values():
                _send_message(writer, "announce", key, value)

    async def gather_values(self, key: str, value: Any, timeout_s: float | None) -> dict[int, Any]:
        """A barrier that returns, on the leader, the values that arrived in time, by machine."""
        values = self._contributions[key]
        values[0] = value
        await self._wait_until(lambda: self._followers.keys() <= values.keys(), timeout_s)
        self.announce_value(key)
        return self._contributions.pop(key)

    async def leave_group(self) -> None:
        await self._wait_until(lambda: not self._followers, timeout_s=5)

    async def _serve_follower(
        self, index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if self._followers.setdefault(index, writer) is not writer:
            return
        self._changed.set()
        while message := await _receive_message(reader):
            kind, key, value = message
            if kind == "clock":
                _send_message(writer, "clock", value=[value, time.monotonic_ns()])
            elif kind == "announce":
                self.announce_value(key, value)
            else:
                self._contributions[key][index] = value
                self._changed.set()
        del self._followers[index]
        self._changed.set()

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float | None) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self._changed.clear()
                    await self._changed.wait()


class Follower:
    """The rendezvous of every other machine."""

    def __init__(
        self, machine_index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.machine_index = machine_index
        self.clock_offset_ns = 0
        self.announcements = Announcements()
        self._writer = writer
        self._clock_samples: list[tuple[int, int]] = []  # Round-trip times with their offsets.
        self._tasks = asyncio.gather(
            self._receive_messages(reader), self._send_heartbeats(), return_exceptions=True
        )

    @classmethod
    async def join_group(
        cls, leader_name: str, machine_index: int, group_id: str, timeout_s: float
    ) -> "Follower":
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(10):
                    reader, writer = await asyncio.open_connection(
                        leader_name, Port.RENDEZVOUS, limit=_MAX_MESSAGE_BYTES
                    )
                _send_message(writer, "join", group_id, machine_index)
                return cls(machine_index, reader, writer)
            await asyncio.sleep(0.5)
        raise RunError(f"{leader_name}:{Port.RENDEZVOUS} was unreachable for {timeout_s} s")

    def announce_value(self, key: str, value: Any = None) -> None:
        _send_message(self._writer, "announce", key, value)

    async def gather_values(self, key: str, value: Any, timeout_s: float | None) -> dict[int, Any]:
        """Contributes to Leader.gather_values, which enforces `timeout_s`."""
        _send_message(self._writer, "contribute", key, value)
        await self.announcements.wait_for_value(key)
        return {}

    async def leave_group(self) -> None:
        self._tasks.cancel()
        self._writer.close()
        with contextlib.suppress(asyncio.CancelledError):
            await self._tasks

    async def _send_heartbeats(self) -> None:
        while True:
            _send_message(self._writer, "clock", value=time.monotonic_ns())
            await asyncio.sleep(_HEARTBEAT_INTERVAL_S)

    async def _receive_messages(self, reader: asyncio.StreamReader) -> None:
        while message := await _receive_message(reader):
            kind, key, value = message
            if kind == "clock":
                self._add_clock_sample(*value)
            else:
                self.announcements.set_value(key, value)
        self.announcements.fail_waiters("the connection to machine 0 has failed")

    def _add_clock_sample(self, sent_ns: int, leader_ns: int) -> None:
        """Takes the offset from the exchange with the shortest round trip, as NTP does."""
        now_ns = time.monotonic_ns()
        self._clock_samples.append((now_ns - sent_ns, (now_ns + sent_ns) // 2 - leader_ns))
        self.clock_offset_ns = min(self._clock_samples)[1]
        if len(self._clock_samples) < _CLOCK_SAMPLE_COUNT:
            _send_message(self._writer, "clock", value=now_ns)


class Announcements:
    """Write-once values that can be awaited."""

    def __init__(self) -> None:
        self._values: dict[str, Any] = {}
        self._events: dict[str, asyncio.Event] = defaultdict(asyncio.Event)
        self._failure = ""

    def set_value(self, key: str, value: Any) -> bool:
        """Returns whether `key` was unset."""
        is_new = key not in self._values
        self._values.setdefault(key, value)
        self._events[key].set()
        return is_new

    def get_value(self, key: str) -> Any:
        return self._values.get(key)

    async def wait_for_value(self, key: str) -> Any:
        if not self._failure:
            await self._events[key].wait()
        if key not in self._values:
            raise RunError(self._failure)
        return self._values[key]

    def fail_waiters(self, reason: str) -> None:
        self._failure = reason
        for event in self._events.values():
            event.set()


Rendezvous = Leader | Follower

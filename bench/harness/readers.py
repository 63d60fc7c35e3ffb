"""The reader processes of one execution of a job."""

import asyncio
import json
from asyncio.subprocess import Process
from collections.abc import Callable
from typing import Any

from bench.harness.job_spec import JobSpec
from bench.harness.layout import Endpoint, Port
from bench.harness.processes import Program
from bench.harness.testbed import Testbed

RecordHandler = Callable[[dict[str, Any], int], None]  # Receives a record and the reader's rank.


class ReaderGroup:
    """Runs the readers, and the barrier server, that belong on this machine."""

    def __init__(
        self,
        testbed: Testbed,
        name: str,
        hosts: list[Endpoint],
        on_record: RecordHandler,
        ranks_per_host: int = 1,
    ) -> None:
        self.hosts = hosts
        self.rank_hosts = [host for host in hosts for _ in range(ranks_per_host)]  # By rank.
        self.programs: dict[Program, Endpoint] = {}
        self._testbed = testbed
        self._name = name
        self._on_record = on_record
        self._inputs: list[asyncio.StreamWriter] = []
        self._output_tasks: list[asyncio.Task[None]] = []

    async def launch_readers(
        self, spec: JobSpec, barrier_index: int, describe_store: Callable[[Endpoint], JobSpec]
    ) -> None:
        """Returns when the readers wait for their start time. `barrier_index` is unique per run."""
        barrier_address = await self._start_barrier_server(barrier_index)
        spec = spec | {
            "host_count": len(self.rank_hosts),
            "host_names": [host.name for host in self.rank_hosts],
            "barrier_address": barrier_address,
        }
        spec_path = self._testbed.write_config(f"{self._name}.json", json.dumps(spec))

        async def launch_reader(rank: int, host: Endpoint) -> None:
            command = [
                "tidepool_bench",
                "reader",
                str(spec_path),
                str(rank),
                json.dumps(describe_store(host)),
            ]
            program = self._testbed.add_program(self._name, host, command)
            self.programs[program] = host
            await self._attach_pipes(await program.start_process(has_pipes=True), rank)

        await asyncio.gather(
            *(
                launch_reader(rank, host)
                for rank, host in enumerate(self.rank_hosts)
                if self._testbed.is_local(host)
            )
        )

    def schedule_start(self, origin_ns: int, start_s: float) -> None:
        for standard_input in self._inputs:
            standard_input.write(f"{origin_ns} {round(start_s * 1e9)}\n".encode())

    def stop_following(self) -> None:
        for standard_input in self._inputs:
            standard_input.close()

    def kill_readers(self) -> None:
        for program in self.programs:
            program.kill_process()

    async def wait_for_readers(self) -> None:
        """Waits until the local readers have exited and their records have been handled."""
        await asyncio.gather(
            *map(asyncio.shield, self._output_tasks),
            *(program.wait_for_exit() for program in self.programs),
        )

    async def _start_barrier_server(self, barrier_index: int) -> str:
        testbed, coordinator = self._testbed, self._testbed.layout.coordinator
        if all(host.machine_index == coordinator.machine_index for host in self.hosts):
            # A Unix socket keeps the barrier out of the queues of the shaped links.
            address = listen_address = str(testbed.socket_directory / f"barrier-{barrier_index}")
        else:
            port = Port.FIRST_BARRIER + barrier_index % (Port.SERVICES_END - Port.FIRST_BARRIER)
            address = f"{coordinator.ip}:{port}"
            listen_address = coordinator.format_listen_address(port)
        if testbed.is_local(coordinator):
            command = ["tidepool_bench", "barrier", listen_address, str(len(self.rank_hosts))]
            await testbed.add_program(f"{self._name}.barrier", coordinator, command).start_process()
        return address

    async def _attach_pipes(self, process: Process, rank: int) -> None:
        async def handle_records(output: asyncio.StreamReader) -> None:
            async for line in output:
                if line.endswith(b"\n"):  # A killed reader may leave a partial line.
                    self._on_record(json.loads(line), rank)

        assert process.stdin and process.stdout
        await process.stdout.readline()
        self._inputs.append(process.stdin)
        self._output_tasks.append(asyncio.create_task(handle_records(process.stdout)))

"""Runs the harness in host-list mode on network namespaces that stand in for machines.

Usage: host_list_driver.py LISTED_COUNT STARTED_COUNT HARNESS_ARGUMENT...
"""

import asyncio
import sys
import tempfile

from bench.harness.networks import NamespaceNetwork


async def run_machines(network, listed_count, started_count, arguments):
    machines = network.assign_endpoints([("machine", index) for index in range(listed_count)], [0])
    with tempfile.NamedTemporaryFile("w") as host_list:
        print(*(machine.ip for machine in machines), sep="\n", file=host_list, flush=True)
        command = [sys.executable, "-m", "bench", *arguments, f"--host-list={host_list.name}"]
        async with network.connect_endpoints(machines):
            processes = [
                await asyncio.create_subprocess_exec(
                    *network.wrap_command(machine, [*command, f"--host-index={machine.index}"])
                )
                for machine in reversed(machines[:started_count])
            ]
            return max([abs(await process.wait()) for process in processes])


if __name__ == "__main__":
    counts = map(int, sys.argv[1:3])
    sys.exit(asyncio.run(run_machines(NamespaceNetwork(), *counts, sys.argv[3:])))

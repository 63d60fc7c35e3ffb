"""Runs randomly generated training jobs, and compares each with a perfect cache.

Further arguments, such as --tls, go to the harness. Exits with 1 if over a tenth of the jobs miss
a target.
"""

import argparse
import contextlib
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.harness.random_scenarios import Table, format_scenario, generate_scenario
from bench.harness.result import Result
from bench.harness.scenario import MIB

MAX_STALL_FRACTION = 0.01
MAX_EXCESS_SOURCE_FRACTION = 0.10


class CapacityBudget:
    """Admits concurrent runs while their datasets and caches fit in free memory and on disk."""

    def __init__(self) -> None:
        available_kib = re.findall(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[0]
        free_disk_bytes = shutil.disk_usage(tempfile.gettempdir()).free
        self._capacity_mib = min(int(available_kib) // 1024, free_disk_bytes // MIB)
        self._reserved_mib = 0
        self._released = threading.Condition()

    @contextlib.contextmanager
    def reserve_capacity(self, scenario: Table) -> Iterator[None]:
        """A scenario that exceeds the capacity runs alone."""
        hosts = scenario["hosts"][0]
        size_mib = hosts["count"] * (hosts["memory_mib"] + hosts["flash_mib"])
        size_mib += sum(part["total_mib"] for part in scenario["datasets"][0]["parts"])
        size_mib = min(size_mib, self._capacity_mib)
        with self._released:
            self._released.wait_for(lambda: self._reserved_mib + size_mib <= self._capacity_mib)
            self._reserved_mib += size_mib
        try:
            yield
        finally:
            with self._released:
                self._reserved_mib -= size_mib
                self._released.notify_all()


def run_scenario(scenario: Table, directory: Path, harness_arguments: list[str]) -> list[Result]:
    """Returns the result of each of the harness's runs, or none after printing why one failed."""
    scenario_path = directory / f"{scenario['name']}.toml"
    result_path = scenario_path.with_suffix(".json")
    scenario_path.write_text(format_scenario(scenario))
    command = [sys.executable, "-m", "bench", str(scenario_path), f"--json={result_path}"]
    process = subprocess.run(
        [*command, *harness_arguments], capture_output=True, text=True, check=False
    )
    if process.returncode:
        print(f"{scenario['name']} failed: {(process.stderr + process.stdout)[-400:]}", flush=True)
        return []
    document = json.loads(result_path.read_text())
    return document if isinstance(document, list) else [document]


def report_result(result: Result, miss_fraction: float) -> bool:
    """Prints one line, and returns whether `result` meets both targets."""
    stall_fraction = result["jobs"]["train"]["stall_fraction"]
    source_fraction = result["source_read_mib"] / result["delivered_mib"]
    has_passed: bool = (
        stall_fraction <= MAX_STALL_FRACTION
        and source_fraction <= miss_fraction + MAX_EXCESS_SOURCE_FRACTION
    )
    print(
        f"{result['scenario']:16} {result['label'] or result['system']:9} "
        f"stall {stall_fraction:6.2%}  source {source_fraction:4.2f} "
        f"(perfect cache {miss_fraction:4.2f})  "
        f"network {result['network_to_delivered_ratio']:4.2f}  "
        f"CPU {result['cpu_s_per_gib']:5.1f} s/GiB {result['cpu_ms_per_read']:7.2f} ms/read  "
        f"{'ok' if has_passed else 'MISSED'}",
        flush=True,
    )
    return has_passed


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        prog="python -m bench.sweep", description=__doc__, allow_abbrev=False
    )
    add = parser.add_argument
    add("--first-seed", type=int, default=random.randrange(10**6), help="default: random")
    add("--count", type=int, default=10, help="default: %(default)s")
    add("--parallel", type=int, default=1, metavar="N", help="run up to N seeds at once")
    add("--output-directory", type=Path, metavar="DIR", help="keep each scenario and result")
    add("--print", action="store_true", help="print the scenarios instead of running them")
    options, harness_arguments = parser.parse_known_args()
    if min(options.count, options.parallel) < 1:
        parser.error("--count and --parallel must be at least 1")
    return options, harness_arguments


def main() -> int:
    options, harness_arguments = parse_arguments()
    seeds = range(options.first_seed, options.first_seed + options.count)
    if options.print:
        print("\n".join(format_scenario(generate_scenario(seed)[0]) for seed in seeds))
        return 0
    budget = CapacityBudget()
    with (
        tempfile.TemporaryDirectory() as temporary_directory,
        ThreadPoolExecutor(options.parallel) as executor,
    ):
        directory = options.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)

        def run_seed(seed: int) -> bool:
            """Only the first system counts; further systems and builds are references."""
            scenario, miss_fraction = generate_scenario(seed)
            with budget.reserve_capacity(scenario):
                results = run_scenario(scenario, directory, harness_arguments)
            outcomes = [report_result(result, miss_fraction) for result in results]
            return bool(outcomes) and outcomes[0]

        passed_count = sum(executor.map(run_seed, seeds))
    print(f"{passed_count} of {options.count} jobs met both targets, from seed {seeds[0]}")
    return int(passed_count < 0.9 * options.count)


if __name__ == "__main__":
    sys.exit(main())

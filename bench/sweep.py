"""Runs randomly generated training jobs, and compares each with its bounds and a perfect cache.

Further arguments, such as --tls or --other-build, go to the harness. Exits with 1 if over a tenth
of the jobs miss a limit.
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

from bench.harness.errors import ScenarioError
from bench.harness.random_features import (
    FEATURES,
    estimate_disk_mib,
    generate_scenario,
    select_features,
)
from bench.harness.random_scenarios import Table, format_scenario
from bench.harness.result import Result
from bench.harness.scaling import scale_scenario
from bench.harness.scenario import MIB, Scenario
from bench.harness.scenario_file import load_scenario
from bench.harness.settings import parse_assignments
from bench.harness.verdict import compute_targets, judge_result
from bench.output.sweep_table import format_sweep_line, format_sweep_summary

MIN_PASSED_FRACTION = 0.9
RECORD_SUFFIX = ".sweep.json"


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
        memory_mib = sum(group["count"] * group["memory_mib"] for group in scenario["hosts"])
        size_mib = min(memory_mib + round(estimate_disk_mib(scenario)), self._capacity_mib)
        with self._released:
            self._released.wait_for(lambda: self._reserved_mib + size_mib <= self._capacity_mib)
            self._reserved_mib += size_mib
        try:
            yield
        finally:
            with self._released:
                self._reserved_mib -= size_mib
                self._released.notify_all()


def load_modified_scenario(path: Path, harness_arguments: list[str]) -> Scenario:
    """Applies the harness's options that change a scenario, and therefore its bounds."""
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--hosts", type=int)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--override", action="append", default=[])
    options, _ = parser.parse_known_args(harness_arguments)
    overrides = parse_assignments(options.override)
    if options.seed is not None:
        overrides["seed"] = options.seed
    scenario = load_scenario(path, overrides)
    if options.hosts:
        scale_scenario(scenario, options.hosts)
    return scenario


def run_scenario(path: Path, harness_arguments: list[str]) -> tuple[list[Result], str]:
    """Returns the result of each run that ended, and the reasons for any failure."""
    result_path = path.with_suffix(".json")
    result_path.unlink(missing_ok=True)
    command = [sys.executable, "-m", "bench", str(path), f"--json={result_path}"]
    process = subprocess.run(
        [*command, *harness_arguments], capture_output=True, text=True, check=False
    )
    document = json.loads(result_path.read_text()) if result_path.exists() else []
    results = document if isinstance(document, list) else [document]
    errors = [failure for result in results for failure in result["failures"]]
    errors += ["the job exceeded timeout_s" for result in results if result["timed_out"]]
    if process.returncode and not errors:
        errors.append((process.stderr + process.stdout)[-400:])
    return results, "\n".join(errors)


def run_seed(
    seed: int, options: argparse.Namespace, directory: Path, budget: CapacityBudget
) -> Result:
    """Returns the seed's record, which it also saves beside the scenario and the full result."""
    features = select_features(seed, options.features)
    table = generate_scenario(seed, features, options.max_disk_gib * 1024)
    path = directory / f"{table['name']}.toml"
    path.write_text(format_scenario(table))
    scenario = load_modified_scenario(path, options.harness_arguments)
    targets = compute_targets(scenario, features)
    with budget.reserve_capacity(table):
        results, error = run_scenario(path, options.harness_arguments)
    copied_keys = ("network_to_delivered_ratio", "cpu_s_per_gib", "cpu_ms_per_read")
    runs = [
        {"label": result["label"] or result["system"]}
        | {key: result[key] for key in copied_keys}
        | judge_result(scenario, targets["limits"], result)
        for result in results
    ]
    record = {"scenario": scenario.name, "seed": seed, **targets, "runs": runs, "error": error}
    path.with_suffix(RECORD_SUFFIX).write_text(json.dumps(record, indent=1) + "\n")
    print(format_sweep_line(record), file=sys.stderr, flush=True)
    return record


def run_seeds(seeds: range, options: argparse.Namespace) -> list[Result]:
    budget = CapacityBudget()
    with (
        tempfile.TemporaryDirectory() as temporary_directory,
        ThreadPoolExecutor(options.parallel) as executor,
    ):
        directory = options.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        return list(executor.map(lambda seed: run_seed(seed, options, directory, budget), seeds))


def load_records(directories: list[Path]) -> list[Result]:
    paths = [path for directory in directories for path in directory.rglob(f"*{RECORD_SUFFIX}")]
    if not paths:
        raise ScenarioError(f"--summarize found no file named *{RECORD_SUFFIX}")
    records = [json.loads(path.read_text()) for path in sorted(paths)]
    return sorted(records, key=lambda record: record["seed"])


def parse_features(text: str) -> list[str]:
    names = [] if text == "none" else text.split(",")
    if unknown := set(names) - FEATURES.keys():
        raise argparse.ArgumentTypeError(f"{unknown.pop()!r} is not one of {', '.join(FEATURES)}")
    return names


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python -m bench.sweep", description=__doc__, allow_abbrev=False
    )
    add = parser.add_argument
    add("--first-seed", type=int, default=random.randrange(10**6), help="default: random")
    add("--count", type=int, default=10, help="default: %(default)s")
    add("--parallel", type=int, default=1, metavar="N", help="run up to N seeds at once")
    add(
        "--features",
        type=parse_features,
        metavar="NAME[,NAME]|none",
        help=f"add these to every job, instead of a random subset of {', '.join(FEATURES)}",
    )
    add(
        "--max-disk-gib",
        type=float,
        default=8,
        metavar="N",
        help="reduce a job's datasets and caches to fit (default: %(default)s)",
    )
    add("--output-directory", type=Path, metavar="DIR", help="keep each scenario and result")
    add("--print", action="store_true", help="print the scenarios instead of running them")
    add(
        "--summarize",
        type=Path,
        nargs="+",
        metavar="DIR",
        help="print the table of the results below these output directories, and run nothing",
    )
    options, harness_arguments = parser.parse_known_args()
    options.harness_arguments = harness_arguments
    if min(options.count, options.parallel) < 1:
        parser.error("--count and --parallel must be at least 1")
    return options


def main() -> int:
    options = parse_arguments()
    seeds = range(options.first_seed, options.first_seed + options.count)
    try:
        if options.print:
            for seed in seeds:
                features = select_features(seed, options.features)
                print(
                    format_scenario(generate_scenario(seed, features, options.max_disk_gib * 1024))
                )
            return 0
        records = (
            load_records(options.summarize) if options.summarize else run_seeds(seeds, options)
        )
    except (ScenarioError, OSError, json.JSONDecodeError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    print(format_sweep_summary(records))
    # Only the first run of a seed counts; further systems and builds are references.
    passed_count = sum(
        bool(record["runs"]) and not record["runs"][0]["misses"] for record in records
    )
    return int(passed_count < MIN_PASSED_FRACTION * len(records))


if __name__ == "__main__":
    sys.exit(main())

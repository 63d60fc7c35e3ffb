"""Injects faults into a cluster under load, and checks the recorded history.

Exits with 1 if a promise of docs/guarantees.md is violated.
"""

import argparse
import asyncio
import os
import shutil
import sys
import tempfile
from pathlib import Path

from bench.harness.errors import RunError
from tests.chaos.checker import check_history
from tests.chaos.deployment import SERVICE_ROLES, Directories
from tests.chaos.faults import FAULTS, GROUPS
from tests.chaos.history import load_history
from tests.chaos.local_run import record_local_run
from tests.chaos.machine import request_read_back, run_machine, run_snapshot_rank
from tests.chaos.report import print_report
from tests.chaos.sources import SOURCE_KINDS


def parse_path(text):
    return Path(text).absolute()


def create_parser():
    parser = argparse.ArgumentParser(prog="./dev chaos", description=__doc__)
    parser.set_defaults(run_command=run_locally)
    seconds = {"type": float, "metavar": "SECONDS"}
    directory = {"type": parse_path, "metavar": "DIRECTORY"}
    add = parser.add_argument
    add("--seed", type=int, default=1, help="selects the faults and the requests (default: 1)")
    add("--duration", help="draw overlapping faults for this long (default: each once)", **seconds)
    add("--hosts", type=int, default=4, choices=range(4, 97), metavar="4..96", help="(default: 4)")
    add("--source", choices=SOURCE_KINDS, default="tidepool", help="(default: tidepool)")
    add("--tls", action="store_true", help="use mutual TLS on every link but MinIO's")
    add("--fault-duration", default=4, help="the maximum for one fault (default: 4)", **seconds)
    add("--isolation-duration", default=6, help="of isolate_pinned_reader (default: 6)", **seconds)
    add("--overload-duration", default=75, help="of each overload (default: 75)", **seconds)
    add(
        "--fault",
        action="append",
        choices=[*GROUPS, *FAULTS],
        metavar="NAME",
        help="use only this fault or group; repeatable: %(choices)s",
    )
    add("--ignore-latency", action="store_true", help="check no bound on a time or a rate")
    add("--history-dir", help="keep the history and the logs here", **directory)

    commands = parser.add_subparsers(title="commands for a run on separate machines")

    def add_command(name, function, description):
        command = commands.add_parser(name, help=description, description=description)
        command.set_defaults(run_command=function)
        command.add_argument("--history-dir", required=True, **directory)
        return command.add_argument

    def add_machine_command(name, function, description):
        add = add_command(name, function, description)
        add("--host-list", type=parse_path, required=True, metavar="FILE", help="one name a line")
        add("--host-index", type=int, required=True, help="this machine's line, from 0")
        add("--data-dir", required=True, **directory)
        return add

    add_machine_command("start-machine", start_machine, "run this machine's servers and workers")
    add = add_machine_command("run-rank", run_rank, "run this machine's rank of the snapshot job")
    add("--attempt", type=int, required=True, help="1, and one more for each later launch")
    add("--step-count", type=int, default=0, help="(default: until it is killed or fenced)")
    add_command("read-back", read_back, "stop this machine's workers and read every version")
    add = add_command("check", check_gathered_histories, "check the histories below a directory")
    add("--clock-tolerance", default=0.1, help="between two machines (default: 0.1)", **seconds)
    return parser


def check_directory(directory, checks_latency, **checker_options):
    """Prints the report and returns the exit code."""
    history = load_history(directory)
    violations = check_history(history, checks_latency=checks_latency, **checker_options)
    print_report(history, violations, checks_latency)
    return 1 if violations else 0


def run_locally(options):
    is_temporary = not options.history_dir
    directory = options.history_dir = options.history_dir or Path(tempfile.mkdtemp(prefix="chaos-"))
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise RunError(f"--history-dir {directory} is not empty")
    record_local_run(options)
    exit_code = check_directory(directory, checks_latency=not options.ignore_latency)
    if exit_code:
        print(f"The history and the logs of seed {options.seed} are in {directory}")
    elif is_temporary:
        shutil.rmtree(directory)
    return exit_code


def prepare_machine(options):
    """Returns the arguments that `run_machine` and `run_snapshot_rank` share."""
    host_names = options.host_list.read_text(encoding="utf-8-sig").split()
    if len(host_names) <= len(SERVICE_ROLES):
        raise RunError(f"--host-list needs more than {len(SERVICE_ROLES)} names")
    if not 0 <= options.host_index < len(host_names):
        raise RunError(f"--host-index must be from 0 to {len(host_names) - 1}")
    options.history_dir.mkdir(parents=True, exist_ok=True)
    directories = Directories(options.data_dir, options.history_dir)
    return host_names, options.host_index, directories, options.seed


def start_machine(options):
    asyncio.run(run_machine(*prepare_machine(options)))


def run_rank(options):
    asyncio.run(run_snapshot_rank(*prepare_machine(options), options.attempt, options.step_count))
    return 0


def read_back(options):
    request_read_back(options.history_dir)
    return 0


def check_gathered_histories(options):
    # The outages that an operator causes are not in the history, so no read can be timed.
    return check_directory(
        options.history_dir, clock_tolerance_s=options.clock_tolerance, checks_latency=False
    )


def main():
    parser = create_parser()
    options = parser.parse_args()
    try:
        exit_code = options.run_command(options)
    except (RunError, OSError) as error:
        parser.exit(2, f"chaos: {error}\n")
    sys.stdout.flush()
    os._exit(exit_code)  # After a failed scenario, a client thread may be retrying forever.


if __name__ == "__main__":
    main()

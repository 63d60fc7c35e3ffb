"""Runs benchmark scenarios against Tidepool or another system. See docs/benchmarks.md."""

import argparse
import asyncio
import json
import logging
import os
import resource
import signal
import sys
from pathlib import Path

from bench.harness.campaign import Campaign, Contender
from bench.harness.errors import RunError, ScenarioError
from bench.harness.links import check_network_support
from bench.harness.networks import HostListNetwork, LoopbackNetwork, NamespaceNetwork, Network
from bench.harness.result import Result, is_successful
from bench.harness.scenario_file import load_scenario
from bench.harness.settings import parse_assignments
from bench.output.page import render_page
from bench.output.text import format_comparison, format_summary
from bench.output.timeline import format_timeline
from bench.systems.registry import SYSTEMS, check_settings


def _parse_count(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} is not a positive integer")
    return int(text)


def _parse_system_names(text: str) -> list[str]:
    if unknown := set(text.split(",")) - SYSTEMS.keys():
        raise argparse.ArgumentTypeError(f"{unknown.pop()!r} is not one of {', '.join(SYSTEMS)}")
    return text.split(",")


def _parse_other_build(text: str) -> Contender:
    label, separator, directory = text.partition("=")
    if not label or not separator:
        raise argparse.ArgumentTypeError(f"{text!r} does not have the form LABEL=DIR")
    for name in ("tidepool", "tidepool_bench"):
        if not Path(directory, name).is_file():
            raise argparse.ArgumentTypeError(f"{directory!r} does not contain the program {name}")
    return Contender("tidepool", label, Path(directory).resolve())


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev bench", description=__doc__)
    add = parser.add_argument
    add("scenarios", nargs="+", type=Path, metavar="SCENARIO.toml")
    add(
        "--system",
        type=_parse_system_names,
        default=["tidepool"],
        metavar="NAME[,NAME]",
        help=f"{', '.join(SYSTEMS)} (default: tidepool)",
    )
    add("--seed", type=int, metavar="N", help="replace the scenario's seed")
    add("--json", type=Path, metavar="FILE", help="write the result, or an array of several")
    add("--report", type=Path, metavar="FILE.html", help="write a self-contained HTML report")
    add("--timeline", action="store_true", help="print where the time of each phase goes")
    add("--repeat", type=_parse_count, default=1, metavar="N", help="alternate the runs N times")
    add("--label", default="", help="distinguish these runs in comparisons")

    add = parser.add_argument_group("variations").add_argument
    add("--tls", action="store_true", help="use mutual TLS on every connection between machines")
    add(
        "--other-build",
        type=_parse_other_build,
        action="append",
        default=[],
        metavar="LABEL=DIR",
        help="also run Tidepool with the programs in DIR, in alternation",
    )
    add(
        "--hosts",
        type=lambda text: text if text == "all" else _parse_count(text),
        metavar="N|all",
        help="scale the scenario to N hosts, or to all machines of the host list",
    )
    add(
        "--override",
        action="append",
        default=[],
        metavar="FIELD=VALUE",
        help="replace a scenario field, such as jobs.0.step_count=10 or 'faults=[]'",
    )
    add(
        "--set",
        action="append",
        default=[],
        metavar="SECTION.KEY=VALUE",
        help="configure the system, such as read.hedging=none or cache.eviction_policy=lru",
    )

    add = parser.add_argument_group("environment").add_argument
    add("--loopback", action="store_true", help="use loopback addresses instead of namespaces")
    add("--ignore-link-limits", action="store_true", help="run even if links cannot be shaped")
    add("--binary-directory", type=Path, metavar="DIR", help="search DIR for programs before PATH")
    add("--scratch-directory", type=Path, metavar="DIR", help="parent of all temporary data")
    add("--keep-logs", type=Path, metavar="DIR", help="keep logs and configuration files in DIR")
    add("--setup-timeout", type=float, default=600, metavar="SECONDS", help="default: %(default)s")

    add = parser.add_argument_group(
        "several machines", "Start the same command on each."
    ).add_argument
    add("--host-list", type=Path, metavar="FILE", help="the machines, one name per line")
    add("--host-index", type=int, metavar="N", help="this machine's line, counted from 0")
    add("--source-count", type=_parse_count, metavar="N", help="default: 1 per 16 machines")
    add("--regional-count", type=_parse_count, metavar="N", help="default: 1 per 32 machines")
    add("--interface", metavar="DEVICE", help="apply the link limits to this network device")
    add("--join-timeout", type=float, default=90, metavar="SECONDS", help="default: %(default)s")
    return parser.parse_args()


def _create_network(arguments: argparse.Namespace) -> Network:
    if not arguments.host_list:
        return LoopbackNetwork() if arguments.loopback else NamespaceNetwork()
    host_names = arguments.host_list.read_text(encoding="utf-8-sig").split()
    if arguments.host_index not in range(len(host_names)):
        raise ScenarioError(f"--host-index must be between 0 and {len(host_names) - 1}")
    return HostListNetwork(host_names, arguments.interface)


def _prepare_environment(arguments: argparse.Namespace) -> None:
    # Debian installs ip, tc, nft and nginx in /usr/sbin, which is not on every user's PATH.
    directories = [os.environ["PATH"], "/usr/sbin"]
    if arguments.binary_directory:
        directories.insert(0, str(arguments.binary_directory.resolve(strict=True)))
    os.environ.update(PATH=os.pathsep.join(directories), AWS_EC2_METADATA_DISABLED="true")
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    if arguments.scratch_directory:
        arguments.scratch_directory.mkdir(parents=True, exist_ok=True)
    for output_path in filter(None, (arguments.json, arguments.report)):
        output_path.parent.mkdir(parents=True, exist_ok=True)


def _plan_campaign(arguments: argparse.Namespace) -> Campaign:
    overrides = parse_assignments(arguments.override)
    if arguments.seed is not None:
        overrides["seed"] = arguments.seed
    settings = parse_assignments(arguments.set)
    check_settings(settings)
    scenarios = [load_scenario(path, overrides) for path in arguments.scenarios]
    contenders = [Contender(name, arguments.label) for name in arguments.system]
    contenders += arguments.other_build
    runs = [(scenario, contender) for scenario in scenarios for contender in contenders]
    network = _create_network(arguments)
    for scenario, contender in runs:
        system = SYSTEMS[contender.system_name]
        if arguments.tls and not system.accepts_tls:
            raise ScenarioError(f"--tls does not apply to {contender.system_name}")
        system.check_scenario(scenario)
        check_network_support(scenario, network, arguments.ignore_link_limits)
    return Campaign(
        runs=runs * arguments.repeat,
        has_tls=arguments.tls,
        network=network,
        settings=settings,
        host_count=arguments.hosts,
        source_count=arguments.source_count,
        regional_count=arguments.regional_count,
        machine_index=arguments.host_index or 0,
        join_timeout_s=arguments.join_timeout,
        setup_timeout_s=arguments.setup_timeout,
        scratch_directory=arguments.scratch_directory,
        log_directory=arguments.keep_logs,
        has_timeline=arguments.timeline,
    )


async def _execute_campaign(campaign: Campaign, arguments: argparse.Namespace) -> list[Result]:
    results: list[Result] = []

    def write_outputs(result: Result) -> None:
        results.append(result)
        print(format_summary(result), flush=True)
        if arguments.timeline:
            print(format_timeline(result), flush=True)
        if arguments.json:
            document = results if len(campaign.runs) > 1 else results[0]
            arguments.json.write_text(json.dumps(document, indent=1) + "\n")
        if arguments.report:
            arguments.report.write_text(render_page(results), encoding="utf-8")

    task = asyncio.create_task(campaign.execute_runs(write_outputs))
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        # A second signal must not interrupt the cleanup.
        asyncio.get_running_loop().add_signal_handler(
            signal_number, lambda: task.cancelling() or task.cancel()
        )
    await task
    return results


def main() -> int:
    arguments = _parse_arguments()
    logging.basicConfig(
        format="%(message)s", level=logging.WARNING if arguments.host_index else logging.INFO
    )
    try:
        _prepare_environment(arguments)
        results = asyncio.run(_execute_campaign(_plan_campaign(arguments), arguments))
    except (ScenarioError, RunError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except asyncio.CancelledError:
        print("interrupted", file=sys.stderr)
        return 130
    if len(results) > 1:
        print(format_comparison(results))
    return 0 if all(map(is_successful, results)) else 1


if __name__ == "__main__":
    sys.exit(main())

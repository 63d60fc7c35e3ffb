"""Runs the formatters and linters on the given paths, or on the whole repository."""

import argparse
import itertools
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.tidy_cache import TidyCache

ROOT = Path(__file__).resolve().parents[1]
CPP_SUFFIXES = (".cc", ".h")
PYTHON_SUFFIXES = (".py", ".pyi")
SHELL_SUFFIXES = (".sh", ".sbatch", "dev", ".ci/run")

type Command = list[str]


def list_files(paths: list[Path]) -> list[str]:
    """Returns the files below `paths` that Git does not ignore, relative to the root."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard", "--"]
    output = subprocess.check_output([*command, *map(Path.resolve, paths)], cwd=ROOT, text=True)
    return [name for name in output.split("\0") if (ROOT / name).is_file()]


def make_commands(prefix: str, files: list[str], suffixes: tuple[str, ...]) -> list[Command]:
    """Returns one command over the `files` that end in `suffixes`, or none without a match."""
    matches = [name for name in files if name.endswith(suffixes)]
    return [[*prefix.split(), *matches]] if matches else []


def make_format_commands(files: list[str]) -> list[Command]:
    return [
        *make_commands("clang-format -i", files, CPP_SUFFIXES),
        *make_commands("ruff format --quiet", files, PYTHON_SUFFIXES),
    ]


def make_lint_commands(files: list[str]) -> list[Command]:
    has_python_files = any(name.endswith(PYTHON_SUFFIXES) for name in files)
    return [
        *([["mypy"]] if has_python_files else []),
        *make_commands("clang-format --dry-run --Werror", files, CPP_SUFFIXES),
        *make_commands("ruff format --check", files, PYTHON_SUFFIXES),
        *make_commands("ruff check", files, PYTHON_SUFFIXES),
        *make_commands("shellcheck", files, SHELL_SUFFIXES),
    ]


def check_unique_type_names() -> bool:
    """Returns whether no two headers define one type name, which the linker would merge."""
    definition = re.compile(r"^(?:struct|class|enum class) (\w+)(?: final)? [:{]", re.MULTILINE)
    headers: dict[str, set[str]] = {}
    for header in list_files([ROOT / "src/*.h", ROOT / "include/*.h"]):
        for name in definition.findall((ROOT / header).read_text()):
            headers.setdefault(name, set()).add(header)
    duplicates = {name: paths for name, paths in headers.items() if len(paths) > 1}
    for name, paths in duplicates.items():
        print(f"error: tidepool::{name} is defined in {' and '.join(sorted(paths))}")
    return not duplicates


def check_unconditional_awaits(files: list[str]) -> bool:
    """Returns whether no `co_await` in `files` follows `&&`, `||` or `?`."""
    conditional_await = re.compile(r"(&&|\|\||\?)[\s!(]*co_await")
    matches = [
        name
        for name in files
        if name.endswith(CPP_SUFFIXES) and conditional_await.search((ROOT / name).read_text())
    ]
    for name in matches:
        print(f"error: {name}: GCC 15 can evaluate a co_await that a short-circuit operator skips")
    return not matches


def run_command(command: Command) -> bool:
    """Returns whether `command` succeeded, and prints its output if it did not."""
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        print(f"{command[0]} failed:\n{result.stdout}{result.stderr}", flush=True)
    return result.returncode == 0


def run_commands(commands: list[Command]) -> list[bool]:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        return list(executor.map(run_command, commands))


def run_linters(files: list[str], build_directory: Path, cache_directory: Path) -> list[bool]:
    """Returns the outcome of each command. clang-tidy skips the files whose inputs have passed."""
    paths = {ROOT / name for name in files}
    database = json.loads((build_directory / "compile_commands.json").read_text())
    entries = [entry for entry in database if Path(entry["file"]).resolve() in paths]
    cache = TidyCache(cache_directory, ROOT, entries)
    sources = sorted({entry["file"] for entry in entries if not cache.has_passed(entry["file"])})
    commands = make_lint_commands(files)
    tidy_commands = [
        ["clang-tidy", "--quiet", "-p", str(build_directory), name] for name in sources
    ]
    outcomes = run_commands(commands + tidy_commands)
    cache.record_passes(itertools.compress(sources, outcomes[len(commands) :]))
    return outcomes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, help="files or directories")
    parser.add_argument("--build-directory", type=Path, default=ROOT / "build/release")
    parser.add_argument("--cache-directory", type=Path, default=ROOT / "build/lint-cache")
    parser.add_argument("--format", action="store_true", help="rewrite files instead of checking")
    arguments = parser.parse_args()

    files = list_files(arguments.paths)
    if not files:
        parser.error("the given paths contain no files")
    if arguments.format:
        outcomes = run_commands(make_format_commands(files))
    else:
        outcomes = run_linters(files, arguments.build_directory, arguments.cache_directory)
    failure_count = outcomes.count(False)
    print(f"{len(files)} files, {failure_count} of {len(outcomes)} commands failed")
    checks = (
        [] if arguments.format else [check_unique_type_names(), check_unconditional_awaits(files)]
    )
    return 0 if all(checks) and failure_count == 0 else 1


if __name__ == "__main__":
    sys.exit(main())

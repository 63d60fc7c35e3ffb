"""Parses KEY=VALUE options, and formats flat settings as TOML."""

import json
import tomllib
from typing import Any

from bench.harness.errors import ScenarioError

# Values by dotted key, such as "cache.memory_size".
Settings = dict[str, Any]


def parse_assignments(assignments: list[str]) -> Settings:
    """Parses each value as TOML, or as a string if it is not valid TOML."""
    settings: Settings = {}
    for assignment in assignments:
        key, separator, text = assignment.partition("=")
        if not separator:
            raise ScenarioError(f"{assignment!r} does not have the form KEY=VALUE")
        try:
            settings[key.strip()] = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            settings[key.strip()] = text.strip()
    return settings


def select_section(settings: Settings, section: str) -> Settings:
    """Returns the settings below `section`, without that prefix."""
    prefix = f"{section}."
    return {
        key.removeprefix(prefix): value for key, value in settings.items() if key.startswith(prefix)
    }


def format_toml(settings: Settings) -> str:
    # JSON strings, numbers, Booleans and arrays are valid TOML.
    return "".join(
        f"{key} = {json.dumps(value, ensure_ascii=False, default=str)}\n"
        for key, value in settings.items()
    )

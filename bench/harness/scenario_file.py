"""Loads a scenario file."""

import tomllib
from pathlib import Path
from typing import Any

from bench.harness.decoding import decode_value
from bench.harness.errors import ScenarioError
from bench.harness.scenario import Scenario
from bench.harness.settings import Settings
from bench.harness.validation import validate_scenario


def load_scenario(path: Path, overrides: Settings) -> Scenario:
    """Returns the validated scenario, after replacing fields such as "jobs.0.step_count"."""
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        document.setdefault("name", path.stem)
        for key, value in overrides.items():
            _override_field(document, key, value)
        scenario: Scenario = decode_value(Scenario, document, "")
        validate_scenario(scenario)
    except (OSError, ValueError, ScenarioError) as error:
        raise ScenarioError(f"{path}: {error}") from error
    return scenario


def _override_field(document: Any, key: str, value: Any) -> None:
    *parents, name = (int(part) if part.isdigit() else part for part in key.split("."))
    try:
        for parent in parents:
            document = document[parent]
        document[name] = value
    except (LookupError, TypeError) as error:
        raise ScenarioError(f"cannot override {key}: the scenario has no such table") from error

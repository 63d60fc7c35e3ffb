"""Converts parsed TOML into dataclasses, with errors that name the field."""

import dataclasses
import math
import types
import typing
from typing import Any

from bench.harness.errors import ScenarioError

_TYPE_DESCRIPTIONS = {
    bool: "true or false",
    int: "an integer",
    float: "a number",
    str: "a string",
    list: "an array",
    dict: "a table",
}


def decode_value(annotation: Any, value: Any, path: str) -> Any:
    """Returns `value` as the type `annotation`. Numbers must be finite and non-negative."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if annotation is Any:
        return value
    if dataclasses.is_dataclass(annotation):
        return _decode_table(annotation, value, path)
    if origin is types.UnionType:
        # A union is `T | None`, or `T | ARRAY_TYPE` for a field that accepts both forms.
        is_array_form = isinstance(value, list) and arguments[1] is not types.NoneType
        return decode_value(arguments[is_array_form], value, path)
    if origin is typing.Literal:
        if value not in arguments:
            raise ScenarioError(f"{path} must be one of {', '.join(arguments)}, not {value!r}")
        return value
    if origin in (list, tuple):
        _check_type(list, value, path)
        if origin is tuple and len(value) != len(arguments):
            raise ScenarioError(f"{path} must have {len(arguments)} elements, not {len(value)}")
        return origin(
            decode_value(arguments[0], item, f"{path}.{index}") for index, item in enumerate(value)
        )
    _check_type(annotation, value, path)
    if annotation in (int, float) and not 0 <= value < math.inf:
        raise ScenarioError(f"{path} must be finite and at least 0, not {value}")
    return value


def _check_type(expected: type, value: Any, path: str) -> None:
    if type(value) is not expected and (expected, type(value)) != (float, int):
        raise ScenarioError(f"{path} must be {_TYPE_DESCRIPTIONS[expected]}, not {value!r}")


def _decode_table(table_class: Any, table: Any, path: str) -> Any:
    _check_type(dict, table, path)
    prefix = f"{path}." if path else ""
    fields = {field.name: field for field in dataclasses.fields(table_class)}
    if unknown := sorted(table.keys() - fields.keys()):
        raise ScenarioError(f"unknown field {prefix}{unknown[0]}; expected {', '.join(fields)}")
    for name, field in fields.items():
        is_required = field.default is field.default_factory is dataclasses.MISSING
        if is_required and name not in table:
            raise ScenarioError(f"{prefix}{name} is required")
    return table_class(
        **{name: decode_value(fields[name].type, table[name], prefix + name) for name in table}
    )

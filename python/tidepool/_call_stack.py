"""Access to library code that passes its callee nothing that identifies it."""

import contextlib
import dis
import functools
import inspect
import signal
import sys
import traceback
from collections.abc import Callable
from types import CodeType, FrameType
from typing import Any

_UNRESERVED_TOOL_IDS = (4, 3)


def register_monitor(event: int, callback: Callable[..., object]) -> int | None:
    """Set a `sys.monitoring` callback. Return the tool id, or None if other tools have them all."""
    for tool_id in _UNRESERVED_TOOL_IDS:
        with contextlib.suppress(ValueError):  # The id is in use.
            sys.monitoring.use_tool_id(tool_id, __name__)
        if sys.monitoring.get_tool(tool_id) == __name__:
            sys.monitoring.register_callback(tool_id, event, callback)
            return tool_id
    return None


def find_caller_variables(qualified_name: str) -> dict[str, Any] | None:
    """Return the local variables of the function `qualified_name`, if it is among the callers."""
    for frame, _ in traceback.walk_stack(None):
        if frame.f_code.co_qualname == qualified_name:
            return frame.f_locals
    return None


def list_arguments(frame: FrameType) -> list[object]:
    """Return the positional arguments of `frame`, with `...` for each one that it has deleted."""
    code, variables = frame.f_code, frame.f_locals
    arguments = [variables.get(name, ...) for name in code.co_varnames[: code.co_argcount]]
    if code.co_flags & inspect.CO_VARARGS:
        remainder = variables.get(code.co_varnames[code.co_argcount + code.co_kwonlyargcount])
        arguments += remainder if isinstance(remainder, tuple) else [...]
    return arguments


def find_code(function: object) -> CodeType | None:
    """Return the code that a call of a function, method, partial or callable object runs."""
    while isinstance(function, functools.partial):
        function = function.func
    if callable(function) and not inspect.isroutine(function):
        function = type(function).__call__
    return getattr(function, "__code__", None)


def is_exception_hook(frame: FrameType) -> bool:
    """Return whether the interpreter has called `frame` as `sys.excepthook`."""
    return frame.f_back is None and frame.f_code is find_code(sys.excepthook)


@functools.lru_cache(maxsize=1024)
def _rebinds_parameter(code: CodeType) -> bool:
    parameters = inspect.getargs(code)
    names = {*parameters.args, parameters.varargs}
    return any(
        names.intersection(item.argval if isinstance(item.argval, tuple) else [item.argval])
        for item in dis.get_instructions(code)
        if item.opname.startswith(("STORE_FAST", "STORE_DEREF", "DELETE_FAST", "DELETE_DEREF"))
    )


def list_signal_handlers() -> list[CodeType | None]:
    handlers = filter(callable, map(signal.getsignal, range(1, signal.NSIG)))
    return [find_code(handler) for handler in handlers]


def has_signal_handler(
    frames: list[FrameType], earlier_handlers: list[CodeType | None] | None = None
) -> bool:
    """Return whether one of `frames` runs for a signal, and not for a direct call of its handler.

    A handler receives the frame that it interrupts. If it may have dropped that argument, its
    registration suffices. Reading a frame's arguments keeps its deleted variables alive. With
    `earlier_handlers`, only those, the registered ones and users of `signal` are inspected.
    """
    handlers = [*(earlier_handlers or ()), *list_signal_handlers()] if frames else []
    for frame in frames:
        is_registered = frame.f_code in handlers
        if is_registered and _rebinds_parameter(frame.f_code):
            return True
        is_candidate = (
            earlier_handlers is None or is_registered or "signal" in frame.f_code.co_names
        )
        if (
            is_candidate
            and frame.f_back
            and any(item is frame.f_back for item in list_arguments(frame))
        ):
            return True
    return False

"""Access to library code that passes its callee nothing that identifies it."""

import dis
import functools
import inspect
import signal
import traceback
from types import CodeType, FrameType
from typing import Any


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


def _find_code(function: object) -> CodeType | None:
    """Return the code that a call of a function, method, partial or callable object runs."""
    while isinstance(function, functools.partial):
        function = function.func
    if callable(function) and not inspect.isroutine(function):
        function = type(function).__call__
    return getattr(function, "__code__", None)


@functools.lru_cache(maxsize=1024)
def _rebinds_parameter(code: CodeType) -> bool:
    parameters = inspect.getargs(code)
    names = {*parameters.args, parameters.varargs}
    return any(
        names.intersection(item.argval if isinstance(item.argval, tuple) else [item.argval])
        for item in dis.get_instructions(code)
        if item.opname.startswith(("STORE_FAST", "STORE_DEREF", "DELETE_FAST", "DELETE_DEREF"))
    )


def has_signal_handler(frames: list[FrameType]) -> bool:
    """Return whether one of `frames` runs for a signal, and not for a direct call of its handler.

    A handler receives the frame that it interrupts. If it may have dropped that argument, its
    registration counts instead.
    """
    for frame in frames:
        if frame.f_back and any(argument is frame.f_back for argument in list_arguments(frame)):
            return True
    codes = [frame.f_code for frame in frames if _rebinds_parameter(frame.f_code)]
    return bool(codes) and any(
        _find_code(signal.getsignal(number)) in codes for number in range(1, signal.NSIG)
    )

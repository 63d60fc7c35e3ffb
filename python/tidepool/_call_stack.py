"""Access to library code that passes its callee nothing that identifies it."""

import inspect
import signal
import traceback
from types import FrameType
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


def is_signal_handler(frame: FrameType) -> bool:
    """Return whether `frame` is a signal handler's, which receives the frame that it interrupts."""
    arguments = list_arguments(frame)
    if any(argument is ... for argument in arguments):
        handlers = map(signal.getsignal, signal.valid_signals())
        if any(getattr(handler, "__code__", None) is frame.f_code for handler in handlers):
            return True
    return frame.f_back is not None and any(argument is frame.f_back for argument in arguments)

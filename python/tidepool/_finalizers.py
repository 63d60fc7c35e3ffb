"""Detects calls by finalizers, including native destructors, which have no frame of their own."""

import dis
import functools
import gc
import sys
import threading
import traceback
import weakref
from collections.abc import Callable
from types import FrameType, MethodType
from typing import Any, cast

from tidepool._call_stack import list_arguments

# Instructions that call nothing, but can drop the last reference to an object. A frame is at
# `CACHE` while a Python function that it has called runs, or releases its local variables.
_RELEASING_INSTRUCTIONS = ("STORE_", "DELETE_", "POP_", "RETURN_", "END_", "RERAISE", "CACHE")


class _LastEvent:
    """Stores the `info` of the collector's last event. Both phases name one slot."""

    __slots__ = ("start",)
    start: object


_LastEvent.stop = vars(_LastEvent)["start"]  # type: ignore[attr-defined]
_process_event = _LastEvent()
_process_event.start = object()
_thread_events = threading.local()


@functools.cache
def monitor_garbage_collection() -> None:
    # A callback in Python could run a signal handler, whose exception the collector would drop.
    gc.callbacks += [functools.partial(setattr, item) for item in (_process_event, _thread_events)]


def _is_collecting_garbage() -> bool:
    """Return whether the collector's last event is the start of a collection by this thread."""
    return getattr(_thread_events, "start", None) is _process_event.start


def is_in_finalizer() -> bool:
    """Return whether a `__del__`, a `weakref.finalize` or the collector is among the callers."""
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        # An explicit call of a `weakref.finalize` has no argument.
        is_callback = frame.f_code is weakref.finalize.__call__.__code__
        if frame.f_code.co_name == "__del__" or (is_callback and list_arguments(frame)[-1]):
            return True
    return _is_collecting_garbage()


class _NativeMethod(functools.partial[None]):
    def __get__(self, instance: object, _owner: type | None = None) -> Any:
        return self if instance is None else MethodType(self, instance)


def call_natively[Method: Callable[..., None]](method: Method) -> Method:
    """Decorate `method` so that `is_releasing_reference` is false for its direct caller."""
    return cast("Method", functools.update_wrapper(_NativeMethod(method), method))


def is_releasing_reference(caller: FrameType) -> bool:
    """Return whether `caller` runs a destructor, instead of native code that it has called."""
    return dis.opname[caller.f_code.co_code[caller.f_lasti]].startswith(_RELEASING_INSTRUCTIONS)

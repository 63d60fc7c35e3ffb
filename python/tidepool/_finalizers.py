"""Detects calls by native destructors, which have no frame on the call stack."""

import dis
import functools
import gc
import threading
from types import FrameType

# Instructions that call nothing, but can drop the last reference to an object.
_RELEASING_INSTRUCTIONS = ("STORE_", "DELETE_", "POP_", "RETURN_", "END_", "RERAISE")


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


def is_collecting_garbage() -> bool:
    """Return whether the collector's last event is the start of a collection by this thread."""
    return getattr(_thread_events, "start", None) is _process_event.start


def is_releasing_reference(caller: FrameType, *, is_callee_native: bool) -> bool:
    """Return whether `caller` runs a destructor, instead of a function that it has called.

    A call of a Python function resembles the release of that function's local variables.
    `is_callee_native` excludes the call.
    """
    instruction = dis.opname[caller.f_code.co_code[caller.f_lasti]]
    if instruction == "CACHE":
        return is_callee_native
    return instruction.startswith(_RELEASING_INSTRUCTIONS)

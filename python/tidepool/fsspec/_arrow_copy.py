"""Makes `pyarrow.fs.copy_files` raise the error of a `close`, which it awaits and then drops."""

import functools
import sys
import traceback
from types import CodeType, FrameType

from fsspec.core import split_protocol

from tidepool._call_stack import register_monitor

_errors: dict[FrameType, Exception] = {}  # By the running call that has to raise it.


def _raise_dropped_error(*_: object) -> None:
    if error := _errors.pop(sys._getframe(1), None):
        raise error


@functools.cache
def _monitor_returns(code: CodeType) -> None:
    """Unlike a wrapper of the function, this also affects the calls that are already running."""
    event = sys.monitoring.events.PY_RETURN
    if tool_id := register_monitor(event, _raise_dropped_error):
        sys.monitoring.set_local_events(tool_id, code, event)


def report_close_error(path: str, error: Exception) -> None:
    """Fail each running `copy_files` whose destination, after any base path, contains `path`."""
    if not (module := sys.modules.get("pyarrow.fs")):
        return
    for top_frame in sys._current_frames().values():
        for frame, _ in traceback.walk_stack(top_frame):
            if frame.f_globals is vars(module) and frame.f_code.co_name == "copy_files":
                destination = split_protocol(frame.f_locals.get("destination_path", ""))[1]
                if f"/{destination.strip('/')}/".replace("//", "/") in f"/{path}/":
                    _errors.setdefault(frame, error)
                    _monitor_returns(frame.f_code)

"""Access to library code that passes its callee nothing that identifies it."""

import traceback
from typing import Any


def find_caller_variables(qualified_name: str) -> dict[str, Any] | None:
    """Return the local variables of the function `qualified_name`, if it is among the callers."""
    for frame, _ in traceback.walk_stack(None):
        if frame.f_code.co_qualname == qualified_name:
            return frame.f_locals
    return None

"""Makes a rank wait for Gloo's worker threads before its interpreter finalizes.

A device mesh keeps those threads alive after `destroy_process_group`. One that releases a finished
collective's tensors during finalization cannot acquire the GIL, and PyTorch then aborts.
"""

import atexit
import contextlib
import time
from pathlib import Path


def get_worker_statuses():
    statuses = []
    for path in sorted(Path("/proc/self/task").glob("*/status")):
        with contextlib.suppress(OSError):  # The thread has exited.
            lines = path.read_text().splitlines()
            if lines[0].endswith("pt_gloo_runloop"):
                statuses += [line for line in lines if "State" in line or "ctxt_switches" in line]
    return statuses


@atexit.register
def wait_for_idle_workers():
    """Returns once every worker has slept throughout an interval in which the GIL was free."""
    while statuses := get_worker_statuses():
        time.sleep(0.02)
        if statuses == get_worker_statuses() and not any("running" in line for line in statuses):
            return

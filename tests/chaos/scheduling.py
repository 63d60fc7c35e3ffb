"""Measures how long processes wait for a CPU, so that an overloaded machine is no violation."""

import asyncio
import contextlib
import time
from pathlib import Path

_SAMPLE_INTERVAL_S = 0.1
_MIN_RECORDED_DELAY_S = 0.005


async def record_scheduling_delays(recorder, get_process_ids):
    """Records the longest wait among the threads of each of `get_process_ids()`, by worker."""
    previous_delays, since = {}, time.time()
    while True:
        now = time.time()
        delays = {worker: _read_delays(pid) for worker, pid in get_process_ids().items()}
        for worker, totals in delays.items():
            previous = previous_delays.get(worker, {})
            increases = (total - previous.get(thread, total) for thread, total in totals.items())
            if (delay_s := round(max(increases, default=0), 4)) >= _MIN_RECORDED_DELAY_S:
                recorder.record_event(
                    "scheduling_delay", worker=worker, since=since, delay_s=delay_s
                )
        previous_delays, since = delays, now
        await asyncio.sleep(_SAMPLE_INTERVAL_S)


def _read_delays(pid):
    """Returns the seconds that each thread has spent in a run queue."""
    delays = {}
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            delays[thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return delays

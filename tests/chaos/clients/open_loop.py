"""A reader whose request rate does not decrease when its reads are delayed."""

import contextlib
import itertools
import mmap
import signal
import time

from tests.chaos.history import summarize_bytes

_POLL_INTERVAL_S = 0.02


class _BackgroundRead:
    """Its buffer is an anonymous mapping, which is not resident until bytes arrive."""

    def __init__(self, version, key, offset, length):
        self._recording = contextlib.ExitStack()
        self._result = self._recording.enter_context(version.record_read(key, offset, length))
        self._buffer = mmap.mmap(-1, length)
        self._pending_read = version.handle.start_read_into(key, self._buffer, offset)

    def poll_completion(self):
        """Returns whether the read has ended, and records its outcome if so."""
        if not self._pending_read.is_done():
            return False
        with self._recording:
            self._result.update(summarize_bytes(self._buffer[: self._pending_read.wait()]))
        return True


def read_at_fixed_rate(context, dataset, key_prefix, read_length, bytes_per_s, duration_s):
    """Stops until SIGCONT, and then reads the objects below `key_prefix` in a random order."""
    length = int(read_length)
    with context.client.open_version(dataset) as version:
        ranges = [
            (key, offset, length)
            for key, size in version.list_objects().items()
            if key.startswith(key_prefix)
            for offset in range(0, size, length)
        ]
        context.random.shuffle(ranges)
        interval_s = length / float(bytes_per_s)
        read_count = round(float(duration_s) / interval_s)
        signal.raise_signal(signal.SIGSTOP)
        schedule = itertools.islice(itertools.cycle(ranges), read_count)
        _issue_reads(version, schedule, interval_s)


def _issue_reads(version, ranges, interval_s):
    due_time, reads, next_range = time.monotonic(), [], next(ranges, None)
    while reads or next_range:
        while next_range and due_time <= time.monotonic():
            reads.append(_BackgroundRead(version, *next_range))
            due_time, next_range = due_time + interval_s, next(ranges, None)
        time.sleep(_POLL_INTERVAL_S)
        reads = [read for read in reads if not read.poll_completion()]

"""A reader whose request rate does not decrease when its reads are delayed."""

import contextlib
import itertools
import mmap
import signal
import time

from tests.chaos.history import summarize_bytes
from tests.support.trees import KIB

_READ_LENGTH = 128 * KIB
_POLL_INTERVAL_S = 0.02


class _BackgroundRead:
    """Its buffer is an anonymous mapping, which is not resident until bytes arrive."""

    def __init__(self, version, key, offset):
        self._recording = contextlib.ExitStack()
        self._result = self._recording.enter_context(version.record_read(key, offset, _READ_LENGTH))
        self._buffer = mmap.mmap(-1, _READ_LENGTH)
        self._pending_read = version.handle.start_read_into(key, self._buffer, offset)

    def poll_completion(self):
        """Returns whether the read has ended, and records its outcome if so."""
        if not self._pending_read.is_done():
            return False
        with self._recording:
            self._result.update(summarize_bytes(self._buffer[: self._pending_read.wait()]))
        return True


def read_at_fixed_rate(context, dataset, key_prefix, bytes_per_s, duration_s):
    """Stops until SIGCONT, and then reads the objects below `key_prefix` in a random order."""
    with context.client.open_version(dataset) as version:
        ranges = [
            (key, offset)
            for key, size in version.list_objects().items()
            if key.startswith(key_prefix)
            for offset in range(0, size, _READ_LENGTH)
        ]
        context.random.shuffle(ranges)
        interval_s = _READ_LENGTH / float(bytes_per_s)
        read_count = round(float(duration_s) / interval_s)
        signal.raise_signal(signal.SIGSTOP)

        start_time, reads = time.monotonic(), []
        for index, (key, offset) in zip(range(read_count), itertools.cycle(ranges)):
            time.sleep(max(0, start_time + index * interval_s - time.monotonic()))
            reads = [read for read in reads if not read.poll_completion()]
            reads.append(_BackgroundRead(version, key, offset))
        while reads := [read for read in reads if not read.poll_completion()]:
            time.sleep(_POLL_INTERVAL_S)

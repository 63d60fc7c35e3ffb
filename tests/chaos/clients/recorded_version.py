"""Open versions that record each listing and read."""

import contextlib

from tests.chaos.history import summarize_bytes
from tests.support.trees import MIB

MAX_READ_LENGTH = 2 * MIB


class RecordedVersion:
    """The base class of the read interfaces. Reads are never repeated after an error."""

    def __init__(self, recorder, interface, dataset, number):
        self.number = number
        self._recorder = recorder
        self._arguments = {"interface": interface, "dataset": dataset, "version": number}

    def list_objects(self):
        """Returns the size of each object by key."""
        with self._recorder.record_operation("list_objects", **self._arguments) as result:
            result["sizes"] = self._fetch_sizes()
        return result["sizes"]

    def record_read(self, key, offset, length):
        return self._recorder.record_operation(
            "read", key=key, offset=offset, length=length, **self._arguments
        )

    def read_range(self, key, offset, length):
        with self.record_read(key, offset, length) as result:
            data = self._fetch_range(key, offset, length)
            result.update(summarize_bytes(data))
        return data

    def read_object(self, key, size):
        for offset in range(0, size or 1, MAX_READ_LENGTH):
            self.read_range(key, offset, MAX_READ_LENGTH)

    def read_all_objects(self):
        for key, size in self.list_objects().items():
            self.read_object(key, size)


class LibraryVersion(RecordedVersion, contextlib.AbstractContextManager):
    def __init__(self, recorder, handle):
        super().__init__(recorder, "python", handle.dataset, handle.number)
        self.handle = handle

    def __exit__(self, *_):
        self.handle.close()

    def _fetch_sizes(self):
        return {entry.key: entry.size for entry in self.handle.list_objects()}

    def _fetch_range(self, key, offset, length):
        buffer = memoryview(bytearray(length))
        return buffer[: self.handle.read_into(key, buffer, offset)]

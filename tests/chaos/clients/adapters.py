"""Recorded reads through the interfaces that the background load does not use."""

import contextlib
import mmap
import signal

from tests.chaos.clients.interfaces import MountedVersion, mount_latest_version
from tests.chaos.clients.recorded_version import RecordedVersion
from tidepool.fsspec import TidepoolFileSystem

# Consecutive reads of this length are unaligned, and start the library's read-ahead.
_PART_LENGTH = 100_000
_SAMPLED_OBJECT_COUNT = 50


class _FsspecVersion(RecordedVersion):
    def __init__(self, client, dataset, number):
        super().__init__(client.recorder, "fsspec", dataset, number)
        self._file_system = TidepoolFileSystem(client.config_path)
        self._prefix = f"{dataset}@{number}/"
        self._file_system.info(self._prefix)  # The first use pins the version.

    def _fetch_sizes(self):
        entries = self._file_system.find(self._prefix, detail=True)
        return {path.removeprefix(self._prefix): entry["size"] for path, entry in entries.items()}

    def _fetch_range(self, key, offset, length):
        with self._file_system.open(self._prefix + key) as file:
            file.seek(offset)
            return b"".join(file.read(size) for _, size in _split_range(offset, offset + length))


class _StreamedVersion(RecordedVersion):
    def __init__(self, recorder, handle):
        super().__init__(recorder, "stream", handle.dataset, handle.number)
        self._handle = handle

    def _fetch_sizes(self):
        return {key: self._handle.stat(key).size for key in self._handle.list_keys()}

    def _fetch_range(self, key, offset, length):
        parts = _split_range(offset, min(offset + length, self._handle.stat(key).size))
        return b"".join(self._handle.stream((key, *part) for part in parts))


class _MappedVersion(MountedVersion):
    interface = "mmap"

    def _fetch_range(self, key, offset, length):
        with (
            (self._mountpoint / key).open("rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
        ):
            return mapping[offset : offset + length]


def _split_range(begin, end):
    return [(offset, min(_PART_LENGTH, end - offset)) for offset in range(begin, end, _PART_LENGTH)]


@contextlib.contextmanager
def _open_with_fsspec(client, dataset):
    yield _FsspecVersion(client, dataset, client.list_versions(dataset)[-1])


@contextlib.contextmanager
def _open_for_streaming(client, dataset):
    with client.open_version(dataset) as version:
        yield _StreamedVersion(client.recorder, version.handle)


def _open_for_mapping(client, dataset):
    return mount_latest_version(client, dataset, _MappedVersion)


ADAPTERS = {"fsspec": _open_with_fsspec, "stream": _open_for_streaming, "mmap": _open_for_mapping}


def read_after_pause(context, dataset, adapter):
    """Opens the latest version, stops until SIGCONT, and reads its largest object and a sample."""
    with ADAPTERS[adapter](context.client, dataset) as version:
        signal.raise_signal(signal.SIGSTOP)
        sizes = version.list_objects()
        sampled_keys = context.random.sample(sorted(sizes), _SAMPLED_OBJECT_COUNT)
        for key in (max(sizes, key=sizes.get), *sampled_keys):
            version.read_object(key, sizes[key])

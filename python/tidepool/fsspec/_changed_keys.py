"""The keys that a transaction has changed, in a file that its host's other processes can read."""

import contextlib
import hashlib
import os
import tempfile
import weakref
from pathlib import Path

from tidepool.fsspec._listings import list_ancestors

_DIGEST_SIZE = 8


def _hash_key(key: str) -> bytes:
    return hashlib.sha256(os.fsencode(key)).digest()[:_DIGEST_SIZE]


class ChangedKeyWriter:
    """Writes `header`, and then the digest of each key and of each directory above it.

    A full disk must not fail a transaction, so an error only removes the header.
    """

    def __init__(self, header: bytes) -> None:
        self.descriptor = -1
        self._directories: set[str] = set()
        with contextlib.suppress(OSError), tempfile.TemporaryFile() as file:
            self.descriptor = os.dup(file.fileno())
            weakref.finalize(self, os.close, self.descriptor)  # Not while another thread writes.
        self._append_bytes(header)

    def _append_bytes(self, data: bytes) -> None:
        with contextlib.suppress(OSError):
            if os.write(self.descriptor, data) == len(data):
                return
        with contextlib.suppress(OSError):
            os.ftruncate(self.descriptor, 0)

    def add_key(self, key: str) -> None:
        directories = set(list_ancestors(key)[:-1]) - self._directories
        self._directories |= directories
        self._append_bytes(b"".join(map(_hash_key, (*directories, key))))


class ChangedKeyReader:
    def __init__(self, header: bytes) -> None:
        self._header = header
        self._offset = len(header)
        self._digests: set[bytes] = set()

    def may_have_key(self, process_id: int, descriptor: int, key: str) -> bool:
        """Return False only if the writer's file shows no change of `key` or below it."""
        path, offset = Path(f"/proc/{process_id}/fd/{descriptor}"), self._offset
        try:
            if not path.is_file():  # The process may have reused the descriptor.
                return True
            with path.open("rb") as file:
                if file.read(len(self._header)) != self._header:
                    return True
                file.seek(offset)
                data = file.read()
        except OSError:
            return True
        size = len(data) - len(data) % _DIGEST_SIZE
        indices = range(0, size, _DIGEST_SIZE)
        self._digests.update(data[index : index + _DIGEST_SIZE] for index in indices)
        self._offset = offset + size
        return _hash_key(key) in self._digests

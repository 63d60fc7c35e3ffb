"""Lets one rank of a host send a request to the job's store on behalf of the others.

See journal/design/rank-comparison.md.
"""

import contextlib
import os
import uuid
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path

import torch.distributed as dist

# A smaller job needs less than 0.3 s of the store's thread without it.
_MIN_WORLD_SIZE = 2048
_SHARED_MEMORY_DIRECTORY = Path("/dev/shm")


class HostStore:
    """A store of the ranks that one torchrun agent has started together."""

    def __init__(self, path: Path, rank_count: int) -> None:
        self.id = path.name
        self.rank_count = rank_count
        self._store = dist.FileStore(str(path), rank_count)

    def increment_counter(self, key: str) -> int:
        return self._store.add(f"count/{key}", 1)

    def share_reply(self, key: str, send_request: Callable[[], str], timeout: timedelta) -> str:
        """Return the reply of the host's first caller with `key`.

        If that caller fails, gets an empty reply or exceeds `timeout`, each sends its own request.
        """
        reply = ""
        if self.increment_counter(f"reply/{key}") == 1:
            try:
                reply = send_request()
            finally:
                self._store.set(f"reply/{key}", reply)
            return reply
        with contextlib.suppress(RuntimeError):
            self._store.wait([f"reply/{key}"], timeout)
            reply = self._store.get(f"reply/{key}").decode()
        return reply or send_request()


def open_host_store(group: dist.ProcessGroup) -> HostStore | None:
    """Return None unless `group` is this rank's first one in a large job of torchrun."""
    store = group.get_group_store()
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    if group.size() < _MIN_WORLD_SIZE or not isinstance(store, dist.TCPStore):
        return None
    expected = {"RANK": group.rank(), "WORLD_SIZE": group.size(), "MASTER_PORT": store.port}
    if any(os.getenv(name) != str(value) for name, value in expected.items()):
        return None
    # An agent empties this directory whenever it starts its ranks, also with the same restart
    # count. It may be on a network file system, so it only names the store's file.
    attempt_directory = Path(os.getenv("TORCHELASTIC_ERROR_FILE", "")).parent.parent
    if attempt_directory.name != f"attempt_{os.getenv('TORCHELASTIC_RESTART_COUNT')}":
        return None
    link = attempt_directory / "tidepool-store"
    try:
        (attempt_directory / f"tidepool-rank-{group.rank()}").touch(exist_ok=False)
        with contextlib.suppress(FileExistsError):
            link.symlink_to(_SHARED_MEMORY_DIRECTORY / f"tidepool-ranks-{uuid.uuid4().hex}")
        (path := link.readlink()).touch(0o600)
    except OSError:
        return None
    return HostStore(path, int(os.environ["LOCAL_WORLD_SIZE"]))

"""Temporary directories whose next user removes those of killed processes."""

import contextlib
import fcntl
import os
import shutil
import tempfile
from pathlib import Path

_LOCK_NAME = "lock"


def _read_boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _remove_abandoned_directories(parent: Path, prefix: str) -> None:
    for lock_path in parent.glob(f"{prefix}*/{_LOCK_NAME}"):
        with contextlib.suppress(OSError):  # It is in use, or was removed meanwhile.
            if lock_path.parent.lstat().st_uid != os.getuid():
                continue
            with lock_path.open("r+") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if lock_path.exists():  # Its owner may have kept the directory meanwhile.
                    _remove_directory(lock_path.parent)


def _remove_directory(root: Path) -> None:
    """Remove the lock last, so that a kill leaves nothing that would be kept."""
    for parent, directory_names, _ in root.walk():  # It lists symbolic links as files.
        for name in directory_names:
            with contextlib.suppress(OSError):
                (parent / name).chmod(0o700)
    shutil.rmtree(root / "files", ignore_errors=True)
    if not (root / "files").is_dir():  # Otherwise the next call tries again.
        shutil.rmtree(root, ignore_errors=True)


class TemporaryDirectory:
    """An empty, private directory `path` below `parent`, by default that of `tempfile`."""

    def __init__(self, parent: str | os.PathLike[str] | None) -> None:
        parent_path = Path(tempfile.gettempdir() if parent is None else parent).resolve()
        parent_path.mkdir(parents=True, exist_ok=True)
        # On a shared file system, flock may exclude only the processes of one kernel.
        prefix = f"tidepool-directory-{_read_boot_id()}-"
        _remove_abandoned_directories(parent_path, prefix)
        self._root = Path(tempfile.mkdtemp(prefix=prefix, dir=parent_path))
        self._process_id = os.getpid()
        self._lock = (self._root / "new").open("w")
        fcntl.flock(self._lock, fcntl.LOCK_EX)
        (self._root / "new").rename(self._root / _LOCK_NAME)  # It is never visible while unlocked.
        self.path = self._root / "files"
        self.path.mkdir()

    def is_owner(self) -> bool:
        """Return False in a forked child."""
        return os.getpid() == self._process_id

    def keep_files(self) -> None:
        (self._root / _LOCK_NAME).unlink(missing_ok=True)
        self._lock.close()

    def remove_files(self) -> None:
        if self.is_owner():
            _remove_directory(self._root)
        self._lock.close()

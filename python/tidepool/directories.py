"""Local directories for tools that read and write only paths. See docs/directories.md."""

import contextlib
import itertools
import os
import re
import shutil
import stat
from collections import deque
from collections.abc import Container, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from tidepool import _native
from tidepool._temporary_directories import TemporaryDirectory
from tidepool.client import ConfigPath, connect
from tidepool.draft import Draft
from tidepool.errors import ConflictError, InvalidArgumentError, NotFoundError, StorageFullError
from tidepool.version import Version

type DirectoryPath = str | os.PathLike[str]
type _Piece = tuple[str, int, int]  # A key, an offset and a length.

_THREAD_COUNT = 8
_BATCH_SIZE = 8 << 20
_MAX_BATCH_PIECE_COUNT = 256
_ORBAX_TEMPORARY_SUFFIX = ".orbax-checkpoint-tmp"  # Orbax renames a directory once it is complete.
_WAIT_REMEDY = "wait for the writer, and close and unmap its files, before the end of the block"


def _stat_entries(directory: Path) -> dict[str, tuple[int, int, int, int]]:
    """Return the mode, inode, size and modification time of everything below `directory`.

    The targets of symbolic links are included. No key has a link among its parents.
    """
    entries: dict[str, tuple[int, int, int, int]] = {}
    pending = list(directory.iterdir())
    while pending:
        if str(path := pending.pop()) in entries:
            continue
        with contextlib.suppress(OSError):  # It was removed, or the upload reports the error.
            info = path.lstat()
            entries[str(path)] = info.st_mode, info.st_ino, info.st_size, info.st_mtime_ns
            if stat.S_ISDIR(info.st_mode):
                pending += path.iterdir()
            elif stat.S_ISLNK(info.st_mode):
                pending.append(Path(os.path.realpath(path)))
    return entries


def _list_writable_descriptors(process: str, paths: Container[str]) -> Iterator[str]:
    for link in [entry.path for entry in os.scandir(f"/proc/{process}/fd")]:
        with contextlib.suppress(OSError):  # It was closed.
            target = os.readlink(link)  # noqa: PTH115
            if target in paths and os.lstat(link).st_mode & stat.S_IWUSR:
                yield target


def _list_writable_mappings(process: str, paths: Container[str]) -> Iterator[str]:
    maps = Path(f"/proc/{process}/maps").read_bytes()
    for name in re.findall(rb"^\S+ .w.s \S+ \S+ \S+ +(/.*)", maps, re.MULTILINE):
        if (target := os.fsdecode(name.replace(b"\\012", b"\n"))) in paths:
            yield target


def _refuse_open_files(paths: Container[str]) -> None:
    """Raise if an inspectable process has one of `paths` open or mapped for writing."""
    for process in filter(str.isdecimal, os.listdir("/proc")):  # noqa: PTH208
        targets: list[str] = []
        with contextlib.suppress(OSError):
            # A writer maps a file before it closes the descriptor.
            targets += _list_writable_descriptors(process, paths)
            targets += _list_writable_mappings(process, paths)
        if target := next(filter(os.path.lexists, targets), None):
            raise ConflictError(f"process {process} still writes {target!r}: {_WAIT_REMEDY}")


def _add_directory(draft: Draft, directory: Path) -> None:
    entries = _stat_entries(directory)
    _refuse_open_files(entries)
    if path := next((path for path in entries if _ORBAX_TEMPORARY_SUFFIX in Path(path).name), None):
        raise ConflictError(f"{path!r} is an unfinished save of Orbax: {_WAIT_REMEDY}")
    # Many tools write only on their first rank.
    if draft._is_single_writer or not all(stat.S_ISDIR(entry[0]) for entry in entries.values()):
        draft.write_directory(directory)
    if _stat_entries(directory) != entries:
        raise ConflictError(f"{str(directory)!r} changed during its upload: {_WAIT_REMEDY}")


@contextlib.contextmanager
def publish_directory(
    dataset: str | Draft,
    *,
    draft: str | None = None,
    parent_directory: DirectoryPath | None = None,
    config: ConfigPath = None,
) -> Iterator[Path]:
    """Yield an empty local directory, and publish its files as one version after the block.

    After an exception in the block, nothing is published and the directory is removed. If the
    publish fails, the files are kept, and a note of the exception has their path.

    Args:
        dataset: A name, or a `Draft` with any options, which then ends as after its own `with`
            block: a single writer's is committed, and a named writer's is finished.
        draft: The name of the version, as in `publish`.
        parent_directory: Where to create the directory. By default that of `tempfile`.
    """
    if not isinstance(dataset, Draft):
        dataset = connect(config).publish(dataset, draft=draft)
    elif draft is not None or config is not None:
        raise InvalidArgumentError("draft and config must be None if dataset is a Draft")
    temporary, is_complete = None, False
    try:
        temporary = TemporaryDirectory(parent_directory)
        yield temporary.path
        if not temporary.is_owner():
            return
        is_complete = True
        _add_directory(dataset, temporary.path)
        dataset.__exit__(None)
        is_complete = False
    except BaseException as error:
        if temporary and is_complete and any(temporary.path.glob("*")):
            temporary.keep_files()
            error.add_note(f"The files remain in {temporary.path}: publish or remove them")
            temporary = None
        # A commit that has failed may still take effect, or be repeated.
        if dataset._is_writable and (temporary is None or temporary.is_owner()):
            dataset.__exit__(type(error))
        raise
    finally:
        if temporary:
            temporary.remove_files()


def _batch_pieces(version: Version, prefix: str) -> Iterator[list[_Piece]]:
    batch: list[_Piece] = []
    batch_size = 0
    for entry in version.list_objects(prefix):
        for offset in range(0, max(entry.size, 1), _BATCH_SIZE):
            batch.append((entry.key, offset, min(entry.size - offset, _BATCH_SIZE)))
            batch_size += batch[-1][2]
            if batch_size >= _BATCH_SIZE or len(batch) == _MAX_BATCH_PIECE_COUNT:
                yield batch
                batch, batch_size = [], 0
    if batch:
        yield batch


def _validate_download(version: Version, prefix: str, directory: Path) -> None:
    object_count = total_bytes = 0
    for entry in version.list_objects(prefix):
        components = entry.key.removeprefix(prefix).split("/")
        if "\0" in entry.key or not {"", ".", ".."}.isdisjoint(components):
            raise InvalidArgumentError(f"the key {entry.key!r} is not the relative path of a file")
        object_count, total_bytes = object_count + 1, total_bytes + entry.size
    if object_count == 0:
        raise NotFoundError(f"{version.info.path} has no object with the prefix {prefix!r}")
    if total_bytes > (free_bytes := shutil.disk_usage(directory).free):
        raise StorageFullError(
            f"{version.info.path} needs {total_bytes} bytes, and {str(directory)!r} has "
            f"{free_bytes}: pass another parent_directory"
        )


def _read_batches(version: Version, prefix: str) -> Iterator[list[tuple[_Piece, bytes]]]:
    """Read ahead, and wait in the calling thread, so that a signal handler can end the wait."""
    started = (
        [(piece, version.start_read(*piece)) for piece in batch]
        for batch in _batch_pieces(version, prefix)
    )
    pending = deque(itertools.islice(started, _THREAD_COUNT))
    while pending:
        yield [(piece, read.wait()) for piece, read in pending.popleft()]
        pending.extend(itertools.islice(started, 1))


def _download_objects(version: Version, prefix: str, directory: Path) -> None:
    def write_batch(batch: list[tuple[_Piece, bytes]]) -> None:
        for (key, offset, _), content in batch:
            path = directory / key.removeprefix(prefix)
            path.parent.mkdir(parents=True, exist_ok=True)
            with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
                file.seek(offset)
                file.write(content)

    _validate_download(version, prefix, directory)
    with ThreadPoolExecutor(_THREAD_COUNT, "tidepool-download") as executor:
        pending: deque[Future[None]] = deque()
        for batch in _read_batches(version, prefix):
            pending.append(executor.submit(write_batch, batch))
            if len(pending) > _THREAD_COUNT:
                pending.popleft().result()
        for future in pending:
            future.result()


@contextlib.contextmanager
def open_directory(
    path: str | Version,
    *,
    pin: str | None = None,
    parent_directory: DirectoryPath | None = None,
    config: ConfigPath = None,
) -> Iterator[Path]:
    """Yield a local directory with the files of one version, and remove it after the block.

    Args:
        path: `DATASET[@VERSION][/DIRECTORY]`, or an open `Version`.
        pin: A named pin, as in `open`, by which all ranks get the same version.
        parent_directory: Where to create the directory. By default that of `tempfile`.
    """
    if not isinstance(path, str) and (pin is not None or config is not None):
        raise InvalidArgumentError("pin and config must be None if path is a Version")
    temporary = TemporaryDirectory(parent_directory)
    try:
        if isinstance(path, str):
            parsed, draft = _native.parse_unresolved_path(path)
            root = f"{parsed.dataset}@{draft or parsed.version or 'latest'}"
            prefix = f"{parsed.key.rstrip('/')}/" if parsed.key else ""
            with connect(config).open(root, pin=pin) as version:
                _download_objects(version, prefix, temporary.path)
        else:
            _download_objects(path, "", temporary.path)
        yield temporary.path
    finally:
        temporary.remove_files()

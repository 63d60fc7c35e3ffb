"""Recognizes library code that would lose data or mix versions."""

import sys
import traceback
from collections.abc import Iterable
from pathlib import Path

from tidepool.errors import InvalidArgumentError

_DIRECTORY_CLEAR_FUNCTION = "pyarrow.fs.FSSpecHandler._delete_dir_contents"
_SPLIT_LOAD_FUNCTION = "datasets.dataset_dict.DatasetDict.load_from_disk"
_LOAD_FUNCTIONS = (
    _SPLIT_LOAD_FUNCTION,
    "datasets.arrow_dataset.Dataset.load_from_disk",
    "dask.bytes.core.read_bytes",  # It calls `ukey` after it has divided the files by size.
)

_download_digests: dict[str, int] = {}  # By the local directory of a `load_from_disk`.


def _list_callers() -> set[str]:
    """Return the qualified names of the functions on the call stack, with their modules."""
    return {
        f"{frame.f_globals.get('__name__')}.{frame.f_code.co_qualname}"
        for frame, _ in traceback.walk_stack(sys._getframe())
    }


def _list_cache_calls() -> set[str]:
    """Return the names of the caching layers' functions that are on the call stack."""
    return {
        frame.f_code.co_name
        for frame, _ in traceback.walk_stack(sys._getframe())
        if frame.f_globals.get("__name__") == "fsspec.implementations.cached"
    }


def is_called_by_cache() -> bool:
    return bool(_list_cache_calls())


def is_checking_destination() -> bool:
    """Return whether pyarrow lists a directory in order to empty it, or to require it empty."""
    callers = _list_callers()
    return _DIRECTORY_CLEAR_FUNCTION in callers or callers.issuperset(
        ("pyarrow.fs.FSSpecHandler.get_file_info_selector", "pyarrow.dataset.write_dataset")
    )


def is_clearing_directory() -> bool:
    return _DIRECTORY_CLEAR_FUNCTION in _list_callers()


def is_single_load() -> bool:
    """Return whether the caller is a library function that loads all files of one URL."""
    return not _list_callers().isdisjoint(_LOAD_FUNCTIONS)


def is_loading_splits() -> bool:
    return _SPLIT_LOAD_FUNCTION in _list_callers()


def refuse_stale_download(path: str, local_directory: str, digest: int) -> None:
    """Refuse a `load_from_disk` of other content than that of this process's first one."""
    if _download_digests.setdefault(local_directory, digest) != digest:
        raise InvalidArgumentError(
            f"{path!r} has changed, and load_from_disk would return this process's first download "
            "of it: copy it to a new local directory with get(..., recursive=True), and load that"
        )


def create_cache_write_error() -> InvalidArgumentError:
    return InvalidArgumentError(
        "cannot write through simplecache:: or filecache::, which also upload the file of "
        "a failed writer: write to the tidepool:// URL without that prefix"
    )


def refuse_cache_upload(local_paths: str | Iterable[str]) -> None:
    """Refuse the `put` of a caching layer, and evict `local_paths`, which it would serve next."""
    # With `same_names=True`, its arguments equal those of an ordinary `put`.
    if is_called_by_cache():
        # Outside these methods, as in a signal handler, the paths are the program's own files.
        if _list_cache_calls() & {"commit", "commit_many", "complete"}:
            for path in [local_paths] if isinstance(local_paths, str) else local_paths:
                Path(path).unlink(missing_ok=True)
        raise create_cache_write_error()


def refuse_distributed_load(path: str) -> None:
    """Refuse `latest` in a job of several ranks, each of which would resolve it by itself."""
    dist = sys.modules.get("torch.distributed")
    if dist and dist.is_available() and dist.is_initialized() and dist.get_world_size() > 1:
        raise InvalidArgumentError(
            "during a save, ranks could resolve 'latest' to different checkpoints: load "
            f"tidepool://{path}, or use tidepool.torch.CheckpointReader"
        )

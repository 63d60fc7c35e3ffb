"""Keeps an outdated Lightning job from overwriting a `*.ckpt` file that its successor has saved.

A process's baseline for a directory has the files that existed at its first load or save there,
and those that it has loaded or written since. See journal/design/checkpoint-conflicts.md.
"""

import contextlib
import os
import posixpath
import sys
from pathlib import Path

from tidepool._call_stack import find_caller_variables, find_code, register_monitor
from tidepool._checkpoint_baseline import is_first_rank, is_opened_as_latest
from tidepool.draft import Draft
from tidepool.errors import ConflictError, NotFoundError, RetryableError
from tidepool.version import Version

_SUFFIX = ".ckpt"
_PACKAGES = ("lightning.pytorch", "lightning.fabric", "pytorch_lightning", "lightning_fabric")

type _DirectoryId = tuple[Path, str, str]  # The configuration, the dataset and the directory.
type _Fingerprint = tuple[int, int]  # A file's size and checksum.

_baselines: dict[_DirectoryId, set[_Fingerprint]] = {}
# Each `fit` of a forking strategy is a new job, which continues the saves of an earlier child.
os.register_at_fork(after_in_child=_baselines.clear)


def _monitor_launches() -> None:
    """Clear the baselines when Lightning launches ranks, whose saves this process continues.

    A fork hook would miss `ddp_spawn`, and the launching trainer may not exist at the next save.
    """
    event = sys.monitoring.events.PY_START
    if not (tool_id := register_monitor(event, lambda *_: _baselines.clear())):
        return
    for package in _PACKAGES:
        module = sys.modules.get(f"{package}.strategies.launchers.multiprocessing")
        if base_class := getattr(module, "_MultiProcessingLauncher", None):
            for launcher_class in (base_class, *base_class.__subclasses__()):
                if code := find_code(launcher_class.launch):
                    sys.monitoring.set_local_events(tool_id, code, event)


def _get_directory_id(owner: Version | Draft, key: str) -> _DirectoryId:
    client = owner.client if isinstance(owner, Version) else owner._client
    return client.config_path, owner.dataset, posixpath.dirname(key)


def _get_fingerprint(version: Version, key: str) -> _Fingerprint:
    entry = version.stat(key)
    return entry.size, entry.checksum


def _list_fingerprints(version: Version, key: str) -> set[_Fingerprint]:
    """Return those of the checkpoints in the directory of `key`."""
    pages = version.list_pages(posixpath.join(posixpath.dirname(key), ""), delimiter="/")
    entries = (entry for page in pages for entry in page.objects)
    return {(entry.size, entry.checksum) for entry in entries if entry.key.endswith(_SUFFIX)}


def record_lightning_load(version: Version, key: str) -> None:
    """If the caller is a load of Lightning, let this process's saves replace the file `key`."""
    variables = find_caller_variables("_load") if key.endswith(_SUFFIX) else None
    if not (variables and "path_or_url" in variables and is_first_rank() and key in version):
        return
    _monitor_launches()
    if (directory_id := _get_directory_id(version, key)) not in _baselines:
        if is_opened_as_latest(version):
            _baselines[directory_id] = _list_fingerprints(version, key)
        else:  # A job that resumes from an earlier version replaces the later files.
            with (
                contextlib.suppress(NotFoundError, RetryableError),  # The load needs no `latest`.
                version.client.open(version.dataset) as latest,
            ):
                _baselines[directory_id] = _list_fingerprints(latest, key)
    _baselines.setdefault(directory_id, set()).add(_get_fingerprint(version, key))


def record_written_file(draft: Draft, key: str) -> None:
    """Call it before the commit of `draft`, which may take effect without a reply."""
    baseline = _baselines.get(_get_directory_id(draft, key)) if key.endswith(_SUFFIX) else None
    if baseline is not None and key in (preview := draft.preview()):
        baseline.add(_get_fingerprint(preview, key))


def require_known_file(draft: Draft, key: str) -> None:
    """If the caller is a save of Lightning, refuse to overwrite a file outside the baseline."""
    if not (key.endswith(_SUFFIX) and find_caller_variables("_atomic_save")):
        return
    _monitor_launches()
    preview = draft.preview()
    if (directory_id := _get_directory_id(draft, key)) not in _baselines:
        _baselines[directory_id] = _list_fingerprints(preview, key)
    if key in preview and _get_fingerprint(preview, key) not in _baselines[directory_id]:
        raise ConflictError(
            f"another job has saved {key!r} of dataset {draft.dataset!r} since this process first "
            "loaded or saved in that directory: stop the outdated job, or give each job its own "
            "directory. To replace the file, first load or remove it"
        )
    draft.expect_unchanged([key])

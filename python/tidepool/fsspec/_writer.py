"""The operations of the fsspec file system that change a dataset."""

import contextlib
import errno
import os
import posixpath
import shutil
from collections.abc import Iterator
from typing import Any, Self

from fsspec import AbstractFileSystem

from tidepool.draft import Draft, find_open_draft
from tidepool.errors import (
    AlreadyExistsError,
    InvalidArgumentError,
    NotFoundError,
    PermissionDeniedError,
)
from tidepool.fsspec._checkpoint_backup import (
    create_backup,
    get_backup_key,
    is_metadata_key,
    is_shard_key,
    remove_backup,
)
from tidepool.fsspec._commit import (
    PendingCommit,
    VersionTransaction,
    WritableFile,
    advance_write_stamp,
)
from tidepool.fsspec._reader import Location, ReadOnlyFileSystem, is_normalized_path

_COPY_BUFFER_SIZE = 8 << 20

type Paths = str | list[str]


def _list_paths(paths: Paths) -> list[str]:
    return [paths] if isinstance(paths, str | os.PathLike) else list(paths)


class TidepoolFileSystem(ReadOnlyFileSystem):
    """Reads any version, and writes to `DATASET/KEY` by committing on top of the latest one.

    Each closed file, and each call such as `put`, `rm` or `mv`, is one version. So is a whole
    transaction. A write to `DATASET@NAME/KEY` goes to this process's open `Draft` of that name.
    """

    transaction_type = VersionTransaction
    # Set in the copy of an instance that runs one operation.
    _operation: PendingCommit | None = None
    # The directory in which this instance is saving a distributed checkpoint.
    _save_directory: Location | None = None
    # The directories whose metadata this instance has last read from the backup.
    _redirected_directories: frozenset[Location] = frozenset()

    def _get_pending_commit(self) -> PendingCommit | None:
        return self.transaction.pending if self._intrans else self._operation

    def _find_draft(self, location: Location) -> Draft | None:
        pending = self._get_pending_commit()
        if location.version == "latest" and pending and pending.draft:
            return pending.draft if pending.draft.dataset == location.dataset else None
        return super()._find_draft(location)

    def _require_writable(self, path: str) -> Draft | None:
        """Return the named draft of `path`, or None if a write commits on top of `latest`."""
        location = self._parse_path(path)
        if location.version == "latest":
            return None
        if draft := find_open_draft(self.client, location.dataset, location.version):
            return draft
        raise PermissionDeniedError(
            f"cannot modify {str(path)!r}: versions are immutable, and this process has no open "
            f"draft named {location.version!r}; write to {location.dataset}/{location.key} instead"
        )

    def _parse_target_key(self, path: str) -> str:
        """Return the key of a new file. Listings would omit one that is not a normalized path."""
        key = self._parse_path(path).key
        if not is_normalized_path(key):
            raise InvalidArgumentError(
                f"cannot write {str(path)!r}: the key has an empty, '.' or '..' component"
            )
        return key

    def _get_draft(self, path: str, pending: PendingCommit) -> Draft:
        dataset = self._parse_path(path).dataset
        if draft := self._require_writable(path):
            advance_write_stamp(dataset)
            return draft
        return pending.get_draft(dataset)

    @contextlib.contextmanager
    def _start_operation(
        self, name: str, *, is_partial: bool = True
    ) -> Iterator[tuple[Self, PendingCommit]]:
        """Yield an instance whose changes are one commit, or part of the current transaction."""
        if pending := self._get_pending_commit():
            yield self, pending
            return
        # Other threads may use this instance meanwhile. The copy also resolves `latest` again.
        scope = type(self)(self.client.config_path, self._pin)
        scope._versions = {
            root: entry for root, entry in self._versions.copy().items() if "@latest" not in root
        }
        with PendingCommit(self.client, name, is_partial=is_partial) as scope._operation:
            yield scope, scope._operation

    def _parse_parent(self, path: str) -> Location:
        location = self._parse_path(path)
        return location._replace(key=posixpath.dirname(location.key))

    def exists(self, path: str, **options: Any) -> bool:
        # Each rank of a save begins with this check. A file-by-file copy must not start a backup,
        # because it may write the metadata before the shards.
        if is_metadata_key(self._strip_protocol(path).partition("/")[2]):
            with contextlib.suppress(InvalidArgumentError):
                self._save_directory = self._parse_parent(path)
        return bool(super().exists(path, **options))

    def _requires_backup(self, path: str) -> bool:
        """Return whether a change of `path` is a separate commit within a checkpoint's save."""
        return (
            self._save_directory is not None
            and self._save_directory.version == "latest"
            and self._save_directory == self._parse_parent(path)
            and is_shard_key(self._parse_path(path).key)
            and not self._get_pending_commit()
        )

    def _resolve_read_path(self, path: str) -> str:
        """Redirect the load of a checkpoint to its backup while an overwrite is unfinished."""
        location = self._parse_path(path)
        backup_path = f"{location.root}/{get_backup_key(location.key)}"
        if is_metadata_key(location.key):
            version = self._get_version(location)
            if location.key not in version and get_backup_key(location.key) in version:
                self._redirected_directories |= {self._parse_parent(path)}
            else:
                self._redirected_directories -= {self._parse_parent(path)}
        elif not is_shard_key(location.key):
            return path
        return backup_path if self._parse_parent(path) in self._redirected_directories else path

    def _open(self, path: str, mode: str = "rb", autocommit: bool = True, **options: Any) -> Any:
        if mode == "rb":
            return super()._open(self._resolve_read_path(path), mode, **options)
        if mode not in ("wb", "xb", "ab"):
            raise InvalidArgumentError(f"mode must be 'r', 'w', 'x' or 'a', got {mode!r}")
        if not autocommit and not self._intrans:
            raise InvalidArgumentError("autocommit=False requires a transaction")
        shared = self._get_pending_commit()
        pending = shared or PendingCommit(
            self.client, "write", is_partial=True, overwrite=mode != "xb"
        )
        with contextlib.ExitStack() as cleanup:
            if not shared:
                cleanup.callback(pending.abort)
            key, draft = self._parse_target_key(path), self._get_draft(path, pending)
            if is_shard_key(key):
                self._redirected_directories -= {self._parse_parent(path)}
            if is_metadata_key(key):
                self._save_directory = None
            elif self._requires_backup(path):
                create_backup(draft, key)
            exists = mode != "wb" and key in (preview := draft.preview())
            if exists and mode == "xb":
                raise AlreadyExistsError(f"{path!r} already exists")
            file = WritableFile(path, draft.open(key), None if shared else pending)
            cleanup.callback(file.discard)
            if exists:
                shutil.copyfileobj(preview.open(key), file, _COPY_BUFFER_SIZE)
            cleanup.pop_all()
        return file

    def pipe_file(self, path: str, value: Any, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, "xb" if mode == "create" else "wb", **options) as file:
            file.write(value)

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        if isinstance(path, dict):
            with self._start_operation("pipe") as (scope, _):
                AbstractFileSystem.pipe(scope, path, **options)
        else:
            self.pipe_file(path, value, **options)

    def put(self, lpath: Paths, rpath: Paths, *arguments: Any, **options: Any) -> None:
        with self._start_operation("put") as (scope, _):
            AbstractFileSystem.put(scope, lpath, rpath, *arguments, **options)

    def rm_file(self, path: str) -> None:
        with self._start_operation("rm") as (scope, pending):
            scope._get_draft(path, pending).remove(self._parse_path(path).key)

    def rm(self, path: Paths, recursive: bool = False, maxdepth: int | None = None) -> None:
        with self._start_operation("rm") as (scope, pending):
            # With their drafts open, the paths expand in the versions that the drafts change.
            for pattern in _list_paths(path):
                scope._get_draft(pattern, pending)
            # A save removes the shard whose write has raised.
            if isinstance(path, str) and self._requires_backup(path):
                create_backup(scope._get_draft(path, pending), self._parse_path(path).key)
            removes_subtrees = recursive and maxdepth is None
            removals: dict[tuple[Draft, str], None] = {}
            for name in scope.expand_path(path, recursive and not removes_subtrees, maxdepth):
                draft = scope._get_draft(name, pending)
                _, version, key = scope._resolve_path(name)
                keys = [key] if key and key in version else []
                if removes_subtrees:
                    keys += version.list_keys(f"{key}/" if key else "")
                if not keys:
                    scope.info(name)  # Raises unless it is a directory.
                    if not recursive and name in self._strip_protocol(_list_paths(path)):
                        raise IsADirectoryError(errno.EISDIR, "pass recursive=True", name)
                removals.update(dict.fromkeys((draft, key) for key in keys))
            for draft, key in removals:
                draft.remove(key)

    def cp_file(
        self, path1: str, path2: str, plan: list[tuple[str, str]] | None = None, **_: Any
    ) -> None:
        """Copy one file. With `plan`, only append the pair to it."""
        if plan is None:
            self.copy([path1], [path2])
        elif self.info(path1)["type"] == "file":
            plan.append((path1, path2))

    def copy(self, path1: Paths, path2: Paths, *arguments: Any, **options: Any) -> None:
        """Copy files. Within a dataset, the copies reference the stored bytes."""
        with self._start_operation("cp") as (scope, pending):
            if not (path1 and path2):
                return
            source = self._parse_path(_list_paths(path1)[0])
            target = self._parse_path(_list_paths(path2)[0])
            is_restore = (
                scope is not self
                and (source.dataset, "latest") == (target.dataset, target.version)
                and source.root != target.root
                and not self._find_draft(source)
            )
            if not is_restore:
                scope._get_draft(target.root, pending)
            plan = scope._plan_copies(path1, path2, *arguments, **options)
            if is_restore:
                # The draft references the objects of its base, and commits on top of `latest`.
                pending.get_draft(target.dataset, base=scope._get_version(source).number)
            scope._copy_objects(plan, pending, source.root if is_restore else target.root)

    def mv(
        self,
        path1: Paths,
        path2: Paths,
        recursive: bool = False,
        maxdepth: int | None = None,
        **_: Any,
    ) -> None:
        """Rename files or directories within one dataset, atomically."""
        sources = [self._parse_path(path) for path in _list_paths(path1)]
        targets = [self._parse_path(path) for path in _list_paths(path2)]
        roots = {location.root for location in sources + targets}
        for root in roots:
            self._require_writable(root)
        if len(roots) != 1:
            raise InvalidArgumentError(f"mv works within one dataset, got {sorted(roots)}")
        (root,) = roots
        if sources == targets:
            return
        # Renaming into place is how a writer such as torch.distributed.checkpoint completes a save.
        with self._start_operation("mv", is_partial=False) as (scope, pending):
            draft = scope._get_draft(root, pending)
            recursive = recursive or (isinstance(path1, str) and scope.isdir(path1))
            plan = scope._plan_copies(path1, path2, recursive, maxdepth, on_error="raise")
            scope._check_targets_differ(plan)
            scope._copy_objects(plan, pending, root)
            source_keys = {self._parse_path(source).key for source, _ in plan}
            target_keys = {self._parse_path(target).key for _, target in plan}
            for key in source_keys - target_keys:
                draft.remove(key)
            for key in filter(is_metadata_key, target_keys):
                if f"{key}.tmp" in source_keys:
                    remove_backup(draft, key)

    def _plan_copies(self, *arguments: Any, **options: Any) -> list[tuple[str, str]]:
        plan: list[tuple[str, str]] = []
        AbstractFileSystem.copy(self, *arguments, plan=plan, **options)
        return plan

    def _check_targets_differ(self, plan: list[tuple[str, str]]) -> None:
        """Refuse a move of two files to one key, which would lose the first."""
        sources: dict[Location, Location] = {}
        for source, target in plan:
            location = self._parse_path(source)
            first = sources.setdefault(self._parse_path(target), location)
            if first != location:
                raise AlreadyExistsError(
                    f"cannot move both {first.key!r} and {location.key!r} to {target!r}"
                )

    def _copy_objects(
        self, plan: list[tuple[str, str]], pending: PendingCommit, base_root: str
    ) -> None:
        """Copy by reference from `base_root`, whose objects the draft has, and stream the rest."""
        references: dict[str, str] = {}
        streamed = []
        for source, target in plan:
            if self._parse_path(target).root != self._parse_path(plan[0][1]).root:
                raise InvalidArgumentError(f"{target!r} and {plan[0][1]!r} differ in their root")
            if self._parse_path(source).root == base_root:
                references[self._parse_target_key(target)] = self._parse_path(source).key
            else:
                streamed.append((source, target))
        if references:
            self._get_draft(plan[0][1], pending).copy(references)
        for source, target in streamed:
            with self.open(source) as source_file, self.open(target, "wb") as target_file:
                shutil.copyfileobj(source_file, target_file, _COPY_BUFFER_SIZE)

    def mkdir(self, path: str, *_arguments: Any, **_options: Any) -> None:
        """Directories exist only as key prefixes, so this creates nothing."""
        if self._strip_protocol(path):
            self._require_writable(path)

    makedirs = mkdir

    def rmdir(self, path: str) -> None:
        self._require_writable(path)
        with contextlib.suppress(NotFoundError):
            if self.ls(path):
                raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY), path)

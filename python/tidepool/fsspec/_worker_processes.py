"""Refuses the writes of a transaction's worker processes, which its rollback could not undo."""

import contextlib
import functools
import importlib.util
import itertools
import os
import secrets
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, Self

from tidepool.errors import InvalidArgumentError

_NONCE_SIZE = 8
_token_indices = itertools.count()


@functools.cache
def _open_commit_log(_process_id: int) -> int:
    """Return a descriptor, or -1. Without the file, workers are refused after a commit too."""
    with contextlib.suppress(OSError), tempfile.TemporaryFile() as file:
        return os.dup(file.fileno())
    return -1


class TransactionToken(NamedTuple):
    """Lets other processes of the host determine whether a transaction has committed."""

    process_id: int
    descriptor: int  # Of a file in that process, which has `nonce` at `offset` after the commit.
    offset: int
    nonce: bytes

    @classmethod
    def create_token(cls) -> Self:
        process_id, offset = os.getpid(), next(_token_indices) * _NONCE_SIZE
        return cls(
            process_id, _open_commit_log(process_id), offset, secrets.token_bytes(_NONCE_SIZE)
        )

    def mark_committed(self) -> None:
        with contextlib.suppress(OSError):  # A full disk must not fail a published transaction.
            os.pwrite(self.descriptor, self.nonce, self.offset)

    def is_committed(self) -> bool:
        path = Path(f"/proc/{self.process_id}/fd/{self.descriptor}")
        with contextlib.suppress(OSError):
            if path.is_file():
                with path.open("rb") as file:
                    return os.pread(file.fileno(), _NONCE_SIZE, self.offset) == self.nonce
        return False


@functools.cache
def _list_process_packages() -> list[str]:
    """Return `multiprocessing`, and the fork of it that Hugging Face uses if it is installed."""
    return list(filter(importlib.util.find_spec, ("multiprocessing", "multiprocess")))


def _list_inherited_settings() -> list[dict[object, object]]:
    """Return the dictionaries that a new worker receives a copy of, with every start method.

    The environment would also reach unrelated subprocesses, and miss a fork server's workers.
    """
    packages = map(importlib.import_module, _list_process_packages())
    return [package.current_process()._config for package in packages]


def start_inheritance(token: TransactionToken) -> None:
    for settings in _list_inherited_settings():
        settings[token] = None


def end_inheritance(token: TransactionToken) -> None:
    for settings in _list_inherited_settings():
        settings.pop(token, None)


def refuse_worker_write(tokens: Iterable[TransactionToken]) -> None:
    """Raise if one of `tokens`, or an inherited one, is uncommitted in another process."""
    inherited = [key for settings in _list_inherited_settings() for key in list(settings)]
    for token in (*tokens, *inherited):
        if (
            isinstance(token, TransactionToken)
            and token.process_id != os.getpid()
            and not token.is_committed()
        ):
            raise InvalidArgumentError(
                f"cannot write for a transaction of process {token.process_id}, which covers only "
                "that process: write there, as by omitting num_proc, or let workers write to a "
                "new directory before the transaction, and rename it in the transaction; after a "
                "rollback, start new workers"
            )

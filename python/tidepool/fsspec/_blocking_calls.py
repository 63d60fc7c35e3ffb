"""Attributes the coroutines that zarr and fsspec run for a blocked caller to that caller."""

import asyncio
import contextvars
import functools
import threading
from typing import Any

from tidepool._writers import NO_WRITER, blocked_writer, get_writer
from tidepool.fsspec._commit import context_transaction, interrupted_transaction

_RUNNER_MODULES = ("zarr.core.sync", "fsspec.asyn")


def install_coroutine_hook() -> None:
    """Wrap `asyncio.run_coroutine_threadsafe`, since neither library has a hook in its caller."""
    submit_coroutine = asyncio.run_coroutine_threadsafe

    @functools.wraps(submit_coroutine)
    def submit_for_caller(coro: Any, loop: Any) -> Any:
        frame = getattr(coro, "cr_frame", None)
        if not (frame and frame.f_globals.get("__name__") in _RUNNER_MODULES):
            return submit_coroutine(coro, loop)  # A program's own tasks are separate writers.
        writer, transaction = get_writer(), context_transaction.get()
        context = contextvars.copy_context()  # The coroutine runs in a copy of this.
        context.run(blocked_writer.set, writer)
        if transaction and transaction.is_interrupted():
            context.run(interrupted_transaction.set, transaction)
        return context.run(submit_coroutine, coro, loop)

    asyncio.run_coroutine_threadsafe = submit_for_caller
    if threading.current_thread().name == "zarr_io":  # The call that imports this has no caller.
        blocked_writer.set(NO_WRITER)

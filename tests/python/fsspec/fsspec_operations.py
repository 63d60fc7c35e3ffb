"""Reads and writes through fsspec, in each kind of scope and writer."""

import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

from tidepool import ConflictError, InvalidArgumentError

REFUSALS = (ConflictError, InvalidArgumentError)


def open_url(path, mode):
    return fsspec.open(f"tidepool://{path.removeprefix('tidepool://')}", mode)


def read_url(path):
    with open_url(path, "rb") as file:
        return file.read()


def write_url(path, content, mode="wb"):
    with open_url(path, mode) as file:
        file.write(content)


def start_new_transaction():
    return fsspec.filesystem("tidepool").transaction


def append_in_new_instance(path, suffix):
    file_system = fsspec.filesystem("tidepool")
    file_system.pipe(path, file_system.cat(path) + suffix)


def append_in_new_transaction(path, suffix):
    with start_new_transaction():
        write_url(path, read_url(path) + suffix)


def run_in_new_thread(function, *arguments):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *arguments).result()


def run_in_inherited_context(function, *arguments):
    return asyncio.run(asyncio.to_thread(function, *arguments))


def expect_refusal(error_type=ConflictError):
    """A scope's first refusal of a file is a `ConflictError`, and the later ones are not."""
    return pytest.raises(error_type, match="since it was first read: read it again")


def suppress_refusal():
    return contextlib.suppress(*REFUSALS)

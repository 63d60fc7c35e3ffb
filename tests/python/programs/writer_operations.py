"""Writes through each interface, and the sequential specification of each.

A state maps keys to bytes. Every operation writes its own `token`, so it shows in the state.
"""

import asyncio
import dataclasses
import os
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._fsspec_filesystem import FsspecWriter

import tidepool
from tests.support.trees import write_tree
from tidepool.torch import CheckpointWriter

FILE_KEYS = [f"{directory}/{name}" for directory in ("logs", "data") for name in "ab"]
INITIAL_STATE = dict.fromkeys(FILE_KEYS, b"initial;")
TENSOR_NAMES = ("first", "second")


def read_state(client, path):
    """Return the files of a version, with each finished checkpoint as one key."""
    with client.open(path) as version:
        keys = list(version.list_keys())
        state = {key: bytes(version.read(key)) for key in keys if key.startswith(("logs", "data"))}
    for key in keys:
        if key.endswith(".metadata"):
            tensors = {name: torch.zeros(8, dtype=torch.int64) for name in TENSOR_NAMES}
            with warnings.catch_warnings(action="ignore"):
                dcp.load(
                    tensors, checkpoint_id=f"tidepool://{path}/{key.removesuffix('.metadata')}"
                )
            state[key] = {int(value) for tensor in tensors.values() for value in tensor}
    return state


@dataclasses.dataclass
class Operation:
    """`run` performs it. `apply` returns the next state, or None if `state` does not allow it."""

    dataset: str
    number: int
    key: str
    other_key: str
    directory: Path

    @property
    def token(self):
        return b"%d;" % self.number

    @property
    def prefix(self):
        return self.key.partition("/")[0] + "/"

    def get_url(self, key):
        return f"tidepool://{self.dataset}/{key}"

    def execute_publish(self, objects, *arguments):
        directory = write_tree(self.directory, objects)
        os.execvp("tidepool", ["tidepool", "publish", self.dataset, directory, *arguments])

    def create_tensors(self):
        return {name: torch.full((8,), self.number) for name in TENSOR_NAMES}


class DraftAppend(Operation):
    def run(self):
        with tidepool.publish(self.dataset, base="latest", draft=f"append-{self.number}") as draft:
            draft.write(self.key, bytes(draft.preview().read(self.key)) + self.token)

    def apply(self, state):
        return state | {self.key: state[self.key] + self.token} if self.key in state else None


class FsspecAppend(DraftAppend):
    def run(self):
        with fsspec.open(self.get_url(self.key), "ab") as file:
            file.write(self.token)

    def apply(self, state):
        return state | {self.key: state.get(self.key, b"") + self.token}


class FsspecReadThenWrite(DraftAppend):
    def run(self):
        file_system, url = fsspec.filesystem("tidepool"), self.get_url(self.key)
        file_system.pipe(url, file_system.cat_file(url) + self.token)


async def call_directly(function, *arguments):
    return function(*arguments)


async def call_in_new_task(function, *arguments):
    return await asyncio.create_task(call_directly(function, *arguments))


async def call_in_new_thread(function, *arguments):
    with ThreadPoolExecutor(1) as pool:
        return await asyncio.wrap_future(pool.submit(function, *arguments))


class FsspecHandOff(DraftAppend):
    """Reads and writes through a shared instance, each in a random thread or task."""

    async def run(self, file_system, generator):
        callers = [call_directly, call_in_new_task, call_in_new_thread, asyncio.to_thread]
        call_reader, call_writer = generator.choices(callers, k=2)
        content = await call_reader(file_system.cat_file, self.get_url(self.key))
        await asyncio.sleep(generator.choice([0, 0.01, 0.1]))
        await call_writer(file_system.pipe, self.get_url(self.key), content + self.token)


class DraftDerive(Operation):
    """Two of these with exchanged keys show write skew. The reader is not the committing writer."""

    def run(self):
        client = tidepool.connect()
        with client.publish(self.dataset, base="latest", writer="worker") as worker:
            worker.expect_unchanged([self.other_key])
            worker.write(self.key, bytes(worker.preview().read(self.other_key)) + self.token)
        client.join_draft(worker.handle, "coordinator").commit(["worker", "coordinator"])

    def apply(self, state):
        if self.other_key not in state:
            return None
        return state | {self.key: state[self.other_key] + self.token}


class FsspecTransaction(DraftDerive):
    def run(self):
        file_system = fsspec.filesystem("tidepool")
        with file_system.transaction:
            content = file_system.cat_file(self.get_url(self.other_key))
            file_system.pipe(self.get_url(self.key), content + self.token)


class FsspecMove(Operation):
    def run(self):
        target = self.get_url(f"{self.prefix}{self.number}")
        fsspec.filesystem("tidepool").mv(self.get_url(self.key), target)

    def apply(self, state):
        if self.key not in state:
            return None
        moved = state | {f"{self.prefix}{self.number}": state[self.key]}
        del moved[self.key]
        return moved


class CliAdd(Operation):
    def run(self):
        self.execute_publish({self.key: self.token, self.other_key: self.token}, "--base=latest")

    def apply(self, state):
        return state | {self.key: self.token, self.other_key: self.token}


class CliMirror(Operation):
    def run(self):
        objects = dict.fromkeys("ab", self.token)
        self.execute_publish(objects, "--base=latest", "--mirror", f"--prefix={self.prefix}")

    def apply(self, state):
        kept = {key: value for key, value in state.items() if not key.startswith(self.prefix)}
        return kept | {self.prefix + name: self.token for name in "ab"}


class CliRevert(Operation):
    def run(self):
        self.execute_publish({self.key: self.token}, "--base=1")

    def apply(self, _):
        return INITIAL_STATE | {self.key: self.token}


class CliReplace(Operation):
    def run(self):
        self.execute_publish(dict.fromkeys(FILE_KEYS, self.token))

    def apply(self, _):
        return dict.fromkeys(FILE_KEYS, self.token)


class CheckpointByUrl(Operation):
    def run(self):
        url = self.get_url(f"step-{self.number}")
        writer = FsspecWriter(url, single_file_per_rank=False, sync_files=False)
        dcp.save(self.create_tensors(), storage_writer=writer)

    def apply(self, state):
        return state | {f"step-{self.number}/.metadata": {self.number}}


class CheckpointByWriter(Operation):
    def run(self):
        dcp.save(self.create_tensors(), storage_writer=CheckpointWriter(self.dataset))

    def apply(self, _):
        return {".metadata": {self.number}}


FILE_OPERATIONS = [
    *(DraftAppend, DraftDerive, CliAdd, CliMirror),
    *(FsspecAppend, FsspecReadThenWrite, FsspecTransaction, FsspecMove),
]
REPLACING_OPERATIONS = [CliRevert, CliReplace, CheckpointByWriter]

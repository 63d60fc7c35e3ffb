"""Seeded histories in which writers store values that derive from arbitrarily old reads.

The file holds a set of bytes. A write stores the result of any earlier read of its scope, plus a
new element, so an element that disappears is a lost update.
"""

import collections
import contextlib
import itertools
import queue
import random
import threading
from concurrent.futures import Future

import fsspec
import pytest

from tests.python.fsspec.fsspec_operations import REFUSALS, read_url, write_url

FILE_COUNT = 6
STEP_COUNT = 16
THREAD_COUNT = 3
OTHER_PROCESS = "other process"


class WriterThread(threading.Thread):
    """Runs all its calls as one writer, whereas each job of a pool is another."""

    def __enter__(self):
        self._calls = queue.SimpleQueue()
        self.start()
        return self

    def __exit__(self, *_):
        self._calls.put(None)
        self.join()

    def run(self):
        for future, function, arguments in iter(self._calls.get, None):
            try:
                future.set_result(function(*arguments))
            except Exception as error:
                future.set_exception(error)

    def run_call(self, function, arguments):
        self._calls.put((future := Future(), function, arguments))
        return future.result()


class History:
    def __init__(self, client, dataset, key, random_generator, threads):
        self.outcomes = collections.Counter()
        self._client, self._dataset, self._key = client, dataset, key
        self._path = f"{dataset}/{key}"
        self._random = random_generator
        self._threads = threads
        self._instances = [fsspec.filesystem("tidepool") for _ in range(2)]
        self._values = collections.defaultdict(list)  # By instance, and of the process under None.
        self._writers = {}  # By element.
        self._elements = itertools.count()
        self._replace_elsewhere(set())

    def _read_stored_elements(self):
        with self._client.open(self._dataset) as version:
            return set(version.read(self._key))

    def _replace_elsewhere(self, elements):
        with self._client.publish(self._dataset, base="latest") as draft:
            draft.write(self._key, bytes(elements))

    def _create_element(self, writer):
        self._writers[element := next(self._elements)] = writer
        return element

    def _read_value(self, instance):
        value = set(instance.cat_file(self._path) if instance else read_url(self._path))
        for scope in {None, id(instance) if instance else None}:
            self._values[scope].append(value)
        return value

    def _write_value(self, instance, value, outcome):
        transaction = fsspec.filesystem("tidepool").transaction
        with (
            contextlib.suppress(ZeroDivisionError),
            contextlib.nullcontext() if outcome == "direct" else transaction,
        ):
            (instance.pipe_file if instance else write_url)(self._path, bytes(value))
            if outcome == "rollback":
                raise ZeroDivisionError

    def _update_in_new_scope(self, element, is_transaction):
        instance = fsspec.filesystem("tidepool")
        with instance.transaction if is_transaction else contextlib.nullcontext():
            instance = None if is_transaction else instance
            self._write_value(instance, self._read_value(instance) | {element}, "direct")

    def run_step(self):
        (thread,) = self._random.choices(self._threads, [6, 2, 1])
        instance = self._random.choice([None, None, *self._instances])
        values = self._values[id(instance) if instance else None] or self._values[None]
        (action,) = self._random.choices(
            ["read", "write", "append", "new_scope", "other_process"], [6, 8, 1, 1, 1]
        )
        stored, element = self._read_stored_elements(), self._create_element(thread)
        if action == "other_process":
            self._replace_elsewhere(stored | {self._create_element(OTHER_PROCESS)})
        elif action == "new_scope":  # The remedy is never refused.
            thread.run_call(self._update_in_new_scope, (element, self._random.random() < 0.5))
            assert self._read_stored_elements() == stored | {element}
        elif action == "append":
            thread.run_call(write_url, (self._path, bytes([element]), "ab"))
        elif action == "read" or not values:
            thread.run_call(self._read_value, (instance,))
        else:
            value = self._random.choice(values) | {element}
            outcome = self._random.choice(["direct", "direct", "commit", "rollback"])
            try:
                thread.run_call(self._write_value, (instance, value, outcome))
            except REFUSALS:
                outcome = "refusal"
            self.outcomes[outcome] += 1
            is_stored = outcome in ("direct", "commit")
            assert self._read_stored_elements() == (value if is_stored else stored)
            if is_stored:
                assert {self._writers[item] for item in stored - value} <= {thread}


@pytest.mark.parametrize("seed", range(8))
def test_write_erases_only_its_writers_own_changes(client, dataset, publish_objects, seed):
    publish_objects({"other": b""}).close()
    random_generator, outcomes = random.Random(seed), collections.Counter()
    with contextlib.ExitStack() as stack:
        threads = [stack.enter_context(WriterThread()) for _ in range(THREAD_COUNT)]
        for index in range(FILE_COUNT):
            history = History(client, dataset, str(index), random_generator, threads)
            for _ in range(STEP_COUNT):
                history.run_step()
            outcomes += history.outcomes
    assert outcomes["refusal"] and outcomes["direct"] + outcomes["commit"]

"""Clients that pause or kill their own process at an exact step, for directed scenarios."""

import contextlib
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import tidepool
from tests.support.trees import KIB, MIB

PUBLISH_STEPS = ["begin", "write", "finish", "during_commit", "commit"]


def read_after_pause(context, dataset):
    """Opens the latest version, stops until SIGCONT, and only then reads it."""
    with context.client.open_version(dataset) as version:
        signal.raise_signal(signal.SIGSTOP)
        version.read_all_objects()


def read_slice_after_pause(context, dataset, offset, length, *node_names):
    """Stops until SIGCONT, and then reads a range of the only object for about 3 s."""
    with context.client.open_version(dataset) as version:
        signal.raise_signal(signal.SIGSTOP)
        (key,) = version.list_objects()
        version.handle.declare_reader_group(node_names)

        def read_chunk(chunk_offset):
            version.read_range(key, chunk_offset, MIB)
            context.wait_interval(0.15)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(read_chunk, range(int(offset), int(offset) + int(length), MIB)))


def publish_with_signal(context, dataset, draft_name, signal_name, signal_step):
    """Raises the signal after `signal_step`, which is one of PUBLISH_STEPS or "none"."""
    signal_number = signal.Signals[signal_name]

    def complete_step(step):
        if step == signal_step:
            signal.raise_signal(signal_number)

    with contextlib.suppress(tidepool.ConflictError):
        draft = context.client.begin_draft(dataset, draft_name)
        complete_step("begin")
        draft.write_objects({"large": 5 * MIB, f"written-before-{signal_step}": KIB})
        complete_step("write")
        draft.write_objects({"small": KIB})
        draft.finish_writer()
        complete_step("finish")
        if signal_step == "during_commit":
            delay_s = context.random.uniform(0, 0.005)
            threading.Timer(delay_s, os.kill, [os.getpid(), signal_number]).start()
        draft.commit_version()
        complete_step("commit")

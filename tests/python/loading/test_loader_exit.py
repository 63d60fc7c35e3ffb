"""A process that ends while a `Loader` reads ahead."""

import subprocess
import sys

from tests.support import formats

PROGRAM = """
import sys, threading, time
from tidepool.loading import Loader, MdsDataset, _threads

_threads._EXIT_TIMEOUT_SECONDS = float(sys.argv[2])
has_started = threading.Event()

def collate_slowly(samples):
    if samples[0]["id"] == 2:
        has_started.set()
        time.sleep(float(sys.argv[3]))
        print("finished")

loader = Loader(MdsDataset(sys.argv[1], shuffle=False), 1, collate_fn=collate_slowly)
next(iter(loader))
has_started.wait()
"""


def run_job(publish_indexed, exit_timeout, collate_seconds):
    version = publish_indexed(formats.create_numbered_objects("mds"), "mds")
    arguments = version.info.path, str(exit_timeout), str(collate_seconds)
    command = [sys.executable, "-c", PROGRAM, *arguments]
    return subprocess.check_output(command, text=True, timeout=120)


def test_exit_waits_for_a_batch_in_progress(publish_indexed):
    """pyarrow and PyTorch abort the process if the interpreter ends a thread within their code."""
    assert run_job(publish_indexed, exit_timeout=100, collate_seconds=1) == "finished\n"


def test_blocked_batch_does_not_block_the_exit(publish_indexed):
    assert run_job(publish_indexed, exit_timeout=0.1, collate_seconds=1000) == ""

"""A worker process, which runs the threads of one workload until SIGTERM."""

import argparse
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from tests.chaos.checker.promises import RECLAMATION_TIMEOUT_S, Promise
from tests.chaos.clients import (
    adapters,
    interfaces,
    interrupted,
    open_loop,
    publishing,
    reading,
    snapshot_rank,
)
from tests.chaos.clients.recorded_client import RecordedClient, retry_call
from tests.chaos.history import Recorder

WORKLOADS = {
    "shard_publisher": [publishing.publish_shards],
    "reader": [
        reading.scan_shards,
        partial(reading.read_pinned_versions, mean_hold_s=0.1),
        partial(reading.read_pinned_versions, mean_hold_s=4),
    ],
    "interfaces": [reading.read_through_gateway, reading.read_through_mount],
    "writer": [
        publishing.publish_versions,
        publishing.publish_checkpoints,
        publishing.delete_versions,
        publishing.change_named_pins,
    ],
    "paused_reader": [interrupted.read_after_pause],
    "slice_reader": [interrupted.read_slice_after_pause],
    "adapter_reader": [adapters.read_after_pause],
    "resuming_s3_reader": [interfaces.resume_download_after_pause],
    "high_rate_reader": [open_loop.read_at_fixed_rate],
    "low_rate_reader": [open_loop.read_at_fixed_rate],
    "interrupted_writer": [interrupted.publish_with_signal],
    "snapshot_rank": [snapshot_rank.run_rank],
    "read_back": [lambda context: reading.read_back_versions(context.client)],
}


@dataclass
class ThreadContext:
    client: RecordedClient
    random: random.Random
    stop_event: threading.Event

    def wait_interval(self, mean_s):
        """Sleeps for a random time. Returns False, at once, if the worker must stop."""
        return not self.stop_event.wait(self.random.uniform(0, 2 * mean_s))


def check_pins_released(client):
    """Runs before the process exits, because its exit would release a leaked pin."""
    deadline = time.monotonic() + RECLAMATION_TIMEOUT_S
    while True:
        pins = retry_call(client.library.list_pins)
        leaked = [pin for pin in pins if pin.holder.endswith(f" pid {os.getpid()}")]
        if not leaked or time.monotonic() > deadline:
            break
        time.sleep(0.5)
    client.recorder.record_assertion(Promise.RECLAMATION, f"{leaked} is empty", not leaked)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", required=True)
    parser.add_argument("--seed", required=True)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--history-dir", type=Path, required=True)
    parser.add_argument("workload", choices=WORKLOADS)
    parser.add_argument("arguments", nargs="*")
    options = parser.parse_args()

    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    worker = f"{options.host}.{options.workload}"
    client = RecordedClient(options.config, Recorder(options.history_dir, worker))

    def run_thread(index, function):
        generator = random.Random(f"{options.seed}/{worker}/{index}")
        function(ThreadContext(client, generator, stop_event), *options.arguments)

    functions = WORKLOADS[options.workload]
    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(run_thread, *entry) for entry in enumerate(functions)]
        # If another thread receives SIGTERM, the handler runs only when this wait returns.
        while wait(futures, timeout=0.2).not_done:
            pass
    for future in futures:
        future.result()
    if options.workload in ("reader", "writer"):
        check_pins_released(client)


if __name__ == "__main__":
    main()

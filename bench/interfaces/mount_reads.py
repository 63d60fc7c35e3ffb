"""Measures one reader of a mount whose data is in the node's memory and not in the page cache.

Usage: ./dev exec python -m bench.interfaces.mount_reads [TIDEPOOL_BINARY...]

Each binary gets its own mount, and the runs alternate between them.
"""

import contextlib
import itertools
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import numpy.typing as npt

from tests.support.cluster import Cluster
from tests.support.trees import KIB, MIB

OBJECT_SIZE = 1024 * MIB
WINDOW_SIZE = 16 * KIB
WINDOW_COUNT = 1000
REPEAT_COUNT = 5

Bytes = npt.NDArray[np.uint8]


def copy_mapping(path: Path, output: Bytes) -> list[slice]:
    """Like the other workloads, it returns the parts of `output` that it has filled."""
    output[:] = np.memmap(path, np.uint8, "r")
    return [slice(0, OBJECT_SIZE)]


def copy_random_windows(path: Path, output: Bytes) -> list[slice]:
    offsets = np.random.default_rng().integers(OBJECT_SIZE - WINDOW_SIZE, size=WINDOW_COUNT)
    windows = [slice(offset, offset + WINDOW_SIZE) for offset in offsets]
    mapping = np.memmap(path, np.uint8, "r")
    for window in windows:
        output[window] = mapping[window]
    return windows


def read_file(path: Path, output: Bytes) -> list[slice]:
    with path.open("rb", buffering=0) as file:
        file.readinto(output.data)
    return [slice(0, OBJECT_SIZE)]


WORKLOADS: list[Callable[[Path, Bytes], list[slice]]] = [
    copy_mapping,
    read_file,
    copy_random_windows,
]


@contextlib.contextmanager
def mount_dataset(binary: str, dataset: str, mountpoint: Path) -> Iterator[Path]:
    mountpoint.mkdir()
    command = [binary, "mount", dataset, str(mountpoint)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout and process.stdout.readline(), f"{command} failed"
            yield mountpoint
        finally:
            process.terminate()


def main() -> None:
    content = np.frombuffer(np.random.default_rng().bytes(OBJECT_SIZE), np.uint8)
    output = np.empty_like(content)
    rates = defaultdict(list)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(directory / "cluster")
        cluster.start("--hosts", 1, "--memory", "2GiB")
        stack.callback(cluster.stop)
        os.environ.update(cluster.environment)
        cluster.publish("weights", {"object": content.data})
        cluster.run("cat", "weights/object")
        paths = {
            binary: stack.enter_context(mount_dataset(binary, "weights", directory / str(index)))
            / "object"
            for index, binary in enumerate(sys.argv[1:] or ["tidepool"])
        }
        for _, workload, binary in itertools.product(range(REPEAT_COUNT), WORKLOADS, paths):
            output.fill(0)
            start_time = time.monotonic()
            parts = workload(paths[binary], output)
            elapsed_s = time.monotonic() - start_time
            assert all(np.array_equal(output[part], content[part]) for part in parts)
            byte_count = sum(part.stop - part.start for part in parts)
            rates[workload.__name__, binary].append(byte_count / MIB / elapsed_s)
            with paths[binary].open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    print(f"{'MiB/s':22}{'median':>8}{'worst':>8}{'best':>8}")
    for (name, binary), values in rates.items():
        figures = (statistics.median(values), min(values), max(values))
        print(f"{name:22}{''.join(f'{figure:8,.0f}' for figure in figures)}  {binary}")


if __name__ == "__main__":
    main()

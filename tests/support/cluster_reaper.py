"""Destroys the clusters of a test process that is killed, since their daemons would outlive it."""

import contextlib
import subprocess
import sys
from pathlib import Path

from tests.support.cluster import Cluster


@contextlib.contextmanager
def run_cluster_reaper(directory):
    """Destroys the clusters below `directory` if this process dies within the block."""
    with subprocess.Popen(
        [sys.executable, "-m", __name__, directory],
        cwd=Path(__file__).parents[2],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    ) as reaper:
        try:
            yield
        finally:
            reaper.kill()


def destroy_clusters(directory):
    for pattern in ("*/cluster.json", "*/*/cluster.json", "*/*/*/cluster.json"):
        for description in directory.glob(pattern):
            with contextlib.suppress(Exception):  # The other clusters must still be destroyed.
                Cluster(description.parent).destroy()


if __name__ == "__main__":
    sys.stdin.read()  # Ends when the test process has.
    destroy_clusters(Path(sys.argv[1]))

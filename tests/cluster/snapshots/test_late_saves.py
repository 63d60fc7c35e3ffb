"""A durable save that the metadata service learns of only after its job has ended."""

import subprocess
import sys
import time

import pytest

JOB = """
import os
import sys
import time
import tidepool
from tidepool.snapshots import SnapshotJob

job = SnapshotJob("model", attempt_token="first", client=tidepool.Client(sys.argv[1]))
assert job.get_state() is None and job.vote(True)
print("joined", flush=True)
sys.stdin.readline()
save = job.begin_save(1, [("weights", 100)], is_durable=True)
save.submit()
time.sleep(3)  # The node takes the part over.
os._exit(0)
"""


@pytest.mark.xfail(raises=AssertionError, reason="the save counts from its first report")
def test_dead_job_does_not_replace_a_later_publish(start_cluster):
    cluster = start_cluster(host_count=1)
    command = [sys.executable, "-c", JOB, cluster.get_client_config(0)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        job.stdout.readline()
        cluster.stop("--only", "meta")
        job.communicate(b"save\n")
    cluster.processes["host-0"].pause()
    cluster.start("--only", "meta")
    cluster.publish("model", {"weights": b"corrected"})

    cluster.processes["host-0"].resume()

    end_time = time.monotonic() + 20
    while time.monotonic() < end_time:
        assert cluster.list_versions("model") == [1]

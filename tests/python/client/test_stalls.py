"""`tidepool stalls` names each kind of injected fault."""

import contextlib
import os
import subprocess
import sys
import time

import pytest

from tests.support.cluster import wait_until
from tests.support.trees import MIB, make_bytes

SHARD = make_bytes(16 * MIB)
JOB = 'run "7" é'
# Each line of the input is a statement.
INTERPRETER = """
import sys, tidepool
from tidepool.snapshots import SnapshotJob
for line in sys.stdin:
    exec(line)
    print("done", flush=True)
"""


class Rank:
    def __init__(self, process):
        self.process = process

    def start(self, statement):
        print(statement, file=self.process.stdin, flush=True)

    def finish(self):
        assert self.process.stdout.readline() == "done\n"

    def run(self, statement):
        self.start(statement)
        self.finish()


@contextlib.contextmanager
def run_rank(cluster):
    environment = os.environ | cluster.environment | {"TIDEPOOL_JOB": JOB}
    with subprocess.Popen(
        [sys.executable, "-c", INTERPRETER],
        env=environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            yield Rank(process)
        finally:
            process.kill()


@contextlib.contextmanager
def keep_paused(processes):
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.pause()
            stack.callback(process.resume)
        yield


def list_stalls(cluster, field="worst_stalls"):
    jobs = cluster.run_json("stalls", JOB, "--rows", 1000)["jobs"]
    return jobs[0][field] if jobs else []


def wait_for_stall(cluster, min_duration_s=0, **expected):
    def find_stall():
        for stall in list_stalls(cluster):
            if expected.items() <= stall.items() and stall["duration_s"] >= min_duration_s:
                return stall
        return None

    try:
        return wait_until(find_stall)
    except AssertionError as error:
        raise AssertionError(f"no stall has {expected}: {list_stalls(cluster)}") from error


@pytest.fixture
def tokens_cluster(start_cluster):
    # Without hedges, a read waits for a silent node until it fails over.
    options = ["--set=meta.absence_timeout=1h", "--set=host.read.hedging=none"]
    cluster = start_cluster(*options, "--set=client.read.hedging=none", host_count=2)
    cluster.publish("tokens", {"shard": SHARD})
    return cluster


@pytest.mark.parametrize(
    ("node", "cause"),
    [("host-1", "silent_peer"), ("regional", "silent_peer"), ("host-0", "host_node")],
)
def test_names_a_paused_node(tokens_cluster, node, cause):
    cluster = tokens_cluster
    with run_rank(cluster) as rank:
        rank.run("version = tidepool.open('tokens'); version.stat('shard')")
        with keep_paused([cluster.processes[node]]):
            rank.run("version.read('shard')")
        wait_for_stall(cluster, cause=cause, server=node, host="host-0", dataset="tokens")


def test_names_the_source_although_the_rank_is_killed_while_it_waits(tokens_cluster):
    cluster = tokens_cluster
    with run_rank(cluster) as rank:
        rank.run("version = tidepool.open('tokens')")
        with keep_paused(cluster.get_processes("source")):
            rank.start("version.read('shard')")
            wait_for_stall(cluster, min_duration_s=5, cause="source")
            rank.process.kill()

    # The other metadata nodes have the record too.
    cluster.get_processes("meta")[0].restart()
    wait_for_stall(cluster, min_duration_s=5, cause="source")
    (job,) = cluster.run_json("stalls", JOB)["jobs"]
    assert job["lost_time_s"]["source"] >= 5
    assert f"{JOB} waited for".encode() in cluster.run("stalls").stdout
    assert cluster.run_json("stalls", "--until", "1h")["jobs"] == []


def test_names_a_slow_peer(start_cluster):
    options = ["--set=host.read.peer_bandwidth=2MiB", "--set=host.read.hedging=none"]
    cluster = start_cluster(*options, "--set=client.read.hedging=none", host_count=2)
    cluster.publish("tokens", {"shard": SHARD})
    assert cluster.run("cat", "tokens/shard", host=1).stdout == SHARD
    with run_rank(cluster) as rank:
        rank.run("tidepool.open('tokens').read('shard')")
        wait_for_stall(cluster, cause="slow_peer", server="host-1")


def test_names_an_outage_of_the_catalog(tokens_cluster):
    cluster = tokens_cluster
    with run_rank(cluster) as rank:
        with keep_paused(cluster.get_processes("etcd")):
            rank.start("version = tidepool.open('tokens')")
            wait_for_stall(cluster, min_duration_s=1, cause="metadata")
        rank.finish()


def test_lists_restarts_and_blocked_saves(tokens_cluster):
    cluster = tokens_cluster
    for token in ("first", "second"):
        with run_rank(cluster) as rank:
            rank.run(f"job = SnapshotJob('model', rank=0, rank_count=1, attempt_token='{token}')")
            rank.run("job.get_state(); assert job.vote(True)")
            if token == "first":
                time.sleep(1)  # Separates the save from the restore.
                rank.run("save = job.begin_save(7, [('data', 4)]); save.write(0, b'data')")
                time.sleep(0.5)
                rank.run("save.submit(); job.wait_for_snapshot()")
            rank.run("job.close()")

    wait_for_stall(cluster, min_duration_s=0.5, cause="save", detail="step 7", dataset="model")
    wait_until(lambda: len(list_stalls(cluster, "restarts")) == 2)
    details = [restart["detail"] for restart in list_stalls(cluster, "restarts")]
    assert details == ["snapshot of step 7", "no state"]


def test_rejects_an_empty_period(cluster):
    assert "--until" in cluster.run("stalls", "--since=1h", "--until=2h", exit_code=2).stderr

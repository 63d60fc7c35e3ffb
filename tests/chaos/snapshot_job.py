"""Launches, kills and pauses the ranks of the job that takes snapshots."""

import asyncio
import contextlib
import random
import signal
import time

from tests.chaos.checker.promises import Promise
from tests.chaos.clients.snapshot_rank import DURABLE_INTERVAL, RANK_COUNT
from tests.chaos.history import History, load_operations

_POLL_INTERVAL_S = 0.2
_MAX_PAUSE_S = 10


class Launch:
    """The processes of one attempt."""

    def __init__(self, cluster, attempt, ranks):
        self.attempt = attempt
        self.ranks = ranks
        self._directory = cluster.directories.history
        self._start_time_ns = time.time_ns()

    def select_successes(self, kind):
        """Returns the successful calls that the ranks have recorded so far."""
        history = History(
            operation
            for path in self._directory.glob("*.snapshot_rank.*.jsonl")
            if int(path.stem.rpartition(".")[2]) > self._start_time_ns
            for operation in load_operations(path)
        )
        calls = history.select_successes(kind)
        return [call for call in calls if call.arguments["attempt"] == self.attempt]

    def is_restored(self):
        votes = self.select_successes("snapshot_vote")
        return sum(vote.result["is_accepted"] for vote in votes) == RANK_COUNT

    async def wait_for_restore(self):
        while not self.is_restored():
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def wait_for_version(self):
        while not self.select_successes("snapshot_wait_version"):
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def wait_for_plain_snapshot(self):
        """Returns when the newest complete snapshot is not a durable save."""
        while True:
            steps = [wait.result["step"] or 0 for wait in self.select_successes("snapshot_wait")]
            if max(steps, default=0) % DURABLE_INTERVAL:
                return
            await asyncio.sleep(_POLL_INTERVAL_S)

    def send_signal(self, signal_number):
        for rank in self.ranks:
            rank.send_signal(signal_number)

    async def kill_ranks(self):
        for rank in self.ranks:
            rank.kill_process()
        await self.wait_for_exit()

    async def wait_for_exit(self):
        await asyncio.gather(*(rank.wait_for_exit() for rank in self.ranks))


class SnapshotJobController:
    """Has its own random generator, so that it does not change the faults of a seed."""

    def __init__(self, cluster):
        self.random = random.Random(f"{cluster.options.seed}/snapshot_job")
        self.hosts = cluster.hosts[:RANK_COUNT]
        self.lock = asyncio.Lock()  # Its holder is the only one to launch or signal ranks.
        self._cluster = cluster
        self._launches = []

    async def launch_attempt(
        self, hosts=None, *, copy_count=2, step_count=0, rejection_probability=0
    ):
        """Returns the Launch of a new attempt on `hosts`. The earlier ones keep running."""
        hosts = hosts or self.hosts
        hosts = self.random.sample(hosts, len(hosts))
        attempt = len(self._launches) + 1
        ranks = [
            self._cluster.create_worker(
                hosts[rank % len(hosts)],
                "snapshot_rank",
                *map(str, (attempt, rank, copy_count, step_count, rejection_probability)),
            )
            for rank in range(RANK_COUNT)
        ]
        self._launches.append(Launch(self._cluster, attempt, ranks))
        for rank in ranks:
            await rank.start_process()
        return self._launches[-1]

    async def relaunch_job(self, hosts=None, **options):
        await self.kill_attempts()
        return await self.launch_attempt(hosts, **options)

    async def kill_attempts(self):
        for launch in self._launches:
            await launch.kill_ranks()

    async def relaunch_periodically(self):
        """Runs beside the faults, so that saves and restores overlap each of them."""
        while True:
            async with self.lock:
                await self._replace_attempt()
            await asyncio.sleep(self.random.uniform(3, 12))

    async def _replace_attempt(self):
        options = {"copy_count": self.random.choice([1, 2, 2, 3]), "rejection_probability": 0.05}
        # A rank that joins only after its pause would fence the successor.
        if self.random.random() < 0.6 or not (self._launches and self._launches[-1].is_restored()):
            await self.relaunch_job(**options)
            return
        predecessor = self._launches[-1]
        predecessor.send_signal(signal.SIGSTOP)
        successor = await self.launch_attempt(**options)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(successor.wait_for_restore(), _MAX_PAUSE_S)
        predecessor.send_signal(signal.SIGCONT)

    @contextlib.asynccontextmanager
    async def keep_stopped(self):
        """No rank runs in this context."""
        async with self.lock:
            await self.kill_attempts()
            yield


async def finish_snapshot_job(cluster):
    """After the faults, an attempt must restore, complete a snapshot, publish and close."""
    job = cluster.snapshot_job
    launch = await job.relaunch_job(step_count=DURABLE_INTERVAL)
    await launch.wait_for_exit()
    is_complete = (
        any(wait.result["step"] for wait in launch.select_successes("snapshot_wait"))
        and len(launch.select_successes("snapshot_wait_version")) == RANK_COUNT
        and len(launch.select_successes("snapshot_close")) == RANK_COUNT
    )
    description = f"attempt {launch.attempt} has a snapshot and a version, and has closed"
    cluster.recorder.record_assertion(Promise.VALID_RUN, description, is_complete)

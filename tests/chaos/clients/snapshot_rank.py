"""One rank of a job that restores a state, and then takes snapshots and durable saves."""

import contextlib
import functools
import itertools
import random
import time

import tidepool
from tests.chaos.history import generate_content, summarize_bytes
from tidepool.snapshots import SnapshotJob

DATASET = "snapshot-job"
RANK_COUNT = 4
DURABLE_INTERVAL = 12
# The steps between a durable save and `wait_for_version`, during which the upload is pending.
_WAIT_DELAY = 2
_RETAINED_VERSION_COUNT = 3
_STEP_DURATION_S = 0.15
_SNAPSHOT_TIMEOUT_S = 2


class FencedError(Exception):
    """A later attempt has begun."""


def run_rank(context, attempt, rank, copy_count, step_count, rejection_probability):
    """A `step_count` of 0 runs until the process is killed or fenced."""
    with contextlib.suppress(FencedError):
        member = RecordedRank(context.client, int(attempt), int(rank), int(copy_count))
        first_step = member.restore_state(float(rejection_probability)) + 1
        for step in itertools.islice(itertools.count(first_step), int(step_count) or None):
            time.sleep(_STEP_DURATION_S)
            member.save_state(step)
            if step % DURABLE_INTERVAL == _WAIT_DELAY:
                member.check_durable_save()
        member.check_durable_save()
        member.close_job()


def _draw_sizes(name, rank):
    generator = random.Random(f"{name}/{rank}")
    (size,) = generator.choices([100, 70_000, 300_000, 4_500_000], weights=[20, 20, 8, 1])
    return {f"{rank}/data": size, f"{rank}/header": 16, f"{rank}/empty": 0}


class RecordedRank:
    """Records each call with `attempt` and `rank`. A state's name is "state-ATTEMPT-STEP"."""

    def __init__(self, client, attempt, rank, copy_count):
        self._client = client
        self._attempt, self._rank = attempt, rank
        self._pending_durable_name = None
        options = {"rank_count": RANK_COUNT, "copy_count": copy_count}
        self._job = self._call_recorded(
            "snapshot_join",
            lambda: SnapshotJob(
                DATASET, attempt_token=f"t{attempt}", rank=rank, client=client.library, **options
            ),
            **options,
        )

    def restore_state(self, rejection_probability):
        """Returns the restored step. Rejects an intact snapshot with `rejection_probability`."""
        generator = random.Random(f"{self._attempt}/{self._rank}")
        while True:
            state = self._call_recorded("snapshot_offer", self._job.get_state, _describe_state)
            is_snapshot = state is not None and not state.version
            is_deliberate = is_snapshot and generator.random() < rejection_probability
            is_loaded = not is_deliberate and (state is None or self._load_state(state))
            if self._call_recorded(
                "snapshot_vote",
                lambda is_loaded=is_loaded: self._job.vote(is_loaded),
                lambda is_accepted: {"is_accepted": is_accepted},
                name=state and state.name,
                is_loaded=is_loaded,
                is_deliberate=is_deliberate,
            ):
                return int(state.name.rpartition("-")[2]) if state else 0

    def save_state(self, step):
        name, is_durable = f"state-{self._attempt}-{step}", step % DURABLE_INTERVAL == 0
        sizes = _draw_sizes(name, self._rank)
        begin_save = functools.partial(
            self._call_recorded,
            "snapshot_begin",
            lambda: self._job.begin_save(step, sizes.items(), name=name, is_durable=is_durable),
            lambda save: {"is_skipped": save is None},
            name=name,
            is_durable=is_durable,
        )
        try:
            save = begin_save()
        except tidepool.ConflictError as error:
            # A clock jump expires the draft of the pending durable save. One call raises that, and
            # `check_durable_save` records it again.
            if not self._pending_durable_name or "after draft_timeout" not in str(error):
                raise
            save = begin_save()
        if save is None:
            return
        for index, (key, size) in enumerate(sizes.items()):
            save.write(index, generate_content(name, key, size))
        arguments = {"name": name, "step": step, "is_durable": is_durable, "sizes": sizes}
        self._call_recorded("snapshot_submit", save.submit, **arguments)
        if is_durable:
            self._pending_durable_name = name
        with contextlib.suppress(tidepool.RetryableError), self._record("snapshot_wait") as result:
            result["step"] = self._job.wait_for_snapshot(_SNAPSHOT_TIMEOUT_S).snapshot_step

    def check_durable_save(self):
        """Waits for the pending durable save. Rank 0 reads its version, and deletes old ones."""
        name, self._pending_durable_name = self._pending_durable_name, None
        if name is None:
            return
        # The checker decides whether an error is valid.
        with contextlib.suppress(tidepool.TidepoolError):
            with self._record("snapshot_wait_version", name=name) as result:
                number = result["version"] = self._job.wait_for_version()
            if self._rank == 0:
                self._client.verify_version(DATASET, number)
                with self._client.open_version(DATASET, number) as version:
                    version.read_all_objects()
                for old in sorted(self._client.list_versions(DATASET))[:-_RETAINED_VERSION_COUNT]:
                    self._client.delete_version(DATASET, old)

    def close_job(self):
        self._call_recorded("snapshot_close", self._job.close)

    def _load_state(self, state):
        """Reads the parts of all ranks. Returns False if a snapshot is unreadable."""
        for part_rank in range(RANK_COUNT):
            while not self._try_to_read_part(state, part_rank):
                if not state.version:
                    return False
                time.sleep(_STEP_DURATION_S)
        return True

    def _try_to_read_part(self, state, part_rank):
        arguments = {"name": state.name, "version": state.version, "part_rank": part_rank}
        try:
            with (
                self._record("snapshot_read", **arguments) as result,
                state.open_part(part_rank, is_shared=self._attempt % 2 == 0) as part,
            ):
                keys = [entry.key for entry in part.list_objects()]
                if state.version:  # It has the objects of all ranks.
                    keys = [key for key in keys if key.startswith(f"{part_rank}/")]
                result.update({key: summarize_bytes(part.read(key)) for key in keys})
        except tidepool.TidepoolError as error:
            if state.version and not isinstance(error, tidepool.RetryableError):
                raise
            return False
        return True

    @contextlib.contextmanager
    def _record(self, kind, **arguments):
        identity = {"dataset": DATASET, "attempt": self._attempt, "rank": self._rank}
        try:
            with self._client.recorder.record_operation(kind, **identity, **arguments) as result:
                yield result
        except tidepool.ConflictError as error:
            if "later attempt" in str(error):
                raise FencedError from error
            raise

    def _call_recorded(self, kind, function, describe_value=lambda _: {}, **arguments):
        """Returns `function()`. Repeats it after a retryable error."""
        while True:
            with contextlib.suppress(tidepool.RetryableError):
                with self._record(kind, **arguments) as result:
                    value = function()
                    result.update(describe_value(value))
                return value
            time.sleep(_STEP_DURATION_S)


def _describe_state(state):
    if state is None:
        return {"name": None, "version": 0}
    return {"name": state.name, "version": state.version, "step": state.step}

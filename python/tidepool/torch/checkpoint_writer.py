"""Saves a `torch.distributed.checkpoint` as one atomically published version."""

import contextlib
import dataclasses
import functools
import os
import pickle
import threading
from typing import Any

from torch.distributed.checkpoint.filesystem import CURRENT_DCP_VERSION, DEFAULT_SUFFIX
from torch.distributed.checkpoint.metadata import Metadata, MetadataIndex, StorageMeta
from torch.distributed.checkpoint.planner import SavePlan, SavePlanner
from torch.distributed.checkpoint.staging import BlockingAsyncStager
from torch.distributed.checkpoint.storage import WriteResult
from torch.futures import Future

from tidepool import _native
from tidepool._checkpoint_baseline import METADATA_KEY
from tidepool._checkpoint_metadata import require_planned_items
from tidepool.client import Client, ConfigPath, connect
from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.records import VersionInfo
from tidepool.torch._checkpoint.calls import (
    VERSION_ATTRIBUTE,
    OrderedWriter,
    SaveCall,
    SaveIdentity,
    current_call,
    take_current_call,
    wait_for_earlier_threads,
)
from tidepool.torch._checkpoint.conflicts import ConflictCheck, record_current_versions
from tidepool.torch._checkpoint.drafts import (
    abort_on_failure,
    commit_draft,
    generate_draft_name,
    resolve_unconfirmed_commit,
)
from tidepool.torch._checkpoint.items import write_items
from tidepool.torch._checkpoint.staging import stage_state_dict

_METADATA_WRITER = "metadata"
# Its `WriteResult` carries a rank's `ConflictError`. No item has a negative offset.
_CONFLICT_INDEX = MetadataIndex("conflict", [-1])


def parse_dataset_name(path: str) -> str:
    parsed = _native.parse_dataset_path(path)
    if parsed.version or parsed.key:
        raise InvalidArgumentError(f"expected a dataset name without version or key, got {path!r}")
    return parsed.dataset


def _get_writer_name(rank: int) -> str:
    return f"rank-{rank:05d}"


class _UploadClient(Client):
    """Its drafts are internal to a save, so they must not hide the version of the same name."""

    _has_visible_drafts = False


@functools.lru_cache(maxsize=4)
def _get_upload_client(shared_client: Client) -> Client:
    """Return a second client, so that uploads do not delay the I/O thread of the job's reads."""
    return _UploadClient(shared_client.config_path)


class CheckpointWriter(OrderedWriter, BlockingAsyncStager):
    """All ranks write to one draft of `dataset`, which the coordinator commits.

    Each save starts a new attempt, so it never contains data of an interrupted one. `draft` is
    recorded in the version's `VersionInfo`. Overlapping saves run in the order of their calls.
    """

    def __init__(
        self, dataset: str, *, draft: str | None = None, config: ConfigPath = None
    ) -> None:
        BlockingAsyncStager.__init__(self)
        self.published: VersionInfo | None = None  # Set on the coordinator by a save.
        self._client = _get_upload_client(connect(config))
        self._dataset = parse_dataset_name(dataset)
        self._draft_name = draft
        # By thread, since an application's own threads may share a writer.
        self._calls: dict[int, SaveCall] = {}
        self._drafts: dict[int, tuple[str, SaveCall]] = {}  # With the handle of each.

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return str(checkpoint_id).startswith("tidepool://")

    def allow_replacement(self) -> None:
        """Let this process's later saves replace every version that the dataset has now.

        Call it at the start of a job that loads no checkpoint from the dataset. Only the
        coordinator's call has an effect.
        """
        record_current_versions(self._client, self._dataset)

    def create_call(self, checkpoint_id: Any, call_number: int) -> SaveCall:
        dataset = self._dataset
        if checkpoint_id:
            dataset = self._dataset = parse_dataset_name(str(checkpoint_id))
        identity = SaveIdentity(dataset, self._draft_name, call_number)
        return SaveCall(identity, self._client.config_path, ConflictCheck(self._client, dataset))

    def stage(self, state_dict: dict[str, Any]) -> dict[str, Any]:
        call = current_call.get()
        with call.defer_errors() if call else contextlib.nullcontext():
            return stage_state_dict(state_dict)
        return {}  # The save raises the deferred error.

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        if checkpoint_id:
            self._dataset = parse_dataset_name(str(checkpoint_id))

    # The first call in a save's first collective.
    def storage_meta(self) -> StorageMeta:
        # The deprecated `dcp.save_state_dict` has no earlier step.
        call = take_current_call() or self.create_call(None, 0)
        wait_for_earlier_threads()
        self.published = None
        call.raise_deferred_error()
        self._calls[threading.get_ident()] = call
        return self._create_storage_meta(call)

    def _create_storage_meta(self, call: SaveCall) -> StorageMeta:
        save_id = call.conflict_check.create_save_id()
        return StorageMeta(checkpoint_id=f"tidepool://{call.identity.dataset}", save_id=save_id)

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        if not kwargs.get("use_collectives", True):
            raise InvalidArgumentError("use_collectives must be True: one rank commits for all")

    def prepare_local_plan(self, plan: SavePlan) -> SavePlan:
        return plan

    def prepare_global_plan(self, plans: list[SavePlan]) -> list[SavePlan]:
        if not all(plan.usable for plan in plans):
            raise InvalidArgumentError(
                "enable_plan_caching must be False: a cached plan refers to an earlier draft"
            )
        call = self._calls[threading.get_ident()]
        dataset, draft_name, _ = call.identity
        resolve_unconfirmed_commit(self._client, dataset, call.unconfirmed_commit)
        if draft_name is None:
            draft_name = generate_draft_name()
        draft = self._client.publish(dataset, draft=draft_name, is_checkpoint=True)
        with abort_on_failure(draft):
            call.conflict_check.require_known_checkpoint()
        self._drafts[threading.get_ident()] = draft.handle, call
        return [
            dataclasses.replace(plan, storage_data=(draft.handle, rank, call.identity))
            for rank, plan in enumerate(plans)
        ]

    def write_data(self, plan: SavePlan, planner: SavePlanner) -> Future[list[WriteResult]]:
        draft_handle, rank, expected_identity = plan.storage_data
        if (identity := self._calls.pop(threading.get_ident()).identity) != expected_identity:
            raise ConflictError(
                f"the ranks are in different saves, {expected_identity} on the coordinator and "
                f"{identity} on rank {rank}: pass the same dataset and draft on every rank, and "
                "after a call that raised on only some ranks, a new process_group"
            )
        try:
            draft = self._client.join_draft(draft_handle, _get_writer_name(rank))
            with abort_on_failure(draft), draft:
                results = write_items(draft, f"__{rank}_0{DEFAULT_SUFFIX}", plan, planner)
        except ConflictError as error:
            # Another rank may have aborted the draft, and its error must be the save's only one.
            # Otherwise `finish` raises this.
            results = [WriteResult(_CONFLICT_INDEX, 0, error)]
        future: Future[list[WriteResult]] = Future()
        future.set_result(results)
        return future

    def finish(self, metadata: Metadata, results: list[list[WriteResult]]) -> None:
        metadata.version = CURRENT_DCP_VERSION
        metadata.storage_data = {
            result.index: result.storage_data for rank_results in results for result in rank_results
        }
        draft_handle, call = self._drafts.pop(threading.get_ident())
        metadata.storage_meta = self._create_storage_meta(call)
        with abort_on_failure(self._client.join_draft(draft_handle, _METADATA_WRITER)) as draft:
            if error := metadata.storage_data.get(_CONFLICT_INDEX):
                raise error
            require_planned_items(metadata)
            draft.write(METADATA_KEY, pickle.dumps(metadata))
            # The delayed commit of a dead job must not become `latest` after its successor's save.
            # The service then also refuses it after a checkpoint of any other format.
            draft.expect_unchanged([METADATA_KEY])
            writers = [_METADATA_WRITER, *map(_get_writer_name, range(len(results)))]
            self.published = published = commit_draft(self._client, draft, writers)
        setattr(metadata, VERSION_ATTRIBUTE, published.number)
        call.conflict_check.record_saved_version(published.number, metadata)

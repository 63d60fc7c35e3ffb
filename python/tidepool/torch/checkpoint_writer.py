"""Saves a `torch.distributed.checkpoint` as one atomically published version."""

import dataclasses
import io
import os
import pickle
from typing import Any

import torch
from torch.distributed.checkpoint.metadata import Metadata
from torch.distributed.checkpoint.planner import SavePlan, SavePlanner
from torch.distributed.checkpoint.storage import StorageWriter, WriteResult
from torch.futures import Future

from tidepool import _native
from tidepool._buffers import BufferLike
from tidepool.client import ConfigPath, connect
from tidepool.errors import InvalidArgumentError
from tidepool.records import VersionInfo
from tidepool.torch._checkpoint_format import METADATA_KEY

_METADATA_WRITER = "metadata"


def _parse_dataset_name(path: str) -> str:
    parsed = _native.parse_dataset_path(path)
    if parsed.version or parsed.key:
        raise InvalidArgumentError(f"expected a dataset name without version or key, got {path!r}")
    return parsed.dataset


def _get_writer_name(rank: int) -> str:
    return f"rank-{rank:05d}"


def _get_item_bytes(data: torch.Tensor | io.BytesIO) -> BufferLike:
    if isinstance(data, io.BytesIO):
        return data.getbuffer()
    return data.detach().cpu().resolve_conj().resolve_neg().contiguous()


class CheckpointWriter(StorageWriter):
    """All ranks write to one draft of `dataset`, which the coordinator commits.

    Each save starts a new attempt, so it never contains data of an interrupted one. `draft` is
    recorded in the version's `VersionInfo`.
    """

    def __init__(
        self, dataset: str, *, draft: str | None = None, config: ConfigPath = None
    ) -> None:
        self.published: VersionInfo | None = None  # Set on the coordinator by a save.
        self._client = connect(config)
        self._dataset = _parse_dataset_name(dataset)
        self._draft_name = draft
        self._draft_handle = ""

    @classmethod
    def validate_checkpoint_id(cls, checkpoint_id: str | os.PathLike[str]) -> bool:
        return str(checkpoint_id).startswith("tidepool://")

    def reset(self, checkpoint_id: str | os.PathLike[str] | None = None) -> None:
        if checkpoint_id:
            self._dataset = _parse_dataset_name(str(checkpoint_id))

    def set_up_storage_writer(self, is_coordinator: bool, *args: Any, **kwargs: Any) -> None:
        if not kwargs.get("use_collectives", True):
            raise InvalidArgumentError("use_collectives must be True: one rank commits for all")
        self.published = None

    def prepare_local_plan(self, plan: SavePlan) -> SavePlan:
        return plan

    def prepare_global_plan(self, plans: list[SavePlan]) -> list[SavePlan]:
        if not all(plan.usable for plan in plans):
            raise InvalidArgumentError(
                "enable_plan_caching must be False: a cached plan refers to an earlier draft"
            )
        draft = self._client.publish(self._dataset, draft=self._draft_name, is_checkpoint=True)
        self._draft_handle = draft.handle
        return [
            dataclasses.replace(plan, storage_data=(self._draft_handle, _get_writer_name(rank)))
            for rank, plan in enumerate(plans)
        ]

    def write_data(self, plan: SavePlan, planner: SavePlanner) -> Future[list[WriteResult]]:
        draft_handle, writer = plan.storage_data
        key = f"{writer}.bin"
        results = []
        with self._client.join_draft(draft_handle, writer) as draft, draft.open(key) as file:
            for item in plan.items:
                offset = file.tell()
                length = file.write(_get_item_bytes(planner.resolve_data(item)))
                results.append(WriteResult(item.index, length, (key, offset, length)))
        future: Future[list[WriteResult]] = Future()
        future.set_result(results)
        return future

    def finish(self, metadata: Metadata, results: list[list[WriteResult]]) -> None:
        metadata.storage_data = {
            result.index: result.storage_data for rank_results in results for result in rank_results
        }
        draft = self._client.join_draft(self._draft_handle, _METADATA_WRITER)
        draft.write(METADATA_KEY, pickle.dumps(metadata))
        writers = [_METADATA_WRITER, *map(_get_writer_name, range(len(results)))]
        self.published = draft.commit(writers)

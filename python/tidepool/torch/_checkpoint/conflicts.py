"""Lets the save of a `CheckpointWriter` replace only a checkpoint in its process's baseline."""

import dataclasses
import os
import uuid

from torch.distributed.checkpoint.metadata import Metadata

from tidepool._checkpoint_baseline import get_process_baseline
from tidepool.client import Client
from tidepool.version import Version

_REMEDY = (
    "To replace it, first call the writer's allow_replacement() on the coordinator, as a job "
    "that loads no checkpoint must do at its start"
)

_process_token = uuid.uuid4()


def record_current_versions(client: Client, dataset: str) -> None:
    """Let the saves that this process calls from now on replace the current versions."""
    baseline = get_process_baseline(client, dataset)
    while not baseline.add_listing(client, dataset):
        continue


def record_loaded_version(version: Version) -> None:
    """Let the saves that this process calls from now on replace `version`."""
    get_process_baseline(version.client, version.dataset).add_version(version)


class ConflictCheck:
    """Compares the process's baseline at a save's call with the versions once its draft exists.

    The commit checks the time after that.
    """

    def __init__(self, client: Client, dataset: str) -> None:
        self._client = client
        self._dataset = dataset
        self._baseline = get_process_baseline(client, dataset)
        self._baseline.is_established = True
        self._baseline_at_call = dataclasses.replace(self._baseline)
        # A forked child has another prefix, and a checkpoint process receives this one.
        self._save_id_prefix = uuid.uuid5(_process_token, str(os.getpid())).hex

    def create_save_id(self) -> str:
        """Return an id by which later saves recognize this one, even if its commit has no reply."""
        return f"{self._save_id_prefix}-{uuid.uuid4().hex}"

    def record_saved_version(self, number: int, metadata: Metadata) -> None:
        """Let the pending and later saves of this process replace the version `number`."""
        save_id = str(metadata.storage_meta.save_id) if metadata.storage_meta else ""
        self._baseline.saved_number, self._baseline.saved_id = number, save_id

    def require_known_checkpoint(self) -> None:
        known = self._baseline_at_call
        if self._baseline.saved_number:
            known.numbers |= {self._baseline.saved_number}
        # An attempt that begins later aborts the draft. One that has a version by now is listed.
        known.require_known_manager(self._client, self._dataset, _REMEDY)
        own_ids = self._save_id_prefix, self._baseline.saved_id
        versions = known.require_known_checkpoint(self._client, self._dataset, _REMEDY, own_ids)
        # Those before a known version become the newest if it is deleted.
        numbers = [info.number for info in versions]
        while numbers and numbers[-1] not in known.numbers:
            numbers.pop()
        self._baseline.numbers |= set(numbers)

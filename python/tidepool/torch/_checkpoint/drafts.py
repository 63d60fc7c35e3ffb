"""Ends the drafts of failed saves, whose blobs would otherwise stay until `draft_timeout`."""

import contextlib
import os
import re
import uuid
from collections.abc import Iterator
from pathlib import Path

from tidepool.client import Client
from tidepool.draft import Draft
from tidepool.errors import RetryableError, TidepoolError
from tidepool.records import VersionInfo

_GENERATED_NAME_PATTERN = re.compile(r"save-[0-9a-f]{32}")

# By configuration and dataset, the draft and writers of a commit whose outcome is unknown.
_unconfirmed_commits: dict[tuple[Path, str], tuple[Draft, list[str]]] = {}
os.register_at_fork(after_in_child=_unconfirmed_commits.clear)


@contextlib.contextmanager
def abort_on_failure(draft: Draft) -> Iterator[Draft]:
    """Abort the attempt for all ranks, since no save is ever continued."""
    try:
        yield draft
    except BaseException:
        draft._abort_after_failure()
        raise


def generate_draft_name() -> str:
    """Return a name by which other processes recognize the draft of a save."""
    return f"save-{uuid.uuid4().hex}"


def commit_draft(client: Client, draft: Draft, writers: list[str]) -> VersionInfo:
    """Commit `draft`, and then abort the other saves' drafts, such as those of killed ranks.

    They can no longer commit: each began before this commit, and expects the metadata that it has
    replaced. Any other draft may have a running writer that can commit.
    """
    superseded_handles = [
        item.handle
        for item in client.list_drafts(draft.dataset)
        if item.handle != draft.handle
        and item.is_checkpoint
        and not item.has_base
        and _GENERATED_NAME_PATTERN.fullmatch(item.name)
    ]
    key = client.config_path, draft.dataset
    _unconfirmed_commits[key] = draft, writers
    published = draft.commit(writers)
    _unconfirmed_commits.pop(key, None)
    for handle in superseded_handles:
        with contextlib.suppress(TidepoolError):  # It has another owner, or has ended.
            client.abort_draft(handle)
    return published


def resolve_unconfirmed_commit(client: Client, dataset: str) -> None:
    """Wait until this process's failed commit is visible or refused.

    If it became visible only after the next draft has begun, that draft would conflict with it.
    """
    key = client.config_path, dataset
    if unconfirmed := _unconfirmed_commits.get(key):
        draft, writers = unconfirmed
        try:
            draft.commit(writers)
        except RetryableError:
            raise
        except TidepoolError:
            pass  # It is aborted or refused.
        _unconfirmed_commits.pop(key, None)

"""Ends the drafts of failed saves, whose blobs would otherwise stay until `draft_timeout`."""

import contextlib
import os
import re
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from tidepool.client import Client
from tidepool.draft import Draft
from tidepool.errors import RetryableError, TidepoolError
from tidepool.records import VersionInfo

_GENERATED_NAME_PATTERN = re.compile(r"save-[0-9a-f]{32}")

# It has no objects, so any process can repeat its finish and commit.
_COMMIT_WRITER = "commit"
# Of an exception, which is all that a checkpoint process returns of a failed save.
COMMIT_ATTRIBUTE = "tidepool_unconfirmed_commit"


class UnconfirmedCommit(NamedTuple):
    """A commit whose outcome is unknown."""

    draft_handle: str
    writers: list[str]


# By configuration and dataset.
unconfirmed_commits: dict[tuple[Path, str], UnconfirmedCommit] = {}
os.register_at_fork(after_in_child=unconfirmed_commits.clear)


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


def _send_commit(client: Client, commit: UnconfirmedCommit) -> VersionInfo:
    return client.join_draft(commit.draft_handle, _COMMIT_WRITER).commit(commit.writers)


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
    draft.finish()
    key = client.config_path, draft.dataset
    unconfirmed_commits[key] = commit = UnconfirmedCommit(draft.handle, writers)
    try:
        published = _send_commit(client, commit)
    except TidepoolError as error:
        setattr(error, COMMIT_ATTRIBUTE, commit)
        raise
    unconfirmed_commits.pop(key, None)
    for handle in superseded_handles:
        with contextlib.suppress(TidepoolError):  # It has another owner, or has ended.
            client.abort_draft(handle)
    return published


def resolve_unconfirmed_commit(
    client: Client, dataset: str, callers_commit: UnconfirmedCommit | None
) -> None:
    """Wait until this process's failed commit, and `callers_commit`, are visible or refused.

    If one became visible only after the next draft has begun, that draft would conflict with it.
    """
    key = client.config_path, dataset
    for commit in filter(None, [callers_commit, unconfirmed_commits.get(key)]):
        try:
            _send_commit(client, commit)
        except RetryableError:
            raise
        except TidepoolError:
            pass  # It is aborted or refused.
    unconfirmed_commits.pop(key, None)

"""Ends the drafts of failed saves, whose blobs would otherwise stay until `draft_timeout`."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from tidepool.client import Client
from tidepool.draft import Draft
from tidepool.errors import RetryableError, TidepoolError
from tidepool.records import VersionInfo
from tidepool.torch._checkpoint_conflicts import ConflictCheck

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


def abort_earlier_drafts(client: Client, dataset: str, conflict_check: ConflictCheck) -> None:
    """Abort the dataset's open checkpoint drafts, such as those of killed ranks.

    Of two overlapping saves only one could commit anyway.
    """
    drafts = [
        item for item in client.list_drafts(dataset) if item.is_checkpoint and not item.has_base
    ]
    if drafts:
        conflict_check.require_known_checkpoint()  # An outdated job must not abort its successor's.
    for draft in drafts:
        with contextlib.suppress(TidepoolError):  # It is committed, or has another owner.
            client.abort_draft(draft.handle)


def commit_draft(client: Client, draft: Draft, writers: list[str]) -> VersionInfo:
    key = client.config_path, draft.dataset
    _unconfirmed_commits[key] = draft, writers
    published = draft.commit(writers)
    _unconfirmed_commits.pop(key, None)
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

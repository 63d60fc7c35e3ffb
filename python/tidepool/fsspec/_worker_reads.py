"""Refuses a worker process the published state of what its submitter sees uncommitted."""

from weakref import WeakKeyDictionary

from tidepool.client import Client
from tidepool.draft import Draft
from tidepool.fsspec._directories import Location
from tidepool.fsspec._worker_processes import DraftToken, Token, list_worker_tokens

_selected_drafts: WeakKeyDictionary[Draft, DraftToken] = WeakKeyDictionary()


def add_selected_draft(draft: Draft) -> None:
    """Record that a path has selected the named `draft`."""
    if draft not in _selected_drafts:
        _selected_drafts[draft] = DraftToken(draft.dataset, draft.name, draft.handle)


def list_draft_tokens() -> list[DraftToken]:
    """Return the tokens of those drafts that accept writes."""
    drafts = filter(None, (reference() for reference in _selected_drafts.keyrefs()))
    return sorted(_selected_drafts[draft] for draft in drafts if draft._is_writable)


class WorkerReadGuard:
    """Checks one instance's reads against the drafts of other processes, until each has ended."""

    def __init__(self) -> None:
        self._ended_tokens: set[tuple[Token, str]] = set()  # With a `Location.root`.

    def check_read(self, client: Client, location: Location, own_tokens: list[Token]) -> bool:
        """Return whether the instance must resolve the version again, as its original has.

        `own_tokens` are those of the drafts during which the instance was pickled or forked.
        """
        is_outdated = False
        for token in {*own_tokens, *list_worker_tokens()}:
            if location.version != token.version or (token, location.root) in self._ended_tokens:
                continue
            if not token.require_visible_key(client, location.dataset, location.key):
                self._ended_tokens.add((token, location.root))
                is_outdated |= token in own_tokens and token.dataset == location.dataset
        return is_outdated

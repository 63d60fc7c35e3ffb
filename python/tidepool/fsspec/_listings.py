"""Listings as reads: a change must not erase a file that a listing has reported as absent.

A listing belongs to the instance or the transaction that has made it, never to the process, and
binds no file to a writer. journal/design/fsspec-one-writer.md gives the reasons.
"""

import bisect
import itertools
import re
from array import array
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import NamedTuple

from fsspec.utils import glob_translate

from tidepool.draft import Draft
from tidepool.errors import ConflictError, InvalidArgumentError, TidepoolError
from tidepool.fsspec._read_set import ABSENT, get_fingerprint
from tidepool.fsspec._unsafe_callers import is_checking_destination
from tidepool.records import ObjectInfo
from tidepool.version import Version

_MAX_LISTINGS_PER_DIRECTORY = 64  # Each read and change below the directory checks all of them.

_sequence_numbers = itertools.count(1)


def list_ancestors(key: str) -> list[str]:
    """Return the root directory "", each other directory above `key`, and `key` itself."""
    names = key.split("/") if key else []
    return ["/".join(names[:count]) for count in range(len(names) + 1)]


def has_directory(version: Version | None, key: str) -> bool:
    if version is None or not key:
        return version is not None
    return bool(next(version.list_pages(f"{key}/", page_size=1)).objects)


class KeyPattern(NamedTuple):
    text: str
    prefix: str
    expression: re.Pattern[str]

    @property
    def is_prefix(self) -> bool:
        """Whether the pattern matches every name that starts with `prefix`."""
        return self.text.removeprefix(self.prefix) in ("*", "**")

    def covers_directory(self, key: str) -> bool:
        """Return whether the directory `key` matches, or can contain a match."""
        is_deeper = "**" in self.text or self.text.count("/") > key.count("/")
        return is_deeper or bool(self.expression.match(key))


def parse_key_pattern(text: str) -> KeyPattern | None:
    """Return None unless `text` has a wildcard."""
    prefix = re.split(r"[*?[]", text, maxsplit=1)[0]
    return None if prefix == text else KeyPattern(text, prefix, re.compile(glob_translate(text)))


class Query(NamedTuple):
    """The keys that one call has asked for."""

    dataset: str
    directory: str
    delimiter: str = ""  # With "/", only the direct entries.
    pattern: KeyPattern | None = None  # Of the glob that has made the call.
    is_lookup: bool = False  # The call has found neither a file nor a directory of this name.
    is_refresh: bool = False  # The call has `refresh=True`.

    @property
    def prefix(self) -> str:
        directory_prefix = f"{self.directory}/".removeprefix("/")
        return max(directory_prefix, self.pattern.prefix if self.pattern else "", key=len)

    def supersedes_query(self, other: "Query") -> bool:
        """Return whether this query covers every key of `other`, which has the same directory."""
        is_complete = not (self.pattern or self.delimiter)
        is_equal = (self.pattern, self.delimiter) == (other.pattern, other.delimiter)
        return is_complete or is_equal or other.is_lookup

    def matches_key(self, key: str) -> bool:
        return not self.pattern or bool(self.pattern.expression.match(key))

    def find_entry_key(self, key: str) -> str | None:
        """Return the entry by which the result would show `key`, which is below `directory`."""
        if not self.matches_key(key):
            return None
        if key == self.directory or not self.delimiter:
            return key
        name_index = len(self.directory) + bool(self.directory)
        return key[:name_index] + key[name_index:].partition("/")[0]

    def list_entries(self, version: Version | None) -> Iterator[ObjectInfo | str]:
        """Yield the objects, and the subdirectories without their delimiter."""
        if version is None:
            return
        if self.directory and self.directory in version:
            yield version.stat(self.directory)
        directories: set[str] = set()  # A recursive glob also returns the matching directories.
        for page in version.list_pages(self.prefix, delimiter=self.delimiter):
            for entry in page.objects:
                if self.matches_key(entry.key):
                    yield entry
                elif not self.delimiter:
                    directories.update(list_ancestors(entry.key)[:-1])
            for key in (prefix[:-1] for prefix in page.common_prefixes):
                if not self.pattern or self.pattern.covers_directory(key):
                    yield key
        yield from sorted(filter(self.matches_key, directories))


class _Listing:
    """The sorted hashes of a result's entries, and of those that a draft's base had in addition."""

    def __init__(self, query: Query, sequence_number: int, keys: Collection[str]) -> None:
        self.query, self.sequence_number = query, sequence_number
        self.key_hashes = _hash_keys(keys)
        self._parent_hashes = _hash_keys(
            {_get_parent(key) for key in keys if query.matches_key(key)}
        )
        self.added_hashes: array[int] | None = None  # At the first change below the directory.
        self._removal_hashes: array[int] | None = None  # At the first removal beside an entry.

    def _hash_added_entries(self, base: Version) -> "array[int]":
        keys = (
            item if isinstance(item, str) else item.key for item in self.query.list_entries(base)
        )
        return _hash_keys(key for key in keys if not _has_key(self.key_hashes, key))

    def compare_entries(self, base: Version) -> None:
        """Find what the result lacks at the first change. Later files can be its workers'."""
        if self.added_hashes is None:
            self.added_hashes = self._hash_added_entries(base)

    def omits_key(self, key: str) -> bool:
        if (entry_key := self.query.find_entry_key(key)) is None:
            return False
        if self.added_hashes is None:
            return not _has_key(self.key_hashes, entry_key)
        return _has_key(self.added_hashes, entry_key)

    def omits_removed_key(self, key: str, base: Version, *, is_zarr_key: bool) -> bool:
        """A compaction writes its output before it removes the directory's files.

        With `is_zarr_key`, the removal writes the fill value, and is checked like a replacement.
        """
        if self.query.is_lookup:  # As after `exists`, a program may remove its workers' files.
            return False
        is_beside_entry = _has_key(self._parent_hashes, _get_parent(key))
        if is_zarr_key or not (is_beside_entry and self.query.matches_key(key)):
            return self.omits_key(key)
        if self._removal_hashes is None:
            self._removal_hashes = self._hash_added_entries(base)
        return _has_key(self._removal_hashes, key)


def _get_parent(key: str) -> str:
    return key.rpartition("/")[0]


def _has_key(key_hashes: "array[int]", key: str) -> bool:
    index = bisect.bisect_left(key_hashes, key_hash := hash(key))
    return key_hash in key_hashes[index : index + 1]


def _hash_keys(keys: Iterable[str]) -> "array[int]":
    return array("q", sorted(map(hash, keys)))


class InstanceListings:
    """The last listing of each directory and pattern, in 8 bytes an entry and without a pin."""

    def __init__(self) -> None:
        self._listings: dict[tuple[str, str], tuple[_Listing, ...]] = {}  # Oldest first.
        self._absent_paths: set[int] = set()  # The hashes of the lookups, which can be numerous.
        self._refused_files: set[tuple[str, str]] = set()

    def _find_listings(self, dataset: str, key: str) -> Iterator[_Listing]:
        for directory in list_ancestors(key) if self._listings or self._absent_paths else ():
            if hash((dataset, directory)) in self._absent_paths:
                yield _Listing(Query(dataset, directory, is_lookup=True), 0, ())
            else:
                yield from self._listings.get((dataset, directory), ())

    def _remove_matching(self, query: Query, is_removed: Callable[[Query], bool]) -> None:
        listings = self._listings.get(query[:2], ())
        if retained := tuple(item for item in listings if not is_removed(item.query)):
            self._listings[query[:2]] = retained
        else:
            self._listings.pop(query[:2], None)
        self._absent_paths.discard(hash(query[:2]))

    def remove_listing(self, query: Query) -> None:
        """Remove the listings that `query` supersedes."""
        self._remove_matching(query, query.supersedes_query)

    def add_listing(self, query: Query, keys: Collection[str]) -> None:
        if keys and is_checking_destination():  # The program does not see that result.
            return
        self.remove_listing(query)
        if query.is_lookup:
            self._absent_paths.add(hash(query[:2]))
        else:
            listing = _Listing(query, next(_sequence_numbers), keys)
            listings = (*self._listings.get(query[:2], ()), listing)
            self._listings[query[:2]] = listings[-_MAX_LISTINGS_PER_DIRECTORY:]

    def add_found_path(self, dataset: str, key: str, *, is_directory: bool) -> None:
        """Forget each listing that the program now knows to be outdated."""
        for listing in self._find_listings(dataset, key):
            query = listing.query
            if is_directory and (key == query.directory or not query.delimiter):  # It is no entry.
                is_outdated = not listing.key_hashes and listing.added_hashes is None
            else:
                is_outdated = listing.omits_key(key)
            if is_outdated and not is_checking_destination():
                self._remove_matching(query, query.__eq__)

    def _compare_listing(self, listing: _Listing, base: Version) -> _Listing:
        listing.compare_entries(base)
        if listing.query.is_lookup:
            if listing.added_hashes:  # In this order, so that other threads find one of the two.
                self._listings[listing.query[:2]] = (listing,)
            self._absent_paths.discard(hash(listing.query[:2]))
        return listing

    def find_omitting_query(
        self,
        dataset: str,
        key: str,
        get_base: Callable[[], Version],
        *,
        is_removal: bool,
        is_zarr_key: bool,
    ) -> Query | None:
        """Return the query whose result omitted `key`, if a draft with that base has the file."""
        listings = [
            self._compare_listing(item, get_base()) for item in self._find_listings(dataset, key)
        ]
        refreshed_directory = None  # It supersedes the older listings of itself and its ancestors.
        for listing in sorted(listings, key=lambda item: item.sequence_number, reverse=True):
            directory = listing.query.directory
            if refreshed_directory is not None and len(directory) <= len(refreshed_directory):
                continue
            if is_removal:
                is_omitted = listing.omits_removed_key(key, get_base(), is_zarr_key=is_zarr_key)
            else:
                is_omitted = listing.omits_key(key)
            if is_omitted:
                return listing.query if key in get_base() else None
            if listing.query.find_entry_key(key) == key:
                break
            if listing.query.is_refresh:
                refreshed_directory = directory
        return None

    def create_refusal(self, dataset: str, key: str) -> TidepoolError:
        """As for a read, the second error is one that ends a retry loop."""
        is_retry = (dataset, key) in self._refused_files
        self._refused_files.add((dataset, key))
        return (InvalidArgumentError if is_retry else ConflictError)(
            f"another process has created {key!r} of dataset {dataset!r}, which this instance's "
            "listing did not show: list that file's directory with refresh=True, or use a new "
            "instance, `fsspec.filesystem('tidepool')`"
        )


class TransactionListings:
    """A transaction's listings before its draft, which must agree with that draft's base."""

    def __init__(self) -> None:
        self._queries: set[tuple[Query, int]] = set()  # With 0 if the dataset did not exist.
        self._versions: dict[tuple[str, int], Version | None] = {}

    def add_listing(self, query: Query, version: Version | None) -> None:
        number = 0 if version is None or query.is_lookup else version.number
        self._versions.setdefault((query.dataset, number), version if number else None)
        self._queries.add((query, number))

    def expect_unchanged(
        self, draft: Draft, base: Version | None, changed_keys: Iterable[str]
    ) -> None:
        """Raise if a listing differs in `base`, and make `draft` conflict with a later change."""
        queries = [item for item in self._queries.copy() if item[0].dataset == draft.dataset]
        # Independent writers each find their common directory absent, and then add distinct files.
        absent_paths = {query.directory for query, _ in queries if query.is_lookup}
        for key in changed_keys if absent_paths else ():
            is_looked_up = not absent_paths.isdisjoint(list_ancestors(key))
            if is_looked_up and get_fingerprint(base, key) != ABSENT:
                raise _create_conflict(draft.dataset, key)
        partly_expected = []
        for query, number in queries:
            if query.is_lookup:
                continue
            _require_equal_entries(query, self._versions[query.dataset, number], base)
            is_prefix = not query.pattern or query.pattern.is_prefix
            entries = list(query.list_entries(base)) if query.delimiter or not is_prefix else []
            objects = [entry for entry in entries if not isinstance(entry, str)]
            if is_prefix and len(objects) == len(entries):
                draft.expect_unchanged(prefixes=[query.prefix])
            else:  # The prefix would also cover the files of subdirectories, or unmatched ones.
                draft.expect_unchanged(entry.key for entry in objects)
                partly_expected.append(query)
        if partly_expected:
            with draft._client._open_version(draft.dataset) as latest:
                for query in partly_expected:
                    _require_equal_entries(query, base, latest)


def _require_equal_entries(query: Query, old: Version | None, new: Version | None) -> None:
    pairs = itertools.zip_longest(query.list_entries(old), query.list_entries(new))
    if any(old_entry != new_entry for old_entry, new_entry in pairs):
        raise _create_conflict(query.dataset, query.prefix)


def _create_conflict(dataset: str, path: str) -> ConflictError:
    return ConflictError(
        f"{path!r} of dataset {dataset!r} has changed since the transaction listed it: repeat the "
        "transaction"
    )

"""The content that was read from each file, which a later change of the file expects.

A written value can derive from any earlier read, so a repeated read does not replace the first.
Only a write or a reported conflict ends a read. journal/fsspec-conflicts.md gives the reasons.
"""

import collections
import contextlib
import math
import os
import re
import struct
import threading
from pathlib import Path, PurePosixPath
from typing import Literal, NamedTuple
from weakref import WeakKeyDictionary

from tidepool._delegation import install_thread_hooks, sequence_numbers
from tidepool.client import connect
from tidepool.errors import ConflictError, InvalidArgumentError, NotFoundError
from tidepool.fsspec._caller import (
    Caller,
    Submission,
    find_io_work_item,
    find_submission,
    get_creator,
    get_sequential_caller,
    get_start_number,
    is_delegated_by_task,
    is_native_thread,
)
from tidepool.version import Version

type FileId = tuple[Path, str, str]  # A client's resolved configuration, a dataset and a key.
# An "indirect" change removes a file with its directory, or as the source of a rename.
type ChangeMode = Literal["derived", "removal", "indirect", "append", "independent"]

# A fingerprint is the hash of a file's size and checksum, or one of these values.
UNREAD = 0
ABSENT = 1  # A read found no file.
_NOT_FOUND = 2  # `exists` found no file.
_MIXED = 3  # Reads found different contents.
UNKNOWN = 4  # A cache has served a file without its checksum.

# A reader or writer is a `Caller.id`, or one of these values.
_NO_CALLER = 0
_SEVERAL_CALLERS = -1

_BUCKET_COUNT = 1 << 14  # Keeps the search of a bucket short with tens of millions of files.
_HASH_SIZE = 8
_RECENT_CONFLICT_COUNT = 1024
_RECENT_READ_COUNT = 1024
_RECORD_FORMAT = struct.Struct("4q")
_ZARR_METADATA_NAMES = ("zarr.json", ".zarray", ".zattrs")

# By dataset, the sequence numbers of the last conflicts.
_recent_conflicts: dict[str, collections.deque[int]] = collections.defaultdict(
    lambda: collections.deque(maxlen=_RECENT_CONFLICT_COUNT)
)
# By configuration and dataset, the key, fingerprint and latest number of the last reads by number.
_recent_numbered_reads: dict[tuple[Path, str], collections.deque[tuple[str, int, int]]] = (
    collections.defaultdict(lambda: collections.deque(maxlen=_RECENT_READ_COUNT))
)
# By file and version number, the last results of `_fetch_past_fingerprints`.
_past_fingerprints: collections.OrderedDict[tuple[FileId, int], int] = collections.OrderedDict()
_lock = threading.RLock()
os.register_at_fork(
    before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release
)


def get_fingerprint(version: Version | None, key: str) -> int:
    try:
        entry = version.stat(key) if version else None
    except NotFoundError:
        return ABSENT
    return hash((entry.size, entry.checksum)) if entry else ABSENT


def parse_etag(etag: str) -> int:
    """Return the fingerprint of a file with the `ETag` of `info`."""
    match = re.fullmatch(r'"([0-9a-f]+)-([0-9]+)"', etag)
    return hash((int(match[2]), int(match[1], 16))) if match else UNKNOWN


def _fetch_past_fingerprints(
    dataset_id: tuple[Path, str], reads: list[tuple[str, int]]
) -> list[int]:
    """For each key and number, return the fingerprint in the last retained version up to it.

    It is `UNREAD` without such a version. Each version is opened once.
    """
    lookups = [((*dataset_id, key), latest_number) for key, latest_number in reads]
    with _lock:
        results = {item: _past_fingerprints[item] for item in lookups if item in _past_fingerprints}
    if misses := [item for item in lookups if item not in results]:
        client = connect(dataset_id[0])
        versions = []
        with contextlib.suppress(NotFoundError):
            versions = client.list_versions(dataset_id[1])[::-1]
        misses_by_version = collections.defaultdict(list)
        for file_id, latest_number in misses:
            if path := next((info.path for info in versions if info.number <= latest_number), None):
                misses_by_version[path].append((file_id, latest_number))
        for path, version_misses in misses_by_version.items():
            with contextlib.suppress(NotFoundError), client._open_version(path) as version:
                for file_id, latest_number in version_misses:
                    results[file_id, latest_number] = get_fingerprint(version, file_id[2])
        with _lock:
            _past_fingerprints.update({item: results.get(item, UNREAD) for item in misses})
            while len(_past_fingerprints) > _RECENT_READ_COUNT:
                _past_fingerprints.popitem(last=False)
    return [results.get(item, UNREAD) for item in lookups]


def cache_past_fingerprints(dataset_id: tuple[Path, str], preview: Version) -> None:
    """Look up what recent reads by number expect, before a commit's retention deletes it."""
    with _lock:
        reads = list(_recent_numbered_reads.pop(dataset_id, ()))
    changed_reads = [
        (key, latest_number)
        for key, fingerprint, latest_number in reads
        if get_fingerprint(preview, key) != fingerprint
    ]
    _fetch_past_fingerprints(dataset_id, changed_reads)


def create_conflict_error(file_id: FileId) -> ConflictError:
    _, dataset, key = file_id
    return ConflictError(
        f"{key!r} of dataset {dataset!r} has changed since it was first read: read it again from "
        "the latest version, in the thread or task that writes it, and repeat the change"
    )


def record_conflict(dataset: str, callers: set[Caller]) -> None:
    """Let the next reads of `callers` replace their earlier ones, after a failed change."""
    with _lock:
        _recent_conflicts[dataset].append(number := next(sequence_numbers))
        for caller in callers:
            caller.last_conflicts[dataset] = number


def _is_retry(caller: Caller, dataset: str, event_number: int) -> bool:
    """Return whether `caller` has had a conflict since `event_number`, or has started after one."""
    if event_number < caller.last_conflicts.get(dataset, 0):
        return True
    conflicts = [number for number in _recent_conflicts[dataset] if number > event_number]
    return bool(conflicts) and conflicts[0] < get_start_number(caller)


class _Record(NamedTuple):
    fingerprint: int = UNREAD
    sequence_number: int = 0  # Of the first read, or of the last write.
    reader: int = _NO_CALLER  # No caller once the reader itself has written the file.
    writer: int = _NO_CALLER  # The last caller that has written it since another one's read.

    def matches(self, fingerprint: int) -> bool:
        expected = ABSENT if self.fingerprint == _NOT_FOUND else self.fingerprint
        return expected in (UNREAD, fingerprint)


class _RecordTable:
    """Maps each file to a record in 40 bytes, because forgetting a read loses an update."""

    def __init__(self) -> None:
        self._buckets: dict[int, bytearray] = {}  # Each record follows its file's hash.

    def __getitem__(self, file_id: FileId) -> _Record:
        file_hash = hash(file_id)
        bucket = self._buckets.get(file_hash % _BUCKET_COUNT, b"")
        if (offset := bucket.find(file_hash.to_bytes(_HASH_SIZE, signed=True))) < 0:
            return _Record()
        return _Record(*_RECORD_FORMAT.unpack_from(bucket, offset + _HASH_SIZE))

    def __setitem__(self, file_id: FileId, record: _Record) -> None:
        file_hash = hash(file_id)
        bucket = self._buckets.setdefault(file_hash % _BUCKET_COUNT, bytearray())
        entry = file_hash.to_bytes(_HASH_SIZE, signed=True) + _RECORD_FORMAT.pack(*record)
        if (offset := bucket.find(entry[:_HASH_SIZE])) < 0:
            bucket += entry
        else:
            bucket[offset : offset + len(entry)] = entry


class _NumberedRead(NamedTuple):
    """The first read of a file by version number. The file may have changed before it."""

    fingerprint: int
    sequence_number: int
    reader: int
    latest_number: int  # The changes up to this version precede the read, and may be replaced.


class LastReads:
    """The state in which each caller has last seen each file. Requires a lock."""

    def __init__(self) -> None:
        self._tables: WeakKeyDictionary[Caller, tuple[_RecordTable, _RecordTable]] = (
            WeakKeyDictionary()
        )

    def _get_tables(self, access: "FileAccess") -> tuple[_RecordTable, _RecordTable]:
        """Return the reads of the last call, and those of the zarr call before it."""
        caller = access.zarr_call.submitter if access.zarr_call else access.process_caller
        return self._tables.setdefault(caller, (_RecordTable(), _RecordTable()))

    def add_read(self, access: "FileAccess", state: int) -> None:
        last, previous = self._get_tables(access)
        call_id = access.zarr_call.id if access.zarr_call else _NO_CALLER
        record = last[access.file_id]
        if call_id and record.fingerprint != UNREAD and record.reader != call_id:
            previous[access.file_id] = record
        last[access.file_id] = _Record(state, reader=call_id)

    def list_states(self, access: "FileAccess") -> set[int]:
        """Return the states that a write by `access` derives from."""
        last, previous = (table[access.file_id] for table in self._get_tables(access))
        # An assignment reads a partial chunk, and its value derives from the read before that.
        is_same_call = access.zarr_call and access.zarr_call.id == last.reader
        return {last.fingerprint, previous.fingerprint if is_same_call else UNREAD} - {UNREAD}

    def replace_reads(self, access: "FileAccess", state: int) -> None:
        for table, new_state in zip(self._get_tables(access), (state, UNREAD), strict=True):
            if table[access.file_id].fingerprint != UNREAD:
                table[access.file_id] = _Record(new_state)


class _WorkItemReads:
    """Reads by several work items of one thread can yield several values, so only one may write."""

    def __init__(self) -> None:
        self._records = _RecordTable()

    def add_read(self, item: Caller, file_id: FileId) -> None:
        record = self._records[file_id]
        is_only_reader = record.writer or record.reader in (_NO_CALLER, item.id)
        self._records[file_id] = _Record(reader=item.id if is_only_reader else _SEVERAL_CALLERS)

    def add_write(self, item: Caller, file_id: FileId) -> None:
        if (record := self._records[file_id]).reader:
            self._records[file_id] = record._replace(writer=item.id)

    def require_first_writer(self, item: Caller, file_id: FileId) -> None:
        record = self._records[file_id]
        if record.reader == _SEVERAL_CALLERS and record.writer not in (_NO_CALLER, item.id):
            raise create_conflict_error(file_id)


class _ReadSet:
    """The reads through one instance, or through all, in total and by caller. Requires `_lock`."""

    def __init__(self) -> None:
        self.totals = _RecordTable()
        self._callers: WeakKeyDictionary[Caller, _RecordTable] = WeakKeyDictionary()
        self._refused_files: dict[FileId, int] = {}  # The sequence number of the first refusal.
        self.numbered_totals = _RecordTable()  # Each record is a `_NumberedRead`.
        self._numbered_reads: WeakKeyDictionary[Caller, _RecordTable] = WeakKeyDictionary()

    def get_numbered_tables(self, caller: Caller) -> tuple[_RecordTable, _RecordTable]:
        return self._numbered_reads.setdefault(caller, _RecordTable()), self.numbered_totals

    def add_numbered_read(
        self, caller: Caller, file_id: FileId, fingerprint: int, latest_number: int
    ) -> None:
        self._end_retried_numbered_reads(caller, file_id)
        for records in self.get_numbered_tables(caller):
            first = records[file_id]
            if first.fingerprint == UNREAD:
                read = _NumberedRead(fingerprint, next(sequence_numbers), caller.id, latest_number)
                records[file_id] = _Record(*read)
            elif first.fingerprint != fingerprint:
                records[file_id] = first._replace(fingerprint=_MIXED)

    def _end_retried_numbered_reads(self, caller: Caller, file_id: FileId) -> None:
        if conflict_number := caller.last_conflicts.get(file_id[1]):
            self._end_numbered_reads(caller, file_id, conflict_number)

    def _end_numbered_reads(self, caller: Caller, file_id: FileId, end_number: float) -> None:
        """End the reads by number from before the sequence number `end_number`."""
        for records in self.get_numbered_tables(caller):
            record = records[file_id]
            if record.fingerprint != UNREAD and record.sequence_number < end_number:
                records[file_id] = _Record()

    def get_records(self, caller: Caller) -> _RecordTable:
        return self._callers.setdefault(caller, _RecordTable())

    def _has_ended_reads(self, total: _Record, caller: Caller) -> bool:
        """Return whether a write has ended the reads of `total`, for a new read by `caller`."""
        is_new_content = total.reader == caller.id or total.fingerprint == ABSENT
        return total.reader == _NO_CALLER or (is_new_content and bool(total.writer))

    def _allows_writer(self, total: _Record, caller: Caller) -> bool:
        """Return whether `caller`, which has not read the file, may replace the last write."""
        return not total.writer

    def _is_forgotten(self, total: _Record, fingerprint: int) -> bool:
        """Return whether writing `fingerprint` leaves no expectation from other callers' reads."""
        return False

    def is_own_content(self, caller: Caller, file_id: FileId, fingerprint: int) -> bool:
        """Return whether `caller` may replace `fingerprint` despite the reads of other callers."""
        return False

    def add_read(
        self, caller: Caller, file_id: FileId, fingerprint: int, *, is_first: bool = False
    ) -> bool:
        """Record a read, and return whether it agrees with every unended one of `caller`.

        `is_first` ends those reads.
        """
        self._end_retried_numbered_reads(caller, file_id)
        if fingerprint != _NOT_FOUND:
            self.end_lookup(caller, file_id)
        records = self.get_records(caller)
        own, total = records[file_id], self.totals[file_id]
        has_ended_reads = self._has_ended_reads(total, caller)
        is_only_reader = total.reader == caller.id
        is_first |= (
            own.reader == _NO_CALLER
            or own.sequence_number < caller.last_conflicts.get(file_id[1], 0)
            or (has_ended_reads and is_only_reader)
        )
        read = _Record(fingerprint, next(sequence_numbers), caller.id)
        records[file_id] = own = read if is_first else _merge_reads(own, read)
        is_only_read = has_ended_reads or (is_first and is_only_reader)
        self.totals[file_id] = read if is_only_read else _merge_reads(total, read)
        return own.fingerprint != _MIXED

    def end_lookup(self, caller: Caller, file_id: FileId) -> None:
        """Forget that `exists` has not found the file, which `caller` may have polled for."""
        for records in (self.get_records(caller), self.totals):
            record = records[file_id]
            if record.fingerprint == _NOT_FOUND and record.reader == caller.id:
                records[file_id] = _Record()

    def require_current(
        self, caller: Caller, file_id: FileId, fingerprint: int, mode: ChangeMode
    ) -> None:
        """Refuse a change that may derive from other content than that of `fingerprint`."""
        _, dataset, key = file_id
        own, total = self.get_records(caller)[file_id], self.totals[file_id]
        if mode == "indirect":  # It derives from a listing, and not from an earlier `exists`.
            own, total = (
                _Record() if item.fingerprint == _NOT_FOUND else item for item in (own, total)
            )
        if self.is_own_content(caller, file_id, fingerprint):
            total = _Record()
        if own.fingerprint != UNREAD:
            # Idle readers never read again, so they fail only the first attempt.
            is_accepted = total.matches(fingerprint) or _is_retry(
                caller, dataset, total.sequence_number
            )
            if not (own.matches(fingerprint) and is_accepted):
                raise create_conflict_error(file_id)
        elif not (
            total.matches(fingerprint)
            and (mode == "indirect" or self._allows_writer(total, caller))
        ):
            # A loop that retries each conflict would never end.
            refusal_number = self._refused_files.setdefault(file_id, next(sequence_numbers))
            is_repeated = _is_retry(caller, dataset, refusal_number)
            error_type = InvalidArgumentError if is_repeated else ConflictError
            raise error_type(
                f"{key!r} of dataset {dataset!r} has changed since another thread or task read "
                "it: read it again in the thread or task that writes it, or use a new instance "
                "of the file system for each read and its write"
            )

    def add_write(self, caller: Caller, file_id: FileId, fingerprint: int) -> None:
        """Replace a read by its modification, from which zarr, for one, derives the next."""
        self._refused_files.pop(file_id, None)
        self._end_numbered_reads(caller, file_id, math.inf)
        written = _Record(fingerprint, next(sequence_numbers))
        for records in (self.get_records(caller), self.totals):
            record = records[file_id]
            if record.fingerprint == UNREAD:
                continue
            if record.reader in (_NO_CALLER, caller.id):
                is_modified = fingerprint != ABSENT and record.fingerprint != _NOT_FOUND
                records[file_id] = written if is_modified else _Record()
            elif fingerprint == UNREAD or self._is_forgotten(record, fingerprint):
                records[file_id] = _Record()
            else:
                records[file_id] = written._replace(reader=record.reader, writer=caller.id)


def _merge_reads(first: _Record, second: _Record) -> _Record:
    fingerprints = {first.fingerprint, second.fingerprint}
    is_equal = len(fingerprints) == 1 or fingerprints == {ABSENT, _NOT_FOUND}
    return first._replace(
        fingerprint=min(fingerprints) if is_equal else _MIXED,
        reader=first.reader if first.reader == second.reader else _SEVERAL_CALLERS,
    )


class _ProcessReadSet(_ReadSet):
    """No program can replace this set, so any caller's write ends the read of a single reader.

    A job can therefore load a file in one thread, and then save it repeatedly in others, each of
    which starts after the previous save.
    """

    def __init__(self) -> None:
        super().__init__()
        self.last_writes = _RecordTable()
        self.last_assignments = _RecordTable()  # Of zarr chunks, whose writer is the submitter.
        self._work_items: WeakKeyDictionary[Caller, _WorkItemReads] = WeakKeyDictionary()
        self._origins: WeakKeyDictionary[Caller, _RecordTable] = WeakKeyDictionary()

    def _has_ended_reads(self, total: _Record, caller: Caller) -> bool:
        is_written = total.reader != _SEVERAL_CALLERS and bool(total.writer)
        return total.reader == _NO_CALLER or is_written

    def _allows_writer(self, total: _Record, caller: Caller) -> bool:
        if total.writer in (_NO_CALLER, caller.id):
            return True
        # Concurrent writers can each have a value from the one read.
        return total.reader != _SEVERAL_CALLERS and total.sequence_number < get_start_number(caller)

    def _is_forgotten(self, total: _Record, fingerprint: int) -> bool:
        is_one_lookup = total.fingerprint == _NOT_FOUND and total.reader != _SEVERAL_CALLERS
        return fingerprint == ABSENT or is_one_lookup

    def is_own_content(self, caller: Caller, file_id: FileId, fingerprint: int) -> bool:
        return self.last_writes[file_id] == _Record(fingerprint, writer=caller.id)

    def get_origin_records(self, caller: Caller) -> _RecordTable:
        """Return the last reads of the task or pool thread that `caller` belongs to."""
        return self._origins.setdefault(caller.origin or caller, _RecordTable())

    def get_work_item_reads(self, caller: Caller) -> _WorkItemReads:
        return self._work_items.setdefault(caller, _WorkItemReads())

    def end_all_lookups(self, file_id: FileId) -> None:
        if self.totals[file_id].fingerprint == _NOT_FOUND:
            self.totals[file_id] = _Record()


_process_reads = _ProcessReadSet()


class InstanceReads:
    """The reads through one file system instance."""

    def __init__(self) -> None:
        install_thread_hooks()
        self.id = next(sequence_numbers)
        self.read_set = _ReadSet()
        self.chunk_reads = LastReads()  # Of the threads that share a zarr array.
        # An array keeps its metadata after creating it, and in pickled copies.
        self.zarr_metadata: set[FileId] = set()
        # Libraries create an instance for a URL in the caller's thread, and use it in their own.
        self._creator = get_creator()

    def add_zarr_metadata(self, file_ids: list[FileId]) -> None:
        """Remember those of `file_ids` that are zarr metadata."""
        for file_id in file_ids:
            if file_id[2].rpartition("/")[2] in _ZARR_METADATA_NAMES:
                self.zarr_metadata.add(file_id)

    def get_access(self, file_id: FileId) -> "FileAccess":
        self.add_zarr_metadata([file_id])
        # zarr makes each call in a new task, so no such caller could ever repeat its read.
        if self.is_in_zarr_store(file_id) and is_delegated_by_task():
            # The threads that share an array also share its copy of the metadata.
            zarr_call = None if file_id in self.zarr_metadata else find_submission()
            return FileAccess(self, file_id, self._creator, self._creator, zarr_call)
        caller = get_sequential_caller()
        process_caller = self._creator if is_native_thread() else caller
        return FileAccess(self, file_id, caller, process_caller, io_work_item=find_io_work_item())

    def is_in_zarr_store(self, file_id: FileId) -> bool:
        return bool(self.zarr_metadata) and any(
            (*file_id[:2], str(directory / name)) in self.zarr_metadata
            for directory in PurePosixPath(file_id[2]).parents
            for name in _ZARR_METADATA_NAMES
        )

    def export_zarr_metadata(self) -> dict[FileId, int]:
        with _lock:
            totals = self.read_set.totals
            return {file_id: totals[file_id].fingerprint for file_id in sorted(self.zarr_metadata)}

    def import_zarr_metadata(self, fingerprints: dict[FileId, int]) -> None:
        self.zarr_metadata.update(fingerprints)
        with _lock:
            for file_id, fingerprint in fingerprints.items():
                if fingerprint != UNREAD:
                    self.read_set.add_read(self._creator, file_id, fingerprint)


class FileAccess(NamedTuple):
    """One caller's use of one file through one instance."""

    instance: InstanceReads
    file_id: FileId
    caller: Caller
    process_caller: Caller  # The caller that other instances attribute the access to.
    zarr_call: Submission | None = None  # For a chunk.
    io_work_item: Caller | None = None

    @property
    def callers(self) -> set[Caller]:
        return {self.caller, self.process_caller}

    def add_read(self, fingerprint: int) -> None:
        with _lock:
            origin_records = _process_reads.get_origin_records(self.process_caller)
            origin_records[self.file_id] = _Record(
                UNREAD if fingerprint == _NOT_FOUND else fingerprint
            )
            # The caller's write through another instance also ends its reads through this one.
            is_first = _process_reads.add_read(self.process_caller, self.file_id, fingerprint)
            is_first &= not self._is_zarr_chunk()  # Several threads' arrays can have one creator.
            is_first |= self._is_own_assignment(fingerprint)
            self.instance.read_set.add_read(
                self.caller, self.file_id, fingerprint, is_first=is_first
            )
            if self.io_work_item and fingerprint != _NOT_FOUND:
                item_reads = _process_reads.get_work_item_reads(self.caller)
                item_reads.add_read(self.io_work_item, self.file_id)
            if self.zarr_call and fingerprint != _NOT_FOUND:
                self.instance.chunk_reads.add_read(self, fingerprint)

    def add_numbered_read(self, fingerprint: int, latest_number: int) -> None:
        """Make a change expect `fingerprint`, or what version `latest_number` holds."""
        with _lock:
            if _process_reads.numbered_totals[self.file_id].fingerprint == UNREAD:
                read = self.file_id[2], fingerprint, latest_number
                _recent_numbered_reads[self.file_id[:2]].append(read)
            for read_set, caller in self._list_read_sets():
                read_set.add_numbered_read(caller, self.file_id, fingerprint, latest_number)

    def _list_read_sets(self) -> list[tuple[_ReadSet, Caller]]:
        return [(self.instance.read_set, self.caller), (_process_reads, self.process_caller)]

    def add_lookup(self, *, is_found: bool) -> None:
        """Make the next write of a file that was not found expect its absence."""
        if not is_found:
            self.add_read(_NOT_FOUND)
            return
        with _lock:
            _process_reads.end_lookup(self.process_caller, self.file_id)
            _process_reads.end_all_lookups(self.file_id)
            self.instance.read_set.end_lookup(self.caller, self.file_id)

    def _list_records(self) -> list[_Record]:
        with _lock:
            return [
                records[self.file_id]
                for read_set, caller in self._list_read_sets()
                for records in (
                    read_set.totals,
                    read_set.get_records(caller),
                    *read_set.get_numbered_tables(caller),
                )
            ]

    def has_own_read(self) -> bool:
        """Return whether the caller itself has read the file from `latest`, and not written it."""
        with _lock:
            if self.zarr_call:
                return bool(self.instance.chunk_reads.list_states(self))
            record = _process_reads.get_records(self.process_caller)[self.file_id]
            return record.reader != _NO_CALLER and record.fingerprint != _NOT_FOUND

    def has_earlier_reads(self) -> tuple[bool, bool]:
        """Return whether the caller has an unended read through this instance, and through any."""
        with _lock:
            instance_result, process_result = (
                any(
                    record.reader != _NO_CALLER and record.fingerprint != _NOT_FOUND
                    for record in (
                        read_set.get_records(caller)[self.file_id],
                        read_set.get_numbered_tables(caller)[0][self.file_id],
                    )
                )
                for read_set, caller in self._list_read_sets()
            )
        return instance_result, process_result

    def has_own_expectation(self) -> bool:
        """Return whether the caller has read the file by number, or has not found it."""
        with _lock:
            record = _process_reads.get_records(self.process_caller)[self.file_id]
            numbered_read = _process_reads.get_numbered_tables(self.process_caller)[0][self.file_id]
        return record.fingerprint == _NOT_FOUND or numbered_read.fingerprint != UNREAD

    def has_several_readers(self) -> bool:
        with _lock:
            return _process_reads.totals[self.file_id].reader == _SEVERAL_CALLERS

    def is_tracked(self) -> bool:
        """Return whether a write of the file has an expectation, or sets that of the next one."""
        is_read = any(record.fingerprint != UNREAD for record in self._list_records())
        return is_read or self.file_id in self.instance.zarr_metadata

    def _require_current_numbered_reads(self, fingerprint: int) -> None:
        with _lock:
            if _process_reads.is_own_content(self.process_caller, self.file_id, fingerprint):
                return
            read_set, caller = self.instance.read_set, self.caller
            totals = read_set.totals[self.file_id], read_set.numbered_totals[self.file_id]
            is_source = any(total.reader != _NO_CALLER for total in totals)
            if not is_source or self.instance.is_in_zarr_store(self.file_id):
                read_set, caller = _process_reads, self.process_caller
            tables = read_set.get_numbered_tables(caller)
            reads = {_NumberedRead(*records[self.file_id]) for records in tables}
        for read in reads:
            if read.fingerprint not in (UNREAD, fingerprint) and (
                _fetch_past_fingerprints(self.file_id[:2], [(self.file_id[2], read.latest_number)])
                != [fingerprint]
            ):
                raise create_conflict_error(self.file_id)

    def _require_current_reads(self, fingerprint: int, mode: ChangeMode) -> None:
        read_set, chunk_reads = self.instance.read_set, self.instance.chunk_reads
        if self.zarr_call:
            stale_reads = chunk_reads.list_states(self) - {fingerprint}
            chunk_reads.replace_reads(self, UNREAD)  # A repeated assignment may read nothing.
            if stale_reads and not self._is_own_assignment(fingerprint):
                raise create_conflict_error(self.file_id)
        last_read = _process_reads.get_origin_records(self.process_caller)[self.file_id]
        is_in_zarr_store = self.instance.is_in_zarr_store(self.file_id)
        # A removal stores no value from an earlier read. zarr's stores the fill value.
        is_removal = mode in ("removal", "indirect") and not is_in_zarr_store
        own_read = _process_reads.get_records(self.process_caller)[self.file_id]
        if own_read.fingerprint == UNREAD:
            read_set.end_lookup(self.caller, self.file_id)  # Through another instance.
        elif is_removal and last_read.fingerprint == fingerprint:
            instance_read = read_set.get_records(self.caller)[self.file_id]
            if instance_read.fingerprint in (UNREAD, _MIXED, fingerprint):
                return
        read_set.require_current(self.caller, self.file_id, fingerprint, mode)
        # A read through the same instance is the value's source, unless zarr has made it to
        # complete a partial chunk or its metadata.
        if read_set.totals[self.file_id].reader == _NO_CALLER or is_in_zarr_store:
            if not last_read.matches(fingerprint):
                raise create_conflict_error(self.file_id)
            _process_reads.require_current(self.process_caller, self.file_id, fingerprint, mode)

    def check_change(self, fingerprint: int, mode: ChangeMode) -> bool:
        """Refuse a stale change of the content `fingerprint`. Return whether it ends the reads."""
        if mode == "independent":
            return True
        if mode == "append":  # The caller still does not know what another writer has changed.
            return all(record.matches(fingerprint) for record in self._list_records())
        try:
            self._require_current_numbered_reads(fingerprint)
            with _lock:
                self._require_current_reads(fingerprint, mode)
                if self.io_work_item and mode == "derived":
                    item_reads = _process_reads.get_work_item_reads(self.caller)
                    item_reads.require_first_writer(self.io_work_item, self.file_id)
        except (ConflictError, InvalidArgumentError):
            record_conflict(self.file_id[1], self.callers)
            raise
        return True

    def _is_own_assignment(self, fingerprint: int) -> bool:
        """Return whether the submitter has assigned this content, through any zarr array."""
        last = _process_reads.last_assignments[self.file_id]
        writer = self.zarr_call.submitter.id if self.zarr_call else None
        return (last.fingerprint, last.writer) == (fingerprint, writer)

    def _is_zarr_chunk(self) -> bool:
        is_metadata = self.file_id in self.instance.zarr_metadata
        return not is_metadata and self.instance.is_in_zarr_store(self.file_id)

    def add_write(self, fingerprint: int) -> None:
        read_set = self.instance.read_set
        with _lock:
            if self.file_id in self.instance.zarr_metadata:
                read_set.add_read(self.caller, self.file_id, fingerprint)
            read_set.add_write(self.caller, self.file_id, fingerprint)
            if self.io_work_item:
                item_reads = _process_reads.get_work_item_reads(self.caller)
                item_reads.add_write(self.io_work_item, self.file_id)
            if self.zarr_call:
                self.instance.chunk_reads.replace_reads(self, UNREAD)
                assignment = _Record(fingerprint, writer=self.zarr_call.submitter.id)
                _process_reads.last_assignments[self.file_id] = assignment
            _process_reads.add_write(self.process_caller, self.file_id, fingerprint)
            _process_reads.last_writes[self.file_id] = _Record(
                fingerprint, writer=self.process_caller.id
            )
            origin_records = _process_reads.get_origin_records(self.process_caller)
            if origin_records[self.file_id].fingerprint != UNREAD:
                origin_records[self.file_id] = _Record(
                    UNREAD if fingerprint == ABSENT else fingerprint
                )

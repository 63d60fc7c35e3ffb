"""Builds the stored index of a prefix: in parallel, incrementally, and resumably.

The keys alone decide where a part ends, and a part's name is a digest of its objects. A run
therefore scans only the parts that no earlier run has committed, whatever has changed elsewhere.
"""

import contextlib
import fnmatch
import functools
import hashlib
import itertools
import json
import os
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

from tidepool._validation import require_at_least
from tidepool.client import ConfigPath, connect
from tidepool.draft import Draft
from tidepool.errors import ConflictError, InvalidArgumentError, MalformedDataError, NotFoundError
from tidepool.loading._selection import list_data_objects
from tidepool.loading.formats._format import Format, ScannedShard
from tidepool.loading.formats._mds import MDS
from tidepool.loading.formats._megatron import MEGATRON
from tidepool.loading.formats._parquet import PARQUET
from tidepool.loading.formats._stored_index import (
    FORMAT_VERSION,
    PART_DTYPE,
    RECORD_DTYPE,
    SEEK_INTERVAL,
    SEEK_POINT_DTYPE,
    Integers,
    encode_table,
    get_index_directory,
    summarize_prefix,
)
from tidepool.loading.formats._tar import TAR
from tidepool.records import ObjectInfo, VersionInfo
from tidepool.version import Version

FORMATS = {item.name: item for item in (MEGATRON, TAR, PARQUET, MDS)}

_MIN_PART_SIZE = 256 << 20  # The mean size of the objects of a part.
_MAX_PART_COUNT = 1 << 14  # Beyond it, the part size grows by a factor of 16.
_MAX_MEAN_OBJECT_COUNT = 4096  # Of a part.
# Each commit is a version, so a long run commits after each tenth of its time so far.
_MIN_COMMIT_INTERVAL_SECONDS = 30.0
_COMMIT_INTERVAL_FRACTION = 0.1
_MAX_ATTEMPT_COUNT = 8  # An attempt ends at a conflict with another commit.
_DRAFT_PREFIX = "tidepool-index-"
_NO_LAYOUT = {"layout": None, "layout_key": None}
_CACHE_RECORD_SUFFIXES = (".lock", ".metadata", "cachedir.tag")  # As in .cache/huggingface/.
_DOCUMENTATION_PATTERNS = (
    *("readme", "readme.txt", "license", "license.txt", "*.md", "*.json", ".git*", ".ds_store"),
    *("_success", "_metadata", "_common_metadata", "_committed_*", "_started_*"),
)


class _Part(NamedTuple):
    digest: bytes
    object_count: int
    shards: list[tuple[int, ObjectInfo]]  # With their index among the objects.


@contextlib.contextmanager
def _name_object(item: ObjectInfo, data_format: Format) -> Iterator[None]:
    try:
        yield
    except MalformedDataError as error:
        raise MalformedDataError(
            f"object {item.key!r} is refused as {data_format.name} data: {error}. Publish the "
            "complete, uncompressed file, or omit it with exclude"
        ) from None


def _require_one_layout(first: dict[str, Any], other: dict[str, Any]) -> dict[str, Any]:
    """Return the one of two descriptions that has a "layout", which "layout_key" has."""
    if None not in (first["layout"], other["layout"]) and first["layout"] != other["layout"]:
        raise InvalidArgumentError(
            f"object {first['layout_key']!r} has {first['layout']}, but {other['layout_key']!r} "
            f"has {other['layout']}: index them under separate prefixes, and mix those datasets"
        )
    return other if first["layout"] is None else first


class _Planner:
    """Divides the listing into parts, and refuses each object that the format does not explain."""

    def __init__(
        self, version: Version, prefix: str, data_format: Format, exclude: list[str]
    ) -> None:
        self.shard_digest = hashlib.blake2b(digest_size=16)  # Of their content, in order.
        self.shard_count = 0
        self.parts: list[tuple[bytes, int]] = []  # Digests and object counts.
        self._prefix = prefix
        self._version, self._format, self._exclude = version, data_format, exclude

    def iterate_parts(self, byte_count: int) -> Iterator[_Part]:
        part_size = _MIN_PART_SIZE
        while byte_count > part_size * _MAX_PART_COUNT:
            part_size *= 16
        objects: list[ObjectInfo] = []
        for item in list_data_objects(self._version, self._prefix):
            objects.append(item)
            key_hash = hashlib.blake2b(
                item.key.encode(errors="surrogateescape"), digest_size=8
            ).digest()
            weight = max(item.size, part_size // _MAX_MEAN_OBJECT_COUNT)
            if int.from_bytes(key_hash) % part_size < weight:
                yield self._create_part(objects)
                objects = []
        if objects:
            yield self._create_part(objects)

    def _create_part(self, objects: list[ObjectInfo]) -> _Part:
        shards = [(index, item) for index, item in enumerate(objects) if self._is_shard(item)]
        contents = [self._list_contents(item) for _, item in shards]
        for content in contents:
            self.shard_digest.update(json.dumps(content).encode())
        self.shard_count += len(shards)
        inputs = FORMAT_VERSION, self._format.name, objects, shards, contents
        digest = hashlib.blake2b(json.dumps(inputs).encode(), digest_size=16).digest()
        self.parts.append((digest, len(objects)))
        return _Part(digest, len(objects), shards)

    def _list_contents(self, shard: ObjectInfo) -> list[tuple[int, int]]:
        """Return the size and the checksum of each object that the scan of `shard` reads."""
        objects = [shard]
        if self._format.get_companion_key:
            if not (key := self._format.get_companion_key(shard.key)).startswith(self._prefix):
                raise InvalidArgumentError(
                    f"prefix {self._prefix!r} must also select {key!r}: omit the extension"
                )
            if key in self._version:  # Otherwise the scan refuses it.
                objects.append(self._version.stat(key))
        return [(item.size, item.checksum) for item in objects]

    def _is_shard(self, item: ObjectInfo) -> bool:
        if any(fnmatch.fnmatchcase(item.key, pattern) for pattern in self._exclude):
            return False
        *directories, name = item.key.lower().split("/")[self._prefix.count("/") :]
        is_hidden = any(directory.startswith((".", "_")) for directory in directories)
        if "_delta_log" in directories:
            raise InvalidArgumentError(
                f"object {item.key!r} belongs to a Delta table, whose files may hold deleted rows: "
                "export the table as Parquet files"
            )
        if name.endswith(self._format.extension):
            is_hidden |= self._format is PARQUET and name.startswith((".", "_"))
            if is_hidden:  # Such as the output of a failed Spark task, which pyarrow omits.
                raise InvalidArgumentError(
                    f"object {item.key!r} or its directory starts with '.' or '_': omit it with "
                    "exclude, rename it, or select that directory with prefix"
                )
            return True
        is_cache_record = is_hidden and name.endswith(_CACHE_RECORD_SUFFIXES)
        if is_cache_record or ".git" in directories or name.endswith(".crc"):
            return False
        if not (name or item.size):  # A directory marker.
            return False
        with _name_object(item, self._format):
            if self._format.verify_sidecar(self._version, item):
                return False
        is_documentation = any(fnmatch.fnmatchcase(name, p) for p in _DOCUMENTATION_PATTERNS)
        if is_documentation and self._format.extension + "." not in name:
            return False
        raise InvalidArgumentError(
            f"object {item.key!r} is no {self._format.name} shard, whose keys end with "
            f"{self._format.extension}: publish it uncompressed, or omit it with a longer prefix "
            "or with exclude"
        )


def _scan_shard(version: Version, data_format: Format, shard: ObjectInfo) -> ScannedShard:
    """Scan `shard` up to a bounded number of records. The result's iterator scans the others."""

    def iterate_records() -> Iterator[tuple[Integers, Integers]]:
        with _name_object(shard, data_format):
            for offsets, sizes in scanned.records:
                if sizes.size and sizes.max() >> 32:
                    raise MalformedDataError(f"it has a record of {sizes.max()} bytes, over 4 GiB")
                yield offsets, sizes

    with _name_object(shard, data_format):
        scanned = data_format.scan_shard(version, shard)
    records, chunks, record_count = iterate_records(), [], 0
    while record_count < 1 << 20 and (chunk := next(records, None)):
        chunks.append(chunk)
        record_count += len(chunk[0])
    return ScannedShard(scanned.layout, itertools.chain(chunks, records))


def _write_part(draft: Draft, key: str, part: _Part, scans: Iterator[ScannedShard]) -> None:
    layout, record_count, stream_size, seek_points = _NO_LAYOUT, 0, 0, bytearray()
    with draft.open(key) as file:
        for (object_index, shard), scan in zip(part.shards, scans, strict=True):
            layout = _require_one_layout(layout, {"layout": scan.layout, "layout_key": shard.key})
            for offsets, sizes in scan.records:
                records = np.empty(len(offsets), RECORD_DTYPE)
                records["offset"], records["size"], records["object"] = offsets, sizes, object_index
                file.write(records.tobytes())
                starts = np.concatenate([[stream_size], sizes]).cumsum()
                first_point = stream_size + -stream_size % SEEK_INTERVAL
                stream_size = int(starts[-1])
                point_offsets = np.arange(first_point, stream_size, SEEK_INTERVAL)
                rows = starts.searchsorted(point_offsets, "right") - 1
                points = np.empty(len(rows), SEEK_POINT_DTYPE)
                points["record"], points["start"] = rows + record_count, starts[rows]
                seek_points += points.tobytes()
                record_count += len(records)
        counts = {"record_count": record_count, "stream_size": stream_size}
        file.write(encode_table(bytes(seek_points), layout | counts))


def _read_description(version: Version, key: str) -> dict[str, Any]:
    end = version.stat(key).size - 8
    length = int.from_bytes(version.read(key, end), "little")
    return dict(json.loads(version.read(key, end - length, length)))


class _Builder:
    """Scans shards in threads, and writes the parts and the root through successive drafts."""

    def __init__(
        self, version: Version, prefix: str, data_format: Format, thread_count: int
    ) -> None:
        self._version, self._prefix, self._format = version, prefix, data_format
        self._executor = ThreadPoolExecutor(thread_count, "tidepool-indexer")
        self._lookahead = 2 * thread_count
        self._directory = get_index_directory(prefix)
        self._draft: Draft | None = None
        self._start_time = self._commit_time = time.monotonic()

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        self.abort_draft()

    def abort_draft(self) -> None:
        if self._draft:
            self._draft._abort_after_failure()
        self._draft = None

    def get_part_key(self, digest: bytes) -> str:
        return self._directory + digest.hex()

    def write_parts(self, parts: Iterable[_Part], on_progress: Callable[[int], object]) -> None:
        submitted_parts, written_parts = itertools.tee(parts)
        submissions = (
            self._executor.submit(_scan_shard, self._version, self._format, shard)
            for part in submitted_parts
            for _, shard in part.shards
        )
        pending: deque[Future[ScannedShard]] = deque()

        def take_scan() -> ScannedShard:
            pending.extend(itertools.islice(submissions, self._lookahead - len(pending)))
            return pending.popleft().result()

        for part in written_parts:
            scans = (take_scan() for _ in part.shards)
            _write_part(self._open_draft(), self.get_part_key(part.digest), part, scans)
            now = time.monotonic()
            interval = (now - self._start_time) * _COMMIT_INTERVAL_FRACTION
            if now - self._commit_time >= max(interval, _MIN_COMMIT_INTERVAL_SECONDS):
                self.commit_parts()
            on_progress(sum(shard.size for _, shard in part.shards))

    def commit_parts(self) -> None:
        """A partial version displaces no complete one from the dataset's retention."""
        if self._draft:
            self._draft.commit(is_partial=True)
        self._draft, self._commit_time = None, time.monotonic()

    def commit_root(
        self, parts: list[tuple[bytes, int]], description: dict[str, Any], own_keys: set[str]
    ) -> VersionInfo | None:
        """Commit the root and remove unused parts. Return None if another worker's are missing.

        `own_keys` are the parts that no other worker will write.
        """
        client, dataset = self._version.client, self._version.dataset
        keys = [self.get_part_key(digest) for digest, _ in parts]
        root_key = self._directory + "root"
        with self._draft.preview() if self._draft else client.open(dataset) as current:
            stored_keys = self.list_stored_keys(current, description["content"])
            if not stored_keys >= own_keys:
                raise ConflictError(f"another commit has removed parts of {self._directory!r}")
            if not stored_keys.issuperset(keys):
                return None
            items = list(self._executor.map(functools.partial(_read_description, current), keys))
            rows = [
                (*part, item["record_count"], item["stream_size"])
                for part, item in zip(parts, items, strict=True)
            ]
            layout = functools.reduce(_require_one_layout, items)["layout"]
            root = encode_table(
                np.array(rows, PART_DTYPE).tobytes(), description | {"layout": layout}
            )
            if not self._draft and root_key in stored_keys and current.read(root_key) == root:
                return current.info
        draft = self._open_draft()
        # The commit's expectations refer to the draft's base, which only its preview shows.
        with draft.preview() as base:
            if self.list_stored_keys(base, description["content"]) != stored_keys:
                raise ConflictError(f"another commit has changed {self._directory!r}")
            is_complete = self._has_only_partial_progress(base)
        draft.expect_unchanged(prefixes=[""] if is_complete else [self._prefix, self._directory])
        draft.write(root_key, root)
        for key in stored_keys - {root_key, *keys}:
            draft.remove(key)
        info = draft.commit(is_partial=False if is_complete else None)
        self._draft = None
        return info

    def list_stored_keys(self, version: Version, fingerprint: str) -> set[str]:
        """Return the index's keys in `version`, whose prefix must still have `fingerprint`."""
        if summarize_prefix(version, self._prefix).fingerprint != fingerprint:
            raise ConflictError(
                f"the objects of prefix {self._prefix!r} have changed since "
                f"{self._version.info.path}, which was indexed: build the index again"
            )
        return set(version.list_keys(self._directory))

    def _has_only_partial_progress(self, base: Version) -> bool:
        """Whether `latest` is partial, but `base` differs from a complete one only in indexes."""
        versions = base.client.list_versions(self._version.dataset)
        complete_paths = [item.path for item in versions if not item.is_partial]
        if not complete_paths or not versions[-1].is_partial:
            return False
        with contextlib.suppress(NotFoundError), base.client.open(complete_paths[-1]) as complete:
            fingerprints = {summarize_prefix(item, "").fingerprint for item in (complete, base)}
            return len(fingerprints) == 1
        return False

    def _open_draft(self) -> Draft:
        if not self._draft:
            name = _DRAFT_PREFIX + uuid.uuid4().hex
            self._draft = self._version.client.publish(
                self._version.dataset, draft=name, base="latest"
            )
        return self._draft


def build_index(
    dataset: str,
    format: str,
    *,
    prefix: str = "",
    exclude: Iterable[str] | None = None,
    thread_count: int | None = None,
    worker_index: int = 0,
    worker_count: int = 1,
    on_progress: Callable[[int], object] = lambda byte_count: None,
    config: ConfigPath = None,
) -> VersionInfo | None:
    """Index the objects of `prefix` in the latest version, and return a version with that index.

    It scans only what earlier runs have not. If the index is up to date, it publishes nothing.

    Args:
        format: "megatron", "tar", "parquet" or "mds".
        exclude: Shell patterns for the keys of objects that are neither shards nor refused.
            By default those of the prefix's existing index.
        thread_count: The shards that are scanned at a time. By default, the cores and at least 16.
        worker_index, worker_count: Divide the scan among processes, with otherwise equal arguments.
            A worker returns None if others are unfinished.
        on_progress: Receives the size of the shards of each part that has been scanned.
    """
    if format not in FORMATS:
        raise InvalidArgumentError(f"format must be one of {list(FORMATS)}, got {format!r}")
    if "@" in (dataset := dataset.removesuffix("@latest")):
        raise InvalidArgumentError(
            f"an index is added to the latest version, so dataset must name none, got {dataset!r}"
        )
    if not 0 <= worker_index < worker_count:
        raise InvalidArgumentError(
            f"expected 0 <= worker_index < worker_count, got {worker_index} and {worker_count}"
        )
    if thread_count is None:
        thread_count = max(16, len(os.sched_getaffinity(0)))
    require_at_least(1, thread_count=thread_count)
    FORMATS[format].import_libraries()
    with (
        connect(config).open(dataset) as version,
        contextlib.closing(_Builder(version, prefix, FORMATS[format], thread_count)) as builder,
    ):
        if exclude is None and (root_key := get_index_directory(prefix) + "root") in version:
            with contextlib.suppress(ValueError):  # An unreadable root is replaced.
                exclude = _read_description(version, root_key).get("exclude")
        patterns = [exclude] if isinstance(exclude, str) else list(exclude or ())
        content = summarize_prefix(version, prefix)

        def attempt_build(stored_keys: set[str]) -> VersionInfo | None:
            planner = _Planner(version, prefix, FORMATS[format], patterns)
            own_keys: set[str] = set()

            def iterate_missing_parts() -> Iterator[_Part]:
                for part in planner.iterate_parts(content.byte_count):
                    if int.from_bytes(part.digest) % worker_count == worker_index:
                        own_keys.add(key := builder.get_part_key(part.digest))
                        if key not in stored_keys:
                            yield part

            builder.write_parts(iterate_missing_parts(), on_progress)
            if not planner.shard_count:
                raise NotFoundError(
                    f"prefix {prefix!r} of {version.info.path} has no "
                    f"{FORMATS[format].extension} shard"
                )
            description = {
                "version": FORMAT_VERSION,
                "format": format,
                "exclude": patterns,
                "content": content.fingerprint,
                "shards": planner.shard_digest.hexdigest(),
            }
            # The worker that commits last then sees all parts. A root on a partial version may
            # conflict with any other commit, which must not discard a long scan.
            if worker_count > 1 or version.client.list_versions(dataset)[-1].is_partial:
                builder.commit_parts()
            return builder.commit_root(planner.parts, description, own_keys)

        stored_keys = set(version.list_keys(get_index_directory(prefix)))
        for _ in range(_MAX_ATTEMPT_COUNT - 1):
            with contextlib.suppress(ConflictError):
                return attempt_build(stored_keys)
            builder.abort_draft()
            with version.client.open(dataset) as latest:
                stored_keys = builder.list_stored_keys(latest, content.fingerprint)
        return attempt_build(stored_keys)

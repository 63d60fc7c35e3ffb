"""The stored index of a prefix, which docs/format.md specifies.

It is two tables of 16-byte rows that are divided among part objects. A reader keeps only the root,
which has a row for each part, and reads the rows that it needs like any other bytes.
"""

import hashlib
import json
import shlex
import urllib.parse
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt

from tidepool import _native
from tidepool._native import RangeList, SampleKind
from tidepool.errors import ConflictError, InvalidArgumentError, MalformedDataError, NotFoundError
from tidepool.loading._selection import SampleIndex, SampleLayout, format_prefix_text
from tidepool.version import Version

type Integers = npt.NDArray[np.int64]
type Rows = npt.NDArray[np.void]

FORMAT_VERSION = 1
_MAX_FILE_NAME_LENGTH = 255  # A download creates the index's directory.
ROW_SIZE = 16
# A record is a document, a sample or a row group. `object` counts the objects of its part.
RECORD_DTYPE = np.dtype([("offset", "<u8"), ("size", "<u4"), ("object", "<u4")])
# The stream is the concatenation of all records. Each `SEEK_INTERVAL` bytes of a part's stream
# have a seek point: the record that contains the first of them, and where that record starts.
SEEK_POINT_DTYPE = np.dtype([("record", "<i8"), ("start", "<i8")])
SEEK_INTERVAL = 64 << 10
PART_DTYPE = np.dtype(
    [("digest", "V16"), ("object_count", "<i8"), ("record_count", "<i8"), ("stream_size", "<i8")]
)


class PrefixContent(NamedTuple):
    objects: SampleIndex  # Numbers the objects.
    fingerprint: str
    byte_count: int


def summarize_prefix(version: Version, prefix: str) -> PrefixContent:
    layouts = [SampleLayout(SampleKind.ALL_OBJECTS)]
    (index,), count, content_hash, _, size = _native.index_prefix(version._native, prefix, layouts)
    return PrefixContent(SampleIndex(version, index), format_prefix_text(count, content_hash), size)


def get_index_directory(prefix: str) -> str:
    name = "prefix=" + urllib.parse.quote(prefix, safe="", errors="surrogateescape")
    if len(name) > _MAX_FILE_NAME_LENGTH:
        name = "prefix-sha256=" + hashlib.sha256(name.encode()).hexdigest()
    return f"{_native.INDEX_KEY_PREFIX}{name}/"


def encode_table(rows: bytes, description: dict[str, Any]) -> bytes:
    """Return `rows`, followed by `description` as JSON, and the length of that."""
    text = json.dumps(description, sort_keys=True).encode()
    return rows + text + len(text).to_bytes(8, "little")


def format_index_command(dataset: str, prefix: str, format_name: str) -> str:
    path = shlex.quote(f"{dataset}/{prefix}" if prefix else dataset)
    return f"python -m tidepool.loading index {path} --format {format_name}"


def _accumulate_counts(counts: Integers) -> Integers:
    return np.concatenate([[0], np.cumsum(counts)])


def expand_spans(begins: Integers, ends: Integers) -> tuple[Integers, Integers]:
    """Return the concatenation of the ranges [begin, end), and the range that each value is of."""
    counts = ends - begins
    spans = np.arange(len(counts)).repeat(counts)
    return np.arange(len(spans)) + (ends - counts.cumsum())[spans], spans


def select_subranges(
    ranges: RangeList, rows: Integers, offsets: npt.NDArray[Any], sizes: npt.NDArray[Any]
) -> RangeList:
    return ranges.select_subranges(*(item.astype(np.uint64) for item in (rows, offsets, sizes)))


def _list_indexed_prefixes(version: Version) -> Iterator[str]:
    key_prefix = f"{_native.INDEX_KEY_PREFIX}prefix="
    page = next(version.list_pages(key_prefix, delimiter="/", page_size=10))
    for directory in page.common_prefixes:
        if f"{directory}root" in version:
            yield urllib.parse.unquote(directory.partition("=")[2][:-1], errors="surrogateescape")


class StoredIndex:
    """The index of `prefix`, which matches its objects. Immutable and thread-safe."""

    def __init__(self, version: Version, prefix: str, format_name: str) -> None:
        self._version = version
        self._directory = get_index_directory(prefix)
        root_read = version.start_read(self._directory + "root", 0, 1 << 20)
        content = summarize_prefix(version, prefix)
        subject = f"prefix {prefix!r} of {version.info.path}"
        command = format_index_command(version.dataset, prefix, format_name)
        remedy = f"run `{command}`, and open the version that it prints"
        try:
            root = root_read.wait()
        except NotFoundError:
            others = list(_list_indexed_prefixes(version))
            remedy += f", or pass a prefix that has one: {others}" if others else ""
            raise NotFoundError(f"{subject} has no index: {remedy}") from None
        if len(root) == 1 << 20:
            root += version.read(self._directory + "root", len(root))
        try:
            table_size = len(root) - 8 - int.from_bytes(root[-8:], "little")
            description = json.loads(root[table_size:-8])
            if (stored_version := description["version"]) != FORMAT_VERSION:
                raise ValueError(f"its version is {stored_version}, not {FORMAT_VERSION}")
            parts = np.frombuffer(root[:table_size], PART_DTYPE)
        except (ValueError, KeyError, TypeError) as error:
            raise MalformedDataError(
                f"the index of {subject} is unreadable ({error}): {remedy}"
            ) from None
        if description["format"] != format_name:
            raise InvalidArgumentError(
                f"{subject} is indexed as format {description['format']}, not {format_name}"
            )
        if description["content"] != content.fingerprint:
            options = (f" --exclude={shlex.quote(item)}" for item in description.get("exclude", ()))
            remedy = remedy.replace(command, command + "".join(options))
            raise ConflictError(
                f"the index of {subject} is stale, because objects have been added, changed or "
                f"removed since it was built: {remedy}"
            )
        self.layout: Any = description["layout"]  # What all shards of the format have in common.
        self._objects = content.objects
        self._digests = parts["digest"].copy()
        self._first_objects = _accumulate_counts(parts["object_count"])
        self._first_records = _accumulate_counts(parts["record_count"])
        self._stream_offsets = _accumulate_counts(parts["stream_size"])
        self.record_count = int(self._first_records[-1])
        self.stream_size = int(self._stream_offsets[-1])
        self.fingerprint = f"shards={description['shards']}"

    def read_records(self, begins: Integers, ends: Integers, timeout: float | None) -> Rows:
        """Return the records of all ranges [begin, end). `object` counts those of the prefix."""
        ranges, parts, counts = self._locate_record_rows(begins, ends)
        records = self._read_rows(ranges, int(counts.sum()), timeout).view(RECORD_DTYPE)
        records["object"] += self._first_objects[parts].astype(np.uint32).repeat(counts)
        return records

    def seek_stream(self, offsets: Integers, timeout: float | None) -> tuple[Integers, Integers]:
        """Return the record of the seek point at or before each of `offsets`, and its start."""
        parts = self._stream_offsets.searchsorted(offsets, "right") - 1
        first_records, part_offsets = self._first_records[parts], self._stream_offsets[parts]
        rows = self._first_records[parts + 1] - first_records
        rows += (offsets - part_offsets) // SEEK_INTERVAL
        ranges = self._locate_rows(parts, rows, np.ones_like(rows))
        points = self._read_rows(ranges, len(rows), timeout).view(SEEK_POINT_DTYPE)
        return points["record"] + first_records, points["start"] + part_offsets

    def locate_objects(self, records: Rows, timeout: float | None) -> tuple[RangeList, Integers]:
        """Return the distinct objects of `records` as whole ranges, and the row of each record."""
        numbers, rows = np.unique(records["object"], return_inverse=True)
        return self._objects.locate_samples(numbers.astype(np.uint64), timeout), rows

    def locate_records(self, records: Rows, timeout: float | None) -> RangeList:
        objects, rows = self.locate_objects(records, timeout)
        return select_subranges(objects, rows, records["offset"], records["size"])

    def _locate_record_rows(
        self, begins: Integers, ends: Integers
    ) -> tuple[RangeList, Integers, Integers]:
        firsts = self._first_records
        parts, spans = expand_spans(
            firsts.searchsorted(begins, "right") - 1, firsts.searchsorted(ends)
        )
        rows = np.maximum(begins[spans], firsts[parts])
        counts = np.minimum(ends[spans], firsts[parts + 1]) - rows
        return self._locate_rows(parts, rows - firsts[parts], counts), parts, counts

    def _locate_rows(self, parts: Integers, rows: Integers, counts: Integers) -> RangeList:
        distinct, key_rows = np.unique(parts, return_inverse=True)
        digests = self._digests[distinct].tolist()
        objects = RangeList([(f"{self._directory}{item.hex()}", 0, 1 << 62) for item in digests])
        return select_subranges(objects, key_rows, rows * ROW_SIZE, counts * ROW_SIZE)

    def _read_rows(
        self, ranges: RangeList, row_count: int, timeout: float | None
    ) -> npt.NDArray[np.uint8]:
        rows = np.zeros(row_count * ROW_SIZE, np.uint8)
        ranges.read_into(self._version._native, rows, timeout)
        return rows


def merge_records(records: Rows) -> Rows:
    """Return one record for each run of `records` in one object, with the gaps between them.

    The records of an object must be in ascending order.
    """
    offsets, objects = records["offset"], records["object"]
    ends = offsets + records["size"]
    is_first = np.ones(len(records) + 1, bool)
    is_first[1:-1] = (objects[1:] != objects[:-1]) | (offsets[1:] - ends[:-1] > SEEK_INTERVAL)
    merged = records[is_first[:-1]]
    merged["size"] = np.minimum(ends[is_first[1:]] - merged["offset"], (1 << 32) - 1)
    return merged

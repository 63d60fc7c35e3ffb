"""Parquet files, by row group. pyarrow parses and decodes them, and is imported only if needed."""

import importlib
import io
import itertools
import os
import sys
import threading
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple, Unpack

import numpy as np

from tidepool._native import RangeList
from tidepool.errors import InvalidArgumentError, MalformedDataError, TidepoolError
from tidepool.loading.formats._format import Format, FormatOptions, RecordDataset, ScannedShard
from tidepool.loading.formats._stored_index import Integers, expand_spans
from tidepool.records import ObjectInfo, Range
from tidepool.version import Version

_MAGIC = b"PAR1"
_TRAILER_SIZE = 8  # The length of the footer, and the magic number.
_TAIL_SIZE = 16 << 10  # The first read for a footer, which usually contains it.
_MAX_CACHED_FOOTER_SIZE = 8 << 20  # Of stored bytes. Parsed footers are several times larger.


class _Footer(NamedTuple):
    metadata: Any
    size: int
    row_groups: dict[int, int]  # The number of each non-empty row group, by its offset.


def _import_pyarrow() -> None:
    """Load pyarrow before a short-lived thread of a loader or of an index build does.

    Once the thread that loaded pyarrow 25 has ended, or is absent after a fork, its mimalloc
    crashes in later threads. Outside the main thread, this therefore selects another allocator.
    """
    if "pyarrow" not in sys.modules and threading.current_thread() is not threading.main_thread():
        os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
    importlib.import_module("pyarrow.parquet")


def _list_column_chunks(metadata: Any, row_group: int) -> Iterator[tuple[str, int, int]]:
    """Yield the path, the offset and the size of each column chunk."""
    group = metadata.row_group(row_group)
    for chunk in map(group.column, range(group.num_columns)):
        if chunk.file_path:
            raise MalformedDataError(f"its columns are in another file, {chunk.file_path!r}")
        offset = min(chunk.data_page_offset, chunk.dictionary_page_offset or chunk.data_page_offset)
        yield chunk.path_in_schema, offset, chunk.total_compressed_size


def _get_extent(metadata: Any, row_group: int) -> tuple[int, int]:
    """Return the offset and the end of a row group."""
    chunks = list(_list_column_chunks(metadata, row_group))
    return min(item[1] for item in chunks), max(offset + size for _, offset, size in chunks)


def _read_footer(version: Version, key: str, size: int, timeout: float | None) -> _Footer:
    import pyarrow
    import pyarrow.parquet

    tail = version.read(key, max(0, size - _TAIL_SIZE), timeout=timeout)
    footer_size = int.from_bytes(tail[-_TRAILER_SIZE:-4], "little") + _TRAILER_SIZE
    if not tail.endswith(_MAGIC) or footer_size + len(_MAGIC) > size:
        raise MalformedDataError("it does not end with a plaintext Parquet footer")
    if footer_size > len(tail):
        tail = version.read(key, size - footer_size, timeout=timeout)
    try:
        metadata = pyarrow.parquet.read_metadata(pyarrow.BufferReader(tail))
    except (pyarrow.ArrowException, OSError) as error:
        raise MalformedDataError(f"its footer is invalid: {error}") from None
    numbers = [n for n in range(metadata.num_row_groups) if metadata.row_group(n).num_rows]
    row_groups = {
        offset: number
        for number in numbers
        for _, offset, _ in itertools.islice(_list_column_chunks(metadata, number), 1)
    }
    if len(row_groups) != len(numbers):
        raise MalformedDataError("its row groups have no columns, or equal offsets")
    return _Footer(metadata, footer_size, row_groups)


def _scan_shard(version: Version, shard: ObjectInfo) -> ScannedShard:
    """A record is the offset of a row group's first column chunk, and its stored size."""
    footer = _read_footer(version, shard.key, shard.size, None)
    if version.read(shard.key, 0, len(_MAGIC)) != _MAGIC:
        raise MalformedDataError("it does not start with Parquet's magic number")
    sizes = []
    for number in footer.row_groups.values():
        offset, end = _get_extent(footer.metadata, number)
        if offset < len(_MAGIC) or end > shard.size - footer.size:
            raise MalformedDataError(f"its row group {number} is not within its data")
        sizes.append(end - offset)
    records = np.array(list(footer.row_groups), np.int64), np.array(sizes, np.int64)
    return ScannedShard(None, iter([records]))


PARQUET = Format("parquet", ".parquet", _scan_shard, import_libraries=_import_pyarrow)


class _FooterCache:
    """The latest footers of this process, for all datasets."""

    def __init__(self) -> None:
        self._footers: dict[tuple[str, str], _Footer] = {}
        self._size = 0
        self._lock = threading.Lock()

    def has_footer(self, version: Version, key: str) -> bool:
        return (version.content_id, key) in self._footers

    def load_footer(self, version: Version, key: str, timeout: float | None) -> _Footer:
        if footer := self._footers.get((version.content_id, key)):
            return footer
        footer = _read_footer(version, key, version.stat(key).size, timeout)
        # A forked child may inherit the lock in its locked state, and then caches nothing.
        if self._lock.acquire(blocking=False):
            while self._footers and self._size + footer.size > _MAX_CACHED_FOOTER_SIZE:
                self._size -= self._footers.pop(next(iter(self._footers))).size
            if self._footers.setdefault((version.content_id, key), footer) is footer:
                self._size += footer.size
            self._lock.release()
        return footer


_footer_cache = _FooterCache()


class _RowGroupRanges(list[Range]):
    """The selected column chunks of a row group."""

    key: str
    footer: _Footer
    number: int


class _FetchedFile(io.RawIOBase):
    """A file of which some ranges have been read. pyarrow reads beyond those for old writers."""

    def __init__(self, version: Version, key: str, parts: dict[int, bytes]) -> None:
        self._version, self._key, self._parts, self._position = version, key, parts, 0

    def readable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        if whence != io.SEEK_SET:
            offset += self._version.stat(self._key).size if whence == io.SEEK_END else self.tell()
        self._position = offset
        return offset

    def read(self, size: int = -1) -> bytes:
        if len(data := self._parts.get(self._position, b"")) != size:
            data = self._version.read(self._key, self._position, size if size >= 0 else None)
        self._position += len(data)
        return data


class ParquetDataset(RecordDataset[Any]):
    """The non-empty row groups of the Parquet files whose keys start with `prefix`.

    A sample is a `pyarrow.Table`. Only the top-level `columns` are read, by default all. See
    `ResumableDataset` for the other arguments.
    """

    _format = PARQUET

    def __init__(
        self,
        version: Version | str,
        *,
        prefix: str = "",
        columns: Iterable[str] | None = None,
        **options: Unpack[FormatOptions],
    ) -> None:
        self._columns = None if columns is None else list(columns)
        if isinstance(columns, str) or self._columns == []:
            raise InvalidArgumentError(f"columns must be a non-empty list, got {columns!r}")
        _import_pyarrow()
        super().__init__(version, prefix=prefix, **options)

    def __setstate__(self, state: dict[str, Any]) -> None:
        _import_pyarrow()
        vars(self).update(state)

    def decode_sample(self, byte_range: _RowGroupRanges, data: list[bytes]) -> Any:
        import pyarrow
        import pyarrow.parquet

        key, number = byte_range.key, byte_range.number
        parts = {item.offset: content for item, content in zip(byte_range, data, strict=True)}
        source = _FetchedFile(self.version, key, parts)
        try:
            file = pyarrow.parquet.ParquetFile(
                source, metadata=byte_range.footer.metadata, pre_buffer=False
            )
            table = file.read_row_group(number, self._columns, use_threads=False)
        except (pyarrow.ArrowException, OSError) as error:
            if isinstance(error, TidepoolError):
                raise
            raise MalformedDataError(
                f"object {key!r} has an invalid row group {number}: {error}"
            ) from error
        if missing := set(self._columns or ()) - set(table.column_names):
            raise InvalidArgumentError(
                f"object {key!r} lacks the columns {sorted(missing)}: its top-level columns are "
                f"{file.schema_arrow.names}"
            )
        return table

    def _locate_batch(self, indexes: Integers, timeout: float | None) -> list[Any]:
        records = self._index.read_records(indexes, indexes + 1, timeout)
        objects, rows = self._index.locate_objects(records, timeout)
        tails = [(key, max(0, size - _TAIL_SIZE), None) for key, _, size in objects]
        self.version.prefetch(
            [item for item in tails if not _footer_cache.has_footer(self.version, item[0])],
            needed_in=0,
        )
        footers = [_footer_cache.load_footer(self.version, key, timeout) for key, _, _ in tails]
        return [
            self._locate_row_group(tails[row][0], footers[row], offset)
            for row, offset in zip(rows.tolist(), records["offset"].tolist(), strict=True)
        ]

    def _locate_row_group(self, key: str, footer: _Footer, offset: int) -> _RowGroupRanges:
        ranges = _RowGroupRanges(
            Range(key, chunk_offset, size)
            for path, chunk_offset, size in _list_column_chunks(
                footer.metadata, footer.row_groups[offset]
            )
            if self._columns is None
            or any(f"{path}.".startswith(f"{name}.") for name in self._columns)
        )
        ranges.key, ranges.footer, ranges.number = key, footer, footer.row_groups[offset]
        return ranges

    def _list_sample_ranges(self, indexes: Integers, timeout: float | None) -> RangeList:
        locations = self._locate_batch(indexes, timeout)
        return RangeList([item for ranges in locations for item in ranges])

    def _list_block_ranges(self, begins: Integers, ends: Integers, timeout: float) -> RangeList:
        return self._list_sample_ranges(expand_spans(begins, ends)[0], timeout)

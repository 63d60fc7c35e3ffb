"""Reads from a pinned dataset version."""

from __future__ import annotations

import functools
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from itertools import batched, islice
from typing import TYPE_CHECKING, Any, Self

from tidepool import _native
from tidepool._buffers import BufferLike, get_buffer
from tidepool._native import PendingRead
from tidepool._validation import require_at_least
from tidepool.errors import ConflictError, NotFoundError
from tidepool.files import ObjectReader, open_object
from tidepool.records import ListPage, ObjectChange, ObjectInfo, Range

if TYPE_CHECKING:
    from tidepool.client import Client

# A key for a whole object, or a key, an offset and a length.
type RangeLike = str | tuple[str, int, int | None]

type _RangeTuple = tuple[str, int, int | None]

# Bounds the memory for ranges that turn out shorter than their `length`.
_READ_MANY_BATCH_SIZE = 1024
# The time between two items of a stream that is assumed until it has been measured.
_INITIAL_INTERVAL_SECONDS = 0.01


def _convert_ranges(ranges: Iterable[RangeLike | ObjectInfo]) -> Iterator[_RangeTuple]:
    if isinstance(ranges, str | bytes):
        raise TypeError(f"ranges must be an iterable of keys or ranges, got the key {ranges!r}")
    for item in ranges:
        if isinstance(item, ObjectInfo):
            yield item.key, 0, item.size
        elif isinstance(item, tuple) and len(item) == len(Range._fields):
            yield item
        else:
            yield Range(item) if isinstance(item, str | bytes) else Range(*item)


def _wait_in_order(reads: Iterator[PendingRead[bytes]], concurrency: int) -> Generator[bytes]:
    """Yield the results of `reads`, which start on iteration, with `concurrency` in progress."""
    window = deque(islice(reads, concurrency))
    try:
        while window:
            data = window.popleft().wait()
            window.extend(islice(reads, 1))
            yield data
    finally:
        for read in window:
            read.cancel()


class _CheckedIterator[Item](Iterator[Item]):
    """Wraps a generator, which would look finished after an exception."""

    def __init__(self, items: Generator[Item]) -> None:
        self._items = items
        self._failure: str | None = None

    def __next__(self) -> Item:
        if self._failure:
            raise ConflictError(
                f"this iterator has failed with {self._failure}: create a new one for the "
                "remaining items"
            )
        try:
            return next(self._items)
        except StopIteration:
            raise
        except BaseException as error:
            self._failure = repr(error)
            raise

    def close(self) -> None:
        self._items.close()


def _check_iterator[**Parameters, Item](
    function: Callable[Parameters, Generator[Item]],
) -> Callable[Parameters, Iterator[Item]]:
    @functools.wraps(function)
    def create_iterator(*args: Parameters.args, **kwargs: Parameters.kwargs) -> Iterator[Item]:
        return _CheckedIterator(function(*args, **kwargs))

    return create_iterator


class Version:
    """A pinned, immutable dataset version.

    The pin is released by `close`, by leaving the `with` block, with the last reference, or when
    the process exits. A version is thread-safe. A forked or unpickled copy keeps the same content
    pinned by itself, or fails. On the original's host it needs no metadata service. Timeouts are in
    seconds.
    """

    def __init__(self, client: Client, native: _native.Version) -> None:
        self.client = client
        self.info = native.get_info()
        self._native = native
        # The process that resolved `latest` or a draft name to this version without a named pin.
        self._resolver_pid: int | None = None
        # If fsspec has selected it by number or name, the dataset's highest number at that time.
        self._latest_number = 0
        self._open_count = 1  # Datasets share a version, and each may close it.

    @property
    def dataset(self) -> str:
        return self.info.dataset

    @property
    def number(self) -> int:
        return self.info.number

    @property
    def content_id(self) -> str:
        """Identifies the keys and bytes, even across clusters and restores of the source tier."""
        return self.info.content_id

    @property
    def handle(self) -> str:
        """Text with which `Client.open_handle` pins this version in another process."""
        return self._native.get_handle()

    def read(
        self, key: str, offset: int = 0, length: int | None = None, *, timeout: float | None = None
    ) -> bytes:
        """Return `length` verified bytes from `offset`, or fewer at the end of the object."""
        return self._native.read(key, offset, length, timeout)

    def read_into(
        self, key: str, buffer: BufferLike, offset: int = 0, *, timeout: float | None = None
    ) -> int:
        """Fill a contiguous buffer, array or CPU tensor from `offset`. Return the byte count."""
        return self._native.read_into(key, offset, get_buffer(buffer), timeout)

    def start_read(
        self, key: str, offset: int = 0, length: int | None = None, *, timeout: float | None = None
    ) -> PendingRead[bytes]:
        """Start a `read` in the background. Dropping the result cancels the read."""
        return self._native.start_read(key, offset, length, timeout)

    def start_read_into(
        self, key: str, buffer: BufferLike, offset: int = 0, *, timeout: float | None = None
    ) -> PendingRead[int]:
        """Start a `read_into` in the background. Dropping the result cancels the read."""
        return self._native.start_read_into(key, offset, get_buffer(buffer), timeout)

    def read_many(
        self, ranges: Iterable[RangeLike], *, timeout: float | None = None
    ) -> list[bytes]:
        """Read `ranges` concurrently and return their bytes in order. `timeout` is per range."""
        batches = batched(_convert_ranges(ranges), _READ_MANY_BATCH_SIZE)
        return [data for batch in batches for data in self._native.read_many(batch, timeout)]

    def prefetch(
        self, ranges: Iterable[RangeLike], *, needed_in: float = 1.0, to_this_host: bool = True
    ) -> None:
        """Announce that `ranges` will be read in `needed_in` seconds, and return at once.

        `to_this_host=False` loads them only into the cluster's caches, for a job whose hosts each
        read a part of every range.
        """
        if isinstance(ranges, _native.RangeList):
            ranges.prefetch(self._native, needed_in, to_this_host)
        else:
            items = [(*item, needed_in) for item in _convert_ranges(ranges)]
            self._native.prefetch(items, to_this_host)

    def get_node_name(self) -> str | None:
        """Return the name of this host's cache node, or `None` if no node served the open."""
        return self._native.get_node_name() or None

    def declare_reader_group(self, node_names: Sequence[str]) -> None:
        """Declare that the hosts of `node_names` are about to read the same bytes in one order.

        One process of each host calls it just before the reads. A wrong group only costs time.
        """
        self._native.declare_reader_group(node_names)

    @_check_iterator
    def stream(
        self, ranges: Iterable[RangeLike], *, concurrency: int = 2, prefetch_count: int = 4
    ) -> Generator[bytes]:
        """Yield the bytes of each of `ranges`, which may be endless, in order.

        The next `concurrency` ranges are read into this process in the background, and the
        `prefetch_count` after those are announced to the cache.
        """
        require_at_least(1, concurrency=concurrency)
        require_at_least(0, prefetch_count=prefetch_count)
        announced = self._announce_ranges(_convert_ranges(ranges), prefetch_count)
        return _wait_in_order((self.start_read(*item) for item in announced), concurrency)

    def _announce_ranges(
        self, ranges: Iterator[_RangeTuple], prefetch_count: int
    ) -> Iterator[_RangeTuple]:
        """Yield `ranges`, each announced early with a deadline from the consumer's mean rate."""
        announced: deque[_RangeTuple] = deque()
        start_time = time.monotonic()
        for index, item in enumerate(ranges):
            if announced:
                elapsed = time.monotonic() - start_time
                interval = (elapsed + _INITIAL_INTERVAL_SECONDS) / (index - len(announced) + 1)
                self._native.prefetch([(*item, interval * len(announced))])
            announced.append(item)
            if len(announced) > prefetch_count:
                yield announced.popleft()
        yield from announced

    def warm(self, prefix: str = "") -> None:
        """Load the objects whose keys start with `prefix` into the cluster's caches."""
        self._native.warm(prefix)

    def count_cached_bytes(self, prefix: str = "") -> int:
        """Return how many bytes of the objects below `prefix` the cluster's caches retain now."""
        return self._native.count_cached_bytes(prefix)

    def open(self, key: str) -> ObjectReader:
        """Return a seekable binary file over the object."""
        return open_object(self, key)

    def stat(self, key: str) -> ObjectInfo:
        return ObjectInfo(*self._native.stat(key))

    @_check_iterator
    def list_pages(
        self, prefix: str = "", *, delimiter: str = "", start_after: str = "", page_size: int = 1000
    ) -> Generator[ListPage]:
        """Yield the listing in byte order, as at least one page.

        Keys that contain `delimiter` after `prefix` collapse into common prefixes.
        """
        require_at_least(1, page_size=page_size)
        while True:
            objects, common_prefixes, start_after = self._native.list_page(
                prefix, start_after, delimiter, page_size
            )
            yield ListPage(list(map(ObjectInfo._make, objects)), common_prefixes)
            if not start_after:
                return

    @_check_iterator
    def list_objects(self, prefix: str = "") -> Generator[ObjectInfo]:
        """Yield the objects whose keys start with `prefix`, in byte order."""
        for page in self.list_pages(prefix):
            yield from page.objects

    def list_keys(self, prefix: str = "") -> list[str]:
        """Return the keys that start with `prefix`, in byte order."""
        return [entry.key for entry in self.list_objects(prefix)]

    @_check_iterator
    def diff(self, new_version: Version, prefix: str = "") -> Generator[ObjectChange]:
        """Yield the objects below `prefix` that differ in `new_version`, in byte order."""
        start_after = ""
        while True:
            changes, start_after = self._native.diff_page(new_version._native, prefix, start_after)
            yield from changes
            if not start_after:
                return

    def close(self) -> None:
        """Release the process pin. Reads in progress and later calls raise `CancelledError`."""
        self._open_count -= 1
        if self._open_count <= 0:
            self._native.close()

    def __contains__(self, key: str) -> bool:
        try:
            self._native.stat(key)
        except NotFoundError:
            return False
        return True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Any, ...]:
        state = {"_latest_number": self._latest_number} if self._latest_number else None
        return self.client.open_handle, (self.handle,), state

    def __repr__(self) -> str:
        return f"<tidepool.Version {self.info.path}>"

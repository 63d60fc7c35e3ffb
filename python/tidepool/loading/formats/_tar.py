"""WebDataset tar shards. src/client/formats/tar_scanner.h has the rules."""

import itertools
from collections.abc import Iterator
from typing import Any

import numpy as np

from tidepool import _native
from tidepool.errors import MalformedDataError
from tidepool.loading.formats._format import Format, RecordDataset, ScannedShard
from tidepool.loading.formats._stored_index import Integers
from tidepool.records import ObjectInfo, Range
from tidepool.version import Version

_READ_SIZE = 4 << 20


def _iterate_samples(version: Version, shard: ObjectInfo) -> Iterator[tuple[Integers, Integers]]:
    scanner = _native.TarScanner()
    ranges = ((shard.key, offset, _READ_SIZE) for offset in range(0, shard.size, _READ_SIZE))
    for data in itertools.chain(version.stream(ranges, prefetch_count=0), [b""]):
        values = np.frombuffer(scanner.scan_bytes(data), np.int64)
        yield values[::2], values[1::2]


def _scan_shard(version: Version, shard: ObjectInfo) -> ScannedShard:
    return ScannedShard(None, _iterate_samples(version, shard))


TAR = Format("tar", ".tar", _scan_shard)


class TarDataset(RecordDataset[dict[str, Any]]):
    """The samples of the uncompressed WebDataset shards whose keys start with `prefix`.

    A sample maps the lower-case suffix of each member to its bytes, "__key__" to their common path,
    and "__url__" to the key of the shard. See `ResumableDataset` for the other arguments.
    """

    _format = TAR

    def decode_sample(self, byte_range: Range, data: bytes) -> dict[str, Any]:
        key, members = _native.parse_tar_sample(data)
        sample: dict[str, Any] = {"__key__": key, "__url__": byte_range.key}
        for suffix, content in members:
            if (name := suffix.lower()) in sample:
                raise MalformedDataError(
                    f"object {byte_range.key!r} has the field {name!r} twice in sample {key!r}"
                )
            sample[name] = content
        return sample

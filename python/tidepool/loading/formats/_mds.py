"""The uncompressed MDS shards of MosaicML Streaming.

A shard is a uint32 sample count, that many uint32 offsets and one more, a JSON description of the
columns, and the samples. A sample is a uint32 size for each column without a fixed one, followed by
the values.
"""

import decimal
import functools
import json
import posixpath
import struct
from collections.abc import Callable
from typing import Any

import numpy as np

from tidepool.errors import MalformedDataError
from tidepool.loading.formats._format import Format, RecordDataset, ScannedShard
from tidepool.records import ObjectInfo, Range
from tidepool.version import Version

# The first byte of an array without a fixed dtype: its bit count, plus 1 if signed, or 2 if float.
_DTYPE_NAMES = {
    bit_count + offset: f"{kind}{bit_count}"
    for bit_count in (8, 16, 32, 64)
    for offset, kind in enumerate(("uint", "int", "float"))
    if (kind, bit_count) != ("float", 8)
}
_DECODERS: dict[str, Callable[[bytes], Any]] = {
    "str": bytes.decode,
    "int": functools.partial(int.from_bytes, byteorder="little", signed=True),
    "json": lambda data: json.loads(data.decode()),
    "str_int": int,
    "str_float": float,
    "str_decimal": lambda data: decimal.Decimal(data.decode()),
}


def _decode_array(dtype: str | None, shape: tuple[int, ...] | None, data: bytes) -> Any:
    offset = 0
    if dtype is None:
        dtype, offset = _DTYPE_NAMES[data[0]], 1
    if shape is None:
        dimension_count, width_code = divmod(data[offset], 4)
        shape = struct.unpack_from(f"<{dimension_count}{'BHIQ'[width_code]}", data, offset + 1)
        offset += 1 + (dimension_count << width_code)
    return np.frombuffer(data, dtype, offset=offset).reshape(shape).copy()


@functools.cache
def _get_decoder(encoding: str) -> Callable[[bytes], Any]:
    name, dtype, shape, *_ = *encoding.split(":"), "", ""
    if name == "ndarray":
        sizes = tuple(map(int, shape.split(","))) if shape else None
        return functools.partial(_decode_array, dtype or None, sizes)
    if name in _DTYPE_NAMES.values():
        return lambda data: np.frombuffer(data, name)[0]
    return _DECODERS.get(name, bytes)


def _scan_shard(version: Version, shard: ObjectInfo) -> ScannedShard:
    count = int.from_bytes(version.read(shard.key, 0, 4), "little")
    table_size = 4 * (count + 2)
    if table_size > shard.size:
        raise MalformedDataError(f"its {shard.size} bytes cannot hold {count} samples")
    offsets = np.frombuffer(version.read(shard.key, 4, table_size - 4), "<u4").astype(np.int64)
    if offsets[0] <= table_size or (np.diff(offsets) < 0).any():
        raise MalformedDataError("its sample offsets are not in ascending order")
    if offsets[-1] != shard.size:
        raise MalformedDataError(f"it has {shard.size} bytes, but its samples end at {offsets[-1]}")
    try:
        config = json.loads(version.read(shard.key, table_size, int(offsets[0]) - table_size))
        if (config["format"], config["version"]) != ("mds", 2):
            raise ValueError(f"it has format {config['format']} of version {config['version']}")
        fields = (config[f"column_{name}"] for name in ("names", "encodings", "sizes"))
        columns = list(map(list, zip(*fields, strict=True)))
    except (ValueError, KeyError, TypeError) as error:
        raise MalformedDataError(f"its column description is invalid: {error!r}") from None
    return ScannedShard(columns, iter([(offsets[:-1], np.diff(offsets))]))


def _verify_sidecar(version: Version, item: ObjectInfo) -> bool:
    """The shards in the directory of an index.json must be those that it lists."""
    directory, name = posixpath.split(item.key)
    if name != "index.json":
        return False
    try:
        files = [shard["raw_data"] for shard in json.loads(version.read(item.key))["shards"]]
        sizes = {posixpath.join(directory, file["basename"]): file["bytes"] for file in files}
    except (ValueError, KeyError, TypeError) as error:
        raise MalformedDataError(f"it is no list of MDS shards: {error!r}") from None
    for key, size in sizes.items():
        if key not in version:
            raise MalformedDataError(f"its shard {key!r} is absent, or stored only compressed")
        if (stored_size := version.stat(key).size) != size:
            raise MalformedDataError(f"its shard {key!r} has {stored_size} bytes, not {size}")
    for key, _, _ in version.list_objects(posixpath.join(directory, "")):
        if key.endswith(MDS.extension) and key not in sizes:
            own_index_key = posixpath.join(posixpath.dirname(key), name)
            if own_index_key == item.key or own_index_key not in version:
                raise MalformedDataError(f"it does not list the shard {key!r}")
    return True


MDS = Format("mds", ".mds", _scan_shard, _verify_sidecar)


class MdsDataset(RecordDataset[dict[str, Any]]):
    """The samples of the uncompressed MDS shards whose keys start with `prefix`.

    A sample maps each column to its value. Strings, numbers, arrays and JSON are decoded. Other
    encodings, such as images and pickles, stay bytes. See `ResumableDataset` for other arguments.
    """

    _format = MDS

    def decode_sample(self, byte_range: Range, data: bytes) -> dict[str, Any]:
        columns, sample = self._index.layout, {}
        variable_count = sum(not size for _, _, size in columns)
        try:
            sizes = iter(struct.unpack_from(f"<{variable_count}I", data))
            end = 4 * variable_count
            for name, encoding, size in columns:
                start, end = end, end + (size or next(sizes))
                sample[name] = _get_decoder(encoding)(data[start:end])
            if end != len(data):
                raise ValueError(f"its columns have {end} bytes, not {len(data)}")
        except (ValueError, LookupError, ArithmeticError, struct.error) as error:
            raise MalformedDataError(
                f"object {byte_range.key!r} has an invalid sample at offset {byte_range.offset}: "
                f"{error}"
            ) from error
        return sample

"""Writers of the dataset formats. tar and Parquet come from their real writers.

The Megatron and MDS writers follow the layouts in Megatron-LM's indexed_dataset.py and in MosaicML
Streaming's mds/writer.py, for which conda-forge has no package.
"""

import io
import itertools
import json
import struct

import numpy as np

MEGATRON_LENGTH = 8
MEGATRON_DTYPE_CODES = {"uint8": 1, "int32": 4, "int64": 5, "float32": 7, "uint16": 8}


def encode_megatron(name, documents, dtype="uint16"):
    """Returns both objects. A document is an array, or a list of its sequences."""
    groups = [item if isinstance(item, list) else [item] for item in documents]
    sequences = [np.asarray(item, dtype) for group in groups for item in group]
    lengths = np.array([len(item) for item in sequences], "<i4")
    pointers = (lengths.cumsum(dtype="<i8") - lengths) * np.dtype(dtype).itemsize
    boundaries = np.array([0, *itertools.accumulate(map(len, groups))], "<i8")
    header = struct.pack("<QBQQ", 1, MEGATRON_DTYPE_CODES[dtype], len(lengths), len(boundaries))
    return {
        f"{name}.bin": b"".join(item.tobytes() for item in sequences),
        f"{name}.idx": b"".join([b"MMIDIDX\0\0", header, lengths, pointers, boundaries]),
    }


def encode_tar(samples, **options):
    import webdataset

    file = io.BytesIO()
    with webdataset.TarWriter(file, encoder=False, **options) as writer:
        for sample in samples:
            writer.write(sample)
    return file.getvalue()


def encode_parquet(table, **options):
    import pyarrow.parquet

    file = io.BytesIO()
    pyarrow.parquet.write_table(table, file, **options)
    return file.getvalue()


def encode_mds(columns, rows):
    """`columns` are (name, encoding, fixed size or None), and a row has the bytes of each."""
    names, encodings, sizes = zip(*columns, strict=True)
    config = {"column_names": names, "column_encodings": encodings, "column_sizes": sizes}
    config |= {"version": 2, "format": "mds", "compression": None, "hashes": [], "size_limit": None}
    text = json.dumps(config, sort_keys=True).encode()
    samples = [
        b"".join(struct.pack("<I", len(v)) for v, size in zip(row, sizes, strict=True) if not size)
        + b"".join(row)
        for row in rows
    ]
    offsets = itertools.accumulate(map(len, samples), initial=4 * (len(rows) + 2) + len(text))
    return struct.pack(f"<{len(rows) + 2}I", len(rows), *offsets) + text + b"".join(samples)


def encode_mds_index(shards):
    files = [{"basename": key, "bytes": len(data), "hashes": {}} for key, data in shards.items()]
    return json.dumps({"version": 2, "shards": [{"raw_data": file} for file in files]}).encode()


def create_numbered_objects(format_name, shard_count=4, shard_length=30):
    """Returns shards of `shard_length` distinct samples each, for `create_dataset`."""
    objects = {}
    for shard in range(shard_count):
        numbers, name = range(shard * shard_length, (shard + 1) * shard_length), f"{shard:03}"
        if format_name == "megatron":
            tokens = np.arange(numbers.start * MEGATRON_LENGTH, numbers.stop * MEGATRON_LENGTH)
            objects |= encode_megatron(name, np.split(tokens, range(3, len(tokens), 5)), "int32")
        elif format_name == "tar":
            samples = ({"__key__": str(item), "cls": b"%d" % item} for item in numbers)
            objects[f"{name}.tar"] = encode_tar(samples)
        elif format_name == "mds":
            rows = [[item.to_bytes(8, "little")] for item in numbers]
            objects[f"{name}.mds"] = encode_mds([("id", "int", 8)], rows)
        else:
            import pyarrow

            table = pyarrow.table({"id": np.repeat(numbers, 2)})
            objects[f"{name}.parquet"] = encode_parquet(table, row_group_size=2)
    return objects


def create_dataset(package, format_name, version, **options):
    """`package` is tidepool.loading or tidepool.torch."""
    if format_name == "megatron":
        return package.MegatronDataset(version, MEGATRON_LENGTH, **options)
    return getattr(package, f"{format_name.title()}Dataset")(version, **options)


def describe_sample(sample):
    """Returns a tuple of the integers in a sample of `create_numbered_objects`."""
    if not isinstance(sample, dict):
        return tuple(sample["id"].to_pylist())
    if "tokens" in sample:
        return (*sample["tokens"].tolist(), *sample["position_ids"].tolist())
    return (int(sample["cls"] if "cls" in sample else sample["id"]),)

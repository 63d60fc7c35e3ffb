"""Generates shards of each dataset format, whose samples can be checked without a reference."""

import zlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow

from tests.support import formats
from tidepool import loading

SEQUENCE_LENGTH = 2048
SHARD_SIZE = 64 << 20
TOKEN_STEP = 40503  # Between the tokens of a document.
# Samples a batch: about 2 MiB, except for Megatron's 1 MiB.
BATCH_SIZES = {"megatron": 256, "tar": 32, "parquet": 2, "mds": 256}


def generate_payloads(random: np.random.Generator, low: int, high: int) -> list[bytes]:
    """Returns a shard of random bytes. Each payload ends with the CRC of its other bytes."""
    sizes = random.integers(low, high, 2 * SHARD_SIZE // (low + high))
    return [data + zlib.crc32(data).to_bytes(4) for data in map(random.bytes, sizes.tolist())]


def generate_shards(format_name: str, shard_count: int) -> Iterator[tuple[str, bytes]]:
    for index in range(shard_count):
        random, name = np.random.default_rng(index), f"{index:05}"
        if format_name == "megatron":
            ends = random.lognormal(6.2, 1.1, SHARD_SIZE // 1000).astype(int).cumsum()
            ends = ends[ends <= SHARD_SIZE // 2]
            tokens = np.arange(ends[-1]) * TOKEN_STEP + np.repeat(ends, np.diff(ends, prepend=0))
            documents = np.split(tokens.astype(np.uint16), ends[:-1])
            yield from formats.encode_megatron(name, documents).items()
        elif format_name == "tar":
            samples = (
                {"__key__": f"{name}/{number}", "jpg": data, "cls": b"7"}
                for number, data in enumerate(generate_payloads(random, 10_000, 110_000))
            )
            yield f"{name}.tar", formats.encode_tar(samples)
        elif format_name == "mds":
            rows = [[data] for data in generate_payloads(random, 1000, 15_000)]
            yield f"{name}.mds", formats.encode_mds([("data", "bytes", None)], rows)
        else:
            table = pyarrow.table({"data": generate_payloads(random, 200, 1800)})
            yield f"{name}.parquet", formats.encode_parquet(table, row_group_size=1000)


def create_dataset(package: Any, format_name: str, path: str, **options: Any) -> Any:
    if format_name == "megatron":
        return package.MegatronDataset(path, SEQUENCE_LENGTH, **options)
    return formats.create_dataset(package, format_name, path, **options)


def publish_indexed(client: Any, format_name: str, shards: dict[str, bytes]) -> str:
    with client.publish(format_name) as draft:
        draft.write_many(shards)
    info = loading.build_index(format_name, format_name, config=client.config_path)
    assert info
    return info.path


def verify_batch(format_name: str, batch: Any) -> None:
    if format_name == "megatron":
        tokens, positions = np.asarray(batch["tokens"]), np.asarray(batch["position_ids"])
        is_correct = (np.diff(tokens)[positions[:, 1:] > 0] % (1 << 16) == TOKEN_STEP).all()
    else:
        if format_name == "parquet":
            payloads = pyarrow.concat_tables(batch)["data"].to_pylist()
        else:
            payloads = batch["jpg" if format_name == "tar" else "data"]
        is_correct = all(zlib.crc32(data[:-4]).to_bytes(4) == data[-4:] for data in payloads)
    if not is_correct:
        raise RuntimeError(f"a {format_name} batch is wrong")

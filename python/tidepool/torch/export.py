"""Exports a version of a `CheckpointManager` to a local directory, in a standard format."""

import argparse
import functools
import io
import json
import math
import pickle
import secrets
import shutil
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch.distributed.checkpoint.filesystem import CURRENT_DCP_VERSION, DEFAULT_SUFFIX
from torch.distributed.checkpoint.metadata import (
    BytesStorageMetadata,
    ChunkStorageMetadata,
    Metadata,
    MetadataIndex,
    TensorProperties,
    TensorStorageMetadata,
)

from tidepool._checkpoint_baseline import METADATA_KEY
from tidepool.client import ConfigPath, connect
from tidepool.errors import AlreadyExistsError, InvalidArgumentError, NotFoundError, TidepoolError
from tidepool.torch._checkpoint.format import create_item_range
from tidepool.torch._checkpoint.items import ITEM_ALIGNMENT, serialize_item
from tidepool.torch._manager.boxes import Box, create_whole_box
from tidepool.torch._manager.index import (
    CONTAINERS_NAME,
    HEADER_KEY,
    Encoding,
    Item,
    format_element,
    format_name,
)
from tidepool.torch._manager.local_chunks import is_below
from tidepool.torch._manager.reading import ChunkReader
from tidepool.torch._manager.stored_checkpoint import StoredCheckpoint

FORMATS = ("dcp", "safetensors")
_FILE_SIZE = 2 << 30  # The tensors of one file are in memory together.
_CHUNK_SIZE = 256 << 20  # PyTorch's reader loads each chunk that it needs whole.


class _Chunk(NamedTuple):
    name: str  # In the checkpoint.
    item: Item  # With the exported path.
    source_rank: int | None
    box: Box


def _select_items(
    checkpoint: StoredCheckpoint, prefix: str, source_rank: int | None
) -> Iterator[_Chunk]:
    index = checkpoint.index
    for name, numbers in index.entry_numbers.items():
        if name == CONTAINERS_NAME or (prefix and not is_below(name, [prefix])):
            continue
        rank = None
        if checkpoint.is_rank_specific(name):
            rank = 0 if index.world_size == 1 else source_rank
            if rank is None and index.entries[numbers[0]].item.is_rank_state:
                continue
            if rank is None:
                raise InvalidArgumentError(
                    f"{name!r} differs between the {index.world_size} ranks that saved it: pass "
                    "--source-rank to export one rank's, or a --prefix that excludes it"
                )
        item = checkpoint.get_item(name, rank)
        if item.encoding is Encoding.ARCHIVE:
            raise InvalidArgumentError(
                f"{name!r} is a sparse, quantized or wrapper tensor: load it with load_checkpoint"
            )
        if prefix and name != prefix:
            lengths = [n for n in range(len(item.path)) if format_name(item.path[:n]) == prefix]
            path = item.path[lengths[0] :] if lengths else (name[len(prefix) + 1 :],)
            item = item._replace(path=path)
        yield _Chunk(name, item, rank, create_whole_box(item.shape))


def _split_chunk(chunk: _Chunk) -> Iterator[_Chunk]:
    if (size := chunk.box.element_count * chunk.item.dtype.itemsize) <= _CHUNK_SIZE:
        yield chunk
        return
    dimension = next(index for index, length in enumerate(chunk.box.sizes) if length > 1)
    part_count = min(math.ceil(size / _CHUNK_SIZE), chunk.box.sizes[dimension])
    for index in range(part_count):
        if (box := chunk.box.select_part(dimension, part_count, index)).element_count:
            yield chunk._replace(box=box)


def _group_into_files(chunks: Sequence[_Chunk]) -> list[list[_Chunk]]:
    files: list[list[_Chunk]] = [[]]
    file_size = 0
    for chunk in chunks:
        size = chunk.box.element_count * chunk.item.dtype.itemsize
        if files[-1] and file_size + size > _FILE_SIZE:
            files.append([])
            file_size = 0
        files[-1].append(chunk)
        file_size += size
    return files


def _read_chunks(checkpoint: StoredCheckpoint, chunks: list[_Chunk]) -> list[Any]:
    reader = ChunkReader(checkpoint)
    values: list[Any] = [None] * len(chunks)
    for index, (name, item, source_rank, box) in enumerate(chunks):
        if item.encoding is Encoding.PICKLE:
            reader.add_value(name, source_rank, functools.partial(values.__setitem__, index))
        else:
            values[index] = torch.empty(box.sizes, dtype=item.dtype, device="cpu")
            reader.add_tensor(name, source_rank, values[index], box)
    reader.read_all()
    return values


def _describe_chunk(metadata: Metadata, chunk: _Chunk) -> MetadataIndex:
    item, name = chunk.item, format_name(chunk.item.path)
    first, *others = item.path
    path = [each if isinstance(each, int) else format_element(each) for each in others]
    metadata.planner_data[name] = (format_element(first), *path)
    if item.encoding is Encoding.PICKLE:
        metadata.state_dict_metadata[name] = BytesStorageMetadata()
        return MetadataIndex(name)
    empty = TensorStorageMetadata(TensorProperties(item.dtype), torch.Size(item.shape), [])
    entry: Any = metadata.state_dict_metadata.setdefault(name, empty)
    entry.chunks.append(ChunkStorageMetadata(*map(torch.Size, chunk.box)))
    return MetadataIndex(name, chunk.box.offsets, len(entry.chunks) - 1)


def _write_dcp(checkpoint: StoredCheckpoint, items: list[_Chunk], directory: Path) -> None:
    metadata = Metadata({}, planner_data={}, storage_data={}, version=CURRENT_DCP_VERSION)
    files = _group_into_files([chunk for item in items for chunk in _split_chunk(item)])
    for number, chunks in enumerate(files):
        with (directory / (key := f"__0_{number}{DEFAULT_SUFFIX}")).open("wb") as file:
            for chunk, value in zip(chunks, _read_chunks(checkpoint, chunks), strict=True):
                if isinstance(value, dict) and not value:  # PyTorch stores no empty dict.
                    continue
                if chunk.item.encoding is Encoding.PICKLE:
                    torch.save(value, value := io.BytesIO())
                file.write(bytes(-file.tell() % ITEM_ALIGNMENT))
                offset, (parts, layout) = file.tell(), serialize_item(value)
                item_range = create_item_range(key, offset, sum(map(file.write, parts)), layout)
                metadata.storage_data[_describe_chunk(metadata, chunk)] = item_range
    (directory / METADATA_KEY).write_bytes(pickle.dumps(metadata))


def _write_safetensors(checkpoint: StoredCheckpoint, items: list[_Chunk], directory: Path) -> None:
    """Write the tensors with the file names and the index of Hugging Face's models."""
    from safetensors.torch import save_file  # An optional dependency.

    files = _group_into_files([each for each in items if each.item.encoding is Encoding.ARRAY])
    weight_map: dict[str, str] = {}
    total_size = 0
    for number, chunks in enumerate(files, 1):
        suffix = f"-{number:05d}-of-{len(files):05d}" if len(files) > 1 else ""
        names = [format_name(chunk.item.path) for chunk in chunks]
        tensors = dict(zip(names, _read_chunks(checkpoint, chunks), strict=True))
        file_name = f"model{suffix}.safetensors"
        save_file(
            tensors, directory / file_name, {"format": "pt", "step": str(checkpoint.header.step)}
        )
        weight_map |= dict.fromkeys(names, file_name)
        total_size += sum(tensor.nbytes for tensor in tensors.values())
        del tensors
    if len(files) > 1:
        index = {"metadata": {"total_size": total_size}, "weight_map": weight_map}
        (directory / "model.safetensors.index.json").write_text(json.dumps(index, indent=2))


def export_checkpoint(
    path: str,
    output_directory: str | Path,
    *,
    format: str = "dcp",
    prefix: str = "",
    source_rank: int | None = None,
    config: ConfigPath = None,
) -> None:
    """Export `DATASET[@VERSION]`. The directory appears only when it is complete."""
    if format not in FORMATS:
        raise InvalidArgumentError(f"format must be one of {FORMATS}, got {format!r}")
    output_directory = Path(output_directory).resolve()
    if output_directory.exists() and (
        output_directory.is_file() or any(output_directory.iterdir())
    ):
        raise AlreadyExistsError(f"{output_directory} exists and is not an empty directory")
    with connect(config).open(path) as version:
        if HEADER_KEY not in version:
            raise NotFoundError(
                f"{version.info.path} has no object {HEADER_KEY!r}, so no CheckpointManager saved "
                "it: download it with tidepool get"
            )
        checkpoint = StoredCheckpoint(lambda *_: version)
        if not (items := list(_select_items(checkpoint, prefix.rstrip("."), source_rank))):
            keys = sorted(
                {str(entry.item.path[0]) for entry in checkpoint.index.entries} - {CONTAINERS_NAME}
            )
            raise NotFoundError(f"no item has the prefix {prefix!r}: the keys are {keys[:20]}")
        directory = output_directory.with_name(f".{output_directory.name}.{secrets.token_hex(4)}")
        directory.mkdir(parents=True)
        try:
            (_write_dcp if format == "dcp" else _write_safetensors)(checkpoint, items, directory)
            directory.rename(output_directory)
        except BaseException:
            shutil.rmtree(directory)
            raise


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tidepool.torch.export", description=__doc__)
    add = parser.add_argument
    add("path", metavar="DATASET[@VERSION]")
    add("output_directory", metavar="OUTPUT_DIRECTORY")
    add(
        "--format",
        choices=FORMATS,
        default="dcp",
        help="the layout of torch.distributed.checkpoint (default), or safetensors, which omits "
        "values other than tensors",
    )
    add(
        "--prefix",
        default="",
        help="export only the items below this name, such as model, without it",
    )
    add(
        "--source-rank", type=int, help="the rank that provides the items that differ between ranks"
    )
    add("--config", help="a client.toml or its directory")
    try:
        export_checkpoint(**vars(parser.parse_args()))
    except (TidepoolError, OSError, ModuleNotFoundError) as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main()

"""Hashes chunks on their own device, so that ranks can compare replicas without sending them."""

import functools
from collections import defaultdict
from collections.abc import Iterator, Sequence

import torch

from tidepool.torch._manager.communicator import compute_digest
from tidepool.torch._manager.host_memory import compute_checksums, view_bytes
from tidepool.torch._manager.index import Encoding
from tidepool.torch._manager.local_chunks import LocalChunk
from tidepool.torch._manager.value_hash import hash_value

_ROW_SIZE = 1024
_BATCH_SIZE = 32 << 20  # The temporary tensors on the device take about three times this.

type _Part = tuple[int, int, torch.Tensor]  # The index of a tensor, a first row, and its bytes.


@functools.cache
def _get_column_weights(device: torch.device) -> torch.Tensor:
    weights = [compute_digest(b"%d" % column) | 1 for column in range(_ROW_SIZE // 4)]
    return torch.tensor(weights, device=device)


def _batch_parts(tensors: Sequence[torch.Tensor]) -> Iterator[list[_Part]]:
    batch: list[_Part] = []
    batch_size = 0
    for index, tensor in enumerate(tensors):
        content = view_bytes(tensor)
        for start in range(0, len(content), _BATCH_SIZE):
            part = content if len(content) <= _BATCH_SIZE else content[start : start + _BATCH_SIZE]
            if batch and batch_size + len(part) > _BATCH_SIZE:
                yield batch
                batch, batch_size = [], 0
            batch.append((index, start // _ROW_SIZE, part))
            batch_size += max(len(part), _ROW_SIZE)
    if batch:
        yield batch


def _mix_bits(values: torch.Tensor) -> torch.Tensor:
    for factor in (-0x40A7B892E31B1A47, -0x6B2FB644ECCEEE15):
        values = (values ^ ((values >> 32) & 0xFFFFFFFF)) * factor
    return values


def hash_on_device(tensors: Sequence[torch.Tensor]) -> list[int]:
    """Hash tensors of one device with a few kernels for each batch, whatever the tensors' sizes.

    A row's hash is the dot product of its 32-bit words with 64-bit weights. A tensor's hash is the
    sum of a nonlinear function of each row's hash and number.
    """
    device = tensors[0].device
    hashes = torch.zeros(len(tensors), dtype=torch.int64, device=device)
    padding = torch.zeros(_ROW_SIZE, dtype=torch.uint8, device=device)
    for batch in _batch_parts(tensors):
        pieces, table, row_count = [], [], 0
        for index, first_row, part in batch:
            padding_size = -len(part) % _ROW_SIZE
            pieces += [part, padding[:padding_size]] if padding_size else [part]
            part_row_count = (len(part) + padding_size) // _ROW_SIZE
            table.append((index, first_row - row_count, part_row_count))
            row_count += part_row_count
        is_aligned = len(pieces) == 1 and pieces[0].storage_offset() % 4 == 0
        words = (pieces[0] if is_aligned else torch.cat(pieces)).view(torch.int32)
        rows = (words.view(row_count, -1) * _get_column_weights(device)).sum(1)
        columns = torch.tensor(table, device="cpu").to(device, non_blocking=True)
        columns = columns.repeat_interleave(columns[:, 2], 0, output_size=row_count)
        row_numbers = torch.arange(row_count, device=device) + columns[:, 1]
        hashes.index_add_(0, columns[:, 0], _mix_bits(rows + row_numbers * -0x61C8864680B583EB))
    return hashes.tolist()


def compute_fingerprints(chunks: Sequence[LocalChunk]) -> list[int]:
    fingerprints = [0] * len(chunks)
    indexes_by_device = defaultdict(list)
    for index, (_, item, value) in enumerate(chunks):
        if item.encoding is Encoding.ARRAY:
            indexes_by_device[value.device].append(index)
        else:
            fingerprints[index] = hash_value(value)
    for device, indexes in indexes_by_device.items():
        hash_tensors = compute_checksums if device.type == "cpu" else hash_on_device
        hashes = hash_tensors([chunks[index].value for index in indexes])
        for index, value in zip(indexes, hashes, strict=True):
            fingerprints[index] = value
    return fingerprints

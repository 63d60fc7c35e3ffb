"""The collectives with which ranks compare their states. They work with any backend."""

import contextlib
import hashlib
import json
from collections.abc import Iterator

import numpy as np
import torch
import torch.distributed as dist
from numpy.typing import NDArray

from tidepool.errors import InvalidArgumentError, TidepoolError, create_error

type Vector = NDArray[np.int64]


def _select_device(group: dist.ProcessGroup | None) -> torch.device | None:
    """Return the CPU, or else the current accelerator, if `group` has a backend for it."""
    device_types = [pair.partition(":")[0] for pair in dist.get_backend_config(group).split(",")]
    if "cpu" in device_types:
        return torch.device("cpu")
    if not torch.accelerator.is_available():
        return None
    return torch.device(device_types[0], torch.accelerator.current_device_index())


def compute_digest(content: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(content, digest_size=8).digest(), "little", signed=True)


class Communicator:
    """The ranks of `group`, or this process alone without `torch.distributed`."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self.group = group
        self.rank, self.world_size = 0, 1
        if dist.is_available() and dist.is_initialized():
            self.rank, self.world_size = dist.get_rank(group), dist.get_world_size(group)
        if self.rank < 0:
            raise InvalidArgumentError("this rank is not a member of process_group")
        if self.world_size > 1 and _select_device(group) is None:
            ranks = dist.get_process_group_ranks(group)
            self.group = dist.new_group(ranks, backend="gloo", use_local_synchronization=True)

    def sum_vectors(self, vector: Vector) -> Vector:
        """Return the sum of all ranks' vectors modulo 2**64."""
        if self.world_size == 1 or not len(vector):
            return vector
        tensor = torch.from_numpy(vector).to(_select_device(self.group))
        dist.all_reduce(tensor, group=self.group)
        return tensor.cpu().numpy()

    def count_ranks(self, condition: bool) -> int:
        return int(self.sum_vectors(np.array([condition], np.int64))[0])

    def broadcast_number(self, number: int) -> int:
        """Return the `number` of rank 0."""
        return int(self.sum_vectors(np.array([0 if self.rank else number], np.int64))[0])

    def gather_rows(self, row: list[int]) -> Vector:
        """Return a matrix with the `row` of each rank."""
        matrix = np.zeros((self.world_size, len(row)), np.int64)
        matrix[self.rank] = row
        return self.sum_vectors(matrix.reshape(-1)).reshape(matrix.shape)

    def gather_distinct(self, content: bytes) -> tuple[list[bytes], Vector]:
        """Return the distinct contents of all ranks, and for each rank the index of its own."""
        word_count = -(-len(content) // 8)
        rows = self.gather_rows([compute_digest(content), len(content)])
        _, senders, indexes = np.unique(rows[:, 0], return_index=True, return_inverse=True)
        lengths = rows[senders, 1]
        ends = np.cumsum(-(-lengths // 8))
        words = np.zeros(ends[-1], np.int64)
        if senders[own_index := indexes[self.rank]] == self.rank:
            padded = np.frombuffer(content.ljust(word_count * 8), np.int64)
            words[ends[own_index] - word_count : ends[own_index]] = padded
        joined = self.sum_vectors(words).tobytes()
        starts = (ends * 8 + -lengths // 8 * 8).tolist()
        ranges = zip(starts, lengths.tolist(), strict=True)
        return [joined[start : start + length] for start, length in ranges], indexes

    def raise_first_error(self, error: Exception | None) -> None:
        """Raise `error`, or else that of the lowest rank that has one."""
        first_rank = int(self.gather_rows([error is not None]).argmax())
        content = b""
        if self.rank == first_rank:
            code = error.code if isinstance(error, TidepoolError) else TidepoolError.code
            content = json.dumps([code, f"rank {first_rank} failed: {error!r}"]).encode()
        contents, indexes = self.gather_distinct(content)
        raise error or create_error(*json.loads(contents[indexes[first_rank]]))

    @contextlib.contextmanager
    def share_errors(self) -> Iterator[None]:
        """Raise on every rank if the block raises on any."""
        try:
            yield
        except Exception as error:
            self.count_ranks(True)
            self.raise_first_error(error)
        if self.count_ranks(False):
            self.raise_first_error(None)

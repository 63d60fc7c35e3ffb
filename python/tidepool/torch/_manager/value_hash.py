"""Hashes picklable values by their content."""

import io
import pickle
from typing import Any

import torch

from tidepool.torch._manager.communicator import compute_digest
from tidepool.torch._manager.host_memory import compute_checksums


class _ContentPickler(pickle.Pickler):
    """Omits what differs between equal values: object identities and storage addresses."""

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, torch.storage.TypedStorage | torch.UntypedStorage):
            storage = value if isinstance(value, torch.UntypedStorage) else value._untyped_storage
            content = torch.empty(0, dtype=torch.uint8, device="cpu").set_(storage.cpu())
            return compute_checksums([content]), str(getattr(value, "dtype", ""))
        if type(value) in (set, frozenset):
            return type(value).__name__, sorted(map(hash_value, value))
        return None


def hash_value(value: Any) -> int:
    if type(value) in (int, float, bool, str, bytes, type(None)):
        return compute_digest(pickle.dumps(value))
    pickler = _ContentPickler(content := io.BytesIO())
    pickler.fast = True
    try:
        pickler.dump(value)
    except (RecursionError, ValueError):  # It contains itself.
        return compute_digest(pickle.dumps(value))
    return compute_digest(content.getvalue())

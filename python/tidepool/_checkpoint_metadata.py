"""Compares a finished `torch.distributed.checkpoint` with its plan, without importing torch."""

from typing import Any

from tidepool.errors import ConflictError


def require_planned_items(metadata: Any) -> None:
    """Raise unless `metadata` has a stored range for each tensor chunk and each other item."""
    stored_items = {(index.fqn, index.offset) for index in metadata.storage_data}
    for name, entry in metadata.state_dict_metadata.items():
        offsets = [chunk.offsets for chunk in entry.chunks] if hasattr(entry, "chunks") else [None]
        if any((name, offset) not in stored_items for offset in offsets):
            raise ConflictError(
                f"the item {name!r} was not completely written during the save, as after an "
                "exception in a writer thread: repeat the save"
            )

"""Converts the state of a torchdata `StatefulDataLoader` over a dataset to a position."""

from collections.abc import Mapping
from typing import Any

from tidepool.errors import InvalidArgumentError


def convert_torchdata_state(state: Mapping[str, Any]) -> Mapping[str, Any]:
    """Return the dataset state that `state` implies, or `state` if it is not from torchdata."""
    if snapshot := state.get("_snapshot"):
        start = snapshot["_worker_snapshots"]["worker_0"]["dataset_state"]
        batch_count = snapshot["_snapshot_step"] + state["_steps_since_snapshot"]
    elif start := state.get("dataset_state"):
        batch_count = 0 if state["_iterator_finished"] else state["_num_yielded"]
    else:
        return state
    if not (layout := start.get("layout")):
        return start  # type: ignore[no-any-return]
    job_batch_count = batch_count * start.get("process_count", layout["world_size"])
    if job_batch_count % layout["world_size"]:
        raise InvalidArgumentError(
            f"state is from {start['process_count']} processes that read a dataset with "
            f"world_size={layout['world_size']}: load it into a loader that is prepared alike"
        )
    position = start["position"] + job_batch_count * layout["batch_size"]
    return {name: value for name, value in start.items() if name != "layout"} | {
        "position": position
    }

"""Finds a `tidepool.torch.DataLoader` and its state in what a program passes to Lightning."""

from __future__ import annotations

import operator
import sys
from typing import TYPE_CHECKING, Any

from tidepool.errors import ConflictError

if TYPE_CHECKING:
    from tidepool.lightning._sampler import TrainerSampler

_MAX_WRAPPER_DEPTH = 4


def is_stateful(loader: Any) -> bool:
    return hasattr(loader, "state_dict") and hasattr(loader, "load_state_dict")


def is_tidepool_state(state: Any) -> bool:
    keys = set(state) if isinstance(state, dict) else set()
    return keys >= {"epoch", "position", "seed"} and bool(keys & {"fingerprint", "mixture"})


def find_state(state: Any) -> dict[str, Any] | None:
    """Return the loader's state in `state`, which may be a wrapper's, if it has exactly one."""
    if is_tidepool_state(state):
        return state  # type: ignore[no-any-return]
    values = state.values() if isinstance(state, dict) else ()
    states = list(filter(None, map(find_state, values)))
    return states[0] if len(states) == 1 else None


def find_sampler(loader: Any, depth: int = _MAX_WRAPPER_DEPTH) -> TrainerSampler | None:
    """Return the sampler of `loader`, or of the loader whose length and state it forwards."""
    if not (module := sys.modules.get("tidepool.lightning._sampler")):
        return None
    if isinstance(sampler := getattr(loader, "sampler", None), module.TrainerSampler):
        return sampler  # type: ignore[no-any-return]
    if not depth or not is_stateful(loader) or not hasattr(loader, "__len__"):
        return None
    samplers = [
        sampler
        for member in getattr(loader, "__dict__", {}).values()
        if (sampler := find_sampler(member, depth - 1)) is not None
        and operator.length_hint(member) == operator.length_hint(loader)
    ]
    return samplers[0] if len(samplers) == 1 and _forwards_state(loader) else None


def is_wrapper(loader: Any, sampler: TrainerSampler) -> bool:
    return getattr(loader, "sampler", None) is not sampler


def _forwards_state(wrapper: Any) -> bool:
    try:
        return find_state(wrapper.state_dict()) is not None
    except ConflictError:  # Only a loader's `state_dict` raises it.
        return True

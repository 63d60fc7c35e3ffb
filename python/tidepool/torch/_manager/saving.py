"""Compares the ranks' states before a save, with one collective unless the plan has changed."""

import os
from collections.abc import Sequence

import numpy as np

from tidepool.errors import ConflictError
from tidepool.torch._manager.communicator import Communicator
from tidepool.torch._manager.fingerprints import compute_fingerprints
from tidepool.torch._manager.index import Header
from tidepool.torch._manager.local_chunks import LocalChunk
from tidepool.torch._manager.planning import SavePlan, compute_weight

# The fields of the vector that the ranks add up. One for each compared name follows.
_ERROR_COUNT, _CHANGE_COUNT, _DURABLE_COUNT, _STEP_SUM, _FIELD_COUNT = range(5)


class SavePlanner:
    """Finds the items whose replicas differ, without sending a fingerprint for each rank.

    Each replica adds its fingerprint times a weight. The weights of a chunk's replicas add up to 0,
    and so does the sum if the fingerprints are equal.
    """

    def __init__(self, communicator: Communicator) -> None:
        self._communicator = communicator
        self._plan: SavePlan | None = None
        rank = communicator.rank
        self._step_weight = compute_weight(rank, (rank + 1) % communicator.world_size)

    def plan_save(
        self, step: int, is_durable: bool, chunks: Sequence[LocalChunk], error: Exception | None
    ) -> tuple[SavePlan, Header, bool]:
        """Return the plan, the header, and whether any rank has requested a durable save.

        If a rank passes an `error`, all raise.
        """
        items = [chunk.item for chunk in chunks]
        while True:
            plan = self._plan
            fields = [0] * (_FIELD_COUNT + (len(plan.compared_names) if plan else 0))
            if plan is None or plan.items != items:
                fields[_CHANGE_COUNT] = 1
            elif error is None:
                error = self._add_fingerprints(plan, chunks, fields)
            fields[_ERROR_COUNT], fields[_DURABLE_COUNT] = error is not None, is_durable
            fields[_STEP_SUM] = step * self._step_weight
            vector = np.array([field % 2**64 for field in fields], np.uint64).view(np.int64)
            sums = self._communicator.sum_vectors(vector)
            if sums[_ERROR_COUNT]:
                self._communicator.raise_first_error(error)
            if sums[_STEP_SUM]:
                raise ConflictError(f"the ranks save different steps, and this one has step={step}")
            if plan and not sums[_CHANGE_COUNT]:
                differing = (plan.compared_names[i] for i in np.flatnonzero(sums[_FIELD_COUNT:]))
                header = Header(
                    step, plan.rank_specific_names.union(differing), os.urandom(16).hex()
                )
                return plan, header, bool(sums[_DURABLE_COUNT])
            self._plan = SavePlan(self._communicator, items)

    @staticmethod
    def _add_fingerprints(
        plan: SavePlan, chunks: Sequence[LocalChunk], fields: list[int]
    ) -> Exception | None:
        try:
            fingerprints = compute_fingerprints([chunks[each[0]] for each in plan.comparisons])
        except Exception as error:
            return error
        for (_, slot, weight), fingerprint in zip(plan.comparisons, fingerprints, strict=True):
            fields[_FIELD_COUNT + slot] += weight * fingerprint
        return None

"""The point at which the next pass of a loader starts."""

import copy
import dataclasses
import weakref
from collections.abc import Mapping
from typing import Any, NamedTuple

from tidepool._validation import require_at_least
from tidepool.errors import ConflictError, InvalidArgumentError
from tidepool.loading._order import DatasetOrder, Order
from tidepool.loading._schedule import Cursor, Schedule
from tidepool.loading._torchdata_state import convert_torchdata_state

fabric_wrappers: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()  # By id.
training_positions: "weakref.WeakSet[Progress]" = weakref.WeakSet()  # Of the running fits.


class EpochCounter(NamedTuple):
    """The latest value of a framework's epoch counter, and the first pass that followed it."""

    value: int
    offset: int = 0  # The loader's epoch minus `value`.
    pass_start: Cursor | None = None
    is_ambiguous: bool = False  # Unless that pass finishes, the epoch of the next one is unknown.
    is_pass_counter: bool = False  # A pass has followed `value`.
    first_batch_end: Cursor | None = None  # Of that pass.

    def is_preview(self, cursor: Cursor) -> bool:
        """Return whether its passes left their epoch at `cursor` after at most one batch."""
        return (
            not self.value and self.first_batch_end is not None and cursor <= self.first_batch_end
        )


@dataclasses.dataclass(eq=False)
class Progress:
    """The position of one loader. It exists only in the training process."""

    order: Order
    cursor: Cursor = dataclasses.field(default=Cursor(0))
    is_exact: bool = True  # `cursor` counts exactly the delivered samples.
    is_restored: bool = False  # `cursor` comes from a saved state.
    is_epoch_selected: bool = False  # The next pass stays in its epoch even if no batch remains.
    has_trainer: bool = False  # A framework selects the epochs.
    is_pass_skipped: bool = False  # The selected epoch precedes the restored `cursor`.
    counter: EpochCounter | None = None
    successor: "Progress | None" = None  # Another loader that has delivered the next samples.
    is_managed: bool = False  # A `Trainer` sets `cursor` from its own counts. No iterator moves it.
    epoch_offset: int = 0  # The epoch at which a `Trainer` began its own, minus that one.
    first_start: Cursor | None = None  # Of a `Trainer`'s pass, if it has trained on no other.
    # The position without the effect of any iterator: only explicit calls and a `Trainer` move it.
    declared: "Progress | None" = None
    undeclared_cursor: Cursor | None = None  # Where iterators outside a `Trainer` have since read.
    has_uneven_steps: bool = False  # Some ranks have had one batch more than others in a pass.
    wrapper_id: int | None = None  # Of the Fabric wrapper that set `counter`.
    is_copied: bool = False  # `cursor` is that of the dataset that `copy` duplicated.
    skipped_epoch: int | None = None  # The latest selected one that precedes the restored `cursor`.
    # The values of a program's `sampler.set_epoch` restarted after a load. None before the first.
    is_counter_restarted: bool | None = False

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"is_managed": False}  # No trainer would release the copy.

    @property
    def epoch(self) -> int:
        return self.cursor.epoch + (self.cursor.position >= self.order.sample_count)

    @property
    def is_explicit(self) -> bool:
        """Whether `load_state_dict` or `set_epoch` defines the next pass."""
        return self.is_restored or self.is_epoch_selected

    def move_cursor(self, cursor: Cursor, *, is_exact: bool = True) -> None:
        self.cursor, self.is_exact = cursor, is_exact
        self.is_restored = self.is_epoch_selected = self.is_pass_skipped = self.is_copied = False
        self.successor = self.skipped_epoch = None

    def get_next_cursor(self) -> Cursor:
        """Return the cursor of the next sample, which is never at the end of an epoch."""
        return self.cursor if self.epoch == self.cursor.epoch else Cursor(self.epoch)

    def require_no_successor(self) -> None:
        if not self.successor:
            return
        is_whole_epoch = not self.get_next_cursor().position and self.successor.epoch > self.epoch
        # All epochs of one dataset have the same samples, unlike those of a mixture.
        if not (is_whole_epoch and isinstance(self.order, DatasetOrder)):
            raise ConflictError(
                f"another loader of this dataset has continued from {self.cursor}, so this loader "
                "would repeat its samples: pass that loader's state to load_state_dict, or give "
                "each loader a copy.copy of the dataset"
            )

    def create_state(self) -> dict[str, Any]:
        if not self.is_exact:
            raise ConflictError(
                "the position is unknown because Accelerator.prepare reads this loader ahead: set "
                "use_stateful_dataloader=True and call save_state"
            )
        if self.has_uneven_steps and self.cursor.position:
            raise ConflictError(
                "the ranks have had different batch counts in an epoch, so no state at "
                f"{self.cursor} describes all of them: pass drop_last=True to the dataset, or, "
                "outside a Lightning Trainer, save only after every rank has finished its pass"
            )
        return self.order.create_state(self._find_preview_start() or self.cursor)

    def _find_preview_start(self) -> Cursor | None:
        """Return where a deleted Fabric wrapper started, if it has only inspected a batch."""
        is_deleted = self.wrapper_id is not None and self.wrapper_id not in fabric_wrappers
        if not (is_deleted and self.counter and self.counter.pass_start) or self.is_explicit:
            return None
        return self.counter.pass_start if self.counter.is_preview(self.get_next_cursor()) else None

    def load_state(self, state: Mapping[str, Any]) -> None:
        state = convert_torchdata_state(state)
        if "layout" in state:
            raise InvalidArgumentError(
                "state is a part of the state of a StatefulDataLoader: pass the whole state to "
                "load_state_dict of a tidepool.torch.DataLoader"
            )
        self.order, cursor = self.order.parse_state(state)
        self.move_cursor(cursor)
        self.is_restored, self.has_uneven_steps = True, False
        self.is_counter_restarted = None
        self.declare_position()

    def declare_position(self) -> None:
        """Make `cursor` the position from which a `Trainer` starts."""
        self.undeclared_cursor = None
        self.declared = Progress(
            self.order,
            self.cursor,
            is_restored=self.is_restored,
            epoch_offset=self.epoch_offset,
            has_uneven_steps=self.has_uneven_steps,
        )

    def detach_trainer(self) -> None:
        self.is_managed = False
        training_positions.discard(self)

    def select_epoch(self, epoch: int) -> None:
        """Move to `epoch`. Keep a position within it, and a restored position after it."""
        require_at_least(0, epoch=epoch)
        is_repeated = epoch == self.skipped_epoch and not self.is_pass_skipped  # After its pass.
        if self.is_restored and epoch <= self.cursor.epoch and not is_repeated:
            self.is_pass_skipped = epoch < self.cursor.epoch
            self.skipped_epoch = epoch if self.is_pass_skipped else None
        elif self.cursor.epoch != epoch or not self.get_next_cursor().position:
            self.move_cursor(Cursor(epoch))
        self.is_epoch_selected = not self.is_pass_skipped
        self.undeclared_cursor = None
        if self.declared:
            self.declared = dataclasses.replace(self.declared)  # Other positions may share it.
            if not (self.is_managed or self.declared.is_restored):  # A new run restarts the epoch.
                self.declared.move_cursor(Cursor(epoch))
            self.declared.select_epoch(epoch)

    def set_start(self, schedule: Schedule) -> Schedule:
        """Return `schedule` from `cursor`, or from the next epoch if no batch remains."""
        schedule = schedule._replace(start=self.cursor)
        # After a restore, other ranks may still have a batch. Rank 0 has the most.
        remainder = schedule._replace(rank=0) if self.is_restored else schedule
        if self.cursor.position and not remainder.count_batches() and not self.is_epoch_selected:
            return schedule._replace(start=Cursor(self.cursor.epoch + 1))
        return schedule


class ProgressGroup:
    """The positions of the loaders of one dataset. `latest` is where a new loader starts."""

    def __init__(self, latest: Progress) -> None:
        if not latest.declared:
            latest.declare_position()
        self.latest = latest
        self.declared = latest.declared  # Where a `Trainer` starts a new loader.
        self._members: weakref.WeakSet[Progress] = weakref.WeakSet()

    def __reduce__(self) -> tuple[Any, ...]:
        return ProgressGroup, (self.latest,)

    def __copy__(self) -> "ProgressGroup":
        return ProgressGroup(
            dataclasses.replace(
                self.latest, is_copied=True, is_managed=False, declared=self.declared
            )
        )

    def __deepcopy__(self, memo: dict[int, Any]) -> "ProgressGroup":
        duplicate = ProgressGroup(copy.deepcopy(self.latest, memo))
        duplicate.latest.is_copied = True
        duplicate.declared = duplicate.latest.declared = self.declared
        return duplicate

    def set_latest(self, progress: Progress) -> None:
        self._members.add(progress)
        self.latest = progress

    def share_declaration(self, progress: Progress) -> None:
        """Start new loaders where `progress` is declared, unless a `fit` trains on other ones."""
        if not training_positions or progress in training_positions:
            self.declared = progress.declared

    def record_successor(self, progress: Progress) -> None:
        """Mark the other loaders whose next samples `progress` is about to deliver."""
        for member in self.list_members() - {progress}:
            is_managed = member.has_trainer or progress.has_trainer or not member.is_exact
            if not is_managed and member.get_next_cursor() == progress.get_next_cursor():
                member.successor = progress

    def list_members(self) -> set[Progress]:
        return {self.latest, *self._members}

    def create_state(self) -> dict[str, Any]:
        state = self.latest.create_state()
        if len(cursors := {member.cursor for member in self.list_members()}) > 1:
            raise ConflictError(
                f"the loaders of this dataset have different positions, {sorted(cursors)}: call "
                "state_dict on the loader that trains"
            )
        return state

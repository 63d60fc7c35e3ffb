"""Detects gradient accumulation in a `LightningModule` that steps its optimizers itself."""

from typing import Any


class ManualSteps:
    """Observes the steps of optimizers, of which `global_step` counts only those of its wrapper."""

    def __init__(self) -> None:
        self._has_stepped = self._has_gradients = False
        self._optimizers: list[Any] = []
        self._handles: list[Any] = []

    def attach_optimizers(self, optimizers: list[Any]) -> None:
        """Observe `optimizers`, unless one is a wrapper without PyTorch's step hooks."""
        self.detach_optimizers()
        if all(hasattr(optimizer, "_optimizer_step_post_hooks") for optimizer in optimizers):
            self._optimizers = list(optimizers)
            self._handles = [item.register_step_post_hook(self._record_step) for item in optimizers]

    def detach_optimizers(self) -> None:
        for handle in self._handles:
            handle.remove()
        self._optimizers, self._handles = [], []

    def reset_state(self) -> None:
        self._has_stepped = self._has_gradients = False

    def is_accumulating(self) -> bool:
        """Return whether there have been gradients but no step since `reset_state`."""
        if self._has_stepped:
            return False
        # It is remembered for a checkpoint after `detach_optimizers`.
        self._has_gradients |= any(
            parameter.grad is not None
            for optimizer in self._optimizers
            for group in optimizer.param_groups
            for parameter in group["params"]
        )
        return self._has_gradients

    def _record_step(self, *_: Any) -> None:
        self._has_stepped = True

"""Detects gradient accumulation in a `LightningModule` that steps its optimizers itself."""

from typing import Any


class ManualSteps:
    """Observes the steps of optimizers, of which `global_step` counts only those of its wrapper.

    A module may also update its parameters without their optimizer's `step`, as SAM does. Until the
    first `step` shows otherwise, every change of a parameter therefore counts as a step.
    """

    def __init__(self) -> None:
        self._has_stepped = self._has_gradients = False
        self._optimizers: list[Any] = []
        self._handles: list[Any] = []
        self._checksums: list[tuple[int, Any]] | None = None  # None after the first `step`.

    def attach_optimizers(self, optimizers: list[Any]) -> None:
        """Observe `optimizers`, unless one is a wrapper without PyTorch's step hooks."""
        self.detach_optimizers()
        if all(hasattr(optimizer, "_optimizer_step_post_hooks") for optimizer in optimizers):
            self._optimizers, self._checksums = list(optimizers), []
            self._handles = [item.register_step_post_hook(self._record_step) for item in optimizers]

    def detach_optimizers(self) -> None:
        for handle in self._handles:
            handle.remove()
        self._optimizers, self._handles, self._checksums = [], [], None

    def reset_state(self) -> None:
        self._has_stepped = self._has_gradients = False
        if self._checksums is not None:
            self._checksums = list(map(_compute_checksum, self._list_parameters()))

    def is_accumulating(self) -> bool:
        """Return whether there have been gradients but no step since `reset_state`."""
        self._has_stepped = self._has_stepped or self._has_changed_parameters()
        if self._has_stepped:
            return False
        # It is remembered for a checkpoint after `detach_optimizers`.
        self._has_gradients |= any(item.grad is not None for item in self._list_parameters())
        return self._has_gradients

    def _list_parameters(self) -> list[Any]:
        return [
            parameter
            for optimizer in self._optimizers
            for group in optimizer.param_groups
            for parameter in group["params"]
        ]

    def _has_changed_parameters(self) -> bool:
        checksums = map(_compute_checksum, self._list_parameters())
        return any(
            old_sum is not None
            and new_sum is not None
            and (old_version != version or old_sum.item() != new_sum.item())
            for (old_version, old_sum), (version, new_sum) in zip(
                self._checksums or (), checksums, strict=False
            )
        )

    def _record_step(self, *_: Any) -> None:
        self._has_stepped, self._checksums = True, None


def _compute_checksum(parameter: Any) -> tuple[int, Any]:
    """Return the version counter, which misses updates of `data`, and the local elements' sum."""
    import torch

    if torch.nn.parameter.is_lazy(parameter) or parameter.is_meta or not parameter.requires_grad:
        return 0, None
    elements = getattr(parameter, "_local_tensor", parameter).detach()
    if type(elements) is not torch.Tensor or elements.element_size() == 1:  # It may lack `sum`.
        return parameter._version, torch.zeros(())
    dtype = torch.float32 if elements.dtype in (torch.float16, torch.bfloat16) else None
    return parameter._version, elements.sum(dtype=dtype).nan_to_num()  # NaN differs from itself.

"""Tracks gradient accumulation in a `LightningModule` that steps its optimizers itself."""

import weakref
from typing import Any


class ManualSteps:
    """Observes the steps of optimizers, of which `global_step` counts only those of its wrapper.

    A module may also update its parameters without their optimizer's `step`, as SAM does. Until the
    first `step` shows otherwise, every change of a parameter therefore counts as a step.

    That rule and an epoch's end can move the resume point past gradients that no `step` has
    applied. A checkpoint stores those, so that the module applies or discards them after a resume.

    Attributes:
        has_added_gradients: The batch before the resume point added to such gradients.
    """

    def __init__(self) -> None:
        self._has_stepped = self._has_gradients = False
        self._optimizers: list[Any] = []
        self._handles: list[Any] = []
        self._checksums: list[tuple[int, Any]] | None = None  # None after the first `step`.
        self.has_added_gradients = False
        self._has_unapplied_backward = False
        # The gradients at the resume point, by parameter index: each with its parameter and its
        # version counter, or as a copy from before the next backward pass.
        self._gradient_references: dict[int, tuple[Any, weakref.ref[Any], int]] = {}
        self._gradient_copies: dict[int, Any] = {}

    def attach_optimizers(self, optimizers: list[Any]) -> None:
        """Observe `optimizers`, unless one is a wrapper without PyTorch's step hooks."""
        self.detach_optimizers()
        self._forget_gradients()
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
        self.has_added_gradients, self._gradient_copies = bool(self._gradient_copies), {}
        self._gradient_references = {
            index: (parameter, weakref.ref(parameter.grad), parameter.grad._version)
            for index, parameter in enumerate(self._list_parameters())
            if self._has_unapplied_backward and parameter.grad is not None
        }

    def prepare_backward(self) -> None:
        """Preserve the gradients of the resume point, to which a backward pass is about to add."""
        self._gradient_copies, self._gradient_references = self.copy_gradients(), {}
        self._has_unapplied_backward = not self._has_stepped

    def copy_gradients(self) -> dict[int, Any]:
        """Return the unapplied gradients at `reset_state`, unless the module has cleared them."""
        return self._gradient_copies | {
            index: parameter.grad.detach().to("cpu", copy=True)
            for index, (parameter, reference, version) in self._gradient_references.items()
            if parameter.grad is not None
            and parameter.grad._version == version
            and parameter.grad is reference()
            and _has_nonzero_elements(parameter.grad)
        }

    def load_gradients(self, gradients: dict[int, Any]) -> None:
        for index, parameter in enumerate(self._list_parameters()):
            gradient = gradients.get(index)
            if (
                gradient is not None
                and parameter.requires_grad
                and parameter.shape == gradient.shape
            ):
                parameter.grad = gradient.to(parameter, copy=True)
                self._has_unapplied_backward = True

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
        self._forget_gradients()

    def _forget_gradients(self) -> None:
        self._has_unapplied_backward = False
        self._gradient_references, self._gradient_copies = {}, {}


def _has_nonzero_elements(gradient: Any) -> bool:
    """Return False also for the tensor types that may lack `any`."""
    import torch

    if type(gradient) is not torch.Tensor or gradient.element_size() == 1:
        return False
    return gradient.layout != torch.strided or bool(gradient.any())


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

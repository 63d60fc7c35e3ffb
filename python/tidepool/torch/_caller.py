"""Identifies the data loader that is calling a dataset.

PyTorch does not tell an `IterableDataset` the batch size, Accelerate does not tell it that its
output is split again, and Lightning does not tell it the epoch. These decide which samples a
process must yield, so they are read from the call stack. A forked worker inherits the stack of the
call that started it.
"""

import inspect
from typing import NamedTuple

from torch.utils.data.dataloader import _BaseDataLoaderIter

_FIT_LOOP_MODULES = ("lightning.pytorch.loops.fit_loop", "pytorch_lightning.loops.fit_loop")


class CallingLoader(NamedTuple):
    batch_size: int = 1
    drop_last: bool = False
    is_prepared: bool = False  # Whether it is a result of `Accelerator.prepare`.
    trainer_epoch: int = 0  # The epoch of the Lightning trainer that trains on it.
    is_trainer_resuming: bool = False


def find_calling_loader() -> CallingLoader | None:
    """Return the settings of the innermost data loader on the call stack, if there is one."""
    loader = None
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        module_name = frame.f_globals.get("__name__", "")
        if loader and module_name == "accelerate.data_loader":
            return loader._replace(is_prepared=True)
        if loader and module_name in _FIT_LOOP_MODULES:
            loop = frame.f_locals["self"]
            if loop.trainer.training:
                return loader._replace(
                    trainer_epoch=loop.trainer.current_epoch,
                    is_trainer_resuming=getattr(loop, "is_resuming", False),
                )
        if not loader and module_name.startswith(("torch.utils.data.", "torchdata.")):
            iterator = frame.f_locals.get("self")
            if isinstance(iterator, _BaseDataLoaderIter):
                batch_size = getattr(iterator._index_sampler, "batch_size", 1)
                loader = CallingLoader(batch_size, iterator._drop_last)
    return loader

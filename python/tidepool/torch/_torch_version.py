"""Refuses an unsupported PyTorch on import, before another module fails on a missing name."""

MIN_TORCH_VERSION = (2, 10)  # The same as the extra `torch` in pyproject.toml.
_REQUIREMENT = "tidepool.torch requires PyTorch {}.{} or later".format(*MIN_TORCH_VERSION)
_REMEDY = "run pip install 'torch>={}.{}'".format(*MIN_TORCH_VERSION)

try:
    import torch
except ModuleNotFoundError as error:
    if error.name != "torch":
        raise
    raise ModuleNotFoundError(f"{_REQUIREMENT}: {_REMEDY}", name="torch") from None

if tuple(map(int, torch.__version__.split(".")[:2])) < MIN_TORCH_VERSION:
    raise ImportError(f"{_REQUIREMENT}, found {torch.__version__}: {_REMEDY}")

"""Resolves the module paths in datasets and loaders that earlier releases pickled.

A checkpoint can contain such a pickle, for example through Lightning's `save_hyperparameters`.
"""

import importlib
import sys

_CURRENT_MODULES = {
    "_announcer": "tidepool.loading._announcer",
    "_lightning": "tidepool.lightning._sampler",
    "_mixture_order": "tidepool.loading._mixture_order",
    "_order": "tidepool.loading._order",
    "_permutation": "tidepool.loading._permutation",
    "_progress": "tidepool.loading._progress",
    "_sampler": "tidepool.loading._sampler",
    "_schedule": "tidepool.loading._schedule",
    "_token_files": "tidepool.loading._token_files",
}

sys.modules.update(
    (f"tidepool.torch.{stored_name}", importlib.import_module(current_path))
    for stored_name, current_path in _CURRENT_MODULES.items()
)

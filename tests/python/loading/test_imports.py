"""Which packages the loader's and the Lightning connector's modules import."""

import pickle
import pkgutil
import subprocess
import sys

import tidepool.loading
import tidepool.torch
from tidepool.loading._schedule import Cursor


def test_loading_package_imports_neither_torch_nor_pyarrow():
    items = pkgutil.walk_packages(tidepool.loading.__path__, "tidepool.loading.")
    modules = ", ".join(item.name for item in items)
    assert "formats._parquet" in modules
    program = f"import sys, {modules}; assert not {{'torch', 'pyarrow'}} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", program], check=True)


def test_lightning_sampler_does_not_import_the_callback_or_the_torch_connector():
    program = (
        "import sys, tidepool.lightning._sampler; "
        "assert not {'tidepool.lightning._callback', 'tidepool.torch'} & set(sys.modules)"
    )
    subprocess.run([sys.executable, "-c", program], check=True)


def test_module_path_of_an_earlier_release_unpickles():
    assert pickle.loads(b"ctidepool.torch._schedule\nCursor\n(I1\nI2\ntR.") == Cursor(1, 2)

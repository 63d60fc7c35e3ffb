"""pyarrow crashes in new threads once the thread that imported it has ended."""

import pickle
import subprocess
import sys

import pytest

from tests.support import formats
from tidepool.loading import ParquetDataset

PROGRAM = """
import itertools, pickle, sys, threading
from tidepool.loading import Loader, ParquetDataset, build_index

def print_importing_thread(event, arguments):
    if event == "import" and arguments[0] == "pyarrow.lib":
        print(threading.current_thread().name)

sys.addaudithook(print_importing_thread)
name = sys.argv[1]
loader = Loader({expression}, batch_size=4)
assert sum(map(len, itertools.islice(loader, 30))) == 120
"""


@pytest.mark.parametrize(
    "expression",
    [
        "ParquetDataset(name)",
        "pickle.load(sys.stdin.buffer)",
        "ParquetDataset(build_index(name, 'parquet', prefix='0').path, prefix='0')",
    ],
    ids=["constructor", "pickle", "build_index"],
)
def test_pyarrow_is_imported_in_the_calling_thread(publish_indexed, dataset, expression):
    version = publish_indexed(formats.create_numbered_objects("parquet"), "parquet")
    output = subprocess.check_output(
        [sys.executable, "-c", PROGRAM.format(expression=expression), dataset],
        input=pickle.dumps(ParquetDataset(version)),
    )
    assert set(output.split()) == {b"MainThread"}


def test_dataset_of_an_ended_thread_is_read_without_mimalloc(publish_indexed, dataset):
    publish_indexed(formats.create_numbered_objects("parquet"), "parquet")
    program = """
import itertools, sys
from concurrent.futures import ThreadPoolExecutor
from tidepool.loading import Loader, ParquetDataset

with ThreadPoolExecutor(2) as executor:
    dataset, _ = executor.map(ParquetDataset, [sys.argv[1]] * 2)
assert sum(map(len, itertools.islice(Loader(dataset, batch_size=4), 30))) == 120
assert sys.modules["pyarrow"].mimalloc_memory_pool().total_bytes_allocated() == 0
"""
    subprocess.run([sys.executable, "-c", program, dataset], check=True)

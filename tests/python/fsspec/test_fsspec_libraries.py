"""Libraries that write to and read from `tidepool://` URLs."""

import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset
import pytest
import torch
import torch.distributed.checkpoint as dcp
import zarr

from tidepool.torch import CheckpointWriter

CHECKPOINT_JOB = Path(__file__).with_name("checkpoint_url_job.py")
LIGHTNING_JOB = Path(__file__).with_name("lightning_url_job.py")


@pytest.fixture(params=["latest", "draft"])
def url(request, client, dataset):
    """A URL whose writes commit one by one, or go to an open draft."""
    if request.param == "latest":
        yield f"tidepool://{dataset}/output"
    else:
        with client.publish(dataset, draft="export"):
            yield f"tidepool://{dataset}@export/output"
        assert [info.object_count > 0 for info in client.list_versions(dataset)] == [True]


@pytest.mark.parametrize(
    ("file_format", "suffix"), [("parquet", ".parquet"), ("csv", ".csv.gz"), ("pickle", ".zip")]
)
def test_pandas(url, file_format, suffix):
    for row_count in (3, 1000):
        frame = pd.DataFrame({"value": range(row_count)})
        getattr(frame, f"to_{file_format}")(url + suffix)
        assert getattr(pd, f"read_{file_format}")(url + suffix)["value"].equals(frame["value"])


def test_pyarrow_partitioned_dataset(url):
    options = {"format": "parquet", "partitioning": ["part"]}
    for offset in (0, 1000):
        table = pa.table({"id": range(offset, offset + 100), "part": list("abcd") * 25})
        pyarrow.dataset.write_dataset(
            table, f"fsspec+{url}", existing_data_behavior="delete_matching", **options
        )
        actual = pyarrow.dataset.dataset(f"fsspec+{url}", **options).to_table()
        assert actual.sort_by("id").to_pydict() == table.to_pydict()


def test_huggingface_save_to_disk(url, huggingface):
    original = huggingface.Dataset.from_dict({"id": list(range(100))})
    original.save_to_disk(url, num_shards=3)
    assert huggingface.load_from_disk(url).to_dict() == original.to_dict()


def test_zarr(url):
    expected = np.arange(400).reshape(20, 20)
    array = zarr.open_group(url, mode="w").create_array(
        "values", shape=(20, 20), chunks=(8, 8), dtype=expected.dtype
    )
    array[:] = expected
    array[3:12, 5] = expected[3:12, 5] = -1  # Reads and rewrites two chunks.
    array[16:, 16:] = expected[16:, 16:] = 0  # Removes a chunk.
    assert np.array_equal(zarr.open_group(url, mode="r")["values"][:], expected)
    zarr.open_group(url, mode="w")
    assert list(zarr.open_group(url, mode="r")) == []


def test_zarr_creates_a_dataset(dataset):
    url = f"tidepool://{dataset}"
    zarr.open_group(url, mode="w").create_array("values", shape=(3,), dtype="int32")[:] = 1
    assert zarr.open_group(url, mode="r")["values"][:].tolist() == [1] * 3


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_ranks_load_a_replaceable_checkpoint_only_by_number(dataset, start_ranks):
    state = {"weight": torch.arange(64.0)}
    dcp.save(state, storage_writer=CheckpointWriter(dataset))
    dcp.load(state, checkpoint_id=f"tidepool://{dataset}")
    for path, command in [(dataset, "refuse_load:1"), (f"{dataset}@1", "load:1")]:
        ranks = start_ranks(2, CHECKPOINT_JOB, f"tidepool://{path}", command)
        assert [rank.wait() for rank in ranks] == [0, 0]


def test_killed_distributed_save_keeps_the_finished_checkpoint(
    file_system, client, dataset, publish_objects, start_ranks
):
    def run_job(directory, *commands):
        ranks = start_ranks(2, CHECKPOINT_JOB, f"tidepool://{dataset}/{directory}", *commands)
        assert [rank.wait() for rank in ranks] == [0, 0]

    publish_objects({"README": b""}).close()
    client.set_retention(dataset, 1)
    run_job("first", "save:1", "refuse:2", "load:1")
    run_job("second", "interrupt:3")
    complete, *partials = client.list_versions(dataset)
    assert (complete.is_partial, {info.is_partial for info in partials}) == (False, {True})
    with file_system.transaction:
        file_system.pipe(f"{dataset}/README", b"restarted")
    client.collect_garbage()
    assert client.list_versions(dataset)[:-1] == [complete, *partials]
    run_job("first", "load:1")
    run_job("second", "refuse:4")
    file_system.rm(f"{dataset}/second", recursive=True)
    run_job("second", "save:5", "load:5")
    assert len(client.list_versions(dataset)) == 1


def test_lightning_resumes_after_a_kill(file_system, client, dataset, start_process):
    data_url = f"tidepool://{dataset}/train.parquet"
    inputs = np.linspace(-1, 1, 32)
    pd.DataFrame({"x": inputs, "y": 3 * inputs + 1}).to_parquet(data_url)
    client.set_retention(dataset, 1)

    def start_job(name, *arguments):
        checkpoint_url = f"tidepool://{dataset}/{name}"
        return start_process(sys.executable, LIGHTNING_JOB, data_url, checkpoint_url, *arguments)

    uninterrupted, killed = start_job("uninterrupted"), start_job("resumed", 10)
    assert "10\n" in killed.stdout
    killed.kill()
    killed.wait()
    client.collect_garbage()
    resumed_output = start_job("resumed").communicate()[0].splitlines()
    expected_output = uninterrupted.communicate()[0].splitlines()
    assert len(expected_output) == 17
    assert resumed_output == expected_output[8:]  # Two epochs of four steps were saved.
    assert file_system.ls(f"{dataset}/resumed", detail=False) == [
        f"{dataset}/resumed/{name}.ckpt" for name in ("epoch=3-step=16", "last")
    ]

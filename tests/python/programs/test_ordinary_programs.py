"""Ordinary programs of libraries, and controls that show the same outcome without Tidepool."""

import asyncio
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import fsspec
import lightning
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset
import pytest
import torch
import torch.distributed.checkpoint as dcp
import zarr
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.plugins import AsyncCheckpointIO

from tests.python.frameworks.test_dataset_frameworks import RecordingModel
from tests.python.fsspec.fsspec_operations import (
    expect_refusal,
    read_url,
    run_in_new_thread,
    start_new_transaction,
    write_url,
)
from tests.support.minio import ACCESS_KEY, SECRET_KEY


@pytest.fixture
def url(dataset):
    return f"tidepool://{dataset}/output"


def test_pandas_notebook(url):
    pd.DataFrame({"value": [0]}).to_parquet(url)
    for _ in range(3):
        (pd.read_parquet(url) + 1).to_parquet(url)
    assert pd.read_parquet(url)["value"].tolist() == [3]


def test_pandas_rerun(url):
    for value in range(2):
        pd.DataFrame({"value": [value]}).to_csv(url)
    assert pd.read_csv(url)["value"].tolist() == [1]


@pytest.mark.parametrize("behavior", ["delete_matching", "overwrite_or_ignore"])
def test_pyarrow_rewrites_partitions(url, behavior):
    options = {"format": "parquet", "partitioning": ["part"]}
    for offset in range(4):
        table = pa.table({"id": range(offset, offset + 8), "part": list("abcd") * 2})
        pyarrow.dataset.write_dataset(
            table, f"fsspec+{url}", existing_data_behavior=behavior, **options
        )
        assert pyarrow.dataset.dataset(f"fsspec+{url}", **options).count_rows() == 8


def test_zarr_appends_rows(url):
    array = zarr.create_array(url, shape=(0, 4), chunks=(8, 4), dtype="i4")
    for index in range(1, 5):
        array.append(np.full((1, 4), index))
        array.attrs["row_count"] = index
    assert zarr.open_array(url)[:, 0].tolist() == [1, 2, 3, 4]


def test_zarr_imports_tidepool(url):
    program = f"""import zarr
array = zarr.create_array({url!r}, shape=(4,), chunks=(8,), dtype="i4")
for index in range(4):
    array[index] = array.attrs["index"] = index + 1
    array = zarr.open_array({url!r})
assert array[:].tolist() == [1, 2, 3, 4]"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_zarr_pool_fills_whole_chunks(url):
    array = zarr.create_array(url, shape=(16,), chunks=(4,), dtype="i4")
    with ThreadPoolExecutor(4) as executor:
        list(
            executor.map(
                lambda start: array.__setitem__(slice(start, start + 4), 1), range(0, 16, 4)
            )
        )
    array[:] = array[:] * 2
    assert array[:].tolist() == [2] * 16


def test_zarr_pool_refills_an_overwritten_array(url):
    for value in (1, 2, 3):
        array = zarr.create_array(url, shape=(4,), chunks=(1,), dtype="i4", overwrite=True)
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(array.__setitem__, range(4), [value] * 4))
        assert array[:].tolist() == [value] * 4


def test_huggingface_saves_again(url, huggingface):
    for count in (10, 20):
        huggingface.Dataset.from_dict({"id": list(range(count))}).save_to_disk(url, num_shards=2)
    assert len(huggingface.load_from_disk(url)) == 20


class LoggingModel(RecordingModel):
    def training_step(self, batch):
        self.log("training_loss", loss := super().training_step(batch))
        return loss

    def validation_step(self, batch):
        self.log("validation_loss", 1.0)

    def test_step(self, batch):
        self.log("test_loss", 1.0)


@pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")
@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_lightning_logs_saves_and_resumes(url, is_asynchronous):
    loader = torch.utils.data.DataLoader(torch.arange(8)[:, None], 4)
    for epoch_count, path in ((2, None), (4, f"{url}/last.ckpt")):
        trainer = lightning.Trainer(
            max_epochs=epoch_count,
            logger=CSVLogger(url, flush_logs_every_n_steps=1),
            callbacks=[ModelCheckpoint(url, save_last=True)],
            plugins=[AsyncCheckpointIO()] if is_asynchronous else [],
            log_every_n_steps=1,
            enable_progress_bar=False,
        )
        trainer.fit(model := LoggingModel(), loader, loader, ckpt_path=path)
        trainer.test(model, loader, verbose=False)
        assert pd.read_csv(f"{trainer.logger.log_dir}/metrics.csv")["training_loss"].count() == 4
    with fsspec.open(f"{url}/last.ckpt") as file:
        assert torch.load(file, weights_only=False)["global_step"] == 8


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_distributed_checkpoint_rotates(url, file_system, is_asynchronous):
    for step in range(5):
        state, directory = {"weight": torch.full((2,), step)}, f"{url}/{step % 2}"
        if step >= 2:
            file_system.rm(directory, recursive=True)
        if is_asynchronous:
            dcp.async_save(state, checkpoint_id=directory).result()
        else:
            dcp.save(state, checkpoint_id=directory)
        if step in (0, 4):
            dcp.load(state := {"weight": torch.ones(2, dtype=int)}, checkpoint_id=directory)
            assert state["weight"].tolist() == [step] * 2


@pytest.mark.parametrize("has_saving_thread", [False, True])
def test_job_resumes_and_saves_repeatedly(url, publish_objects, has_saving_thread):
    def save_states():
        for state in iter(states.get, None):
            write_url(url, state)

    publish_objects({"output": b"0"}).close()
    states, step = queue.SimpleQueue(), int(read_url(url))
    for state in [b"%d" % (step + 1), b"%d" % (step + 2), None]:
        states.put(state)
    if has_saving_thread:
        run_in_new_thread(save_states)
    else:
        save_states()
    assert read_url(url) == b"2"


def test_pandas_takes_turns_with_another_job(url, client, dataset):
    def increment_value():
        (pd.read_csv(url, header=None) + 1).to_csv(url, header=False, index=False)

    write_url(url, b"0")
    increment_value()
    with client.publish(dataset, base="latest") as draft:
        draft.write("output", b"10")
    with expect_refusal():
        increment_value()
    with start_new_transaction():
        increment_value()
    assert int(read_url(url)) == 11


@pytest.fixture(params=["local", "s3fs"])
def control_store(request, tmp_path, dataset):
    if request.param == "local":
        return fsspec.filesystem("file"), str(tmp_path / "file")
    server = request.getfixturevalue("minio")
    file_system = fsspec.filesystem(
        "s3", endpoint_url=server.endpoint, key=ACCESS_KEY, secret=SECRET_KEY
    )
    file_system.mkdir(dataset)
    return file_system, f"{dataset}/file"


def test_control_later_write_erases_the_writers_own(control_store):
    """The calls equal those of a job that resumes, and then saves twice."""
    file_system, path = control_store
    file_system.pipe_file(path, b"1")
    content = file_system.cat_file(path)
    for suffix in (b"2", b"3"):
        file_system.pipe_file(path, content + suffix)
    assert file_system.cat_file(path) == b"13"


def test_control_queue_consumer_escapes_a_rollback(control_store):
    (file_system, path), paths = control_store, queue.Queue()
    with pytest.raises(KeyError), file_system.transaction:
        paths.put(path)
        raise KeyError
    run_in_new_thread(lambda: file_system.pipe_file(paths.get(), b"late"))
    assert file_system.cat_file(path) == b"late"


def test_control_zarr_tasks_lose_an_assignment(tmp_path):
    array = zarr.create_array(tmp_path, shape=(8,), chunks=(8,), dtype="i4")

    async def assign_elements():
        await asyncio.gather(*(array.async_array.setitem(index, 1) for index in range(8)))

    zarr.core.sync.sync(assign_elements())
    assert array[:].sum() < 8

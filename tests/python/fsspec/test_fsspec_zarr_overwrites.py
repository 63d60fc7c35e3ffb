"""The removal of a whole zarr array, whose files other writers of the process have read."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy as np
import pytest
import zarr

import tidepool
from tests.python.fsspec.fsspec_operations import (
    expect_refusal,
    read_url,
    run_in_new_thread,
    start_new_transaction,
    write_url,
)


@pytest.fixture
def url(dataset):
    return f"tidepool://{dataset}/array"


def create_array(url):
    return zarr.create_array(
        url, shape=(4,), chunks=(2,), dtype="uint8", compressors=None, overwrite=True
    )


def fill_partial_chunks(array, value):
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(array.__setitem__, [0, 2], [value] * 2))


@pytest.mark.parametrize("has_transaction", [False, True])
@pytest.mark.parametrize("is_validated", [False, True])
@pytest.mark.parametrize("function_name", ["create_array", "save_array", "open_group"])
def test_background_jobs_overwrite_an_array(url, function_name, has_transaction, is_validated):
    def save_array(data):
        with start_new_transaction() if has_transaction else contextlib.nullcontext():
            if function_name == "create_array":
                zarr.create_array(url, data=data, overwrite=True)
            elif function_name == "save_array":
                zarr.save_array(url, data, mode="w")
            else:
                zarr.open_group(url, mode="w").create_array("member", data=data)

    array_url = f"{url}/member" if function_name == "open_group" else url
    for step in range(1, 5):
        run_in_new_thread(save_array, np.full(4, step))
        if is_validated or step == 4:
            assert zarr.open_array(array_url)[:].tolist() == [step] * 4


@pytest.mark.parametrize("is_validated", [False, True])
def test_creator_overwrites_an_array_that_a_pool_has_filled(url, is_validated):
    for value in (1, 2, 3):
        fill_partial_chunks(array := create_array(url), value)
        if is_validated and value == 1:
            assert array[0] == value
    assert array[:].tolist() == [3, 0, 3, 0]


@pytest.mark.parametrize("has_transaction", [False, True])
@pytest.mark.parametrize("operation", ["rm", "mv"])
def test_removal_of_an_array_that_a_pool_has_filled(file_system, url, has_transaction, operation):
    fill_partial_chunks(create_array(url), 1)
    targets = [f"{url}-final"] if operation == "mv" else []
    with file_system.transaction if has_transaction else contextlib.nullcontext():
        getattr(file_system, operation)(url, *targets, recursive=True)
    assert not file_system.exists(url)


@pytest.mark.parametrize("has_other_process", [False, True])
def test_removal_after_an_outdated_read_is_refused(client, dataset, url, has_other_process):
    (array := create_array(url))[:] = 1
    if has_other_process:
        run_in_new_thread(array.__getitem__, 0)
        with client.publish(dataset, base="latest") as draft:
            draft.write("array/c/0", bytes([2, 1]))
    else:
        assert array[0] == 1
        run_in_new_thread(array.__setitem__, 0, 2)
    with expect_refusal():
        create_array(url)
    assert zarr.open_array(url)[:].tolist() == [2, 1, 1, 1]
    assert create_array(url)[:].tolist() == [0] * 4


def test_removal_after_a_read_of_a_replaced_array_is_refused(file_system, url):
    def replace_array():
        create_array(url)[:] = 2

    run_in_new_thread(create_array, url)
    assert zarr.open_array(url)[0] == 0
    run_in_new_thread(replace_array)
    with expect_refusal():
        file_system.rm(url, recursive=True)
    assert zarr.open_array(url)[:].tolist() == [2] * 4


def test_removal_of_a_directory_protects_the_files_beside_an_array(dataset, url):
    create_array(url)
    write_url(path := f"{dataset}/log", b"old")
    run_in_new_thread(lambda: write_url(path, read_url(path) + b" concurrent"))
    with expect_refusal():
        fsspec.filesystem("tidepool").rm(dataset, recursive=True)
    assert read_url(path) == b"old concurrent"


def test_removal_after_a_read_during_another_threads_transaction_is_refused(url):
    def update_element():
        with start_new_transaction():
            zarr.open_array(url)[0] = 2
            barrier.wait()
            barrier.wait()

    create_array(url)[:] = 1
    barrier = threading.Barrier(2, timeout=120)
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(update_element)
        barrier.wait()
        assert zarr.open_array(url)[0] == 1
        barrier.wait()
        future.result()
    with expect_refusal():
        create_array(url)
    assert zarr.open_array(url)[:].tolist() == [2, 1, 1, 1]
    assert create_array(url)[:].tolist() == [0] * 4


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an overwrite with new values makes the same calls"
)
def test_overwrite_with_another_writers_read_keeps_a_later_update(url):
    create_array(url)[:] = 1
    values = run_in_new_thread(lambda: zarr.open_array(url)[:])
    run_in_new_thread(lambda: zarr.open_array(url).__setitem__(0, 7))
    with contextlib.suppress(tidepool.ConflictError):
        create_array(url)[:] = values * 2
    assert zarr.open_array(url)[0] == 7

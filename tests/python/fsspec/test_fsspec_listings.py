"""Listings and lookups as reads of an instance or a transaction."""

import contextlib
import subprocess
import sys

import fsspec
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet
import pytest
import zarr

from tests.python.fsspec.fsspec_operations import run_in_new_thread, write_url
from tidepool import ConflictError, InvalidArgumentError


def get_info(file_system, path):
    with contextlib.suppress(FileNotFoundError):
        file_system.info(path)


LISTINGS = {
    "ls": lambda fs, path: fs.ls(path),
    "find": lambda fs, path: fs.find(path),
    "glob": lambda fs, path: fs.glob(f"{path}/*"),
    "walk": lambda fs, path: list(fs.walk(path)),
}
LOOKUPS = {
    "info": lambda fs, path: get_info(fs, f"{path}/new/a"),
    "isdir": lambda fs, path: fs.isdir(f"{path}/new"),
    "exists": lambda fs, path: fs.exists(f"{path}/new"),
}


@pytest.fixture
def table(dataset, publish_objects):
    publish_objects({"table/a": b"old", "other/a": b"old"}).close()
    return f"{dataset}/table"


@pytest.fixture
def add_file(client, dataset):
    """A function that commits a file as another process does, which moves no view."""

    def commit_file(key, content=b"concurrent"):
        with client.publish(dataset, base="latest") as draft:
            draft.write(key, content)

    return commit_file


@pytest.fixture(params=["instance", "transaction", "url_transaction"])
def open_scope(request, file_system):
    """A context manager that yields a function for the instance of each call."""

    @contextlib.contextmanager
    def enter_scope():
        with contextlib.nullcontext() if request.param == "instance" else file_system.transaction:
            is_by_url = request.param == "url_transaction"
            yield lambda: fsspec.url_to_fs("tidepool://")[0] if is_by_url else file_system

    return enter_scope


def read_file(path):
    return fsspec.filesystem("tidepool").cat_file(path)


@pytest.mark.parametrize("method", LISTINGS)
@pytest.mark.parametrize("change", ["rm", "pipe", "mv"])
def test_unlisted_file_is_not_erased(open_scope, dataset, table, add_file, method, change):
    changes = {
        "rm": lambda fs: fs.rm(table, recursive=True),
        "pipe": lambda fs: fs.pipe(f"{table}/b", b"own"),
        "mv": lambda fs: fs.mv(f"{dataset}/other/a", f"{table}/b"),
    }
    with pytest.raises(ConflictError, match="list"), open_scope() as get_instance:
        LISTINGS[method](get_instance(), table)
        add_file("table/b")
        changes[change](get_instance())
    assert read_file(f"{table}/b") == b"concurrent"


@pytest.mark.parametrize("method", LOOKUPS)
def test_file_below_an_absent_path_is_not_replaced(open_scope, table, add_file, method):
    with pytest.raises(ConflictError, match="list"), open_scope() as get_instance:
        LOOKUPS[method](get_instance(), table)
        add_file("table/new/a")
        get_instance().pipe(f"{table}/unrelated", b"own")
        get_instance().pipe(f"{table}/new/a", b"own")
    assert read_file(f"{table}/new/a") == b"concurrent"


def test_refusal_lasts_until_a_current_listing(file_system, table, add_file):
    file_system.ls(table)
    add_file("table/b")
    file_system.pipe(f"{table}/c", b"own")
    for error_type in (ConflictError, InvalidArgumentError):
        with pytest.raises(error_type, match="refresh=True"):
            file_system.pipe(f"{table}/b", b"own")
    file_system.ls(table, refresh=True)
    file_system.pipe(f"{table}/b", b"own")
    assert read_file(f"{table}/b") == b"own"


@pytest.mark.parametrize("method", LISTINGS)
@pytest.mark.parametrize("is_added_first", [False, True])
def test_summary_of_an_outdated_listing_conflicts(
    file_system, dataset, table, add_file, method, is_added_first
):
    steps = [lambda: file_system.pipe(f"{dataset}/count", b"1"), lambda: add_file("table/b")]
    with pytest.raises(ConflictError), file_system.transaction:
        LISTINGS[method](file_system, table)
        for step in reversed(steps) if is_added_first else steps:
            step()
    assert not fsspec.filesystem("tidepool").exists(f"{dataset}/count")


def test_transaction_expects_only_what_it_has_listed(file_system, dataset, table, add_file):
    with file_system.transaction:
        file_system.ls(dataset)
        file_system.glob(f"{table}/rank-0-*")
        assert not file_system.exists(f"{dataset}/output")
        for key in ("other/b", "table/rank-1-a"):
            add_file(key)
        file_system.pipe(f"{dataset}/output/rank-0", b"own")
        add_file("table/rank-1-b")
    with pytest.raises(ConflictError, match="listed"), file_system.transaction:
        file_system.ls(dataset)
        file_system.pipe(f"{table}/a", b"own")
        add_file("new/a")
    assert read_file(f"{dataset}/output/rank-0") == b"own"


def test_independent_writers_share_a_directory(open_scope, dataset, table, add_file):
    with open_scope() as get_instance:
        assert not get_instance().isdir(f"{dataset}/output")
        add_file("output/rank-1")
        get_instance().pipe(f"{dataset}/output/rank-0", b"own")
    assert len(fsspec.filesystem("tidepool").ls(f"{dataset}/output")) == 2


def test_listing_allows_changes_that_do_not_depend_on_it(file_system, dataset, table, add_file):
    file_system.glob(f"{table}/*.parquet")
    add_file("table/_SUCCESS")
    file_system.pipe(f"{table}/_SUCCESS", b"outside the pattern")

    file_system.ls(table)
    run_in_new_thread(write_url, f"{table}/b", b"another thread")
    file_system.pipe(f"{table}/b", b"own")
    add_file("table/c")
    file_system.pipe(f"{table}/c", b"after the first change")

    file_system.ls(table)
    add_file("table/d")
    file_system.mv(table, f"{dataset}/renamed")

    assert not file_system.exists(f"{dataset}/scratch")
    add_file("scratch/a")
    file_system.rm(f"{dataset}/scratch", recursive=True)
    names = [path.partition("/")[2] for path in file_system.find(dataset)]
    assert names == ["other/a", *(f"renamed/{name}" for name in ("_SUCCESS", *"abcd"))]


@pytest.mark.parametrize("behavior", ["error", "delete_matching"])
def test_write_dataset_checks_the_newest_version(file_system, dataset, table, add_file, behavior):
    file_system.cat(f"{table}/a")
    add_file("output/other-0.parquet")
    with pytest.raises(pa.ArrowInvalid) if behavior == "error" else contextlib.nullcontext():
        pyarrow.dataset.write_dataset(
            pa.table({"row": [1]}),
            f"{dataset}/output",
            filesystem=file_system,
            format="parquet",
            existing_data_behavior=behavior,
        )
    expected_name = "other-0.parquet" if behavior == "error" else "part-0.parquet"
    assert file_system.find(f"{dataset}/output") == [f"{dataset}/output/{expected_name}"]


@pytest.mark.parametrize("partitioning", [None, ["day"]])
def test_delete_matching_keeps_an_unlisted_file(file_system, dataset, add_file, partitioning):
    def write_table(table):
        pyarrow.dataset.write_dataset(
            table,
            f"{dataset}/events",
            filesystem=file_system,
            format="parquet",
            partitioning=partitioning,
            partitioning_flavor="hive" if partitioning else None,
            existing_data_behavior="delete_matching",
        )

    def read_table():
        return pyarrow.parquet.read_table(f"{dataset}/events", filesystem=file_system)

    write_table(pa.table({"row": [0, 1], "day": [0, 1]}))
    table = read_table()
    pyarrow.parquet.write_table(pa.table({"row": [2]}), stream := pa.BufferOutputStream())
    directory = "events/day=1" if partitioning else "events"
    add_file(f"{directory}/rows.parquet", stream.getvalue().to_pybytes())
    with contextlib.nullcontext() if partitioning else pytest.raises(ConflictError, match="list"):
        write_table(table)
    assert sorted(read_table()["row"].to_pylist()) == [0, 1, 2]


@pytest.mark.parametrize("method", ["find", "ls"])
def test_refresh_of_a_subdirectory_ends_the_refusal(file_system, dataset, table, add_file, method):
    add_file("table/rank/a")
    file_system.find(dataset)
    add_file("table/rank/b")
    with pytest.raises(ConflictError, match="refresh=True"):
        file_system.rm(table, recursive=True)
    getattr(file_system, method)(table, refresh=True)
    file_system.rm(table, recursive=True)
    assert file_system.find(dataset) == [f"{dataset}/other/a"]


@pytest.mark.parametrize("pattern", ["table/*.csv", "*/*.csv", "**/*.csv"])
@pytest.mark.parametrize("is_added_first", [False, True])
def test_transaction_expects_only_the_matches_of_a_glob(
    file_system, dataset, table, add_file, pattern, is_added_first
):
    def write_summary(concurrent_keys):
        with file_system.transaction:
            file_system.glob(f"{dataset}/{pattern}", refresh=True)
            if not is_added_first:
                file_system.pipe(f"{dataset}/count", concurrent_keys[0].encode())
            for key in concurrent_keys:
                add_file(key)
            file_system.pipe(f"{dataset}/count", concurrent_keys[0].encode())

    add_file("table/0.csv", b"old")
    write_summary(["table/a", "table/train.log", "table/logs/a"])
    for key in ("table/0.csv", "table/1.csv"):
        with pytest.raises(ConflictError):
            write_summary([key])
    assert read_file(f"{dataset}/count") == b"table/a"


@pytest.mark.parametrize("method", LISTINGS)
def test_removal_after_a_write_keeps_an_unlisted_file(file_system, table, add_file, method):
    LISTINGS[method](file_system, table)
    file_system.pipe(f"{table}/output", b"own")
    assert file_system.size(f"{table}/output") == 3
    add_file("table/b")
    with pytest.raises(ConflictError, match="list"):
        file_system.rm(f"{table}/?")
    assert read_file(f"{table}/b") == b"concurrent"


@pytest.mark.parametrize("method", LISTINGS)
def test_driver_removes_its_workers_files(file_system, dataset, table, add_file, method):
    LISTINGS[method](file_system, dataset)
    file_system.pipe(f"{dataset}/scratch/config", b"own")
    add_file("scratch/rank-0")
    file_system.rm(f"{dataset}/scratch", recursive=True)
    LISTINGS[method](file_system, table)
    for key in ("table/b", "other/b"):
        file_system.rm(table, recursive=True)
        add_file(key)
    assert file_system.find(table, refresh=True) == []


@pytest.mark.parametrize("method", ["glob", "find", "copy", "copy_to_other_dataset"])
def test_each_listing_of_a_directory_protects_it(file_system, dataset, table, add_file, method):
    add_file("table/rank/0.csv")
    if method == "glob":
        file_system.glob(f"{table}/*/*.csv")
        file_system.glob(f"{table}/*/*.json")
    elif method == "find":
        file_system.find(table)
        file_system.ls(table)
    else:
        archive = f"{dataset}/archive" if method == "copy" else f"{dataset}-archive/table"
        file_system.copy(table, archive, recursive=True)
    add_file("table/rank/1.csv")
    with pytest.raises(ConflictError, match="list"):
        file_system.rm(table, recursive=True)
    file_system.ls(table + "/rank", refresh=True)
    file_system.rm(table, recursive=True)
    assert not file_system.exists(table)


def append_line(file_system, path):
    with file_system.open(path, "a") as file:
        file.write("step\n")


@pytest.mark.parametrize("method", ["ls", "copy"])
@pytest.mark.parametrize("is_written_first", [False, True])
@pytest.mark.parametrize("is_transaction", [False, True])
def test_own_appended_file_is_removed(
    file_system, dataset, table, method, is_written_first, is_transaction
):
    if method == "ls":
        file_system.ls(table)
    else:
        file_system.copy(table, f"{dataset}/backup", recursive=True)
    file_system.pipe(f"{table}/result", b"own")
    with file_system.transaction if is_transaction else contextlib.nullcontext():
        if is_written_first:
            file_system.pipe(f"{table}/train.log", b"header\n")
        for _ in range(2):
            append_line(file_system, f"{table}/train.log")
    file_system.rm(table, recursive=True)
    assert not fsspec.filesystem("tidepool").exists(table)


@pytest.mark.parametrize("is_appended_first", [False, True])
def test_append_does_not_allow_removal_of_unlisted_content(
    file_system, table, add_file, is_appended_first
):
    file_system.ls(table)
    if is_appended_first:
        append_line(file_system, f"{table}/train.log")
    add_file("table/train.log")
    for _ in range(2):
        append_line(file_system, f"{table}/train.log")
    with pytest.raises(ConflictError, match="list"):
        file_system.rm(table, recursive=True)
    assert read_file(f"{table}/train.log") == b"concurrentstep\nstep\n"


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_resized", [False, True])
def test_zarr_driver_removes_its_workers_chunks(table, zarr_format, is_resized):
    url = f"tidepool://{table}/array"
    array = zarr.create_array(url, shape=(4,), chunks=(1,), dtype="i4", zarr_format=zarr_format)
    array[0] = 1
    array.attrs["initial_chunk_count"] = array.nchunks_initialized
    worker_program = "import sys, zarr; zarr.open_array(sys.argv[1], mode='r+')[1:] = 2"
    subprocess.run([sys.executable, "-c", worker_program, url], check=True)
    if is_resized:
        array.resize((2,))
    else:
        array[:] = 0
    assert zarr.open_array(url, mode="r")[:].tolist() == ([1, 2] if is_resized else [0] * 4)

"""How long a directory of `mkdir` exists."""

import contextlib

import fsspec
import pytest


@pytest.mark.parametrize("origin", ["put", "mv", "open", "transaction", "stored", "worker"])
def test_directory_ends_with_another_process_removal(
    file_system, dataset, publish_objects, tmp_path, origin
):
    path = f"{dataset}/models/export"
    publish_objects({"staging/a": b"1"} | ({"models/export/a": b"1"} if origin == "stored" else {}))
    if origin == "put":
        (tmp_path / "a").write_bytes(b"1")
        file_system.put(str(tmp_path), path, recursive=True)
    elif origin == "mv":
        file_system.mv(f"{dataset}/staging", path, recursive=True)
    elif origin in ("open", "transaction"):
        scope = file_system.transaction if origin == "transaction" else contextlib.nullcontext()
        with scope, fsspec.open(f"tidepool://{path}/a", "wb") as file:
            file.write(b"1")
    else:
        file_system.makedirs(path, exist_ok=True)
    if origin == "worker":
        publish_objects({"models/export/a": b"1"})
        assert file_system.ls(path)
    publish_objects({"README": b""})
    file_system = fsspec.filesystem("tidepool")
    assert not file_system.exists(path)
    assert not file_system.exists(f"{dataset}/models")
    file_system.makedirs(path)
    assert file_system.ls(path) == []


@pytest.mark.parametrize("is_transaction", [False, True])
def test_directory_outlives_its_last_file(file_system, client, dataset, is_transaction):
    file_system.makedirs(f"{dataset}/queue/pending")
    file_system.pipe(f"{dataset}/queue/a", b"1")
    with client.publish(dataset, base="latest") as draft:
        draft.write("unrelated", b"1")
    assert file_system.isdir(f"{dataset}/queue/pending")
    with file_system.transaction if is_transaction else contextlib.nullcontext():
        file_system.rm(f"{dataset}/queue/a")
        assert file_system.isdir(f"{dataset}/queue")
    assert fsspec.filesystem("tidepool").ls(f"{dataset}/queue") == []


@pytest.mark.parametrize("method", ["put", "copy", "mv"])
@pytest.mark.parametrize("suffix", ["", "/file"], ids=["file", "directory"])
def test_copy_enters_a_directory_that_another_process_has_emptied(
    file_system, client, dataset, publish_objects, tmp_path, method, suffix
):
    publish_objects({f"source/{name}{suffix}": b"1" for name in "abc"}).close()
    file_system.get(f"{dataset}/source", str(tmp_path / "source"), recursive=True)
    source_root = tmp_path if method == "put" else dataset
    file_system.makedirs(inbox := f"{dataset}/inbox")
    for name in "abc":
        getattr(file_system, method)(f"{source_root}/source/{name}", inbox, recursive=bool(suffix))
        if name == "a":
            with client.publish(dataset, base="latest") as draft:
                draft.remove(f"inbox/a{suffix}")
    assert file_system.find(inbox) == [f"{inbox}/{name}{suffix}" for name in "bc"]

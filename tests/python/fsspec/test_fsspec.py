import pickle

import fsspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import webdataset


def test_url_opens_in_text_mode(dataset, publish_objects):
    publish_objects({"notes/a b.txt": "größe\n".encode()})
    with fsspec.open(f"tidepool://{dataset}@1/notes/a b.txt", "rt", encoding="utf-8") as file:
        assert list(file) == ["größe\n"]


def test_listing_and_metadata(file_system, dataset, publish_objects):
    version = publish_objects({"a": b"123", "marker/": b"", "nested/b": b""})
    assert dataset in file_system.ls("tidepool://", detail=False)
    assert file_system.ls(f"{dataset}/", detail=False) == [
        f"{dataset}/{name}" for name in ("a", "marker", "nested")
    ]
    assert file_system.ls(f"{dataset}/a") == [file_system.info(f"{dataset}/a")]
    assert file_system.ls(f"{dataset}/marker") == []
    assert file_system.du(dataset) == 3
    assert file_system.modified(f"{dataset}/a") == version.info.published_at
    assert not file_system.exists(f"{dataset}/nest")
    assert not file_system.exists(f"{dataset}@2")
    with pytest.raises(FileNotFoundError):
        file_system.ls(f"{dataset}/missing")


def test_ranges_follow_slice_semantics(file_system, dataset, publish_objects):
    content = bytes(range(100))
    publish_objects({"a": content})
    bounds = [(None, None), (10, 20), (-5, None), (0, -90), (50, 10), (90, 500), (500, 600)]
    expected = [content[start:end] for start, end in bounds]
    path = f"{dataset}/a"
    assert [file_system.cat_file(path, start, end) for start, end in bounds] == expected
    assert file_system.cat_ranges([path] * len(bounds), *zip(*bounds, strict=True)) == expected
    data, error = file_system.cat_ranges([path, f"{dataset}/missing"], 1, 3)
    assert data == content[1:3]
    assert isinstance(error, FileNotFoundError)


def test_size_and_content_stay_consistent_after_overwrite(file_system, dataset, publish_objects):
    path = f"{dataset}@latest/a"
    publish_objects({"a": b"old"})
    assert file_system.size(path) == 3
    publish_objects({"a": b"new and longer"})
    assert file_system.cat(path) == file_system.cat(f"{dataset}/a") == b"old"
    assert pickle.loads(pickle.dumps(file_system)).cat(path) == b"old"
    assert fsspec.filesystem("tidepool").cat(path) == b"new and longer"
    file_system.invalidate_cache()
    assert file_system.open(path).read() == b"new and longer"


def test_download_stays_inside_output_directory(file_system, dataset, publish_objects, tmp_path):
    publish_objects({"../outside": b"1", "a/../../outside": b"2", "a/inside": b"3", "a//b": b"4"})
    with pytest.warns(UserWarning, match="not a valid path"):
        file_system.get(dataset, str(tmp_path / "output"), recursive=True)
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == [
        tmp_path / "output/a/inside"
    ]
    assert file_system.cat_file(f"{dataset}/a//b") == b"4"


def test_pyarrow_reads_partitioned_parquet(file_system, client, dataset):
    table = pa.table({"id": range(50_000), "text": [f"row {index}" for index in range(50_000)]})
    with client.publish(dataset) as draft:
        for split in ("test", "train"):
            with draft.open(f"table/split={split}/0.parquet") as file:
                pq.write_table(table, file, row_group_size=5000)
    actual = pq.read_table(
        f"{dataset}@1/table",
        filesystem=file_system,
        columns=["id", "text"],
        filters=[("split", "=", "train")],
    )
    assert actual.equals(table)


@pytest.mark.parametrize("url_prefix", ["tidepool://", "pipe:tidepool cat "])
def test_webdataset_reads_tar_shards(file_system, client, dataset, url_prefix, monkeypatch):
    with client.publish(dataset) as draft:
        for shard in range(3):
            with draft.open(f"{shard}.tar") as file, webdataset.TarWriter(file) as writer:
                for index in range(20 * shard, 20 * shard + 20):
                    writer.write({"__key__": f"sample-{index}", "cls": index})
    monkeypatch.setitem(webdataset.gopen_schemes, "tidepool", file_system.open)
    samples = webdataset.WebDataset(f"{url_prefix}{dataset}@1/{{0..2}}.tar", shardshuffle=False)
    assert [sample["cls"] for sample in samples.decode()] == list(range(60))


@pytest.mark.parametrize("suffix", ["", "/a", "/a/b/"])
def test_find_with_directories_equals_a_walk(file_system, publish_objects, suffix):
    version = publish_objects(dict.fromkeys(["a.txt", "a/b/c/d", "a/e", "f/g"], b"content"))
    path = version.dataset + suffix
    expected = fsspec.AbstractFileSystem.find(file_system, path, withdirs=True, detail=True)
    assert file_system.find(path, withdirs=True, detail=True) == expected
    assert file_system.find(path, withdirs=True) == list(expected)

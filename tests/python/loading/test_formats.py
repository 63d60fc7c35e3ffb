"""Each format's samples, against its own reader or a model, and the files that it refuses."""

import decimal
import gzip
import io
import itertools
import json
import struct
import subprocess
import tarfile
import threading

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import torch
import webdataset

import tidepool
import tidepool.torch
from tests.support import formats
from tidepool import _native, loading
from tidepool.loading import MdsDataset, MegatronDataset, ParquetDataset, TarDataset
from tidepool.loading.formats import _indexing, _megatron, _tar

FORMAT_NAMES = list(_indexing.FORMATS)
SIDECAR_KEYS = ["_SUCCESS", ".0.parquet.crc", "README.md", ".cache/0.parquet.lock"]


def read_all(dataset):
    return dataset.get_samples().__getitems__(range(dataset.sample_count))


def create_documents(seed, count, max_length):
    """Each token is unique, and counts from its document's number times 2^20."""
    lengths = np.random.default_rng(seed).integers(0, max_length, count)
    return [np.arange(length) + (number << 20) for number, length in enumerate(lengths)]


@pytest.mark.parametrize("shuffle", [False, True])
@pytest.mark.parametrize(
    ("length", "max_document_length"), [(1, 9), (64, 40), (50, 3000), (700, 9)]
)
def test_megatron_packs_each_document_whole_and_once(
    publish_indexed, monkeypatch, shuffle, length, max_document_length
):
    monkeypatch.setattr(_megatron, "_CELL_SIZE", 4000)
    monkeypatch.setattr(_megatron, "_CHUNK_LENGTH", 7)
    monkeypatch.setattr(_indexing, "_MIN_PART_SIZE", 4096)
    documents = create_documents(length, 600, max_document_length)
    objects = formats.encode_megatron("empty", [], "int64")
    for index, group in enumerate(itertools.batched(documents, 50)):
        sentences = [np.array_split(item, 1 + index % 3) for item in group]
        objects |= formats.encode_megatron(f"{index:02}", sentences, "int64")
    dataset = MegatronDataset(publish_indexed(objects, "megatron"), length, shuffle=shuffle)
    samples = read_all(dataset)
    tokens, positions = (np.stack([item[name] for item in samples]) for name in samples[0])
    stored = np.concatenate(documents)
    assert tokens.shape == ((len(stored) - 1) // length, length + 1)
    assert (tokens[1:, 0] == tokens[:-1, -1]).all()
    stream = np.append(tokens[:, :-1], tokens[-1, -1])
    order = list(dict.fromkeys((stream >> 20).tolist()))
    assert (stream == np.concatenate([documents[item] for item in order])[: len(stream)]).all()
    assert (order != sorted(order)) == shuffle
    assert (positions == np.minimum(tokens % (1 << 20), np.arange(length + 1))).all()
    single = MegatronDataset(dataset.version, length, shuffle=shuffle, concurrency=3)
    assert list(map(formats.describe_sample, read_all(single))) == list(
        map(formats.describe_sample, samples)
    )


def test_megatron_packing_depends_on_the_seed_and_never_changes(publish_indexed):
    objects = formats.encode_megatron("a", [np.full(2, index) for index in range(10)])
    version = publish_indexed(objects, "megatron")
    orders = [read_all(MegatronDataset(version, 19, seed=s))[0]["tokens"][::2] for s in (0, 1)]
    assert [order.tolist() for order in orders] == [
        [0, 2, 3, 5, 6, 1, 8, 7, 4, 9],
        [0, 8, 6, 5, 2, 4, 3, 1, 7, 9],
    ]


def write_tar_directory(directory):
    names = ["a.jpg", "a.Seg.PNG", "b.txt", "README", "__meta__/c.txt", "d.e/.f", "g/.h", "ü.x"]
    names += [f"{'long/' * 25}{'n' * 90}.{suffix}" for suffix in ("json", "bin")]
    for index, name in enumerate(names):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(bytes([index]) * (index * 256))
    (directory / "b.link").symlink_to("b.txt")
    (directory / "b.z").hardlink_to(directory / "b.txt")


@pytest.mark.parametrize("writer", ["gnu", "posix", "ustar", "oldgnu", "tarfile", "webdataset"])
def test_tar_samples_equal_those_of_webdataset(publish_indexed, tmp_path, monkeypatch, writer):
    monkeypatch.setattr(_tar, "_READ_SIZE", 700)
    path = tmp_path / "0.tar"
    write_tar_directory(directory := tmp_path / "files")
    if writer == "webdataset":
        samples = [{"__key__": "k" * (1 + 30 * n), "a": b"x" * n, "b.c": b""} for n in range(4)]
        path.write_bytes(formats.encode_tar(samples))
    elif writer == "tarfile":
        with tarfile.open(path, "w", pax_headers={"comment": "global"}) as archive:
            for item in sorted(directory.iterdir()):
                archive.add(item, item.name)
    else:
        command = ["tar", "--sort=name", f"--format={writer}", "-cf", path, "-C", directory, "."]
        subprocess.run(command, check=True)
    with path.open("rb") as file:
        files = webdataset.tariterators.tar_file_expander([{"url": "0.tar", "stream": file}])
        expected = list(webdataset.tariterators.group_by_keys(files))
    assert len(expected) >= 4
    assert read_all(TarDataset(publish_indexed({"0.tar": path.read_bytes()}, "tar"))) == expected


def test_tar_scanner_refuses_every_truncation_and_survives_damage():
    samples = [{"__key__": "ü" * 9 * index, "a": b"x" * 600} for index in (1, 2)]
    archive = formats.encode_tar(samples, format="PAX_FORMAT")

    def scan_archive(data):
        scanner = _native.TarScanner()
        return scanner.scan_bytes(data) + scanner.scan_bytes(b"")

    end = len(archive.rstrip(b"\0")) + 424 + 512
    assert scan_archive(archive[:end]) == scan_archive(archive) != b""
    for size in range(1, end):
        with pytest.raises(tidepool.MalformedDataError, match="truncated"):
            scan_archive(archive[:size])
    for index, byte in itertools.product(range(1100), b"\0 9=\n"):
        try:
            records = scan_archive(archive[:index] + bytes([byte]) + archive[index + 1 :])
        except tidepool.MalformedDataError:
            continue
        start = 16 if 512 <= index < 1024 else 0  # The path in a pax header has no checksum.
        assert records.endswith(scan_archive(archive)[start:])


@pytest.mark.parametrize("columns", [None, ["point", "id"], ["a.b"]])
@pytest.mark.parametrize("options", [{}, {"compression": "zstd", "use_dictionary": False}], ids=str)
def test_parquet_samples_equal_the_row_groups_of_pyarrow(
    publish_indexed, monkeypatch, columns, options
):
    rows = [{"id": n, "a.b": str(n) * n, "point": {"x": n, "y": [n] * 3}} for n in range(200)]
    table = pyarrow.Table.from_pylist(rows)
    objects = {
        "0.parquet": formats.encode_parquet(table, row_group_size=2, **options),  # A long footer.
        "1.parquet": formats.encode_parquet(table[:0], **options),
        "2.parquet": formats.encode_parquet(table, row_group_size=150, **options),
    }
    files = [pyarrow.parquet.ParquetFile(io.BytesIO(data)) for data in objects.values()]
    groups = [f.read_row_group(n, columns) for f in files for n in range(f.num_row_groups)]
    version = publish_indexed(objects | dict.fromkeys(SIDECAR_KEYS, b"1"), "parquet")
    dataset = ParquetDataset(version, columns=columns)
    assert read_all(dataset) == [group for group in groups if group.num_rows]
    assert len(dataset.locate_sample(0)) == (4 if columns is None else 2 * len(columns) - 1)
    monkeypatch.setattr(tidepool.Version, "read", None)  # Only the located ranges are read.
    assert len(read_all(dataset)) == 102
    with pytest.raises(tidepool.InvalidArgumentError, match=r"0\.parquet' lacks.*'absent'"):
        read_all(ParquetDataset(version, columns=["id", "absent"]))


def test_mds_decodes_each_encoding(publish_indexed):
    array = np.arange(600, dtype=np.int16).reshape(2, 300)
    shape = bytes([2 << 2 | 1]) + struct.pack("<2H", 2, 300)
    cases = {
        "bytes": (None, b"", b""),
        "str": (None, "é".encode(), "é"),
        "int": (8, struct.pack("<q", -5), -5),
        "float16": (2, np.float16(1.5).tobytes(), 1.5),
        "json": (None, b'{"a": [1]}', {"a": [1]}),
        "str_int": (None, b"-1" + b"0" * 30, -(10**30)),
        "str_float": (None, b"0.25", 0.25),
        "str_decimal": (None, b"0.1", decimal.Decimal("0.1")),
        "jpeg:90": (None, b"\xff\xd8", b"\xff\xd8"),
        "pkl": (None, b"K\x01.", b"K\x01."),
        "ndarray": (None, bytes([17]) + shape + array.tobytes(), array),
        "ndarray:int16": (None, shape + array.tobytes(), array),
        "ndarray:int16:2,300": (1200, array.tobytes(), array),
    }
    columns = [(name, name, size) for name, (size, _, _) in cases.items()]
    shards = {"0.mds": formats.encode_mds(columns, [[data for _, data, _ in cases.values()]] * 2)}
    version = publish_indexed(shards | {"index.json": formats.encode_mds_index(shards)}, "mds")
    expected = {name: value for name, (_, _, value) in cases.items()}
    np.testing.assert_equal(read_all(MdsDataset(version)), [expected] * 2)


@pytest.mark.parametrize("format_name", FORMAT_NAMES)
def test_truncated_compressed_or_foreign_object_is_refused_by_name(
    client, dataset, publish_objects, format_name
):
    objects = formats.create_numbered_objects(format_name, 2, 5)
    foreign = formats.create_numbered_objects("mds" if format_name == "tar" else "tar", 1, 5)
    for key in [key for key in objects if key.startswith("001")]:
        data, others = objects[key], {k: v for k, v in objects.items() if k != key}
        contents = [b"", data[: len(data) // 5], data.rstrip(b"\0")[:-1], data + data]
        contents[-1] = b"\1" + data if format_name == "parquet" else contents[-1]
        changes = [{key: item} for item in [*contents, gzip.compress(data), *foreign.values()]]
        for change in [*changes, {f"{key}.gz": gzip.compress(data)}]:
            number = publish_objects(others | change).number
            with pytest.raises(
                (tidepool.MalformedDataError, tidepool.InvalidArgumentError), match=key
            ):
                loading.build_index(dataset, format_name)
            assert client.open(dataset).number == number


def replace_bytes(objects, key, offset, data):
    return objects | {key: objects[key][:offset] + data + objects[key][offset + len(data) :]}


PAIR = formats.encode_megatron("a", [np.arange(3), np.arange(4)])
MDS_SHARDS = formats.create_numbered_objects("mds", 2, 3)
MDS_INDEX = {"index.json": formats.encode_mds_index(MDS_SHARDS)}


@pytest.mark.parametrize(
    ("format_name", "objects", "message"),
    [
        ("megatron", {"a.bin": PAIR["a.bin"]}, "'a.idx' does not exist"),
        ("megatron", {"a.idx": PAIR["a.idx"]}, "'a.bin' does not exist"),
        ("megatron", PAIR | {"a.idx": PAIR["a.idx"] + b"\0\0"}, "is multimodal"),
        ("megatron", replace_bytes(PAIR, "a.idx", 50, b"\2"), "not consecutive"),
        ("megatron", replace_bytes(PAIR, "a.idx", 66, b"\3"), "do not ascend"),
        ("megatron", replace_bytes(PAIR, "a.idx", 74, b"\1"), "1 of its 2 sequences"),
        ("megatron", formats.encode_megatron("a", [np.ones(3)], "float32"), "no integer type"),
        ("megatron", PAIR | formats.encode_megatron("b", [np.ones(3)], "int32"), "'b.bin' has"),
        ("mds", {"000.mds": MDS_SHARDS["000.mds"]} | MDS_INDEX, "'001.mds' is absent"),
        ("mds", MDS_SHARDS | {"2.mds": MDS_SHARDS["000.mds"]} | MDS_INDEX, "not list.*'2.mds'"),
        ("mds", MDS_SHARDS | {"2.mds": formats.encode_mds([("x", "int", 8)], [])}, "'2.mds' has"),
        ("tar", {"0.tar": formats.encode_tar([{"__key__": "a", "x": b""}] * 2)}, "occurs twice"),
        ("mds", MDS_SHARDS | {"_temporary/0.mds": MDS_SHARDS["000.mds"]}, "_temporary/0.mds"),
        ("mds", MDS_SHARDS | {"a/2.mds": MDS_SHARDS["000.mds"]} | MDS_INDEX, "not list.*a/2.mds"),
        ("tar", {"license_plates-1.tgz": b"1"}, "is no tar shard"),
        ("tar", {"_1.tgz": b"1"}, "is no tar shard"),
        ("mds", MDS_SHARDS | {"_unknown/2.mds.zstd": b"1"}, "'_unknown/2.mds.zstd' is no mds"),
        ("mds", MDS_SHARDS | {".more/2.tgz": b"1"}, "'.more/2.tgz' is no mds"),
        ("parquet", {"_tmp.parquet": b"1"}, "starts with"),
        ("parquet", {"_delta_log/0.json": b"1"}, "Delta table"),
        ("tar", {"README.md": b"text"}, r"has no \.tar shard"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_inconsistent_objects_are_refused(publish_indexed, format_name, objects, message):
    with pytest.raises(tidepool.TidepoolError, match=message):
        publish_indexed(objects, format_name)


@pytest.mark.parametrize("format_name", FORMAT_NAMES)
def test_announcements_cover_the_samples(publish_indexed, monkeypatch, format_name):
    monkeypatch.setattr(_megatron, "_CELL_SIZE", 200)
    version = publish_indexed(formats.create_numbered_objects(format_name), format_name)
    dataset, announced = formats.create_dataset(loading, format_name, version), set()

    def list_bytes(ranges):
        return {(key, offset + n) for key, offset, size in ranges for n in range(size or 0)}

    monkeypatch.setattr(
        tidepool.Version, "prefetch", lambda _, ranges, **__: announced.update(list_bytes(ranges))
    )
    locations = map(dataset.locate_sample, range(25, 70))
    needed = list_bytes(
        r for item in locations for r in (item if isinstance(item, list) else [item])
    )
    dataset.announce_samples(np.arange(25, 70, dtype=np.uint64), 1.0)
    assert announced == needed
    announced.clear()
    dataset.announce_blocks([range(40, 70), range(25, 40)], 1.0, False)
    assert needed <= announced
    assert len(announced) < 1.5 * len(needed)


@pytest.mark.parametrize("context", [None, "fork", "spawn"])
def test_mixture_of_all_formats_is_equal_in_both_loaders(client, dataset, publish_objects, context):
    publish_objects(
        {
            f"{name}/{key}": data
            for name in FORMAT_NAMES
            for key, data in formats.create_numbered_objects(name, 2, 10).items()
        }
    )
    *_, info = (loading.build_index(dataset, name, prefix=f"{name}/") for name in FORMAT_NAMES)

    def create_mixture(package):
        datasets = {
            name: formats.create_dataset(package, name, info.path, prefix=f"{name}/")
            for name in FORMAT_NAMES
        }
        return package.MixtureDataset(datasets, dict.fromkeys(datasets, 1))

    options = {"num_workers": 1, "multiprocessing_context": context} if context else {}
    batches = list(
        tidepool.torch.DataLoader(create_mixture(tidepool.torch), 8, collate_fn=list, **options)
    )
    expected = itertools.islice(loading.Loader(create_mixture(loading), 8, collate_fn=list), 10)
    samples = list(map(formats.describe_sample, itertools.chain(*batches)))
    assert samples == list(map(formats.describe_sample, itertools.chain(*expected)))
    assert {len(sample) for sample in samples} == {1, 2, 18}


def test_mixture_reads_its_indexed_datasets_concurrently(publish_indexed, monkeypatch):
    version, barrier = publish_indexed(MDS_SHARDS, "mds"), threading.Barrier(3, timeout=60)
    read_many = tidepool.Version.read_many

    def read_concurrently(*arguments):
        barrier.wait()
        return read_many(*arguments)

    datasets = {name: MdsDataset(version) for name in "abc"}
    samples = loading.MixtureDataset(datasets, dict.fromkeys(datasets, 1)).get_samples()
    monkeypatch.setattr(tidepool.Version, "read_many", read_concurrently)
    assert [sample["id"] for sample in samples.__getitems__([14, 0, 7])] == [2, 0, 1]


@pytest.mark.parametrize("method_name", ["decode_sample", "read_samples"])
@pytest.mark.parametrize("format_name", ["mds", "megatron"])
def test_mixture_runs_overridden_methods_in_the_reading_thread(
    publish_indexed, format_name, method_name
):
    version = publish_indexed(formats.create_numbered_objects(format_name), format_name)
    base, arguments = (MdsDataset, ()) if format_name == "mds" else (MegatronDataset, (8,))
    threads = []

    def record_thread(*arguments):
        threads.append(threading.current_thread())
        return getattr(base, method_name)(*arguments)

    subclass = type("Subclass", (base,), {method_name: record_thread})
    datasets = {name: subclass(version, *arguments) for name in "abc"}
    mixture = loading.MixtureDataset(datasets, dict.fromkeys(datasets, 1))
    samples = mixture.get_samples()
    samples.__getitems__(range(0, len(samples), len(samples) // 3))
    assert threads == [threading.current_thread()] * 3
    for dataset in (mixture, datasets["a"]):
        next(iter(loading.Loader(dataset, 3)))
    assert set(threads) == {threading.current_thread()}


@pytest.mark.parametrize("worker_count", [0, 1])
@pytest.mark.parametrize("format_name", FORMAT_NAMES)
def test_default_batches_are_equal_in_both_loaders(publish_indexed, format_name, worker_count):
    version = publish_indexed(formats.create_numbered_objects(format_name), format_name)
    dataset = formats.create_dataset(tidepool.torch, format_name, version)
    batch = next(iter(tidepool.torch.DataLoader(dataset, 5, num_workers=worker_count)))
    expected = loading.Loader(formats.create_dataset(loading, format_name, version), 5).read_batch(
        0
    )
    if format_name == "parquet":
        assert batch == expected
    else:
        arrays = {name: np.array(list(values)) for name, values in batch.items()}
        np.testing.assert_equal(arrays, {name: np.array(item) for name, item in expected.items()})


@pytest.mark.parametrize("suffixes", [("É", "é"), ("cls", "__key__"), ("cls", "__URL__")])
def test_tar_member_that_would_replace_a_field_is_refused(publish_indexed, suffixes):
    file = io.BytesIO()
    with tarfile.open(fileobj=file, mode="w") as archive:
        for suffix in suffixes:
            archive.addfile(tarfile.TarInfo(f"a.{suffix}"))
    dataset = TarDataset(publish_indexed({"0.tar": file.getvalue()}, "tar"))
    with pytest.raises(tidepool.MalformedDataError, match=r"'0\.tar' has the field .* twice"):
        read_all(dataset)


def test_numpy_seed_gives_the_json_state_of_its_value(publish_indexed):
    version = publish_indexed(formats.create_numbered_objects("mds"), "mds")

    def encode_state(seed):
        datasets = {"a": MdsDataset(version, seed=seed)}
        return json.dumps(loading.MixtureDataset(datasets, {"a": 1}, seed=seed).state_dict())

    assert encode_state(np.int64(7)) == encode_state(7)


@pytest.mark.parametrize("is_mixture", [False, True])
def test_state_of_an_equal_seed_with_another_order_is_refused(publish_indexed, is_mixture):
    version = publish_indexed(formats.create_numbered_objects("mds"), "mds")
    saved, resumed = (
        loading.MixtureDataset({"a": MdsDataset(version)}, {"a": 1}, seed=seed)
        if is_mixture
        else MdsDataset(version, seed=seed)
        for seed in (1, 1.0)
    )
    with pytest.raises(tidepool.InvalidArgumentError, match="seed"):
        resumed.load_state_dict(saved.state_dict())


def test_parquet_samples_are_collated_by_their_type(publish_indexed):
    version = publish_indexed(formats.create_numbered_objects("parquet"), "parquet")

    class CountingDataset(tidepool.torch.ParquetDataset):
        def decode_sample(self, byte_range, data):
            table = super().decode_sample(byte_range, data)
            return {"table": table, "row_count": table.num_rows}

    tables = read_all(ParquetDataset(version))[:3]
    batch = next(iter(tidepool.torch.DataLoader(CountingDataset(version, shuffle=False), 3)))
    assert batch["table"] == tables
    assert batch["row_count"].tolist() == list(map(len, tables))
    datasets = {"a": tidepool.torch.ParquetDataset(version, shuffle=False)}
    mixture = tidepool.torch.MixtureDataset(datasets, {"a": 1})
    assert next(iter(tidepool.torch.DataLoader(mixture, 3))) == tables


def test_loader_within_another_loaders_worker_yields_tensors(publish_indexed):
    version = publish_indexed(formats.create_numbered_objects("megatron"), "megatron")

    class InputBatches(torch.utils.data.IterableDataset):
        def __iter__(self):
            dataset = tidepool.torch.MegatronDataset(version, 8)
            batch = next(iter(tidepool.torch.DataLoader(dataset, 2)))
            yield {name: values[:, :-1].tolist() for name, values in batch.items()}

    loader = torch.utils.data.DataLoader(InputBatches(), None, num_workers=1)
    assert list(loader) == list(InputBatches())


@pytest.mark.parametrize("conversion", ["to_pylist", "to_batches"])
def test_parquet_samples_that_are_lists_are_not_transposed(publish_indexed, conversion):
    version = publish_indexed(formats.create_numbered_objects("parquet"), "parquet")

    class ConvertingDataset(tidepool.torch.ParquetDataset):
        def decode_sample(self, byte_range, data):
            return getattr(super().decode_sample(byte_range, data), conversion)()

    expected = [getattr(table, conversion)() for table in read_all(ParquetDataset(version))[:3]]
    loader = tidepool.torch.DataLoader(ConvertingDataset(version, shuffle=False), 3)
    assert next(iter(loader)) == expected


def test_parquet_samples_may_have_arrays_without_a_tensor_type(publish_indexed):
    version = publish_indexed(formats.create_numbered_objects("parquet"), "parquet")

    class DatedDataset(tidepool.torch.ParquetDataset):
        def decode_sample(self, _byte_range, _data):
            return np.array(["2020-01-01"], "datetime64[D]")

    assert next(iter(tidepool.torch.DataLoader(DatedDataset(version), 3))).shape == (3, 1)

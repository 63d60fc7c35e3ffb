import gzip
import io

import numpy as np
import pytest
import torch

import tidepool
from tidepool.loading import _token_files
from tidepool.torch import DataLoader, MixtureDataset, TokenWindowDataset

TOKENS = np.arange(100, dtype=np.uint16)


def encode_npy(array):
    file = io.BytesIO()
    np.save(file, array)
    return file.getvalue()


def read_tokens(version, **options):
    dataset = TokenWindowDataset(version, 10, shuffle=False, **options)
    return torch.cat(list(DataLoader(dataset, batch_size=4))).flatten().tolist()


@pytest.mark.parametrize(
    "key", ["v1.0/shard", "0.BIN", "0.raw", "0.npy", "0.u16", "0.bin.001", "train.00001-of-00008"]
)
def test_known_raw_name_is_accepted(publish_objects, key):
    assert read_tokens(publish_objects({key: TOKENS})) == TOKENS.tolist()


@pytest.mark.parametrize(
    "key", ["0.bin.gz", "0.npz", "0.safetensors", "0.7z", "0.gz.part1", "0.gz~", "0.u32", "0.tok"]
)
def test_other_name_is_refused_until_it_is_declared_raw(publish_objects, key):
    version = publish_objects({key: TOKENS})
    for options in [{}, {"keys": [key]}, {"raw_pattern": "*.other"}]:
        with pytest.raises(tidepool.InvalidArgumentError, match="not known to be") as raised:
            TokenWindowDataset(version, 10, **options)
    suggested_pattern = str(raised.value).rpartition("raw_pattern=")[2].strip("'")
    assert read_tokens(version, raw_pattern=suggested_pattern) == TOKENS.tolist()


@pytest.mark.parametrize("template", ["train.bin_{}", "llama3.1-{}"])
def test_shard_number_is_no_file_type(publish_objects, template):
    version = publish_objects({template.format(index): TOKENS for index in range(2)})
    assert read_tokens(version) == TOKENS.tolist() * 2


@pytest.mark.parametrize("template", ["shard.tok.{:03}", "shard.Tok.part{}", "shard.[tok]_{}"])
def test_suggested_raw_pattern_matches_every_shard(publish_objects, template):
    version = publish_objects({template.format(index): TOKENS for index in range(2)})
    with pytest.raises(tidepool.InvalidArgumentError, match="not known to be") as raised:
        TokenWindowDataset(version, 10)
    suggested_pattern = str(raised.value).rpartition("raw_pattern=")[2].strip("'")
    assert read_tokens(version, raw_pattern=suggested_pattern) == TOKENS.tolist() * 2


def test_declaration_does_not_admit_other_listed_objects(publish_objects):
    version = publish_objects({"0.tok": TOKENS, "README": b"text" * 10})
    with pytest.raises(tidepool.InvalidArgumentError, match="different file types"):
        TokenWindowDataset(version, 10, raw_pattern="*.tok")


def test_tokens_that_equal_the_npy_magic_number_can_be_declared_raw(publish_objects):
    tokens = np.concatenate([np.frombuffer(b"\x93NUMPY", np.uint16), TOKENS[3:]])
    version = publish_objects({"0.bin": tokens})
    with pytest.raises(tidepool.MalformedDataError, match="raw_pattern"):
        read_tokens(version)
    assert read_tokens(version, raw_pattern="*.bin") == tokens.tolist()


@pytest.mark.parametrize("size", [128, 130, 228, 656])
@pytest.mark.parametrize("shard_count", [2, 100])
def test_npy_shard_of_another_size_than_its_header_is_refused(publish_objects, size, shard_count):
    shards = {f"{index:02}.npy": encode_npy(TOKENS) for index in range(shard_count)}
    version = publish_objects(shards | {"01.npy": (encode_npy(TOKENS) * 2)[:size]})
    with pytest.raises(tidepool.MalformedDataError, match=rf"01\.npy' has {size} bytes.*328"):
        read_tokens(version, header_size=128)


def test_truncated_npy_shard_among_many_without_a_window_is_refused(publish_objects):
    shards = {f"{index:02}.npy": encode_npy(TOKENS[: 5 + index // 90 * 95]) for index in range(100)}
    version = publish_objects(shards | {"01.npy": encode_npy(TOKENS)[:138]})
    with pytest.raises(tidepool.MalformedDataError, match=r"01\.npy' has 138 bytes"):
        read_tokens(version, header_size=128)


def test_creation_reads_a_bounded_number_of_objects(publish_objects, monkeypatch):
    version = publish_objects({f"{index}.bin": TOKENS[: index % 20] for index in range(1000)})
    read_many, ranges = tidepool.Version.read_many, []

    def record_ranges(self, requested):
        ranges.extend(requested := list(requested))
        return read_many(self, requested)

    monkeypatch.setattr(tidepool.Version, "read_many", record_ranges)
    TokenWindowDataset(version, 10)
    assert 0 < len(ranges) <= 64


def publish_misnamed_array(publish_objects, shard_count):
    """The array, "0001.bin", holds the windows 10 to 29 of 10 tokens. Creation omits its header."""
    shards = {f"{index:04}.bin": TOKENS for index in range(shard_count)}
    return publish_objects(shards | {"0001.bin": encode_npy(np.ones(68, np.float32))})


@pytest.mark.parametrize("concurrency", [None, 2])
@pytest.mark.parametrize("shard_count", [100, 1100])
def test_no_window_of_a_misnamed_npy_array_is_delivered(publish_objects, shard_count, concurrency):
    version = publish_misnamed_array(publish_objects, shard_count)
    samples = TokenWindowDataset(version, 10, concurrency=concurrency).get_samples()
    for index in range(29, 9, -1):
        with pytest.raises(tidepool.InvalidArgumentError, match=r"0001\.bin.*dtype=float32"):
            samples[index]
    assert samples[30].tolist() == TOKENS[:10].tolist()


def test_misnamed_npy_array_is_refused_among_more_objects_than_a_process_remembers(
    publish_objects, monkeypatch
):
    monkeypatch.setattr(_token_files, "_MAX_REMEMBERED_KEY_COUNT", 20)
    samples = TokenWindowDataset(publish_misnamed_array(publish_objects, 100), 10).get_samples()
    for index in range(30, 1000, 10):
        assert samples[index].tolist() == TOKENS[:10].tolist()
        with pytest.raises(tidepool.InvalidArgumentError, match="dtype=float32"):
            samples[29]


def record_header_keys(monkeypatch, method_name):
    """Return the list to which `Version.<method_name>` appends the key of each header range."""
    method, keys = getattr(tidepool.Version, method_name), []

    def record_keys(self, ranges, **options):
        ranges = list(ranges)
        keys.extend(key for key, _, size in ranges if size == _token_files._MAX_NPY_HEADER_SIZE)
        return method(self, ranges, **options)

    monkeypatch.setattr(tidepool.Version, method_name, record_keys)
    return keys


def test_each_header_is_announced_and_read_once(publish_objects, monkeypatch):
    monkeypatch.setattr(_token_files, "_key_budget", _token_files._KeyBudget())
    version = publish_objects(shards := {f"{index:03}.bin": TOKENS for index in range(100)})
    read_keys = record_header_keys(monkeypatch, "read_many")
    announced_keys = record_header_keys(monkeypatch, "prefetch")
    dataset = TokenWindowDataset(version, 10)
    uninspected_keys = sorted(shards.keys() - read_keys)
    samples, indexes = dataset.get_samples(), np.arange(1000, dtype=np.uint64)
    for _ in range(2):
        dataset.announce_samples(indexes, 1.0)
        assert announced_keys == uninspected_keys != []
    for index in range(0, 1000, 3):
        samples[index]
    assert sorted(read_keys) == list(shards)


def test_datasets_of_a_mixture_share_the_limit_of_remembered_keys(publish_objects, monkeypatch):
    monkeypatch.setattr(_token_files, "_MAX_REMEMBERED_KEY_COUNT", 150)
    version = publish_objects({f"{index:03}.bin": TOKENS for index in range(100)})
    datasets = {name: TokenWindowDataset(version, 100) for name in "abcd"}
    samples = MixtureDataset(datasets, dict.fromkeys(datasets, 1)).get_samples()
    for index in range(400):
        assert samples[index].tolist() == TOKENS.tolist()
        assert sum(len(item._verifier._inspected_keys) for item in datasets.values()) <= 150


def test_control_numpy_also_reads_a_misnamed_archive_as_tokens(publish_objects, tmp_path):
    content = gzip.compress(TOKENS.tobytes())[:100]
    (tmp_path / "0.bin").write_bytes(content)
    expected = np.fromfile(tmp_path / "0.bin", np.uint16).tolist()
    assert read_tokens(publish_objects({"0.bin": content})) == expected

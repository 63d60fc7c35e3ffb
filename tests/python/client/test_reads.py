import copy
import io
import itertools
import pickle
import sys
import tarfile
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

import tidepool
from tests.support.trees import MIB, make_bytes

CONTENT = np.random.default_rng(1).bytes((5 << 20) + 123)


@pytest.fixture
def version(publish_objects):
    return publish_objects({"data": CONTENT, "empty": b"", "text/a": b"first\nsecond\n"})


@pytest.mark.parametrize(
    ("offset", "length"),
    [
        (0, None),
        (1, 0),
        (16383, 2),
        (1000, 3 << 20),
        (len(CONTENT) - 5, 100),
        (7, 1 << 60),
        (len(CONTENT), None),
    ],
)
def test_read_returns_range_clamped_to_object(version, offset, length):
    assert version.read("data", offset=offset, length=length) == CONTENT[offset:][:length]


@pytest.mark.parametrize(
    ("arguments", "error_class", "message"),
    [
        ({"key": "missing"}, FileNotFoundError, "missing"),
        ({"key": "missing", "length": 1}, tidepool.NotFoundError, "missing"),
        ({"key": "empty", "offset": 1}, tidepool.OutOfRangeError, "empty"),
        ({"key": "data", "offset": -1}, tidepool.InvalidArgumentError, "offset.*-1"),
        ({"key": "data", "length": -1}, ValueError, "length.*-1"),
        ({"key": "data", "timeout": float("nan")}, tidepool.InvalidArgumentError, "timeout"),
    ],
)
def test_invalid_read_raises_typed_error(version, arguments, error_class, message):
    with pytest.raises(error_class, match=message) as raised:
        version.read(**arguments)
    assert not raised.value.is_retryable
    assert type(pickle.loads(pickle.dumps(raised.value))) is raised.type


def test_read_into_fills_numpy_array(version):
    array = np.zeros((4, 1000), np.uint16)
    assert version.read_into("data", array, offset=3) == array.nbytes
    assert array.tobytes() == CONTENT[3 : 3 + array.nbytes]


@pytest.mark.parametrize("dtype", [torch.int32, torch.bfloat16, torch.complex64])
@pytest.mark.parametrize("shape", [(), (0,), (3, 50)])
def test_read_into_fills_only_the_tensor_view(version, dtype, shape):
    storage = torch.zeros((3, *shape), dtype=dtype)
    byte_count = storage[1].nbytes
    assert version.read_into("data", storage[1]) == byte_count
    padding = bytes(byte_count)
    assert bytes(storage.untyped_storage()) == padding + CONTENT[:byte_count] + padding


@pytest.mark.parametrize("buffer", [bytes(8), np.zeros(8)[::2], torch.zeros(4, 4).T])
def test_read_into_refuses_read_only_or_strided_buffer(version, buffer):
    with pytest.raises((BufferError, ValueError), match=r"writable|contiguous"):
        version.read_into("data", buffer)


def test_buffer_cannot_be_resized_during_background_read(version):
    buffer = bytearray(len(CONTENT))
    read = version.start_read_into("data", buffer)
    with pytest.raises(BufferError):
        buffer.clear()
    assert read.wait() == len(CONTENT)
    assert buffer == CONTENT


def test_read_many_keeps_request_order(version):
    ranges = [("data", offset, 5000) for offset in range(5 << 20, 0, -7001)]
    expected = [CONTENT[offset : offset + length] for _, offset, length in ranges]
    assert version.read_many([*ranges, "empty", version.stat("data")]) == [*expected, b"", CONTENT]


def test_read_many_clamps_ranges_in_a_long_input(version):
    end = len(CONTENT)
    ranges = [("data", end - 3, 100), ["data", end - 5], ("data", end, 2 << 20)] * 1000
    assert version.read_many(iter(ranges)) == [CONTENT[-3:], CONTENT[-5:], b""] * 1000
    assert version.read_many([]) == []


@pytest.mark.parametrize(
    ("bad_range", "error"),
    [
        ("absent", tidepool.NotFoundError),
        (("absent", 0, 1), tidepool.NotFoundError),
        (("data", len(CONTENT) + 1, 1), tidepool.OutOfRangeError),
        (("data", -1, 1), tidepool.InvalidArgumentError),
        (("data", 0, -1), tidepool.InvalidArgumentError),
    ],
)
def test_read_many_raises_the_error_of_a_range(version, bad_range, error):
    with pytest.raises(error):
        version.read_many([("data", 0, 10), bad_range, "data"])


@pytest.mark.parametrize("prefetch_count", [0, 3])
def test_stream_accepts_endless_input(version, prefetch_count):
    stream = version.stream(itertools.cycle(["data", "empty"]), prefetch_count=prefetch_count)
    assert list(itertools.islice(stream, 5)) == [CONTENT, b"", CONTENT, b"", CONTENT]


def test_stream_reports_missing_key(version):
    with pytest.raises(tidepool.NotFoundError, match="missing"):
        list(version.stream(["data", "missing"]))


@pytest.mark.parametrize("method", ["stream", "list_objects", "list_pages", "diff"])
def test_failed_iterator_does_not_look_finished(version, method):
    arguments = {"stream": [["data", "empty"]], "diff": [version]}.get(method, [])
    iterator = getattr(version, method)(*arguments)
    version.close()
    with pytest.raises(tidepool.CancelledError):
        next(iterator)
    with pytest.raises(tidepool.ConflictError, match="CancelledError"):
        next(iterator, None)


def test_threads_share_a_version(version):
    offsets = range(0, len(CONTENT), 30011)
    with ThreadPoolExecutor(8) as executor:
        parts = executor.map(lambda offset: version.read("data", offset, offsets.step), offsets)
        assert b"".join(parts) == CONTENT


def test_closed_version_refuses_reads_and_holds_no_pin(client, version):
    version.close()
    with pytest.raises(tidepool.CancelledError):
        version.read("data")
    assert client.list_pins(version.dataset) == []


def test_listing_pages_and_collapses_prefixes(version):
    assert version.list_keys() == ["data", "empty", "text/a"]
    pages = list(version.list_pages(delimiter="/", page_size=2))
    assert [entry.size for entry in pages[0].objects] == [len(CONTENT), 0]
    assert pages[1:] == [([], ["text/"])]


def test_warm_caches_only_its_prefix(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"cold/0": bytes(4 * MIB), "warm/0": bytes(4 * MIB)})
    version = tidepool.Client(cluster.client_config).open("tokens")
    version.warm("warm/")
    assert version.count_cached_bytes("cold/") == 0
    assert version.count_cached_bytes() == 4 * MIB
    version.close()


def test_keys_are_opaque(publish_objects):
    keys = ["/leading", "trailing/", "a//b", "a/b", "../up", "ü 空 +%20", "line\nbreak", "\udcff"]
    version = publish_objects({key: ascii(key).encode() for key in keys})
    assert set(version.list_keys()) == set(keys)
    assert version.read_many(keys) == [ascii(key).encode() for key in keys]


@settings(
    derandomize=True,
    deadline=None,
    max_examples=50,
    database=None,
    suppress_health_check=list(HealthCheck),
)
@given(st.lists(st.tuples(st.integers(0, len(CONTENT) + 9), st.integers(-1, 70000)), max_size=8))
def test_file_behaves_like_bytes_io(version, operations):
    reference = io.BytesIO(CONTENT)
    with version.open("data") as file:
        for position, size in operations:
            assert file.seek(position) == reference.seek(position)
            assert file.read(size) == reference.read(size)
            assert file.readline() == reference.readline()
            assert file.tell() == reference.tell()


def test_file_pickles_with_its_position(version):
    with version.open("text/a") as file:
        assert file.readline() == b"first\n"
        assert pickle.loads(pickle.dumps(file)).read() == b"second\n"


def test_copied_file_has_its_own_position(publish_objects):
    content = np.arange(50_000, dtype=np.uint32).tobytes()
    with publish_objects({"data": content}).open("data") as file:
        file.read(16)
        duplicate = copy.copy(file)
        assert duplicate.read(100_000) == content[16:100_016]
        assert file.read() == content[16:]


def test_files_work_with_torch_numpy_and_tarfile(client, dataset):
    with client.publish(dataset) as draft:
        with draft.open("tensor.pt") as file:
            torch.save(torch.arange(1000), file)
        with draft.open("array.npy") as file:
            np.save(file, np.arange(1000))
        with draft.open("test.tar") as file, tarfile.open(fileobj=file, mode="w|") as archive:
            archive.add(__file__, "member")
    with client.open(dataset) as version, tarfile.open(fileobj=version.open("test.tar")) as archive:
        assert torch.load(version.open("tensor.pt")).equal(torch.arange(1000))
        assert np.array_equal(np.load(version.open("array.npy")), np.arange(1000))
        assert archive.getnames() == ["member"]


def test_read_ahead_on_many_files_does_not_grow_the_reader(publish_objects, start_process):
    content = make_bytes(2 * MIB)
    version = publish_objects({str(index): content for index in range(200)})
    script = """
import psutil, sys, tidepool
version = tidepool.open(sys.argv[1])
files = [version.open(key) for key in version.list_keys()]
for _ in range(16):
    assert all(len(file.read(64 << 10)) == 64 << 10 for file in files)
    memory = psutil.Process().memory_info()
    print(memory.rss - memory.shared)
"""
    process = start_process(sys.executable, "-c", script, version.dataset)
    assert max(map(int, process.stdout)) < 128 * MIB
    assert process.wait() == 0

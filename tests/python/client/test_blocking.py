"""Calls that cannot complete because the source tier or the metadata service is down."""

import contextlib
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

import tidepool
from tests.support.cluster import wait_until
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(MIB)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(host_count=1)


@pytest.fixture
def source(cluster):
    yield cluster.processes["source"]
    cluster.processes["source"].resume()


@pytest.fixture
def blocked_version(publish_objects, source):
    version = publish_objects({"data": CONTENT})
    source.pause()
    return version


def test_timeout_raises_a_retryable_error(blocked_version):
    with pytest.raises(tidepool.DeadlineExceededError) as raised:
        blocked_version.read("data", timeout=0.1)
    assert raised.value.is_retryable


def test_read_many_applies_its_timeout(blocked_version, source):
    ranges = [("data", offset, 100) for offset in range(0, len(CONTENT), 50_000)]
    with pytest.raises(tidepool.DeadlineExceededError):
        blocked_version.read_many(ranges, timeout=0.1)
    source.resume()
    expected = [CONTENT[offset : offset + length] for _, offset, length in ranges]
    assert blocked_version.read_many(ranges) == expected


def test_blocked_read_releases_the_gil(blocked_version, source):
    with ThreadPoolExecutor() as executor:
        read = executor.submit(blocked_version.read, "data")
        with pytest.raises(TimeoutError):
            read.result(timeout=0.2)
        source.resume()
        assert read.result() == CONTENT


@pytest.mark.parametrize("is_held_by_read", [False, True])
def test_dropping_a_version_during_a_metadata_outage_releases_the_gil(
    cluster, dataset, is_held_by_read
):
    cluster.publish(dataset, {"data": CONTENT})
    holders = [tidepool.open(dataset, config=cluster.client_config)]
    if is_held_by_read:
        holders.append(holders.pop().start_read("data"))

    def drop_version():
        start_time = time.monotonic()
        holders.clear()
        return start_time, time.monotonic()

    wake_times = []
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        for process in cluster.get_processes("meta"):
            process.pause()
            stack.callback(process.resume)
        drop = executor.submit(drop_version)
        while not drop.done():
            time.sleep(0.01)
            wake_times.append(time.monotonic())
    start_time, end_time = drop.result()
    assert any(start_time + 0.2 < wake_time < end_time - 0.2 for wake_time in wake_times)


@pytest.mark.parametrize("uses_node", [True, False])
def test_close_does_not_wait_for_the_end_of_a_metadata_outage(
    cluster, dataset, tmp_path, capfd, uses_node
):
    cluster.publish(dataset, {"data": CONTENT})
    lines = cluster.client_config.read_text().splitlines()
    config = tmp_path / "client.toml"
    config.write_text(
        'metadata_timeout = "1h"\n'
        + "\n".join(line for line in lines if uses_node or not line.startswith("node_"))
    )
    version = tidepool.open(dataset, config=config)

    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        for process in cluster.get_processes("meta"):
            process.pause()
            stack.callback(process.resume)
        executor.submit(version.close).result(timeout=60)

    assert "the metadata service has not confirmed" in capfd.readouterr().err
    with pytest.raises(tidepool.CancelledError):
        version.read("data")
    cluster.wait_for_pin_count(dataset, 0)


@pytest.mark.parametrize("is_background", [False, True])
def test_ctrl_c_cancels_a_read(blocked_version, source, is_background):
    buffer = bytearray(MIB)
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.2, signal.raise_signal, [signal.SIGINT]).start()
        if is_background:
            blocked_version.start_read_into("data", buffer).wait()
        else:
            blocked_version.read_into("data", buffer)
    signal.signal(signal.SIGINT, previous_handler)
    source.resume()
    assert blocked_version.read("data") == CONTENT
    assert not any(buffer)


def read_into_bytes(read_into):
    buffer = bytearray(16 * MIB)
    return buffer[: read_into(buffer)]


@pytest.mark.parametrize(
    "read_rest",
    [
        pytest.param(lambda file: file.read(), id="read_all"),
        pytest.param(lambda file: file.read(16 * MIB), id="read"),
        pytest.param(lambda file: read_into_bytes(file.readinto), id="readinto"),
        pytest.param(lambda file: read_into_bytes(file.readinto1), id="readinto1"),
        pytest.param(lambda file: b"".join(file.readlines()), id="readlines"),
        pytest.param(next, id="next"),
    ],
)
def test_interrupted_file_read_keeps_its_position(publish_objects, source, read_rest):
    content = make_bytes(16 * MIB).replace(b"\n", b" ")
    with publish_objects({"data": content}).open("data") as file:
        assert file.read(8) == content[:8]
        source.pause()
        previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.2, signal.raise_signal, [signal.SIGINT]).start()
            read_rest(file)
        signal.signal(signal.SIGINT, previous_handler)
        source.resume()
        assert file.tell() == 8
        assert read_rest(file) == content[8:]


def test_interpreter_exits_while_daemon_threads_read(blocked_version, start_process):
    script = """
import contextlib, sys, threading, time, tidepool
version = tidepool.open(sys.argv[1])
def read_forever(timeout):
    while True:
        with contextlib.suppress(tidepool.DeadlineExceededError):
            version.read("data", timeout=timeout)
for timeout in (None, 0, 0.001):
    threading.Thread(target=read_forever, args=[timeout], daemon=True).start()
time.sleep(0.2)
"""
    assert start_process(sys.executable, "-c", script, blocked_version.dataset).wait() == 0


def test_leaving_a_draft_waits_for_durability(client, dataset, source):
    draft = client.publish(dataset)
    source.pause()

    def write_object():
        with draft, draft.open("data") as file:
            file.write(CONTENT)

    with ThreadPoolExecutor() as executor:
        write = executor.submit(write_object)
        with pytest.raises(TimeoutError):
            write.result(timeout=0.5)
        source.resume()
        write.result()
    source.kill()
    source.start()
    assert client.open(dataset).read("data") == CONTENT


def test_stream_prefetches_announced_objects(publish_objects, source):
    objects = {f"shard-{index}": make_bytes(MIB, index) for index in range(6)}
    version = publish_objects(objects)
    metric = "tidepool_source_server_read_bytes_total"
    initial_bytes = source.get_metric(metric)
    stream = version.stream(objects, concurrency=1, prefetch_count=4)
    first_shard = next(stream)
    wait_until(lambda: source.get_metric(metric) >= initial_bytes + 6 * MIB)
    assert [first_shard, *stream] == list(objects.values())


def test_outage_is_not_reported_as_a_missing_file(start_cluster):
    cluster = start_cluster("--set", "client.metadata_timeout=200ms", host_count=1)
    cluster.stop("--only", "meta")
    file_system = fsspec.filesystem("tidepool", config=cluster.client_config)
    for method in (file_system.exists, file_system.isfile, file_system.isdir, file_system.find):
        with pytest.raises(tidepool.RetryableError):
            method("tokens/data")

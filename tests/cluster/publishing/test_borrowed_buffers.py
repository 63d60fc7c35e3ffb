"""`write_many` and `write_parts` read the caller's memory once, for each kind of source."""

import itertools
import mmap
import signal
import threading

import numpy as np
import pytest

import tidepool
from tests.support.trees import MIB, make_bytes


@pytest.fixture(scope="module", params=["server", "directory", "s3"])
def any_cluster(request, start_shared_cluster, tmp_path_factory):
    options, environment = ["--secure", "--set=client.source.retry_timeout=1s"], {}
    if request.param == "directory":
        options.append(f"--source={tmp_path_factory.mktemp('source')}")
    elif request.param == "s3":
        minio = request.getfixturevalue("minio")
        options.append(f"--source=s3://{minio.create_bucket()}")
        environment = minio.environment
    cluster = start_shared_cluster(*options, host_count=2, environment=environment)
    with pytest.MonkeyPatch.context() as patch:
        for name, value in environment.items():
            patch.setenv(name, value)
        yield cluster


def test_parts_of_any_sizes_form_their_objects(any_cluster, dataset):
    content = make_bytes(90 * MIB + 5)
    memory = memoryview(bytearray(content))
    offsets = [0, 0, 70, 3 * MIB, 20 * MIB + 1, 20 * MIB + 2, 68 * MIB, len(content)]
    parts = [memory[begin:end] for begin, end in itertools.pairwise(offsets)]
    client = tidepool.Client(any_cluster.client_config)
    with client.publish(dataset, is_checkpoint=True) as draft:
        objects = {"parts": parts, "whole": memory[: 32 * MIB], "small": parts[:3], "empty": []}
        draft.write_many(objects)
        with draft.open("stream") as file:
            file.write(b"first")
            assert file.write_parts(parts[:4]) == offsets[4]
            memory[: offsets[4]] = bytes(offsets[4])
            file.write_parts(parts[4:])
            memory[:] = bytes(len(memory))
            file.write(b"last")
    expected = {
        "parts": content,
        "whole": content[: 32 * MIB],
        "small": content[: 3 * MIB],
        "empty": b"",
        "stream": b"first" + content + b"last",
    }
    any_cluster.run("verify", dataset)
    with client.open(dataset) as version:
        assert [key for key in expected if version.read(key) != expected[key]] == []
        assert version.stat("parts").checksum != version.stat("stream").checksum


def test_buffer_that_changes_during_its_upload_gives_a_readable_object(any_cluster, dataset):
    """A byte that changes and changes back passes a comparison of a first and a last read."""
    memory, is_done = np.zeros(5 * MIB, np.uint8), threading.Event()

    def change_memory():
        while not is_done.is_set():
            np.invert(memory[MIB : MIB + 4096], out=memory[MIB : MIB + 4096])

    thread = threading.Thread(target=change_memory)
    thread.start()
    try:
        with tidepool.Client(any_cluster.client_config).publish(dataset) as draft:
            draft.write_many({f"object-{index}": memory for index in range(8)})
    finally:
        is_done.set()
        thread.join()
    assert len(any_cluster.run_json("ls", dataset)) == 8
    any_cluster.run("verify", dataset)


def test_paused_server_does_not_keep_the_memory(start_cluster, dataset, request):
    # A shell starts background commands with SIGINT ignored.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, previous_handler))
    cluster = start_cluster("--set=source.limits.write_rate=50MiB/s", host_count=2)
    with tidepool.Client(cluster.client_config).publish(dataset, is_checkpoint=True) as draft:
        cluster.processes["host-1"].pause()
        with mmap.mmap(-1, 64 * MIB) as memory:
            draft.write_many({"stored": memory})
        cluster.processes["host-1"].resume()

        def pause_then_interrupt():
            cluster.processes["source"].pause()
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

        threading.Timer(0.5, pause_then_interrupt).start()
        with mmap.mmap(-1, 1024 * MIB) as memory, pytest.raises(KeyboardInterrupt):
            draft.write_many({"interrupted": memory})
        cluster.processes["source"].resume()
    assert [entry["key"] for entry in cluster.run_json("ls", dataset)] == ["stored"]
    cluster.run("verify", dataset)

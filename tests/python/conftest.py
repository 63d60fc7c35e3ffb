import gc
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import fsspec
import pytest

import tidepool

RANK_STARTUP_DIRECTORY = Path(__file__).with_name("rank_startup")


@pytest.fixture(autouse=True, scope="module")
def collect_earlier_garbage():
    """A forked worker crashes if it collects a Gloo group or a TCPStore of an earlier test."""
    gc.collect()


@pytest.fixture(autouse=True)
def client(cluster, monkeypatch):
    """The client of `cluster`, which is also the default of this process and its children."""
    monkeypatch.setenv("TIDEPOOL_CONFIG", str(cluster.client_config))
    return tidepool.connect()


@pytest.fixture
def file_system():
    return fsspec.filesystem("tidepool")


@pytest.fixture
def publish_objects(client, dataset):
    """A function that publishes a mapping of keys to buffers to `dataset` and opens it."""

    def publish_and_open(objects):
        with client.publish(dataset) as draft:
            for key, content in objects.items():
                draft.write(key, content)
        return client.open(draft.published.path)

    return publish_and_open


@pytest.fixture
def start_process():
    """A function that starts a command with text pipes. Its process group ends with the test."""
    processes = []

    def start_command(*command, environment=None):
        process = subprocess.Popen(
            list(map(str, command)),
            env=os.environ | (environment or {}),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,
        )
        processes.append(process)
        return process

    yield start_command
    for process in processes:
        with process:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)


@pytest.fixture
def start_ranks(start_process):
    """A function that starts one process a rank, with the environment that torchrun provides."""
    from torch.distributed import TCPStore  # Imported here because it takes seconds.

    stores = []

    def start_job(world_size, script, *arguments):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            host, port = listener.getsockname()
            stores.append(TCPStore(host, port, is_master=True, master_listen_fd=listener.detach()))
        environment = {
            "MASTER_ADDR": host,
            "MASTER_PORT": str(port),
            "WORLD_SIZE": str(world_size),
            "TORCHELASTIC_USE_AGENT_STORE": "True",
            "LOCAL_WORLD_SIZE": str(world_size),
            "GROUP_RANK": "0",
            "GLOO_SOCKET_IFNAME": "lo",
            "OMP_NUM_THREADS": "1",
            "PYTHONPATH": f"{RANK_STARTUP_DIRECTORY}:{os.environ['PYTHONPATH']}",
        }
        return [
            start_process(
                sys.executable,
                script,
                *arguments,
                environment=environment | dict.fromkeys(("RANK", "LOCAL_RANK"), str(rank)),
            )
            for rank in range(world_size)
        ]

    return start_job


@pytest.fixture(scope="session")
def huggingface(tmp_path_factory):
    """The `datasets` module, offline and with a temporary cache directory."""
    os.environ.update(
        HF_HOME=str(tmp_path_factory.mktemp("huggingface")),
        HF_HUB_OFFLINE="1",
        HF_HUB_DISABLE_TELEMETRY="1",
        HF_UPDATE_DOWNLOAD_COUNTS="0",
    )
    import datasets  # Imported here because it reads these variables once.

    return datasets

"""Loads of cached checkpoints after the metadata nodes' lease on the source has ended."""

import subprocess
import sys

import pytest
import torch.distributed.checkpoint as dcp
from lightning.pytorch.plugins import TorchCheckpointIO

import tidepool
from tests.support.cluster import WITH_SHORT_LEASE, wait_until
from tests.support.etcd import start_without_elections
from tidepool.torch import CheckpointWriter

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")

LOADING_JOB = """
import torch.distributed.checkpoint as dcp
from lightning.pytorch.plugins import TorchCheckpointIO
from tidepool.torch import CheckpointReader, load_checkpoint

states = [{"step": 0} for _ in range(3)]
dcp.load(states[0], storage_reader=CheckpointReader("reader@1"))
dcp.load(states[1], storage_reader=CheckpointReader("pin", pin="job"))
load_checkpoint("function@1", states[2])
states.append(TorchCheckpointIO().load_checkpoint("tidepool://lightning@1/last.ckpt"))
assert states == [{"step": 7}] * 4, states
"""


def test_load_by_number_or_pin_needs_no_lease(start_cluster, monkeypatch, tmp_path):
    cluster = start_without_elections(start_cluster, WITH_SHORT_LEASE, host_count=1)
    host_config = cluster.get_client_config(0)
    monkeypatch.setenv("TIDEPOOL_CONFIG", str(host_config))
    for dataset in ("reader", "pin", "function"):
        dcp.save({"step": 7}, storage_writer=CheckpointWriter(dataset))
    TorchCheckpointIO().save_checkpoint({"step": 7}, "tidepool://lightning/last.ckpt")
    subprocess.run([sys.executable, "-c", LOADING_JOB], check=True)  # It fills the cache.
    settings = host_config.read_text().splitlines()
    other_settings = [line for line in settings if not line.startswith("metadata_timeout")]
    (config := tmp_path / "client.toml").write_text(
        "\n".join(['metadata_timeout = "10s"', *other_settings])
    )
    monkeypatch.setenv("TIDEPOOL_CONFIG", str(config))
    cluster.processes["source"].kill()

    def has_lease_ended():
        try:
            tidepool.connect().list_versions("reader")
        except tidepool.UnavailableError as error:
            return "source_lease" in str(error)
        return False

    wait_until(has_lease_ended)
    subprocess.run([sys.executable, "-c", LOADING_JOB], check=True)

"""Fixtures that start real clusters and a real S3 server."""

import contextlib
import os
import secrets

import pytest

from tests.support.cluster import Cluster
from tests.support.cluster_reaper import run_cluster_reaper
from tests.support.minio import run_minio

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


def destroy_cluster(cluster):
    try:
        cluster.destroy()
    finally:
        cluster.check_logs()


@pytest.fixture(scope="session", autouse=True)
def _destroy_abandoned_clusters(tmp_path_factory):
    with run_cluster_reaper(tmp_path_factory.getbasetemp()):
        yield


def yield_cluster_factory(tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def start(*arguments, host_count=3, memory="64MiB", flash="128MiB", environment=None):
            cluster = Cluster(tmp_path_factory.mktemp("cluster"), environment)
            stack.callback(destroy_cluster, cluster)
            cluster.start("--hosts", host_count, "--memory", memory, "--flash", flash, *arguments)
            return cluster

        yield start


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that starts a private cluster, with further arguments for `tidepool up`."""
    yield from yield_cluster_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def start_shared_cluster(tmp_path_factory):
    """Like start_cluster, for clusters that last until the module's last test."""
    yield from yield_cluster_factory(tmp_path_factory)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three hosts that tests share, and so must not disturb. It may import from any tmp_path."""
    with contextlib.contextmanager(yield_cluster_factory)(tmp_path_factory) as start:
        # The last snapshot of each test stays, and must not leave later tests without memory.
        settings = "--set=host.snapshot_memory=1GiB"
        yield start(settings, "--import-root", tmp_path_factory.getbasetemp())


@pytest.fixture(scope="module")
def secure_cluster(start_shared_cluster):
    """Like `cluster`, with two hosts and mutual TLS."""
    return start_shared_cluster("--secure", host_count=2)


@pytest.fixture
def dataset():
    """A dataset name that no other test uses. It is also a valid bucket name."""
    return f"dataset-{secrets.token_hex(6)}"


@pytest.fixture(scope="session")
def minio(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as server:
        yield server

"""Failover of a reader that reads an S3 source itself."""

import re
import threading
import time

import pytest

import tidepool
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import MIB


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a lost request looks like a slow one"
)
def test_a_lost_request_to_a_slow_store_is_repeated_within_the_failover_bound(
    start_cluster, minio, monkeypatch
):
    request_times, is_repeated = [], threading.Event()

    def delay_request(request):
        if request.command != "GET" or not re.search(r"/datasets/model/.*\.\d+$", request.path):
            return
        request_times.append(time.monotonic())
        if len(request_times) == 1:
            time.sleep(1)
        elif len(request_times) == 2:
            is_repeated.wait(3)
        else:
            is_repeated.set()

    with run_s3_proxy(minio, delay_request) as environment:
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("model", {"weights": bytes(MIB)})
        for node in cluster.get_processes("regional"):
            node.kill()
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        with tidepool.Client(cluster.client_config).open("model") as version:
            version.read("weights", 0, 64 * 1024)
            version.read("weights", MIB // 2, 64 * 1024)

    assert is_repeated.is_set()
    assert request_times[2] - request_times[1] < 1.1

"""Measures garbage collection and `pin list`, with a source latency like that of S3.

    ./dev build tidepool && ./dev exec python -m bench.collection

The garbage is empty files with blob names in the source server's directory. The pins are records of
lost hosts, written directly to etcd.
"""

import argparse
import base64
import contextlib
import itertools
import json
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tests.support.cluster
from tests.support.cluster import Cluster, send_http_request

S3_LATENCY = 'latency_median = "20ms"\nlatency_p99 = "100ms"'
SHARD_COUNT = 64
SCHEMA_PATH = Path(__file__).parents[1] / "src/control/control.fbs"
PLACEHOLDER_ID = "0" * 32 + "-000000"
# A metadata node considers no pin stale until it has served for absence_timeout.
STALE_DELAY_S = 15
PIN_DATASET_COUNT = 4
HOST_COUNT = 4096


@contextlib.contextmanager
def run_cluster() -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory)
        cluster.start("--hosts", 0, "--set=meta.gc_interval=0")
        try:
            yield cluster
        finally:
            cluster.stop()


def measure_collection(cluster: Cluster, blob_count: int) -> str:
    dataset = f"checkpoint-{blob_count}"
    cluster.set_source_limits("")
    cluster.publish(dataset, {"key": b"old"})
    blob = cluster.list_blobs(dataset)[0]  # DATASET/SHARD/ATTEMPT/UPLOADER-SEQUENCE.PART
    for shard in range(SHARD_COUNT):
        directory = blob.parents[2] / f"{shard:02x}" / blob.parent.name
        directory.mkdir(parents=True, exist_ok=True)
        for index in range(shard, blob_count, SHARD_COUNT):
            (directory / f"{blob.name[:16]}-{index + 10}.0").touch()
    cluster.publish(dataset, {"key": b"new"})
    cluster.run("delete", f"{dataset}@1")
    cluster.set_source_limits(S3_LATENCY)
    start_time = time.monotonic()
    report = cluster.run_json("gc")
    seconds = time.monotonic() - start_time
    if report["blob_count"] <= blob_count or cluster.run("cat", f"{dataset}/key").stdout != b"new":
        raise RuntimeError(f"the collection of {blob_count} blobs is wrong: {report}")
    return f"gc of {blob_count} blobs: {seconds:.2f} s, {blob_count / seconds:.0f} blobs/s"


def encode_pin_group(dataset: str, holder_count: int) -> bytes:
    holder = {"boot_id": "b" * 36, "pid_namespace": 1, "pid": 1, "start_time": 1, "open_id": 1}
    holders = [holder | {"index": index} for index in range(holder_count)]
    group = {"dataset": dataset, "id": PLACEHOLDER_ID, "version": 1, "host": "lost"}
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "group.json")
        path.write_text(json.dumps(group | {"holders": holders}))
        options = [
            "--binary",
            "--root-type",
            "tidepool.wire.PinGroup",
            "-I",
            str(SCHEMA_PATH.parents[1]),
        ]
        subprocess.run(["flatc", *options, "-o", directory, SCHEMA_PATH, path], check=True)
        return path.with_suffix(".bin").read_bytes()


def write_pin_groups(cluster: Cluster, dataset: str, group_count: int, holder_count: int) -> None:
    template = encode_pin_group(dataset, holder_count)

    def make_put(index: int) -> dict[str, str]:
        group_id = f"{index % HOST_COUNT:032x}-{index:06}".encode()
        key = f"tidepool/pins/{dataset}/".encode() + group_id
        fields = {"key": key, "value": template.replace(PLACEHOLDER_ID.encode(), group_id)}
        return {name: base64.b64encode(value).decode() for name, value in fields.items()}

    def write_groups(indexes: Iterable[int]) -> None:
        body = json.dumps({"success": [{"request_put": make_put(index)} for index in indexes]})
        address = cluster.processes["etcd-0"].address
        send_http_request(address, "/v3/kv/txn", method="POST", body=body)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(write_groups, itertools.batched(range(group_count), 128)))


def measure_pin_listing(cluster: Cluster, pin_count: int, holder_count: int) -> str:
    for index in range(PIN_DATASET_COUNT):
        cluster.publish(f"tokens-{index}", {"key": b"value"})
        group_count = pin_count // holder_count // PIN_DATASET_COUNT
        write_pin_groups(cluster, f"tokens-{index}", group_count, holder_count)
    time.sleep(STALE_DELAY_S)
    start_time = time.monotonic()
    output = cluster.run("pin", "list").stdout
    seconds = time.monotonic() - start_time
    if len(output.splitlines()) != pin_count + 1:
        raise RuntimeError(f"expected {pin_count} pins, got {len(output.splitlines()) - 1}")
    stale_count = output.count(b" stale ")
    return f"list of {pin_count} pins by {holder_count}, {stale_count} stale: {seconds:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blob-counts", type=int, nargs="*", default=[229_376])
    parser.add_argument("--pin-count", type=int, default=131_072)
    parser.add_argument("--group-sizes", type=int, nargs="*", default=[8, 1])
    arguments = parser.parse_args()
    tests.support.cluster.COMMAND_TIMEOUT_S = 1800
    for blob_count in arguments.blob_counts:
        with run_cluster() as cluster:
            print(measure_collection(cluster, blob_count), flush=True)
    for holder_count in arguments.group_sizes:
        with run_cluster() as cluster:
            print(measure_pin_listing(cluster, arguments.pin_count, holder_count), flush=True)


if __name__ == "__main__":
    main()

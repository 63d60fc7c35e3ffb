"""A metadata node's lease on the source, and the recovery that waits for it."""

import time
from urllib.parse import parse_qs, urlsplit

import pytest

import tidepool
from tests.support.cluster import WITH_SHORT_LEASE, wait_until
from tests.support.etcd import find_leader, start_without_elections
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import MIB, make_bytes

SHORT_TIMEOUT = "--set=client.metadata_timeout=3s"


@pytest.mark.parametrize("is_paused", [False, True])
def test_isolated_cluster_serves_no_stale_latest_after_a_takeover(start_cluster, is_paused):
    old = start_cluster("--set=meta.source_lease=15s", SHORT_TIMEOUT, host_count=0)
    old.publish("tokens", {"shard": b"1"})
    directory = old.processes["source"].directory / "data"
    new = start_cluster("--only", "etcd", f"--set=source.directory={directory}", host_count=0)
    paused_processes = old.get_processes("meta") if is_paused else []
    for process in paused_processes:
        process.pause()
    old.processes["source"].stop()
    new.start()

    assert "16.5 s" in new.run("recover").stderr
    new.publish("tokens", {"shard": b"2"})

    for process in paused_processes:
        process.resume()
    with pytest.raises(tidepool.UnavailableError, match="source_lease"):
        tidepool.Client(old.client_config).list_versions("tokens")


def test_outage_of_the_source_stops_only_latest_and_listings(start_cluster):
    cluster = start_without_elections(start_cluster, WITH_SHORT_LEASE, SHORT_TIMEOUT, host_count=1)
    cluster.publish("tokens", {"shard": b"1"})
    client = tidepool.Client(cluster.get_client_config(0))
    client.open("tokens", pin="run").close()
    for node in cluster.get_processes("meta"):  # Each compares the dataset with the source once.
        config = node.directory / "client.toml"
        config.write_text(f"metadata = ['{node.address}']")
        cluster.run("ls", "tokens", "--versions", "--config", config)
    cluster.processes["source"].pause()

    wait_until(lambda: "source_lease" in cluster.run("ls", exit_code=None).stderr)

    with pytest.raises(tidepool.TidepoolError) as failure:
        client.open("tokens")
    assert failure.value.is_retryable
    assert client.open("tokens@1").number == client.open("tokens", pin="run").number == 1
    cluster.processes["source"].resume()
    assert client.open("tokens").number == 1


def saturate_source(cluster):
    """Publishes tokens@1, and returns reads of it that occupy every request slot."""
    keys = [f"shard-{index}" for index in range(8)]
    cluster.publish("tokens", {key: key.encode() + make_bytes(8 * MIB) for key in keys})
    # One job gets only half of the slots, and each named pin is a job of its own.
    versions = [tidepool.Client(cluster.client_config).open("tokens", pin=key) for key in keys]
    for version, key in zip(versions, keys, strict=True):
        version.read(key, 0, 1)
    cluster.set_source_limits('max_pending_requests = 4\nread_rate = "16KiB"')
    reads = [version.start_read(key) for version, key in zip(versions, keys, strict=True)]
    source = cluster.processes["source"]
    wait_until(lambda: source.get_metric("tidepool_source_server_pending_requests") >= 4)
    return reads


def test_saturated_source_renews_the_lease(start_cluster):
    cluster = start_cluster(WITH_SHORT_LEASE, SHORT_TIMEOUT, host_count=0)
    reads = saturate_source(cluster)

    end_time = time.monotonic() + 8
    while time.monotonic() < end_time:
        assert cluster.list_versions("tokens") == [1]

    assert not any(read.is_done() for read in reads)
    cluster.set_source_limits("")


def test_saturated_source_serves_opens_and_listings_after_an_election(start_cluster):
    cluster = start_cluster(WITH_SHORT_LEASE, host_count=0)
    reads = saturate_source(cluster)

    wait_until(lambda: find_leader(cluster)).kill()
    wait_until(lambda: find_leader(cluster))

    for node in cluster.get_processes("meta"):
        config = node.directory / "client.toml"
        config.write_text(f"metadata = ['{node.address}']")
        client = tidepool.Client(config)
        assert client.open("tokens").number == 1
        assert len(client.list_versions("tokens")) == 1
    assert not any(read.is_done() for read in reads)
    cluster.set_source_limits("")


def test_roster_polls_skip_the_deleted_rosters(start_cluster, minio):
    """A versioned bucket would scan their delete markers."""
    start_numbers = []

    def record_listing(request):
        query = parse_qs(urlsplit(request.path).query)
        if query.get("prefix") == ["control/roster/"]:
            start_numbers.append(int(query.get("start-after", ["0"])[0].rpartition("/")[2]))

    with run_s3_proxy(minio, record_listing) as environment:
        bucket = create_public_bucket(minio)
        cluster = start_cluster("--source", f"s3://{bucket}", host_count=0, environment=environment)
        cluster.publish("tokens", {"shard": b"1"})
        for _ in range(20):  # Each open without a node writes a roster.
            cluster.run("cat", "tokens/shard")

        wait_until(lambda: min(start_numbers[-4:]) >= 12)
        listing = minio.make_client().list_objects_v2(Bucket=bucket, Prefix="control/roster/")
        assert listing["KeyCount"] < 12

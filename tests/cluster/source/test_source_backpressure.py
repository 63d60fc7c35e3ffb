"""Reads and publishes of a real cluster while its source refuses requests or is stopped."""

import contextlib
import socket

import pytest

import tidepool
from tests.support.cluster import wait_until
from tests.support.etcd import start_without_elections
from tests.support.minio import ACCESS_KEY, SECRET_KEY
from tests.support.trees import KIB, MIB, make_bytes, write_tree

CONTENT = make_bytes(12 * MIB)


def test_refusals_delay_reads_and_fail_publishes_retryably(start_cluster, tmp_path):
    cluster = start_without_elections(start_cluster, "--set", 'client.source.retry_timeout="1s"')
    cluster.publish("tokens", {"shard": CONTENT})
    cluster.set_source_limits("error_fraction = 1")
    reader = cluster.spawn("cat", "tokens/shard")
    tree = write_tree(tmp_path, {"weights": CONTENT})
    assert "error_fraction" in cluster.run("publish", "model", tree, exit_code=75).stderr
    assert reader.poll() is None

    cluster.set_source_limits("error_fraction = 0.3")
    assert reader.communicate()[0] == CONTENT
    cluster.set_source_limits("")
    assert cluster.run_json("publish", "model", tree)["version"] == 1


@pytest.mark.parametrize(("interrupt", "restore"), [("kill", "start"), ("pause", "resume")])
def test_a_read_waits_for_a_stopped_source(start_cluster, interrupt, restore):
    cluster = start_without_elections(start_cluster)
    cluster.publish("tokens", {"shard": CONTENT})
    source = cluster.processes["source"]
    getattr(source, interrupt)()
    reader = cluster.spawn("cat", "tokens/shard")
    assert any(b"retrying source requests" in line for line in reader.stderr)
    getattr(source, restore)()
    assert reader.communicate()[0] == CONTENT


@pytest.mark.parametrize(("interrupt", "restore"), [("kill", "start"), ("pause", "resume")])
def test_reads_that_wait_for_a_stopped_source_do_not_block_cached_reads_of_their_version(
    start_cluster, interrupt, restore
):
    cluster = start_cluster()
    uncached_content = make_bytes(48 * MIB)[::-1]  # Exceeds the job's initial read window.
    cluster.publish("tokens", {"cached": CONTENT, "uncached": uncached_content})
    source = cluster.processes["source"]
    with tidepool.Client(cluster.get_client_config(0)).open("tokens") as version:
        version.warm("cached")
        assert version.count_cached_bytes("cached") == len(CONTENT)
        assert version.count_cached_bytes("uncached") == 0  # Also loads the checksum tables.
        getattr(source, interrupt)()
        waiting_read = version.start_read("uncached")
        cached_content = version.read("cached", timeout=30)
        assert not waiting_read.is_done()
        getattr(source, restore)()
        assert cached_content == CONTENT
        assert waiting_read.wait() == uncached_content


@pytest.mark.parametrize(
    ("uncached_size", "range_size"),
    [
        (MIB, MIB),
        # A version prefetches 64 ranges at a time, and each expires after 3 s. The cached object
        # therefore gets no slot, not even briefly, for 480 s.
        pytest.param(
            80 * MIB,
            8 * KIB,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="earlier prefetches hold every slot",
            ),
        ),
    ],
)
def test_prefetches_that_wait_for_a_stopped_source_do_not_block_cached_ones(
    start_cluster, uncached_size, range_size
):
    cluster = start_cluster()
    cluster.publish("tokens", {"cached": CONTENT, "uncached": make_bytes(uncached_size)[::-1]})
    hosts = cluster.get_processes("host")

    def count_sent_bytes():
        return sum(host.get_metric("tidepool_peer_sent_bytes_total") for host in hosts)

    with tidepool.Client(cluster.get_client_config(0)).open("tokens") as version:
        version.warm("cached")
        assert version.count_cached_bytes("cached") == len(CONTENT)
        assert version.count_cached_bytes("uncached") == 0  # Also loads the checksum tables.
        initial_count = count_sent_bytes()
        cluster.processes["source"].kill()
        ranges = [
            ("uncached", offset, range_size) for offset in range(0, uncached_size, range_size)
        ]
        version.prefetch([*ranges, "cached"], needed_in=0)
        with contextlib.suppress(AssertionError):
            wait_until(lambda: count_sent_bytes() > initial_count, timeout_s=20)
        prefetched_size = count_sent_bytes() - initial_count
        assert version.read("cached", timeout=30) == CONTENT
    if prefetched_size == 0:
        pytest.fail("no peer sent a block of the cached object in 20 s")


def test_a_reader_keeps_its_handshake_with_a_paused_source(start_cluster):
    cluster = start_without_elections(start_cluster, "--secure")
    cluster.publish("tokens", {"shard": CONTENT})
    source = cluster.processes["source"]
    source.pause()
    reader = cluster.spawn("cat", "tokens/shard")
    # The reader's requests have now timed out once.
    assert any(b"retrying source requests" in line for line in reader.stderr)
    source.resume()
    assert reader.communicate()[0] == CONTENT
    assert source.get_metric("tidepool_failed_handshakes_total") == 0


def test_silent_connections_do_not_block_other_handshakes(start_cluster):
    cluster = start_cluster("--secure")
    source = cluster.processes["source"]
    host, port = source.address.rsplit(":", 1)
    with contextlib.ExitStack() as connections:
        for _ in range(500):
            connections.enter_context(socket.create_connection((host, port)))
        cluster.publish("tokens", {"shard": CONTENT})
        assert cluster.run("cat", "tokens/shard").stdout == CONTENT
        assert source.get_metric("tidepool_open_connections") > 500


def test_s3_credentials_are_reloaded_after_a_refusal(start_cluster, minio, tmp_path):
    credentials_file = tmp_path / "credentials"

    def write_credentials(secret):
        credentials_file.write_text(
            f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {secret}\n"
        )

    write_credentials(SECRET_KEY)
    environment = {
        "AWS_ENDPOINT_URL": minio.endpoint,
        "AWS_SHARED_CREDENTIALS_FILE": str(credentials_file),
    }
    url = f"s3://{minio.create_bucket()}/a prefix+ü"
    cluster = start_cluster("--source", url, host_count=1, environment=environment)
    cluster.publish("tokens", {"shard": CONTENT})

    write_credentials("revoked")
    assert "SignatureDoesNotMatch" in cluster.run("cat", "tokens/shard", exit_code=None).stderr
    write_credentials(SECRET_KEY)

    def read_and_count_node_bytes():
        assert cluster.run("cat", "tokens/shard").stdout == CONTENT
        nodes = cluster.get_processes("host", "regional")
        return sum(node.get_metric("tidepool_source_received_bytes_total") for node in nodes)

    # The nodes, which had cached the revoked key, fetch the object themselves.
    wait_until(lambda: read_and_count_node_bytes() >= len(CONTENT))

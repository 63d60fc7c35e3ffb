"""Damaged TLS records, and addresses in `metadata` that refuse a client."""

import contextlib
import re
import socket
import socketserver
import ssl
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from tests.support.cluster import wait_until
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy, serve_in_background
from tests.support.trees import MIB, make_bytes

RECORD_LENGTH_INDEX = 3
RECORD_BODY_INDEX = 20


class DamagingProxy(socketserver.ThreadingTCPServer):
    """Forwards TLS records. Flips a bit at `byte_index` of a reply if `should_damage(record)`."""

    daemon_threads = True

    def __init__(self, upstream_address, should_damage, byte_index):
        super().__init__((upstream_address.split(":")[0], 0), None)
        self.upstream_address = upstream_address
        self.should_damage = should_damage
        self.byte_index = byte_index

    def finish_request(self, client, _):
        host, port = self.upstream_address.split(":")
        with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as server:
            threading.Thread(
                target=self.forward_requests, args=(client, server), daemon=True
            ).start()
            with server.makefile("rb") as replies:
                while header := replies.read(5):
                    record = bytearray(header + replies.read(int.from_bytes(header[3:])))
                    if self.should_damage(record):
                        record[self.byte_index] ^= 0x80
                    client.sendall(record)

    def forward_requests(self, client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                server.sendall(data)
            server.shutdown(socket.SHUT_RDWR)


def test_damaged_record_header_fails_no_read(start_cluster):
    cluster = start_cluster("--secure", host_count=0)
    content = make_bytes(MIB)
    cluster.publish("tokens", {"shard": content})
    cluster.stop("--only", "regional")
    is_damaged = threading.Event()

    def should_damage(record):
        if len(record) < 8000 or is_damaged.is_set():
            return False
        is_damaged.set()
        return True

    proxy = DamagingProxy(cluster.processes["source"].address, should_damage, RECORD_LENGTH_INDEX)
    with serve_in_background(proxy) as address:
        with cluster.client_config.open("a") as config:
            config.write(f"\n[source]\nendpoints = ['{address}']\n")
        assert cluster.run("cat", "tokens/shard").stdout == content
    assert is_damaged.is_set()


def connect_publisher(cluster, addresses):
    text = cluster.client_config.read_text().replace("/admin.", "/publisher.")
    config = cluster.directory / "publisher.toml"
    settings = f"metadata = {addresses}\nmetadata_timeout = '10s'"
    config.write_text(re.sub(r"metadata = \[.*?\]", settings, text, flags=re.DOTALL))
    return tidepool.Client(config)


@pytest.mark.parametrize("refusal", ["connection", "grant"])
def test_refused_retry_of_an_effective_commit_is_no_final_error(start_cluster, refusal):
    cluster = start_cluster("--secure", host_count=0)
    first_server, refusing_server = cluster.get_processes("meta")
    if refusal == "grant":
        with refusing_server.config_file.open("a") as config:
            config.write("\n[[grants]]\nprefix = 'model'\nadmin = ['other']\n")
        refusing_server.restart()
    else:
        refusing_server = cluster.get_processes("regional")[0]
    is_committing = threading.Event()
    draft_name = "step-" + "1" * 200  # The commit's reply is longer than a ping's.

    def should_damage(record):
        if len(record) < len(draft_name) or not is_committing.is_set():
            return False
        is_committing.clear()
        proxy.upstream_address = refusing_server.address
        return True

    proxy = DamagingProxy(first_server.address, should_damage, RECORD_BODY_INDEX)
    with serve_in_background(proxy) as address:
        draft = connect_publisher(cluster, [address]).publish("model", draft=draft_name)
        draft.write("weights", b"1")
        draft.finish()
        is_committing.set()
        with pytest.raises(tidepool.TidepoolError) as failure:
            draft.commit()

    assert len(cluster.list_versions("model")) == 1
    assert failure.value.is_retryable, failure.value


def expire_certificate(cluster, server, identity="meta"):
    validity = "-not_before 20200101000000Z -not_after 20200102000000Z"
    command = (
        f"openssl x509 -in {identity}.crt -CA ca.crt -CAkey ca.key {validity} -out expired.crt"
    )
    subprocess.run(command.split(), cwd=cluster.credentials, check=True)
    server.stop()
    config = server.config_file
    config.write_text(config.read_text().replace(f"/{identity}.crt", "/expired.crt"))
    server.start(wait=False)


@pytest.mark.parametrize("mistake", ["expired certificate", "cache node", "plaintext cache node"])
def test_client_leaves_a_refusing_address(start_cluster, mistake):
    cluster = start_cluster(*[] if "plaintext" in mistake else ["--secure"], host_count=0)
    cluster.publish("tokens", {"shard": b"1"})
    healthy_server, other_server = cluster.get_processes("meta")
    addresses = [healthy_server.address, other_server.address]
    if mistake == "expired certificate":
        expire_certificate(cluster, other_server)
    else:
        addresses.append(cluster.get_processes("regional")[0].address)
    client = connect_publisher(cluster, addresses)
    client.list_versions("tokens")
    if mistake != "expired certificate":
        other_server.stop()

    healthy_server.stop()
    with pytest.raises(tidepool.TidepoolError):
        client.list_versions("tokens")
    healthy_server.start()

    assert len(client.list_versions("tokens")) == 1


def test_client_bypasses_a_node_with_an_expired_certificate(start_cluster):
    cluster = start_cluster("--secure", host_count=1)
    cluster.publish("tokens", {"shard": b"1"})
    running_client = tidepool.Client(cluster.get_client_config(0))
    running_client.open("tokens").close()
    expire_certificate(cluster, cluster.processes["host-0"], "node")
    wait_until(lambda: b"expired" in cluster.run("doctor", exit_code=None).stdout)

    for client in (running_client, tidepool.Client(cluster.get_client_config(0))):
        with client.open("tokens", pin="run") as version:
            assert version.read("shard") == b"1"


def test_refusal_is_final_while_the_other_server_is_down(start_cluster):
    cluster = start_cluster("--secure", host_count=0)
    cluster.publish("tokens", {"shard": b"1"})
    refusing_server, stopped_server = cluster.get_processes("meta")
    client = tidepool.Client(cluster.client_config)
    client.list_versions("tokens")
    stopped_server.stop()
    expire_certificate(cluster, refusing_server)

    def is_refused():
        with pytest.raises(tidepool.TidepoolError) as failure:
            client.list_versions("tokens")
        return isinstance(failure.value, tidepool.PermissionDeniedError)

    wait_until(is_refused)


def test_refused_retry_of_an_effective_deletion_is_no_final_error(start_cluster, minio):
    is_deleting, is_writing, may_write = (threading.Event() for _ in range(3))

    def delay_record(request):
        if is_deleting.is_set() and request.command == "PUT" and "/versions/" in request.path:
            is_writing.set()
            may_write.wait(timeout=60)

    with run_s3_proxy(minio, delay_record) as environment, ThreadPoolExecutor() as executor:
        source = f"s3://{create_public_bucket(minio)}"
        options = {"host_count": 0, "environment": environment}
        cluster = start_cluster("--secure", "--source", source, **options)
        config = cluster.directory / "publisher.toml"
        config.write_text(cluster.client_config.read_text().replace("/admin.", "/publisher."))
        for content in (b"1", b"2"):
            cluster.publish("model", {"weights": content}, "--config", config)
        first_server, refusing_server = cluster.get_processes("meta")
        refusing_server.stop()
        client = tidepool.Client(config)
        client.list_versions("model")
        with refusing_server.config_file.open("a") as file:
            file.write("\n[[grants]]\nprefix = 'model'\nread = ['*']\nadmin = ['other']\n")
        refusing_server.start()

        is_deleting.set()
        deletion = executor.submit(client.delete_version, "model@1")
        assert is_writing.wait(timeout=60)
        first_server.kill()
        may_write.set()
        error = deletion.exception()
        cluster.run("gc")
        wait_until(lambda: cluster.list_versions("model") == [2])

    assert error is None or error.is_retryable, error


class RefusingProxy(socketserver.ThreadingTCPServer):
    """Forwards until `is_refusing`. Then it refuses every client certificate. The first refusal
    arrives as a reset after the client's handshake, as when the reset overtakes the alert."""

    daemon_threads = True

    def __init__(self, upstream_address, credentials):
        super().__init__((upstream_address.split(":")[0], 0), None)
        self.upstream_address = upstream_address
        self.is_refusing = False
        self.clients = []
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.context.load_cert_chain(credentials / "meta.crt", credentials / "meta.key")

    def finish_request(self, client, _):
        with contextlib.suppress(OSError):
            if self.is_refusing:
                self.refuse_client(client)
                return
            self.clients.append(client)
            host, port = self.upstream_address.split(":")
            with socket.create_connection((host, int(port))) as server:
                threading.Thread(target=self.copy_bytes, args=(server, client), daemon=True).start()
                self.copy_bytes(client, server)

    def copy_bytes(self, sender, receiver):
        with contextlib.suppress(OSError):
            while data := sender.recv(65536):
                receiver.sendall(data)

    def refuse_client(self, client):
        with self.context.wrap_socket(client.dup(), server_side=True) as stream:
            self.context.verify_mode = ssl.CERT_REQUIRED  # The context trusts no authority.
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            stream.recv(1)
        client.close()


def test_reset_before_a_refusal_does_not_delay_a_listing(start_cluster):
    cluster = start_cluster("--secure", host_count=0)
    cluster.publish("tokens", {"shard": b"1"})
    proxy = RefusingProxy(cluster.processes["meta-0"].address, cluster.credentials)
    with serve_in_background(proxy) as address:
        config = cluster.directory / "proxy.toml"
        settings = f"metadata = ['{address}']\nmetadata_timeout = '5s'"
        config.write_text(
            re.sub(r"metadata = \[.*?\]", settings, cluster.client_config.read_text())
        )
        client = tidepool.Client(config)
        client.list_versions("tokens")
        proxy.is_refusing = True
        for connection in proxy.clients:
            connection.shutdown(socket.SHUT_RDWR)

        with pytest.raises(tidepool.PermissionDeniedError):
            client.list_versions("tokens")

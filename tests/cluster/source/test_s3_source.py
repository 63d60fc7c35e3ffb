"""An S3 source with the credentials, permissions, versioning and network path of AWS."""

import contextlib
import itertools
import json
import os
import re
import secrets
import select
import shutil
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import boto3
import pytest
from botocore.retries.standard import ThrottledRetryableChecker

import tidepool
from tests.support.cluster import WITHOUT_BACKGROUND_COLLECTION, fetch_response, wait_until
from tests.support.minio import ACCESS_KEY, REGION, SECRET_KEY, run_minio
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy, serve_in_background
from tests.support.trees import MIB, make_bytes, write_tree

CONTENT = make_bytes(MIB)
TLS_INTERNAL_ERROR_ALERT = bytes([21, 3, 3, 0, 2, 2, 80])


class CredentialHandler(BaseHTTPRequestHandler):
    """A container credential endpoint, which issues `server.token` unless it is throttled."""

    def do_GET(self):
        credentials = {
            "AccessKeyId": "key",
            "SecretAccessKey": "secret",
            "Token": self.server.token,
            "Expiration": "2100-01-01T00:00:00Z",
        }
        is_throttled = time.monotonic() < self.server.throttled_until
        body = b"" if is_throttled else json.dumps(credentials).encode()
        self.send_response_only(429 if is_throttled else 200)
        self.send_header("content-length", len(body))
        self.end_headers()
        self.wfile.write(body)


def test_credentials_are_rotated_and_their_endpoint_is_throttled(start_cluster, minio):
    endpoint = ThreadingHTTPServer(("127.0.0.1", 0), CredentialHandler)
    endpoint.token, endpoint.throttled_until = "first", 0

    def check_token(request):
        if request.headers["x-amz-security-token"] != endpoint.token:
            return 400, "ExpiredToken"
        del request.headers["x-amz-security-token"]
        return None

    with serve_in_background(endpoint) as address, run_s3_proxy(minio, check_token) as environment:
        environment |= {
            "AWS_ACCESS_KEY_ID": "",
            "AWS_SECRET_ACCESS_KEY": "",
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"http://{address}/",
        }
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("model", {"weights": b"1"})

        # The cached token has not reached its expiration time, so only a refusal replaces it.
        endpoint.token = "second"
        cluster.publish("model", {"weights": CONTENT})

        endpoint.throttled_until = time.monotonic() + 3
        assert cluster.run_json("verify", "model")["damaged_count"] == 0


def test_publish_succeeds_where_blobs_need_a_conditional_write(start_cluster, minio):
    """MinIO lacks the condition key of the documented policy, so the proxy applies it."""

    def deny_overwrite(request):
        is_blob = request.command == "PUT" and "/datasets/model/" in request.path
        return (403, "AccessDenied") if is_blob and not request.headers["if-none-match"] else None

    with run_s3_proxy(minio, deny_overwrite) as environment:
        source = f"s3://{create_public_bucket(minio)}/pool"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("model", {"weights": CONTENT})
        assert cluster.run("cat", "model/weights").stdout == CONTENT


def test_commit_succeeds_where_a_missing_key_is_denied(start_cluster, minio):
    """AWS answers so if s3:ListBucket is limited to a prefix."""
    denial_counter = itertools.count()

    def deny_missing_key(request):
        is_object_read = request.command in ("GET", "HEAD") and "?" not in request.path
        if is_object_read and fetch_response(minio.address, "HEAD", request.path).status == 404:
            next(denial_counter)
            return 403, "AccessDenied"
        return None

    with run_s3_proxy(minio, deny_missing_key) as environment:
        source = f"s3://{create_public_bucket(minio)}/pool"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("model", {"weights": CONTENT})
        assert cluster.run("cat", "model/weights").stdout == CONTENT
        assert next(denial_counter) > 0


@pytest.mark.parametrize("keeps_versions", [False, True])
def test_collection_reports_what_a_versioned_bucket_frees(start_cluster, minio, keeps_versions):
    bucket, client = minio.create_bucket(), minio.make_client()
    cluster = start_cluster(
        *("--source", f"s3://{bucket}", WITHOUT_BACKGROUND_COLLECTION),
        *([] if keeps_versions else ["--set=meta.source.s3.keep_deleted_versions=false"]),
        host_count=0,
        environment=minio.environment,
    )
    cluster.publish("model", {"weights": CONTENT})
    client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    cluster.publish("model", {"weights": CONTENT})
    cluster.run("delete", "model@1")
    cluster.run("delete", "model@2")

    report = cluster.run_json("gc")
    assert report["blob_count"] == 2
    assert report["freed_bytes"] == (0 if keeps_versions else 2 * len(CONTENT))

    listing = client.list_object_versions(Bucket=bucket, Prefix="datasets/model/")
    expected_count = 2 if keeps_versions else 0
    assert len(listing.get("Versions", [])) == expected_count
    assert len(listing.get("DeleteMarkers", [])) == expected_count

    cluster.publish("model", {"weights": CONTENT})
    cluster.run("delete", "model@3")
    predicted = cluster.run_json("gc", "--dry-run")["freed_bytes"]
    assert predicted == (0 if keeps_versions else len(CONTENT))
    assert (b"noncurrent versions" in cluster.run("gc").stdout) == keeps_versions


def assume_documented_roles(minio, bucket):
    """Returns the environments of a reader, a publisher and a metadata node."""
    document = (Path(__file__).parents[3] / "docs/source.md").read_text()
    # The page says to omit this condition with MinIO, which rejects its key.
    document = re.sub(r',\s+"Condition": \{"Null": \{"s3:if-none-match": "false"}}', "", document)
    document = document.replace("TEAM-", "model")
    service = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name=REGION).client(
        "sts", endpoint_url=minio.endpoint
    )
    for policy in re.findall(r"```json\n(.*?)```", document, re.DOTALL):
        credentials = service.assume_role(
            RoleArn="arn:aws:iam::123456789012:role/tidepool",
            RoleSessionName="tidepool",
            Policy=policy.replace("BUCKET", bucket).replace("PREFIX", "pool"),
        )["Credentials"]
        yield minio.environment | {
            "AWS_ACCESS_KEY_ID": credentials["AccessKeyId"],
            "AWS_SECRET_ACCESS_KEY": credentials["SecretAccessKey"],
            "AWS_SESSION_TOKEN": credentials["SessionToken"],
        }


@pytest.mark.parametrize("is_versioned", [False, True])
def test_documented_policies_suffice(start_cluster, minio, is_versioned):
    bucket = minio.create_bucket(is_versioned=is_versioned)
    reader, publisher, metadata_node = assume_documented_roles(minio, bucket)
    cluster = start_cluster(
        *("--source", f"s3://{bucket}/pool", WITHOUT_BACKGROUND_COLLECTION),
        "--set=meta.source.s3.keep_deleted_versions=false",
        host_count=0,
        environment=metadata_node,
    )
    cluster.environment |= publisher
    cluster.publish("model", {"weights": CONTENT})
    cluster.environment |= reader
    assert cluster.run_json("verify", "model")["damaged_count"] == 0
    with pytest.raises(AssertionError, match="AccessDenied"):
        cluster.publish("model", {"weights": b"new"})
    cluster.run("delete", "model@1")
    assert cluster.run_json("gc")["freed_bytes"] == len(CONTENT)


def test_a_reader_with_the_documented_policy_reports_a_missing_blob(start_cluster, minio):
    bucket, client = minio.create_bucket(), minio.make_client()
    source = f"s3://{bucket}/pool"
    cluster = start_cluster("--source", source, host_count=0, environment=minio.environment)
    cluster.publish("model", {"weights": CONTENT})
    blobs = client.list_objects_v2(Bucket=bucket, Prefix="pool/datasets/model/")["Contents"]
    key = max(blobs, key=lambda blob: blob["Size"])["Key"]
    client.delete_object(Bucket=bucket, Key=key)
    reader = next(assume_documented_roles(minio, bucket))
    cluster.environment |= reader

    cluster.run("verify", "model", exit_code=6)

    names = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION")
    session = boto3.Session(*(reader[name] for name in names))
    reader_client = session.client("s3", endpoint_url=minio.endpoint)
    assert reader_client.list_objects_v2(Bucket=bucket, Prefix=key)["KeyCount"] == 0
    with pytest.raises(reader_client.exceptions.ClientError, match="AccessDenied"):
        reader_client.list_objects_v2(Bucket=bucket, Prefix="pool/datasets/model/")


@pytest.mark.parametrize("day_count", [-400, 400])
def test_a_host_with_a_wrong_clock_publishes_and_reads(start_cluster, minio, tmp_path, day_count):
    source = f"s3://{minio.create_bucket()}"
    cluster = start_cluster("--source", source, host_count=0, environment=minio.environment)
    offset_path = tmp_path / "clock_offset"
    offset_path.write_text(str(day_count * 86_400))
    library = Path(shutil.which("tidepool")).with_name("libclock_offset.so")
    assert library.exists()
    prefix = ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSET_FILE={offset_path}"]
    prefix.append("ASAN_OPTIONS=verify_asan_link_order=0")

    cluster.publish("model", {"weights": CONTENT}, command_prefix=prefix)
    assert cluster.run_json("verify", "model", command_prefix=prefix)["damaged_count"] == 0


class TunnelHandler(BaseHTTPRequestHandler):
    """Connects every tunnel to `server.upstream`, so the requested name needs no DNS record."""

    def do_CONNECT(self):
        self.server.targets.add((self.path, self.headers["proxy-authorization"]))
        if next(self.server.failed_handshakes, False):
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            self.connection.recv(MIB)
            self.wfile.write(TLS_INTERNAL_ERROR_ALERT)
            return
        with socket.create_connection(self.server.upstream) as upstream:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            peers = {upstream: self.connection, self.connection: upstream}
            with contextlib.suppress(ConnectionError):
                while data := (ready := select.select(peers, [], [])[0][0]).recv(MIB):
                    peers[ready].sendall(data)


def test_virtual_hosted_bucket_through_a_proxy(start_cluster, tmp_path):
    options = {"use_tls": True, "domain": "s3.test", "host_names": ["pool.s3.test"]}
    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), TunnelHandler)
    proxy.daemon_threads, proxy.failed_handshakes = True, iter(())
    with run_minio(tmp_path / "minio", **options) as minio, serve_in_background(proxy) as address:
        proxy.upstream, proxy.targets = tuple(minio.address.split(":")), set()
        minio.make_client().create_bucket(Bucket="pool")
        environment = minio.environment | {
            "AWS_ENDPOINT_URL": "https://s3.test",
            "AWS_CA_BUNDLE": "",
            "SSL_CERT_FILE": minio.ca_file,
            "https_proxy": f"http://user:password@{address}",
            "no_proxy": "",
        }
        settings = [f"--set={role}.source.s3.virtual_hosted=true" for role in ("meta", "regional")]
        cluster = start_cluster(
            "--source", "s3://pool", *settings, host_count=0, environment=environment
        )
        cluster.publish("model", {"weights": CONTENT})
        assert cluster.run("cat", "model/weights").stdout == CONTENT
        assert proxy.targets == {("pool.s3.test:443", "Basic dXNlcjpwYXNzd29yZA==")}

        proxy.failed_handshakes = iter([True] * 3)
        assert cluster.run_json("verify", "model")["damaged_count"] == 0


def test_every_throttling_code_of_botocore_is_retried(start_cluster, minio):
    pending_codes = []

    def throttle_request(request):
        is_blob_read = request.command == "GET" and "/datasets/" in request.path
        with contextlib.suppress(IndexError):
            return (400, pending_codes.pop()) if is_blob_read else None
        return None

    with run_s3_proxy(minio, throttle_request) as environment:
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("model", {"weights": b"text"})
        pending_codes += ThrottledRetryableChecker._THROTTLED_ERROR_CODES
        assert cluster.run("cat", "model/weights").stdout == b"text"
        assert not pending_codes


def test_a_throttled_head_request_is_retried(start_cluster, minio):
    """The response to HEAD has no body, so only a GET shows the error code."""
    throttled_paths, recovered_paths = set(), set()

    def throttle_request(request):
        if request.command == "HEAD" and "/datasets/" in request.path:
            throttled_paths.add(request.path)
        if request.path not in throttled_paths - recovered_paths:
            return None
        if request.command == "GET":
            recovered_paths.add(request.path)
        return 400, "ThrottlingException"

    with run_s3_proxy(minio, throttle_request) as environment:
        source = f"s3://{create_public_bucket(minio)}"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("model", {"weights": b"text"})
        assert recovered_paths
        assert cluster.run("cat", "model/weights").stdout == b"text"


@pytest.mark.parametrize("drops_connections", [True, False])
def test_an_unresponsive_address_does_not_block_reads(
    start_cluster, minio, tmp_path, drops_connections
):
    """The first address drops SYN packets, or accepts connections and never responds."""
    unshare = ["unshare", "--mount", "--map-root-user"]
    if subprocess.run([*unshare, "true"]).returncode != 0:
        pytest.skip("requires mount namespaces")
    source = f"s3://{minio.create_bucket()}"
    cluster = start_cluster("--source", source, host_count=0, environment=minio.environment)
    cluster.publish("model", {"weights": b"text"})
    host, port = minio.address.split(":")
    # The resolver sorts this address first, because it shares the longest prefix with 127.0.0.1.
    unresponsive_host = f"127.0.{secrets.randbelow(256)}.{2 + secrets.randbelow(250)}"
    unresponsive_address = (unresponsive_host, int(port))
    hosts_path = tmp_path / "hosts"
    hosts_path.write_text(
        f"127.0.0.1 localhost\n{unresponsive_host} store.test\n{host} store.test\n"
    )
    environment = os.environ | cluster.environment
    config_path = Path(environment["TIDEPOOL_CONFIG"])
    location = f'source.url = "{source}"\nsource.s3.endpoint = "http://store.test:{port}"\n'
    config_path.write_text(location + config_path.read_text())
    script = f"mount --bind {hosts_path} /etc/hosts && exec tidepool verify model --json"
    with contextlib.ExitStack() as stack:
        backlog = 0 if drops_connections else 16
        listener = stack.enter_context(socket.create_server(unresponsive_address, backlog=backlog))
        if drops_connections:
            stack.enter_context(socket.create_connection(unresponsive_address))  # Fills the queue.
        command = [*unshare, "sh", "-c", script]
        report = json.loads(subprocess.check_output(command, env=environment, timeout=60))
        assert report["damaged_count"] == 0
        assert select.select([listener], [], [], 0)[0], "the address was not tried"


def test_publish_to_a_bucket_at_its_quota_gives_a_retryable_error(start_cluster, minio, tmp_path):
    """MinIO enforces a quota only after a scan of the bucket, so the proxy sends its response."""
    is_full = threading.Event()

    def refuse_upload(request):
        is_refused = is_full.is_set() and request.command == "PUT" and "/model/" in request.path
        is_blob = "/pool/datasets/" in request.path
        return (400, "XMinioAdminBucketQuotaExceeded") if is_refused and is_blob else None

    with run_s3_proxy(minio, refuse_upload) as environment:
        source = f"s3://{create_public_bucket(minio)}/pool"
        settings = ["--source", source, "--set=all.source.retry_timeout=1s"]
        cluster = start_cluster(*settings, host_count=0, environment=environment)
        cluster.publish("model", {"weights": b"1"})
        input_directory = write_tree(tmp_path, {"weights": b"2"})
        is_full.set()
        result = cluster.run("publish", "model", input_directory, exit_code=None)
    assert "QuotaExceeded" in result.stderr
    assert result.returncode == 75


@pytest.mark.parametrize(
    ("operation", "request_pattern"),
    [("read", "GET .*/datasets/"), ("commit", "PUT .*/endpoints/")],
)
def test_calls_wait_for_a_store_that_has_restarted_on_an_empty_disk(
    start_cluster, minio, monkeypatch, operation, request_pattern
):
    is_empty, refused_paths = threading.Event(), []

    def hide_bucket(request):
        if not is_empty.is_set():
            return None
        if re.match(request_pattern, f"{request.command} {request.path}"):
            refused_paths.append(request.path)
        # Without a body, the response for a missing bucket equals that for a missing key.
        request.path += ".absent"
        return None if request.command == "HEAD" else (404, "NoSuchBucket")

    with run_s3_proxy(minio, hide_bucket) as environment, ThreadPoolExecutor() as executor:
        source = f"s3://{create_public_bucket(minio)}/pool"
        cluster = start_cluster("--source", source, host_count=0, environment=environment)
        cluster.publish("tokens", {"shard": CONTENT})
        for node in cluster.get_processes("regional"):
            node.kill()
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        client = tidepool.Client(cluster.client_config)
        with client.open("tokens") as version:
            draft = client.publish("model")
            draft.write("weights", CONTENT)
            draft.finish()
            is_empty.set()
            if operation == "read":
                call = executor.submit(lambda: version.read("shard") == CONTENT)
            else:
                call = executor.submit(lambda: draft.commit().number == 1)
            wait_until(lambda: len(refused_paths) >= 3 or call.done())
            is_empty.clear()
            assert call.result()


# A TLS 1.2 ServerHello without the renegotiation_info extension of RFC 5746.
LEGACY_SERVER_HELLO = bytes.fromhex("160303002a020000260303" + "11" * 32 + "00c02f00")


class LegacyTlsHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with contextlib.suppress(OSError):
            self.request.recv(65536)
            self.request.sendall(LEGACY_SERVER_HELLO)
            self.request.recv(65536)


def test_read_fails_if_the_tls_parameters_of_the_store_are_refused(start_cluster, minio):
    source = f"s3://{minio.create_bucket()}/pool"
    cluster = start_cluster("--source", source, host_count=0, environment=minio.environment)
    cluster.publish("tokens", {"shard": b"1"})
    cluster.stop("--only", "regional")
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), LegacyTlsHandler)
    with serve_in_background(server) as address:
        with cluster.client_config.open("a") as config:
            config.write(f"\n[source]\nurl = '{source}'\ns3.endpoint = 'https://{address}'\n")
        prefix = ["timeout", "20"]
        result = cluster.run("cat", "tokens/shard", command_prefix=prefix, exit_code=4)
    assert "legacy renegotiation" in result.stderr


def test_read_error_names_a_missing_bucket(start_cluster, minio):
    source = f"s3://{minio.create_bucket()}/pool"
    cluster = start_cluster("--source", source, host_count=0, environment=minio.environment)
    cluster.publish("tokens", {"shard": b"1"})
    cluster.stop("--only", "regional")
    with cluster.client_config.open("a") as config:
        config.write("\n[source]\nurl = 's3://mistyped-bucket/pool'\n")
    result = cluster.run("cat", "tokens/shard", exit_code=75)
    assert re.search("mistyped-bucket.*NoSuchBucket", result.stderr.splitlines()[-1])


def test_write_error_names_a_missing_bucket(start_cluster, minio, tmp_path):
    is_missing = threading.Event()

    def hide_bucket(request):
        if request.command == "PUT" and "/pool/datasets/model/" in request.path:
            is_missing.set()
        if not is_missing.is_set():
            return None
        request.path += ".absent"
        return None if request.command == "HEAD" else (404, "NoSuchBucket")

    with run_s3_proxy(minio, hide_bucket) as environment:
        bucket = create_public_bucket(minio)
        settings = ["--source", f"s3://{bucket}/pool", "--set=all.source.retry_timeout=1s"]
        cluster = start_cluster(*settings, host_count=0, environment=environment)
        input_directory = write_tree(tmp_path, {"weights": b"1"})
        result = cluster.run("publish", "model", input_directory, exit_code=75)
    assert re.search(f"{bucket}.*NoSuchBucket", result.stderr.splitlines()[-1])

"""`tidepool init`, mutual TLS on every link, and what each role may do."""

import contextlib
import http.client
import json
import re
import ssl
import stat
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import make_tls_context, run_tidepool, send_http_request, wait_until
from tests.support.trees import MIB, make_bytes, read_tree, write_tree

CONTENT = make_bytes(4 * MIB)
PERMISSION_DENIED = 4


@pytest.fixture(scope="module")
def secure_cluster(secure_cluster):
    secure_cluster.publish("tokens", {"shard": CONTENT})
    return secure_cluster


@pytest.fixture(scope="session")
def foreign_credentials(tmp_path_factory):
    directory = tmp_path_factory.mktemp("foreign")
    run_tidepool("init", directory)
    return directory


@pytest.fixture(params=["through the node", "without a node"])
def run_as(request, secure_cluster, tmp_path):
    """Runs a command as an identity: a name in the cluster's credentials, or an absolute stem."""

    def run(identity, *arguments, **options):
        credentials = secure_cluster.credentials
        text = secure_cluster.client_config.read_text()
        lines = text.replace(str(credentials / "admin"), str(credentials / identity)).splitlines()
        if request.param == "without a node":
            lines = [line for line in lines if not line.startswith("node_")]
        path = tmp_path / "client.toml"
        path.write_text("\n".join(lines))
        return secure_cluster.run(*arguments, "--config", path, **options)

    return run


def get_listeners(cluster):
    """Returns the address and certificate authority of every TCP listener."""
    listeners = set()
    for process in cluster.processes.values():
        authority = "etcd-ca" if process.role == "etcd" else "ca"
        listeners |= {(process.address, authority), (process.metrics_address, authority)}
        if process.role == "etcd":
            peer_url = json.loads(process.config_file.read_text())["listen-peer-urls"]
            listeners.add((peer_url.removeprefix("https://"), authority))
    return sorted(listeners)


def test_init_creates_private_keys_and_never_replaces_files(tmp_path):
    directory = tmp_path / "credentials"
    run_tidepool("init", directory, "--host", "etcd.test,127.0.0.9")
    files = read_tree(directory)

    run_tidepool("init", directory)
    run_tidepool("init", directory, "--name", "ca", "--role", "reader", exit_code=5)
    run_tidepool("init", directory, "--name", "../alice", "--role", "reader", exit_code=2)

    assert read_tree(directory) == files
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in directory.glob("*.key")} == {0o600}
    verify = "openssl verify -purpose sslserver -verify_hostname etcd.test -verify_ip 127.0.0.9"
    subprocess.run(
        [*verify.split(), "-CAfile", "etcd-ca.crt", "etcd.crt"], cwd=directory, check=True
    )


def test_init_refuses_to_replace_a_lost_authority(tmp_path):
    run_tidepool("init", tmp_path)
    (tmp_path / "ca.crt").unlink()
    assert "ca.crt" in run_tidepool("init", tmp_path, exit_code=5).stderr


def test_authorities_are_replaced_by_rolling_restarts(start_cluster, tmp_path):
    cluster = start_cluster("--secure", host_count=1)
    cluster.publish("tokens", {"shard": CONTENT})
    run_tidepool("init", tmp_path, "--host", cluster.get_loopback_address())
    old, new = read_tree(cluster.credentials), read_tree(tmp_path)
    both_authorities = {name: old[name] + new[name] for name in ("ca.crt", "etcd-ca.crt")}

    for files in (both_authorities, new | both_authorities, new):
        write_tree(cluster.credentials, files)
        for process in cluster.processes.values():
            process.restart()
            assert cluster.run("cat", "tokens/shard").stdout == CONTENT


def test_reader_reads_and_publisher_publishes(run_as, dataset, tmp_path):
    tree = write_tree(tmp_path / "tree", {"weights": CONTENT})
    run_as("publisher", "publish", dataset, tree, "--checkpoint")
    assert run_as("reader", "cat", f"{dataset}/weights").stdout == CONTENT
    run_as("reader", "verify", dataset)


@pytest.mark.parametrize(
    ("identity", "command"),
    [
        ("reader", "publish tokens tree"),
        ("reader", "delete tokens@1"),
        ("reader", "retention tokens --keep 1"),
        ("reader", "gc"),
        ("reader", "recover"),
        ("reader", "pin release --host host-1"),
        ("node", "publish tokens tree"),
        ("node", "delete tokens@1"),
        ("publisher", "recover"),
        ("publisher", "gc --adopt --yes"),
        ("reader", "pin create tokens@1 rescue --deleted"),
        ("publisher", "pin release --host host-1"),
        ("source", "ls"),
    ],
)
def test_role_cannot_exceed_its_permissions(secure_cluster, run_as, tmp_path, identity, command):
    write_tree(tmp_path / "tree", {"shard": b"replacement"})
    run_as(identity, *command.split(), exit_code=PERMISSION_DENIED, cwd=tmp_path)
    assert secure_cluster.list_versions("tokens") == [1]


def test_reader_releases_only_its_own_pins(secure_cluster, run_as, dataset):
    owner = f"owner-{dataset}"
    run_tidepool("init", secure_cluster.credentials, "--name", owner, "--role", "reader")
    secure_cluster.publish(dataset, {"shard": CONTENT})
    run_as(owner, "pin", "create", dataset, "run-42")

    with secure_cluster.spawn("cat", f"{dataset}/shard") as process:
        process.stdout.read(1)
        pins = secure_cluster.run_json("pin", "list", dataset)
        assert {pin["is_named"] for pin in pins} == {True, False}
        for pin in pins:
            run_as("reader", "pin", "release", dataset, pin["name"], exit_code=PERMISSION_DENIED)
        assert secure_cluster.run_json("pin", "list", dataset) == pins
    run_as(owner, "pin", "release", dataset, "run-42")


def test_reader_cannot_join_as_a_node(secure_cluster, tmp_path):
    credentials = secure_cluster.credentials
    config, log = tmp_path / "node.toml", tmp_path / "log"
    config.write_text(f"""
        name = "unauthorized"
        listen = "127.0.0.1:0"
        metadata = ["{secure_cluster.processes["meta-0"].address}"]
        cache.memory_size = "16 MiB"
        source.endpoints = ["{secure_cluster.processes["source"].address}"]
        security.ca_file = "{credentials}/ca.crt"
        security.certificate_file = "{credentials}/reader.crt"
        security.key_file = "{credentials}/reader.key"
    """)
    with log.open("w") as output, secure_cluster.spawn("node", config, stderr=output) as node:
        try:
            wait_until(lambda: "role" in log.read_text())
            names = [entry["name"] for entry in secure_cluster.run_json("status")["nodes"]]
        finally:
            node.kill()
    assert "unauthorized" not in names


def test_certificate_of_another_cluster_is_refused(run_as, foreign_credentials):
    result = run_as(
        foreign_credentials / "admin", "cat", "tokens/shard", exit_code=PERMISSION_DENIED
    )
    assert re.search("TLS|credentials", result.stderr)


@pytest.mark.parametrize("client", ["anonymous", "foreign", "other authority"])
def test_every_listener_requires_a_certificate_of_its_authority(
    secure_cluster, foreign_credentials, client
):
    for address, authority in get_listeners(secure_cluster):
        accepted, other = (
            ("admin", "etcd-client") if authority == "ca" else ("etcd-client", "admin")
        )
        context = make_tls_context(
            secure_cluster.credentials, other if client == "other authority" else None, authority
        )
        if client == "foreign":
            context.load_cert_chain(
                foreign_credentials / f"{accepted}.crt", foreign_credentials / f"{accepted}.key"
            )
        connection = http.client.HTTPSConnection(address, timeout=30, context=context)
        with contextlib.closing(connection), pytest.raises(ssl.SSLError, match="ALERT"):
            connection.connect()
            connection.sock.recv(1)  # In TLS 1.3 the refusal follows the client's handshake.


def test_no_listener_serves_plaintext(secure_cluster):
    for address, _ in get_listeners(secure_cluster):
        with pytest.raises((ConnectionError, http.client.BadStatusLine)):
            send_http_request(address, "/metrics")


@pytest.mark.parametrize("identity", ["reader", "node", "publisher"])
def test_source_server_protects_published_blobs_and_its_limits(secure_cluster, identity):
    source = secure_cluster.processes["source"]
    blob = "/tidepool/" + secure_cluster.run_json("plan", "tokens/shard")[0]["blob"]
    tls = make_tls_context(secure_cluster.credentials, identity)

    assert send_http_request(source.address, blob, tls=tls)[0] == 200
    for method, path in [("PUT", blob), ("DELETE", blob), ("PUT", "/_admin/limits")]:
        assert send_http_request(source.address, path, method=method, body=b"", tls=tls)[0] in (
            403,
            412,
        )
    secure_cluster.run("verify", "tokens")


def test_sockets_keys_and_data_are_closed_to_other_users(secure_cluster):
    patterns = [
        "host-0/*.sock",
        "host-0/flash/*",
        "credentials/*.key",
        "source/data/tidepool/datasets/tokens/*/*/*",
    ]
    for pattern in patterns:
        modes = [path.stat().st_mode for path in secure_cluster.directory.glob(pattern)]
        assert modes, pattern
        assert not any(mode & stat.S_IRWXO for mode in modes), pattern


SERVER_CONFIGS = {
    "source": 'directory = "data"',
    "meta": 'etcd.endpoints = ["127.0.0.1:1"]\nsource.directory = "{directory}"',
    "node": (
        'metadata = ["127.0.0.1:1"]\nsource.directory = "{directory}"\ncache.memory_size = "16 MiB"'
    ),
}
# An empty network namespace, in which a wildcard listener is reachable from nowhere.
ISOLATE_NETWORK = [
    "unshare",
    "--net",
    "--map-root-user",
    "sh",
    "-c",
    'ip link set lo up && exec "$@"',
    "sh",
]


@pytest.mark.parametrize("role", SERVER_CONFIGS)
@pytest.mark.parametrize("key", ["listen", "metrics_listen"])
def test_listener_leaves_loopback_only_with_insecure(tmp_path, role, key):
    if subprocess.run([*ISOLATE_NETWORK, "true"], check=False).returncode != 0:
        pytest.skip("requires network namespaces and iproute2")
    config = tmp_path / "config.toml"
    config.write_text(f'{key} = "0.0.0.0:4096"\n' + SERVER_CONFIGS[role].format(directory=tmp_path))

    result = run_tidepool(role, config, exit_code=None, command_prefix=ISOLATE_NETWORK)
    assert result.returncode > 0
    assert "--insecure" in result.stderr

    with subprocess.Popen([*ISOLATE_NETWORK, "tidepool", role, config, "--insecure"]) as server:
        try:
            wait_until(lambda: " 00000000:1000 " in Path(f"/proc/{server.pid}/net/tcp").read_text())
        finally:
            server.kill()


@pytest.mark.parametrize("options", ["/O={}", " -addext subjectAltName=IP:127.0.0.9,DNS:{}.test"])
def test_certificate_without_a_common_name_is_an_identity(
    secure_cluster, run_as, dataset, tmp_path, options
):
    owner, other = tmp_path / "owner", tmp_path / "other"
    for stem in (owner, other):
        command = (
            f"openssl req -newkey ed25519 -nodes -CA ca.crt -CAkey ca.key -keyout {stem}.key "
            f"-out {stem}.crt -subj /OU=reader/OU=publisher{options.format(stem.name)}"
        )
        subprocess.run(command.split(), cwd=secure_cluster.credentials, check=True)
    tree = write_tree(tmp_path / "tree", {"key": b"1"})
    run_as(owner, "publish", dataset, tree)
    run_as(owner, "pin", "create", dataset, "run")

    run_as(other, "publish", dataset, tree, exit_code=PERMISSION_DENIED)
    run_as(other, "pin", "release", dataset, "run", exit_code=PERMISSION_DENIED)
    run_as(owner, "pin", "release", dataset, "run")
    run_as(owner, "retention", dataset, "--keep=5")

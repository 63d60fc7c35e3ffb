"""A client uses one cluster, whatever its configuration names."""

import json
import shutil
import subprocess

import pytest

import tidepool
from tests.support.cluster import WITH_SHORT_LEASE, wait_until
from tests.support.etcd import run_etcdctl

INVALID_ARGUMENT = 2
CONFLICT = 5
UNAVAILABLE = 75
CLAIM_FENCE_KEY = "tidepool/fences/claim"


@pytest.fixture
def other_cluster(start_cluster, cluster, dataset):
    """A cluster in which `dataset` has other content than in `cluster`."""
    other = start_cluster(host_count=1)
    cluster.publish(dataset, {"shard": b"first"})
    other.publish(dataset, {"shard": b"second"})
    return other


def write_client_config(directory, metadata_processes, extra_text=""):
    path = directory / "client.toml"
    path.write_text(f"metadata = {[each.address for each in metadata_processes]}\n{extra_text}")
    return path


def test_metadata_of_two_clusters_is_refused(cluster, other_cluster, dataset, tmp_path):
    clusters = (cluster, other_cluster)
    config = write_client_config(tmp_path, [each.processes["meta-0"] for each in clusters])
    cluster_ids = [each.run_json("status")["cluster_id"] for each in clusters]

    for command in (f"cat {dataset}@1/shard", f"delete {dataset}@1"):
        error = cluster.run(*command.split(), "--config", config, exit_code=INVALID_ARGUMENT).stderr
        assert all(text in error for text in ("'metadata' names two clusters", *cluster_ids))
    assert [each.list_versions(dataset) for each in clusters] == [[1], [1]]


def test_client_never_fails_over_to_another_cluster(start_cluster, dataset, tmp_path):
    clusters = [start_cluster(host_count=0) for _ in range(2)]
    for cluster in clusters:
        cluster.publish(dataset, {"shard": b"content"})
    own_nodes = clusters[0].get_processes("meta")
    foreign_node = clusters[1].processes["meta-0"]
    config = write_client_config(tmp_path, [*own_nodes, foreign_node], 'metadata_timeout = "3s"')
    foreign_node.stop()
    client = tidepool.Client(config)
    assert len(client.list_versions(dataset)) == 1
    foreign_node.start()
    for node in own_nodes:
        node.kill()

    with pytest.raises(tidepool.UnavailableError):
        client.delete_version(f"{dataset}@1")

    assert clusters[1].list_versions(dataset) == [1]


def test_node_of_another_cluster_is_refused(cluster, other_cluster, dataset, tmp_path):
    node_socket = other_cluster.processes["host-0"].directory / "node.sock"
    config = write_client_config(
        tmp_path, cluster.get_processes("meta"), f"node_socket = '{node_socket}'"
    )
    expected = f"is in cluster {other_cluster.run_json('status')['cluster_id']}"

    result = cluster.run(
        "cat", f"{dataset}@1/shard", "--config", config, exit_code=INVALID_ARGUMENT
    )
    assert expected in result.stderr
    with pytest.raises(tidepool.InvalidArgumentError, match=expected):
        tidepool.Client(config).open(f"{dataset}@1", pin="run")
    assert other_cluster.run_json("pin", "list") == []
    assert expected in cluster.run("doctor", "--config", config, exit_code=5).stdout.decode()


def test_node_of_the_same_cluster_may_list_other_metadata_nodes(cluster, dataset, tmp_path):
    cluster.publish(dataset, {"shard": b"content"})
    config = tmp_path / "client.toml"
    extra_address = cluster.processes["meta-0"].address.replace(":", ":0")  # The same port.
    config.write_text(
        cluster.client_config.read_text().replace(
            "metadata = [", f'metadata = ["{extra_address}", '
        )
    )
    assert extra_address in config.read_text()

    with tidepool.Client(config).open(f"{dataset}@1") as version:
        assert version.read("shard") == b"content"
        assert "host-0" in cluster.wait_for_pin_count(dataset, 1)[0]["holder"]


def test_one_wrong_address_cannot_decide_the_cluster(cluster, other_cluster, dataset, tmp_path):
    nodes = [*other_cluster.get_processes("meta"), cluster.processes["meta-0"]]
    config = write_client_config(tmp_path, nodes, 'metadata_timeout = "2s"')
    other_cluster.stop("--only", "meta")

    result = cluster.run("cat", f"{dataset}/shard", "--config", config, exit_code=UNAVAILABLE)

    assert not result.stdout


def test_last_metadata_node_vouches_for_the_other_addresses(other_cluster, dataset, tmp_path):
    first, second = other_cluster.get_processes("meta")
    config = tmp_path / "client.toml"
    alias = second.address.replace(":", ":0")  # The same port.
    config.write_text(f"metadata = {[first.address, second.address, alias]}")
    other_cluster.run("ls", "--config", config)
    second.kill()

    assert other_cluster.run("cat", f"{dataset}/shard", "--config", config).stdout == b"second"


def test_metadata_of_a_cluster_and_its_copy_is_refused(start_cluster, tmp_path):
    original = start_cluster("--source", tmp_path / "source", WITH_SHORT_LEASE, host_count=0)
    original.publish("tokens", {"shard": b"content"})
    shutil.copytree(tmp_path / "source", tmp_path / "copy")
    copy = start_cluster("--source", tmp_path / "copy", host_count=0)
    original.stop("--only", "meta")
    copy.run("recover")
    original.start("--only", "meta")
    config = write_client_config(tmp_path, [each.processes["meta-0"] for each in (original, copy)])
    for each in (original, copy):
        wait_until_serving(each.processes["meta-0"])

    result = original.run("cat", "tokens/shard", "--config", config, exit_code=INVALID_ARGUMENT)

    assert "another copy of cluster" in result.stderr


def wait_until_serving(metadata_process):
    wait_until(lambda: "tidepool_meta_members" in metadata_process.get_metrics_text())


def test_copy_of_etcd_does_not_serve_while_its_original_answers(start_cluster, tmp_path):
    original = start_cluster("--source", tmp_path / "source", host_count=0)
    original.publish("tokens", {"shard": b"content"})
    original.stop("--only", "meta")
    # After a linearizable read, this member has every write.
    run_etcdctl([original.processes["etcd-0"]], "get", "tidepool/cluster")
    original.stop("--only", "etcd")
    copy = start_cluster("--source", tmp_path / "source", "--only", "etcd", host_count=0)
    copy.stop()
    member, *other_members = copy.get_processes("etcd")
    shutil.rmtree(member.directory / "data")
    shutil.copytree(original.processes["etcd-0"].directory / "data", member.directory / "data")
    settings = json.loads(member.config_file.read_text()) | {"force-new-cluster": True}
    member.config_file.write_text(json.dumps(settings))
    node = copy.processes["meta-0"]
    for other in other_members:
        node.config_file.write_text(
            node.config_file.read_text().replace(f", '{other.address}'", "")
        )
    # The copy contacts the original's members until it has replayed their removal from its log.
    member.start()
    original.start("--only", "etcd")
    node.start()

    copy.run("delete", "tokens@1", exit_code=UNAVAILABLE)

    assert "etcd has moved" in node.log_file.read_text()
    original.start("--only", "meta")
    assert original.run("cat", "tokens/shard").stdout == b"content"


def test_wrong_one_of_two_addresses_is_not_used(cluster, other_cluster, dataset, tmp_path):
    nodes = [each.processes["meta-0"] for each in (other_cluster, cluster)]
    config = write_client_config(tmp_path, nodes, 'metadata_timeout = "2s"')
    other_cluster.stop("--only", "meta")

    result = cluster.run("cat", f"{dataset}/shard", "--config", config, exit_code=UNAVAILABLE)

    assert not result.stdout


def test_last_metadata_node_vouches_after_its_restart(other_cluster, tmp_path):
    first, second = other_cluster.get_processes("meta")
    config = tmp_path / "client.toml"
    addresses = [first.address, second.address, second.address.replace(":", ":0")]
    config.write_text(f"metadata = {addresses}")
    other_cluster.run("ls", "--config", config)
    second.kill()
    first.restart()
    other_cluster.run("ls", "--config", config)


def clear_roster_lease(source_directory, lease_ms):
    """Sets the current roster's `lease_ms` to 0, as in a roster of 1f1213b."""
    path = max(source_directory.glob("**/control/roster/*"))
    content, field = path.read_bytes()[:-16], lease_ms.to_bytes(8, "little")
    assert content.count(field) == 1
    content = content.replace(field, bytes(8))
    output = subprocess.check_output(["xxhsum", "-H3", "--tag"], input=content)
    path.write_bytes(content + output.split()[-1])


@pytest.mark.parametrize("has_lease", [False, True])
def test_takeover_fences_the_etcd_of_a_release_without_leases(start_cluster, tmp_path, has_lease):
    """After a write of CLAIM_FENCE_KEY, a node of 1f1213b reads the roster before it answers."""
    old = start_cluster("--source", tmp_path / "source", WITH_SHORT_LEASE, host_count=0)
    old.publish("tokens", {"shard": b"content"})
    old.stop("--only", "meta")
    if not has_lease:
        clear_roster_lease(tmp_path / "source", lease_ms=2000)
    new = start_cluster("--source", tmp_path / "source", host_count=0)

    new.run("recover")

    fence = run_etcdctl(old.get_processes("etcd"), "get", "--keys-only", CLAIM_FENCE_KEY)
    assert fence.split() == ([] if has_lease else [CLAIM_FENCE_KEY.encode()])

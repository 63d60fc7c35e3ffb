"""A client uses one cluster, whatever its configuration names."""

import pytest

import tidepool

INVALID_ARGUMENT = 2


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
    own_node, foreign_node = (each.processes["meta-0"] for each in clusters)
    config = write_client_config(tmp_path, [own_node, foreign_node], 'metadata_timeout = "3s"')
    foreign_node.stop()
    client = tidepool.Client(config)
    assert len(client.list_versions(dataset)) == 1
    foreign_node.start()
    own_node.kill()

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

"""The creator of a dataset that is newer than a restored backup of the source."""

import shutil

from tests.cluster.security.test_grants import Teams


def test_next_publisher_of_a_lost_dataset_becomes_its_creator(start_cluster, tmp_path):
    cluster = start_cluster("--secure", host_count=1)
    teams = Teams(cluster)
    source = cluster.processes["source"]
    cluster.processes["meta-1"].stop()  # The other node then remembers the lost version.
    source.stop()
    shutil.copytree(source.directory / "data", tmp_path / "backup")
    source.start()
    teams.publish("alice", "model")
    source.stop()
    shutil.rmtree(source.directory / "data")
    shutil.move(tmp_path / "backup", source.directory / "data")
    source.start()
    for _ in range(2):  # The second recovery finds the reserved number in the source.
        cluster.run("recover")
    teams.publish("alice", "model")
    assert cluster.list_versions("model") != [1]
    teams.assert_refused("bob", f"publish model {teams.tree}", '"alice" created it')
    teams.run("alice", "retention model --keep 3")

import pytest

import tidepool
from tests.support.trees import MIB, make_bytes, write_tree

NOT_FOUND = 3


@pytest.mark.parametrize("template", ["{dataset}/pending", "{handle}0", "{handle:.{length}}"])
def test_abort_of_an_unknown_handle_fails(cluster, dataset, template):
    draft = tidepool.connect(cluster.client_config).publish(dataset, draft="pending")
    handle = template.format(dataset=dataset, handle=draft.handle, length=len(draft.handle) - 1)
    assert "draft list" in cluster.run("draft", "abort", handle, exit_code=NOT_FOUND).stderr
    assert len(cluster.run_json("draft", "list", dataset)) == 1


@pytest.mark.parametrize("suffix", ["/", "\r"])
def test_abort_ignores_the_trailing_characters_of_a_pasted_handle(cluster, dataset, suffix):
    draft = tidepool.connect(cluster.client_config).publish(dataset)
    cluster.run("draft", "abort", draft.handle + suffix)
    assert cluster.run_json("draft", "list", dataset) == []


def test_abort_frees_the_blobs_in_an_s3_source(start_cluster, minio, tmp_path):
    bucket = minio.create_bucket()

    def get_stored_size():
        listing = minio.make_client().list_objects_v2(Bucket=bucket)
        return sum(item["Size"] for item in listing["Contents"])

    cluster = start_cluster(f"--source=s3://{bucket}", host_count=1, environment=minio.environment)
    directory = write_tree(tmp_path / "tree", {"shard": make_bytes(4 * MIB)})
    options = ["--draft=pending", "--attempt=first", "--writer=0", "--no-commit"]
    cluster.run("publish", "model", directory, *options)
    assert get_stored_size() > 4 * MIB
    [draft] = cluster.run_json("draft", "list", "model")
    for _ in range(2):
        cluster.run("draft", "abort", draft["handle"])
    assert cluster.run_json("draft", "list", "model") == []
    cluster.run("gc")
    assert get_stored_size() < MIB

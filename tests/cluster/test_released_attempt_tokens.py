"""Attempts that release e71df29 committed, whose tokens only their drafts have."""

import json

import pytest

from tests.support.etcd import run_etcdctl
from tests.support.trees import write_tree

LOST_TOKEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record has the token")


@pytest.mark.parametrize("is_draft_erased", [False, pytest.param(True, marks=LOST_TOKEN)])
def test_attempt_is_not_published_again_after_a_recovery(start_cluster, tmp_path, is_draft_erased):
    cluster = start_cluster(host_count=1)
    command = ["publish", "model", write_tree(tmp_path, {"weights": b"1"}), "--draft=step"]
    command += ["--attempt=1", "--writer=0", "--commit-writers=0"]
    cluster.run(*command, exit_code=None).check_returncode()
    cluster.stop("--only", "meta")
    (path,) = cluster.processes["source"].directory.rglob("model/versions/*.1")
    record = json.loads(path.read_text())
    del record["token"]
    path.write_text(json.dumps(record))
    key = f"tidepool/records/model/versions/{path.stem}"
    run_etcdctl(cluster.get_processes("etcd"), "put", key, json.dumps(record))
    if is_draft_erased:
        prefix = "tidepool/records/model/drafts/"
        run_etcdctl(cluster.get_processes("etcd"), "del", "--prefix", prefix)
    cluster.start()
    cluster.run("recover", exit_code=None).check_returncode()
    cluster.run(*command, exit_code=None)
    assert cluster.list_versions("model") == [1]

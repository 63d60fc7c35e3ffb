"""`diff`, `du`, `rollback`, mirrors and draft names as versions, in Python and as commands."""

import pytest

import tidepool
from tests.support.trees import MIB, make_bytes, write_tree


def read_objects(client, path):
    with client.open(path) as version:
        return {key: version.read(key) for key in version.list_keys()}


def test_diff(cluster, dataset, publish_objects):
    old = publish_objects({"kept": b"1", "modified": b"2", "removed": b"3"})
    new = publish_objects({"added": b"", "kept": b"1", "modified": b"4"})
    assert list(old.diff(new)) == [
        ("added", None, new.stat("added")),
        ("modified", old.stat("modified"), new.stat("modified")),
        ("removed", old.stat("removed"), None),
    ]
    assert [change.key for change in old.diff(new, prefix="m")] == ["modified"]
    assert list(new.diff(new)) == []
    assert cluster.run("diff", f"{dataset}@1", dataset).stdout.decode().splitlines() == [
        "added     added",
        "modified  modified",
        "removed   removed",
    ]
    (change,) = cluster.run_json("diff", f"{dataset}@1", dataset, "--prefix", "r")
    assert (change["change"], change["old"]["size"], change["new"]) == ("removed", 1, None)


def test_diff_spans_pages(cluster, dataset, publish_objects):
    keys = sorted(map(str, range(10_000)))
    old, new = (publish_objects(dict.fromkeys(keys, content)) for content in (b"", b"1"))
    assert [change.key for change in old.diff(new)] == keys
    assert [item["key"] for item in cluster.run_json("diff", f"{dataset}@1", dataset)] == keys


def test_usage(cluster, client, dataset, publish_objects):
    publish_objects({"shared": make_bytes(5 * MIB), "replaced": bytes(100)})
    with client.publish(dataset, base=1) as draft:
        draft.write("replaced", bytes(30))
        draft.copy({"copy": "replaced"})

    def get_sizes():
        return [(item.unique_bytes, item.shared_bytes) for item in client.measure_usage(dataset)]

    assert get_sizes() == [(100, 5 * MIB), (30, 5 * MIB + 30)]
    assert client.measure_usage(f"{dataset}@1")[0].cached_bytes == 0
    cluster.run("warm", f"{dataset}@1")
    (usage,) = cluster.run_json("du", f"{dataset}@1")
    assert (usage["unique_bytes"], usage["cached_bytes"]) == (100, 5 * MIB + 100)
    assert len(cluster.run("du", dataset).stdout.splitlines()) == 3
    client.delete_version(f"{dataset}@1")
    assert get_sizes() == [(5 * MIB + 30, 30)]
    cluster.run("du", f"{dataset}@1", exit_code=3)


def test_usage_of_shared_manifest_pages(client, dataset, publish_objects):
    publish_objects({f"{index:05}": b"12" for index in range(5000)})
    for key in ("00000", "04999"):
        with client.publish(dataset, base="latest") as draft:
            draft.write(key, b"123")
    assert [usage.unique_bytes for usage in client.measure_usage(dataset)] == [2, 0, 3]


def test_rollback(cluster, client, dataset, publish_objects):
    for content in (b"good", b"bad"):
        publish_objects({content.decode(): content})
    assert client.roll_back(f"{dataset}@1").number == 3
    assert read_objects(client, dataset) == {"good": b"good"}
    assert cluster.run_json("rollback", f"{dataset}@2")["version"] == 4
    assert read_objects(client, dataset) == {"bad": b"bad"}
    assert [usage.unique_bytes for usage in client.measure_usage(dataset)] == [0] * 4
    cluster.run("rollback", dataset, exit_code=2)
    cluster.run("rollback", f"{dataset}@9", exit_code=3)


def test_mirror_drops_what_the_directory_lacks(cluster, client, dataset, publish_objects, tmp_path):
    publish_objects({"a/kept": b"1", "a/dropped": b"2", "a/name/file": b"3", "ab": b"4"})
    directory = write_tree(tmp_path / "input", {"kept": b"1", "name": b"5"})
    cluster.run("publish", dataset, directory, "--mirror", exit_code=2)
    cluster.run("publish", dataset, directory, "--base", "latest", "--mirror", "--prefix", "a")
    assert read_objects(client, dataset) == {"a/kept": b"1", "a/name": b"5", "ab": b"4"}
    assert client.measure_usage(f"{dataset}@2")[0].unique_bytes == 1
    with client.publish(dataset, base="latest") as draft:
        draft.write_directory(directory, mirror=True)
    assert read_objects(client, dataset) == {"kept": b"1", "name": b"5"}

    (tmp_path / "empty").mkdir()
    cluster.run("publish", dataset, tmp_path / "empty", "--base", "3", "--mirror", exit_code=3)
    assert len(client.list_versions(dataset)) == 3


def test_draft_name_selects_its_newest_version(cluster, client, dataset, tmp_path):
    for name, content in [("step-100", b"1"), ("step-100", b"2"), ("v1", b"3")]:
        with client.publish(dataset, draft=name) as draft:
            draft.write("a", content)
    path = f"{dataset}@step-100"
    assert client.open(path).number == client.create_pin(path, "run").version == 2
    assert client.open(f"{dataset}@1").number == 1
    assert cluster.run("cat", f"{path}/a").stdout == b"2"
    directory = write_tree(tmp_path, {"b": b"4"})
    cluster.run("publish", dataset, directory, "--base", "step-100")
    assert read_objects(client, dataset) == {"a": b"2", "b": b"4"}
    assert client.publish(dataset, base="step-100").preview().read("a") == b"2"
    assert cluster.run_json("delete", f"{dataset}@v1")["version"] == 3
    client.delete_version(f"{dataset}@2")
    assert client.open(path).number == 1
    client.delete_version(f"{dataset}@1")
    with pytest.raises(tidepool.NotFoundError, match="draft name"):
        client.open(path)

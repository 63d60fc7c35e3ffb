"""The procedures for a version whose blobs a restore has damaged lose no intact data."""

import os

import pytest

import tidepool
from tests.support.cluster import ADOPTING_GC, WITHOUT_BACKGROUND_COLLECTION
from tests.support.trees import MIB, read_tree, write_tree


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@pytest.fixture
def cluster(start_cluster, source):
    return start_cluster("--source", source, WITHOUT_BACKGROUND_COLLECTION, host_count=0)


def publish_objects(cluster, objects, **options):
    with tidepool.Client(cluster.client_config).publish("model", **options) as draft:
        for key, content in objects.items():
            draft.write(key, content)


def locate_last_byte(cluster, source, path):
    last_range = cluster.run_json("plan", path)[-1]
    return source / last_range["blob"], last_range["blob_offset"] + last_range["length"] - 1


def invert_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 0xFF
    path.write_bytes(content)


@pytest.mark.parametrize("object_size", [100_000, 9 * MIB], ids=["packed", "large"])
def test_get_saves_every_intact_object(cluster, source, tmp_path, object_size):
    objects = {f"shard-{index}": os.urandom(object_size) for index in range(5)}
    publish_objects(cluster, objects)
    for key in ("shard-1", "shard-3"):  # Each gets a blob of its own.
        publish_objects(cluster, {key: objects[key][::-1]}, base="latest")
    invert_byte(*locate_last_byte(cluster, source, "model/shard-1"))
    locate_last_byte(cluster, source, "model/shard-3")[0].unlink()

    result = cluster.run("get", "model", tmp_path / "output", exit_code=6)

    assert "2 damaged objects" in result.stderr
    for key in ("shard-1", "shard-3"):
        assert key in result.stderr
        del objects[key]
    assert read_tree(tmp_path / "output") == objects


@pytest.mark.parametrize("path", ["model", "model/samples"])
def test_get_continues_after_a_damaged_manifest_page(cluster, source, tmp_path, path):
    objects = {f"samples/{index:04}{os.urandom(100).hex()}": b"1" for index in range(1000)}
    publish_objects(cluster, objects)
    blob_paths = [path for path in source.glob("datasets/**/*") if path.is_file()]
    invert_byte(max(blob_paths, key=os.path.getsize), 100)  # In the first leaf.
    damaged_count = cluster.run_json("verify", "model", exit_code=6)["damaged_count"]
    assert 0 < damaged_count < len(objects)

    result = cluster.run("get", path, tmp_path / "output", exit_code=6)

    assert f"{damaged_count} damaged objects" in result.stderr
    assert len(read_tree(tmp_path / "output")) == len(objects) - damaged_count


def test_get_fails_if_only_the_manifest_page_of_the_key_itself_is_damaged(
    cluster, source, tmp_path
):
    objects = {f"data.{index:04}{os.urandom(100).hex()}": b"1" for index in range(1000)}
    publish_objects(cluster, objects | {"data": b"2", "data/index": b"3"})
    blob_paths = [path for path in source.glob("datasets/**/*") if path.is_file()]
    invert_byte(max(blob_paths, key=os.path.getsize), 100)  # In the first leaf.

    result = cluster.run("get", "model/data", tmp_path / "output", exit_code=6)

    assert 'cannot look up the key "data"' in result.stderr
    assert read_tree(tmp_path / "output") == {"index": b"3"}
    cluster.run("get", "model/data/", tmp_path / "output")


@pytest.mark.parametrize("object_size", [100_000, 70 * MIB], ids=["packed", "two segments"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_adoption_is_refused_while_a_blob_has_wrong_bytes(cluster, source, object_size, is_deleted):
    publish_objects(cluster, {"weights": b"1"})
    publish_objects(cluster, {"weights": os.urandom(object_size)})
    if is_deleted:
        cluster.run("retention", "model", "--keep", "1")
    location = locate_last_byte(cluster, source, "model/weights")
    invert_byte(*location)
    cluster.run("recover")

    message = cluster.run(*ADOPTING_GC, exit_code=5).stderr

    assert "model@2 is unreadable" in message
    assert ("pin create model@1 NAME --deleted" in message) == is_deleted
    cluster.run("pin", "create", "model@1", "rescue", "--deleted")
    assert cluster.run("cat", "model/weights", "--pin", "rescue").stdout == b"1"
    invert_byte(*location)
    cluster.run(*ADOPTING_GC)


@pytest.mark.parametrize("is_imported_twice", [False, True])
def test_adoption_is_refused_while_the_checksum_table_of_an_import_has_wrong_bytes(
    start_cluster, source, tmp_path, is_imported_twice
):
    originals = write_tree(tmp_path / "originals", {"weights": os.urandom(20 * MIB)})
    cluster = start_cluster(
        "--source",
        source,
        f"--import-root={originals}",
        WITHOUT_BACKGROUND_COLLECTION,
        host_count=0,
    )
    import_command = ("import", "model", originals, "--allow-unversioned")
    if is_imported_twice:
        cluster.run(*import_command)
    else:
        publish_objects(cluster, {"weights": b"1"})
    earlier_paths = set(source.glob("datasets/**/*"))
    cluster.run(*import_command)
    cluster.run("retention", "model", "--keep", "1")
    (table_path,) = filter(os.path.isfile, set(source.glob("datasets/**/*")) - earlier_paths)
    invert_byte(table_path, 0)
    cluster.run("recover")

    assert "model@2 is unreadable" in cluster.run(*ADOPTING_GC, exit_code=5).stderr

    invert_byte(table_path, 0)
    assert cluster.run_json(*ADOPTING_GC)["version_count"] == 1
    cluster.run("verify", "model")


def test_adoption_ignores_damage_that_no_other_version_could_replace(cluster, source):
    publish_objects(cluster, {"shared": os.urandom(100_000)})
    publish_objects(cluster, {key: os.urandom(100_000) for key in "ab"}, base="latest")
    for key in ("shared", "b"):
        invert_byte(*locate_last_byte(cluster, source, f"model/{key}"))
    publish_objects(cluster, {"b": b"3"}, base="latest")
    cluster.run("retention", "model", "--keep", "1")
    cluster.run("recover")

    cluster.run(*ADOPTING_GC)

    assert not cluster.run_json("status")["needs_adoption"]


@pytest.mark.parametrize("is_recovered", [False, True])
def test_publish_repairs_a_truncated_pack(cluster, source, tmp_path, is_recovered):
    objects = {f"sample-{index:02}": os.urandom(100_000) for index in range(20)}
    write_tree(tmp_path / "input", objects)
    cluster.run("publish", "model", tmp_path / "input")
    pack_path, _ = locate_last_byte(cluster, source, "model/sample-00")
    os.truncate(pack_path, pack_path.stat().st_size * 3 // 4)
    if is_recovered:
        cluster.run("recover")

    cluster.run("publish", "model", tmp_path / "input", "--base", "latest")

    cluster.run("retention", "model", "--keep", "1")
    assert cluster.run_json(*ADOPTING_GC)["version_count"] == 1
    assert cluster.download("model", tmp_path / "output") == objects


@pytest.mark.xfail(strict=True, reason="the audit requires every part of a referenced pack")
def test_publish_repairs_a_pack_that_has_lost_a_part(cluster, source, tmp_path):
    objects = {f"sample-{index:03}": os.urandom(100_000) for index in range(300)}
    write_tree(tmp_path / "input", objects)
    cluster.run("publish", "model", tmp_path / "input")
    locate_last_byte(cluster, source, "model/sample-299")[0].unlink()

    cluster.run("publish", "model", tmp_path / "input", "--base", "latest")

    assert cluster.download("model", tmp_path / "output") == objects

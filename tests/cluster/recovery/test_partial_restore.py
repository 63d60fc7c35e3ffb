"""`tidepool recover` and `tidepool gc` on a source whose records are incomplete or damaged."""

import json
import multiprocessing
import pickle
import re
import shutil

import pytest

import tidepool
from tests.support.cluster import ADOPTING_GC, MIN_NUMBER_GAP, wait_until
from tests.support.etcd import run_etcdctl
from tests.support.trees import write_tree


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@pytest.fixture
def cluster(start_cluster, source):
    """Has model@1, which is deleted and pinned, and model@2 and model@3, which it retains."""
    cluster = start_cluster("--source", source, host_count=0)
    for content in (b"1", b"2", b"3"):
        cluster.publish("model", {"weights": content})
    cluster.run("pin", "create", "model@1", "run")
    cluster.run("delete", "model@1")
    cluster.run("retention", "model", "--keep", "5")
    return cluster


def assert_model_is_intact(cluster):
    cluster.run(*ADOPTING_GC)
    assert cluster.list_versions("model") == [2, 3]
    assert cluster.run("cat", "model@2/weights").stdout == b"2"
    assert cluster.run("cat", "model/weights", "--pin", "run").stdout == b"1"


def erase_catalog(cluster):
    cluster.stop()
    for member in cluster.get_processes("etcd"):
        shutil.rmtree(member.directory / "data")


def wait_for_index(source, epoch_number=1):
    wait_until(lambda: list(source.glob(f"control/epochs/0-indexed-*-{epoch_number}")))


def finish_background_writes(cluster, source, epoch_number):
    """Afterwards, no metadata node writes a record or an index entry without a request."""
    # A recovery leaves the retention setting pending, and its roll-forward writes the record.
    cluster.run("retention", "model", "--keep", "6")
    wait_for_index(source, epoch_number)
    cluster.stop("--only", "meta")  # The other node may still be indexing.
    cluster.start()


def remove_index(source):
    shutil.rmtree(source / "control/index", ignore_errors=True)
    for marker in source.glob("control/epochs/0-indexed-*"):
        marker.unlink()


def remove_checksums(source):
    """Leaves the records as release e71df29 stored them."""
    for path in source.glob("control/*/datasets/*/*/*"):
        path.write_text(re.sub(r',"checksum":"\w+"', "", path.read_text()))


def damage_record(source, pattern, old_text, new_text):
    (path,) = source.glob(f"control/*/datasets/model/{pattern}")
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))


def assert_recover_is_refused_without(cluster, source, *patterns):
    late_paths = [path for pattern in patterns for path in source.glob(f"control/{pattern}")]
    assert late_paths
    for index, path in enumerate(late_paths):
        path.rename(source.parent / f"late-{index}")
    assert "finish the restore" in cluster.run("recover", exit_code=5).stderr
    for index, path in enumerate(late_paths):
        (source.parent / f"late-{index}").rename(path)


RECORD_PATTERNS = ["versions/*3.1", "versions/*2.1", "versions/*1.3", "pins", "retention"]


@pytest.mark.parametrize("is_recovered", [False, True])
def test_catalog_reveals_missing_records(cluster, source, is_recovered):
    if is_recovered:
        cluster.run("recover")
    finish_background_writes(cluster, source, epoch_number=2 if is_recovered else 1)
    remove_index(source)

    for pattern in RECORD_PATTERNS:
        assert_recover_is_refused_without(cluster, source, f"*/datasets/model/{pattern}")

    cluster.run("recover")
    assert_model_is_intact(cluster)


@pytest.mark.parametrize(
    "patterns",
    [["*/datasets/model/versions/*3.1"], ["*/datasets/model/pins"], ["*/datasets", "index"]],
    ids=["last commit", "pin", "records and index"],
)
def test_index_reveals_missing_records_without_a_catalog(cluster, source, patterns):
    wait_for_index(source)
    erase_catalog(cluster)
    cluster.start()

    assert_recover_is_refused_without(cluster, source, *patterns)

    cluster.run("recover")
    assert_model_is_intact(cluster)


@pytest.mark.parametrize("pattern", ["epochs/000000000002", "*/datasets/model"])
def test_index_covers_a_recovered_epoch(cluster, source, pattern):
    cluster.run("recover")
    wait_for_index(source, epoch_number=2)
    erase_catalog(cluster)
    cluster.start()

    assert_recover_is_refused_without(cluster, source, pattern)


def test_previous_epoch_restores_a_backup_that_was_taken_during_a_recovery(cluster, source):
    cluster.run("recover")
    finish_background_writes(cluster, source, epoch_number=2)
    epoch_path = source / "control/epochs/000000000002"
    shutil.rmtree(source / "control" / json.loads(epoch_path.read_text())["id"])
    cluster.run("recover", exit_code=5)

    cluster.run("recover", "--accept-loss")

    assert_model_is_intact(cluster)
    cluster.run("recover")


@pytest.mark.parametrize("has_catalog", [True, False])
@pytest.mark.parametrize("epoch_number", [1, 2])
def test_accept_loss_restores_a_lost_epoch_record(cluster, source, epoch_number, has_catalog):
    if epoch_number == 2:
        cluster.run("recover")
    number = cluster.publish("model", {"weights": b"4"})
    wait_for_index(source, epoch_number)
    if not has_catalog:
        erase_catalog(cluster)
        cluster.start()
    epoch_path = source / f"control/epochs/{epoch_number:012}"
    expected_record = json.loads(epoch_path.read_text())
    epoch_path.unlink()

    cluster.run("recover", "--accept-loss")

    cluster.run(*ADOPTING_GC)
    assert cluster.list_versions("model") == [2, 3, number]
    assert cluster.run("cat", "model/weights").stdout == b"4"
    assert json.loads(epoch_path.read_text())["id"] == expected_record["id"]


def recover_before_records_arrive(cluster, source, pattern):
    """Starts epoch 2 without the version records that match `pattern`, then restores those."""
    paths = source.glob(f"control/*/datasets/model/versions/{pattern}")
    late_records = {path: path.read_bytes() for path in paths}
    for path in late_records:
        path.unlink()
    cluster.run("recover", "--accept-loss")
    wait_for_index(source, epoch_number=2)
    for path, content in late_records.items():
        path.write_bytes(content)


def test_accept_loss_restores_a_late_record_without_the_latest_epoch_record(cluster, source):
    recover_before_records_arrive(cluster, source, "*3.1")
    (source / "control/epochs/000000000002").unlink()

    cluster.run("recover", "--accept-loss")

    assert cluster.list_versions("model") == [2, 3]


@pytest.mark.parametrize(
    ("pattern", "change"),
    [("*3.1", "version"), ("*[23].1", "version"), ("*3.1", "pin"), ("*3.1", "retention")],
)
def test_accept_loss_merges_two_diverged_epochs(cluster, source, pattern, change):
    recover_before_records_arrive(cluster, source, pattern)
    contents = {2: b"2", 3: b"3"}
    if change == "version":
        contents[cluster.publish("model", {"weights": b"4"})] = b"4"
    elif change == "pin":
        cluster.run("pin", "create", "model@2", "production")
    else:
        cluster.run("retention", "model", "--keep", "all")
    cluster.stop("--only", "meta")  # It ends the background writes of records.
    cluster.start()
    (source / "control/epochs/000000000002").unlink()

    cluster.run("recover", "--accept-loss")

    assert cluster.list_versions("model") == list(contents)
    for number, content in contents.items():
        assert cluster.run("cat", f"model@{number}/weights").stdout == content
    if change == "pin":
        assert cluster.run("cat", "model/weights", "--pin", "production").stdout == b"2"


@pytest.mark.parametrize("has_index", [True, False])
def test_epoch_with_its_records_needs_no_recovery_marker(cluster, source, has_index):
    """etcd returns to the activation of an epoch whose recovery marker the source lacks."""
    cluster.run("recover")
    wait_for_index(source, epoch_number=2)
    cluster.stop("--only", "meta")
    members = cluster.get_processes("etcd")
    record = json.loads(run_etcdctl(members, "get", "tidepool/cluster", "--print-value-only"))
    record["state"] = "activating"
    run_etcdctl(members, "put", "tidepool/cluster", json.dumps(record, separators=(",", ":")))
    (marker_path,) = source.glob("control/*/recovery")
    marker_path.unlink()
    if not has_index:
        remove_index(source)
    cluster.start("--timeout", "0")

    cluster.run("recover")

    assert_model_is_intact(cluster)


@pytest.mark.parametrize("has_catalog", [True, False])
def test_accept_loss_omits_only_the_missing_record(cluster, source, has_catalog):
    if not has_catalog:
        erase_catalog(cluster)
        cluster.start()
    (path,) = source.glob("control/*/datasets/model/versions/*3.1")
    path.unlink()
    assert "--accept-loss" in cluster.run("recover", exit_code=5).stderr

    cluster.run("recover", "--accept-loss")

    number = cluster.publish("model", {"weights": b"4"})
    assert number >= 3 + MIN_NUMBER_GAP
    cluster.run("recover")
    assert cluster.list_versions("model") == [2, number]


@pytest.mark.parametrize("has_catalog", [True, False])
def test_accept_loss_applies_no_superseded_record(cluster, source, has_catalog):
    cluster.run("pin", "release", "model", "run")
    cluster.run("pin", "create", "model@3", "run")
    cluster.run("retention", "model", "--keep", "2")
    cluster.run("retention", "model", "--keep", "all")
    for content in (b"4", b"5"):
        cluster.publish("model", {"weights": content})
    wait_for_index(source)
    if not has_catalog:
        erase_catalog(cluster)
        cluster.start()
    for pattern in ("pins/*.3", "retention/*"):
        max(source.glob(f"control/*/datasets/model/{pattern}")).unlink()

    cluster.run("recover", "--accept-loss")

    number = cluster.publish("model", {"weights": b"6"})  # It completes the pending retention.
    for _ in range(2):
        pins = cluster.run_json("pin", "list", "model")
        assert [pin["version"] for pin in pins if pin["name"] == "run"] == [3]
        assert cluster.list_versions("model") == [2, 3, 4, 5, number]
        cluster.run("recover")


@pytest.mark.parametrize("is_pin_indexed", [True, False])
@pytest.mark.parametrize("change", ["deletion", "release"])
def test_accept_loss_frees_no_version_of_a_lost_pin(cluster, source, change, is_pin_indexed):
    """A backup in key order copies the records before these changes, and the index after them."""
    wait_for_index(source)
    if change == "release":
        cluster.run("pin", "create", "model@2", "staging")
    old_paths = set(source.glob("control/**/*"))
    cluster.run("pin", "create", "model@2", "production")
    pin_entries = set(source.glob("control/index/*/model+pins+*")) - old_paths
    cluster.run("delete", "model@2")
    if change == "release":
        old_paths |= set(source.glob("control/*/datasets/model/versions/*"))
        cluster.run("pin", "release", "model", "staging")
    erase_catalog(cluster)
    lost_records = set(source.glob("control/*/datasets/model/*/*")) - old_paths
    for path in lost_records if is_pin_indexed else lost_records | pin_entries:
        path.unlink()
    cluster.start()

    cluster.run("recover", "--accept-loss")

    cluster.run(*ADOPTING_GC)
    arguments = ["model@2/weights"] if change == "deletion" else ["model/weights", "--pin=staging"]
    assert cluster.run("cat", *arguments).stdout == b"2"


def test_accept_loss_keeps_the_deleted_version_of_a_lost_pin(cluster, source):
    wait_for_index(source)
    erase_catalog(cluster)
    (record_path,) = source.glob("control/*/datasets/model/pins/*")
    record_path.unlink()
    cluster.start()

    for _ in range(2):
        cluster.run("recover", "--accept-loss")
        cluster.run(*ADOPTING_GC)
        (pin,) = [pin for pin in cluster.run_json("pin", "list", "model") if pin["name"]]
        assert cluster.run("cat", "model/weights", "--pin", pin["name"]).stdout == b"1"
        assert cluster.list_versions("model") == [2, 3]

    cluster.run("pin", "release", "model", pin["name"])


def test_accept_loss_restores_no_pin_of_a_collected_version(cluster, source):
    def collect_version():
        cluster.run("gc")
        return list(source.glob("control/*/datasets/model/versions/*1.4"))

    cluster.run("pin", "release", "model", "run")
    wait_until(collect_version)
    wait_for_index(source)
    max(source.glob("control/*/datasets/model/pins/*.3")).unlink()

    cluster.run("recover", "--accept-loss")

    assert cluster.run_json("pin", "list", "model") == []


def test_accept_loss_applies_no_deletion_of_a_lost_commit(start_cluster, source):
    cluster = start_cluster("--source", source, host_count=0)
    cluster.publish("model", {"weights": b"1"})
    cluster.run("retention", "model", "--keep", "1")
    cluster.run("pin", "create", "model@1", "held")  # It prevents a record of the collection.
    cluster.publish("model", {"weights": b"2"})
    wait_for_index(source)
    erase_catalog(cluster)
    for pattern in ("pins/*", "versions/*2.1", "versions/*1.3"):
        max(source.glob(f"control/*/datasets/model/{pattern}")).unlink()
    cluster.start()

    cluster.run("recover", "--accept-loss")

    cluster.run(*ADOPTING_GC)
    assert cluster.run("cat", "model@1/weights").stdout == b"1"


def test_version_of_a_lost_deletion_does_not_displace_a_retained_one(cluster, source):
    cluster.run("pin", "create", "model@3", "held")  # It prevents a record of the collection.
    cluster.run("delete", "model@3")
    cluster.run("retention", "model", "--keep", "1")
    wait_for_index(source)
    max(source.glob("control/*/datasets/model/versions/*3.3")).unlink()

    cluster.run("recover", "--accept-loss")

    number = cluster.publish("model", {"weights": b"4"})  # It completes the pending retention.
    for _ in range(2):
        assert cluster.list_versions("model") == [2, 3, number]
        cluster.run("recover")


@pytest.mark.parametrize("command", ["delete model@2", "retention model --keep 1"])
def test_pending_change_does_not_reach_a_restored_backup(start_cluster, source, tmp_path, command):
    cluster = start_cluster("--source", source, host_count=0)
    for content in (b"1", b"2"):
        cluster.publish("model", {"weights": content})
    cluster.stop("--only", "meta")
    shutil.copytree(source, tmp_path / "backup")
    cluster.start()
    cluster.publish("model", {"weights": b"lost"})
    config = tmp_path / "client.toml"
    config.write_text(f'metadata_timeout = "3s"\n{cluster.client_config.read_text()}')
    for process in cluster.get_processes("meta"):
        process.pause()
    source.rename(tmp_path / "lost")
    (tmp_path / "backup").rename(source)
    for process in cluster.get_processes("meta"):
        process.resume()
    cluster.run(*command.split(), "--config", config, exit_code=75)

    cluster.run("recover")

    assert cluster.list_versions("model") == [1, 2]


def test_catalog_replaces_damaged_records_without_a_checksum(cluster, source):
    remove_checksums(source)
    damage_record(source, "retention/*", 'count":5', 'count":1')
    damage_record(source, "pins/*", '"version":1', '"version":3')
    damage_record(source, "versions/*2.1", "manifest_root", "manifest_soot")

    cluster.run("recover")

    assert_model_is_intact(cluster)


def test_tombstone_does_not_replace_a_record_without_a_checksum(cluster, source, tmp_path):
    cluster.stop("--only", "meta")
    shutil.copytree(source, tmp_path / "backup")
    remove_checksums(tmp_path / "backup")
    cluster.start()
    cluster.run("delete", "model@2")
    wait_until(lambda: cluster.run_json("gc")["held_version_count"] == 1)
    cluster.stop("--only", "meta")
    shutil.rmtree(source)
    (tmp_path / "backup").rename(source)
    cluster.start("--only", "meta")

    cluster.run("recover")

    assert_model_is_intact(cluster)


def test_upgrade_repairs_records_and_adds_checksums(cluster, source):
    cluster.stop()
    remove_index(source)
    remove_checksums(source)
    damage_record(source, "retention/*", 'count":5', 'count":1')
    cluster.start()
    wait_for_index(source)
    erase_catalog(cluster)
    cluster.start()

    damage_record(source, "pins/*", '"version":1', '"version":3')
    assert "checksum" in cluster.run("recover", exit_code=6).stderr
    damage_record(source, "pins/*", '"version":3', '"version":1')
    cluster.run("recover")
    assert_model_is_intact(cluster)


def test_new_cluster_keeps_the_blobs_of_an_arriving_backup(
    cluster, source, start_cluster, tmp_path
):
    cluster.stop()
    new_source = tmp_path / "new-source"
    new_cluster = start_cluster("--source", new_source, host_count=0)
    shutil.copytree(source / "datasets", new_source / "datasets", dirs_exist_ok=True)
    paths = sorted((new_source / "datasets").rglob("*"))

    new_cluster.run("gc")

    assert sorted((new_source / "datasets").rglob("*")) == paths


def test_version_that_a_partial_backup_omits_keeps_its_blobs(cluster, source):
    erase_catalog(cluster)
    remove_index(source)
    (path,) = source.glob("control/*/datasets/model/versions/*3.1")
    late_record = path.read_bytes()
    path.unlink()
    blobs = list_blobs(source)
    cluster.start()

    cluster.run("recover")

    assert cluster.list_versions("model") == [2]
    assert cluster.run_json("gc")["unadopted_bytes"] > 0
    assert list_blobs(source) == blobs

    path.write_bytes(late_record)
    assert path.name in cluster.run(*ADOPTING_GC, exit_code=5).stderr
    cluster.run("recover", "--accept-loss")
    cluster.run(*ADOPTING_GC)
    (pin,) = [pin for pin in cluster.run_json("pin", "list", "model@3") if pin["is_named"]]
    assert cluster.run("cat", "model/weights", "--pin", pin["name"]).stdout == b"3"


def test_damaged_records_without_a_checksum_or_catalog_free_nothing(cluster, source):
    erase_catalog(cluster)
    remove_checksums(source)
    damage_record(source, "retention/*", 'count":5', 'count":1')
    damage_record(source, "pins/*", '"version":1', '"version":3')
    cluster.start()

    assert b"model now keeps all versions" in cluster.run("recover").stdout

    numbers = [cluster.publish("model", {"weights": content}) for content in (b"4", b"5")]
    wait_until(lambda: cluster.run_json("gc")["unadopted_version_count"] == 1)
    assert cluster.list_versions("model") == [2, 3, *numbers]
    # A known issue: the damaged record equals that of a pin on model@3.
    assert cluster.run("cat", "model/weights", "--pin", "run").stdout == b"3"
    cluster.run("pin", "create", "model@1", "rescue", "--deleted")
    assert cluster.run("cat", "model/weights", "--pin", "rescue").stdout == b"1"


def list_blobs(source):
    return {path for path in source.glob("datasets/**/*") if path.is_file()}


def delete_and_collect_version(cluster, source, number):
    def run_collection():
        cluster.run(*ADOPTING_GC)
        return list(source.glob(f"control/*/datasets/model/versions/*{number}.4"))

    cluster.run("delete", f"model@{number}")
    wait_until(run_collection)


def recover_without_deletion_records(cluster, source, number):
    erase_catalog(cluster)  # Without a catalog, no metadata node can write the records again.
    for record_path in list(source.glob(f"control/*/datasets/model/versions/*{number}.[34]")):
        record_path.unlink()
    cluster.start()
    cluster.run("recover", "--accept-loss")


def test_accept_loss_restores_no_collected_version(cluster, source):
    finish_background_writes(cluster, source, epoch_number=1)
    delete_and_collect_version(cluster, source, 3)

    recover_without_deletion_records(cluster, source, 3)

    assert cluster.list_versions("model") == [2]


# The manifest of 6000 objects has pages outside its root.
@pytest.mark.parametrize("object_count", [1, 6000])
def test_collected_version_without_any_trace_is_refused(cluster, source, tmp_path, object_count):
    finish_background_writes(cluster, source, epoch_number=1)
    old_blobs = list_blobs(source)
    cluster.publish("model", {f"{index:08}-{index**5:020}": b"x" for index in range(object_count)})
    delete_and_collect_version(cluster, source, 4)
    wait_until(lambda: cluster.run("gc") and list_blobs(source) <= old_blobs)
    for entry in list(source.glob("control/index/*/model+versions+*4.[34]")):
        entry.unlink()
    recover_without_deletion_records(cluster, source, 4)
    publish = ["publish", "model", write_tree(tmp_path / "input", {"log": b"0"}), "--base=latest"]

    assert cluster.list_versions("model") == [2, 3, 4]
    for command in (["verify", "model"], publish, ADOPTING_GC):
        assert "model@4 is unreadable: restore" in cluster.run(*command, exit_code=5).stderr
    cluster.run("delete", f"model@{cluster.publish('model', {'weights': b'5'})}")
    wait_until(lambda: cluster.run("gc") and list_blobs(source) <= old_blobs)

    cluster.run("delete", "model@4")
    cluster.run(*publish)
    cluster.run(*ADOPTING_GC)
    assert cluster.download("model", tmp_path / "output") == {"weights": b"3", "log": b"0"}


def test_previous_epoch_restores_no_version_that_its_successor_collected(cluster, source):
    cluster.run("recover")
    wait_for_index(source, epoch_number=2)
    cluster.stop("--only", "meta")  # The other node may still be indexing.
    cluster.start()
    delete_and_collect_version(cluster, source, 3)
    erase_catalog(cluster)
    epoch_path = source / "control/epochs/000000000002"
    epoch_directory = source / "control" / json.loads(epoch_path.read_text())["id"]
    max(epoch_directory.glob("datasets/model/versions/*2.1")).unlink()
    epoch_path.unlink()
    cluster.start()

    cluster.run("recover", "--accept-loss")

    assert cluster.list_versions("model") == [2]


def test_accept_loss_discards_no_retention_setting_with_a_reused_sequence(cluster, source):
    finish_background_writes(cluster, source, epoch_number=1)
    old_paths = set(source.glob("control/**/*"))
    cluster.run("retention", "model", "--keep", "2")
    cluster.run("pin", "create", "model@3", "late")
    erase_catalog(cluster)
    paths = {*source.glob("control/*/datasets/model/*/*"), *source.glob("control/index/*/model+*")}
    late_objects = {path: path.read_bytes() for path in paths - old_paths}
    for path in late_objects:
        path.unlink()
    cluster.start()
    cluster.run("recover", "--accept-loss")
    cluster.run("retention", "model", "--keep", "all")
    wait_for_index(source, epoch_number=2)
    for path, content in late_objects.items():
        path.write_bytes(content)
    (source / "control/epochs/000000000002").unlink()

    cluster.run("recover", "--accept-loss")

    number = cluster.publish("model", {"weights": b"4"})
    assert cluster.list_versions("model") == [2, 3, number]
    assert cluster.run("cat", "model/weights", "--pin", "late").stdout == b"3"


def test_recovered_pin_does_not_prevent_the_use_of_the_previous_epoch(cluster, source, tmp_path):
    finish_background_writes(cluster, source, epoch_number=1)
    erase_catalog(cluster)
    (record_path,) = source.glob("control/*/datasets/model/pins/*")
    record_path.rename(tmp_path / "late")
    cluster.start()
    cluster.run("recover", "--accept-loss")
    wait_for_index(source, epoch_number=2)
    (tmp_path / "late").rename(record_path)
    (source / "control/epochs/000000000002").unlink()

    cluster.run("recover", "--accept-loss")

    assert_model_is_intact(cluster)


def test_lost_deletion_frees_no_blob_of_an_unfinished_restore(cluster, source, tmp_path):
    cluster.run("pin", "create", "model@3", "held")
    cluster.run("delete", "model@3")
    wait_for_index(source)
    erase_catalog(cluster)
    (record_path,) = source.glob("control/*/datasets/model/versions/*3.3")
    record_path.unlink()
    for path in [*source.glob("control/*/datasets/model/pins/*"), *source.glob("**/model+pins+*")]:
        path.unlink()
    (source / "datasets").rename(tmp_path / "late")
    cluster.start()

    cluster.run("recover", "--accept-loss")

    shutil.copytree(tmp_path / "late", source / "datasets", dirs_exist_ok=True)
    cluster.run(*ADOPTING_GC)
    assert cluster.run("cat", "model@3/weights").stdout == b"3"


def test_lost_deletion_does_not_let_gc_free_the_last_complete_version(start_cluster, source):
    cluster = start_cluster("--source", source, "--set=meta.gc_interval=0", host_count=0)
    cluster.publish("model", {"weights": b"1"})
    cluster.run("retention", "model", "--keep", "1")
    first_blobs = list_blobs(source)
    for content in (b"2", b"3"):
        cluster.publish("model", {"weights": content})
    wait_for_index(source)
    wait_until(lambda: list(source.glob("control/index/*/model+versions+*2.3")))
    erase_catalog(cluster)
    for pattern in ("*3.1", "*2.3"):
        max(source.glob(f"control/*/datasets/model/versions/{pattern}")).unlink()
    for path in list_blobs(source) - first_blobs:
        path.unlink()
    cluster.start()

    cluster.run("recover", "--accept-loss")

    assert "model@2 is unreadable" in cluster.run(*ADOPTING_GC, exit_code=5).stderr
    cluster.run("gc")
    assert list_blobs(source) == first_blobs
    assert cluster.list_versions("model") == [2]


def test_version_of_a_lost_deletion_is_readable_once_its_blobs_are_restored(
    start_cluster, source, tmp_path
):
    cluster = start_cluster("--source", source, host_count=0)
    cluster.publish("model", {"weights": b"1"})
    cluster.run("retention", "model", "--keep", "1")
    cluster.run("pin", "create", "model@1", "held")  # It prevents a record of the collection.
    cluster.publish("model", {"weights": b"2"})
    wait_for_index(source)
    wait_until(lambda: list(source.glob("control/index/*/model+versions+*1.3")))
    erase_catalog(cluster)
    for pattern in ("*2.1", "*1.3"):
        max(source.glob(f"control/*/datasets/model/versions/{pattern}")).unlink()
    (source / "datasets").rename(tmp_path / "late")
    cluster.start()

    cluster.run("recover", "--accept-loss")

    shutil.copytree(tmp_path / "late", source / "datasets", dirs_exist_ok=True)
    assert cluster.run("cat", "model/weights").stdout == b"1"


@pytest.mark.parametrize("method", ["pickle", "fork"])
def test_copy_of_a_handle_uses_the_replacement_of_a_lost_pin(start_cluster, method):
    cluster = start_cluster(host_count=1)
    cluster.publish("model", {"weights": b"1"})
    with tidepool.Client(cluster.get_client_config(0)).open("model") as version:
        cluster.run("delete", "model@1")
        cluster.processes["host-0"].kill()
        for member in cluster.get_processes("etcd"):
            member.kill()
            shutil.rmtree(member.directory / "data")
        cluster.start("--only", "etcd")
        cluster.run("recover")
        wait_until(lambda: cluster.run_json("pin", "list", "model"))
        cluster.run("pin", "release", "--awaited", "--host", "host-0")

        if method == "pickle":
            with pickle.loads(pickle.dumps(version)) as copy:
                assert copy.read("weights") == b"1"
        else:
            child = multiprocessing.get_context("fork").Process(
                target=version.read, args=["weights"]
            )
            child.start()
            child.join()
            assert child.exitcode == 0

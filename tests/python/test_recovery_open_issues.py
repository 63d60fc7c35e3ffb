"""Open bugs in `tidepool recover` that lose data."""

import re

import pytest


def list_record_paths(cluster, pattern):
    """Returns the source's records that match `pattern` (DATASET/KIND/NAME), in all epochs."""
    control_directory = cluster.processes["source"].directory / "data/tidepool/control"
    paths = list(control_directory.glob(f"*/datasets/{pattern}"))
    if not paths:
        pytest.fail(f"no record in {control_directory} matches {pattern!r}")
    return paths


def replace_once(path, pattern, replacement):
    text, match_count = re.subn(pattern, replacement, path.read_text())
    if match_count != 1:
        pytest.fail(f"{path} has {match_count} matches of {pattern!r}, expected 1")
    path.write_text(text)


def recover_during_restore(cluster, late_pattern, backup_directory):
    """Runs `recover` without the records that match `late_pattern`, and again with them."""
    source = cluster.processes["source"]
    source.stop()
    late_paths = list_record_paths(cluster, late_pattern)
    for index, path in enumerate(late_paths):
        path.rename(backup_directory / str(index))
    source.start()
    cluster.run("recover", exit_code=None)  # A refusal is correct.
    for index, path in enumerate(late_paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        (backup_directory / str(index)).rename(path)
    cluster.run("recover")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="records from before a recovery are not required"
)
def test_recover_during_restore_keeps_version_of_earlier_epoch(start_cluster, tmp_path):
    cluster = start_cluster(host_count=0)
    for dataset in ("other", "model"):
        cluster.publish(dataset, {"weights": b"1"})
    cluster.run("recover")

    recover_during_restore(cluster, "model/*/*", tmp_path)

    result = cluster.run("cat", "model@1/weights", exit_code=None)
    assert result.stdout == b"1", result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pin records are not required")
def test_recover_during_restore_keeps_named_pin(start_cluster, tmp_path):
    cluster = start_cluster(host_count=0)
    for content in (b"1", b"2"):
        cluster.publish("model", {"weights": content})
    cluster.run("pin", "create", "model@1", "run")
    cluster.run("delete", "model@1")

    recover_during_restore(cluster, "model/pins/*", tmp_path)

    result = cluster.run("cat", "model/weights", "--pin", "run", exit_code=None)
    assert result.stdout == b"1", result.stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a record without a checksum is not verified"
)
def test_recover_does_not_apply_damaged_record_without_checksum(start_cluster):
    cluster = start_cluster(host_count=0)
    for content in (b"1", b"2"):
        cluster.publish("model", {"weights": content})
    cluster.run("retention", "model", "--keep", "5")
    (record_path,) = list_record_paths(cluster, "model/retention/*")
    # Records that e71df29 stored have no checksum field.
    replace_once(record_path, r',"checksum":"\w+"', "")
    replace_once(record_path, 'count":5', 'count":1')

    cluster.run("recover", exit_code=None)  # A refusal is correct.
    cluster.run("gc")

    assert cluster.list_versions("model") == [1, 2]

from datetime import UTC, datetime

import numpy as np
import pytest

import tidepool
from tests.support.trees import make_bytes


def test_leaving_the_block_commits(dataset):
    with tidepool.publish(dataset, draft="step-1200") as draft:
        draft.write("rank-0.bin", b"weights")
        with pytest.raises(tidepool.NotFoundError):
            tidepool.open(dataset)
    with tidepool.open(f"{dataset}@latest") as version:
        assert version.info == draft.published
        assert version.info.draft == "step-1200"
        assert abs(datetime.now(UTC) - version.info.published_at).total_seconds() < 600
        assert version.read("rank-0.bin") == b"weights"


def test_exception_in_the_block_publishes_nothing(client, dataset):
    with pytest.raises(ZeroDivisionError), client.publish(dataset) as draft:
        draft.write("a", b"a")
        raise ZeroDivisionError
    with pytest.raises(tidepool.NotFoundError):
        client.open(dataset)


def test_commit_refuses_unclosed_file(client, dataset):
    draft = client.publish(dataset)
    file = draft.open("unclosed")
    file.write(b"content")
    with pytest.raises(tidepool.ConflictError, match="unclosed"):
        draft.commit()
    file.close()
    assert draft.commit().total_bytes == len(b"content")


def test_exception_discards_partially_written_object(client, dataset):
    with client.publish(dataset) as draft:
        draft.write("complete", b"a")
        with pytest.raises(ZeroDivisionError), draft.open("truncated") as file:
            file.write(b"a")
            raise ZeroDivisionError
    assert client.open(dataset).list_keys() == ["complete"]


def test_version_extends_its_base(client, dataset, publish_objects, tmp_path):
    publish_objects({"kept": b"1", "removed": b"2", "replaced": b"3"})
    (tmp_path / "file").write_bytes(b"4")
    with client.publish(dataset, base="latest") as draft:
        draft.remove("removed")
        draft.write_file("replaced", tmp_path / "file")
        draft.write_directory(tmp_path, prefix="new/")
    version = client.open(dataset)
    contents = {key: version.read(key) for key in version.list_keys()}
    assert contents == {"kept": b"1", "new/file": b"4", "replaced": b"4"}


def test_named_writers_publish_only_on_commit(client, dataset):
    for writer in ("a", "b"):
        with client.publish(dataset, draft="step", attempt_token="job-1", writer=writer) as draft:
            draft.write(writer, writer.encode())
    with pytest.raises(tidepool.NotFoundError):
        client.open(dataset)
    assert client.open(draft.commit(["a", "b"]).path).read_many(["a", "b"]) == [b"a", b"b"]


def test_new_attempt_fences_the_old_one(client, dataset):
    old_draft = client.publish(dataset, draft="step")
    old_draft.write("a", b"old")
    with client.publish(dataset, draft="step") as new_draft:
        new_draft.write("a", b"new")
        with pytest.raises(tidepool.ConflictError):
            old_draft.commit()
    assert client.open(dataset).read("a") == b"new"


def test_named_pin_outlasts_publish_delete_and_collection(client, dataset, publish_objects):
    content = make_bytes(100_000)
    publish_objects({"a": content}).close()
    pin = client.create_pin(dataset, "run-42")
    publish_objects({"a": b"new"}).close()
    client.delete_version(f"{dataset}@1")
    client.collect_garbage()

    assert [info.number for info in client.list_versions(dataset)] == [2]
    assert [(item.name, item.version) for item in client.list_pins(dataset)] == [(pin.name, 1)]
    with client.open(f"{dataset}@latest", pin="run-42") as version:
        assert version.read("a") == content
    client.release_pin(dataset, "run-42")
    assert client.list_pins(dataset) == []


def test_delete_requires_a_version_number(client, dataset):
    with pytest.raises(tidepool.InvalidArgumentError, match="NUMBER"):
        client.delete_version(f"{dataset}@latest")


def test_catalog_and_cluster_records(client, dataset, publish_objects):
    publish_objects({"a": b"a"})
    client.set_retention(dataset, 3)
    (info,) = (info for info in client.list_datasets() if info.name == dataset)
    assert (info.latest_version, info.retain_count) == (1, 3)
    assert {node.is_regional for node in client.get_cluster_status().nodes} == {False, True}


def test_missing_configuration_is_named(tmp_path):
    with pytest.raises(tidepool.TidepoolError, match=r"absent\.toml"):
        tidepool.open("tokens", config=tmp_path / "absent.toml")


def test_arrays_of_python_objects_are_refused(publish_objects):
    array = np.array(["text", None], dtype=object)
    with pytest.raises(tidepool.InvalidArgumentError, match="dtype object"):
        publish_objects({"key": array})
    with pytest.raises(tidepool.InvalidArgumentError, match="dtype object"):
        publish_objects({"key": bytes(16)}).read_into("key", array)

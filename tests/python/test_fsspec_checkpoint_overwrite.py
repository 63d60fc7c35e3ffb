"""`torch.distributed.checkpoint` saves by URL that overwrite a directory."""

import itertools

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._fsspec_filesystem import FsspecWriter

pytestmark = [
    pytest.mark.filterwarnings("ignore:torch.distributed is"),
    pytest.mark.filterwarnings("ignore:Detected an existing checkpoint"),
]


class FailingPlanner(dcp.DefaultSavePlanner):
    def resolve_data(self, write_item):
        raise RuntimeError("serialization failed")


def save_checkpoint(url, value, **options):
    writer = FsspecWriter(url, single_file_per_rank=False)
    dcp.save({key: torch.full((4,), value) for key in "ab"}, storage_writer=writer, **options)


def load_values(url):
    state = {key: torch.zeros(4, dtype=torch.int64) for key in "ab"}
    dcp.load(state, checkpoint_id=url)
    return set(torch.cat(list(state.values())).tolist())


@pytest.mark.parametrize("use_collectives", [True, False])
@pytest.mark.parametrize("directory", ["", "/last"])
def test_every_version_loads_one_checkpoint(
    file_system, client, dataset, directory, use_collectives
):
    url = f"tidepool://{dataset}{directory}"
    save_checkpoint(url, 1, use_collectives=use_collectives)
    expected_paths = file_system.find(dataset)
    first_number = client.list_versions(dataset)[-1].number
    save_checkpoint(url, 2, use_collectives=use_collectives)
    versions = client.list_versions(dataset)[first_number:]
    # Two shards, the temporary metadata, and its rename.
    values = [load_values(f"tidepool://{info.path}{directory}") for info in versions]
    assert values == [{1}, {1}, {1}, {2}]
    assert file_system.find(dataset) == expected_paths


def test_failed_save_keeps_the_checkpoint(file_system, client, dataset):
    url = f"tidepool://{dataset}/last"
    save_checkpoint(url, 1)
    client.set_retention(dataset, 1)
    with pytest.raises(dcp.CheckpointException, match="serialization failed"):
        save_checkpoint(url, 2, planner=FailingPlanner())
    with file_system.transaction:
        file_system.pipe(f"{dataset}/notes.txt", b"restarted")
    client.collect_garbage()
    assert load_values(url) == {1}


def test_copy_and_removal_create_no_backup(file_system, dataset):
    for content, name in itertools.product((b"1", b"2"), (".metadata", "__0_0.distcp")):
        file_system.exists(f"{dataset}/last/{name}")
        file_system.pipe(f"{dataset}/last/{name}", content)
    assert file_system.cat(file_system.find(dataset)) == {
        f"{dataset}/last/.metadata": b"2",
        f"{dataset}/last/__0_0.distcp": b"2",
    }
    assert file_system.exists(f"{dataset}/last/.metadata")
    file_system.rm(f"{dataset}/last", recursive=True)
    assert file_system.find(dataset) == []


def test_finished_save_of_another_layout_removes_the_backup(file_system, dataset):
    url = f"tidepool://{dataset}/last"
    for value, use_collectives in enumerate([True, False, True], start=1):
        save_checkpoint(url, value, use_collectives=use_collectives)
        assert load_values(url) == {value}
        assert not file_system.exists(f"{url}/.tidepool-backup")

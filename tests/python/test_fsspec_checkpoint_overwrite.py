"""`torch.distributed.checkpoint` saves by URL that overwrite a directory."""

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._fsspec_filesystem import FsspecWriter

import tidepool

pytestmark = [
    pytest.mark.filterwarnings("ignore:torch.distributed is"),
    pytest.mark.filterwarnings("ignore:Detected an existing checkpoint"),
]


def save_checkpoint(url, value, **options):
    writer = FsspecWriter(url, single_file_per_rank=False)
    dcp.save({key: torch.full((4,), value) for key in "ab"}, storage_writer=writer, **options)


def load_values(url):
    state = {key: torch.zeros(4, dtype=torch.int64) for key in "ab"}
    dcp.load(state, checkpoint_id=url)
    return set(torch.cat(list(state.values())).tolist())


def get_overwrite_refusal():
    return pytest.raises(
        (dcp.CheckpointException, FileExistsError), match="save to a new directory"
    )


@pytest.mark.parametrize("use_collectives", [True, False])
@pytest.mark.parametrize("directory", ["", "/last"])
def test_overwrite_is_refused(file_system, client, dataset, directory, use_collectives):
    url = f"tidepool://{dataset}{directory}"
    save_checkpoint(url, 1, use_collectives=use_collectives)
    version_count = len(client.list_versions(dataset))
    with get_overwrite_refusal():
        save_checkpoint(url, 2)
    with get_overwrite_refusal():
        save_checkpoint(url, 2, use_collectives=False)
    with get_overwrite_refusal(), file_system.transaction:
        save_checkpoint(url, 2)
    assert len(client.list_versions(dataset)) == version_count
    assert load_values(url) == {1}


def test_overwrite_as_one_version(file_system, client, dataset, tmp_path):
    url = f"tidepool://{dataset}/last"
    save_checkpoint(url, 1)
    first_number = client.list_versions(dataset)[-1].number
    with file_system.transaction:
        file_system.rm(url, recursive=True)
        save_checkpoint(url, 2)
    with client.publish(dataset, draft="step-3", base="latest"):
        save_checkpoint(f"tidepool://{dataset}@step-3/last", 3)
    save_checkpoint(str(tmp_path), 4)
    file_system.put(f"{tmp_path}/", url, recursive=True)
    versions = client.list_versions(dataset)[first_number:]
    assert [load_values(f"tidepool://{info.path}/last") for info in versions] == [{2}, {3}, {4}]


def test_copy_may_write_the_metadata_first(file_system, dataset, tmp_path):
    save_checkpoint(str(tmp_path), 1)
    for path in sorted(tmp_path.iterdir()):
        file_system.put_file(str(path), f"{dataset}/last/{path.name}")
    assert load_values(f"tidepool://{dataset}/last") == {1}


@pytest.mark.parametrize("leftover_value", [None, 1, 3])
def test_delayed_shard_commit_conflicts(file_system, dataset, leftover_value):
    url = f"tidepool://{dataset}/last"
    if leftover_value:
        save_checkpoint(url, leftover_value)
        file_system.rm(f"{url}/.metadata")
    delayed_shard = file_system.open(f"{url}/__0_0.distcp", "wb")
    delayed_shard.write(b"the shard of a dead job")
    save_checkpoint(url, 3)
    with pytest.raises(tidepool.ConflictError):
        delayed_shard.close()
    assert load_values(url) == {3}


def test_delayed_metadata_rename_conflicts(file_system, client, dataset):
    url = f"tidepool://{dataset}/last"
    save_checkpoint(url, 1)
    file_system.mv(f"{url}/.metadata", f"{url}/.metadata.tmp")
    with pytest.raises(tidepool.ConflictError), file_system.transaction:
        file_system.mv(f"{url}/.metadata.tmp", f"{url}/.metadata")
        with client.publish(dataset, base="latest") as draft:
            draft.write("last/__0_0.distcp", b"the first shard of the restarted job")
    assert not file_system.exists(f"{url}/.metadata")


@pytest.mark.parametrize("use_collectives", [True, False])
@pytest.mark.parametrize("next_use_collectives", [True, False])
def test_stored_backup_loads_until_the_next_save(
    file_system, dataset, use_collectives, next_use_collectives
):
    url = f"tidepool://{dataset}/last"
    save_checkpoint(f"{url}/.tidepool-backup", 1, use_collectives=use_collectives)
    file_system.pipe(f"{url}/__0_0.distcp", b"the first shard of a killed overwrite")
    assert load_values(url) == {1}
    save_checkpoint(url, 2, use_collectives=next_use_collectives)
    assert load_values(url) == {2}

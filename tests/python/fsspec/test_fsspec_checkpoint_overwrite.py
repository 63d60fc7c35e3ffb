"""`torch.distributed.checkpoint` saves by URL that overwrite a directory."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import patch

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint._fsspec_filesystem import FsspecWriter

import tidepool
from tidepool.fsspec import TidepoolFileSystem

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


@pytest.mark.parametrize("directory", ["", "/last"])
def test_overwrite_is_refused(file_system, client, dataset, directory):
    url = f"tidepool://{dataset}{directory}"
    save_checkpoint(url, 1)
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


def test_save_without_collectives_needs_a_draft(client, dataset):
    with pytest.raises((dcp.CheckpointException, ValueError), match="use_collectives=True"):
        save_checkpoint(f"tidepool://{dataset}/refused", 1, use_collectives=False)
    with client.publish(dataset, draft="step-2"):
        save_checkpoint(f"tidepool://{dataset}@step-2/last", 2, use_collectives=False)
    assert load_values(f"tidepool://{dataset}/last") == {2}


def run_before_open(monkeypatch, name, action):
    """Run `action` once, in another thread, just before a save opens the file `name`."""
    open_file, actions = TidepoolFileSystem.open, [action]

    def open_after_action(self, path, *arguments, **options):
        if path.endswith(name) and actions:
            with ThreadPoolExecutor(1) as pool:
                pool.submit(actions.pop()).result()
        return open_file(self, path, *arguments, **options)

    monkeypatch.setattr(TidepoolFileSystem, "open", open_after_action)


def test_second_live_job_is_refused(dataset, monkeypatch):
    url = f"tidepool://{dataset}/last"

    def run_second_job():
        with get_overwrite_refusal():
            save_checkpoint(url, 2)

    run_before_open(monkeypatch, "__0_1.distcp", run_second_job)
    save_checkpoint(url, 1)
    assert load_values(url) == {1}


@pytest.mark.parametrize("shard", ["__0_0.distcp", "__0_1.distcp"])
def test_delayed_rank_cannot_mix_shards(file_system, dataset, monkeypatch, shard):
    url = f"tidepool://{dataset}/last"

    def run_delayed_rank():
        with contextlib.suppress(FileExistsError):
            file_system.pipe(f"{url}/{shard}", b"the shard of a dead job")

    run_before_open(monkeypatch, "__0_1.distcp", run_delayed_rank)
    if shard == "__0_0.distcp":
        save_checkpoint(url, 1)
        assert load_values(url) == {1}
    else:
        with get_overwrite_refusal():
            save_checkpoint(url, 1)
        assert not file_system.exists(f"{url}/.metadata")


@pytest.mark.parametrize("name", ["__0_1.distcp", ".metadata.tmp"])
@pytest.mark.parametrize("change", ["replace", "roll_back", "remove_directory", "remove_shard"])
def test_save_that_lost_a_shard_fails(file_system, cluster, dataset, monkeypatch, name, change):
    url = f"tidepool://{dataset}/last"
    file_system.pipe(f"{dataset}/log", b"old")
    changes = {
        "replace": lambda: cluster.publish(dataset, {"log": b"new"}),
        "roll_back": lambda: cluster.run("rollback", f"{dataset}@1"),
        "remove_directory": lambda: file_system.rm(url, recursive=True),
        "remove_shard": lambda: file_system.rm(f"{url}/__0_0.distcp"),
    }
    run_before_open(monkeypatch, name, changes[change])
    with pytest.raises(dcp.CheckpointException, match="during the save"):
        save_checkpoint(url, 1)
    assert not file_system.exists(f"{url}/.metadata", refresh=True)


def test_save_whose_shard_was_recreated_fails(file_system, dataset, monkeypatch):
    url = f"tidepool://{dataset}/last"

    def recreate_shard():
        file_system.rm(f"{url}/__0_0.distcp")
        file_system.pipe(f"{url}/__0_0.distcp", b"the shard of a dead job")

    run_before_open(monkeypatch, ".metadata.tmp", recreate_shard)
    with pytest.raises(dcp.CheckpointException, match="during the save"):
        save_checkpoint(url, 1)
    assert not file_system.exists(f"{url}/.metadata", refresh=True)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
@pytest.mark.parametrize("version", ["latest", "step-1"])
def test_failed_writer_thread_fails_the_save(file_system, client, dataset, version):
    caller, has_failed = threading.current_thread(), threading.Event()

    class FailingPlanner(dcp.DefaultSavePlanner):
        def resolve_data(self, write_item):
            if threading.current_thread() is not caller:
                has_failed.set()
                raise MemoryError
            has_failed.wait()
            return super().resolve_data(write_item)

    url = f"tidepool://{dataset}@{version}/last"
    state, writer = (
        {key: torch.ones(4) for key in "ab"},
        FsspecWriter(url, thread_count=2, sync_files=False),
    )
    draft = client.publish(dataset, draft="step-1")
    with pytest.raises(dcp.CheckpointException, match="not completely written"):
        dcp.save(state, storage_writer=writer, planner=FailingPlanner())
    assert not file_system.exists(f"{url}/.metadata")
    draft.abort()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_load_reads_the_shards_of_its_metadata(file_system, dataset, monkeypatch, is_replaced):
    url = f"tidepool://{dataset}/last"
    save_checkpoint(url, 1)

    def change_dataset():
        with file_system.transaction:
            if is_replaced:
                file_system.rm(url, recursive=True)
                save_checkpoint(url, 2)
            file_system.pipe(f"{url}/log", b"unrelated")

    run_before_open(monkeypatch, "__0_1.distcp", change_dataset)
    if is_replaced:
        with pytest.raises(dcp.CheckpointException, match="replaced during the load"):
            load_values(url)
    else:
        assert load_values(url) == {1}


@pytest.mark.parametrize("is_successor_finished", [False, True])
def test_old_coordinator_cannot_finish_another_save(
    file_system, dataset, monkeypatch, is_successor_finished
):
    url = f"tidepool://{dataset}/last"

    def run_successor():
        file_system.rm(url, recursive=True)
        with (
            contextlib.nullcontext()
            if is_successor_finished
            else patch.object(FsspecWriter, "finish")
        ):
            save_checkpoint(url, 2)

    run_before_open(monkeypatch, ".metadata.tmp", run_successor)
    with pytest.raises(dcp.CheckpointException, match="during the save"):
        save_checkpoint(url, 1)
    if is_successor_finished:
        assert load_values(url) == {2}
        names = [path.rpartition("/")[2] for path in file_system.find(url)]
        assert names == [".metadata", "__0_0.distcp", "__0_1.distcp"]
    else:
        assert not file_system.exists(f"{url}/.metadata", refresh=True)


def test_failed_rank_keeps_the_shard_of_another_job(dataset):
    url = f"tidepool://{dataset}/last"
    storage = FsspecWriter(url).fs
    with pytest.raises(MemoryError), storage.create_stream(f"{url}/__0_0.distcp", "wb"):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(save_checkpoint, url, 1).result()
        raise MemoryError
    assert load_values(url) == {1}


@pytest.mark.parametrize("is_removal_atomic", [False, True])
def test_unrelated_changes_keep_the_last_checkpoint(
    file_system, client, dataset, is_removal_atomic
):
    save_checkpoint(f"tidepool://{dataset}/step-1", 1)
    client.set_retention(dataset, 1)
    with file_system.transaction if is_removal_atomic else contextlib.nullcontext():
        file_system.rm(f"{dataset}/step-1", recursive=True)
    file_system.pipe(f"{dataset}/step-2/__0_0.distcp", b"the only shard of a killed save")
    with file_system.transaction:
        file_system.pipe(f"{dataset}/log.tmp", b"1.5")
    file_system.mv(f"{dataset}/log.tmp", f"{dataset}/log")
    assert load_values(f"tidepool://{client.list_versions(dataset)[0].path}/step-1") == {1}
    save_checkpoint(f"tidepool://{dataset}/step-3", 3)
    assert [info.is_partial for info in client.list_versions(dataset)] == [False]


@pytest.mark.parametrize("leftover_value", [None, 1, 3])
def test_delayed_shard_commit_conflicts(file_system, dataset, leftover_value):
    url = f"tidepool://{dataset}/last"
    if leftover_value:
        save_checkpoint(url, leftover_value)
        file_system.rm(f"{url}/.metadata")
        with get_overwrite_refusal():
            save_checkpoint(url, 2)
        file_system.rm(url, recursive=True)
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
def test_stored_backup_loads_until_the_next_save(file_system, dataset, use_collectives, tmp_path):
    url = f"tidepool://{dataset}/last"
    save_checkpoint(str(tmp_path), 1, use_collectives=use_collectives)
    file_system.put(f"{tmp_path}/", f"{url}/.tidepool-backup", recursive=True)
    file_system.pipe(f"{url}/__0_0.distcp", b"the first shard of a killed overwrite")
    shard = (tmp_path / "__0_0.distcp").read_bytes()
    assert file_system.cat_ranges([f"{url}/__0_0.distcp"], 0, None) == [shard]
    assert load_values(url) == {1}
    file_system.rm(f"{url}/__0_0.distcp")
    save_checkpoint(url, 2)
    assert load_values(url) == {2}

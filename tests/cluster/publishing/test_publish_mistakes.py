"""Mistakes in a publish, an import or a download fail with their cause, or do no harm."""

import os
import signal

import pytest

import tidepool
from tests.support.cluster import run_tidepool
from tests.support.trees import MIB, make_bytes, write_tree

OBJECTS = {"file": b"1", "directory/file": b"2"}
SOLE_WRITER = ["--draft=a", "--attempt=a", "--writer=0", "--commit-writers=0"]


@pytest.fixture
def client(cluster):
    return tidepool.Client(cluster.client_config)


@pytest.fixture
def retained_dataset(cluster, dataset):
    """A dataset whose only version the next commit deletes."""
    cluster.publish(dataset, OBJECTS)
    cluster.run("retention", dataset, "--keep", "1")
    return dataset


@pytest.mark.parametrize("command", ["publish", "import"])
@pytest.mark.parametrize("options", [[], ["--base", "1"]])
def test_directory_without_files_is_refused(cluster, retained_dataset, tmp_path, command, options):
    (tmp_path / "subdirectory").mkdir()
    result = cluster.run(command, retained_dataset, tmp_path, *options, exit_code=3)
    assert "no file exists below" in result.stderr
    assert cluster.list_versions(retained_dataset) == [1]


def test_draft_without_objects_is_refused(cluster, client, retained_dataset):
    with pytest.raises(tidepool.InvalidArgumentError, match="no objects"):
        client.publish(retained_dataset).commit()
    assert cluster.list_versions(retained_dataset) == [1]


def test_commit_of_only_empty_writers_is_refused(cluster, client, retained_dataset):
    writers = ["0", "1"]
    for writer in writers:
        draft = client.publish(retained_dataset, draft="a", attempt_token="a", writer=writer)
        draft.finish()
    with pytest.raises(tidepool.InvalidArgumentError, match="no writer has objects"):
        draft.commit(writers)
    assert cluster.list_versions(retained_dataset) == [1]


def test_writer_with_an_empty_directory_does_not_finish(cluster, dataset, tmp_path):
    shared = ["--draft=step", "--attempt=first"]
    cluster.run("publish", dataset, tmp_path, *shared, "--writer=1", "--no-commit", exit_code=3)
    write_tree(tmp_path, OBJECTS)
    commit = ["--writer=0", "--commit-writers=0,1"]
    cluster.run("publish", dataset, tmp_path, *shared, *commit, exit_code=5)


@pytest.mark.parametrize(("writer", "objects"), [("0", {"rank-0": b"0"}), ("commit", {})])
def test_only_the_writer_named_commit_may_add_nothing(cluster, dataset, tmp_path, writer, objects):
    shared = ["--draft=step", "--attempt=first"]
    directory = write_tree(tmp_path / "input", OBJECTS)
    cluster.run("publish", dataset, directory, *shared, "--writer=1", "--no-commit")
    (tmp_path / "empty").mkdir()
    commit = ["--writer=0", "--commit-writers=0,1"]

    result = cluster.run("publish", dataset, tmp_path / "empty", *shared, *commit, exit_code=3)

    assert "--writer commit" in result.stderr
    commit = [f"--writer={writer}", f"--commit-writers={writer},1"]
    assert cluster.publish(dataset, objects, *shared, *commit) == 1
    assert cluster.download(dataset, tmp_path / "output") == OBJECTS | objects


@pytest.mark.parametrize("command", ["publish", "import"])
@pytest.mark.parametrize(
    ("name", "create_entry"),
    [
        ("fifo", os.mkfifo),
        ("dangling", lambda path: path.symlink_to("missing")),
        ("loop", lambda path: path.symlink_to("loop")),
        ("cycle", lambda path: path.symlink_to(".")),
        ("ancestor", lambda path: path.symlink_to("../..")),
        (".tidepool-uploads", os.mkdir),
    ],
)
def test_no_entry_is_omitted(cluster, dataset, tmp_path, command, name, create_entry):
    tree = write_tree(tmp_path / "tree", OBJECTS)
    create_entry(tree / "directory" / name)
    result = cluster.run(command, dataset, tree, exit_code=None)
    assert result.returncode > 0
    assert f"directory/{name}" in result.stderr
    cluster.run("ls", dataset, exit_code=3)


@pytest.mark.parametrize("command", ["publish", "import"])
def test_temporary_file_of_a_killed_get_is_refused(cluster, dataset, tmp_path, command):
    output_directory = tmp_path / "output"
    objects = {".tidepool-notes.tmp": b"1", "weights": make_bytes(2 * MIB)}
    cluster.publish(dataset, objects)
    # The first write beyond the limit kills the process.
    prefix = ["prlimit", f"--fsize={MIB}", "--core=0"]
    cluster.run("get", dataset, output_directory, command_prefix=prefix, exit_code=-signal.SIGXFSZ)
    cluster.run("get", dataset, output_directory)
    (path,) = (path for path in output_directory.iterdir() if path.name not in objects)

    assert path.name in cluster.run(command, dataset, output_directory, exit_code=2).stderr
    assert cluster.list_versions(dataset) == [1]
    path.unlink()
    cluster.run(command, dataset, output_directory)
    assert cluster.download(f"{dataset}@2", tmp_path / "copy") == objects


@pytest.mark.parametrize("command", ["publish", "import"])
def test_deep_and_linked_directories_are_included(cluster, dataset, tmp_path, command):
    objects = OBJECTS | {"deep/" * 40 + "file": b"3"}
    tree = write_tree(tmp_path / "tree", objects)
    (tree / "link").symlink_to("directory")
    cluster.run(command, dataset, tree)
    assert cluster.download(dataset, tmp_path / "copy") == objects | {"link/file": b"2"}


@pytest.mark.parametrize("command", ["publish", "import"])
def test_link_cycle_uploads_no_file_twice(cluster, dataset, tmp_path, command):
    size = 17 * MIB
    write_tree(tmp_path, {"data": make_bytes(size)})
    (tmp_path / "link").symlink_to(".")
    assert "cycle" in cluster.run(command, dataset, tmp_path, exit_code=2).stderr
    assert sum(blob.stat().st_size for blob in cluster.list_blobs(dataset)) <= size


@pytest.mark.parametrize("key", ["absent", "directory", "directory/", "./file", "directory/*"])
def test_removal_that_matches_no_key_is_refused(cluster, retained_dataset, tmp_path, key):
    arguments = ["--base", "1", "--remove", key]
    assert key in cluster.run("publish", retained_dataset, tmp_path, *arguments, exit_code=3).stderr
    assert cluster.list_versions(retained_dataset) == [1]


def test_removal_contradicts_a_file_and_needs_none(cluster, retained_dataset, tmp_path):
    arguments = ["--base", "1", "--remove", "file"]
    tree = write_tree(tmp_path / "tree", OBJECTS)
    result = cluster.run("publish", retained_dataset, tree, *arguments, exit_code=2)
    assert "contradicts" in result.stderr
    cluster.publish(retained_dataset, {}, *arguments)
    assert cluster.download(retained_dataset, tmp_path / "copy") == {"directory/file": b"2"}


@pytest.mark.parametrize(
    ("prefix", "expected_key"),
    [("./x", "x/file"), ("/x//y/./", "x/y/file"), (".", "file"), ("..x", "..x/file")],
)
def test_prefix_is_normalized(cluster, dataset, tmp_path, prefix, expected_key):
    cluster.publish(dataset, {"file": b"1"}, "--prefix", prefix)
    assert cluster.download(dataset, tmp_path) == {expected_key: b"1"}


@pytest.mark.parametrize("command", ["publish", "import"])
@pytest.mark.parametrize("key", ["directory", "file/nested"])
def test_name_cannot_be_a_file_and_a_directory(cluster, retained_dataset, tmp_path, command, key):
    write_tree(tmp_path, {key: b"3"})
    result = cluster.run(command, retained_dataset, tmp_path, "--base=1", exit_code=5)
    assert "as a file and as a directory" in result.stderr


def test_removal_frees_a_name_for_the_other_file_type(cluster, retained_dataset, tmp_path):
    objects = {"directory": b"3", "file/nested": b"4"}
    removals = [f"--remove={key}" for key in OBJECTS]
    cluster.publish(retained_dataset, objects, "--base=1", *removals)
    assert cluster.download(retained_dataset, tmp_path) == objects


def test_published_file_does_not_depend_on_an_imported_original(cluster, dataset, tmp_path):
    objects = {"small": b"1", "large": make_bytes(5 * MIB)}
    tree = write_tree(tmp_path / "tree", objects)
    cluster.run("import", dataset, tree, "--allow-unversioned")
    cluster.run("publish", dataset, tree, "--base=1")
    for key in objects:
        (tree / key).unlink()
    assert cluster.download(dataset, tmp_path / "copy") == objects


@pytest.mark.parametrize(
    ("command", "arguments", "message"),
    [
        ("publish", ["--prefix", "x/../.."], '".."'),
        ("publish", ["--base", ""], "--base"),
        ("publish", ["--config", ""], "--config"),
        ("publish", ["--draft", "step", "--attempt", "", "--writer", "0"], "--attempt"),
        (
            "import",
            [*SOLE_WRITER, "--shard-index=0", "--shard-count=2"],
            "--shard-count",
        ),
    ],
)
def test_invalid_option_is_refused(cluster, dataset, tmp_path, command, arguments, message):
    write_tree(tmp_path, OBJECTS)
    assert message in cluster.run(command, dataset, tmp_path, *arguments, exit_code=2).stderr
    cluster.run("ls", dataset, exit_code=3)


def test_empty_pin_name_does_not_select_latest(cluster, client, retained_dataset):
    cluster.run("cat", f"{retained_dataset}/file", "--pin", "", exit_code=2)
    with pytest.raises(tidepool.InvalidArgumentError, match="pin"):
        client.open(retained_dataset, pin="")


def test_empty_dataset_releases_no_pin(cluster, retained_dataset):
    cluster.run("pin", "create", retained_dataset, retained_dataset)
    cluster.run("pin", "release", "", retained_dataset, exit_code=2)
    cluster.run("pin", "release", f"{retained_dataset}@", retained_dataset, exit_code=2)
    cluster.run("pin", "release", retained_dataset, retained_dataset)


def test_python_publish_refuses_the_same_mistakes(client, retained_dataset, tmp_path):
    with pytest.raises(tidepool.InvalidArgumentError, match="attempt_token"):
        client.publish(retained_dataset, draft="step", attempt_token="")
    with pytest.raises(tidepool.NotFoundError), client.publish(retained_dataset) as draft:
        draft.write_directory(tmp_path)
    with pytest.raises(tidepool.NotFoundError), client.publish(retained_dataset, base=1) as draft:
        draft.remove("absent")
    assert client.open(retained_dataset).number == 1


def test_commit_cannot_omit_the_objects_of_its_own_writer(client, dataset):
    draft = client.publish(dataset)
    with client.join_draft(draft.handle, "worker") as worker:
        worker.write("worker", b"1")
    draft.write("main", b"2")
    with pytest.raises(tidepool.InvalidArgumentError, match="main"):
        draft.commit(["worker"])
    assert draft.commit(["worker", "main"]).object_count == 2


def test_download_keeps_a_replaced_file_private(cluster, retained_dataset, tmp_path):
    (tmp_path / "file").touch(mode=0o600)
    assert cluster.download(retained_dataset, tmp_path, umask=0o022) == OBJECTS
    assert (tmp_path / "file").stat().st_mode & 0o777 == 0o600


def test_deeply_dotted_key_is_refused(tmp_path):
    (tmp_path / "node.toml").write_text("a." * 400_000 + "a = 1")
    result = run_tidepool("node", tmp_path / "node.toml", "--check", exit_code=2)
    assert "at most 4096" in result.stderr
    setting = "--set=host." + "a." * 60_000 + "a=1"
    result = run_tidepool("up", "--data-dir", tmp_path / "cluster", setting, exit_code=2)
    assert "at most 4096" in result.stderr


def test_exception_aborts_a_draft_without_waiting_for_a_stopped_source(start_cluster):
    cluster = start_cluster("--set=client.metadata_timeout=1h", host_count=0)
    client = tidepool.Client(cluster.client_config)
    with pytest.raises(KeyError), client.publish("model") as draft:
        cluster.processes["source"].pause()
        raise KeyError
    cluster.processes["source"].resume()
    with pytest.raises(tidepool.ConflictError, match="aborted"):
        client.join_draft(draft.handle, "other")

"""`tidepool import` from MinIO and from a directory."""

import json
import mmap
import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

import tidepool
from tests.support.minio import run_minio
from tests.support.trees import MIB, make_bytes, read_tree, write_tree

OBJECTS = {
    "empty": b"",
    "small": b"content",
    "nested/ü & +%20.bin": make_bytes(40_000),
    "large": make_bytes(5 * MIB + 3),
}
SHARED_DRAFT = ["--draft=import", "--attempt=first"]


@pytest.fixture(scope="module")
def buckets(minio):
    return {
        "versioned": minio.create_bucket(is_versioned=True),
        "unversioned": minio.create_bucket(),
    }


@pytest.fixture(scope="module")
def s3_cluster(start_shared_cluster, minio, buckets):
    roots = [f"--import-root=s3://{bucket}" for bucket in buckets.values()]
    return start_shared_cluster(*roots, host_count=2, environment=minio.environment)


def upload_objects(minio, bucket, prefix, objects):
    for key, content in objects.items():
        # MinIO stalls a connection that boto3 reuses after an empty PUT.
        minio.make_client().put_object(Bucket=bucket, Key=f"{prefix}/{key}", Body=content)
    return f"s3://{bucket}/{prefix}"


def is_in_place(cluster, dataset):
    return "://" in json.dumps(cluster.run_json("plan", f"{dataset}/large"))


def assert_read_fails(cluster, path):
    result = cluster.run("cat", path, exit_code=None)
    assert result.returncode != 0
    assert result.stdout == b""


@pytest.mark.parametrize(
    ("bucket", "flags", "expected_in_place"),
    [
        ("versioned", ["--in-place"], True),
        ("versioned", ["--copy"], False),
        ("unversioned", ["--in-place"], False),
        ("unversioned", [], False),
    ],
)
def test_version_survives_overwritten_originals(
    s3_cluster, minio, buckets, dataset, tmp_path, bucket, flags, expected_in_place
):
    location = upload_objects(minio, buckets[bucket], dataset, OBJECTS | {"marker/": b""})
    upload_objects(minio, buckets[bucket], f"{dataset}-sibling", {"other": b"other"})
    s3_cluster.run("import", dataset, location, *flags)
    assert is_in_place(s3_cluster, dataset) == expected_in_place

    upload_objects(minio, buckets[bucket], dataset, {"large": OBJECTS["large"][::-1]})
    minio.make_client().delete_object(Bucket=buckets[bucket], Key=f"{dataset}/small")
    assert s3_cluster.download(dataset, tmp_path, host=1) == OBJECTS


def test_version_survives_an_expired_original(s3_cluster, minio, buckets, dataset):
    location = upload_objects(minio, buckets["versioned"], dataset, {"key": b"content"})
    s3_cluster.run("import", dataset, location)
    s3, original = minio.make_client(), {"Bucket": buckets["versioned"], "Key": f"{dataset}/key"}
    s3.delete_object(**original, VersionId=s3.head_object(**original)["VersionId"])
    assert s3_cluster.run("cat", f"{dataset}/key").stdout == b"content"


def test_https_bucket_as_source_and_import_root(start_cluster, tmp_path):
    with run_minio(tmp_path / "minio", use_tls=True) as minio:
        bucket = minio.create_bucket(is_versioned=True)
        location = upload_objects(minio, bucket, "originals", OBJECTS)
        cluster = start_cluster(
            f"--source=s3://{bucket}/source",
            f"--import-root={location}",
            host_count=2,
            environment=minio.environment | {"AWS_CA_BUNDLE": minio.ca_file},
        )
        cluster.run("import", "imported", location, "--in-place")
        cluster.publish("published", OBJECTS)
        for dataset in ("imported", "published"):
            assert cluster.download(dataset, tmp_path / dataset, host=1) == OBJECTS

        cluster.environment["AWS_CA_BUNDLE"] = str(tmp_path / "minio/tls/etcd-ca.crt")
        assert "certificate" in cluster.run("import", "untrusted", location, exit_code=4).stderr


def test_overwritten_unversioned_object_is_an_error(s3_cluster, minio, buckets, dataset):
    location = upload_objects(minio, buckets["unversioned"], dataset, OBJECTS)
    s3_cluster.run("import", dataset, f"{location}/", "--allow-unversioned")
    upload_objects(minio, buckets["unversioned"], dataset, {"large": OBJECTS["large"][::-1]})
    assert_read_fails(s3_cluster, f"{dataset}/large")
    assert s3_cluster.run("cat", f"{dataset}/small").stdout == OBJECTS["small"]


def test_overwritten_file_is_an_error(cluster, dataset, tmp_path):
    cluster.run("import", dataset, write_tree(tmp_path, OBJECTS), "--allow-unversioned")
    write_tree(tmp_path, {"large": OBJECTS["large"][::-1]})
    assert_read_fails(cluster, f"{dataset}/large")


def test_file_that_changes_during_the_import_is_never_mixed(cluster, dataset, tmp_path):
    contents = [bytes([value]) * (40 * MIB) for value in range(2)]
    originals = write_tree(tmp_path / "originals", {"file": contents[0]})
    versions = sorted(
        write_tree(tmp_path / "versions", dict(zip("ab", contents, strict=True))).iterdir()
    )
    process = cluster.spawn("import", dataset, originals)
    while process.poll() is None:
        for version in versions:
            (tmp_path / "link").hardlink_to(version)
            (tmp_path / "link").replace(originals / "file")
    _, error = process.communicate()
    if process.returncode == 0:
        assert cluster.run("cat", f"{dataset}/file").stdout in contents
    else:
        assert b"changed" in error
        assert_read_fails(cluster, f"{dataset}/file")


def test_symbolic_links_cannot_leave_the_import_roots(start_cluster, dataset, tmp_path):
    root = write_tree(tmp_path / "root", {"data/directory/file": b"content", "shared": b"shared"})
    (root / "data/link").symlink_to(root / "shared")
    (tmp_path / "alias").symlink_to(root)
    cluster = start_cluster(f"--import-root={tmp_path / 'alias'}", host_count=1)
    arguments = ["import", dataset, tmp_path / "alias/data", "--allow-unversioned"]
    cluster.run(*arguments)

    # The file keeps its inode and content, so only its location can make the nodes refuse it.
    (root / "data/directory").rename(tmp_path / "root-sibling")
    (root / "data/directory").symlink_to(tmp_path / "root-sibling")
    assert cluster.run("cat", f"{dataset}/link").stdout == b"shared"
    assert_read_fails(cluster, f"{dataset}/directory/file")
    assert "does not resolve" in cluster.run(*arguments, exit_code=4).stderr


def test_collection_leaves_originals(cluster, dataset, tmp_path):
    objects = OBJECTS | {"two-segments": make_bytes(65 * MIB + 1)}
    originals = write_tree(tmp_path / "originals", objects)
    cluster.run("import", dataset, "./originals/", "--allow-unversioned", cwd=tmp_path)
    assert is_in_place(cluster, dataset)
    cluster.run("gc")
    assert cluster.download(dataset, tmp_path / "output", host=1) == objects
    cluster.run("delete", f"{dataset}@1")
    cluster.run("gc")
    assert read_tree(originals) == objects


def test_hosts_import_disjoint_shards(cluster, dataset, tmp_path):
    objects = {f"file-{index}": make_bytes(100, index) for index in range(50)}
    originals = write_tree(tmp_path / "originals", objects)

    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(import_shard, cluster, dataset, originals, index, index, 3, host=index)
            for index in range(3)
        ]
    for future in futures:
        future.result()
    commit_writers(cluster, dataset, tmp_path / "empty", "0,1,2")
    assert cluster.download(dataset, tmp_path / "output", host=1) == objects


def import_shard(cluster, dataset, location, writer, index, count, **options):
    shard = [f"--writer={writer}", f"--shard-index={index}", f"--shard-count={count}"]
    cluster.run("import", dataset, location, *SHARED_DRAFT, *shard, "--no-commit", **options)


def commit_writers(cluster, dataset, empty_directory, writers, **options):
    empty_directory.mkdir(exist_ok=True)
    arguments = ["--writer=commit", f"--commit-writers={writers},commit"]
    return cluster.run("publish", dataset, empty_directory, *SHARED_DRAFT, *arguments, **options)


def test_commit_is_refused_until_every_shard_is_imported(cluster, dataset, tmp_path):
    objects = {f"{name}-{index}": b"content" for name in "ab" for index in range(20)}
    for key, content in objects.items():
        write_tree(tmp_path / key[0], {key: content})
    writers = []
    for name, index in [("a", 0), ("a", 1), ("b", 1), ("b", 0)]:
        import_shard(cluster, dataset, tmp_path / name, f"{name}{index}", index, 2)
        writers.append(f"{name}{index}")
        if len(writers) % 2 == 1:
            result = commit_writers(
                cluster, dataset, tmp_path / "empty", ",".join(writers), exit_code=5
            )
            assert f"lacks shard {1 - index} of 2" in result.stderr
    commit_writers(cluster, dataset, tmp_path / "empty", ",".join(writers))
    assert cluster.list_versions(dataset) == [1]
    assert cluster.download(dataset, tmp_path / "output") == objects


def test_commit_is_refused_for_shards_of_different_locations(cluster, dataset, tmp_path):
    for index, name in enumerate("ab"):
        location = write_tree(tmp_path / name, {f"{name}-{key}": b"content" for key in range(20)})
        import_shard(cluster, dataset, location, index, index, 2)
    result = commit_writers(cluster, dataset, tmp_path / "empty", "0,1", exit_code=5)
    assert "lacks shard 1 of 2" in result.stderr


def test_commit_is_refused_for_shards_that_listed_different_sizes(cluster, dataset, tmp_path):
    for index, content in enumerate([b"short", b"longer"]):
        location = write_tree(tmp_path / str(index), {str(key): content for key in range(20)})
        import_shard(cluster, dataset, location, index, index, 2)
    result = commit_writers(cluster, dataset, tmp_path / "empty", "0,1", exit_code=5)
    assert "lacks shard 1 of 2" in result.stderr


def test_commit_is_refused_for_shards_that_listed_different_etags(
    s3_cluster, minio, buckets, dataset, tmp_path
):
    bucket = buckets["unversioned"]
    for index, content in enumerate([b"first", b"other"]):
        for key in range(20):
            minio.make_client().put_object(Bucket=bucket, Key=f"{dataset}/{key}", Body=content)
        import_shard(s3_cluster, dataset, f"s3://{bucket}/{dataset}", index, index, 2)
    result = commit_writers(s3_cluster, dataset, tmp_path / "empty", "0,1", exit_code=5)
    assert "lacks shard 1 of 2" in result.stderr


def test_hosts_import_one_location_through_different_paths(cluster, dataset, tmp_path):
    objects = {f"directory-{index % 3}/{index}": b"content" for index in range(20)}
    for index in range(2):
        location = write_tree(tmp_path / f"mount-{index}", objects)
        import_shard(cluster, dataset, location, index, index, 2)
    commit_writers(cluster, dataset, tmp_path / "empty", "0,1")
    assert cluster.download(dataset, tmp_path / "output") == objects


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they equal two mounts of one")
def test_shards_of_different_locations_with_equal_keys_are_not_mixed(cluster, dataset, tmp_path):
    for index, content in enumerate([b"first", b"other"]):
        location = write_tree(tmp_path / str(index), {str(key): content for key in range(20)})
        import_shard(cluster, dataset, location, index, index, 2)
    if commit_writers(cluster, dataset, tmp_path / "empty", "0,1", exit_code=None).returncode == 0:
        assert len(set(cluster.download(dataset, tmp_path / "output").values())) == 1


def test_commit_names_the_shard_that_a_wrong_index_omits(cluster, dataset, tmp_path):
    objects = {f"{index}": b"content" for index in range(50)}
    originals = write_tree(tmp_path / "originals", objects)
    for writer, index in enumerate([0, 1, 1]):
        import_shard(cluster, dataset, originals, writer, index, 3)
    result = commit_writers(cluster, dataset, tmp_path / "empty", "0,1,2", exit_code=5)
    assert re.search("lacks shard 2 of 3.*another attempt token", result.stderr)
    draft = [SHARED_DRAFT[0], "--attempt=second"]
    for index in range(3):
        shard = [f"--writer={index}", f"--shard-index={index}", "--shard-count=3"]
        commit_option = "--commit-writers=0,1,2" if index == 2 else "--no-commit"
        cluster.run("import", dataset, originals, *draft, *shard, commit_option)
    assert cluster.download(dataset, tmp_path / "output") == objects


def test_commit_is_refused_for_different_shard_counts(cluster, dataset, tmp_path):
    originals = write_tree(tmp_path / "originals", {f"{index}": b"content" for index in range(50)})
    import_shard(cluster, dataset, originals, "0", 0, 2)
    import_shard(cluster, dataset, originals, "1", 1, 4)
    result = commit_writers(cluster, dataset, tmp_path / "empty", "0,1", exit_code=5)
    assert "lacks shard 1 of 2" in result.stderr


def test_resume_rereads_only_changed_objects_and_damaged_records(cluster, dataset, tmp_path):
    originals = write_tree(tmp_path / "originals", OBJECTS)
    resume_file = tmp_path / "resume"

    def import_and_verify():
        flags = ["--allow-unversioned", "--resume-file", resume_file]
        version = cluster.run_json("import", dataset, originals, *flags)["version"]
        assert cluster.download(dataset, tmp_path / str(version), host=1) == read_tree(originals)
        return resume_file.read_bytes()

    first_log = import_and_verify()
    assert import_and_verify() == first_log, "each object that is read appends a record"
    write_tree(originals, {"large": make_bytes(5 * MIB + 3, seed=1)})
    second_log = import_and_verify()
    assert len(first_log) < len(second_log) < 2 * len(first_log)
    for damaged_log in (second_log[:-9], second_log[:-9] + bytes(9), second_log[:50]):
        resume_file.write_bytes(damaged_log)
        import_and_verify()


def test_resume_reuses_unchanged_copies_of_the_same_attempt_only(cluster, dataset, tmp_path):
    originals = write_tree(tmp_path / "originals", OBJECTS)
    resume_file = tmp_path / "resume"

    def copy_objects(attempt, writer, commit_flag, **options):
        draft = ["--draft=import", f"--attempt={attempt}", f"--writer={writer}", commit_flag]
        copy = ["--copy", "--resume-file", resume_file]
        cluster.run("import", dataset, originals, *copy, *draft, **options)
        return resume_file.stat().st_size

    # The imports of writer "a" fail at their last step, because it has finished without objects.
    client = tidepool.connect(cluster.client_config)
    client.publish(dataset, draft="import", attempt_token="first", writer="a").finish()
    first_size = copy_objects("first", "a", "--no-commit", exit_code=5)
    repeated_size = copy_objects("first", "a", "--no-commit", exit_code=5)
    assert repeated_size == first_size, "each copy appends a record"
    write_tree(originals, {"small": b"changed"})
    second_size = copy_objects("first", "c", "--commit-writers=c")
    assert first_size < second_size < 1.5 * first_size
    cluster.run("gc")
    assert cluster.download(dataset, tmp_path / "1", host=1) == read_tree(originals)

    cluster.run("delete", f"{dataset}@1")
    cluster.run("gc")
    copy_objects("second", "c", "--commit-writers=c")
    assert resume_file.stat().st_size > second_size + first_size / 2
    assert cluster.download(dataset, tmp_path / "2", host=1) == read_tree(originals)


def test_invalid_input_publishes_nothing(cluster, s3_cluster, dataset, tmp_path):
    originals = write_tree(tmp_path / "originals", OBJECTS)
    other_file = write_tree(tmp_path, {"other": b"content"}) / "other"
    for target, arguments, message in [
        (s3_cluster, [originals], "import_roots"),
        (cluster, [tmp_path / "absent"], "absent"),
        (cluster, ["s3://"], "s3://"),
        (cluster, [originals, "--resume-file", other_file], "not an import log"),
    ]:
        result = target.run("import", dataset, *arguments, exit_code=None)
        assert result.returncode != 0
        assert message in result.stderr
        assert_read_fails(target, f"{dataset}/small")
    assert read_tree(originals) == OBJECTS
    assert other_file.read_bytes() == b"content"


def test_resume_rereads_a_file_with_a_restored_modification_time(cluster, dataset, tmp_path):
    flags = ["--allow-unversioned", "--resume-file", tmp_path / "resume"]
    for content in (b"old", b"new"):
        originals = write_tree(tmp_path / "originals", {"shard": content})
        os.utime(originals / "shard", (0, 0))
        cluster.run("import", dataset, originals, *flags)
    assert cluster.run("cat", f"{dataset}/shard").stdout == b"new"


@pytest.mark.parametrize("is_linked", [False, True])
def test_resume_file_is_never_imported(cluster, dataset, tmp_path, is_linked):
    originals = write_tree(tmp_path / "originals", OBJECTS)
    resume_file = "../resume" if is_linked else "resume"
    if is_linked:
        (originals / "link").symlink_to(resume_file)
    flags = ["--allow-unversioned", "--resume-file", resume_file]
    result = cluster.run("import", dataset, ".", *flags, cwd=originals, exit_code=2)
    assert "outside the location" in result.stderr
    assert not (originals / "resume").exists()


def test_import_in_place_needs_the_roots_of_the_cluster(start_cluster, dataset, tmp_path):
    shared = write_tree(tmp_path / "shared", {})
    private = write_tree(tmp_path / "private", {"shard": b"content"})
    (shared / "shard").symlink_to(private / "shard")
    cluster = start_cluster(f"--import-root={shared}", host_count=1)
    config = tmp_path / "client.toml"
    roots = f'[source]\nimport_roots = ["{shared}", "{private}"]'
    config.write_text(f"{cluster.client_config.read_text()}\n{roots}")

    for location in (private, shared):
        arguments = ["import", dataset, location, "--config", config]
        assert "--copy" in cluster.run(*arguments, "--allow-unversioned", exit_code=4).stderr
        cluster.run(*arguments, "--copy")
        assert cluster.run("cat", f"{dataset}/shard").stdout == b"content"


def test_parent_component_follows_a_symbolic_link(cluster, dataset, tmp_path):
    write_tree(tmp_path, {"data/shard": b"1", "release/data/shard": b"2", "release/bin/run": b""})
    (tmp_path / "bin").symlink_to("release/bin")
    cluster.run("import", dataset, "bin/../data", cwd=tmp_path)
    assert cluster.run("cat", f"{dataset}/shard").stdout == b"2"


def test_zero_padded_shard_index_is_decimal(cluster, dataset, tmp_path):
    objects = {f"file-{index}": b"content" for index in range(100)}
    originals = write_tree(tmp_path / "originals", objects)
    # As an octal number, "010" would repeat shard 8 and omit shard 10.
    for index in range(11):
        import_shard(cluster, dataset, originals, index, f"{index:03}", 11)
    commit_writers(cluster, dataset, tmp_path / "empty", ",".join(map(str, range(11))))
    assert len(cluster.run_json("ls", dataset)) == 100


def test_resume_rereads_a_file_that_changed_through_a_mapping(cluster, dataset, tmp_path):
    originals = write_tree(tmp_path / "originals", {"shard": bytes(3)})
    flags = ["--allow-unversioned", "--resume-file", tmp_path / "resume"]
    with (originals / "shard").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        for content in (b"old", b"new"):
            mapping[:] = content
            cluster.run("import", dataset, originals, *flags)
    assert cluster.run("cat", f"{dataset}/shard").stdout == b"new"


def test_verify_continues_after_a_refused_original(cluster, dataset, tmp_path):
    originals = write_tree(tmp_path, {"refused": b"1", "removed": b"2"})
    cluster.run("import", dataset, originals, "--allow-unversioned")
    for key in ("refused", "removed"):
        (originals / key).unlink()
    (originals / "refused").mkdir()
    result = cluster.run("verify", dataset, exit_code=6)
    assert b'"removed"' in result.stdout
    assert "refused" in result.stderr


def test_restored_original_is_readable_after_another_import(cluster, dataset, tmp_path):
    original = write_tree(tmp_path / "original", {"shard": b"content"})
    cluster.run("import", dataset, original, "--allow-unversioned")
    shutil.copytree(original, tmp_path / "backup")
    shutil.rmtree(original)
    (tmp_path / "backup").rename(original)
    cluster.run("verify", dataset, exit_code=6)

    cluster.run("import", dataset, original, "--allow-unversioned")

    cluster.run("verify", dataset)
    assert cluster.run("cat", f"{dataset}/shard").stdout == b"content"


def test_verify_with_a_wrong_secret_stops_early(start_cluster, minio):
    """Each refusal waits for a reload of the credentials."""
    source = f"--source=s3://{minio.create_bucket()}"
    cluster = start_cluster(source, host_count=1, environment=minio.environment)
    cluster.publish("tokens", {f"{index}": make_bytes(200_000, index) for index in range(40)})
    cluster.environment["AWS_SECRET_ACCESS_KEY"] = "wrong-secret"
    assert "stopped after 4 refused objects" in cluster.run("verify", "tokens", exit_code=4).stderr

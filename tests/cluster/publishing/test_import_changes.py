"""Repeated, appending and sharded imports, and the shards of `verify`."""

from urllib.parse import parse_qs, urlsplit

import pytest

import tidepool
from tests.support.s3_proxy import create_public_bucket, run_s3_proxy
from tests.support.trees import MIB, make_bytes, write_tree

SHARED_DRAFT = ["--draft=import", "--attempt=first"]


@pytest.fixture(scope="module")
def bucket(minio):
    return minio.create_bucket(is_versioned=True)


@pytest.fixture(scope="module")
def cluster(start_shared_cluster, minio, bucket, tmp_path_factory):
    roots = [f"--import-root=s3://{bucket}", f"--import-root={tmp_path_factory.getbasetemp()}"]
    return start_shared_cluster(*roots, host_count=1, environment=minio.environment)


@pytest.fixture(params=["directory", "bucket"])
def store_originals(request, minio, bucket, dataset, tmp_path):
    """Returns a function that stores objects in one location, and returns that."""

    def store_in_bucket(objects):
        for key, content in objects.items():
            minio.make_client().put_object(Bucket=bucket, Key=f"{dataset}/{key}", Body=content)
        return f"s3://{bucket}/{dataset}"

    if request.param == "bucket":
        return store_in_bucket
    return lambda objects: write_tree(tmp_path / "originals", objects)


def get_unique_size(cluster, dataset, version):
    usages = cluster.run_json("du", dataset)
    return next(usage["unique_bytes"] for usage in usages if usage["version"] == version)


def test_base_keeps_the_copies_of_unchanged_objects(cluster, dataset, store_originals, tmp_path):
    objects = {"same": make_bytes(9 * MIB), "small": make_bytes(2 * MIB), "changed": b"old"}
    cluster.run("import", dataset, store_originals(objects))
    changes = {"changed": b"new", "added": b"content"}
    cluster.run("import", dataset, store_originals(changes), "--base=latest")
    assert get_unique_size(cluster, dataset, 2) < MIB
    assert cluster.download(dataset, tmp_path / "output") == objects | changes


def test_base_in_place_keeps_only_equal_references(cluster, dataset, store_originals, tmp_path):
    objects = {"same": make_bytes(2 * MIB), "changed": b"old"}
    cluster.run("import", dataset, store_originals(objects), "--allow-unversioned")
    location, resume_file = store_originals({"changed": b"new"}), tmp_path / "resume"
    flags = ["--allow-unversioned", "--base=latest", "--resume-file", resume_file]
    cluster.run("import", dataset, location, *flags)
    assert cluster.download(dataset, tmp_path / "output") == objects | {"changed": b"new"}
    was_read_again = resume_file.stat().st_size > 1000
    assert was_read_again == (not str(location).startswith("s3://"))


@pytest.mark.parametrize("store_originals", ["bucket"], indirect=True)
def test_base_in_place_replaces_a_damaged_checksum_table(cluster, dataset, store_originals):
    content = make_bytes(16 * MIB)
    arguments = ["import", dataset, store_originals({"shard": content}), "--in-place"]
    cluster.run(*arguments)
    table = cluster.list_blobs(dataset)[-1]
    table.write_bytes(bytes(table.stat().st_size))
    cluster.run("verify", dataset, exit_code=6)

    cluster.run(*arguments, "--base=latest")

    assert cluster.run_json("verify", dataset)["damaged_count"] == 0
    assert cluster.run("cat", f"{dataset}/shard").stdout == content


def test_prefix_appends_a_subdirectory(cluster, dataset, store_originals, tmp_path):
    objects = {"day-1/shard": b"1", "day-2/shard": b"2", "day-2/nested/shard": b"3"}
    location = store_originals(objects)
    cluster.run("import", dataset, f"{location}/day-1", "--prefix=day-1")
    cluster.run("import", dataset, f"{location}/day-2", "--prefix=./day-2/", "--base=latest")
    assert cluster.download(dataset, tmp_path / "output") == objects


@pytest.mark.parametrize("store_originals", ["bucket"], indirect=True)
@pytest.mark.parametrize("depth", [1, 2])
def test_shards_divide_the_directories(cluster, dataset, store_originals, tmp_path, depth):
    keys = ["top", "a/file", "a/x/1", "a/x/y/2", "a-b/ü +/3", "b/x/4", "b/z/5", "c/6"]
    objects = {key: key.encode() for key in keys}
    arguments = [store_originals(objects), *SHARED_DRAFT, "--shard-count=3"]

    def import_shard(index, *options, **run_options):
        shard = [f"--writer={index}", f"--shard-index={index}", f"--shard-depth={depth}"]
        return cluster.run("import", dataset, *arguments, *shard, *options, **run_options)

    import_shard(0, "--no-commit")
    import_shard(1, "--no-commit")
    import_shard(2, "--commit-writers=0,1,2")
    assert cluster.download(dataset, tmp_path / "output") == objects


def test_shard_depth_is_refused_for_a_directory(cluster, dataset, tmp_path):
    location = write_tree(tmp_path, {"a/1": b"1", "b/2": b"2"})
    shard = ["--writer=0", "--shard-index=0", "--shard-count=2", "--shard-depth=1", "--no-commit"]
    result = cluster.run("import", dataset, location, *SHARED_DRAFT, *shard, exit_code=2)
    assert "need an s3:// location" in result.stderr


def test_shards_that_divide_two_buckets_are_refused(start_cluster, minio):
    buckets = [minio.create_bucket() for _ in range(2)]
    roots = [f"--import-root=s3://{bucket}" for bucket in buckets]
    cluster = start_cluster(*roots, host_count=0, environment=minio.environment)
    for index, bucket in enumerate(buckets):
        for key in (f"a/{index}", f"b/{index}"):
            minio.make_client().put_object(Bucket=bucket, Key=key, Body=b"1")
        shard = [f"--writer={index}", f"--shard-index={index}", "--shard-count=2"]
        arguments = ["tokens", f"s3://{bucket}", *SHARED_DRAFT, *shard, "--shard-depth=1"]
        ending = "--commit-writers=0,1" if index else "--no-commit"
        result = cluster.run("import", *arguments, ending, exit_code=5 if index else 0)
    assert "lacks shard" in result.stderr


def test_shards_list_only_their_ranges_of_a_flat_prefix(start_cluster, minio, tmp_path):
    keys = ["0", "a-b/1", "a-c", "a/x/2", "a0", "b", "c d", "ü", "üü"]
    objects = {key: key.encode() for key in keys}
    bucket, starts = create_public_bucket(minio), []
    for key, content in objects.items():
        minio.make_client().put_object(Bucket=bucket, Key=f"flat/{key}", Body=content)

    def record_listing(request):
        query = parse_qs(urlsplit(request.path).query)
        if query.get("prefix") == ["flat/"] and query["max-keys"] != ["1"]:
            starts.extend(query.get("start-after", [""]))

    with run_s3_proxy(minio, record_listing) as environment:
        cluster = start_cluster(
            f"--import-root=s3://{bucket}", host_count=0, environment=environment
        )

        def import_shard(index, boundaries, *options, prefix="flat", **run_options):
            shard = [f"--writer={index}", f"--shard-index={index}", "--shard-count=2"]
            arguments = [f"--shard-boundaries={boundaries}", "tokens", f"s3://{bucket}/{prefix}"]
            return cluster.run("import", *arguments, *SHARED_DRAFT, *shard, *options, **run_options)

        for invalid in ["b,a", "a,a", "a/x"]:
            assert "shard boundary" in import_shard(0, invalid, "--no-commit", exit_code=2).stderr
        import_shard(0, "a", "--no-commit", prefix="absent", exit_code=3)
        import_shard(0, "a,a-c,a1,a2,ü", "--no-commit")
        assert starts == ["", "flat/a-c", "flat/a2"]
        import_shard(1, "a,a-c,a1,a2,ü", "--commit-writers=0,1")
        assert starts[3:] == ["flat/a", "flat/a1", "flat/ü"]
        assert cluster.download("tokens", tmp_path / "output") == objects


@pytest.mark.parametrize("store_originals", ["bucket"], indirect=True)
def test_shards_with_different_boundaries_are_refused(cluster, dataset, store_originals):
    location = store_originals(dict.fromkeys("abc", b"content"))
    arguments = ["import", dataset, location, *SHARED_DRAFT, "--shard-count=2"]
    cluster.run(*arguments, "--writer=0", "--shard-index=0", "--no-commit", "--shard-boundaries=a")
    last_shard = ["--writer=1", "--shard-index=1", "--commit-writers=0,1", "--shard-boundaries=b"]
    assert "lacks shard" in cluster.run(*arguments, *last_shard, exit_code=5).stderr


@pytest.mark.parametrize(
    ("store_originals", "option"),
    [("bucket", "--shard-depth=1"), ("bucket", "--prefix=other"), ("directory", "--prefix=other")],
    indirect=["store_originals"],
)
def test_shards_with_different_options_are_refused(cluster, dataset, store_originals, option):
    location = store_originals({f"{index}/shard": b"content" for index in range(6)})
    arguments = ["import", dataset, location, *SHARED_DRAFT, "--shard-count=2"]
    cluster.run(*arguments, "--writer=0", "--shard-index=0", "--no-commit", option)
    last_shard = ["--writer=1", "--shard-index=1", "--commit-writers=0,1"]
    assert "lacks shard" in cluster.run(*arguments, *last_shard, exit_code=5).stderr


def test_resume_file_of_an_attempt_omits_checksums(cluster, dataset, store_originals, tmp_path):
    objects, resume_file = {"shard": make_bytes(16 * MIB)}, tmp_path / "resume"
    arguments = [store_originals(objects), "--allow-unversioned", "--resume-file", resume_file]
    # The import of writer "a" fails at its last step, because it has finished without objects.
    client = tidepool.Client(cluster.client_config)
    with pytest.MonkeyPatch.context() as patch:
        for name, value in cluster.environment.items():
            patch.setenv(name, value)
        client.publish(dataset, draft="import", attempt_token="first", writer="a").finish()
    cluster.run(
        "import", dataset, *arguments, *SHARED_DRAFT, "--writer=a", "--no-commit", exit_code=5
    )
    first_log = resume_file.read_bytes()
    assert 100 < len(first_log) < 1000
    cluster.run("import", dataset, *arguments, *SHARED_DRAFT, "--writer=b", "--commit-writers=b")
    assert resume_file.read_bytes() == first_log, "each object that is read appends a record"
    cluster.run("gc")
    assert cluster.download(dataset, tmp_path / "output") == objects


@pytest.mark.parametrize(("prefix", "object_count"), [("", 3000), ("/1", 1000)])
def test_shards_of_verify_check_each_object_once(cluster, dataset, tmp_path, prefix, object_count):
    objects = {f"{index // 1000}/{index}": b"content" for index in range(3000)}
    cluster.publish(dataset, objects)
    counts = [
        cluster.run_json("verify", dataset + prefix, "--shard-count=3", f"--shard-index={index}")[
            "object_count"
        ]
        for index in range(3)
    ]
    assert sum(counts) == object_count
    assert max(counts) - min(counts) <= 1


def test_one_shard_of_verify_reports_a_damaged_object(cluster, dataset, tmp_path):
    originals = write_tree(tmp_path, {f"{index}": b"content" for index in range(6)})
    cluster.run("import", dataset, originals, "--allow-unversioned")
    (originals / "3").unlink()
    arguments = ["verify", dataset, "--shard-count=3"]
    for index, exit_code in enumerate([0, 6, 0, 2]):
        cluster.run(*arguments, f"--shard-index={index}", exit_code=exit_code)

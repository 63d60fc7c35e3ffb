"""`tidepool ls`, `cat`, `get`, `plan`, `warm` and `verify`."""

import json
import math
import os
import random
import struct
from pathlib import Path

import pytest

import tidepool
from tests.support.etcd import start_without_elections
from tests.support.trees import KIB, MIB, make_bytes, read_tree, write_tree

SHARD = make_bytes(5 * MIB + 17)
OBJECTS = {
    "empty": b"",
    "train/a/deep": b"deep",
    "train/shard": SHARD,
    "training-notes": b"notes",
    "z\x1b[2J\nforged": b"z",
}


@pytest.fixture(scope="module")
def tokens(cluster):
    return f"read-tokens@{cluster.publish('read-tokens', OBJECTS)}"


def test_ls_lists_datasets_versions_and_objects(cluster, dataset):
    cluster.publish(dataset, {"a": b"1"})
    cluster.publish(dataset, OBJECTS)

    (entry,) = (entry for entry in cluster.run_json("ls") if entry["dataset"] == dataset)
    assert (entry["latest_version"], entry["version_count"]) == (2, 2)
    versions = cluster.run_json("ls", dataset, "--versions")
    assert [version["object_count"] for version in versions] == [1, len(OBJECTS)]
    listed = [(entry["key"], entry["size"]) for entry in cluster.run_json("ls", f"{dataset}/")]
    assert listed == [(key, len(content)) for key, content in OBJECTS.items()]
    assert f"{dataset}@2".encode() in cluster.run("ls", dataset, "--versions").stdout


def test_ls_groups_keys_by_delimiter(cluster, tokens):
    entries = cluster.run_json("ls", f"{tokens}/train/", "--delimiter", "/")
    assert [entry.get("prefix") or entry["key"] for entry in entries] == ["train/a/", "train/shard"]


def test_ls_lists_more_than_one_page(cluster, dataset):
    keys = [f"{index:05}" for index in range(2500)]
    cluster.publish(dataset, dict.fromkeys(keys, b"x"))
    assert [entry["key"] for entry in cluster.run_json("ls", dataset)] == keys


def test_ls_escapes_control_characters(cluster, tokens):
    output = cluster.run("ls", tokens).stdout
    assert len(output.splitlines()) == len(OBJECTS)
    assert b"\x1b" not in output


@pytest.mark.parametrize(
    ("byte_range", "start", "stop"),
    [("0-0", 0, 1), ("16383-16384", 16383, 16385), ("1MiB-", MIB, None), ("-100", -100, None)],
)
def test_cat_returns_the_range(cluster, tokens, byte_range, start, stop):
    output = cluster.run("cat", f"{tokens}/train/shard", "--range", byte_range).stdout
    assert output == SHARD[start:stop]


def test_cat_returns_whole_objects(cluster, tokens):
    assert cluster.run("cat", f"tidepool://{tokens}/train/shard", host=1).stdout == SHARD
    assert cluster.run("cat", f"{tokens}/empty").stdout == b""


@pytest.mark.parametrize("byte_range", ["9-5", "5", "a-b", "1-2-3", f"0-{len(SHARD)}", "1GiB-"])
def test_cat_rejects_a_bad_range(cluster, tokens, byte_range):
    result = cluster.run("cat", f"{tokens}/train/shard", "--range", byte_range, exit_code=2)
    assert byte_range in result.stderr
    assert result.stdout == b""


def test_cat_into_a_closed_pipe_is_silent_and_releases_its_pin(cluster, dataset):
    cluster.publish(dataset, {"shard": SHARD})
    with cluster.spawn("cat", f"{dataset}/shard") as reader:
        assert reader.stdout.read(10) == SHARD[:10]
        reader.stdout.close()
        assert reader.stderr.read() == b""
    assert reader.returncode == 141
    assert cluster.run_json("pin", "list", dataset) == []


def test_cat_reports_a_full_output_device(cluster, tokens):
    with Path("/dev/full").open("wb") as full:
        reader = cluster.spawn("cat", f"{tokens}/training-notes", stdout=full)
    assert b"No space left" in reader.communicate()[1]
    assert reader.returncode != 0


@pytest.mark.parametrize("command", ["ls", "cat", "get", "plan", "warm", "verify"])
@pytest.mark.parametrize(
    ("path", "message"),
    [
        ("absent/empty", "absent"),
        ("read-tokens@99/empty", "version 99"),
        ("read-tokens/nothing", "nothing"),
    ],
)
def test_missing_dataset_version_or_key_is_named(cluster, tokens, tmp_path, command, path, message):
    result = cluster.run(command, path, "--json", exit_code=3, cwd=tmp_path)
    error = json.loads(result.stderr)["error"]
    assert (error["code"], error["is_retryable"]) == ("not_found", False)
    assert message in error["message"]
    assert result.stdout == b""
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("key", "output", "expected"),
    [
        ("train/shard", "renamed", {"renamed": SHARD}),
        ("train/shard", "new/", {"new/shard": SHARD}),
        ("train/shard", ".", {"shard": SHARD}),
        ("train", "out", {"out/a/deep": b"deep", "out/shard": SHARD}),
        ("train/", "out/", {"out/a/deep": b"deep", "out/shard": SHARD}),
    ],
)
def test_get_maps_keys_to_files(cluster, tokens, tmp_path, key, output, expected):
    cluster.run("get", f"{tokens}/{key}", output, cwd=tmp_path)
    assert read_tree(tmp_path) == expected


def test_get_does_not_follow_links_out_of_the_output_directory(cluster, tokens, tmp_path):
    outside, output = tmp_path / "outside", tmp_path / "output"
    outside.mkdir()
    output.mkdir()
    (output / "empty").symlink_to(outside / "file")
    (output / "train").symlink_to(outside)

    result = cluster.run("get", tokens, output, exit_code=5)

    assert "symbolic link" in result.stderr
    assert list(outside.iterdir()) == []


def test_get_does_not_replace_a_special_file(cluster, tokens, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    cluster.run("get", f"{tokens}/empty", tmp_path / "fifo", exit_code=2)
    cluster.run("get", f"{tokens}/empty", "-", exit_code=2, cwd=tmp_path)
    assert (tmp_path / "fifo").is_fifo()


def test_plan_covers_the_range_from_this_host_to_the_source(cluster, tokens):
    plan = cluster.run_json("plan", f"{tokens}/train/shard", "--range", "100-3MiB", host=1)

    offset = 100
    for part in plan:
        assert part["offset"] == offset
        assert part["hops"][0]["node"] == "host-1"
        assert "regional" in [hop["tier"] for hop in part["hops"]]
        assert part["hops"][-1]["tier"] == "source"
        offset += part["length"]
    assert offset == 3 * MIB + 1
    assert b"local host-0 -> " in cluster.run("plan", tokens).stdout


def test_client_learns_the_name_of_its_node(cluster, tokens, tmp_path):
    config = tmp_path / "client.toml"
    config.write_text(cluster.client_config.read_text().replace("node_name", "# node_name"))
    for part in cluster.run_json("plan", tokens, "--config", config):
        assert [hop["tier"] for hop in part["hops"] if hop["node"] == "host-0"] == ["local"]


def test_warm_data_is_read_without_the_source(start_cluster):
    cluster = start_without_elections(start_cluster)
    cluster.publish("tokens", {"shard": SHARD})
    assert cluster.run_json("warm", "tokens")["total_bytes"] == len(SHARD)
    cluster.processes["source"].kill()
    assert cluster.run("cat", "tokens/shard", host=2).stdout == SHARD


def test_warm_warns_if_the_data_exceeds_the_caches(start_cluster):
    cluster = start_cluster(host_count=1, memory="8MiB", flash="0")
    cluster.publish("tokens", {"large": SHARD * 4, "small": b"1"})
    assert "at most 16.0 MiB" in cluster.run("warm", "tokens").stderr
    assert "at most" not in cluster.run("warm", "tokens/small").stderr


def test_warm_selects_one_object_and_reports_what_the_caches_retain(start_cluster):
    cluster = start_cluster(host_count=1, memory="8MiB", flash="0")
    packed = {f"packed/{index}": make_bytes(1000, index) for index in range(100)}
    cluster.publish("tokens", {"shard-1": SHARD[:MIB], "shard-10": SHARD * 4} | packed)

    def run_warm(*arguments):
        report = cluster.run_json("warm", *arguments)
        return report["object_count"], report["cached_bytes"]

    assert run_warm("tokens", "--check") == (102, 0)
    assert run_warm("tokens/shard-1") == (1, MIB)
    assert run_warm("tokens/shard-10", "--check") == (1, 0)
    assert run_warm("tokens/packed") == (100, 100_000)
    assert 0 < run_warm("tokens")[1] <= 16 * MIB
    for node in cluster.get_processes("host", "regional"):
        node.kill()
    assert run_warm("tokens", "--check") == (102, 0)


def test_verify_finds_source_damage_behind_a_warm_cache(cluster, dataset, tmp_path):
    cluster.publish(dataset, {"cold": make_bytes(MIB, 1), "intact": b"1", "warm": SHARD})
    assert cluster.run_json("verify", dataset)["damaged_count"] == 0
    cluster.run("warm", f"{dataset}/warm")
    for key in ("cold", "warm"):
        part = cluster.run_json("plan", f"{dataset}/{key}", "--range", f"{100 * KIB}-")[0]
        with (cluster.processes["source"].directory / "data/tidepool" / part["blob"]).open(
            "r+b"
        ) as blob:
            blob.seek(part["blob_offset"])
            blob.write(b"damage")

    report = cluster.run_json("verify", dataset, exit_code=6)

    assert [entry["key"] for entry in report["damaged_objects"]] == ["cold", "warm"]
    assert "checksum" in cluster.run("get", f"{dataset}/cold", tmp_path, exit_code=6).stderr
    assert list(tmp_path.iterdir()) == []


def test_verify_reads_a_block_of_small_objects_once(start_cluster):
    cluster = start_cluster(host_count=0)
    object_count, object_size = 40_000, 200
    keys = [f"{index:05}" for index in range(object_count)]
    random.Random(1).shuffle(keys)
    with tidepool.Client(cluster.directory).publish("small") as draft:
        for key in keys:
            draft.write(key, key.encode().ljust(object_size))

    def get_read_bytes():
        return cluster.processes["source"].get_metric("tidepool_source_server_read_bytes_total")

    initial_bytes = get_read_bytes()
    assert cluster.run_json("verify", "small")["object_count"] == object_count
    stored_bytes = sum(blob.stat().st_size for blob in cluster.list_blobs("small"))
    assert object_count * object_size <= get_read_bytes() - initial_bytes <= 1.1 * stored_bytes

    with cluster.list_blobs("small")[-1].open("r+b") as blob:
        blob.write(b"damage")
    report = cluster.run_json("verify", "small", exit_code=6)
    first_block_keys = keys[: math.ceil(16 * KIB / object_size)]
    assert [entry["key"] for entry in report["damaged_objects"]] == sorted(first_block_keys)


def test_get_refuses_a_link_to_a_descriptor(cluster, tokens, tmp_path):
    path = write_tree(tmp_path, {"log": b"earlier"}) / "log"
    with path.open("ab") as file:
        output = f"/dev/fd/{file.fileno()}"
        cluster.run("get", f"{tokens}/empty", output, pass_fds=[file.fileno()], exit_code=2)
    assert path.read_bytes() == b"earlier"


@pytest.mark.parametrize("files", [{}, {"target": b"old"}])
def test_get_writes_through_a_link_that_is_its_output(cluster, tokens, tmp_path, files):
    link = write_tree(tmp_path, files) / "link"
    link.symlink_to("target")
    cluster.run("get", f"{tokens}/training-notes", link)
    assert link.is_symlink()
    assert (tmp_path / "target").read_bytes() == b"notes"


def encode_access_control_list(reader_id):
    """Gives the owner read and write access, and the user `reader_id` read access."""
    entries = [(0x01, 6, -1), (0x02, 4, reader_id), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


def get_permissions(path):
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    return path.stat().st_gid, path.stat().st_mode, attributes


@pytest.mark.skipif(os.geteuid() != 0, reason="choosing any group needs root")
@pytest.mark.parametrize("feature", ["group", "access_list", "default_list"])
def test_get_keeps_the_permissions_of_a_replaced_file(cluster, tokens, tmp_path, feature):
    path = tmp_path / "file"
    path.touch(mode=0o640)
    if feature == "group":
        os.chown(path, -1, 54321)
    elif feature == "access_list":
        os.setxattr(path, "system.posix_acl_access", encode_access_control_list(54321))
    else:
        os.setxattr(tmp_path, "system.posix_acl_default", encode_access_control_list(54321))
    expected = get_permissions(path)
    cluster.run("get", f"{tokens}/training-notes", path)
    assert (path.read_bytes(), get_permissions(path)) == (b"notes", expected)


def test_verify_reads_the_whole_checksum_table(cluster, dataset):
    cluster.publish(dataset, {"shard": bytes(48 * MIB)})
    (table,) = (blob for blob in cluster.list_blobs(dataset) if not blob.suffix)
    os.truncate(table, 32 * KIB)
    report = cluster.run_json("verify", dataset, exit_code=6)
    assert [entry["key"] for entry in report["damaged_objects"]] == ["shard"]


def publish_with_damaged_page(cluster, dataset, offset_fraction):
    """Also damages the first and the last object. Returns the keys of the others."""
    keys = sorted(f"small/{make_bytes(16, seed).hex()}" for seed in range(20_000))
    with tidepool.Client(cluster.client_config).publish(dataset) as draft:
        for key in keys:
            draft.write(key, b"")
        for key in ("small/-first", "small/last"):
            draft.write(key, SHARD)
    blobs = sorted(cluster.list_blobs(dataset), key=lambda blob: blob.stat().st_size)
    manifest_blob = [blob for blob in blobs if not blob.suffix][-1]
    for blob in (manifest_blob, *(blob for blob in blobs if blob.suffix)):
        with blob.open("r+b") as file:
            file.seek(int(blob.stat().st_size * offset_fraction))
            file.write(b"damage")
    return keys


def test_verify_of_a_prefix_continues_after_its_first_page(start_cluster, dataset):
    cluster = start_cluster(host_count=0)
    publish_with_damaged_page(cluster, dataset, offset_fraction=0.02)

    page, last = cluster.run_json("verify", f"{dataset}/small", exit_code=6)["damaged_objects"]

    assert 'from "small/-first"' in page["error"]["message"]
    assert last["key"] == "small/last"
    cluster.run("verify", f"{dataset}/{page['key']}", exit_code=6)
    cluster.run("verify", f"{dataset}/small/missing", exit_code=3)


@pytest.mark.parametrize("suffix", ["", "/small"])
def test_verify_continues_after_a_damaged_manifest_page(start_cluster, dataset, suffix):
    cluster = start_cluster(host_count=0)  # The damage would fail a shared cluster's `gc`.
    keys = publish_with_damaged_page(cluster, dataset, offset_fraction=0.5)

    report = cluster.run_json("verify", dataset + suffix, exit_code=6)

    first, page, last = report["damaged_objects"]
    assert (first["key"], last["key"]) == ("small/-first", "small/last")
    page_keys = keys[: keys.index(page["key"]) + 1][2 - report["damaged_count"] :]
    expected = f'{len(page_keys)} objects from "{page_keys[0]}" to "{page_keys[-1]}"'
    assert expected in page["error"]["message"]


def test_verify_does_not_report_a_refused_read_as_damage(cluster, dataset, tmp_path):
    originals = write_tree(tmp_path / "originals", {"shard": b"intact"})
    cluster.run("import", dataset, originals, "--allow-unversioned")
    config = tmp_path / "client.toml"
    config.write_text(f'{cluster.client_config.read_text()}\n[source]\nimport_roots = ["/other"]')
    assert "import_roots" in cluster.run("verify", dataset, "--config", config, exit_code=4).stderr

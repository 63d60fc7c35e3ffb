"""A layer above an archive reads the current archive, and outlives the members that it opens."""

import gc
import io
import itertools
import tarfile
import zipfile

import fsspec
import pytest

import tidepool


@pytest.fixture(params=["zip", "tar"])
def archive_format(request):
    return request.param


@pytest.fixture
def publish_archive(publish_objects, archive_format):
    """A function that publishes the object `archive` with the member `train/labels`."""

    def publish_member(content):
        buffer = io.BytesIO()
        if archive_format == "zip":
            with zipfile.ZipFile(buffer, "w") as writer:
                writer.writestr("train/labels", content)
        else:
            (member := tarfile.TarInfo("train/labels")).size = len(content)
            with tarfile.open(fileobj=buffer, mode="w") as writer:
                writer.addfile(member, io.BytesIO(content))
        publish_objects({"archive": buffer.getvalue()})

    return publish_member


def create_layers(protocols, archive_format, archive_options, **options):
    """Return the first of the nested layers, and the member's path in it."""
    protocol, target_options = archive_format, archive_options
    for layer_protocol in reversed(protocols.split("::")):
        target_options = {"target_protocol": protocol, "target_options": target_options}
        target_options |= {"path": "train"} if layer_protocol == "dir" else {}
        protocol = layer_protocol
    layer = fsspec.filesystem(protocol, **target_options, **options)
    return layer, "labels" if "dir" in protocols else "train/labels"


@pytest.mark.parametrize("protocols", ["filecache", "dir", "filecache::dir", "dir::filecache"])
def test_layer_above_an_archive_url_resolves_latest_again(
    dataset, publish_archive, archive_format, protocols
):
    for content in (b"old", b"new"):
        publish_archive(content)
        options = {"fo": f"tidepool://{dataset}/archive"}
        layer, path = create_layers(protocols, archive_format, options)
        assert layer.cat_file(path) == content


@pytest.mark.parametrize("archive_format", ["zip"])  # Only that accepts an `OpenFile`.
@pytest.mark.parametrize("protocols", ["filecache", "filecache::dir"])
def test_cache_above_an_open_file_of_latest_is_refused(
    dataset, publish_archive, archive_format, protocols
):
    publish_archive(b"old")
    options = {"fo": fsspec.open(f"tidepool://{dataset}/archive")}
    with pytest.raises(tidepool.InvalidArgumentError, match="pass the archive's URL as fo"):
        create_layers(protocols, archive_format, options)


@pytest.mark.parametrize("archive_format", ["zip"])
@pytest.mark.parametrize("form", ["dir", "number", "skip_instance_cache"])
def test_layer_above_an_open_file_reads_that_file(dataset, publish_archive, archive_format, form):
    for number, content in enumerate((b"old", b"new"), start=1):
        publish_archive(content)
        version = number if form == "number" else "latest"
        layer, path = create_layers(
            "dir" if form == "dir" else "filecache",
            archive_format,
            {"fo": fsspec.open(f"tidepool://{dataset}@{version}/archive")},
            skip_instance_cache=form == "skip_instance_cache",
        )
        assert layer.cat_file(path) == content


@pytest.mark.parametrize("mode", ["rb", "r"])
@pytest.mark.parametrize(
    ("archive_format", "form"),
    [*itertools.product(["zip", "tar"], ["url", "target_protocol"]), ("zip", "open_file")],
)
def test_open_member_outlives_its_directory_layer(
    dataset, publish_archive, archive_format, form, mode
):
    publish_archive(b"content")
    options = {
        "url": {"fo": f"tidepool://{dataset}/archive"},
        "target_protocol": {"fo": f"{dataset}@1/archive", "target_protocol": "tidepool"},
        "open_file": {"fo": fsspec.open(f"tidepool://{dataset}/archive")},
    }[form]
    with create_layers("dir", archive_format, options)[0].open("labels", mode) as file:
        gc.collect()
        assert file.read() == (b"content" if mode == "rb" else "content")


def test_cache_above_equal_archive_directories_reuses_its_storage(
    dataset, publish_archive, archive_format
):
    publish_archive(b"content")
    storage_paths = set()
    for _ in range(3):
        layer, path = create_layers(
            "dir", archive_format, {"fo": f"tidepool://{dataset}@1/archive"}
        )
        cache = fsspec.filesystem("filecache", fs=layer)
        assert cache.cat_file(path) == b"content"
        storage_paths.add(cache.storage[-1])
    assert len(storage_paths) == 1

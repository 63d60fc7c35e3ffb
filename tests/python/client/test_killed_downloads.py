"""No upload publishes the truncated temporary file of a killed download."""

import signal
import subprocess
import sys

import fsspec.generic
import pytest

import tidepool

FILE_SIZE_LIMIT = 1 << 20
FSSPEC_GET = """
import fsspec, signal, sys
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
fsspec.filesystem("tidepool").get(*sys.argv[1:])
"""


@pytest.mark.parametrize("uploader", ["cli", "put", "rsync", "write_directory", "write_file"])
@pytest.mark.parametrize("downloader", ["cli", "fsspec"])
def test_upload_refuses_the_temporary_file_until_it_is_removed(
    client, cluster, file_system, dataset, tmp_path, downloader, uploader
):
    def download_shard(prefix=(), exit_code=0):
        if downloader == "cli":
            cluster.run("get", dataset, directory, command_prefix=prefix, exit_code=exit_code)
        else:
            command = [*prefix, sys.executable, "-c", FSSPEC_GET, f"{dataset}/shard"]
            assert subprocess.run([*command, directory / "shard"]).returncode == exit_code

    def upload_directory():
        if uploader == "put":
            file_system.put(f"{directory}/", f"{target}/", recursive=True)
        elif uploader == "rsync":
            fsspec.generic.rsync(str(directory), f"tidepool://{target}")
        elif uploader == "cli":
            cluster.run("publish", target, directory)
        else:
            with client.publish(target) as draft:
                if uploader == "write_directory":
                    draft.write_directory(directory)
                for path in directory.iterdir() if uploader == "write_file" else ():
                    draft.write_file(path.name, path)

    directory, target, content = tmp_path / "output", f"{dataset}-copy", bytes(2 * FILE_SIZE_LIMIT)
    cluster.publish(dataset, {"shard": content})
    # The first write beyond the limit kills the process.
    download_shard(["prlimit", f"--fsize={FILE_SIZE_LIMIT}", "--core=0"], -signal.SIGXFSZ)
    download_shard()
    (temporary_path,) = directory.glob(".tidepool-*")
    if uploader == "cli":
        assert "remove the file" in cluster.run("publish", target, directory, exit_code=2).stderr
    else:
        with pytest.raises(tidepool.InvalidArgumentError, match="remove the file"):
            upload_directory()
    temporary_path.unlink()
    upload_directory()
    with client.open(target) as version:
        assert [(entry.key, entry.size) for entry in version.list_objects()] == [
            ("shard", len(content))
        ]

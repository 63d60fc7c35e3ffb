"""Reads through fsspec after the metadata nodes' lease on the source has ended."""

import subprocess
import sys

from tests.support.cluster import WITH_SHORT_LEASE, wait_until
from tests.support.etcd import start_without_elections

TIMEOUT_SECONDS = 60


def test_open_by_number_needs_no_lease(start_cluster, tmp_path):
    cluster = start_without_elections(
        start_cluster, WITH_SHORT_LEASE, "--set=client.metadata_timeout=3s", host_count=1
    )
    cluster.publish("tokens", {"shard": b"1"})
    cluster.run("cat", "tokens/shard", host=0)
    config = tmp_path / "client.toml"
    settings = cluster.get_client_config(0).read_text().splitlines()
    other_settings = [line for line in settings if not line.startswith("metadata_timeout")]
    config.write_text("\n".join([f'metadata_timeout = "{10 * TIMEOUT_SECONDS}s"', *other_settings]))
    cluster.processes["source"].kill()
    wait_until(lambda: "source_lease" in cluster.run("ls", exit_code=None).stderr)

    program = (
        "import sys, fsspec\n"
        "print(fsspec.open('tidepool://tokens@1/shard', config=sys.argv[1]).open().read())"
    )
    command = [sys.executable, "-c", program, config]
    assert subprocess.check_output(command, timeout=TIMEOUT_SECONDS) == b"b'1'\n"

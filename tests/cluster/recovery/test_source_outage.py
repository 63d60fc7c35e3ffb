"""Opens by number while the source is stopped."""

import pytest

import tidepool
from tests.support.cluster import wait_until
from tests.support.etcd import find_leader


@pytest.mark.xfail(
    strict=True,
    raises=tidepool.RetryableError,
    reason="after an election, a dataset is compared with the source before its next open",
)
def test_open_by_number_continues_after_an_election(start_cluster):
    cluster = start_cluster(host_count=1)
    cluster.publish("tokens", {"shard": b"1"})
    cluster.run("cat", "tokens/shard")
    config = cluster.client_config
    config.write_text('metadata_timeout = "10s"\n' + config.read_text())
    cluster.processes["source"].kill()

    wait_until(lambda: find_leader(cluster)).kill()
    wait_until(lambda: find_leader(cluster))

    assert tidepool.Client(config).open("tokens@1").number == 1

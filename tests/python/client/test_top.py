"""`tidepool top` attributes a job's bytes to the tier that they came from."""

import tidepool
from tests.support.cluster import wait_until
from tests.support.trees import MIB, make_bytes


def test_bytes_that_caches_loaded_just_before_the_read_come_from_the_source(start_cluster):
    cluster = start_cluster(host_count=2)
    content = make_bytes(8 * MIB)
    cluster.publish("tokens", {"data": content})

    def is_attributed_to_source():
        report = cluster.run_json("top")
        rates = {tier: values["bytes_per_second"] for tier, values in report["tiers"].items()}
        return report["bytes_per_second"] > 0 and rates["source"] > 0.9 * sum(rates.values())

    with tidepool.Client(cluster.client_config).open("tokens") as version:
        version.warm()
        assert version.read("data") == content
    wait_until(is_attributed_to_source)

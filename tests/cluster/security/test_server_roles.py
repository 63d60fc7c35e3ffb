"""Each server proves its own role, and requires a certificate for its metrics."""

import re
import time

import pytest

from tests.support.cluster import make_tls_context, run_tidepool, send_http_request, wait_until
from tests.support.servers import run_server


@pytest.mark.parametrize(
    ("role", "expected_message"),
    [("meta", "is not a metadata node"), ("source", "is not a source server")],
)
def test_node_certificate_is_refused_for_another_server(start_cluster, role, expected_message):
    cluster = start_cluster("--secure", host_count=0)
    for process in cluster.get_processes(role):
        process.stop()
        text = process.config_file.read_text()
        process.config_file.write_text(re.sub(rf"/{role}\.(crt|key)", r"/node.\1", text))
        process.start(wait=False)

    wait_until(lambda: expected_message in cluster.run("doctor", exit_code=None).stdout.decode())


def test_gateway_metrics_need_a_certificate_of_the_cluster(secure_cluster, tmp_path):
    run_tidepool("init", tmp_path)
    address = f"{secure_cluster.get_loopback_address()}:16001"
    arguments = [f"--metrics-listen={address}", "--access-key-id=key", "--secret-access-key=secret"]
    refusal = secure_cluster.run("gateway", "--listen=127.0.0.1:0", *arguments, exit_code=4)
    assert "--tls-certificate" in refusal.stderr
    arguments += [f"--tls-certificate={tmp_path}/source.crt", f"--tls-key={tmp_path}/source.key"]

    def fetch_metrics(identity):
        tls = make_tls_context(secure_cluster.credentials, identity)
        tls.load_verify_locations(tmp_path / "ca.crt")
        tls.check_hostname = False
        return send_http_request(address, "/metrics", tls=tls)[1].decode()

    with run_server("gateway", *arguments, environment=secure_cluster.environment):
        (value,) = re.findall(r"\ntidepool_certificate_expiration\w+ (.*)", fetch_metrics("reader"))
        assert float(value) > time.time()
        with pytest.raises(OSError, match=r"certificate required|reset|EOF|Broken pipe"):
            fetch_metrics(None)


def test_one_address_of_a_cache_node_does_not_fail_commands(secure_cluster, tmp_path):
    address = secure_cluster.processes["host-1"].address
    text = secure_cluster.client_config.read_text()
    assert "metadata = [" in text
    config = tmp_path / "client.toml"
    config.write_text(text.replace("metadata = [", f"metadata = ['{address}', "))
    for _ in range(10):
        secure_cluster.run("ls", "--config", config)

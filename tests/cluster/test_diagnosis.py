"""A misconfigured process names the cause of its failure."""

import re

import pytest

PERMISSION_DENIED = 4


@pytest.mark.parametrize("command", ["ls", "cat tokens/shard"])
def test_client_without_credentials_is_told_so(secure_cluster, tmp_path, command):
    config = tmp_path / "client.toml"
    config.write_text(f'metadata = ["{secure_cluster.processes["meta-0"].address}"]')

    result = secure_cluster.run(*command.split(), "--config", config, exit_code=PERMISSION_DENIED)

    assert re.search(r"requires TLS.*\[security\]", result.stderr)


def test_client_with_credentials_is_told_that_the_cluster_has_none(
    cluster, secure_cluster, tmp_path
):
    config = tmp_path / "client.toml"
    config.write_text(f"""
        metadata = ["{cluster.processes["meta-0"].address}"]
        security.ca_file = "{secure_cluster.credentials}/ca.crt"
        security.certificate_file = "{secure_cluster.credentials}/reader.crt"
        security.key_file = "{secure_cluster.credentials}/reader.key"
    """)

    result = cluster.run("ls", "--config", config, exit_code=PERMISSION_DENIED)

    assert "does not use TLS" in result.stderr

"""Who may read through a gateway."""

import pytest
from botocore.exceptions import ClientError

from tests.gateway.conftest import GATEWAY_CREDENTIALS
from tests.support.cluster import run_tidepool
from tests.support.servers import run_server
from tests.support.trees import MIB, make_bytes

CONTENT = make_bytes(20 * MIB + 3)


@pytest.fixture
def bucket(cluster, dataset):
    cluster.publish(dataset, {"large": CONTENT})
    return dataset


def test_signatures_are_required(signed_gateway, make_s3_client, bucket):
    assert signed_gateway.send_request("GET", f"/{bucket}/1/large").status == 403
    client = make_s3_client(aws_access_key_id="gateway-key", aws_secret_access_key="wrong")
    with pytest.raises(ClientError, match="SignatureDoesNotMatch"):
        client.get_object(Bucket=bucket, Key="1/large")


def test_a_presigned_url_grants_one_object(signed_gateway, s3, bucket):
    url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "1/large"})
    path = url.removeprefix(signed_gateway.endpoint)
    assert signed_gateway.send_request("GET", path).body == CONTENT
    assert signed_gateway.send_request("GET", path.replace("/1/", "/latest/")).status == 403


def test_https(cluster, make_s3_client, bucket, tmp_path):
    run_tidepool("init", tmp_path / "tls")
    tls = ["--tls-certificate", tmp_path / "tls/node.crt", "--tls-key", tmp_path / "tls/node.key"]
    with run_server("gateway", *tls, environment=cluster.environment) as server:
        client = make_s3_client(
            endpoint_url=f"https://{server.address}", verify=str(tmp_path / "tls/ca.crt")
        )
        assert client.get_object(Bucket=bucket, Key="1/large")["Body"].read() == CONTENT
        # Over HTTPS, boto3 sends an aws-chunked body.
        with pytest.raises(ClientError, match="read-only"):
            client.put_object(Bucket=bucket, Key="1/new", Body=bytes(MIB))


def test_an_address_beyond_loopback_requires_a_key(cluster):
    result = cluster.run("gateway", "--listen", "192.0.2.1:0", exit_code=None)
    assert result.returncode != 0
    assert "--insecure" in result.stderr


def test_a_gateway_without_a_key_requires_a_loopback_host_header(gateway, cluster, dataset):
    cluster.publish(dataset, {"key": b"text"})
    for path in ("/", f"/{dataset}", f"/{dataset}/1/key"):
        for host in ("localhost", "LOCALHOST:7480", "127.0.0.2:80", "[::1]", "[::1]:7480"):
            assert gateway.send_request("GET", path, {"Host": host}).status == 200, host
        for host in ("example.com:7480", "localhost.example.com", "127.0.0.1.example.com", ""):
            assert gateway.send_request("GET", path, {"Host": host}).status == 403, host


def test_the_gateway_of_a_secure_cluster_requires_a_key(start_cluster, make_s3_client, dataset):
    cluster = start_cluster("--secure", host_count=1)
    cluster.publish(dataset, {"key": b"text"})
    path = f"/{dataset}/1/key"
    result = cluster.run("gateway", "--listen", "127.0.0.1:0", exit_code=None)
    assert result.returncode != 0
    assert "TIDEPOOL_GATEWAY_ACCESS_KEY_ID" in result.stderr

    environment = cluster.environment | GATEWAY_CREDENTIALS
    result = run_tidepool(
        "gateway", "--listen", "192.0.2.1:0", environment=environment, exit_code=None
    )
    assert result.returncode != 0
    assert "--tls-certificate" in result.stderr

    with run_server("gateway", environment=environment) as server:
        assert server.send_request("GET", path).status == 403
        client = make_s3_client(endpoint_url=server.endpoint)
        assert client.get_object(Bucket=dataset, Key="1/key")["Body"].read() == b"text"
    with run_server("gateway", "--insecure", environment=cluster.environment) as server:
        assert server.send_request("GET", path).body == b"text"
        assert server.send_request("GET", path, {"Host": "example.com"}).status == 403

import os

import boto3
import pytest
from botocore.config import Config

from tests.support.servers import run_server

GATEWAY_CREDENTIALS = {
    "TIDEPOOL_GATEWAY_ACCESS_KEY_ID": "gateway-key",
    "TIDEPOOL_GATEWAY_SECRET_ACCESS_KEY": "gateway-secret",
}


@pytest.fixture(autouse=True)
def aws_environment(monkeypatch):
    """Gives every AWS client the key of `signed_gateway`, and no other configuration."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        if name != "AWS_EC2_METADATA_DISABLED":
            monkeypatch.delenv(name)
    monkeypatch.setenv("AWS_CONFIG_FILE", os.devnull)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "gateway-key")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "gateway-secret")
    monkeypatch.setenv("AWS_DEFAULT_REGION", "us-east-1")


@pytest.fixture(scope="module")
def gateway(cluster):
    with run_server("gateway", "--threads", 2, environment=cluster.environment) as server:
        yield server


@pytest.fixture(scope="module")
def signed_gateway(cluster):
    environment = cluster.environment | GATEWAY_CREDENTIALS
    with run_server("gateway", "--threads", 2, environment=environment) as server:
        yield server


@pytest.fixture
def make_s3_client(signed_gateway):
    def make_client(**options):
        defaults = {
            "endpoint_url": signed_gateway.endpoint,
            "config": Config(signature_version="s3v4"),
        }
        return boto3.Session().client("s3", **defaults | options)

    return make_client


@pytest.fixture
def s3(make_s3_client):
    return make_s3_client()

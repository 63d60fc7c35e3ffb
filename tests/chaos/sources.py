"""The kinds of source tier. Both store the bucket "tidepool" as a directory of that name."""

import asyncio
import contextlib
import json
import re

from bench.harness.layout import Port
from bench.harness.settings import format_toml
from tests.support.trees import MIB

_ACCESS_KEY = "tidepool-chaos"
_SECRET_KEY = "tidepool-chaos-secret"


class TidepoolSource:
    clock_offsets_s = tuple(day_count * 86_400 for day_count in (-400, -1, 0, 1, 400))

    def __init__(self, endpoint):
        self._endpoint = endpoint

    def create_command(self, deployment, command_prefix):
        settings = {"directory": deployment.get_directory(self._endpoint), "thread_count": 1}
        path = deployment.write_server_config(self._endpoint, "source", Port.SOURCE, settings)
        return [*command_prefix, "tidepool", "source", path]

    def get_server_settings(self):
        return {"source.endpoints": [self._endpoint.format_address(Port.SOURCE)]}

    def get_client_settings(self):
        return {}

    async def is_healthy(self, cluster):
        return await cluster.is_serving(self._endpoint, "/healthz")

    async def count_requests(self, cluster):
        statistics = await cluster.send_request(self._endpoint, Port.SOURCE, "/_admin/stats")
        return json.loads(statistics)["request_count"]

    async def overwrite_blob(self, cluster, path, transform_content):
        path.write_bytes(transform_content(path.read_bytes()))

    @contextlib.asynccontextmanager
    async def apply_limits(self, cluster, limits):
        arguments = (self._endpoint, Port.SOURCE, "/_admin/limits")
        await cluster.send_request(*arguments, method="PUT", body=format_toml(limits))
        yield
        await cluster.send_request(*arguments, method="PUT", body="\n")


class MinioSource:
    """A plain S3 store, which sends no heartbeats. It has no TLS."""

    clock_offsets_s = TidepoolSource.clock_offsets_s

    def __init__(self, endpoint):
        self._endpoint = endpoint
        self._url = f"http://{endpoint.format_address(Port.SOURCE)}"

    def create_command(self, deployment, command_prefix):
        """Ignores `command_prefix`, because Go reads the clock without the C library."""
        directory = deployment.get_directory(self._endpoint)
        (directory / "tidepool").mkdir(exist_ok=True)
        return [
            *("env", f"MINIO_ROOT_USER={_ACCESS_KEY}", f"MINIO_ROOT_PASSWORD={_SECRET_KEY}"),
            *("MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off"),
            "MINIO_PROMETHEUS_AUTH_TYPE=public",
            *("GOMAXPROCS=2", "minio", "server", "--quiet", f"--certs-dir={directory}.certs"),
            f"--address={self._endpoint.format_listen_address(Port.SOURCE)}",
            directory,
        ]

    def get_server_settings(self):
        return {"source.url": "s3://tidepool"} | self.get_client_settings()

    def get_client_settings(self):
        return {
            "source.s3.endpoint": self._url,
            "source.s3.access_key_id": _ACCESS_KEY,
            "source.s3.secret_access_key": _SECRET_KEY,
        }

    async def is_healthy(self, cluster):
        path = "/minio/health/cluster"
        return await cluster.is_serving(self._endpoint, path, Port.SOURCE, tls=None)

    async def count_requests(self, cluster):
        path = "/minio/metrics/v3/api/requests"
        metrics = await cluster.send_request(self._endpoint, Port.SOURCE, path, tls=None)
        return sum(map(float, re.findall(rb"(?m)^minio_api_requests_total\S* (\S+)", metrics)))

    async def overwrite_blob(self, cluster, path, transform_content):
        """`path` is KEY/UUID/part.1. MinIO would detect a change of that file, so this uses S3."""
        import boto3

        bucket_directory = cluster.get_directory(self._endpoint) / "tidepool"
        blob = {"Bucket": "tidepool", "Key": str(path.parents[1].relative_to(bucket_directory))}

        def rewrite_object():
            session = boto3.Session(_ACCESS_KEY, _SECRET_KEY, region_name="us-east-1")
            client = session.client("s3", endpoint_url=self._url)
            content = client.get_object(**blob)["Body"].read()
            client.put_object(Body=transform_content(content), **blob)

        await asyncio.to_thread(rewrite_object)

    @contextlib.asynccontextmanager
    async def apply_limits(self, cluster, limits):
        """MinIO has none of `limits`. A link of 1 MiB/s replaces them."""
        bucket = f"tbf rate {MIB}bps burst 64kb latency 100ms"
        await cluster.run_command(self._endpoint, f"tc qdisc add dev eth0 root {bucket}".split())
        yield
        await cluster.run_command(self._endpoint, ["tc", "qdisc", "delete", "dev", "eth0", "root"])


SOURCE_KINDS = {"tidepool": TidepoolSource, "minio": MinioSource}

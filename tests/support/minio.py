"""A real S3 server for tests."""

import contextlib
import os
import secrets
import shutil
import ssl
import subprocess

import boto3

from tests.support.cluster import run_tidepool, send_http_request, wait_until

ACCESS_KEY = "tidepool-test"
SECRET_KEY = "tidepool-test-secret"
REGION = "us-east-1"


def create_certificates(directory, *hosts):
    """Gives MinIO a certificate for `hosts`, and returns the path of its authority's."""
    run_tidepool("init", directory / "tls", *(f"--host={host}" for host in hosts))
    (directory / "certificates").mkdir()
    (directory / "tls/node.crt").rename(directory / "certificates/public.crt")
    (directory / "tls/node.key").rename(directory / "certificates/private.key")
    return str(directory / "tls/ca.crt")


class Minio:
    """Runs MinIO on a loopback address of its own until stop()."""

    def __init__(self, directory, *, use_tls=False, domain="", host_names=()):
        """A bucket is also served as BUCKET.`domain`. The certificate includes `host_names`."""
        host = ".".join(["127", *(str(1 + secrets.randbelow(254)) for _ in range(3))])
        self.address = f"{host}:16900"
        self.endpoint = f"{'https' if use_tls else 'http'}://{self.address}"
        self.ca_file = create_certificates(directory, host, *host_names) if use_tls else None
        # What an AWS client, Tidepool included, needs in order to use this server.
        self.environment = {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": REGION,
        }
        server_environment = {
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_DOMAIN": domain,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "MINIO_CALLHOME_ENABLE": "off",
        }
        command = ["minio", "server", "--quiet", "--address", self.address]
        with (directory / "log").open("w") as log:
            self.process = subprocess.Popen(
                [*command, "--certs-dir", directory / "certificates", directory / "data"],
                env=os.environ | server_environment,
                stdout=log,
                stderr=log,
            )

    def wait_until_ready(self):
        wait_until(self._is_ready)

    def make_client(self):
        """Returns a boto3 client."""
        return boto3.client(
            "s3",
            endpoint_url=self.endpoint,
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            region_name=REGION,
            verify=self.ca_file,
        )

    def create_bucket(self, *, is_versioned=False):
        """Returns the name of a new bucket."""
        bucket = f"bucket-{secrets.token_hex(6)}"
        client = self.make_client()
        client.create_bucket(Bucket=bucket)
        if is_versioned:
            client.put_bucket_versioning(
                Bucket=bucket, VersioningConfiguration={"Status": "Enabled"}
            )
        return bucket

    def stop(self):
        self.process.kill()
        self.process.wait()

    def _is_ready(self):
        assert self.process.poll() is None, "MinIO exited while starting"
        with contextlib.suppress(OSError):
            context = self.ca_file and ssl.create_default_context(cafile=self.ca_file)
            return send_http_request(self.address, "/minio/health/cluster", tls=context)[0] == 200
        return False


@contextlib.contextmanager
def run_minio(directory, **options):
    """Yields a ready server, then stops it and deletes `directory`."""
    directory.mkdir(exist_ok=True)
    server = Minio(directory, **options)
    try:
        server.wait_until_ready()
        yield server
    finally:
        server.stop()
        shutil.rmtree(directory)

"""The security settings of each program, with mutual TLS or without."""

import subprocess

from bench.harness.credentials import Credentials
from tests.support.cluster import make_tls_context


class NoCredentials:
    scheme = "http"

    def get_settings(self, identity):
        return {"security.insecure": True}

    def get_etcd_client_settings(self):
        return {}

    def list_etcd_options(self):
        return []

    def create_tls_context(self):
        return None


class TlsCredentials:
    """Creates the certificates in `directory`. Each program gets those of its own role."""

    scheme = "https"

    def __init__(self, directory, endpoints):
        self._credentials = Credentials(directory)
        hosts = ",".join(endpoint.ip for endpoint in endpoints)
        command = ["tidepool", "init", directory, "--host", hosts]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def get_settings(self, identity):
        return self._credentials.get_settings(identity)

    def get_etcd_client_settings(self):
        return self._credentials.get_settings("etcd-client", table="etcd")

    def list_etcd_options(self):
        return self._credentials.list_etcd_options()

    def create_tls_context(self):
        return make_tls_context(self._credentials.directory, "admin")

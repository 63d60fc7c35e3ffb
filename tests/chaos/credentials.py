"""The security settings of each program, with mutual TLS or without."""

import subprocess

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
        self._directory = directory
        hosts = ",".join(endpoint.ip for endpoint in endpoints)
        command = ["tidepool", "init", directory, "--host", hosts]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def get_settings(self, identity):
        return self._get_files("security", "ca", identity)

    def get_etcd_client_settings(self):
        return self._get_files("etcd", "etcd-ca", "etcd-client")

    def list_etcd_options(self):
        options = [
            "client-cert-auth",
            f"trusted-ca-file={self._directory}/etcd-ca.crt",
            f"cert-file={self._directory}/etcd.crt",
            f"key-file={self._directory}/etcd.key",
        ]
        return [prefix + option for prefix in ("--", "--peer-") for option in options]

    def create_tls_context(self):
        return make_tls_context(self._directory, "admin")

    def _get_files(self, table, authority, identity):
        return {
            f"{table}.ca_file": self._directory / f"{authority}.crt",
            f"{table}.certificate_file": self._directory / f"{identity}.crt",
            f"{table}.key_file": self._directory / f"{identity}.key",
        }

"""The certificates of a run with --tls, as `tidepool init` creates them."""

import functools
import ssl
from dataclasses import dataclass
from pathlib import Path

from bench.harness.settings import Settings

# The DNS name in every server certificate.
SERVER_NAME = "tidepool"


@dataclass(frozen=True)
class Credentials:
    directory: Path

    def get_files(self, identity: str) -> dict[str, str]:
        """Returns the paths of an identity such as "node", by configuration key."""
        authority = "etcd-ca" if identity.startswith("etcd") else "ca"
        return {
            "ca_file": f"{self.directory}/{authority}.crt",
            "certificate_file": f"{self.directory}/{identity}.crt",
            "key_file": f"{self.directory}/{identity}.key",
        }

    def get_settings(self, identity: str, table: str = "security") -> Settings:
        return {f"{table}.{key}": path for key, path in self.get_files(identity).items()}

    def list_etcd_options(self) -> list[str]:
        files = self.get_files("etcd")
        options = [
            "client-cert-auth",
            f"trusted-ca-file={files['ca_file']}",
            f"cert-file={files['certificate_file']}",
            f"key-file={files['key_file']}",
        ]
        return [prefix + option for prefix in ("--", "--peer-") for option in options]

    def export_files(self) -> dict[str, str]:
        """Returns the text of each file by name, without the keys of the authorities."""
        return {
            path.name: path.read_text()
            for path in self.directory.iterdir()
            if not path.name.endswith("ca.key")
        }

    def import_files(self, files: dict[str, str]) -> None:
        self.directory.mkdir(mode=0o700)
        for name, text in files.items():
            (self.directory / name).touch(mode=0o600)
            (self.directory / name).write_text(text)


@functools.cache
def create_client_context(credentials: Credentials, identity: str) -> ssl.SSLContext:
    """The context verifies the authority only, because the certificates name no host's address."""
    files = credentials.get_files(identity)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(files["ca_file"])
    context.load_cert_chain(files["certificate_file"], files["key_file"])
    return context

"""Listed paths that keep their version pinned.

Libraries such as Hugging Face datasets drop the file system that expanded a glob, keep only the
paths, and open each one as a URL. The path is then the only object that can hold the version.
"""

import codecs
from multiprocessing.reduction import ForkingPickler
from typing import Any, Self
from weakref import WeakValueDictionary

from tidepool.client import Client
from tidepool.version import Version

_URL_PREFIX = "tidepool://"

_listed_versions: WeakValueDictionary[tuple[Client, str], Version] = WeakValueDictionary()


def share_version(version: Version) -> Version:
    """Register `version` for `find_listed_version`, or return the registered equal version."""
    return _listed_versions.setdefault((version.client, version.info.path), version)


def find_listed_version(client: Client, root: str) -> Version | None:
    """Return the version `DATASET@NUMBER` if a listing in this process still pins it."""
    return _listed_versions.get((client, root))


class _Rot13Text:
    """Unpickles as the ROT13 encoding of `text`, so that the pickle shows `text` itself."""

    def __init__(self, text: str) -> None:
        self._text = text

    def __reduce__(self) -> tuple[Any, ...]:
        return codecs.encode, (self._text, "rot13")


class PinnedPath(str):
    """A path that pins `version`. Prepending `tidepool://` gives the URL of that version."""

    version: Version

    def __new__(cls, text: str, version: Version) -> Self:
        path = super().__new__(cls, text)
        path.version = share_version(version)
        return path

    def __radd__(self, prefix: str) -> str:
        if isinstance(prefix, str) and prefix.endswith(_URL_PREFIX):
            self.version.client._record_resolution(self.version)
            _, separator, key = self.removeprefix(_URL_PREFIX).partition("/")
            return type(self)(f"{prefix}{self.version.info.path}{separator}{key}", self.version)
        return prefix + str(self)

    def __copy__(self) -> Self:
        return self

    def __deepcopy__(self, _memo: object) -> Self:
        return self

    def __reduce_ex__(self, _protocol: object) -> tuple[Any, ...]:
        # Pickles are stored in checkpoints and hashed into cache keys, which outlive a pin.
        # A subclass pickles only as a call. `torch.load` refuses `str`, but allows this function,
        # and ROT13 is its own inverse.
        return codecs.encode, (_Rot13Text(str(self)), "rot13")


def _restore_path(text: str, version: Version, is_latest: bool, is_resolved: bool) -> PinnedPath:
    path = PinnedPath(text, version)
    if is_latest:
        version.client._latest_versions[id(path.version)] = path.version
    if is_resolved:
        version.client._record_resolution(path.version)
    return path


def _reduce_path(path: PinnedPath) -> tuple[Any, ...]:
    version, client = path.version, path.version.client
    is_resolved = version.info.path in client._resolved_versions
    return _restore_path, (str(path), version, id(version) in client._latest_versions, is_resolved)


# A worker process takes its own pin, even if the version has been deleted since the listing.
ForkingPickler.register(PinnedPath, _reduce_path)

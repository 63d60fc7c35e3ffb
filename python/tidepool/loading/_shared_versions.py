"""Lets the datasets of one path share a pin, since each pin holds a file descriptor."""

import os
from weakref import WeakValueDictionary

from tidepool.client import Client
from tidepool.version import Version

_versions: WeakValueDictionary[tuple[Client, str, int, str], Version] = WeakValueDictionary()
os.register_at_fork(after_in_child=_versions.clear)


def share_version(path: str, version: Version) -> Version:
    """Return the open version that an earlier open of `path` gave, if it equals `version`."""
    key = version.client, path, version.number, version.content_id
    shared = _versions.get(key)
    if shared is None or shared._open_count <= 0:
        _versions[key] = version
        return version
    shared._open_count += 1
    version.close()
    return shared

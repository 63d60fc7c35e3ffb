"""The part of `tidepool._delegation` that the file system uses."""

from tidepool._delegation import DelegatedSet, install_thread_hooks

__all__ = ["DelegatedSet", "install_thread_hooks"]

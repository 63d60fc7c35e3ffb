"""The fsspec file system for `tidepool://DATASET[@VERSION]/KEY`."""

from tidepool.fsspec._reader import TidepoolFileSystem

__all__ = ["TidepoolFileSystem"]

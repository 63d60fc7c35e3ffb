"""The fsspec file system for `tidepool://DATASET[@VERSION]/KEY`."""

from tidepool.fsspec._writer import TidepoolFileSystem

__all__ = ["TidepoolFileSystem"]

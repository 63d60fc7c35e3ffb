# One version for a pass over an fsspec listing

## Problem

Hugging Face streaming over `@latest/*.parquet` returned rows of versions `[1, 2, 2, 2]` when a version
was published after the first file. `datasets` expands the glob on one file system instance, drops it,
computes `"tidepool://" + path`, and opens each URL on a new instance. Only strings survive, so an
instance's pin cannot help. With `@1`, nothing held the version between two files.

## Options

| Option | Result |
|---|---|
| Cache instances, as s3fs does | `latest` never moves and the pin lasts until exit |
| A process-wide "`latest` means 1 while a listing is alive" | A new open of `@latest` is indistinguishable from the pass, and gets old bytes |
| Put the number in every listed name | pyarrow requires listed names to start with the listed directory, and zarr and `DirFileSystem` strip that prefix. `rm(glob(...))` would address an immutable version |
| Pin the last listed version of each dataset until exit | Holds a version of every dataset that a notebook ever listed, and still loses the older of two passes |
| **Listed names are a `str` subclass that holds the version** | Chosen. The pin lasts exactly as long as someone can use the listing |

The subclass inserts the number when the scheme is prepended. A glob of an explicit `@latest` returns
numbers at once, which also covers f-strings. `f"tidepool://{path}"` over a path without a version
remains a new open of `latest`: overriding `__format__` would also send `f"{path}.bak"` to an
immutable version.

A pickled name is a plain `str`. `datasets` hashes the pickle into its cache key, so a handle with its
random pin id would defeat the cache. `multiprocessing` has its own pickler table, where the name keeps
its pin for spawned workers.

## Caching layers

`filecache::` is a cached instance that keeps one Tidepool instance forever, so `check_files=True`
compared the old version with itself. `ukey` is the only call that shows the intent, and now resolves
`latest` again. `simplecache::` makes no such call.

## Numbered names broke prefixes

`unstrip_protocol` and a glob of `@latest` also inserted the number. `rsync` and `DirFileSystem` strip the
listed directory from each name, so `rsync` matched no file, and with `delete_missing` tried to remove them
all. Both now keep the spelling. Only `"tidepool://" + path`, which `datasets` uses, inserts the number.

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

## Cache layers

`info` has an `ETag`, which depends only on the content, and the version's publication time as
every file's `mtime`. `ukey`, which `filecache::` calls if `check_files=True`, moves the instance to the newest
version. The layers `simplecache::`, `filecache::` and `dir://` resolve `latest` for each URL or request of the file system.
That includes a layer above an archive's URL. A cache above an archive's `OpenFile` needs a version number, because fsspec would reuse
it: pass the URL as `fo` instead.
Without `check_files`, `filecache::` still compares a copy with the instance's version. For a path with a version number, it compares
the version's content id once in each process, because [clusters have the same numbers](../bugs/cache-serves-other-cluster.md).
Above `reference://`, a cache does not detect a changed target, as with any store.

Both caches store a changed file as a new copy in their last directory. A read removes that file's other copies once they have been unused for a
minute. A hit counts as a read, so it needs the metadata service, except in `filecache::` with a version number. The directory of
`simplecache::` needs extended attributes, or each read downloads the file, unless it has a version number and the default name. That of
`filecache::` needs them if it has neither, and for a hit without the service.

| With `same_names=True` or a `cache_mapper` | Behavior |
|---|---|
| `simplecache::` with a version number, or `filecache::` | The copy has the plain name. A read is refused if another path or another archive has stored other content there. An archive that is opened from a file object counts as another one once it has changed |
| `simplecache::` without a number | Each version has a directory below `.tidepool`, which `open_local` returns. The plain name is a second hard link, to the copy that was read last |

Above another layer, `simplecache::` needs a version number, and the default names if it has a `cache_storage`. Otherwise it is refused: put it
directly before `tidepool://`, as in `zip://MEMBER::simplecache::tidepool://...`. An archive that is passed as `fs=`, also below `dir://`, needs no number
if its `fo` is a URL, or a Tidepool file, also in an `io.BufferedReader` or a decompressor of the standard library. A cache cannot trace
any other `fo`, such as an `io.BytesIO`, to Tidepool, so as with any store, each such archive needs its own `cache_storage`.

`load_from_disk` keeps one download of each URL for the life of the process, so loading a `Dataset` again after it has changed is refused.
Load it by version number, or `get` it to a new local directory.

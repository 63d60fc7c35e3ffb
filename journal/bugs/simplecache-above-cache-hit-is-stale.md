# `simplecache::` above another cache returned an earlier version

- **Found by** a model-run check of chained layers.
- **Symptom.** `simplecache::zip://member::filecache::tidepool://data/a.zip` kept its member after a publish, if the inner cache already
  had the archive. [Downloading by a rename](simplecache-above-layer-keeps-prefix.md) briefly extended that to chains without an archive.
- **Cause.** Such a chain is [refused](simplecache-of-zip-member-is-stale.md) when it opens a Tidepool file, which a hit of the inner
  cache does not do.
- **Fix.** Both caches make the same check before a hit.
- **Cost.** A stack walk for each hit.
- **Test.** `test_simple_cache_above_a_cache_hit_is_refused` in `test_fsspec_versions.py`.

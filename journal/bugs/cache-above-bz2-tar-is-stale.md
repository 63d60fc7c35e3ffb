# A cache above a bz2 or xz archive served an earlier version's member

- **Found by:** a model-run tester.
- **Symptom:** `simplecache` or `filecache` with `fs=` a tar archive, which the program had opened from a file object, kept a member after a publish.
- **Cause:** The archive is identified by the file below its decompressor, which was found only for gzip.
- **Fix:** The decompressors that name that file `_fp` are unwrapped too.
- **Cost:** It relies on a private attribute of the standard library. A decompressor that exposes no file needed [another fix](cache-above-wrapped-archive-is-stale.md).
- **Test:** `test_cache_above_a_compressed_tar_detects_changes`.

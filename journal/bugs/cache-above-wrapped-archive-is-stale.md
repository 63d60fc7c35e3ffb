# A cache above a wrapped archive file served an earlier version's member

- **Found by** a model-run tester for `io.BufferedReader`, and by a review of the [fix for bz2](cache-above-bz2-tar-is-stale.md).
- **Symptom.** A cache with `fs=` an archive kept a member after a publish, if the archive's file was in a buffer, or if its
  decompressor had neither `fileobj` nor `_fp`.
- **Cause.** The Tidepool file was searched one level below the archive's decompressor, by those two names.
- **Fix.** The search starts at the archive's `fo` argument, which no decompressor of the archive hides. It then unwraps the standard
  library's buffers and decompressors at any depth.
- **Limit.** An `io.BytesIO` or a program's own wrapper has no link to Tidepool, so such a cache behaves as above any other store.
- **Test.** `test_cache_identifies_an_archive_below_any_decompressor` and `test_cache_above_a_buffered_archive_detects_changes` in
  `test_fsspec_versions.py`.

# A write through a cache overwrote the shared copy before it was refused

- **Found by** a model-run tester. **Fixed.**
- **Symptom.** After `open` with `wb` or `ab` through `filecache::`, with a version number or `same_names=True`, readers of that `cache_storage`
  got the uncommitted bytes until `close`, and also afterwards if the writer was terminated.
- **Cause.** fsspec's `LocalTempFile` writes the cached copy in place. Only the upload in `close` was refused, and evicted the copy.
- **Fix.** `validate_mode` also refuses `w`, `a` and `x`, if the target is Tidepool or an archive that reads a Tidepool object. Both reject the upload.
  Other targets, such as an archive with `mode="w"`, accept it, so they are excluded.
- **Cost.** `open` raises the error instead of `close`.
- **Test.** `test_unclosed_write_through_a_file_cache_preserves_the_cached_copy` and `test_cache_above_a_writable_archive_writes_a_member` in
  `test_fsspec_wrapped_writes.py`.

# A failed write of a zip member through a cache corrupted the cached copy

- **Found by** a model-run tester. **Fixed.**
- **Symptom.** A write of `simplecache::zip://MEMBER::tidepool://...` raised `OSError` in `close`, but later reads through that `cache_storage`
  returned the uncommitted bytes. So did `filecache::` with `same_names=True`.
- **Cause.** fsspec wrote the cached copy in place. The read-only archive rejected the upload, so Tidepool's `put`, which evicts the copy, never ran.
- **Fix.** [`open` refuses the write](cache-write-overwrites-shared-copy.md).
- **Cost.** The error is an `InvalidArgumentError`. A copy that is already corrupt remains until its `cache_storage` is deleted.
- **Test.** `test_failed_write_of_a_member_preserves_the_cached_copy` in `test_fsspec_wrapped_writes.py`.

# With fsspec 2025.2, `r+b` through a cache modified the cached copy and committed nothing

- **Found by** a model-run tester.
- **Symptom.** A write with `r+b`, or to a zip archive with `mode="a"`, through `filecache::` or `simplecache::` raised nothing and stored nothing.
  Later reads through that `cache_storage` returned the modified bytes, also for a numbered URL.
- **Cause.** That release's caches treat each mode with `r` as a read, so they open the copy itself and never upload it.
- **Fix.** `_open` and `open_many` of both caches above Tidepool refuse a mode with `+` before they open the copy.
- **Cost.** A program that only reads through a cache must use `rb` instead of `r+b`.
- **Test.** `test_update_through_a_cache_is_refused` in `test_fsspec_wrapped_writes.py`.

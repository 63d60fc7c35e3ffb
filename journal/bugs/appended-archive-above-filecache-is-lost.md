# An append to a zip archive above `filecache::` committed nothing

- **Found by** a model-run tester.
- **Symptom.** With `mode="a"` and a `filecache::` URL as `fo`, the archive's `close` returned, and only a finalizer printed the refusal.
- **Cause.** The archive opens its file with `r+b`, and `_list_write_layers` treated each mode with `r` as a read.
- **Fix.** A mode with `+` is a write, so the first member is refused. The refusal of `r+b` on a plain URL names a remedy.
- **Cost.** That refusal.
- **Test.** `test_append_to_an_archive_above_a_file_cache_is_refused` in `test_fsspec_wrapped_writes.py`.

# An archive of `zip://` was discarded although its program had closed it

- **Found by** a model-run tester. A comparison of 58 programs with e71df29 found the compressors.
- **Symptom.** `ZipFileSystem.close`, or `to_csv` to `zip://MEMBER::tidepool://...`, returned and committed nothing. e71df29 committed both.
  In every release, so did the `close` of `fsspec.open(URL, "wb", compression=...).open()`.
- **Cause.** fsspec closes the archive's file only in a finalizer, which [has no effect](crashed-parquet-writer-replaces-file.md).
  A compressor does not close the file below it.
- **Fix.** The archive's `close` also closes a file that the archive has opened. The archive of `fsspec.open` is closed with the member
  that its URL names. `OpenFile.open` returns Tidepool's own compressed file. Any other chain is refused when it opens the archive,
  since its caller may be a library that never closes a file system.
- **Cost.** `url_to_fs`, `get_mapper`, `open_files` and `to_parquet` cannot write by a chained `zip://` URL, even if the program would
  close the instance. The archive of `fsspec.open` takes no member after its own. Each `open` for writing walks the stack once more.
- **Test.** `test_fsspec_wrapped_writes.py`.

## What remains

A program that never closes a file, stream, `ParquetWriter` or archive that it has opened itself gets only a warning. e71df29 committed
those whose finalizer closes the file, as with a pyarrow stream that compresses or buffers, or an archive with an open file as `fo`.

- A function that raises after the same writes, and whose caller handles that, makes the same calls. A commit would replace a good file.
- A finalizer cannot raise. A nonzero exit status would also fail each program that has handled such an exception and repeated its work.
- If an archive's `close` also closed a passed file, a later exception in that file's `with` block could not discard it.

`test_file_that_only_a_finalizer_closes_is_committed` is expected to fail.

**No fix exists.** `test_file_that_only_a_finalizer_closes_is_discarded` now runs both programs, and a [control](../design/file-commits.md#what-remains)
shows what committing them costs.

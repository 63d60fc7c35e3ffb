# A pyarrow stream's destructor commits a prefix

- **Found by** a model-run tester.
- **Symptom.** A function raises while it holds a compressed or buffered `open_output_stream`, and its caller catches the
  exception. The bytes written so far replace the file.
- **Cause.** The C++ destructor closes the file after the `except` block. No exception is active and no `__del__` is on the stack,
  so it resembles an explicit `close`.
- **Fix.** A `close` has no effect if the garbage collector runs it, or if the calling frame only drops a reference, as its current
  instruction shows. The same holds for every other finalizer, so the file's owner can still commit it with an explicit `close`.
- **Cost.** A program that relies on the destructor must call `close`. A destructor inside a native call, such as `list.clear`, still
  resembles an explicit `close`.
- **No exact rule exists for that case.** The native stack would show the destructor, but not whether the file is complete.
  `pyarrow.csv.write_csv(table, CompressedOutputStream(file, "gzip"))` is complete, and also closed only by the destructor inside
  a native call. `streams.clear()` after a handled exception makes the same calls of `write` and `close`. A destructor drops every
  error, so the two cannot be refused either: ignoring the `close` would lose the first file while its program reports success.
- **Test.** `test_unclosed_arrow_stream_is_discarded` in `test_fsspec_failures.py`. The two programs are
  `test_arrow_stream_passed_to_a_native_writer_is_committed` and `test_arrow_stream_destroyed_by_a_native_call_is_discarded`, which
  is expected to fail.

**No fix exists.** Local files and s3fs [store the same prefix](../design/file-commits.md#what-remains). The last test is now
`test_arrow_stream_destroyed_by_a_native_call_leaves_the_previous_version`, since retention keeps the earlier content.

# A pyarrow stream's destructor commits a prefix

- **Found by** the model-run tester `filesystem`.
- **Symptom.** A function raises while it holds a compressed or buffered `open_output_stream`, and its caller catches the
  exception. The bytes written so far replace the file.
- **Cause.** The C++ destructor closes the file after the `except` block. No exception is active and no `__del__` is on the stack,
  so it resembles an explicit `close`.
- **Fix.** A `close` has no effect if the garbage collector runs it, or if the calling frame only drops a reference, as its current
  instruction shows. The same holds for every other finalizer, so the file's owner can still commit it with an explicit `close`.
- **Cost.** A program that relies on the destructor must call `close`. A destructor inside a native call, such as `list.clear`, still
  resembles an explicit `close`.
- **Test.** `test_unclosed_arrow_stream_is_discarded` in `test_fsspec_failures.py`.

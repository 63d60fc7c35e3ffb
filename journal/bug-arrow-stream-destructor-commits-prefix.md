# A pyarrow stream's destructor commits a prefix

- **Found by** the model-run tester `filesystem`.
- **Symptom.** A function raises while it holds a compressed or buffered `open_output_stream`, and its caller catches the
  exception. The bytes written so far replace the file.
- **Cause.** The C++ destructor closes the file after the `except` block. No exception is active and no `__del__` is on the stack,
  so it resembles an explicit `close`.
- **Status.** Open. Open the stream in a `with` statement.
- **Test.** `test_unclosed_arrow_stream_is_discarded` in `test_fsspec_open_issues.py`, expected to fail.
